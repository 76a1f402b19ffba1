/** Every error that the SDK raises itself. Its message says what happened, where the money is, and what to do. */
export class TrestleError extends Error {
  override name = 'TrestleError'
}

/** This call sent nothing. An earlier one that ended with an {@link UnconfirmedError} may still go through. */
export class RefusedError extends TrestleError {
  override name = 'RefusedError'
}

/** The payment may or may not go through. Calling again with the same order or batch is safe, and finds out. */
export class UnconfirmedError extends TrestleError {
  override name = 'UnconfirmedError'

  constructor(cause: unknown) {
    super(`The payment is not confirmed: ${describe(cause)} Try again with the same reference, which cannot pay twice.`, {
      cause,
    })
  }
}

/** A batch's nonce is used, and the node's logs do not show the batch. A node that lacks logs would say the same. */
export class NonceTakenError extends TrestleError {
  override name = 'NonceTakenError'
}

/** One sentence about any error, without the request and the links that viem appends. */
export function describe(error: unknown): string {
  const { shortMessage, message } = Object(error)
  const [line = ''] = String(shortMessage ?? message ?? error).split('\n')
  return line.endsWith('.') ? line : `${line}.`
}
