import { isTransferOf, type Schemas, type Transfer } from '@trestle/sdk'
import { useContext, useEffect } from 'preact/hooks'
import { dollars, duration, routes } from '../format.ts'
import { resumeLink, txLink } from '../links.ts'
import { AddToken } from '../parts/add-token.tsx'
import { Route } from '../parts/chain.tsx'
import { Badge, Notice, useTitle } from '../parts/states.tsx'
import { type Attempt, countAttempts, isSameAddress, loadAttempts, updatePayment } from '../send/drafts.ts'
import { closeIfFinal } from '../send/settle.ts'
import { labelOf, secondsTaken, summaryOf } from '../story.ts'
import { Visit } from '../visit.ts'
import { Facts } from './facts.tsx'
import { Timeline } from './timeline.tsx'

const kindNames = { deposit: 'Deposit', burn: 'Redemption', refund: 'Refund' }

export function SendAgain({ attempt }: { attempt: Attempt }) {
  return <a href={resumeLink(attempt)}>Send it again with the same reference</a>
}

export function Details({ transfer: shown, asOf, repeat }: { transfer: Transfer; asOf: Schemas['AsOf']; repeat?: boolean }) {
  const { behind } = asOf
  const transfer = { ...shown, final: shown.final && !behind } // A replica that is behind may be on a branch that lost.
  const { amount, kind, direction, recipient, source, paid_by: paidBy } = transfer
  const [label, tone] = labelOf(transfer)
  const attempt = loadAttempts().find(
    ({ tx, sender, order }) => tx === source.hash && (!transfer.id || isTransferOf(transfer, sender, order)),
  )
  useEffect(() => {
    if (!attempt) return
    updatePayment(attempt, { isUnseen: false })
    closeIfFinal(attempt, transfer, behind)
  }, [attempt?.id, transfer.final])
  const [timing, { connection }] = [timingOf(transfer), useContext(Visit)]
  const isReceived = tone === 'good' && !transfer.onward && recipient && isSameAddress(recipient, connection?.address ?? '')
  useTitle(label)
  return (
    <>
      {behind && <Notice tone="warn">This may be out of date, and a reorg may have undone it.</Notice>}
      {repeat && (
        <Notice tone="busy">That reference had been paid already, so nothing more was sent. This is its transfer.</Notice>
      )}
      {!repeat && attempt && transfer.id && countAttempts(attempt) > 1 && (
        <Notice tone="busy">
          This browser sent the reference {attempt.order.reference} more than once, perhaps in another tab. That is one payment,
          and this is its only transfer.
        </Notice>
      )}
      <div class="heading receipt">
        <p>
          {transfer.onward ? 'Transfer' : transfer.offer ? 'Fast deposit' : kind && kindNames[kind]} <Route transfer={transfer} />
        </p>
        <h1>
          {amount ? dollars(amount) : 'Transfer'} <Badge tone={tone}>{label}</Badge>
        </h1>
      </div>
      <div class="columns">
        <section class="card" aria-label="Progress">
          <div class={`notice lead ${tone}`}>
            <p role="status">{summaryOf(transfer)}</p>
            {timing && <small>{timing}</small>}
            {isReceived && <AddToken ledger={routes[direction].to} />}
            {paidBy && <a href={txLink(paidBy)}>See the payment that was made</a>}
            {attempt && !transfer.id && !paidBy && <SendAgain attempt={attempt} />}
          </div>
          <Timeline transfer={transfer} />
        </section>
        <Facts transfer={transfer} asOf={asOf} reference={attempt?.order.reference} />
      </div>
    </>
  )
}

function timingOf(transfer: Transfer): string | undefined {
  const taken = secondsTaken(transfer)
  if (taken !== undefined) return `It took ${duration(taken)}`
  const secondsLeft = transfer.expected_at ? (Date.parse(transfer.expected_at) - Date.now()) / 1000 : undefined
  if (transfer.late || (secondsLeft ?? 0) <= -5) return 'Taking longer than expected'
  if (secondsLeft === undefined) return transfer.id && transfer.reason && 'It may take longer than usual'
  return secondsLeft > 1 ? `Expected in about ${duration(secondsLeft)}` : 'Expected any moment'
}
