// Every attempt at a payment is stored before the wallet is prompted, and stays open until its transfer is final. After a reload, a
// crash or a reorg the form reuses its reference (the idempotency key), so a retry finds the earlier payment. Each attempt has a
// key of its own, so that no tab overwrites or removes what another has stored.
import { type Direction, endsOf, type Order, type RouteIn, toUnits } from '@trestle/sdk'
import type { Address, Hash } from 'viem'
import { recall } from '../storage.ts'

export type Attempt = {
  id: string
  order: Order & { reference: string }
  /** A reference pays once only for one sender and one bridge. */
  sender: Address
  bridge: Address
  /** If it is absent, the route is the first. */
  route?: string
  startedAt: number
  /** The transaction that was seen to carry it. */
  tx?: Hash
  /** No block from this second on can carry what the wallet was given. If it is absent, that time is not known. */
  validBefore?: number
  /** That time is long past, and no block has carried it. */
  hasLapsed?: boolean
  /** It was found by its reference, and the visitor, who may think that it failed, has not opened its page yet. */
  isUnseen?: boolean
  isClosed?: boolean
}

const prefix = 'trestle.attempt.'
/** A closed attempt still gives its reference to its transfer's page. */
const closedToKeep = 200

/** Returns all of this browser's attempts, newest first. */
export function loadAttempts(): Attempt[] {
  try {
    const keys = Object.keys(localStorage).filter((key) => key.startsWith(prefix))
    return keys.flatMap((key) => recall<Attempt>(key) ?? []).sort((a, b) => b.startedAt - a.startedAt)
  } catch {
    return []
  }
}

export const saveAttempt = (attempt: Attempt) => localStorage.setItem(prefix + attempt.id, JSON.stringify(attempt))
export const dropAttempt = ({ id }: Attempt) => localStorage.removeItem(prefix + id)

export const isSameAddress = (a: string, b: string) => a.toLowerCase() === b.toLowerCase()

/** Whether two orders pay the same amount to the same account, on whichever ledgers. */
export const payTheSame = (a: Order, b: Order) => isSameAddress(a.to, b.to) && toUnits(a.amount) === toUnits(b.amount)

/** Whether two orders of one route also go between the same ledgers, whatever their references and speeds. */
export const areAlike = (a: Order, b: Order) => a.direction === b.direction && a.onward === b.onward && payTheSame(a, b)

/** The ends of this site's bridge, past and present, which share their references. They never change once they are read. */
let ownEnds: Address[] = []
/** The network's other routes. Two chains may have an end at one address, so an attempt's route decides before its end does. */
let [home, firstRoute, otherRoutes] = ['', '', [] as string[]]

export function learnEnds({ name, ashgrove, brindle, network }: RouteIn): void {
  const { routes } = network
  home = network.home
  ownEnds = [ashgrove, brindle].flatMap((end) => endsOf(end).concat(end.version1_bridge ?? []))
  firstRoute = routes[0]?.name ?? name
  otherRoutes = routes.map((each) => each.name).filter((each) => each !== name)
}

/** Returns the route of an attempt, if that is another of the site's. */
export const otherRouteOf = ({ route = firstRoute }: Attempt): string | undefined =>
  otherRoutes.includes(route) ? route : undefined

/** Returns the names of the ledger that an attempt leaves, and of the one on which it pays. */
export const ledgersOf = ({ route = firstRoute, order }: Pick<Attempt, 'route' | 'order'>): [from: string, to: string] =>
  order.direction === 'deposits' ? [home, route] : [route, order.onward ?? home]

export const shareLedgers = (a: Pick<Attempt, 'route' | 'order'>, b: Attempt): boolean =>
  ledgersOf(a).join() === ledgersOf(b).join()

export const isOwnBridge = (attempt: Attempt): boolean =>
  !otherRouteOf(attempt) && ownEnds.some((end) => isSameAddress(end, attempt.bridge))
export const isSameBridge = (a: Attempt, b: Attempt): boolean =>
  (isSameAddress(a.bridge, b.bridge) && otherRouteOf(a) === otherRouteOf(b)) || (isOwnBridge(a) && isOwnBridge(b))

/** Whether a reference of one attempt is the same idempotency key in the other. */
export const shareReferences = (a: Attempt, b: Attempt) => isSameAddress(a.sender, b.sender) && isSameBridge(a, b)

export const isSamePayment = (a: Attempt, b: Attempt) =>
  shareReferences(a, b) && a.order.reference === b.order.reference && areAlike(a.order, b.order)

const newestOfEach = (attempts: Attempt[]) =>
  attempts.filter((attempt) => attempts.find((each) => isSamePayment(each, attempt)) === attempt)

/** Returns the newest attempt at each payment that is still open. */
export const loadOpen = () => newestOfEach(loadAttempts().filter(({ isClosed }) => !isClosed))
export const loadUnseen = () => newestOfEach(loadAttempts().filter(({ isUnseen }) => isUnseen))

/** Whether an attempt may yet be paid, and this browser has seen no payment with its reference. */
export function isUndecided(attempt: Attempt): boolean {
  const isUsed = (each: Attempt) => each.tx && shareReferences(each, attempt) && each.order.reference === attempt.order.reference
  return !attempt.hasLapsed && !loadAttempts().some(isUsed)
}

/**
 * Returns the attempt with an ID or, for an empty ID, the newest whose outcome is not known. A link with an amount has none, since
 * only the visitor knows whether it asks for an earlier payment or for another.
 */
export function draftOf(direction: Direction, id: string, linked: string): Attempt | undefined {
  if (linked && !id) return undefined
  const drafts = id ? loadAttempts().filter((each) => each.id === id) : loadOpen().filter(isUndecided)
  return drafts.find((draft) => draft.order.direction === direction && !otherRouteOf(draft))
}

/**
 * Returns an earlier payment under another reference, which a new attempt may be meant to repeat. One between other ledgers counts
 * only while the visitor has not seen it sent.
 */
export function twinOf(attempt: Attempt): Attempt | undefined {
  if (loadAttempts().some((each) => isSamePayment(each, attempt))) return undefined
  return [...loadOpen().filter(({ hasLapsed }) => !hasLapsed), ...loadUnseen()].find(
    (each) => payTheSame(each.order, attempt.order) && (shareLedgers(attempt, each) || each.isUnseen || isUndecided(each)),
  )
}

/** Returns since when an earlier attempt took an order's reference for new, if one did. */
export const newSinceOf = ({ direction, reference }: Order): string | undefined =>
  loadAttempts().find(({ order }) => order.direction === direction && order.reference === reference)?.order.newSince

/** Changes every attempt at a payment. */
export function updatePayment(payment: Attempt, change: Partial<Attempt>): void {
  for (const attempt of loadAttempts()) {
    if (isSamePayment(attempt, payment)) saveAttempt({ ...attempt, ...change })
  }
}

export function closePayment(payment: Attempt): void {
  updatePayment(payment, { isClosed: true })
  const closed = loadAttempts().filter(({ isClosed }) => isClosed)
  closed.slice(closedToKeep).forEach(dropAttempt)
}

/** How often this browser has tried a payment, in all tabs. */
export const countAttempts = (payment: Attempt): number => loadAttempts().filter((each) => isSamePayment(each, payment)).length
