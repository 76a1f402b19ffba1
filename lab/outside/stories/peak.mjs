// Peak, with real block times. One signer is dead, another's nodes are 40 s behind through a reorg of six blocks, and other
// processes fail in turn. At the end, all validators are restarted with a block's worth of transactions waiting.
import { seconds } from '../play/faults.mjs'
import { LEDGERS } from '../play/wire.mjs'

export default {
  ashgroveSeconds: 12,
  rate: 300,
  // One process cannot sign 600 transactions a second, so two thirds of the orders go in batches.
  mix: { plain: 12, gasless: 1, batched: 1 },
  batchSize: 25,
  forms: ['plain', 'batched', 'gasless'],
  // Otherwise the wallets would run dry.
  largeShare: 0.002,
  // Starting a command holds up the process that signs the transfers.
  commandPause: 3000,

  // The deepest lane waits for over six minutes, so its transfers are sent with the first ones.
  funding: ({ users }) => Promise.all(users.wallets.slice(0, 3).map((wallet) => users.pay('ashgrove', wallet, 30_000))),

  async during({ record, users, faults }) {
    const at = (second, fault) => seconds(second).then(fault)
    record.peak = { began: Date.now() }
    users.whalesUntil = 0
    await Promise.all([
      at(0, () => faults.strike('kill', 'signer-5', 200)),
      at(10, () => faults.strikeLeader('kill', 'ashgrove', 15)),
      at(20, () => faults.strikeLeader('freeze', 'brindle', 20)),
      at(30, () => faults.strike('wipe', 'api-1', 5)),
      at(50, () => faults.reorg('brindle', { depth: 2, drop_share: 0.01 })),
      at(60, () => faults.strike('kill', 'coordinator-1', 25)),
      at(70, () => faults.lag('signer-3/ashgrove signer-3/brindle', 40, 80)),
      at(90, () => faults.strike('wipe', 'monitor', 5)),
      at(120, () => faults.reorg('ashgrove', { depth: 6, drop_share: 0.0005 })),
      at(150, () => faults.strike('freeze', 'api-2', 20)),
      at(170, () => faults.strike('wipe', 'signer-4', 5)),
      at(185, () => faults.strike('freeze', 'coordinator-2', 20)),
      seconds(240),
    ])
    record.peak.ended = Date.now()
    await Promise.all(LEDGERS.map((ledger) => faults.restartValidators(ledger)))
    await seconds(5)
  },
}
