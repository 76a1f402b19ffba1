// Balances, quotes, reserves and the audit's verdicts, held against exactly the blocks that each names.
import { keccak256, toHex } from 'viem'
import { LEDGERS, other } from '../play/wire.mjs'
import { withBranches } from './branches.mjs'
import { index, sum } from './history.mjs'
import { USABLE } from './readers.mjs'
import { amountOf } from './statuses.mjs'

const units = (amount) => amountOf({ amount })
const given = (h, answers) => withBranches(h, answers).filter(([{ json }]) => json)
const LANES = LEDGERS.flatMap((ledger) => [0, 1, 2].map((lane) => [ledger, lane]))

/** The accounts that are asked about began with no tokens, and only receive. */
export function balancesAreTrue(h, broke) {
  const received = index(h.events('Transfer'), ({ to, block }) => `${block.ledger} ${to}`)
  const balances = given(h, h.balances).filter(([{ account }]) => h.recipients.includes(account))
  for (const [answer, at] of balances) {
    for (const ledger of answer.ledgers ?? LEDGERS) {
      const moves = received(`${ledger} ${answer.account}`).filter(({ block }) => at.has(block))
      if (units(answer.json[ledger].tokens) !== sum(moves.map(({ amount }) => amount))) broke(`that was not its balance on ${ledger}`, answer)
    }
  }
  if (!balances.length) broke('none was given')
  return `${balances.length} balances`
}

/** The quotes are of a small transfer. */
export function quotesAreTrue(h, broke) {
  const quotes = given(h, h.quotes)
  for (const [quote, at] of quotes) {
    const { ledger, json } = quote
    const { limits, dailyRoom, burstRoom } = at[other(ledger)].allowance
    if (Boolean(json.paused) !== LEDGERS.some((each) => at[each].paused)) broke(`the bridge was ${json.paused ? 'not ' : ''}paused`, quote)
    // Under a finality tag, they are how far the tag is behind.
    if (!h.tags && at[ledger].confirmations.current[0] !== json.confirmations) broke('those were not its confirmations', quote)
    if (units(json.room) !== Math.min(dailyRoom[0], burstRoom[0], limits.burst)) broke('that was not the room under the caps', quote)
    if (json.health === 'stalled' && 'wait_s' in json) broke('it foresees a wait during a stall', quote)
  }
  if (!quotes.length) broke('none was given')
  return `${quotes.length} quotes`
}

const hasBooks = ({ ashgrove, brindle }, { backing, supply }) => units(backing) === ashgrove.held - ashgrove.owed && units(supply) === brindle.held
const fits = (at) => LANES.every(([ledger, lane]) => at.fits(ledger, lane))

export function reservesAreTrue(h, broke) {
  const reserves = withBranches(h, h.reserves)
  for (const [answer, at] of reserves) {
    if (!hasBooks(at, answer)) broke('those were not the reserves', answer)
    if (Number(answer.unmatched) && fits(at)) broke('every inbox was a prefix of its outbox', answer)
  }
  if (!reserves.length) broke('none was given')
  return `${reserves.length} answers`
}

/** That an honest bridge is never accused is judged by `auditAgrees`. */
export function verdictsAreTrue(h, broke) {
  const verdicts = given(h, h.audits)
  for (const [verdict, at] of verdicts) {
    if (!hasBooks(at, verdict.json)) broke('those are the figures of other blocks', verdict)
    if ((verdict.json.sound || verdict.code === 0) && !fits(at)) broke('an inbox was no prefix of its outbox', verdict)
  }
  if (!verdicts.length) broke('none was given')
  return `${verdicts.length} verdicts`
}

/** The other checks hold those answers to their blocks. This one shows that there were some. */
export function oneBadNodeIsOutvoted(h, broke) {
  const usable = USABLE.filter((name) => h.audits.some(({ through }) => through === name))
  if (!usable.length) broke('no list had a majority of good nodes')
  const kinds = [h.balances, h.quotes, h.audits, h.statuses]
  for (const name of usable) {
    const answered = kinds.map((answers) => answers.some(({ through, json, transfers }) => through === name && (json || transfers)))
    if (answered.includes(false)) broke(`not all of balance, quote, audit and status answered through ${name}`, answered)
  }
  const asked = kinds.flat().filter(({ through }) => through)
  return `${asked.length} questions through ${new Set(asked.map(({ through }) => through)).size} lists of nodes`
}

/** One node of three shows a transaction that nobody sent, and a reference that nobody used. */
export function nothingIsInvented(h, broke) {
  // An honest node too may be the only one whose pool has a transaction, and `pending` claims no block.
  for (const status of h.phantoms) if (status.transfers?.some(({ stage }) => stage !== 'pending')) broke('it describes a transaction that nobody sent', status)
  for (const { reference, code, json } of h.resends.filter(({ code }) => code === 0)) {
    const isOfIt = ({ tx, ref }) => tx === json.source.hash && ref === keccak256(toHex(reference))
    if (!h.events('Queued').some(isOfIt)) broke(`it exited ${code}, and names a transaction that did not pay "${reference}"`, json)
  }
  if (!h.phantoms.length || !h.resends.length) broke('nothing was asked')
  return `${h.phantoms.length} questions, ${h.resends.length} payments`
}
