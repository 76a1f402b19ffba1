import type { AsOf } from './blocks.ts'

/** The base of every error that the SDK raises. The message says what happened, where the money is, and what to do. */
export class TrestleError extends Error {
  override name = 'TrestleError'
}

/** This call sent nothing. An earlier call that ended with an {@link UnconfirmedError} may still be in the mempool. */
export class RefusedError extends TrestleError {
  override name = 'RefusedError'
  /** The block that shows the reason, if the reason is the ledger's state. */
  asOf?: AsOf
}

/** The node's newest block is too old, or comes before a payment that the caller must see. This call sent nothing. */
export class CannotTellError extends TrestleError {
  override name = 'CannotTellError'
}

/** The payment may or may not go through. To find out safely, call again with the same order or batch. */
export class UnconfirmedError extends TrestleError {
  override name = 'UnconfirmedError'

  constructor(cause: unknown) {
    super(`The payment is not confirmed: ${describe(cause)} Try again with the same reference.`, {
      cause,
    })
  }
}

/** The order is unpaid, and its sender must sign it again, unless the node lags behind the sender's. */
export class StaleAuthorizationError extends RefusedError {
  override name = 'StaleAuthorizationError'

  constructor() {
    super('The sender has sent a batch since it signed, or the node lacks one from before. Have it authorize the order again.')
  }
}

/** Each further `submit` would cost the sponsor more gas. */
export class FailingAuthorizationError extends UnconfirmedError {
  override name = 'FailingAuthorizationError'

  constructor() {
    super(undefined)
    this.message =
      "The authorization passes a simulation and keeps failing in blocks, at the sponsor's cost, so do not submit it again."
  }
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
