// The bridge's users. No two orders have the same amount, so a token's Transfer event alone says whose it is.
import { randomBytes } from 'node:crypto'
import { setTimeout as sleep } from 'node:timers/promises'
import { concat, formatUnits, hashTypedData, keccak256, maxUint256, pad, toHex, zeroHash } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { eventually, pick, repeat, rpc, timed, view } from './ask.mjs'
import { fieldsOf, LEDGERS, orderStatement, UNIT } from './wire.mjs'

/** A batch makes its sender's signed orders void, so the first wallets sign orders and the others send batches. */
const SIGNING_WALLETS = 6
/** A wallet gets 150,000 to burn. One that has burned this much could not afford another whale and its small orders. */
const SPENDTHRIFT = 100_000
const stranger = () => toHex(randomBytes(20))
const between = (least, most) => least + Math.floor(Math.random() * (most - least))

const RECEIVE_WITH_AUTHORIZATION = fieldsOf('address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce')

export class Users {
  /** Until when lane 2 is used on Ashgrove. It takes a minute, which the end of the run would have to sit out. */
  whalesUntil = Infinity
  #commands = []
  #signedOrders = []
  #lastBatch = new Map()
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
  }

  /** Has some recipients refused, and gives each wallet tokens to burn by way of 3,000 deposits at once. */
  async prepare(meanwhile) {
    const { ashgrove, brindle } = this.network.ledgers
    await Promise.all([
      this.sender.call('brindle', this.network.account('admin'), brindle.bridge, 'setRefused', [this.refused.brindle[0], true]),
      ...this.refused.ashgrove.map((account) => this.sender.call('ashgrove', this.issuer, ashgrove.token, 'blacklist', [account])),
      ...this.wallets.map((wallet) => this.sender.call('ashgrove', wallet, ashgrove.token, 'approve', [ashgrove.bridge, maxUint256])),
    ])
    const funding = (wallet) => Array.from({ length: 150 }, () => this.order('ashgrove', wallet, 'batched', 999, wallet.address))
    await Promise.all(this.wallets.map((wallet) => this.#batch('ashgrove', wallet, funding(wallet))))
    const funds = this.record.orders.reduce((sum, { amount }) => sum + amount, 0)
    await meanwhile()
    const isFunded = async () => (await view(this.#node('brindle'), brindle.token, 'totalSupply')) === funds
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

  /** Sends 500 orders from each wallet that sends batches, all at once. */
  flood(ledger) {
    const orders = (wallet) => Array.from({ length: 500 }, () => this.order(ledger, wallet, 'flood', 1))
    return Promise.all(this.wallets.slice(SIGNING_WALLETS).map((wallet) => this.#batch(ledger, wallet, orders(wallet))))
  }

  /** The arguments of `depositFor` or `burnFor` for an order that is only to be simulated. */
  specimen = (ledger, owner, validBefore) => this.#authorize(ledger, owner, this.#argument({ recipient: this.recipients[0], amount: UNIT }), validBefore)

  /** Submits every signed order so far once more, as a relayer would after a pause: those that were refused must now pass, and no other. */
  async submitAgain() {
    for (const submit of [...this.#signedOrders]) await submit()
  }

  /** Has the issuer relent on one blocked recipient, and somebody else ask for its debt to be paid. */
  async collectDebt() {
    const { bridge, token } = this.network.ledgers.ashgrove
    const creditor = this.refused.ashgrove[1]
    if (!this.record.unblocked) await this.sender.call('ashgrove', this.issuer, token, 'unBlacklist', [creditor])
    this.record.unblocked = creditor
    const hash = await this.sender.call('ashgrove', this.issuer, bridge, 'payDebt', [creditor])
    await eventually('the debt to be paid', () => rpc(this.#node('ashgrove'), 'eth_getTransactionReceipt', hash))
  }

  /** An open loop: the next order is due on time, however long the last one takes. */
  async #traffic(signal, ledger) {
    const sending = []
    for (let due = Date.now(); !signal.aborted; await sleep(Math.max(0, due - Date.now()))) {
      const form = pick(this.forms)
      const wallet = pick(form === 'plain' ? this.wallets : form === 'batched' ? this.wallets.slice(SIGNING_WALLETS) : this.wallets.slice(0, SIGNING_WALLETS))
      const orders = Array.from({ length: form === 'batched' ? this.batchSize : 1 }, () => this.order(ledger, wallet, form))
      if (form === 'plain') sending.push(this.#bridge(ledger, wallet, '', [this.#argument(orders[0])], orders))
      else if (form === 'batched') sending.push(this.#batch(ledger, wallet, orders))
      else sending.push(this.#relay(ledger, wallet, orders[0], form === 'retried' ? 3 : 1))
      due += (1000 * orders.length) / this.rate
    }
    await Promise.all(sending)
  }

  order(ledger, wallet, form, units = this.#units(ledger, wallet), recipient = this.#recipient(ledger)) {
    const amount = units * UNIT + this.record.orders.length + 1
    const order = { ledger, form, amount, sender: wallet.address.toLowerCase(), recipient: recipient.toLowerCase() }
    // The contracts take a plain transfer from a sender of batches only if it has no reference. On Ashgrove, all have sent one.
    if (form === 'plain' && (ledger === 'ashgrove' || this.wallets.indexOf(wallet) >= SIGNING_WALLETS)) order.lacksRef = true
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

  #argument({ recipient, amount, lacksRef }) {
    return { recipient, amount, ref: lacksRef ? zeroHash : pad(toHex(amount)), lifetime: 0, chainId: this.network.ledgers.ashgrove.chain_id }
  }

  #bridge(ledger, account, suffix, args, orders, ifDropped) {
    const name = (ledger === 'ashgrove' ? 'deposit' : 'burn') + suffix
    const amounts = orders.map(({ amount }) => amount)
    const { bridge, feeFor } = this.network.ledgers[ledger]
    const value = feeFor && amounts.reduce((fees, amount) => fees + feeFor(amount), 0n)
    return this.sender.call(ledger, account, bridge, name, args, { amounts, ifDropped, value })
  }

  /** Each batch names its sender's history: the ledger's, or the one that the batch before will leave if that is still in the mempool. */
  async #batch(ledger, wallet, orders) {
    const [key, args] = [ledger + wallet.address, orders.map((order) => this.#argument(order))]
    const send = async (last) => {
      const isDropped = () => this.record.reorgs.some(({ dropped }) => dropped.includes(last.hash))
      const batches = await eventually('a history', async () => {
        const node = this.#node(ledger)
        const isWaiting = last && !isDropped() && !(await rpc(node, 'eth_getTransactionReceipt', last.hash))
        return isWaiting ? last.batches : this.#batchesOf(node, wallet)
      })
      const hash = await this.#bridge(ledger, wallet, 'Many', [args, keccak256(concat([batches, zeroHash]))], orders)
      return { hash, batches: keccak256(concat([batches, ...args.map(({ ref }) => ref)])) }
    }
    this.#lastBatch.set(key, Promise.resolve(this.#lastBatch.get(key)).then(send))
    await this.#lastBatch.get(key)
  }

  #batchesOf = async (node, { address }) => (await view(node, this.network.ledgers[node.ledger].references, 'historyOf', [address])).batches

  /** Signs an order once, and has other wallets submit it `times` times, and again whenever a reorg drops it. */
  async #relay(ledger, owner, order, times) {
    const args = await this.#authorize(ledger, owner, this.#argument(order), Math.floor(Date.now() / 1000) + 3600)
    const submit = () => this.#bridge(ledger, pick(this.wallets.filter((wallet) => wallet !== owner)), 'For', args, [order], submit)
    this.#signedOrders.push(submit)
    await Promise.all([0, 0, 3000].slice(0, times).map((delay) => sleep(delay).then(submit)))
  }

  async #authorize(ledger, owner, order, validBefore) {
    const end = this.network.ledgers[ledger]
    const terms = { owner: owner.address, validBefore, batches: await eventually('a history', () => this.#batchesOf(this.#node(ledger), owner)) }
    const statement = orderStatement(end, ledger === 'ashgrove' ? 'Deposit' : 'Burn', { ...order, ...terms })
    const authorization = { ...terms, signature: await owner.signTypedData(statement) }
    if (ledger === 'brindle') return [order, authorization]
    const tokenSignature = await owner.signTypedData({
      domain: { name: 'Stand-in Dollar', version: '1', chainId: end.chain_id, verifyingContract: end.token },
      types: { ReceiveWithAuthorization: RECEIVE_WITH_AUTHORIZATION },
      primaryType: 'ReceiveWithAuthorization',
      message: { from: owner.address, to: end.bridge, value: order.amount, validAfter: 0, validBefore, nonce: hashTypedData(statement) },
    })
    return [order, authorization, tokenSignature]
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
