import { type Direction, UnconfirmedError } from '@trestle/sdk'
import type { VNode } from 'preact'
import { useState } from 'preact/hooks'
import type { Site } from '../data.ts'
import { destinationName, dollars, routes, shorten, sourceName } from '../format.ts'
import { withQuery } from '../links.ts'
import { Notice } from '../parts/states.tsx'
import { StopWaiting } from '../parts/stop.tsx'
import { unlessStopped, useTask } from '../task.ts'
import { switchLedger, type Wallet } from '../wallet.ts'
import { writeAmount } from './amount.ts'
import { checkIssuer, checkOwnAddress, checkOwner, checkQuote, checkReference } from './checks.ts'
import { type Entry, Field, GasSwitch, Submit } from './controls.tsx'
import { type Attempt, draftOf, newReference, newSinceOf } from './drafts.ts'
import { type Sender, useFunds, useSender } from './funds.ts'
import { Legs } from './legs.tsx'
import { Failure, Resumed, Twin } from './notices.tsx'
import { OpenPayments, UnseenPayments } from './open-payments.tsx'
import { useOrder } from './order.ts'
import { type Payment, payWithGas, payWithoutGas } from './pay.ts'
import type { Fields } from './problems.ts'
import { NotSponsoredError, useSponsorship } from './sponsor.ts'
import { Terms } from './terms.tsx'
import { useTwins } from './twins.ts'

type Props = {
  direction: Direction
  site: Site
  /** The ID of the stored attempt that the form starts from, or empty. */
  resumed: string
  /** What the form starts with, if it has no attempt to start from. */
  amount?: string
  wallet: Wallet
  /** Why the bridge takes nothing now. */
  closure?: string
}

const fieldsOf = ({ order }: Attempt): Fields => ({ ...order, amount: writeAmount(order.amount) })

export function SendForm({ direction, site, resumed, amount = '', wallet, closure }: Props): VNode {
  const [draft] = useState(() => draftOf(direction, resumed, amount))
  // The reference that is known to be new since some time: the form's own, or one of which the visitor has said so.
  const [fresh, setFresh] = useState(() => ({ reference: newReference(), newSince: new Date().toISOString() }))
  const [fields, setFields] = useState<Fields>(draft ? fieldsOf(draft) : { amount, to: '', reference: fresh.reference })
  const [, setChanges] = useState(0) // Counts what the list of open payments has stored.
  const [isChecked, setChecked] = useState(false)
  const [wantsSponsor, setWantsSponsor] = useState(true)
  const task = useTask()

  const [{ connection }, source] = [wallet, site[routes[direction].from]]
  const sender = useSender(site, direction, connection)
  const funds = useFunds(site, direction, sender)
  const canBeSponsored = useSponsorship(site, direction) && !funds.data?.hasCode
  const isSponsored = canBeSponsored && wantsSponsor
  const { order, terms, ratio, arrives, mistakes, objections } = useOrder(
    site,
    direction,
    fields,
    connection?.address,
    funds.data?.amount,
  )
  const twins = useTwins(order)
  const problemOf = (name: keyof Fields): string | undefined => mistakes[name] ?? objections[name]
  const stop = closure ?? (funds.data?.issuerStop && 'Stopped by the issuer')

  async function pay(sender: Sender, how: typeof payWithGas, signal: AbortSignal, report: Payment['report']): Promise<void> {
    const checks = Promise.all([
      checkQuote(site, order, ratio),
      checkIssuer(site, sender, direction),
      checkOwnAddress(sender, order),
      checkReference({ order, sender: sender.address }),
    ])
    await unlessStopped(signal, checks)
    const [id, startedAt] = [newReference(), Date.now()]
    const attempt: Attempt = {
      id,
      order: { ...order, newSince: order.reference === fresh.reference ? fresh.newSince : newSinceOf(order) },
      sender: sender.address,
      bridge: source.bridge,
      startedAt,
      validBefore: startedAt / 1000,
    }
    checkOwner(attempt)
    if (twins.stop(attempt)) return
    const { tx, repeat } = await how({ site, sender, attempt, signal, report })
    location.hash = `#/${repeat ? 'paid' : 'tx'}/${tx}`
  }

  /** Takes the next step: to connect the wallet with that name, to switch its chain, or to pay. */
  function advance(how: typeof payWithGas, walletName?: string): void {
    const offer = wallet.offers.find(({ name }) => name === walletName)
    const ask = (prompt: () => Promise<void>): void =>
      task.run('Look at your wallet…', (signal) => unlessStopped(signal, prompt()))
    if (offer) ask(() => wallet.connect(offer))
    else if (connection && !sender) ask(() => switchLedger(connection, sourceName(direction), source))
    if (!sender) return
    setChecked(true)
    const wrong = (['amount', 'to', 'reference'] as const).find(problemOf)
    if (wrong) document.getElementById(wrong)?.focus()
    else if (!stop) task.run('Checking…', (signal, report) => pay(sender, how, signal, report))
  }

  function submit(event: SubmitEvent): void {
    event.preventDefault()
    advance(isSponsored ? payWithoutGas : payWithGas, (event.submitter as HTMLButtonElement | null)?.value)
  }

  function payGasInstead(): void {
    setWantsSponsor(false)
    advance(payWithGas)
  }

  function takeForNew(newSince: string): void {
    setFresh({ reference: order.reference, newSince })
    task.dismiss()
  }

  function edit(name: keyof Fields, value: string): void {
    setFields({ ...fields, [name]: value })
    // The form is no longer the link's, so a reload must not bring that back, and opening the link again must.
    if (name === 'amount' && location.hash.includes('?')) history.replaceState(null, '', withQuery(location.hash, { amount: '' }))
    const mayBePaid = task.error instanceof UnconfirmedError || task.error instanceof NotSponsoredError
    if (!mayBePaid) task.dismiss()
  }

  const entry = (name: keyof Fields): Entry => ({
    name,
    value: fields[name],
    problem: isChecked || !mistakes[name] ? problemOf(name) : undefined,
    isLocked: task.busy !== undefined,
    set: (value) => edit(name, value),
  })
  const verb = direction === 'deposits' ? 'Send' : 'Redeem'
  const exchange = (): string => dollars(order.amount) + (ratio && arrives ? ` for ${dollars(arrives)}` : '')
  const action = stop ?? `${verb} ${problemOf('amount') ? '' : exchange()}`

  return (
    <form class="send" onSubmit={submit} noValidate>
      <UnseenPayments />
      <Resumed draft={draft} reference={order.reference} verb={verb} />
      <Legs direction={direction} entry={entry('amount')} funds={funds} arrives={arrives} />
      <Field
        {...entry('to')}
        label={`Recipient on ${destinationName(direction)}`}
        hint="Empty for yourself"
        placeholder={connection ? `${shorten(connection.address)} (you)` : '0x…'}
      />
      <Field {...entry('reference')} label="Reference" hint="To find it later" />
      {canBeSponsored && <GasSwitch isOn={wantsSponsor} isLocked={!!task.busy} set={setWantsSponsor} />}
      <Terms
        terms={terms}
        direction={direction}
        amount={problemOf('amount') ? undefined : order.amount}
        isSponsored={isSponsored}
      />
      {funds.data?.issuerStop && <Notice tone="warn">{funds.data.issuerStop}</Notice>}
      {twins.shown && <Twin twin={twins.shown} onResume={(twin) => setFields(fieldsOf(twin))} onSeparate={twins.separate} />}
      {task.error !== undefined && <Failure error={task.error} onPayGas={payGasInstead} onNew={takeForNew} />}
      {connection ? (
        <Submit busy={task.busy} isOff={!!stop && !!sender}>
          {sender ? action : `Switch wallet to ${sourceName(direction)}`}
        </Submit>
      ) : (
        wallet.offers.map(({ name }) => (
          <Submit key={name} busy={task.busy} value={name}>
            Connect {name}
          </Submit>
        ))
      )}
      <StopWaiting task={task} />
      {wallet.offers.length === 0 && (
        <Notice tone="busy">This browser has no wallet. Add one, or open this page in your wallet's own browser, to send.</Notice>
      )}
      <OpenPayments site={site} onChange={() => setChanges((count) => count + 1)} />
    </form>
  )
}
