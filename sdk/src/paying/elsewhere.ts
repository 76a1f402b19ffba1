// SECURITY: each route's contracts keep their own references, so only a client can keep a text from paying on two routes. Deposits'
// references are all on the home ledger. A burn's are on its own destination, which is asked if the client has a transport for it.
import type { Address } from 'viem'
import { getTransactionCount } from 'viem/actions'
import type { Ledger, Payer, Trestle } from '../client.ts'
import { CannotTellError, describe, RefusedError } from '../model/errors.ts'
import { spell } from '../model/reference.ts'
import { ConflictError } from '../model/used.ts'
import type { Abortable } from '../plumbing/poll.ts'
import { checkCurrent, type Head, headFor, readHead, refuseWith } from '../reading/head.ts'
import { checkChain } from '../reading/ledger.ts'
import { areAllUnused, type Question, type ReferenceState, usesOf } from '../reading/uses.ts'
import { accountOf, type Signer } from '../transactions/account.ts'
import type { Job } from '../transactions/job.ts'
import { transact } from '../transactions/transact.ts'
import { unconfirmedIfAborted } from '../transactions/turns.ts'
import { isFinal, paymentsOf, type Subject, type Told, tellPayment } from './paid.ts'

/** The milliseconds in which another route's destination must show its newest block. */
const patience = 3000

type Found = Told & { isFinal: boolean }

function sharedTexts({ source, from, orders }: Subject): { from: Address; reference: string }[] {
  if (source.route.network.routes.length === 1) return []
  return orders.flatMap(({ reference, thisRouteOnly }) => (reference && !thisRouteOnly ? { from, reference } : []))
}

/** Refuses some orders if another route has paid one of their texts. One that it has only cancelled is free here. */
export async function refuseIfPaidElsewhere(trestle: Trestle, subject: Subject, head: Head): Promise<void> {
  const found = await paidElsewhere(trestle, subject.source, sharedTexts(subject), head)
  if (found.length === 0) return
  const message = found
    .slice(0, 10)
    .map(({ sentence }) => sentence)
    .join(' ')
  if (!found.every((each) => each.isFinal))
    throw new CannotTellError(`${message} That is not final yet, so nothing was sent here.`)
  refuseWith(
    head,
    new ConflictError(
      message,
      found.map(({ used }) => used),
    ),
  )
}

/** Returns the states of one sender's references, with each text that another route has paid as `paid`. */
export async function withElsewhere(
  trestle: Trestle,
  source: Ledger,
  asked: readonly Question[],
  states: readonly ReferenceState[],
  head: Head,
): Promise<ReferenceState[]> {
  const texts = asked.filter(({ reference }, i) => typeof reference === 'string' && states[i] !== 'paid')
  const paid = new Set((await paidElsewhere(trestle, source, texts, head)).map(({ used }) => used.reference))
  return states.map((state, i) => (paid.has(asked[i]?.reference ?? '') ? 'paid' : state))
}

async function paidElsewhere(trestle: Trestle, source: Ledger, texts: readonly Question[], head: Head): Promise<Found[]> {
  const isHome = source.side === 'ashgrove'
  const found = [...trestle.routes].map(async ([name, other]): Promise<Found[]> => {
    const ledger = other.ledgers[isHome ? 'deposits' : 'payouts']
    if (texts.length === 0 || name === source.route.name || !ledger) return []
    const look = async (): Promise<Found[]> =>
      paidOn(ledger, texts, await (isHome ? headFor(head, name) : currentHead(other, ledger)))
    return source.unlessAborted(() =>
      look().catch((error) => {
        const advice = isHome ? '' : ' If it was never sent on another route, set thisRouteOnly.'
        throw new CannotTellError(`It is not known whether the route ${name} has paid the reference. ${describe(error)}${advice}`)
      }),
    )
  })
  return (await Promise.all(found)).flat()
}

async function currentHead(trestle: Trestle, ledger: Ledger): Promise<Head> {
  let timer: ReturnType<typeof setTimeout> | undefined
  const late = new Promise<never>((_, reject) => {
    timer = setTimeout(() => reject(new Error(`The node of ${ledger.name} does not answer.`)), patience)
  })
  const reading = Promise.all([readHead(trestle, ledger, {}), checkChain(ledger)])
  const [head] = await Promise.race([reading, late]).finally(() => clearTimeout(timer))
  checkCurrent(head, 'Its state')
  return head
}

async function paidOn(ledger: Ledger, texts: readonly Question[], head: Head): Promise<Found[]> {
  if (head.number < ledger.deployed_at || (await areAllUnused(ledger, texts, head))) return []
  const found = (await usesOf(ledger, texts, head)).map(async (use): Promise<Found[]> => {
    const [payment] = await paymentsOf(ledger, use, head)
    return payment ? [{ ...tellPayment(use, payment, ledger.route.name), isFinal: await isFinal(ledger, use, head) }] : []
  })
  return (await Promise.all(found)).flat()
}

/** Makes a call, unless a concurrent one is sending one of its texts on another route. */
export async function holdingTexts<T>({ sending }: Trestle, subject: Subject, call: () => Promise<T>): Promise<T> {
  const { side, route } = subject.source
  const holds = sharedTexts(subject).map(({ from, reference }) => {
    const key = `${side} ${from.toLowerCase()} ${reference}`
    const hold = sending.get(key) ?? { route: route.name, calls: 0 }
    if (hold.route !== route.name)
      throw new RefusedError(`Another call is sending ${spell(reference)} on the route ${hold.route}.`)
    return { key, hold }
  })
  for (const { key, hold } of holds) sending.set(key, Object.assign(hold, { calls: hold.calls + 1 }))
  try {
    return await call()
  } finally {
    for (const { key, hold } of holds) if (--hold.calls === 0) sending.delete(key)
  }
}

/**
 * Waits until the transactions that an earlier run has left pending under a key are in a block, since one of them may be this
 * deposit on another route. It sends an empty transaction behind them, which replaces one that is stuck.
 */
export async function outlastEarlierRun(
  trestle: Trestle,
  subject: Subject,
  signer: Signer,
  payer: Payer,
  options: Abortable,
): Promise<void> {
  const [{ source }, { address, type }] = [subject, accountOf(signer)]
  if (source.side !== 'ashgrove' || type !== 'local' || sharedTexts(subject).length === 0) return
  const clear = async (): Promise<void> => {
    if (payer.isClear) return
    const earlier = await getTransactionCount(source.node, { address, blockTag: 'pending' })
    const job: Job = {
      signal: options.signal,
      check: async ({ hash }) =>
        (await getTransactionCount(source.node, { address, blockHash: hash })) < earlier ? 'undone' : 'done',
      next: async () => ({ to: address, data: '0x', value: 0n, spareGas: 0n, isApproval: true }),
    }
    await transact(trestle, source, signer, payer, job)
    payer.isClear = true
  }
  await unconfirmedIfAborted(payer.clearing.run(clear, { signal: options.signal }), options)
}
