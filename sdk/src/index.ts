// Sends money across the Trestle bridge exactly once, and follows the transfer until it ends. docs/sdk.md is the manual.

export type { ContractAccount, Signer } from './account.ts'
export { authorize } from './actions/authorize.ts'
export { type Balance, balance } from './actions/balance.ts'
export { maxBatch, sendBatch } from './actions/batch.ts'
export { cancel, maxCancel } from './actions/cancel.ts'
export { lookUp, nextInWindow, type States } from './actions/look-up.ts'
export { pay } from './actions/pay.ts'
export { quote } from './actions/quote.ts'
export { send } from './actions/send.ts'
export { submit } from './actions/submit.ts'
export { type Outcome, submitBatch } from './actions/submit-batch.ts'
export { type Found, getTransfers, isOver, isTransferOf, type Paid, wait } from './actions/wait.ts'
export { type Amount, fromUnits, shareOf, toUnits } from './amount.ts'
export { type Api, ApiError, answer, createApi, type Schemas, type Transfer } from './api.ts'
export type { Authorization } from './authorization.ts'
export { type AsOf, type MinBlock, maxBlock, type Seen } from './blocks.ts'
export { type Config, createTrestle, type Deployment, type Direction, endsOf, type Trestle } from './client.ts'
export {
  CannotTellError,
  describe,
  FailingAuthorizationError,
  MovedError,
  RefusedError,
  StaleAuthorizationError,
  TrestleError,
  UnconfirmedError,
} from './errors.ts'
export {
  Gateway,
  type GatewayConfig,
  GatewayError,
  type GatewaySchemas,
  gatewayOrder,
  NoAnswerError,
  type Payment,
  type PaymentRequest,
} from './gateway.ts'
export { type Numbered, newSeries } from './numbered.ts'
export { burn, deposit, type Order } from './order.ts'
export type { Sent } from './paid.ts'
export { cleanReference, type Reference, referenceProblem, refOf } from './reference.ts'
export { CancelledError, ConflictError, ExpiredError, ReferenceUsedError, type Used } from './used.ts'
export type { ReferenceState } from './uses.ts'
