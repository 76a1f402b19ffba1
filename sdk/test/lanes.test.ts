import assert from 'node:assert/strict'
import { test } from 'node:test'
import {
  concat,
  createClient,
  custom,
  encodeAbiParameters,
  encodeEventTopics,
  encodeFunctionResult,
  getAbiItem,
  multicall3Abi,
  toHex,
  zeroAddress,
  zeroHash,
} from 'viem'
import type { Ledger } from '../src/client.ts'
import { vaultAbi } from '../src/generated/abi.ts'
import { atBest, capWait } from '../src/model/queue.ts'
import type { Head } from '../src/reading/head.ts'
import { readAhead, voidsOf } from '../src/reading/lanes.ts'
import type { Status } from '../src/reading/ledger.ts'
import { entriesOf } from '../src/reading/rewound.ts'

const idle = { count: 0n, value: 0n }
const sum = (amounts: number[]) => BigInt(amounts.reduce((total, amount) => total + amount, 0))

/** Reads a largest lane with a room of 400, which has had some transfers in batches of two. */
function read(amounts: number[], delivered: number, hasLogs = true, voids: number[] = []): ReturnType<typeof readAhead> {
  const queued = getAbiItem({ abi: vaultAbi, name: 'Queued' })
  const [, , , ...fields] = queued.inputs
  const tally = (count: number) => ({
    count: BigInt(count),
    value: sum(amounts.slice(0, count)),
    blockNumber: BigInt(1000 * Math.ceil(count / 2)),
    hash: zeroHash,
  })
  const logs = Array.from({ length: Math.ceil(amounts.length / 2) }, (_, i) => ({
    address: zeroAddress,
    blockNumber: toHex(1000 * (i + 1)),
    topics: encodeEventTopics({ abi: [queued], args: { lane: 2, chunk: 0n, sender: zeroAddress } }),
    data: encodeAbiParameters(fields, [
      tally(2 * i),
      toHex(2, { size: 28 }),
      concat(amounts.slice(2 * i, 2 * i + 2).map((amount) => toHex(amount, { size: 25 }))),
    ]),
  }))
  const transport = custom({
    request: async ({ params: [{ fromBlock, toBlock }] }) =>
      logs.filter(
        ({ blockNumber }) => hasLogs && Number(blockNumber) >= Number(fromBlock) && Number(blockNumber) <= Number(toBlock),
      ),
  })
  const status = {
    laneLimits: [1, 25, 250],
    outbox: [idle, idle, tally(amounts.length)],
    epoch: BigInt(voids.length),
    cursors: [idle, idle, { ...tally(delivered), value: sum(amounts.filter((_, i) => i < delivered || voids.includes(i + 1))) }],
    allowance: { dailyRoom: [400n, 0n, 400n] },
  } as unknown as Status
  const source = { bridge: zeroAddress, node: createClient({ transport }) } as unknown as Ledger
  return readAhead(source, status, status, async () => voids.map(BigInt))
}

const amounts = [...Array<number>(9).fill(26), 250, 250, 30]

test('it finds how much of a lane fits', async () => {
  for (const [delivered, fitting] of [234, 208, 182, 156, 380, 354, 328, 302, 276, 250].entries()) {
    const ahead = await read(amounts, delivered)
    assert.deepEqual([ahead.fitting[2], ahead.unread[2]], [fitting, false], `after ${delivered}`)
  }
})

test('it finds a lane that is stuck at its first transfer', async () => {
  const { first, fitting } = await read([401, 30, 30], 0)
  assert.deepEqual([first[2], fitting[2]], [401, 0])
})

test('a void transfer takes no room, and gives none to those ahead of it', async () => {
  assert.equal((await read([250, 200, 100, 250], 0, true, [3])).fitting[2], 250)
  assert.equal((await read([100, 250, 100, 250], 0, true, [1])).fitting[2], 350)
})

test('it reads the void marks between two numbers', async () => {
  const words = [(1n << 255n) | (1n << 10n) | (1n << 9n), 0b101n]
  const returnData = words.map((word) => ({ success: true, returnData: toHex(word, { size: 32 }) }))
  const answer = encodeFunctionResult({ abi: multicall3Abi, functionName: 'aggregate3', result: returnData })
  const ledger = { inbox: zeroAddress, node: createClient({ transport: custom({ request: async () => answer }) }) }
  assert.deepEqual(await voidsOf(ledger as unknown as Ledger, { hash: zeroHash } as unknown as Head)(2, 10n, 258n), [
    11n,
    256n,
    257n,
  ])
})

test('a lane that the node does not show leaves the wait open', async () => {
  const caps = { dailyCap: 4000, burstCap: 4000, refill: 1, burstRoom: [4000, 4000, 4000], limits: [1, 25, 250], now: 0 }
  const queue = { ...caps, inFlight: [1, 0, 764], dailyRoom: [400, 0, 400], hourly: [3600], ...(await read(amounts, 0, false)) }
  assert.deepEqual([capWait(atBest(queue), 0), capWait(queue, 0)], [0, 25 * 3600])
})

test('a rewound delivery is read whole, with onward burns and fast deposits in it', () => {
  const [first, second, third] = [toHex(0xa, { size: 20 }), toHex(0xb, { size: 20 }), toHex(0xc, { size: 20 })]
  const head = (kind: number) => concat([toHex(kind, { size: 1 }), third, toHex(9, { size: 5 }), '0x0001'])
  const amount = (units: number) => toHex(units, { size: 5 })
  const read = (...args: Parameters<typeof entriesOf>) =>
    entriesOf(...args).map((each) => [each.sender, each.recipient, each.amount])
  const atVault = concat([head(5), third, first, amount(7), head(3), '0x0000', amount(8)])
  assert.deepEqual(read(atVault, second, zeroHash), [
    [zeroAddress, first, 7n],
    [third, second, 8n],
  ])
  const atMinter = concat([head(4), first, amount(7), head(1), second, amount(8)])
  assert.deepEqual(read(atMinter, undefined, zeroHash), [
    [zeroAddress, first, 7n],
    [third, second, 8n],
  ])
})
