// Brindle's burst cap holds back a backlog of large deposits. A rival with no key outbids the coordinators in every block, and
// each time offers that lane's checkpoint alone, which mints a little and takes the block's one delivery.
import { parseGwei } from 'viem'
import { eventually, http, repeat, timed, view } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { delivery, recentEntries } from '../play/forge.mjs'
import { plain } from '../play/wire.mjs'

const SIEGE_SECONDS = 50
/** Above the coordinators' `max_fee_gwei`. */
const BID = { gas: 10_000_000n, maxFeePerGas: parseGwei('5000'), maxPriorityFeePerGas: parseGwei('2000') }
/** It has room for a large deposit or two in each block, so the backlog outlasts the siege. */
const SLOW_CAP = ['--burst', 300_000, '--refill-seconds', 120]

export default {
  forms: ['plain', 'batched'],
  rate: 10,
  largeShare: 0,
  feedsOf: /^signer-1$/,

  async during(stage) {
    const { network, record, users, faults, errands, say } = stage
    await users.sendWhales()
    await Promise.all(['ashgrove', 'brindle'].flatMap((ledger) => users.wallets.slice(3, 6).map((wallet) => users.pay(ledger, wallet, 2000))))
    await faults.background([['kill', 'coordinator-2', 6]])
    await network.asAdmin('caps', '--only', 'brindle', ...SLOW_CAP)
    await errands.sendBatches(errands.wallets[0], 1001, 500)
    const work = await eventually('a checkpoint of the backlog', () => laneCheckpoint(network))

    say('a rival takes every block for one lane')
    const [hogging, began] = [new AbortController(), Date.now()]
    await Promise.all([repeat(hogging.signal, 300, () => timed(() => hog(stage, work))), seconds(SIEGE_SECONDS).then(() => hogging.abort())])
    record.hogging = { began, ended: Date.now() }
    await seconds(10)
    await network.asAdmin('caps', '--only', 'brindle', '--burst', 5_000_000, '--refill-seconds', 5, '--wait')
  },
}

async function laneCheckpoint(network) {
  const signers = network.matching(/^signer-[123]$/)
  const pages = await Promise.all(signers.map(({ url }) => http(`${url}/v1/deposits/checkpoints?lanes=1000000,0,0`)))
  const found = pages.map((page) => plain(page.lane_checkpoints).find(({ lanes }) => lanes[1].count))
  const entries = await recentEntries(network.named('signer-1/ashgrove'), network.ledgers.ashgrove.bridge, 100)
  return {
    checkpoint: found[0].lanes,
    signed: found.map(({ signature }, i) => ({ by: pages[i].signer, signature })),
    entries: entries.filter(({ lane, number }) => lane === 1 && number <= found[0].lanes[1].count),
    rival: network.account('attacker'),
  }
}

async function hog({ network, sender }, { checkpoint, signed, entries, rival }) {
  const { bridge } = network.ledgers.brindle
  const [, { count }] = await view(network.named('signer-1/brindle'), bridge, 'cursors')
  await sender.call('brindle', rival, bridge, 'deliver', delivery(checkpoint, signed, [[], entries.filter(({ number }) => number > count), []]), BID)
}
