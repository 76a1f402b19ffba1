// P1 to P5. Who got what is taken from the tokens' events and balances, never from the bridge's.
import { LEDGERS, laneOf, other, UNIT } from '../play/wire.mjs'
import { index, sum } from './history.mjs'

const P99_LIMIT_MS = 30_000

/** The one credit that must end an order, or none if it is to be owed. */
function ending(h, order) {
  if (!h.isRefused(order)) return `${other(order.ledger)} ${order.recipient}`
  return order.ledger === 'ashgrove' ? `ashgrove ${order.sender}` : ''
}

/** Only a reorg that was too deep can have taken away a block in which an order was final. */
function firstFinal(h, { amount }) {
  const stayed = h.taken(amount).filter(({ block }) => block.survived || h.wasFinalOrphan(block, amount))
  return Math.min(...stayed.map(({ block }) => h.finality(block, amount).notBefore))
}

export function endedOnce(h, broke) {
  for (const order of h.orders) {
    const takings = h.taken(order.amount).filter(({ block }) => block.survived)
    if (takings.length > 1 || takings.some(({ from }) => from !== order.sender))
      broke(
        'was taken twice, or from another',
        order,
        takings.map(({ tx }) => tx),
      )
    const got = h
      .credited(order.amount)
      .filter(({ block }) => block.survived)
      .map(({ block, to }) => `${block.ledger} ${to}`)
      .join()
    if (got !== (takings.length ? ending(h, order) : '')) broke(`ended as [${got}]`, order)
    if (!takings.length && ['gasless', 'retried', 'command', 'raced'].includes(order.form)) broke('was retried, and never paid', order)
  }
  for (const { amount, to, tx, block } of h.credits) {
    const order = h.order.get(amount)
    if (!order || !h.taking(order) || ending(h, order) !== `${block.ledger} ${to}`) broke('a credit ends no transfer', { amount, to, tx })
    else if (!h.incident?.txs.includes(tx) && block.seen < firstFinal(h, order)) broke('was credited before it was final', order)
  }
  return `${h.orders.filter(h.taking).length} transfers`
}

export function balancesAddUp(h, broke) {
  const expected = new Map()
  const add = (key, amount) => expected.set(key, (expected.get(key) ?? 0) + amount)
  for (const order of h.orders.filter(h.taking)) {
    add(`${order.ledger} ${order.sender}`, -order.amount)
    add(ending(h, order) || `${order.recipient === h.unblocked ? 'ashgrove' : 'owed ashgrove'} ${order.recipient}`, order.amount)
  }
  for (const { from, amount } of h.refills) {
    add(`ashgrove ${from}`, -amount)
    add(`brindle ${from}`, amount)
  }
  for (const { sender, recipient, amount } of h.orders.filter(
    ({ form, amount }) => form === 'instant' && h.handedOver(amount).some(({ block }) => block.survived),
  )) {
    add(`brindle ${sender}`, -amount)
    add(`brindle ${recipient}`, amount)
  }
  for (const { block, to, amount } of h.loot.filter(({ block }) => block.survived)) add(`${block.ledger} ${to}`, amount)
  for (const ledger of LEDGERS) {
    for (const [account, found] of Object.entries(h.end[ledger].accounts)) {
      const [gained, owed] = ['', 'owed '].map((prefix) => expected.get(`${prefix}${ledger} ${account}`) ?? 0)
      if (found.gained !== gained || found.owed !== owed) broke(`${account} on ${ledger}`, { found, expected: { gained, owed } })
    }
  }
  return `${Object.keys(h.end.ashgrove.accounts).length} accounts on each ledger`
}

/** A reader of the bridge's logs alone must learn what the tokens did: the same sum for each recipient of each delivery. */
export function logsMatchTokens(h, broke) {
  const keyOf = ({ block, tx, to, recipient }) => `${block.hash} ${tx} ${to ?? recipient}`
  const credited = h.consumed.filter(({ isCredited }) => isCredited)
  const [entries, payments] = [index(credited, keyOf), index(h.payments, keyOf)]
  const value = (items) => sum(items.map(({ amount }) => amount))
  let merged = 0
  for (const key of new Set([...credited, ...h.payments].map(keyOf))) {
    const [logged, paid] = [entries(key), payments(key)]
    if (value(logged) !== value(paid)) broke(`${value(logged)} was logged and ${value(paid)} paid, in`, key)
    else if (paid[0].block.ledger === 'ashgrove' && paid.length > 1) broke('the Vault paid a recipient twice, in', key)
    if (logged.length > paid.length) merged++
  }
  if (!merged) broke('no payment was for several entries')
  return `${h.consumed.length} entries, ${h.consumed.length - credited.length} of them uncredited; ${merged} payments for several`
}

/** These let a reader notice that a node has left out the log of an outcome, or of a debt's payment. */
export function noLogCanBeHidden(h, broke) {
  for (const { isMarked, isVoided, exception, block, lane, number } of h.consumed) {
    if (isMarked !== Boolean(exception) || (isMarked && isVoided)) broke(`the mark of entry ${number} in lane ${lane} is wrong, in`, block.hash)
  }
  const payments = h.chain.ashgrove.flatMap(({ number, events }) => events.filter(({ name }) => name === 'DebtPaid').map((event) => ({ ...event, number })))
  const transfers = index(h.events('Transfer'), ({ tx, from, to, amount }) => `${tx} ${from} ${to} ${amount}`)
  payments.forEach((log, i) => {
    if (log.serial !== i + 1 || log.previousPaidAt !== (payments[i - 1]?.number ?? 0)) broke('it does not follow the payment before it', log)
    if (!transfers(`${log.tx} ${h.ledgers.ashgrove.custodian} ${h.unblocked} ${log.amount}`).length) broke('the token made no such payment', log)
  })
  const { payments: count, paidAt } = h.end.ashgrove.debt
  if (count !== payments.length || paidAt !== payments.at(-1)?.number) broke('`lineOf` does not lead to the last payment', h.end.ashgrove.debt)
  return `${h.consumed.filter(({ isMarked }) => isMarked).length} marks, ${payments.length} paid debts`
}

/** Debts lie end to end, and payments go along a line from its start, passing over only what was struck. */
export function debtsArePaidInOrder(h, broke) {
  const lines = new Map()
  for (const event of h.chain.ashgrove.flatMap(({ events }) => events).filter(({ creditor }) => creditor)) {
    const { name, creditor, position, newPosition = position, amount } = event
    const line = lines.get(creditor) ?? lines.set(creditor, { length: 0, head: 0, struck: new Map() }).get(creditor)
    if (name === 'DebtStruck') line.struck.set(position, amount)
    else if (name === 'DebtPaid') {
      while (line.struck.has(line.head)) line.head += line.struck.get(line.head)
      const paysWhatWasStruck = [...line.struck.keys()].some((from) => from >= position && from < position + amount)
      if (position !== line.head || position + amount > line.length || paysWhatWasStruck) broke('it does not pay the oldest debt', event)
      line.head += amount
    } else {
      if (newPosition !== line.length) broke('it is not at the end of its line', event)
      line.length += amount
    }
  }
  return `${lines.size} lines`
}

/** Whether an end would have refused any transfer at some point of a block. */
const wasShut = (h, block, end) => [block, h.blocks.get(block.parent)].some(({ paused, tokenPaused, endpoint }) => paused || tokenPaused || endpoint !== end)

/** A wallet can run out of tokens to burn, but not of dollars. So only a shut Vault can explain a batch of deposits that fails. */
export function batchesStandAlone(h, broke) {
  const batches = h.txs.filter(({ functionName }) => functionName === 'depositMany')
  for (const tx of batches) if (h.blocksWith(tx.hash).some((block) => !block.txs[tx.hash] && !wasShut(h, block, tx.to))) broke('it reverted', tx)
  const moved = batches.filter(({ hash }) => h.blocksWith(hash).length > 1)
  return `${batches.length} batches, of which reorgs moved ${moved.length} and dropped ${batches.filter(({ hash }) => h.dropped.has(hash)).length}`
}

export function supplyIsBacked(h, broke) {
  const follows = (inbox, source) => inbox.cursors.every(({ count }, lane) => count <= source.outbox[lane].count)
  const inFlight = (inbox, source) => sum(source.outbox.map(({ value }, lane) => value - inbox.cursors[lane].value))
  const uncut = new Set([...h.chain.ashgrove, ...h.chain.brindle])
  let cuts = 0
  for (const a of h.chain.ashgrove) {
    for (const b of h.chain.brindle.filter((b) => follows(a, b) && follows(b, a))) {
      const [supply, backing] = [b.held, a.held - a.owed]
      // Nobody makes gifts to the Vault in this run, so there is no slack.
      if (supply > backing || supply + inFlight(a, b) + inFlight(b, a) !== backing) broke(`at heights ${a.number} and ${b.number}`, { supply, backing })
      uncut.delete(a)
      uncut.delete(b)
      cuts++
    }
  }
  for (const { ledger, number } of uncut) broke(`${ledger} ${number} is in no cut`)
  return `${cuts} cuts`
}

export function twoKeysMoveNothing(h, broke) {
  for (const attempt of h.forgeries) {
    if (attempt.keys === 2 ? !/revert/.test(attempt.error) : attempt.error) broke('a forgery', attempt)
  }
  if (!h.forgeries.length) broke('no forgery was tried')
  return `${h.forgeries.filter(({ keys }) => keys === 2).length} forgeries refused; with a third key they pass`
}

export function threeKeysAreCapped(h, broke) {
  const { asked, got, burstCap } = h.raid
  if (!(got > 0 && got <= burstCap && burstCap < asked)) broke('a raid', h.raid)
  return `of ${asked / UNIT} forged, ${got / UNIT} was minted`
}

/** SECURITY.md's exact bound: what is paid fits the daily cap, and all that is consumed fits the burst cap in every span of time. */
export function boundIsExact(h, broke) {
  if (h.raids.length < 2) broke('not both ledgers were raided')
  return h.raids
    .map((raid) => {
      const { ledger, dailyLeft, burst, refillSeconds, blocks } = raid
      const [paid, refunded] = ['paid', 'refunded'].map((what) => sum(blocks.map((block) => block[what])))
      if (paid > dailyLeft) broke('more than the daily cap was paid', raid)
      for (const from of blocks) {
        for (const to of blocks.filter(({ time }) => time >= from.time)) {
          const consumed = sum(blocks.filter(({ time }) => time >= from.time && time <= to.time).map((block) => block.paid + block.refunded))
          if (consumed > burst + ((to.time - from.time) * burst) / refillSeconds) broke(`too much from second ${from.time} to ${to.time}`, raid)
        }
      }
      // Expired deposits must not have used up the daily cap, and the raid must have gone on until that cap stopped it.
      if (!(paid > dailyLeft / 2) || blocks.at(-1).paid || (ledger === 'brindle' && refunded <= dailyLeft)) broke('the raid did not reach the bound', raid)
      return `${ledger} paid ${paid / UNIT} and refunded ${refunded / UNIT} with ${dailyLeft / UNIT} left`
    })
    .join('; ')
}

export function rolesAreBounded(h, broke) {
  const immediate = {
    monitor: ['pause'],
    guardian: ['pause', 'cancelAll'],
    admin: ['pause', 'setMonitor', 'setListed', 'setRefused', 'lowerCaps', 'schedule', 'cancelAll'],
  }
  for (const attempt of h.powers) {
    if (immediate[attempt.role]?.includes(attempt.functionName) ? attempt.error : !/revert/.test(attempt.error)) broke('a call', attempt)
  }
  return `${h.powers.length} calls`
}

export function rulesHold(h, broke) {
  for (const trial of h.rules) if (trial.outcome !== trial.promised) broke('a trial', trial)
  if (!h.rules.length) broke('none was tried')
  return `${h.rules.length} trials`
}

export function drillsGoAsWritten(h, broke) {
  for (const drill of h.drills) if (drill.outcome !== drill.promised) broke('a drill', drill)
  if (!h.drills.length) broke('none was tried')
  return h.drills.map(({ rule }) => rule).join('; ')
}

const percentile = (sorted, share) => sorted[Math.ceil(share * sorted.length) - 1]?.wait
const inSeconds = (ms) => `${(ms / 1000).toFixed(1)} s`

/**
 * Times the orders that `counts`, from their finality to the delivery that survived, unless `from` or `ends` says otherwise.
 * A deeper lane has too few to move the p99, so it has a p99 of its own. That may be late only if lane 0 once waited as long.
 */
export function deliveredInTime(h, broke, counts = () => true, from = undefined, ends = ({ block }) => block.survived) {
  return LEDGERS.map((ledger) => {
    const waits = h.orders
      .filter((order) => order.ledger === ledger && h.taking(order) && !h.isRefused(order) && counts(order))
      .map((order) => {
        const delivered = Math.min(
          ...h
            .credited(order.amount)
            .filter(ends)
            .map(({ block }) => block.seen),
        )
        return { lane: laneOf(order.amount), wait: delivered - (from?.(order, delivered) ?? h.finality(h.taking(order).block, order.amount).notBefore) }
      })
      .sort((a, b) => a.wait - b.wait)
    const [p50, p99, max] = [0.5, 0.99, 1].map((share) => percentile(waits, share))
    const inLane = index(waits, ({ lane }) => lane)
    const deeper = Math.max(...[1, 2].map((lane) => percentile(inLane(lane), 0.99) ?? 0))
    const summary = `to ${other(ledger)} p50 ${inSeconds(p50)}, p99 ${inSeconds(p99)}, max ${inSeconds(max)}, a deeper lane's p99 ${inSeconds(deeper)}`
    if (!(p99 < P99_LIMIT_MS) || (deeper >= P99_LIMIT_MS && deeper > percentile(inLane(0), 1))) broke(summary)
    return summary
  }).join('; ')
}

export function oneMintBatchABlock(h, broke) {
  const blocks = h.all.filter(({ ledger }) => ledger === 'brindle')
  for (const { hash, events } of blocks) {
    if (new Set(events.filter(({ name }) => name === 'Delivered').map(({ tx }) => tx)).size > 1) broke('two deliveries in', hash)
  }
  return `${blocks.length} blocks`
}

export function neverPaused(h, broke) {
  for (const { ledger, number } of h.all.filter(({ paused, events }) => paused || events.some(({ name }) => name === 'Paused'))) {
    broke(`${ledger} is paused at ${number}`)
  }
  return `${h.all.length} blocks`
}

export function auditAgrees(h, broke) {
  const verdicts = h.audits.filter(({ json }) => json)
  for (const { flags, json } of verdicts.filter(({ json, code }) => !json.sound || code !== 0)) broke('it accused an honest bridge', flags, json)
  const last = h.audits.at(-1).json
  if (Math.round(last?.supply * UNIT) !== h.chain.brindle.at(-1).held) broke('its last report', last)
  return `${verdicts.length} verdicts`
}

/** A run that sent little, or broke off, keeps every promise for want of trying. */
export function runWasWhole(h, broke) {
  for (const trouble of h.troubles) broke(trouble)
  // The gateway's orders and a payroll's rows have checks of their own, which require every one.
  const orders = h.orders.filter(({ key, form }) => !key && form !== 'payroll')
  for (const ledger of LEDGERS) {
    const done = orders.filter((order) => order.ledger === ledger && h.taking(order))
    const kinds = new Set(done.flatMap((order) => [order.form, `lane ${laneOf(order.amount)}`, h.isRefused(order) && 'refused']))
    for (const kind of [...h.forms, 'lane 0', 'lane 1', 'lane 2', 'refused']) {
      if (!kinds.has(kind)) broke(`no ${kind} transfer from ${ledger}`)
    }
    const refusedByPause = new Set(
      h.txs
        .filter(({ hash, to }) => h.blocksWith(hash).some((block) => block.paused || block.tokenPaused || (to && to !== block.endpoint)))
        .flatMap(({ amounts }) => amounts),
    )
    const offered = orders.filter((order) => order.ledger === ledger && (h.taking(order) || !refusedByPause.has(order.amount))).length
    if (done.length < 0.9 * offered) broke(`only ${done.length} of ${offered} orders were carried out on ${ledger}`)
    if (!h.reorgs.some((reorg) => reorg.ledger === ledger && reorg.dropped.length)) broke(`no reorg of ${ledger} dropped anything`)
  }
  return `${h.faults.length} faults, ${h.reorgs.length} reorgs`
}
