import { type Address, type Chain, type Client, createClient, defineChain, type Transport } from 'viem'
import { type Api, createApi } from './api.ts'
import type { Seen, Side } from './model/blocks.ts'
import { checkDeployment, type Deployment, type Direction, type End } from './model/deployment.ts'
import { RefusedError } from './model/errors.ts'
import type { Rewound, SeriesInBlock } from './model/payment.ts'
import type { Allowance } from './plumbing/allowance.ts'
import { withDeadlines } from './plumbing/deadline.ts'
import { Overlap } from './plumbing/overlap.ts'
import { quorum } from './plumbing/quorum.ts'
import type { Semaphore } from './plumbing/semaphore.ts'
import { shared } from './plumbing/shared.ts'
import { replacingDeadSockets } from './plumbing/socket.ts'
import { repeatingTornReads } from './plumbing/torn.ts'
import { SharedApi } from './reading/shared-api.ts'

export type Config = {
  /** The deployment decides where money goes, so keep your own copy and do not fetch it from an API. */
  deployment: Deployment
  /** The API's replicas, for quotes and for following transfers. Balances need none, nor does sending with both transports. */
  api?: string | readonly string[]
  /**
   * Three nodes, of which one may lie, lag or be down. Or one that you trust, or a browser wallet. Sending needs the source's, and
   * asks the API about the destination unless it has that too.
   */
  ashgrove?: Transport | readonly Transport[]
  brindle?: Transport | readonly Transport[]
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
  allowance: Allowance
}

export type Ledger = End & {
  side: Side
  name: string
  node: Client<Transport, Chain, undefined>
  /** It may lead to several nodes that nobody compares, so only what the state at a block's hash shows is believed. */
  mayBeBalanced: boolean
  maxFee: bigint
  payers: Map<Address, Payer>
  /** Without this, each of a block's hundreds of calls would decode the logs of them all. */
  searches: Overlap<SeriesInBlock>
  /** What each repair of this ledger has rewound, and the reads of that which are open. */
  rewound: Map<string, Rewound>
  rewinding: Overlap<Rewound>
  /** Asks a signer for something. In a call with a signal it fails once that aborts, as `node`'s requests do. */
  unlessAborted<T>(ask: () => Promise<T>): Promise<T>
}

/** The first argument of every action. It holds no key, and no state that has to survive a restart. */
export type Trestle = {
  deployment: Deployment
  api: Api
  sharedApi: SharedApi
  ledgers: Record<Direction, Ledger | undefined>
  seen: Seen
  pollingInterval: number
  maxHeadAge: number
}

export function createTrestle({
  deployment,
  api = [],
  ashgrove,
  brindle,
  oneNode = false,
  maxFeeGwei = 500,
  pollingInterval = 500,
  maxHeadAge = 60,
}: Config): Trestle {
  checkDeployment(deployment)
  const maxFee = BigInt(Math.round(maxFeeGwei * 1e9))
  const seen = { minBlock: '' }
  const replicas = createApi(api, seen)
  return {
    deployment,
    seen,
    api: replicas,
    sharedApi: new SharedApi(replicas),
    ledgers: {
      deposits: ashgrove && openLedger('ashgrove', deployment.ashgrove, [ashgrove].flat(), maxFee, oneNode),
      payouts: brindle && openLedger('brindle', deployment.brindle, [brindle].flat(), maxFee, oneNode),
    },
    pollingInterval,
    maxHeadAge,
  }
}

function openLedger(side: Side, end: End, given: Transport[], maxFee: bigint, oneNode: boolean): Ledger {
  const name = end.name ?? { ashgrove: 'Ashgrove', brindle: 'Brindle' }[side]
  const nativeCurrency = { name: 'Coin', symbol: 'COIN', decimals: 18 }
  const chain = defineChain({ id: end.chain_id, name, nativeCurrency, rpcUrls: { default: { http: [] } } })
  const [first, ...others] = given.map((each) => repeatingTornReads(withDeadlines(replacingDeadSockets(each)), end.chain_id))
  if (!first) throw new RefusedError(`The list of transports for ${side} is empty.`, { code: 'invalid_config' })
  const transport = shared(others.length > 0 ? quorum([first, ...others]) : first)
  return {
    ...end,
    side,
    name,
    mayBeBalanced: others.length === 0 && !oneNode,
    maxFee,
    payers: new Map(),
    searches: new Overlap(),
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
  throw new RefusedError(`Sending ${direction} needs a transport for ${direction === 'deposits' ? 'ashgrove' : 'brindle'}.`, {
    code: 'invalid_config',
  })
}

/** The ledger on which a direction's transfers end, if the client has a transport for it. */
export function destinationOf(trestle: Trestle, direction: Direction): Ledger | undefined {
  return trestle.ledgers[direction === 'deposits' ? 'payouts' : 'deposits']
}
