import type { Address } from 'viem'
import { getBlock } from 'viem/actions'
import { type Amount, fromUnits } from '../amount.ts'
import { type Direction, sourceOf, type Trestle } from '../client.ts'
import { checkChain, newBlock, tokenBalance } from '../ledger.ts'

/** What an address could send in a direction: its dollars on Ashgrove, or its backed tokens on Brindle. It waits for a new block. */
export async function balance(
  trestle: Trestle,
  { direction, address }: { direction: Direction; address: Address },
): Promise<Amount> {
  const source = sourceOf(trestle, direction)
  await checkChain(source)
  const question = { ledger: source, asked: Date.now(), head: await getBlock(source.node) }
  const head = await newBlock(trestle, question, 'The balance')
  return fromUnits(await tokenBalance(source, address, head.hash))
}
