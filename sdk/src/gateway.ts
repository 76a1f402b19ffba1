// The client of `trestle gateway`. It belongs on a server, since its API key can spend the treasury.
import createClient, { type Client } from 'openapi-fetch'
import type { components, operations, paths } from './generated/gateway.ts'
import { describe, RefusedError, TrestleError } from './model/errors.ts'
import { isFull, lifetimeOf, offerOf, type Terms } from './model/terms.ts'
import type { Authorization } from './paying/authorization.ts'
import { type Abortable, nextTick } from './plumbing/poll.ts'
import { Semaphore } from './plumbing/semaphore.ts'
import { withTimeout } from './plumbing/timeout.ts'

/** Every request and reply of the gateway, by its name in the OpenAPI file. */
export type GatewaySchemas = components['schemas']
export type Payment = GatewaySchemas['Payment']
/** Either a `recipient` and an `amount`, which the treasury pays, or a customer's `order`: see {@link gatewayOrder}. */
export type PaymentRequest = GatewaySchemas['Keyed']
/** Each end is a `Date`, a UTC date such as `2027-01-31`, or an RFC 3339 time. The period stops just before `to`. */
type Period = { from: Date | string; to: Date | string }
type Result = GatewaySchemas['Result']
type ManagedAccount = GatewaySchemas['ManagedAccount']
type Query<Operation extends keyof operations> = operations[Operation]['parameters']['query']
type Filter = Query<'listPayments'>

export type GatewayConfig = {
  /** The gateway's replicas. */
  urls: string | readonly string[]
  apiKey: string
  /** The route of each payment that names none, of `account` and of statements. The default is the gateway's first. */
  route?: string
  /** With the owner's API key, each call acts for this account, and sees only what that would. */
  account?: string
  /** The milliseconds to wait for one replica before asking the next. The default is 5,000. */
  attemptTimeout?: number
}

/** The gateway has refused a request. A payment's key that it has refused stays refused, so try again under a new one. */
export class GatewayError extends RefusedError {
  override name = 'GatewayError'
  readonly status: number
  override readonly code: GatewaySchemas['Error']['code'] | 'proxy_refused'
  /** The part of the request that is wrong, such as `order.signature`. */
  readonly field?: string
  /** The key had been refused before, and this is that refusal again. */
  readonly repeat: boolean

  constructor(status: number, { code, field, message, repeat }: Partial<GatewaySchemas['Error']> = {}) {
    super([field, message ?? `The server answered with status ${status}.`].filter(Boolean).join(': '))
    this.status = status
    this.code = code ?? 'proxy_refused'
    this.field = field
    this.repeat = repeat ?? false
  }
}

const ends: readonly Payment['status'][] = ['succeeded', 'refunded', 'voided', 'failed', 'cancelled']

type PrunedPayment = Pick<Payment, 'id' | 'status'> & Partial<Payment>

/** Reads the status with which `payment_pruned` ends its message. It throws any other error. */
function prunedPayment(id: string, error: unknown): PrunedPayment {
  if (!(error instanceof GatewayError) || error.code !== 'payment_pruned') throw error
  const status = ends.find((end) => error.message.endsWith(` ${end}`))
  if (!status) throw error
  return { id, status, reason: { code: 'pruned', message: error.message } }
}

/** No replica gave a definite answer, usually before the signal aborted. The request may or may not have been carried out. */
export class NoAnswerError extends TrestleError {
  override name = 'NoAnswerError'

  constructor(cause: unknown) {
    super(`The gateway gave no definite answer: ${describe(cause)} Try again with the same idempotency key.`, {
      code: 'no_answer',
      cause,
    })
  }
}

const maxOpenRequests = 256
/** Keeps a request under the gateway's limit on a body, even with the most metadata. */
const partSize = 200
const [firstBackoff, maxBackoff, waitEvery] = [50, 1000, 500]

/** It is longer than a gateway works on a statement. */
const statementTimeout = 60_000

/** Has a change made once, however often its request is repeated. */
const once = () => ({ header: { 'Idempotency-Key': crypto.randomUUID() } })
const textOf = (time: Date | string) => (time instanceof Date ? time.toISOString() : time)
const periodParams = ({ from, to }: Period, route?: string) => ({ query: { route, from: textOf(from), to: textOf(to) } })
/** A proxy says 404 while it has no route to its replica, and when it lacks the page for a 502 or a 504. */
const isTemporary = ({ status = 0, code }: { status?: number; code?: string } = {}): boolean =>
  status === 408 || status === 429 || status >= 500 || (status === 404 && code !== 'not_found')
/** The status text of an attempt whose connection was refused. */
const unsent = 'Not Sent'

/**
 * Whether the gateway has not stored a refusal, so that the same request could be accepted later, or by another replica.
 *
 * SECURITY: such a refusal says nothing about an earlier attempt that got no answer, and may still arrive.
 */
const mayPass = ({ code }: { code: string }): boolean => ['proxy_refused', 'unauthorized', 'forbidden'].includes(code)

/**
 * When a call gets no answer, a 429, a 5xx or a proxy's 404, it repeats its request at the next replica, until its signal aborts.
 * A proxy's refusal stands only if every replica gives one.
 */
export class Gateway {
  readonly #client: Client<paths>
  readonly #replicas: string[]
  readonly #attemptTimeout: number
  readonly #route?: string
  readonly #turns = new Semaphore(maxOpenRequests)

  constructor({ urls, apiKey, route, account, attemptTimeout = 5000 }: GatewayConfig) {
    this.#replicas = [urls].flat().map((url) => String(url).replace(/\/$/, ''))
    const [baseUrl] = this.#replicas
    if (!apiKey || !baseUrl || !this.#replicas.every((url) => /^https?:\/\//.test(url) && URL.canParse(url))) {
      throw new RefusedError('A gateway needs an apiKey, and at least one URL. Each URL must begin with http:// or https://.', {
        code: 'invalid_config',
      })
    }
    this.#attemptTimeout = attemptTimeout
    this.#route = route
    const headers = { Authorization: `Bearer ${apiKey}`, 'Trestle-Account': account }
    // A redirect would turn a POST into a GET, whose success would pass for a payment.
    this.#client = createClient<paths>({ baseUrl, redirect: 'manual', headers })
  }

  /** Returns once the gateway has the payment on disk. However often it is called with one key, one payment is made. */
  async create({ idempotency_key: key, ...body }: PaymentRequest, options: Abortable = {}): Promise<Payment> {
    // SECURITY: a header would trim the key, or turn a missing one into a text that every such call shares.
    if (typeof key !== 'string' || !/^[!-~]([ -~]*[!-~])?$/.test(key)) {
      const message = 'it must be printable ASCII characters, with no space at either end'
      throw new GatewayError(400, { code: 'invalid_request', field: 'idempotency_key', message })
    }
    const params = { header: { 'Idempotency-Key': key } }
    return this.#call((to) => this.#client.POST('/v1/payments', { ...to, params, body: this.#routed(body) }), options)
  }

  /** A signed order goes to the route that it was signed for. */
  #routed<Body extends GatewaySchemas['Request']>(request: Body): Body {
    return request.order ? request : { ...request, route: request.route ?? this.#route }
  }

  /** `create` for any number of payments. Each result has a `payment` or an `error`. After a `NoAnswerError`, call it again with all. */
  async createMany(requests: readonly PaymentRequest[], options: Abortable = {}): Promise<Result[]> {
    const [results, open] = [[] as Result[], [...requests.entries()]]
    const inDoubt: number[] = []
    const pending: typeof open = [] // These are being refused, and hold up no later part.
    while (open.length > 0) {
      const part = open.splice(0, partSize)
      const body = { payments: part.map(([, request]) => this.#routed(request)) }
      const onDoubt = (): void => void inDoubt.push(...part.map(([i]) => i))
      const answer = await this.#call((to) => this.#client.POST('/v1/payments/batch', { ...to, body }), {
        ...options,
        onDoubt,
      }).catch((error) => {
        throw error instanceof GatewayError && results.length > 0 ? new NoAnswerError(error) : error // Earlier parts are stored.
      })
      for (const [at, [i]] of part.entries()) results[i] = answer.results[at] as Result
      const again: typeof open = []
      for (const one of part) {
        const error = results[one[0]]?.error
        if (error?.code === 'refusal_pending') pending.push(one)
        else if (isTemporary(error)) again.push(one)
      }
      if (again.length + open.length === 0) again.push(...pending.splice(0))
      open.unshift(...again)
      if (again.length > 0) await nextTick(maxBackoff, options.signal)
    }
    const unsure = inDoubt.flatMap((i) => results[i]?.error ?? []).find(mayPass)
    if (unsure) throw new NoAnswerError(new GatewayError(unsure.status, unsure))
    return results
  }

  get(id: string, options: Abortable = {}): Promise<Payment> {
    return this.#call((to) => this.#client.GET('/v1/payments/{id}', { ...to, params: { path: { id } } }), options)
  }

  /** Returns one page. Pass its `next` as `cursor` for the following one. */
  list(query: Filter = {}, options: Abortable = {}): Promise<GatewaySchemas['Page']> {
    return this.#call((to) => this.#client.GET('/v1/payments', { ...to, params: { query } }), options)
  }

  /** Stops a payment that is still queued. */
  cancel(id: string, options: Abortable = {}): Promise<Payment> {
    return this.#call((to) => this.#client.POST('/v1/payments/{id}/cancel', { ...to, params: { path: { id } } }), options)
  }

  /** Returns up to 1,000 of the events after the one with that number. */
  async events(after = 0, options: Abortable = {}): Promise<GatewaySchemas['Event'][]> {
    const params = { query: { after, limit: 1000 } }
    return (await this.#call((to) => this.#client.GET('/v1/events', { ...to, params }), options)).events
  }

  /** Returns the treasury's address and balances, the queues, and the API key's limits. */
  account(options: Abortable = {}): Promise<GatewaySchemas['Account']> {
    return this.#call((to) => this.#client.GET('/v1/account', { ...to, params: { query: { route: this.#route } } }), options)
  }

  /** Returns the fee that a customer's order must offer. Give the order its `fee`, and its `fee_to` as `feeTo`. */
  quote({ direction, amount }: Pick<Terms, 'direction' | 'amount'>, options: Abortable = {}): Promise<GatewaySchemas['Quote']> {
    const params = { query: { route: this.#route, direction, amount } }
    return this.#call((to) => this.#client.GET('/v1/quote', { ...to, params }), options)
  }

  /** Returns the sums of a period: payments by kind, gas, and the treasury's balances. */
  statement(period: Period, { signal }: Abortable = {}): Promise<GatewaySchemas['Statement']> {
    const params = periodParams(period, this.#route)
    return this.#call((to) => this.#client.GET('/v1/statement', { ...to, params }), { signal, leastTimeout: statementTimeout })
  }

  /** Starts to download the payments and transactions that a statement counts. Reading the stream fails if it is cut short. */
  async statementLines(period: Period, format: 'csv' | 'json', { signal }: Abortable = {}): Promise<ReadableStream<Uint8Array>> {
    const params = periodParams(period, this.#route)
    const ask = (to: Attempt) => this.#client.GET(`/v1/statement/lines.${format}`, { ...to, params, parseAs: 'stream' })
    return (await this.#call(ask, { signal, leastTimeout: statementTimeout, isDownload: true })) as ReadableStream<Uint8Array>
  }

  /**
   * Polls until a payment has ended, or has a status in `until`. Check its status, since it may have failed.
   * After the gateway's retention it has only its `id`, its `status` and the reason `pruned`.
   */
  async wait(
    id: string,
    { until = [], signal }: Abortable & { until?: readonly Payment['status'][] } = {},
  ): Promise<Payment | PrunedPayment> {
    for (; ; await nextTick(waitEvery, signal)) {
      const payment = await this.get(id, { signal }).catch((error: unknown) => prunedPayment(id, error))
      if ([...ends, ...until].includes(payment.status)) return payment
    }
  }

  /** Makes an account that has no key yet. This and the methods below need the owner's API key. */
  createAccount(body: GatewaySchemas['AccountRequest'], options: Abortable = {}): Promise<ManagedAccount> {
    const params = once()
    return this.#call((to) => this.#client.POST('/v1/accounts', { ...to, params, body }), options)
  }

  /** Suspends or resumes an account, or replaces its limits. */
  updateAccount(account: string, body: GatewaySchemas['AccountUpdate'], options: Abortable = {}): Promise<ManagedAccount> {
    const params = { ...once(), path: { account } }
    return this.#call((to) => this.#client.POST('/v1/accounts/{account}', { ...to, params, body }), options)
  }

  getAccount(account: string, options: Abortable = {}): Promise<ManagedAccount> {
    return this.#call((to) => this.#client.GET('/v1/accounts/{account}', { ...to, params: { path: { account } } }), options)
  }

  /** Returns one page. Pass its `next` as `cursor` for the following one. */
  listAccounts(query: Query<'listAccounts'> = {}, options: Abortable = {}): Promise<GatewaySchemas['ManagedAccounts']> {
    return this.#call((to) => this.#client.GET('/v1/accounts', { ...to, params: { query } }), options)
  }

  /** Returns a new API key with its `secret`, which the gateway does not keep. */
  issueKey(account: string, body: GatewaySchemas['KeyRequest'], options: Abortable = {}): Promise<GatewaySchemas['Key']> {
    const params = { ...once(), path: { account } }
    return this.#call((to) => this.#client.POST('/v1/accounts/{account}/keys', { ...to, params, body }), options)
  }

  revokeKey(account: string, id: string, options: Abortable = {}): Promise<GatewaySchemas['Key']> {
    const params = { ...once(), path: { account, id } }
    return this.#call((to) => this.#client.POST('/v1/accounts/{account}/keys/{id}/revoke', { ...to, params }), options)
  }

  /** Adds or changes a webhook, and returns it with its `secret`. A new one gets the events from now on. */
  setWebhook(
    account: string,
    name: string,
    body: GatewaySchemas['WebhookRequest'],
    options: Abortable = {},
  ): Promise<GatewaySchemas['Webhook']> {
    const params = { ...once(), path: { account, name } }
    return this.#call((to) => this.#client.PUT('/v1/accounts/{account}/webhooks/{name}', { ...to, params, body }), options)
  }

  removeWebhook(account: string, name: string, options: Abortable = {}): Promise<ManagedAccount> {
    const params = { ...once(), path: { account, name } }
    return this.#call((to) => this.#client.DELETE('/v1/accounts/{account}/webhooks/{name}', { ...to, params }), options)
  }

  /** Lets API keys work again after a recovery, if `version` is that of the present list of accounts. */
  confirmAccounts(version: number, options: Abortable = {}): Promise<GatewaySchemas['AccountChange']> {
    const params = once()
    return this.#call((to) => this.#client.POST('/v1/account-confirmations', { ...to, params, body: { version } }), options)
  }

  /** Returns up to 1,000 entries of the log of who changed what, oldest first. */
  async accountChanges(
    query: Query<'listAccountChanges'> = {},
    options: Abortable = {},
  ): Promise<GatewaySchemas['AccountChange'][]> {
    const params = { query: { limit: 1000, ...query } }
    return (await this.#call((to) => this.#client.GET('/v1/account-changes', { ...to, params }), options)).changes
  }

  async #call<Body>(ask: (to: Attempt) => Promise<Answer<Body>>, options: CallOptions): Promise<Body> {
    const { signal } = options
    let cause: unknown
    let isInDoubt = false
    for (let backoff = firstBackoff; !signal?.aborted; backoff = Math.min(2 * backoff, maxBackoff)) {
      let refusals = 0
      for (const baseUrl of [...this.#replicas]) {
        const { data, error, response } = await ask({ baseUrl, fetch: (request) => this.#fetch(request, options) })
        if (data !== undefined) return data
        const failure = new GatewayError(response.status, Object(Object(error).error))
        if (!isTemporary(failure)) {
          const stands = failure.code !== 'proxy_refused' || ++refusals === this.#replicas.length
          if (stands) throw isInDoubt && mayPass(failure) ? new NoAnswerError(failure) : failure
        } else if (!isInDoubt && response.status !== 429 && response.statusText !== unsent) {
          isInDoubt = true
          options.onDoubt?.()
        }
        if (!signal?.aborted) cause = failure
        if (response.status === 429) backoff = maxBackoff
        this.#replicas.push(...this.#replicas.splice(this.#replicas.indexOf(baseUrl), 1))
      }
      await nextTick(backoff, signal)
    }
    throw new NoAnswerError(cause ?? signal.reason)
  }

  /** Turns a lost or a torn answer into a 503. */
  async #fetch(request: Request, { signal, leastTimeout = 0, isDownload }: CallOptions): Promise<Response> {
    const fetchWhole = () =>
      withTimeout(Math.max(this.#attemptTimeout, leastTimeout), signal, async (signal) => {
        const response = await fetch(request, { signal })
        if (!response.ok) return new Response(await response.text(), response)
        return isDownload ? response : Response.json(await response.json())
      })
    return this.#turns
      .run(fetchWhole, { signal })
      .catch((error) =>
        Response.json(
          { error: { message: describe(error) } },
          { status: 503, statusText: error?.cause?.code === 'ECONNREFUSED' ? unsent : '' },
        ),
      )
  }
}

/** The body of a download may take any time to read. `onDoubt` hears of a failed attempt that may still be carried out. */
type CallOptions = Abortable & { leastTimeout?: number; isDownload?: boolean; onDoubt?: () => void }
type Attempt = { baseUrl: string; fetch(request: Request): Promise<Response> }
type Answer<Body> = { data?: Body; error?: unknown; response: Response }

/** Converts what `authorize` returns to the `order` of a {@link PaymentRequest}. */
export function gatewayOrder({
  order,
  form,
  validBefore,
  tokenSignature,
  from,
  bridge,
  batches,
  signature,
  lastChainId,
}: Authorization): GatewaySchemas['Authorization'] {
  const { direction, to, amount, reference, numbered, ignoreQueue, fast, onward, refundTo, fee, feeTo, submitter } = order
  const [lifetime, offer] = [lifetimeOf(order), offerOf(order)]
  return {
    ...{ direction, to, amount, reference, numbered, from, bridge, batches, signature },
    ...((form || isFull(order)) && {
      form: form ?? 'full',
      onward,
      last_chain_id: lastChainId,
      refund_to: refundTo,
      fee,
      fee_to: feeTo,
      submitter,
    }),
    ...(fast && { fast, fill_fee_bps: offer.feeBps, fill_by: offer.fillBy }),
    lifetime: lifetime && lifetime * 1e9,
    ignore_queue: ignoreQueue,
    valid_before: validBefore,
    token_signature: tokenSignature,
  }
}
