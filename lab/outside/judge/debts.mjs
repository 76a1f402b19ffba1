// What the Escrow owes: through a repair, and while it is paid in parts (IEscrow, docs/client.md, docs/api.md).
import { LEDGERS } from '../play/wire.mjs'
import { withBranches } from './branches.mjs'
import { sum } from './history.mjs'
import { deliveredInTime } from './money.mjs'
import { amountOf } from './statuses.mjs'

export function trueRefundStaysOwed(h, broke) {
  const { displaced, refund: statuses } = h.debts
  if (h.incident.epochs?.join() !== '1,0') broke('the repair was not interrupted between the ledgers', h.incident.epochs)
  if (displaced.owed !== displaced.amount) broke('after the repair the Escrow owes another sum', displaced)
  const [vault, minter] = LEDGERS.map((ledger) => h.chain[ledger].at(-1))
  if (vault.held - vault.owed !== minter.held) broke('at the end', { backing: vault.held - vault.owed, supply: minter.held })
  for (const status of statuses) {
    // The refund's transaction is the thief's delivery, whose entries need not be shown.
    if (status.unknown && status.tx === displaced.tx) broke('it denies the transfer', status)
    for (const { stage, kind, refund, void: { outcome } = {} } of status.transfers ?? []) {
      const stages = [kind === 'refund' && stage, refund?.stage]
      if (stages.includes('voided') || stages.includes('released')) broke('the refund was still owed', status)
      if (['minted', 'refunded'].includes(stage) || ['paid', 'owed'].includes(outcome)) broke('the deposit was skipped, and its refund not paid', status)
    }
  }
  const [first, second] = LEDGERS.map((ledger) => h.chain[ledger].find(({ epoch }) => epoch > 0))
  const between = statuses.filter(({ asked, at }) => asked > first.seen && at < second.stamp)
  if (new Set(between.map(({ by }) => by)).size < 3) broke('the command and both replicas were not all asked between the repairs')
  const told = statuses.filter(({ asked, transfers }) => asked > second.seen && transfers?.[0]?.stage === 'owed')
  if (!told.length) broke('nobody was told afterwards that it is owed')
  return `${statuses.length} answers, ${between.length} of them between the repairs`
}

export function partsEndNothing(h, broke) {
  const parts = h.events('DebtPaid').filter(({ block }) => block.survived)
  const [first, last] = [1, parts.length].map((wanted) => parts.find(({ serial }) => serial === wanted))
  if (parts.length < 2 || h.end.ashgrove.debt.owed) broke('the debt was not paid in parts, or not in full')
  for (const { amount } of parts) if (amount > h.debts.burst) broke(`a part of ${amount} is more than the burst cap`)
  const debts = h.orders.filter((order) => order.recipient === h.unblocked && h.taking(order))
  if (sum(parts.map(({ amount }) => amount)) !== sum(debts.map(({ amount }) => amount))) broke('the parts do not add up to the debt')
  const line = h.chain.ashgrove
    .flatMap(({ events }) => events.filter(({ name, creditor }) => name === 'Parked' && creditor === h.unblocked))
    .map(({ amount }) => amount)
  const said = { owed: new Set(), released: new Set() }
  for (const [status, at] of withBranches(h, h.debts.parts)) {
    const transfer = status.transfers?.[0]
    if (!transfer || !h.taking({ amount: amountOf(transfer) })) continue
    const paid = sum(parts.filter(({ block }) => at.has(block)).map(({ amount }) => amount))
    const isCovered = paid >= sum(line.slice(0, line.indexOf(amountOf(transfer)) + 1))
    if (transfer.stage !== (isCovered ? 'released' : 'owed')) broke(`it was not ${transfer.stage}`, status)
    else if (at.has(first.block) && !at.has(last.block)) said[transfer.stage].add(status.by)
  }
  if (said.owed.size < 3 || said.released.size < 3) broke('between two parts, the command and both replicas did not all tell the released from the owed')
  return `${parts.length} parts, ${h.debts.parts.length} answers`
}

export function rotationStrandsNothing(h, broke) {
  const { began, ended } = h.debts.rotation
  const finality = (order) => h.finality(h.taking(order).block, order.amount).notBefore
  return deliveredInTime(h, broke, (order) => finality(order) >= began && finality(order) < ended)
}
