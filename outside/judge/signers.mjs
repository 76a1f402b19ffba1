// The promises of docs/signer.md, held against the public feeds.
import { encodeAbiParameters, keccak256, parseAbiParameters, recoverTypedDataAddress } from 'viem'
import { byLedger, checkpointStatement, fold, other } from '../play/wire.mjs'
import { index, sum } from './history.mjs'
import { heightBy, restartsBy } from './ledgers.mjs'

const key = (lanes) => lanes.map(({ count, hash }) => `${count}:${hash}`).join()

/** Works out the only checkpoints that may be signed for a source, in order, from the chain that survived. */
function trueCheckpoints(h, ledger) {
  const [from, to] = [h.ledgers[ledger], h.ledgers[other(ledger)]]
  const seed = (lane) => [from.chain_id, from.bridge, to.chain_id, to.bridge, lane]
  const seedTypes = parseAbiParameters('uint256, address, uint256, address, uint8')
  const lanes = [0, 1, 2].map((lane) => ({ count: 0, hash: keccak256(encodeAbiParameters(seedTypes, seed(lane))) }))
  const checkpoints = []
  for (const { number: height } of h.chain[ledger]) {
    const final = from.depths.flatMap((depth, lane) =>
      (h.chain[ledger][height - depth + 1]?.events ?? []).filter((event) => event.name === 'Queued' && event.lane === lane))
    final.forEach((entry, i) => {
      lanes[entry.lane] = fold(lanes[entry.lane], [entry])
      if ((i + 1) % from.checkpointSize === 0 || i + 1 === final.length) {
        checkpoints.push({ height, lanes: [...lanes], total: sum(lanes.map(({ count }) => count)) })
      }
    })
  }
  return checkpoints
}

export async function onlyTrueCheckpoints(h, broke) {
  const truth = byLedger((ledger) => index(trueCheckpoints(h, ledger), ({ lanes }) => key(lanes)))
  const served = Object.values(h.checkpoints)
  for (const checkpoint of served) {
    const { signer, ledger, epoch, lanes, signature, at } = checkpoint
    // The true ones are prefixes of one history, so no two of them conflict.
    const [match] = truth[ledger](key(lanes))
    if (!match) broke('it is not a checkpoint of the ledger', checkpoint)
    else if (at < h.reached(ledger, match.height).notBefore) broke('it was served before it was final', checkpoint)
    const by = await recoverTypedDataAddress({ ...checkpointStatement(h.ledgers[other(ledger)], epoch, lanes), signature })
    if (by !== h.signers[signer]) broke(`it is signed by ${by}`, checkpoint)
  }
  return `${served.length} signatures`
}

export function feedsAreWhole(h, broke) {
  const truth = byLedger((ledger) => trueCheckpoints(h, ledger))
  const heads = index(h.heads, ({ node }) => node)
  for (const page of h.pages) {
    const { signer, ledger, state, totals, after, asked, at } = page
    if (state === 'halted') broke('an honest signer halted', page)
    const ownHeightAtStart = heightBy(heads(`${signer}/${ledger}`), restartsBy(h, signer, asked).at(-1)?.undone ?? 0)
    if (state === 'signing' && page.height < ownHeightAtStart) broke('it signs before it has caught up with its node', page)
    if (!totals.length) continue
    const first = truth[ledger].findIndex(({ total }) => total === totals[0])
    if (totals.some((total, i) => total !== truth[ledger][first + i]?.total)) broke('its checkpoints are not consecutive', page)
    const left = truth[ledger][first - 1]
    if (left?.total > after && at < settledNotBefore(h, other(ledger), left)) broke('it let go of a checkpoint too soon', page)
  }
  return `${h.pages.length} pages`
}

/** When a checkpoint had been consumed for as many blocks as the destination's deepest lane. */
function settledNotBefore(h, destination, { lanes }) {
  const consumed = h.chain[destination].find(({ cursors }) => cursors.every(({ count }, lane) => count >= lanes[lane].count))
  return consumed ? h.reached(destination, consumed.number + h.ledgers[destination].depths[2] - 1).notBefore : Infinity
}
