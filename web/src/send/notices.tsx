// What the form says about earlier attempts, and about the last one.
import { MayHaveArrivedError, RefusedError } from '@trestle/sdk'
import type { VNode } from 'preact'
import { resumeLink } from '../links.ts'
import { Notice } from '../parts/states.tsx'
import { explain } from '../task.ts'
import { wayOf } from './checks.ts'
import { type Attempt, loadOpen } from './drafts.ts'
import { NotSponsoredError } from './sponsor.ts'

/** Shown while the form has the reference and the last ledger of the open attempt that it started from. */
export function Resumed({ draft, order, verb }: { draft?: Attempt; order: Attempt['order']; verb: string }): VNode | null {
  const open = loadOpen().find(
    ({ id, order: { reference, onward } }) => id === draft?.id && reference === order.reference && onward === order.onward,
  )
  if (!open || open.isUnseen || open.hasLapsed) return null
  return (
    <Notice tone="warn">
      This payment was started earlier from {open.sender}, and may have gone through. {verb} it again to find out: with the same
      reference and account, it cannot be paid twice.
    </Notice>
  )
}

export function Twin({
  twin,
  onResume,
  onSeparate,
}: {
  twin: Attempt
  onResume(twin: Attempt): void
  onSeparate(): void
}): VNode {
  return (
    <Notice tone="warn">
      An equal payment, with the reference {twin.order.reference}, was started earlier {wayOf(twin)}, so nothing was sent now.{' '}
      <a href={resumeLink(twin)} onClick={() => onResume(twin)}>
        Resume that one
      </a>
      , or press the button again after choosing:{' '}
      <button type="button" onClick={onSeparate}>
        This is a separate payment
      </button>
    </Notice>
  )
}

type FailureProps = { error: unknown; canBeSponsored: boolean; onSponsored(isOn: boolean): void; onNew(since: string): void }

export function Failure({ error, canBeSponsored, onSponsored, onNew }: FailureProps): VNode {
  if (error instanceof MayHaveArrivedError) {
    return (
      <Notice tone="warn">
        Nothing was sent. The bridge was repaired on {new Date(error.newSince).toLocaleString()}, and a payment from before then
        may have arrived without using up its reference. If you sent this one earlier, ask its recipient. Or press the button
        again after choosing:{' '}
        <button type="button" onClick={() => onNew(error.newSince)}>
          This is a new payment
        </button>
      </Notice>
    )
  }
  if (error instanceof RefusedError && error.code === 'already_filled') {
    return (
      <Notice tone="warn">
        Nothing was sent. A filler has already paid this recipient, and a reorg then dropped your deposit. To repay the filler and
        pay nobody twice, send it as you did the first time, with Fast on.
      </Notice>
    )
  }
  if (error instanceof RefusedError && error.code === 'insufficient_gas') {
    return (
      <Notice tone="warn">
        Nothing was sent. {error.message}{' '}
        {canBeSponsored ? (
          <button type="button" onClick={() => onSponsored(true)}>
            Send without gas
          </button>
        ) : (
          'Add some to your wallet, and try again.'
        )}
      </Notice>
    )
  }
  if (!(error instanceof NotSponsoredError)) return <Notice tone="bad">{explain(error)}</Notice>
  return (
    <Notice tone="warn">
      {error.message} You can try again, or{' '}
      <button type="button" onClick={() => onSponsored(false)}>
        pay the gas yourself
      </button>
      . With the same reference and account, it cannot be paid twice.
    </Notice>
  )
}
