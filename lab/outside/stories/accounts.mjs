// Three accounts pay through one gateway under the same idempotency keys, and sponsor customers' orders for a fee in dollars. One runs into
// its daily limit, and each asks for the others' payments. The database is three machines under Patroni. Replicas are killed and frozen, and
// the ledgers reorganise. The owner then revokes a key, and at once the primary and a replica are lost for good. Nobody steps in.
import { readFileSync } from 'node:fs'
import { join } from 'node:path'
import { authorize, gatewayOrder } from '@trestle/sdk'
import { eventually, http, pick } from '../play/ask.mjs'
import { dollars } from '../play/company.mjs'
import { seconds } from '../play/faults.mjs'
import { HOME, unitsOf } from '../play/market.mjs'
import { Caller, fund, insist, sdkOrder } from '../play/shoppers.mjs'
import { DIRECTION, UNIT } from '../play/wire.mjs'

const FEES = '[fees]\ndeposits = { fixed = "2" }\npayouts = { fixed = "0.50", share_bps = 25 }\n'
const LIMITS = { acme: {}, birch: { daily_amount: 1500 * UNIT, max_amount: 35 * UNIT } }
const CUSTOMERS = 6
let owner, callers, spare, treasury

async function issueKey(market, account, name) {
  const { json } = await owner.ask('issue', `accounts/${account}/keys`, { key: `issue-${account}-${name}`, body: { name, scopes: ['pay', 'sponsor', 'read'] } })
  return Object.assign(new Caller(market, account, json.secret), { keyId: json.id })
}

/** One customer in ten offers a unit less than the quote. */
async function sponsor(market, caller, from, to) {
  const account = pick(market.wallets.slice(0, CUSTOMERS))
  const order = market.order(account.address, from, to, { by: 'customer', isCheap: Math.random() < 0.1 })
  const { json } = await callers[0].ask('quote', `quote?direction=${DIRECTION[from]}&amount=${dollars(order.amount)}`)
  Object.assign(order, { quoted: unitsOf(json.fee), fee: unitsOf(json.fee) - order.isCheap, feeTo: json.fee_to })
  const signed = await insist(market.record, authorize, market.sdk.brindle, {
    account,
    order: sdkOrder(order, { fee: dollars(order.fee), feeTo: order.feeTo }),
  })
  await caller.create(order, { order: gatewayOrder(signed) })
}

async function peek({ record }, caller) {
  const { id } = pick(record.orders.filter(({ id, account }) => id && account !== caller.account)) ?? {}
  if (id) record.peeks.push({ account: caller.account, id, status: (await caller.ask('peek', `payments/${id}`)).status })
}

function deal(market) {
  const [caller, [from, to], draw] = [pick(callers), pick([0, 1]) ? [HOME, 'brindle'] : ['brindle', HOME], Math.random()]
  if (draw < 0.1) return peek(market, caller)
  return draw < 0.3 ? sponsor(market, caller, from, to) : caller.pay(treasury, HOME, 'brindle')
}

async function losePrimary({ network, record }, say) {
  const apiOf = ({ dir }) => readFileSync(join(dir, 'config.toml'), 'utf8').match(/^api = '(.*)'/m)[1]
  const leads = (machine) => http(`http://${apiOf(machine)}/primary`).then(() => machine)
  const lost = [await eventually('a primary', () => Promise.any(network.matching(/^gateway-db/).map(leads))), network.named('gateway-1')]
  const revoked = await owner.ask('revoke', `accounts/acme/keys/${spare.keyId}/revoke`, { body: '' })
  record.revocation = { status: revoked.status, at: revoked.at, tries: [] }
  record.faults.push({ verb: 'destroy', targets: lost.map(({ name }) => name), began: Date.now() })
  await Promise.all(lost.map((member) => network.kill(member)))
  say(`destroy ${record.faults.at(-1).targets.join(', ')}`)
}

/** Each replica is asked with the revoked key, all through the failover. */
async function tryRevokedKey({ gateway, record }) {
  for (const end = Date.now() + 50_000; Date.now() < end; await seconds(0.3)) {
    const { asked, status } = await gateway.ask('revoked', 'account', { token: spare.token })
    record.revocation.tries.push({ asked, status })
  }
}

async function plot(market) {
  const { faults } = market
  await seconds(6).then(() => Promise.all([faults.strike('kill', 'gateway-1', 4), faults.reorg('brindle', { depth: 2, drop_share: 0.5 })]))
  await seconds(4).then(() => Promise.all([faults.strike('freeze', 'gateway-2', 7), faults.reorg(HOME, { depth: 5, drop_share: 0.5 })]))
  await seconds(4).then(() => faults.strike('kill', 'gateway-2 gateway-3', 3))
  await seconds(6).then(() => losePrimary(market, faults.say))
  await tryRevokedKey(market)
}

export default {
  isMarket: true,
  ashgroveSeconds: 1,
  scenario: 'duration = "1m"\n\n[gateway]\nreplicas = 3\naccounts = 1\ndatabase = "patroni"\n',

  async before(market) {
    const { network, record, gateway, wallets } = market
    await Promise.all(gateway.replicas.map((replica) => network.reconfigure(replica, (toml) => `${toml}\n${FEES}`).then(() => network.ready(replica))))
    treasury = market.watch(network.account('treasury').address)
    Object.assign(record, { treasury, limits: LIMITS, peeks: [] })
    owner = new Caller(market, 'main', `${network.api_key}_owner`)
    for (const [name, limits] of Object.entries(LIMITS)) {
      const body = { name, limits: Object.fromEntries(Object.entries(limits).map(([limit, amount]) => [limit, dollars(amount)])) }
      await owner.ask('open', 'accounts', { key: `open-${name}`, body })
    }
    callers = [new Caller(market, 'main'), await issueKey(market, 'acme', 'backend'), await issueKey(market, 'birch', 'backend')].map((each) => each.listen())
    spare = await issueKey(market, 'acme', 'spare')
    await market.mintDollars([treasury])
    const customers = wallets.slice(0, CUSTOMERS).map(({ address }) => address)
    await fund(market, wallets.at(-1), 'brindle', customers)
    record.spareWorked = (await spare.ask('account', 'account')).status === 200
  },

  during: (market) => market.trade(20, () => deal(market), plot(market)),
  after: () => Promise.all(callers.map((caller) => caller.settle())),
}
