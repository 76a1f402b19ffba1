// The network that sdk_faults_test.go has started.
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { setTimeout } from 'node:timers/promises'
import type { Deployment } from '@trestle/sdk'
import { type Address, createWalletClient, erc20Abi, type Hash, http, publicActions } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

const { ledgers, routes = {}, processes, wallets, control_token } = JSON.parse(readFileSync(process.env.NETWORK ?? '', 'utf8'))
export const deployment = ledgers
export const network = {
  home: 'ashgrove',
  routes: Object.entries<{ ledgers: Deployment }>({ brindle: { ledgers }, ...routes }).map(([name, route]) => ({
    name,
    ...route.ledgers,
  })),
}
export const find = (name: string) => processes.find((each: { name: string }) => each.name === name)
export const wallet = (n: number) => privateKeyToAccount(wallets[n - 1].private_key)

type Ledger = 'ashgrove' | 'brindle' | 'cedar'
export const transport = (ledger: Ledger) => http(find(`${ledger}/validator-1`).rpc)
/** It sends from the third wallet. */
export const node = (ledger: Ledger) =>
  createWalletClient({ account: wallet(3), transport: transport(ledger), pollingInterval: 200, cacheTime: 0 }).extend(
    publicActions,
  )

/** Returns a function that gives the whole dollars which some accounts have spent since. */
export async function spending(...owners: Address[]): Promise<() => Promise<number>> {
  const held = async () => {
    const read = (owner: Address) =>
      node('ashgrove').readContract({ address: ledgers.ashgrove.token, abi: erc20Abi, functionName: 'balanceOf', args: [owner] })
    return (await Promise.all(owners.map(read))).reduce((total, each) => total + Number(each) / 1e6, 0)
  }
  const before = await held()
  return async () => before - (await held())
}

/** Commands Ashgrove. */
export async function control(path: string, body: unknown) {
  const request = { method: 'POST', headers: { Authorization: `Bearer ${control_token}` }, body: JSON.stringify(body) }
  const response = await fetch(find('ashgrove/validator-1').control + path, request)
  if (!response.ok) assert.fail(await response.text())
  return response.json()
}

/** Replaces Ashgrove's blocks from that of a transaction on, and drops their transactions for good. */
export async function reorgAway(hash: Hash): Promise<void> {
  const { head } = await control('/halt', true)
  const { blockNumber } = await node('ashgrove').getTransactionReceipt({ hash })
  await control('/reorg', { depth: head.number - Number(blockNumber) + 1, drop_share: 1 })
  await control('/halt', false)
}

/** Waits until a check gives something, and returns that. */
export async function until<T>(check: () => Promise<T | undefined | false> | T | undefined | false): Promise<T> {
  for (; ; await setTimeout(100)) {
    const found = await check()
    if (found) return found
  }
}

export async function passBlocks(count: bigint): Promise<void> {
  const end = (await node('ashgrove').getBlockNumber()) + count
  await until(async () => (await node('ashgrove').getBlockNumber()) >= end)
}

/** Plays the scene that the command line names. */
export function play(scenes: Record<string, () => Promise<void>>): Promise<void> {
  return (scenes[process.argv[2] ?? ''] ?? assert.fail('there is no such scene'))()
}
