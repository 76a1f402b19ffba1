// SECURITY: a reorg that drops a filled deposit frees its reference. The fill is all that is left of it, under an ID that depends on
// its fee, so every fee that a client can offer is tried. The order is not changed to fit, since a stranger can fill any lot.
import { type Address, encodeAbiParameters, type Hash, hexToBytes, keccak256, parseAbiParameters, slice } from 'viem'
import { readContract } from 'viem/actions'
import { fillsAbi } from '../generated/abi.ts'
import { refPlus } from '../model/numbered.ts'
import { paymentSize } from '../model/payment.ts'
import { maxFillFeeBps, offerOf } from '../model/terms.ts'
import { refuse } from '../reading/head.ts'
import type { Status } from '../reading/ledger.ts'
import type { View } from '../reading/rewound.ts'
import { type Group, groupsOf } from './groups.ts'
import type { Subject } from './paid.ts'

const lotSize = 96
const lotsPerCall = 2000
const lotFields = parseAbiParameters('address, bytes32, uint16, uint40, bytes32')

type Lot = { ref: Hash; payments: Hash }

/** Refuses deposits whose recipients a filler has paid already, unless they make the lot that will repay that filler. */
export async function refuseIfFilled({ from, orders }: Subject, status: Status, destination?: View): Promise<void> {
  const [first] = orders
  if (first.direction !== 'deposits' || !destination?.ledger.fills) return
  const { ledger, head } = destination
  const [own, lots] = [offerOf(first).feeBps, groupsOf(status, orders).flatMap(lotsOf)]
  const fees = Array.from({ length: maxFillFeeBps + 1 }, (_, i) => (own + i) % (maxFillFeeBps + 1)).filter(Boolean) // Its own is first.
  const ids = fees.flatMap((fillFeeBps) => lots.map((lot) => idOf(from, lot, offerOf({ ...first, fast: true, fillFeeBps }))))
  for (let done = 0; done < ids.length; done += lotsPerCall) {
    const asked = ids.slice(done, done + lotsPerCall)
    const call = { address: destination.ledger.fills, abi: fillsAbi, functionName: 'firstFilled', args: [asked] } as const
    const index = Number(await readContract(ledger.node, { ...call, blockHash: head.hash }))
    if (index >= asked.length) continue
    const feeBps = fees[Math.floor((done + index) / lots.length)]
    if (feeBps === own) return
    refuse(
      head,
      'already_filled',
      'A filler has already paid the recipient under this reference, for a fast deposit that was then dropped. ' +
        `To repay that filler and pay nobody twice, send it again with fast and a fillFeeBps of ${feeBps}.`,
    )
  }
}

/** Cuts a group as the Vault does. */
function lotsOf({ firstRef, texts, payments }: Group): Lot[] {
  const bytes = hexToBytes(payments)
  return Array.from({ length: Math.ceil(bytes.length / paymentSize / lotSize) }, (_, i) => ({
    ref: texts === '0x' ? refPlus(firstRef, i * lotSize) : slice(texts, i * lotSize * 32, (i * lotSize + 1) * 32),
    payments: keccak256(bytes.subarray(i * lotSize * paymentSize, (i + 1) * lotSize * paymentSize)),
  }))
}

function idOf(from: Address, { ref, payments }: Lot, { feeBps, fillBy }: ReturnType<typeof offerOf>): Hash {
  return keccak256(encodeAbiParameters(lotFields, [from, ref, feeBps, fillBy, payments]))
}
