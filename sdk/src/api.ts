import createClient, { type Client } from 'openapi-fetch'
import type { components, operations, paths } from './generated/openapi.ts'
import { type AsOf, maxBlock, type Seen } from './model/blocks.ts'
import type { ErrorCode } from './model/codes.ts'
import type { Deployment } from './model/deployment.ts'
import { aborted, describe, RefusedError, TrestleError, withCode } from './model/errors.ts'
import { Semaphore } from './plumbing/semaphore.ts'
import { withTimeout } from './plumbing/timeout.ts'

/** Every reply of the API, by its name in the OpenAPI file. */
export type Schemas = components['schemas']
export type Transfer = Schemas['Transfer']
export type Statement = Schemas['Statement']
/** Selects transfers by account or reference, by when they were sent, and by direction, stage and lateness. */
export type TransferFilter = NonNullable<operations['exportTransfers']['parameters']['query']>

/** A typed client for every operation: `await answer(api.GET('/v1/status'))`. */
export type Api = Client<paths> & { hasReplicas: boolean; urls: readonly string[] }

/** An API request failed. A 404 says that there is no such transfer up to `asOf`, and no other status says anything about it. */
export class ApiError extends TrestleError {
  override name = 'ApiError'
  /** The HTTP status, or 0 if no replica could be reached. */
  readonly status: number
  readonly asOf?: AsOf
  /** If a 404 or a 410 has this time, the replica no longer has the transfers that ended before then. */
  readonly prunedBefore?: string
  /** If a 404 has this, the transaction succeeded in that block and is no transfer, as with a gateway's instant payment. */
  readonly ran?: Schemas['Ran']

  constructor(status: number, message: string, options?: ErrorOptions & Pick<ApiError, 'asOf' | 'prunedBefore' | 'ran'>) {
    super(message, { ...options, code: codeOf(status) })
    this.asOf = options?.asOf
    this.prunedBefore = options?.prunedBefore
    this.ran = options?.ran
    this.status = status
  }

  /** Whether a retry may succeed. */
  get isTransient(): boolean {
    return this.code === 'api_unavailable'
  }
}

/** The status of an {@link ApiError} whose replicas all serve another bridge. */
const misdirected = 421

function codeOf(status: number): ErrorCode {
  if (status === misdirected) return 'invalid_config'
  if (status === 0 || status === 429 || status >= 500) return 'api_unavailable'
  return status === 404 ? 'not_found' : 'api_refused'
}

/** It leaves a replica the five seconds for which it waits for `min_block`. */
const replicaTimeout = 10_000
const maxOpenRequests = 64
/** A placeholder for the URL of the replica that is tried. */
const anyReplica = 'http://replica.invalid'
/** The operations whose answers a payment changes. The others describe the bridge, and must answer while a replica lags. */
const showsPayments = /^\/v1\/(transfers|transactions|quote|statement)/

/**
 * Uses the replica that answered last, and fails over to the others when it is down, behind or rate limited, or a proxy
 * answers in its place. It asks for answers that have reached the blocks in `seen`. Given a deployment, it takes no answer
 * from a replica that says it serves another bridge.
 */
export function createApi(urls: string | readonly string[], seen: Seen = { minBlock: '' }, deployment?: Deployment): Api {
  const replicas = [urls]
    .flat()
    .filter(Boolean)
    .map((url) => url.replace(/\/$/, ''))
  const turns = new Semaphore(maxOpenRequests)
  const bridge = deployment && bridgeOf(deployment)
  const fetchFromAny = async ({ url, signal }: Request): Promise<Response> => {
    checkReplicas(api)
    const { pathname, searchParams } = new URL(url)
    const minBlock = showsPayments.test(pathname) && maxBlock(seen.minBlock, searchParams.get('min_block') ?? '')
    if (minBlock) searchParams.set('min_block', minBlock)
    const path = [pathname, String(searchParams)].filter(Boolean).join('?')
    let failure: Response | undefined
    let stale: Response | undefined
    let foreign: Response | undefined
    let otherBridge: string | undefined
    let cause: unknown
    for (const replica of [...replicas]) {
      try {
        const { response, body } = await turns.run(() => fetchWhole(replica + path, signal), { signal })
        const { as_of, behind = as_of?.behind, detail } = fieldsOf(body) // The status of a replica that is catching up names no blocks.
        const served = response.headers.get('Trestle-Bridge')
        if (bridge && served && served !== bridge) otherBridge = served
        else if (response.status >= 500 || response.status === 429) failure = response
        else if (response.status === 404 && !as_of) cause = new Error(detail ?? 'Something else answered with status 404.')
        else if (behind === true) stale ??= response
        else if (response.ok ? isPage(response) : !as_of && !detail) foreign = response
        else return response
      } catch (error) {
        if (signal.aborted) throw aborted(signal.reason)
        cause = error
      }
      replicas.push(...replicas.splice(replicas.indexOf(replica), 1))
    }
    const lastResort = stale ?? failure ?? (cause ? undefined : foreign)
    if (lastResort) return lastResort
    if (otherBridge && !cause) {
      // No RefusedError, which says that nothing was sent: `pay` may ask only after it has sent.
      const problem = `The client's \`api\` serves the bridge ${otherBridge}, and its deployment is ${bridge} (chain IDs and Escrow).`
      throw new ApiError(
        misdirected,
        `${problem} For a further route, give the client the \`network\`, or end the URL with /routes/NAME.`,
      )
    }
    throw new ApiError(0, `The API cannot be reached: ${describe(cause)}`, { cause })
  }
  const api = {
    ...createClient<paths>({ baseUrl: anyReplica, fetch: fetchFromAny }),
    hasReplicas: replicas.length > 0,
    urls: [...replicas],
  }
  return api
}

/** As in the API's header `Trestle-Bridge`. A move changes none of it. */
const bridgeOf = ({ ashgrove, brindle }: Deployment): string =>
  `${ashgrove.chain_id}/${brindle.chain_id}/${ashgrove.custodian.toLowerCase()}`

export function checkReplicas({ hasReplicas }: Api): void {
  if (!hasReplicas) throw new RefusedError('That needs the API, and the client has no `api`.', { code: 'invalid_config' })
}

function fetchWhole(url: string, signal: AbortSignal): Promise<{ response: Response; body: string }> {
  return withTimeout(replicaTimeout, signal, async (signal) => {
    const streamed = await fetch(url, { signal })
    const body = await streamed.text()
    return { response: new Response(body, streamed), body }
  })
}

const isPage = ({ headers }: Response): boolean => headers.get('Content-Type')?.startsWith('text/html') ?? false

/** Each of the API's problems has a `detail`, and one that denies a transfer has `as_of` too. */
function fieldsOf(body: string): { as_of?: Schemas['AsOf']; behind?: boolean; detail?: string } {
  try {
    return Object(JSON.parse(body))
  } catch {
    return {}
  }
}

/** Returns the body of a response, or throws an {@link ApiError}. */
export async function answer<Body>(request: Promise<{ data?: Body; error?: unknown; response: Response }>): Promise<Body> {
  const { data, error, response } = await request.catch((cause) => Promise.reject(withCode(cause)))
  if (data !== undefined) return data
  const {
    detail = `The API answered with status ${response.status}.`,
    as_of: asOf,
    pruned_before: prunedBefore,
    ran,
  } = Object(error)
  throw new ApiError(response.status, detail, { asOf, prunedBefore, ran })
}

/**
 * Yields every transfer that a filter selects, newest first. If the replica may have pruned some of them, it ends with an
 * {@link ApiError} that has `prunedBefore`.
 */
export async function* listTransfers(api: Api, filter: TransferFilter = {}, signal?: AbortSignal): AsyncGenerator<Transfer> {
  let cursor: string | undefined
  do {
    const page = await answer(api.GET('/v1/transfers', { params: { query: { ...filter, limit: 100, cursor } }, signal }))
    yield* page.transfers
    cursor = page.next
    if (!cursor && page.pruned_before) {
      const message = `The replica no longer has the transfers that ended before ${page.pruned_before}. Pass that time as from.`
      throw new ApiError(410, message, { prunedBefore: page.pruned_before })
    }
  } while (cursor)
}

/** Returns what an account sent and received from one time up to, but without, another. Each is a date or in RFC 3339's form. */
export function getStatement(api: Api, query: operations['getStatement']['parameters']['query']): Promise<Statement> {
  return answer(api.GET('/v1/statement', { params: { query } }))
}

/** Returns where a replica streams all that a filter selects as CSV. Link to it, or `fetch` it and pipe the body. */
export function exportUrl(replica: string, filter: TransferFilter = {}): string {
  const given = Object.entries(filter).flatMap(([name, value]) => (value === undefined ? [] : [[name, String(value)]]))
  return [`${replica.replace(/\/$/, '')}/v1/transfers.csv`, String(new URLSearchParams(given))].filter(Boolean).join('?')
}
