// The promises of docs/signer.md, held against the public feeds.
import { encodeAbiParameters, keccak256, parseAbiParameters, recoverTypedDataAddress, zeroHash } from 'viem'
import { byLedger, checkpointStatement, fold, HEIGHT_PAGE, LEDGERS, other } from '../play/wire.mjs'
import { STALE_MS } from './answers.mjs'
import { finalAt, index, sum } from './history.mjs'
import { heightBy, ofLastingHeads, restartsBy } from './ledgers.mjs'

/** After a start or a gap, a signer signs this many of the newest heights. */
const RECENT_HEIGHTS = 32
/** A signer abstains once a block has waited this long for it. */
const MAX_LAG_MS = 10_000
/** A page has at most this many checkpoints of each lane. */
const LANE_PAGE = 64
/** A signer keeps at most this many checkpoints of a lane behind the destination's cursor. */
const KEPT_BEHIND = 1024

/** A signer that cannot tell a fast clock from late nodes says that it abstains, and has the same duties as one that signs. */
const signs = ({ state, reason }) => state === 'signing' || /it signs what is final/.test(reason)

const key = (lanes) => lanes.map(({ count, hash }) => `${count}:${hash}`).join()

/** Works out the only checkpoints of each kind that may be signed for a source, in order, from the chain that survived. */
function trueCheckpoints(h, ledger) {
  const [from, to] = [h.ledgers[ledger], h.ledgers[other(ledger)]]
  const seed = (lane) => [from.chain_id, from.bridge, to.chain_id, to.bridge, lane]
  const seedTypes = parseAbiParameters('uint256, address, uint256, address, uint8')
  const lanes = [0, 1, 2].map((lane) => ({ count: 0, hash: keccak256(encodeAbiParameters(seedTypes, seed(lane))) }))
  const sizes = [...new Set(h.chain[other(ledger)].map(({ checkpointSize }) => checkpointSize))]
  const queued = h.chain[ledger].flatMap((block) =>
    block.events.filter(({ name }) => name === 'Queued').map((entry) => ({ entry, height: finalAt(block, entry.lane) })),
  )
  const finalAtHeight = index(queued, ({ height }) => height)
  const [ofHeights, ofLanes] = [[], []]
  for (const { number: height } of h.chain[ledger]) {
    for (const { entry } of finalAtHeight(height)) {
      lanes[entry.lane] = fold(lanes[entry.lane], [entry])
      if (sizes.some((size) => entry.number % size === 0))
        ofLanes.push({ height, lanes: lanes.map((position, lane) => (lane === entry.lane ? position : { count: 0, hash: zeroHash })) })
    }
    if (finalAtHeight(height).length) ofHeights.push({ height, lanes: [...lanes], total: sum(lanes.map(({ count }) => count)) })
  }
  return { ofHeights, ofLanes, sizes }
}

export async function onlyTrueCheckpoints(h, broke) {
  const truth = byLedger((ledger) => {
    const { ofHeights, ofLanes } = trueCheckpoints(h, ledger)
    return index([...ofHeights, ...ofLanes], ({ lanes }) => key(lanes))
  })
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
  const ofLanes = served.filter(({ lanes }) => lanes.some(({ hash }) => hash === zeroHash))
  if (!ofLanes.length) broke('no lane checkpoint was served')
  return `${served.length} signatures, ${ofLanes.length} of them of lane checkpoints`
}

export function feedsAreWhole(h, broke) {
  const truth = byLedger((ledger) => trueCheckpoints(h, ledger))
  const ownHeads = ofLastingHeads(h, (lasting) => index(lasting, ({ node }) => node))
  const sleptThrough = gaps(h)
  for (const page of h.pages) {
    const { signer, ledger, state, totals, after, asked, at } = page
    if (state === 'halted') broke('an honest signer halted', page)
    const ownHeightAtStart = heightBy(ownHeads(at)(`${signer}/${ledger}`), restartsBy(h, signer, asked).at(-1)?.undone ?? 0)
    if (state === 'signing' && page.height < ownHeightAtStart) broke('it signs before it has caught up with its node', page)
    const ownHeightBefore = heightBy(ownHeads(at)(`${signer}/${ledger}`), asked - MAX_LAG_MS - STALE_MS)
    if (state === 'signing' && page.height < ownHeightBefore) broke('it has fallen behind its node, and denies it', page)
    const { ofHeights, sizes } = truth[ledger]
    if (!page.laneCounts.every((counts, lane) => sizes.some((size) => isWhole(h, page, lane, counts, size)))) broke('it leaves out a lane checkpoint', page)
    if (totals.some((total, i) => total <= totals[i - 1])) broke('its checkpoints are out of order', page)
    const newest = ofHeights.findLast(({ height }) => height <= page.height)
    if (totals.length > HEIGHT_PAGE) broke('its page is too long', page)
    if (signs(page) && newest?.total > after && !totals.includes(newest.total) && !(totals[HEIGHT_PAGE - 1] < newest.total))
      broke('it does not serve its newest checkpoint', page)
    // While a shorter branch regrows, a signer serves the checkpoint of its head, and those above it only until they are settled.
    const isSettledAbove = (checkpoint) => checkpoint.height > page.height && at >= settledNotBefore(h, other(ledger), checkpoint)
    const missing = ofHeights
      .filter(({ total, height }) => total > after && total < totals.at(-1) && !totals.includes(total) && !sleptThrough(page, height))
      .filter((checkpoint) => !isSettledAbove(checkpoint))
    if (missing.some(({ total }) => total > totals[0])) broke('its checkpoints are not consecutive', page)
    else if (missing.length && at < settledNotBefore(h, other(ledger), missing.at(-1))) broke('it let go of a checkpoint too soon', page)
  }
  return `${h.pages.length} pages`
}

/** Whether a page has each multiple of `size` up to its last lane checkpoint. A signer need not sign one that had been consumed. */
function isWhole(h, { ledger, beyond, at }, lane, counts, size) {
  if (!counts.length) return true
  const cursors = h.all.filter((block) => block.ledger !== ledger && block.notBefore <= at).map(({ cursors }) => cursors[lane].count)
  const from = Math.max(beyond[lane], ...cursors)
  for (let count = counts.at(-1); count > from; count -= size) if (!counts.includes(count)) return false
  return counts.every((count) => count % size === 0)
}

/** `feedsAreWhole` excuses what a signer never had to sign. This holds it to everything that it did sign, in any state. */
export function servedUntilSettled(h, broke) {
  let checked = 0
  for (const ledger of LEDGERS) {
    const destination = other(ledger)
    const { ofHeights } = trueCheckpoints(h, ledger)
    const resized = Math.min(...h.all.filter((block) => block.ledger === destination && isResized(h, block)).map(({ number }) => number))
    const sinceResize = h.all.filter((block) => block.ledger === destination && block.number >= resized)
    const isOfAnOldSize = (count, at) => sinceResize.some(({ notBefore, checkpointSize }) => notBefore <= at && count % checkpointSize)
    const blocks = h.all.filter((block) => block.ledger === destination)
    const isCrowdedOut = (lane, count, at) =>
      blocks.some(({ notBefore, cursors, checkpointSize }) => notBefore <= at && cursors[lane].count >= count + KEPT_BEHIND * checkpointSize)
    const lists = [
      {
        of: (page) => page.totals,
        wants: ({ after, totals }, total) => total > after && !(totals[HEIGHT_PAGE - 1] < total),
        lanes: (total) => ofHeights.find((each) => each.total === total)?.lanes,
      },
      ...[0, 1, 2].map((lane) => ({
        of: (page) => page.laneCounts[lane],
        wants: ({ beyond, laneCounts, at }, count) =>
          count > beyond[lane] && !(laneCounts[lane][LANE_PAGE - 1] < count) && !isOfAnOldSize(count, at) && !isCrowdedOut(lane, count, at),
        lanes: (count) => [0, 1, 2].map((each) => ({ count: each === lane ? count : 0 })),
      })),
    ]
    for (const pages of Object.keys(h.signers).flatMap((signer) => pagesByLife(h, signer, ledger))) {
      for (const list of lists) {
        for (const count of new Set(pages.flatMap(list.of))) {
          const served = pages.find((page) => list.of(page).includes(count)).at
          const settled = list.lanes(count) ? settledNotBefore(h, destination, { lanes: list.lanes(count) }) : 0
          const without = pages.find((page) => page.asked > served && page.at < settled && !list.of(page).includes(count) && list.wants(page, count))
          if (without) broke(`it let go of ${count} too soon`, without)
          checked++
        }
      }
    }
  }
  return `${checked} checkpoints`
}

const isResized = (h, block) => block.checkpointSize !== h.chain[block.ledger][0].checkpointSize

/** A feed's pages, in one list for each process that served them. A page that either of two may have served is left out. */
function pagesByLife(h, signer, ledger) {
  const restarts = restartsBy(h, signer, Infinity)
  const pages = h.pages.filter((page) => page.signer === signer && page.ledger === ledger)
  return [undefined, ...restarts].map((start, i) => pages.filter(({ asked, at }) => !(asked < start?.undone) && !(at > restarts[i]?.began)))
}

/** Returns a function that says whether a height was no longer recent when a signer, or its node, came back from a fault. Deposits wait for its node of Brindle too. */
function gaps(h) {
  const returns = h.faults.flatMap(({ targets, began, ready }) =>
    Object.keys(h.signers).flatMap((signer) =>
      LEDGERS.filter((ledger) => [signer, `${signer}/${ledger}`, `${signer}/brindle`].some((name) => targets.includes(name))).map((ledger) => {
        const first = h.pages.find((page) => page.signer === signer && page.ledger === ledger && signs(page) && page.asked > ready)
        return { signer, ledger, began, height: first?.height }
      }),
    ),
  )
  return ({ signer, ledger, at }, height) =>
    returns.some((back) => back.signer === signer && back.ledger === ledger && back.began < at && height <= back.height - RECENT_HEIGHTS)
}

/** When a checkpoint had been consumed for as many blocks as the destination's deepest lane. */
function settledNotBefore(h, destination, { lanes }) {
  const consumed = h.chain[destination].find(({ cursors }) => cursors.every(({ count }, lane) => count >= lanes[lane].count))
  return consumed ? h.reached(destination, finalAt(consumed, 2)).notBefore : Infinity
}
