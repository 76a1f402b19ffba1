import { formatUnits, parseUnits } from 'viem'
import { RefusedError } from './errors.ts'

/** Dollars as exact decimal text, such as `"12.50"`. A number could not hold them exactly, and JSON has no bigint. */
export type Amount = string

const decimals = 6

/** An amount in the tokens' base units. It refuses what it would have to round. */
export function toUnits(amount: Amount): bigint {
  if (typeof amount !== 'string' || !/^\d+(\.\d{1,6})?$/.test(amount)) {
    throw new RefusedError(`"${amount}" is not an amount. Write dollars as text with up to six places, such as "12.50".`)
  }
  return parseUnits(amount, decimals)
}

export function fromUnits(units: bigint | number): Amount {
  return formatUnits(BigInt(units), decimals)
}
