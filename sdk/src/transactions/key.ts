import { type Hash, type Hex, keccak256, type LocalAccount, TransactionReceiptNotFoundError } from 'viem'
import { getBalance, getTransactionCount, getTransactionReceipt, sendRawTransaction } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { FailingAuthorizationError, UnconfirmedError } from '../model/errors.ts'
import { type Head, refuse } from '../reading/head.ts'
import { askAccount } from './account.ts'
import { Bid, isKnown, isNonceTaken, isOverbid, isOverFeeCap, isUnderpriced, type Price } from './fees.ts'
import { type Attempts, type Job, type NonceOwner, patienceBlocks, type Step } from './job.ts'

/** A transaction of another run or program that holds the key's first free nonce for this many blocks is replaced. */
const blockedAfter = 5n
/**
 * A job keeps its nonce through this many refusals that no higher fee cures. A job that moved down to it would leave a copy of its
 * own transaction behind, which costs gas. After that it lets go, since the node may never take this one.
 */
const maxRefusals = 3
/** Bounds what a sender can make its sponsor spend, by accepting its signature only in simulations. */
const maxSponsoredFailures = 3
/** Bounds that whatever the node says, since a revert whose receipt it denies looks like a lost nonce. */
const maxSponsoredNonces = 10

/**
 * The nonces of a key belong to the SDK. A job takes the next one that is unused, and keeps it until a block has used it. It moves
 * down only to a nonce that blocks it and that no other job is using.
 */
export class KeyNonces implements NonceOwner {
  readonly #ledger: Ledger
  readonly #account: LocalAccount
  /** The nonces of all of this key's jobs. */
  readonly #inUse: Set<number>
  readonly #sent: Attempts
  readonly #isSponsored: boolean

  #nonce?: number
  /** The last transaction with that nonce that the node took. */
  #offer?: { signed: Hex; price: Price; gas: bigint; block: bigint }
  #bid = new Bid()
  #refusals = 0
  /** The first nonce that no block has used, and the block at which this job first saw it. */
  #front = { nonce: -1, since: 0n }
  readonly #hashesByNonce = new Map<number, Set<Hash>>()

  constructor(ledger: Ledger, account: LocalAccount, inUse: Set<number>, sent: Attempts, { isSponsored = false }: Job) {
    this.#ledger = ledger
    this.#account = account
    this.#inUse = inUse
    this.#sent = sent
    this.#isSponsored = isSponsored
  }

  async isDue(_: Step, head: Head): Promise<boolean> {
    if (this.#front.nonce < 0) return true // A first transaction only needs the next unused nonce.
    const [front, pending] = await Promise.all([this.#count({ blockHash: head.hash }), this.#count({ blockTag: 'pending' })])
    // A node that is catching up shows old blocks, which have passed nothing over.
    if (this.#front.nonce !== front || head.behind) this.#front = { nonce: front, since: head.number }
    const waited = head.number - this.#front.since

    if (this.#nonce !== undefined && this.#nonce < front) this.#moveTo(undefined)
    const isGap = this.#nonce !== undefined && front <= pending && pending < this.#nonce
    if (pending > front && this.#isBlocking(front, head) && !this.#inUse.has(front)) this.#moveTo(front)
    else if (isGap && !this.#inUse.has(pending)) this.#moveTo(pending)

    const offer = this.#offer
    if (!offer || this.#nonce === undefined) return true
    // No fee gets a transaction past the nonce before it, so one that waits its turn only has to keep up with the base fee.
    const isTooLow = this.#nonce === front ? waited >= patienceBlocks : offer.price.fees.maxFeePerGas < (head.baseFeePerGas ?? 0n)
    if (
      isTooLow &&
      head.number >= offer.block + patienceBlocks &&
      !(await isOverbid(this.#ledger, head, offer.price, offer.gas))
    ) {
      this.#bid.outbid(offer.price)
      return true
    }
    if (pending <= this.#nonce) await this.#broadcast(offer.signed) // The node may have lost it.
    return false
  }

  async send({ to, data, value, isApproval }: Step, estimate: bigint, head: Head): Promise<void> {
    // A node may refuse one transaction for good, as after it has dropped it. This makes another without raising the fee.
    // The same one goes a few times first: if only the reply was lost, another would find the nonce taken, and take the next too.
    const gas = estimate + BigInt(Math.floor(this.#refusals / maxRefusals))
    const [{ node, name, chain_id: chainId }, { address }] = [this.#ledger, this.#account]
    if (this.#isSponsored && (await this.#keepsFailing())) throw new FailingAuthorizationError()
    const [price, coin, pending] = await Promise.all([
      this.#bid.price(this.#ledger, head),
      getBalance(node, { address, blockNumber: head.number }),
      this.#count({ blockTag: 'pending' }),
    ])
    if (coin < value + gas * price.fees.maxFeePerGas)
      refuse(head, 'insufficient_gas', `${address} has too little coin on ${name} to pay for gas.`)

    if (this.#front.nonce < 0) this.#front = { nonce: pending, since: head.number } // The next block corrects that, if need be.
    const nonce = this.#nonce ?? this.#takeUnused(Math.max(pending, this.#front.nonce))
    if (this.#isSponsored && !this.#hashesByNonce.has(nonce) && this.#hashesByNonce.size >= maxSponsoredNonces) {
      throw new UnconfirmedError(`${address} may have paid for ${maxSponsoredNonces} transactions, so check its node first.`)
    }
    const signed = await askAccount(this.#ledger, () =>
      this.#account.signTransaction({ chainId, nonce, to, data, value, gas, ...price.fees }),
    )
    this.#sent.hasStarted = true
    if (!isApproval) {
      const hash = keccak256(signed)
      this.#sent.hashes.push(hash)
      this.#hashesByNonce.set(nonce, new Set(this.#hashesByNonce.get(nonce)).add(hash))
    }
    try {
      await this.#broadcast(signed)
      this.#offer = { signed, price, gas, block: head.number }
    } catch (error) {
      if (isOverFeeCap(error)) this.#bid.cut()
      // Another process may just have taken the nonce, and a later one is free.
      if (isNonceTaken(error) && !this.#offer && !this.#isBlocking(nonce, head)) this.release()
      else if (isNonceTaken(error) || isUnderpriced(error)) this.#bid.outbid(price)
      else if (!this.#offer && ++this.#refusals > maxRefusals) this.release()
      throw error
    }
  }

  release(): void {
    if (this.#nonce !== undefined) this.#inUse.delete(this.#nonce)
    this.#nonce = undefined
    this.#offer = undefined
  }

  #isBlocking(nonce: number, head: Head): boolean {
    return nonce === this.#front.nonce && head.number >= this.#front.since + blockedAfter
  }

  #moveTo(nonce: number | undefined): void {
    this.release()
    this.#bid = new Bid()
    this.#refusals = 0
    if (nonce !== undefined) this.#takeUnused(nonce)
  }

  #takeUnused(from: number): number {
    let nonce = from
    while (this.#inUse.has(nonce)) nonce++
    this.#inUse.add(nonce)
    this.#nonce = nonce
    return nonce
  }

  #count(at: { blockHash: Hash } | { blockTag: 'pending' }): Promise<number> {
    return getTransactionCount(this.#ledger.node, { address: this.#account.address, ...at })
  }

  async #broadcast(serializedTransaction: Hex): Promise<void> {
    await sendRawTransaction(this.#ledger.node, { serializedTransaction }).catch(
      (error) => isKnown(error) || Promise.reject(error),
    )
  }

  /**
   * Whether too many of the nonces that blocks have used went to a transaction that left the job undone. One that was replaced
   * has no receipt. A receipt that cannot be read counts as a failure.
   */
  async #keepsFailing(): Promise<boolean> {
    const used = [...this.#hashesByNonce].filter(([nonce]) => nonce < this.#front.nonce)
    if (used.length < maxSponsoredFailures) return false
    const hasFailed = (hash: Hash) =>
      getTransactionReceipt(this.#ledger.node, { hash }).then(
        () => true,
        (error) => !(error instanceof TransactionReceiptNotFoundError),
      )
    let failures = 0
    for (const [, hashes] of used) {
      if ((await Promise.all([...hashes].map(hasFailed))).includes(true)) failures++
    }
    return failures >= maxSponsoredFailures
  }
}
