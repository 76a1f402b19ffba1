// A gateway's public orders, which need no API key.
import { type Authorization, type Direction, type GatewaySchemas, gatewayOrder } from '@trestle/sdk'
import type { Address, Hash } from 'viem'
import { type Site, useLive } from '../data.ts'
import { refuseIfOvertaken } from './checks.ts'
import type { Attempt } from './drafts.ts'
import type { FeeRate } from './fee.ts'
import { lookUpAttempt } from './settle.ts'

/** The sponsor has, or may have, a signed order that no block has carried so far. */
export class NotSponsoredError extends Error {}

const [pollMs, timeoutMs] = [1000, 6000]
/** How long an order that the gateway has taken is awaited, and how many requests in a row may get no answer. */
const [patienceMs, mostSilences] = [120_000, 3]

/** An order with one of these reasons stays queued, and is not worth waiting for. */
const stops = [
  'withheld',
  'insufficient_funds',
  'recipient_refused',
  'amount_out_of_range',
  'invalid_reference',
  'winding_down',
  'unsupported',
  'cannot_go_on',
  'onward_paused',
  'order_refused',
  'order_expired',
]

type Answer<Body> = { data?: Body; refusal?: GatewaySchemas['Error'] }

/** Returns the first definite answer of a replica, or neither field if there is none. */
async function ask<Body>({ gateway }: Site, request: RequestInit = {}, query = ''): Promise<Answer<Body>> {
  for (const url of gateway) {
    try {
      const response = await fetch(`${url}/v1/public-orders${query}`, {
        ...request,
        redirect: 'error',
        signal: AbortSignal.timeout(timeoutMs),
      })
      const body = await response.json()
      if (response.ok) return { data: body }
      if (response.status < 500 && response.status !== 429 && body.error?.code) return { refusal: body.error }
    } catch {
      // The next replica may answer.
    }
  }
  return {}
}

export type Sponsorship = { rate: FeeRate; feeTo: Address }

/** The terms on which the site's gateway has last offered to send such an order, if it has. */
export function useSponsorship(site: Site, direction: Direction, onward?: string): Sponsorship | undefined {
  async function load(): Promise<Answer<GatewaySchemas['PublicTerms']>> {
    const answer = await ask<GatewaySchemas['PublicTerms']>(site, {}, `?route=${site.name}`)
    if (!answer.data && !answer.refusal) throw new NotSponsoredError('The sponsor does not answer.')
    return answer
  }
  const terms = useLive(load, { key: site.gateway.join(), everyMs: 10_000, isSettled: ({ refusal }) => !!refusal }).data?.data
  if (!terms?.directions.includes(direction) || (onward && !terms.onward.includes(onward))) return undefined
  return { rate: terms.fees[direction], feeTo: terms.fee_to as Address }
}

/** Gives an order to the gateway, and returns the transaction in which the API then finds it. */
export async function haveSponsored(
  site: Site,
  attempt: Attempt,
  authorization: Authorization,
  signal: AbortSignal,
): Promise<Hash> {
  const request = {
    method: 'POST',
    headers: { 'Content-Type': 'application/json' },
    body: JSON.stringify(gatewayOrder(authorization)),
  }
  const deadline = Date.now() + patienceMs
  for (let silences = 0; ; await new Promise((resolve) => setTimeout(resolve, pollMs))) {
    const { data, refusal } = await ask<GatewaySchemas['PublicProgress']>(site, request)
    const found = await lookUpAttempt(attempt).catch(() => undefined)
    if (found?.ours) return found.ours.source.hash
    if (found) refuseIfOvertaken(found, attempt.order)

    silences = data || refusal ? 0 : silences + 1
    const why = data?.reason ? ` (${data.reason.replaceAll('_', ' ')})` : ''
    if (silences === mostSilences) throw new NotSponsoredError('The sponsor does not answer, and may still send this payment.')
    // With reference_in_use, the gateway is working on an earlier attempt.
    if (refusal && refusal.code !== 'reference_in_use') throw new NotSponsoredError(`The sponsor declined: ${refusal.message}.`)
    if (data?.status === 'failed' || data?.status === 'cancelled') throw new NotSponsoredError(`The sponsor declined${why}.`)
    if (stops.includes(data?.reason ?? '')) throw new NotSponsoredError(`The sponsor is not sending it now${why}.`)
    if (Date.now() > deadline || signal.aborted)
      throw new NotSponsoredError(`The sponsor is taking long${why}, and may still send this payment.`)
  }
}
