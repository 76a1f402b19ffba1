import type { Abortable } from './poll.ts'
import { Semaphore } from './semaphore.ts'

/** What a call that has been let through may tell, and ask of, its account's allowance. */
export type Share = {
  /** The ledger shows too little for this call. Returns the amount to approve, which covers the calls behind it too. */
  toApprove(): bigint
  /** The ledger shows enough for this call. */
  covered(): void
}

/**
 * Shares an account's ERC-20 allowance among its calls. An approval replaces the last, so one call makes it for all that are
 * waiting, once those in flight have ended. A wrong count here can waste gas, and cannot pay anything twice.
 */
export class Allowance {
  readonly #gate = new Semaphore(1)
  readonly #inFlight = new Map<Promise<unknown>, bigint>()
  /** What all calls will take, whether they wait or are in flight. */
  #wanted = 0n
  /** What is known to be left for calls that are not yet in flight. */
  #free = 0n

  /** Runs a call that takes an amount from the allowance. `read` returns the allowance at the newest block. */
  async spend<T>(
    { amount, read, signal }: Abortable & { amount: bigint; read(): Promise<bigint> },
    call: (share: Share) => Promise<T>,
  ): Promise<T> {
    const start = async () => {
      const hasRoom = await this.#makeRoom(amount, read, signal)
      this.#free = hasRoom ? this.#free - amount : 0n
      const { ended, isCovered } = this.#launch(amount, call)
      if (!hasRoom) await isCovered
      return { ended } // The wrapper opens the gate before the call has ended.
    }
    this.#wanted += amount
    try {
      return await (await this.#gate.run(start, { signal })).ended
    } finally {
      this.#wanted -= amount
    }
  }

  /** It returns false only when no other call is in flight. */
  async #makeRoom(amount: bigint, read: () => Promise<bigint>, signal?: AbortSignal): Promise<boolean> {
    while (this.#free < amount) {
      const others = new Map(this.#inFlight) // They are counted before the read, so that none is missed.
      this.#free = (await read()) - [...others.values()].reduce((sum, each) => sum + each, 0n)
      if (this.#free >= amount) break
      if (others.size === 0) return false
      await unlessAborted(Promise.all(others.keys()), signal)
    }
    return true
  }

  /** `isCovered` resolves once the call needs no approval, or has ended. */
  #launch<T>(amount: bigint, call: (share: Share) => Promise<T>): { ended: Promise<T>; isCovered: Promise<void> } {
    let covered = () => {}
    const isCovered = new Promise<void>((resolve) => {
      covered = resolve
    })
    let approving: bigint | undefined // It stays the same, so that a wallet is not asked again.
    const toApprove = () => {
      this.#free = 0n
      approving ??= this.#wanted
      return approving
    }
    const ended = call({ toApprove, covered })
    const settled: Promise<void> = Promise.allSettled([ended]).then(() => {
      this.#inFlight.delete(settled)
      covered()
    })
    this.#inFlight.set(settled, amount)
    return { ended, isCovered }
  }
}

function unlessAborted(waiting: Promise<unknown>, signal?: AbortSignal): Promise<unknown> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted()
    const leave = () => reject(signal?.reason)
    signal?.addEventListener('abort', leave)
    waiting.then(resolve, reject).finally(() => signal?.removeEventListener('abort', leave))
  })
}
