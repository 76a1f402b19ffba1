// Routes are in the URL fragment, so the server does not need to know them.
import type { Direction, Transfer } from '@trestle/sdk'
import { type Hash, isAddress } from 'viem'
import type { Attempt } from './drafts.ts'

export const formLink = (direction: Direction) => (direction === 'deposits' ? '#/send' : '#/redeem')
export const resumeLink = ({ id, order }: Attempt) => `${formLink(order.direction)}/${id}`
export const txLink = (hash: string) => `#/tx/${hash}`
export const searchLink = (text: string) => `#/transfers/${encodeURIComponent(text)}`

/** Links to a transfer by its transaction while a reorg can reassign its ID, or if a takeover has. */
export function transferLink({ id, stage, source, version1 }: Transfer): string {
  return id && !version1 && stage !== 'confirming' ? `#/transfer/${id}` : txLink(source.hash)
}

export const isTransferId = (text: string) => /^(deposits|payouts)\/[0-2]\/[1-9]\d{0,14}$/.test(text)
export const isHash = (text: string): text is Hash => /^0x[0-9a-f]{64}$/i.test(text)

/** The page for whatever was typed into the search box. Spaces at the ends may be part of a reference, and of nothing else. */
export function linkFor(typed: string): string {
  const text = typed.trim()
  if (isTransferId(text)) return `#/transfer/${text}`
  if (isHash(text)) return txLink(text.toLowerCase())
  return searchLink(text === '' || isAddress(text, { strict: false }) ? text : typed)
}

export function readLocation(): { page: string; subject: string } {
  const [, page = '', subject = ''] = /^#\/([^/]*)\/?(.*)$/.exec(location.hash) ?? []
  try {
    return { page: page || 'send', subject: decodeURIComponent(subject) }
  } catch {
    return { page, subject }
  }
}
