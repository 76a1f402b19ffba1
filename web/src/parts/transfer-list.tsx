import { ApiError, type Transfer } from '@trestle/sdk'
import { useEffect } from 'preact/hooks'
import type { Live } from '../data.ts'
import { ago, dollars, shorten } from '../format.ts'
import { transferLink } from '../links.ts'
import { labelOf } from '../story.ts'
import { Icon } from './icon.tsx'
import { Badge } from './states.tsx'

export const kindNames = { deposit: 'Deposit', burn: 'Redemption', refund: 'Refund' }

export function TransferList({
  transfers,
  link = transferLink,
}: {
  transfers: Transfer[]
  link?: (transfer: Transfer) => string
}) {
  return (
    <ul class="transfers">
      {transfers.map((transfer) => {
        const { id, kind, direction, amount, recipient, source } = transfer
        const [label, tone] = labelOf(transfer)
        return (
          <li key={`${source.hash}/${id}`}>
            <a href={link(transfer)}>
              <span class={`disc ${direction}`}>
                <Icon name="forward" />
              </span>
              <span class="what">
                <strong>{recipient ? `To ${shorten(recipient)}` : shorten(source.hash)}</strong>
                <small>{[kind && kindNames[kind], source.time && ago(source.time)].filter(Boolean).join(' · ')}</small>
              </span>
              <span class="sum">
                <strong>{amount && dollars(amount)}</strong>
                <Badge tone={tone}>{label}</Badge>
              </span>
            </a>
          </li>
        )
      })}
    </ul>
  )
}

/** Goes back to the first page when a reorg has made a later one's cursor void. */
export function useRestart({ error }: Live<unknown>, go: (cursors: string[]) => void): void {
  useEffect(() => {
    if (error instanceof ApiError && error.status === 410) go([])
  }, [error])
}

/** Pages through a list from the API. `cursors` holds the cursors of the earlier pages. */
export function Pager({ cursors, next, go }: { cursors: string[]; next?: string; go: (cursors: string[]) => void }) {
  if (cursors.length === 0 && !next) return null
  return (
    <nav class="pager" aria-label="Pages">
      <button type="button" disabled={cursors.length === 0} onClick={() => go(cursors.slice(0, -1))}>
        Previous
      </button>
      <span>Page {cursors.length + 1}</span>
      <button type="button" disabled={!next} onClick={() => next && go([...cursors, next])}>
        Next
      </button>
    </nav>
  )
}
