// Refuses orders that would revert, or that would end in a refund or a debt, before anything is signed.
import { type Address, type ContractFunctionParameters, isAddressEqual } from 'viem'
import type { Schemas } from '../api.ts'
import { destinationOf, type Ledger, type Trestle } from '../client.ts'
import { dollarAbi, inboxAbi, mintAbi, vaultAbi } from '../generated/abi.ts'
import { fromUnits, toUnits } from '../model/amount.ts'
import { checkRecipient } from '../model/deployment.ts'
import { CannotTellError } from '../model/errors.ts'
import { type Order, totalOf } from '../model/order.ts'
import { atBest, capWait, outlasts, type Queue } from '../model/queue.ts'
import { isFull, lifetimeOf, payeesOf } from '../model/terms.ts'
import { type Features, featuresOf } from '../reading/features.ts'
import { type Head, readHead, readTogether, refuse, refuseWith } from '../reading/head.ts'
import { inFlightOf, readAhead, voidsOf } from '../reading/lanes.ts'
import { checkChain, laneOf, type Status, statusCall, statusOf, taggedBlock, waiting } from '../reading/ledger.ts'
import { readMany } from '../reading/multicall.ts'
import type { View } from '../reading/rewound.ts'
import { admitListedFills, fillSearchOf } from './filled.ts'
import { fundsOf } from './funds.ts'
import { paidInstantly } from './instant.ts'
import { admitBurn, admitMint, type Issuance, readIssuance } from './issuer.ts'
import { admitAfterRepairs } from './lost.ts'
import type { Subject } from './paid.ts'
import { checkNoDeadEnd, findDeadEnds } from './recipients.ts'
import { admitNoStrayFill } from './stray.ts'

/** The seconds that a Vault with a finality tag adds to each deadline. */
const tagAllowance = 2 * 3600

/** What the destination shows. `blocked` lists the recipients that it would not pay. */
type Destination = {
  head: Head
  status: Status
  hourly: readonly bigint[]
  blocked: ReadonlySet<Address>
  issuance: Issuance
  results: unknown[]
}

/**
 * It reads the source at the block where the orders were found unpaid, so that an earlier attempt's success causes no refusal.
 * An order that `isSigned` already has been compared with the repairs by its sender.
 */
export async function admit(trestle: Trestle, subject: Subject, head: Head, isSigned = false): Promise<void> {
  const { source, from, orders } = subject
  const [status, { balance }, issuance] = await Promise.all([
    statusOf(source, head),
    fundsOf(source, from, head),
    readIssuance(source, head, [from]),
  ])
  const features = await featuresOf(source, head)
  for (const order of orders) admitAtSource(source, { ...status, ...features }, order, head)
  admitBurn(issuance, from, head)
  const needed = totalOf(orders)
  if (balance < needed)
    refuse(head, 'insufficient_balance', `${from} has ${fromUnits(balance)} on ${source.name}, and needs ${fromUnits(needed)}.`)
  await head.unlessAborted(() => head.company.pace())
  const fills = isSigned ? undefined : fillSearchOf(subject, status)
  const arrival = await arrivalOf(
    trestle,
    source,
    orders.map((order) => ({ from, order })),
    head,
    fills?.reads,
  )
  for (const order of orders) arrival.count(order, 1n)
  for (const order of orders) arrival.admit(order)
  if (arrival.destination) fills?.admit(arrival.results, arrival.destination.head)
  else if (fills) admitListedFills(orders, arrival.filled)
  if (fills && arrival.destination) await admitNoStrayFill(subject, status, head, arrival.destination)
  if (!isSigned) await admitAfterRepairs(subject, { ledger: source, head, status }, arrival.destination)
}

export function admitAtSource(source: Ledger, status: Status & Features, order: Order, head: Head): void {
  if (status.phase === waiting) {
    refuse(head, 'not_open', `The bridge is not open yet on ${source.name}, because its predecessor has not handed over.`)
  }
  refuseIfStopped(source, status, order, head)
  admitFeatures(source, status, order, head)
  if (toUnits(order.amount) < status.terms.minimum) {
    refuse(head, 'amount_out_of_range', `${order.amount} is less than the smallest transfer, ${fromUnits(status.terms.minimum)}.`)
  }
  if (laneOf(status, order) < 0) {
    refuse(
      head,
      'amount_out_of_range',
      `${order.amount} is more than the largest transfer, ${fromUnits(status.laneLimits[2])}. Send it in parts.`,
    )
  }
}

function admitFeatures({ name, route }: Ledger, features: Features, order: Order, head: Head): void {
  if (features.depositsClosed && order.direction === 'deposits') {
    refuse(head, 'route_retired', `The route ${route.name} is retired, and takes no more deposits. Its holders can still leave.`)
  }
  const lacked =
    (order.fast && !(features.hasOrders && features.hasBatches) && 'fast deposits') ||
    (order.onward && !(features.hasOrders && features.hasOnward) && 'onward transfers') ||
    (isFull(order) && !features.hasOrders && 'orders with a fee or a submitter')
  if (lacked) refuse(head, 'unsupported', `This bridge's contracts do not have ${lacked}. Its admin can add them by a move.`)
  if (order.onward && !features.onwardOpen) refuse(head, 'cannot_go_on', `The admin has not opened onward transfers on ${name}.`)
}

type Arrival = {
  destination?: View
  /** The destination's, for the caller's own reads. */
  results: unknown[]
  /** What the API lists in its place. */
  filled: Schemas['DroppedFill'][]
  /** Adds an order to what would be in flight, or takes it out again. */
  count(order: Order, times: 1n | -1n): void
  /** Refuses a counted order that would not arrive, if all that are counted were sent. */
  admit(order: Order): void
}

export async function arrivalOf(
  trestle: Trestle,
  source: Ledger,
  sent: readonly { from: Address; order: Order }[],
  head: Head,
  reads: ContractFunctionParameters[] = [],
): Promise<Arrival> {
  const orders = sent.map(({ order }) => order)
  const isDeposit = source.side === 'ashgrove'
  const [outbox, ledger] = [await statusOf(source, head), destinationOf(trestle, isDeposit ? 'deposits' : 'payouts')]
  const far = ledger && { ledger, head: await readHead(trestle, ledger, {}) }
  const payees = [...new Set(sent.flatMap(({ from, order }) => payeesOf(order).filter((each) => !isAddressEqual(from, each))))]
  const finding = findDeadEnds(trestle, payees, { ledger: source, head }, far)
  finding.catch(() => {}) // It is awaited last, since the other reads name the cause of a failure better.
  const [overrun, there] = await Promise.all([
    isDeposit ? tagOverrun(source, outbox, head) : 0,
    far && readDestination(far.ledger, far.head, source, orders, reads),
  ])
  const instant = isDeposit ? await paidInstantly(trestle, source, sent, far) : undefined
  const deadEnds = await finding
  const inFlight = there ? inFlightOf(outbox, there.status) : []
  const lanes = ledger && there && isDeposit ? await readAhead(source, outbox, there.status, voidsOf(ledger, there.head)) : {}
  const ahead = { sent: inFlight.map(Number), ...lanes }
  const count: Arrival['count'] = (order, times) => {
    const lane = laneOf(outbox, order)
    inFlight[lane] = (inFlight[lane] ?? 0n) + times * toUnits(order.amount)
  }
  const admit: Arrival['admit'] = (order) => {
    for (const payee of payeesOf(order)) {
      checkRecipient(payee, outbox.contracts, there?.status.contracts ?? {})
      checkNoDeadEnd(payee, deadEnds)
    }
    admitWait(head, order, overrun, `Finality on ${source.name} is late, and`)
    const clash = instant?.refusals.get(order)
    if (clash) refuseWith(there?.head ?? head, clash)
    if (!ledger || !there) return
    refuseIfStopped(ledger, there.status, order, there.head)
    const payee = paidThere(order)
    if (payee && there.blocked.has(payee)) {
      refuse(
        there.head,
        'recipient_blocked',
        isDeposit
          ? `${ledger.name} refuses to credit ${payee}, so the deposit would only be refunded.`
          : `The dollar's issuer blocks ${payee}, so the money would be owed to it and not paid.`,
      )
    }
    if (!order.ignoreQueue)
      admitMint(
        there.issuance,
        inFlight.reduce((sum, value) => sum + value),
        there.head,
      )
    const [queue, lane] = [queueOf(there, inFlight.map(Number), ahead), laneOf(outbox, order)]
    admitWait(there.head, order, overrun + capWait({ ...atBest(queue), isLucky: true }, lane), `${ledger.name}'s caps`)
    if (wouldExpire(order, overrun + capWait(atBest(queue), lane))) {
      const doubt = `The SDK cannot tell whether the deposit fits ${ledger.name}'s caps until the transfers in flight are delivered.`
      refuse(
        there.head,
        'would_expire',
        `${doubt} Try again later, give it a longer lifetime of up to 26 hours, or set ignoreQueue.`,
      )
    }
    if (wouldExpire(order, overrun + capWait(queue, lane))) {
      throw new CannotTellError(
        `It is not known how long the caps would hold the deposit, because the node of ${source.name} does not show the logs of ` +
          'those ahead of it. Try again, or use another node.',
      )
    }
  }
  return {
    destination: ledger && there && { ledger, ...there },
    results: there?.results ?? [],
    filled: instant?.filled ?? [],
    count,
    admit,
  }
}

/** Whom the route's own destination would pay, if the order says. */
const paidThere = ({ onward, refundTo, to }: Order): Address | undefined => (onward ? refundTo : to)

/** The seconds of a deposit's lifetime that a late finality tag uses up. */
async function tagOverrun(ledger: Ledger, { finalityTag }: Status, head: Head): Promise<number> {
  if (finalityTag === 0) return 0
  const tagged = await taggedBlock(ledger, finalityTag)
  return Math.max(0, Number(head.timestamp - tagged.timestamp) - tagAllowance)
}

function wouldExpire(order: Order, wait: number): boolean {
  return order.direction === 'deposits' && !order.ignoreQueue && outlasts(wait, lifetimeOf(order))
}

function admitWait(head: Head, order: Order, wait: number, culprit: string): void {
  if (!wouldExpire(order, wait)) return
  refuse(
    head,
    'would_expire',
    `${culprit} would hold the deposit for about ${Math.round(wait / 60)} minutes, so it would be refunded and not minted. ` +
      'Try again later, give it a longer lifetime of up to 26 hours, or set ignoreQueue.',
  )
}

function refuseIfStopped({ name }: Ledger, { paused, windingDown }: Status, { direction }: Order, head: Head): void {
  if (windingDown && direction === 'deposits')
    refuse(head, 'winding_down', `The bridge is winding down on ${name}, and takes no more deposits.`)
  if (paused) refuse(head, 'paused', `The bridge is paused on ${name}. Try again once it has resumed.`)
}

async function readDestination(
  ledger: Ledger,
  head: Head,
  source: Ledger,
  orders: readonly Order[],
  reads: ContractFunctionParameters[],
): Promise<Destination> {
  const own = { recipients: orders.flatMap((order) => paidThere(order) ?? []), reads }
  const { found, places } = await readTogether(head, 'destination', [own], async (calls) => {
    const [recipients, all] = [[...new Set(calls.flatMap((call) => call.recipients))], calls.flatMap((call) => call.reads)]
    return { found: await readAll(ledger, head, source, recipients, all), places: new Map(all.map((read, i) => [read, i])) }
  })
  return { ...found, head, results: reads.map((read) => found.results[places.get(read) as number]) }
}

/** The end's `remoteChainId` shows that the node is on the right chain, and costs no request. */
async function readAll(
  ledger: Ledger,
  head: Head,
  source: Ledger,
  recipients: readonly Address[],
  reads: ContractFunctionParameters[],
): Promise<Destination> {
  const blocks =
    ledger.side === 'brindle'
      ? { address: ledger.custodian, abi: mintAbi, functionName: 'refused' }
      : { address: ledger.token, abi: dollarAbi, functionName: 'isBlacklisted' } // A token without it blocks nobody.
  try {
    const [issuance, [state, remote, hourly, ...verdicts]] = await Promise.all([
      readIssuance(ledger, head),
      readMany<ContractFunctionParameters[]>(ledger, head.hash, [
        statusCall(ledger),
        { address: ledger.earlier_bridges?.[0] ?? ledger.bridge, abi: vaultAbi, functionName: 'remoteChainId' },
        { address: ledger.inbox, abi: inboxAbi, functionName: 'hourlySpending' },
        ...recipients.map((to) => ({ ...blocks, args: [to] })),
        ...reads,
      ]),
    ])
    if (!hourly?.result || Number(remote?.result) !== source.chain_id) {
      throw new Error(`The node of ${ledger.name} does not show the bridge that the deployment lists.`)
    }
    const status = await statusOf(ledger, head, state?.result as Status | undefined)
    const blocked = new Set(recipients.filter((_, i) => verdicts[i]?.result))
    const results = verdicts.slice(recipients.length).map(({ result }) => result)
    return { head, status, hourly: hourly.result as readonly bigint[], blocked, issuance, results }
  } catch (error) {
    await checkChain(ledger)
    throw error
  }
}

function queueOf({ status, hourly, head }: Destination, inFlight: number[], ahead: Pick<Queue, 'sent' | 'first'>): Queue {
  const { limits, burstRoom, dailyRoom } = status.allowance
  const caps = { dailyCap: Number(limits.daily), burstCap: Number(limits.burst), refill: limits.refillSeconds }
  return {
    ...caps,
    inFlight,
    ...ahead,
    limits: status.laneLimits.map(Number),
    burstRoom: burstRoom.map(Number),
    dailyRoom: dailyRoom.map(Number),
    hourly: hourly.map(Number),
    now: Number(head.timestamp),
  }
}
