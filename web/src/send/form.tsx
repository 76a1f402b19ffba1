import { type Direction, defaultFillFeeBps } from '@trestle/sdk'
import type { VNode } from 'preact'
import { useEffect, useRef, useState } from 'preact/hooks'
import type { Site } from '../data.ts'
import { dollars, lastNameOf, routes, shorten, sourceName } from '../format.ts'
import { Notice } from '../parts/states.tsx'
import { StopWaiting } from '../parts/stop.tsx'
import { unlessStopped, useTask } from '../task.ts'
import { switchLedger, type Wallet } from '../wallet.ts'
import { checkIssuer, checkLedgers, checkOwnAddress, checkOwner, checkQuote, checkReference } from './checks.ts'
import { type Entry, Field, Submit, Switch } from './controls.tsx'
import { type Attempt, newSinceOf, updatePayment } from './drafts.ts'
import { free, isFree } from './fee.ts'
import { type Sender, useFunds, useSender } from './funds.ts'
import { Legs } from './legs.tsx'
import { Failure, Resumed, Twin } from './notices.tsx'
import { OpenPayments, UnseenPayments } from './open-payments.tsx'
import { useOrder } from './order.ts'
import { isAnswered, isLifted, mayBePaid } from './outdated.ts'
import { type Payment, paidBefore, payWithGas, payWithoutGas } from './pay.ts'
import type { Fields } from './problems.ts'
import { newId } from './reference.ts'
import { useSponsorship } from './sponsor.ts'
import { Terms } from './terms.tsx'
import { useTexts } from './texts.ts'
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

export function SendForm({ direction, site, resumed, amount = '', wallet, closure }: Props): VNode {
  const texts = useTexts(site, direction, resumed, amount)
  const { draft, fields, fresh, way = {} } = texts
  const [, setChanges] = useState(0) // Counts what the list of open payments has stored.
  const [isChecked, setChecked] = useState(false)
  const [wantsSponsor, setWantsSponsor] = useState(true)
  const task = useTask()
  const [element, lastAttempt] = [useRef<HTMLFormElement>(null), useRef<Attempt>(undefined)]

  const [{ connection }, source] = [wallet, site[routes[direction].from]]
  const sender = useSender(site, direction, connection)
  const funds = useFunds(site, direction, sender)
  const offer = useSponsorship(site, direction, way.onward)
  const canBeSponsored = !!offer && !funds.data?.hasCode
  const sponsor = canBeSponsored && wantsSponsor ? offer : undefined
  const { order, terms, ratio, arrives, charge, mistakes, objections } = useOrder(
    site,
    direction,
    { ...fields, ...way },
    connection?.address,
    funds.data?.amount,
    sponsor,
  )
  const twins = useTwins(order)
  const problemOf = (name: keyof Fields): string | undefined => mistakes[name] ?? objections[name]
  const stop = closure ?? (funds.data?.issuerStop && 'Stopped by the issuer')
  useEffect(() => {
    const isClear = terms.error === undefined && !terms.data?.paused && !stop && !objections.amount && !objections.to
    if (terms.data && isClear && isLifted(task.error, terms.data)) task.dismiss()
  }, [terms.data])

  async function pay(sender: Sender, how: typeof payWithGas, signal: AbortSignal, report: Payment['report']): Promise<void> {
    checkLedgers({ order, route: site.name })
    const checks = Promise.all([
      checkQuote(site, order, ratio),
      checkIssuer(site, sender, direction),
      checkOwnAddress(sender, order),
      checkReference({ order, sender: sender.address }),
    ])
    await unlessStopped(signal, checks)
    const [id, startedAt] = [newId(), Date.now()]
    const attempt: Attempt = {
      id,
      order: { ...order, newSince: order.reference === fresh.reference ? fresh.newSince : newSinceOf(order) },
      sender: sender.address,
      bridge: source.bridge,
      route: site.name,
      startedAt,
      validBefore: startedAt / 1000,
    }
    checkOwner(attempt)
    if (twins.stop(attempt)) return
    lastAttempt.current = attempt
    const { tx, repeat } = await how({ site, sender, attempt, charge, signal, report }).catch((error) =>
      paidBefore(attempt, error),
    )
    if (!element.current) return updatePayment(attempt, { isUnseen: true }) // The visitor has gone to another page.
    texts.forget()
    location.hash = `#/${repeat ? 'paid' : 'tx'}/${tx}`
  }

  /** Takes the next step: to connect the wallet with that name, to switch its chain, or to pay. */
  function advance(how: typeof payWithGas, walletName?: string): void {
    const chosen = wallet.offers.find(({ name }) => name === walletName)
    const ask = (prompt: () => Promise<void>): void =>
      task.run('Look at your wallet…', (signal) => unlessStopped(signal, prompt()))
    if (chosen) ask(() => wallet.connect(chosen))
    else if (connection && !sender) ask(() => switchLedger(connection, sourceName(direction), source))
    if (!sender) return
    setChecked(true)
    const wrong = (['amount', 'to', 'reference'] as const).find(problemOf)
    if (wrong) document.getElementById(wrong)?.focus()
    if (wrong || stop) return
    texts.keep()
    task.run('Checking…', (signal, report) => pay(sender, how, signal, report))
  }

  function submit(event: SubmitEvent): void {
    event.preventDefault()
    advance(sponsor ? payWithoutGas : payWithGas, (event.submitter as HTMLButtonElement | null)?.value)
  }

  function paySponsored(isOn: boolean): void {
    setWantsSponsor(isOn)
    if (isOn && offer && !isFree(offer.rate))
      task.dismiss() // The visitor has yet to see its fee.
    else advance(isOn ? payWithoutGas : payWithGas)
  }

  function takeForNew(newSince: string): void {
    texts.takeForNew(newSince)
    task.dismiss()
  }

  function edit(name: keyof Fields, value: string): void {
    texts.edit(name, value)
    if (!mayBePaid(task.error)) task.dismiss()
  }

  const entry = (name: keyof Fields): Entry => ({
    name,
    value: fields[name],
    problem: isChecked || !mistakes[name] ? problemOf(name) : undefined,
    isLocked: task.busy !== undefined,
    set: (value) => edit(name, value),
  })
  const verb = direction === 'deposits' || way.onward ? 'Send' : 'Redeem'
  const exchange = (): string => dollars(order.amount) + (ratio && arrives ? ` for ${dollars(arrives)}` : '')
  const action = stop ?? `${verb} ${problemOf('amount') ? '' : exchange()}`

  return (
    <form class="send" ref={element} onSubmit={submit} noValidate>
      <UnseenPayments />
      <Resumed draft={draft} order={order} verb={verb} />
      <Legs
        site={site}
        direction={direction}
        entry={entry('amount')}
        funds={funds}
        rate={sponsor?.rate ?? free}
        arrives={arrives}
        texts={texts}
      />
      <Field
        {...entry('to')}
        label={`Recipient on ${lastNameOf(order)}`}
        hint="Empty for yourself"
        placeholder={connection ? `${shorten(connection.address)} (you)` : '0x…'}
      />
      <Field {...entry('reference')} label="Reference" hint="To find it later" />
      {direction === 'deposits' && site.brindle.fills && (
        <Switch
          title="Fast"
          hint={`A filler may pay in seconds, and keeps ${defaultFillFeeBps / 100}%.`}
          isOn={!!way.fast}
          isLocked={!!task.busy}
          set={texts.setFast}
        />
      )}
      {canBeSponsored && (
        <Switch
          title="Send without gas"
          hint={isFree(offer.rate) ? 'You only sign, and a sponsor pays.' : 'You only sign, and pay a fee in dollars.'}
          isOn={wantsSponsor}
          isLocked={!!task.busy}
          set={setWantsSponsor}
        />
      )}
      <Terms
        terms={terms}
        direction={direction}
        amount={problemOf('amount') ? undefined : order.amount}
        sponsor={sponsor?.rate}
        charge={charge}
      />
      {funds.data?.issuerStop && <Notice tone="warn">{funds.data.issuerStop}</Notice>}
      {twins.shown && <Twin twin={twins.shown} onResume={texts.resume} onSeparate={twins.separate} />}
      {task.error !== undefined && !isAnswered(task.error, lastAttempt.current) && (
        <Failure error={task.error} canBeSponsored={canBeSponsored} onSponsored={paySponsored} onNew={takeForNew} />
      )}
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
