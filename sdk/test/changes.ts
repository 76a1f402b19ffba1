// Scenes in which the bridge changes under a client. lab/e2e/sdk serves their ledgers from memory, and makes each change.
import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createServer } from 'node:http'
import { createInterface } from 'node:readline'
import {
  authorize,
  balance,
  burn,
  cancel,
  createTrestle,
  type Deployment,
  type Direction,
  deposit,
  lookUp,
  type Order,
  pay,
  refOf,
  send,
  sendBatch,
  submit,
  submitBatch,
  type Trestle,
  wait,
} from '@trestle/sdk'
import {
  type Address,
  createWalletClient,
  custom,
  erc20Abi,
  type Hex,
  http,
  parseAbi,
  publicActions,
  toFunctionSelector,
  zeroHash,
} from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { referencesAbi } from '../src/generated/abi.ts'
import type { Between, Call } from './client.ts'

const { urls, keys, ...world } = JSON.parse(process.env.WORLD ?? '')
const [account, sponsor] = [privateKeyToAccount(keys[0]), privateKeyToAccount(keys[1])]
const [from, to] = [account.address, sponsor.address]
let deployment: Deployment = world.deployment

const node = (side: 0 | 1) => createWalletClient({ account, transport: http(urls[side]) }).extend(publicActions)

function connect(between: Between = (call, forward) => forward(call), maxHeadAge = Infinity): Trestle {
  const [ashgrove, brindle] = urls.map((url: string) =>
    custom({ request: (call: Call) => between(call, http(url)({}).request) }, { retryCount: 0 }),
  )
  return createTrestle({ deployment, ashgrove, brindle, pollingInterval: 5, maxHeadAge })
}

/** Calls an action with an API that shows one transfer in every transaction, or none. */
async function withApi<T>(trestle: Trestle, transfer: object | undefined, action: (client: Trestle) => Promise<T>): Promise<T> {
  const body = JSON.stringify({ transfers: [transfer], as_of: { behind: false } })
  const server = createServer((_, reply) => reply.writeHead(transfer ? 200 : 404, { connection: 'close' }).end(body))
  await once(server.listen(0, '127.0.0.1'), 'listening')
  const { api } = createTrestle({ deployment, api: `http://127.0.0.1:${Object(server.address()).port}` })
  return action({ ...trestle, api }).finally(() => server.close())
}

const replies = createInterface({ input: process.stdin })
const nextReply = replies[Symbol.asyncIterator]()

/** Has the test make a change, and takes the deployment file from after it. */
async function change(name: string): Promise<void> {
  console.log(name)
  deployment = JSON.parse((await nextReply.next()).value)
}

/** Returns a function that gives what the account has spent on each ledger since. */
async function spending(): Promise<() => Promise<number[]>> {
  const held = async (direction: Direction) => Number((await balance(connect(), { direction, address: from })).amount)
  const [dollars, tokens] = [await held('deposits'), await held('payouts')]
  return async () => [dollars - (await held('deposits')), tokens - (await held('payouts'))]
}

const bothWays = (reference: string): [Order, Order] => [
  deposit({ to, amount: '2', reference }),
  burn({ to, amount: '2', reference }),
]
const inWindow = (number: number) => burn({ to, amount: '2', numbered: { series: 'window', number } })
const sendBoth = (trestle: Trestle, reference: string) =>
  Promise.all(bothWays(reference).map((order) => send(trestle, { account, order })))

const scenes: Record<string, () => Promise<void>> = {
  async move() {
    const [outdated, spent] = [connect(), await spending()]
    await change('deploy a successor')
    const trestle = connect()
    const before = await sendBoth(trestle, 'before the handover')
    const signed = await Promise.all(bothWays('signed before').map((order) => authorize(trestle, { account, order })))
    await change('hand over')

    assert.deepEqual(
      await sendBoth(trestle, 'before the handover'),
      before.map((sent) => ({ ...sent, repeat: true })),
    )
    for (const authorization of signed) {
      const { order } = authorization
      await assert.rejects(sendBatch(outdated, { account, orders: [order] }), { name: 'MovedError' })
      await assert.rejects(authorize(outdated, { account, order }), { name: 'MovedError' })
      await assert.rejects(submit(trestle, { account: sponsor, authorization }), { name: 'StaleAuthorizationError' })
      await submit(trestle, { account: sponsor, authorization: await authorize(trestle, { account, order }) })
    }
    const { token: address, bridge } = deployment.ashgrove
    assert.equal(await node(0).readContract({ address, abi: erc20Abi, functionName: 'allowance', args: [from, bridge] }), 0n)
    for (const order of bothWays('batched after')) await sendBatch(trestle, { account, orders: [order] })
    assert.deepEqual(await spent(), [6, 6])
  },

  async repair() {
    const [trestle, spent] = [connect(), await spending()]
    const orders = [...bothWays('signed before'), inWindow(1)]
    const sign = () => Promise.all(orders.map((order) => authorize(trestle, { account, order })))
    const submitAll = async (authorizations: Awaited<ReturnType<typeof sign>>) =>
      (await submitBatch(trestle, { account: sponsor, authorizations })).map(({ error }) => error?.code)
    const signed = await sign()
    await change('repair')

    for (const authorization of signed) {
      await assert.rejects(submit(trestle, { account: sponsor, authorization }), { name: 'StaleAuthorizationError' })
    }
    assert.deepEqual(await submitAll(signed), Array(3).fill('stale_authorization'))
    const fresh = await sign()
    for (const authorization of fresh.slice(0, 2)) await submit(trestle, { account: sponsor, authorization })
    assert.deepEqual(await submitAll(fresh), Array(3).fill(undefined))
    await sendBoth(trestle, 'sent after')
    assert.deepEqual(await spent(), [4, 6])
  },

  async 'filled and dropped'() {
    const [trestle, order] = [connect(), deposit({ to, amount: '1', reference: 'dropped' })]
    await change('fill')
    const refusal = { code: 'already_filled', message: /fillFeeBps of 37/ }
    await assert.rejects(send(trestle, { account, order }), refusal)
    await assert.rejects(sendBatch(trestle, { account, orders: [{ ...order, fast: true }] }), refusal)
    await assert.rejects(authorize(trestle, { account, order }), refusal)
    const [filled, other] = [
      { ...order, fast: true, fillFeeBps: 37 },
      deposit({ to, amount: '2', reference: 'other', fast: true, fillFeeBps: 37 }),
    ]
    await assert.rejects(sendBatch(trestle, { account, orders: [filled, other] }), {
      code: 'already_filled',
      message: /as they were/,
    })
    const asked = { direction: 'deposits', references: ['dropped', 'never sent'] } as const
    const { states, mayBeFilled } = await lookUp(trestle, { ...asked, from })
    assert.deepEqual({ states, mayBeFilled }, { states: ['filled', 'unused'], mayBeFilled: [false, false] })
    const stale = connect(undefined, -Infinity)
    await assert.rejects(send(stale, { account, order: other }), { name: 'CannotTellError', message: /filler/ })
    await send(trestle, { account, order: filled })
  },

  async 'move under a payment'() {
    const spent = await spending()
    await change('deploy a successor')
    let handover: Promise<void> | undefined
    const trestle = connect(async (call, forward) => {
      if (call.method === 'eth_sendRawTransaction') handover ??= change('hand over')
      await handover
      return forward(call)
    })
    await send(trestle, { account, order: bothWays('overtaken')[0] })
    assert.deepEqual(await spent(), [2, 0])
  },

  // A reorg of each ledger removes a payment of 2 that has arrived, but not the one of 3 before it.
  async 'repaired reorg'() {
    const trestle = connect()
    const mayHaveArrived = { name: 'MayHaveArrivedError', code: 'may_have_arrived' }
    for (const order of bothWays('lost')) {
      const source = order.direction === 'deposits' ? 'ashgrove' : 'brindle'
      await send(trestle, { account, order: { ...order, amount: '3', reference: 'kept' } })
      await change(`fork ${source}`)
      await sendBatch(trestle, { account, orders: [{ ...order, to: from, amount: '7', reference: 'beside it' }, order] })
      await change(`lose and repair ${source}`)

      const [spent, later] = [await spending(), connect()]
      const other = { ...order, amount: '3', reference: 'like the kept one' }
      await assert.rejects(send(later, { account, order }), { ...mayHaveArrived, message: /carried out a transfer of 2 to/ })
      await assert.rejects(sendBatch(later, { account, orders: [other, order] }), mayHaveArrived)
      const { newSince } = await authorize(later, { account, order }).then(() => assert.fail('it is signed'), Object)
      const { ledgers } = later
      const oneSided = {
        ...later,
        ledgers: { deposits: undefined, payouts: undefined, [order.direction]: ledgers[order.direction] },
      }
      await assert.rejects(
        send(oneSided, { account, order: { ...other, to: from, reference: undefined, numbered: { series: 's', number: 1 } } }),
        mayHaveArrived,
      )
      await assert.rejects(send(later, { account, order: { ...order, newSince: 'May' } }), { code: 'invalid_request' })
      await assert.rejects(send(later, { account, order: { ...order, newSince: '2999-01-01' } }), /in the future/)
      assert.deepEqual(await spent(), [0, 0])

      await send(later, { account, order: other })
      const authorization = await authorize(later, { account, order: { ...order, reference: 'new', newSince } })
      await submit(later, { account: sponsor, authorization })
      assert.deepEqual(await spent(), source === 'ashgrove' ? [5, 0] : [0, 5])
    }
    // The first incident is still known after the second.
    await assert.rejects(send(connect(), { account, order: bothWays('lost')[0] }), mayHaveArrived)
  },

  async 'wind-down'() {
    const [trestle, spent, [deposited, burned]] = [connect(), await spending(), bothWays('at the end')]
    await change('wind down')
    assert.deepEqual((await cancel(trestle, { account, direction: 'payouts', references: ['while paused'] })).states, [
      'cancelled',
    ])
    await change('resume')
    await assert.rejects(send(trestle, { account, order: deposited }), { name: 'RefusedError', message: /winding down/ })
    await send(trestle, { account, order: burned })
    assert.deepEqual(await spent(), [0, 2])
  },

  async "issuer's token"() {
    const [trestle, spent] = [connect(), await spending()]
    await send(trestle, { account, order: inWindow(1) })
    await sendBatch(trestle, { account, orders: [inWindow(2), inWindow(3)] })
    const { token: address, custodian } = deployment.brindle
    await assert.rejects(authorize(trestle, { account, order: inWindow(4) }), RegExp(`approve the mint, ${custodian}`, 'i'))
    await node(1).writeContract({
      address,
      abi: erc20Abi,
      functionName: 'approve',
      args: [custodian, 128_000_000n],
      chain: null,
      gas: 500_000n,
    })
    const authorizations = await Promise.all(
      Array.from({ length: 64 }, (_, i) => authorize(trestle, { account, order: inWindow(4 + i) })),
    )
    const outcomes = await submitBatch(trestle, { account: sponsor, authorizations })
    assert.deepEqual(
      outcomes.filter(({ error }) => error),
      [],
    )
    assert.deepEqual(await spent(), [0, 134])
  },

  async "issuer's stops"() {
    const [trestle, spent, order] = [connect(), await spending(), inWindow(1)]
    const { token: address, custodian } = deployment.brindle
    await node(1).writeContract({
      address,
      abi: erc20Abi,
      functionName: 'approve',
      args: [custodian, 2_000_000n],
      chain: null,
      gas: 500_000n,
    })
    const authorization = await authorize(trestle, { account, order })
    const expectBurnsRefused = async (message: RegExp) => {
      const refusal = { name: 'RefusedError', message }
      await assert.rejects(send(trestle, { account, order }), refusal)
      await assert.rejects(sendBatch(trestle, { account, orders: [order] }), refusal)
      await assert.rejects(authorize(trestle, { account, order }), refusal)
      await assert.rejects(submit(trestle, { account: sponsor, authorization }), refusal)
      const [outcome] = await submitBatch(trestle, { account: sponsor, authorizations: [authorization] })
      assert.match(String(outcome?.error), message)
    }
    for (const cause of ['has paused the token', "has blacklisted the bridge's mint", 'does not list the bridge as a minter']) {
      await change(cause)
      await expectBurnsRefused(RegExp(cause))
      await assert.rejects(send(trestle, { account, order: bothWays('stopped')[0] }), RegExp(cause))
      await change(`no longer ${cause}`)
    }

    await change('allow 3')
    await send(trestle, { account, order: bothWays('first')[0] })
    const [second] = bothWays('second')
    await assert.rejects(send(trestle, { account, order: second }), /only 3 more, and 4 would be in flight/)
    await send(trestle, { account, order: { ...second, ignoreQueue: true } })
    await change('blacklist the sender')
    await expectBurnsRefused(RegExp(`has blacklisted ${from}`, 'i'))
    assert.deepEqual(await spent(), [4, 0])
  },

  async 'order of a batch'() {
    const trestle = connect()
    const orders = ['1', '2000', '2', '2001'].map((amount) => deposit({ to, amount, reference: amount }))
    await sendBatch(trestle, { account, orders })
    const { number } = await node(0).getBlock()
    const logs = await node(0).getLogs({ address: deployment.ashgrove.bridge, fromBlock: number, toBlock: number })
    const [logged, refs] = [logs.map(({ data }) => data).join(), orders.map(({ amount }) => refOf(amount).slice(2))]
    assert.match(logged, RegExp(refs.join('.*')))
  },

  // Sent together, the first would be paid and expire in one block, and nobody could learn that it was paid.
  async 'signed burns that outrun a window'() {
    const [trestle, spent] = [connect(), await spending()]
    const authorizations = await Promise.all([1, 2, 65].map((number) => authorize(trestle, { account, order: inWindow(number) })))
    const outcomes = await submitBatch(trestle, { account: sponsor, authorizations })
    assert.deepEqual(
      [outcomes.map(({ error }) => error?.name), await spent()],
      [
        [undefined, undefined, 'RefusedError'],
        [0, 4],
      ],
    )
  },

  // A reorg could bring the number back, and a signed order for it could then be paid.
  async 'expiry under a finality tag'() {
    const trestle = connect()
    await send(trestle, { account, order: inWindow(64) })
    await assert.rejects(authorize(trestle, { account, order: inWindow(0) }), { name: 'UnconfirmedError' })
    await change('pass')
    await assert.rejects(authorize(trestle, { account, order: inWindow(0) }), { name: 'UnconfirmedError' })
    await change('finalize')
    await send(trestle, { account, order: inWindow(65) })
    await assert.rejects(authorize(trestle, { account, order: inWindow(0) }), { name: 'ExpiredError' })
  },

  async 'few requests under a finality tag'() {
    const methods: string[] = []
    const counted = connect(async (call, forward) => methods.push(call.method) && forward(call))
    await send(counted, { account, order: deposit({ to: from, amount: '2', reference: 'counted' }) })
    assert.ok(methods.slice(0, 15).includes('eth_sendRawTransaction'), String(methods))
  },

  // Each way, version 1 has paid 2 for "single", and for "a" to "f" in three batches. The last two share a block.
  async takeover() {
    const spent = await spending()
    let logReads = 0
    const trestle = connect((call, forward) => {
      if (call.method === 'eth_getLogs') logReads++
      return forward(call)
    })
    for (const [side, end] of [
      [0, deployment.ashgrove],
      [1, deployment.brindle],
    ] as const) {
      const orderOf = (reference: string) => bothWays(reference)[side]
      const { direction } = orderOf('')
      for (const order of ['single', 'a', 'd', 'f'].map(orderOf)) {
        const sent = await send(trestle, { account, order })
        assert.deepEqual([sent.repeat, sent.otherBridge?.toLowerCase()], [true, end.version1_bridge?.toLowerCase()])
        assert.deepEqual(await sendBatch(trestle, { account, orders: [order] }), sent)
        const authorization = await authorize(trestle, { account, order })
        assert.deepEqual(await submit(connect(), { account: sponsor, authorization }), sent)
        assert.deepEqual(await submitBatch(connect(), { account: sponsor, authorizations: [authorization] }), [{ sent }])
        const used = [{ reference: order.reference, state: 'paid', tx: sent.tx, to, amount: '2' }]
        const old = {
          ...order,
          id: `${direction}/0/1`,
          sender: from,
          recipient: to,
          ref: refOf(order.reference ?? ''),
          source: {},
        }
        const payWith = (transfer?: object) =>
          withApi(trestle, transfer, (client) => pay(client, { account, order, final: true }))
        assert.equal((await payWith({ ...old, stage: 'refunded', final: true })).stage, 'refunded')
        const untraced = { ...old, stage: 'unknown', final: false }
        await assert.rejects(
          withApi(trestle, untraced, (client) => wait(client, { ...sent, final: true })),
          /does not show how/,
        )
        for (const unknown of [undefined, untraced]) await assert.rejects(payWith(unknown), { name: 'ReferenceUsedError', used })
        await assert.rejects(send(trestle, { account, order: { ...order, amount: '3' } }), { name: 'ConflictError', used })
      }
      assert.equal((await sendBatch(trestle, { account, orders: ['c', 'd'].map(orderOf) })).repeat, true)
      await assert.rejects(sendBatch(trestle, { account, orders: ['new', 'b'].map(orderOf) }), { name: 'ReferenceUsedError' })

      logReads = 0
      await send(trestle, { account, order: orderOf('new') })
      await sendBatch(trestle, { account, orders: [orderOf('newer'), { ...orderOf(''), numbered: { series: 's', number: 1 } }] })
      const readsToFindThem = logReads
      const authorization = await authorize(trestle, { account, order: orderOf('newest') })
      assert.deepEqual([logReads, authorization.batches === zeroHash], [readsToFindThem, false])
      await submit(trestle, { account: sponsor, authorization })

      assert.deepEqual((await cancel(trestle, { account, direction, references: ['e', 'unpaid'] })).states, ['paid', 'cancelled'])
      await cancelUnchecked(side, end.bridge, 'e', authorization.batches)
      const { states } = await lookUp(connect(), { direction, from, references: ['single', 'e', 'newest', 'unpaid', 'never'] })
      assert.deepEqual(states, ['paid', 'paid', 'paid', 'cancelled', 'unused'])
    }
    assert.deepEqual(await spent(), [8, 8])
  },

  async 'takeover with a lying node'() {
    const [spent, selector] = [await spending(), toFunctionSelector('lookUp(address,bytes32[])')]
    const forgetful = connect(async (call, forward) => {
      const result = await forward(call)
      const isLookUp = Object(call.params?.[0]).data?.startsWith(selector)
      return isLookUp ? String(result).replace('4'.padStart(64, '0'), '0'.repeat(64)) : result
    })
    const orders = ['b', 'new'].map((text) => bothWays(text)[0])
    const outcome = await sendBatch(forgetful, { account, orders }).catch(({ name }) => name)
    assert.deepEqual([await spent(), outcome], [[0, 0], 'ReferenceUsedError'])
  },

  async 'takeover with missing logs'() {
    const [spent, [order]] = [await spending(), bothWays('a')]
    for (const faulty of [1, 2, 3, 4]) {
      for (const drop of ['shift', 'pop'] as const) {
        let reads = 0
        const trestle = connect(async (call, forward) => {
          const result = await forward(call)
          if (call.method === 'eth_getLogs' && ++reads === faulty) (result as unknown[])[drop]()
          return result
        })
        await assert.rejects(send(trestle, { account, order }), /lacks the log/)
        assert.equal((await send(trestle, { account, order })).repeat, true)
        assert.ok(reads <= 6, `it began again, and read logs ${reads} times`)
      }
    }
    assert.deepEqual(await spent(), [0, 0])
  },
}

/** Cancels a text without a look at the old batches, as a direct caller can. */
async function cancelUnchecked(side: 0 | 1, end: Address, text: string, batches: Hex): Promise<void> {
  const address = await node(side).readContract({
    address: end,
    abi: parseAbi(['function references() view returns (address)']),
    functionName: 'references',
  })
  const args = [[refOf(text)], batches] as const
  await node(side).writeContract({ address, abi: referencesAbi, functionName: 'cancel', args, chain: null, gas: 900_000n })
  const [use] = await node(side).readContract({ address, abi: referencesAbi, functionName: 'lookUp', args: [from, args[0]] })
  assert.equal(use?.state, 2)
}

await (scenes[process.argv[2] ?? ''] ?? assert.fail('there is no such scene'))().finally(() => replies.close())
