// The clients and accounts that the SDK's scenes share.
import assert from 'node:assert/strict'
import { type Config, createTrestle, type Trestle } from '@trestle/sdk'
import { custom, type Hash } from 'viem'
import { deployment, find, node, transport, wallet } from './network.ts'

export const config = {
  deployment,
  api: find('api-1').url,
  ashgrove: transport('ashgrove'),
  brindle: transport('brindle'),
} satisfies Config
export const trestle = createTrestle(config)
export const [account, to] = [wallet(1), wallet(2).address]
export const from = account.address

export type Call = { method: string; params?: unknown[] }
export type Between = (call: Call, forward: (call: Call) => Promise<unknown>) => Promise<unknown>

/** A client whose node of Ashgrove is the true one, behind a go-between. */
export function through(between: Between): Trestle {
  const real = config.ashgrove({})
  const request = (call: Call) => between(call, (call) => real.request(call))
  return createTrestle({ ...config, ashgrove: custom({ request }, { retryCount: 0 }) })
}

/** Waits until a transaction has succeeded on Ashgrove. */
export async function mined(sending: Promise<Hash>): Promise<Hash> {
  const { status, transactionHash } = await node('ashgrove').waitForTransactionReceipt({ hash: await sending })
  assert.equal(status, 'success')
  return transactionHash
}
