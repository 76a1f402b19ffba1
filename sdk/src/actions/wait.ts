import type { Address, Hash } from 'viem'
import { ApiError, answer, type Schemas, type Transfer } from '../api.ts'
import { onRoute, type Trestle } from '../client.ts'
import { type Amount, toUnits } from '../model/amount.ts'
import { type ReadOptions, remember } from '../model/blocks.ts'
import { aborted, action, describe, RefusedError, TrestleError, UnconfirmedError } from '../model/errors.ts'
import { parseId } from '../model/id.ts'
import { type Order, refOfOrder } from '../model/order.ts'
import { type Abortable, nextTick } from '../plumbing/poll.ts'

/** How long a transaction may take to reach the API's node, before a wait for it ends. */
export const notFoundGrace = 30_000
/** How long a transaction may stay out of the blocks. The time is for a ledger that makes no empty ones. */
const lostAfter = { blocks: 10, milliseconds: 180_000 }

export type WaitOptions<Seen> = Abortable &
  ReadOptions & {
    /** Also waits for finality on the destination chain. Set this before acting on the result. */
    final?: boolean
    /** Ends the wait for a fast deposit as soon as a filler has paid its recipient, or with `final` once that payment is final. */
    spendable?: boolean
    /** Called whenever something has changed. */
    onProgress?: (seen: Seen) => void
    /** Called with each transient error, such as an unreachable API. The wait continues. */
    onTrouble?: (error: unknown) => void
  }

/** The orders that a sender has paid. Anybody can put a signed order in one transaction with transfers of their own. */
export type Paid = { from: Address; orders: readonly Order[] }

/** A transfer, and the blocks that it is true of. The pages of a large batch may be of different blocks. */
export type Found = Transfer & { asOf: Schemas['AsOf'] }

/**
 * Returns a transaction's transfers in order, and whether the API replica that answered is behind. If there is a `prunedBefore`, those
 * that ended before that time may be missing.
 */
export const getTransfers = action(
  async ({ api }: Pick<Trestle, 'api'>, { tx, signal, minBlock }: Abortable & ReadOptions & { tx: Hash }) => {
    const transfers: Found[] = []
    let behind = false
    let prunedBefore: string | undefined
    let cursor: string | undefined
    for (;;) {
      const params = { path: { hash: tx }, query: { limit: 100, cursor, min_block: minBlock } }
      const page = await answer(api.GET('/v1/transactions/{hash}', { params, signal }))
      transfers.push(...page.transfers.map((transfer) => ({ ...transfer, asOf: page.as_of })))
      behind ||= page.as_of.behind
      prunedBefore ??= page.pruned_before
      cursor = page.next
      if (!cursor) return { transfers, behind, asOf: page.as_of, ...(prunedBefore && { prunedBefore }) }
    }
  },
)

/**
 * Waits until a transaction's transfers have ended: those of the orders in `of`, in that order, or else all. Check their stages,
 * since a transfer may be refunded. If the transaction fails, or stays out of the blocks, it throws an {@link UnconfirmedError}:
 * another transaction may carry the same orders, and sending them again finds out. Without `of`, a transaction that ran and is no
 * transfer throws an {@link ApiError} that has `ran`.
 */
export const wait = action(
  async (trestle: Trestle, { tx, of, ...options }: WaitOptions<Found[]> & { tx: Hash; of?: Paid }): Promise<Found[]> => {
    const show = onChange(options.onProgress)
    let outSince: { block: number; time: number } | undefined
    for (let foundAt = Date.now(); ; await pause(trestle, options)) {
      try {
        const { transfers: all, behind, asOf, prunedBefore } = await getTransfers(trestle, { ...options, tx })
        foundAt = Date.now()
        await checkOwnRoute(trestle, tx, all, options)
        const ours = of?.orders.map((order) => {
          const ref = refOfOrder(order)
          return all.find((transfer) => transfer.ref === ref && isTransferOf(transfer, of.from, order))
        })
        const transfers = ours?.every((transfer) => transfer !== undefined) ? ours : all
        show(transfers)
        const [first] = transfers
        if (prunedBefore && transfers === all && (ours || all.every((each) => isOver(each, behind, options)))) {
          throw pruned(tx, prunedBefore)
        }
        if (!first || behind) continue
        if (transfers.some(({ stage }) => stage === 'unknown')) {
          throw new TrestleError(`Transaction ${tx} went through version 1, and the API does not show how it ended.`, {
            code: 'not_indexed',
          })
        }
        if (first.paid_by) throw new UnconfirmedError(`transaction ${tx} has not paid its reference, and ${first.paid_by} has.`)
        if (first.stage === 'failed') throw new UnconfirmedError(`transaction ${tx} failed, but another may carry its orders.`)
        if (first.stage === 'pending' || first.stage === 'reorged') {
          const block = asOf[first.source.ledger]
          outSince ??= { block, time: foundAt }
          if (block - outSince.block < lostAfter.blocks && foundAt - outSince.time < lostAfter.milliseconds) continue
          throw new UnconfirmedError(`transaction ${tx} has sent no transfer up to block ${block}, and may never send one.`)
        }
        outSince = undefined
        if (ours?.includes(undefined)) throw new UnconfirmedError(`transaction ${tx} does not carry these orders.`)
        if (transfers.every((each) => isOver(each, behind, options))) return transfers.map((each) => end(trestle, each))
      } catch (error) {
        if (error instanceof ApiError && error.status === 404 && (error.ran?.final || Date.now() - foundAt >= notFoundGrace)) {
          throw error.ran && !of ? error : new UnconfirmedError(error)
        }
        rideOut(error, options)
      }
    }
  },
)

/** SECURITY: the API's root finds a hash on any route, and a client of one deployment does not know its own route's name. */
async function checkOwnRoute({ api, routes }: Trestle, tx: Hash, [first]: Transfer[], { signal }: Abortable): Promise<void> {
  const route = parseId(first?.id ?? '')?.route // The first route's IDs name none.
  if (!route || routes.size > 1 || route === (await answer(api.GET('/v1/deployment', { signal }))).route) return
  throw new UnconfirmedError(`transaction ${tx} is on the route ${route}, and has sent nothing on this bridge.`)
}

export const pruned = (tx: Hash, before: string): TrestleError =>
  new TrestleError(`The API may have pruned those transfers of transaction ${tx} that ended before ${before}.`, {
    code: 'not_indexed',
  })

/** Reports a failure of `getTransfers` that may pass, and throws any other. */
export function rideOut(error: unknown, { onTrouble }: Pick<WaitOptions<never>, 'onTrouble'>): void {
  if (!(error instanceof ApiError)) throw error
  if (error.status === 410 && error.prunedBefore) throw new TrestleError(error.message, { code: 'not_indexed', cause: error })
  // Any other 410 says that a reorg came between two pages.
  if (!(error.isTransient || error.status === 410 || error.status === 404)) throw error
  tell(onTrouble, error)
}

/** Calls a caller's function. What that throws must not pass for an error of the payment, whatever its class. */
export function tell<Value>(listener: ((value: Value) => void) | undefined, value: Value): void {
  try {
    listener?.(value)
  } catch (cause) {
    throw new TrestleError(describe(cause), { code: 'interrupted', cause })
  }
}

/**
 * Whether a transfer is a sender's order. Its sender and reference do not show that alone: the same transaction may deliver a
 * transfer of the other direction, or queue a refund, that has both.
 */
export function isTransferOf(transfer: Transfer, from: Address, order: Order): boolean {
  const { direction, to, amount, onward } = order
  return (
    (onward ? transfer.to === onward.toLowerCase() : !transfer.onward) &&
    transfer.direction === direction &&
    transfer.kind !== 'refund' &&
    transfer.sender?.toLowerCase() === from.toLowerCase() &&
    transfer.ref === refOfOrder(order) &&
    transfer.recipient?.toLowerCase() === to.toLowerCase() &&
    toUnits(transfer.amount ?? '0') === toUnits(amount)
  )
}

/**
 * A replica that is behind may be on a branch that a reorg has replaced. And until a transfer is confirmed, its number may go to
 * an equal one, whose delivery is not its own.
 */
export function isOver(
  transfer: Transfer,
  behind: boolean,
  { final, spendable }: Pick<WaitOptions<never>, 'final' | 'spendable'>,
): boolean {
  if (spendable && !behind && transfer.fill && (transfer.fill.final || !final)) return true
  const { have = 0, need = 0 } = transfer.source.confirmations ?? {}
  return !behind && have >= need && (transfer.final || (!final && transfer.reason === undefined))
}

/** The client's later reads show where the money has arrived. */
export function end(trestle: Trestle, transfer: Found): Found {
  rememberEnd(trestle, transfer)
  return transfer
}

function rememberEnd({ seen, routes }: Trestle, { refund, destination, fill, onward }: Transfer): void {
  for (const tx of [(refund ?? { destination }).destination, fill?.tx, onward?.returned]) {
    if (tx?.block) remember(seen, `${tx.ledger}:${tx.block}`)
  }
  const last = routes.get(onward?.deposit?.route ?? '')
  if (last && onward?.deposit) rememberEnd(last, onward.deposit)
}

/** What a transfer's recipient has been paid, and in which transaction. A filler's payment stands whatever the stage. */
export function creditOf({
  stage,
  amount,
  paid_out,
  destination,
  fill,
  onward,
}: Transfer): { amount: Amount; tx: Schemas['Tx'] } | undefined {
  if (fill) return { amount: fill.received, tx: fill.tx }
  if (stage === 'arrived') return onward?.deposit && creditOf(onward.deposit)
  const isPaid = (stage === 'minted' || stage === 'released') && amount !== undefined && destination !== undefined
  return isPaid ? { amount: paid_out ?? amount, tx: destination } : undefined
}

/** Returns the transfer with an ID, such as `cedar/deposits/0/17`. One that names no route is the first route's. */
export const getTransfer = action(
  async (trestle: Trestle, { id, signal, minBlock }: Abortable & ReadOptions & { id: string }): Promise<Found> => {
    const parts = parseId(id)
    if (!parts) throw new RefusedError(`"${id}" is not a transfer's ID, such as deposits/0/17.`)
    const { route, ...path } = parts
    const params = { path, query: { min_block: minBlock } }
    const found = await answer(onRoute(trestle, route).api.GET('/v1/transfers/{direction}/{lane}/{number}', { params, signal }))
    return { ...found.transfer, asOf: found.as_of }
  },
)

export const pause = action(async ({ pollingInterval }: Trestle, { signal }: Abortable): Promise<void> => {
  await nextTick(pollingInterval, signal)
  if (signal?.aborted) throw aborted(signal.reason)
})

/** Passes on only the values that differ from the one before in more than their blocks. */
export function onChange<Value>(listener?: (value: Value) => void): (value: Value) => void {
  let last: string | undefined
  return (value) => {
    const text = JSON.stringify(value, (key, field) => (key === 'asOf' ? undefined : field))
    if (text !== last) tell(listener, value)
    last = text
  }
}
