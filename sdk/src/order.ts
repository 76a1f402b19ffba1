import { type Address, isAddress, isAddressEqual, zeroAddress } from 'viem'
import { type Amount, toUnits } from './amount.ts'
import type { Deployment, Direction } from './client.ts'
import { RefusedError } from './errors.ts'
import { refOf } from './reference.ts'

/** One payment across the bridge. It is plain JSON. */
export type Order = {
  direction: Direction
  to: Address
  amount: Amount
  /** Your name for the payment. It is the idempotency key for its sender and direction. The ledger sees only its hash. */
  reference: string
  /** The seconds after which an undelivered deposit is refunded: an hour by default, and at least 15 minutes. */
  lifetime?: number
  /** Sends a deposit even if the queue ahead of it is expected to outlast its lifetime. */
  ignoreQueue?: boolean
}

const minLifetime = 15 * 60

/** An order to lock dollars on Ashgrove, and mint as much to an account on Brindle. */
export function deposit(order: Omit<Order, 'direction'>): Order {
  return { ...order, direction: 'deposits' }
}

/** An order to burn backed tokens on Brindle, and release as many dollars to an account on Ashgrove. */
export function burn(order: Omit<Order, 'direction' | 'lifetime' | 'ignoreQueue'>): Order {
  return { ...order, direction: 'payouts' }
}

/** Refuses an order that is invalid whatever the state of the ledgers. */
export function validate(deployment: Deployment, order: Order): void {
  const { to, reference } = order
  validateTerms(deployment, { ...order, to: to ?? '' })
  if (typeof reference !== 'string' || reference === '') {
    throw new RefusedError('The order has no reference, which is what keeps it from being paid twice.')
  }
  // UTF-8 has no form for half a surrogate pair, so different references would share a hash, and change when stored.
  if (/\p{Surrogate}/u.test(reference)) {
    throw new RefusedError(`The reference ${JSON.stringify(reference)} is not valid Unicode. Was it cut within a character?`)
  }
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
  if (
    to &&
    [zeroAddress, ashgrove.bridge, ashgrove.token, brindle.bridge, brindle.token].some((end) => isAddressEqual(end, to))
  ) {
    throw new RefusedError(`${to} is the zero address or a contract of the bridge, so nobody could spend what it got.`)
  }
  toUnits(amount) // It throws unless the amount is well formed.
  if (lifetime !== undefined && direction !== 'deposits') {
    throw new RefusedError('Only a deposit has a lifetime. A burn never expires.')
  }
  if (lifetime !== undefined && !(Number.isInteger(lifetime) && lifetime >= minLifetime && lifetime < 2 ** 32)) {
    throw new RefusedError(`A lifetime of ${lifetime} seconds is out of range. The least is ${minLifetime}.`)
  }
}

/** The order as the Vault takes it. */
export function asDeposit({ to, amount, lifetime = 0, reference }: Order) {
  return { recipient: to, amount: toUnits(amount), lifetime, ref: refOf(reference) }
}

/** The order as the Minter takes it. */
export function asBurn({ ashgrove }: Deployment, { to, amount, reference }: Order) {
  return { amount: toUnits(amount), chainId: BigInt(ashgrove.chain_id), recipient: to, ref: refOf(reference) }
}

export function totalOf(orders: readonly Order[]): bigint {
  return orders.reduce((total, order) => total + toUnits(order.amount), 0n)
}
