// What the sending loop, its callers and the owners of nonces say to each other.
import type { Address, Hash, Hex } from 'viem'
import type { ReadOptions } from '../model/blocks.ts'
import type { Abortable } from '../plumbing/poll.ts'
import type { Head } from '../reading/head.ts'

/** `contested` means that there is nothing to send, and no answer until a block that a reorg may undo is final. */
export type Progress = 'undone' | 'contested' | 'done'

/** A contract call whose effect can happen only once, so that sending it too often costs only gas. */
export type Job = Abortable &
  ReadOptions & {
    /** Reads the effect from the ledger's state. A receipt cannot show it, since any of several attempts may have succeeded. */
    check(head: Head): Promise<Progress>
    /** Returns what to send, at a block where `check` has just found the job undone. Nothing means to look at a newer block first. */
    next(head: Head): Promise<Step | undefined>
    /** Somebody else's code may decide whether it succeeds. */
    isSponsored?: boolean
    /** A block that has just been read, at which to look first. */
    start?: Head
  }

/** The call that has the effect, or an approval that must come before it. `spareGas` is added to its estimate. */
export type Step = { to: Address; data: Hex; value: bigint; spareGas: bigint; isApproval?: boolean; isBatch?: boolean }

/** What has been sent for one job. */
export type Attempts = {
  /** Approvals are left out, because they move no money. */
  hashes: Hash[]
  hasStarted: boolean
  /** The hashes came from a wallet, which may have replaced its transaction, or have named a proposal. */
  isOpaque: boolean
}

/** Whoever chooses the nonce and the fee of one job's transactions: the SDK for a key, and otherwise the wallet. */
export type NonceOwner = {
  /** Whether a step must be sent at a block, because nothing that was sent earlier is still on its way. */
  isDue(step: Step, head: Head): Promise<boolean>
  /** Sends it, and records that in the job's attempts. */
  send(step: Step, gas: bigint, head: Head): Promise<void>
  /** The job has ended, whatever became of its transactions. */
  release(): void
}

/** A transaction that this many blocks have not included is taken to have been passed over. */
export const patienceBlocks = 3n
