// When the error of the form's last attempt has stopped being true. It does no I/O but to read the stored attempts.
import { type ErrorCode, RefusedError, type Schemas, UnconfirmedError } from '@trestle/sdk'
import { ledgers } from '../format.ts'
import { type Attempt, loadAttempts } from './drafts.ts'
import { NotSponsoredError } from './sponsor.ts'

/** The refusals whose cause the form goes on watching, through its quote and the account's funds. */
const watched: ErrorCode[] = [
  'paused',
  'would_expire',
  'recipient_blocked',
  'sender_blocked',
  'insufficient_balance',
  'api_unavailable',
]

export const mayBePaid = (error: unknown): boolean => error instanceof UnconfirmedError || error instanceof NotSponsoredError

/** Whether the payment that an error left in doubt has been found. */
export const isAnswered = (error: unknown, attempt?: Attempt): boolean =>
  mayBePaid(error) && loadAttempts().some(({ id, tx }) => id === attempt?.id && tx)

/** Whether a refusal is lifted by a new quote against which the form has nothing. A replica that lags lifts none. */
export function isLifted(error: unknown, { as_of }: Schemas['Quote']): boolean {
  if (!(error instanceof RefusedError && watched.includes(error.code))) return false
  return ledgers.every((ledger) => as_of[ledger] >= (error.asOf?.[ledger] ?? 0))
}
