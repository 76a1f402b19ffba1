import type { Address } from 'viem'
import { type Amount, fromUnits, toUnits } from '../amount.ts'
import { answer, type Schemas } from '../api.ts'
import type { Direction, Trestle } from '../client.ts'
import type { Abortable } from '../transact.ts'

/** An order will do. */
export type QuoteParameters = Abortable & { direction: Direction; amount: Amount; to?: Address }

/** What a transfer would meet if it were sent now: its lane, its wait, the room under the caps, and any pause. */
export async function quote({ api }: Trestle, { direction, amount, to, signal }: QuoteParameters): Promise<Schemas['Quote']> {
  const query = { direction, amount: fromUnits(toUnits(amount)), recipient: to }
  return answer(api.GET('/v1/quote', { params: { query }, signal }))
}
