import { sourceOf, type Trestle } from '../client.ts'
import { type Order, validate } from '../model/order.ts'
import { validateOwn } from '../model/terms.ts'
import { type Authorization, callOf } from '../paying/authorization.ts'
import { type SenderOptions, sendOnce } from '../paying/once.ts'
import { PaymentLookup, type Sent } from '../paying/paid.ts'
import { checkChain } from '../reading/ledger.ts'
import { addressOf } from '../transactions/account.ts'
import { sending } from './abortable.ts'
import { signForToken, unsigned } from './authorize.ts'

export type SendParameters = SenderOptions & {
  order: Order
  /**
   * Called before the account is asked for a transaction, and after any signature. A browser wallet prompts for each. No block from
   * `validBefore` on, in seconds since 1970, can carry that transaction.
   */
  onAuthorized?: (authorization: { validBefore: number }) => void
}

/**
 * Sends an order and returns once it is in a block. It is idempotent: if the order has been paid, in any way, it returns the
 * transaction that paid it. The account pays for gas. An ordinary account needs no ERC-20 approval if the dollar has
 * EIP-3009. Otherwise `send` first approves a deposit's amount, if the Vault's allowance is less. It does the same for the
 * mint before a burn of an issuer's token.
 */
export const send = sending(async (trestle: Trestle, { order, onAuthorized, ...sender }: SendParameters): Promise<Sent> => {
  validate(trestle.deployment, order)
  validateOwn(order)
  const [source, from] = [sourceOf(trestle, order.direction), addressOf(sender.account)]
  const lookup = new PaymentLookup(source, from, [order])
  await checkChain(source)
  let authorization: Authorization | undefined // It is kept between attempts, so that a wallet is not asked to sign again.
  return sendOnce(trestle, sender, lookup, async ({ head, endpoint, byAllowance }) => {
    if (authorization?.bridge !== endpoint) {
      const fresh = unsigned(lookup, endpoint, head) // The owner is the caller, so it needs no signature.
      if (order.direction === 'deposits' && !byAllowance) {
        fresh.tokenSignature = await signForToken(trestle, sender.account, fresh, head)
      }
      onAuthorized?.({ validBefore: fresh.validBefore })
      authorization = fresh
    }
    return callOf(trestle.deployment, authorization)
  })
})
