import { type Site, useLive } from '../data.ts'
import { dollars, labelOfLedger, shorten } from '../format.ts'
import { resumeLink, txLink } from '../links.ts'
import { Notice, UpTo } from '../parts/states.tsx'
import { labelOf } from '../story.ts'
import { type Attempt, closePayment, ledgersOf, loadOpen, loadUnseen, otherRouteOf } from './drafts.ts'
import { type Outcome, settle } from './settle.ts'

type Props = { site: Site; onChange(): void }

/** Tells of the payments that went through after this browser had lost sight of them. */
export function UnseenPayments() {
  return loadUnseen().map(({ id, order, tx = '' }) => (
    <Notice key={id} tone="busy">
      Your payment of {dollars(order.amount)} with the reference {order.reference} was sent.{' '}
      <a href={txLink(tx)}>See how it went</a>
    </Notice>
  ))
}

/** Lists the payments that were started in this browser, and are not final. */
export function OpenPayments(props: Props) {
  const open = loadOpen()
  if (open.length === 0) return null
  return (
    <section class="open-payments" aria-labelledby="open-payments">
      <h2 id="open-payments">Open payments</h2>
      <ul>
        {open.map((attempt) => (
          <Row key={attempt.id} attempt={attempt} {...props} />
        ))}
      </ul>
    </section>
  )
}

function Row({ site, attempt, onChange }: Props & { attempt: Attempt }) {
  const { id, order, sender } = attempt
  const { data, error } = useLive(() => settle(site, attempt).finally(onChange), { key: id, everyMs: 3000 })
  const outcome = (error === undefined && data) || ({ kind: 'unknown' } as const)

  function forget() {
    const warning = 'This payment may go through. If you send it again under another reference, it can be paid twice. Forget it?'
    if (outcome.kind !== 'lapsed' && !confirm(warning)) return
    closePayment(attempt)
    onChange()
  }
  return (
    <li>
      <p>
        {dollars(order.amount)} from {shorten(sender)} to {shorten(order.to)}, reference {order.reference}
      </p>
      <span>{ledgersOf(attempt).map(labelOfLedger).join(' to ')}</span>
      {!otherRouteOf(attempt) && <State outcome={outcome} />}
      <a href={resumeLink(attempt)}>Resume</a>
      <button type="button" onClick={forget}>
        Forget
      </button>
    </li>
  )
}

function State({ outcome }: { outcome: Outcome }) {
  switch (outcome.kind) {
    case 'paid':
      return <a href={txLink(outcome.transfer.source.hash)}>{labelOf(outcome.transfer)[0]}</a>
    case 'overtaken':
      return <a href={txLink(outcome.transfer.source.hash)}>Its reference was used for a different payment</a>
    case 'unknown':
      return <span>Outcome not known</span>
    default:
      return (
        <span>
          Not paid <UpTo asOf={outcome.asOf} />
          {outcome.kind === 'lapsed' && ', and its time has run out'}
        </span>
      )
  }
}
