import { type Address, type Hash, isAddress } from 'viem'
import { toUnits } from './amount.ts'
import { checkRecipient } from './deployment.ts'
import { RefusedError } from './errors.ts'
import type { RouteIn } from './network.ts'
import { isInWindow, type Numbered } from './numbered.ts'
import { type Reference, refOf, validateReference } from './reference.ts'
import { lifetimeOf, payeesOf, type Terms, validateExtras } from './terms.ts'

/** One payment across the bridge. It is plain JSON. */
export type Order = Terms & {
  to: Address
  /**
   * Your name for the payment. It is the idempotency key for its sender and direction. The ledger sees only its hash. On any route but
   * the first, it begins with the route's name and a colon.
   */
  reference?: string
  /** A numbered reference, in place of that text. */
  numbered?: Numbered
  /**
   * Your word that the order was not sent before that time, such as when you first stored it, in ISO 8601. Without it, a bridge that has
   * been repaired may refuse the order as one that has arrived already. A number that paid earlier is then a conflict, and
   * no repeat. A retry must give the same time.
   */
  newSince?: string
}

type Named = { reference: string } | { numbered: Numbered }

const minLifetime = 15 * 60

/** An order to lock dollars on Ashgrove, and mint as much to an account on Brindle. */
export function deposit(order: Omit<Order, 'direction' | 'onward' | 'refundTo' | 'submitter'> & Named): Order {
  return { ...order, direction: 'deposits' }
}

/** An order to burn backed tokens on Brindle, and release as many dollars to an account on Ashgrove, or to send them `onward`. */
export function burn(order: Omit<Order, 'direction' | 'lifetime' | 'fast' | 'fillFeeBps'> & Named): Order {
  return { ...order, direction: 'payouts' }
}

/** Refuses an order that is invalid whatever the state of the ledgers. */
export function validate(deployment: RouteIn, order: Order): void {
  const { to, reference, numbered, newSince } = order
  validateTerms(deployment, { ...order, to: to ?? '' })
  if (reference && numbered) throw new RefusedError('The order has both `reference` and `numbered`. Give it one.')
  if (typeof (reference ?? '') !== 'string' || typeof numbered === 'string') {
    throw new RefusedError("An order's `reference` is a text, and its `numbered` is { series, number }.")
  }
  if (newSince !== undefined && !(/^\d{4}-\d\d-\d\d(T.+(Z|[+-]\d\d:\d\d))?$/.test(newSince) && Date.parse(newSince) >= 0)) {
    throw new RefusedError(`The newSince "${newSince}" is not a date, or a time with its zone such as 2027-01-09T20:00:00Z.`)
  }
  validateReference(referenceOf(order))
}

export const referenceOf = ({ reference, numbered }: Order): Reference => numbered ?? reference ?? ''
export const refOfOrder = (order: Order): Hash => refOf(referenceOf(order))

/** An order's number, if it is a burn in its sender's window. */
export function windowNumberOf(order: Order): number | undefined {
  return order.direction === 'payouts' && isInWindow(refOfOrder(order)) ? order.numbered?.number : undefined
}

export function validateTerms(route: RouteIn, terms: Terms): void {
  const { direction, amount, lifetime } = terms
  if (direction !== 'deposits' && direction !== 'payouts') {
    throw new RefusedError(`"${direction}" is not a direction. Make orders with deposit() or burn().`)
  }
  for (const payee of payeesOf(terms)) {
    if (!isAddress(payee)) throw new RefusedError(`"${payee}" is not an address, or its checksum is wrong.`)
    checkRecipient(payee, ...route.network.routes.flatMap(({ ashgrove, brindle }) => [ashgrove, brindle]))
  }
  toUnits(amount) // It throws unless the amount is well formed.
  if (lifetime !== undefined && direction !== 'deposits') {
    throw new RefusedError('Only a deposit has a lifetime. A burn never expires.')
  }
  if (lifetime !== undefined && !(Number.isInteger(lifetime) && lifetime >= minLifetime && lifetime < 2 ** 32)) {
    throw new RefusedError(`A lifetime of ${lifetime} seconds is out of range. The least is ${minLifetime}.`)
  }
  validateExtras(route, terms)
}

/** The order as the Vault takes it. */
export function asDeposit(order: Order): { recipient: Address; amount: bigint; lifetime: number; ref: Hash } {
  return { recipient: order.to, amount: toUnits(order.amount), lifetime: lifetimeOf(order) ?? 0, ref: refOfOrder(order) }
}

/** What some orders take from their sender. */
export function totalOf(orders: readonly Order[]): bigint {
  return orders.reduce((total, order) => total + toUnits(order.amount) + toUnits(order.fee ?? '0'), 0n)
}
