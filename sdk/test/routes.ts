// Scenes on two routes with a filler, for which sdk_routes_test.go prepares a network.
import assert from 'node:assert/strict'
import { inspect } from 'node:util'
import {
  authorize,
  balance,
  burn,
  cancel,
  createTrestle,
  creditOf,
  deposit,
  Gateway,
  gatewayOrder,
  getTransfer,
  getTransfers,
  lookUp,
  onRoute,
  pay,
  quote,
  send,
  sendBatch,
  submit,
  submitBatch,
  type Transfer,
  type Trestle,
  wait,
} from '@trestle/sdk'
import { type Address, custom, type Hash, toFunctionSelector } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import type { Call } from './client.ts'
import { control, find, network, play, reorgAway, transport, until, wallet } from './network.ts'

const api = find('api-1').url
const nodes = { ashgrove: transport('ashgrove'), brindle: transport('brindle'), cedar: transport('cedar') }
const brindle = createTrestle({ network, api, nodes })
const cedar = onRoute(brindle, 'Cedar')
const stranger = () => privateKeyToAddress(generatePrivateKey())
const held = async (on: Trestle, address: Address) => (await balance(on, { direction: 'payouts', address })).amount
const conflict = { code: 'reference_conflict' }

async function names() {
  const served = await (await fetch(`${api}/v1/routes`)).json()
  const fetched = createTrestle({ network: served, route: 'cedar', api, nodes })
  assert.equal(fetched.deployment.brindle.chain_id, cedar.deployment.brindle.chain_id)
  assert.throws(() => onRoute(brindle, 'elm'), /no route "elm". The routes are brindle, cedar/)
  assert.throws(() => createTrestle({ network, nodes: { elm: nodes.cedar } }), /The ledgers are ashgrove, brindle, cedar/)
  const { ashgrove, brindle: far } = fetched.deployment
  const contracts = [ashgrove.forwarder, ashgrove.rows, ashgrove.modules?.[0], ashgrove.custodian, far.fills, far.token]
  for (const to of contracts) {
    const order = deposit({ to: to ?? assert.fail('the route lacks a contract'), amount: '1', reference: 'dead end' })
    await assert.rejects(send(brindle, { account: wallet(2), order }), /a contract of the bridge/)
  }
  const fast = { direction: 'deposits', amount: '1', fast: true } as const
  await assert.rejects(quote(cedar, { ...fast, fillFeeBps: 101 }), /up to 100/)
  await assert.rejects(quote(cedar, { ...fast, lifetime: 3600 }), /26 hours/)
  await assert.rejects(quote(cedar, { direction: 'payouts', amount: '1', onward: 'cedar' }), /on cedar already/)

  const lone = (api: string) => createTrestle({ deployment: { ashgrove, brindle: far }, api, ashgrove: nodes.ashgrove })
  const order = deposit({ to: stranger(), amount: '1', reference: 'wrong API' })
  await assert.rejects(quote(lone(api), order), { code: 'invalid_config', message: /serves the bridge/ })
  await assert.rejects(send(lone(api), { account: wallet(2), order }), { name: 'RefusedError', code: 'invalid_config' })
  assert.equal((await quote(lone(`${api}/routes/cedar`), order)).fits, true)
}

/** The ends of earlier releases have no `parts`, so this asks for a function that the real ones lack. */
async function oldEnds() {
  const [real, selector] = [nodes.ashgrove({}), toFunctionSelector('parts()').slice(2)]
  const request = (call: Call) => real.request(JSON.parse(JSON.stringify(call).replaceAll(selector, 'ffffffff')))
  const old = createTrestle({ network, api, nodes: { ...nodes, ashgrove: custom({ request }) } })
  const order = deposit({ to: stranger(), amount: '1', reference: 'on old ends', fast: true })
  await assert.rejects(authorize(old, { account: wallet(2), order }), {
    code: 'unsupported',
    message: /do not have fast deposits/,
  })
  assert.notEqual((await authorize(old, { account: wallet(2), order: { ...order, fast: false } })).signature, '0x')
}

async function fastDeposits() {
  const account = wallet(1)
  const [to, byGo] = [account.address, process.env.FAST as Hash]
  const again = deposit({ to, amount: '30', reference: 'fast from Go' })
  for (const fast of [true, false]) assert.equal((await send(brindle, { account, order: { ...again, fast } })).tx, byGo)
  await assert.rejects(send(brindle, { account, order: { ...again, amount: '29' } }), conflict)
  const row = deposit({ to, amount: '31', reference: 'row from Go' })
  assert.equal((await send(brindle, { account, order: row })).tx, process.env.ROW)

  const order = deposit({ to: stranger(), amount: '100', reference: 'cedar:fast', fast: true })
  const filled = await pay(cedar, { account, order, spendable: true })
  assert.equal(creditOf(filled)?.amount, '99.95')
  assert.equal(await held(cedar, order.to), '99.95')
  const { fee, received, lately_filled, lately_offered } = (await quote(cedar, order)).fast ?? assert.fail('no fast quote')
  assert.deepEqual([fee, received, lately_filled, lately_offered], ['0.05', '99.95', 1, 1])
  assert.equal((await quote(cedar, { ...order, fillFeeBps: 4 })).fast?.lately_offered, 0)

  // With one sender, reference and payment, an equal offer is an equal lot.
  const termsOf = ({ offer, deadline = '', source }: Transfer) => [
    offer?.fee_bps,
    offer?.fill_by,
    Date.parse(deadline) - Date.parse(source.time ?? ''),
  ]
  const [inGo] = (await getTransfers(brindle, { tx: byGo })).transfers
  assert.deepEqual(termsOf(filled), termsOf(inGo as Transfer))

  const orders = ['10', '20'].map((amount) =>
    deposit({ to: order.to, amount, reference: `cedar:fast ${amount}`, fast: true, fillFeeBps: 100 }),
  )
  await assert.rejects(sendBatch(cedar, { account, orders: [...orders, row] }), /share one speed/)
  const batch = await wait(cedar, { ...(await sendBatch(cedar, { account, orders })), of: { from: to, orders } })
  assert.deepEqual(
    batch.map((each) => [each.stage, creditOf(each)?.amount]),
    [
      ['repaid', '9.9'],
      ['repaid', '19.8'],
    ],
  )
  const { id = '', stage } = await pay(cedar, { account, order })
  assert.match(id, /^cedar\/deposits\//)
  assert.deepEqual([stage, (await getTransfer(brindle, { id })).fill?.outcome], ['repaid', 'repaid'])
}

const otherRoute = (owner: string) => ({ code: 'other_route', message: new RegExp(`belongs to the route ${owner}`) })

async function oneTextOnOneRoute() {
  const [account, to] = [wallet(2), stranger()]
  const order = deposit({ to, amount: '5', reference: 'rent' })
  const authorization = await authorize(brindle, { account, order })
  await assert.rejects(submit(cedar, { account, authorization }), {
    code: 'invalid_request',
    message: /signed for the route brindle/,
  })
  const misplaced = [
    [cedar, 'rent', otherRoute('brindle')],
    [cedar, { series: 'invoices', number: 7 }, otherRoute('brindle')],
    [brindle, 'cedar:rent', otherRoute('cedar')],
    [brindle, { series: 'cedar.invoices', number: 7 }, otherRoute('cedar')],
    [brindle, { series: 'default', number: 7 }, { code: 'other_route', message: /name the route/ }],
  ] as const
  for (const [client, reference, refusal] of misplaced) {
    const order = deposit({ to, amount: '5', ...(typeof reference === 'string' ? { reference } : { numbered: reference }) })
    for (const action of [send, authorize]) await assert.rejects(action(client, { account, order }), refusal)
    await assert.rejects(sendBatch(client, { account, orders: [order] }), refusal)
    await assert.rejects(lookUp(client, { direction: 'deposits', from: account.address, references: [reference] }), refusal)
  }
  await assert.rejects(cancel(cedar, { account, direction: 'deposits', references: ['rent'] }), otherRoute('brindle'))
  await assert.rejects(send(cedar, { account, order }), otherRoute('brindle'))
  const sent = [
    submit(brindle, { account, authorization }),
    send(cedar, { account, order: { ...order, reference: 'cedar:rent' } }),
    send(onRoute(cedar, 'brindle'), { account, order: deposit({ to, amount: '5', numbered: { series: 'default', number: 7 } }) }),
  ]
  assert.deepEqual(
    (await Promise.all(sent)).map(({ repeat }) => repeat),
    [false, false, false],
  )
  await paidByAnEarlierRelease()
}

/** A client of cedar alone takes a plain text, as every client of release 0.4.0 did. */
async function paidByAnEarlierRelease() {
  const [account, to] = [wallet(2), stranger()]
  const earlier = createTrestle({ deployment: cedar.deployment, api: `${api}/routes/cedar`, ashgrove: nodes.ashgrove })
  const order = deposit({ to, amount: '5', reference: 'wage' })
  const { source } = await pay(earlier, { account, order })
  const paid = { tx: source.hash as Hash, of: { from: account.address, orders: [order] } }
  assert.equal((await wait(earlier, paid))[0]?.stage, 'minted')
  await assert.rejects(wait(createTrestle({ deployment: brindle.deployment, api }), paid), /is on the route cedar/)
  assert.equal((await send(cedar, { account, order })).tx, source.hash)
  await assert.rejects(send(cedar, { account, order: { ...order, reference: 'cedar:wage' } }), conflict)
  const used = [{ reference: 'wage', state: 'paid', tx: source.hash, to, amount: '5', route: 'cedar' }]
  await assert.rejects(send(createTrestle({ network, api, ashgrove: nodes.ashgrove }), { account, order }), { ...conflict, used })
  const references = ['wage', 'unpaid']
  assert.deepEqual((await lookUp(brindle, { direction: 'deposits', from: account.address, references })).states, [
    'paid',
    'unused',
  ])

  const unsent = await authorize(earlier, { account, order: { ...order, reference: 'unsent' } })
  await assert.rejects(submit(cedar, { account, authorization: unsent }), otherRoute('brindle'))
  assert.equal((await submitBatch(cedar, { account, authorizations: [unsent] }))[0]?.error?.code, 'other_route')
}

async function onwardTransfers() {
  const [account, to] = [wallet(4), stranger()]
  await pay(cedar, { account, order: deposit({ to: account.address, amount: '50', reference: 'cedar:funds' }) })
  const order = burn({ to, amount: '7', reference: 'cedar:onward', onward: 'brindle' })
  assert.ok((await quote(cedar, order)).onward?.fits)
  const orders = ['1', '2'].map((amount) => ({ ...order, amount, reference: `cedar:onward ${amount}` }))
  const sent = await sendBatch(cedar, { account, orders })
  const arrived = await pay(cedar, { account, order })
  assert.deepEqual([arrived.stage, arrived.to, creditOf(arrived)?.tx.ledger_name], ['arrived', 'brindle', 'brindle'])
  await wait(cedar, { ...sent, of: { from: account.address, orders } })
  assert.equal(await held(brindle, to), '10')
  assert.equal((await getTransfer(brindle, { id: arrived.id ?? '' })).stage, 'arrived')
  assert.equal((await send(cedar, { account, order })).tx, arrived.source.hash)
  const plain = { ...order, onward: undefined }
  await assert.rejects(send(cedar, { account, order: plain }), conflict)
  await assert.rejects(send(brindle, { account, order: plain }), otherRoute('cedar'))

  const dead = custom({ request: () => Promise.reject(new Error('down')) }, { retryCount: 0 })
  await send(createTrestle({ network, route: 'cedar', api, nodes: { ...nodes, brindle: dead } }), {
    account,
    order: { ...plain, reference: 'cedar:while brindle is down' },
  })
  await pay(brindle, { account, order: deposit({ to: account.address, amount: '7', reference: 'to burn' }) })
  await send(createTrestle({ network, api, nodes: { ...nodes, cedar: dead } }), {
    account,
    order: { ...plain, reference: 'while cedar is down' },
  })
}

async function signedOrders() {
  const [customer, sponsor, feeTo] = [wallet(5), wallet(6), stranger()]
  const of = (order: Parameters<typeof authorize>[1]['order']) => authorize(cedar, { account: customer, order })
  const order = deposit({ to: customer.address, amount: '12', reference: 'cedar:with a fee', fast: true, fee: '0.25', feeTo })
  await assert.rejects(send(cedar, { account: customer, order }), /Use authorize/)
  const [outcome] = await submitBatch(cedar, { account: sponsor, authorizations: [await of(order)] })
  const [paid] = await wait(cedar, { tx: outcome?.sent?.tx ?? assert.fail(outcome?.error), spendable: true })
  assert.deepEqual([paid?.order_fee?.amount, paid?.offer?.fee], ['0.25', '0.006'])
  assert.equal((await balance(cedar, { direction: 'deposits', address: feeTo })).amount, '0.25')

  const terms = { onward: 'brindle', refundTo: stranger(), fee: '0.1', feeTo, submitter: sponsor.address }
  const authorization = await of(burn({ to: stranger(), amount: '3', reference: 'cedar:signed onward', ...terms }))
  await assert.rejects(submit(cedar, { account: wallet(3), authorization }), /NotSubmitter/)
  const [arrived] = await wait(cedar, await submit(cedar, { account: sponsor, authorization }))
  assert.deepEqual([arrived?.stage, arrived?.refund_to?.toLowerCase()], ['arrived', terms.refundTo.toLowerCase()])
  assert.equal(await held(cedar, feeTo), '0.1')

  const bound = (reference: string) => of(burn({ to: stranger(), amount: '1', reference, submitter: sponsor.address }))
  const authorizations = [await bound('cedar:bound 1'), await bound('cedar:bound 2')]
  const codesOf = async (account: typeof sponsor) =>
    (await submitBatch(cedar, { account, authorizations })).map(({ error }) => error?.code)
  assert.deepEqual(await codesOf(wallet(3)), ['would_revert', 'would_revert'])
  assert.deepEqual(await codesOf(sponsor), [undefined, undefined])
}

/** Some hardware wallets end their signatures in 0 or 1. */
async function bareParity() {
  const key = wallet(5)
  const signTypedData: typeof key.signTypedData = async (typed) => {
    const signature = await key.signTypedData(typed)
    return `0x${signature.slice(2, -2)}${signature.endsWith('1b') ? '00' : '01'}`
  }
  const [account, order] = [{ ...key, signTypedData }, deposit({ to: stranger(), amount: '2', reference: 'bare parity' })]
  await submit(brindle, { account: wallet(6), authorization: await authorize(brindle, { account, order }) })
  await send(brindle, { account, order: { ...order, reference: 'bare parity, by itself' } })
}

async function throughTheGateway() {
  const gateway = new Gateway({ urls: find('gateway-1').url, apiKey: process.env.API_KEY ?? '', route: 'cedar' })
  const [recipient, account] = [stranger(), wallet(3)]
  const order = gatewayOrder(
    await authorize(brindle, { account, order: deposit({ to: recipient, amount: '20', reference: 'signed', fast: true }) }),
  )
  const created = [
    await gateway.create({ idempotency_key: 'fast', recipient, amount: '10', speed: 'fast' }),
    await gateway.create({ idempotency_key: 'signed', order }),
  ]
  const ended = await Promise.all(created.map(({ id }) => gateway.wait(id)))
  assert.deepEqual(
    ended.map(({ route, speed, status }) => [route, speed, status]),
    [
      ['cedar', 'fast', 'succeeded'],
      ['brindle', 'fast', 'succeeded'],
    ],
  )

  await pay(cedar, { account, order: deposit({ to: account.address, amount: '5.25', reference: 'cedar:to send on' }) })
  const [numbered, feeTo] = [{ series: 'window', number: 1 }, (await gateway.account()).treasury as Address]
  const onward = burn({ to: stranger(), amount: '5', numbered, onward: 'brindle', fee: '0.25', feeTo })
  const packed = gatewayOrder(await authorize(cedar, { account, order: onward }))
  const arrived = await gateway.wait((await gateway.create({ idempotency_key: 'onward', order: packed })).id)
  assert.deepEqual([packed.form, arrived.status, arrived.onward, arrived.fee_paid], ['packed', 'succeeded', 'brindle', '0.25'])
  assert.equal(await held(brindle, onward.to), '5')
}

await play({
  // The client has no transport for the destination, like the web app's.
  async 'dropped fill'() {
    const [homeOnly, account] = [createTrestle({ network, api, ashgrove: nodes.ashgrove }), wallet(2)]
    const order = deposit({ to: stranger(), amount: '900', reference: 'dropped', fast: true })
    const { tx } = await send(homeOnly, { account, order })
    await control('/halt', true)
    await wait(homeOnly, { tx, spendable: true })
    await reorgAway(tx)
    await until(async () => (await getTransfers(homeOnly, { tx })).transfers[0]?.fill?.outcome === 'unbacked')

    const refusal = { code: 'already_filled', message: /fillFeeBps of 5/ }
    await assert.rejects(send(homeOnly, { account, order: { ...order, fast: false } }), refusal)
    await assert.rejects(authorize(homeOnly, { account, order: { ...order, fillFeeBps: 6 } }), refusal)
    const { fast } = await quote(homeOnly, order)
    assert.equal(fast?.lately_offered, fast?.lately_filled)
    assert.equal((await pay(homeOnly, { account, order, spendable: true })).fill?.received, await held(brindle, order.to))
  },

  async 'side by side'() {
    const scenes = [names, oldEnds, fastDeposits, oneTextOnOneRoute, onwardTransfers, signedOrders, bareParity, throughTheGateway]
    const results = await Promise.allSettled(scenes.map((scene) => scene()))
    assert.ok(
      results.every(({ status }) => status === 'fulfilled'),
      inspect(results, { depth: 4 }),
    )
  },

  async 'retired route'() {
    const [account, to] = [wallet(1), stranger()]
    const order = deposit({ to, amount: '2', reference: 'cedar:too late' })
    for (const action of [send, authorize]) {
      await assert.rejects(action(cedar, { account, order }), { code: 'route_retired', message: /The route cedar is retired/ })
    }
    const onward = burn({ to, amount: '2', reference: 'too late', onward: 'cedar' })
    await assert.rejects(send(brindle, { account, order: onward }), { code: 'cannot_go_on', message: /cedar is retired/ })
    await until(async () => (await quote(cedar, order)).closed)
    const withoutHome = createTrestle({ network, api, brindle: nodes.brindle })
    await assert.rejects(send(withoutHome, { account, order: onward }), { code: 'cannot_go_on', message: /closed to deposits/ })
    assert.equal(
      (await send(cedar, { account: wallet(4), order: { ...onward, onward: undefined, reference: 'cedar:out' } })).repeat,
      false,
    )
  },
})
