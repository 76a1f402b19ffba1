import { fromUnits, toUnits } from '../amount.ts'
import { ApiError, answer, type Schemas } from '../api.ts'
import type { ReadOptions } from '../blocks.ts'
import type { Trestle } from '../client.ts'
import { RefusedError } from '../errors.ts'
import { type Terms, validateTerms } from '../order.ts'
import type { Abortable } from '../poll.ts'
import { outlasts } from '../queue.ts'

/** An `Order` can be passed as it is. */
export type QuoteParameters = Abortable & ReadOptions & Terms

/**
 * Returns the lane, expected wait, room under the caps and pause state for a transfer that is sent now. Like `send`, it refuses
 * an amount, a recipient or a lifetime that the bridge never takes.
 */
export async function quote(
  { api, deployment }: Pick<Trestle, 'api' | 'deployment'>,
  { signal, minBlock, ...terms }: QuoteParameters,
): Promise<Schemas['Quote']> {
  validateTerms(deployment, terms)
  const { direction, amount, to, lifetime } = terms
  const query = { direction, amount: fromUnits(toUnits(amount)), recipient: to, min_block: minBlock }
  const quoted = await answer(api.GET('/v1/quote', { params: { query }, signal })).catch((cause) => {
    throw cause instanceof ApiError && cause.status === 422 ? new RefusedError(cause.message, { cause }) : cause
  })
  if (lifetime === undefined) return quoted
  // The API judges by the default lifetime. If the caps do not explain its verdict, finality is late, and it does not say by how much.
  const isFinalityLate = quoted.would_expire && !outlasts(quoted.cap_wait_s)
  return { ...quoted, would_expire: isFinalityLate || outlasts(quoted.cap_wait_s, lifetime) }
}
