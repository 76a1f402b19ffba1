// Sends money across the Trestle bridge exactly once, and follows the transfer until it ends. docs/sdk.md is the manual.

export { authorize } from './actions/authorize.ts'
export { type Balance, balance } from './actions/balance.ts'
export { maxBatch, sendBatch } from './actions/batch.ts'
export { cancel, maxCancel } from './actions/cancel.ts'
export { lookUp, nextInWindow, type States } from './actions/look-up.ts'
export { pay } from './actions/pay.ts'
export { type Quote, quote } from './actions/quote.ts'
export { send } from './actions/send.ts'
export { submit } from './actions/submit.ts'
export { type Outcome, submitBatch } from './actions/submit-batch.ts'
export { creditOf, type Found, getTransfer, getTransfers, isOver, isTransferOf, type Paid, wait } from './actions/wait.ts'
export {
  type Api,
  ApiError,
  answer,
  createApi,
  exportUrl,
  getStatement,
  listTransfers,
  type Schemas,
  type Statement,
  type Transfer,
  type TransferFilter,
} from './api.ts'
export { type Config, createTrestle, onRoute, type Trestle } from './client.ts'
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
export { type Amount, fromUnits, shareOf, toUnits } from './model/amount.ts'
export { type AsOf, type MinBlock, maxBlock, type Seen } from './model/blocks.ts'
export { type ErrorCode, errorCodes } from './model/codes.ts'
export { type Deployment, type Direction, endsOf } from './model/deployment.ts'
export {
  CannotTellError,
  describe,
  FailingAuthorizationError,
  MayHaveArrivedError,
  MovedError,
  RefusedError,
  RevertedError,
  StaleAuthorizationError,
  TrestleError,
  UnconfirmedError,
} from './model/errors.ts'
export { type Id, parseId } from './model/id.ts'
export { apiUrlsOf, type Network, type Route, type RouteIn } from './model/network.ts'
export { type Numbered, newSeries } from './model/numbered.ts'
export { burn, deposit, type Order } from './model/order.ts'
export { cleanReference, type Reference, referenceProblem, refOf } from './model/reference.ts'
export { textOn } from './model/route.ts'
export { defaultFillFeeBps, maxFillFeeBps } from './model/terms.ts'
export { CancelledError, ConflictError, ExpiredError, ReferenceUsedError, type Used } from './model/used.ts'
export type { Authorization } from './paying/authorization.ts'
export type { Sent } from './paying/paid.ts'
export { type FastQuote, objectionIn } from './paying/quotes.ts'
export type { ReferenceState } from './reading/uses.ts'
export type { ContractAccount, Signer } from './transactions/account.ts'
