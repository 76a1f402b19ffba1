// The bridge moves to a successor that waits for a finality tag, as in `move`. Then the nodes' tags differ. The true one stops for over a
// minute, while two signers' nodes and one validator call every block final. Then no coordinator runs, and the replica restarts twice.
import { pick, repeat, rpc, timed } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { askApi, askHealth, askStatus } from '../play/questions.mjs'
import { isAcceptedPayment, someTx } from '../play/watchers.mjs'
import { LEDGERS } from '../play/wire.mjs'
import move, { deploy, handOver, startServices, tags } from './move.mjs'

export default {
  ...move,

  async during(stage) {
    const { network, record, users, faults, say } = stage
    await users.sendWhales()
    users.whalesUntil = 0
    const [file] = await Promise.all([
      deploy(stage),
      users.pay('brindle', users.wallets[4], 5, users.refused.ashgrove[1]),
      faults.background([['kill', 'coordinator-1', 6]]),
    ])
    const client = await startServices(stage)
    await handOver(stage, file)
    network.client = client
    say('the successor is in service')

    const [asking, api] = [new AbortController(), network.named('successor/api-1')]
    record.move.healths = []
    const noted = { ...record, statuses: record.move.statuses, healths: record.move.healths, silences: [] }
    const isNew = (tx) => isAcceptedPayment(tx) && tx.to === network.ledgers[tx.ledger].bridge
    const ask = (question) => () => ((tx) => tx && question(tx))(someTx(record, isNew))
    const validator = pick([1, 2, 3])
    const hasty = LEDGERS.flatMap((ledger) => [`signer-4/${ledger}`, `signer-5/${ledger}`, `${ledger}/validator-${validator}`]).map(network.named)
    const hasten = async (node) => [node.rpc, Number(await rpc(node, 'eth_blockNumber'))]
    const asked = Promise.all([
      repeat(
        asking.signal,
        200,
        ask((tx) => askStatus(network, noted, tx, { config: client })),
      ),
      repeat(
        asking.signal,
        50,
        ask((tx) => askApi(api, noted, tx)),
      ),
      repeat(asking.signal, 300, () => askHealth(api, noted)),
      repeat(asking.signal, 1000, () => timed(async () => tags.tell(Object.fromEntries(await Promise.all(hasty.map(hasten)))))),
    ])
    await seconds(35 + 5 * Math.random())

    say('the true tag stops')
    tags.stand = true
    const honest = LEDGERS.map((ledger) => `${ledger}/validator-${(validator % 3) + 1}`)
    await Promise.all([
      seconds(75),
      seconds(20 + 10 * Math.random()).then(() => faults.lag(honest.join(' '), 600, 15)),
      seconds(50).then(() => faults.strike('kill', api.name, 2)),
    ])
    tags.stand = false
    await seconds(20)

    await faults.strike('kill', 'successor/coordinator-1', async () => {
      await seconds(10 + 5 * Math.random())
      await faults.strike('kill', api.name, 12)
      await seconds(20)
      await faults.strike('wipe', api.name, 1)
      await seconds(25)
    })
    await seconds(15)
    asking.abort()
    await asked
  },
}
