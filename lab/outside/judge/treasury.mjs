// The gateway's statements and their lines, worked out again from the blocks that survived.
import { LEDGERS } from '../play/wire.mjs'
import { lastBranches } from './branches.mjs'
import { index, KINDS, sum } from './history.mjs'
import { balanceAt, blockBefore, differences, exactly, journeyOf } from './journeys.mjs'

/** Each part of a statement, and what its lines are called. */
const KINDS_OF_LINE = {
  deposits: 'deposit',
  payouts: 'payout',
  instant: 'instant',
  refills: 'refill',
  sponsored_deposits: 'sponsored_deposit',
  sponsored_payouts: 'sponsored_payout',
}

/** All that the treasury's transactions carried. Each has the `part` that counts it, and the ledger that it left. */
function journeysOf(h, at, transactions) {
  const { treasury } = h.company
  // An order that somebody else submitted counts only if the gateway had put it in a batch, which the blocks show.
  const batched = new Set(h.all.flatMap(({ carried = [] }) => carried))
  const isCarried = ({ tx, block, amount }) => block.survived && (transactions.has(tx) || batched.has(amount))
  const crossing = h.events('Queued').filter((entry) => isCarried(entry) && KINDS[entry.kind] !== 'refund')
  return [
    ...crossing.map((entry) => {
      const { owner, recipient, block } = entry
      const direction = block.ledger === 'ashgrove' ? 'deposits' : 'payouts'
      const part = owner !== treasury ? `sponsored_${direction}` : recipient === treasury ? 'refills' : direction
      return { ...journeyOf(h, at, entry), part, ledger: block.ledger }
    }),
    ...h.handovers
      .filter(isCarried)
      .map(({ amount, block: { ledger, stamp } }) => ({ amount, ledger, part: 'instant', outcome: 'delivered', sent: stamp, ended: stamp, paid: stamp })),
  ]
}

function flowOf(journeys, from, to) {
  const paid = journeys.filter((journey) => from <= journey.paid && journey.paid < to)
  return {
    in_flight_before: journeys.filter((journey) => journey.sent < from && journey.paid >= from),
    sent: journeys.filter(({ sent }) => from <= sent && sent < to),
    delivered: paid.filter(({ outcome }) => outcome !== 'refunded'),
    refunded: paid.filter(({ outcome }) => outcome === 'refunded'),
    voided: [],
    in_flight: journeys.filter((journey) => journey.sent < to && journey.paid >= to),
    owed: journeys.filter((journey) => journey.ended < to && journey.paid === Infinity),
  }
}

function untruthsOfBook(h, at, flows, spent, { from, to }, ledger, book) {
  const value = (...lists) => sum(lists.flat().map(({ amount }) => amount))
  const { deposits, payouts, instant, refills } = flows
  const [paid, received] =
    ledger === 'ashgrove' ? [value(deposits.sent, refills.sent), value(deposits.refunded)] : [value(payouts.sent, instant.sent), value(refills.delivered)]
  const [opening, closing] = [from, to].map((time) => balanceAt(h, at, h.company.treasury, blockBefore(h, at[ledger], time)))
  const balances = Object.entries({ opening, closing }).filter(([name]) => !book[name].missing)
  const gas = [spent.length, spent.filter(({ ran }) => !ran).length, spent.reduce((total, { wei }) => total + BigInt(wei), 0n)].join()
  const [{ transactions, reverted, gas_wei: wei }] = book.gas
  return [
    ...differences({ paid, received, ...(balances.length === 2 && { outside: closing - opening + paid - received }) }, book),
    ...balances.flatMap(([name, amount]) => differences({ [name]: amount }, { [name]: book[name].amount })),
    ...(gas === [transactions, reverted, wei].join() ? [] : [`its transactions, reverts and gas were ${gas}`]),
  ]
}

function untruthsOfLines(h, flows, lines) {
  const given = index(lines, ({ kind }) => kind)
  const wrong = Object.entries(flows).filter(([part, flow]) => {
    const isOpen = new Set(flow.in_flight)
    const due = [...flow.in_flight_before, ...flow.sent].map((journey, i) => `${journey.amount} ${i < flow.in_flight_before.length} ${isOpen.has(journey)}`)
    const said = given(KINDS_OF_LINE[part]).map((line) => `${exactly(line.amount)} ${line.sent_earlier} ${['in_flight', 'owed'].includes(line.outcome)}`)
    return due.sort().join() !== said.sort().join()
  })
  // A text must come back as it was, behind an apostrophe unless it begins with a letter.
  const isSpoilt = ({ amount, reference }, text = h.order.get(exactly(amount))?.reference) => reference !== (/^\p{L}/u.test(text) ? text : `'${text}`)
  const spoilt = ['deposit', 'payout', 'instant'].flatMap(given).find((line) => isSpoilt(line))
  return [...wrong.map(([part]) => `those are not the lines of ${part}`), ...(spoilt ? [`a reference became ${spoilt.reference}`] : [])]
}

export function statementsAddUp(h, broke) {
  const at = lastBranches(h)
  const spent = LEDGERS.flatMap((ledger) => h.chain[ledger].flatMap(({ stamp, ofTreasury }) => ofTreasury.map((tx) => ({ ...tx, ledger, stamp }))))
  const journeys = index(journeysOf(h, at, new Set(spent.map(({ hash }) => hash))), ({ part }) => part)
  // After a loss of data, a statement may instead say which blocks it lacks.
  const judged = h.gatewayStatements.filter(({ json }) => !(json.missing && h.losses.length))
  for (const { json, lines, ...period } of judged) {
    const [from, to] = [period.from, period.to].map(Date.parse)
    const flows = Object.fromEntries(Object.keys(KINDS_OF_LINE).map((part) => [part, flowOf(journeys(part), from, to)]))
    const spentOn = (ledger) => spent.filter((tx) => tx.ledger === ledger && from <= tx.stamp && tx.stamp < to)
    const untruths = [
      ...Object.entries(flows).flatMap(([part, flow]) => differences(flow, json[part]).map((untruth) => `${part}: ${untruth}`)),
      ...LEDGERS.flatMap((ledger) =>
        untruthsOfBook(h, at, flows, spentOn(ledger), { from, to }, ledger, json[ledger]).map((untruth) => `${ledger}: ${untruth}`),
      ),
      ...untruthsOfLines(h, flows, lines),
    ]
    for (const untruth of untruths) broke(untruth, period)
  }
  return `${judged.length} of ${h.gatewayStatements.length} statements claimed to be whole, and had ${sum(judged.map(({ lines }) => lines.length))} lines`
}
