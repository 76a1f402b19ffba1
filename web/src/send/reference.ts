// The references that the form makes. Each names its direction, and its route if that is not the first, so it pays nowhere else.
import { type Direction, type RouteIn, textOn } from '@trestle/sdk'

const marks = { deposits: 'S', payouts: 'R' } as const
const generated = /^([a-z][a-z0-9-]*:)?(?:([SR])[- ]?)?(\w{4})[- ]?(\w{4})[- ]?(\w{4})$/i

/** Returns sixty random bits, in characters that are hard to confuse. */
export function newId(): string {
  const letters = Array.from(crypto.getRandomValues(new Uint8Array(12)), (byte) => '0123456789ABCDEFGHJKMNPQRSTVWXYZ'[byte % 32])
  return letters.join('').replace(/(.{4})(?=.)/g, '$1-')
}

/** Returns the reference that has some ID, for one direction of a route. */
export function referenceOn({ name, network }: Pick<RouteIn, 'name' | 'network'>, direction: Direction, id: string): string {
  const text = `${marks[direction]}-${id}`
  return name === network.routes[0]?.name ? text : textOn(name, text)
}

/** Returns a text as the form would have written it, if it has that form in any case. */
export function asGenerated(text: string): string | undefined {
  const [, route = '', ...groups] = generated.exec(text.trim()) ?? []
  return groups.length > 0 ? route.toLowerCase() + groups.filter(Boolean).join('-').toUpperCase() : undefined
}

/** Whether the form has made a reference for the other direction. */
export function isOfOtherDirection(reference: string, direction: Direction): boolean {
  const mark = asGenerated(reference) === reference ? generated.exec(reference)?.[2] : undefined
  return mark !== undefined && mark !== marks[direction]
}

/** Returns what all the references of one form have in common, whatever ledgers it has shown. Any other text is its own ID. */
export const idOf = (reference: string): string => (asGenerated(reference) === reference ? reference.slice(-14) : reference)
