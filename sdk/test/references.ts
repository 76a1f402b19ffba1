// Scenes about references, for which sdk_references_test.go prepares a network.
import assert from 'node:assert/strict'
import {
  authorize,
  balance,
  burn,
  cancel,
  createTrestle,
  deposit,
  lookUp,
  type Numbered,
  nextInWindow,
  type Order,
  pay,
  send,
  sendBatch,
  submit,
  submitBatch,
  type Trestle,
  UnconfirmedError,
  wait,
} from '@trestle/sdk'
import { type Address, custom, type Hex, parseAbi, toHex } from 'viem'
import { account, approve, batchOf, type Call, config, from, mined, through, to, trestle } from './client.ts'
import { control, deployment, node, play, reorgAway, spending, until, wallet } from './network.ts'

const numberedDeposit = (series: string, number: number, amount = '2') => deposit({ to, amount, numbered: { series, number } })
const run = (series: string, first: number, length: number) =>
  Array.from({ length }, (_, i) => numberedDeposit(series, first + i))
const pendingNonce = () => node('ashgrove').getTransactionCount({ address: from, blockTag: 'pending' })
const fund = () => pay(trestle, { account, order: deposit({ to: from, amount: '900', reference: 'funds' }) })
const tokens = async () => Number((await balance(trestle, { direction: 'payouts', address: from })).amount)

/** Signs an order, and returns every way of sending it. */
async function waysOf(order: Order, client: Trestle = trestle) {
  const authorization = await authorize(trestle, { account, order })
  return [
    () => send(client, { account, order }),
    () => sendBatch(client, { account, orders: [order] }),
    () => submit(client, { account: wallet(3), authorization }),
    async () => {
      const [outcome] = await submitBatch(client, { account: wallet(3), authorizations: [authorization] })
      return outcome?.sent ?? Promise.reject(outcome?.error)
    },
  ]
}

/** A new client, and the number of requests that it has made to both ledgers, up to and with its first transaction. */
function counted(): { client: Trestle; untilSent(): number; methods: string[] } {
  const methods: string[] = []
  const [ashgrove, brindle] = [config.ashgrove({}), config.brindle({})].map((real) =>
    custom({ request: async (call: Call) => methods.push(call.method) && real.request(call) }, { retryCount: 0 }),
  )
  return {
    client: createTrestle({ deployment, ashgrove, brindle }),
    untilSent: () => methods.indexOf('eth_sendRawTransaction') + 1,
    methods,
  }
}

async function payInstantly(orders: Order[], linkId = 0): Promise<string> {
  const abi = parseAbi([
    'function payMany((bytes32 batches, (bytes24 previous, bytes32 id, bytes tags) link, (bytes32 firstRef, bytes texts, bytes payments)[] groups))',
  ])
  const minter = { address: deployment.brindle.bridge as Address, abi, account, chain: null }
  const batch = batchOf(orders)
  const link = { ...batch.link, id: toHex(linkId, { size: 32 }) }
  const hash = await node('brindle').writeContract({ ...minter, functionName: 'payMany', args: [{ ...batch, link }] })
  await node('brindle').waitForTransactionReceipt({ hash })
  return hash
}

const ascending = (numbers: Numbered[]) => numbers.sort((a, b) => a.number - b.number)

/** An order is a repeat of its number's payment, unless it is new since an hour after that. */
async function paysNoNewOrderByAnOldNumber(order: Order) {
  assert.equal((await send(trestle, { account, order })).repeat, true)
  const newSince = new Date(Date.now() + 3600_000).toISOString()
  await assert.rejects(send(trestle, { account, order: { ...order, newSince } }), { code: 'reference_conflict' })
}

await play({
  async 'every pair of ways'() {
    await fund()
    await approve(10n ** 9n)
    const [spent, before] = [await spending(from), await tokens()]
    const names = (i: number) => [
      { reference: `mixed ${i}` },
      ...['mixed', 'window'].map((series) => ({ numbered: { series, number: i + 1 } })),
    ]
    const check = async (first: number, order: Order) => {
      const [ways, ...others] = await Promise.all(
        [order, { ...order, amount: '3' }, { ...order, to: wallet(3).address }].map((each) => waysOf(each)),
      )
      const sent = await ways?.[first]?.()
      assert.equal(sent?.repeat, false)
      for (const again of ways ?? []) assert.deepEqual(await again(), { ...sent, repeat: true })
      const used = [{ reference: order.reference ?? order.numbered, state: 'paid', tx: sent.tx, to, amount: '2' }]
      for (const other of others.flat()) await assert.rejects(other, { name: 'ConflictError', used })
    }
    const orders = (i: number) => [deposit, burn].flatMap((make) => names(i).map((name) => make({ to, amount: '2', ...name })))
    await Promise.all([0, 1, 2, 3].flatMap((first) => orders(first).map((order) => check(first, order))))
    assert.deepEqual([await spent(), before - (await tokens())], [24, 24])
  },

  // Later numbers go first, and all wait in the mempool together, so each runs on another state than it was estimated on.
  async 'batches in flight'() {
    await approve(10n ** 10n)
    const [spent, nonce] = [await spending(from), await pendingNonce()]
    await control('/halt', true)
    const sending = []
    for (const first of [2000, 500, 1500, 0, 1000]) {
      sending.push(sendBatch(trestle, { account, orders: run('flight', first, 500).reverse() }))
      await until(async () => (await pendingNonce()) === nonce + sending.length)
    }
    await control('/halt', false)
    const sent = await Promise.all(sending)
    assert.deepEqual([await spent(), (await pendingNonce()) - nonce], [5000, 5])
    for (const { tx } of sent) assert.ok((await node('ashgrove').getTransactionReceipt({ hash: tx })).gasUsed < 500n * 2000n)

    // A sender that has lost its records groups the orders anew.
    const [regrouped, references] = [run('flight', 2498, 4), [2499, 2500].map((number) => ({ series: 'flight', number }))]
    const used = regrouped
      .slice(0, 2)
      .map(({ numbered }) => ({ reference: numbered, state: 'paid', tx: sent[0]?.tx, to, amount: '2' }))
    await assert.rejects(sendBatch(trestle, { account, orders: regrouped }), { name: 'ReferenceUsedError', used })
    assert.deepEqual((await lookUp(trestle, { direction: 'deposits', from, references })).states, ['paid', 'unused'])
  },

  async 'mixed batch'() {
    const spent = await spending(from)
    const orders = [
      numberedDeposit('a', 3),
      deposit({ to, amount: '1500', reference: 'large', lifetime: 7200 }),
      numberedDeposit('a', 2, '1001'),
      numberedDeposit('b', 4),
      deposit({ to: from, amount: '5', reference: 'small', lifetime: 1200 }),
      numberedDeposit('a', 1),
      numberedDeposit('a', 7),
    ]
    const sent = await sendBatch(trestle, { account, orders })
    const transfers = await wait(trestle, { ...sent, of: { from, orders } })
    assert.deepEqual(
      transfers.map(({ stage, amount }) => [stage, amount]),
      orders.map(({ amount }) => ['minted', amount]),
    )
    assert.equal(await spent(), 2514)
    const { timestamp } = await node('ashgrove').getBlock({ blockNumber: BigInt(transfers[0]?.source.block ?? 0) })
    for (const { deadline } of transfers) assert.equal(Date.parse(String(deadline)) / 1000, Number(timestamp) + 1200)
    for (const [orders, message] of [
      [[numberedDeposit('a', 9), numberedDeposit('0x610000000000000000000000000000000000', 9)], /twice/],
      [[1, 65].map((number) => burn({ to, amount: '2', numbered: { series: 'window', number } })), /its own expire/],
    ] as const) {
      await assert.rejects(sendBatch(trestle, { account, orders }), { name: 'RefusedError', message })
    }
  },

  async 'few requests'() {
    await fund()
    await approve(10n ** 10n)
    const measure = async (round: number) => {
      const counts: number[] = []
      for (const make of [deposit, burn]) {
        for (const way of [0, 1, 2, 3]) {
          const name =
            way % 2 ? { numbered: { series: 'window', number: 4 * round + way } } : { reference: `counted ${round} ${way}` }
          const { client, untilSent } = counted()
          await (await waysOf(make({ to: from, amount: '2', ...name }), client))[way]?.()
          counts.push(untilSent())
        }
      }
      return counts
    }
    const fresh = await measure(0)
    assert.ok(
      fresh.every((count) => count > 0 && count <= 17),
      `it made ${fresh} requests`,
    )
    const sent = await Promise.all(
      Array.from({ length: 200 }, (_, i) => sendBatch(trestle, { account, orders: run('past', 5 * i, 5) })),
    )
    assert.deepEqual(await measure(1), fresh)

    const { client, methods } = counted()
    assert.deepEqual(await send(client, { account, order: numberedDeposit('past', 3) }), { ...sent[0], repeat: true })
    assert.ok(methods.length <= 5 + 2 * 64, `a retry made ${methods.length} requests`)
  },

  async cancellation() {
    const spent = await spending(from)
    const [paid, text, numbered] = [
      numberedDeposit('c', 1),
      deposit({ to, amount: '2', reference: 'regret' }),
      numberedDeposit('c', 2),
    ]
    const ways = [...(await waysOf(text)), ...(await waysOf(numbered))]
    const sent = await send(trestle, { account, order: paid })
    const references = [{ series: 'c', number: 1 }, 'regret', { series: 'c', number: 2 }]
    const [asked, states] = [{ direction: 'deposits', references } as const, ['paid', 'cancelled', 'cancelled']]
    assert.deepEqual((await cancel(trestle, { account, ...asked })).states, states)

    const nonce = await pendingNonce()
    assert.deepEqual((await cancel(trestle, { account, ...asked })).states, states)
    assert.deepEqual((await lookUp(trestle, { from, ...asked })).states, states)
    assert.deepEqual((await lookUp(trestle, { from: to, ...asked })).states, ['unused', 'unused', 'unused'])
    for (const way of ways) await assert.rejects(way, { name: 'CancelledError' })
    assert.deepEqual(await send(trestle, { account, order: paid }), { ...sent, repeat: true }) // The search passes the cancellation.
    await assert.rejects(cancel(trestle, { account, ...asked, references: ['regret\r'] }), /carriage return/)
    await assert.rejects(lookUp(trestle, { from, ...asked, references: ['regret\r'] }), /carriage return/)
    assert.deepEqual([await spent(), await pendingNonce()], [2, nonce])
  },

  // Until a cancellation is final, nobody may be told that the order will never be paid.
  async 'dropped cancellation'() {
    const order = deposit({ to, amount: '2', reference: 'in doubt' })
    const asked = { direction: 'deposits', references: ['in doubt'] } as const
    const hashes: Hex[] = []
    const watched = through(async (call, forward) => {
      const result = await forward(call)
      if (call.method === 'eth_sendRawTransaction') hashes.push(result as Hex)
      return result
    })
    const cancelling = cancel(watched, { account, ...asked })
    const hash = await mined(until(() => hashes[0]))
    await control('/halt', true)
    await assert.rejects(authorize(trestle, { account, order }), UnconfirmedError)
    await reorgAway(hash)
    assert.deepEqual((await cancelling).states, ['cancelled'])
    const again = hashes.findLast((each) => each !== hash) ?? assert.fail('it was not sent again')
    assert.ok((await node('ashgrove').getTransactionConfirmations({ hash: again })) >= 15n)
    await assert.rejects(authorize(trestle, { account, order }), { name: 'CancelledError' })
  },

  async window() {
    await fund()
    const { number: first } = await nextInWindow(trestle, { address: from })
    const at = (offset: number) => ({ series: 'window', number: first + offset })
    const sendAt = (offset: number) => send(trestle, { account, order: burn({ to, amount: '2', numbered: at(offset) }) })
    await sendAt(0)
    await assert.rejects(sendAt(65), /ReferenceTooFarAhead/)
    await sendAt(64)
    await sendAt(65)
    assert.deepEqual(await nextInWindow(trestle, { address: from }), at(66))
    assert.deepEqual(await Promise.all([0, 1].map(() => nextInWindow(trestle, { address: from }))).then(ascending), [
      at(67),
      at(68),
    ])
    await paysNoNewOrderByAnOldNumber(burn({ to, amount: '2', numbered: at(65), newSince: new Date().toISOString() }))
    const { states } = await lookUp(trestle, { direction: 'payouts', from, references: [0, 1, 2, 64].map(at) })
    assert.deepEqual(states, ['expired', 'expired', 'unused', 'paid'])
    for (const offset of [0, 1])
      await assert.rejects(sendAt(offset), { name: 'ExpiredError', used: [{ reference: at(offset), state: 'expired' }] })
  },

  async 'instant payment that only the API shows'() {
    await fund()
    const hash = await payInstantly([burn({ to, amount: '2', reference: 'unseen' })])
    const [alone, order] = [{ ...config, brindle: undefined }, deposit({ to, amount: '2', reference: 'unseen' })]
    const client = createTrestle(alone)
    client.seen.minBlock = (await send(trestle, { account, order: burn({ to, amount: '2', reference: 'burned' }) })).minBlock
    const clash = { name: 'ConflictError', used: [{ reference: 'unseen', state: 'paid', tx: hash, to, amount: '2' }] }
    for (const action of [send, authorize]) await assert.rejects(action(client, { account, order }), clash)
    const others = Array.from({ length: 60 }, (_, i) => deposit({ to, amount: '1', reference: `beside ${i}` }))
    await assert.rejects(sendBatch(client, { account, orders: [...others, order] }), clash)
    await assert.rejects(send(createTrestle({ ...alone, api: [] }), { account, order }), { code: 'invalid_config' })
    const texts = { direction: 'deposits', references: ['unseen', 'burned'] } as const
    for (const each of [client, trestle]) assert.deepEqual((await lookUp(each, { from, ...texts })).states, ['paid', 'unused'])
    await send(client, { account, order: deposit({ to, amount: '2', reference: 'burned' }) })
    for (const each of [client, trestle]) assert.deepEqual((await cancel(each, { account, ...texts })).states, ['paid', 'paid'])

    await payInstantly([burn({ to, amount: '2', reference: 'as a treasury' })], 1)
    const unwanted = { account, direction: 'deposits', references: ['unwanted'] } as const
    const signed = await authorize(trestle, { account, order: { ...order, reference: 'unwanted' } })
    client.seen.minBlock = `brindle:${await node('brindle').getBlockNumber({ cacheTime: 0 })}`
    for (const each of [client, trestle]) assert.deepEqual((await cancel(each, unwanted)).states, ['cancelled'])
    for (const each of [client, trestle]) assert.deepEqual((await lookUp(each, { from, ...unwanted })).states, ['cancelled'])
    for (const action of [send, authorize])
      await assert.rejects(action(trestle, { account, order: signed.order }), { name: 'CancelledError' })
    assert.match(String((await submitBatch(trestle, { account, authorizations: [signed] }))[0]?.error), /CancelledError/)
    assert.deepEqual((await lookUp(trestle, { from, ...unwanted, direction: 'payouts' })).states, ['unused'])
  },

  // An instant payment shares its sender's references with burns, and is not the same payment.
  async 'instant payment'() {
    await fund()
    const orders = [{ reference: 'at once' }, { numbered: { series: 'instant', number: 2 } }].map((name) =>
      burn({ to, amount: '2', ...name }),
    )
    const earlier = burn({ to, amount: '2', numbered: { series: 'instant', number: 1 } })
    const sent = await send(trestle, { account, order: earlier })
    const hash = await payInstantly(orders)
    for (const order of orders)
      await assert.rejects(send(trestle, { account, order }), {
        name: 'ConflictError',
        message: RegExp(`instant payment.*${hash}`),
      })
    assert.deepEqual(await send(trestle, { account, order: earlier }), { ...sent, repeat: true })

    // A gateway makes it in place of a deposit, so a deposit with its text would pay twice. A burn's text is free.
    const again = deposit({ to, amount: '2', reference: 'at once' })
    const clash = { name: 'ConflictError', message: RegExp(`instant payment.*${hash}`) }
    for (const action of [send, authorize]) await assert.rejects(action(trestle, { account, order: again }), clash)
    await assert.rejects(sendBatch(trestle, { account, orders: [again] }), clash)
    for (const make of [burn, deposit]) await send(trestle, { account, order: make({ to, amount: '2', reference: 'both ways' }) })
  },
})
