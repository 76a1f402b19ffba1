import { type Address, type Chain, type Client, createClient, defineChain, type Hash, type Transport } from 'viem'
import { type Api, createApi } from './api.ts'
import { RefusedError } from './errors.ts'
import { repeatingTornReads } from './torn.ts'

/** `deposits` go from Ashgrove to Brindle, and `payouts` come back. */
export type Direction = 'deposits' | 'payouts'

/** The bridge's contracts on one ledger, as the deployment file and the API list them. */
export type End = { chain_id: number; bridge: Address; token: Address; deployed_at: number; name?: string }
export type Deployment = { ashgrove: End; brindle: End }

export type Config = {
  /** The deployment decides where money goes, so keep your own copy and do not fetch it from an API. */
  deployment: Deployment
  /** The API's replicas, for quotes, for following transfers, and for the time that a balance or a refusal needs. Sending needs none. */
  api?: string | readonly string[]
  /** Nodes that you trust, or a browser wallet. Sending needs the source's, and checks the destination if it has that too. */
  ashgrove?: Transport
  brindle?: Transport
  /** The highest gas price that a local account pays. The default is 500. */
  maxFeeGwei?: number
  /** The milliseconds between polls of a node or the API. The default is 500. */
  pollingInterval?: number
  /** The seconds after which a node's newest block is too old to give a balance, or to refuse an order. The default is 60. */
  maxHeadAge?: number
}

export type Ledger = End & {
  name: string
  node: Client<Transport, Chain, undefined>
  maxFee: bigint
  /** The hashes of the transactions that may still be pending, with their nonces. A node that hides its mempool still gives those. */
  signed: Map<Address, Map<Hash, number>>
  /** Runs tasks one at a time, so that two payments never choose the same nonce. */
  inTurn<T>(task: () => Promise<T>): Promise<T>
}

/** The first argument of every action. It holds no key, and no state that has to survive a restart. */
export type Trestle = {
  deployment: Deployment
  api: Api
  ledgers: Record<Direction, Ledger | undefined>
  pollingInterval: number
  maxHeadAge: number
}

export function createTrestle({
  deployment,
  api = [],
  ashgrove,
  brindle,
  maxFeeGwei = 500,
  pollingInterval = 500,
  maxHeadAge = 60,
}: Config): Trestle {
  const maxFee = BigInt(Math.round(maxFeeGwei * 1e9))
  return {
    deployment,
    api: createApi(api),
    ledgers: {
      deposits: ashgrove && openLedger('Ashgrove', deployment.ashgrove, ashgrove, maxFee),
      payouts: brindle && openLedger('Brindle', deployment.brindle, brindle, maxFee),
    },
    pollingInterval,
    maxHeadAge,
  }
}

function openLedger(defaultName: string, end: End, transport: Transport, maxFee: bigint): Ledger {
  const name = end.name ?? defaultName
  const nativeCurrency = { name: 'Coin', symbol: 'COIN', decimals: 18 }
  const chain = defineChain({ id: end.chain_id, name, nativeCurrency, rpcUrls: { default: { http: [] } } })
  let last: Promise<unknown> = Promise.resolve()
  return {
    ...end,
    name,
    maxFee,
    signed: new Map(),
    node: createClient({ chain, transport: repeatingTornReads(transport, end.chain_id), ccipRead: false, cacheTime: 0 }),
    inTurn(task) {
      const result = last.then(task, task)
      last = result
      return result
    },
  }
}

/** The ledger on which a direction's transfers start. */
export function sourceOf(trestle: Trestle, direction: Direction): Ledger {
  const ledger = trestle.ledgers[direction]
  if (ledger) return ledger
  throw new RefusedError(`Sending ${direction} needs a transport for ${direction === 'deposits' ? 'ashgrove' : 'brindle'}.`)
}
