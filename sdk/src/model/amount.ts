import { formatUnits, parseUnits } from 'viem'
import { RefusedError } from './errors.ts'

/** Dollars as exact decimal text, such as `"12.50"`. A number could not hold them exactly, and JSON has no bigint. */
export type Amount = string

const decimals = 6

/** Converts dollars to the token's base units. It refuses an amount that would need rounding. */
export function toUnits(amount: Amount): bigint {
  if (typeof amount !== 'string' || !/^\d+(\.\d{1,6})?$/.test(amount)) {
    throw new RefusedError(`"${amount}" is not an amount. Write dollars as text with up to six places, such as "12.50".`)
  }
  return parseUnits(amount, decimals)
}

/** What the Escrow sends for a payout, at the `ratio` of a wind-down if there is one. It rounds down, as the Escrow does. */
export function shareOf(amount: Amount, ratio?: { assets: Amount; claims: Amount }): Amount {
  return ratio ? fromUnits((toUnits(amount) * toUnits(ratio.assets)) / toUnits(ratio.claims)) : amount
}

export function fromUnits(units: bigint | number): Amount {
  return formatUnits(BigInt(units), decimals)
}
