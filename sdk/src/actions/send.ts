import { addressOf } from '../account.ts'
import { toUnits } from '../amount.ts'
import { sourceOf, type Trestle } from '../client.ts'
import { checkChain, prefersAllowance } from '../ledger.ts'
import { approval, type SenderOptions, sendOnce } from '../once.ts'
import { type Order, validate } from '../order.ts'
import { PaymentLookup, type Sent } from '../paid.ts'
import { type Authorization, signForToken, unsigned } from './authorize.ts'
import { calldata } from './submit.ts'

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
 * EIP-3009. Otherwise `send` first approves a deposit's amount, if the Vault's allowance is less.
 */
export async function send(trestle: Trestle, { order, onAuthorized, ...sender }: SendParameters): Promise<Sent> {
  validate(trestle.deployment, order)
  const [source, from] = [sourceOf(trestle, order.direction), addressOf(sender.account)]
  const lookup = new PaymentLookup(source, from, [order])
  await checkChain(source)
  const isDeposit = order.direction === 'deposits'
  const spends = isDeposit && (await prefersAllowance(source, from)) ? toUnits(order.amount) : undefined
  let authorization: Authorization | undefined // It is kept between attempts, so that a wallet is not asked to sign again.
  return sendOnce(trestle, { ...sender, spends }, lookup, async (head) => {
    if (authorization?.batches !== lookup.history.batches) {
      const fresh = unsigned(lookup, head) // The owner is the caller, so it needs no signature.
      if (isDeposit && spends === undefined) fresh.tokenSignature = await signForToken(trestle, sender.account, fresh)
      onAuthorized?.({ validBefore: fresh.validBefore })
      authorization = fresh
    }
    const first = spends === undefined ? undefined : await approval(source, from, spends, head)
    return first ?? calldata(trestle.deployment, authorization)
  })
}
