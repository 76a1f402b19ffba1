// Asks the API what Brindle has made of a sender's texts. Each request spends of the replica's `node_rate`, however few texts it
// has, so concurrent calls share requests, and those take turns.
import type { Address, Hash } from 'viem'
import { type Api, ApiError, answer, type Schemas } from '../api.ts'
import { nextTick } from '../plumbing/poll.ts'
import { Semaphore } from '../plumbing/semaphore.ts'

type Reply = Schemas['InstantPayments']
/** Texts that go in one request. `stop` ends it once none of its `callers` is left. */
type Question = { refs: Set<Hash>; callers: number; stop: AbortController; reply: Promise<Reply> }
type UnlessAborted = <T>(ask: () => Promise<T>) => Promise<T>

export const refsPerRequest = 50
const maxOpenRequests = 16
/** The most milliseconds for which a request that has room waits for more texts. */
const gatherFor = 100
/** The milliseconds after which a request is given up, if the replicas have served none in that time. */
const patience = 30_000

export class InstantApi {
  readonly #api: Api
  readonly #turns = new Semaphore(maxOpenRequests)
  /** SECURITY: only a request that is not yet sent takes more texts, so that no answer is older than its call. */
  readonly #unsent = new Map<Address, Question>()
  #servedAt = 0
  #failure: unknown

  constructor(api: Api) {
    this.#api = api
  }

  /** Takes up to `refsPerRequest` texts. The reply may also have the payments of other calls' texts. */
  async payments(sender: Address, refs: readonly Hash[], unlessAborted: UnlessAborted): Promise<Reply> {
    let question = this.#unsent.get(sender)
    if (!question || question.stop.signal.aborted || question.refs.size + refs.length > refsPerRequest) {
      question = this.#open(sender, refs)
      this.#unsent.set(sender, question)
    }
    for (const ref of refs) question.refs.add(ref)
    try {
      return await replyTo(question, unlessAborted)
    } catch (error) {
      // One text whose log the nodes lack fails the whole request, and it may be another call's.
      if (!(error instanceof ApiError && error.status === 503) || question.refs.size <= refs.length) throw error
      return replyTo(this.#open(sender, refs), unlessAborted)
    }
  }

  async stateOnBrindle(sender: Address, ref: Hash, signal?: AbortSignal): Promise<Schemas['Reference']['state']> {
    const query = { direction: 'payouts', sender, ref } as const
    return (await this.#inTurn(() => answer(this.#api.GET('/v1/references', { params: { query }, signal })), signal)).state
  }

  #open(sender: Address, first: readonly Hash[]): Question {
    const [refs, stop] = [new Set(first), new AbortController()]
    const close = (): void => {
      if (this.#unsent.get(sender)?.refs === refs) this.#unsent.delete(sender)
    }
    const request = (): Promise<Reply> => {
      close()
      const query = { sender, refs: [...refs].join() as Hash }
      return answer(this.#api.GET('/v1/instant-payments', { params: { query }, signal: stop.signal }))
    }
    const gathered = refs.size < refsPerRequest ? nextTick(gatherFor) : Promise.resolve()
    const reply = gathered.then(() => this.#inTurn(request, stop.signal))
    reply.catch(close)
    return { refs, callers: 0, stop, reply }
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

async function replyTo(question: Question, unlessAborted: UnlessAborted): Promise<Reply> {
  question.callers++
  try {
    return await unlessAborted(() => question.reply)
  } finally {
    if (--question.callers === 0) question.stop.abort()
  }
}
