// Contract reads that the actions share. The Vault and the Minter have the same outbox, so the Vault's ABI reads both.
import { type Address, BaseError, ContractFunctionZeroDataError, type Hash, zeroAddress, zeroHash } from 'viem'
import { getBlock, getChainId, getCode, readContract } from 'viem/actions'
import { toUnits } from './amount.ts'
import type { Ledger } from './client.ts'
import { RefusedError } from './errors.ts'
import { dollarAbi, vaultAbi } from './generated/abi.ts'
import type { Order } from './order.ts'

/** Checks the node's chain ID before each action, because a browser wallet can switch chains at any time. */
export async function checkChain(ledger: Ledger): Promise<void> {
  const id = await getChainId(ledger.node)
  if (id !== ledger.chain_id) {
    throw new RefusedError(`The wallet or node is on chain ${id}, and ${ledger.name} is chain ${ledger.chain_id}.`)
  }
}

export function statusOf({ node, bridge }: Ledger, blockHash: Hash) {
  return readContract(node, { address: bridge, abi: vaultAbi, functionName: 'status', blockHash })
}

export type Status = Awaited<ReturnType<typeof statusOf>>

export function taggedBlock({ node }: Ledger, finalityTag: number) {
  return getBlock(node, { blockTag: finalityTag === 1 ? 'safe' : 'finalized' })
}

/** The lane of an order, or -1 if it is too large for any. */
export function laneOf({ laneLimits }: Status, { amount }: Order): number {
  return laneLimits.findIndex((limit) => toUnits(amount) <= limit)
}

export function tokenBalance({ node, token }: Ledger, owner: Address, blockHash?: Hash): Promise<bigint> {
  return readContract(node, { address: token, abi: dollarAbi, functionName: 'balanceOf', args: [owner], blockHash })
}

/** The ERC-20 allowance that an owner has given the bridge's contract. */
export function allowance({ node, token, bridge }: Ledger, owner: Address, blockHash?: Hash): Promise<bigint> {
  return readContract(node, { address: token, abi: dollarAbi, functionName: 'allowance', args: [owner, bridge], blockHash })
}

/** Turns the failure of a call that the contract itself refused into a value. A failure of the node remains an error. */
export function ifReverted<T>(value: T) {
  return (error: unknown): T => {
    if (!(error instanceof BaseError)) throw error
    if (/revert/i.test(error.details) || error.walk((inner) => inner instanceof ContractFunctionZeroDataError)) return value
    throw error
  }
}

/** Whether the dollar can be moved by its holder's signature, as USDC can and USDT cannot. */
export function hasEip3009({ node, token }: Ledger): Promise<boolean> {
  const query = { address: token, abi: dollarAbi, functionName: 'authorizationState', args: [zeroAddress, zeroHash] } as const
  return readContract(node, query).then(() => true, ifReverted(false))
}

/**
 * Whether the dollar may refuse an account's signature. It may have no EIP-3009 at all. A token such as USDC asks an account's
 * code about any signature, and an EIP-7702 delegate may reject its own key's.
 */
export async function prefersAllowance(ledger: Ledger, owner: Address): Promise<boolean> {
  const [kind, signs] = await Promise.all([kindOf(ledger, owner), hasEip3009(ledger)])
  return kind !== 'plain' || !signs
}

/** Whether an account is a contract, or has delegated to one by EIP-7702. */
export async function kindOf({ node }: Ledger, address: Address, blockHash?: Hash): Promise<'plain' | 'delegated' | 'contract'> {
  const code = await getCode(node, blockHash ? { address, blockHash } : { address })
  if (!code) return 'plain'
  return code.startsWith('0xef0100') ? 'delegated' : 'contract'
}
