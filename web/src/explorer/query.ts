// Turns the explorer's URL into the API's filter, and reads the transfers that match.
import { answer, type Schemas, type TransferFilter } from '@trestle/sdk'
import { isAddress } from 'viem'
import { api, type Live, useLive } from '../data.ts'

/** The choices of status. Each stands for some of the API's stages. */
export const statuses: Record<string, { label: string; filter: TransferFilter }> = {
  moving: { label: 'On its way', filter: { stage: 'confirming,signing,ready,held,forwarding,refunding' } },
  late: { label: 'Late', filter: { late: true } },
  delivered: { label: 'Delivered', filter: { stage: 'minted,released,repaid,arrived' } },
  refunded: { label: 'Refunded', filter: { stage: 'refunded' } },
  owed: { label: 'Held for the payee', filter: { stage: 'owed' } },
  undone: { label: 'Undone or voided', filter: { stage: 'reorged,voided' } },
}

/** The URL's parameters. `from` and `to` are the first and the last day, in the visitor's time zone. An empty one is not set. */
export type Choices = { route: '' | 'deposits' | 'payouts'; status: string; from: string; to: string }

/** Returns when a day begins, or one that is some days later, if the text is a date. */
function startOf(day: string, later = 0): string | undefined {
  const time = new Date(`${day}T00:00`)
  if (!/^\d{4}-\d\d-\d\d$/.test(day) || time.getDate() !== Number(day.slice(-2))) return undefined
  return new Date(time.setDate(time.getDate() + later)).toISOString()
}

/** A value that the controls cannot show is left out, so that they always show what is applied. */
export function choicesOf(query: URLSearchParams): Choices {
  const { route, status = '', from = '', to = '' } = Object.fromEntries(query)
  return {
    route: route === 'deposits' || route === 'payouts' ? route : '',
    status: Object.hasOwn(statuses, status) ? status : '',
    from: startOf(from) ? from : '',
    to: startOf(to) ? to : '',
  }
}

export function filterOf(search: string, { route, status, from, to }: Choices): TransferFilter {
  const subject = isAddress(search, { strict: false }) ? { address: search } : { ref: search || undefined }
  return { ...subject, ...statuses[status]?.filter, direction: route || undefined, from: startOf(from), to: startOf(to, 1) }
}

/** The API bounds its work for a request, so a filtered page may be short and still have a next. One look makes this many at most. */
const mostRequests = 8

type Query = TransferFilter & { limit: number; cursor?: string }

async function readPage({ limit, ...query }: Query, requests = mostRequests): Promise<Schemas['TransferPage']> {
  const page = await answer(api.GET('/v1/transfers', { params: { query: { ...query, limit } } }))
  const missing = limit - page.transfers.length
  if (!page.next || missing <= 0 || requests === 1) return page
  const rest = await readPage({ ...query, limit: missing, cursor: page.next }, requests - 1)
  return { ...page, ...rest, next: rest.next, as_of: page.as_of, transfers: [...page.transfers, ...rest.transfers] }
}

export function useTransfers(query: Query): Live<Schemas['TransferPage']> {
  return useLive(() => readPage(query), { key: JSON.stringify(query), everyMs: 2000 })
}
