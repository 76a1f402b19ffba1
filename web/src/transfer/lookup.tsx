// The states of a page that has yet to find its transfer.
import { ApiError, type AsOf, type Schemas } from '@trestle/sdk'
import type { ComponentChildren } from 'preact'
import type { Live } from '../data.ts'
import { explorerLink, ledgerNames } from '../format.ts'
import { Await, Empty, Heading, Pruned, UpTo } from '../parts/states.tsx'

/** A 404 is an answer, and replaces the previous one: there is no such transfer up to its blocks. */
export function noneUpTo(error: unknown): { none: AsOf; pruned_before?: string; ran?: Schemas['Ran'] } {
  if (error instanceof ApiError && error.status === 404 && error.asOf)
    return { none: error.asOf, pruned_before: error.prunedBefore, ran: error.ran }
  throw error
}

/** A transfer has its own heading. This one is shown until a transfer has loaded. */
export function Lookup<Data>(props: { live: Live<Data>; children: (data: Data) => ComponentChildren }) {
  return props.live.data === undefined ? (
    <Untitled>
      <Await {...props} />
    </Untitled>
  ) : (
    <Await {...props} />
  )
}

export function Unknown({
  asOf,
  prunedBefore,
  advice,
  children,
}: {
  asOf: AsOf
  prunedBefore?: string
  advice?: ComponentChildren
  children: ComponentChildren
}) {
  return (
    <Untitled>
      <Empty title="Not found so far">
        {children} <UpTo asOf={asOf} />. This page keeps looking. {advice}
      </Empty>
      <Pruned before={prunedBefore} />
    </Untitled>
  )
}

/** A transaction that succeeded, and under which the bridge has nothing. */
export function NoTransfer({ hash, ran, children }: { hash: string; ran: Schemas['Ran']; children?: ComponentChildren }) {
  const explorer = explorerLink(ran.ledger, 'tx', hash)
  return (
    <Untitled>
      <Empty title="It ran, and is no transfer" icon="check">
        This transaction succeeded in {ledgerNames[ran.ledger]} block {ran.block}
        {!ran.final && ', which is not final yet'}, and the bridge has no transfer under it.{' '}
        {ran.ledger === 'brindle' && 'An instant payment is such a transaction, because it does not cross the bridge. '}
        {explorer && <a href={explorer}>See what it did</a>} {children}
      </Empty>
    </Untitled>
  )
}

function Untitled({ children }: { children: ComponentChildren }) {
  return (
    <div class="narrow">
      <Heading title="Transfer" />
      <div class="card">{children}</div>
    </div>
  )
}
