// What the commands, the API and the SDK said of transfers, held against exactly the blocks that each answer names.

import { DIRECTION, LEDGERS, other, UNIT } from '../play/wire.mjs'
import { isOn, isPrefix, withBranches } from './branches.mjs'
import { KINDS, sum } from './history.mjs'
import { idOf } from './journeys.mjs'
import { fateOf } from './lines.mjs'

export const amountOf = ({ amount }) => Math.round(amount * UNIT)
export const legsOf = (transfer) => (transfer.refund ? [transfer, transfer.refund] : [transfer])

const WAITING = { confirming: 'depth', signing: 'quorum', ready: 'delivery' }
export const UNSENT = ['pending', 'reorged', 'failed']
const isPayment = ({ kind }) => KINDS[kind] !== 'refund'

/** The source, lane and number in an ID. */
export function placeOf(id) {
  const [direction, lane, number] = id.split('/')
  return { ledger: LEDGERS.find((ledger) => DIRECTION[ledger] === direction), lane: Number(lane), number: Number(number) }
}

/** Those of some events that are on the branches. */
const within = (at, events) => events.filter(({ block }) => at.has(block))

export const allStatuses = (h) => [...h.statuses, ...(h.debts?.refund ?? []), ...(h.debts?.parts ?? []), ...(h.slips?.afterwards ?? [])]

export function statusesAreTrue(h, broke) {
  const [stages, onLostBranches] = [{}, new Set()]
  for (const [status, at] of withBranches(h, allStatuses(h))) {
    const stage = status.transfers?.[0]?.stage ?? 'none'
    stages[stage] = (stages[stage] ?? 0) + 1
    if (LEDGERS.some((ledger) => !at[ledger].survived)) onLostBranches.add(status)
    const lie = untruthOfSelection(h, at, status) || status.transfers?.map((transfer) => untruthOf(h, at, transfer)).find(Boolean)
    if (lie) broke(lie, status)
  }
  for (const stage of ['none', 'confirming', 'minted', 'released']) if (!stages[stage]) broke(`no answer was ${stage}`)
  const counts = Object.entries(stages).map(([stage, count]) => `${count} ${stage}`)
  return `${counts.join(', ')}; ${onLostBranches.size} of branches that were lost`
}

/** "None" is as true of a transaction that is in no block, so a reader could get by without these stages. */
export function unsentAreTold(h, broke) {
  const sayers = (stage) => new Set(h.statuses.filter(({ transfers }) => transfers?.[0].stage === stage).map(({ by }) => by))
  for (const stage of ['pending', 'failed']) if (sayers(stage).size < 3) broke(`the command and both replicas did not all say "${stage}"`)
  if (!sayers('reorged').size) broke('nobody said "reorged"')
  return UNSENT.map((stage) => `${h.statuses.filter(({ transfers }) => transfers?.[0].stage === stage).length} ${stage}`).join(', ')
}

/** The command does not print `final`. It means an end that has its confirmations, and is no debt. */
export function isFinal({ final, stage, source, destination, repair, refund }) {
  const { have, need } = (stage === 'failed' ? source : (repair ?? destination))?.confirmations ?? {}
  return final ?? (refund ? isFinal(refund) : stage !== 'owed' && have >= need)
}

/** Whether these are the transfers that were asked for: none is left out, and none is another's. */
function untruthOfSelection(h, at, { id, tx, next, transfers = [] }) {
  const given = transfers.filter(({ stage }) => !UNSENT.includes(stage)).map((transfer) => transfer.id)
  if (id) {
    const { ledger, lane, number } = placeOf(id)
    if (!given.length) return number <= at[ledger].outbox[lane].count && 'that ID had been given out'
    return !(transfers.length === 1 && legsOf(transfers[0]).some((leg) => leg.id === id)) && 'that is another ID'
  }
  // What a delivery's hash gives is judged by `deliveriesAreFound`.
  if (h.consumedBy(tx).length) return undefined
  if (transfers.some(({ source }) => source.hash !== tx)) return 'that is another transaction'
  return !next && given.sort().join() !== within(at, h.queuedBy(tx)).map(idOf).sort().join() && 'those are not the transfers that it had sent'
}

export function untruthOf(h, at, transfer) {
  if (UNSENT.includes(transfer.stage)) return untruthOfUnsent(h, at, transfer)
  const { stage, source, id, refund } = transfer
  const sent = within(at, h.queuedBy(source.hash)).find((entry) => idOf(entry) === id && entry.block.number === source.block)
  if (!sent) return 'it had no such block or ID'
  const isSame = transfer.sender === sent.owner && transfer.recipient === sent.recipient && transfer.kind === KINDS[sent.kind]
  if (!isSame || amountOf(transfer) !== sent.amount) return 'that is not what was sent'
  const judge = stage in WAITING ? untruthOfWait : ({ held: untruthOfHold, voided: untruthOfVoid }[stage] ?? untruthOfEnd)
  return untruthOfDepth(h, at, sent, source) || judge(h, at, transfer, sent) || untruthOfDebt(h, at, transfer, sent) || (refund && untruthOf(h, at, refund))
}

function untruthOfUnsent(h, at, transfer) {
  const { stage, source, paid_by: paidBy } = transfer
  const blocks = h.blocksWith(source.hash)
  const block = blocks.find(at.has)
  // A sponsor's batch that comes back after a reorg passes over a used reference, and does not revert.
  const queued = h.queuedBy(source.hash)
  const hasFailed = block && (!block.txs[source.hash] || (queued.length > 0 && !within(at, queued).length))
  if (stage === 'failed' && !hasFailed) return 'it had not failed'
  // A replica's `reorged` claims only that the transaction has sent nothing, since its index does not hold reverts.
  if (stage !== 'failed' && block && !(stage === 'reorged' && hasFailed && at.isOfReplica)) return 'it was in a block'
  if (stage === 'reorged' && blocks.every(({ survived }) => survived)) return 'no reorg had taken it from a block'
  // No two orders have the same amount, so a transaction that queued this one's is the payment of its reference. So is that of an order in conflict with it.
  const amounts = transfer.amount ? [amountOf(transfer)] : (h.tx.get(source.hash)?.amounts ?? [])
  const isTheSame = ({ ref, owner }) => Number(ref) && ref === transfer.ref && owner === transfer.sender
  const entries = amounts.flatMap((amount) => ['deposit', 'burn'].flatMap((kind) => h.queued(`${kind} ${amount}`)))
  const conflicts = entries.filter(isTheSame).flatMap(({ ref, kind }) => h.queuedUnder(ref).filter((entry) => isTheSame(entry) && entry.kind === kind))
  const payments = within(at, [...entries, ...conflicts])
  if (paidBy) return !payments.some(({ tx }) => tx === paidBy) && 'that transaction had not paid it'
  return stage !== 'pending' && payments.some(isTheSame) && 'it does not say that another transaction had paid its reference'
}

/** A replica that saw an entry with its confirmations keeps them when a shorter branch replaces that one (docs/api.md). */
export const mayRemember = (h, at, { block, amount }) =>
  at.isOfReplica &&
  h
    .atHeight(`${block.ledger} ${block.number + h.depth(block, amount) - 1}`)
    .some((each) => !each.survived && each.notBefore <= at.answeredAt && isOn(h, block, each))

function untruthOfDepth(h, at, { block, amount }, { confirmations: { have, need } }) {
  if (h.tags) return undefined // No block records a finality tag, so tags.mjs judges that by the clock.
  if (need !== h.depth(block, amount)) return `it did not need ${need} confirmations`
  if (have === need && mayRemember(h, at, { block, amount })) return undefined
  return Math.min(have, need) !== Math.min(at[block.ledger].number - block.number + 1, need) && `it did not have ${have} confirmations`
}

/** An inbox that passes over a voided entry does not carry it out, and a later repair may have it delivered after all. */
const carriesOut = (sent) => (entry) =>
  !entry.isVoided && entry.kind === KINDS[sent.kind] && ['amount', 'sender', 'recipient'].every((field) => entry[field] === sent[field])

/** The deliveries of an entry under its own number. */
const endsOf = (h, at, sent) => within(at, h.consumedAs(`${other(sent.block.ledger)} ${sent.lane} ${sent.number}`)).filter(carriesOut(sent))

function untruthOfWait(h, at, { stage, reason, source, final }, sent) {
  const { block, lane, number, kind, amount } = sent
  const destination = at[other(block.ledger)]
  if (!at.fits(block.ledger, lane)) return 'its lane was held'
  if (destination.cursors[lane].count >= number) return 'it had been delivered'
  if (h.order.has(amount) && within(at, h.delivered(`${KINDS[kind]} ${amount}`)).some(carriesOut(sent))) return 'it had been carried out under another number'
  if (final || (stage === 'confirming') !== source.confirmations.have < source.confirmations.need) return 'its stage and its confirmations disagree'
  const reasons = destination.paused ? ['pause'] : stage === 'ready' ? obstacles(h, destination, sent) : [WAITING[stage]]
  return !reasons.includes(reason) && `it was not waiting for ${reason}`
}

/** What stood in a signed entry's way. */
function obstacles(h, { ledger, cursors, allowance, tokenPaused, held, owed }, { block, lane, number }) {
  const ahead = sum(h.outboxes[block.ledger][lane].slice(cursors[lane].count, number).map(({ amount }) => amount))
  const found = [
    tokenPaused && 'token',
    ledger === 'ashgrove' && held < owed + ahead && 'backing',
    ahead > Math.min(allowance.dailyRoom[lane], allowance.burstRoom[lane]) && 'cap',
  ].filter(Boolean)
  return found.length ? found : ['delivery']
}

/** An entry that has been consumed and lacks its confirmations is held too, since a reorg could still put an equal one in its place. */
function untruthOfHold(h, at, { reason, final, refund, source: { confirmations } }, sent) {
  if (reason !== 'repair' || final) return 'a held transfer waits for a repair'
  if (refund?.stage === 'held') return undefined
  const source = sent.block.ledger
  if (confirmations.have < confirmations.need && at[other(source)].cursors[sent.lane].count >= sent.number) return undefined
  if (at.fits(source, sent.lane)) return 'its inbox was a prefix of its outbox'
  return endsOf(h, at, sent).some(({ block }) => isPrefix(h, block, at[source], sent.lane)) && 'it had ended before its lane was held'
}

/** Who got the money of a voided transfer is judged with the story's incident. */
function untruthOfVoid(h, at, transfer, { block, amount }) {
  if (!at[other(block.ledger)].epoch && transfer.refund?.stage !== 'voided') return 'there had been no repair'
  return transfer.void?.outcome === 'paid' && !h.credited(amount).some((credit) => at.has(credit.block)) && 'it had not been paid'
}

const fateOfEnd = (h, at, end) => (end?.exception?.name === 'Parked' ? fateOf(h, at, end.exception) : undefined)

/** A deposit has the debt of its refund, which is judged as a transfer of its own. */
function untruthOfDebt(h, at, { stage, debt, refund, void: earlier }, sent) {
  if (stage === 'held' || refund) return undefined
  const end = endsOf(h, at, sent).at(-1)
  const fate = fateOfEnd(h, at, end)
  if (!fate) return debt && stage !== 'voided' && 'it had not become a debt'
  // A repair that moves the cursor back voids what was delivered since, and leaves its debts alone.
  const isPassedOver = end.block.epoch < at.ashgrove.epoch && h.consumedAs(`ashgrove ${end.lane} ${end.number}`).some(({ isVoided }) => isVoided)
  if (stage === 'voided' && isPassedOver) return (earlier.outcome !== 'owed' || earlier.tx !== end.tx) && 'it does not name its debt'
  if (stage !== fate.stage) return `its debt made it ${fate.stage}`
  return ['paid', 'struck', 'owed'].some((part) => amountOf({ amount: debt?.[part] }) !== fate[part]) && 'that is not what had become of its debt'
}

function untruthOfEnd(h, at, { stage, kind, destination, refund, final }, sent) {
  const ends = endsOf(h, at, sent)
  const [end] = ends
  if (!end) return 'it had not been delivered'
  const fate = fateOfEnd(h, at, end)
  const named = (fate?.stage === 'released' ? [fate.lastPayment] : ends).find(({ tx, block }) => tx === destination?.hash && block.number === destination.block)
  if (!named) return 'it had no such delivery'
  const ofRefund = refund && ({ released: 'refunded', owed: 'owed' }[refund.stage] ?? 'refunding')
  const truth = kind === 'deposit' ? (end.isCredited ? 'minted' : ofRefund) : (fate?.stage ?? 'released')
  if (stage !== truth) return `it was not ${stage}`
  if (refund && refund.source.hash !== end.tx) return 'that is not its refund'
  if (final && destination.confirmations.have < destination.confirmations.need) return 'it called an end final too soon'
  if (final && !named.block.survived && !h.incident) return 'an end that it called final was undone'
  return untruthOfDepth(h, at, { block: named.block, amount: sent.amount }, destination)
}

/** A page has the newest of the transfers that match, with no gap, and all of them if it is the last. */
export function pagesAreTrue(h, broke) {
  const judged = withBranches(h, h.searches)
  for (const [search, at] of judged) {
    const { filter, transfers, next } = search
    const candidates = filter.ref ? h.queuedUnder(filter.ref) : h.queuedFor(filter.recipient)
    const matching = within(at, candidates).filter(
      (entry) => isPayment(entry) && Object.entries(filter).every(([field, value]) => entry[field === 'sender' ? 'owner' : field] === value),
    )
    const listed = transfers.filter(({ stage }) => !UNSENT.includes(stage))
    const [given, due] = [listed.map(({ id }) => id), matching.map(idOf)]
    const oldest = (ledger) => Math.min(...listed.filter(({ id }) => placeOf(id).ledger === ledger).map(({ source }) => source.block))
    const isMissing = (entry) => !given.includes(idOf(entry)) && (!next || entry.block.number > oldest(entry.block.ledger))
    if (matching.some(isMissing)) broke('it leaves out', matching.filter(isMissing).map(idOf), search)
    else if (new Set(given).size < given.length || !given.every((id) => due.includes(id))) broke('it lists one wrongly, or twice', search)
    const lie = transfers.map((transfer) => untruthOf(h, at, transfer)).find(Boolean)
    if (lie) broke(lie, search)
  }
  const empty = judged.filter(([{ transfers }]) => !transfers.length).length
  if (!empty || empty === judged.length) broke('there were not both empty pages and others')
  return `${judged.length} pages, ${empty} of them empty`
}

/** Each transfer that is given must be true. Which ones a thief's delivery gives is not judged. */
export function deliveriesAreFound(h, broke) {
  const amounts = (items) => [...new Set(items)].sort().join()
  const isTrue = ({ block, lane }, at) => isPrefix(h, block, at[other(block.ledger)], lane)
  const judged = withBranches(h, h.lookups).filter(([{ tx }, at]) =>
    h.consumedBy(tx).every((entry) => !at.has(entry.block) || !h.incident || isTrue(entry, at)),
  )
  for (const [lookup, at] of withBranches(h, h.lookups)) {
    const lie = lookup.first?.map((transfer) => untruthOf(h, at, transfer)).find(Boolean)
    if (lie) broke(lie, lookup)
  }
  for (const [lookup, at] of judged) {
    const delivered = within(at, h.consumedBy(lookup.tx)).filter((entry) => isTrue(entry, at))
    const found = (lookup.found ?? []).filter(({ stage }) => !UNSENT.includes(stage))
    // The refund of a forgery has no deposit to be shown in.
    const isOfAnOrder = (amount) => !h.incident || h.taking({ amount })
    if (amounts(found.map(amountOf).filter(isOfAnOrder)) !== amounts(delivered.map(({ amount }) => amount).filter(isOfAnOrder)))
      broke('that is not what it had delivered', lookup)
  }
  if (new Set(judged.filter(([{ found }]) => found).map(([{ by }]) => by)).size < 3) broke('the command and both replicas did not all find one')
  return `${judged.length} look-ups`
}
