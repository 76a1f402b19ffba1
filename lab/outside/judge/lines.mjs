// What has become of a debt, worked out from its place in its creditor's line (IEscrow).
import { sum } from './history.mjs'

/** The parts of a range that had been paid, each with its `DebtPaid`, and those that stood struck. A restored part is followed to its new place. */
function partsOf(h, at, { creditor, position, amount }) {
  const overlaps = (name) =>
    h
      .events(name)
      .filter((event) => event.creditor === creditor && at.has(event.block))
      .map((event) => {
        const from = Math.max(position, event.position)
        return { event, from, amount: Math.min(position + amount, event.position + event.amount) - from }
      })
      .filter((part) => part.amount > 0)
  const restored = overlaps('DebtRestored')
  return [
    ...overlaps('DebtPaid'),
    ...overlaps('DebtStruck').filter(({ from }) => !restored.some((part) => part.from === from)),
    ...restored.flatMap(({ event, from, amount }) => partsOf(h, at, { creditor, position: event.newPosition + from - event.position, amount })),
  ]
}

/** How much of a `Parked` payout was paid, struck and owed on some branches, the `stage` that follows, and its `lastPayment`. */
export function fateOf(h, at, parked) {
  const parts = partsOf(h, at, parked)
  const [payments, strikes] = ['DebtPaid', 'DebtStruck'].map((name) => parts.filter(({ event }) => event.name === name))
  const [paid, struck] = [payments, strikes].map((each) => sum(each.map(({ amount }) => amount)))
  const owed = parked.amount - paid - struck
  const [lastPayment] = payments.map(({ event }) => event).sort((a, b) => b.serial - a.serial)
  return { paid, struck, owed, lastPayment, stage: owed ? 'owed' : struck ? 'voided' : 'released' }
}
