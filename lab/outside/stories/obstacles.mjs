// Everyone is honest, and the way is barred: by spent daily caps, then by a paused dollar, then for want of a coordinator.
import { eventually, rpc, timed, view } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { askEveryone } from '../play/watchers.mjs'
import { LEDGERS } from '../play/wire.mjs'

export default {
  async during(stage) {
    await spendTheCaps(stage)
    await pauseTheDollar(stage)
    await stage.faults.strike('kill', 'coordinator-1 coordinator-2', () => relayByHand(stage))
    await stage.users.submitAgain()
  },
}

/** Whales ask for more than the caps have left. Some go to refused recipients, whose skips and debts must count too. */
async function spendTheCaps({ network, record, users, faults, say }) {
  await network.asAdmin('caps', '--only', 'brindle', '--daily', '5000000') // Funding the users took three million.
  await network.asAdmin('caps', '--only', 'ashgrove', '--daily', '1000000')
  const whales = await Promise.all(
    users.wallets
      .slice(0, 14)
      .flatMap((wallet, i) => [
        users.pay('ashgrove', wallet, 150_000, i % 7 ? undefined : users.refused.brindle[0]),
        users.pay('brindle', wallet, 100_000, i % 7 ? undefined : users.refused.ashgrove[0]),
      ]),
  )
  await faults.background([
    ['kill', 'coordinator-1', 6],
    ['kill', 'signer-4 signer-5', 6],
    ['wipe', 'api-1', 2],
  ])
  // With a backlog behind the caps, the only quorum starts from empty disks.
  await faults.strike('kill', 'signer-4 signer-5', async () => {
    await faults.strike('wipe', 'signer-1 signer-2 signer-3', 1)
    for (const { tx } of whales) await askEveryone(network, record, tx).then(() => seconds(1))
    say('raising the caps')
    users.whalesUntil = 0
    await network.asAdmin('caps', '--daily', '100000000', '--wait')
    await seconds(10)
  })
}

async function pauseTheDollar({ network, record, sender, users, say }) {
  const issue = (name) => sender.call('ashgrove', users.issuer, network.ledgers.ashgrove.token, name, [])
  say('the issuer pauses the dollar')
  await issue('pause')
  await eventually('the dollar to be paused', () => view(network.named('monitor/ashgrove'), network.ledgers.ashgrove.token, 'paused'))
  const { tx } = await users.pay('brindle', users.wallets[15], 5)
  for (let i = 0; i < 12; i++) await askEveryone(network, record, tx).then(() => seconds(1))
  await issue('unpause')
  await seconds(6)
}

/** A mint, a release and a refund, each delivered by `trestle relay`. */
async function relayByHand({ network, record, users }) {
  record.relays = []
  const [wallet, refused] = [users.wallets[16], users.refused.brindle[0]]
  for (const [ledger, recipient] of [...LEDGERS.map((ledger) => [ledger]), ['ashgrove', refused]]) {
    const { amount, tx } = await users.pay(ledger, wallet, 5, recipient)
    await eventually('the payment', () => rpc(network.named(`monitor/${ledger}`), 'eth_getTransactionReceipt', tx))
    const { result, ...times } = await timed(() => network.trestle(['relay', tx]))
    record.relays.push({ amount, ...times, ...result })
  }
}
