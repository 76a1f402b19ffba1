import type { Address } from 'viem'
import { readContract } from 'viem/actions'
import { sourceOf, type Trestle } from '../client.ts'
import { dollarAbi } from '../generated/abi.ts'
import { type Amount, fromUnits } from '../model/amount.ts'
import type { AsOf, ReadOptions } from '../model/blocks.ts'
import type { Direction } from '../model/deployment.ts'
import type { Abortable } from '../plumbing/poll.ts'
import { checkCurrent, readHead } from '../reading/head.ts'
import { checkChain } from '../reading/ledger.ts'
import { reading } from './abortable.ts'

export type BalanceParameters = Abortable & ReadOptions & { direction: Direction; address: Address }
export type Balance = { amount: Amount; asOf: AsOf }

/** What an address could send in a direction: its dollars on Ashgrove, or its backed tokens on Brindle. */
export const balance = reading(
  async (trestle: Trestle, { direction, address, ...options }: BalanceParameters): Promise<Balance> => {
    const source = sourceOf(trestle, direction)
    const head = await readHead(trestle, source, options)
    // The chain is checked after the block is read, since a wallet may switch in between. A wrong chain explains a failed read.
    const onChain = checkChain(source)
    const query = {
      address: source.token,
      abi: dollarAbi,
      functionName: 'balanceOf',
      args: [address],
      blockHash: head.hash,
    } as const
    const [, units] = await Promise.all([onChain, readContract(source.node, query).finally(() => onChain)])
    checkCurrent(head, 'The balance')
    return { amount: fromUnits(units), asOf: head.asOf }
  },
)
