// What an order may ask for beyond a plain transfer. The values are those of the Go engine, in sending/terms.go.
import { type Address, isAddress } from 'viem'
import { type Amount, fromUnits, toUnits } from './amount.ts'
import type { Direction } from './deployment.ts'
import { RefusedError } from './errors.ts'
import { type RouteIn, routeIn } from './network.ts'
import { maxLifetime } from './queue.ts'

/** All of an order but its reference. It is what a quote is for. */
export type Terms = {
  direction: Direction
  to?: Address
  amount: Amount
  /** The seconds after which an undelivered deposit is refunded: an hour by default, at least 15 minutes, and cut to 26 hours. */
  lifetime?: number
  /** Sends a deposit even if the queue ahead of it is expected to outlast its lifetime. */
  ignoreQueue?: boolean
  /** Offers a deposit to fillers, who pay the recipient at once for a fee. If none does, the whole amount arrives at the usual time. */
  fast?: boolean
  /** That fee, in ten-thousandths of the amount: 5 by default, and at most 100. */
  fillFeeBps?: number
  /** Names another route. A burn then goes on through the home ledger, and pays `to` on that route's destination. */
  onward?: string
  /** Who gets the dollars on the home ledger if it cannot go on. The default is the sender, unless that is a contract. */
  refundTo?: Address
  /** It goes to `feeTo`, on top of the amount, if the transfer is made. Only a signed order has one. */
  fee?: Amount
  feeTo?: Address
  /** The only account that can submit a signed burn. */
  submitter?: Address
}

/** The fee that a fast deposit offers, in ten-thousandths of its amount. */
export const defaultFillFeeBps = 5
/** The contracts allow five times as much, which only a mistake would offer. */
export const maxFillFeeBps = 100
/** This time never comes, so a deposit that is sent again after a reorg is the same lot, and repays whoever has filled it. */
const fillBy = 2 ** 32 - 1
const maxUnits = 2n ** 40n - 1n

export function offerOf({ fast, fillFeeBps }: Terms): { feeBps: number; fillBy: number } {
  return fast ? { feeBps: fillFeeBps || defaultFillFeeBps, fillBy } : { feeBps: 0, fillBy: 0 }
}

/** What a filler would keep of an order, and what its recipient would then get. */
export function splitOf(terms: Terms): { fee: Amount; received: Amount } {
  const units = toUnits(terms.amount)
  const fee = (units * BigInt(offerOf(terms).feeBps)) / 10_000n
  return { fee: fromUnits(fee), received: fromUnits(units - fee) }
}

/** Fillers pass over a deposit that could expire before it repays them. */
export const lifetimeOf = ({ fast, lifetime }: Terms): number | undefined => (fast ? maxLifetime : lifetime)

/** The chain ID of an onward transfer's last ledger. */
export const lastChainOf = ({ network }: RouteIn, { onward }: Terms): number | undefined =>
  onward ? routeIn(network, onward).brindle.chain_id : undefined

/** Whether an order needs DepositOrder or BurnOrder, which the ends of release 0.3.0 and before do not take. */
export const isFull = ({ fast, onward, feeTo, submitter }: Terms): boolean => Boolean(fast || onward || feeTo || submitter)

/** The accounts that an order may pay. */
export const payeesOf = ({ to, refundTo, feeTo }: Terms): Address[] => [to, refundTo, feeTo].filter((each) => each !== undefined)

export function validateExtras(route: RouteIn, terms: Terms): void {
  const { direction, fast, fillFeeBps, lifetime, onward, refundTo, fee, feeTo, submitter } = terms
  const isDeposit = direction === 'deposits'
  const isBps = Number.isInteger(fillFeeBps) && Number(fillFeeBps) >= 1 && Number(fillFeeBps) <= maxFillFeeBps
  const problems: [isWrong: unknown, problem: string][] = [
    [fast !== undefined && typeof fast !== 'boolean', "An order's `fast` is true or false."],
    [fast && !isDeposit, 'Only a deposit can be fast.'],
    [fillFeeBps && !fast, "Only a fast deposit has a filler's fee."],
    [fillFeeBps !== undefined && !isBps, `A filler's fee is a whole number of ten-thousandths, from 1 up to ${maxFillFeeBps}.`],
    [fast && lifetime && lifetime < maxLifetime, 'A fast deposit has a lifetime of 26 hours. Leave the lifetime out.'],
    [onward && isDeposit, "Only a burn goes on to another ledger. Send a deposit on that ledger's own route."],
    [refundTo && !onward, 'Only an onward transfer has a refund address.'],
    [submitter && isDeposit, 'Only a burn can name its submitter.'],
    [submitter !== undefined && !isAddress(submitter), `The submitter "${submitter}" is not an address.`],
    [toUnits(fee ?? '0') > 0n && !feeTo, 'The order has a fee, and names nobody to collect it.'],
    [toUnits(fee ?? '0') > maxUnits, `The fee is over ${fromUnits(maxUnits)}.`],
  ]
  const [, problem] = problems.find(([isWrong]) => isWrong) ?? []
  if (problem) throw new RefusedError(problem)
  if (onward && routeIn(route.network, onward).name === route.name) {
    throw new RefusedError(`The tokens are on ${route.name} already, so they cannot go on to it.`)
  }
}

/** Refuses an order that its sender cannot send by itself. */
export function validateOwn({ feeTo, submitter }: Terms): void {
  if (feeTo || submitter) throw new RefusedError('Only a signed order has a fee or a submitter. Use authorize().')
}
