// An order is kept from before the wallet is asked until it is in a block. So a reload or a crash brings back its
// reference, and trying again cannot pay twice.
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

/** What this tab has sent, so that it can offer to send again what a reorg drops. */
export const loadSent = (tx: string): Order | undefined => recall('sessionStorage', `trestle.sent.${tx}`)
export const saveSent = (tx: string, order: Order) => sessionStorage.setItem(`trestle.sent.${tx}`, JSON.stringify(order))

/** Sixty random bits, in letters that survive being read over the phone. */
export function newReference(): string {
  const letters = Array.from(crypto.getRandomValues(new Uint8Array(12)), (byte) => '0123456789ABCDEFGHJKMNPQRSTVWXYZ'[byte % 32])
  return letters.join('').replace(/(.{4})(?=.)/g, '$1-')
}
