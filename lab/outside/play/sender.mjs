// Sends transactions through any node at all. One that a node has accepted is not sent again, since that
// would hide its loss.
import { setTimeout as sleep } from 'node:timers/promises'
import { encodeFunctionData, keccak256, parseGwei } from 'viem'
import { pick, rpc, timed } from './ask.mjs'
import { abi } from './wire.mjs'

const FEES = { maxFeePerGas: parseGwei('1000'), maxPriorityFeePerGas: parseGwei('1') }

export class Sender {
  #nonces = new Map()
  #sent = new Map()

  constructor(network, record) {
    Object.assign(this, { network, record })
  }

  /** `amounts` names the orders that the call carries. `ifDropped` runs if a reorg drops it for good. The rest overrides gas and fees. */
  call(ledger, account, to, functionName, args, { amounts = [], ifDropped, ...fields } = {}) {
    const nonce = this.#nextNonce(ledger, account)
    const gas = BigInt(300_000 + 40_000 * amounts.length)
    const data = encodeFunctionData({ abi, functionName, args })
    return this.#send(ledger, account, { to, data, gas, nonce, ...fields }, { to, functionName, amounts }, ifDropped)
  }

  /** Runs `data` as a contract's constructor. */
  create = (ledger, account, data, gas, fees) => this.#send(ledger, account, { data, gas, nonce: this.#nextNonce(ledger, account), ...fees }, { amounts: [] })

  /** Sends a transaction as it is given, nonce and all. */
  send = (ledger, account, fields) => this.#send(ledger, account, fields, { amounts: [] })

  #nextNonce(ledger, { address }) {
    const nonce = this.#nonces.get(ledger + address) ?? 0
    this.#nonces.set(ledger + address, nonce + 1)
    return nonce
  }

  /** Fills the nonce of each dropped transaction, so that the sender's later ones can follow. */
  async dropped(hashes) {
    const ours = hashes.map((hash) => this.#sent.get(hash)).filter(Boolean)
    await Promise.all(
      ours.flatMap(({ tx, account, ifDropped }) => {
        const filler = { to: account.address, value: BigInt(Date.now()), gas: 21_000n, nonce: tx.nonce }
        return [this.#send(tx.ledger, account, filler, { amounts: [] }), ifDropped?.()]
      }),
    )
  }

  async #send(ledger, account, fields, about, ifDropped) {
    const raw = await account.signTransaction({ chainId: this.network.ledgers[ledger].chain_id, ...FEES, ...fields })
    const tx = { ledger, hash: keccak256(raw), nonce: fields.nonce, ...about, answers: [] }
    this.#sent.set(tx.hash, { tx, account, ifDropped })
    this.record.txs.push(tx)
    await this.#offer(tx, raw)
    return tx.hash
  }

  async #offer(tx, raw) {
    for (let attempt = 0; attempt < 200; attempt++) {
      const node = pick(this.network.nodes(tx.ledger))
      const { asked, at, error } = await timed(() => rpc(node, 'eth_sendRawTransaction', raw))
      tx.answers.push({ node: node.name, asked, at, error })
      // Any other "nonce too low" is from a node that has yet to hear of the reorg that freed the nonce.
      if (!error || /already in a block|dropped by a reorg/.test(error)) return
      await sleep(Math.min(100 * attempt, 1000))
    }
  }
}
