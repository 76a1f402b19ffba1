/** The base of every error that the SDK raises. The message says what happened, where the money is, and what to do. */
export class TrestleError extends Error {
  override name = 'TrestleError'
}

/** This call sent nothing. An earlier call that ended with an {@link UnconfirmedError} may still be in the mempool. */
export class RefusedError extends TrestleError {
  override name = 'RefusedError'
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

/** The order is unpaid, and its sender must sign it again. */
export class StaleAuthorizationError extends RefusedError {
  override name = 'StaleAuthorizationError'

  constructor() {
    super('The sender has sent a batch since it signed, so it must authorize the order again.')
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

/** Describes any error in one sentence, without the request and the links that viem appends. */
export function describe(error: unknown): string {
  const { shortMessage, message } = Object(error)
  const [line = ''] = String(shortMessage ?? message ?? error).split('\n')
  return line.endsWith('.') ? line : `${line}.`
}
