import type { Address } from 'viem'
import { getBlock } from 'viem/actions'
import { type Amount, fromUnits } from '../amount.ts'
import { type Direction, sourceOf, type Trestle } from '../client.ts'
import { checkAge, checkChain, tokenBalance } from '../ledger.ts'

/** What an address could send in a direction: its dollars on Ashgrove, or its backed tokens on Brindle. */
export async function balance(
  trestle: Trestle,
  { direction, address }: { direction: Direction; address: Address },
): Promise<Amount> {
  const source = sourceOf(trestle, direction)
  await checkChain(source)
  const head = await getBlock(source.node)
  checkAge(trestle, source, head, 'The balance')
  return fromUnits(await tokenBalance(source, address, head.hash))
}
