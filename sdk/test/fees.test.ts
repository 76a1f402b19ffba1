import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createClient, custom, type Hex, parseEther, parseGwei, parseTransaction, toHex, zeroAddress, zeroHash } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import type { Ledger } from '../src/client.ts'
import type { Head } from '../src/reading/head.ts'
import type { Attempts, Job, Step } from '../src/transactions/job.ts'
import { KeyNonces } from '../src/transactions/key.ts'

/** Returns the last tip that a key offers, in gwei, when 100 blocks that use so much of their gas leave its transaction out. */
async function tipAfterBlocks(gasUsed: number, gasLimit: number): Promise<number> {
  let tip = 0n
  const answers: Record<string, (params: unknown[]) => unknown> = {
    eth_maxPriorityFeePerGas: () => toHex(parseGwei('1')),
    eth_getBalance: () => toHex(parseEther('1')),
    eth_getTransactionCount: ([, block]) => toHex(block === 'pending' && tip > 0n ? 1 : 0),
    eth_getBlockByHash: () => ({ gasUsed: toHex(gasUsed), gasLimit: toHex(gasLimit) }),
    eth_sendRawTransaction: ([signed]) => {
      tip = parseTransaction(signed as Hex).maxPriorityFeePerGas ?? 0n
      return zeroHash
    },
  }
  const node = createClient({ transport: custom({ request: async ({ method, params }) => answers[method]?.(params) }) })
  const ledger = {
    node,
    chain_id: 1,
    maxFee: parseGwei('500'),
    unlessAborted: (ask: () => unknown) => ask(),
  } as unknown as Ledger
  const sent = { hashes: [] } as unknown as Attempts
  const key = new KeyNonces(ledger, privateKeyToAccount(toHex(1, { size: 32 })), new Set(), sent, {} as Job)
  const step = { to: zeroAddress, data: '0x', value: 0n } as unknown as Step
  for (let number = 1n; number <= 100n; number++) {
    const head = { number, hash: zeroHash, baseFeePerGas: parseGwei('1') } as unknown as Head
    if (await key.isDue(step, head)) await key.send(step, 21_000n, head)
  }
  return Number(tip / parseGwei('1'))
}

test('a fee stops rising in blocks with room, and not in full ones', async () => {
  const [withRoom, full] = [await tipAfterBlocks(100_000, 1_000_000), await tipAfterBlocks(900_000, 1_000_000)]
  assert.ok(withRoom >= 17 && withRoom <= 26, `it tips ${withRoom} gwei`)
  assert.equal(full, 500)
  assert.equal(await tipAfterBlocks(20_000, 40_000), 500, 'a half-full block has no room for a larger transaction')
})
