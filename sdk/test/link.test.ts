// Links of old payments under a tag, through a fake node. TestTheSDKLinksAnOldPayment in lab/e2e runs this.
import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createClient, custom, decodeFunctionResult, encodeFunctionResult, type Hex, toHex, zeroAddress } from 'viem'
import type { Ledger } from '../src/client.ts'
import { vaultAbi } from '../src/generated/abi.ts'
import type { Payment } from '../src/history.ts'
import { checkOnBranch } from '../src/ledger.ts'

const call = { abi: vaultAbi, functionName: 'status' } as const
const status = { ...decodeFunctionResult({ ...call, data: toHex(0, { size: 8192 }) }), finalityTag: 2 }
const hashOf = (number: bigint, branch: bigint) => toHex(2n * number + (number > 40n ? branch : 0n), { size: 32 })
const blockOf = (number: bigint, branch: bigint) => ({ hash: hashOf(number, branch), parentHash: hashOf(number - 1n, branch) })

/**
 * Links block 45 of a branch to a head of branch 0, in at most so many requests. The branches part after block 40. A node that
 * stopped on branch 1 gives the first quarter of the blocks.
 */
async function link(branch: bigint, number: bigint, isArchive: boolean, most: number) {
  const head = { ...blockOf(number, 0n), number, timestamp: 0n, baseFeePerGas: null }
  let requests = 0
  const request = async ({ method, params }: { method: string; params: [never, { blockHash: Hex }] }) => {
    requests++
    if (method === 'eth_call') {
      const [{ data }, { blockHash }]: [{ data: Hex }, { blockHash: Hex }] = params
      if (data.length === 10) return encodeFunctionResult({ ...call, result: status })
      const isKept = (isArchive || blockHash === head.hash) && BigInt(blockHash) / 2n - BigInt(data) <= 8191n
      return isKept ? hashOf(BigInt(data), 0n) : '0x'
    }
    const asked = params[0] === 'finalized' ? number - 64n : BigInt(params[0])
    const [at, on] = method === 'eth_getBlockByHash' ? [asked / 2n, asked % 2n] : [asked, asked <= number / 4n ? 1n : 0n]
    return { ...blockOf(at, on), number: toHex(at) }
  }
  const ledger = { name: 'Ashgrove', bridge: zeroAddress, node: createClient({ transport: custom({ request }) }) }
  await checkOnBranch(ledger as unknown as Ledger, [{ block: 45n, blockHash: hashOf(45n, branch) } as Payment], head).finally(
    () => assert.ok(requests <= most, `${requests} requests at block ${number}`),
  )
}

if (process.argv[2] === 'month') {
  test('it links a payment that is a month old through a pruned node', () => link(0n, 200_000n, false, 1300))
} else {
  test('it links a payment all the way, or says that it cannot', async () => {
    for (const head of [300n, 5000n, 9000n, 12_000n, 200_000n, 2_600_000n]) {
      await link(0n, head, true, 330)
      await assert.rejects(link(1n, head, true, 7000), /another branch/)
      if (head > 28_000n) {
        await assert.rejects(link(1n, head, false, 10), /too far back/)
      } else {
        await link(0n, head, false, 7000)
        await assert.rejects(link(1n, head, false, 7000), /another branch/)
      }
    }
  })
}
