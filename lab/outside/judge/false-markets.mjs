// biome-ignore-all lint/suspicious/noAssignInExpressions: each lie is one expression, so that the lies read as a table.
// Lies about routes, fills, fees, accounts and a failover, each with the check that must notice it.
import { zeroAddress } from 'viem'
import * as accounts from './accounts.mjs'
import * as market from './market.mjs'
import { HOME, Trail } from './trail.mjs'

/** The record's own copy of the first order that the logs show to pass a test. */
const anOrder = (r, test) => r.orders[new Trail(r).orders.findIndex(test)]
const isOnward = ({ legs }) => legs.length === 2
const isFilled = ({ filler, legs, mayAbandon }) => filler && legs.length && !mayAbandon
const isMinted = ({ credits, mayAbandon }) => credits[0]?.from === zeroAddress && !mayAbandon
const isSponsored = ({ by, legs }) => by === 'customer' && legs.length
const isTaken = ({ status }) => status === 200
const isOverLimit = ({ code, amount }) => code === 'limit_exceeded' && amount < 30e6

const ofOrder = (list, field) => (r, test) => {
  const { recipient } = anOrder(r, test)
  return r[list].find((item) => item[field] === recipient)
}
const [creditOf, legOf, answerOf] = [ofOrder('transfers', 'to'), ofOrder('queued', 'recipient'), ofOrder('answers', 'recipient')]
const remove = (list, item) => list.splice(list.indexOf(item), 1)

function delayMints(r) {
  for (const number of Object.keys(r.times.brindle)) r.times.brindle[number] += 31_000
}

const ANY = [
  ['a step that failed', market.runWasWhole, (r) => r.troubles.push('it failed')],
  ['a mint that is made twice', market.endedOnce, (r) => r.transfers.push(creditOf(r, isMinted))],
  ['a deposit that is never minted', market.endedOnce, (r) => remove(r.transfers, creditOf(r, isMinted))],
  ['a mint before finality', market.endedOnce, (r) => (legOf(r, (order) => isMinted(order) && order.from === HOME).block += 40)],
  ['a sender who pays a unit more', market.balancesAddUp, (r) => r.end[HOME].balances[r.orders[0].sender]--],
  ['an end that names another transaction', market.endsAreTrue, (r) => (answerOf(r, isMinted).tx += '0')],
  ['an end that is told before the mint', market.endsAreTrue, (r) => (answerOf(r, isMinted).at = r.orders[0].began)],
  ['an end that is never told', market.endsAreTrue, (r) => remove(r.answers, answerOf(r, isTaken))],
  ['a unit without backing', market.routesAreApart, (r) => r.end.brindle.supply++],
  ['an honest route that is paused', market.routesAreApart, (r) => (r.routes.brindle.pauses[0] = 1)],
  ['mints that come 31 s later', market.healthyRoutesAreOnTime, delayMints],
  ['a repeat that makes a new payment', accounts.keysGiveOnePayment, (r) => (anOrder(r, isTaken).again.id += '0')],
]

export const ROUTES = [
  ...ANY,
  ['an onward transfer that stops half way', market.endedOnce, (r) => remove(r.queued, legOf(r, isOnward))],
  ['an onward transfer that goes on twice', market.endedOnce, (r) => r.queued.push(legOf(r, isOnward))],
  ['an onward transfer that is paid on its first ledger', market.endedOnce, (r) => (creditOf(r, isOnward).ledger = anOrder(r, isOnward).from)],
  ["a release from another route's Escrow", market.endedOnce, (r) => (creditOf(r, ({ from, to }) => from === 'dune' && to === HOME).from = r.escrows.cedar)],
  ['an onward transfer that is called released', market.endsAreTrue, (r) => (answerOf(r, (order) => isOnward(order) && !order.key).end = 'released')],
  ["a counterfeit that is paid from another route's Escrow", market.routesAreApart, (r) => r.end[HOME].balances[r.escrows.cedar]--],
  ['a counterfeit that is not paused', market.routesAreApart, (r) => (r.routes.dune.pauses[0] = 0)],
  ['a counterfeit that passes the audit', market.routesAreApart, (r) => (r.routes.dune.audit.code = 0)],
]

export const FILLS = [
  ...ANY,
  ['a filled deposit that is also minted to its recipient', market.endedOnce, (r) => r.transfers.push({ ...creditOf(r, isFilled), from: zeroAddress })],
  ['a filler that keeps more than the fee', market.endedOnce, (r) => creditOf(r, isFilled).amount--],
  ['a fill that is told as the whole amount', market.endsAreTrue, (r) => (answerOf(r, isFilled).received = anOrder(r, isFilled).amount)],
  ['a filler that is repaid for a deposit that was dropped', market.fillersKeepTheirLimit, (r) => remove(r.queued, legOf(r, isFilled))],
  ['a filler that is not repaid', market.fillersKeepTheirLimit, (r) => r.transfers.find(({ to }) => to in r.fillers).amount--],
  ['a filler that risks more than its limit', market.fillersKeepTheirLimit, (r) => (creditOf(r, isFilled).amount += Object.values(r.fillers)[0])],
]

export const ACCOUNTS = [
  ...ANY,
  ['a refused payment that is sent', market.endedOnce, (r) => (anOrder(r, isTaken).status = 403)],
  ['a fee that the treasury does not get', market.balancesAddUp, (r) => (r.end.brindle.balances[r.treasury] -= 500_000)],
  ["a key that clashes with another account's", accounts.keysGiveOnePayment, (r) => Object.assign(anOrder(r, isTaken), { status: 409 })],
  ["an event in another account's feed", accounts.accountsAreApart, (r) => (r.events.find(({ account }) => account === 'acme').account = 'birch')],
  ["a look at another account's payment", accounts.accountsAreApart, (r) => (r.peeks[0].status = 200)],
  [
    'a payment over the daily limit',
    accounts.limitsAreExact,
    (r) => Object.assign(anOrder(r, isOverLimit), { status: 200, created: anOrder(r, isTaken).created }),
  ],
  ['a refusal with room to spare', accounts.limitsAreExact, (r) => (anOrder(r, isOverLimit).answered = 0)],
  ['a revocation that the failover undoes', accounts.revokedKeyStaysOut, (r) => (r.revocation.tries.at(-1).status = 200)],
  ['a quote above the schedule', accounts.feesAreAsQuoted, (r) => (anOrder(r, isSponsored).quoted += 2)],
  ['a cheap order that is taken', accounts.feesAreAsQuoted, (r) => (anOrder(r, isSponsored).isCheap = true)],
  ['a fee that is misreported', accounts.feesAreAsQuoted, (r) => answerOf(r, isSponsored).feePaid--],
  ['a request that waits 46 s', accounts.failoverNeedsNobody, (r) => (anOrder(r, isTaken).answered += 46_000)],
]
