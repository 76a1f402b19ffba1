// A gateway's accounts, its fees in dollars, and its database's failover.
import { UNIT } from '../play/wire.mjs'
import { sum } from './history.mjs'
import { groupBy, HOME } from './trail.mjs'

const [OBEYED_MS, FAILOVER_MS] = [2000, 45_000]

export function keysGiveOnePayment(t, broke) {
  for (const order of t.taken) if (order.again?.id !== order.id) broke('its repeat got another answer', order)
  for (const [id, orders] of groupBy(t.taken, ({ id }) => id)) if (orders.length > 1) broke(`${id} was given to two requests`, orders)
  for (const order of t.requests) {
    const mayBeRefused = (order.isCheap && order.code === 'fee_too_low') || (t.limits?.[order.account]?.daily_amount && order.code === 'limit_exceeded')
    if (order.status !== 200 && !mayBeRefused) broke('was refused for no cause', order)
  }
  return `${t.taken.length} of ${t.requests.length} requests taken`
}

export function accountsAreApart(t, broke) {
  const owners = new Map(t.taken.map(({ id, account }) => [id, account]))
  for (const event of t.events) if (owners.get(event.id) !== event.account) broke("an account was shown another's event", event)
  for (const peek of t.peeks) if (![404, 410].includes(peek.status)) broke("an account was not denied another's payment", peek)
  if (!t.peeks.length) broke("nobody asked for another's payment")
  return `${t.events.length} events, ${t.peeks.length} looks at others' payments`
}

/** A refusal is right if the payments that the account was given leave no room for it. Days are those of UTC. */
export function limitsAreExact(t, broke) {
  let refusals = 0
  for (const [account, { daily_amount: daily = Infinity, max_amount: most = Infinity }] of Object.entries(t.limits)) {
    const orders = t.requests.filter((order) => order.account === account && order.by === 'treasury')
    const taken = orders.filter(({ status }) => status === 200)
    const spent = (list) => sum(list.map(({ amount }) => amount))
    for (const order of taken) if (order.amount > most) broke('is over `max_amount`', order)
    for (const [day, list] of groupBy(taken, ({ created }) => created.slice(0, 10))) if (spent(list) > daily) broke(`${account} spent ${spent(list)} on ${day}`)
    for (const order of orders.filter(({ code, amount }) => code === 'limit_exceeded' && amount <= most)) {
      refusals++
      if (spent(taken.filter(({ asked }) => asked <= order.answered)) + order.amount <= daily) broke('was refused with room to spare', order)
    }
  }
  if (!refusals) broke('no daily limit was reached')
  return `${refusals} refusals at a daily limit`
}

export function revokedKeyStaysOut({ revocation, spareWorked }, broke) {
  const late = revocation.tries.filter(({ asked, status }) => asked > revocation.at + OBEYED_MS && status < 500)
  for (const answer of late) if (answer.status !== 401) broke('a revoked key got', answer)
  if (!spareWorked || revocation.status !== 200 || !late.length) broke('no working key was revoked and then tried')
  return `${late.length} answers`
}

export function feesAreAsQuoted(t, broke) {
  const orders = t.requests.filter(({ by }) => by === 'customer')
  for (const order of orders) {
    const exact = order.from === HOME ? 2 * UNIT : UNIT / 2 + (order.amount * 25) / 10_000
    if (!(Math.abs(order.quoted - exact) < 1) || order.feeTo !== t.treasury) broke('its quote is not that of the schedule', order)
    if (order.isCheap && order.status === 200) broke('offered too little, and was taken', order)
    const told = t.answers.find(({ recipient }) => recipient === order.recipient)
    if (told && told.feePaid !== order.fee) broke(`is said to have paid a fee of ${told.feePaid}`, order)
  }
  if (!orders.some(({ isCheap }) => isCheap)) broke('no order offered too little')
  return `${orders.length} orders`
}

export function failoverNeedsNobody(t, broke) {
  const { began } = t.faults.find(({ verb }) => verb === 'destroy')
  const waits = t.requests.map(({ asked, answered }) => answered - asked)
  const late = t.requests.filter((_, i) => !(waits[i] <= FAILOVER_MS))
  for (const order of late) broke('waited too long for its answer', order)
  if (!t.taken.some(({ asked }) => asked > began)) broke('no payment was taken after the loss')
  return `the longest wait was ${Math.max(...waits) / 1000} s`
}
