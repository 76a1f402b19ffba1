// What must hold before a wallet is asked for anything. Each check throws a RefusedError.
import { type Direction, describe, quote, RefusedError, type Schemas, shareOf, toUnits } from '@trestle/sdk'
import { type Hex, parseAbi } from 'viem'
import { readContract } from 'viem/actions'
import { api, type Site } from '../data.ts'
import { dollars, labelOfLedger, lastName, lastNameOf, routes, sourceName, tokenNames } from '../format.ts'
import { type Connection, nodeOf } from '../wallet.ts'
import {
  type Attempt,
  isSameAddress,
  isSameBridge,
  ledgersOf,
  loadAttempts,
  otherRouteOf,
  payTheSame,
  shareLedgers,
  shareReferences,
} from './drafts.ts'
import { quoteProblems } from './problems.ts'
import { idOf, isOfOtherDirection } from './reference.ts'
import { type Found, lookUpAttempt } from './settle.ts'

/**
 * SECURITY: the wallet sees only its own ledger, so only a quote shows a pause, a queue or a blocked recipient on the other. The
 * one on the screen, which had `shownRatio`, may be missing, old, or for what was typed before.
 */
export async function checkQuote(site: Site, order: Attempt['order'], shownRatio?: Schemas['Ratio']): Promise<void> {
  const { direction, amount } = order
  const data = await quote({ api, deployment: site }, order).catch((error) => {
    throw new RefusedError(`Nothing was sent, because there is no quote for this payment. ${describe(error)}`, {
      code: error.code,
    })
  })
  const objection = data.paused ? 'The bridge is paused.' : Object.values(quoteProblems({ data }, order)).find(Boolean)
  const code = data.paused ? 'paused' : data.recipient_refused ? 'recipient_blocked' : 'would_expire'
  if (objection) throw Object.assign(new RefusedError(`Nothing was sent. ${objection}`, { code }), { asOf: data.as_of })
  const arrives = direction === 'payouts' ? shareOf(amount, data.ratio) : amount
  if (toUnits(arrives) < toUnits(shareOf(amount, shownRatio))) {
    throw new RefusedError(`Nothing was sent, because it would pay only ${dollars(arrives)}. Check the new terms and try again.`)
  }
}

export const wayOf = (attempt: Attempt): string => `from ${ledgersOf(attempt).map(labelOfLedger).join(' to ')}`

/** SECURITY: each direction of each route pays a reference once, so a payment must keep the ledgers that it was started between. */
export function checkLedgers(attempt: Pick<Attempt, 'route' | 'order'>): void {
  const { order } = attempt
  const other = loadAttempts().find(
    (each) =>
      idOf(each.order.reference) === idOf(order.reference) &&
      !shareLedgers(attempt, each) &&
      (!each.isClosed || each.isUnseen || payTheSame(each.order, order)),
  )
  if (other) {
    const was = other.tx ? 'was already sent' : 'was started earlier'
    throw new RefusedError(
      `The payment with this reference ${was} ${wayOf(other)}. Choose those ledgers to find it, or it could be paid twice.`,
    )
  }
  if (isOfOtherDirection(order.reference, order.direction)) {
    throw new RefusedError('This reference is for the other direction. Look for its payment there, or it could be paid twice.')
  }
}

/** Refuses a reference that this browser has sent from another account or through another bridge, since it would pay again. */
export function checkOwner(attempt: Attempt): void {
  const { direction, reference } = attempt.order
  const other = loadAttempts().find(
    (each) =>
      each.order.direction === direction &&
      each.order.reference === reference &&
      !otherRouteOf(each) &&
      !shareReferences(each, attempt),
  )
  if (!other) return
  throw new RefusedError(
    isSameBridge(other, attempt)
      ? `This reference was sent from ${other.sender}. Select that account in your wallet, or it could be paid twice.`
      : `This reference was sent through another bridge, at ${other.bridge}. Look for it there, or it could be paid twice.`,
  )
}

/** Refuses a reference that has made another payment. The ledger would too, but only once that is final, so the API need not answer. */
export const checkReference = (attempt: Pick<Attempt, 'order' | 'sender'>): Promise<void> =>
  lookUpAttempt(attempt).then(
    (found) => refuseIfOvertaken(found, attempt.order),
    () => {},
  )

export function refuseIfOvertaken({ other, asOf }: Found, order: Attempt['order']): void {
  if (!other || asOf.behind) return
  const { amount = '0', recipient = '' } = other
  const paid = `${dollars(amount)} to ${recipient} on ${lastName(other)}`
  throw new RefusedError(
    isSameAddress(recipient, order.to) && toUnits(amount) === toUnits(order.amount)
      ? `This was already paid: its reference has sent ${paid}.`
      : `This reference has been used for a different payment, of ${paid}. Give a new payment a new reference.`,
  )
}

export const codeOf = ({ provider, address }: Connection): Promise<Hex> =>
  provider.request({ method: 'eth_getCode', params: [address, 'latest'] })

/** No key controls a contract's address, so on the other ledger it may be nobody's. EIP-7702 code leaves the key in control. */
export async function checkOwnAddress(connection: Connection, order: Attempt['order']): Promise<void> {
  if (!isSameAddress(order.to, connection.address)) return
  const code = await codeOf(connection)
  if (code === '0x' || code.startsWith('0xef0100')) return
  throw new RefusedError(
    `Your account is a contract, which may not exist on ${lastNameOf(order)}. Enter a recipient that you control there, other than this address.`,
  )
}

const issuerAbi = parseAbi(['function paused() view returns (bool)', 'function isBlacklisted(address) view returns (bool)'])

/** Says how the token's issuer stops the account from sending, if it does. */
export async function issuerStop(site: Site, connection: Connection, direction: Direction): Promise<string | undefined> {
  const source = routes[direction].from
  const [node, token] = [nodeOf(connection), { address: site[source].token, abi: issuerAbi }]
  const [isPaused, isBlocked] = await Promise.all(
    [
      readContract(node, { ...token, functionName: 'paused' }),
      readContract(node, { ...token, functionName: 'isBlacklisted', args: [connection.address] }),
    ].map((reading) => reading.catch(() => false)), // A token need have neither function.
  )
  const issuer = `The issuer of ${tokenNames[source]} on ${sourceName(direction)}`
  if (isPaused) return `${issuer} has paused all transfers, so nothing can be sent until it resumes them.`
  return isBlocked ? `${issuer} has blocked your account, so it cannot send.` : undefined
}

export async function checkIssuer(site: Site, connection: Connection, direction: Direction): Promise<void> {
  const stop = await issuerStop(site, connection, direction)
  if (stop) throw new RefusedError(stop, { code: 'sender_blocked' })
}
