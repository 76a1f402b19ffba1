import type { Hash } from 'viem'
import { ApiError, answer, type Transfer } from '../api.ts'
import type { Trestle } from '../client.ts'
import { TrestleError } from '../errors.ts'
import { sleep } from '../sleep.ts'
import type { Abortable } from '../transact.ts'

/** How long a transaction may take to reach the API's node, before "not found" is believed. */
const notFoundGrace = 30_000

export type WaitOptions<Seen> = Abortable & {
  /** Also waits for finality on the destination chain. Set this before acting on the result. */
  final?: boolean
  /** Called whenever something has changed. */
  onProgress?: (seen: Seen) => void
  /** Called with each transient error, such as an unreachable API. The wait continues. */
  onTrouble?: (error: unknown) => void
}

/** Returns a transaction's transfers in order, and whether the API replica that answered is behind. */
export async function getTransfers({ api }: Trestle, { tx, signal }: Abortable & { tx: Hash }) {
  const transfers: Transfer[] = []
  let behind = false
  let cursor: string | undefined
  do {
    const params = { path: { hash: tx }, query: { limit: 100, cursor } }
    const page = await answer(api.GET('/v1/transactions/{hash}', { params, signal }))
    transfers.push(...page.transfers)
    behind ||= page.as_of.behind
    cursor = page.next
  } while (cursor)
  return { transfers, behind }
}

/**
 * Waits until all of a transaction's transfers have ended. Check their stages, since a transfer may be refunded or fail. A
 * transaction that a reorg dropped stays `reorged` until the signal aborts. Use `pay` to resend it.
 */
export async function wait(trestle: Trestle, { tx, ...options }: WaitOptions<Transfer[]> & { tx: Hash }): Promise<Transfer[]> {
  const show = onChange(options.onProgress)
  for (let foundAt = Date.now(); ; await pause(trestle, options)) {
    try {
      const { transfers, behind } = await getTransfers(trestle, { tx, signal: options.signal })
      foundAt = Date.now()
      show(transfers)
      if (transfers.length > 0 && transfers.every((transfer) => isOver(transfer, behind, options))) return transfers
    } catch (error) {
      const isEarly = Date.now() - foundAt < notFoundGrace
      if (!(error instanceof ApiError && (error.isTransient || (error.status === 404 && isEarly)))) throw error
      options.onTrouble?.(error)
    }
  }
}

/** A replica that is behind may report a delivery that a reorg has since undone. */
export function isOver(transfer: Transfer, behind: boolean, { final }: { final?: boolean }): boolean {
  return transfer.final || (!final && !behind && transfer.reason === undefined)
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
