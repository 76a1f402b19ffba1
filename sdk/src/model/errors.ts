import type { components } from '../generated/openapi.ts'
import type { ErrorCode } from './codes.ts'

/** The base of every error that the SDK raises. The message says what happened, where the money is, and what to do. */
export class TrestleError extends Error {
  override name = 'TrestleError'
  /** Branch on this and not on the message, whose wording may change. */
  readonly code: ErrorCode

  constructor(message: string, options: ErrorOptions & { code: ErrorCode }) {
    super(message, options)
    this.code = options.code
  }
}

/** This call sent nothing. An earlier call that ended with an {@link UnconfirmedError} may still be in the mempool. */
export class RefusedError extends TrestleError {
  override name = 'RefusedError'
  /** The block that shows the reason, if the reason is the ledger's state. */
  asOf?: Partial<components['schemas']['AsOf']>

  constructor(message: string, options?: ErrorOptions & { code?: ErrorCode }) {
    super(message, { code: 'invalid_request', ...options })
  }
}

/** The node's newest block is too old, or comes before a payment that the caller must see. This call sent nothing. */
export class CannotTellError extends TrestleError {
  override name = 'CannotTellError'

  constructor(message: string) {
    super(message, { code: 'cannot_tell' })
  }
}

/** Unlike a node that is behind, this does not pass. */
export class TooOldError extends CannotTellError {
  constructor(block: string) {
    super(
      `The answer rests on ${block}, which is too old to check through one URL. ` +
        'If that is one node and no load balancer, set oneNode. Otherwise list three transports.',
    )
  }
}

/** The payment may or may not go through. To find out safely, call again with the same order or batch. */
export class UnconfirmedError extends TrestleError {
  override name = 'UnconfirmedError'

  constructor(cause: unknown) {
    super(`The payment is not confirmed: ${describe(cause)} Try again with the same reference.`, {
      code: 'unconfirmed',
      cause,
    })
  }
}

/** A wallet's transaction is in a block, and failed there. A reorg could still run it again. */
export class RevertedError extends UnconfirmedError {
  override name = 'RevertedError'

  constructor(tx: string, block: string, cause?: string) {
    super(undefined)
    this.message = `Transaction ${tx} failed in ${block}${cause ? `, because ${cause}` : ''}. It moved no tokens. Try again with the same reference.`
  }
}

/** The end in service is not one that the deployment lists. Get the new deployment file from the bridge's operator. */
export class MovedError extends RefusedError {
  override name = 'MovedError'
  override readonly code: ErrorCode = 'moved'

  constructor(ledgerName: string, endpoint: string) {
    super(
      `The bridge on ${ledgerName} has moved to ${endpoint}, which the deployment does not list. Use the new deployment file, and the same reference.`,
    )
  }
}

/** The ledger shows the order unpaid, and its sender must sign it again, unless the node lags behind the sender's. */
export class StaleAuthorizationError extends RefusedError {
  override name = 'StaleAuthorizationError'
  override readonly code: ErrorCode = 'stale_authorization'

  constructor() {
    super('The bridge has moved or been repaired since the sender signed, or the node lags. Have it authorize the order again.')
  }
}

/** The order's reference is unused, but a deep reorg may have erased it after the payment arrived. */
export class MayHaveArrivedError extends RefusedError {
  override name = 'MayHaveArrivedError'
  override readonly code: ErrorCode = 'may_have_arrived'
  /** The `newSince` with which the order is sent. */
  readonly newSince: string

  constructor(reason: string, newSince: string) {
    super(`${reason} If the payment is new, give it the newSince ${newSince}.`)
    this.newSince = newSince
  }
}

/** Each further `submit` would cost the sponsor more gas. */
export class FailingAuthorizationError extends UnconfirmedError {
  override name = 'FailingAuthorizationError'
  override readonly code: ErrorCode = 'failing_authorization'

  constructor() {
    super(undefined)
    this.message =
      "The authorization passes a simulation and keeps failing in blocks, at the sponsor's cost, so do not submit it again."
  }
}

export const aborted = (cause: unknown): TrestleError =>
  new TrestleError('Stopped waiting, which stops no transfer.', { code: 'aborted', cause })

/** Gives a code to a failure of a node, a wallet or a callback, which becomes the `cause`. */
export function withCode(error: unknown): TrestleError {
  return error instanceof TrestleError ? error : new TrestleError(describe(error), { code: 'interrupted', cause: error })
}

/** Wraps a function of the SDK, so that it rejects with nothing but a {@link TrestleError}. */
export function action<Args extends unknown[], Result>(
  run: (...args: Args) => Promise<Result>,
): (...args: Args) => Promise<Result> {
  return (...args) => run(...args).catch((error) => Promise.reject(withCode(error)))
}

/** Describes any error in one line, with the node's or the wallet's own words, and without the request that viem appends. */
export function describe(error: unknown): string {
  const { shortMessage, details, message } = Object(error)
  const lines = [shortMessage ?? message ?? error, shortMessage && details].filter(Boolean).map((text) => {
    const [line = ''] = String(text).split('\n')
    return /[.!?]$/.test(line) ? line : `${line}.`
  })
  return [...new Set(lines)].join(' ')
}
