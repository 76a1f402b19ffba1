// The loading, empty, stale and error states that all pages share.
import { type AsOf, describe } from '@trestle/sdk'
import type { ComponentChildren } from 'preact'
import { useEffect } from 'preact/hooks'
import type { Live } from '../data.ts'
import { blocksOf, moment } from '../format.ts'
import { Icon, type IconName } from './icon.tsx'

export type Tone = 'good' | 'busy' | 'warn' | 'bad'
type Children = { children?: ComponentChildren }

export function useTitle(title: string) {
  useEffect(() => {
    document.title = `${title} · Trestle`
  }, [title])
}

export function Heading({ title, children }: { title: string } & Children) {
  useTitle(title)
  return (
    <div class="heading">
      <h1>{title}</h1>
      {children && <p>{children}</p>}
    </div>
  )
}

export function Notice({ tone, children }: { tone: Tone } & Children) {
  return (
    <div class={`notice ${tone}`} role={tone === 'bad' ? 'alert' : 'status'}>
      {children}
    </div>
  )
}

export function Badge({ tone, children }: { tone: Tone } & Children) {
  return <span class={`badge ${tone}`}>{children}</span>
}

export function Empty({ title, icon = 'search', children }: { title: string; icon?: IconName } & Children) {
  return (
    <div class="empty" role="status">
      <Icon name={icon} />
      <strong>{title}</strong>
      <p>{children}</p>
    </div>
  )
}

/** Says how far a negative answer reaches. It changes with every block, which a screen reader must not announce. */
export function UpTo({ asOf }: { asOf: AsOf }) {
  return <span aria-live="off">up to {blocksOf(asOf)}</span>
}

/** Shows a response, a stale response marked as such, an error, or a loading indicator. */
export function Await<Data>({
  live: { data, error },
  children,
}: {
  live: Live<Data>
  children: (data: Data) => ComponentChildren
}) {
  if (data !== undefined) {
    return (
      <>
        {error !== undefined && <Notice tone="warn">This may be out of date. {describe(error)}</Notice>}
        {children(data)}
      </>
    )
  }
  if (error !== undefined) {
    return (
      <Empty title="This cannot be shown right now" icon="alert">
        {describe(error)} Transfers do not depend on this site, and it keeps trying.
      </Empty>
    )
  }
  return (
    <div class="skeleton" role="status" aria-label="Loading">
      <i />
      <i />
      <i />
    </div>
  )
}

/** A label and its value, in a `dl.facts`. */
export function Fact({ label, children }: { label: string } & Children) {
  return (
    <div>
      <dt>{label}</dt>
      <dd>{children}</dd>
    </div>
  )
}

/** Says that an answer reaches beyond the API's retention, if it does. */
export function Pruned({ before }: { before?: string }) {
  return before ? <Notice tone="busy">This site no longer has the transfers that ended before {moment(before)}.</Notice> : null
}
