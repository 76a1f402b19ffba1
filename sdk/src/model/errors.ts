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

/** The end in service is not one that the deployment lists. Get the new deployment file from the bridge's operator. */
export class MovedError extends RefusedError {
  override name = 'MovedError'

  constructor(ledgerName: string, endpoint: string) {
    super(
      `The bridge on ${ledgerName} has moved to ${endpoint}, which the deployment does not list. Use the new deployment file, and the same reference.`,
    )
  }
}

/** The order is unpaid, and its sender must sign it again, unless the node lags behind the sender's. */
export class StaleAuthorizationError extends RefusedError {
  override name = 'StaleAuthorizationError'

  constructor() {
    super(
      'The bridge has moved since the sender signed, or the node lacks a move from before. Have it authorize the order again.',
    )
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
