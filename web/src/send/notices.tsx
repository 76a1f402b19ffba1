// What the form says about earlier attempts, and about the last one.
import type { VNode } from 'preact'
import { resumeLink } from '../links.ts'
import { Notice } from '../parts/states.tsx'
import { explain } from '../task.ts'
import { type Attempt, loadOpen } from './drafts.ts'
import { NotSponsoredError } from './sponsor.ts'

/** Shown while the form has the reference of the open attempt that it started from. */
export function Resumed({ draft, reference, verb }: { draft?: Attempt; reference: string; verb: string }): VNode | null {
  const open = loadOpen().find(({ id, order }) => id === draft?.id && order.reference === reference)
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
      An equal payment, with the reference {twin.order.reference}, was started earlier, so nothing was sent now.{' '}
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

export function Failure({ error, onPayGas }: { error: unknown; onPayGas(): void }): VNode {
  if (!(error instanceof NotSponsoredError)) return <Notice tone="bad">{explain(error)}</Notice>
  return (
    <Notice tone="warn">
      {error.message} You can try again, or{' '}
      <button type="button" onClick={onPayGas}>
        pay the gas yourself
      </button>
      . With the same reference and account, it cannot be paid twice.
    </Notice>
  )
}
