// Payments that cannot be told apart by their amounts. Each errand has a recipient of its own, and wallets that the other users lack.
import { execFile } from 'node:child_process'
import { randomBytes } from 'node:crypto'
import { promisify } from 'node:util'
import { formatUnits, maxUint256, toHex } from 'viem'
import { eventually, rpc, timed } from './ask.mjs'
import { batchOf, numbered, UNIT } from './wire.mjs'

const BATCH = 500
const LONGEST_RUN_MS = 150_000
/** A shell reads each of these otherwise than Go or JSON quotes it. */
const AWKWARD_REFERENCES = ['rent $500 May', 'invoice `7` \\ "é"', "row 3's\u200dé!"]
/** These look like other references, so they are refused. */
const UNCLEAN_REFERENCES = ['invoice\u00a07', "row 3's\r", "row 3's\u200d!"]

export class Errands {
  constructor(network, sender, record) {
    Object.assign(this, { network, sender, record, wallets: network.spareWallets })
  }

  /** Notes that a wallet means to make `count` equal payments to one recipient. */
  open(what, ledger, wallet, units, count, recipient = toHex(randomBytes(20))) {
    const errand = { what, ledger, sender: wallet.address.toLowerCase(), recipient: recipient.toLowerCase(), amount: units * UNIT, count, runs: [] }
    this.record.errands.push(errand)
    return errand
  }

  /** The arguments of `trestle` for one of an errand's payments, through `nodes` or else the validators. */
  #command({ ledger, sender, recipient, amount }, nodes) {
    const wallet = this.wallets.find(({ address }) => address.toLowerCase() === sender)
    const config = this.network.clientFile(nodes, wallet.keystore)
    return [ledger === 'ashgrove' ? 'deposit' : 'burn', formatUnits(BigInt(amount), 6), '--to', recipient, '--config', config]
  }

  /** Runs the command until its outcome is known, as exit code 1 asks. */
  async pay(errand, reference, nodes, flags = []) {
    const args = [...this.#command(errand, nodes), '--ref', reference, '--wait', '--final', ...flags]
    const attempt = async () => {
      const { result, ...times } = await timed(() => this.network.trestle(args, LONGEST_RUN_MS))
      errand.runs.push({ reference, ...times, ...result })
      return result.code !== 1
    }
    await eventually(`${errand.what} to end`, attempt, LONGEST_RUN_MS / 1000)
  }

  /** Runs the command once. */
  send = (errand, reference, nodes, flags = []) => this.network.trestle([...this.#command(errand, nodes), '--ref', reference, ...flags], 20_000)

  /** Gives a wallet tokens to burn. */
  fund = (wallet, units) => this.pay(this.open('a deposit to oneself', 'ashgrove', wallet, units, 1, wallet.address), 'funds')

  /** Lets a payment time out, and pastes the advice that it prints into a shell. Then pays with unclean references, and twice with an empty one. */
  async followAdvice(wallet) {
    const shell = (args, pasted) => timed(() => promisify(execFile)('sh', ['-c', `"$0" "$@" ${pasted}`, this.network.program, ...args], { timeout: 60_000 }))
    for (const reference of AWKWARD_REFERENCES) {
      const errand = this.open('advice that is pasted into a shell', 'ashgrove', wallet, 10, 1)
      const { stderr } = await this.network.run([...this.#command(errand), '--ref', reference, '--wait', '--timeout', '4s'])
      errand.advice = stderr.match(/same command with (--ref.*) to carry on/s)?.[1]
      if (errand.advice) await shell(this.#command(errand), errand.advice)
      // Advice that names no reference means the same command.
      await this.pay(errand, reference)
    }
    for (const reference of UNCLEAN_REFERENCES) await this.pay(this.open('an unclean reference', 'ashgrove', wallet, 10, 0), reference)
    const errand = Object.assign(this.open('an empty reference', 'ashgrove', wallet, 10, 1), { mayBeRefused: true })
    for (let i = 0; i < 2; i++) await shell(this.#command(errand), '--ref "$UNSET"')
  }

  /**
   * Pays one recipient in two equal burns. A reorg drops the first, and the second takes its number, while the only node of
   * Brindle that the first one's sender knows has yet to hear of that.
   */
  async payInParts(wallet, faults, node) {
    const errand = this.open('two equal burns', 'brindle', wallet, 30_000, 2)
    const nonce = async () => Number(await rpc(node, 'eth_getTransactionCount', wallet.address, 'latest'))
    const before = await nonce()
    const first = this.pay(errand, `${errand.recipient} 1`, { brindle: [node.rpc] })
    first.catch(() => {}) // It is awaited below.
    await eventually('the first part', async () => (await nonce()) > before)
    await faults.lag(node.name, 600, async () => {
      await faults.reorg('brindle', { depth: 2, drop_share: 1 })
      await this.pay(errand, `${errand.recipient} 2`)
    })
    await first
  }

  /** Has a wallet make so many equal deposits, in batches. It gives the first and the last transaction. */
  async sendBatches(wallet, units, count) {
    const { bridge, token } = this.network.ledgers.ashgrove
    const { recipient, amount } = this.open('a flood', 'ashgrove', wallet, units, count)
    await this.sender.call('ashgrove', wallet, token, 'approve', [bridge, maxUint256])
    const hashes = []
    for (let first = 0; first < count; first += BATCH) {
      const orders = Array.from({ length: BATCH }, (_, i) => ({ recipient, amount, ref: numbered(recipient.slice(0, 38), first + i) }))
      hashes.push(await this.sender.call('ashgrove', wallet, bridge, 'depositMany', [0, batchOf([orders])], { gas: 5_000_000n }))
    }
    return [hashes[0], hashes.at(-1)]
  }

  /** Has every spare wallet deposit a dollar so many times. */
  flood = async (count) => (await Promise.all(this.wallets.map((wallet) => this.sendBatches(wallet, 1, count)))).flat()
}
