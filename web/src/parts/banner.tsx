import type { Schemas } from '@trestle/sdk'
import type { Live } from '../data.ts'
import { ledgerNames } from '../format.ts'
import { Icon } from './icon.tsx'

/** Stays at the top of every page while the bridge is paused, or while this site cannot tell whether it is. */
export function Banner({ status: { data, error } }: { status: Live<Schemas['Status']> }) {
  if (data?.paused) {
    const ends = (['ashgrove', 'brindle'] as const).filter((ledger) => data[ledger].paused).map((ledger) => ledgerNames[ledger])
    return (
      <div class="banner bad" role="alert">
        <Icon name="pause" />
        <p>
          <strong>The bridge is paused on {ends.join(' and ')}.</strong> Sending is off, and transfers on their way may wait until
          it resumes.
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
