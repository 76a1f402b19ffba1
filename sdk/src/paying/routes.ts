// Keeps a reference to its route. Release 0.4.0 paid any text on any route, so one that names no route is also looked for on the
// others. Deposits' references are all on the home ledger. A burn's are on another destination, on which no payment may depend.
import { withTimeout } from 'viem'
import type { Ledger, Trestle } from '../client.ts'
import { CannotTellError, describe, RefusedError } from '../model/errors.ts'
import { referenceOf } from '../model/order.ts'
import type { Reference } from '../model/reference.ts'
import { isTied, routeProblem } from '../model/route.ts'
import { ConflictError } from '../model/used.ts'
import { checkCurrent, type Head, headFor, readHead, refuseWith } from '../reading/head.ts'
import { checkChain } from '../reading/ledger.ts'
import { areAllUnused, type Question, type ReferenceState, usesOf } from '../reading/uses.ts'
import { isFinal, paymentsOf, type Subject, type Told, tellPayment } from './paid.ts'

/** The milliseconds in which another route's destination must answer. One that does not is passed over. */
const patience = 2000

type Found = Told & { isFinal: boolean }

/** Refuses a reference that may not pay on the client's route. */
export function checkRoute({ deployment, isRouteNamed }: Trestle, reference: Reference, more = ''): void {
  const problem = routeProblem(deployment.network, isRouteNamed ? deployment.name : undefined, reference)
  if (problem) throw new RefusedError(problem + more, { code: 'other_route' })
}

/** A signature names its route. */
export const forSigned = (trestle: Trestle): Trestle => ({ ...trestle, isRouteNamed: true })

/** Refuses some unpaid orders if a reference is another route's, or has been paid on one. */
export async function admitRoute(trestle: Trestle, { source, from, orders }: Subject, head: Head): Promise<void> {
  const asked = orders.map((order) => ({ from, reference: referenceOf(order) }))
  for (const { reference } of asked) checkRoute(trestle, reference)
  const found = await paidUntied(trestle, source, asked, head)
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

/**
 * Returns the states of one sender's references, with each text that another route has paid as `paid`. It refuses another route's
 * reference that is not, since that must not pass for unpaid.
 */
export async function withRoutes(
  trestle: Trestle,
  source: Ledger,
  asked: readonly Question[],
  states: readonly ReferenceState[],
  head: () => Promise<Head>,
): Promise<ReferenceState[]> {
  const unpaid = asked.filter((_, i) => states[i] !== 'paid')
  const found = unpaid.length > 0 && trestle.routes.size > 1 ? await paidUntied(trestle, source, unpaid, await head()) : []
  const paid = new Set(found.map(({ used }) => used.reference))
  return states.map((state, i) => {
    const reference = asked[i]?.reference ?? ''
    if (state === 'paid' || paid.has(reference)) return 'paid'
    checkRoute(trestle, reference, ` On the route ${source.route.name} it is ${state}.`)
    return state
  })
}

async function paidUntied(trestle: Trestle, source: Ledger, asked: readonly Question[], head: Head): Promise<Found[]> {
  const texts = asked.filter(({ reference }) => typeof reference === 'string' && !isTied(source.route.network, reference))
  const found = [...trestle.routes].map(async ([name, other]): Promise<Found[]> => {
    const ledger = other.ledgers[source.side === 'ashgrove' ? 'deposits' : 'payouts']
    if (texts.length === 0 || name === source.route.name || !ledger) return []
    const onHome = async (): Promise<Found[]> => paidOn(ledger, texts, await headFor(head, name))
    const cannotTell = (error: unknown): never => {
      throw new CannotTellError(`It is not known whether the route ${name} has paid the reference. ${describe(error)}`)
    }
    return source.unlessAborted(() =>
      source.side === 'ashgrove'
        ? onHome().catch(cannotTell)
        : withTimeout(() => burnedOn(other, ledger, texts), { timeout: patience }).catch(() => []),
    )
  })
  return (await Promise.all(found)).flat()
}

async function burnedOn(trestle: Trestle, ledger: Ledger, texts: readonly Question[]): Promise<Found[]> {
  const [head] = await Promise.all([readHead(trestle, ledger, {}), checkChain(ledger)])
  checkCurrent(head, 'Its state')
  return paidOn(ledger, texts, head)
}

async function paidOn(ledger: Ledger, texts: readonly Question[], head: Head): Promise<Found[]> {
  if (head.number < ledger.deployed_at || (await areAllUnused(ledger, texts, head))) return []
  const found = (await usesOf(ledger, texts, head)).map(async (use): Promise<Found[]> => {
    const [payment] = isTied(ledger.route.network, use.twin ?? '') ? [] : await paymentsOf(ledger, use, head)
    return payment ? [{ ...tellPayment(use, payment, ledger.route.name), isFinal: await isFinal(ledger, use, head) }] : []
  })
  return (await Promise.all(found)).flat()
}
