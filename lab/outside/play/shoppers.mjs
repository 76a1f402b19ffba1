// Those who pay in a market: wallets with the SDK, and accounts of the gateway. Each writes down how it was told that its order ended.
import { burn, creditOf, deposit, pay, RefusedError, send, TrestleError } from '@trestle/sdk'
import { eventually, repeat } from './ask.mjs'
import { dollars } from './company.mjs'
import { seconds } from './faults.mjs'
import { ENDS } from './gateway.mjs'
import { HOME, unitsOf } from './market.mjs'

const ATTEMPTS = 5
const patiently = () => AbortSignal.timeout(150_000)
const onwardOf = ({ from, to }) => (from === HOME || to === HOME ? undefined : to)

/** The SDK's manual says to call again with the same order after any error but a refusal. Each such error is written down. */
export async function insist(record, action, client, call) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await action(client, call)
    } catch (error) {
      if (!(error instanceof TrestleError) || error instanceof RefusedError || attempt === ATTEMPTS) throw error
      record.retries.push({ at: Date.now(), code: error.code, error: error.message })
      await seconds(1)
    }
  }
}

/** An order as the SDK takes it. */
export function sdkOrder(order, more) {
  const terms = { to: order.recipient, amount: dollars(order.amount), reference: `${order.route}:${order.recipient}`, ...more }
  return order.from === HOME ? deposit({ ...terms, fast: order.isFast }) : burn({ ...terms, onward: onwardOf(order) })
}

/** Deposits 5,000 dollars for each address on a route. */
export function fund({ sdk }, account, route, addresses) {
  const orderOf = (to) => deposit({ to, amount: '5000', reference: `${route}:funds for ${to}` })
  return Promise.all(addresses.map((to) => pay(sdk[route], { account, order: orderOf(to), final: true, signal: patiently() })))
}

/** A wallet that `mayAbandon` an order does not look at it again once it is in a block, so a reorg can end it. */
export async function payByWallet(market, account, from, to, terms) {
  const order = market.order(account.address, from, to, { by: 'wallet', ...terms })
  const [client, call] = [market.sdk[order.route], { account, order: sdkOrder(order), signal: patiently() }]
  if (order.mayAbandon) return insist(market.record, send, client, call)
  const transfer = await insist(market.record, pay, client, { ...call, final: true, spendable: order.isFast })
  const { amount, tx } = creditOf(transfer) ?? {}
  market.record.answers.push({ recipient: order.recipient, at: Date.now(), end: transfer.stage, received: unitsOf(amount), tx: tx?.hash })
  // A call that has returned at the fill cannot send again what a reorg drops later. Its repeat does.
  if (order.isFast) await insist(market.record, pay, client, { ...call, final: true })
}

/** One API key of one account of the gateway. */
export class Caller {
  #ended = new Set()
  #taken = []
  #listening = new AbortController()
  #after = 0
  #keys = 0

  constructor(market, account, token = market.network.api_key) {
    Object.assign(this, { market, account, token })
    market.record.events ??= []
  }

  ask = (what, path, request) => this.market.gateway.insist(what, path, { token: this.token, ...request })

  /** A payment from a treasury. */
  pay(treasury, from, to, terms) {
    const order = this.market.order(treasury, from, to, { by: 'treasury', ...terms })
    const way = { route: order.route, direction: from === HOME ? 'deposits' : 'payouts', onward: onwardOf(order), speed: order.isFast ? 'fast' : undefined }
    return this.create(order, { recipient: order.recipient, amount: dollars(order.amount), ...way })
  }

  /** Every account counts its idempotency keys from 1, so they all use the same ones. A request that is taken is made again a little later. */
  async create(order, body) {
    const [key, asked] = [`key-${++this.#keys}`, Date.now()]
    Object.assign(order, { account: this.account, key, asked })
    const { status, code, at, json } = await this.ask('create', 'payments', { body, key })
    Object.assign(order, { status, code, answered: at, id: json.id, created: json.created })
    if (status !== 200) return
    this.#taken.push(order)
    await seconds(3)
    const again = await this.ask('repeat', 'payments', { body, key })
    order.again = { status: again.status, id: again.json.id }
  }

  /** Follows the account's events, from any replica, until its payments have settled. */
  listen() {
    repeat(this.#listening.signal, 300, () => this.#follow()).catch((error) => this.market.record.troubles.push(error.stack))
    return this
  }

  async #follow() {
    const { json, status, error } = await this.ask('events', `events?after=${this.#after}`)
    if (status !== 200) throw new Error(`the events of ${this.account} were refused: ${error}`)
    for (const { number, payment } of json.events) {
      this.#after = number
      this.market.record.events.push({ account: this.account, number, id: payment.id })
      if (ENDS.includes(payment.status)) this.#noteEnd(payment)
    }
  }

  /** Waits until the events have told the end of each payment that was taken. */
  settle() {
    const hasAll = () => this.#taken.every(({ id }) => this.#ended.has(id))
    return eventually(`the payments of ${this.account} to end`, hasAll).finally(() => this.#listening.abort())
  }

  #noteEnd({ id, recipient, status, amount, fill, destination, fee_paid: feePaid }) {
    this.#ended.add(id)
    const credit = { received: unitsOf(fill?.received ?? amount), tx: (fill?.tx ?? destination)?.hash }
    this.market.record.answers.push({ recipient, at: Date.now(), end: status, ...credit, feePaid: unitsOf(feePaid) })
  }
}
