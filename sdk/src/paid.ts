// Whether a sender's references have been paid, by any way of sending. Every way of sending asks here first, and then names
// the history that was checked, so that the contract refuses the call if that is out of date.
import { type Address, encodeAbiParameters, type Hash, isAddressEqual, keccak256, zeroAddress, zeroHash } from 'viem'
import { getBlock, readContract } from 'viem/actions'
import { fromUnits, toUnits } from './amount.ts'
import type { AsOf, MinBlock } from './blocks.ts'
import type { Ledger } from './client.ts'
import { RefusedError, UnconfirmedError } from './errors.ts'
import { referencesAbi, vaultAbi } from './generated/abi.ts'
import { type Head, refuse } from './head.ts'
import { batchesOf, type History, inGroups, missingLog, type Payment, sentIn } from './history.ts'
import type { Attempts, Progress } from './job.ts'
import { statusOf, taggedBlock } from './ledger.ts'
import type { Order } from './order.ts'
import { cleanReference, referenceProblem, refOf, spell, twinsOf } from './reference.ts'

/** The transaction that carried a payment. It is in a block, but a reorg may yet undo it. */
export type Sent = {
  tx: Hash
  /** Another call had paid it, and this one moved no money. It is false once a wallet has taken this call's order. */
  repeat: boolean
  /** The payment's block. Pass it to a read by another client or process, so that the answer shows the payment. */
  minBlock: MinBlock
  /** Set if a predecessor or a successor of this bridge carried the payment. It is that bridge's address on the source. */
  otherBridge?: Address
}

/** Keeps a call within the gas and the size that nodes allow. */
const refsPerCall = 1000

export class PaymentLookup {
  readonly source: Ledger
  readonly from: Address
  readonly orders: readonly [Order, ...Order[]]
  /** A history in which none of the references is paid. */
  history: History = { batches: zeroHash, lastBatchAt: 0n, authorizations: '0x' }

  readonly #byRef: ReadonlyMap<Hash, Order>
  /** The text of every reference that is looked for: the orders' own, and the twins of those that are clean. */
  readonly #texts: ReadonlyMap<Hash, string>
  #references?: Address
  /** The oldest payment that was found for each reference. */
  #payments = new Map<Hash, Payment>()
  /** A payment from a transaction that paid exactly as all the orders say, if there is one. */
  #whole?: Payment
  #asOf?: AsOf

  /** The orders are of one direction, with distinct references. */
  constructor(source: Ledger, from: Address, orders: readonly [Order, ...Order[]]) {
    this.source = source
    this.from = from
    this.orders = orders
    this.#byRef = new Map(orders.map((order) => [refOf(order.reference), order]))
    const texts = orders.flatMap(({ reference }) => [reference, ...twinsOf(reference)])
    this.#texts = new Map(texts.map((text) => [refOf(text), text]))
  }

  /**
   * Whether any of the references has been paid as of a block. If so, `result` says how. They are `contested` while they have
   * paid something other than the orders, in a block that is not final: a reorg may yet free them, or let these orders win.
   */
  async check(head: Head): Promise<Progress> {
    const blockHash = head.hash
    const { node, bridge } = this.source
    this.#references ??= await readContract(node, { address: bridge, abi: vaultAbi, functionName: 'references', blockHash })
    const record = { address: this.#references, abi: referencesAbi, blockHash }
    const [history, usedAt] = await Promise.all([
      readContract(node, { ...record, functionName: 'historyOf', args: [this.from] }),
      Promise.all(
        [...inGroups([...this.#texts.keys()], refsPerCall)].map((refs) =>
          readContract(node, { ...record, functionName: 'usedAt', args: [this.from, refs] }),
        ),
      ),
    ])
    this.#payments.clear()
    this.#whole = undefined
    await this.#findAuthorized(record.address, blockHash, usedAt.flat())
    if (!this.#whole) await this.#findBatched(record.address, history)
    if (this.#payments.size === 0) {
      // SECURITY: an unclean reference looks like its clean form, so it may name only a payment that has been made already.
      const problem = this.orders.map(({ reference }) => referenceProblem(reference)).find(Boolean)
      if (problem) refuse(head, problem)
      this.history = history
      return 'undone'
    }
    const payments = [...this.#payments.values()]
    const isSettled = this.#whole !== undefined || (await areFinal(this.source, payments, head))
    await checkStanding(this.source, payments)
    this.#asOf = head.asOf
    return isSettled ? 'done' : 'contested'
  }

  /** What a batch must name. It is computed locally, so that it is certain to describe the history that was checked. */
  get sequence(): Hash {
    const { batches, authorizations } = this.history
    return keccak256(encodeAbiParameters([{ type: 'bytes32' }, { type: 'bytes24' }], [batches, authorizations]))
  }

  /** Explains what `check` found, given what this call has sent. */
  result(sent?: Attempts): Sent {
    const hashes = sent?.hashes ?? []
    if (this.#whole) {
      const { tx, block, endpoint } = this.#whole
      const isOurs = hashes.includes(tx) || (sent?.isOpaque && hashes.length > 0)
      const elsewhere = isAddressEqual(endpoint, this.source.bridge) ? {} : { otherBridge: endpoint }
      return { tx, repeat: !isOurs, minBlock: `${this.source.side}:${block}`, ...elsewhere }
    }
    const paid = [...this.#payments.values()].map(({ ref, amount, recipient, tx }) => {
      const text = this.#texts.get(ref) ?? ''
      const twin = this.#byRef.has(ref) ? '' : `, an unclean form of ${spell(cleanReference(text))},`
      return `The reference ${spell(text)}${twin} has already paid ${fromUnits(amount)} to ${recipient}, in transaction ${tx}.`
    })
    if (hashes.length > 0) throw new UnconfirmedError(paid.join(' '))
    const refusal = new RefusedError(`${paid.join(' ')} Leave out what is paid, and give each new payment a new reference.`)
    throw Object.assign(refusal, { asOf: this.#asOf }) // Those payments are final, so the block's age does not matter.
  }

  /** Finds the transfers of the references that the contract has marked, in the blocks that the marks name. */
  async #findAuthorized(references: Address, blockHash: Hash, usedAt: readonly bigint[]): Promise<void> {
    const { node } = this.source
    const blocks = [...new Set(usedAt)].filter((block) => block !== 0n)
    if (blocks.length === 0) return
    // The marks outlive a handover, so any version of the bridge may have logged the transfer.
    let endpoint = await readContract(node, { address: references, abi: referencesAbi, functionName: 'endpoint', blockHash })
    while (endpoint !== zeroAddress) {
      for (const group of inGroups(blocks)) {
        const found = await Promise.all(group.map((block) => sentIn(this.source, endpoint, this.from, block)))
        for (const payment of found.flat()) this.#note([payment])
      }
      endpoint = await readContract(node, { address: endpoint, abi: vaultAbi, functionName: 'predecessor', blockHash })
    }
    for (const [i, ref] of [...this.#texts.keys()].entries()) {
      if (usedAt[i] !== 0n && !this.#payments.has(ref)) throw missingLog(this.source, usedAt[i])
    }
  }

  /** Reads the batches that have not been checked yet, newest first, until one accounts for all of the orders. */
  async #findBatched(references: Address, history: History): Promise<void> {
    const search = { references, sender: this.from, known: this.history.batches }
    for await (const batch of batchesOf(this.source, history, search)) {
      this.#note(batch)
      if (this.#whole) return
    }
  }

  /** Records those of one transaction's transfers that have one of the references. */
  #note(sent: readonly Payment[]): void {
    const asOrdered = new Set<Hash>()
    for (const payment of sent) {
      if (this.#texts.has(payment.ref)) this.#payments.set(payment.ref, payment)
      const order = this.#byRef.get(payment.ref)
      if (order && isAddressEqual(payment.recipient, order.to) && payment.amount === toUnits(order.amount))
        asOrdered.add(payment.ref)
    }
    if (asOrdered.size === this.#byRef.size) this.#whole = sent[0]
  }
}

/** Whether the bridge takes all of some payments for final. The rule is that of Confirmations in the Go package `protocol`. */
async function areFinal(ledger: Ledger, payments: readonly Payment[], head: Head): Promise<boolean> {
  const { confirmations, finalityTag } = await statusOf(ledger, head.hash)
  const { current, previous, changedAt } = confirmations
  const tagged = finalityTag === 0 ? head : await taggedBlock(ledger, finalityTag)
  return payments.every(({ lane, block }) => {
    const depth = (depths: readonly number[]) => BigInt(depths[finalityTag === 0 ? lane : 2] ?? Math.max(...depths))
    const isDeep = head.number + 1n >= block + depth(current) && head.number + 1n >= changedAt + depth(previous)
    return isDeep && block <= tagged.number
  })
}

/** Logs and tags are asked for by number and by name, so a reorg between two reads can mix branches. This notices that. */
async function checkStanding({ node, name }: Ledger, payments: readonly Payment[]): Promise<void> {
  for (const [hash, blockNumber] of new Map(payments.map(({ blockHash, block }) => [blockHash, block]))) {
    if ((await getBlock(node, { blockNumber })).hash !== hash) {
      throw new Error(
        `The node of ${name} showed a payment in block ${blockNumber} of another branch than it has now. Try again.`,
      )
    }
  }
}
