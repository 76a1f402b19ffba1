import {
  balance,
  createTrestle,
  type Direction,
  describe,
  type Order,
  quote,
  RefusedError,
  type Schemas,
  send,
  toUnits,
} from '@trestle/sdk'
import type { ComponentChildren } from 'preact'
import { useMemo, useState } from 'preact/hooks'
import { type Address, custom, formatEther, isAddress } from 'viem'
import { type Live, type Site, useLive } from '../data.ts'
import {
  type Attempt,
  areAlike,
  dropAttempt,
  isSameAddress,
  isSamePayment,
  loadAttempts,
  loadOpen,
  newReference,
  saveAttempt,
  shareReferences,
} from '../drafts.ts'
import { destinationName, dollars, duration, routes, sourceName } from '../format.ts'
import { resumeLink } from '../links.ts'
import { type Offer, switchLedger, type Wallet } from '../wallet.ts'
import { OpenPayments } from './open-payments.tsx'
import { Fact, Notice } from './states.tsx'

/** `resumed` is the ID of the stored attempt that the form starts from, or empty. */
type Props = { direction: Direction; site: Site; resumed: string; wallet: Wallet; paused: boolean }
type Fields = { amount: string; to: string; reference: string }

const isAmount = (text: string) => /^\d{1,12}(\.\d{1,6})?$/.test(text)

/** Returns each field's validation error. The SDK checks again, against the ledger. */
function problemsOf({ amount, to, reference }: Fields, direction: Direction, terms?: Schemas['Quote']): Partial<Fields> {
  const problems: Partial<Fields> = {}
  if (!isAmount(amount)) problems.amount = 'Enter an amount such as 12.50, with a point and no commas.'
  else if (terms && toUnits(amount) > toUnits(terms.maximum))
    problems.amount = `The largest transfer is ${dollars(terms.maximum)}.`
  else if (terms && toUnits(amount) < toUnits(terms.minimum))
    problems.amount = `The smallest transfer is ${dollars(terms.minimum)}.`
  else if (terms?.would_expire) problems.amount = 'The queue is so long that this deposit would be refunded. Try again later.'
  if (to !== '' && !isAddress(to)) problems.to = 'That is not an address, or it has a typing mistake.'
  else if (terms?.recipient_refused) problems.to = `${destinationName(direction)} will not pay this address.`
  if (reference === '') problems.reference = 'A payment needs a reference.'
  return problems
}

/** The attempt that was asked for, or else the newest whose outcome is not known. */
function draftOf(direction: Direction, resumed: string): Attempt | undefined {
  const drafts = resumed ? loadAttempts().filter(({ id }) => id === resumed) : loadOpen().filter(({ tx }) => !tx)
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
    isSameAddress(other.bridge, attempt.bridge)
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

export function SendForm({ direction, site, resumed, wallet, paused }: Props) {
  const [draft] = useState(() => draftOf(direction, resumed))
  /** An open payment that this one may be a repeat of, and the reference that the visitor has said is a separate payment. */
  const [twin, setTwin] = useState<Attempt>()
  const [separate, setSeparate] = useState<string>()
  const [fields, setFields] = useState<Fields>(draft?.order ?? { amount: '', to: '', reference: newReference() })
  const [isChecked, setChecked] = useState(false)
  const [task, setTask] = useState<{ busy?: string; error?: unknown }>({})

  const { connection } = wallet
  const source = routes[direction].from
  const sender = connection?.chainId === site[source].chain_id ? connection.address : undefined
  const trestle = useMemo(
    () =>
      createTrestle({ deployment: site, api: site.api, [source]: connection && custom(connection.provider, { retryCount: 0 }) }),
    [connection?.provider],
  )
  const to = (fields.to || connection?.address) as Address
  const order: Order = { direction, to, amount: fields.amount, reference: fields.reference }

  const asked = {
    direction,
    amount: problemsOf(fields, direction).amount ? '1' : fields.amount,
    to: isAddress(to) ? to : undefined,
  }
  const terms = useLive(() => quote(trestle, asked), { key: JSON.stringify(asked), everyMs: 5000, delayMs: 200 })
  const held = useLive(() => balance(trestle, { direction, address: sender as Address }), { key: sender ?? '', everyMs: 3000 })
  const problems = problemsOf(fields, direction, terms.data)

  async function run(busy: string, work: () => Promise<void>) {
    if (task.busy) return
    setTask({ busy })
    await work().then(
      () => setTask({}),
      (error) => setTask({ error }),
    )
  }

  async function pay(offer: Offer, account: Address) {
    if (isSameAddress(order.to, account)) await checkOwnAddress(offer, account, direction)
    const attempt: Attempt = { id: newReference(), order, sender: account, bridge: site[source].bridge, startedAt: Date.now() }
    checkOwner(attempt)
    const isRetry = loadAttempts().some((each) => isSamePayment(each, attempt))
    const alike = isRetry || separate === order.reference ? undefined : loadOpen().find((each) => areAlike(each.order, order))
    setTwin(alike)
    if (alike) return

    saveAttempt(attempt)
    try {
      const onAuthorized = () => setTask({ busy: 'Confirm in your wallet, then wait for a block…' })
      const { tx, repeat, otherBridge } = await send(trestle, { account, order, onAuthorized })
      if (otherBridge) {
        throw new RefusedError(`This payment was made in ${tx}, through the bridge at ${otherBridge}. Follow it there.`)
      }
      saveAttempt({ ...attempt, tx })
      location.hash = `#/${repeat ? 'paid' : 'tx'}/${tx}`
    } catch (error) {
      if (error instanceof RefusedError) dropAttempt(attempt) // Earlier attempts stay.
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
    const [wrong] = Object.keys(problems)
    if (wrong) document.getElementById(wrong)?.focus()
    else if (!paused) run('Sign in your wallet…', () => pay(connection, sender))
  }

  const field = (name: keyof Fields) => ({
    name,
    value: fields[name],
    problem: isChecked || (name === 'to' && isAddress(to)) ? problems[name] : undefined,
    isLocked: task.busy !== undefined,
    set: (value: string) => setFields({ ...fields, [name]: value }),
  })
  const verb = direction === 'deposits' ? 'Send' : 'Redeem'
  const action = paused ? 'The bridge is paused' : `${verb} ${problems.amount ? '' : dollars(fields.amount)}`

  return (
    <form class="send" onSubmit={submit} noValidate>
      {draft?.order.reference === fields.reference && (
        <Notice tone="warn">
          This payment was started earlier from {draft.sender}, and may have gone through. {verb} it again to find out: with the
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
      <Terms terms={terms} direction={direction} amount={problems.amount ? undefined : fields.amount} />
      {twin && (
        <Notice tone="warn">
          An equal payment, with the reference {twin.order.reference}, is not final yet, so nothing was sent now.{' '}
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
        <Submit busy={task.busy} isOff={paused && !!sender}>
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
      <OpenPayments site={site} />
    </form>
  )
}

/** The button is never `disabled`, because that would lose the keyboard focus. */
function Submit({
  busy,
  isOff,
  value,
  children,
}: {
  busy?: string
  isOff?: boolean
  value?: string
  children: ComponentChildren
}) {
  return (
    <button
      type="submit"
      class={busy ? 'primary working' : 'primary'}
      value={value}
      aria-disabled={isOff || !!busy}
      aria-live="polite"
    >
      {busy ?? children}
    </button>
  )
}

type FieldProps = {
  name: keyof Fields
  label: string
  value: string
  placeholder?: string
  problem?: string
  isLocked: boolean
  set(value: string): void
  children?: ComponentChildren
}

function Field({ name, label, value, placeholder, problem, isLocked, set, children }: FieldProps) {
  return (
    <div class={`field ${name}`}>
      <div class="label">
        <label for={name}>{label}</label>
        <small id={`${name}-hint`}>{children}</small>
      </div>
      <div class="control">
        <input
          id={name}
          value={value}
          placeholder={placeholder}
          readOnly={isLocked}
          inputMode={name === 'amount' ? 'decimal' : 'text'}
          maxLength={256}
          autocomplete="off"
          autocapitalize="off"
          spellcheck={false}
          aria-invalid={problem !== undefined}
          aria-describedby={`${name}-problem ${name}-hint`}
          onInput={({ currentTarget }) => set(name === 'reference' ? currentTarget.value : currentTarget.value.trim())}
        />
      </div>
      <small class="problem" id={`${name}-problem`}>
        {problem}
      </small>
    </div>
  )
}

function Terms({
  terms: { data, error },
  direction,
  amount,
}: {
  terms: Live<Schemas['Quote']>
  direction: Direction
  amount?: string
}) {
  const unknown = error === undefined ? '…' : 'Not known'
  const isMoving = error === undefined && !data?.as_of.behind && data?.health !== 'stalled' && data?.health !== 'paused'
  const wait = isMoving && data?.wait_s !== undefined ? `About ${duration(data.wait_s)}` : 'Cannot be foreseen'
  const fee = data?.fee_wei === '0' ? 'None, besides gas' : `${formatEther(BigInt(data?.fee_wei ?? 0))} coin, and gas`
  return (
    <>
      <dl class="facts terms">
        <Fact label={`Arrives on ${destinationName(direction)}`}>
          <strong>{dollars(amount ?? '0')}</strong>
        </Fact>
        <Fact label="Takes">{data ? wait : unknown}</Fact>
        <Fact label="Waits for">
          {data
            ? `${data.finality_tag ? `A ${data.finality_tag} block` : `${data.confirmations} blocks`} and ${data.signatures} signatures`
            : unknown}
        </Fact>
        <Fact label="Fee">{data ? fee : unknown}</Fact>
      </dl>
      {error !== undefined && <Notice tone="warn">There is no fresh quote. {describe(error)}</Notice>}
      {data && data.wait_s === undefined && data.reason && data.reason !== 'signers' && !data.paused && (
        <Notice tone="warn">{data.explanation}</Notice>
      )}
      {data?.closed && (
        <Notice tone="bad">
          {data.successor ? `This bridge is closed. Its successor is ${data.successor}.` : 'This bridge is not open yet.'}
        </Notice>
      )}
      {amount && data?.fits === false && (
        <Notice tone="warn">The bridge is near its cap, so this may wait about {duration(data.cap_wait_s)} for room.</Notice>
      )}
    </>
  )
}
