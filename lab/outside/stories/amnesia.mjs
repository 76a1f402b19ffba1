// A gateway on SQLite loses its database twice under traffic, with batches waiting in both mempools: once to a backup, and once for
// good. Each time it is first started as it is. The company then follows docs/runbooks/gateway-recovery.md, and sends everything again.
import { Company } from '../play/company.mjs'
import { seconds } from '../play/faults.mjs'
import { recoverGateway } from '../play/gateway-recovery.mjs'
import { LASTING_DEALS, topUp, trade } from '../play/trade.mjs'
import { LEDGERS } from '../play/wire.mjs'

let company

async function lose(stage, verb) {
  const [{ record, faults }, { gateway }] = [stage, company]
  let acknowledged
  const strike = () =>
    faults.strike(verb, 'gateway-1', async () => {
      await seconds(2) // Answers that were on their way are of the old database.
      record.losses.push({ at: Date.now() })
      acknowledged = record.orders.filter(({ amount, isCancelled }) => gateway.ids.has(amount) && !isCancelled)
      for (const { amount } of acknowledged) gateway.statuses.delete(amount)
      await recoverGateway(stage, company)
    })
  await Promise.all([...LEDGERS.map((ledger) => faults.halt(ledger, 4)), seconds(3).then(strike)])
  for (let first = 0; first < acknowledged.length; first += 500) await gateway.createMany(acknowledged.slice(first, first + 500))
}

async function plot(stage) {
  const { network, faults, users } = stage
  const reorgs = () => Promise.all([faults.reorg('ashgrove', { depth: 6, drop_share: 0.3 }), faults.reorg('brindle', { depth: 2, drop_share: 0.4 })])
  await seconds(15)
  await faults.copy(network.named('gateway-1'))
  await Promise.all([seconds(8).then(reorgs), ...LEDGERS.map((ledger) => faults.strikeLeader('kill', ledger, 7)), seconds(16)])
  await Promise.all([lose(stage, 'restore'), seconds(18).then(reorgs)])
  // Those found the gateway in its recovery, with nothing to drop.
  const dropBurns = () => faults.reorg('brindle', { depth: 2, drop_share: 0.8 })
  await Promise.all([seconds(10).then(reorgs), seconds(6).then(dropBurns), seconds(14).then(dropBurns), seconds(18).then(dropBurns), seconds(22)])
  users.largeShare = 0
  await lose(stage, 'wipe')
  await seconds(10)
}

export default {
  rate: 5,
  scenario: 'duration = "1m"\n\n[gateway]\nfloat = 20_000\ndatabase = "sqlite"\n',

  async before(stage) {
    company = await Company.open(stage, { customers: 60 })
  },

  funding: () => company.fundCustomers(() => 999),

  async during(stage) {
    company.listen()
    await stage.users.sendEveryKind()
    await trade(company, LASTING_DEALS, 6, () => plot(stage))
  },

  ending: () => topUp(company).then(() => company.gateway.settle(120)),
  after: () => company.close(),
}
