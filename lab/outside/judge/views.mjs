// What is said through nodes that are stale, hanging or dead, and of a delivery's hash. The past is never allowed, and silence.mjs says when "cannot tell" is.
import { keccak256, toHex } from 'viem'
import { LEDGERS, other } from '../play/wire.mjs'
import { amountOf, spanOf, stood, stoodThroughout } from './answers.mjs'
import { sum } from './history.mjs'

/** These lists have a majority of good nodes, so they must get answers too. */
export const USABLE = ['a cut-off node before two distant ones', 'a hanging node before two good ones', 'a lying node before two distant ones']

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
    const [vault, minter] = LEDGERS.map((ledger) => h.blocks.get(answer.json[ledger].hash))
    const [backing, supply] = [answer.json.backing, answer.json.supply].map((amount) => amountOf({ amount }))
    if (vault && minter && (backing !== vault.held - vault.owed || supply !== minter.held)) broke('a verdict with the figures of other blocks', answer)
  }
  const usable = USABLE.filter((name) => h.audits.some(({ through }) => through === name))
  if (!usable.length) broke('no list had a majority of good nodes')
  for (const name of usable) {
    const answered = [balances, verdicts, h.statuses.filter(({ transfers }) => transfers)].map((answers) => answers.some(({ through }) => through === name))
    if (answered.includes(false)) broke(`not all of balance, audit and status answered through ${name}`, answered)
  }
  const asked = [...h.balances, ...h.audits, ...h.statuses].filter(({ through }) => through)
  return `${asked.length} questions through ${new Set(asked.map(({ through }) => through)).size} lists of nodes; ${balances.length} balances, ${verdicts.length} verdicts`
}

/** A quote of a small transfer is of blocks that were the newest, and foresees no wait while deliveries are late. */
export function quotesAreTrue(h, broke) {
  const quotes = h.quotes.filter(({ json }) => json)
  for (const quote of quotes) {
    const { ledger, json } = quote
    const [sources, destinations] = [ledger, other(ledger)].map((each) => headsDuring(h, each, spanOf(h, quote)))
    if (json.paused && ![...sources, ...destinations].some(({ paused }) => paused)) broke('the bridge was not paused', quote)
    if (!sources.some(({ confirmations: { current } }) => current[0] === json.confirmations)) broke('those were not its confirmations', quote)
    // The burst cap refills between blocks, so the room is at least a block's and at most the bucket.
    const room = amountOf({ amount: json.room })
    const fits = ({ allowance: { limits, dailyRoom, burstRoom } }) =>
      room >= Math.min(dailyRoom[0], burstRoom[0]) && room <= Math.min(dailyRoom[0], limits.burst)
    if (!destinations.some(fits)) broke('that was not the room under the caps', quote)
    if (json.health === 'stalled' && 'wait_s' in json) broke('it foresees a wait during a stall', quote)
  }
  if (!quotes.length) broke('none was given')
  return `${quotes.length} quotes`
}

/** One node of three shows a transaction that nobody sent, and a reference that nobody used. */
export function nothingIsInvented(h, broke) {
  // An honest node too may be the only one whose pool has a transaction, and `pending` says that no money has moved.
  for (const status of h.phantoms) if (status.transfers?.some(({ stage }) => stage !== 'pending')) broke('it describes a transaction that nobody sent', status)
  for (const { reference, code, json } of h.resends.filter(({ code }) => code === 0)) {
    const isOfIt = ({ tx, ref }) => tx === json.source.hash && ref === keccak256(toHex(reference))
    if (!h.events('Queued').some(isOfIt)) broke(`it exited ${code}, and names a transaction that did not pay "${reference}"`, json)
  }
  if (!h.phantoms.length || !h.resends.length) broke('nothing was asked')
  return `${h.phantoms.length} questions, ${h.resends.length} payments`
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
