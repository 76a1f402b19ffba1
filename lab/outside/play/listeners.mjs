// The ways in which a company hears from its gateway: a webhook, a screening hook, and the list of events.
import { createHash, createHmac, randomBytes } from 'node:crypto'
import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { serve } from './ask.mjs'
import { amountOf } from './gateway.mjs'

/** The screening hook holds an order whose fate is `held` for this long. */
const REVIEW_MS = 8000

export class Listeners {
  /** The share of posts that each hook refuses. */
  refusing = { events: 0.1, screening: 0 }
  /** The seconds that a refusal of events asks the gateway to wait. */
  retryAfter = undefined
  #secrets = { secret_file: randomBytes(32), old_secret_file: randomBytes(32) }
  #handled = new Set()
  #after = 0

  constructor(network, record, gateway) {
    Object.assign(this, { record, gateway, dir: network.dir })
    Object.assign(record, { signedPosts: [], screenings: [] })
    for (const [file, secret] of Object.entries(this.#secrets)) writeFileSync(join(this.dir, file), secret.toString('base64'), { mode: 0o600 })
  }

  /** Gives the table for a gateway's file, as `screening` does. */
  async webhook(maxBodyBytes) {
    const table = await this.#listen('events', ['secret_file', 'old_secret_file'], ({ events }, id) => {
      if (this.#handled.has(id)) return
      this.#handled.add(id)
      for (const { number, payment } of events) this.gateway.report(payment, { what: 'webhook', at: Date.now(), number })
    })
    return `[[webhook]]\nname = "company"\nmax_body_bytes = ${maxBodyBytes}\n${table}`
  }

  screening = async (orderOf) =>
    `[screening]\n${await this.#listen('screening', ['secret_file'], ({ payments }) => ({ decisions: payments.map((payment) => this.#decide(payment, orderOf)) }))}`

  /** Reads the next events, from either replica. It gives whether there were any. */
  async follow() {
    const last = await this.#read('feed', this.#after)
    this.#after = last ?? this.#after
    return last !== undefined
  }

  async readAgain() {
    for (let after = 0; after !== undefined; ) after = await this.#read('archive', after)
  }

  async #read(what, after) {
    const { json, ...call } = await this.gateway.insist(what, `events?after=${after}&limit=1000`)
    if (call.status !== 200) throw new Error(`the events after ${after} were refused: ${call.error}`)
    for (const { number, payment } of json.events) this.gateway.report(payment, { ...call, number })
    return json.events.at(-1)?.number
  }

  /** A payment that is to be withdrawn is allowed once it has been, so that only its cancellation keeps it from being paid. */
  #decide(payment, orderOf) {
    const { amount, fate, drafted, isCancelled } = (!payment.refill && orderOf(amountOf(payment))) || {}
    const isHeld = (fate === 'held' && Date.now() < drafted + REVIEW_MS) || (fate === 'withdrawn' && !isCancelled)
    const action = fate === 'denied' ? 'deny' : isHeld ? 'hold' : 'allow'
    this.record.screenings.push({ amount, action, at: Date.now() })
    return { id: payment.id, action, ...(isHeld && { retry_after: 3 }) }
  }

  async #listen(hook, files, take) {
    const url = await serve(0, ({ headers }, response, body) => {
      const [id, stamp] = [headers['webhook-id'], headers['webhook-timestamp']]
      const sign = (file) => `v1,${createHmac('sha256', this.#secrets[file]).update(`${id}.${stamp}.`).update(body).digest('base64')}`
      const [signature, expected] = [headers['webhook-signature'].split(' '), files.map(sign)].map((signatures) => signatures.sort().join(' '))
      const taken = Math.random() >= this.refusing[hook]
      const retryAfter = !taken && hook === 'events' && this.retryAfter
      const [digest, bytes] = [createHash('sha256').update(body).digest('base64'), Buffer.byteLength(body)]
      const events = JSON.parse(body).events?.map(({ number, payment }) => ({ number, payment: payment.id }))
      this.record.signedPosts.push({ hook, id, digest, bytes, events, at: Date.now(), stamp: 1000 * stamp, signature, expected, taken, retryAfter })
      if (taken) response.setHeader('content-type', 'application/json').end(JSON.stringify(take(JSON.parse(body), id)))
      else response.writeHead(503, retryAfter ? { 'retry-after': retryAfter } : {}).end()
    })
    return [`url = "${url}"`, ...files.map((file) => `${file} = "${join(this.dir, file)}"`), ''].join('\n')
  }
}
