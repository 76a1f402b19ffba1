// What the API says of a transfer before it is sent.
import { type Api, ApiError, answer, type Schemas, type Transfer } from '../api.ts'
import { type Amount, fromUnits, toUnits } from '../model/amount.ts'
import type { ReadOptions } from '../model/blocks.ts'
import { RefusedError } from '../model/errors.ts'
import { lifetimeOf, offerOf, splitOf, type Terms } from '../model/terms.ts'
import type { Abortable } from '../plumbing/poll.ts'
import { checkNoDeadEnd } from './recipients.ts'

/** What a fast deposit would cost, and how deposits like it have fared. */
export type FastQuote = {
  fee_bps: number
  /** A filler keeps the `fee`, and pays the recipient what is `received`. If nobody fills, the recipient gets both. */
  fee: Amount
  received: Amount
  /** How many of the last hour's lots, up to ten, had a similar size and no higher fee, and how many of those a filler paid. */
  lately_offered: number
  lately_filled: number
  /** The wait of those fills if most were filled, and otherwise the quote's own. */
  wait_s?: number
}

const [judgedLots, lateSeconds] = [10, 3600]
/** The factor within which a lot's sum is like a deposit's amount. A filler's gas and its risk both depend on that. */
const likeWithin = 4n

export async function quoteOn(
  api: Api,
  terms: Terms,
  { signal, minBlock }: Abortable & ReadOptions = {},
): Promise<Schemas['Quote']> {
  const { direction, amount, to, onward } = terms
  const asked = { direction, amount: fromUnits(toUnits(amount)), recipient: to, onward }
  const query = { ...asked, lifetime: lifetimeOf(terms), min_block: minBlock }
  const found = await answer(api.GET('/v1/quote', { params: { query }, signal })).catch((cause) => {
    throw cause instanceof ApiError && cause.status === 422 ? new RefusedError(cause.message, { cause }) : cause
  })
  if (to && found.recipient_refused) {
    checkNoDeadEnd(to, (await answer(api.GET('/v1/dead-ends', { params: { query: { addresses: to } }, signal }))).addresses)
  }
  return found
}

export const notConnected = 'The admin has not connected the two routes. Burn the tokens, and deposit the dollars.'

/** Says why a deposit with this quote would not be minted, or an onward burn not go on. */
export function objectionIn(quote: Schemas['Quote'], { ignoreQueue }: Pick<Terms, 'ignoreQueue'> = {}): string | undefined {
  if (quote.connected === false) return notConnected
  if (quote.paused || quote.closed) return `That route is ${quote.paused ? 'paused' : 'closed to deposits'}.`
  if (quote.recipient_refused) return 'That ledger refuses to credit the recipient.'
  return quote.would_expire && !ignoreQueue ? "That route's queue is so long that it would be refunded." : undefined
}

/** It judges by the route's last 100 deposits, so it trusts no filler's word. */
export async function quoteFills(api: Api, terms: Terms, quote: Schemas['Quote'], { signal }: Abortable): Promise<FastQuote> {
  const [{ feeBps }, units] = [offerOf(terms), toUnits(terms.amount)]
  const from = new Date(Date.parse(quote.as_of.ashgrove_time) - 1000 * lateSeconds).toISOString()
  const query = { direction: 'deposits', from, limit: 100 } as const
  const lots = new Map<string, { member: Transfer; sum: bigint }>()
  for (const member of (await answer(api.GET('/v1/transfers', { params: { query }, signal }))).transfers) {
    const { id, offer, amount = '0' } = member // One that a reorg has dropped has no ID, and no time to judge its fill by.
    if (!id || offer?.lane !== quote.lane || offer.fee_bps > feeBps) continue
    const known = lots.get(offer.lot)
    lots.set(offer.lot, { member: known?.member.fill ? known.member : member, sum: (known?.sum ?? 0n) + toUnits(amount) })
  }
  const judged = [...lots.values()]
    .filter(({ sum }) => sum <= likeWithin * units && units <= likeWithin * sum)
    .slice(0, judgedLots)
    .filter(({ member }) => member.fill || member.destination) // One that is under way may yet be filled.
  const waits = judged
    .flatMap(({ member: { fill, source } }) =>
      fill?.tx.time && source.time ? Date.parse(fill.tx.time) - Date.parse(source.time) : [],
    )
    .map((wait) => Math.max(0, wait / 1000))
    .sort((a, b) => a - b)
  const wait = 2 * waits.length > judged.length && quote.fits ? waits[Math.floor(waits.length / 2)] : quote.wait_s
  return { fee_bps: feeBps, ...splitOf(terms), lately_offered: judged.length, lately_filled: waits.length, wait_s: wait }
}
