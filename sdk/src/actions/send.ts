import { parseAccount } from 'viem/utils'
import { sourceOf, type Trestle } from '../client.ts'
import { RefusedError } from '../errors.ts'
import { checkChain, isPaid } from '../ledger.ts'
import { type Order, validate } from '../order.ts'
import type { Abortable, Signer } from '../transact.ts'
import { authorize } from './authorize.ts'
import { findPayment, type Sent, submit } from './submit.ts'

export type SendParameters = Abortable & {
  account: Signer
  order: Order
  /** Told when the order has been signed, and its transaction is about to be. A browser wallet asks about each. */
  onAuthorized?: () => void
}

/**
 * Returns once the order is in a block. It is always safe to call again with the same order: if that has been paid,
 * it returns the transaction that paid it. The account pays for gas, and needs to approve nothing.
 */
export async function send(trestle: Trestle, { account, order, signal, onAuthorized }: SendParameters): Promise<Sent> {
  validate(trestle.deployment, order)
  const [source, from] = [sourceOf(trestle, order.direction), parseAccount(account).address]
  await checkChain(source)
  if (!(await isPaid(source, from, order.reference))) {
    try {
      const authorization = await authorize(trestle, { account, order })
      onAuthorized?.()
      return await submit(trestle, { account, authorization, signal })
    } catch (error) {
      // An earlier attempt may have landed meanwhile, and emptied the account. That is no refusal.
      if (!(error instanceof RefusedError && (await isPaid(source, from, order.reference)))) throw error
    }
  }
  return { tx: await findPayment(source, from, order), repeat: true }
}
