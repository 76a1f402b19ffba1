import { createApi, type Schemas } from '../api.ts'
import type { Trestle } from '../client.ts'
import type { ReadOptions } from '../model/blocks.ts'
import { action, RefusedError } from '../model/errors.ts'
import { apiUrlsOf, routeIn } from '../model/network.ts'
import { validateTerms } from '../model/order.ts'
import type { Terms } from '../model/terms.ts'
import { type FastQuote, quoteFills, quoteOn } from '../paying/quotes.ts'
import type { Abortable } from '../plumbing/poll.ts'

/** An `Order` can be passed as it is. */
export type QuoteParameters = Abortable & ReadOptions & Terms

/** That of an onward transfer is its first leg's, and has the second leg's as `onward`. */
export type Quote = Schemas['Quote'] & { fast?: FastQuote; onward?: Schemas['Quote'] }

/**
 * Returns the lane, expected wait, room under the caps and pause state for a transfer that is sent now. Like `send`, it refuses
 * an amount, a recipient or a lifetime that the bridge never takes.
 */
export const quote = action(
  async (
    { api, deployment }: Pick<Trestle, 'api' | 'deployment'>,
    { signal, minBlock, ...terms }: QuoteParameters,
  ): Promise<Quote> => {
    validateTerms(deployment, terms)
    const { amount, to, fast, onward, refundTo } = terms
    if (onward) {
      const route = routeIn(deployment.network, onward)
      const last = createApi(apiUrlsOf(route, api.urls), undefined, route)
      const [first, second] = await Promise.all([
        quoteOn(api, { ...terms, to: refundTo }, { signal, minBlock }),
        quoteOn(last, { direction: 'deposits', amount, to }, { signal }),
      ])
      return { ...first, fits: first.fits && second.fits, onward: second }
    }
    if (fast && !deployment.brindle.fills) {
      throw new RefusedError("The deployment's contracts do not have fast deposits.", { code: 'unsupported' })
    }
    const found = await quoteOn(api, terms, { signal, minBlock })
    return fast ? { ...found, fast: await quoteFills(api, terms, found, { signal }) } : found
  },
)
