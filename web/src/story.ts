// Turns a transfer into the words and steps that a customer sees. It does no I/O.
import type { Schemas, Transfer } from '@trestle/sdk'
import { destinationName, dollars, lastName, ledgerNames, moment, sourceName } from './format.ts'
import type { Tone } from './parts/states.tsx'

export type Step = {
  title: string
  /** `held` means an unusual wait, and `turned` means that the transfer ended without paying the recipient. */
  state: 'done' | 'now' | 'held' | 'turned' | 'later'
  detail?: string
  progress?: Schemas['Progress']
  time?: string
}

const stages: Record<Transfer['stage'], [string, Tone]> = {
  pending: ['Sending', 'busy'],
  reorged: ['Undone by a reorg', 'warn'],
  confirming: ['Confirming', 'busy'],
  signing: ['Being signed', 'busy'],
  ready: ['Delivering', 'busy'],
  held: ['On hold', 'warn'],
  forwarding: ['Going on', 'busy'],
  refunding: ['Being refunded', 'warn'],
  minted: ['Delivered', 'good'],
  released: ['Delivered', 'good'],
  repaid: ['Delivered', 'good'],
  arrived: ['Delivered', 'good'],
  refunded: ['Refunded', 'warn'],
  owed: ['Held for the payee', 'warn'],
  voided: ['Voided', 'bad'],
  failed: ['Failed', 'bad'],
  unknown: ['Unknown', 'warn'],
}

const holds: Partial<Record<NonNullable<Transfer['reason']>, string>> = {
  cap: 'Waiting for the cap',
  pause: 'Paused',
  token: 'Held by the issuer',
  backing: 'Waiting for backing',
  wind_down: 'Waiting for the wind-down',
  repair: 'Waiting for a repair',
}

/** Why an onward transfer's second route will not take it: a label, and what to say of that route. */
const obstacles: Record<NonNullable<Schemas['Onward']['obstacle']>, [string, string]> = {
  pause: ['Paused', 'is paused'],
  closed: ['Route closed', 'takes no more transfers'],
  minimum: ['Below the minimum', 'has a minimum above this amount'],
  recipient: ['Recipient refused', 'cannot pay this recipient'],
}

/** Why a transfer's wait is unusual, if it is. */
function holdOf({ reason, onward }: Transfer): string | undefined {
  return reason === 'forward' && onward?.obstacle ? obstacles[onward.obstacle][0] : reason && holds[reason]
}

const voids: Record<Schemas['Void']['outcome'], [string, Tone]> = {
  paid: ['Delivered before a repair', 'good'],
  refunded: ['Turned back before a repair', 'warn'],
  owed: ['Held for the payee before a repair', 'warn'],
  unknown: stages.voided,
}

const refundHeld = 'Refund held for the sender'

export function labelOf(transfer: Transfer): [string, Tone] {
  const { stage, kind, refund, late, void: voided, paid_by: paidBy, fill } = transfer
  if (paidBy) return ['Replaced', 'busy']
  if (fill) return refund ? ['Delivered and refunded', 'good'] : stages.repaid // The recipient keeps a fill, whatever follows.
  const isReturn = kind === 'refund' || refund !== undefined
  if (isReturn && (voided?.outcome ?? stage) === 'owed') return [refundHeld + (voided ? ' before a repair' : ''), 'warn']
  if (voided) return voids[voided.outcome]
  const hold = stage !== 'held' && holdOf(transfer)
  if (hold) return [hold, 'warn']
  return late && stages[stage][1] === 'busy' ? ['Late', 'warn'] : stages[stage]
}

/** The seconds between the blocks in which a transfer was sent, and was filled or else ended. */
export function secondsTaken(transfer: Transfer): number | undefined {
  const { reason, source, fill } = transfer
  const end = (fill?.tx ?? (reason ? undefined : lastTxOf(transfer)))?.time
  return end && source.time ? Math.max(0, Date.parse(end) - Date.parse(source.time)) / 1000 : undefined
}

/** The transaction that ends a transfer, if there is one yet. */
function lastTxOf({ destination, refund, onward }: Transfer): Schemas['Tx'] | undefined {
  if (onward?.deposit) return lastTxOf(onward.deposit)
  return onward?.forward_by ? onward.returned : (refund ?? { destination }).destination
}

const setbackOf = (stage: Transfer['stage'], direction: Transfer['direction']) =>
  stage === 'failed' ? `${sourceName(direction)} rejected this transaction` : 'A reorg undid this transaction'

/** Returns the API's explanation, or a shorter one for the usual endings, which the timeline already shows. */
export function summaryOf(transfer: Transfer): string {
  const { stage, amount = '0', direction, explanation, paid_by: paidBy, paid_out: paidOut, fill, onward } = transfer
  if (paidBy) return `${setbackOf(stage, direction)}, but its reference was paid by another transaction. Do not send it again.`
  if (fill) {
    const arrival = `${dollars(fill.received)} has arrived on ${lastName(transfer)}. A filler paid it early, for a fee of ${dollars(fill.fee)}.`
    return fill.outcome === 'waiting' || fill.outcome === 'repaid' ? arrival : explanation
  }
  if (stage === 'held') {
    return `${sourceName('deposits')} and ${sourceName('payouts')} disagree about the transfers in this lane, so this one is on hold until they agree again or the bridge is repaired. Do not send it again under a new reference.`
  }
  if (onward?.obstacle && onward.forward_by) {
    const cause = `The route to ${lastName(transfer)} ${obstacles[onward.obstacle][1]}.`
    return `${cause} Unless that changes by ${moment(onward.forward_by)}, the money goes to its refund address on ${ledgerNames.ashgrove}.`
  }
  const paid = paidOut ? `${dollars(paidOut)}, the wind-down's share of ${dollars(amount)},` : dollars(amount)
  if (stage === 'minted' || stage === 'released' || stage === 'arrived') return `${paid} has arrived on ${lastName(transfer)}.`
  if (stage === 'failed') {
    return `${setbackOf(stage, direction)}, but another may carry the same payment. To find out, send it again with the same account and reference.`
  }
  return stage === 'refunded' && !onward && !transfer.refund_to
    ? `It could not be delivered, so ${paid} is back with its sender on ${sourceName(direction)}.`
    : explanation
}

export function stepsOf(transfer: Transfer): Step[] {
  const { stage, source, direction, refund } = transfer
  const title = `${transfer.id ? 'Sent' : 'Sending'} on ${sourceName(direction)}`
  const setback: Step = {
    title: stage === 'failed' ? `Rejected by ${sourceName(direction)}` : 'Undone by a reorg',
    state: 'turned',
    time: source.time,
  }
  if (transfer.paid_by) return [setback, { title: 'Its reference was paid by another transaction', state: 'done' }]
  if (stage === 'failed') return [setback, ...filling(transfer)]

  const waiting = stage === 'pending' ? 'now' : 'held'
  const sent: Step = transfer.id
    ? { title, state: 'done', time: source.time }
    : { title, state: waiting, detail: stage === 'pending' ? 'Waiting for a block' : 'A reorg replaced its block' }
  const steps = [
    sent,
    ...filling(transfer),
    ...crossing(transfer),
    ...(refund ? crossing(refund) : []),
    ...goingOn(transfer),
    settling(transfer),
  ]

  // Only the first unfinished step is under way.
  const current = steps.find(({ state }) => state !== 'done' && state !== 'turned')
  if (current?.state === 'later') current.state = 'now'
  return steps
}

function filling({ fill, direction }: Transfer): Step[] {
  if (!fill) return []
  const { have, need } = fill.tx.confirmations ?? {}
  const detail = fill.final ? 'Final' : `Spendable, with ${have} of ${need} blocks until it is final`
  return [{ title: `Paid by a filler on ${destinationName(direction)}`, state: 'done', detail, time: fill.tx.time }]
}

/** What follows the first leg of an onward transfer. It has none if that leg paid the refund address, or was voided. */
function goingOn(transfer: Transfer): Step[] {
  const { onward, stage, reason } = transfer
  if (!onward || (!onward.forward_by && !reason)) return []
  const [{ forwarded, returned, deposit }, last] = [onward, lastName(transfer)]
  const back = (title: string, time?: string): Step => ({
    title: `${title} on ${ledgerNames.ashgrove}`,
    state: time ? 'turned' : 'later',
    time,
  })
  if (returned || reason === 'return') return [back(returned ? 'Returned as dollars' : 'Return as dollars', returned?.time)]
  const obstacle = onward.obstacle && obstacles[onward.obstacle][0]
  const sentOn: Step = {
    title: `${forwarded ? 'Sent' : 'Going'} on to ${last}`,
    state: forwarded ? 'done' : reason === 'forward' && obstacle ? 'held' : 'later',
    detail: obstacle,
    time: forwarded?.time,
  }
  if (stage === 'arrived') return [sentOn, { title: `Delivered on ${last}`, state: 'done', time: deposit?.destination?.time }]
  if (deposit?.skipped) {
    const turned: Step = { title: `Turned back by ${last}`, state: 'turned', time: deposit.destination?.time }
    return [
      sentOn,
      turned,
      back(stage === 'owed' ? 'Held for the refund address' : 'Refund as dollars', deposit.refund?.destination?.time),
    ]
  }
  if (stage === 'voided') return [sentOn, { title: 'Voided by a repair', state: 'turned' }]
  const hold = forwarded && reason && holds[reason]
  return [sentOn, { title: `Delivery on ${last}`, state: hold ? 'held' : 'later', detail: hold }]
}

const debtOf = (kind: Transfer['kind']): string => (kind === 'refund' ? refundHeld : stages.owed[0])

function crossing(whole: Transfer): Step[] {
  const leg: Transfer = whole.onward?.forward_by ? { ...whole, stage: 'released' } : whole // The stage is then the second leg's.
  const { stage, source, signatures, destination, direction, kind } = leg
  // These stages say nothing of how far the transfer has come. If they are its refund's, it has a destination itself.
  if (stage === 'held' && !leg.refund) return [{ title: 'On hold', state: 'held', detail: 'The two ledgers disagree' }]
  if (stage === 'unknown' && !leg.refund) return [{ title: `${debtOf(kind)}, before a repair`, state: 'held' }]
  const isSigned = destination !== undefined || stage === 'ready'
  const isConfirmed = isSigned || stage === 'signing'
  const confirming = isConfirmed ? 'Confirmed' : 'Confirming'
  const subject = kind === 'refund' ? `Refund ${confirming.toLowerCase()}` : confirming
  return [
    counted(`${subject} on ${sourceName(direction)}`, isConfirmed, 'blocks', source.confirmations),
    counted(`${isSigned ? 'Signed' : 'Signing'} by independent operators`, isSigned, 'signatures', signatures),
    delivery(leg),
  ]
}

function delivery({ stage, reason, destination, direction, kind, skipped, deadline, fill, onward }: Transfer): Step {
  const [ledger, time] = [destinationName(direction), destination?.time]
  if (skipped) {
    const isEarly = Date.parse(time ?? '') <= Date.parse(deadline ?? '') // A wind-down makes every deposit expire.
    const expiry = isEarly ? 'The bridge had begun to wind down' : 'Its deadline had passed'
    const detail = skipped === 'expired' ? expiry : `${ledger} refused the ${fill ? 'filler' : 'recipient'}`
    return { title: 'Turned back for a refund', state: 'turned', detail, time }
  }
  if (stage === 'owed') return { title: debtOf(kind), state: 'turned', detail: "The dollar's issuer blocks the address", time }
  if (stage === 'voided') return { title: 'Voided by a repair', state: 'turned', time }
  if (onward && stage === 'refunded') return { title: `Returned as dollars on ${ledger}`, state: 'turned', time }
  const [done, due] = (kind === 'refund' && ['Returned to the sender', 'Return to the sender']) ||
    (fill && stage !== 'minted' && ['Filler repaid', 'Repayment of the filler']) ||
    (onward && ['Passed through', 'Passing through']) || ['Delivered', 'Delivery']
  if (destination) return { title: `${done} on ${ledger}`, state: 'done', time }
  const hold = reason && holds[reason]
  return { title: `${due} on ${ledger}`, state: hold ? 'held' : 'later', detail: hold }
}

function settling(transfer: Transfer): Step {
  const step = counted(transfer.final ? 'Final' : 'Becoming final', transfer.final, 'blocks', lastTxOf(transfer)?.confirmations)
  return transfer.final ? { ...step, detail: 'No reorg is expected to undo it' } : step
}

function counted(title: string, isDone: boolean, unit: string, progress?: Schemas['Progress']): Step {
  const detail = progress && `${progress.have} of ${progress.need} ${unit}`
  return { title, state: isDone ? 'done' : 'later', detail, progress }
}
