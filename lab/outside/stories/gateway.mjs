// A company pays through two replicas of a gateway in every way that there is, and repeats, contradicts and cancels its requests. The
// replicas, their PostgreSQL, their nodes and the company's own hooks fail, and reorgs drop the gateway's batches. A rush of instant
// payments empties the float. At last the database's primary is destroyed, and its standby promoted.
import { eventually, view } from '../play/ask.mjs'
import { Company } from '../play/company.mjs'
import { searchLogs } from '../play/drills.mjs'
import { seconds } from '../play/faults.mjs'
import { API_KEYS, tryRefusals } from '../play/refusals.mjs'
import { startStandby } from '../play/standby.mjs'
import { DEALS, topUp, trade } from '../play/trade.mjs'
import { LEDGERS, UNIT } from '../play/wire.mjs'

const FLOAT = 20_000
let company, standby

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
  const rush = async () => {
    for (let i = 0; i < 30; i++) await company.gateway.create(company.payment('ashgrove', 'instant', i % 2 ? 5 : 2000, users.recipients[i]))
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
    at(25, () => refuseAll('events', 10)),
    at(35, rush),
    at(70, () => faults.strike('wipe', 'signer-1 signer-2', 5)),
    at(80, () => refuseAll('screening', 8)),
    at(90, () => Object.assign(users, { largeShare: 0 })),
  ])
}

export default {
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
    await Promise.all([stage.users.sendEveryKind(), tryRefusals(stage, company, FLOAT)])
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
