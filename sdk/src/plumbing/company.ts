/** Makes a wait end when its call is aborted. */
export type UnlessAborted = <T>(ask: () => Promise<T>) => Promise<T>

/** The milliseconds for which a company's calls may keep the event loop from its replies and timers. */
const slice = 50

const nextTurn = (): Promise<void> => new Promise((resolve) => setTimeout(resolve))

type Gathering = { items: unknown[]; result: Promise<unknown> }

/**
 * The calls that were given a block by one reply. They share what they read there, so that a thousand cost little more than one.
 * Each read is made by one of them, which may be aborted. If it fails, the others therefore read for themselves.
 */
export class Company {
  size = 0
  readonly #reads = new Map<string, Promise<unknown>>()
  readonly #gatherings = new Map<string, Gathering>()
  #queue = Promise.resolve()
  #sliceBegan = performance.now()

  /** Comes just before costly work. A shared read wakes all the calls at once, and they would otherwise never yield. */
  pace(): Promise<void> {
    if (this.size < 2) return this.#queue
    this.#queue = this.#queue.then(async () => {
      if (performance.now() - this.#sliceBegan < slice) return
      await nextTurn()
      this.#sliceBegan = performance.now()
    })
    return this.#queue
  }

  share<T>(key: string, read: () => Promise<T>, unlessAborted: UnlessAborted): Promise<T> {
    const begun = this.#reads.get(key) as Promise<T> | undefined
    if (begun) return unlessAborted(() => begun).catch(read)
    const result = read()
    this.#reads.set(key, result)
    return result
  }

  /** Makes one read for the items of all the calls that ask in one turn of the event loop. The result covers them all. */
  gather<Item, T>(
    key: string,
    items: readonly Item[],
    read: (items: readonly Item[]) => Promise<T>,
    unlessAborted: UnlessAborted,
  ): Promise<T> {
    if (this.size < 2) return read(items)
    const open = this.#gatherings.get(key)
    const all = (open?.items ?? []) as Item[]
    for (const item of items) all.push(item)
    const readAll = async (): Promise<T> => {
      await nextTurn()
      this.#gatherings.delete(key)
      return read(all)
    }
    const result = (open?.result ?? readAll()) as Promise<T>
    result.catch(() => {}) // A call that is already aborted never looks at it.
    this.#gatherings.set(key, { items: all, result })
    // One call's items must not fail another's.
    return unlessAborted(() => result).catch((error) => (all.length > items.length ? read(items) : Promise.reject(error)))
  }
}
