// Three keys are stolen. The monitor pauses, and the admin follows docs/runbooks/recovery.md while the users and the thief go on.
import { readdirSync, readFileSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { parseGwei, parseUnits } from 'viem'
import { eventually, repeat, rpc, serve, timed, view } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { forgery, invented, recentEntries } from '../play/forge.mjs'
import { askAudit, askEveryone } from '../play/watchers.mjs'
import { LEDGERS, other, UNIT } from '../play/wire.mjs'

const STOLEN = ['signer-1', 'signer-2', 'signer-3']

export default {
  byCommand: true,

  async before({ network, record }) {
    record.theft = { thief: network.account('attacker').address.toLowerCase(), txs: [], alerts: [], steps: {} }
    const url = await serve(0, (_, response, body) => response.end(void record.theft.alerts.push({ at: Date.now(), ...JSON.parse(body) })))
    await network.reconfigure(network.named('monitor'), (toml) => `webhook = "${url}"\n${toml}`)
  },

  async during(stage) {
    const { network, record, users, faults, say } = stage
    await faults.background([['kill', 'coordinator-1', 6], ['wipe', 'signer-4', 3], ['wipe', 'monitor', 3]])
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
    const paused = (ledger) => view(network.named(`monitor/${ledger}`), network.ledgers[ledger].bridge, 'paused')
    await eventually('the monitor to pause both ledgers', async () => (await paused('ashgrove')) && paused('brindle'), 30)
    say('both ledgers are paused')

    const asking = repeat(stealing.signal, 2000, () => Promise.all(caught.map(({ tx }) => askEveryone(network, record, tx))))
    const outages = seconds(10).then(() => faults.strike('wipe', 'monitor signer-5 api-1', 3)).then(() => faults.strike('kill', 'coordinator-1', 5))
    await Promise.all([recover(stage), outages])
    say('the bridge is repaired and resumed')
    await users.submitAgain()
    users.whalesUntil = 0
    await faults.background([['wipe', 'monitor', 3], ['kill', 'signer-4 signer-5', 8], ['kill', 'coordinator-1', 6]])
    stealing.abort()
    await Promise.all([...thieves, asking])
  },
}

/** Pays itself, redirects a true transfer, carries one out under another number, and forges a skip or a debt. */
async function steal({ network, record, sender, users }, [thief, ...keys], ledger, robbed) {
  const [node, end, source] = [network.named(`signer-1/${ledger}`), network.ledgers[ledger], other(ledger)]
  const queued = await recentEntries(network.named(`signer-1/${source}`), network.ledgers[source].bridge, 1)
  const [cursors, epoch] = await Promise.all(['cursors', 'epoch'].map((name) => view(node, end.bridge, name)))
  const odd = 900_000 + record.txs.length // Honest amounts end in less.
  const small = [invented(ledger, thief.address, 500 * UNIT + odd, users.refused[ledger][0])]
  const [early, redirected] = queued.filter(({ lane, recipient }) => lane === 0 && users.recipients.includes(recipient))
  if (!robbed.has(ledger)) {
    if (!redirected) return seconds(0.2)
    small.push(early, { ...redirected, recipient: thief.address })
  }
  const args = await forgery(end, keys, epoch, cursors, [small, [], [invented(ledger, thief.address, 40_000 * UNIT + odd)]])
  const tx = await sender.call(ledger, thief, end.bridge, 'deliver', args, { gas: 1_000_000n, maxPriorityFeePerGas: parseGwei('100') })
  record.theft.txs.push(tx)
  const { status } = await eventually('a receipt', () => rpc(node, 'eth_getTransactionReceipt', tx), 10)
  if (status === '0x1') robbed.add(ledger)
}

/** The runbook's seven steps. Each command that changes something is run twice, as after an interruption. */
async function recover({ network, record, sender, users }) {
  const twice = (...args) => network.admin(...args).then(() => network.admin(...args))
  const { theft } = record
  await seconds(3)
  const evidence = join(network.named('monitor').dir, 'data/evidence')
  theft.evidence = readdirSync(evidence).map((file) => readFileSync(join(evidence, file), 'utf8'))
  await twice('pause')
  theft.audit = await askAudit(network, record)
  theft.steps.earlyResume = await network.tryAdmin('resume')

  const added = await Promise.all(STOLEN.map((name) => newKey(network, name)))
  await twice('rotate', '--remove', STOLEN.map((name) => record.signers[name]).join(), '--add', added.join(), '--wait')
  for (const name of STOLEN) await network.reconfigure(network.named(name), (toml) => toml.replace(/keystore = .*\npassword_file = .*/, NEW_KEY))
  await network.tryAdmin('repair', '--wait') // It gives notice, and exits 1 for want of backing.
  theft.steps.check = await network.tryAdmin('repair', '--check')
  await seconds(7) // The lab's timelock is five.
  theft.steps.unbackedRepair = await network.tryAdmin('repair')

  const { token, bridge } = network.ledgers.ashgrove
  theft.paidIn = Number(parseUnits(theft.audit.json.shortfall, 6))
  await sender.call('ashgrove', users.issuer, token, 'mint', [bridge, theft.paidIn])
  await seconds(3)
  await twice('repair', '--wait')
  theft.repairedAudit = await askAudit(network, record)
  await twice('resume', '--wait')
}

const NEW_KEY = 'keystore = "new-key.json"\npassword_file = "new-password"'

async function newKey(network, name) {
  const file = join(network.named(name).dir, 'new-key.toml')
  writeFileSync(file, `[key]\n${NEW_KEY}\n`)
  await network.run(['keys', 'new', '--config', file])
  return `0x${JSON.parse(readFileSync(join(network.named(name).dir, 'new-key.json'), 'utf8')).address}`
}
