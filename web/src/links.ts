// Pages are in the URL's fragment, so the server does not need to know them. The route is in its query, and a change of it is a reload.
import { type Direction, parseId, type Transfer } from '@trestle/sdk'
import { type Hash, isAddress, keccak256, stringToBytes } from 'viem'
import { type Attempt, otherRouteOf } from './send/drafts.ts'

export const formLink = (direction: Direction) => (direction === 'deposits' ? '#/send' : '#/redeem')
export const chosenRoute = (): string | undefined => new URLSearchParams(location.search).get('ledger') ?? undefined
/** Makes a link lead to another route's page, if one is named. */
export const onLedger = (route: string | undefined, link: string): string => (route ? `?ledger=${route}${link}` : link)
export const resumeLink = (attempt: Attempt) =>
  onLedger(otherRouteOf(attempt), `${formLink(attempt.order.direction)}/${attempt.id}`)
export const txLink = (hash: string) => `#/tx/${hash}`
export const batchLink = (hash: string) => `#/batch/${hash}`
export const searchLink = (text: string) => `#/transfers/${encodeURIComponent(text)}`

/** Links to a transfer by its transaction while a reorg can reassign its ID, or if a takeover has. */
export function transferLink(transfer: Transfer): string {
  const { id, stage, source, version1 } = transfer
  return id && !version1 && stage !== 'confirming' ? `#/transfer/${id}` : `${txLink(source.hash)}?transfer=${markOf(transfer)}`
}

/** Tells a transfer from the others of its transaction, by what no reorg changes. */
export function markOf({ direction, kind, sender, ref, recipient, amount }: Transfer): string {
  return keccak256(stringToBytes([direction, kind, sender, ref, recipient, amount].join().toLowerCase())).slice(2, 22)
}

export const isTransferId = (text: string) => parseId(text) !== undefined
export const isHash = (text: string): text is Hash => /^0x[0-9a-f]{64}$/i.test(text)

/** The page for whatever was typed into the search box. Spaces at the ends may be part of a reference, and of nothing else. */
export function linkFor(typed: string): string {
  const text = typed.trim()
  const [page] = /#\/(transfers?|tx|paid|batch)\/\S+$/.exec(text) ?? []
  if (page) return page.replace('#/paid/', '#/tx/')
  // A link to the API or to a block explorer ends with an ID or a hash.
  const name = text.replace(/^https?:\/\/\S*\/(v1\/transfers|v1\/transactions|tx)\/([\w/-]+?)\/?([?#]\S*)?$/, '$2').toLowerCase()
  if (isTransferId(name)) return `#/transfer/${name}`
  if (isHash(name)) return txLink(name)
  return searchLink(text === '' || isAddress(text, { strict: false }) ? text : typed)
}

/** Sets some of a link's parameters. One without a value is removed. */
export function withQuery(link: string, changes: Record<string, string | string[] | undefined>): string {
  const [path = '', search] = link.split('?')
  const query = new URLSearchParams(search)
  for (const [name, values] of Object.entries(changes)) {
    query.delete(name)
    for (const value of [values].flat()) if (value) query.append(name, value)
  }
  return [path, String(query)].filter(Boolean).join('?')
}

export type Place = { page: string; subject: string; query: URLSearchParams }

export function readLocation(): Place {
  const [, page = '', subject = '', search] = /^#\/([^/?]*)\/?([^?]*)(.*)$/.exec(location.hash) ?? []
  const query = new URLSearchParams(search)
  try {
    return { page: page || 'send', subject: decodeURIComponent(subject), query }
  } catch {
    return { page, subject, query }
  }
}
