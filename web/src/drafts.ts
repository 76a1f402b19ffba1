// An order is stored from before the wallet is prompted until it is in a block. After a reload or a crash the form reuses its
// reference (the idempotency key), so a retry finds the earlier payment.
import type { Direction, Order } from '@trestle/sdk'

/** A browser that forbids storage cannot send, but can still show every page. */
export function recall(storage: 'localStorage' | 'sessionStorage', key: string) {
  try {
    return JSON.parse(window[storage].getItem(key) ?? 'null') ?? undefined
  } catch {
    return undefined
  }
}

export const loadDraft = (direction: Direction): Order | undefined => recall('localStorage', `trestle.draft.${direction}`)
export const saveDraft = (order: Order) => localStorage.setItem(`trestle.draft.${order.direction}`, JSON.stringify(order))
export const dropDraft = (direction: Direction) => localStorage.removeItem(`trestle.draft.${direction}`)

/** The orders that this tab has sent, kept so that it can offer to resend one that a reorg drops. */
export const loadSent = (tx: string): Order | undefined => recall('sessionStorage', `trestle.sent.${tx}`)
export const saveSent = (tx: string, order: Order) => sessionStorage.setItem(`trestle.sent.${tx}`, JSON.stringify(order))

/** Returns sixty random bits, in characters that are hard to confuse. */
export function newReference(): string {
  const letters = Array.from(crypto.getRandomValues(new Uint8Array(12)), (byte) => '0123456789ABCDEFGHJKMNPQRSTVWXYZ'[byte % 32])
  return letters.join('').replace(/(.{4})(?=.)/g, '$1-')
}
