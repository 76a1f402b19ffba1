import type { Address, Hash, Hex, Log } from 'viem'

/** One payment that a sender has made under a reference. */
export type Payment = {
  ref: Hash
  /** In lower case. */
  recipient: Address
  amount: bigint
  /** An instant payment stays on Brindle, and has no lane. */
  lane?: number
  /** The chain ID of an onward transfer's last ledger. */
  lastChain?: number
  tx: Hash
  block: bigint
  blockHash: Hash
  /** It orders a block's logs, also on a node that starts `logIndex` again in each transaction. */
  position: number
  /** The end that logged it. */
  endpoint: Address
}

/** An owner's payments in one block, and the block before it in which a reference's series was used. */
export type SeriesInBlock = { payments: Map<Hash, Payment | undefined>; before: bigint }

/** A delivery. Its addresses are in lower case, and its sender is zero if its header does not show who sent it. */
export type Delivery = { sender: Address; recipient: Address; amount: bigint; tx: Hash }

/** What one repair has rewound, by recipient and amount. */
export type Rewound = Map<string, Delivery[]>

/** The kinds of entry that are not read like a plain deposit or burn. Types.sol lists all. */
export const kinds = { fastDeposit: 4, onwardBurn: 5, onwardDeposit: 6 }

/** The bytes of a packed payment: a recipient (20) and an amount (5). */
export const paymentSize = 25

export type MinedLog = Pick<
  Log<bigint, number, false>,
  'address' | 'transactionHash' | 'blockNumber' | 'blockHash' | 'transactionIndex' | 'logIndex'
>

export function placeOf(log: MinedLog): Pick<Payment, 'tx' | 'block' | 'blockHash' | 'position' | 'endpoint'> {
  return {
    tx: log.transactionHash,
    block: log.blockNumber,
    blockHash: log.blockHash,
    position: log.transactionIndex * 2 ** 24 + log.logIndex,
    endpoint: log.address,
  }
}

/** Cuts a field out of packed bytes. */
export const field = (bytes: Hex, start: number, size: number): Hex => `0x${bytes.slice(2 + 2 * start, 2 + 2 * (start + size))}`

export function missingLog(ledgerName: string, block: bigint): Error {
  return new Error(
    `The node of ${ledgerName} lacks the log of a payment in block ${block}. Try again, or use a node with old logs.`,
  )
}
