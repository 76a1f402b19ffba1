// Payments that have the same amount, told apart by their recipients and references (docs/client.md).
import { keccak256, toHex } from 'viem'
import { other } from '../play/wire.mjs'
import { sum } from './history.mjs'

const entriesOf = (h, { ledger, sender, recipient }) =>
  h.events('Queued').filter((entry) => entry.recipient === recipient && entry.owner === sender && entry.block.ledger === ledger)

export function paidAsMeant(h, broke) {
  for (const errand of h.errands) {
    const { runs, ...named } = errand
    const count = entriesOf(h, errand).filter(({ block }) => block.survived).length
    if (count !== errand.count && !(errand.mayBeRefused && count === 0)) broke(`it was sent ${count} times`, named)
    const got = h.payments.filter(({ to, block }) => to === errand.recipient && block.survived && block.ledger === other(errand.ledger))
    const [paid, due] = [sum(got.map(({ amount }) => amount)), count * errand.amount + (errand.loot ?? 0)]
    if (paid !== due) broke(`its recipient got ${paid} of ${due}`, named)
  }
  if (!h.errands.length) broke('there was none')
  return [...new Set(h.errands.map(({ what }) => what))].join('; ')
}

/** Exit code 0 under `--wait --final` says that this very order has been paid for good. 2 says that nothing was sent, and 3 that it was not paid. */
export function endsAreTheOrders(h, broke) {
  for (const errand of h.errands) {
    for (const run of errand.runs) {
      if (run.code === 3 || (run.code === 2 && /sent in transaction/.test(run.stderr))) broke('a sound order was given up', run)
      if (run.code !== 0) continue
      const sent = entriesOf(h, errand).find(({ ref, block }) => block.survived && ref === keccak256(toHex(run.reference)))
      const end = h.consumed.find(
        ({ block, lane, number, recipient }) =>
          block.survived && block.ledger !== errand.ledger && recipient === errand.recipient && lane === sent?.lane && number === sent.number,
      )
      if (!end || sent.tx !== run.json.source.hash || end.tx !== run.json.destination.hash) broke("that is not this order's end", run)
      else if (h.finality(end.block, errand.amount).notBefore > run.at) broke('its end was not final', run)
    }
  }
  const twins = h.errands.filter(({ what }) => what === 'two equal burns')
  const displaced = twins.filter((errand) => entriesOf(h, errand).some(({ tx }) => h.dropped.has(tx)))
  if (twins.length && !displaced.length) broke('no reorg dropped one of two equal burns')
  return `${h.errands.flatMap(({ runs }) => runs).length} runs, ${displaced.length} of them displaced by an equal payment`
}
