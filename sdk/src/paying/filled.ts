// SECURITY: a reorg that drops a filled deposit frees its reference. The fill is all that is left of it, under an ID that depends on
// its fee, so every fee that a client can offer is tried. The order is not changed to fit, since a stranger can fill any lot.
import {
  type Address,
  type ContractFunctionParameters,
  encodeAbiParameters,
  type Hash,
  hexToBytes,
  isAddressEqual,
  keccak256,
  parseAbiParameters,
  slice,
} from 'viem'
import type { Schemas } from '../api.ts'
import { fillsAbi } from '../generated/abi.ts'
import { toUnits } from '../model/amount.ts'
import { RefusedError } from '../model/errors.ts'
import { refPlus } from '../model/numbered.ts'
import { type Order, refOfOrder } from '../model/order.ts'
import { paymentSize } from '../model/payment.ts'
import { maxFillFeeBps, offerOf } from '../model/terms.ts'
import { checkCurrent, type Head, refuseWith } from '../reading/head.ts'
import type { Status } from '../reading/ledger.ts'
import { inGroups } from '../reading/multicall.ts'
import { type Group, groupsOf } from './groups.ts'
import type { Subject } from './paid.ts'

const lotSize = 96
const lotsPerRead = 1000
const lotFields = parseAbiParameters('address, bytes32, uint16, uint40, bytes32')

type Lot = { ref: Hash; payments: Hash; refs: Hash[] }

/** Some reads of the destination, and what to make of their results. */
type FillSearch = { reads: ContractFunctionParameters[]; admit(results: readonly unknown[], head: Head): void }

/** Refuses deposits whose recipients a filler has paid already, unless they make the lot that will repay that filler. */
export function fillSearchOf({ source, from, orders }: Subject, status: Status): FillSearch | undefined {
  const [[first], address] = [orders, source.route.brindle.fills]
  if (first.direction !== 'deposits' || !address) return undefined
  const [own, lots] = [offerOf(first).feeBps, groupsOf(status, orders).flatMap(lotsOf)]
  const fees = Array.from({ length: maxFillFeeBps + 1 }, (_, i) => (own + i) % (maxFillFeeBps + 1)).filter(Boolean) // Its own is first.
  const idsByFee = lots.map((lot) => idsOf(from, lot, offerOf({ ...first, fast: true }).fillBy))
  const ids = fees.flatMap((feeBps) => idsByFee.map((idAt) => idAt(feeBps)))
  const parts = inGroups(ids, lotsPerRead)
  return {
    reads: parts.map((part) => ({ address, abi: fillsAbi, functionName: 'firstFilled', args: [part] })),
    admit(results, head) {
      const hit = parts.findIndex((part, i) => Number(results[i]) < part.length)
      const feeBps = hit < 0 ? own : fees[Math.floor((hit * lotsPerRead + Number(results[hit])) / lots.length)]
      if (feeBps !== undefined && feeBps !== own) refuseWith(head, alreadyFilled(feeBps))
      checkCurrent(head, 'Whether a filler has already paid the recipient')
    },
  }
}

/** Does the same for a client that has no transport for the destination, from the API's list of its sender's dropped fills. */
export function admitListedFills(orders: readonly Order[], filled: readonly Schemas['DroppedFill'][]): void {
  if (filled.length === 0) return
  for (const order of orders) {
    const [ref, units] = [refOfOrder(order), toUnits(order.amount)]
    const [fee, ...others] = filled
      .filter((fill) => fill.ref === ref && isAddressEqual(fill.recipient, order.to) && toUnits(fill.amount) === units)
      .map((fill) => fill.fee_bps)
    if (fee !== undefined && ![fee, ...others].includes(offerOf(order).feeBps)) throw alreadyFilled(fee)
  }
}

function alreadyFilled(feeBps: number): RefusedError {
  return new RefusedError(
    'A filler has already paid the recipient under this reference, for a fast deposit that was then dropped. ' +
      `To repay that filler and pay nobody twice, send it again with fast and a fillFeeBps of ${feeBps}.`,
    { code: 'already_filled' },
  )
}

/** Cuts a group as the Vault does. */
function lotsOf({ firstRef, texts, payments }: Group): Lot[] {
  const bytes = hexToBytes(payments)
  const all = Array.from({ length: bytes.length / paymentSize }, (_, i) =>
    texts === '0x' ? refPlus(firstRef, i) : slice(texts, i * 32, (i + 1) * 32),
  )
  return inGroups(all, lotSize).map((refs, i) => ({
    ref: refs[0] ?? firstRef,
    refs,
    payments: keccak256(bytes.subarray(i * lotSize * paymentSize, (i + 1) * lotSize * paymentSize)),
  }))
}

/** Returns the ID of the lot that each of some fast deposits will be in, by its reference. */
export function ownLotsOf({ from, orders }: Subject, status: Status): Map<Hash, Hash> {
  const lots = groupsOf(status, orders).flatMap(lotsOf)
  return new Map(
    lots.flatMap(({ ref, refs, payments }) => {
      const id = lotId(from, ref, offerOf(orders[0]), payments)
      return refs.map((each) => [each, id] as const)
    }),
  )
}

/** Takes the hash of the lot's payments. */
export function lotId(from: Address, ref: Hash, offer: { feeBps: number; fillBy: number }, payments: Hash): Hash {
  return idsOf(from, { ref, payments }, offer.fillBy)(offer.feeBps)
}

/** Encodes a lot once, since its ID is wanted at a hundred fees. */
function idsOf(from: Address, { ref, payments }: Omit<Lot, 'refs'>, fillBy: number): (feeBps: number) => Hash {
  const fields = hexToBytes(encodeAbiParameters(lotFields, [from, ref, 0, fillBy, payments]))
  return (feeBps) => {
    fields.set([feeBps >> 8, feeBps & 0xff], 3 * 32 - 2)
    return keccak256(fields)
  }
}
