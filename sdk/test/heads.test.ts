// A node that lags behind the signers, on a ledger that stamps ahead. TestTheSDKWaitsForTheSignersHead in lab/e2e runs this.
import assert from 'node:assert/strict'
import { test } from 'node:test'
import { createClient, custom, toHex } from 'viem'
import type { Schemas } from '../src/api.ts'
import type { Ledger, Trestle } from '../src/client.ts'
import { newBlock } from '../src/ledger.ts'

/** The block that answers a question. Each request finds one more from block 90 on, and each is stamped a second further ahead. */
async function answering(heard: (request: number) => Schemas['SignersHead'] | undefined): Promise<bigint> {
  const asked = Date.now()
  let [number, requests] = [90, 0]
  const request = async ({ method }: { method: string }) => {
    if (method === 'eth_chainId') return '0x1'
    number++
    return { number: toHex(number), hash: toHex(number, { size: 32 }), timestamp: toHex(Math.floor(asked / 1000) + number - 90) }
  }
  const ledger = { name: 'Brindle', chain_id: 1, node: createClient({ transport: custom({ request }) }) } as unknown as Ledger
  const GET = async () => ({ data: { time: new Date(asked).toISOString(), brindle: { signers_head: heard(requests++) } } })
  const trestle = { api: { GET }, ledgers: { payouts: ledger }, pollingInterval: 1, maxHeadAge: 300 } as unknown as Trestle
  const hash = toHex(90, { size: 32 })
  const head = { number: 90n, hash, parentHash: hash, timestamp: BigInt(Math.floor(asked / 1000)), baseFeePerGas: null }
  return (await newBlock(trestle, { ledger, head, asked }, 'The balance')).number
}

test("it waits for the signers' head, and does not chase it", async () => {
  assert.equal(await answering((request) => ({ block: 99 + request, age_s: 0 })), 100n)
})

test('a head from before the question does not count', async () => {
  assert.equal(await answering((request) => (request < 4 ? { block: 80, age_s: 3600 } : { block: 100, age_s: 0 })), 100n)
})

test('signers that overstate it cost 30 s of blocks, and without it the stamp counts', async () => {
  assert.equal(await answering(() => ({ block: 1e9, age_s: 0 })), 121n)
  assert.equal(await answering(() => undefined), 91n)
})
