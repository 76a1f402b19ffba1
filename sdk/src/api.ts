import createClient, { type Client } from 'openapi-fetch'
import { describe, TrestleError } from './errors.ts'
import type { components, paths } from './generated/openapi.ts'

/** Every reply of the API, by its name in the OpenAPI file. */
export type Schemas = components['schemas']
export type Transfer = Schemas['Transfer']

/** A typed client for every route: `await answer(api.GET('/v1/status'))`. */
export type Api = Client<paths>

/** An API request failed. Unless the status is 404, this says nothing about the transfer. */
export class ApiError extends TrestleError {
  override name = 'ApiError'
  /** The HTTP status, or 0 if no replica could be reached. */
  readonly status: number

  constructor(status: number, message: string, options?: ErrorOptions) {
    super(message, options)
    this.status = status
  }

  /** Whether a retry may succeed. */
  get isTransient(): boolean {
    return this.status === 0 || this.status === 429 || this.status >= 500
  }
}

const replicaTimeout = 10_000
/** Before a replica says that there is no such transfer, it waits up to 25 s for new blocks. */
const lookupTimeout = 30_000
/** A placeholder for the URL of the replica that is tried. */
const anyReplica = 'http://replica.invalid'
/** Marks a request for which a status without the time is no answer. It is not sent. */
export const needsTime = 'x-needs-time'
/** Begins the refusal of a replica that has looked, and lacks only a new block to deny a transfer. */
export const unseen = 'Nothing was found so far'

/** Uses the replica that answered last, and fails over to the others when it is down, behind or rate limited. */
export function createApi(urls: string | readonly string[]): Api {
  const replicas = [urls].flat().map((url) => url.replace(/\/$/, ''))
  const fetchFromAny = async (request: Request): Promise<Response> => {
    const timeout = /^\/v1\/(transfers|transactions)/.test(new URL(request.url).pathname) ? lookupTimeout : replicaTimeout
    let failure: Response | undefined
    let unsure: Response | undefined
    let stale: Response | undefined
    let cause: unknown = 'no replica is configured'
    for (const replica of [...replicas]) {
      try {
        const signal = AbortSignal.any([request.signal, AbortSignal.timeout(timeout)])
        const streamed = await fetch(replica + request.url.slice(anyReplica.length), { signal })
        const body = await streamed.text()
        const response = new Response(body, streamed)
        if (response.status === 503 && body.includes(unseen)) unsure = response
        else if (response.status >= 500 || response.status === 429) failure = response
        else if (isBehind(body) || (request.headers.has(needsTime) && !hasTime(body))) stale ??= response
        else return response
      } catch (error) {
        cause = error
      }
      replicas.push(...replicas.splice(replicas.indexOf(replica), 1))
    }
    const lastResort = stale ?? unsure ?? failure
    if (lastResort) return lastResort
    throw new ApiError(0, `The API cannot be reached: ${describe(cause)}`, { cause })
  }
  return createClient<paths>({ baseUrl: anyReplica, fetch: fetchFromAny })
}

function isBehind(body: string): boolean {
  try {
    return JSON.parse(body).as_of.behind === true
  } catch {
    return false // Not every reply has `as_of`.
  }
}

/** A status lacks the time if its replica does not hear three signers. */
const hasTime = (status: string) => status.includes('"time":')

/** Returns the body of a response, or throws an {@link ApiError}. */
export async function answer<Body>(request: Promise<{ data?: Body; error?: unknown; response: Response }>): Promise<Body> {
  const { data, error, response } = await request
  if (data !== undefined) return data
  throw new ApiError(response.status, Object(error).detail ?? `The API answered with status ${response.status}.`)
}
