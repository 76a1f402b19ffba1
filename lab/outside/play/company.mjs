// A company that pays through its gateway, and sponsors its customers. Its orders have amounts of their own, as all users' do.
import { setTimeout as sleep } from 'node:timers/promises'
import { formatUnits, keccak256, toHex, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { askGatewayStatements } from './accountant.mjs'
import { eventually, pick, repeat, view } from './ask.mjs'
import { Gateway, isSetAside } from './gateway.mjs'
import { Listeners } from './listeners.mjs'
import { authorize, signBurns } from './orders.mjs'
import { DIRECTION, numbered, other, UNIT } from './wire.mjs'

const CAPITAL = 100_000_000
/** Only so many customers have dollars to deposit. */
const DEPOSITORS = 10
/** A spreadsheet, a shell, a query or a page would each read one of these as more than text. */
const REFERENCES = ['invoice 1042', '=1+1', 'O\'Brien & "Søn" <b>', '100%_', '0012']

export const dollars = (amount) => formatUnits(BigInt(amount), 6)
const inSeconds = (seconds) => Math.floor(Date.now() / 1000) + seconds

export function newCustomer() {
  const secret = generatePrivateKey()
  return { ...privateKeyToAccount(secret), secret, numbers: 0 }
}

export class Company {
  #orders = new Map()
  #listening = new AbortController()
  #work = new Set()

  /** Gives the replicas their hooks and any other `tables`, and the treasury its dollars. */
  static async open({ network, record, sender, users }, { customers, screens = true, maxBodyBytes = 20_000, tables = '' }) {
    const gateway = new Gateway(network, record)
    const listeners = new Listeners(network, record, gateway)
    const company = Object.assign(new Company(), { network, record, sender, users, gateway, listeners, treasury: network.account('treasury') })
    company.customers = Array.from({ length: customers }, newCustomer)
    record.company = { treasury: company.treasury.address.toLowerCase(), maxBodyBytes, shared: [] }

    const hooks = [await listeners.webhook(maxBodyBytes), screens ? await listeners.screening((amount) => company.#orders.get(amount)) : '']
    await Promise.all(gateway.replicas.map((replica) => network.reconfigure(replica, (toml) => [toml, tables, ...hooks].join('\n'))))
    await Promise.all(gateway.replicas.map((replica) => network.ready(replica)))

    const { token } = network.ledgers.ashgrove
    const funded = [company.treasury, ...company.customers.slice(0, DEPOSITORS)]
    for (const { address } of funded) await sender.call('ashgrove', users.issuer, token, 'mint', [address, CAPITAL * UNIT])
    await eventually(
      "the company's dollars",
      async () => (await view(await network.leader('ashgrove'), token, 'balanceOf', [funded.at(-1).address])) >= CAPITAL * UNIT,
    )
    users.holders.push(...funded)
    company.opened = Date.now()
    return company
  }

  /** Lets work go on by itself. `finish` waits for it. */
  meanwhile(work) {
    const running = work.catch((error) => this.record.troubles.push(error.stack)).finally(() => this.#work.delete(running))
    this.#work.add(running)
  }

  finish = () => Promise.all(this.#work)

  /** An open loop: so many times a second `begin` starts something, however long that then takes. */
  async pace(signal, rate, begin) {
    for (let due = Date.now(); !signal.aborted; due += 1000 / rate) {
      await sleep(Math.max(0, due - Date.now()))
      this.meanwhile(begin())
    }
  }

  /** Follows the events, and looks up payments old and new, until the story is closed. */
  listen({ follows = true } = {}) {
    const { gateway, listeners, record } = this
    const lookUp = async () => {
      const order = record.orders.at(-1 - Math.floor(Math.random() * Math.min(record.orders.length, pick([50, 1000, Infinity]))))
      if (gateway.ids.has(order.amount)) await gateway.lookUp(order)
    }
    const { signal } = this.#listening
    const loops = [repeat(signal, 30, lookUp), follows && repeat(signal, 200, () => listeners.follow())]
    this.listened = Promise.all(loops).catch((error) => record.troubles.push(error.stack))
    this.follows = follows
  }

  /** Reads the gateway's last word on everything. */
  async close() {
    const { gateway, listeners } = this
    this.#listening.abort()
    await this.listened
    if (this.follows) this.meanwhile(askGatewayStatements(this, this.opened))
    await this.finish()
    this.record.company.sawDebtPaid = Boolean(this.record.unblocked)
    await gateway.list()
    if (this.follows) {
      const filters = [{ status: 'failed' }, { direction: 'payouts', oldest_first: true }, ...REFERENCES.map((reference) => ({ reference }))]
      for (const filter of filters) await gateway.list(filter)
      await listeners.readAgain()
      while (await listeners.follow());
    }
    listeners.refusing.events = 0
    this.record.company.closed = Date.now()
    await eventually('the webhook to catch up', () => sleep(1000).then(() => this.#webhookHasAll()), 75)
    listeners.refusing.events = 1
  }

  #webhookHasAll() {
    const [last, listed] = [new Map(), new Map()]
    for (const report of this.record.reports) {
      if (report.what === 'list' && report.amount && !isSetAside(report)) listed.set(report.amount, report.status)
      if (report.what === 'webhook' && !(last.get(report.amount)?.number > report.number)) last.set(report.amount, report)
    }
    return [...listed].every(([amount, status]) => last.get(amount)?.status === status)
  }

  /** A recipient of a transfer from a ledger. A few are refused or blocked. */
  recipient = (ledger) => pick(Math.random() < 0.03 ? this.users.refused[other(ledger)] : this.users.recipients)

  /** Drafts a payment from the treasury. Its `form` is `treasury` or `instant`, and its `fate` is what the story means to do to it. */
  payment(ledger, form, units, recipient = this.recipient(ledger), { fate, key, ...fields } = {}) {
    const order = this.#order(ledger, this.treasury, form, units, recipient, { fate, key, reference: pick(REFERENCES), metadata: fields.metadata })
    const way = form === 'instant' ? { speed: 'instant', instant_only: true } : { direction: DIRECTION[ledger] }
    return this.gateway.draft(order, { recipient: order.recipient, amount: dollars(order.amount), reference: order.reference, ...way, ...fields })
  }

  /** Drafts a customer's order. A burn has the next number of the customer's window, and a deposit has a text. It also gives the call's `args`. */
  async signed(ledger, units, { customer = pick(this.customers.slice(0, ledger === 'ashgrove' ? DEPOSITORS : Infinity)), to, lasts = 3600, fate } = {}) {
    const [order, validBefore] = [this.#sponsored(ledger, customer, units, to ?? this.recipient(ledger), fate), inSeconds(lasts)]
    const args = await authorize(this.network.ledgers[ledger], customer, this.#argument(order), validBefore)
    return { order: this.#draftSigned(order, validBefore, args[1].signature, args[2]), args }
  }

  /** Drafts many burns, each given as a customer, units and a recipient. */
  async signedBurns(burns) {
    const [orders, validBefore] = [burns.map((burn) => this.#sponsored('brindle', ...burn)), inSeconds(3600)]
    const unsigned = orders.map((order, i) => ({ ...this.#argument(order), secret: burns[i][0].secret }))
    const signatures = await signBurns(this.network.ledgers.brindle, unsigned, validBefore)
    return orders.map((order, i) => this.#draftSigned(order, validBefore, signatures[i]))
  }

  /** Gives each customer about as many units as `needs` says, by deposits in the first lane, and waits until they can be spent. */
  async fundCustomers(needs) {
    const parts = (customer) => Array.from({ length: Math.ceil(needs(customer) / 999) }, () => this.payment('ashgrove', 'treasury', 999, customer.address))
    const orders = this.customers.flatMap(parts)
    for (let first = 0; first < orders.length; first += 1000) await this.gateway.createMany(orders.slice(first, first + 1000))
    const hasArrived = ({ amount }) => ['delivered', 'succeeded'].includes(this.gateway.statuses.get(amount))
    await eventually("the customers' tokens", () => orders.every(hasArrived), 80 + 12 * this.network.blockSeconds.ashgrove)
  }

  #order(ledger, owner, form, units, recipient, more) {
    const order = Object.assign(this.users.order(ledger, owner, form, units, recipient), { ref: undefined, drafted: Date.now(), ...more })
    this.#orders.set(order.amount, order)
    return order
  }

  #sponsored(ledger, customer, units, recipient, fate) {
    const order = this.#order(ledger, customer, 'sponsored', units, recipient, { fate })
    return Object.assign(order, ledger === 'brindle' ? { number: ++customer.numbers } : { text: `order-${order.amount}` })
  }

  #argument({ recipient, amount, number, text }) {
    return { recipient, amount, ref: text ? keccak256(toHex(text)) : numbered('0x', number), lifetime: 0, chainId: this.network.ledgers.ashgrove.chain_id }
  }

  #draftSigned(order, validBefore, signature, tokenSignature) {
    const { ledger, sender: from, recipient: to, amount, number, text } = order
    const { bridge, repairMark: batches = zeroHash } = this.network.ledgers[ledger]
    const terms = { from, to, amount: dollars(amount), direction: DIRECTION[ledger], valid_before: validBefore, batches }
    const reference = text ? { reference: text } : { numbered: { series: 'window', number } }
    order.validBefore = validBefore
    return this.gateway.draft(order, { order: { ...terms, ...reference, bridge, signature, token_signature: tokenSignature } })
  }
}
