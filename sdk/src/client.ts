import { type Address, type Chain, type Client, createClient, defineChain, type GetBlockReturnType, type Transport } from 'viem'
import { type Api, createApi } from './api.ts'
import type { Seen, Side } from './model/blocks.ts'
import type { Deployment, Direction, End } from './model/deployment.ts'
import { RefusedError } from './model/errors.ts'
import { apiUrlsOf, checkNetwork, ledgerOf, type Network, networkOfOne, type RouteIn, routeIn } from './model/network.ts'
import type { Rewound } from './model/payment.ts'
import type { Allowance } from './plumbing/allowance.ts'
import type { Company } from './plumbing/company.ts'
import { withDeadlines } from './plumbing/deadline.ts'
import { Overlap } from './plumbing/overlap.ts'
import { quorum } from './plumbing/quorum.ts'
import type { Semaphore } from './plumbing/semaphore.ts'
import { shared } from './plumbing/shared.ts'
import { replacingDeadSockets } from './plumbing/socket.ts'
import { repeatingTornReads } from './plumbing/torn.ts'
import { SharedApi } from './reading/shared-api.ts'

type Nodes = Transport | readonly Transport[]

export type Config = {
  /** It decides where money goes, so keep your own copy. Whoever you fetch it from, you trust with your payments. */
  network?: Network
  /** A network of one route, in place of that. */
  deployment?: Deployment
  /** The route that the client sends on. The default is the first, but a number of the window needs it named. {@link onRoute} gives the client of another. */
  route?: string
  /** The API's replicas, for quotes and for following transfers. Balances need none, nor does sending with both transports. */
  api?: string | readonly string[]
  /**
   * By each ledger's name: three nodes, of which one may lie, lag or be down. Or one that you trust, or a browser wallet. Sending
   * needs the source's, and asks the API about the destination unless it has that too.
   */
  nodes?: Record<string, Nodes>
  /** The nodes of the home ledger and of `route`'s destination, whatever their names. */
  ashgrove?: Nodes
  brindle?: Nodes
  /** Your word that each lone transport leads to one node, and not to a load balancer. Only then is it believed about old blocks. */
  oneNode?: boolean
  /** The highest gas price that a local account pays. The default is 500. */
  maxFeeGwei?: number
  /** The milliseconds between polls of a node or the API. The default is 500. */
  pollingInterval?: number
  /** The seconds after which a node's newest block is too old to give a balance, or to refuse an order. The default is 60. */
  maxHeadAge?: number
}

/** What the calls that one account pays for share, while there are any. */
export type Payer = {
  calls: number
  /** There has been more than one at a time. */
  isShared: boolean
  turns: Semaphore
  /** The nonces that those calls are using. */
  nonces: Set<number>
  /** By the route's custodian. */
  allowances: Map<Address, Allowance>
}

/** One reply about a ledger's newest block, and the calls that got it. */
export type Newest = { block: GetBlockReturnType; company: Company }

export type Ledger = End & {
  side: Side
  name: string
  route: RouteIn
  node: Client<Transport, Chain, undefined>
  /** It may lead to several nodes that nobody compares, so only what the state at a block's hash shows is believed. */
  mayBeBalanced: boolean
  maxFee: bigint
  payers: Map<Address, Payer>
  newest: Overlap<Newest>
  /** What each repair of this ledger has rewound, and the reads of that which are open. */
  rewound: Map<string, Rewound>
  rewinding: Overlap<Rewound>
  /** Asks a signer for something. In a call with a signal it fails once that aborts, as `node`'s requests do. */
  unlessAborted<T>(ask: () => Promise<T>): Promise<T>
}

/** The first argument of every action. It holds no key, and no state that has to survive a restart. */
export type Trestle = {
  deployment: RouteIn
  /** The clients of all the network's routes, by name. */
  routes: ReadonlyMap<string, Trestle>
  /** It is false for the first route, if the caller has not given its name. */
  isRouteNamed: boolean
  /** The last number of its window that `nextInWindow` has given for each account, and when. */
  givenNumbers: Map<string, { number: number; at: number }>
  api: Api
  sharedApi: SharedApi
  ledgers: Record<Direction, Ledger | undefined>
  seen: Seen
  pollingInterval: number
  maxHeadAge: number
}

export function createTrestle(config: Config): Trestle {
  const { deployment, api = [], oneNode = false, maxFeeGwei = 500, pollingInterval = 500, maxHeadAge = 60 } = config
  const network = config.network ?? (deployment && networkOfOne(deployment))
  if (!network || (config.network && deployment)) {
    throw new RefusedError('Give the client either a `network` or a `deployment`.', { code: 'invalid_config' })
  }
  checkNetwork(network)
  const own = routeIn(network, config.route).name
  const nodes = nodesOf(config, network, own)
  const settings = { maxFee: BigInt(Math.round(maxFeeGwei * 1e9)), oneNode }
  // An account has one sequence of nonces on the home ledger, whatever route it pays on.
  const [routes, homePayers] = [new Map<string, Trestle>(), new Map<Address, Payer>()]
  for (const { name } of network.routes) {
    const [route, seen, home, far] = [routeIn(network, name), { minBlock: '' }, nodes.get(network.home), nodes.get(name)]
    const replicas = createApi(apiUrlsOf(route, api), seen, route)
    const ledgers = {
      deposits: home && openLedger(route, 'ashgrove', [home].flat(), { ...settings, payers: homePayers }),
      payouts: far && openLedger(route, 'brindle', [far].flat(), { ...settings, payers: new Map() }),
    }
    const sharedApi = new SharedApi(replicas)
    routes.set(name, {
      deployment: route,
      routes,
      isRouteNamed: true,
      givenNumbers: new Map(),
      seen,
      api: replicas,
      sharedApi,
      ledgers,
      pollingInterval,
      maxHeadAge,
    })
  }
  return onRoute(routes.get(own) as Trestle, config.route)
}

function nodesOf(
  { nodes = {}, ashgrove, brindle }: Config,
  { home, routes }: Network,
  own: string,
): Map<string, Nodes | undefined> {
  const [known, given] = [[home, ...routes.map(({ name }) => name)], new Map<string, Nodes | undefined>(Object.entries(nodes))]
  const unknown = [...given.keys()].find((name) => !known.includes(name))
  if (unknown !== undefined) {
    throw new RefusedError(`There is no ledger "${unknown}". The ledgers are ${known.join(', ')}.`, { code: 'invalid_config' })
  }
  return given.set(home, ashgrove ?? given.get(home)).set(own, brindle ?? given.get(own))
}

/** Returns the client of a route of the same network. No name means the first. */
export function onRoute({ deployment, routes }: Trestle, name?: string): Trestle {
  return { ...(routes.get(routeIn(deployment.network, name).name) as Trestle), isRouteNamed: Boolean(name) }
}

type Settings = Pick<Ledger, 'maxFee' | 'payers'> & { oneNode: boolean }

function openLedger(route: RouteIn, side: Side, given: Transport[], { maxFee, payers, oneNode }: Settings): Ledger {
  const end = route[side]
  const name = end.name ?? side
  const nativeCurrency = { name: 'Coin', symbol: 'COIN', decimals: 18 }
  const chain = defineChain({ id: end.chain_id, name, nativeCurrency, rpcUrls: { default: { http: [] } } })
  const [first, ...others] = given.map((each) => repeatingTornReads(withDeadlines(replacingDeadSockets(each)), end.chain_id))
  if (!first) throw new RefusedError(`The list of transports for ${ledgerOf(route, side)} is empty.`, { code: 'invalid_config' })
  const transport = shared(others.length > 0 ? quorum([first, ...others]) : first)
  return {
    ...end,
    side,
    name,
    route,
    mayBeBalanced: others.length === 0 && !oneNode,
    maxFee,
    payers,
    newest: new Overlap(),
    rewound: new Map(),
    rewinding: new Overlap(),
    unlessAborted: (ask) => ask(),
    node: createClient({ chain, transport, ccipRead: false, cacheTime: 0 }),
  }
}

/** The ledger on which a direction's transfers start. */
export function sourceOf(trestle: Trestle, direction: Direction): Ledger {
  const ledger = trestle.ledgers[direction]
  if (ledger) return ledger
  throw new RefusedError(
    `Sending ${direction} needs a transport for ${ledgerOf(trestle.deployment, direction === 'deposits' ? 'ashgrove' : 'brindle')}.`,
    {
      code: 'invalid_config',
    },
  )
}

/** The ledger on which a direction's transfers end, if the client has a transport for it. */
export function destinationOf(trestle: Trestle, direction: Direction): Ledger | undefined {
  return trestle.ledgers[direction === 'deposits' ? 'payouts' : 'deposits']
}
