// A company pays through two replicas of a gateway in every way that there is, and repeats, contradicts and cancels its requests. The
// replicas, their PostgreSQL, their nodes and the company's own hooks fail, and reorgs drop the gateway's batches. A rush of instant
// payments empties the float. At last the database's primary is destroyed, and its standby promoted.
import { eventually, rpc, view } from '../play/ask.mjs'
import { Company } from '../play/company.mjs'
import { searchLogs } from '../play/drills.mjs'
import { seconds } from '../play/faults.mjs'
import { API_KEYS, tryRefusals } from '../play/refusals.mjs'
import { startStandby } from '../play/standby.mjs'
import { DEALS, topUp, trade } from '../play/trade.mjs'
import { stranger } from '../play/users.mjs'
import { LEDGERS, UNIT } from '../play/wire.mjs'

const FLOAT = 20_000
let company, standby

/** The gateway fails a payment to a refused recipient, so a refund or a debt needs one who is refused while it is on its way. */
async function refuseLate({ network, sender, users, faults }) {
  const { gateway } = company
  const send = async (orders) => {
    await gateway.createMany(orders)
    await eventually('payments to be on their way', () => orders.every(({ amount }) => gateway.statuses.get(amount) === 'sent'))
  }
  const signed = async (ledger, units, to) => (await company.signed(ledger, units, { to })).order
  const [refused, ...blocked] = [stranger(), stranger(), stranger()]
  await send([company.payment('ashgrove', 'treasury', 30_000, refused), await signed('ashgrove', 30_000, refused)])
  await network.asAdmin('refuse', refused)
  users.refused.brindle.push(refused)
  await faults.strike('kill', 'coordinator-1 coordinator-2', async () => {
    await send(await Promise.all(blocked.map((to) => signed('brindle', 5, to))))
    const hashes = await Promise.all(blocked.map((to) => sender.call('ashgrove', users.issuer, network.ledgers.ashgrove.token, 'blacklist', [to])))
    await eventually('the issuer', async () => rpc(await network.leader('ashgrove'), 'eth_getTransactionReceipt', hashes.at(-1)))
  })
  users.refused.ashgrove.unshift(...blocked)
}

/** The float is left with enough for the small payments, which come later. */
async function emptyFloat({ recipients }) {
  const { gateway } = company
  const instants = (units) => recipients.slice(0, 8).map((to) => company.payment('ashgrove', 'instant', units, to))
  const large = instants(0.15 * FLOAT)
  await gateway.createMany(large)
  await gateway.createMany(instants(5))
  for (let i = 0; i < 10; i++) await seconds(1).then(() => Promise.all(large.map((order) => gateway.lookUp(order))))
}

async function plot({ faults, users }) {
  const at = (second, fault) => seconds(second).then(fault)
  const refuseAll = async (hook, lasts, { refusing } = company.listeners, share = refusing[hook]) => {
    refusing[hook] = 1
    await seconds(lasts)
    refusing[hook] = share
  }
  const askToWait = async () => {
    company.listeners.retryAfter = 3
    await refuseAll('events', 4)
    company.listeners.retryAfter = undefined
  }
  const inTurn = async (gap, steps) => {
    for (const step of steps) await seconds(gap).then(step)
  }
  await Promise.all([
    company.gateway.create(company.payment('ashgrove', 'treasury', 30_000)),
    inTurn(9, [
      () => faults.strike('kill', 'gateway-1', 8),
      () => faults.strike('freeze', 'gateway-2', 12),
      () => faults.strike('kill', 'gateway-db', 3),
      () => faults.strike('freeze', 'gateway-1', 12),
      () => faults.strike('freeze', 'gateway-db', 7),
      () => faults.strike('kill', 'gateway-1 gateway-2', 3),
      () => standby.promote(),
      () => faults.strike('kill', 'gateway-2', 8),
    ]),
    inTurn(
      22,
      [6, 2, 6, 3, 6].map((depth, i) => () => faults.reorg('ashgrove', { depth, drop_share: 0.3, ...(i === 3 && { replace_with: 1 }) })),
    ),
    inTurn(
      14,
      Array(9).fill(() => faults.reorg('brindle', { depth: 2, drop_share: 0.4 })),
    ),
    ...LEDGERS.map((ledger) =>
      inTurn(30, [() => faults.strikeLeader('kill', ledger, 7), () => faults.strikeLeader('freeze', ledger, 8), () => faults.strikeLeader('wipe', ledger, 3)]),
    ),
    at(20, () => faults.strike('kill', 'coordinator-1', 12)),
    askToWait(),
    emptyFloat(users),
    at(25, () => refuseAll('events', 10)),
    at(70, () => faults.strike('wipe', 'signer-1 signer-2', 5)),
    at(80, () => refuseAll('screening', 8)),
    at(90, () => Object.assign(users, { largeShare: 0 })),
  ])
}

export default {
  keepsBooks: true,
  ashgroveSeconds: 2,
  rate: 5,
  scenario: `duration = "1m"\n\n[gateway]\nfloat = ${FLOAT}\n`,

  async before(stage) {
    standby = await startStandby(stage)
    for (const replica of stage.network.matching(/^gateway-\d/)) await stage.network.reconfigure(replica, standby.nameBoth)
    company = await Company.open(stage, { customers: 60, tables: API_KEYS })
  },

  funding: () => company.fundCustomers(() => 999),

  async during(stage) {
    company.listen()
    await Promise.all([stage.users.sendEveryKind(), tryRefusals(stage, company, FLOAT), refuseLate(stage)])
    await trade(company, DEALS, 12, () => plot(stage))
  },

  async ending({ network }) {
    const float = async () => view(await network.leader('brindle'), network.ledgers.brindle.token, 'balanceOf', [company.treasury.address])
    await eventually('the float to be refilled', async () => (await float()) >= FLOAT * UNIT)
    await topUp(company)
    await company.gateway.settle(120)
  },

  async after(stage) {
    await stage.users.collectDebt()
    await company.gateway.settle(90).finally(() => company.close())
    searchLogs(stage, [stage.network.api_key, stage.network.control_token])
  },
}
