// A business that lives on the API: it follows the stream from replica to replica, takes webhooks, and pages through lists.
import { createHash, createHmac, randomBytes } from 'node:crypto'
import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { createInterface } from 'node:readline'
import { Readable } from 'node:stream'
import { eventually, http, pick, repeat, serve, timed } from './ask.mjs'
import { seconds } from './faults.mjs'
import { askList } from './questions.mjs'
import { askHead, isAcceptedPayment, someTx } from './watchers.mjs'
import { UNIT } from './wire.mjs'

const SILENCE_MS = 15_000
const brief = ({ amount, kind, stage, source } = {}) => ({ amount, kind, stage, sourceBlock: source?.block })
const noted = ({ transfer, ...event }) => ({ ...event, ...brief(transfer), lane: transfer?.id?.split('/')[1], at: Date.now() })

export class Merchant {
  #following = new AbortController()
  #handled = new Set()

  constructor(network, record, account) {
    Object.assign(this, { network, record, account: account.toLowerCase(), apis: network.matching(/^api-/) })
    Object.assign(record, { merchant: this.account, stream: [], connections: [], posts: [], lists: [] })
  }

  async open() {
    const secret = randomBytes(32)
    const url = await serve(0, (...exchange) => this.#receive(secret, ...exchange))
    for (const api of this.apis) {
      writeFileSync(join(api.dir, 'hook.secret'), secret.toString('base64'), { mode: 0o600 })
      await this.network.reconfigure(
        api,
        (toml) => `${toml}\n[[webhook]]\nname = "shop"\nconnections = 256\nurl = "${url}"\nsecret_file = "hook.secret"\naddress = "${this.account}"\n`,
      )
      await this.network.ready(api)
    }
    const { signal } = this.#following
    this.followed = Promise.all([repeat(signal, 100, () => this.#follow()), ...this.apis.map((api) => repeat(signal, 200, () => this.#search(api)))])
    await eventually('the stream to open', () => this.record.connections.find(({ status }) => status === 200))
  }

  /** A debt is paid while the merchant listens. Its events are due once the block has been known for 5 s. */
  async hearTheEnd({ blocks, users }) {
    await users.collectDebt()
    await Promise.all(this.network.validators('ashgrove').map((node) => askHead(node, this.record, blocks)))
    await seconds(6)
    const { sender, recipient } = this.record.orders.at(-1)
    for (const api of this.apis) {
      for (const filter of [{}, { sender }, { recipient }, { address: this.account }]) await this.#list(api, filter)
    }
    this.record.closed = Date.now()
    this.#following.abort()
    await this.followed
  }

  /** One post in five is refused, and counts for nothing until it comes again. One whose ID has been handled is skipped. */
  #receive(secret, { headers }, response, body) {
    const [id, stamp] = [headers['webhook-id'], headers['webhook-timestamp']]
    const expected = `v1,${createHmac('sha256', secret).update(`${id}.${stamp}.${body}`).digest('base64')}`
    const taken = Math.random() > 0.2
    this.record.posts.push({
      id,
      digest: createHash('sha256').update(body).digest('base64'),
      at: Date.now(),
      stamp: 1000 * stamp,
      signature: headers['webhook-signature'],
      expected,
      taken,
      events: this.#handled.has(id) ? [] : JSON.parse(body).events.map(noted),
    })
    if (taken) this.#handled.add(id)
    response.writeHead(taken ? 204 : 500).end()
  }

  /** Listens to one replica for a few seconds, and hangs up wherever that is. */
  async #follow() {
    const { stream, connections } = this.record
    const [api, after] = [this.apis[connections.length % 2], stream.at(-1)?.place]
    const connection = { by: api.name, after, asked: Date.now() }
    connections.push(connection)
    // Until the first message there is no place to resume from, so it does not hang up.
    const hangUp = new AbortController() // Node may collect an `AbortSignal.timeout` that only `AbortSignal.any` refers to, and it then never fires.
    setTimeout(() => hangUp.abort(), after ? pick([700, 2000, 5000]) : SILENCE_MS)
    const signal = AbortSignal.any([this.#following.signal, hangUp.signal])
    await timed(async () => {
      const response = await fetch(`${api.url}/v1/events`, { headers: after ? { 'last-event-id': after } : {}, signal })
      connection.status = response.status
      let message = {}
      for await (const line of createInterface({ input: Readable.fromWeb(response.body).on('error', () => {}) })) {
        const [, field, value] = line.match(/^(id|data): ?(.*)/) ?? []
        if (field) message[field] = value
        if (line) continue
        if (message.id) stream.push({ place: message.id, ...(message.data && noted(JSON.parse(message.data))) })
        message = {}
      }
    })
    // Neither replica knows the branch that it was on, so it forgets its last second and resumes from before.
    if (connections.slice(-2).every(({ status }) => status === 410)) stream.splice(stream.findLastIndex(({ at }) => at < stream.at(-1).at - 1000) + 1)
  }

  async #search(api) {
    const refOf = ({ amounts: [first] }) => this.record.orders[(first % UNIT) - 1].ref
    const tx = someTx(this.record, (each) => isAcceptedPayment(each) && Number(refOf(each)))
    if (tx) await askList(api, this.record, { ref: refOf(tx) })
  }

  async #list({ name, url }, filter) {
    const list = { by: name, filter, transfers: [] }
    for (let cursor = ''; cursor !== undefined; ) {
      const page = await eventually(
        'a page',
        () => http(`${url}/v1/transfers?${new URLSearchParams({ ...filter, limit: 100, ...(cursor && { cursor }) })}`),
        10,
      )
      list.transfers.push(...page.transfers.map(brief))
      cursor = page.next
    }
    this.record.lists.push(list)
  }
}
