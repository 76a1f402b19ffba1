import type { ContractFunctionParameters, Hash, MulticallContracts, MulticallReturnType, Narrow } from 'viem'
import { multicall } from 'viem/actions'
import type { Ledger } from '../client.ts'

/** The bytes of calldata in one request. A deployless call and its answer have the size limits of a contract's creation. */
const batchSize = 3600

/**
 * Makes many small reads in few requests, with no contract deployed for it. A read that its contract refuses has no `result`.
 * A failure of the node is thrown, so that it cannot pass for the contract's answer.
 */
export async function readMany<const Reads extends readonly ContractFunctionParameters[]>(
  { node }: Ledger,
  blockHash: Hash,
  contracts: MulticallContracts<Narrow<Reads>, { mutability: 'pure' | 'view' | 'nonpayable' | 'payable' }>,
): Promise<MulticallReturnType<Reads>> {
  const answers = await multicall(node, { contracts, blockHash, batchSize, deployless: true } as never)
  for (const { error } of answers as { error?: Error }[]) {
    if (Object(error).functionName === 'aggregate3') throw error
  }
  return answers as MulticallReturnType<Reads>
}

export function inGroups<Item>(items: readonly Item[], size: number): Item[][] {
  return Array.from({ length: Math.ceil(items.length / size) }, (_, i) => items.slice(i * size, (i + 1) * size))
}
