// A bridge that charges fees moves to a successor under traffic, and a reorg replaces the block of each handover. Services are then
// killed and wiped. At the very end three keys rob the successor, nobody makes that good, and the loss is shared.
import { eventually } from '../play/ask.mjs'
import { expectExit } from '../play/drills.mjs'
import { collectFees, FEE_RECIPIENT, FEES_GWEI, feeFor, move, tryFees, windDown } from '../play/succession.mjs'
import { LEDGERS } from '../play/wire.mjs'

export default {
  keepsBooks: true,
  forms: ['plain', 'batched'],
  rate: 10,

  async before({ network }) {
    const setTerms = async () =>
      /Nothing to do/.test((await network.tryAdmin('terms', '--fees-gwei', FEES_GWEI.join(), '--fee-recipient', FEE_RECIPIENT)).stdout)
    await eventually('the fees', setTerms)
    for (const ledger of LEDGERS) network.ledgers[ledger].feeFor = feeFor
  },

  async during(stage) {
    const { users, faults, errands } = stage
    const errand = errands.open('a payment from before the move', 'ashgrove', errands.wallets[0], 7000, 1)
    await users.sendWhales()
    await users.pay('brindle', users.wallets[4], 5, users.refused.ashgrove[1])
    await Promise.all([move(stage), errands.pay(errand, 'once'), faults.background([['kill', 'coordinator-1', 6]])])

    await users.sendWhales()
    users.whalesUntil = 0
    const largest = errands.pay(errands.open('the largest deposit', 'ashgrove', errands.wallets[1], 250_000, 1), 'new')
    largest.catch(() => {}) // It is awaited below.
    await errands.pay(errand, 'once')
    await expectExit(stage, 'a reference stays used after a move', 2, /already paid/, errands.send({ ...errand, amount: errand.amount + 1 }, 'once'))
    await tryFees(stage)
    await faults.background([
      ['kill', 'coordinator-1', 5],
      ['wipe', 'signer-1 monitor api-1', 3],
    ])
    await largest
  },

  after: collectFees,
  epilogue: windDown,
}
