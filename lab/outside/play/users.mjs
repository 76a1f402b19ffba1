// The bridge's users. No two orders have the same amount, so a token's Transfer event alone says whose it is.
import { randomBytes } from 'node:crypto'
import { setTimeout as sleep } from 'node:timers/promises'
import { concat, formatUnits, maxUint256, pad, toHex, zeroHash } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { eventually, pick, repeat, rpc, timed, view } from './ask.mjs'
import { authorize } from './orders.mjs'
import { batchOf, LEDGERS, laneOf, numbered, other, UNIT } from './wire.mjs'

/** The first wallets take no part in a flood. */
const QUIET_WALLETS = 6
/** A wallet gets 150,000 to burn. One that has burned this much could not afford another whale and its small orders. */
const SPENDTHRIFT = 100_000
export const stranger = () => toHex(randomBytes(20))
export const between = (least, most) => least + Math.floor(Math.random() * (most - least))

export class Users {
  /** Until when lane 2 is used on Ashgrove. It takes a minute, which the end of the run would have to sit out. */
  whalesUntil = Infinity
  #commands = []
  #signedOrders = []
  #numbers = new Map()
  #burned = new Map()

  /**
   * `rate` is the orders a second on each ledger, `mix` how often each form is drawn, and `largeShare` the share of orders
   * that are too large for lane 0. `byCommand` adds payments by `trestle deposit`.
   */
  constructor(network, sender, record, { rate, mix, batchSize, largeShare, byCommand }) {
    Object.assign(this, { network, sender, record, rate, batchSize, largeShare, byCommand })
    this.forms = record.forms.flatMap((form) => Array(mix[form]).fill(form))
    // The first wallet is the key in client.toml, and is left to the `trestle` command.
    ;[this.commander, ...this.wallets] = network.wallets.map(({ private_key }) => privateKeyToAccount(private_key))
    this.recipients = record.recipients = Array.from({ length: 40 }, stranger)
    this.refused = record.refused = { brindle: [stranger()], ashgrove: [stranger(), stranger()] }
    this.issuer = network.account('issuer')
    /** The accounts that may hold money before the first order. Every other is new. */
    this.holders = [this.commander, ...this.wallets, ...network.spareWallets, network.account('attacker')]
  }

  /** Has some recipients refused, and gives each wallet tokens to burn by way of 3,000 deposits at once. */
  async prepare(meanwhile) {
    const { ashgrove, brindle } = this.network.ledgers
    await Promise.all([
      this.network.asAdmin('refuse', this.refused.brindle[0]),
      ...this.refused.ashgrove.map((account) => this.sender.call('ashgrove', this.issuer, ashgrove.token, 'blacklist', [account])),
      ...this.wallets.map((wallet) => this.sender.call('ashgrove', wallet, ashgrove.token, 'approve', [ashgrove.bridge, maxUint256])),
    ])
    const funding = (wallet) => Array.from({ length: 150 }, () => this.order('ashgrove', wallet, 'batched', 999, wallet.address))
    await Promise.all(this.wallets.map((wallet) => this.#batch('ashgrove', wallet, funding(wallet))))
    const funds = this.record.orders.reduce((sum, { amount }) => sum + amount, 0)
    await meanwhile()
    const balances = () => Promise.all(this.wallets.map(({ address }) => view(this.#node('brindle'), brindle.token, 'balanceOf', [address])))
    const isFunded = async () => (await sleep(400).then(balances)).reduce((sum, balance) => sum + balance) === funds
    await eventually('the first mints', isFunded, 80 + 10 * this.network.blockSeconds.ashgrove)
  }

  async send(signal) {
    await Promise.all([...LEDGERS.map((ledger) => this.#traffic(signal, ledger)), this.byCommand && repeat(signal, 1000, () => this.#command())])
    // Whatever became of each command's transaction, saying it again must leave the payment made once.
    for (const command of this.#commands) await this.#insist(command)
  }

  /** Sends one order of a chosen size, and gives it with its transaction. */
  async pay(ledger, wallet, units, recipient = pick(this.recipients)) {
    const order = this.order(ledger, wallet, 'plain', units, recipient)
    return { ...order, tx: await this.#bridge(ledger, wallet, '', [this.#argument(order)], [order]) }
  }

  sendWhales = () => Promise.all(this.wallets.slice(0, 3).flatMap((wallet) => LEDGERS.map((ledger) => this.pay(ledger, wallet, 30_000))))

  /** Sends what light traffic may not happen to have: a transfer in each deeper lane, and one that is refused or blocked. */
  sendEveryKind(ledgers = LEDGERS) {
    const kinds = (ledger) => [[2000], [30_000], [5, this.refused[other(ledger)].at(-1)]]
    return Promise.all(
      this.wallets.slice(0, 3).flatMap((wallet) => ledgers.flatMap((ledger) => kinds(ledger).map((kind) => this.pay(ledger, wallet, ...kind)))),
    )
  }

  /** Sends 500 orders from each wallet that sends batches, all at once. */
  flood(ledger) {
    const orders = (wallet) => Array.from({ length: 500 }, () => this.order(ledger, wallet, 'flood', 1))
    return Promise.all(this.wallets.slice(QUIET_WALLETS).map((wallet) => this.#batch(ledger, wallet, orders(wallet))))
  }

  /** The arguments of `depositFor` or `burnFor` for an order that is only to be simulated. */
  specimen = (ledger, owner, ref, validBefore) =>
    authorize(this.network.ledgers[ledger], owner, this.#argument({ recipient: this.recipients[0], amount: UNIT, ref }), validBefore)

  /**
   * Submits every signed order so far once more, as a relayer would after a pause: those that were refused must now pass, and no other.
   * One from before a repair must be refused as it is, and is then signed again.
   */
  async submitAgain() {
    for (const submit of [...this.#signedOrders]) await submit()
  }

  /** Has the issuer relent on one blocked recipient, and somebody else ask once for its debt to be paid. It gives what is still owed. */
  async collectPart() {
    const { bridge, token, custodian } = this.network.ledgers.ashgrove
    const creditor = this.refused.ashgrove[1]
    if (!this.record.unblocked) await this.sender.call('ashgrove', this.issuer, token, 'unBlacklist', [creditor])
    this.record.unblocked = creditor
    const hash = await this.sender.call('ashgrove', this.issuer, bridge, 'payDebt', [creditor])
    const { blockHash } = await eventually('the debt to be paid', () => rpc(this.#node('ashgrove'), 'eth_getTransactionReceipt', hash))
    return eventually('the rest of the debt', () => view(this.#node('ashgrove'), custodian, 'owed', [creditor], { blockHash }))
  }

  /** A payment stops at a range that was struck, so it may take several. */
  async collectDebt() {
    await eventually('the whole debt to be paid', async () => (await this.collectPart()) === 0)
  }

  /** An open loop: the next order is due on time, however long the last one takes. */
  async #traffic(signal, ledger) {
    const sending = []
    for (let due = Date.now(); !signal.aborted; await sleep(Math.max(0, due - Date.now()))) {
      const form = pick(this.forms)
      const wallet = pick(this.wallets)
      const orders = Array.from({ length: form === 'batched' ? this.batchSize : 1 }, () => this.order(ledger, wallet, form))
      if (form === 'plain') sending.push(this.#bridge(ledger, wallet, '', [this.#argument(orders[0])], orders))
      else if (form === 'batched') sending.push(this.#batch(ledger, wallet, orders, Math.random() < 0.25))
      else sending.push(this.#relay(ledger, wallet, orders[0], form === 'retried' ? 3 : 1))
      due += (1000 * orders.length) / this.rate
    }
    await Promise.all(sending)
  }

  order(ledger, wallet, form, units = this.#units(ledger, wallet), recipient = this.#recipient(ledger)) {
    const amount = units * UNIT + this.record.orders.length + 1
    const order = { ledger, form, amount, sender: wallet.address.toLowerCase(), recipient: recipient.toLowerCase() }
    order.ref = form === 'plain' && Math.random() < 0.5 ? zeroHash : pad(toHex(amount))
    if (ledger === 'brindle') this.#burned.set(wallet, (this.#burned.get(wallet) ?? 0) + units)
    this.record.orders.push(order)
    return order
  }

  #units(ledger, wallet) {
    const mayBeWhale = ledger === 'brindle' ? !(this.#burned.get(wallet) > SPENDTHRIFT) : Date.now() < this.whalesUntil
    const luck = Math.random()
    if (luck < this.largeShare / 10 && mayBeWhale) return between(25_000, 26_000)
    return luck < this.largeShare ? between(1000, 1500) : between(1, 20)
  }

  #recipient = (ledger) => pick(Math.random() < 0.03 ? this.refused[ledger === 'ashgrove' ? 'brindle' : 'ashgrove'] : this.recipients)
  #node = (ledger) => pick(this.network.nodes(ledger))

  #argument({ recipient, amount, ref }) {
    return { recipient, amount, ref, lifetime: 0, chainId: this.network.ledgers.ashgrove.chain_id }
  }

  #bridge(ledger, account, suffix, args, orders, ifDropped) {
    const name = (ledger === 'ashgrove' ? 'deposit' : 'burn') + suffix
    const amounts = orders.map(({ amount }) => amount)
    const { bridge, feeFor } = this.network.ledgers[ledger]
    const value = feeFor && amounts.reduce((fees, amount) => fees + feeFor(amount), 0n)
    return this.sender.call(ledger, account, bridge, name, args, { amounts, ifDropped, value })
  }

  /** A wallet keeps a series for each lane, unless it `usesTexts`. No batch waits for another, and one that a reorg drops leaves a gap. */
  #batch(ledger, wallet, orders, usesTexts) {
    const groups = [0, 1, 2].map((lane) => orders.filter(({ amount }) => laneOf(amount) === lane))
    for (const [lane, group] of usesTexts ? [] : groups.entries()) {
      const series = concat([toHex(`${ledger[0]}${lane}`), wallet.address.slice(0, 34).toLowerCase()])
      const first = this.#numbers.get(series) ?? 0
      this.#numbers.set(series, first + group.length)
      for (const [i, order] of group.entries()) order.ref = numbered(series, first + i)
    }
    const lifetimeOrChain = ledger === 'ashgrove' ? 0 : this.network.ledgers.ashgrove.chain_id
    return this.#bridge(ledger, wallet, 'Many', [lifetimeOrChain, batchOf(groups.filter(({ length }) => length))], orders)
  }

  /** Signs an order once, and has other wallets submit it `times` times, and again whenever a reorg drops it. */
  async #relay(ledger, owner, order, times) {
    const validBefore = Math.floor(Date.now() / 1000) + 3600
    const sign = () => authorize(this.network.ledgers[ledger], owner, this.#argument(order), validBefore)
    let args = await sign()
    const anyRelayer = () => pick(this.wallets.filter((wallet) => wallet !== owner))
    const submit = (relayer = anyRelayer()) => this.#bridge(ledger, relayer, 'For', args, [order], submit)
    this.#signedOrders.push(async () => {
      // One relayer sends both, so the old order runs first, while its reference may still be free.
      const relayer = anyRelayer()
      if (args[1].batches !== (this.network.ledgers[ledger].repairMark ?? zeroHash)) {
        this.record.staleOrders.push({ amount: order.amount, tx: await this.#bridge(ledger, relayer, 'For', args, [order]) })
        args = await sign()
      }
      await submit(relayer)
    })
    await Promise.all([0, 0, 3000].slice(0, times).map((delay) => sleep(delay).then(() => submit())))
  }

  /** Pays by `trestle deposit`, which is killed part-way and then run again with the same reference. */
  async #command() {
    const order = this.order('ashgrove', this.commander, 'command', between(1, 20), pick(this.recipients))
    const args = ['deposit', formatUnits(BigInt(order.amount), 6), '--to', order.recipient, '--ref', `order-${order.amount}`]
    this.#commands.push({ order, args })
    await this.network.trestle(args, between(50, 1500))
    await this.#insist({ order, args })
  }

  async #insist({ order, args }) {
    for (let attempt = 0; attempt < 5; attempt++) {
      const { asked, at, result } = await timed(() => this.network.trestle(args, 20_000))
      this.record.commands.push({ amount: order.amount, asked, at, ...result })
      if (result.code === 0) return
      await sleep(1000)
    }
  }
}
