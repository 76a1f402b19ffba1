// The routes that share a home ledger. The rules are those of Network in the Go package `protocol`.
import type { Side } from './blocks.ts'
import { checkDeployment, type Deployment } from './deployment.ts'
import { RefusedError } from './errors.ts'

/** One bridge from the home ledger, with the name of its destination. */
export type Route = Deployment & { name: string }

/** The network file, with each route's deployment file in place of its path. The API's `/v1/routes` has this form too. */
export type Network = { home: string; routes: readonly Route[] }

/** The route in use, and the network that it is part of. */
export type RouteIn = Route & { network: Network }

const ledgerName = /^[a-z][a-z0-9-]{0,31}$/

/** A deployment by itself is a network of one route. */
export const networkOfOne = (deployment: Deployment): Network => ({
  home: 'ashgrove',
  routes: [{ ...deployment, name: 'brindle' }],
})

export function checkNetwork(network: Network): void {
  const { home, routes }: Network = Object(network)
  const refuse = (problem: string): never => {
    throw new RefusedError(problem, { code: 'invalid_config' })
  }
  if (!Array.isArray(routes) || routes.length === 0) refuse('The network has no `routes`.')
  const names = [home, ...routes.map(({ name }) => name)]
  for (const [i, name] of names.entries()) {
    if (typeof name !== 'string' || !ledgerName.test(name)) {
      refuse(`${JSON.stringify(name)} is not a ledger's name. Use up to 32 small letters, digits and hyphens.`)
    }
    if (names.indexOf(name) < i) refuse(`The network has two ledgers named ${name}.`)
  }
  routes.forEach(checkDeployment)
  const chains = new Set(routes.map(({ brindle }) => brindle.chain_id))
  if (chains.size < routes.length) refuse('Two routes of the network lead to one chain.')
  if (new Set(routes.map(({ ashgrove }) => ashgrove.chain_id)).size > 1) refuse("The network's routes begin on different chains.")
}

/** Finds a route by its name. No name means the first. A ledger without a label gets its name in the network. */
export function routeIn(network: Network, name?: string): RouteIn {
  const route = network.routes.find((each) => !name || each.name === String(name).toLowerCase())
  if (!route) {
    const known = network.routes.map((each) => each.name).join(', ')
    throw new RefusedError(`There is no route ${JSON.stringify(String(name).slice(0, 40))}. The routes are ${known}.`)
  }
  const title = (ledger: string): string => ({ ashgrove: 'Ashgrove', brindle: 'Brindle' })[ledger] ?? ledger
  return {
    name: route.name,
    ashgrove: { ...route.ashgrove, name: route.ashgrove.name ?? title(network.home) },
    brindle: { ...route.brindle, name: route.brindle.name ?? title(route.name) },
    network,
  }
}

/** Returns where some replicas of the API serve a route. A lone route is wherever its URLs say. */
export function apiUrlsOf({ name, network }: RouteIn, urls: string | readonly string[]): string[] {
  const under = (url: string): string => `${url.replace(/(\/routes\/[^/]+)?\/?$/, '')}/routes/${name}`
  const given = [urls].flat().filter(Boolean)
  return network.routes.length > 1 ? given.map(under) : given
}

/** The name of one of a route's ledgers in its network. */
export const ledgerOf = ({ name, network }: RouteIn, side: Side): string => (side === 'ashgrove' ? network.home : name)
