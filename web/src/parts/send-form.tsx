import {
  balance,
  createTrestle,
  type Direction,
  describe,
  maxBlock,
  quote,
  RefusedError,
  send,
  shareOf,
  toUnits,
} from '@trestle/sdk'
import { useMemo, useState } from 'preact/hooks'
import { type Address, custom, isAddress } from 'viem'
import { api, type Site, seen, useLive } from '../data.ts'
import {
  type Attempt,
  areAlike,
  dropAttempt,
  isSameAddress,
  isSameBridge,
  isSamePayment,
  isUndecided,
  loadAttempts,
  loadOpen,
  loadUnseen,
  newReference,
  saveAttempt,
  shareReferences,
} from '../drafts.ts'
import { type Fields, quoteProblems, typingProblems } from '../form.ts'
import { destinationName, dollars, routes, sourceName } from '../format.ts'
import { resumeLink } from '../links.ts'
import { type Offer, switchLedger, type Wallet } from '../wallet.ts'
import { Field, Submit } from './controls.tsx'
import { OpenPayments, UnseenPayments } from './open-payments.tsx'
import { Notice } from './states.tsx'
import { Terms } from './terms.tsx'

/** `resumed` is the ID of the stored attempt that the form starts from, or empty. `closure` says why it cannot send. */
type Props = { direction: Direction; site: Site; resumed: string; wallet: Wallet; closure?: string }

/** The attempt that was asked for, or else the newest whose outcome is not known. */
function draftOf(direction: Direction, resumed: string): Attempt | undefined {
  const drafts = resumed ? loadAttempts().filter(({ id }) => id === resumed) : loadOpen().filter(isUndecided)
  return drafts.find(({ order }) => order.direction === direction)
}

/** Refuses a reference that this browser has sent from another account or through another bridge, since it would pay again. */
function checkOwner(attempt: Attempt): void {
  const { direction, reference } = attempt.order
  const other = loadAttempts().find(
    (each) => each.order.direction === direction && each.order.reference === reference && !shareReferences(each, attempt),
  )
  if (!other) return
  throw new RefusedError(
    isSameBridge(other, attempt)
      ? `This reference was sent from ${other.sender}. Select that account in your wallet, or it could be paid twice.`
      : `This reference was sent through another bridge, at ${other.bridge}. Look for it there, or it could be paid twice.`,
  )
}

/** No key controls a contract's address, so on the other ledger it may be nobody's. EIP-7702 code leaves the key in control. */
async function checkOwnAddress({ provider }: Offer, address: Address, direction: Direction): Promise<void> {
  const code = await provider.request({ method: 'eth_getCode', params: [address, 'latest'] })
  if (code === '0x' || code.startsWith('0xef0100')) return
  throw new RefusedError(
    `Your account is a contract, which may not exist on ${destinationName(direction)}. Enter a recipient that you control there, other than this address.`,
  )
}

export function SendForm({ direction, site, resumed, wallet, closure }: Props) {
  const [draft] = useState(() => draftOf(direction, resumed))
  /** An open payment that this one may be a repeat of, and the reference that the visitor has said is a separate payment. */
  const [twin, setTwin] = useState<Attempt>()
  const [separate, setSeparate] = useState<string>()
  const [fields, setFields] = useState<Fields>(draft?.order ?? { amount: '', to: '', reference: newReference() })
  const [, setChanges] = useState(0) // Counts what the list of open payments has stored.
  const [isChecked, setChecked] = useState(false)
  const [task, setTask] = useState<{ busy?: string; error?: unknown }>({})

  const { connection } = wallet
  const source = routes[direction].from
  const sender = connection?.chainId === site[source].chain_id ? connection.address : undefined
  const trestle = useMemo(
    () => createTrestle({ deployment: site, [source]: connection && custom(connection.provider, { retryCount: 0 }) }),
    [connection?.provider],
  )
  const typed = { amount: fields.amount.trim(), to: fields.to.trim(), reference: fields.reference }
  const order: Attempt['order'] = { ...typed, direction, to: (typed.to || connection?.address) as Address }
  const mistakes = typingProblems(typed)

  const asked = { direction, amount: mistakes.amount ? '1' : order.amount, to: isAddress(order.to) ? order.to : undefined }
  const quoter = { api, deployment: site }
  const terms = useLive(() => quote(quoter, asked), { key: JSON.stringify(asked), everyMs: 5000, delayMs: 200 })
  const held = useLive(() => balance(trestle, { direction, address: sender as Address, ...seen }), {
    key: sender ?? '',
    everyMs: 3000,
  })
  const ratio = direction === 'payouts' ? terms.data?.ratio : undefined
  const objections = quoteProblems(terms, direction)
  const problemOf = (name: keyof Fields) => mistakes[name] ?? objections[name]

  async function run(busy: string, work: () => Promise<void>) {
    if (task.busy) return
    setTask({ busy })
    await work().then(
      () => setTask({}),
      (error) => setTask({ error }),
    )
  }

  /**
   * SECURITY: the wallet sees only its own ledger, so only a quote shows a pause, a queue or a blocked recipient on the other. The
   * one on the screen may be missing, old, or for what was typed before.
   */
  async function checkQuote() {
    const data = await quote(quoter, order).catch((error) => {
      throw new RefusedError(`Nothing was sent, because there is no quote for this payment. ${describe(error)}`)
    })
    const objection = data.paused ? 'The bridge is paused.' : Object.values(quoteProblems({ data }, direction)).find(Boolean)
    if (objection) throw new RefusedError(`Nothing was sent. ${objection}`)
    const arrives = direction === 'payouts' ? shareOf(order.amount, data.ratio) : order.amount
    if (toUnits(arrives) < toUnits(shareOf(order.amount, ratio))) {
      throw new RefusedError(
        `Nothing was sent, because it would pay only ${dollars(arrives)}. Check the new terms and try again.`,
      )
    }
  }

  async function pay(offer: Offer, account: Address) {
    await checkQuote()
    if (isSameAddress(order.to, account)) await checkOwnAddress(offer, account, direction)
    const [id, startedAt] = [newReference(), Date.now()]
    const attempt: Attempt = { id, order, sender: account, bridge: site[source].bridge, startedAt, validBefore: startedAt / 1000 }
    checkOwner(attempt)
    const isRetry = loadAttempts().some((each) => isSamePayment(each, attempt))
    const earlier = [...loadOpen().filter(({ hasLapsed }) => !hasLapsed), ...loadUnseen()]
    const alike = isRetry || separate === order.reference ? undefined : earlier.find((each) => areAlike(each.order, order))
    setTwin(alike)
    if (alike) return

    saveAttempt(attempt)
    setTask({ busy: 'Sign in your wallet…' })
    let isAuthorized = false
    const onAuthorized = ({ validBefore }: { validBefore: number }) => {
      isAuthorized = true
      saveAttempt(Object.assign(attempt, { validBefore }))
      setTask({ busy: 'Confirm in your wallet, then wait for a block…' })
    }
    try {
      const { tx, repeat, minBlock, otherBridge } = await send(trestle, { account, order, onAuthorized, ...seen })
      if (otherBridge) {
        throw new RefusedError(`This payment was made in ${tx}, through the bridge at ${otherBridge}. Follow it there.`)
      }
      seen.minBlock = maxBlock(seen.minBlock, minBlock)
      saveAttempt({ ...attempt, tx })
      location.hash = `#/${repeat ? 'paid' : 'tx'}/${tx}`
    } catch (error) {
      if (error instanceof RefusedError || !isAuthorized) dropAttempt(attempt) // It sent nothing. Earlier attempts stay.
      throw error
    }
  }

  function resume({ order }: Attempt) {
    setFields(order)
    setTwin(undefined)
  }

  function submit(event: SubmitEvent) {
    event.preventDefault()
    const offer = wallet.offers.find(({ name }) => name === (event.submitter as HTMLButtonElement | null)?.value)
    if (!connection) return offer && run('Look at your wallet…', () => wallet.connect(offer))
    if (!sender) return run('Look at your wallet…', () => switchLedger(connection, sourceName(direction), site[source]))
    setChecked(true)
    const wrong = (['amount', 'to', 'reference'] as const).find(problemOf)
    if (wrong) document.getElementById(wrong)?.focus()
    else if (!closure) run('Checking…', () => pay(connection, sender))
  }

  const field = (name: keyof Fields) => ({
    name,
    value: fields[name],
    problem: isChecked ? problemOf(name) : mistakes[name] ? undefined : objections[name],
    isLocked: task.busy !== undefined,
    set: (value: string) => setFields({ ...fields, [name]: value }),
  })
  const verb = direction === 'deposits' ? 'Send' : 'Redeem'
  const exchange = () => dollars(order.amount) + (ratio ? ` for ${dollars(shareOf(order.amount, ratio))}` : '')
  const action = closure ?? `${verb} ${problemOf('amount') ? '' : exchange()}`
  const resumes = loadOpen().find((each) => each.id === draft?.id && each.order.reference === order.reference)

  return (
    <form class="send" onSubmit={submit} noValidate>
      <UnseenPayments />
      {resumes && !resumes.isUnseen && !resumes.hasLapsed && (
        <Notice tone="warn">
          This payment was started earlier from {resumes.sender}, and may have gone through. {verb} it again to find out: with the
          same reference and account, it cannot be paid twice.
        </Notice>
      )}
      <Field {...field('amount')} label={`Amount from ${sourceName(direction)}`} placeholder="0.00">
        {held.error !== undefined
          ? 'Your balance is not known'
          : held.data !== undefined && `You have ${dollars(held.data.amount)}`}
      </Field>
      <Field
        {...field('to')}
        label={`Recipient on ${destinationName(direction)}`}
        placeholder="0x… or leave empty for yourself"
      />
      <Field {...field('reference')} label="Reference">
        Keep it to find this payment later
      </Field>
      <Terms terms={terms} direction={direction} amount={problemOf('amount') ? undefined : order.amount} />
      {twin && (
        <Notice tone="warn">
          An equal payment, with the reference {twin.order.reference}, was started earlier, so nothing was sent now.{' '}
          <a href={resumeLink(twin)} onClick={() => resume(twin)}>
            Resume that one
          </a>
          , or press the button again after choosing:{' '}
          <button
            type="button"
            onClick={() => {
              setSeparate(fields.reference)
              setTwin(undefined)
            }}
          >
            This is a separate payment
          </button>
        </Notice>
      )}
      {task.error !== undefined && <Notice tone="bad">{describe(task.error)}</Notice>}
      {connection ? (
        <Submit busy={task.busy} isOff={!!closure && !!sender}>
          {sender ? action : `Switch wallet to ${sourceName(direction)}`}
        </Submit>
      ) : (
        wallet.offers.map(({ name }) => (
          <Submit key={name} busy={task.busy} value={name}>
            Connect {name}
          </Submit>
        ))
      )}
      {wallet.offers.length === 0 && (
        <Notice tone="busy">This browser has no wallet. Add one, or open this page in your wallet's own browser, to send.</Notice>
      )}
      <OpenPayments site={site} onChange={() => setChanges((count) => count + 1)} />
    </form>
  )
}
