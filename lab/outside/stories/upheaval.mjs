// Ashgrove is reorganised deeper than lane 0 waits, and loses deposits that have been minted. The admin follows the runbook.
import { pick, repeat } from '../play/ask.mjs'
import { bothPaused, expectIncident, recover } from '../play/runbook.mjs'
import { askEveryone } from '../play/watchers.mjs'
import { LEDGERS } from '../play/wire.mjs'

/** Few of all payments are held, so the watchers' random questions may never bring one to the SDK. This takes one that some reader has called held. */
async function askAboutAHeld({ network, record }) {
  const held = record.statuses.filter(({ tx, transfers }) => tx && transfers?.length === 1 && transfers[0].stage === 'held')
  if (held.length) await askEveryone(network, record, pick(held).tx)
}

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
    const incident = new AbortController()
    await Promise.all([
      recover(stage).finally(() => incident.abort()),
      faults.strike('kill', 'signer-1 coordinator-1', 10),
      repeat(incident.signal, 2000, () => askAboutAHeld(stage)),
    ])
    users.whalesUntil = 0
    await faults.background([
      ['wipe', 'monitor', 3],
      ['kill', 'signer-4 signer-5', 8],
      ['kill', 'coordinator-1', 6],
    ])
  },
}
