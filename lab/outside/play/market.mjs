// One run on a network of any number of routes. Each order pays an address of its own, so the tokens' logs alone say how it ended.
// Those logs are read once, at the end, so this keeps no block that a reorg has replaced. Nothing here judges.
import { randomBytes } from 'node:crypto'
import { createTrestle, onRoute, toUnits } from '@trestle/sdk'
import { decodeEventLog, toEventSelector, toHex, http as transport } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { eventually, rpc, statusOf, view } from './ask.mjs'
import { readTicks } from './cores.mjs'
import { Faults, seconds } from './faults.mjs'
import { Gateway } from './gateway.mjs'
import { Network } from './network.mjs'
import { Sender } from './sender.mjs'
import { abi, plain, UNIT } from './wire.mjs'

export const HOME = 'ashgrove'
/** Every recipient begins with this, so that it can be found in a `Queued` log of any layout. */
const MARK = '5eed5eed5eed'
const LISTS = ['orders', 'answers', 'retries', 'transfers', 'queued', 'faults', 'reorgs', 'txs', 'ticks']
const topicOf = (event) => toEventSelector(abi.find(({ name }) => name === event))

export const unitsOf = (dollars) => (dollars === undefined ? undefined : Number(toUnits(dollars)))

export class Market {
  #work = []
  #watched = new Set()

  /** A story has steps to take `before` the books are opened, `during` the traffic, and `after` all of its calls have returned. */
  static async play(story, record, bin, dir, say, reach) {
    const market = new Market(await Network.start(bin, dir, story), record, say)
    say('the network is up; funding the users')
    await story.before(market)
    record.opening = await market.#readBooks()
    record.ticks.push(readTicks())
    await market.meanwhile(story.during(market))
    say('the story is over; waiting for every transfer to end')
    reach('draining')
    await Promise.all(market.#work)
    await market.meanwhile(story.after?.(market))
    await market.meanwhile(market.#drain())
    record.ticks.push(readTicks())
    await market.#close()
    market.network.stop()
    record.troubles.push(...market.network.panics())
    market.network.eraseData()
  }

  constructor(network, record, say) {
    Object.assign(record, { isMarket: true, end: {}, ...Object.fromEntries(LISTS.map((name) => [name, []])) })
    const sender = new Sender(network, record)
    Object.assign(this, { network, record, sender, faults: new Faults(network, sender, record, say), gateway: new Gateway(network, record) })
    this.routes = { brindle: network.listed, ...Object.fromEntries(Object.entries(network.routes ?? {}).map(([name, { ledgers }]) => [name, ledgers])) }
    this.tokens = { [HOME]: network.listed.ashgrove.token, ...this.#byRoute(({ brindle }) => brindle.token) }
    record.escrows = plain(this.#byRoute(({ ashgrove }) => ashgrove.custodian))
    this.wallets = network.wallets.map(({ private_key }) => privateKeyToAccount(private_key))
    for (const address of [...Object.values(record.escrows), ...this.wallets.map(({ address }) => address)]) this.watch(address)

    const nodes = (ledger) => [ledger, network.validators(ledger).map((node) => transport(node.rpc))]
    const client = createTrestle({
      network: { home: HOME, routes: Object.entries(this.routes).map(([name, ends]) => ({ name, ...ends })) },
      nodes: Object.fromEntries(Object.keys(this.tokens).map(nodes)),
      api: network.matching(/^api-/).map(({ url }) => url),
    })
    this.sdk = this.#byRoute((_, name) => onRoute(client, name))
  }

  #byRoute = (make) => Object.fromEntries(Object.entries(this.routes).map(([name, ends]) => [name, make(ends, name)]))

  /** Has the books include an account, and gives its address as the record has it. */
  watch(address) {
    this.#watched.add(plain(address))
    return plain(address)
  }

  /** Lets work go on by itself. A failure is written down, and the run goes on. */
  meanwhile(work) {
    this.#work.push(Promise.resolve(work).catch((error) => this.record.troubles.push(`${error.code ?? ''} ${error.stack}`)))
    return this.#work.at(-1)
  }

  /** Starts `deal` so many times a second, without waiting for it, while `plot` lasts. */
  async trade(rate, deal, plot) {
    const over = this.meanwhile(plot).then(() => true)
    while (!(await Promise.race([over, seconds(1 / rate)]))) this.meanwhile(deal())
  }

  /** Notes an order of 2 to 40 dollars from one ledger to another. It is onward if neither is the home ledger. */
  order(sender, from, to, terms) {
    const [recipient, amount] = [`0x${MARK}${randomBytes(14).toString('hex')}`, 2 * UNIT + Math.floor(Math.random() * 38 * UNIT)]
    const route = from === HOME ? to : from
    const order = { sender: plain(sender), recipient, amount, from, to, route, began: Date.now(), ...terms }
    this.record.orders.push(order)
    return order
  }

  async mintDollars(accounts) {
    const [issuer, token] = [this.network.account('issuer'), this.tokens[HOME]]
    for (const address of accounts) await this.sender.call(HOME, issuer, token, 'mint', [address, 1_000_000 * UNIT])
    await eventually('the dollars', async () => (await view(await this.network.leader(HOME), token, 'balanceOf', [accounts.at(-1)])) >= 1_000_000 * UNIT)
  }

  async #statuses(route) {
    const { ashgrove, brindle } = this.routes[route]
    return Promise.all([statusOf(await this.network.leader(HOME), ashgrove), statusOf(await this.network.leader(route), brindle)])
  }

  /** Nobody waits for a deposit that only repays a filler, or that its sender has abandoned. */
  async #drain() {
    const hashes = (tallies) => tallies.map(({ hash }) => hash).join()
    const isLevel = ([home, away]) => hashes(home.outbox) === hashes(away.cursors) && hashes(away.outbox) === hashes(home.cursors)
    for (const route of Object.keys(this.routes).filter((name) => name !== this.record.counterfeit?.route))
      await eventually(`every transfer of ${route} to end`, async () => isLevel(await this.#statuses(route)))
  }

  async #readBooks() {
    const books = {}
    for (const [ledger, token] of Object.entries(this.tokens)) {
      const node = await this.network.leader(ledger)
      const number = await rpc(node, 'eth_blockNumber')
      books[ledger] = { number: Number(number), supply: await view(node, token, 'totalSupply', [], number), balances: {} }
      for (const address of this.#watched) books[ledger].balances[address] = await view(node, token, 'balanceOf', [address], number)
    }
    return books
  }

  async #close() {
    const { record, network } = this
    Object.assign(record, { end: await this.#readBooks(), times: {}, routes: {} })
    for (const ledger of Object.keys(this.tokens)) await this.#readLogs(ledger)
    for (const route of Object.keys(this.routes)) {
      const [statuses, audit] = [await this.#statuses(route), await network.trestle(['audit', '--route', route])]
      const confirmations = statuses.map((status) => status.confirmations.current[0])
      record.routes[route] = { pauses: statuses.map(({ lastPause }) => lastPause.id), confirmations, audit: { code: audit.code, says: audit.stderr } }
    }
  }

  async #readLogs(ledger) {
    const { record } = this
    const [node, first, last] = [await this.network.leader(ledger), record.opening[ledger].number + 1, record.end[ledger].number]
    const times = {}
    for (let number = first; number <= last; number++) times[number] = 1000 * (await rpc(node, 'eth_getBlockByNumber', toHex(number), false)).timestamp
    record.times[ledger] = times
    const logsOf = (event, address) => rpc(node, 'eth_getLogs', { fromBlock: toHex(first), toBlock: toHex(last), address, topics: [topicOf(event)] })
    const placeOf = ({ blockNumber, transactionHash }) => ({ ledger, block: Number(blockNumber), tx: transactionHash })
    for (const log of await logsOf('Transfer', this.tokens[ledger])) record.transfers.push({ ...placeOf(log), ...plain(decodeEventLog({ abi, ...log }).args) })
    for (const route of ledger === HOME ? Object.keys(this.routes) : [ledger]) {
      for (const log of await logsOf('Queued', this.routes[route][ledger === HOME ? 'ashgrove' : 'brindle'].bridge)) {
        for (const [recipient] of log.data.matchAll(`${MARK}.{28}`)) record.queued.push({ ...placeOf(log), route, recipient: `0x${recipient}` })
      }
    }
  }
}
