// The quorum needs a signer whose nodes lag, while remittances arrive in every block and large transfers now and then. First two signers
// are down, and the third is 15 s behind. Then one is down, one publishes only its lane checkpoints, and the third is 40 s behind.
import { exchange, pick, repeat, serve } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { freePort, portOf, through } from '../play/links.mjs'
import { LEDGERS } from '../play/wire.mjs'

let isWithholding = false

/** Moves a signer to another port, and puts a proxy in its place. */
async function standIn(network, signer) {
  const [from, to] = [portOf(signer.url), await freePort()]
  await network.reconfigure(signer, through([{ from, to }]))
  await serve(from, async ({ url }, response) => {
    const { status, reply } = await exchange(`http://127.0.0.1:${to}${url}`, undefined, {}, 60_000)
    response.writeHead(status).end(isWithholding && status === 200 ? JSON.stringify({ ...JSON.parse(reply), checkpoints: [] }) : reply)
  })
  await network.ready(signer)
}

/** The fault outlasts the large transfers' 32 confirmations, the lag and P5. */
function delay({ record, users, faults }, what, behind, wallets) {
  return faults.lag('signer-3/ashgrove signer-3/brindle', behind, async () => {
    const [began, signal] = [Date.now(), AbortSignal.timeout(1000 * (behind + 85))]
    const sendLarge = (units, wallet) => wallet && Promise.all(LEDGERS.map((ledger) => users.pay(ledger, wallet, units)))
    await Promise.all([repeat(signal, 2000, () => sendLarge(2000, pick(users.wallets))), repeat(signal, 5000, () => sendLarge(30_000, wallets.pop()))])
    record.delays.push({ what, behind, began, ended: Date.now() })
  })
}

export default {
  rate: 50,
  largeShare: 0,
  feedsOf: /^signer-[1235]$/,

  before({ network, record }) {
    record.delays = []
    return standIn(network, network.named('signer-4'))
  },

  async during(stage) {
    const { users, faults } = stage
    await seconds(8)
    await Promise.all([faults.reorg('ashgrove', { depth: 6, drop_share: 0.1 }), faults.reorg('brindle', { depth: 2, drop_share: 0.3 })])
    await Promise.all(LEDGERS.map((ledger) => faults.strikeLeader('kill', ledger, 7)))
    await faults.strike('kill', 'signer-5', async () => {
      await faults.strike('kill', 'signer-4', () => delay(stage, 'two down and one 15 s behind', 15, users.wallets.slice(0, 10)))
      isWithholding = true
      await delay(stage, 'one down, one withholding and one 40 s behind', 40, users.wallets.slice(10))
      isWithholding = false
    })
  },
}
