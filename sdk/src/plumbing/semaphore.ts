/** Lets tasks run in the order in which they came, and no more at once than its capacity. */
export class Semaphore {
  #free: number
  readonly #waiting = new Set<() => void>()

  constructor(capacity: number) {
    this.#free = capacity
  }

  /** If the signal aborts before the task's turn has come, the task never runs, and the result is the signal's reason. */
  async run<T>(task: () => Promise<T>, { signal }: { signal?: AbortSignal } = {}): Promise<T> {
    signal?.throwIfAborted()
    await new Promise<void>((resolve, reject) => {
      const start = () => {
        signal?.removeEventListener('abort', leave)
        resolve()
      }
      const leave = () => {
        this.#waiting.delete(start)
        reject(signal?.reason)
      }
      signal?.addEventListener('abort', leave, { once: true })
      this.#waiting.add(start)
      this.#startNext()
    })
    try {
      return await task()
    } finally {
      this.#free++
      this.#startNext()
    }
  }

  #startNext(): void {
    for (const start of this.#waiting) {
      if (this.#free === 0) return
      this.#free--
      this.#waiting.delete(start)
      start()
    }
  }
}
