// Three keys are stolen. The monitor pauses, and the admin follows docs/runbooks/recovery.md while the users and the thief go on.
import { parseGwei } from 'viem'
import { eventually, repeat, rpc, statusOf, timed } from '../play/ask.mjs'
import { decode } from '../play/blocks.mjs'
import { seconds } from '../play/faults.mjs'
import { forgery, invented, recentEntries } from '../play/forge.mjs'
import { bothPaused, expectIncident, recover } from '../play/runbook.mjs'
import { askEveryone } from '../play/watchers.mjs'
import { LEDGERS, other, UNIT } from '../play/wire.mjs'

const STOLEN = ['signer-1', 'signer-2', 'signer-3']

export default {
  byCommand: true,

  before: expectIncident,

  async during(stage) {
    const { network, record, users, faults } = stage
    await faults.background([
      ['kill', 'coordinator-1', 6],
      ['wipe', 'signer-4', 3],
      ['wipe', 'monitor', 3],
    ])
    const caught = await Promise.all(LEDGERS.flatMap((ledger) => [5, 30_000].map((units) => users.pay(ledger, users.wallets[0], units))))
    await seconds(1)

    // The monitor is held until both inboxes are robbed, or the first forgery would stop the second.
    const stealing = new AbortController()
    let thieves
    await faults.strike('freeze', 'monitor', async () => {
      const keys = [network.account('attacker'), ...STOLEN.map((name) => network.account(name))]
      const robbed = new Set()
      thieves = LEDGERS.map((ledger) => repeat(stealing.signal, 0, () => timed(() => steal(stage, keys, ledger, robbed))))
      await eventually('a forgery on each ledger', () => robbed.size === 2)
    })
    record.incident.began = record.faults.at(-1).undone
    await bothPaused(stage)

    const asking = repeat(stealing.signal, 2000, () => Promise.all(caught.map(({ tx }) => askEveryone(network, record, tx))))
    const outages = seconds(10)
      .then(() => faults.strike('wipe', 'monitor signer-5 api-1', 3))
      .then(() => faults.strike('kill', 'coordinator-1', 5))
    await Promise.all([recover(stage, STOLEN), outages])
    await users.submitAgain()
    users.whalesUntil = 0
    await faults.background([
      ['wipe', 'monitor', 3],
      ['kill', 'signer-4 signer-5', 8],
      ['kill', 'coordinator-1', 6],
    ])
    for (const tx of record.incident.takenEarly) await askEveryone(network, record, tx)
    stealing.abort()
    await Promise.all([...thieves, asking])
  },
}

/** Pays itself, redirects a true transfer, carries one out under another number, and forges a skip or a debt. */
async function steal({ network, record, sender, users }, [thief, ...keys], ledger, robbed) {
  const [node, end, source] = [network.named(`signer-1/${ledger}`), network.ledgers[ledger], other(ledger)]
  const queued = await recentEntries(network.named(`signer-1/${source}`), network.ledgers[source].bridge, 1)
  const { cursors, epoch } = await statusOf(node, end)
  const odd = 900_000 + record.txs.length // Honest amounts end in less.
  const small = [invented(ledger, thief.address, 500 * UNIT + odd, users.refused[ledger][0])]
  const [early, redirected] = queued.filter(({ lane, recipient }) => lane === 0 && users.recipients.includes(recipient))
  if (!robbed.has(ledger)) {
    if (!redirected) return seconds(0.2)
    small.push(early, { ...redirected, recipient: thief.address })
  }
  const args = await forgery(end, keys, epoch, cursors, [small, [], [invented(ledger, thief.address, 40_000 * UNIT + odd)]])
  const tx = await sender.call(ledger, thief, end.bridge, 'deliver', args, { gas: 1_000_000n, maxPriorityFeePerGas: parseGwei('100') })
  record.incident.txs.push(tx)
  const { logs } = await eventually('a receipt', () => rpc(node, 'eth_getTransactionReceipt', tx), 10)
  // An honest delivery in the same block can take lane 0 past the forged entries, so that only the whale's lane is robbed.
  if (!robbed.has(ledger) && decode(logs).some(({ name, amount }) => name === 'Transfer' && amount === early.amount)) {
    record.incident.takenEarly.push(early.tx)
    robbed.add(ledger)
  }
}
