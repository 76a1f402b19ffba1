// Scenes with three nodes of each ledger, of which one is at fault. sdk_faults_test.go prepares the network.
import assert from 'node:assert/strict'
import { balance, createTrestle, deposit, lookUp, pay, send, type Trestle } from '@trestle/sdk'
import { custom, type Transport, toHex } from 'viem'
import { account, type Between, type Call, config, from, to, trestle } from './client.ts'
import { node, passBlocks, play, spending, wallet } from './network.ts'

/** An honest node that takes its time, so that a faulty one answers first. */
const slow: Between = async (call, forward) => {
  const [reply] = await Promise.allSettled([forward(call), new Promise((resolve) => setTimeout(resolve, 5))])
  return reply.status === 'fulfilled' ? reply.value : Promise.reject(reply.reason)
}

/** Its requests have no deadline to speak of, so a scene that waits for a silent node never ends. */
const patient =
  (request: (call: Call) => Promise<unknown>): Transport =>
  (options) => {
    const opened = custom({ request }, { retryCount: 0 })(options)
    return { ...opened, config: { ...opened.config, timeout: 2 ** 30 } }
  }

function listing(...nodes: Between[]): Trestle {
  const [ashgrove, brindle] = [config.ashgrove({}), config.brindle({})].map((real) =>
    nodes.map((between) => patient((call) => between(call, (call) => real.request(call)))),
  )
  return createTrestle({ ...config, ashgrove, brindle })
}

/** Adds one to the last digit of every number, hash and piece of data. */
const garble = (reply: unknown): unknown =>
  JSON.parse(JSON.stringify(reply).replace(/(?<="0x\w*)\w(?=")/g, (digit) => ((Number(`0x${digit}`) + 1) % 16).toString(16)))

const blockAs =
  (change: (number: bigint) => bigint): Between =>
  async (call, forward) => {
    const reply = await forward(call)
    return call.params?.[0] === 'latest' ? { ...Object(reply), number: toHex(change(BigInt(Object(reply).number))) } : reply
  }

const faults: Record<string, Between> = {
  'garbles all': async (call, forward) => garble(await forward(call)),
  'names another recipient': async (call, forward) =>
    JSON.parse(
      JSON.stringify(await forward(call)).replaceAll(to.slice(2).toLowerCase(), wallet(3).address.slice(2).toLowerCase()),
    ),
  'hides logs and receipts': async (call, forward) =>
    call.method === 'eth_getLogs' ? [] : call.method === 'eth_getTransactionReceipt' ? null : forward(call),
  'says that all reverts': (call, forward) =>
    /^eth_(call|estimateGas)$/.test(call.method) ? Promise.reject({ code: 3, message: 'execution reverted' }) : forward(call),
  'swallows transactions, and asks a fortune': async (call, forward) =>
    /^eth_(sendRawTransaction|maxPriorityFeePerGas|getTransactionCount)$/.test(call.method) ? toHex(10n ** 15n) : forward(call),
  'is far ahead': blockAs((number) => number + 1000n),
  'is far behind': blockAs(() => 1n),
  'is down': () => Promise.reject(new Error('connection refused')),
}

await play({
  async 'one faulty node'() {
    const spent = await spending(from)
    for (const [name, fault] of Object.entries(faults)) {
      const [client, order] = [listing(fault, slow, slow), deposit({ to, amount: '2', reference: name })]
      const sent = await send(client, { account, order })
      assert.deepEqual(await send(client, { account, order }), { ...sent, repeat: true }, name)
      const { effectiveGasPrice } = await node('ashgrove').getTransactionReceipt({ hash: sent.tx })
      assert.ok(effectiveGasPrice < 10n ** 11n, `with a node that ${name}, gas cost ${effectiveGasPrice}`)
      const asked = { direction: 'deposits', from, references: [name, 'never sent'] } as const
      assert.deepEqual((await lookUp(client, asked)).states, ['paid', 'unused'], name)
      const held = { direction: 'deposits', address: from, minBlock: sent.minBlock } as const
      assert.equal((await balance(client, held)).amount, (await balance(trestle, held)).amount, name)
    }
    assert.equal(await spent(), 2 * Object.keys(faults).length)
  },

  async 'node that never answers'() {
    const client = listing(() => new Promise(() => {}), slow, slow)
    assert.equal((await pay(client, { account, order: deposit({ to, amount: '2', reference: 'silence' }) })).stage, 'minted')
    process.exit() // Its requests are still open.
  },

  // The liar's claim of a block gives the head a majority that the other honest node is not part of.
  async 'liar beside a late node'() {
    const order = deposit({ to, amount: '2', reference: 'late' })
    const { minBlock } = await send(trestle, { account, order })
    const block = toHex(Number(minBlock.split(':')[1]))
    const hides: Between = async (call, forward) => (call.method === 'eth_getLogs' ? [] : forward(call))
    const late: Between = async (call, forward) => (call.params?.[0] === block ? null : hides(call, forward))
    await passBlocks(2n)
    await assert.rejects(send(listing(hides, late, slow), { account, order, minBlock }), /do not agree on eth_getLogs/)
  },

  // The faulty node shows the newest block, which one honest node gets a moment later, and then fails in words of its choice.
  async 'failure beside a late node'() {
    let isLate = true
    const isEstimate = ({ method }: Call): boolean => method === 'eth_estimateGas'
    const late: Between = (call, forward) => {
      if (!isEstimate(call) || !isLate) return forward(call)
      isLate = false
      return Promise.reject({ code: -32000, message: 'header not found' })
    }
    const fails: Between = (call, forward) =>
      slow(call, isEstimate(call) ? () => Promise.reject({ code: -32000, message: 'insufficient funds' }) : forward)
    const order = deposit({ to, amount: '2', reference: 'funded' })
    assert.equal((await send(listing(fails, late, slow), { account, order })).repeat, false)
  },

  async 'failure that most nodes share'() {
    const refuses: Between = (call, forward) =>
      slow(call, call.method === 'eth_estimateGas' ? () => Promise.reject({ code: -32000, message: 'out of gas' }) : forward)
    const order = deposit({ to, amount: '2', reference: 'too much' })
    for (const [name, fault] of Object.entries(faults))
      await assert.rejects(send(listing(fault, refuses, refuses), { account, order }), { code: 'too_much_gas' }, name)
  },

  // The honest nodes differ once, as they do while a block spreads.
  async 'silence beside a late node'() {
    let isLate = true
    const late: Between = async (call, forward) => {
      if (call.method !== 'eth_call' || !isLate) return forward(call)
      isLate = false
      return '0x'
    }
    const client = listing(() => new Promise(() => {}), late, slow)
    await balance(client, { direction: 'deposits', address: from })
    assert.equal(isLate, false)
    process.exit()
  },

  async 'refusal beside silence'() {
    const refused = new Set<unknown>()
    const choosy: Between = (call, forward) => {
      if (call.method !== 'eth_sendRawTransaction') return forward(call)
      if (refused.size === 0) refused.add(call.params?.[0])
      return refused.has(call.params?.[0]) ? Promise.reject({ code: -32000, message: 'transaction underpriced' }) : forward(call)
    }
    const client = listing(() => new Promise(() => {}), choosy, choosy)
    await send(client, { account, order: deposit({ to, amount: '2', reference: 'second offer' }) })
    assert.equal(refused.size, 1)
    process.exit()
  },

  async 'no majority'() {
    const client = listing(faults['garbles all'] ?? slow, faults['is down'] ?? slow, slow)
    await assert.rejects(balance(client, { direction: 'deposits', address: from }), /do not agree/)
  },
})
