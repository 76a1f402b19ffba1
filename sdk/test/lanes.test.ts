import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createClient, custom, encodeAbiParameters, encodeEventTopics, getAbiItem, toHex, zeroAddress, zeroHash } from 'viem'
import type { Ledger } from '../src/client.ts'
import { vaultAbi } from '../src/generated/abi.ts'
import { readAhead } from '../src/reading/lanes.ts'
import type { Status } from '../src/reading/ledger.ts'

test('it reads the first transfer of a lane that may be stuck', async () => {
  const queued = getAbiItem({ abi: vaultAbi, name: 'Queued' })
  const [, , , ...fields] = queued.inputs
  const logs = [90, 160, 140].map((amount, i) => ({
    address: zeroAddress,
    blockNumber: toHex(1000 * (i + 1)),
    topics: encodeEventTopics({ abi: [queued], args: { lane: 2, chunk: 0n, sender: zeroAddress } }),
    data: encodeAbiParameters(fields, [
      { count: BigInt(i), value: 0n, blockNumber: BigInt(1000 * i), hash: zeroHash },
      toHex(1, { size: 28 }),
      toHex(amount, { size: 25 }),
    ]),
  }))
  const transport = custom({
    request: async ({ params: [{ fromBlock, toBlock }] }) =>
      logs.filter(({ blockNumber }) => Number(blockNumber) >= Number(fromBlock) && Number(blockNumber) <= Number(toBlock)),
  })
  const idle = { count: 0n, value: 0n }
  const status = {
    laneLimits: [1, 25, 250],
    outbox: [idle, idle, { count: 3n, value: 390n, blockNumber: 3000n }],
    cursors: [idle, idle, { count: 1n, value: 90n }],
    allowance: { dailyRoom: [100n, 0n, 100n] },
  } as unknown as Status
  const source = { bridge: zeroAddress, node: createClient({ transport }) } as unknown as Ledger
  assert.deepEqual(await readAhead(source, status, status), { first: [0, 0, 160], fitting: [0, 0, 0] })
  const undelivered = { ...status, cursors: [idle, idle, idle] } as unknown as Status
  assert.deepEqual(await readAhead(source, status, undelivered), { first: [0, 0, 90], fitting: [0, 0, 90] })
})
