// What a gateway charges in the token for sending an order. The arithmetic is that of client/payments/fees.go.
import { type Amount, fromUnits, type GatewaySchemas, toUnits } from '@trestle/sdk'
import type { Address } from 'viem'

export type FeeRate = GatewaySchemas['FeeRate']
/** The part of an order that pays a sponsor. It is empty if the sponsor asks for nothing. */
export type Charge = { fee?: Amount; feeTo?: Address }

export const free: FeeRate = { fixed: '0', share_bps: 0 }
const whole = 10_000n

const feeUnits = (rate: FeeRate, units: bigint): bigint => toUnits(rate.fixed) + (units * BigInt(rate.share_bps)) / whole

export const isFree = (rate: FeeRate): boolean => feeUnits(rate, whole) === 0n

export function chargeOf(rate: FeeRate, feeTo: Address, amount: Amount): Charge {
  const fee = feeUnits(rate, toUnits(amount))
  return fee === 0n ? {} : { fee: fromUnits(fee), feeTo }
}

export const withFee = (amount: Amount, fee: Amount = '0'): Amount => fromUnits(toUnits(amount) + toUnits(fee))

/** The largest amount that a balance covers together with its fee. */
export function spendableOf(rate: FeeRate, held: Amount): Amount {
  const left = toUnits(held) - toUnits(rate.fixed)
  return fromUnits(left <= 0n ? 0n : ((left + 1n) * whole - 1n) / (whole + BigInt(rate.share_bps)))
}
