// Scenes about nonces and fees, for which sdk_faults_test.go prepares a network.
import assert from 'node:assert/strict'
import { deposit, type Order, refOf, send, sendBatch, type Trestle, UnconfirmedError } from '@trestle/sdk'
import { type Hex, keccak256, parseGwei, parseTransaction, type TransactionSerializableEIP1559, toHex } from 'viem'
import { account, approve, type Between, config, from, through, to, trestle, withoutEip3009 } from './client.ts'
import { control, node, passBlocks, play, spending, until } from './network.ts'

const orderOf = (reference: string, amount = '2') => deposit({ to, amount, reference })
const ordersOf = (name: string, length: number) => Array.from({ length }, (_, i) => orderOf(`${name} ${i}`, '1'))
const sendBy = (client: Trestle, order: Order) => send(client, { account, order, signal: AbortSignal.timeout(150_000) })
const nextNonce = () => node('ashgrove').getTransactionCount({ address: from })

type Offer = { signed: Hex; nonce: number; tip: bigint; cap: bigint; gas: bigint }

function offerOf(signed: Hex): Offer {
  const { nonce = 0, maxPriorityFeePerGas: tip = 0n, maxFeePerGas: cap = 0n, gas = 0n } = parseTransaction(signed)
  return { signed, nonce, tip, cap, gas }
}

/**
 * A mempool in front of the true node, which shows nobody what it holds. It has geth's rules for a replacement and for the total
 * fee, suggests a tip of 1 gwei, and lets a transaction into a block only if it covers `baseFee`.
 */
class Mempool {
  baseFee = parseGwei('1')
  /** Whatever it says is the node's refusal. */
  refusal: (offer: Offer, next: number) => string | undefined = () => undefined
  readonly offers: Offer[] = []
  readonly held = new Map<number, Offer>()

  async add(transaction: Omit<TransactionSerializableEIP1559, 'chainId'>): Promise<Offer> {
    const offer = offerOf(await account.signTransaction({ chainId: config.deployment.ashgrove.chain_id, ...transaction }))
    this.held.set(offer.nonce, offer)
    return offer
  }

  readonly between: Between = async (call, forward) => {
    const { method, params = [] } = call
    assert.doesNotMatch(method, /txpool|BySenderAndNonce|getTransactionByHash/, 'the mempool was read')
    if (method === 'eth_maxPriorityFeePerGas') return toHex(parseGwei('1'))
    if (method === 'eth_sendRawTransaction') return this.#take(offerOf(params[0] as Hex), await nextNonce())
    if (method === 'eth_getTransactionCount' && params[1] === 'pending') {
      let next = await nextNonce()
      while (this.held.has(next)) next++
      return toHex(next)
    }
    if (method !== 'eth_getBlockByNumber') return forward(call)
    for (let next = await nextNonce(); (this.held.get(next)?.cap ?? 0n) >= this.baseFee; next++) {
      await forward({ method: 'eth_sendRawTransaction', params: [this.held.get(next)?.signed] }).catch(() => 'it has it already')
    }
    return { ...Object(await forward(call)), baseFeePerGas: toHex(this.baseFee) }
  }

  #take(offer: Offer, next: number): Hex {
    this.offers.push(offer)
    const [old, refusal] = [this.held.get(offer.nonce), this.refusal(offer, next)]
    if (refusal) throw new Error(refusal)
    if (offer.nonce < next) throw new Error('nonce too low')
    if (old?.signed === offer.signed) throw new Error('already known')
    if (offer.gas * offer.cap > 10n ** 18n) throw new Error('tx fee exceeds the configured cap (1.00 ether)')
    if (old && (10n * offer.cap < 11n * old.cap || 10n * offer.tip < 11n * old.tip)) {
      throw new Error('replacement transaction underpriced')
    }
    this.held.set(offer.nonce, offer)
    return keccak256(offer.signed)
  }
}

const highestTip = ({ offers }: Mempool) => BigInt(Math.max(...offers.map(({ tip }) => Number(tip))))
const suggested = parseGwei('1.001')

/** A transfer of coin by another program that has the key, at a fee which the ledger has outgrown. */
const outgrown = async (tip: string) => ({
  nonce: await nextNonce(),
  to,
  gas: 21_000n,
  maxFeePerGas: parseGwei('20'),
  maxPriorityFeePerGas: parseGwei(tip),
})

/** Runs some payments, and checks what they cost in dollars and in transactions. */
async function expectCost(want: { dollars: number; transactions?: number }, payments: () => Promise<unknown>): Promise<void> {
  const [spent, before] = [await spending(from), await nextNonce()]
  await payments()
  await passBlocks(2n)
  const transactions = (await nextNonce()) - before
  assert.deepEqual({ dollars: await spent(), transactions }, { transactions, ...want })
}

await play({
  // Blocks pass the first offer over. The node refuses the next five for a reason that no fee cures.
  async 'refused for another reason'() {
    const pool = new Mempool()
    pool.refusal = () => {
      return pool.offers.length > 1 && pool.offers.length <= 6 ? 'rate limit exceeded' : undefined
    }
    const between: Between = (call, forward) =>
      pool.between(call, async (inner) =>
        inner.method === 'eth_sendRawTransaction' && pool.offers.length <= 6 ? 0 : forward(inner),
      )
    await expectCost({ dollars: 2, transactions: 1 }, () => sendBy(through(between), orderOf('refused')))
    assert.deepEqual([pool.offers.length, highestTip(pool)], [7, (3n * suggested) / 2n])
  },

  // Many nodes take one transaction at a time from an EIP-7702 account.
  async 'one in flight'() {
    const pool = new Mempool()
    pool.refusal = ({ nonce }, next) => (nonce > next ? 'in-flight transaction limit reached for delegated accounts' : undefined)
    const client = through(pool.between)
    await expectCost({ dollars: 8, transactions: 8 }, () =>
      Promise.all(ordersOf('single file', 8).map((each) => sendBy(client, each))),
    )
    assert.ok(highestTip(pool) < 2n * suggested, `it offered a tip of ${highestTip(pool)}`)
  },

  async 'tip below the minimum'() {
    const pool = new Mempool()
    pool.refusal = ({ tip }) =>
      tip < parseGwei('2') ? 'transaction gas price below minimum: gas tip cap 1, minimum needed 2' : undefined
    await expectCost({ dollars: 2, transactions: 1 }, () => sendBy(through(pool.between), orderOf('small tip')))
    assert.equal(highestTip(pool), (9n * suggested) / 4n)
  },

  async 'low tip in other words'() {
    const pool = new Mempool()
    pool.refusal = ({ tip }) => (tip < parseGwei('1.2') ? 'gas price too low' : undefined)
    await expectCost({ dollars: 2, transactions: 1 }, () => sendBy(through(pool.between), orderOf('other words')))
    assert.equal(highestTip(pool), (3n * suggested) / 2n)
  },

  // No fee gets a transaction past the nonce before it. Blocks pass the first of two over, until it has tripled its tip.
  async 'waiting its turn'() {
    const [pool, nonce] = [new Mempool(), await nextNonce()]
    const isIncluded = () => (pool.held.get(nonce)?.tip ?? 0n) > 3n * suggested
    const client = through((call, forward) =>
      pool.between(call, async (inner) => (inner.method === 'eth_sendRawTransaction' && !isIncluded() ? 0 : forward(inner))),
    )
    await expectCost({ dollars: 2, transactions: 2 }, () =>
      Promise.all(ordersOf('in line', 2).map((each) => sendBy(client, each))),
    )
    assert.deepEqual([...new Set(pool.offers.filter((offer) => offer.nonce > nonce).map(({ tip }) => tip))], [suggested])
  },

  // The base fee rises tenfold, above what three payments offer. Those that wait their turn follow it too, each once.
  async 'outgrown in line'() {
    const pool = new Mempool()
    pool.refusal = () => {
      if (pool.offers.length === 3) pool.baseFee = parseGwei('10')
      return undefined
    }
    const isIncluded = () => pool.held.size === 3 && [...pool.held.values()].every(({ cap }) => cap >= parseGwei('10'))
    const client = through((call, forward) =>
      pool.between(call, async (inner) => (inner.method === 'eth_sendRawTransaction' && !isIncluded() ? 0 : forward(inner))),
    )
    await expectCost({ dollars: 3, transactions: 3 }, () =>
      Promise.all(ordersOf('outgrown', 3).map((each) => sendBy(client, each))),
    )
    const last = Math.max(...pool.held.keys())
    assert.deepEqual(
      [...new Set(pool.offers.filter(({ nonce }) => nonce === last).map(({ cap }) => cap))],
      [parseGwei('3.001'), parseGwei('21.001')],
    )
  },

  // The node is working through blocks of an hour ago, which cannot have passed a transaction over.
  async 'node that catches up'() {
    const pool = new Mempool()
    const caughtUpAt = (await node('ashgrove').getBlockNumber()) + 15n
    let isBehind = true
    const client = through(async (call, forward) => {
      const result = await pool.between(call, async (inner) =>
        inner.method === 'eth_sendRawTransaction' && isBehind ? 0 : forward(inner),
      )
      if (call.method !== 'eth_getBlockByNumber') return result
      const block = Object(result)
      isBehind = BigInt(block.number) < caughtUpAt
      return isBehind ? { ...block, timestamp: toHex(Number(block.timestamp) - 3600) } : block
    })
    await expectCost({ dollars: 2, transactions: 1 }, () => sendBy(client, orderOf('through old blocks')))
    assert.ok(highestTip(pool) < 2n * suggested, `it offered a tip of ${highestTip(pool)}`)
  },

  // The node turns the first of five away once. None of the others may take its nonce, and leave a copy of itself to revert.
  async 'refused in a crowd'() {
    const pool = new Mempool()
    pool.refusal = ({ nonce }, next) =>
      nonce === next && pool.offers.filter((offer) => offer.nonce === nonce).length === 1 && !pool.held.has(nonce - 1)
        ? 'rate limit exceeded'
        : undefined
    const client = through(pool.between)
    await expectCost({ dollars: 5, transactions: 5 }, () =>
      Promise.all(ordersOf('turned away', 5).map((each) => sendBy(client, each))),
    )
  },

  // The node will never take one payment, which has been trying for a while. That must hold up no other.
  async 'refused for good'() {
    const [pool, stop] = [new Mempool(), new AbortController()]
    const ref = refOf('unwelcome').slice(2)
    pool.refusal = ({ signed }) => (signed.includes(ref) ? 'transaction rejected by policy' : undefined)
    const client = through(pool.between)
    await expectCost({ dollars: 2 }, async () => {
      const unwelcome = assert.rejects(send(client, { account, order: orderOf('unwelcome'), signal: stop.signal }), /by policy/)
      await until(() => pool.offers.length >= 8)
      await send(client, { account, order: orderOf('welcome'), signal: AbortSignal.timeout(40_000) }).finally(() => stop.abort())
      await unwelcome
    })
  },

  // The node turns a payment away once, and another program takes its nonce before the next try.
  async 'nonce taken meanwhile'() {
    const [pool, nonce] = [new Mempool(), await nextNonce()]
    const fees = { maxFeePerGas: parseGwei('3'), maxPriorityFeePerGas: parseGwei('1') }
    const theirs = await new Mempool().add({ nonce, to, gas: 21_000n, ...fees })
    pool.refusal = () => {
      if (pool.offers.length > 1) return undefined
      pool.held.set(nonce, theirs)
      return 'rate limit exceeded'
    }
    const isIncluded = () => pool.held.size === 2
    const client = through((call, forward) =>
      pool.between(call, async (inner) => (inner.method === 'eth_sendRawTransaction' && !isIncluded() ? 0 : forward(inner))),
    )
    await expectCost({ dollars: 2, transactions: 2 }, () => sendBy(client, orderOf('after a newcomer')))
    assert.equal((await node('ashgrove').getTransactionReceipt({ hash: keccak256(theirs.signed) })).status, 'success')
  },

  // A run is killed with its payment in the mempool, and the base fee rises fiftyfold. The retry knows nothing of that run.
  async 'earlier run'() {
    const [pool, killed, order] = [new Mempool(), new AbortController(), orderOf('left behind')]
    pool.refusal = () => void killed.abort()
    await expectCost({ dollars: 2 }, async () => {
      await assert.rejects(send(through(pool.between), { account, order, signal: killed.signal }), UnconfirmedError)
      pool.baseFee = parseGwei('50')
      assert.equal((await sendBy(through(pool.between), order)).repeat, false)
    })
  },

  // A call is aborted, and the key's owner cancels its transaction. The same client then pays another order.
  async 'cancelled payment'() {
    const [pool, killed] = [new Mempool(), new AbortController()]
    const client = through(pool.between)
    pool.refusal = () => void killed.abort()
    await expectCost({ dollars: 3 }, async () => {
      await assert.rejects(send(client, { account, order: orderOf('cancelled'), signal: killed.signal }), UnconfirmedError)
      pool.baseFee = parseGwei('50')
      await pool.add(await outgrown('2'))
      await sendBy(client, orderOf('after the cancellation', '3'))
    })
    const [cancelled, ...later] = pool.offers.map(({ signed }) => parseTransaction(signed).data)
    assert.ok(!later.includes(cancelled), 'the cancelled payment was offered again')
  },

  // Another program's transaction tips more than the SDK would. Only one of the payments behind it outbids it.
  async stranger() {
    const pool = new Mempool()
    pool.baseFee = parseGwei('50')
    const { nonce } = await pool.add(await outgrown('3'))
    const client = through(pool.between)
    await expectCost({ dollars: 4 }, () => Promise.all(ordersOf('behind a stranger', 4).map((each) => sendBy(client, each))))
    const raised = pool.offers.filter(({ tip }) => tip > suggested)
    assert.deepEqual([...new Set(raised.map((offer) => offer.nonce))], [nonce])
    assert.ok(highestTip(pool) < parseGwei('5'), `it offered a tip of ${highestTip(pool)}`)
  },

  // This shows an open bug, by failing.
  async "stranger's transaction is kept"() {
    const pool = new Mempool()
    pool.baseFee = parseGwei('50')
    const { nonce } = await pool.add(await outgrown('3'))
    await sendBy(through(pool.between), orderOf('behind a wallet'))
    assert.ok(!pool.offers.some((offer) => offer.nonce === nonce), "it has replaced another program's transaction")
  },

  // Geth's cap of 1 ETH would not let the stuck batch itself offer twice the base fee.
  async 'large batch under a fee cap'() {
    const pool = new Mempool()
    pool.baseFee = parseGwei('50')
    await pool.add({ ...(await outgrown('1')), gas: 14_200_000n })
    await expectCost({ dollars: 2 }, () => sendBy(through(pool.between), orderOf('behind a batch')))
  },

  // The node takes the call's first transaction and fails to say so. The fees then outgrow it.
  async 'own lost reply'() {
    const pool = new Mempool()
    const lossy = through(async (call, forward) => {
      const result = await pool.between(call, forward)
      if (call.method !== 'eth_sendRawTransaction' || pool.offers.length > 1) return result
      pool.baseFee = parseGwei('50')
      throw new Error('the request timed out')
    })
    await expectCost({ dollars: 2 }, async () => assert.equal((await sendBy(lossy, orderOf('its own'))).repeat, false))
  },

  // The node takes a batch and fails to say so. It is pending until the same one or a later nonce is offered.
  async 'lost reply to a batch'() {
    await approve(2_000_000n)
    const pool = new Mempool()
    const isHeld = () => pool.held.size < 2 && new Set(pool.offers.map(({ signed }) => signed)).size === pool.offers.length
    const lossy = through(async (call, forward) => {
      const result = await pool.between(call, async (inner) =>
        inner.method === 'eth_sendRawTransaction' && isHeld() ? 0 : forward(inner),
      )
      if (call.method !== 'eth_sendRawTransaction' || pool.offers.length > 1) return result
      throw new Error('the request timed out')
    })
    await expectCost({ dollars: 2, transactions: 1 }, () =>
      sendBatch(lossy, { account, orders: ordersOf('unanswered', 2), signal: AbortSignal.timeout(60_000) }),
    )
  },

  // A batch's calls are the same bytes each time that they are signed.
  async 'banned transaction'() {
    const pool = new Mempool()
    pool.refusal = ({ signed }) => (signed === pool.offers[0]?.signed ? 'dropped by a reorg' : undefined)
    const orders = ordersOf('banned', 2)
    await expectCost({ dollars: 2 }, () =>
      sendBatch(through(pool.between), { account, orders, signal: AbortSignal.timeout(60_000) }),
    )
    assert.equal(highestTip(pool), suggested)
  },

  // The node restarts with an empty mempool.
  async 'lost transactions'() {
    const pool = new Mempool()
    let isLost = false
    const client = through(async (call, forward) => {
      const result = await pool.between(call, async (inner) =>
        inner.method === 'eth_sendRawTransaction' && !isLost ? 0 : forward(inner),
      )
      if (!isLost && pool.held.size === 20) {
        pool.held.clear()
        isLost = true
      }
      return result
    })
    await expectCost({ dollars: 20, transactions: 20 }, () =>
      Promise.all(ordersOf('lost', 20).map((each) => sendBy(client, each))),
    )
    assert.ok(highestTip(pool) < 2n * suggested, `it offered a tip of ${highestTip(pool)}`)
  },

  // Another program's transaction is in the mempool, and no block has passed it over.
  async 'healthy stranger'() {
    await control('/halt', true)
    const nonce = await nextNonce()
    const hash = await node('ashgrove').sendTransaction({ account, to, value: 1n, chain: null })
    const sending = sendBy(trestle, orderOf('after a stranger'))
    await until(async () => (await node('ashgrove').getTransactionCount({ address: from, blockTag: 'pending' })) === nonce + 2)
    await control('/halt', false)
    await sending
    assert.equal((await node('ashgrove').getTransactionReceipt({ hash })).status, 'success')
  },

  // The wallet's transaction is stuck for a while, and its owner then cancels it. Nothing is sent in its place.
  async "wallet's cancellation"() {
    const requests: object[] = []
    let looks = 0
    const browser = through(async (call, forward) => {
      assert.notEqual(call.method, 'eth_sendRawTransaction')
      if (call.method === 'eth_getTransactionByHash') return ++looks < 8 ? { blockNumber: null } : null
      if (call.method !== 'eth_sendTransaction') return forward(call)
      requests.push(Object(call.params?.[0]))
      return keccak256('0x01')
    })
    const sending = sendBatch(browser, { account: from, orders: [orderOf('cancelled')] })
    await expectCost({ dollars: 0, transactions: 0 }, () => assert.rejects(sending, /^UnconfirmedError: .* up to Ashgrove block/))
    assert.deepEqual(
      requests.map((request) => Object.keys(request).sort()),
      [['data', 'from', 'gas', 'to', 'value']],
    )
  },

  async 'thousands at once'() {
    await expectCost({ dollars: 2000, transactions: 2000 }, async () => {
      const sent = await Promise.all(ordersOf('crowd', 2000).map((order) => send(trestle, { account, order })))
      assert.equal(new Set(sent.filter(({ repeat }) => !repeat).map(({ tx }) => tx)).size, 2000)
    })
  },

  // The dollar seems to have no EIP-3009, so each payment needs an allowance. One approval serves all, and no transaction may revert.
  async 'batches and approvals at once'() {
    const plain = through(withoutEip3009)
    await expectCost({ dollars: 9, transactions: 7 }, () =>
      Promise.all([
        ...ordersOf('approved', 3).map((order) => sendBy(plain, order)),
        ...['a', 'b', 'c'].map((name) => sendBatch(plain, { account, orders: ordersOf(name, 2) })),
      ]),
    )
  },

  // The second and the third call queue behind the first one's approval.
  async 'aborted in the queue'() {
    const [client, impatient] = [through(withoutEip3009), new AbortController()]
    await expectCost({ dollars: 2 }, async () => {
      await control('/halt', true)
      const nonce = await nextNonce()
      const first = sendBatch(client, { account, orders: ordersOf('first', 1) })
      await until(async () => (await node('ashgrove').getTransactionCount({ address: from, blockTag: 'pending' })) > nonce)
      const second = send(client, { account, order: orderOf('second'), signal: impatient.signal })
      const third = sendBy(client, orderOf('third', '1'))
      await until(() => client.ledgers.deposits?.payers.get(from)?.calls === 3)
      impatient.abort()
      await assert.rejects(second, UnconfirmedError)
      await control('/halt', false)
      await Promise.all([first, third])
    })
    assert.equal(client.ledgers.deposits?.payers.size, 0)
  },
})
