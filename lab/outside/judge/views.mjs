// What is said through nodes that are stale, hanging or dead, and of a delivery's hash. "Cannot tell" is always allowed, and the past never.
import { LEDGERS } from '../play/wire.mjs'
import { amountOf, spanOf, stood, stoodThroughout } from './answers.mjs'
import { sum } from './history.mjs'

/** These lists have a majority of good nodes, so they must get answers too. */
const USABLE = ['a cut-off node before two distant ones', 'a hanging node before two good ones']

const headsDuring = (h, ledger, span) => h.all.filter((block) => block.ledger === ledger && stood(block, span) && !h.wasPassed(block, span))

/** The balance after a block of an account that began with nothing, and only receives. */
function balanceAt(h, block, account) {
  let balance = 0
  for (let each = block; each; each = h.blocks.get(each.parent)) {
    balance += sum(each.events.filter(({ name, to }) => name === 'Transfer' && to === account).map(({ amount }) => amount))
  }
  return balance
}

export function viewsAreCurrent(h, broke) {
  const [balances, verdicts] = [h.balances, h.audits.filter(({ through }) => through)].map((answers) => answers.filter(({ json }) => json))
  for (const answer of balances) {
    for (const ledger of LEDGERS) {
      const said = amountOf({ amount: answer.json[ledger].tokens })
      if (!headsDuring(h, ledger, spanOf(h, answer)).some((block) => balanceAt(h, block, answer.account) === said))
        broke(`not its balance on ${ledger}`, answer)
    }
  }
  for (const answer of verdicts) {
    for (const ledger of LEDGERS) {
      if (!headsDuring(h, ledger, spanOf(h, answer)).some(({ hash }) => hash === answer.json[ledger].hash))
        broke(`a verdict on an old block of ${ledger}`, answer)
    }
  }
  for (const name of USABLE) {
    const answered = [balances, verdicts, h.statuses.filter(({ transfers }) => transfers)].map((answers) => answers.some(({ through }) => through === name))
    if (answered.includes(false)) broke(`not all of balance, audit and status answered through ${name}`, answered)
  }
  const asked = [...h.balances, ...h.audits, ...h.statuses].filter(({ through }) => through)
  return `${asked.length} questions through ${new Set(asked.map(({ through }) => through)).size} lists of nodes; ${balances.length} balances, ${verdicts.length} verdicts`
}

export function deliveriesAreFound(h, broke) {
  const amounts = (items) => [...new Set(items)].sort().join()
  const judged = h.lookups.filter((lookup) => {
    const blocks = h.blocksWith(lookup.tx)
    return (lookup.found || lookup.unknown) && blocks.length === 1 && stoodThroughout(blocks[0], spanOf(h, lookup))
  })
  for (const lookup of judged) {
    const delivered = h.consumed.filter(({ tx }) => tx === lookup.tx).map(({ amount }) => amount)
    if (amounts(lookup.found?.map(amountOf) ?? []) !== amounts(delivered)) broke('that is not what it delivered', lookup)
  }
  if (new Set(judged.filter(({ found }) => found).map(({ by }) => by)).size < 3) broke('the command and both replicas did not all find one')
  return `${judged.length} look-ups`
}
