// No ledger can compare routes, so a reference says which one it is for, and every other refuses it. The rule is that of the Go
// package `transfer`, and both are tested against transfer/testdata/routes.json.
import { hexToString } from 'viem'
import type { Network, RouteIn } from './network.ts'
import { defaultSeries, isInWindow, numberedRef } from './numbered.ts'
import { type Reference, spell } from './reference.ts'

type Names = { routes: readonly Pick<Network['routes'][number], 'name'>[] }

/** Returns a text that belongs to a route, whichever route is the first. */
export const textOn = (route: string, text: string): string => `${route}:${text}`

/** Whether a text begins with the name of any route. */
export const isTied = ({ routes }: Names, text: string): boolean => routes.some(({ name }) => text.startsWith(textOn(name, '')))

/** Returns the route to which a reference belongs, or nothing for a number that every route has. */
function routeOf({ routes }: Names, reference: Reference): string | undefined {
  const named = (isOwner: (name: string) => boolean) => (routes.find(({ name }) => isOwner(name)) ?? routes[0])?.name
  if (typeof reference === 'string') return named((name) => reference.startsWith(textOn(name, '')))
  const ref = numberedRef(reference)
  const series = hexToString(`0x${ref.slice(18, -12)}`).replace(/\0+$/, '')
  return isInWindow(ref) || series === defaultSeries ? undefined : named((name) => series.split('.')[0] === name)
}

/**
 * Says why a reference may not pay on a route, or returns nothing. No route means that the caller has named none, and uses the first.
 *
 * SECURITY: the caller may be retrying a payment that another route has made, so this proposes no other reference.
 */
export function routeProblem(network: Names, route: string | undefined, reference: Reference): string | undefined {
  const [owner, names] = [routeOf(network, reference), network.routes.map(({ name }) => name)]
  if (owner === (route ?? names[0]) || (!owner && (route || names.length === 1))) return undefined
  if (!owner) {
    return `Every route has its own ${spell(reference)}, so name the route, and the same one in a retry. The routes are ${names.join(', ')}.`
  }
  const start = typeof reference === 'string' ? textOn(route ?? '', '') : `${route}.`
  const cause = owner === names[0] ? ` does not begin with "${start}", so it` : ''
  return `The reference ${spell(reference)}${cause} belongs to the route ${owner}, which may have paid it. Look it up there.`
}

/**
 * Returns a text without the route's name before it, or with it on a further route.
 *
 * SECURITY: release 0.4.0 paid plain texts on further routes, and their senders now put the route's name before them.
 */
export function routeTwinsOf({ name, network }: RouteIn, text: string): string[] {
  if (text.startsWith(textOn(name, ''))) return [text.slice(name.length + 1)]
  return name === network.routes[0]?.name ? [] : [textOn(name, text)]
}
