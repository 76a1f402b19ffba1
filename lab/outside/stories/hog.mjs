// Brindle's burst cap holds back a backlog of large deposits. A rival is listed in the Slot, reserves every turn that it can, and outbids the
// coordinators in every block with that lane alone. First the cap lets it make a full delivery in each block, and then only short ones.
import { parseGwei } from 'viem'
import { eventually, http, read, repeat, rpc, timed, view } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { delivery, recentEntries } from '../play/forge.mjs'
import { plain, UNIT } from '../play/wire.mjs'

const SIEGE_SECONDS = 50
const [BACKLOG, UNITS] = [12_000, 1001]
/** The least full delivery, so that the backlog lasts longest. */
const FULL = 128
/** Above the coordinators' `max_fee_gwei`. */
const BID = { gas: 10_000_000n, maxFeePerGas: parseGwei('5000'), maxPriorityFeePerGas: parseGwei('2000') }
/** These have room for 139 large deposits in each block, and for two. The backlog outlasts both sieges. */
const CAPS = { full: ['--burst', 420_000, '--refill-seconds', 3], short: ['--burst', 300_000, '--refill-seconds', 120] }

export default {
  forms: ['plain', 'batched'],
  rate: 10,
  largeShare: 0,
  feedsOf: /^signer-1$/,

  async during(stage) {
    const { network, record, sender, users, faults, errands, say } = stage
    const [rival, [depositor]] = [network.account('attacker'), errands.wallets]
    const lowerCap = (flags) => network.asAdmin('caps', '--only', 'brindle', ...flags)
    await users.sendWhales()
    await sender.call('ashgrove', users.issuer, network.ledgers.ashgrove.token, 'mint', [depositor.address, BACKLOG * UNITS * UNIT])
    await Promise.all(['ashgrove', 'brindle'].flatMap((ledger) => users.wallets.slice(3, 6).map((wallet) => users.pay(ledger, wallet, 2000))))
    await faults.background([['kill', 'coordinator-2', 6]])
    await network.asAdmin('list-coordinator', rival.address)
    await lowerCap(CAPS.full)
    await errands.sendBatches(depositor, UNITS, BACKLOG)
    const entries = await eventually('the backlog', async () => {
      const queued = (await recentEntries(network.named('signer-1/ashgrove'), network.ledgers.ashgrove.bridge, 100)).filter(({ lane }) => lane === 1)
      return queued.filter(({ amount }) => amount === UNITS * UNIT).length === BACKLOG && queued
    })
    await eventually('a checkpoint of the backlog', () => laneCheckpoint(network, 0))

    record.hoggings = []
    for (const [deliveries, cap] of Object.entries(CAPS)) {
      await lowerCap(cap)
      say(`a rival bids for every block with ${deliveries} deliveries of one lane`)
      const [signal, began] = [AbortSignal.timeout(1000 * SIEGE_SECONDS), Date.now()]
      await Promise.all([hog, reserve].map((act) => repeat(signal, 300, () => timed(() => act(stage, rival, entries)))))
      record.hoggings.push({ deliveries, began, ended: Date.now() })
    }
    await seconds(10)
    await network.asAdmin('caps', '--only', 'brindle', '--burst', 5_000_000, '--refill-seconds', 5, '--wait')
  },
}

/** The first checkpoint of lane 1 beyond a count. */
async function laneCheckpoint(network, beyond) {
  const signers = network.matching(/^signer-[123]$/)
  const pages = await Promise.all(signers.map(({ url }) => http(`${url}/v1/deposits/checkpoints?lanes=1000000,${beyond},0`)))
  const found = pages.map((page) => plain(page.lane_checkpoints).find(({ lanes }) => lanes[1].count))
  return { checkpoint: found[0].lanes, signed: found.map(({ signature }, i) => ({ by: pages[i].signer, signature })) }
}

/** Its run reaches far enough to be full even if two other deliveries come first. */
async function hog({ network, sender }, rival, entries) {
  const end = network.ledgers.brindle
  const cursors = await read(network.named('signer-1/brindle'), end, 'cursors')
  const { checkpoint, signed } = await laneCheckpoint(network, cursors[1].count + 4 * FULL)
  const run = entries.filter(({ number }) => number > cursors[1].count && number <= checkpoint[1].count)
  await sender.call('brindle', rival, end.bridge, 'deliver', delivery(end, checkpoint, signed, cursors, [[], run, []], FULL), BID)
}

async function reserve({ network, sender }, rival) {
  const [node, { slot }] = [network.named('signer-1/brindle'), network.ledgers.brindle]
  const next = Number(await rpc(node, 'eth_blockNumber')) + 1
  if ((await view(node, slot, 'nextReserveAt', [rival.address])) <= next) await sender.call('brindle', rival, slot, 'reserve', [], BID)
}
