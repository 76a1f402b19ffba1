// The SDK's scenes, for which sdk_faults_test.go prepares a network.
import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createServer } from 'node:http'
import type { AddressInfo } from 'node:net'
import { text } from 'node:stream/consumers'
import { mock } from 'node:test'
import {
  answer,
  authorize,
  balance,
  burn,
  type Config,
  type ContractAccount,
  createTrestle,
  deposit,
  getTransfers,
  type Order,
  pay,
  RefusedError,
  refOf,
  type Schemas,
  send,
  sendBatch,
  submit,
  type Transfer,
  type Trestle,
  UnconfirmedError,
  wait,
} from '@trestle/sdk'
import {
  type Address,
  custom,
  decodeFunctionResult,
  encodeFunctionData,
  encodeFunctionResult,
  erc20Abi,
  fallback,
  type Hash,
  type Hex,
  HttpRequestError,
  http,
  keccak256,
  parseAbi,
  parseGwei,
  parseTransaction,
  RpcRequestError,
  type TransactionSerializable,
  toFunctionSelector,
  toHex,
  zeroHash,
} from 'viem'
import { toSimple7702SmartAccount } from 'viem/account-abstraction'
import { privateKeyToAccount } from 'viem/accounts'
import { calldata } from '../src/actions/submit.ts'
import { vaultAbi } from '../src/generated/abi.ts'
import { tokenBalance } from '../src/ledger.ts'
import { asDeposit, totalOf } from '../src/order.ts'
import { control, deployment, find, node, passBlocks, play, reorgAway, spending, transport, until, wallet } from './network.ts'

const [tx, contract] = [process.env.TX as Hash, process.env.CONTRACT_WALLET as Address]
const config = {
  deployment,
  api: find('api-1').url,
  ashgrove: transport('ashgrove'),
  brindle: transport('brindle'),
} satisfies Config
const trestle = createTrestle(config)
const [account, to] = [wallet(1), wallet(2).address]
const from = account.address

const indexed = (tx: Hash) =>
  until(() =>
    getTransfers(trestle, { tx }).then(
      ({ transfers }) => transfers[0]?.id,
      () => undefined,
    ),
  )

/** A client whose API is the true one, with each page of transfers altered. */
async function withPages(alter: (page: Schemas['TransferPage']) => void) {
  const server = createServer(async (request, response) => {
    const reply = await fetch(config.api + request.url)
    const page = await reply.json()
    if (reply.ok) alter(page)
    response.writeHead(reply.status).end(JSON.stringify(page))
  })
  await once(server.listen(0, '127.0.0.1').unref(), 'listening')
  return createTrestle({ ...config, api: `http://127.0.0.1:${(server.address() as AddressInfo).port}` })
}

type Call = { method: string; params?: unknown[] }
type Pool = () => Promise<unknown>

/** A client whose node of Ashgrove is the true one, behind a go-between. Each of `pools` gives the mempool of a further node. */
function through(between: (call: Call, forward: (call: Call) => Promise<unknown>) => Promise<unknown>, pools: Pool[] = []) {
  const real = config.ashgrove({})
  const first = custom({ request: (call: Call) => between(call, (call) => real.request(call)) }, { retryCount: 0 })
  const others = pools.map((pool) =>
    custom({ request: (call: Call) => (call.method === 'txpool_contentFrom' ? pool() : real.request(call)) }),
  )
  return createTrestle({ ...config, ashgrove: pools.length > 0 ? fallback([first, ...others]) : first })
}

/** Pays 9 dollars to a new account. Returns the question for its balance, and the last two blocks from before that. */
async function fundedSince(seed: Hex) {
  const [ledger, { address }] = [node('ashgrove'), privateKeyToAccount(keccak256(seed))]
  await passBlocks(1n)
  const last = await ledger.getBlock()
  const dollar = { address: deployment.ashgrove.token as Address, abi: erc20Abi, chain: null }
  const hash = await ledger.writeContract({ ...dollar, functionName: 'transfer', args: [address, 9_000_000n] })
  await ledger.waitForTransactionReceipt({ hash })
  const before = await ledger.getBlock({ blockHash: last.parentHash })
  return { asked: { direction: 'deposits', address } as const, before, last }
}

/** A client whose node gives each of some blocks as its newest in turn, and stays at the last. */
function showing(...blocks: { number: bigint }[]) {
  const heights = blocks.map(({ number }) => toHex(number))
  return through((call, forward) => {
    if (call.method !== 'eth_getBlockByNumber') return forward(call)
    return forward({ method: call.method, params: [heights.length > 1 ? heights.shift() : heights[0], false] })
  })
}

function slowClock(ms: number): void {
  const now = Date.now
  mock.method(Date, 'now', () => now() - ms)
}

/** Makes the SDK's waits run out twenty times as fast. */
function hurryWaits(): void {
  const now = performance.now.bind(performance)
  mock.method(performance, 'now', () => 20 * now())
}

async function drainSponsor(trestle: Trestle, most = 5, name = 'FailingAuthorizationError') {
  const order = burn({ to, amount: '1', reference: 'bait' })
  const authorization = { order, from: contract, validBefore: 2 ** 32, batches: zeroHash, signature: '0x' } as const
  const sponsor = wallet(3)
  const before = await node('brindle').getTransactionCount({ address: sponsor.address, blockTag: 'pending' })
  const ended = await submit(trestle, { account: sponsor, authorization, signal: AbortSignal.timeout(60_000) }).catch(
    (error) => error,
  )
  const paid = (await node('brindle').getTransactionCount(sponsor)) - before
  assert.ok(paid > 0 && paid <= most, `the sponsor paid for ${paid} transactions`)
  assert.equal(ended.name, name)
}

/** Makes the clock run a minute ahead for each half second, until the function that it returns is called. */
function hurry(): () => void {
  const [now, start] = [Date.now, Date.now()]
  const clock = mock.method(Date, 'now', () => start + 120 * (now() - start))
  return () => clock.mock.restore()
}

/** Forwards calls to a ledger whose every block counts for ten. Gas is still estimated at the block that the caller means. */
function countingTens() {
  const heights: Hex[] = []
  return async (call: Call, forward: (call: Call) => Promise<unknown>) => {
    const { method, params = [] } = call
    if (method === 'eth_estimateGas') return forward({ method, params: [params[0], heights[Number(params[1]) / 10 - 1]] })
    const result = await forward(call)
    if (method !== 'eth_getBlockByNumber') return result
    const { number } = Object(result)
    if (!heights.includes(number)) heights.push(number)
    return { ...Object(result), number: toHex(10 * (heights.indexOf(number) + 1)) }
  }
}

/**
 * Leaves a payment's transaction in the mempool, at a fee that the ledger has outgrown, and sends the order again. The ledger's
 * every block counts for ten. `show` may give other calldata for that transaction: what the account signed, or what the node says.
 */
async function retryBehind(reference: string, show: () => { signed?: Hex; shown?: Hex }, pools: Pool[] = [], byNonce = false) {
  const [order, killed] = [deposit({ to, amount: '2', reference }), new AbortController()]
  const renumber = countingTens()
  let left: TransactionSerializable | undefined
  const stuck = through(async (call, forward) => {
    const { method, params = [] } = call
    if (method === 'eth_sendRawTransaction') {
      const tx = parseTransaction(params[0] as Hex)
      if (tx.nonce === left?.nonce) return forward(call)
      left ??= tx
      killed.abort()
      return zeroHash
    }
    if (byNonce && method === 'txpool_contentFrom') assert.fail('the method txpool_contentFrom does not exist')
    if (method === (byNonce ? 'eth_getTransactionBySenderAndNonce' : 'txpool_contentFrom')) {
      const { to, data, gas = 0n, nonce = 0, chainId = 0 } = left ?? {}
      const { signed = data, shown = signed } = show()
      const outgrown = { chainId, nonce, to, data: signed, gas, maxFeePerGas: 1n, maxPriorityFeePerGas: 1n }
      const { r, s, yParity = 0 } = parseTransaction(await account.signTransaction(outgrown))
      const fees = { maxFeePerGas: '0x1', maxPriorityFeePerGas: '0x1' }
      const pooled = { type: '0x2', to, input: shown, gas: toHex(gas), value: '0x0', ...fees, r, s, yParity: toHex(yParity) }
      return byNonce ? pooled : { pending: { [nonce]: pooled } }
    }
    if (method === 'eth_getTransactionCount' && params[1] === 'pending' && left) return toHex(Number(left.nonce) + 1)
    return renumber(call, forward)
  }, pools)
  await assert.rejects(send(stuck, { account, order, signal: killed.signal }), UnconfirmedError)
  return send(stuck, { account, order, signal: AbortSignal.timeout(60_000) })
}

/**
 * Leaves a payment in a mempool that shows a transaction only by its hash, raises the base fee a hundredfold, and sends the order
 * again. `meanwhile` may change the two nodes' mempools, and returns the client for the retry: the first, or a new one.
 */
async function retryInHiding(
  reference: string,
  meanwhile: (first: Trestle, open: () => Trestle, pools: Hex[], replaced: Set<Hex>) => Trestle,
  {
    resent,
    emptied,
    uncounted,
    dead,
    limited,
    failure = new Error('rate limit'),
  }: {
    resent?: (index: number) => string
    emptied?: number
    uncounted?: number[]
    dead?: number[]
    limited?: number[]
    failure?: Error
  } = {},
) {
  const [order, killed, renumber] = [deposit({ to, amount: '2', reference }), new AbortController(), countingTens()]
  const real = config.ashgrove({})
  const nonce = await node('ashgrove').getTransactionCount({ address: from })
  const pools: Hex[] = []
  const replaced = new Set<Hex>() // These are still given by their hashes, as a provider's index may do.
  const serve = (index: number) => async (call: Call) => {
    const [{ method, params = [] }, held] = [call, pools[index % 2]]
    if (dead?.includes(index)) assert.fail('connection refused')
    if (method === 'txpool_contentFrom' || method === 'eth_getTransactionBySenderAndNonce') assert.fail('no such method')
    if (method === 'eth_sendRawTransaction') {
      if (held && params[0] === held && resent) throw new Error(resent(index))
      if (held && params[0] === held)
        throw new Error(replaced.has(held) ? 'replacement transaction underpriced' : 'already known')
      if (held && parseTransaction(params[0] as Hex).nonce === nonce) return real.request(call)
      if (!held) pools.push(params[0] as Hex, params[0] as Hex)
      killed.abort()
      return zeroHash
    }
    if (method === 'eth_getTransactionByHash' && held && params[0] === keccak256(held)) {
      if (limited?.includes(index)) throw failure
      const { to, data, gas = 0n, maxFeePerGas = 0n, maxPriorityFeePerGas = 0n, r, s, yParity = 0 } = parseTransaction(held)
      const fees = { gas: toHex(gas), maxFeePerGas: toHex(maxFeePerGas), maxPriorityFeePerGas: toHex(maxPriorityFeePerGas) }
      return { type: '0x2', to, input: data, value: '0x0', ...fees, r, s, yParity: toHex(yParity) }
    }
    if (method === 'eth_getTransactionCount' && params[1] === 'pending' && held && uncounted?.includes(index)) throw failure
    if (method === 'eth_getTransactionCount' && params[1] === 'pending' && held)
      return toHex(index === emptied ? nonce : nonce + 1)
    const result = await renumber(call, (call) => real.request(call))
    if (method !== 'eth_getBlockByNumber') return result
    return { ...Object(result), baseFeePerGas: toHex(parseGwei(held ? '100' : '1')) }
  }
  const nodes = (emptied === 2 || dead ? [0, 1, 2] : [0, 1]).map((index) => custom({ request: serve(index) }, { retryCount: 0 }))
  const open = () => createTrestle({ ...config, ashgrove: fallback(nodes, { retryCount: 0 }) })
  const first = open()
  await assert.rejects(send(first, { account, order, signal: killed.signal }), UnconfirmedError)
  return send(meanwhile(first, open, pools, replaced), { account, order, signal: AbortSignal.timeout(60_000) })
}

/** A smart account whose library takes every call, and never carries one out. */
function idleAccount(onCall: () => void): ContractAccount {
  const sendTransaction = async () => {
    onCall()
    return zeroHash
  }
  return { type: 'contract', address: contract, sendTransaction, signTypedData: async () => '0x' }
}
const fundContract = () => pay(trestle, { account, order: deposit({ to: contract, amount: '500', reference: 'funds' }) })

const typedOf = ({ params }: Call) =>
  JSON.parse(String(params?.[1]), (name, value) => (name === 'chainId' ? Number(value) : value))

async function payOwnAddressWithoutCodeAt(isTooOld: (block: unknown) => boolean) {
  const real = config.brindle({})
  const request = async (call: Call) => (call.method === 'eth_getCode' && isTooOld(call.params?.[1]) ? '0x' : real.request(call))
  const balanced = createTrestle({ ...config, brindle: custom({ request }, { retryCount: 0 }) })
  await fundContract()
  const order = burn({ to: contract, amount: '500', reference: 'to itself' })
  const answer = await send(balanced, { account: idleAccount(() => assert.fail('the wallet was asked')), order }).catch(String)
  assert.match(String(answer), /is a contract on|is not known/, `it gave ${answer}`)
}

async function mined(sending: Promise<Hash>): Promise<Hash> {
  const { status, transactionHash } = await node('ashgrove').waitForTransactionReceipt({ hash: await sending })
  assert.equal(status, 'success')
  return transactionHash
}

function approve(units: bigint): Promise<Hash> {
  const dollar = { address: deployment.ashgrove.token as Address, abi: erc20Abi, account, chain: null }
  return mined(node('ashgrove').writeContract({ ...dollar, functionName: 'approve', args: [deployment.ashgrove.bridge, units] }))
}

/** Sends a batch as a program that checks nothing would. */
async function payUnchecked(orders: Order[]): Promise<Hash> {
  const [ledger, vault] = [node('ashgrove'), { address: deployment.ashgrove.bridge as Address, abi: vaultAbi }]
  const sequence = await ledger.readContract({
    address: await ledger.readContract({ ...vault, functionName: 'references' }),
    abi: parseAbi(['function sequenceOf(address) view returns (bytes32)']),
    args: [from],
    functionName: 'sequenceOf',
  })
  await approve(totalOf(orders))
  const args = [orders.map(asDeposit), sequence] as const
  return mined(ledger.writeContract({ ...vault, account, chain: null, functionName: 'depositMany', args }))
}

await play({
  async 'one reference'() {
    const inBatch = (order: Order) => sendBatch(trestle, { account, orders: [order] })
    const bySend = (order: Order) => send(trestle, { account, order })
    const byPay = (order: Order) => pay(trestle, { account, order, final: true })
    for (const [reference, first, second] of [
      ['a batch, and then send', inBatch, bySend],
      ['pay, and then a batch', byPay, inBatch],
    ] as const) {
      const [spent, order] = [await spending(from), deposit({ to, amount: '10', reference })]
      await first(order)
      assert.equal((await second(order)).repeat, true)
      assert.equal(await spent(), 10, reference)
    }
  },

  // A payroll is run from a file as a spreadsheet saves it, and from a clean copy.
  async 'unclean references'() {
    const spent = await spending(from)
    const orderOf = (reference: string) => deposit({ to, amount: '10', reference })
    const ways = [
      (order: Order) => send(trestle, { account, order }),
      (order: Order) => sendBatch(trestle, { account, orders: [order] }),
      (order: Order) => authorize(trestle, { account, order }),
    ]
    for (const [unclean, clean, cause] of [
      ['\uFEFFrow-1', 'row-1', 'byte order mark'],
      ['row-2\r', 'row-2', 'carriage return'],
      ['row-3 ', 'row-3', 'ends with a space'],
      ['Jose\u0301', 'Jos\u00E9', 'NFC'],
    ] as const) {
      for (const way of ways) {
        await assert.rejects(way(orderOf(unclean)), { name: 'RefusedError', message: new RegExp(`${cause}.*"${clean}"`) })
      }
    }
    assert.equal(await spent(), 0)

    // Clients once sent such references, in a batch or alone.
    const batched = await payUnchecked(['\uFEFFrow-1', 'row-2\r', 'Jose\u0301'].map(orderOf))
    const order = orderOf('row-3 ')
    const { batches } = await authorize(trestle, { account, order: orderOf('for the history') })
    await approve(10_000_000n)
    const data = calldata(deployment, { order, from, validBefore: 2 ** 40, batches, signature: '0x' })
    const alone = await mined(node('ashgrove').sendTransaction({ account, to: deployment.ashgrove.bridge, data, chain: null }))
    for (const [unclean, clean, tx] of [
      ['\uFEFFrow-1', 'row-1', batched],
      ['row-2\r', 'row-2', batched],
      ['row-3 ', 'row-3', alone],
      ['Jose\u0301', 'Jos\u00E9', batched],
    ] as const) {
      assert.equal((await send(trestle, { account, order: orderOf(unclean) })).tx, tx)
      for (const way of ways) {
        await assert.rejects(way(orderOf(clean)), { name: 'RefusedError', message: new RegExp(`unclean form.*${tx}`) })
      }
    }
    assert.equal(await spent(), 40)
  },

  // The node takes the first offer, which no block includes. It refuses the next five for a reason that no fee cures.
  async 'refused for another reason'() {
    const [tips, renumber] = [[] as bigint[], countingTens()]
    const limited = through(async (call, forward) => {
      if (call.method === 'eth_maxPriorityFeePerGas') return toHex(parseGwei('1'))
      if (call.method !== 'eth_sendRawTransaction') return renumber(call, forward)
      if (tips.push(parseTransaction(call.params?.[0] as Hex).maxPriorityFeePerGas ?? 0n) === 1) return zeroHash
      if (tips.length <= 6) throw new Error('in-flight transaction limit reached for delegated accounts')
      return forward(call)
    })
    await send(limited, { account, order: deposit({ to, amount: '2', reference: 'in flight' }) })
    assert.ok(tips.length >= 7 && tips.slice(0, 7).every((tip) => tip < parseGwei('1.6')), `it offered ${tips}`)
  },

  // The contracts let a caller that checks nothing reuse a reference in a batch. That must not hide the order that was paid.
  async 'reused label'() {
    const order = deposit({ to, amount: '10', reference: 'label' })
    const { tx } = await send(trestle, { account, order })
    await payUnchecked([{ ...order, to: from, amount: '20' }])
    assert.deepEqual(await send(trestle, { account, order }), { tx, repeat: true })
  },

  // An order could once say when it was created, and older batches were then not read.
  async 'later date'() {
    const [spent, order] = [await spending(from), deposit({ to, amount: '10', reference: 'dated' })]
    await sendBatch(trestle, { account, orders: [order] })
    const dated = { ...order, created: new Date(Date.now() + 86_400_000).toISOString() }
    await send(trestle, { account, order: dated })
    assert.equal(await spent(), 10)
  },

  async 'other sponsor'() {
    const order = deposit({ to, amount: '7', reference: 'two sponsors' })
    const authorization = await authorize(trestle, { account, order })
    const winner = await submit(trestle, { account: wallet(2), authorization })
    const data = calldata(deployment, authorization)
    const loser = await node('ashgrove').sendTransaction({ to: deployment.ashgrove.bridge, data, gas: 500_000n, chain: null })
    await assert.rejects(wait(trestle, { tx: loser, final: true }), { name: 'UnconfirmedError', message: /failed, but another/ })
    assert.deepEqual(await submit(trestle, { account: wallet(3), authorization }), { tx: winner.tx, repeat: true })
  },

  // Whoever carries out a signed order chooses what else its transaction sends, delivers and refunds.
  async 'shared transaction'() {
    const order = deposit({ to, amount: '900', reference: 'shared' })
    const shared = await withPages(({ transfers }) => {
      const [ours] = transfers
      if (!ours?.id) return
      const ended = { ...ours, id: 'deposits/0/999', stage: 'refunded', reason: undefined, final: true } as const
      transfers.unshift({ ...ended, direction: 'payouts' }, { ...ended, kind: 'refund' }, { ...ended, sender: to, amount: '1' })
    })
    const paid = await pay(shared, { account, order, final: true })
    assert.deepEqual([paid.stage, paid.amount, paid.ref], ['minted', '900', refOf('shared')])
    const { hash } = paid.source
    const watched = await wait(shared, { tx: hash, of: { from, orders: [order] }, final: true })
    assert.deepEqual(
      watched.map(({ id }) => id),
      [paid.id],
    )
    await assert.rejects(wait(shared, { tx: hash, of: { from: contract, orders: [order] } }), UnconfirmedError)

    // An end counts only from a current replica, and only once the transfer's own block is confirmed.
    const unconfirm = ({ source }: Transfer) => Object.assign(source, { confirmations: { have: 1, need: 2 } })
    for (const doubtful of [
      await withPages(({ as_of }) => Object.assign(as_of, { behind: true })),
      await withPages(({ transfers }) => transfers.map(unconfirm)),
    ]) {
      await assert.rejects(wait(doubtful, { tx: hash, final: true, signal: AbortSignal.timeout(1500) }), /Stopped waiting/)
    }
  },

  async 'old head'() {
    const asked = { direction: 'deposits', address: from } as const
    await balance(trestle, asked)
    mock.timers.enable({ apis: ['Date'], now: Date.now() + 600_000 })
    await assert.rejects(balance(trestle, asked), /The balance is not known/)
  },

  // What a node that is cut off says of a balance, a pause or a refusal may long have changed.
  async 'old refusal'() {
    const order = burn({ to, amount: '250000', reference: 'more than it has' })
    await assert.rejects(send(trestle, { account, order }), { name: 'RefusedError', message: /and needs 250000/ })
    mock.timers.enable({ apis: ['Date'], now: Date.now() + 600_000 })
    for (const action of [send, authorize]) {
      await assert.rejects(action(trestle, { account, order }), { name: 'TrestleError', message: /is not known.*seconds old/ })
    }
  },

  // The node was cut off a moment ago, so its head is recent. It lacks the money that has arrived since.
  async 'just cut off'() {
    const penniless = privateKeyToAccount(keccak256('0x0c'))
    const ledger = node('ashgrove')
    const cutAt = toHex(await ledger.getBlockNumber())
    const mined = async (hash: Promise<Hash>) => ledger.waitForTransactionReceipt({ hash: await hash })
    await mined(ledger.sendTransaction({ to: penniless.address, value: 10n ** 17n, chain: null }))
    const dollar = { address: deployment.ashgrove.token as Address, abi: erc20Abi, chain: null }
    await mined(ledger.writeContract({ ...dollar, functionName: 'transfer', args: [penniless.address, 9_000_000n] }))
    const cutOff = () => {
      const backAt = Date.now() + 1500
      return through((call, forward) => {
        const isHidden = call.method === 'eth_getBlockByNumber' && Date.now() < backAt
        return forward(isHidden ? { method: call.method, params: [cutAt, false] } : call)
      })
    }
    const order = deposit({ to, amount: '3', reference: 'funded since' })
    const outcomes = await Promise.allSettled([
      balance(cutOff(), { direction: 'deposits', address: penniless.address }),
      authorize(cutOff(), { account: penniless, order }).then(() => 'signed'),
    ])
    outcomes.push(...(await Promise.allSettled([send(cutOff(), { account: penniless, order }).then(() => 'sent')])))
    assert.deepEqual(
      outcomes.map((each) => (each.status === 'fulfilled' ? each.value : String(each.reason))),
      ['9', 'signed', 'sent'],
    )
  },

  // The wallet moves to Brindle while a new block is awaited. The token has one address on both chains.
  async 'switched chain'() {
    const other = config.brindle({})
    let isSwitched = false
    const switching = through(async (call, forward) => {
      if (isSwitched) return other.request(JSON.parse(JSON.stringify(call).replaceAll(ours, theirs)))
      isSwitched = call.method === 'eth_getBlockByNumber'
      return forward(call)
    })
    const [ours, theirs] = [switching.deployment.ashgrove.token, switching.deployment.brindle.token]
    const answer = await balance(switching, { direction: 'deposits', address: from }).catch(String)
    assert.match(answer, /is on chain/)
  },

  // By this clock, the node's last block will not be too old for an hour.
  async 'stopped node and slow clock'() {
    const stopped = { ...showing(await node('ashgrove').getBlock()), maxHeadAge: 2 }
    slowClock(3_600_000)
    const patience = once(AbortSignal.timeout(20_000), 'abort').then(() => assert.fail('it is still waiting'))
    const answer = await Promise.race([balance(stopped, { direction: 'deposits', address: from }).catch(String), patience])
    assert.match(answer, /The balance is not known/)
  },

  // The node keeps getting blocks, which are less late than the clock is slow.
  async 'lagging node and slow clock'() {
    const { asked, before, last } = await fundedSince('0x0d')
    slowClock(Date.now() - 1000 * Number(before.timestamp) + 30_000)
    hurryWaits()
    const answer = await balance(showing(before, last), asked).catch(String)
    assert.match(answer, /^9$|is not known/, `it gave the balance ${answer}`)
  },

  // The node shows two blocks from before the money came, stamped no later than the question. The API's time is behind.
  async 'node that lags a little'() {
    const { asked, before, last } = await fundedSince('0x13')
    const second = Math.floor(Date.now() / 1000)
    const server = createServer((_, response) => response.end(JSON.stringify({ time: new Date(1000 * (second - 10)) })))
    await once(server.listen(0, '127.0.0.1').unref(), 'listening')
    const { api } = createTrestle({ ...config, api: `http://127.0.0.1:${(server.address() as AddressInfo).port}` })
    const heights = [before.number, last.number]
    const lagging = through(async (call, forward) => {
      const height = call.method === 'eth_getBlockByNumber' ? heights.shift() : undefined
      if (height === undefined) return forward(call)
      return { ...Object(await forward({ ...call, params: [toHex(height), false] })), timestamp: toHex(second - heights.length) }
    })
    assert.equal(await balance({ ...lagging, api }, asked), '9')
  },

  async 'cut off from an idle ledger'() {
    const { asked, last } = await fundedSince('0x0e')
    const order = deposit({ to, amount: '3', reference: 'funded on an idle ledger' })
    const idle = { ...showing(last), maxHeadAge: 3600 }
    assert.equal(await balance({ ...trestle, maxHeadAge: 3600 }, asked), '9')
    hurryWaits()
    const answer = await balance(idle, asked).catch(String)
    assert.match(answer, /^9$|is not known/, `it gave the balance ${answer}`)
    await assert.rejects(authorize(idle, { account: privateKeyToAccount(keccak256('0x0e')), order }), /still holds is not known/)
  },

  // The replica that is listed first does not hear three signers. A payment needs no replica.
  async 'nobody confirms the time'() {
    const server = createServer(async (request, response) => {
      response.end(JSON.stringify({ ...(await (await fetch(config.api + request.url)).json()), time: undefined }))
    })
    await once(server.listen(0, '127.0.0.1').unref(), 'listening')
    const deaf = `http://127.0.0.1:${(server.address() as AddressInfo).port}`
    const asked = { direction: 'deposits', address: from } as const
    await balance(createTrestle({ ...config, api: [deaf, config.api] }), asked)
    await send(createTrestle({ ...config, api: [] }), { account, order: deposit({ to, amount: '2', reference: 'no API' }) })
    hurryWaits()
    for (const api of [[deaf], []]) {
      const client = createTrestle({ ...config, api })
      await assert.rejects(balance(client, asked), /nobody confirms the time/)
      const refused = send(client, { account, order: burn({ to, amount: '250000', reference: 'more than it has' }) })
      await assert.rejects(refused, { name: 'TrestleError', message: /and needs 250000.*nobody confirms the time/ })
    }
  },

  // One of two nodes behind a URL was cut off before the money came. The other answers only the wait for a new block.
  async 'node that lags answers again'() {
    const { last } = await fundedSince('0x0f')
    const penniless = privateKeyToAccount(keccak256('0x0f'))
    const order = deposit({ to, amount: '3', reference: 'funded behind a balancer' })
    for (const [lagsFor, want] of [
      [2, /^signed$/],
      [Infinity, /still holds is not known/],
    ] as const) {
      let [tries, previous] = [0, '']
      const balanced = through((call, forward) => {
        const isOfAction = call.method === 'eth_getBlockByNumber' && previous === 'eth_chainId'
        previous = call.method
        return forward(isOfAction && ++tries <= lagsFor ? { ...call, params: [toHex(last.number), false] } : call)
      })
      assert.match(await authorize(balanced, { account: penniless, order }).then(() => 'signed', String), want)
    }
  },

  // The node is cut off. The wallet is on Brindle while a new block is awaited, and back as soon as it has given one.
  async 'switched chain and back'() {
    const { last } = await fundedSince('0x10')
    const order = deposit({ to, amount: '3', reference: 'there and back' })
    let heads = 0
    const switching = through((call, forward) => {
      if (call.method !== 'eth_getBlockByNumber') return forward(call)
      return ++heads === 2 ? config.brindle({}).request(call) : forward({ ...call, params: [toHex(last.number), false] })
    })
    const signing = authorize({ ...switching, maxHeadAge: 30 }, { account: privateKeyToAccount(keccak256('0x10')), order })
    await assert.rejects(signing, /is not known/)
  },

  // The same, but Brindle's block is stamped late enough to pass for the new one, though it is below the signers' head.
  async 'switched chain for a new block'() {
    const { last } = await fundedSince('0x11')
    const order = deposit({ to, amount: '3', reference: 'there for a block' })
    let heads = 0
    const switching = through(async (call, forward) => {
      if (call.method !== 'eth_getBlockByNumber') return forward(call)
      if (++heads !== 2) return forward({ ...call, params: [toHex(last.number), false] })
      const block = (await config.brindle({}).request(call)) as object
      return { ...block, number: toHex(last.number - 1n), timestamp: toHex(Math.floor(Date.now() / 1000) + 60) }
    })
    const signing = authorize({ ...switching, maxHeadAge: 120 }, { account: privateKeyToAccount(keccak256('0x11')), order })
    await assert.rejects(signing, /is not known, because a node of Ashgrove lags behind another/)
  },

  // The account has just been deployed on Ashgrove too, and that node has yet to show it.
  async 'contract deployed since'() {
    await fundContract()
    await passBlocks(1n)
    let codes = 0
    const lagging = through(async (call, forward) => (call.method === 'eth_getCode' && ++codes > 1 ? '0x00' : forward(call)))
    const order = burn({ to: contract, amount: '500', reference: 'to itself' })
    const asked = send(lagging, { account: idleAccount(() => assert.fail('the wallet was asked')), order })
    await assert.rejects(asked, /the wallet was asked/)
  },

  // One of two nodes behind a URL gives the heads. The other answers what names no block, from before the recipient was unblocked.
  async 'recipient unblocked since'() {
    const isBlacklisted = toFunctionSelector('isBlacklisted(address)')
    const balanced = through(async (call, forward) => {
      const [request, block] = (call.params ?? []) as [{ data?: Hex }?, unknown?]
      const lags = call.method === 'eth_call' && block === 'latest' && request?.data?.startsWith(isBlacklisted)
      return lags ? toHex(1, { size: 32 }) : forward(call)
    })
    await fundContract()
    const order = burn({ to, amount: '500', reference: 'unblocked' })
    const answer = await send(balanced, { account: idleAccount(() => assert.fail('the wallet was asked')), order }).catch(String)
    assert.match(String(answer), /the wallet was asked|is not known/, `it gave ${answer}`)
  },

  // The same, from before a contract that pays itself was deployed on Ashgrove.
  async 'contract that one node lacks'() {
    const balanced = through(async (call, forward) => {
      if (call.method !== 'eth_getCode') return forward(call)
      return call.params?.[1] === 'latest' ? '0x' : '0x00'
    })
    await fundContract()
    const order = burn({ to: contract, amount: '500', reference: 'to itself' })
    const asked = send(balanced, { account: idleAccount(() => assert.fail('the wallet was asked')), order })
    await assert.rejects(asked, /the wallet was asked/)
  },

  // The contract is on Brindle alone. It was paid before it was deployed, and the head that the SDK reads is from in between.
  async 'contract deployed after the head'() {
    await payOwnAddressWithoutCodeAt((block) => block !== 'latest')
  },

  // The same, but every request goes to a node that is still in between.
  async 'contract deployed after all that the node has'() {
    await payOwnAddressWithoutCodeAt(() => true)
  },

  // As above, but the account is a wallet's, which does not say what it is. Or it is submitted by a sponsor.
  async 'wallet that the node has no code for'() {
    await fundContract()
    const order = burn({ to: contract, amount: '500', reference: 'to itself' })
    const real = config.brindle({})
    let hasCaughtUp = false
    const request = async (call: Call) => {
      if (call.method === 'eth_sendTransaction' || call.method === 'eth_sendRawTransaction') assert.fail('it was sent')
      if (call.method === 'eth_signTypedData_v4') return `${await account.sign({ hash: zeroHash })}00`
      if (call.method === 'eth_estimateGas' && hasCaughtUp) return toHex(300_000)
      if (call.method === 'eth_estimateGas' && Object(call.params?.[0]).from === from) {
        hasCaughtUp = true
        throw Object.assign(new Error('execution reverted'), { code: 3, data: '0x12345678' })
      }
      if (hasCaughtUp || call.params?.[0] !== contract) return real.request(call)
      return call.method === 'eth_getCode' ? '0x' : '0x0'
    }
    const brindle = custom({ request }, { retryCount: 0 })
    const [lagging, alone] = [createTrestle({ ...config, brindle }), createTrestle({ deployment, brindle })]
    const authorization = { order, from: contract, validBefore: 2 ** 32, batches: zeroHash, signature: '0x' } as const
    const calls = {
      send: () => send(lagging, { account: contract, order }),
      'send with one ledger': () => send(alone, { account: contract, order }),
      sendBatch: () => sendBatch(lagging, { account: contract, orders: [order] }),
      authorize: () => authorize(lagging, { account: contract, order }),
      submit: () => submit(lagging, { account, authorization, signal: AbortSignal.timeout(20_000) }),
    }
    const wrong = []
    for (const [name, call] of Object.entries(calls)) {
      const answer = await call().then(() => 'done', String)
      if (!/^RefusedError: .* is a contract/.test(answer)) wrong.push(`${name} gave ${answer.slice(0, 300)}`)
    }
    assert.deepEqual(wrong, [])
  },

  // A key's first payment to itself needs no API and no new block, and a wallet proves its key only until it has a nonce.
  async 'key that pays itself on an idle ledger'() {
    await pay(trestle, { account, order: deposit({ to, amount: '5', reference: 'for a key' }) })
    const [real, key] = [config.brindle({}), wallet(2)]
    const head = await real.request({ method: 'eth_getBlockByNumber', params: ['latest', false] })
    let [signatures, nonce] = [0, '0x0']
    const request = async (call: Call) => {
      if (call.method === 'eth_sendTransaction') assert.fail('the wallet was asked')
      if (call.method === 'eth_getBlockByNumber') return head
      if (call.method === 'eth_getTransactionCount') return nonce
      if (call.method !== 'eth_signTypedData_v4') return real.request(call)
      signatures++
      return key.signTypedData(typedOf(call))
    }
    const idle = createTrestle({ deployment, brindle: custom({ request }, { retryCount: 0 }) })
    const order = burn({ to, amount: '5', reference: 'to itself' })
    await authorize(idle, { account: key, order })
    await authorize(idle, { account: to, order })
    assert.equal(signatures, 1)
    for (nonce of ['0x0', '0x1']) {
      await assert.rejects(send(idle, { account: to, order }), ({ cause }) => /the wallet was asked/.test(String(cause)))
      assert.equal(signatures, 2)
    }
  },

  // The node drops the state of every block that it has shown, while the wallet's owner signs.
  async 'wallet that signs slowly'() {
    await fundContract()
    await pay(trestle, { account, order: deposit({ to, amount: '5', reference: 'for a key' }) })
    const [real, there] = [config.brindle({}), config.ashgrove({})]
    const newest = async () => Object(await real.request({ method: 'eth_getBlockByNumber', params: ['latest', false] })).hash
    const shown: Hash[] = []
    let [dropped, signatures] = [[] as Hash[], 0]
    const request = async (call: Call) => {
      if (call.method === 'eth_sendTransaction') assert.fail('the wallet was asked')
      if (call.method === 'eth_signTypedData_v4') {
        signatures++
        while (shown.includes(await newest())) await new Promise((resolve) => setTimeout(resolve, 50))
        dropped = [...shown]
        return call.params?.[0] === contract ? '0x1271' : wallet(2).signTypedData(typedOf(call))
      }
      const readsState = ['eth_call', 'eth_getCode', 'eth_getTransactionCount'].includes(call.method)
      if (readsState && dropped.some((hash) => JSON.stringify(call.params?.[1]).includes(hash))) assert.fail('missing trie node')
      const result = await real.request(call)
      if (call.method === 'eth_getBlockByNumber') shown.push(Object(result).hash)
      return result
    }
    const slow = createTrestle({
      ...config,
      brindle: custom({ request }, { retryCount: 0 }),
      ashgrove: custom({ request: async (call: Call) => (call.method === 'eth_getCode' ? '0x00' : there.request(call)) }),
    })
    const toItself = (account: Address) => ({ account, order: burn({ to: account, amount: '5', reference: 'to itself' }) })
    const ofKey = await send(slow, toItself(to)).catch(({ cause, details }) => cause?.details ?? details)
    const ofContract = await authorize(slow, toItself(contract)).then(
      ({ signature }) => signature,
      ({ details }) => details,
    )
    assert.deepEqual({ ofKey, ofContract, signatures }, { ofKey: 'the wallet was asked', ofContract: '0x1271', signatures: 2 })
  },

  async 'wallet that signs no messages'() {
    await pay(trestle, { account, order: deposit({ to, amount: '5', reference: 'for a key' }) })
    const real = config.brindle({})
    const request = async (call: Call) => {
      if (call.method === 'eth_sendTransaction') assert.fail('the wallet was asked')
      if (call.method === 'eth_signTypedData_v4') throw Object.assign(new Error('Not supported on this device'), { code: -32603 })
      return real.request(call)
    }
    const plain = createTrestle({ ...config, brindle: custom({ request }, { retryCount: 0 }) })
    const order = burn({ to, amount: '5', reference: 'to itself' })
    await assert.rejects(send(plain, { account: to, order }), /^RefusedError: .* name another recipient/)
  },

  // An EIP-7702 account of viem's has no code until its first user operation.
  async 'key that has yet to delegate'() {
    await pay(trestle, { account, order: deposit({ to, amount: '5', reference: 'for a key' }) })
    const smart = await toSimple7702SmartAccount({ client: node('brindle'), owner: wallet(2) })
    const order = burn({ to, amount: '5', reference: 'before its delegation' })
    await submit(trestle, { account, authorization: await authorize(trestle, { account: smart, order }) })
  },

  // The head has an EIP-7702 delegation, and the node that answers for the latest block has not. The delegate takes a passkey.
  async 'key that has just delegated'() {
    await pay(trestle, { account, order: deposit({ to, amount: '5', reference: 'for a delegate' }) })
    const real = config.brindle({})
    const request = async (call: Call) => {
      if (call.method === 'eth_signTypedData_v4') return '0x1271'
      if (call.method === 'eth_getCode') return call.params?.[1] === 'latest' ? '0x' : `0xef0100${contract.slice(2)}`
      return real.request(call)
    }
    const balanced = createTrestle({ ...config, brindle: custom({ request }, { retryCount: 0 }) })
    await authorize(balanced, { account: to, order: burn({ to, amount: '5', reference: 'after its delegation' }) })
  },

  // The same, but no node shows the delegation. So the account looks like a contract that has yet to be deployed.
  async 'key whose delegation no node shows'() {
    await pay(trestle, { account, order: deposit({ to, amount: '5', reference: 'for a delegate' }) })
    const real = config.brindle({})
    const request = async (call: Call) => {
      if (call.method === 'eth_sendTransaction') assert.fail('it was sent')
      if (call.method === 'eth_signTypedData_v4') return '0x1271'
      return call.method === 'eth_getTransactionCount' ? '0x0' : real.request(call)
    }
    const brindle = custom({ request }, { retryCount: 0 })
    const order = burn({ to, amount: '5', reference: 'before its delegation shows' })
    for (const lagging of [createTrestle({ ...config, brindle }), createTrestle({ deployment, brindle })]) {
      for (const action of [authorize, send]) {
        await assert.rejects(action(lagging, { account: to, order }), /^RefusedError: .* If it is a contract .* EIP-7702/)
      }
    }
  },

  // The Vault is made to name a tag, which is a day behind at first, or for good. Only a WebSocket is taken for one node.
  async 'tag caught up since'() {
    const status = { abi: vaultAbi, functionName: 'status' } as const
    for (const [lagsFor, type, want] of [
      [1, 'custom', /^signed$/],
      [1, 'webSocket', /^signed$/],
      [Infinity, 'webSocket', /^RefusedError: Finality on/],
      [Infinity, 'custom', /^TrestleError: Finality on .* is not known/],
    ] as const) {
      let tags = 0
      const tagged = through(async (call, forward) => {
        const [first] = call.params ?? []
        if (first === 'finalized') {
          const block = (await forward({ ...call, params: ['latest', false] })) as { timestamp: Hex }
          return { ...block, timestamp: toHex(Number(block.timestamp) - (++tags <= lagsFor ? 86_400 : 0)) }
        }
        const data = await forward(call)
        if (call.method !== 'eth_call' || (first as { data: Hex }).data !== encodeFunctionData(status)) return data
        const result = { ...decodeFunctionResult({ ...status, data: data as Hex }), finalityTag: 2 }
        return encodeFunctionResult({ ...status, result })
      })
      Object.assign(tagged.ledgers.deposits?.node.transport ?? {}, { type })
      const order = deposit({ to, amount: '3', reference: 'under a tag' })
      assert.match(await authorize(tagged, { account, order }).then(() => 'signed', String), want)
    }
  },

  // As above, but the node that lags is asked for the tag twice.
  async 'tag of a node that lags'() {
    const status = { abi: vaultAbi, functionName: 'status' } as const
    let tags = 0
    const balanced = through(async (call, forward) => {
      const [first] = call.params ?? []
      if (first === 'finalized') {
        const block = (await forward({ ...call, params: ['latest', false] })) as { timestamp: Hex }
        return { ...block, timestamp: toHex(Number(block.timestamp) - (++tags <= 2 ? 86_400 : 0)) }
      }
      const data = await forward(call)
      if (call.method !== 'eth_call' || (first as { data: Hex }).data !== encodeFunctionData(status)) return data
      const result = { ...decodeFunctionResult({ ...status, data: data as Hex }), finalityTag: 2 }
      return encodeFunctionResult({ ...status, result })
    })
    const order = deposit({ to, amount: '3', reference: 'under an old tag' })
    const answer = await authorize(balanced, { account, order }).then(() => 'signed', String)
    assert.match(answer, /^signed$|is not known/, `it gave ${answer}`)
  },

  // The node has missed what would let each order through: the coin, the allowance, or the batch that a signature names.
  async 'other old refusals'() {
    const order = deposit({ to, amount: '3', reference: 'let through since' })
    const signed = await authorize(trestle, { account, order })
    const withoutCoin = through(async (call, forward) => (call.method === 'eth_getBalance' ? '0x0' : forward(call)))
    const eip3009 = toFunctionSelector('authorizationState(address,bytes32)')
    const plainToken = through(async (call, forward) =>
      Object(call.params?.[0]).data?.startsWith(eip3009) ? '0x' : forward(call),
    )
    const calls = [
      () => send(withoutCoin, { account, order }),
      () => authorize(plainToken, { account: wallet(3), order }),
      () => submit(trestle, { account, authorization: { ...signed, batches: keccak256('0x01') } }),
      () => submit(trestle, { account, authorization: { ...signed, from: to } }),
    ]
    for (const call of calls) await assert.rejects(call, RefusedError)
    mock.timers.enable({ apis: ['Date'], now: Date.now() + 600_000 })
    for (const call of calls) await assert.rejects(call, { name: 'TrestleError', message: /is not known.*seconds old/ })
  },

  'drained sponsor': () => drainSponsor(trestle),

  'drained sponsor without receipts'() {
    const real = config.brindle({})
    const request = (call: Call) =>
      call.method === 'eth_getTransactionReceipt' ? Promise.reject(new Error('indexing is in progress')) : real.request(call)
    return drainSponsor(createTrestle({ ...config, brindle: custom({ request }, { retryCount: 0 }) }))
  },

  'drained sponsor refused at first'() {
    const real = config.brindle({})
    let sends = 0
    const request = async (call: Call) => {
      if (call.method === 'eth_getTransactionReceipt') throw new Error('indexing is in progress')
      if (call.method === 'eth_sendRawTransaction' && ++sends <= 3) throw new Error('transaction underpriced')
      return real.request(call)
    }
    return drainSponsor(createTrestle({ ...config, brindle: custom({ request }, { retryCount: 0 }) }))
  },

  'drained sponsor with receipts denied'() {
    const real = config.brindle({})
    const request = async (call: Call) => (call.method === 'eth_getTransactionReceipt' ? null : real.request(call))
    return drainSponsor(createTrestle({ ...config, brindle: custom({ request }, { retryCount: 0 }) }), 10, 'UnconfirmedError')
  },

  // The node keeps every transaction for later, and names a lower nonce each time, so that each seems to replace the last.
  async 'drained sponsor with falling nonces'() {
    const real = config.brindle({})
    const kept = new Set<number | undefined>()
    let nonce = 1_000
    const request = async (call: Call) => {
      const [first, second] = Object(call).params ?? []
      if (call.method === 'eth_getTransactionCount' && second === 'pending') return toHex(--nonce)
      if (call.method !== 'eth_sendRawTransaction') return real.request(call)
      if (kept.add(parseTransaction(first).nonce).size > 1) throw new Error('the node is busy')
      return zeroHash
    }
    const trestle = createTrestle({ ...config, brindle: custom({ request }, { retryCount: 0 }) })
    const order = burn({ to, amount: '1', reference: 'bait' })
    const authorization = { order, from: contract, validBefore: 2 ** 32, batches: zeroHash, signature: '0x' } as const
    await assert.rejects(submit(trestle, { account: wallet(3), authorization }), UnconfirmedError)
    assert.ok(kept.size > 0 && kept.size <= 10, `the sponsor signed with ${kept.size} nonces`)
  },

  async 'never indexed beside a replica that is behind'() {
    let [now, asked] = [Date.now(), 0]
    mock.method(Date, 'now', () => now)
    mock.method(globalThis, 'fetch', async (url: string) => {
      now += 10_000
      assert.ok(++asked < 50, 'it waits for ever')
      const detail = url.includes('current') ? 'Nothing was found so far, but it cannot be sure.' : 'This replica is behind.'
      return Response.json({ detail }, { status: 503 })
    })
    const onTrouble = (error: unknown) => assert.equal(Object(error).status, 503, String(error))
    const api = ['http://current.invalid', 'http://behind.invalid']
    for (const _ of api) {
      asked = 0
      const both = { ...createTrestle({ ...config, api }), pollingInterval: 1 }
      await assert.rejects(wait(both, { tx: zeroHash, onTrouble }), UnconfirmedError)
      api.reverse()
    }
  },

  // A replica denies nothing while a ledger makes no blocks. Its other 503s must not end a wait.
  async 'never indexed on an idle ledger'() {
    const behind = 'This replica is behind, and cannot tell: no node of Ashgrove answers. Ask another, or ask again.'
    const unsure = 'Nothing was found so far, but this replica cannot be sure: its nodes of Ashgrove have shown no new block.'
    let [now, asked] = [Date.now(), 0]
    mock.method(Date, 'now', () => now)
    mock.method(globalThis, 'fetch', async () => {
      now += 20_000
      assert.ok(++asked < 50, 'it waits for ever')
      return Response.json({ detail: asked <= 20 ? behind : unsure }, { status: 503 })
    })
    const onTrouble = (error: unknown) => assert.equal(Object(error).status, 503, String(error))
    await assert.rejects(wait({ ...trestle, pollingInterval: 1 }, { tx: zeroHash, onTrouble }), UnconfirmedError)
    assert.equal(asked, 30)
  },

  // A replica takes up to 25 s to deny a transfer.
  async 'slow denial'() {
    const timeouts = mock.method(AbortSignal, 'timeout')
    mock.method(globalThis, 'fetch', async () => Response.json({}))
    await answer(trestle.api.GET('/v1/status'))
    await answer(trestle.api.GET('/v1/transfers'))
    await answer(trestle.api.GET('/v1/transactions/{hash}', { params: { path: { hash: zeroHash } } }))
    assert.deepEqual(
      timeouts.mock.calls.map((call) => call.arguments[0] > 25_000),
      [false, true, true],
    )
  },

  // A replica that never saw the transaction's block, or the transaction, answers 404.
  async 'never indexed'() {
    const restore = hurry()
    const waiting = wait(trestle, { tx: keccak256('0x01'), signal: AbortSignal.timeout(60_000) })
    await assert.rejects(waiting, UnconfirmedError).finally(restore)
  },

  // A wallet's owner speeds the transaction up, so the one that pays has another hash than the wallet gave.
  async 'sped up'() {
    const browser = through(async (call, forward) => {
      if (call.method === 'eth_getTransactionByHash') return { hash: zeroHash, blockNumber: null }
      if (call.method !== 'eth_sendTransaction') return forward(call)
      const [{ to, data }] = call.params as [{ to: Address; data: Hex }]
      await node('ashgrove').sendTransaction({ account, to, data, chain: null })
      return zeroHash
    })
    const order = deposit({ to, amount: '3', reference: 'sped up' })
    const dollar = { address: deployment.ashgrove.token as Address, abi: erc20Abi, account, chain: null }
    const args = [deployment.ashgrove.bridge, 3_000_000n] as const
    const hash = await node('ashgrove').writeContract({ ...dollar, functionName: 'approve', args })
    await node('ashgrove').waitForTransactionReceipt({ hash })
    assert.equal((await sendBatch(browser, { account: from, orders: [order] })).repeat, false)
    assert.equal((await sendBatch(browser, { account: from, orders: [order] })).repeat, true)
  },

  // The ledger makes no empty blocks. Its node fails the first transaction, and takes and loses the second.
  async 'idle ledger'() {
    const spent = await spending(from)
    let [offers, idleHead, restore] = [0, undefined as unknown, () => {}]
    const idle = through(async (call, forward) => {
      if (call.method === 'eth_getBlockByNumber' && offers < 3) {
        idleHead ??= await forward(call)
        return idleHead
      }
      if (call.method !== 'eth_sendRawTransaction') return forward(call)
      if (++offers === 1) {
        restore = hurry()
        throw new Error('the node is restarting')
      }
      if (offers === 2) return zeroHash
      restore()
      return forward(call)
    })
    await send(idle, { account, order: deposit({ to, amount: '2', reference: 'idle' }), signal: AbortSignal.timeout(60_000) })
    assert.equal(await spent(), 2)
  },

  // A reorg can bring back a call through a contract, with the same hash and without the order.
  async 'emptied transaction'() {
    const order = deposit({ to, amount: '4', reference: 'emptied' })
    const methods: string[] = []
    const emptied = through(async (call, forward) => {
      const reply = await forward(call)
      methods.push(call.method)
      return call.method === 'eth_getTransactionReceipt' ? { ...Object(reply), logs: [] } : reply
    })
    await pay(emptied, { account, order })
    const after = methods.slice(methods.indexOf('eth_getTransactionReceipt'))
    assert.ok(after.includes('eth_call'), 'the ledger was not asked again whether the order is paid')
  },

  // The Vault has a finality tag, so depth alone does not make a reference's other payment final.
  async 'finality tag'() {
    const [first, second] = [to, from].map((to) => deposit({ to, amount: '1', reference: 'tagged' })) as [Order, Order]
    const { source } = await pay(trestle, { account, order: first, final: true })
    const status = { abi: vaultAbi, functionName: 'status' } as const
    let finalized = Number(source.block) - 1
    const tagged = through(async (call, forward) => {
      const [subject] = call.params ?? []
      if (subject === 'finalized') return forward({ ...call, params: [toHex(finalized), false] })
      const data = (await forward(call)) as Hex
      if (Object(subject).data !== encodeFunctionData(status)) return data
      const confirmations = { current: [1, 1, 1], previous: [1, 1, 1], changedAt: 0n } as const
      const result = { ...decodeFunctionResult({ ...status, data }), confirmations, finalityTag: 2 }
      return encodeFunctionResult({ ...status, result })
    })
    await assert.rejects(authorize(tagged, { account, order: second }), UnconfirmedError)
    finalized++
    await assert.rejects(authorize(tagged, { account, order: second }), { name: 'RefusedError', message: /already paid 1 / })
  },

  // The tag has passed the other payment's height, but on a branch that the head is not on.
  async 'tag of another branch'() {
    const [first, second] = [to, from].map((to) => deposit({ to, amount: '1', reference: 'forked' })) as [Order, Order]
    const { source } = await pay(trestle, { account, order: first, final: true })
    const status = { abi: vaultAbi, functionName: 'status' } as const
    const forked = through(async (call, forward) => {
      const [subject] = call.params ?? []
      if (subject === 'finalized') {
        return {
          ...Object(await forward({ ...call, params: [toHex(Number(source.block)), false] })),
          hash: toHex(1, { size: 32 }),
        }
      }
      const data = (await forward(call)) as Hex
      if (Object(subject).data !== encodeFunctionData(status)) return data
      const confirmations = { current: [1, 1, 1], previous: [1, 1, 1], changedAt: 0n } as const
      const result = { ...decodeFunctionResult({ ...status, data }), confirmations, finalityTag: 2 }
      return encodeFunctionResult({ ...status, result })
    })
    await assert.rejects(authorize(forked, { account, order: second }), UnconfirmedError)
  },

  // The logs come from a node on a replaced branch, where the same block paid the reference to the order's recipient.
  async 'payment of another branch'() {
    const [paid, removed] = [to, wallet(3).address].map((to) => deposit({ to, amount: '1', reference: 'mixed' })) as [
      Order,
      Order,
    ]
    await pay(trestle, { account, order: paid, final: true })
    const [paidTo, removedTo] = [paid, removed].map((order) => order.to.slice(2).toLowerCase()) as [string, string]
    const mixed = through(async (call, forward) => {
      const result = await forward(call)
      if (call.method !== 'eth_getLogs') return result
      const replaced = (log: { data: Hex }) => ({ data: log.data.replace(paidTo, removedTo), blockHash: toHex(1, { size: 32 }) })
      return (result as { data: Hex }[]).map((log) => ({ ...log, ...replaced(log) }))
    })
    await assert.rejects(send(mixed, { account, order: removed, signal: AbortSignal.timeout(3000) }), /another branch/)
    assert.equal((await send(trestle, { account, order: paid })).repeat, true)
  },

  async 'dropped proposal'() {
    await fundContract()
    const now = Date.now
    let skipped = 0
    mock.method(Date, 'now', () => now() + skipped)
    const clock = setInterval(() => (skipped += skipped && 600_000), 500)
    const order = burn({ to, amount: '5', reference: 'proposed' })
    const sending = send(trestle, { account: idleAccount(() => (skipped = 1)), order, signal: AbortSignal.timeout(60_000) })
    await assert
      .rejects(sending, { name: 'UnconfirmedError', message: /is still in no block/ })
      .finally(() => clearInterval(clock))
  },

  // An earlier run's transaction is stuck in the mempool, on a ledger whose every block counts for twenty.
  async 'stuck nonce'() {
    const real = config.ashgrove({})
    const request = async ({ method, params = [] }: { method: string; params?: unknown[] }) => {
      if (method === 'eth_sendRawTransaction') return zeroHash
      const result = await real.request({ method, params: method === 'eth_estimateGas' ? [params[0]] : params })
      if (method === 'eth_getTransactionCount' && params[1] === 'pending') return toHex(Number(result) + 1)
      return method === 'eth_getBlockByNumber' ? { ...Object(result), number: toHex(20 * Object(result).number) } : result
    }
    const stuck = createTrestle({ ...config, ashgrove: custom({ request }, { retryCount: 0 }) })
    const order = deposit({ to, amount: '2', reference: 'held up' })
    await assert.rejects(send(stuck, { account, order, signal: AbortSignal.timeout(60_000) }), /behind the stuck transaction/)
  },

  async 'stuck payment'() {
    const spent = await spending(from)
    await retryBehind('left behind', () => ({}))
    assert.equal(await spent(), 2)
  },

  // Another program's transaction must keep its hash, or that program might pay again.
  async 'stuck stranger'() {
    const plain = { recipient: to, amount: 1_000_000n, lifetime: 0, ref: zeroHash }
    const input = encodeFunctionData({
      abi: parseAbi(['function deposit((address recipient, uint256 amount, uint32 lifetime, bytes32 ref))']),
      args: [plain],
    })
    const nonce = await node('ashgrove').getTransactionCount({ address: from })
    await assert.rejects(
      retryBehind('behind a stranger', () => ({ signed: input })),
      /behind the stuck transaction/,
    )
    assert.equal(await node('ashgrove').getTransactionCount({ address: from }), nonce)
  },

  // The node invents a payment to a thief, which the account has never signed.
  async 'lying mempool'() {
    const order = deposit({ to: wallet(3).address, amount: '1', reference: 'stolen' })
    const shown = calldata(deployment, { order, from, validBefore: 2 ** 40, batches: zeroHash, signature: '0x' })
    const nonce = await node('ashgrove').getTransactionCount({ address: from })
    await assert.rejects(
      retryBehind('behind a lie', () => ({ shown })),
      /behind the stuck transaction/,
    )
    assert.equal(await node('ashgrove').getTransactionCount({ address: from }), nonce)
  },

  // The node takes the call's first transaction and fails to say so. The fees then outgrow it, and the call speeds it up.
  async 'own stuck attempt'() {
    const [spent, renumber] = [await spending(from), countingTens()]
    let first: ReturnType<typeof parseTransaction> | undefined
    const stuck = through(async (call, forward) => {
      const { method, params = [] } = call
      if (method === 'eth_sendRawTransaction') {
        const tx = parseTransaction(params[0] as Hex)
        if (first) return tx.nonce === first.nonce ? forward(call) : zeroHash
        first = tx
        throw new Error('the request timed out')
      }
      if (first && method === 'txpool_contentFrom') {
        const { to, data, nonce = 0, gas = 0n, maxFeePerGas = 0n, maxPriorityFeePerGas = 0n, r, s, yParity = 0 } = first
        const fees = { maxFeePerGas: toHex(maxFeePerGas), maxPriorityFeePerGas: toHex(maxPriorityFeePerGas) }
        const pooled = { type: '0x2', to, input: data, gas: toHex(gas), value: '0x0', ...fees, r, s, yParity: toHex(yParity) }
        return { pending: { [nonce]: pooled } }
      }
      if (first && method === 'eth_maxPriorityFeePerGas') return toHex(2n * (first.maxPriorityFeePerGas ?? 0n))
      if (first && method === 'eth_getTransactionCount' && params[1] === 'pending') return toHex(Number(first.nonce) + 1)
      return renumber(call, forward)
    })
    const order = deposit({ to, amount: '2', reference: 'its own' })
    const { repeat } = await send(stuck, { account, order, signal: AbortSignal.timeout(60_000) })
    assert.deepEqual({ repeat, spent: await spent() }, { repeat: false, spent: 2 })
  },

  // No fee gets a transaction past the nonce before it. Every block counts for five, and the base fee rises tenfold once.
  async 'waiting its turn'() {
    const [offers, heads] = [[] as bigint[], new Set<Hash>()]
    const waiting = through(async (call, forward) => {
      const { method, params = [] } = call
      if (method === 'eth_sendRawTransaction') {
        offers.push(parseTransaction(params[0] as Hex).maxFeePerGas ?? 0n)
        return zeroHash
      }
      if (method === 'eth_maxPriorityFeePerGas') return '0x0'
      const result = await forward(method === 'eth_estimateGas' ? { method, params: [params[0]] } : call)
      if (method === 'eth_getTransactionCount' && params[1] === 'pending') return toHex(Number(result) + (offers.length ? 2 : 1))
      if (method !== 'eth_getBlockByNumber') return result
      const { size } = heads.add(Object(result).hash)
      return { ...Object(result), number: toHex(5 * size), baseFeePerGas: toHex(parseGwei(size < 5 ? '1' : '10')) }
    })
    const order = deposit({ to, amount: '2', reference: 'in line' })
    await assert.rejects(send(waiting, { account, order, signal: AbortSignal.timeout(60_000) }), /behind the stuck transaction/)
    assert.deepEqual(offers, [parseGwei('2.001'), parseGwei('30.0015')])
  },

  // A wallet has cancelled the payment, which the first node still holds.
  async 'cancelled payment'() {
    const nonce = await node('ashgrove').getTransactionCount({ address: from })
    const current = async () => ({ pending: { [nonce]: { type: '0x2', to: from, input: '0x', value: '0x0' } } })
    await assert.rejects(
      retryBehind('cancelled', () => ({}), [current]),
      /behind the stuck transaction/,
    )
    assert.equal(await node('ashgrove').getTransactionCount({ address: from }), nonce)
  },

  async 'silent mempools'() {
    const spent = await spending(from)
    const [empty, hidden, hung] = [
      async () => ({}),
      () => Promise.reject(new Error('no such method')),
      () => new Promise(() => {}),
    ]
    await retryBehind('seen by one', () => ({}), [empty, hidden, hung])
    assert.equal(await spent(), 2)
  },

  async 'stuck payment by nonce'() {
    const spent = await spending(from)
    await retryBehind('found by nonce', () => ({}), [], true)
    assert.equal(await spent(), 2)
  },

  // An earlier run has left a batch that offers 20 gwei, and the base fee is now 50. Geth's cap of 1 ETH would let the batch offer 70.
  async 'stuck batch under a fee cap'() {
    const [order, renumber] = [deposit({ to, amount: '2', reference: 'behind a batch' }), countingTens()]
    const nonce = await node('ashgrove').getTransactionCount({ address: from })
    const data = encodeFunctionData({ abi: vaultAbi, functionName: 'depositMany', args: [[], zeroHash] })
    const batch = { chainId: deployment.ashgrove.chain_id, nonce, to: deployment.ashgrove.bridge as Address, gas: 14_200_000n }
    const signed = await account.signTransaction({ ...batch, data, maxFeePerGas: parseGwei('20'), maxPriorityFeePerGas: 1n })
    const { r, s, yParity = 0 } = parseTransaction(signed)
    const fees = { gas: toHex(batch.gas), maxFeePerGas: toHex(parseGwei('20')), maxPriorityFeePerGas: '0x1' }
    const pooled = { type: '0x2', to: batch.to, input: data, value: '0x0', ...fees, r, s, yParity: toHex(yParity) }
    const capped = through(async (call, forward) => {
      const { method, params = [] } = call
      if (method === 'eth_sendRawTransaction') {
        const { gas = 0n, maxFeePerGas = 0n } = parseTransaction(params[0] as Hex)
        if (gas * maxFeePerGas > 10n ** 18n) throw new Error('tx fee exceeds the configured cap (1.00 ether)')
      }
      if (method === 'txpool_contentFrom') return { pending: { [nonce]: pooled } }
      const result = await renumber(call, forward)
      if (method === 'eth_getTransactionCount' && params[1] === 'pending') return toHex(Math.max(Number(result), nonce + 1))
      return method === 'eth_getBlockByNumber' ? { ...Object(result), baseFeePerGas: toHex(parseGwei('50')) } : result
    })
    await send(capped, { account, order, signal: AbortSignal.timeout(60_000) })
  },

  async 'hidden mempool'() {
    await retryInHiding('left unseen', (_, open) => open())
  },

  async 'remembered payment'() {
    const spent = await spending(from)
    await retryInHiding('remembered', (first) => first)
    assert.equal(await spent(), 2)
  },

  // A wallet has replaced the payment, which the first node still holds.
  async 'remembered and cancelled'() {
    const nonce = await node('ashgrove').getTransactionCount({ address: from })
    const retry = retryInHiding('remembered and cancelled', (first, _, pools) => {
      pools[1] = '0x02'
      return first
    })
    await assert.rejects(retry, /behind the stuck transaction/)
    assert.equal(await node('ashgrove').getTransactionCount({ address: from }), nonce)
  },

  // Bug sdk-40.
  async 'remembered and still given'() {
    const nonce = await node('ashgrove').getTransactionCount({ address: from })
    const retry = retryInHiding('remembered and still given', (first, _, pools, replaced) => {
      replaced.add(pools[0] as Hex)
      return first
    })
    await assert.rejects(retry, /behind the stuck transaction/)
    assert.equal(await node('ashgrove').getTransactionCount({ address: from }), nonce)
  },

  // Bug sdk-41.
  async 'remembered in other words'() {
    const nonce = await node('ashgrove').getTransactionCount({ address: from })
    for (const refusal of ['ReplacementNotAllowed', 'INTERNAL_ERROR: could not replace existing tx']) {
      const retry = retryInHiding(refusal, (first) => first, { resent: (index) => (index ? refusal : 'already known') })
      await assert.rejects(retry, /behind the stuck transaction/)
      assert.equal(await node('ashgrove').getTransactionCount({ address: from }), nonce)
    }
    for (const known of ['AlreadyKnown', 'INTERNAL_ERROR: existing tx with same hash']) {
      await retryInHiding(known, (first) => first, { resent: () => known })
    }
  },

  // Bug sdk-42. The first node holds a wallet's replacement, and the second's mempool is empty.
  async 'remembered and dropped'() {
    const offeredTo = new Set<number>()
    const resent = (index: number) => {
      offeredTo.add(index)
      return 'replacement transaction underpriced'
    }
    const retry = retryInHiding('remembered and dropped', (first) => first, { resent, emptied: 1 })
    await assert.rejects(retry, /behind the stuck transaction/)
    assert.deepEqual([...offeredTo], [0])
  },

  // Bug sdk-43. The second node holds the replacement and gives no pending nonce, and the third's mempool is empty.
  async 'remembered and uncounted'() {
    const offeredTo = new Set<number>()
    const resent = (index: number) => {
      offeredTo.add(index)
      return index === 1 ? 'replacement transaction underpriced' : 'already known'
    }
    const retry = retryInHiding('remembered and uncounted', (first) => first, { resent, emptied: 2, uncounted: [1] })
    await assert.rejects(retry, /behind the stuck transaction/)
    assert.deepEqual([...offeredTo], [0, 1])
  },

  // Bug checks-11. The same, but the third node gives no pending nonce either.
  async 'remembered and uncounted twice'() {
    const offeredTo = new Set<number>()
    const resent = (index: number) => {
      offeredTo.add(index)
      return index === 1 ? 'replacement transaction underpriced' : 'already known'
    }
    const retry = retryInHiding('uncounted twice', (first) => first, { resent, emptied: 2, uncounted: [1, 2] })
    await assert.rejects(retry, /behind the stuck transaction/)
    assert.ok(!offeredTo.has(2), 'the empty mempool was offered the payment')
  },

  // As above, but the look-up meets the rate limits too.
  async 'remembered and limited twice'() {
    const offeredTo = new Set<number>()
    const resent = (index: number) => {
      offeredTo.add(index)
      return index === 1 ? 'replacement transaction underpriced' : 'already known'
    }
    const retry = retryInHiding('limited twice', (first) => first, { resent, emptied: 2, uncounted: [1, 2], limited: [1, 2] })
    await assert.rejects(retry, /behind the stuck transaction/)
    assert.ok(!offeredTo.has(2), 'the empty mempool was offered the payment')
  },

  // Bug sdk-68. As above, but the reads fail in other ways.
  async 'remembered and failed twice'() {
    const url = 'http://127.0.0.1'
    const internal = new RpcRequestError({ url, body: {}, error: { code: -32603, message: 'internal error' } })
    for (const failure of [new HttpRequestError({ url, status: 503 }), internal]) {
      const offeredTo = new Set<number>()
      const resent = (index: number) => {
        offeredTo.add(index)
        return index === 1 ? 'replacement transaction underpriced' : 'already known'
      }
      const faults = { resent, emptied: 2, uncounted: [1, 2], limited: [1, 2], failure }
      await assert.rejects(
        retryInHiding(failure.name, (first) => first, faults),
        /behind the stuck transaction/,
      )
      assert.ok(!offeredTo.has(2), `after an ${failure.name}, the empty mempool was offered the payment`)
    }
  },

  async 'remembered beside dead nodes'() {
    const spent = await spending(from)
    await retryInHiding('beside dead nodes', (first) => first, { dead: [1, 2] })
    assert.equal(await spent(), 2)
  },

  async 'own address'() {
    await fundContract()
    const order = burn({ to: contract, amount: '500', reference: 'to itself' })
    const sending = send(trestle, { account: idleAccount(() => assert.fail('the wallet was asked')), order })
    await assert.rejects(sending, { name: 'RefusedError', message: /is a contract on Brindle and not on Ashgrove/ })
    const oneLedger = createTrestle({ deployment, brindle: config.brindle })
    const unchecked = send(oneLedger, { account: idleAccount(() => assert.fail('the wallet was asked')), order })
    await assert.rejects(unchecked, { name: 'RefusedError', message: /may not exist on the other ledger/ })
  },

  // Two orders race under one reference, as when a retry corrects the recipient.
  async 'lost race'() {
    const spent = await spending(from)
    const [first, second] = [to, wallet(3).address].map((to) => deposit({ to, amount: '10', reference: 'raced' })) as [
      Order,
      Order,
    ]
    const real = config.ashgrove({})
    let broadcast: Hex | undefined
    let winner: Hash | undefined
    const request = async (call: Parameters<typeof real.request>[0]) => {
      if (call.method !== 'eth_sendRawTransaction') return real.request(call)
      ;[broadcast] = call.params as [Hex] // It is public now, and slow to be included.
      winner ??= (await send(trestle, { account, order: first })).tx
      return keccak256(broadcast)
    }
    const loser = createTrestle({ ...config, ashgrove: custom({ request }, { retryCount: 0 }) })
    const losing = assert.rejects(send(loser, { account, order: second }), {
      name: 'UnconfirmedError',
      message: /already paid 10/,
    })
    const hash = await until(() => winner)

    // A reorg may yet let the loser through, so a call that has sent nothing cannot be told to take a new reference either.
    await control('/halt', true)
    await assert.rejects(send(trestle, { account, order: second, signal: AbortSignal.timeout(3000) }), UnconfirmedError)
    await assert.rejects(authorize(trestle, { account, order: second }), UnconfirmedError)
    await control('/halt', false)
    await assert.rejects(send(trestle, { account, order: second }), { name: 'RefusedError', message: /already paid 10/ })
    assert.ok((await node('ashgrove').getTransactionConfirmations({ hash })) >= 15n)
    await losing
    assert.equal(await spent(), 10)
  },

  async 'dropped batch'() {
    const [spent, orders] = [await spending(from), [deposit({ to, amount: '10', reference: 'dropped' })]]
    const sent = await sendBatch(trestle, { account, orders })
    await indexed(sent.tx)
    await reorgAway(sent.tx)
    await assert.rejects(wait(trestle, { ...sent, final: true, signal: AbortSignal.timeout(60_000) }), UnconfirmedError)
    await sendBatch(trestle, { account, orders })
    assert.equal(await spent(), 10)
  },

  async 'torn reads'() {
    // Each distinct read is first answered as anvil can answer it while it mines.
    const asked = new Set<string>()
    const message = 'execution reverted: panic: arithmetic underflow or overflow (0x11)'
    const error = { code: 3, message, data: `0x4e487b71${'11'.padStart(64, '0')}` }
    const server = createServer(async (request, response) => {
      const body = await text(request)
      const { id, method, params } = JSON.parse(body)
      const read = JSON.stringify([method, params?.[0]])
      const isTorn = ['eth_call', 'eth_estimateGas'].includes(method) && !asked.has(read)
      asked.add(read)
      const forwarded = { method: 'POST', headers: { 'Content-Type': 'application/json' }, body }
      const reply = isTorn ? { id, error } : await (await fetch(find('ashgrove/validator-1').rpc, forwarded)).json()
      response.writeHead(200, forwarded.headers).end(JSON.stringify(reply))
    })
    await once(server.listen(0, '127.0.0.1').unref(), 'listening')
    const torn = createTrestle({ ...config, ashgrove: http(`http://127.0.0.1:${(server.address() as AddressInfo).port}`) })
    const spent = await spending(from)
    await send(torn, { account, order: deposit({ to, amount: '10', reference: 'torn' }) })
    assert.equal(await spent(), 10)
  },

  async 'state of the next block'() {
    const answers = [2n, 1n, 1n].map((units) => toHex(units, { size: 32 }))
    const ashgrove = custom({ request: async () => answers.shift() })
    const onAnvil = { ...deployment, ashgrove: { ...deployment.ashgrove, chain_id: 31_337 } }
    const { deposits } = createTrestle({ deployment: onAnvil, ashgrove }).ledgers
    assert.equal(await tokenBalance(deposits ?? assert.fail(), from, zeroHash), 1n)
    assert.deepEqual(answers, [])
  },

  async 'freed nonce'() {
    const [spent, orders] = [await spending(from), [deposit({ to, amount: '10', reference: 'behind a gap' })]]
    const earlier = await send(trestle, { account, order: deposit({ to, amount: '1', reference: 'earlier' }) })
    await sendBatch(trestle, { account, orders })
    await reorgAway(earlier.tx)
    await passBlocks(1n)
    await sendBatch(trestle, { account, orders, signal: AbortSignal.timeout(60_000) })
    assert.equal(await spent(), 10)
  },

  async 'stale node'() {
    const signal = AbortSignal.timeout(15_000)
    const stale = createTrestle({ ...config, brindle: http(find('signer-4/brindle').rpc) })
    const order = burn({ to, amount: '100', reference: 'part 1' })
    const answers = await Promise.allSettled([
      wait(trestle, { tx, final: true, signal }),
      pay(stale, { account, order, final: true, signal }),
    ])
    assert.deepEqual(
      answers.filter(({ status }) => status === 'fulfilled'),
      [],
      'part 1 was dropped, and never paid',
    )
  },

  async 'replica behind'() {
    const [cutOff, healthy] = [find('api-1').url, find('api-2').url]
    await wait(createTrestle({ ...config, api: healthy }), { tx, final: true })
    const both = createTrestle({ ...config, api: [cutOff, healthy] })
    const [minted] = await wait(both, { tx, final: true, signal: AbortSignal.timeout(45_000) })
    assert.equal(minted?.stage, 'minted')
    // Its answer is still better than none.
    const alone = createTrestle({ ...config, api: [cutOff, 'http://127.0.0.1:9'] })
    assert.equal((await answer(alone.api.GET('/v1/status'))).behind, true)
  },
})
