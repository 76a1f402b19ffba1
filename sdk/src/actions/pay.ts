import { type Hash, TransactionReceiptNotFoundError } from 'viem'
import { getTransactionReceipt } from 'viem/actions'
import { parseAccount } from 'viem/utils'
import type { Transfer } from '../api.ts'
import { type Ledger, sourceOf, type Trestle } from '../client.ts'
import { RefusedError, UnconfirmedError } from '../errors.ts'
import { type Order, refOf } from '../order.ts'
import type { Signer } from '../transact.ts'
import { send } from './send.ts'
import { getTransfers, isOver, onChange, pause, type WaitOptions } from './wait.ts'

export type PayParameters = WaitOptions<Transfer> & { account: Signer; order: Order }

/**
 * Sends an order and waits for its end, sending it again if a reorg undoes it. It is always safe to call again with the
 * same order. The ledger alone decides whether to send; the API only tells how far the transfer has come.
 */
export async function pay(trestle: Trestle, { account, order, ...options }: PayParameters): Promise<Transfer> {
  const { signal } = options
  const source = sourceOf(trestle, order.direction)
  const [sender, ref] = [parseAccount(account).address.toLowerCase(), refOf(order.reference)]
  const show = onChange(options.onProgress)

  let { tx } = await send(trestle, { account, order, signal })
  for (; ; await pause(trestle, options)) {
    try {
      if (!(await stands(source, tx))) ({ tx } = await send(trestle, { account, order, signal }))
      const { transfers, behind } = await getTransfers(trestle, { tx, signal })
      const ours = transfers.find((transfer) => transfer.id && transfer.sender === sender && transfer.ref === ref)
      if (ours) show(ours)
      if (ours && isOver(ours, behind, options)) return ours
    } catch (error) {
      if (error instanceof RefusedError) throw new UnconfirmedError(error) // What the reorg took may yet come back.
      if (error instanceof UnconfirmedError) throw error
      options.onTrouble?.(error)
    }
  }
}

/** One that a reorg has put back in the pool counts as lost, since it may sit behind a dropped nonce for ever. */
function stands({ node }: Ledger, hash: Hash): Promise<boolean> {
  return getTransactionReceipt(node, { hash }).then(
    ({ status }) => status === 'success',
    (error) => (error instanceof TransactionReceiptNotFoundError ? false : Promise.reject(error)),
  )
}
