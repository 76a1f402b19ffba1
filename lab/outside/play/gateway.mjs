// A client of the gateway that follows docs/gateway.md, and writes down all that it is told of each payment.
import { setTimeout as sleep } from 'node:timers/promises'
import { eventually, exchange, pick, timed } from './ask.mjs'
import { UNIT } from './wire.mjs'

export const ENDS = ['succeeded', 'refunded', 'voided', 'failed', 'cancelled']
/** A customer's order stays `queued` for one of these reasons until it expires, which most do only after their story. */
export const isSetAside = ({ status, reason }) => status === 'queued' && ['cancelling', 'screening_denied', 'recipient_refused'].includes(reason)
/** Whether an order has so long to live, at some time, that its story cannot wait for its end. */
export const outlasts = ({ validBefore }, at) => 1000 * validBefore > at + 600_000
export const PATIENCE_MS = 5000
const ATTEMPTS = 100
const PAGE = 1000

export const isDefinite = (status) => status < 500 && status !== 429

export class Gateway {
  /** The ID of each acknowledged order, and the last status that it was given. Both go by its amount. */
  ids = new Map()
  statuses = new Map()
  #bodies = new Map()
  #reasons = new Map()
  #setAside = new Map()
  /** The orders that a lost database no longer has. One that was cancelled is not sent again. */
  #forgotten = new Set()
  #texts = new Map()

  constructor(network, record) {
    Object.assign(this, { network, record, replicas: network.matching(/^gateway-\d/) })
    Object.assign(record, { calls: [], refusals: [], reports: [], texts: [], listings: [], losses: [] })
  }

  /** Makes one request of one replica. */
  async ask(what, path, { body, key, origin, amount, replica = pick(this.replicas), token = this.network.api_key } = {}) {
    const headers = { authorization: `Bearer ${token}`, ...(key && { 'idempotency-key': key }), ...(origin && { origin }) }
    const text = typeof body === 'string' ? body : JSON.stringify(body)
    const { result, error, asked, at } = await timed(() => exchange(`${replica.url}/v1/${path}`, text, headers, PATIENCE_MS))
    const json = result && JSON.parse(result.reply)
    const call = { what, key, amount, by: replica.name, asked, at, status: result?.status, code: json?.error?.code, error: json?.error?.message ?? error }
    if (call.code === 'refusal_pending') call.amount = amountOf(body.order ?? body)
    this.record.calls.push(call)
    return { ...call, json }
  }

  /** Repeats a request at the replicas in turn, until its answer is definite. */
  async insist(what, path, request = {}) {
    const first = this.replicas.indexOf(request.replica ?? pick(this.replicas))
    for (let attempt = 0; attempt < ATTEMPTS; attempt++) {
      const reply = await this.ask(what, path, { ...request, replica: this.replicas[(first + attempt) % this.replicas.length] })
      if (isDefinite(reply.status)) return reply
      await sleep(Math.min(250 * attempt, 2000))
    }
    throw new Error(`no replica of the gateway answered ${path}`)
  }

  /** Remembers the body of an order's request. */
  draft(order, body) {
    order.key ??= `key-${order.amount}`
    this.#bodies.set(order.amount, body)
    return order
  }

  bodyOf = ({ amount }) => this.#bodies.get(amount)

  create = async (order, replica) => this.#note(order, await this.insist('create', 'payments', { body: this.bodyOf(order), key: order.key, replica }))

  async createMany(orders) {
    const payments = orders.map((order) => ({ idempotency_key: order.key, ...this.bodyOf(order) }))
    const { json, ...call } = await this.insist('batch', 'payments/batch', { body: { payments } })
    if (call.status !== 200) throw new Error(`a batch was refused: ${call.error}`)
    const outcomes = json.results.map(({ payment, error }) => ({ ...call, ...error, json: payment }))
    await Promise.all(orders.map((order, i) => (isDefinite(outcomes[i].status) ? this.#note(order, outcomes[i]) : this.create(order))))
  }

  /** Sends a request that clashes with an acknowledged order. */
  clash = async (order, what, key, body) => this.#note(order, await this.insist(what, 'payments', { body, key }))

  async cancel(order) {
    order.cancelling ??= Date.now()
    const reply = this.#note(order, await this.insist('cancel', `payments/${this.ids.get(order.amount)}/cancel`, { body: '', amount: order.amount }))
    if (reply.status === 200) order.isCancelled = true
    if (reply.code === 'not_cancellable') order.keptSince ??= Date.now()
    // Only a database that has lost the payment does not know it.
    if (reply.code === 'payment_unknown' && this.record.losses.length) await this.create(order).then(() => this.cancel(order))
  }

  async lookUp(order) {
    const [byId, byKey] = await Promise.all([
      this.ask('get', `payments/${this.ids.get(order.amount)}`),
      this.ask('find', `payments?idempotency_key=${order.key}`),
    ])
    if (isDefinite(byId.status)) this.#note(order, byId)
    if (byKey.status === 200) this.#note(order, { ...byKey, json: byKey.json.payments[0], status: byKey.json.payments.length ? 200 : 404 })
  }

  /** Pages through a list. Only the list of all payments is also noted as reports of them. */
  async list(filter = {}) {
    const listing = { filter, amounts: [] }
    for (let cursor = ''; cursor !== undefined; ) {
      const { json, ...call } = await this.insist('list', `payments?${new URLSearchParams({ ...filter, limit: PAGE, ...(cursor && { cursor }) })}`)
      for (const payment of Object.keys(filter).length ? [] : json.payments) this.report(payment, call)
      listing.amounts.push(...json.payments.filter(({ refill }) => !refill).map(amountOf))
      cursor = json.next
    }
    this.record.listings.push(listing)
  }

  /** Waits until every acknowledged payment has been reported at its end, as set aside, or as a debt to a recipient who is still blocked. An order that `isStale` may be refused instead. */
  async settle(seconds) {
    let open = this.record.orders.filter(({ amount }) => this.ids.has(amount))
    const hasEnded = ({ amount, recipient, validBefore, isStale }, status = this.statuses.get(amount)) =>
      ENDS.includes(status) ||
      (isStale && status === 'queued' && this.#reasons.get(amount) === 'order_refused') ||
      (status === 'queued' && this.#setAside.has(amount) && (outlasts({ validBefore }, Date.now()) || this.#forgotten.has(amount))) ||
      (status === 'owed' && recipient !== this.record.unblocked)
    const look = async () => {
      await sleep(1000)
      const queued = open.filter((order) => order.form === 'sponsored' && this.statuses.get(order.amount) === 'queued' && !hasEnded(order))
      for (const order of queued.slice(0, 100)) await this.lookUp(order) // No event says that an order is set aside.
      open = open.filter((order) => !hasEnded(order))
      if (open.length) throw new Error(`${open.length} have not, and the first is ${this.statuses.get(open[0].amount)}: ${JSON.stringify(open[0])}`)
      return true
    }
    await eventually("the gateway's payments to end", look, seconds)
    // The gateway would send these once their recipient is unblocked, while the record is being closed.
    const refused = this.record.orders.filter(({ amount }) => this.#setAside.get(amount) === 'recipient_refused')
    await Promise.all(refused.map((order) => this.cancel(order)))
  }

  /** Notes what was said of a payment. The long parts repeat from report to report, so each is kept once, in `texts`. */
  report(payment, { what, asked, at, number }, amount = payment.refill ? undefined : amountOf(payment)) {
    const { id, idempotency_key: key, created, direction, speed, sender, recipient, reference, metadata, source, destination, as_of: asOf } = payment
    const terms = this.#keep([id, key, created, direction, speed, sender, recipient, payment.amount, reference, metadata])
    const place = asOf && this.#keep({ source, destination, asOf })
    const { status, reason, transfer, paid_out: paidOut } = payment
    this.record.reports.push({ amount, what, asked, at, number, status, reason: reason?.code, transfer, paidOut, terms, place })
    if (!ENDS.includes(this.statuses.get(amount))) this.statuses.set(amount, status)
    this.#reasons.set(amount, reason?.code)
    if (isSetAside({ status, reason: reason?.code })) this.#setAside.set(amount, reason.code)
    else this.#setAside.delete(amount)
  }

  #note({ amount }, reply) {
    const { what, asked, at, status, code, json } = reply
    if ((status === 404 || code === 'payment_unknown') && this.record.losses.length) this.#forgotten.add(amount)
    else if (status === 200) this.#forgotten.delete(amount)
    if (status !== 200) this.record.refusals.push({ amount, what, asked, at, status, code })
    else {
      this.ids.set(amount, json.id)
      this.report(json, reply, amount)
    }
    return reply
  }

  #keep(value) {
    const text = JSON.stringify(value)
    if (!this.#texts.has(text)) this.#texts.set(text, this.record.texts.push(text) - 1)
    return this.#texts.get(text)
  }
}

export const amountOf = ({ amount }) => Math.round(amount * UNIT)
