// Asks the API what a ledger shows for which the client has no transport. Each request spends of the replica's `node_rate`, however
// little it asks, so concurrent calls share requests, and those take turns.
import type { Address, Hash, Hex } from 'viem'
import { type Api, ApiError, answer, type Schemas } from '../api.ts'
import { CannotTellError, describe, RefusedError, TrestleError } from '../model/errors.ts'
import { nextTick } from '../plumbing/poll.ts'
import { Semaphore } from '../plumbing/semaphore.ts'

/** Calls with the same `key` share requests of up to `most` items, which `request` is given with commas between them. */
type Route<Reply> = { key: string; most: number; request(items: Hex, signal: AbortSignal): Promise<Reply> }
/** Items that go in one request. `stop` ends it once none of its `callers` is left. */
type Question<Reply> = { items: Set<Hex>; callers: number; stop: AbortController; reply: Promise<Reply> }
type UnlessAborted = <T>(ask: () => Promise<T>) => Promise<T>

export const refsPerRequest = 50
export const addressesPerRequest = 75
const maxOpenRequests = 16
/** The most milliseconds for which a request that has room waits for more items. */
const gatherFor = 100
/** The milliseconds after which a request is given up, if the replicas have served none in that time. */
const patience = 30_000

export class SharedApi {
  readonly #api: Api
  readonly #turns = new Semaphore(maxOpenRequests)
  /** SECURITY: only a request that is not yet sent takes more items, so that no answer is older than its call. */
  readonly #unsent = new Map<string, Question<unknown>>()
  #servedAt = 0
  #failure: unknown

  constructor(api: Api) {
    this.#api = api
  }

  /** Takes up to `refsPerRequest` texts. The reply may also have the payments of other calls' texts. */
  async payments(sender: Address, refs: readonly Hash[], unlessAborted: UnlessAborted): Promise<Schemas['InstantPayments']> {
    const route: Route<Schemas['InstantPayments']> = {
      key: sender,
      most: refsPerRequest,
      request: (refs, signal) => answer(this.#api.GET('/v1/instant-payments', { params: { query: { sender, refs } }, signal })),
    }
    const question = this.#join(route, refs)
    try {
      return await replyTo(question, unlessAborted)
    } catch (error) {
      // One text whose log the nodes lack fails the whole request, and it may be another call's.
      if (!(error instanceof ApiError && error.status === 503) || question.items.size <= refs.length) throw error
      return replyTo(this.#open(route, refs), unlessAborted)
    }
  }

  /** Takes up to `addressesPerRequest` recipients. The reply may also have those of other calls. */
  async deadEnds(recipients: readonly Address[], unlessAborted: UnlessAborted): Promise<Address[]> {
    const route: Route<Schemas['DeadEnds']> = {
      key: 'dead ends',
      most: addressesPerRequest,
      request: (addresses, signal) => answer(this.#api.GET('/v1/dead-ends', { params: { query: { addresses } }, signal })),
    }
    return (await replyTo(this.#join(route, recipients), unlessAborted)).addresses
  }

  #join<Reply>(route: Route<Reply>, items: readonly Hex[]): Question<Reply> {
    let question = this.#unsent.get(route.key) as Question<Reply> | undefined
    if (!question || question.stop.signal.aborted || question.items.size + items.length > route.most) {
      question = this.#open(route, items)
      this.#unsent.set(route.key, question)
    }
    for (const item of items) question.items.add(item)
    return question
  }

  #open<Reply>(route: Route<Reply>, first: readonly Hex[]): Question<Reply> {
    const [items, stop] = [new Set(first), new AbortController()]
    const close = (): void => {
      if (this.#unsent.get(route.key)?.items === items) this.#unsent.delete(route.key)
    }
    const request = (): Promise<Reply> => {
      close()
      return route.request([...items].join() as Hex, stop.signal)
    }
    const gathered = items.size < route.most ? nextTick(gatherFor) : Promise.resolve()
    const reply = gathered.then(() => this.#inTurn(request, stop.signal))
    reply.catch(close)
    return { items, callers: 0, stop, reply }
  }

  /** Repeats a request while the replicas are over their rate. A long queue that moves costs no patience. */
  #inTurn<Body>(request: () => Promise<Body>, signal?: AbortSignal): Promise<Body> {
    const beganAt = performance.now()
    const repeat = async (): Promise<Body> => {
      for (; ; await new Promise((resolve) => setTimeout(resolve, 1000))) {
        if (this.#failure && performance.now() - Math.max(beganAt, this.#servedAt) > patience) throw this.#failure
        try {
          const body = await request()
          this.#servedAt = performance.now()
          this.#failure = undefined
          return body
        } catch (error) {
          if (!(error instanceof ApiError)) throw error
          this.#failure = error
          if (error.status !== 429) throw error
        }
      }
    }
    return this.#turns.run(repeat, { signal })
  }
}

/** The error of a payment whose check the API has not answered. A retry may help, unless the API is another bridge's. */
export function unanswered(unknown: string, error: unknown): unknown {
  if (!(error instanceof TrestleError)) return error
  const message = `${unknown} ${describe(error)}`
  return error.code === 'invalid_config' ? new RefusedError(message, { code: error.code }) : new CannotTellError(message)
}

async function replyTo<Reply>(question: Question<Reply>, unlessAborted: UnlessAborted): Promise<Reply> {
  question.callers++
  try {
    return await unlessAborted(() => question.reply)
  } finally {
    if (--question.callers === 0) question.stop.abort()
  }
}
