// What calls cost in gas under a ledger's rules, and how much one transaction holds there.
import type { Head } from '../reading/head.ts'
import { slotGas } from './parts.ts'

/** The execution gas of some part of a call under each fork, and the new storage slots for which Amsterdam charges besides. */
export type Work = { osaka: number; amsterdam: number; slots: number }

export type Rules = Pick<Head, 'isAmsterdam' | 'gasLimit'>

/** The most gas that a transaction may have (EIP-7825). Under Amsterdam it may have more, to pay for new state. */
export const maxTxGas = 2n ** 24n

export function gasOf({ isAmsterdam }: Pick<Rules, 'isAmsterdam'>, ...works: Work[]): bigint {
  return BigInt(works.reduce((gas, { osaka, amsterdam, slots }) => gas + (isAmsterdam ? amsterdam + slots * slotGas : osaka), 0))
}

/** The most gas that still fits the blocks after a head, whose limit can sink a little with each. */
export const inBlock = ({ gasLimit }: Rules): bigint => gasLimit - gasLimit / 128n

/** How many of some works share a transaction, besides a fixed part. One of over half a block would wait for an empty block. */
export function countOf(rules: Rules, each: Work[], fixed: Work): number {
  const room = Math.min((Number(maxTxGas) * 15) / 16, Number(rules.gasLimit) / 2) - Number(gasOf(rules, fixed))
  return Math.max(Math.floor(room / Number(gasOf(rules, ...each))), 1)
}
