// Money on several routes: onward transfers, fills and orders' fees. Who got what is taken from the tokens' logs and balances.
import { zeroAddress } from 'viem'
import { sum } from './history.mjs'
import { tally } from './reports.mjs'
import { groupBy, HOME } from './trail.mjs'

const P99_LIMIT_MS = 30_000
/** A block has the timestamp of its slot, and may be made a little later. */
const SLOT_MS = 2000
const FILL_FEE_BPS = 5

const amountsOf = (list) => sum(list.map(({ amount }) => amount))
const lessFillFee = (amount) => amount - Math.floor((amount * FILL_FEE_BPS) / 10_000)
const kindOf = ({ by, from, to }) => `${by} from ${from} to ${to}`
const placeOf = ({ ledger, route }) => `${ledger} for ${route}`

/** Where an order must be queued: a burn on its first ledger, a deposit on the home ledger, or one and then the other. */
const legsOf = ({ from, to }) => [...(from === HOME ? [] : [{ ledger: from, route: from }]), ...(to === HOME ? [] : [{ ledger: HOME, route: to }])]
const inTurn = ({ legs }) => legs.toSorted((a, b) => (a.ledger === HOME) - (b.ledger === HOME))

export function runWasWhole(t, broke) {
  for (const trouble of t.troubles) broke(trouble)
  for (const [kind, orders] of groupBy(t.orders, kindOf)) if (!orders.some(({ credits }) => credits.length)) broke(`no order by a ${kind} was paid`)
  if (!t.reorgs.some(({ dropped }) => dropped.length)) broke('no reorg dropped anything')
  return `${t.faults.length} faults, ${t.reorgs.length} reorgs; calls of the SDK were repeated after: ${tally(t.retries.map(({ code }) => code)) || 'nothing'}`
}

export function endedOnce(t, broke) {
  for (const order of t.orders) {
    const { legs, credits, filler, key, status, to, route, amount } = order
    if (key && status !== 200) {
      if (legs.length || credits.length) broke('was refused, and sent', order)
      continue
    }
    const isDropped = order.mayAbandon && !legs.length
    if (!isDropped && inTurn(order).map(placeOf).join() !== legsOf(order).map(placeOf).join()) broke('was not queued once on each leg', order)
    if (isDropped && !credits.length) continue
    const isFill = order.isFast && filler in (t.fillers ?? {})
    const [payer, due] = isFill ? [filler, lessFillFee(amount)] : [to === HOME ? t.escrows[route] : zeroAddress, amount]
    if (credits.map((credit) => [credit.ledger, credit.from, credit.amount]).join() !== [to, payer, due].join()) broke('was not paid once as it should', order)
    // A reorg can put a release into a block with an older timestamp, so only mints are timed.
    else if (payer === zeroAddress && !(legs.length && t.timeOf(credits[0]) + SLOT_MS >= t.finalAt(inTurn(order).at(-1))))
      broke('was minted before it was final', order)
  }
  const onward = t.orders.filter(({ legs }) => legs.length === 2)
  return `${t.orders.filter(({ credits }) => credits.length).length} transfers, ${onward.length} of them onward`
}

export function balancesAddUp(t, broke) {
  const due = new Map()
  const add = (ledger, account, amount) => due.set(`${ledger} ${account}`, (due.get(`${ledger} ${account}`) ?? 0) + amount)
  for (const { sender, from, to, amount, fee = 0, feeTo, filler, legs } of t.orders) {
    if (filler) add(to, filler, (legs.length ? amount : 0) - lessFillFee(amount))
    if (!legs.length) continue
    add(from, sender, -amount - fee)
    add(from, feeTo, fee)
  }
  const isJudged = ([account]) => account !== t.counterfeit?.holder && !Object.values(t.escrows).includes(account)
  const books = Object.entries(t.end).flatMap(([ledger, { balances }]) => Object.entries(balances).flatMap((row) => (isJudged(row) ? [[ledger, ...row]] : [])))
  for (const [ledger, account, balance] of books) {
    const [gained, owed] = [balance - t.opening[ledger].balances[account], due.get(`${ledger} ${account}`) ?? 0]
    if (gained !== owed) broke(`${account} gained ${gained} on ${ledger}, and not ${owed}`)
  }
  return `${books.length} balances`
}

export function endsAreTrue(t, broke) {
  const answers = groupBy(t.answers, ({ recipient }) => recipient)
  for (const order of t.orders.filter(({ mayAbandon, key, status }) => !mayAbandon && (!key || status === 200))) {
    const [told, [credit]] = [answers.get(order.recipient) ?? [], order.credits]
    const stage = order.to === HOME ? 'released' : order.from === HOME ? 'minted' : 'arrived'
    // A wallet stops waiting at the fill, whatever stage the deposit is in.
    const isRightEnd = ({ end }) => (order.key ? end === 'succeeded' : order.filler || end === stage)
    const isTrue = (answer) => isRightEnd(answer) && answer.tx === credit?.tx && answer.received === credit?.amount && answer.at >= t.timeOf(credit)
    if (told.length !== 1 || !isTrue(told[0])) broke('was told', told, 'of', order)
  }
  return `${t.answers.length} ends`
}

export function routesAreApart(t, broke) {
  for (const [route, { pauses, audit }] of Object.entries(t.routes)) {
    const surplus = (books) => books[HOME].balances[t.escrows[route]] - books[route].supply
    if (route === t.counterfeit?.route) {
      if (pauses.includes(0) || audit.code === 0) broke(`${route} counterfeited, and`, { pauses, audit })
    } else {
      if (surplus(t.end) < 0 || surplus(t.end) !== surplus(t.opening)) broke(`the surplus of ${route} went from ${surplus(t.opening)} to ${surplus(t.end)}`)
      if (sum(pauses) || audit.code !== 0) broke(`${route} is honest, and`, { pauses, audit })
    }
  }
  return `${Object.keys(t.routes).length} routes`
}

/** It times the last leg of each order that the bridge paid. A route whose destination halts has no limit. */
export function healthyRoutesAreOnTime(t, broke) {
  const halted = t.faults.flatMap(({ verb, targets }) => (verb === 'halt' ? targets : []))
  const timed = t.orders.filter(({ legs, credits, filler }) => legs.length && credits.length && !filler)
  const routes = [...groupBy(timed, (order) => inTurn(order).at(-1).route)].filter(([route]) => !halted.includes(route))
  const p99s = routes.map(([route, orders]) => {
    const waits = orders.map((order) => t.timeOf(order.credits[0]) - t.finalAt(inTurn(order).at(-1))).sort((a, b) => a - b)
    const p99 = waits[Math.ceil(0.99 * waits.length) - 1]
    if (!(p99 < P99_LIMIT_MS)) broke(`the p99 of ${route} is ${p99} ms`)
    return `${route} ${p99 / 1000} s`
  })
  if (!routes.length) broke('nothing was timed')
  return p99s.join(', ')
}

export function fillersKeepTheirLimit(t, broke) {
  const filled = t.orders.filter(({ filler }) => filler)
  const lost = filled.filter(({ legs }) => !legs.length)
  const peaks = Object.entries(t.fillers).map(([filler, limit]) => {
    let [atRisk, peak] = [0, 0]
    for (const { ledger, from, to, amount } of t.transfers) {
      if (ledger !== HOME) atRisk += from === filler ? amount : to === filler ? -amount : 0
      peak = Math.max(peak, atRisk)
    }
    if (peak > limit) broke(`${filler} had ${peak} at risk, and may have ${limit}`)
    const repaid = amountsOf(t.transfers.filter(({ from, to }) => from === zeroAddress && to === filler))
    const owed = amountsOf(filled.filter((order) => order.filler === filler && order.legs.length))
    if (!owed || repaid !== owed) broke(`${filler} was repaid ${repaid} of ${owed}`)
    return `${Math.round((100 * peak) / limit)}%`
  })
  return `${filled.length} fills, ${lost.length} never repaid, and at most ${peaks.join(' and ')} of the limits`
}
