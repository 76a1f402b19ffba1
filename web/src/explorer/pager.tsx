// The URL has the cursors of the pages up to the one that is shown, so that Back, a reload and a shared link keep the page.
import { ApiError } from '@trestle/sdk'
import type { VNode } from 'preact'
import { useEffect } from 'preact/hooks'
import type { Live } from '../data.ts'
import { withQuery } from '../links.ts'

/** Goes back to the first page when a reorg has made a later one's cursor void. */
export function useRestart({ error }: Live<unknown>): void {
  useEffect(() => {
    if (error instanceof ApiError && error.status === 410) location.replace(withQuery(location.hash, { cursor: [] }))
  }, [error])
}

export function Pager({ cursors, next }: { cursors: string[]; next?: string }): VNode | null {
  if (cursors.length === 0 && !next) return null
  return (
    <nav class="pager" aria-label="Pages">
      {cursors.length > 0 && (
        <a class="button" rel="prev" href={withQuery(location.hash, { cursor: cursors.slice(0, -1) })}>
          Previous
        </a>
      )}
      <span>Page {cursors.length + 1}</span>
      {next && (
        <a class="button" rel="next" href={withQuery(location.hash, { cursor: [...cursors, next] })}>
          Next
        </a>
      )}
    </nav>
  )
}
