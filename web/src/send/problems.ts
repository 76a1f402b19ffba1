// What is wrong with the form that sends. It does no I/O.
import { type Amount, ApiError, type Order, objectionIn, type Quote, RefusedError, type Schemas, toUnits } from '@trestle/sdk'
import { addressProblem } from '../address.ts'
import type { Live } from '../data.ts'
import { dollars, lastNameOf } from '../format.ts'
import { readAmount } from './amount.ts'

export type Fields = { amount: string; to: string; reference: string }

/** The mistakes that show in the text alone. */
export function typingProblems({ amount, to, reference }: Fields): Partial<Fields> {
  return {
    amount: readAmount(amount).problem,
    to: to.trim() === '' ? undefined : addressProblem(to.trim()),
    reference: reference === '' ? 'A payment needs a reference.' : undefined,
  }
}

function roomProblem(quote: Schemas['Quote']): string | undefined {
  if (quote.would_expire) return 'The queue is so long that this deposit would be refunded. Try again later.'
  // A quote names every cause of not fitting, except an issuer's token that is stopped or has no room.
  const isExplained = quote.fits || quote.cap_wait_s > 0 || quote.paused || quote.closed || quote.recipient_refused
  return isExplained ? undefined : "The token's issuer does not let the bridge carry this amount now. Try again later."
}

/** What a quote, or its refusal, says against the amount and the recipient that it was asked for. */
export function quoteProblems({ data, error }: Live<Quote>, order: Pick<Order, 'direction' | 'onward'>): Partial<Fields> {
  // The API refuses an amount that is out of range, and the SDK a recipient that is one of the bridge's contracts.
  if (error instanceof RefusedError) return { [error.cause instanceof ApiError ? 'amount' : 'to']: error.message }
  const stop = data?.onward && objectionIn({ ...data.onward, recipient_refused: false, connected: data.connected })
  return {
    amount: stop
      ? `It could not go on to ${lastNameOf(order)}. ${stop}`
      : data && roomProblem(data.onward?.fits === false ? data.onward : data),
    to: (data?.onward ?? data)?.recipient_refused ? `${lastNameOf(order)} will not pay this address.` : undefined,
  }
}

export function balanceProblem(amount?: Amount, held?: Amount, fee?: Amount): string | undefined {
  if (!amount || !held || toUnits(amount) + toUnits(fee ?? '0') <= toUnits(held)) return undefined
  return `${fee ? `With the fee of ${dollars(fee)}, that` : 'That'} is more than your balance of ${dollars(held)}.`
}
