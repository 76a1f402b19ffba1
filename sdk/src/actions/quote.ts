import { ApiError, answer, type Schemas } from '../api.ts'
import type { Trestle } from '../client.ts'
import { fromUnits, toUnits } from '../model/amount.ts'
import type { ReadOptions } from '../model/blocks.ts'
import { action, RefusedError } from '../model/errors.ts'
import { type Terms, validateTerms } from '../model/order.ts'
import { checkNoDeadEnd } from '../paying/recipients.ts'
import type { Abortable } from '../plumbing/poll.ts'

/** An `Order` can be passed as it is. */
export type QuoteParameters = Abortable & ReadOptions & Terms

/**
 * Returns the lane, expected wait, room under the caps and pause state for a transfer that is sent now. Like `send`, it refuses
 * an amount, a recipient or a lifetime that the bridge never takes.
 */
export const quote = action(
  async (
    { api, deployment }: Pick<Trestle, 'api' | 'deployment'>,
    { signal, minBlock, ...terms }: QuoteParameters,
  ): Promise<Schemas['Quote']> => {
    validateTerms(deployment, terms)
    const { direction, amount, to, lifetime } = terms
    const query = { direction, amount: fromUnits(toUnits(amount)), recipient: to, lifetime, min_block: minBlock }
    const found = await answer(api.GET('/v1/quote', { params: { query }, signal })).catch((cause) => {
      throw cause instanceof ApiError && cause.status === 422 ? new RefusedError(cause.message, { cause }) : cause
    })
    if (to && found.recipient_refused) {
      checkNoDeadEnd(to, (await answer(api.GET('/v1/dead-ends', { params: { query: { addresses: to } }, signal }))).addresses)
    }
    return found
  },
)
