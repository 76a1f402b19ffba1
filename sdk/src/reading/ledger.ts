// Contract reads that the actions share.
import { type Address, BaseError, type ContractFunctionReturnType, type GetBlockReturnType, isAddressEqual, zeroHash } from 'viem'
import { getBlock, getChainId, getCode, readContract } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { readerAbi, vaultAbi } from '../generated/abi.ts'
import { toUnits } from '../model/amount.ts'
import { endsOf } from '../model/deployment.ts'
import { MovedError, RefusedError } from '../model/errors.ts'
import type { Order } from '../model/order.ts'
import { checkAncestor } from './branch.ts'
import { type Head, readOnce, refuseWith } from './head.ts'

/** `feeMark` is the wei that a repair has added to every fee. */
export type Status = ContractFunctionReturnType<typeof readerAbi, 'view', 'status'> & { feeMark?: bigint }

/** The phase of a bridge to which version 1 has not handed over yet. */
export const waiting = 0
const gwei = 1_000_000_000n

/** Checks the node's chain ID before each action, because a browser wallet can switch chains at any time. */
export async function checkChain(ledger: Ledger): Promise<void> {
  const id = await getChainId(ledger.node)
  if (id !== ledger.chain_id) {
    throw new RefusedError(`The wallet or node is on chain ${id}, and ${ledger.name} is chain ${ledger.chain_id}.`, {
      code: 'wrong_chain',
    })
  }
}

export const statusCall = ({ reader, inbox }: Ledger) =>
  ({ address: reader, abi: readerAbi, functionName: 'status', args: [inbox] }) as const

/**
 * A caller that has made `statusCall` beside others passes its result.
 *
 * SECURITY: the end in service gets calls, signatures and allowances, so no node may name one that the deployment lacks.
 */
export function statusOf(ledger: Ledger, head: Head, result?: Status): Promise<Status> {
  return readOnce(head, 'status', async () => {
    const { node, name } = ledger
    const status = result ?? (await readContract(node, { ...statusCall(ledger), blockHash: head.hash }))
    const { endpoint } = status.contracts
    if (!endsOf(ledger).some((end) => isAddressEqual(end, endpoint))) refuseWith(head, new MovedError(name, endpoint))
    if (status.repairedAt === 0n) return status
    const fee = await readContract(node, {
      address: endpoint,
      abi: vaultAbi,
      functionName: 'feeFor',
      args: [1n],
      blockHash: head.hash,
    })
    return { ...status, feeMark: fee % gwei }
  })
}

/** What a signed order XORs its `batches` with, so that it ends with the next repair. The ends of release 0.2.0 have none. */
export async function repairMarkOf(ledger: Ledger, head: Head): Promise<bigint> {
  const { repairedAt, contracts } = await statusOf(ledger, head)
  if (repairedAt === 0n) return 0n
  const call = { address: contracts.endpoint, abi: vaultAbi, functionName: 'repairMark', blockHash: head.hash } as const
  return BigInt(await readOnce(head, 'repair mark', () => readContract(ledger.node, call).catch(ifReverted(zeroHash))))
}

export function taggedBlock({ node }: Ledger, finalityTag: number): Promise<GetBlockReturnType> {
  return getBlock(node, { blockTag: finalityTag === 1 ? 'safe' : 'finalized' })
}

/** SECURITY: a tag of another branch makes nothing final. */
async function tagOn(ledger: Ledger, head: Head, finalityTag: number): Promise<GetBlockReturnType> {
  const tagged = await taggedBlock(ledger, finalityTag)
  await (tagged.number > head.number ? checkAncestor(ledger, head, tagged) : checkAncestor(ledger, tagged, head))
  return tagged
}

/** The newest block that the bridge takes for final in a lane. The rule is that of Confirmations in the Go package `protocol`. */
export async function finalBlock(ledger: Ledger, head: Head, lane = 2): Promise<bigint> {
  const { confirmations, finalityTag } = await statusOf(ledger, head)
  const { current, previous, changedAt } = confirmations
  const tagged = finalityTag === 0 ? head : await readOnce(head, 'tag', () => tagOn(ledger, head, finalityTag))
  const deep = (depths: readonly number[]) =>
    head.number + 1n - BigInt(depths[finalityTag === 0 ? lane : 2] ?? Math.max(...depths))
  const newest = deep(previous) < changedAt ? deep(previous) : deep(current)
  return BigInt(Math.min(Number(newest), Number(tagged.number)))
}

/** The lane of an order, or -1 if it is too large for any. */
export function laneOf({ laneLimits }: Pick<Status, 'laneLimits'>, { amount }: Order): number {
  const units = toUnits(amount)
  return laneLimits.findIndex((limit) => units <= limit)
}

/** The wei that some orders must be sent with. */
export function feeOf(status: Status, orders: readonly Order[]): bigint {
  const { terms, feeMark = 0n } = status
  return orders.reduce((fee, order) => fee + (terms.feesGwei[laneOf(status, order)] ?? 0n) * gwei + feeMark, 0n)
}

/** Turns the failure of a call that the contract itself refused into a value. A failure of the node remains an error. */
export function ifReverted<T>(value: T) {
  return (error: unknown): T => {
    if (error instanceof BaseError && /revert/i.test(error.details)) return value
    throw error
  }
}

/** Whether an account is a contract, or has delegated to one by EIP-7702. */
export async function kindOf({ node }: Ledger, address: Address, head: Head): Promise<'plain' | 'delegated' | 'contract'> {
  const code = await readOnce(head, `code of ${address}`, () => getCode(node, { address, blockHash: head.hash }))
  if (!code) return 'plain'
  return code.startsWith('0xef0100') ? 'delegated' : 'contract'
}
