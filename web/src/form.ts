// What is wrong with the form that sends. It does no I/O.
import { ApiError, type Direction, RefusedError, type Schemas } from '@trestle/sdk'
import { isAddress } from 'viem'
import type { Live } from './data.ts'
import { destinationName } from './format.ts'

export type Fields = { amount: string; to: string; reference: string }

function amountProblem(amount: string): string | undefined {
  if (!/^\d{1,12}(\.\d{1,6})?$/.test(amount)) return 'Enter an amount such as 12.50, with a point and no commas or spaces.'
  // Much of the world writes a thousand as 1.000.
  if (!/^[1-9]\d{0,2}\.\d{3}$/.test(amount)) return undefined
  const asFraction = amount.endsWith('0') ? amount.slice(0, -1) : `${amount}0`
  return `${amount} can be read in two ways. Enter ${amount.replace('.', '')} if the point marks thousands, or else ${asFraction}.`
}

/** The mistakes that show in the text alone. `amount` and `to` are trimmed. */
export function typingProblems({ amount, to, reference }: Fields): Partial<Fields> {
  return {
    amount: amountProblem(amount),
    to: to !== '' && !isAddress(to) ? 'That is not an address, or it has a typing mistake.' : undefined,
    reference: reference === '' ? 'A payment needs a reference.' : undefined,
  }
}

/** What a quote, or its refusal, says against the amount and the recipient that it was asked for. */
export function quoteProblems({ data, error }: Live<Schemas['Quote']>, direction: Direction): Partial<Fields> {
  // The API refuses an amount that is out of range, and the SDK a recipient that is one of the bridge's contracts.
  if (error instanceof RefusedError) return { [error.cause instanceof ApiError ? 'amount' : 'to']: error.message }
  return {
    amount: data?.would_expire ? 'The queue is so long that this deposit would be refunded. Try again later.' : undefined,
    to: data?.recipient_refused ? `${destinationName(direction)} will not pay this address.` : undefined,
  }
}
