// Ashgrove is reorganised deeper than lane 0 waits, and loses deposits that have been minted. The admin follows the runbook.
import { bothPaused, expectIncident, recover } from '../play/runbook.mjs'
import { LEDGERS } from '../play/wire.mjs'

export default {
  // A signed order that is dropped and submitted again would be two transfers of one amount.
  forms: ['plain', 'batched'],
  before: expectIncident,

  async during(stage) {
    const { record, users, faults } = stage
    await Promise.all(LEDGERS.map((ledger) => users.pay(ledger, users.wallets[0], 30_000)))
    await faults.background([
      ['kill', 'coordinator-1', 6],
      ['wipe', 'signer-4', 3],
      ['wipe', 'monitor', 3],
    ])
    record.incident.began = (await faults.reorg('ashgrove', { depth: 12, drop_share: 0.2 })).at
    await bothPaused(stage)
    await Promise.all([recover(stage), faults.strike('kill', 'signer-1 coordinator-1', 10)])
    users.whalesUntil = 0
    await faults.background([
      ['wipe', 'monitor', 3],
      ['kill', 'signer-4 signer-5', 8],
      ['kill', 'coordinator-1', 6],
    ])
  },
}
