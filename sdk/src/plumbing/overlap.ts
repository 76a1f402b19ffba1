/** The milliseconds for which later reads may join one. A wallet has no timeout, and may never answer a request. */
const joinableFor = 5000

/** Makes one read of equal reads that overlap in time. It keeps nothing once that read has ended. */
export class Overlap<Result> {
  readonly #open = new Map<string, { result: Promise<Result>; beganAt: number }>()

  join(key: string, read: () => Promise<Result>): Promise<Result> {
    const open = this.#open.get(key)
    if (open && performance.now() - open.beganAt < joinableFor) return open.result
    const result = read().finally(() => this.#open.delete(key))
    this.#open.set(key, { result, beganAt: performance.now() })
    return result
  }

  /** For a read that its caller can abort: if another's fails, this one is made after all. */
  joinOrRead(key: string, read: () => Promise<Result>): Promise<Result> {
    const isFirst = !this.#open.has(key)
    return this.join(key, read).catch((error) => (isFirst ? Promise.reject(error) : read()))
  }
}
