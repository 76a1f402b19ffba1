// The clients and accounts that the SDK's scenes share.
import assert from 'node:assert/strict'
import { type Config, createTrestle, type Order, type Trestle } from '@trestle/sdk'
import { type Address, custom, erc20Abi, type Hash, toFunctionSelector, toHex, zeroHash } from 'viem'
import { vaultAbi } from '../src/generated/abi.ts'
import { totalOf } from '../src/model/order.ts'
import { groupsOf } from '../src/paying/groups.ts'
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

/** A client whose node of one ledger is the true one, behind a go-between. */
export function through(between: Between, side: 'ashgrove' | 'brindle' = 'ashgrove', more: Partial<Config> = {}): Trestle {
  const real = config[side]({})
  const request = (call: Call) => between(call, (call) => real.request(call))
  return createTrestle({ ...config, ...more, [side]: custom({ request }, { retryCount: 0 }) })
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
  await approve(totalOf(orders))
  const vault = { address: deployment.ashgrove.bridge as Address, abi: vaultAbi, account, chain: null }
  return mined(node('ashgrove').writeContract({ ...vault, functionName: 'depositMany', args: [0, batchOf(orders)] }))
}

/** Packs orders of the first lane. */
export function batchOf(orders: Order[]) {
  const link = { previous: toHex(0, { size: 24 }), id: zeroHash, tags: '0x' } as const
  return { batches: zeroHash, link, groups: groupsOf({ laneLimits: [Infinity, Infinity, Infinity] }, orders) }
}

/** Makes the dollar seem to have no EIP-3009, by asking it for a function that it lacks. */
export const withoutEip3009: Between = (call, forward) => {
  const selector = toFunctionSelector('authorizationState(address,bytes32)').slice(2)
  return forward(call.method === 'eth_call' ? JSON.parse(JSON.stringify(call).replaceAll(selector, 'ffffffff')) : call)
}
