import { type Schemas, shareOf } from '@trestle/sdk'
import type { Live } from '../data.ts'
import { dollars, explorerLink, ledgerNames, ledgers, percentOf } from '../format.ts'
import { hasLapsed, pendingChanges } from './changes.tsx'
import { Hex } from './hex.tsx'
import { Icon } from './icon.tsx'
import { Notice } from './states.tsx'

/** Stays at the top of every page while the bridge is paused or stalled, or while this site cannot tell. */
export function Banner({ status: { data, error } }: { status: Live<Schemas['Status']> }) {
  if (data?.paused) {
    const ends = ledgers.filter((ledger) => data[ledger].paused).map((ledger) => ledgerNames[ledger])
    return (
      <div class="banner bad" role="alert">
        <Icon name="pause" />
        <p>
          <strong>The bridge is paused on {ends.join(' and ')}.</strong> Sending is off, and transfers on their way may wait until
          it resumes.
          {(error !== undefined || data.behind) && ' It may have resumed since, because this site is out of date.'}
        </p>
      </div>
    )
  }
  if (error === undefined && data?.health === 'stalled') {
    return (
      <div class="banner bad" role="alert">
        <Icon name="alert" />
        <p>
          <strong>Transfers are stalled.</strong> {data.explanation} A transfer sent now may wait too.
        </p>
      </div>
    )
  }
  if (error === undefined && !data?.behind) return null
  return (
    <div class="banner warn" role="status">
      <Icon name="alert" />
      <p>
        <strong>{error === undefined ? 'This site is behind the ledgers.' : 'This site cannot reach its server.'}</strong> What it
        shows may be out of date.
      </p>
    </div>
  )
}

function WindDown({ status: { ratio } }: { status: Schemas['Status'] }) {
  return (
    <Notice tone="warn">
      <strong>This bridge is winding down, and deposits are closed for good.</strong>{' '}
      {ratio
        ? `Redeeming pays ${percentOf(ratio)}: ${dollars(shareOf('100', ratio))} for each $100.00. Everyone gets that share, in whatever order they come.`
        : 'The share that redeeming pays is not fixed yet, and may be less than one for one.'}
    </Notice>
  )
}

/** Tells of a move on one ledger that is due. */
function Move({ ledger, status }: { ledger: (typeof ledgers)[number]; status: Schemas['Status'] }) {
  const { phase, successor } = status[ledger]
  if (phase === 'waiting') {
    return (
      <Notice tone="warn">
        <strong>This bridge is not open yet on {ledgerNames[ledger]}.</strong> It opens when the previous bridge hands over.
      </Notice>
    )
  }
  if (!successor) return null
  return (
    <Notice tone="busy">
      <strong>This bridge is about to move on {ledgerNames[ledger]}.</strong> Your tokens, references and transfers on their way
      carry over. Its new contract is <Hex value={successor} href={explorerLink(ledger, 'address', successor)} />
    </Notice>
  )
}

type Props = { status?: Schemas['Status']; governance?: Schemas['Governance'] }

/** Tells of a wind-down, of a move that is due, and of changes that are waiting for the timelock. */
export function Announcements({ status, governance }: Props) {
  const count = governance ? pendingChanges(governance).filter((change) => !hasLapsed(change)).length : 0
  return (
    <>
      {status?.winding_down && <WindDown status={status} />}
      {status && ledgers.map((ledger) => <Move key={ledger} ledger={ledger} status={status} />)}
      {count > 0 && (
        <Notice tone="busy">
          {count === 1 ? 'A change to the bridge is' : `${count} changes to the bridge are`} scheduled.{' '}
          <a href="#/status">See what will change</a>
        </Notice>
      )}
    </>
  )
}
