// Everyone is honest, and there is no quorum. The signers are all killed, frozen and wiped in turn, while users pay, wait and ask.
import { serve } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { askThrough } from '../play/watchers.mjs'
import { byLedger, LEDGERS } from '../play/wire.mjs'

const SIGNERS = 'signer-1 signer-2 signer-3 signer-4 signer-5'

export default {
  keepsBooks: true,
  ashgroveSeconds: 2,
  byCommand: true,

  async during({ network, record, users, faults, errands, say }) {
    record.sieges = []
    const [payer] = errands.wallets
    const hanging = await serve(0, () => {})
    const views = {
      'a hanging node before two good ones': byLedger((ledger) => [
        hanging,
        ...network
          .validators(ledger)
          .slice(0, 2)
          .map(({ rpc }) => rpc),
      ]),
      'one node of each ledger, which may lag': byLedger((ledger) => [network.named(`signer-5/${ledger}`).rpc]),
    }
    const besiege = async (verb, names, lasts) => {
      const what = `${verb} ${names}`
      const paying = Promise.all(LEDGERS.map((ledger) => errands.pay(errands.open('a payment without a quorum', ledger, payer, 7, 1), what)))
      const { began, undone } = await faults.strike(verb, names, lasts)
      record.sieges.push({ what, began, ended: undone, bars: true })
      await Promise.all([paying, seconds(20)])
    }
    await users.sendWhales()
    await Promise.all([errands.fund(payer, 900), faults.background([['kill', 'coordinator-2', 6]])])
    const asking = new AbortController()
    const asked = Promise.all(Object.entries(views).map(([name, nodes]) => askThrough(asking.signal, network, record, name, nodes)))
    say('no quorum')
    await besiege('kill', SIGNERS, () =>
      Promise.all([
        seconds(75),
        seconds(10).then(() => faults.strike('wipe', 'api-1', 3)),
        seconds(20).then(() => faults.lag('signer-5/ashgrove signer-5/brindle', 30, 35)),
        seconds(30).then(() => faults.reorg('ashgrove', { depth: 6, drop_share: 0.05 })),
      ]),
    )
    users.whalesUntil = 0
    await besiege('freeze', SIGNERS, () => Promise.all([seconds(40), seconds(15).then(() => faults.strike('kill', 'api-2', 2))]))
    await besiege('wipe', 'signer-1 signer-2 signer-3', () => Promise.all([seconds(35), seconds(15).then(() => faults.halt('brindle', 12))]))
    asking.abort()
    await asked
  },
}
