// The clients and accounts that the SDK's scenes share.
import assert from 'node:assert/strict'
import { type Config, createTrestle, type Order, type Trestle } from '@trestle/sdk'
import { type Address, custom, erc20Abi, type Hash, parseAbi } from 'viem'
import { vaultAbi } from '../src/generated/abi.ts'
import { asDeposit, totalOf } from '../src/order.ts'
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

export function approve(units: bigint): Promise<Hash> {
  const dollar = { address: deployment.ashgrove.token as Address, abi: erc20Abi, account, chain: null }
  return mined(node('ashgrove').writeContract({ ...dollar, functionName: 'approve', args: [deployment.ashgrove.bridge, units] }))
}

/** Sends a batch as a program that checks nothing would. */
export async function payUnchecked(orders: Order[]): Promise<Hash> {
  const [ledger, vault] = [node('ashgrove'), { address: deployment.ashgrove.bridge as Address, abi: vaultAbi }]
  const sequence = await ledger.readContract({
    address: await ledger.readContract({ ...vault, functionName: 'references' }),
    abi: parseAbi(['function sequenceOf(address) view returns (bytes32)']),
    args: [from],
    functionName: 'sequenceOf',
  })
  await approve(totalOf(orders))
  const args = [orders.map(asDeposit), sequence] as const
  return mined(ledger.writeContract({ ...vault, account, chain: null, functionName: 'depositMany', args }))
}
