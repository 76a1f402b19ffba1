// The SDK's scenes, for which sdk_faults_test.go prepares a network.
import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createServer } from 'node:http'
import type { AddressInfo } from 'node:net'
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
  refOf,
  type Schemas,
  send,
  sendBatch,
  submit,
  type Transfer,
  UnconfirmedError,
  wait,
} from '@trestle/sdk'
import { type Address, custom, erc20Abi, type Hash, type Hex, http, keccak256, parseAbi, toHex, zeroHash } from 'viem'
import { calldata } from '../src/actions/submit.ts'
import { vaultAbi } from '../src/generated/abi.ts'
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

/** A smart account whose library takes every call, and never carries one out. */
function idleAccount(onCall: () => void): ContractAccount {
  const sendTransaction = async () => {
    onCall()
    return zeroHash
  }
  return { type: 'contract', address: contract, sendTransaction, signTypedData: async () => '0x' }
}
const fundContract = () => pay(trestle, { account, order: deposit({ to: contract, amount: '500', reference: 'funds' }) })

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

  // The contracts let a caller that checks nothing reuse a reference in a batch. That must not hide the order that was paid.
  async 'reused label'() {
    const [order, ledger] = [deposit({ to, amount: '10', reference: 'label' }), node('ashgrove')]
    const { tx } = await send(trestle, { account, order })
    const [vault, sender] = [
      { address: deployment.ashgrove.bridge as Address, abi: vaultAbi },
      { account, chain: null },
    ]
    const mined = async (hash: Hash) => assert.equal((await ledger.waitForTransactionReceipt({ hash })).status, 'success')
    const address = await ledger.readContract({ ...vault, functionName: 'references' })
    const sequence = await ledger.readContract({
      address,
      abi: parseAbi(['function sequenceOf(address) view returns (bytes32)']),
      args: [from],
      functionName: 'sequenceOf',
    })
    const reuse = { recipient: from, amount: 20_000_000n, lifetime: 0, ref: refOf('label') }
    const dollar = { address: deployment.ashgrove.token as Address, abi: erc20Abi }
    await mined(
      await ledger.writeContract({ ...dollar, ...sender, functionName: 'approve', args: [vault.address, reuse.amount] }),
    )
    await mined(await ledger.writeContract({ ...vault, ...sender, functionName: 'depositMany', args: [[reuse], sequence] }))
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

  async 'own address'() {
    await fundContract()
    const order = burn({ to: contract, amount: '500', reference: 'to itself' })
    const sending = send(trestle, { account: idleAccount(() => assert.fail('the wallet was asked')), order })
    await assert.rejects(sending, { name: 'RefusedError', message: /is a contract on Brindle and not on Ashgrove/ })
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
