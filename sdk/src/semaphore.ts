/** Lets tasks run in the order in which they came, while their weights add up to no more than its capacity. */
export class Semaphore {
  #free: number
  readonly #waiting = new Set<{ weight: number; start(): void }>()

  constructor(capacity: number) {
    this.#free = capacity
  }

  /** If the signal aborts before the task's turn has come, the task never runs, and the result is the signal's reason. */
  async run<T>(task: () => Promise<T>, { weight = 1, signal }: { weight?: number; signal?: AbortSignal } = {}): Promise<T> {
    signal?.throwIfAborted()
    await new Promise<void>((resolve, reject) => {
      const start = () => {
        signal?.removeEventListener('abort', leave)
        resolve()
      }
      const waiter = { weight, start }
      const leave = () => {
        this.#waiting.delete(waiter)
        reject(signal?.reason)
        this.#startNext()
      }
      signal?.addEventListener('abort', leave, { once: true })
      this.#waiting.add(waiter)
      this.#startNext()
    })
    try {
      return await task()
    } finally {
      this.#free += weight
      this.#startNext()
    }
  }

  #startNext(): void {
    for (const waiter of this.#waiting) {
      if (waiter.weight > this.#free) return
      this.#free -= waiter.weight
      this.#waiting.delete(waiter)
      waiter.start()
    }
  }
}
