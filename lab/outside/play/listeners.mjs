// The ways in which a company hears from its gateway: a webhook, a screening hook, and the list of events.
import { createHmac, randomBytes } from 'node:crypto'
import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { serve } from './ask.mjs'
import { amountOf } from './gateway.mjs'

/** The screening hook holds an order whose fate is `held` for this long. */
const REVIEW_MS = 8000

export class Listeners {
  /** The share of posts that each hook refuses. */
  refusing = { events: 0.1, screening: 0 }
  #secret = randomBytes(32)
  #after = 0

  constructor(network, record, gateway) {
    Object.assign(this, { record, gateway, secretFile: join(network.dir, 'hook.secret') })
    Object.assign(record, { signedPosts: [], screenings: [] })
    writeFileSync(this.secretFile, this.#secret.toString('base64'), { mode: 0o600 })
  }

  /** Gives the table for a gateway's file, as `screening` does. */
  async webhook(maxBodyBytes) {
    const table = await this.#listen('events', ({ events }) => {
      for (const { number, payment } of events) this.gateway.report(payment, { what: 'webhook', at: Date.now(), number })
    })
    return `[[webhook]]\nname = "company"\nmax_body_bytes = ${maxBodyBytes}\n${table}`
  }

  screening = async (orderOf) =>
    `[screening]\n${await this.#listen('screening', ({ payments }) => ({ decisions: payments.map((payment) => this.#decide(payment, orderOf)) }))}`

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

  async #listen(hook, take) {
    const url = await serve(0, ({ headers }, response, body) => {
      const [id, stamp] = [headers['webhook-id'], headers['webhook-timestamp']]
      const expected = `v1,${createHmac('sha256', this.#secret).update(`${id}.${stamp}.`).update(body).digest('base64')}`
      const taken = Math.random() >= this.refusing[hook]
      const [signature, bytes] = [headers['webhook-signature'], Buffer.byteLength(body)]
      this.record.signedPosts.push({ hook, at: Date.now(), stamp: 1000 * stamp, signature, expected, taken, bytes })
      response.writeHead(taken ? 200 : 500, { 'content-type': 'application/json' }).end(taken ? JSON.stringify(take(JSON.parse(body))) : undefined)
    })
    return `url = "${url}"\nsecret_file = "${this.secretFile}"\n`
  }
}
