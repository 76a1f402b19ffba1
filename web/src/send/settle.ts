// Finds out what became of a stored attempt. It asks by sender and reference, since the browser may never have heard of the
// transaction, and another may have taken its place.
import { type AsOf, answer, isOver, isTransferOf, refOf, type Schemas, type Transfer } from '@trestle/sdk'
import { api, type Site } from '../data.ts'
import { routes } from '../format.ts'
import { type Attempt, closePayment, isOwnBridge, isSameAddress, isSamePayment, loadAttempts, updatePayment } from './drafts.ts'

/** The seconds of blocks after an attempt's time, beyond which no reorg is expected to bring it in. */
const reorgMargin = 3600
/** The milliseconds by which this browser's clock may be ahead. */
const clockMargin = 24 * 3600_000

export type Outcome =
  | { kind: 'paid'; transfer: Transfer }
  /** The reference has paid another amount or recipient, so this attempt cannot be paid. */
  | { kind: 'overtaken'; transfer: Transfer }
  | { kind: 'unpaid' | 'lapsed'; asOf: AsOf }
  | { kind: 'unknown' }

/** Closes a payment once a current replica shows that its own transfer is final. */
export function closeIfFinal(attempt: Attempt, transfer: Transfer, behind: boolean): void {
  if (isTransferOf(transfer, attempt.sender, attempt.order) && isOver(transfer, behind, { final: true })) closePayment(attempt)
}

/** `filled` is the attempt's order if a filler has paid its recipient, even if a reorg has since dropped it. */
export type Found = { ours?: Transfer; other?: Transfer; filled?: Transfer; asOf: Schemas['AsOf']; prunedBefore?: string }

/** Returns the transfer that an attempt's reference has paid: as `ours` if that is the attempt's order, and else as `other`. */
export async function lookUpAttempt({ order, sender }: Pick<Attempt, 'order' | 'sender'>): Promise<Found> {
  const query = { sender, ref: refOf(order.reference), limit: 100 }
  const { transfers, as_of: asOf, pruned_before: prunedBefore } = await answer(api.GET('/v1/transfers', { params: { query } }))
  const sent = transfers.filter(({ id, kind, direction }) => id && kind !== 'refund' && direction === order.direction)
  const ours = sent.find((transfer) => isTransferOf(transfer, sender, order))
  const filled = transfers.find((transfer) => transfer.fill && isTransferOf(transfer, sender, order))
  return { ours, other: ours ? undefined : sent[0], filled, asOf, prunedBefore }
}

/** Looks an attempt up, and stores what that shows. */
export async function settle(site: Site, attempt: Attempt): Promise<Outcome> {
  const { order, bridge } = attempt
  const source = routes[order.direction].from
  if (!isOwnBridge(attempt)) return { kind: 'unknown' } // Its references are not this API's.
  const { ours, other, filled, asOf, prunedBefore } = await lookUpAttempt(attempt)
  if (asOf.behind) return { kind: 'unknown' }

  // Another tab, or this one's form, may have stored more while the answer was on its way.
  const attempts = loadAttempts().filter((each) => isSamePayment(each, attempt))
  if (ours) {
    const tx = ours.source.hash
    if (!attempts.some((each) => each.tx === tx)) updatePayment(attempt, { tx, isUnseen: true })
    closeIfFinal(attempt, ours, false)
    return { kind: 'paid', transfer: ours }
  }
  if (other) {
    if (isOver(other, false, { final: true })) closePayment(attempt)
    return { kind: 'overtaken', transfer: other }
  }
  if (filled) return { kind: 'paid', transfer: filled } // It stays open, since sending it again repays the filler.
  // The index may begin at the takeover, so it cannot show that version 1 did not pay.
  if (isSameAddress(bridge, site[source].version1_bridge ?? '')) return { kind: 'unknown' }
  // SECURITY: a payment that was made and then pruned must not be called unpaid.
  const mayBePruned =
    prunedBefore && [attempt, ...attempts].some(({ startedAt }) => startedAt - clockMargin < Date.parse(prunedBefore))
  if (mayBePruned) return { kind: 'unknown' }
  const time = Date.parse(asOf[`${source}_time`]) / 1000
  const hasLapsed = attempts.every(({ validBefore = Infinity }) => time > validBefore + reorgMargin)
  // A visitor who never saw the transaction is told anew when it comes back, as it may after a reorg.
  const lost = attempts.some(({ isUnseen }) => isUnseen) ? { tx: undefined, isUnseen: false } : {}
  updatePayment(attempt, { hasLapsed, ...lost })
  return { kind: hasLapsed ? 'lapsed' : 'unpaid', asOf }
}
