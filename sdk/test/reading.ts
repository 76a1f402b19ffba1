// Scenes about the blocks that the SDK's answers are true of, for which sdk_faults_test.go prepares a network.
import assert from 'node:assert/strict'
import { mock } from 'node:test'
import {
  type AsOf,
  answer,
  authorize,
  balance,
  createTrestle,
  deposit,
  getTransfers,
  lookUp,
  pay,
  quote,
  RefusedError,
  refOf,
  send,
  sendBatch,
  submit,
  submitBatch,
  UnconfirmedError,
  wait,
} from '@trestle/sdk'
import {
  type Address,
  decodeFunctionResult,
  encodeFunctionData,
  encodeFunctionResult,
  erc20Abi,
  formatUnits,
  type Hex,
  isAddress,
  keccak256,
  toHex,
  zeroHash,
} from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { readerAbi } from '../src/generated/abi.ts'
import { account, type Between, config, from, mined, through, to, trestle } from './client.ts'
import { control, deployment, node, passBlocks, play, until, wallet } from './network.ts'

const dollar = { address: deployment.ashgrove.token as Address, abi: erc20Abi }
const asksForHead = ({ method, params }: Parameters<Between>[0]) => method === 'eth_getBlockByNumber' && params?.[0] === 'latest'

/** A client whose node has got no further than a block. */
const stoppedAt = (number: () => bigint | undefined) =>
  through((call, forward) => {
    const height = asksForHead(call) ? number() : undefined
    return forward(height === undefined ? call : { ...call, params: [toHex(height), false] })
  })

/** Checks that an answer names a block of Ashgrove rightly, and returns the dollars that an address had at it. */
async function heldAt({ ashgrove, ashgrove_hash: blockHash, ashgrove_time = '' }: AsOf, owner: Address): Promise<string> {
  const { number, timestamp } = await node('ashgrove').getBlock({ blockHash: blockHash ?? assert.fail('it names no block') })
  assert.deepEqual([ashgrove, Date.parse(ashgrove_time)], [Number(number), 1000 * Number(timestamp)])
  return formatUnits(await node('ashgrove').readContract({ ...dollar, functionName: 'balanceOf', args: [owner], blockHash }), 6)
}

/** Makes the Vault name the finalized tag, which is so many seconds behind. */
function tagged(lag: number): Between {
  const status = { abi: readerAbi, functionName: 'status', args: [deployment.ashgrove.inbox as Address] } as const
  return async (call, forward) => {
    const [first] = call.params ?? []
    if (first === 'finalized') {
      const block = Object(await forward({ ...call, params: ['latest', false] }))
      return { ...block, timestamp: toHex(Number(block.timestamp) - lag) }
    }
    const data = (await forward(call)) as Hex
    if (Object(first).data !== encodeFunctionData(status)) return data
    return encodeFunctionResult({ ...status, result: { ...decodeFunctionResult({ ...status, data }), finalityTag: 2 } })
  }
}

await play({
  // No new block comes, and the client that reads the node has no API.
  async 'halted ledger'() {
    await control('/halt', true)
    try {
      const methods: string[] = []
      let [open, roundTrips] = [0, 0]
      const counted = through((call, forward) => {
        methods.push(call.method)
        if (open++ === 0) roundTrips++
        return forward(call).finally(() => open--)
      })
      const alone = { ...counted, api: createTrestle({ deployment }).api }
      const { amount, asOf } = await balance(alone, { direction: 'deposits', address: from })
      assert.equal(amount, await heldAt(asOf, from))
      assert.deepEqual([methods, roundTrips], [['eth_getBlockByNumber', 'eth_chainId', 'eth_call'], 2])
      const order = deposit({ to, amount: '0.5', reference: 'too little' })
      await assert.rejects(send(alone, { account, order }), { name: 'RefusedError', asOf })

      assert.ok((await quote(trestle, { ...order, amount: '5' })).as_of.ashgrove_hash)
      const unknown = await getTransfers(trestle, { tx: keccak256('0x01') }).catch((error) => error)
      assert.equal(unknown.status, 404)
      await heldAt(unknown.asOf, from)
    } finally {
      await control('/halt', false)
    }
  },

  // The node lacks the block in which the money came. What the SDK says is true of the block that it names.
  async 'lagging node'() {
    const newcomer = privateKeyToAccount(keccak256('0x0c'))
    const before = await node('ashgrove').getBlockNumber()
    const hash = await mined(
      node('ashgrove').writeContract({ ...dollar, chain: null, functionName: 'transfer', args: [newcomer.address, 9_000_000n] }),
    )
    const minBlock = `ashgrove:${(await node('ashgrove').getTransactionReceipt({ hash })).blockNumber}`
    const [lagging, asked] = [stoppedAt(() => before), { direction: 'deposits', address: newcomer.address } as const]
    const { amount, asOf } = await balance(lagging, asked)
    assert.deepEqual([amount, asOf.ashgrove, await heldAt(asOf, newcomer.address)], ['0', Number(before), '0'])
    const signing = { account: newcomer, order: deposit({ to, amount: '3', reference: 'funded since' }) }
    await assert.rejects(authorize(lagging, signing), {
      name: 'RefusedError',
      asOf,
      message: RegExp(`Ashgrove block ${before}\\.`),
    })

    // A caller that knows of the money is never told that it is not there.
    const cannotTell = { name: 'CannotTellError', message: /has not reached Ashgrove block/ }
    await Promise.all([
      assert.rejects(balance(lagging, { ...asked, minBlock }), cannotTell),
      assert.rejects(authorize(lagging, { ...signing, minBlock }), cannotTell),
    ])
    assert.equal((await balance(trestle, { ...asked, minBlock })).amount, '9')
    await authorize(trestle, { ...signing, minBlock })
  },

  // A wallet is on Brindle for just the request for a block.
  async "another chain's block"() {
    const switching = through((call, forward) => (asksForHead(call) ? config.brindle({}).request(call) : forward(call)))
    await assert.rejects(balance(switching, { direction: 'deposits', address: from }), /not found/)
    const order = deposit({ to, amount: '3', reference: 'there and back' })
    await assert.rejects(authorize(switching, { account, order }), /not found/)
  },

  // A wallet has no timeout, and never answers one request for a block.
  async 'lost request'() {
    let heads = 0
    const lossy = through((call, forward) => (asksForHead(call) && ++heads === 1 ? new Promise(() => {}) : forward(call)))
    let answers = 0
    const giveUpAt = Date.now() + 30_000
    await until(() => {
      assert.ok(Date.now() < giveUpAt, 'every later read waits for the lost one')
      balance(lossy, { direction: 'deposits', address: from }).then(() => answers++)
      return answers > 0
    })
    process.exit() // The calls that shared the lost request would fail at its deadline, in half a minute.
  },

  // No batch makes an authorization void. A sponsor's node that lacks the sender's money says so only of its own block.
  async 'lagging sponsor'() {
    const newcomer = privateKeyToAccount(keccak256('0x0d'))
    const before = await node('ashgrove').getBlockNumber()
    await mined(
      node('ashgrove').writeContract({ ...dollar, chain: null, functionName: 'transfer', args: [newcomer.address, 9_000_000n] }),
    )
    const early = await authorize(trestle, { account, order: deposit({ to, amount: '2', reference: 'signed before it' }) })
    const { minBlock } = await sendBatch(trestle, { account, orders: [deposit({ to, amount: '2', reference: 'a batch' })] })
    assert.equal((await submit(trestle, { account: wallet(3), authorization: early })).repeat, false)

    const authorization = await authorize(trestle, {
      account: newcomer,
      order: deposit({ to, amount: '2', reference: 'funded' }),
    })
    const [lagging, submitted] = [stoppedAt(() => before), { account: wallet(3), authorization }]
    await assert.rejects(submit(lagging, submitted), { name: 'RefusedError', message: RegExp(`Ashgrove block ${before}\\.`) })
    await assert.rejects(submit(lagging, { ...submitted, minBlock }), { name: 'CannotTellError' })
    assert.equal((await submit(trestle, submitted)).repeat, false)
  },

  // Every address that the API lists, in both directions, with and without a node of the destination.
  async 'dead ends'() {
    const { ashgrove, brindle } = await answer(trestle.api.GET('/v1/deployment'))
    const contracts = new Set(
      [ashgrove, brindle].flatMap((end) => Object.values(end)).filter((value) => isAddress(String(value))),
    )
    assert.ok(contracts.has(brindle.slot ?? '') && contracts.has(ashgrove.references))
    for (const other of process.env.OTHER_DEAD_ENDS?.split(',') ?? assert.fail()) contracts.add(other)
    await pay(trestle, { account, order: deposit({ to: from, amount: '5', reference: 'to burn' }) })
    const refusal = { name: 'RefusedError', message: /nobody could spend/ }
    for (const [direction, destination] of [
      ['deposits', 'brindle'],
      ['payouts', 'ashgrove'],
    ] as const) {
      const older = { ...deployment[destination], governance: undefined, references: undefined, slot: undefined }
      const alone = { ...config, deployment: { ...deployment, [destination]: older }, [destination]: undefined, api: [] }
      const ordinary = { account, order: { direction, to, amount: '1', numbered: { series: 'ordinary', number: 1 } } }
      await assert.rejects(send(createTrestle(alone), ordinary), { code: 'invalid_config' })
      await assert.rejects(send(createTrestle({ ...alone, api: `${config.api}/nowhere` }), ordinary), { code: 'cannot_tell' })
      const clients = [createTrestle({ ...config, api: [] }), createTrestle({ ...alone, api: config.api })]
      for (const client of clients) await send(client, ordinary)
      for (const contract of contracts) {
        const order = { direction, to: contract as Address, amount: '1', numbered: { series: 'ordinary', number: 2 } }
        for (const client of clients) await assert.rejects(send(client, { account, order }), refusal)
        await assert.rejects(quote(trestle, order), refusal)
        const query = { direction, amount: '1', recipient: order.to }
        assert.equal((await answer(trestle.api.GET('/v1/quote', { params: { query } }))).fits, false)
      }
    }
  },

  // The order is paid, and the API or a callback will never let `pay` show its end.
  async 'lasting trouble'() {
    const paying = { account, order: deposit({ to, amount: '3', reference: 'long ago' }) }
    const { source } = await pay(trestle, paying)
    const again = (options: object = {}): Promise<unknown> =>
      pay(trestle, { ...paying, signal: AbortSignal.timeout(60_000), ...options })
    for (const mistake of [new TypeError('no label'), new RefusedError('no label')]) {
      const onProgress = (): never => {
        throw mistake
      }
      await assert.rejects(again({ onProgress }), { code: 'interrupted', cause: mistake })
    }

    const page = await answer(trestle.api.GET('/v1/transactions/{hash}', { params: { path: { hash: source.hash } } }))
    const [realFetch, horizon] = [fetch, { pruned_before: '2027-01-01T00:00:00Z' }]
    let now = Date.now()
    const onTrouble = (): void => void mock.method(Date, 'now', () => now + 31_000)
    for (const [status, body, code] of [
      [410, horizon, 'not_indexed'],
      [200, { ...page, ...horizon, transfers: [{ ...page.transfers[0], ref: zeroHash }] }, 'not_indexed'],
      [403, {}, 'api_refused'],
      [404, { ...horizon, as_of: page.as_of }, 'not_indexed'],
    ] as const) {
      const replica: typeof fetch = async (url, init) => {
        now = Date.now()
        return String(url).includes('/v1/transactions/') ? Response.json(body, { status }) : realFetch(url, init)
      }
      mock.method(globalThis, 'fetch', replica)
      await assert.rejects(again({ onTrouble }), { code })
      if (status === 410) await assert.rejects(wait(trestle, { tx: source.hash }), { code })
      mock.restoreAll()
    }
  },

  // The node got the payment's block and no other, ten minutes ago.
  async 'payment at a stale node'() {
    const paying = { account, order: deposit({ to, amount: '3', reference: 'perhaps undone' }) }
    const { tx } = await send(trestle, paying)
    let { blockNumber } = await node('ashgrove').getTransactionReceipt({ hash: tx })
    await passBlocks(3n)
    const stale = stoppedAt(() => blockNumber)
    mock.timers.enable({ apis: ['Date'], now: Date.now() + 600_000 })
    for (const action of [send, authorize]) await assert.rejects(action(stale, paying), { code: 'cannot_tell' })
    blockNumber += 3n
    assert.equal((await send(stale, paying)).tx, tx, 'what is final stands')
  },

  async 'abort before the signature'() {
    const order = deposit({ to, amount: '3', reference: 'stopped' })
    let stop = new AbortController()
    const slow = through(async (call, forward) => {
      if (call.method === 'eth_estimateGas') stop.abort()
      return forward(call)
    })
    const signTransaction = mock.fn(account.signTransaction)
    await assert.rejects(send(slow, { account: { ...account, signTransaction }, order, signal: stop.signal }), UnconfirmedError)
    assert.equal(signTransaction.mock.callCount(), 0)

    // A wallet's owner never answers. The signal ends the call, and without one ten minutes do.
    let onPrompt = (): void => stop.abort()
    const ignore = (): Promise<never> => new Promise(() => onPrompt())
    const absent = { type: 'contract', address: from, sendTransaction: ignore, signTypedData: ignore } as const
    stop = new AbortController()
    await assert.rejects(send(trestle, { account: absent, order, signal: stop.signal }), UnconfirmedError)
    onPrompt = () => {}
    const later = setTimeout
    mock.method(globalThis, 'setTimeout', (run: () => void, delay: number) => later(run, delay === 600_000 ? 1 : delay))
    await assert.rejects(send(trestle, { account: absent, order }), /not answered for ten minutes/)
    await assert.rejects(sendBatch(trestle, { account: absent, orders: [order] }), /not answered for ten minutes/)
  },

  async 'one order over the cap'() {
    const orders = ['250000', '10', '40000'].map((amount) => deposit({ to, amount, reference: `near the cap ${amount}` }))
    const authorizations = await Promise.all(orders.map((order) => authorize(trestle, { account, order })))
    const outcomes = await submitBatch(trestle, { account: wallet(3), authorizations })
    assert.deepEqual(
      outcomes.map(({ error }) => error?.code),
      ['would_expire', undefined, undefined],
    )
    // The next scene counts on these being spent.
    for (const { sent } of outcomes) if (sent) await wait(trestle, { tx: sent.tx })
  },

  // They take two transactions, each of which fits what is left of the cap.
  async 'many orders over the cap'() {
    const orders = Array.from({ length: 30 }, (_, i) => deposit({ to, amount: '10000', reference: `one of many ${i}` }))
    const authorizations = await Promise.all(orders.map((order) => authorize(trestle, { account, order })))
    const outcomes = await submitBatch(trestle, { account: wallet(3), authorizations })
    assert.deepEqual(new Set(outcomes.map(({ error }) => error?.code)), new Set([undefined, 'would_expire']))
    assert.ok(outcomes.filter(({ sent }) => sent).length <= 24, 'more were sent than the cap has room for')
    for (const tx of new Set(outcomes.flatMap(({ sent }) => sent?.tx ?? []))) {
      for (const { stage } of await wait(trestle, { tx })) assert.equal(stage, 'minted')
    }
  },

  // The second transaction is judged at a block from before the first, which is in a block by then, and not yet minted.
  async 'slow sibling over the cap'() {
    const orders = Array.from({ length: 40 }, (_, i) => deposit({ to, amount: '1000', reference: `sibling ${i}` }))
    const authorizations = await Promise.all(orders.map((order) => authorize(trestle, { account, order })))
    const slow = through(async (call, forward) => {
      const { to = '', data = '' } = Object(call.params?.[0])
      const isTrial = call.method === 'eth_call' && to.toLowerCase() === deployment.ashgrove.sponsor.toLowerCase()
      const reply = await forward(call)
      if (isTrial && data.includes(refOf('sibling 39').slice(2))) await passBlocks(6n)
      return reply
    })
    let unminted: Promise<unknown> | undefined
    const late = through((call, forward) => {
      if (!asksForHead(call)) return forward(call)
      unminted ??= forward(call)
      return unminted
    }, 'brindle')
    slow.ledgers.payouts = late.ledgers.payouts
    const outcomes = await submitBatch(slow, { account: wallet(3), authorizations })
    assert.deepEqual(new Set(outcomes.map(({ error }) => error?.code)), new Set([undefined, 'would_expire']))
    assert.equal(outcomes.filter(({ sent }) => sent).length, 32)
  },

  async 'late tag'() {
    const order = deposit({ to, amount: '3', reference: 'under a tag' })
    const late = through(tagged(86_400))
    await assert.rejects(authorize(late, { account, order }), { name: 'RefusedError', message: /^Finality on .* block \d+\.$/ })
    await authorize(late, { account, order: { ...order, lifetime: 86_400 } })
    await authorize(through(tagged(900)), { account, order })
  },

  // The ledger has a tag and 200,000 more blocks, and the node has the state of its newest block alone.
  async 'old payment'() {
    const order = deposit({ to, amount: '3', reference: 'long ago' })
    const sent = await send(trestle, { account, order })
    await passBlocks(3n)
    const head = await node('ashgrove').getBlock()
    let requests = 0
    const old: Between = async (call, forward) => {
      requests++
      if (call.method === 'eth_call')
        assert.equal(Object(call.params?.[1]).blockHash ?? head.hash, head.hash, 'missing trie node')
      if (!asksForHead(call)) return tagged(0)(call, forward)
      return { ...Object(await forward({ ...call, params: [toHex(head.number), false] })), number: toHex(head.number + 200_000n) }
    }
    const pruned = through(old, 'ashgrove', { oneNode: true })
    assert.deepEqual(await send(pruned, { account, order }), { ...sent, repeat: true })
    await assert.rejects(send(pruned, { account, order: { ...order, amount: '4' } }), /^ConflictError: .* already paid 3/)
    assert.ok(requests <= 30, `${requests} requests`)

    // A load balancer could serve that block from a node on a replaced branch. The state still shows that the reference is used.
    await assert.rejects(send(through(old), { account, order }), { code: 'cannot_tell', message: /set oneNode/ })
    const { states } = await lookUp(through(old), { direction: 'deposits', from, references: ['long ago'] })
    assert.deepEqual(states, ['paid'])

    // On some ledgers the state knows no hashes at all, and a recent block is linked by its descendants' headers.
    const hashless = through(async (call, forward) =>
      Object(call.params?.[0]).data?.endsWith('60a05ff3') ? '0x' : forward(call),
    )
    const recent = { account, order: deposit({ to, amount: '3', reference: 'lately' }) }
    const { tx } = await send(hashless, recent)
    await passBlocks(3n)
    assert.equal((await send(hashless, recent)).tx, tx)
  },

  // While `pay` follows a transfer, its block grows old, and the node's index of transactions drops it.
  async 'payment that grows old'() {
    let isOld = false
    const forgetful = through(async (call, forward) => {
      isOld ||= call.method === 'eth_getTransactionReceipt'
      if (call.method === 'eth_getTransactionReceipt') return null
      const reply = await forward(call)
      return isOld && asksForHead(call) ? { ...Object(reply), number: toHex(BigInt(Object(reply).number) + 200_000n) } : reply
    })
    const order = deposit({ to, amount: '3', reference: 'slow' })
    const onTrouble = (error: unknown) => assert.doesNotMatch(String(error), /too old/)
    assert.equal((await pay(forgetful, { account, order, onTrouble })).stage, 'minted')
  },

  async 'own payment at a lagging node'() {
    let [height, looks] = [undefined as bigint | undefined, 0]
    const client = stoppedAt(() => (--looks < 0 ? undefined : height))
    const asked = { direction: 'deposits', address: from } as const
    const before = await balance(client, asked)
    const { minBlock } = await send(client, { account, order: deposit({ to, amount: '3', reference: 'own' }) })
    ;[height, looks] = [BigInt(before.asOf.ashgrove ?? 0), 2]
    assert.equal(Number(before.amount) - Number((await balance(client, asked)).amount), 3)
    looks = Infinity
    await assert.rejects(balance(client, asked), { name: 'CannotTellError', message: RegExp(minBlock.replace(/.*:/, 'block ')) })
    await assert.rejects(balance(client, { ...asked, minBlock: '12' }), /"12" is not a minBlock/)
  },

  async 'own payment at the API'() {
    const fetching = mock.method(globalThis, 'fetch')
    const asked = () =>
      fetching.mock.calls.map(({ arguments: [url] }) => new URL(String(url))).findLast(({ origin }) => origin === config.api)
    for (const reference of ['first', 'second', 'third']) {
      const { tx, minBlock } = await send(trestle, { account, order: deposit({ to, amount: '2', reference }) })
      const { transfers } = await answer(
        trestle.api.GET('/v1/transfers', { params: { query: { sender: from, ref: reference } } }),
      )
      assert.deepEqual([transfers[0]?.source.hash, asked()?.searchParams.get('min_block')], [tx, minBlock])
      const [seen] = (await getTransfers(createTrestle(config), { tx, minBlock })).transfers
      assert.deepEqual([`ashgrove:${seen?.source.block}`, asked()?.searchParams.get('min_block')], [minBlock, minBlock])
    }
    const { destination, asOf } = await pay(trestle, { account, order: deposit({ to, amount: '2', reference: 'third' }) })
    assert.ok(Number(asOf.brindle) >= Number(destination?.block))
    assert.match(trestle.seen.minBlock, RegExp(`,brindle:${destination?.block}$`))
  },

  // A replica that cannot tell ends no wait, and hides no other replica's "none so far".
  async 'replicas that cannot tell'() {
    let [now, asked, isAnyCurrent] = [Date.now(), 0, false]
    mock.method(Date, 'now', () => now)
    const none = { detail: 'There is no transfer up to Ashgrove block 5 and Brindle block 6.', as_of: { behind: false } }
    mock.method(globalThis, 'fetch', async (url: string) => {
      now += 10_000
      asked++
      return isAnyCurrent && url.includes('current')
        ? Response.json(none, { status: 404 })
        : Response.json({ detail: 'This replica is behind.' }, { status: 503 })
    })
    const api = ['http://current.invalid', 'http://behind.invalid']
    for (const _ of api) {
      ;[asked, isAnyCurrent] = [0, false]
      const waiting = wait(createTrestle({ ...config, api, pollingInterval: 1 }), { tx: zeroHash }).catch((error) => error)
      await until(() => asked > 100)
      isAnyCurrent = true
      const error = await waiting
      assert.ok(error instanceof UnconfirmedError && error.message.includes(none.detail), String(error))
      api.reverse()
    }

    // Unlike one after a reorg, a 410 beyond the retention will never pass.
    const pruned = { detail: "That is beyond this replica's retention.", pruned_before: '2027-01-01T00:00:00Z' }
    mock.method(globalThis, 'fetch', async () => Response.json(pruned, { status: 410 }))
    await assert.rejects(wait(createTrestle({ ...config, api }), { tx: zeroHash }), { message: pruned.detail })
  },
})
