// Sends money across the Trestle bridge exactly once, and follows the transfer until it ends. docs/sdk.md is the manual.

export type { ContractAccount, Signer } from './account.ts'
export { type Authorization, authorize } from './actions/authorize.ts'
export { type Balance, balance } from './actions/balance.ts'
export { maxBatch, sendBatch } from './actions/batch.ts'
export { pay } from './actions/pay.ts'
export { quote } from './actions/quote.ts'
export { send } from './actions/send.ts'
export { submit } from './actions/submit.ts'
export { type Found, getTransfers, isOver, isTransferOf, type Paid, wait } from './actions/wait.ts'
export { type Amount, fromUnits, toUnits } from './amount.ts'
export { type Api, ApiError, answer, createApi, type Schemas, type Transfer } from './api.ts'
export { type AsOf, type MinBlock, maxBlock, type Seen } from './blocks.ts'
export { type Config, createTrestle, type Deployment, type Direction, type Trestle } from './client.ts'
export {
  CannotTellError,
  describe,
  FailingAuthorizationError,
  RefusedError,
  StaleAuthorizationError,
  TrestleError,
  UnconfirmedError,
} from './errors.ts'
export { burn, deposit, type Order } from './order.ts'
export type { Sent } from './paid.ts'
export { cleanReference, referenceProblem, refOf } from './reference.ts'
