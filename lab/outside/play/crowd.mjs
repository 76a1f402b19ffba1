// Strangers who have nothing to do with the bridge, and use up a ledger's gas.
import { parseGwei } from 'viem'
import { eventually, repeat, rpc, timed } from './ask.mjs'

/** A constructor that uses all its gas at once. */
const BURN = '0xfe'
const TXS_IN_A_BLOCK = 25
/** Above any default `max_fee_gwei`. */
const UNBEATABLE_TIP = 600
const gwei = (amount) => parseGwei(amount.toFixed(9))

/** Fills each block while the base fee is under `target` gwei, with a tip of `tip` gwei. */
export class Crowd {
  target = 0
  tip = 0.1
  baseFee = 0
  #sent = 0
  #height
  #leaving = new AbortController()

  constructor({ network, sender }, ledger) {
    Object.assign(this, { network, sender, ledger, account: network.account('attacker'), node: network.named(`monitor/${ledger}`) })
    repeat(this.#leaving.signal, 100, () => timed(() => this.#look()))
  }

  leave = () => this.#leaving.abort()

  /** Brings the base fee to within a block's change of `target`, and holds it there. */
  hold(target) {
    this.target = target
    return eventually(`a base fee of ${target} gwei on ${this.ledger}`, () => Math.abs(this.baseFee / target - 1) < 0.125, 240)
  }

  /** Lets `send` put something into the mempool, and keeps that out of so many blocks, each of which raises the base fee by an eighth. */
  async outbid(faults, blocks, send) {
    this.target = 0
    await eventually('the cheap transactions to be included', async () => (await this.#waiting('latest')) === 0)
    await faults.halt(this.ledger, async () => {
      await send()
      await this.#send(blocks * TXS_IN_A_BLOCK, UNBEATABLE_TIP)
      await eventually('the leader to have them all', async () => (await this.#waiting('pending', await this.network.leader(this.ledger))) === 0)
    })
  }

  #waiting = async (block, node = this.node) => this.#sent - Number(await rpc(node, 'eth_getTransactionCount', this.account.address, block))

  async #look() {
    const { number, baseFeePerGas, gasUsed, gasLimit } = await rpc(this.node, 'eth_getBlockByNumber', 'latest', false)
    if (number === this.#height) return
    this.#height = number
    this.baseFee = (Number(baseFeePerGas) / 1e9) * (0.875 + (0.25 * Number(gasUsed)) / Number(gasLimit))
    this.gas = BigInt(gasLimit) / BigInt(TXS_IN_A_BLOCK)
    const waiting = await this.#waiting(number)
    if (this.baseFee < this.target) await this.#send(TXS_IN_A_BLOCK - waiting)
  }

  /** Sends transactions that each take a 25th of a block. */
  #send(count, tip = this.tip) {
    const fees = { maxFeePerGas: gwei(5000), maxPriorityFeePerGas: gwei(tip) }
    this.#sent += Math.max(0, count)
    return Promise.all(Array.from({ length: count }, () => this.sender.create(this.ledger, this.account, BURN, this.gas, fees)))
  }
}
