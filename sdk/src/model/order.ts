import { type Address, type Hash, isAddress } from 'viem'
import { type Amount, toUnits } from './amount.ts'
import { checkRecipient, type Deployment, type Direction } from './deployment.ts'
import { RefusedError } from './errors.ts'
import { isInWindow, type Numbered } from './numbered.ts'
import { type Reference, refOf, validateReference } from './reference.ts'

/** One payment across the bridge. It is plain JSON. */
export type Order = {
  direction: Direction
  to: Address
  amount: Amount
  /** Your name for the payment. It is the idempotency key for its sender and direction. The ledger sees only its hash. */
  reference?: string
  /** A numbered reference, in place of that text. */
  numbered?: Numbered
  /** The seconds after which an undelivered deposit is refunded: an hour by default, at least 15 minutes, and cut to 26 hours. */
  lifetime?: number
  /** Sends a deposit even if the queue ahead of it is expected to outlast its lifetime. */
  ignoreQueue?: boolean
  /**
   * Your word that the order was not sent before that time, such as when you first stored it, in ISO 8601. Without it, a bridge that has
   * been repaired may refuse the order as one that has arrived already. A retry must give the same time.
   */
  newSince?: string
}

type Named = { reference: string } | { numbered: Numbered }

const minLifetime = 15 * 60

/** An order to lock dollars on Ashgrove, and mint as much to an account on Brindle. */
export function deposit(order: Omit<Order, 'direction'> & Named): Order {
  return { ...order, direction: 'deposits' }
}

/** An order to burn backed tokens on Brindle, and release as many dollars to an account on Ashgrove. */
export function burn(order: Omit<Order, 'direction' | 'lifetime' | 'ignoreQueue'> & Named): Order {
  return { ...order, direction: 'payouts' }
}

/** Refuses an order that is invalid whatever the state of the ledgers. */
export function validate(deployment: Deployment, order: Order): void {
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

/** What a quote is for. */
export type Terms = Pick<Order, 'direction' | 'amount' | 'lifetime'> & { to?: Address }

export function validateTerms({ ashgrove, brindle }: Deployment, { direction, to, amount, lifetime }: Terms): void {
  if (direction !== 'deposits' && direction !== 'payouts') {
    throw new RefusedError(`"${direction}" is not a direction. Make orders with deposit() or burn().`)
  }
  if (to !== undefined && !isAddress(to)) {
    throw new RefusedError(`"${to}" is not an address, or its checksum is wrong.`)
  }
  if (to) checkRecipient(to, ashgrove, brindle)
  toUnits(amount) // It throws unless the amount is well formed.
  if (lifetime !== undefined && direction !== 'deposits') {
    throw new RefusedError('Only a deposit has a lifetime. A burn never expires.')
  }
  if (lifetime !== undefined && !(Number.isInteger(lifetime) && lifetime >= minLifetime && lifetime < 2 ** 32)) {
    throw new RefusedError(`A lifetime of ${lifetime} seconds is out of range. The least is ${minLifetime}.`)
  }
}

/** The order as the Vault takes it. */
export function asDeposit(order: Order): { recipient: Address; amount: bigint; lifetime: number; ref: Hash } {
  return { recipient: order.to, amount: toUnits(order.amount), lifetime: order.lifetime ?? 0, ref: refOfOrder(order) }
}

/** The order as the Minter takes it. */
export function asBurn(
  { ashgrove }: Deployment,
  order: Order,
): { amount: bigint; chainId: bigint; recipient: Address; ref: Hash } {
  return { amount: toUnits(order.amount), chainId: BigInt(ashgrove.chain_id), recipient: order.to, ref: refOfOrder(order) }
}

export function totalOf(orders: readonly Order[]): bigint {
  return orders.reduce((total, order) => total + toUnits(order.amount), 0n)
}
