// The order that the form's texts stand for, with its quote and its problems.
import { type Amount, type Direction, type Quote, quote, type Schemas, shareOf } from '@trestle/sdk'
import { type Address, isAddress } from 'viem'
import { api, type Live, type Site, useLive } from '../data.ts'
import { readAmount } from './amount.ts'
import { type Attempt, areAlike, loadAttempts } from './drafts.ts'
import { type Charge, chargeOf } from './fee.ts'
import { balanceProblem, type Fields, quoteProblems, typingProblems } from './problems.ts'
import type { Sponsorship } from './sponsor.ts'
import type { Way } from './texts.ts'

export type Reading = {
  /** It is complete only while there is an account and no mistake. */
  order: Attempt['order']
  terms: Live<Quote>
  ratio?: Schemas['Ratio']
  arrives?: Amount
  /** It is not in the order, since a retry may go without the sponsor. */
  charge: Charge
  /** These may be texts that are only half typed. */
  mistakes: Partial<Fields>
  /** These are about texts that are whole, so they are shown at once. */
  objections: Partial<Fields>
}

export function useOrder(
  site: Site,
  direction: Direction,
  fields: Fields & Way,
  account?: Address,
  held?: Amount,
  sponsor?: Sponsorship,
): Reading {
  const { amount } = readAmount(fields.amount)
  const { fast, onward } = fields
  const order = {
    direction,
    fast,
    onward,
    amount: amount ?? '',
    to: (fields.to.trim() || account) as Address,
    reference: fields.reference,
  }
  const asked = { direction, fast, onward, amount: amount ?? '1', to: isAddress(order.to) ? order.to : undefined }
  const terms = useLive(() => quote({ api, deployment: site }, asked), {
    key: JSON.stringify(asked),
    everyMs: 5000,
    delayMs: 200,
  })
  const [ratio, quoted] = [direction === 'payouts' ? terms.data?.ratio : undefined, quoteProblems(terms, order)]

  // An earlier attempt may be what has spent the balance, and sending it again is how the visitor finds that out.
  const isRetry = (): boolean =>
    loadAttempts().some((each) => each.order.reference === order.reference && areAlike(each.order, order))
  const charge = sponsor && amount ? chargeOf(sponsor.rate, sponsor.feeTo, amount) : {}
  const shortage = balanceProblem(amount, held, charge.fee)
  const objections = { ...quoted, amount: amount && (shortage && !isRetry() ? shortage : quoted.amount) }
  return {
    order,
    terms,
    ratio,
    charge,
    arrives: amount && terms.data && (terms.data.fast?.received ?? shareOf(amount, ratio)),
    mistakes: typingProblems(fields),
    objections,
  }
}
