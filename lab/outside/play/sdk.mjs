// Questions and payments through the SDK, with one replica and one validator of each ledger.
import { balance, burn, createTrestle, deposit, getTransfers, quote, send } from '@trestle/sdk'
import { http as transport } from 'viem'
import { pick, timed } from './ask.mjs'
import { byLedger, DIRECTION, plain } from './wire.mjs'

const briefly = () => AbortSignal.timeout(30_000)

export class Sdk {
  constructor(network, record, api) {
    const nodes = byLedger((ledger) => pick(network.validators(ledger)))
    this.client = createTrestle({ deployment: network.listed, api: api.url, oneNode: true, ...byLedger((ledger) => transport(nodes[ledger].rpc)) })
    Object.assign(this, { record, ofReplica: { by: api.name, via: 'SDK' }, ofNodes: { by: 'SDK', nodes: Object.values(nodes).map(({ name }) => name) } })
  }

  /** A `minBlock` is only written down, here and below: the SDK must remember its own payments. */
  async askStatus({ hash, minBlock }) {
    const none = (error) => (error.status === 404 ? { unknown: true, asOf: error.asOf } : Promise.reject(error))
    const { result, ...rest } = await timed(() => getTransfers(this.client, { tx: hash, signal: briefly() }).catch(none))
    const { transfers, unknown, asOf, behind } = result ?? {}
    this.record.statuses.push({ ...this.ofReplica, ...rest, tx: hash, minBlock, unknown, transfers: plain(transfers), asOf: asOf && { behind, ...asOf } })
  }

  async askBalance(ledger, account, minBlock) {
    const { result, ...rest } = await timed(() => balance(this.client, { direction: DIRECTION[ledger], address: account, signal: briefly() }))
    const json = result && { [ledger]: { tokens: result.amount } }
    this.record.balances.push({ ...this.ofNodes, ...rest, ledgers: [ledger], account, minBlock, json, asOf: result?.asOf })
  }

  async askQuote(ledger) {
    const { result, ...rest } = await timed(() => quote(this.client, { direction: DIRECTION[ledger], amount: '5', signal: briefly() }))
    this.record.quotes.push({ ...this.ofReplica, ...rest, ledger, json: result, asOf: result?.as_of })
  }

  /** Gives the transaction and its `minBlock`, or nothing if the outcome is not known. */
  async send(account, ledger, terms) {
    const order = (ledger === 'ashgrove' ? deposit : burn)(terms)
    const { result } = await timed(() => send(this.client, { account, order, signal: briefly() }))
    return result && { hash: result.tx.toLowerCase(), minBlock: result.minBlock }
  }
}
