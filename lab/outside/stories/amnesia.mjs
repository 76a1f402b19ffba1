// A gateway on SQLite loses its database twice under traffic, with batches waiting in both mempools: once to a backup, and once for
// good. Each time it is first started as it is. The company then follows docs/runbooks/gateway-recovery.md, and sends everything again.
import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { eventually } from '../play/ask.mjs'
import { Company } from '../play/company.mjs'
import { expectExit, note } from '../play/drills.mjs'
import { seconds } from '../play/faults.mjs'
import { LASTING_DEALS, topUp, trade } from '../play/trade.mjs'
import { LEDGERS } from '../play/wire.mjs'

let company

async function recover(stage) {
  const { network, record } = stage
  const [{ gateway }, replica] = [company, network.named('gateway-1')]
  network.restart(replica)
  const asksForRecovery = async () => (await gateway.ask('account', 'account')).code === 'needs_recovery'
  note(stage, 'a gateway finds out that its database has lost data', true, await eventually('`needs_recovery`', asksForRecovery, 30).catch(String))
  await network.kill(replica)

  const run = (flags, timeout = 240_000) => network.run(['gateway', 'recover', '--config', join(replica.dir, 'config.toml'), ...flags], timeout)
  await run([], 5000)
  const { stdout, stderr } = await run([])
  const [listed, file] = [new Set(`${stdout}${stderr}`.match(/key-\d+/g)), join(replica.dir, 'keys.txt')]
  if (!listed.size) return
  const cancelled = record.orders.filter(({ key, isCancelled }) => isCancelled && listed.has(key))
  writeFileSync(file, cancelled.map(({ key }) => `${key}\r\n`).join(''))
  note(stage, 'a recovery lists the payments that were cancelled after the backup', true, cancelled.length > 0)
  await expectExit(stage, 'a recovery ends once they are reviewed', 0, /takes payments again/, run(['--cancel', file, '--pay-queued']))
}

async function lose(stage, verb) {
  const [{ record, faults }, { gateway }] = [stage, company]
  let acknowledged
  const strike = () =>
    faults.strike(verb, 'gateway-1', async () => {
      await seconds(2) // Answers that were on their way are of the old database.
      record.losses.push({ at: Date.now() })
      acknowledged = record.orders.filter(({ amount, isCancelled }) => gateway.ids.has(amount) && !isCancelled)
      for (const { amount } of acknowledged) gateway.statuses.delete(amount)
      await recover(stage)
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
  await seconds(15)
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
