import type { Address } from 'viem'
import { type Amount, fromUnits, toUnits } from '../amount.ts'
import { answer, type Schemas } from '../api.ts'
import type { Direction, Trestle } from '../client.ts'
import type { Abortable } from '../transact.ts'

/** An `Order` can be passed as it is. */
export type QuoteParameters = Abortable & { direction: Direction; amount: Amount; to?: Address }

/** Returns the lane, expected wait, room under the caps and pause state for a transfer that is sent now. */
export async function quote({ api }: Trestle, { direction, amount, to, signal }: QuoteParameters): Promise<Schemas['Quote']> {
  const query = { direction, amount: fromUnits(toUnits(amount)), recipient: to }
  return answer(api.GET('/v1/quote', { params: { query }, signal }))
}
