import { type Address, type Hash, TransactionReceiptNotFoundError } from 'viem'
import { getTransactionReceipt } from 'viem/actions'
import { ApiError, checkReplicas } from '../api.ts'
import { type Ledger, sourceOf, type Trestle } from '../client.ts'
import { describe, RefusedError, TooOldError, TrestleError, UnconfirmedError } from '../model/errors.ts'
import { type Order, referenceOf, refOfOrder } from '../model/order.ts'
import { ReferenceUsedError } from '../model/used.ts'
import { queuedBy } from '../reading/search.ts'
import { addressOf, type Signer } from '../transactions/account.ts'
import { sending } from './abortable.ts'
import { send } from './send.ts'
import {
  end,
  type Found,
  getTransfers,
  isOver,
  isTransferOf,
  notFoundGrace,
  onChange,
  pause,
  pruned,
  rideOut,
  tell,
  type WaitOptions,
} from './wait.ts'

export type PayParameters = WaitOptions<Found> & { account: Signer; order: Order }

/**
 * Sends an order and waits for the transfer to end, resending it if a reorg drops it. It is idempotent. Only the ledger's state
 * decides whether to send, and the API is used only to follow progress.
 */
export const pay = sending(async (trestle: Trestle, { account, order, ...options }: PayParameters): Promise<Found> => {
  const { signal, minBlock } = options
  const source = sourceOf(trestle, order.direction)
  const from = addressOf(account)
  const show = onChange(options.onProgress)
  checkReplicas(trestle.api)

  let sent = await send(trestle, { account, order, signal, minBlock })
  let deniedSince: number | undefined
  for (; ; await pause(trestle, options)) {
    let tooOld: TooOldError | undefined // The state shows the reference as used, so there is nothing to send.
    try {
      if (!sent.otherBridge && !(await stands(source, sent.tx, from, order))) {
        const before = sent
        sent = await send(trestle, { account, order, signal, minBlock })
        if (sent.minBlock !== before.minBlock) deniedSince = undefined
      }
    } catch (error) {
      if (error instanceof RefusedError) throw new UnconfirmedError(error) // The reorged transaction may still return.
      if (error instanceof UnconfirmedError) throw error
      if (!(error instanceof TooOldError)) {
        if (!signal?.aborted) tell(options.onTrouble, error)
        continue
      }
      tooOld = error
    }
    try {
      const { transfers, behind, prunedBefore } = await getTransfers(trestle, { tx: sent.tx, signal, minBlock })
      deniedSince = undefined
      const ours = transfers.find((transfer) => transfer.id && isTransferOf(transfer, from, order))
      if (sent.otherBridge && !behind && (!ours || ours.stage === 'unknown')) break
      // A transfer without an ID is out of the replica's blocks, and not pruned.
      if (!ours && prunedBefore && transfers.every(({ id }) => id)) throw pruned(sent.tx, prunedBefore)
      if (!ours && tooOld && !behind) throw new UnconfirmedError(tooOld)
      if (ours) show(ours)
      if (ours && isOver(ours, behind, options)) return end(trestle, ours)
    } catch (error) {
      if (sent.otherBridge && error instanceof ApiError && !error.isTransient) break
      deniedSince = error instanceof ApiError && error.status === 404 ? (deniedSince ?? Date.now()) : undefined
      if (deniedSince !== undefined && Date.now() - deniedSince >= notFoundGrace) {
        const message = `Transaction ${sent.tx} has paid the order, and the API does not show it. ${describe(error)}`
        throw new TrestleError(message, { code: 'not_indexed', cause: error })
      }
      rideOut(error, options)
    }
  }
  throw new ReferenceUsedError(
    `The reference has been paid in transaction ${sent.tx}, through the bridge at ${sent.otherBridge}. The API does not show how that ended.`,
    [{ reference: referenceOf(order), state: 'paid', tx: sent.tx, to: order.to, amount: order.amount }],
  )
})

/**
 * Whether a transaction still carries the order. One that a reorg has returned to the mempool counts as lost, since a nonce gap
 * may block it for ever. One that went through a contract may return, and succeed, without the order.
 */
function stands(ledger: Ledger, hash: Hash, from: Address, order: Order): Promise<boolean> {
  const wanted = refOfOrder(order)
  return getTransactionReceipt(ledger.node, { hash }).then(
    ({ logs }) => queuedBy(ledger, from, logs).some(({ ref }) => ref === wanted),
    (error) => (error instanceof TransactionReceiptNotFoundError ? false : Promise.reject(error)),
  )
}
