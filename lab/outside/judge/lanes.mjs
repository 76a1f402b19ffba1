// Nearly every transfer is in lane 0, so P5's p99 cannot see another lane stop. And once a fault ends, every lane catches up.
import { LEDGERS, laneOf, other } from '../play/wire.mjs'

const LIMIT_MS = 30_000

/**
 * While the quorum's last signer is `behind`, each transfer may be that much later than P5 allows, and no more.
 * Only those count whose time ran out before the fault did.
 */
export function everyLaneMoves(h, broke) {
  if (!h.delays.length) broke('no signer was behind')
  return h.delays.map((delay) => `${delay.what}: ${LEDGERS.map((ledger) => timeLanes(h, broke, delay, ledger)).join('; ')}`).join('. ')
}

function timeLanes(h, broke, { what, behind, began, ended }, ledger) {
  const [limit, waits] = [1000 * behind + LIMIT_MS, [[], [], []]]
  for (const order of h.orders.filter((order) => order.ledger === ledger && h.taking(order) && !h.isRefused(order))) {
    const final = h.finality(h.taking(order).block, order.amount).notBefore
    const delivered = h.credited(order.amount).find(({ block }) => block.survived)?.block.seen ?? Infinity
    if (final >= began && final + limit <= ended) waits[laneOf(order.amount)].push(delivered - final)
  }
  const longest = waits.map((each, lane) => {
    if (!each.length) broke(`${what}: lane ${lane} of ${ledger} had no transfer`)
    else if (Math.max(...each) >= limit) broke(`${what}: lane ${lane} of ${ledger} waited ${Math.max(...each)} ms`)
    return Math.max(...each) / 1000
  })
  if (longest[2] < behind) broke(`${what}: the quorum for ${ledger} did not need the signer that was behind`)
  return `to ${other(ledger)} at most ${longest.map((wait) => wait.toFixed(1)).join(', ')} s`
}
