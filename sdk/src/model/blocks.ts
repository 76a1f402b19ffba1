// The blocks that an answer is true of, and the least blocks that a caller wants it to be true of.
import type { components } from '../generated/openapi.ts'
import { RefusedError } from './errors.ts'

export type Side = 'ashgrove' | 'brindle'

/** The blocks that an answer is true of. One that was read from a single ledger names that ledger's block alone. */
export type AsOf = Partial<components['schemas']['AsOf']>

/** Heights that an answer must have reached: `ashgrove:123`, `brindle:456`, both with a comma, or empty. */
export type MinBlock = string

/** What a client remembers of its own payments, so that it sees them in every later answer. */
export type Seen = { minBlock: MinBlock }

export type ReadOptions = {
  /** What sending returned, if another client or process sent. A client sees its own payments without this. */
  minBlock?: MinBlock
}

export function heightsOf(...minBlocks: (MinBlock | undefined)[]): Partial<Record<Side, number>> {
  const heights: Partial<Record<Side, number>> = {}
  for (const part of minBlocks.flatMap((each) => (each ? each.split(',') : []))) {
    const [, side, height] = /^(ashgrove|brindle):(\d{1,15})$/.exec(part) ?? []
    if (!side) throw new RefusedError(`"${part}" is not a minBlock, such as "ashgrove:123".`)
    heights[side as Side] = Math.max(heights[side as Side] ?? 0, Number(height))
  }
  return heights
}

/** The greatest height that any of them names for each ledger. */
export function maxBlock(...minBlocks: (MinBlock | undefined)[]): MinBlock {
  return Object.entries(heightsOf(...minBlocks))
    .map((entry) => entry.join(':'))
    .sort()
    .join()
}

export function remember(seen: Seen, minBlock: MinBlock): void {
  seen.minBlock = maxBlock(seen.minBlock, minBlock)
}
