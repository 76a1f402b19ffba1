// Whether some orders have been paid, given what has become of their references.
import { type Address, getAddress, type Hash, isAddressEqual, zeroHash } from 'viem'
import { getBlock } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { fromUnits, toUnits } from '../model/amount.ts'
import type { MinBlock } from '../model/blocks.ts'
import { endsOf } from '../model/deployment.ts'
import { CannotTellError, UnconfirmedError } from '../model/errors.ts'
import { type Order, referenceOf } from '../model/order.ts'
import type { Payment } from '../model/payment.ts'
import { referenceProblem, spell } from '../model/reference.ts'
import { lastChainOf } from '../model/terms.ts'
import { CancelledError, ConflictError, ExpiredError, ReferenceUsedError, type Used } from '../model/used.ts'
import { checkStanding } from '../reading/branch.ts'
import { type Head, refuse } from '../reading/head.ts'
import { finalBlock } from '../reading/ledger.ts'
import { findPayments } from '../reading/search.ts'
import { batchesOf, isFreshlyCancelled, isFreshlyExpired, type Use, usesOf } from '../reading/uses.ts'
import type { Attempts, Progress } from '../transactions/job.ts'

/** The transaction that carried a payment. It is in a block, but a reorg may yet undo it. */
export type Sent = {
  tx: Hash
  /** Another call had paid it, and this one moved no money. It is false once a wallet has taken this call's order. */
  repeat: boolean
  /** The payment's block. Pass it to a read by another client or process, so that the answer shows the payment. */
  minBlock: MinBlock
  /** Set if the bridge that this one took over carried the payment. It is that bridge's address on the source. */
  otherBridge?: Address
}

/** Orders of one sender and one direction, with distinct references. */
export type Subject = { source: Ledger; from: Address; orders: readonly [Order, ...Order[]] }

/** A used reference, with its payments, and those of them that are as its order says. */
type Finding = { use: Use; payments: Payment[]; asOrdered: Payment[] }

/** An error's message names this many references. Its `used` has them all. */
const maxNamed = 10

/** The milliseconds by which a block's time may be behind the clock that gave a `newSince`. */
const staleAfter = 15 * 60_000

export class PaymentLookup implements Subject {
  readonly source: Ledger
  readonly from: Address
  readonly orders: Subject['orders']
  /** The hash of the sender's batches of version 1, once `check` has found none of the references in them. */
  batches: Hash = zeroHash
  /** A payment from a transaction that paid exactly as all the orders say, or else why they cannot be paid. */
  #outcome?: Payment | ReferenceUsedError
  /** Why that payment may have been undone long ago. */
  #doubt?: string

  constructor(source: Ledger, from: Address, orders: Subject['orders']) {
    this.source = source
    this.from = from
    this.orders = orders
  }

  /**
   * Whether any of the references is used as of a block. If so, `result` says how. They are `contested` while something other than
   * the orders has used them in a block that is not final: a reorg may yet free them, or let these orders win.
   */
  async check(head: Head): Promise<Progress> {
    const questions = this.orders.map((order) => ({ from: this.from, reference: referenceOf(order) }))
    return this.judge(await usesOf(this.source, questions, head), head)
  }

  /** Does the work of `check`, given the use of each order's reference. */
  async judge(uses: readonly Use[], head: Head): Promise<Progress> {
    const { source } = this
    if (uses.every(({ state }) => state === 'unused')) {
      refuseUnclean(uses, head)
      this.batches = batchesOf(uses)
      return 'undone'
    }
    const findings = await Promise.all(uses.map((use, i) => this.#find(use, this.orders[i], head)))
    const whole = findings[0]?.asOrdered.find(({ tx }) =>
      findings.every(({ asOrdered }) => asOrdered.some((each) => each.tx === tx)),
    )
    const areFinal = async () => !(await Promise.all(uses.map((use) => isFinal(source, use, head)))).includes(false)
    const isSettled = whole || (await areFinal())
    this.#doubt = whole && head.behind && !(await areFinal()) ? head.behind : undefined
    await checkStanding(
      source,
      head,
      findings.flatMap(({ payments }) => payments),
    )
    // A refusal rests on final blocks, so the head's age does not matter.
    this.#outcome = whole ?? Object.assign(refusalOf(findings.filter(({ use }) => use.state !== 'unused')), { asOf: head.asOf })
    return isSettled ? 'done' : 'contested'
  }

  /** Explains what `check` found, given what this call has sent. */
  result(sent?: Attempts): Sent {
    const [outcome, hashes] = [this.#outcome, sent?.hashes ?? []]
    if (!outcome || outcome instanceof Error) throw hashes.length > 0 ? new UnconfirmedError(outcome) : outcome
    const { tx, block, endpoint } = outcome
    const isOurs = hashes.includes(tx) || (sent?.isOpaque && hashes.length > 0)
    if (!isOurs && this.#doubt) {
      const doubt = new CannotTellError(`Transaction ${tx} paid it, but a reorg may have undone that: ${this.#doubt}.`)
      throw hashes.length > 0 ? new UnconfirmedError(doubt) : doubt
    }
    const elsewhere = endsOf(this.source).some((end) => isAddressEqual(end, endpoint))
      ? {}
      : { otherBridge: getAddress(endpoint) }
    return { tx, repeat: !isOurs, minBlock: `${this.source.side}:${block}`, ...elsewhere }
  }

  async #find(use: Use, order: Order | undefined, head: Head): Promise<Finding> {
    const payments = await paymentsOf(this.source, use, head)
    const isAsOrdered = ({ recipient, amount, lane, lastChain }: Payment) =>
      !use.twin &&
      lane !== undefined &&
      recipient === order?.to.toLowerCase() &&
      amount === toUnits(order.amount) &&
      lastChain === lastChainOf(this.source.route, order)
    const alike = payments.filter(isAsOrdered)
    return { use, payments, asOrdered: (await this.#isOlderThan(order, alike[0])) ? [] : alike }
  }

  /** SECURITY: a counter that has gone back gives a new order an old number. Only its `newSince` tells it from a retry. */
  async #isOlderThan(order?: Order, payment?: Payment): Promise<boolean> {
    if (!payment || !order?.numbered || order.newSince === undefined) return false
    const { timestamp } = await getBlock(this.source.node, { blockHash: payment.blockHash })
    return Number(timestamp) * 1000 < Date.parse(order.newSince) - staleAfter
  }
}

/** SECURITY: an unclean reference looks like its clean form, so it may name only a payment that has been made already. */
export function refuseUnclean(uses: readonly Use[], head: Head): void {
  for (const { reference, state } of uses) {
    const problem = state === 'unused' && typeof reference === 'string' && referenceProblem(reference)
    if (problem) refuse(head, 'unclean_reference', problem)
  }
}

export async function paymentsOf(
  ledger: Ledger,
  { from, ref, state, searchFrom, payments }: Use,
  head: Head,
): Promise<Payment[]> {
  return state === 'paid' ? (payments ?? findPayments(ledger, from, ref, searchFrom, head)) : []
}

/** Whether no reorg is expected to undo a reference's payment, cancellation or expiry. */
export async function isFinal(ledger: Ledger, use: Use, head: Head): Promise<boolean> {
  const payments = await paymentsOf(ledger, use, head)
  for (const { block, lane } of payments) if (block > (await finalBlock(ledger, head, lane))) return false
  return !(await isFreshlyCancelled(ledger, use, head)) && !(await isFreshlyExpired(ledger, use, head))
}

function refusalOf(findings: readonly Finding[]): ReferenceUsedError {
  const told = findings.map(tell)
  const more = told.length > maxNamed ? [`${told.length - maxNamed} more references are used.`] : []
  const sentences = [...told.slice(0, maxNamed).map(({ sentence }) => sentence), ...more]
  const message = `${sentences.join(' ')} Leave out what is paid, and give each new payment a new reference.`
  const used = told.map((each) => each.used)
  if (findings.some(({ payments, asOrdered }) => payments.length > 0 && asOrdered.length === 0))
    return new ConflictError(message, used)
  if (used.some(({ state }) => state === 'expired')) return new ExpiredError(message, used)
  if (used.some(({ state }) => state === 'cancelled')) return new CancelledError(message, used)
  return new ReferenceUsedError(message, used)
}

export type Told = { used: Used; sentence: string }
type Named = Pick<Use, 'reference' | 'twin'>

const subjectOf = ({ reference, twin }: Named): string =>
  `The reference ${twin ? `${spell(twin)}, ${referenceProblem(twin) ? 'an unclean' : 'another'} form of ${spell(reference)},` : spell(reference)}`

export function tellPayment(
  use: Named,
  payment: Pick<Payment, 'tx' | 'lane' | 'recipient' | 'amount' | 'lastChain'>,
  route?: string,
): Told {
  const [{ tx, lane, lastChain }, to, amount] = [payment, getAddress(payment.recipient), fromUnits(payment.amount)]
  const how = [
    lane === undefined && ' as an instant payment',
    lastChain && ` on chain ${lastChain}`,
    route && ` on the route ${route}`,
  ]
    .filter(Boolean)
    .join('')
  return {
    used: { reference: use.reference, state: 'paid', tx, to, amount, ...(route && { route }) },
    sentence: `${subjectOf(use)} has already paid ${amount} to ${to}${how}, in transaction ${tx}.`,
  }
}

function tell({ use, payments, asOrdered }: Finding): Told {
  const [{ reference, state }, subject, payment] = [use, subjectOf(use), asOrdered[0] ?? payments[0]]
  if (payment) return tellPayment(use, payment)
  if (state === 'cancelled') return { used: { reference, state }, sentence: `${subject} was cancelled.` }
  return { used: { reference, state: 'expired' }, sentence: `${subject} has expired. It may have been paid before that.` }
}
