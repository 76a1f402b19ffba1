// One transaction's worth of signed orders, from which each bad order is taken out with its reason.
import { isAddressEqual } from 'viem'
import { call } from 'viem/actions'
import type { Ledger, Trestle } from '../client.ts'
import { TrestleError, UnconfirmedError } from '../model/errors.ts'
import { windowSize } from '../model/numbered.ts'
import { referenceOf, windowNumberOf } from '../model/order.ts'
import { featuresOf } from '../reading/features.ts'
import { type Head, refuse } from '../reading/head.ts'
import { feeOf, repairMarkOf, statusOf } from '../reading/ledger.ts'
import { type Use, usesOf } from '../reading/uses.ts'
import { addressOf, isByKey, type Signer } from '../transactions/account.ts'
import type { Job, Progress, Step } from '../transactions/job.ts'
import { revertReason } from '../transactions/reverts.ts'
import { contested } from '../transactions/transact.ts'
import { admitAtSource, arrivalOf } from './admit.ts'
import { type Authorization, callOf, refuseIfForgedAs, refuseIfStale, typedOrder } from './authorization.ts'
import { type Carrier, gasPerOrder, type Setting } from './carriers.ts'
import { admitBurn, readIssuance } from './issuer.ts'
import { admitOwnAddress } from './own.ts'
import type { PaymentLookup } from './paid.ts'
import { admitRoute, forSigned } from './routes.ts'

/** An order is open until its reference is used, or it has an error. */
export type Item = {
  authorization: Authorization
  lookup: PaymentLookup
  isUsed?: boolean
  /** A block by which it was. */
  usedBy?: bigint
  error?: TrestleError
  /** It was put in a transaction, which may still be in a mempool. */
  wasOffered?: boolean
}

const signedOf = (items: readonly Item[]): Authorization[] => items.map(({ authorization }) => authorization)

export class SponsoredOrders implements Pick<Job, 'check' | 'next'> {
  readonly #trestle: Trestle
  readonly #source: Ledger
  readonly #account: Signer
  readonly #carrier: Carrier
  readonly #items: readonly Item[]
  /** All of the call's orders on this ledger, which share the caps whatever transaction carries them. */
  readonly #all: readonly Item[]

  constructor(trestle: Trestle, source: Ledger, account: Signer, carrier: Carrier, items: readonly Item[], all: readonly Item[]) {
    this.#trestle = trestle
    this.#source = source
    this.#account = account
    this.#carrier = carrier
    this.#items = items
    this.#all = all
  }

  get #open(): Item[] {
    return this.#items.filter(isOpen)
  }

  async check(head: Head): Promise<Progress> {
    const uses = await this.#usesOf(this.#open, head)
    await this.#sift(async (item, i) => {
      const progress = await item.lookup.judge(uses.slice(i, i + 1), head)
      if (progress === 'contested') throw new UnconfirmedError(contested)
      item.isUsed = progress === 'done'
      if (item.isUsed) item.usedBy = head.number
    })
    return this.#open.length === 0 ? 'done' : 'undone'
  }

  async next(head: Head): Promise<Step | undefined> {
    const [trestle, source, status] = [this.#trestle, this.#source, await statusOf(this.#source, head)]
    const setting = { deployment: trestle.deployment, source, status, head, payer: addressOf(this.#account) }
    const senders = signedOf(this.#open).map(({ from }) => from)
    const [features, issuance, repairMark] = await Promise.all([
      featuresOf(source, head),
      readIssuance(source, head, senders),
      repairMarkOf(source, head),
    ])
    await this.#sift(({ authorization }) => {
      refuseIfStale(authorization, status.contracts.endpoint, repairMark, head)
      admitAtSource(source, { ...status, ...features }, authorization.order, head)
      admitBurn(issuance, authorization.from, head)
    })
    await this.#sift(({ lookup }) => admitRoute(forSigned(trestle), lookup, head))
    if (this.#open.length === 0) return undefined

    const passes = await this.#carrier.wouldPass(setting, signedOf(this.#open))
    await this.#sift(({ authorization, lookup }, i) =>
      passes[i] ? admitOwnAddress(trestle, lookup, this.#account, head) : refuseFailing(setting, authorization),
    )
    await this.#sift(windowCheck(signedOf(this.#open), head))
    // Only orders that would be carried out count towards the queue, so that one without funds cannot crowd out the others.
    const arrival = await arrivalOf(trestle, source, signedOf(this.#open), head)
    const landed = await this.#landedBy(head)
    for (const item of this.#all) if (item.wasOffered && !landed.has(item)) arrival.count(item.authorization.order, 1n)
    // The caps serve the smallest first, so in that order none delays one that has been admitted.
    const amountOf = ({ authorization }: Item): number => Number(authorization.order.amount)
    const fresh = this.#open.filter(({ wasOffered }) => !wasOffered).sort((a, b) => amountOf(a) - amountOf(b))
    await this.#sift((item) => {
      const { order } = item.authorization
      arrival.count(order, 1n)
      try {
        arrival.admit(order)
        item.wasOffered = true
      } catch (refusal) {
        arrival.count(order, -1n)
        throw refusal
      }
    }, fresh)

    const offered = this.#open.slice(0, this.#carrier.capacity(source, head)) // They may have been grouped before a fork.
    return offered.length > 0 ? this.#carrier.step(setting, signedOf(offered)) : undefined
  }

  #usesOf(items: readonly Item[], head: Head): Promise<Use[]> {
    const questions = signedOf(items).map(({ from, order }) => ({ from, reference: referenceOf(order) }))
    return usesOf(this.#source, questions, head)
  }

  /**
   * Returns the call's deposits that a block's own totals include. Other transactions were last checked at other blocks, which may
   * be earlier or later.
   */
  async #landedBy(head: Head): Promise<Set<Item>> {
    const known = new Set(this.#all.filter(({ usedBy }) => usedBy !== undefined && usedBy <= head.number))
    const unsure = this.#all.filter((item) => item.wasOffered && !known.has(item) && !this.#items.includes(item))
    if (unsure.length === 0 || this.#source.side !== 'ashgrove') return known
    const uses = await this.#usesOf(unsure, head)
    return new Set([...known, ...unsure.filter((_, i) => uses[i]?.state !== 'unused')])
  }

  /** Runs a check on each open order, and closes those that it refuses. A failure of the node is no order's fault. */
  async #sift(check: (item: Item, index: number) => unknown, open: Item[] = this.#open): Promise<void> {
    const results = await Promise.allSettled(open.map(async (item, i) => check(item, i)))
    for (const [i, item] of open.entries()) {
      const result = results[i]
      if (result?.status !== 'rejected') continue
      if (!(result.reason instanceof TrestleError)) throw result.reason
      item.error = result.reason
    }
  }
}

const isOpen = ({ isUsed, error }: Item): boolean => !isUsed && !error

/** Returns a function that refuses a burn which would make another of the same call expire, before its payment could be seen. */
function windowCheck(signed: readonly Authorization[], head: Head): (item: Item) => void {
  const lowest = new Map<string, number>()
  for (const { from, order } of signed) {
    const sender = from.toLowerCase()
    lowest.set(sender, Math.min(lowest.get(sender) ?? Infinity, windowNumberOf(order) ?? Infinity))
  }
  return ({ authorization: { from, order } }) => {
    const [first, number] = [lowest.get(from.toLowerCase()) ?? Infinity, windowNumberOf(order) ?? 0]
    if (number - first < windowSize) return
    refuse(
      head,
      'invalid_request',
      `The numbers ${first} and ${number} do not fit one window of ${windowSize}. Send the lower first.`,
    )
  }
}

async function refuseFailing({ deployment, source, status, head, payer }: Setting, authorization: Authorization): Promise<never> {
  await refuseIfForgedAs(payer, deployment, authorization)
  const { order, form, from, signature } = authorization
  if (form && order.submitter && !isAddressEqual(order.submitter, payer)) {
    refuse(head, 'would_revert', `Only ${order.submitter} may submit it.`)
  }
  // Only its owner's own call says why a packed order fails. That checks no signature.
  const isOwn = form && (await isByKey(from, typedOrder(deployment, authorization), signature))
  const { data } = callOf(deployment, isOwn ? { ...authorization, order: { ...order, submitter: undefined } } : authorization)
  const value = feeOf(status, [order])
  const stateOverride = isOwn && value > 0n ? [{ address: from, balance: value }] : undefined
  const alone = {
    account: isOwn ? from : payer,
    stateOverride,
    to: status.contracts.endpoint,
    data,
    value,
    gas: gasPerOrder(head),
    blockHash: head.hash,
  }
  const reason = await call(source.node, alone).then(() => undefined, revertReason)
  const how = reason ? `with ${reason}` : `after the orders before it, or for needing over ${gasPerOrder(head)} gas`
  return refuse(head, 'would_revert', `${source.name} would reject it ${how}.`)
}
