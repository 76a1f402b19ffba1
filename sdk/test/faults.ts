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
  type ContractAccount,
  cancel,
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
  submitBatch,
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
  type Hash,
  type Hex,
  http,
  keccak256,
  parseTransaction,
  toFunctionSelector,
  toHex,
  zeroHash,
} from 'viem'
import { toSimple7702SmartAccount } from 'viem/account-abstraction'
import { readContract } from 'viem/actions'
import { readerAbi } from '../src/generated/abi.ts'
import { callOf } from '../src/paying/authorization.ts'
import { account, approve, type Call, config, from, mined, payUnchecked, through, to, trestle, withoutEip3009 } from './client.ts'
import { control, deployment, find, node, passBlocks, play, reorgAway, spending, until, wallet } from './network.ts'

const [tx, contract] = [process.env.TX as Hash, process.env.CONTRACT_WALLET as Address]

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

async function drainSponsor(trestle: Trestle, most = 5, name = 'FailingAuthorizationError') {
  const order = burn({ to, amount: '1', reference: 'bait' })
  const authorization = {
    order,
    from: contract,
    bridge: deployment.brindle.bridge,
    validBefore: 2 ** 32,
    batches: zeroHash,
    signature: '0x',
  } as const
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
    const { batches, bridge } = await authorize(trestle, { account, order: orderOf('for the history') })
    await approve(10_000_000n)
    const { data } = callOf(deployment, { order, from, bridge, validBefore: 2 ** 40, batches, signature: '0x' })
    const alone = await mined(node('ashgrove').sendTransaction({ account, to: deployment.ashgrove.bridge, data, chain: null }))
    for (const [unclean, clean, tx] of [
      ['\uFEFFrow-1', 'row-1', batched],
      ['row-2\r', 'row-2', batched],
      ['row-3 ', 'row-3', alone],
      ['Jose\u0301', 'Jos\u00E9', batched],
    ] as const) {
      assert.equal((await send(trestle, { account, order: orderOf(unclean) })).tx, tx)
      for (const way of ways) {
        await assert.rejects(way(orderOf(clean)), { name: 'ConflictError', message: new RegExp(`unclean form.*${tx}`) })
      }
    }
    assert.equal(await spent(), 40)
  },

  // A caller that checks nothing cannot reuse a reference in a batch.
  async 'reused label'() {
    const order = deposit({ to, amount: '10', reference: 'label' })
    const sent = await send(trestle, { account, order })
    const used = toFunctionSelector('ReferenceUsed(address,bytes32)')
    await assert.rejects(payUnchecked([{ ...order, to: from, amount: '20' }]), RegExp(used))
    assert.deepEqual(await send(trestle, { account, order }), { ...sent, repeat: true })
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
    const { data } = callOf(deployment, authorization)
    const loser = await node('ashgrove').sendTransaction({ to: deployment.ashgrove.bridge, data, gas: 500_000n, chain: null })
    await assert.rejects(wait(trestle, { tx: loser, final: true }), { name: 'UnconfirmedError', message: /failed, but another/ })
    assert.deepEqual(await submit(trestle, { account: wallet(3), authorization }), { ...winner, repeat: true })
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
      await assert.rejects(action(trestle, { account, order }), { name: 'CannotTellError', message: /is not known.*seconds old/ })
    }
  },

  // The wallet moves to Brindle just after it has given a block. The token has one address on both chains.
  async 'switched chain'() {
    const other = config.brindle({})
    let isSwitched = false
    const switching = through(async (call, forward) => {
      if (isSwitched) return other.request(JSON.parse(JSON.stringify(call).replaceAll(ours, theirs)))
      isSwitched = call.method === 'eth_getBlockByNumber'
      return forward(call)
    })
    const [ours, theirs] = [switching.deployment.ashgrove.token, switching.deployment.brindle.token]
    await assert.rejects(balance(switching, { direction: 'deposits', address: from }), /is on chain/)
  },

  // One of two nodes behind a URL gives the heads. The other answers what names no block, from before the recipient was unblocked.
  async 'recipient unblocked since'() {
    const isBlacklisted = toFunctionSelector('isBlacklisted(address)')
    const balanced = through(async (call, forward) => {
      const [request, block] = (call.params ?? []) as [{ data?: Hex }?, unknown?]
      const lags = call.method === 'eth_call' && block === 'latest' && request?.data?.includes(isBlacklisted.slice(2))
      return lags ? assert.fail('the lagging node was asked') : forward(call)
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
    const authorization = {
      order,
      from: contract,
      bridge: deployment.brindle.bridge,
      validBefore: 2 ** 32,
      batches: zeroHash,
      signature: '0x',
    } as const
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
      // The sponsor's simulation is of the same block, where the sender has no code to accept its signature.
      const refusal = name === 'submit' ? /^RefusedError: .* would reject it/ : /^RefusedError: .* is a contract/
      if (!refusal.test(answer)) wrong.push(`${name} gave ${answer.slice(0, 300)}`)
    }
    assert.deepEqual(wrong, [])
    await assert.rejects(calls.submit, /^RefusedError: .* is a contract/) // The node has caught up.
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

  // The node has missed what would let each order through: the coin, the allowance, or the move that a signature names.
  async 'other old refusals'() {
    const order = deposit({ to, amount: '3', reference: 'let through since' })
    const signed = await authorize(trestle, { account, order })
    const withoutCoin = through(async (call, forward) => (call.method === 'eth_getBalance' ? '0x0' : forward(call)))
    const plainToken = through(withoutEip3009)
    const calls = [
      () => send(withoutCoin, { account, order }),
      () => authorize(plainToken, { account: wallet(3), order }),
      () => submit(trestle, { account, authorization: { ...signed, bridge: to } }),
      () => submit(trestle, { account, authorization: { ...signed, from: to } }),
    ]
    for (const call of calls) await assert.rejects(call, RefusedError)
    mock.timers.enable({ apis: ['Date'], now: Date.now() + 600_000 })
    for (const call of calls) await assert.rejects(call, { name: 'CannotTellError', message: /is not known.*seconds old/ })
  },

  'drained sponsor': () => drainSponsor(trestle),

  async 'drained sponsor of a batch'() {
    await pay(trestle, { account, order: deposit({ to: from, amount: '5', reference: 'beside the bait' }) })
    const [order, sponsor] = [burn({ to, amount: '1', reference: 'bait' }), wallet(3)]
    const honest = await authorize(trestle, { account, order })
    const authorizations = [{ ...honest, from: contract, signature: '0x' } as const, honest]
    const before = await node('brindle').getTransactionCount({ address: sponsor.address, blockTag: 'pending' })
    const [bait, good] = await submitBatch(trestle, { account: sponsor, authorizations, signal: AbortSignal.timeout(60_000) })
    const paid = (await node('brindle').getTransactionCount(sponsor)) - before
    assert.deepEqual([bait?.error?.name, good?.sent?.repeat, paid], ['FailingAuthorizationError', false, 3])
  },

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
    const authorization = {
      order,
      from: contract,
      bridge: deployment.brindle.bridge,
      validBefore: 2 ** 32,
      batches: zeroHash,
      signature: '0x',
    } as const
    await assert.rejects(
      submit(trestle, { account: wallet(3), authorization, signal: AbortSignal.timeout(20_000) }),
      UnconfirmedError,
    )
    assert.ok(kept.size > 0 && kept.size <= 10, `the sponsor signed with ${kept.size} nonces`)
  },

  // A replica that never saw the transaction's block, or the transaction, answers 404.
  // This shows an open bug, by failing. The network's lanes wait for longer than the scene lasts.
  async 'lying API'() {
    const real = fetch
    globalThis.fetch = async (...request) => {
      const response = await real(...request)
      if (!response.ok || !response.url.includes('/v1/transactions/')) return response
      const page = await response.json()
      for (const each of page.transfers) {
        Object.assign(each, {
          stage: 'minted',
          final: true,
          reason: undefined,
          source: { ...each.source, confirmations: undefined },
        })
      }
      return Response.json(page)
    }
    const order = deposit({ to, amount: '2', reference: 'never minted' })
    const { stage } = await pay(trestle, { account, order, final: true, signal: AbortSignal.timeout(60_000) })
    assert.notEqual(stage, 'minted', 'it has reported a mint that never happened')
  },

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
    const status = { abi: readerAbi, functionName: 'status', args: [deployment.ashgrove.inbox as Address] } as const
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
    await assert.rejects(authorize(tagged, { account, order: second }), { name: 'ConflictError', message: /already paid 1 / })
  },

  // The logs and their block come from a node on a replaced branch, where the same block paid the reference to the order's recipient.
  async 'payment of another branch'() {
    const [paid, removed] = [to, wallet(3).address].map((to) => deposit({ to, amount: '1', reference: 'mixed' })) as [
      Order,
      Order,
    ]
    const { source } = await pay(trestle, { account, order: paid, final: true })
    const [paidTo, removedTo] = [paid, removed].map((order) => order.to.slice(2).toLowerCase()) as [string, string]
    const mixed = through(async (call, forward) => {
      const result = await forward(call)
      const isForItsBlock = call.method === 'eth_getBlockByNumber' && call.params?.[0] === toHex(source.block ?? 0)
      if (isForItsBlock) return { ...Object(result), hash: toHex(1, { size: 32 }) }
      if (call.method !== 'eth_getLogs') return result
      const replaced = (log: { data: Hex }) => ({ data: log.data.replace(paidTo, removedTo), blockHash: toHex(1, { size: 32 }) })
      return (result as { data: Hex }[]).map((log) => ({ ...log, ...replaced(log) }))
    })
    await assert.rejects(send(mixed, { account, order: removed, signal: AbortSignal.timeout(3000) }), /another branch/)
    assert.equal((await send(trestle, { account, order: paid })).repeat, true)
  },

  // A node that lags shows no log in the blocks that it lacks.
  async 'cancellation that the logs lack'() {
    const lagging = through(async (call, forward) => (call.method === 'eth_getLogs' ? [] : forward(call)))
    const before = await node('ashgrove').getBlockNumber({ cacheTime: 0 })
    const { asOf } = await cancel(lagging, { account, direction: 'deposits', references: ['unlogged'] })
    const status = { address: deployment.ashgrove.reader as Address, abi: readerAbi, functionName: 'status' } as const
    const { confirmations } = await node('ashgrove').readContract({ ...status, args: [deployment.ashgrove.inbox as Address] })
    assert.ok(Number(asOf.ashgrove) >= Number(before) + confirmations.current[2], 'it was called final too early')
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
    await assert.rejects(send(trestle, { account, order: second }), { name: 'ConflictError', message: /already paid 10/ })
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

  async 'dropped payment'() {
    const [spent, order] = [await spending(from), deposit({ to, amount: '10', reference: 'dropped alone' })]
    let hash: Hex | undefined
    const paying = pay(trestle, {
      account,
      order,
      onProgress: ({ stage, source }) => {
        if (stage === 'confirming') hash ??= source.hash
      },
    })
    await reorgAway(await until(() => hash))
    assert.equal((await paying).stage, 'minted')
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
    const read = { address: to, abi: erc20Abi, functionName: 'balanceOf', args: [from], blockHash: zeroHash } as const
    assert.equal(await readContract(deposits?.node ?? assert.fail(), read), 1n)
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
