// What is said of the signers, who are on no ledger: a transfer's signatures, the reason of the health, and their own feeds.
import { DIRECTION, LEDGERS } from '../play/wire.mjs'
import { STALE_MS } from './answers.mjs'
import { branchesOf } from './branches.mjs'
import { index } from './history.mjs'
import { restartsBy } from './ledgers.mjs'
import { legsOf, placeOf } from './statuses.mjs'

const QUORUM = 3

/** Each leg of a status that has an ID, with its source, lane and number. */
const legs = ({ transfers = [] }) => transfers.flatMap(legsOf).flatMap((leg) => (leg.id ? { ...leg, ...placeOf(leg.id) } : []))

const faultsOf = (h, names) => [...h.faults, ...h.copies].filter(({ targets }) => names.some((name) => targets.includes(name)))
const wasDown = (h, signer, from, to) =>
  faultsOf(h, [signer]).some(({ verb, down, undone }) => verb && verb !== 'lag' && down <= from && to <= (undone ?? Infinity))
const wasTouched = (h, names, from, to) => faultsOf(h, names).some(({ began, ready = Infinity }) => began <= to && from <= ready)

/** `ready` needs a quorum that was up after the transfer was final. `signing` is false once a quorum that is within reach has long served it. */
export function signaturesAreTrue(h, broke) {
  const signers = Object.keys(h.signers)
  const served = index(
    Object.values(h.checkpoints).filter(({ lanes }) => lanes.every(({ hash }) => Number(hash))),
    ({ signer, ledger }) => `${signer} ${ledger}`,
  )
  const said = { signing: 0, ready: 0 }
  for (const answer of h.statuses) {
    for (const { stage, source, ledger, lane, number } of legs(answer).filter(({ stage }) => stage in said)) {
      said[stage]++
      const final = h.reached(ledger, source.block + source.confirmations.need - 1).notBefore
      if (stage === 'ready' && signers.filter((signer) => !wasDown(h, signer, final, answer.at)).length < QUORUM) broke('no quorum can have signed it', answer)
      const hasServed = (signer) => {
        const first = served(`${signer} ${ledger}`).find(({ lanes }) => lanes[lane].count >= number)
        return first?.at < answer.asked - STALE_MS && !wasTouched(h, [signer, answer.by], first.at, answer.at)
      }
      if (stage === 'signing' && signers.filter(hasServed).length >= QUORUM) broke('a quorum had signed it', answer)
    }
  }
  return `${said.signing} signing, ${said.ready} ready`
}

/** A replica may take this long to miss a signer that hangs. */
const MISSING_MS = 10_000
const MEASURING_MS = 1000

/** Whether every signer was left alone, and said that it was signing for a ledger, from well before an answer until after it. */
function allWereSigning(h, source, { asked, at }) {
  const [from, to] = [asked - MISSING_MS, at + STALE_MS]
  const pages = h.pages.filter((page) => page.ledger === source && page.at >= from && page.asked <= to)
  const isCurrent = (page) => page.state === 'signing' && h.reached(source, page.height + 1).notBefore > page.asked - STALE_MS
  return Object.keys(h.signers).every((signer) => {
    const own = pages.filter((page) => page.signer === signer)
    return own.some((page) => page.at < asked) && own.every(isCurrent) && !wasTouched(h, [signer], from, to)
  })
}

/** docs/api.md's table of reasons. `healthIsTrue` excuses any stall with the reason `stale`, so that reason must be true. */
export function reasonsAreTrue(h, broke) {
  const signers = Object.keys(h.signers)
  const hangsAt = (moment) => faultsOf(h, signers).some(({ verb, began, undone }) => verb === 'freeze' && began <= moment && moment <= undone)
  const said = {}
  for (const answer of h.healths) {
    const up = signers.filter((signer) => !wasDown(h, signer, answer.asked - MISSING_MS, answer.at)).length
    const isCutOff = faultsOf(h, [answer.by]).some(
      ({ verb, began, ready = Infinity }) => ['cut', 'freeze'].includes(verb) && began <= answer.at && answer.asked - MISSING_MS <= ready,
    )
    const at = branchesOf(h, answer)
    // After a long cut, its blocks can be young enough before it has reached the head again.
    const isReturning = faultsOf(h, [answer.by]).some(
      ({ verb, began, ready }) =>
        verb === 'cut' &&
        ready - began >= 30_000 &&
        ready <= answer.at &&
        answer.asked < ready + STALE_MS &&
        LEDGERS.some((ledger) => at?.[ledger].stamp < ready - 1000),
    )
    for (const source of LEDGERS) {
      const { health, reason } = answer[DIRECTION[source]]
      said[reason ?? 'none'] = (said[reason ?? 'none'] ?? 0) + 1
      if (health === 'ok' && up <= QUORUM) broke(`only ${up} signers were up`, answer)
      if (['delivery', 'cap', 'signers'].includes(reason) && up < QUORUM) broke('there was no quorum', answer)
      // Just after a start, a replica has caught up and has yet to measure the backlog.
      const isBack = answer.asked < h.heads[0].at + MEASURING_MS || wasTouched(h, [answer.by], answer.asked - MEASURING_MS, answer.at)
      if (reason === 'quorum' && isBack && !isCutOff && allWereSigning(h, source, answer)) broke('it had just started, and all five were signing', answer)
      // Its first try of a signer that hangs ends only with a timeout.
      const isTrying = restartsBy(h, answer.by, answer.asked).some(({ undone }) => answer.asked - undone < MISSING_MS && hangsAt(undone))
      const lacksEntries = at && [0, 1, 2].some((lane) => !at.fits(source, lane))
      if (reason === 'stale' && !answer.behind && !isBack && !isTrying && !isReturning && !lacksEntries) broke('it was not behind', answer)
    }
  }
  return Object.entries(said)
    .map(([reason, count]) => `${count} ${reason}`)
    .join(', ')
}

/** A signer may take this long to notice that the cause of its abstaining has ended. */
const RETURNING_MS = 10_000

/** docs/signer.md: it abstains only for a cause, and resumes by itself. Three others would hide one that did not. */
export function signersReturn(h, broke) {
  const pages = h.pages.filter(({ state }) => state === 'abstaining')
  const stalls = h.chain.brindle
    .slice(1)
    .map(({ seen }, i) => ({ from: h.chain.brindle[i].stamp, to: seen }))
    .filter(({ from, to }) => to - from > STALE_MS && to <= h.pages.at(-1).at) // Later blocks were seen only when the record was closed.
  for (const page of pages) {
    const { signer, ledger, asked, at } = page
    const from = asked - RETURNING_MS
    const own = [signer, ...LEDGERS.map((each) => `${signer}/${each}`)]
    const waitsForBrindle = ledger === 'ashgrove' && stalls.some((stall) => stall.from <= at && from <= stall.to)
    const isRegrowing = h.all.some((block) => block.ledger === ledger && block.cutOff <= at && !(h.chain[ledger][block.number]?.seen < from))
    // A distant node may take a moment to give the logs, as after a change of the checkpoint size.
    const signsSoon = (later) =>
      later.signer === signer && later.ledger === ledger && later.state === 'signing' && later.asked > at && later.at < at + RETURNING_MS
    if (/wait for logs/.test(page.reason) && h.pages.some(signsSoon)) continue
    if (!wasTouched(h, own, from, at) && !waitsForBrindle && !isRegrowing) broke('no fault explains it', page)
  }
  return `${pages.length} pages that abstain`
}
