import type { Address, Hash } from 'viem'
import { toUnits } from '../amount.ts'
import { ApiError, answer, type Transfer, unseen } from '../api.ts'
import type { Trestle } from '../client.ts'
import { TrestleError, UnconfirmedError } from '../errors.ts'
import type { Order } from '../order.ts'
import { refOf } from '../reference.ts'
import { sleep } from '../sleep.ts'
import type { Abortable } from '../transact.ts'

/** How long a transaction may take to reach the API's node, before "not found" is believed. */
const notFoundGrace = 30_000
/** How long a transaction may stay out of the blocks. The time is for a ledger that makes no empty ones. */
const lostAfter = { blocks: 10, milliseconds: 180_000 }

export type WaitOptions<Seen> = Abortable & {
  /** Also waits for finality on the destination chain. Set this before acting on the result. */
  final?: boolean
  /** Called whenever something has changed. */
  onProgress?: (seen: Seen) => void
  /** Called with each transient error, such as an unreachable API. The wait continues. */
  onTrouble?: (error: unknown) => void
}

/** The orders that a sender has paid. Anybody can put a signed order in one transaction with transfers of their own. */
export type Paid = { from: Address; orders: readonly Order[] }

/** Returns a transaction's transfers in order, and whether the API replica that answered is behind. */
export async function getTransfers({ api }: Pick<Trestle, 'api'>, { tx, signal }: Abortable & { tx: Hash }) {
  const transfers: Transfer[] = []
  let behind = false
  let cursor: string | undefined
  for (;;) {
    const params = { path: { hash: tx }, query: { limit: 100, cursor } }
    const page = await answer(api.GET('/v1/transactions/{hash}', { params, signal }))
    transfers.push(...page.transfers)
    behind ||= page.as_of.behind
    cursor = page.next
    if (!cursor) return { transfers, behind, asOf: page.as_of }
  }
}

/**
 * Waits until a transaction's transfers have ended: those of the orders in `of`, in that order, or else all. Check their stages,
 * since a transfer may be refunded. If the transaction fails, or stays out of the blocks, it throws an {@link UnconfirmedError}:
 * another transaction may carry the same orders, and sending them again finds out.
 */
export async function wait(
  trestle: Trestle,
  { tx, of, ...options }: WaitOptions<Transfer[]> & { tx: Hash; of?: Paid },
): Promise<Transfer[]> {
  const show = onChange(options.onProgress)
  let outSince: { block: number; time: number } | undefined
  let unseenSince: number | undefined
  for (let foundAt = Date.now(); ; await pause(trestle, options)) {
    try {
      const { transfers: all, behind, asOf } = await getTransfers(trestle, { tx, signal: options.signal })
      foundAt = Date.now()
      unseenSince = undefined
      const ours = of?.orders.map((order) => all.find((transfer) => isTransferOf(transfer, of.from, order)))
      const transfers = ours?.every((transfer) => transfer !== undefined) ? ours : all
      show(transfers)
      const [first] = transfers
      if (!first || behind) continue
      if (first.stage === 'failed') throw new UnconfirmedError(`transaction ${tx} failed, but another may carry its orders.`)
      if (first.stage === 'pending' || first.stage === 'reorged') {
        const block = asOf[first.source.ledger]
        outSince ??= { block, time: foundAt }
        if (block - outSince.block < lostAfter.blocks && foundAt - outSince.time < lostAfter.milliseconds) continue
        throw new UnconfirmedError(`transaction ${tx} is in no block, and may not get into one.`)
      }
      outSince = undefined
      if (ours?.includes(undefined)) throw new UnconfirmedError(`transaction ${tx} does not carry these orders.`)
      if (transfers.every((transfer) => isOver(transfer, behind, options))) return transfers
    } catch (error) {
      const isEarly = Date.now() - foundAt < notFoundGrace
      if (!(error instanceof ApiError)) throw error
      if (error.status === 404 && !isEarly) throw new UnconfirmedError(`transaction ${tx} is not found, or sent no transfer.`)
      // An API denies nothing without a new block of each ledger, which one that makes no empty blocks may never have.
      if (error.message.startsWith(unseen)) {
        unseenSince ??= Date.now()
        if (Date.now() - unseenSince >= lostAfter.milliseconds)
          throw new UnconfirmedError(`transaction ${tx} has not been found, and the API cannot tell whether it exists.`)
      }
      const isCursorVoid = error.status === 410 // A reorg came between two pages.
      if (!(error.isTransient || isCursorVoid || error.status === 404)) throw error
      options.onTrouble?.(error)
    }
  }
}

/**
 * Whether a transfer is a sender's order. Its sender and reference do not show that alone: the same transaction may deliver a
 * transfer of the other direction, or queue a refund, that has both.
 */
export function isTransferOf(transfer: Transfer, from: Address, { direction, to, amount, reference }: Order): boolean {
  return (
    transfer.direction === direction &&
    transfer.kind !== 'refund' &&
    transfer.sender?.toLowerCase() === from.toLowerCase() &&
    transfer.ref === refOf(reference) &&
    transfer.recipient?.toLowerCase() === to.toLowerCase() &&
    toUnits(transfer.amount ?? '0') === toUnits(amount)
  )
}

/**
 * A replica that is behind may be on a branch that a reorg has replaced. And until a transfer is confirmed, its number may go to
 * an equal one, whose delivery is not its own.
 */
export function isOver(transfer: Transfer, behind: boolean, { final }: { final?: boolean }): boolean {
  const { have = 0, need = 0 } = transfer.source.confirmations ?? {}
  return !behind && have >= need && (transfer.final || (!final && transfer.reason === undefined))
}

export async function pause({ pollingInterval }: Trestle, { signal }: Abortable): Promise<void> {
  await sleep(pollingInterval, signal)
  if (signal?.aborted) throw new TrestleError('Stopped waiting, which does not stop the transfer.', { cause: signal.reason })
}

/** Passes on only the values that differ from the one before. */
export function onChange<Value>(listener?: (value: Value) => void): (value: Value) => void {
  let last: string | undefined
  return (value) => {
    const text = JSON.stringify(value)
    if (text !== last) listener?.(value)
    last = text
  }
}
