// The errors that name used references.
import type { Address, Hash } from 'viem'
import type { Amount } from './amount.ts'
import type { ErrorCode } from './codes.ts'
import { RefusedError } from './errors.ts'
import type { Reference } from './reference.ts'

/** A reference that can pay nothing more, and the payment that it has made, if any. `route` is set if another route made that. */
export type Used =
  | { reference: Reference; state: 'paid'; tx: Hash; to: Address; amount: Amount; route?: string }
  | { reference: Reference; state: 'cancelled' | 'expired' }

/** Some of the references are used, so this call sent nothing. Unless it is a subclass, each of them has paid its order. */
export class ReferenceUsedError extends RefusedError {
  override name = 'ReferenceUsedError'
  override readonly code: ErrorCode = 'reference_used'
  /** Every reference of the call that is used, in the order of the call. */
  readonly used: readonly Used[]

  constructor(message: string, used: readonly Used[]) {
    super(message)
    this.used = used
  }
}

/** A reference has paid another recipient or amount, in a final block. */
export class ConflictError extends ReferenceUsedError {
  override name = 'ConflictError'
  override readonly code: ErrorCode = 'reference_conflict'
}

/** A reference was cancelled in a final block, so it will never be paid. */
export class CancelledError extends ReferenceUsedError {
  override name = 'CancelledError'
  override readonly code: ErrorCode = 'reference_cancelled'
}

/** A number is behind its sender's window. It may or may not have been paid, and never will be now. */
export class ExpiredError extends ReferenceUsedError {
  override name = 'ExpiredError'
  override readonly code: ErrorCode = 'reference_expired'
}
