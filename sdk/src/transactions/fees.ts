import { estimateMaxPriorityFeePerGas, getBlock } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { type Head, refuse } from '../reading/head.ts'

export type Fees = { maxFeePerGas: bigint; maxPriorityFeePerGas: bigint }

const minTip = 1_000_000n
/** How often the room above the base fee is halved. An eighth of it still covers the rise of one full block. */
const maxCuts = 3n

/** How many times the going tip a transaction must offer, for its price not to be why it is left out. */
const overbidFactor = 16n

const min = (a: bigint, b: bigint) => (a < b ? a : b)
const max = (a: bigint, b: bigint) => (a > b ? a : b)

/** `fees` is what a transaction offers. `wanted` is what it would offer if its node had no cap on fees. */
export type Price = { fees: Fees; wanted: Fees }

const goingTip = async ({ node }: Ledger) => minTip + (await estimateMaxPriorityFeePerGas(node))

/**
 * Whether a block that left out a transaction shows that a higher fee would not help. A fee buys a place ahead of others, and a
 * block with room for it has turned nobody away for their place.
 */
export async function isOverbid(ledger: Ledger, head: Head, { fees }: Price, gas: bigint): Promise<boolean> {
  const baseFee = head.baseFeePerGas ?? 0n
  const paid = min(fees.maxPriorityFeePerGas, fees.maxFeePerGas - baseFee)
  if (paid < overbidFactor * (await goingTip(ledger)) + baseFee) return false
  const { gasUsed, gasLimit } = await getBlock(ledger.node, { blockHash: head.hash })
  return 4n * gasUsed < 3n * gasLimit && gasUsed + gas <= gasLimit
}

/** What one nonce offers: the market's price, or more once an offer has proved too low. */
export class Bid {
  #floor: Fees = { maxFeePerGas: 0n, maxPriorityFeePerGas: 0n }
  #cuts = 0n

  async price(ledger: Ledger, head: Head): Promise<Price> {
    const baseFee = head.baseFeePerGas ?? 0n
    if (baseFee > ledger.maxFee) refuse(head, 'fee_too_high', `Gas on ${ledger.name} costs more than maxFeeGwei allows.`)
    const suggested = await goingTip(ledger)
    const cap = min(max(suggested + 2n * baseFee, this.#floor.maxFeePerGas), ledger.maxFee)
    const tip = min(max(suggested, this.#floor.maxPriorityFeePerGas), cap)
    const room = (cap - baseFee) >> this.#cuts
    return {
      wanted: { maxFeePerGas: cap, maxPriorityFeePerGas: tip },
      fees: { maxFeePerGas: baseFee + room, maxPriorityFeePerGas: this.#cuts > 0n ? min(tip, room) : tip },
    }
  }

  /** Offers half as much again as a price that a node called underpriced, or that blocks passed over. Repeating it adds nothing. */
  outbid({ wanted }: Price): void {
    this.#floor = {
      maxFeePerGas: max(this.#floor.maxFeePerGas, (wanted.maxFeePerGas * 3n) / 2n),
      maxPriorityFeePerGas: max(this.#floor.maxPriorityFeePerGas, (wanted.maxPriorityFeePerGas * 3n) / 2n),
    }
  }

  /** Leaves less room above the base fee, after a node has refused a fee as too high, as geth does above 1 ETH. */
  cut(): void {
    this.#cuts = min(this.#cuts + 1n, maxCuts)
  }
}

// Nodes give these refusals no codes, so they are known by their words.
const says = (words: RegExp) => (error: unknown) => words.test(String(error))
export const isOverFeeCap = says(/exceeds the configured cap|fee cap exceeded/i)
export const isNonceTaken = says(/replacement.*(underpriced|fee too low)|could not replace existing|ReplacementNotAllowed/i)
export const isUnderpriced = says(
  /underpriced|(gas ?price|fee|\btip)( cap| per gas)?( is)? ?(too ?low|below|less than|lower than)|less than block base fee/i,
)
export const isKnown = says(/already ?known|already imported|known transaction|with same hash/i)
