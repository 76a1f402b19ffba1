import type { Schemas } from '@trestle/sdk'
import type { Live } from '../data.ts'
import { explorerLink, ledgerNames, ledgers } from '../format.ts'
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

const phases = {
  waiting: ['is not open yet', 'It opens when the previous bridge hands over.'],
  closed: ['is closed', 'Transfers on their way still arrive, and your tokens stay the same. It will hand over to:'],
  retired: ['has moved', 'Your tokens stay the same. New transfers go through its successor:'],
}

/** Tells of an end that is not open, and of changes that are waiting for the timelock. */
export function Announcements({ status, governance }: { status?: Schemas['Status']; governance?: Schemas['Governance'] }) {
  const count = governance ? pendingChanges(governance).filter((change) => !hasLapsed(change)).length : 0
  return (
    <>
      {ledgers.map((ledger) => {
        const { phase = 'open', successor } = status?.[ledger] ?? {}
        if (phase === 'open') return null
        return (
          <Notice key={ledger} tone="warn">
            <strong>
              This bridge {phases[phase][0]} on {ledgerNames[ledger]}.
            </strong>{' '}
            {phases[phase][1]} {successor && <Hex value={successor} href={explorerLink(ledger, 'address', successor)} />}
          </Notice>
        )
      })}
      {count > 0 && (
        <Notice tone="busy">
          {count === 1 ? 'A change to the bridge is' : `${count} changes to the bridge are`} scheduled.{' '}
          <a href="#/status">See what will change</a>
        </Notice>
      )}
    </>
  )
}
