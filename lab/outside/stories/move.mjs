// The bridge moves under traffic to a successor that charges fees and waits for a finality tag, as docs/runbooks/upgrade.md says.
// The stand-in ledgers have no tags, so a proxy before each node gives them one. Then the tag stops for a while, Ashgrove is
// reorganised deeper than any lane waits, and at the very end three keys rob the successor.
import { mkdirSync, readFileSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { maxUint256, parseGwei, toHex, zeroHash } from 'viem'
import { eventually, repeat, rpc, timed, view } from '../play/ask.mjs'
import { endorse, expectExit, note, passes, searchLogs } from '../play/drills.mjs'
import { seconds } from '../play/faults.mjs'
import { forgery, invented } from '../play/forge.mjs'
import { freePort, portOf } from '../play/links.mjs'
import { startProxies } from '../play/proxies.mjs'
import { askApi, askAudit, askStatus } from '../play/questions.mjs'
import { bothPaused } from '../play/runbook.mjs'
import { isAcceptedPayment, someTx } from '../play/watchers.mjs'
import { byLedger, LEDGERS, UNIT } from '../play/wire.mjs'

const CONFIRMATIONS = { ashgrove: [8, 16, 32], brindle: [3, 6, 12] }
/** The least distance from the head to the tag, which is more than any lane's confirmations. */
const TAG_DISTANCE = { ashgrove: 36, brindle: 16 }
const FEES_GWEI = [1, 2, 3]
const FEE_RECIPIENT = `0x${'fee0'.repeat(10)}`
/** It stands for a provider's API key, in the path of each node's URL. */
const URL_SECRET = 'k3y0fthepr0v1der'
const feeFor = (amount) => parseGwei(`${FEES_GWEI[amount <= 1000 * UNIT ? 0 : amount <= 25_000 * UNIT ? 1 : 2]}`)

const running = new AbortController()
/** The proxy's URL for each node's port. */
let proxies
/** `tell` gives the proxies a tag for a ledger, or for one node's URL. */
export const tags = { stand: false }
let watching

const proxyOf = (node) => proxies.get(portOf(node.rpc))
const withTags = (toml) => toml.replace(/ws:\/\/127\.0\.0\.1:(\d+)/g, (_, port) => proxies.get(Number(port)))

export default {
  forms: ['plain', 'batched'],
  rate: 10,
  feedsOf: /^$/,

  async before(stage) {
    const { network, record } = stage
    Object.assign(record, { tags: [], move: { statuses: [] } })
    const nodes = LEDGERS.flatMap(network.nodes)
    const { urls, tell } = await startProxies(nodes.map(({ rpc, ledger }) => ['tagged', rpc, ledger]))
    proxies = new Map(nodes.map(({ rpc }, i) => [portOf(rpc), `${urls[i]}/${URL_SECRET}`]))
    tags.tell = tell
    // Every command reads the monitor's nodes, or those in a file.
    network.adminNodes = byLedger((ledger) => proxyOf(network.named(`monitor/${ledger}`)))
    watching = [repeat(running.signal, 3000, () => timed(() => moveTags(stage, tell)))]
  },

  async during(stage) {
    const { network, record, users, faults, errands, say } = stage
    const errand = errands.open('a payment from before the move', 'ashgrove', errands.wallets[0], 7000, 1)
    await users.sendWhales()
    users.whalesUntil = 0
    const [file] = await Promise.all([
      deploy(stage),
      errands.pay(errand, 'once'),
      users.pay('brindle', users.wallets[4], 5, users.refused.ashgrove[1]),
      faults.background([['kill', 'coordinator-1', 6]]),
    ])
    const client = await startServices(stage)
    await handOver(stage, file)
    network.client = client
    say('the successor is in service')

    const isNew = (tx) => isAcceptedPayment(tx) && tx.to === network.ledgers[tx.ledger].bridge
    const noted = { ...record, statuses: record.move.statuses }
    const ask = (tx) => tx && Promise.all([askStatus(network, noted, tx, { config: client }), askApi(network.named('successor/api-1'), noted, tx)])
    watching.push(repeat(running.signal, 200, () => ask(someTx(record, isNew))))
    await users.sendWhales()
    const largest = errands.pay(errands.open('the largest deposit', 'ashgrove', errands.wallets[1], 250_000, 1), 'new')
    largest.catch(() => {}) // It is awaited below.
    await expectExit(stage, 'a reference stays used after a move', 2, /bridge/, errands.send(errand, 'once', undefined, ['--wait']))
    await tryFees(stage)
    await faults.background([
      ['kill', 'successor/coordinator-1', 5],
      ['wipe', 'successor/signer-1 successor/monitor successor/api-1', 3],
    ])
    tags.stand = true
    await seconds(10)
    await faults.reorg('ashgrove', { depth: 34, drop_share: 0.02 })
    tags.stand = false
    await largest
  },

  async after(stage) {
    const { network, record, users } = stage
    await users.collectDebt()
    await collectFees(stage)
    record.move.audit = await askAudit(network, record, network.adminNodes)
    record.move.paused = await Promise.all(LEDGERS.map((ledger) => view(network.validators(ledger)[0], network.ledgers[ledger].bridge, 'paused')))
    searchLogs(stage, [URL_SECRET])
    await rob(stage)
    running.abort()
    await Promise.all(watching)
  },
}

/** Each step is noted before any node shows it. */
async function moveTags({ network, record }, tell) {
  for (const ledger of tags.stand ? [] : LEDGERS) {
    const number = Number(await rpc(network.named(`monitor/${ledger}`), 'eth_blockNumber')) - TAG_DISTANCE[ledger]
    if (number <= (record.tags.findLast((tag) => tag.ledger === ledger)?.number ?? 0)) continue
    record.tags.push({ ledger, number, at: Date.now() })
    await tell({ [ledger]: number })
  }
}

/** Plans that cannot work are refused. The first run of the true one is killed. */
export async function deploy(stage) {
  const { network, record, errands, sender, users } = stage
  const deployer = errands.wallets[7]
  const [config, file] = ['successor-plan.toml', 'successor.toml'].map((name) => join(network.dir, name))
  const section = (ledger) => `[${ledger}]
urls = ["${network.adminNodes[ledger]}"]
chain_id = ${network.ledgers[ledger].chain_id}
finality_tag = "finalized"
confirmations = [${CONFIRMATIONS[ledger]}]
fees_gwei = [${FEES_GWEI}]
fee_recipient = "${FEE_RECIPIENT}"
daily_cap = "2000000000"
burst_cap = "5000000"
burst_refill = "5s"
`
  const plan = `predecessor = "deployment.toml"\n[key]\nkeystore = "${deployer.keystore}"\npassword_file = "keys/password"\n${LEDGERS.map(section).join('')}`
  const run = (text, timeout = 180_000) => {
    writeFileSync(config, text)
    return network.run(['deploy', '--send', '--config', config, '--out', file], timeout)
  }
  const nonces = () => Promise.all(LEDGERS.map((ledger) => rpc(network.validators(ledger)[0], 'eth_getTransactionCount', deployer.address, 'pending')))
  const untagged = network.named('monitor/brindle').rpc
  await expectExit(stage, '`deploy` refuses a node that has no tag', 1, /finalized|tag/, run(plan.replace(network.adminNodes.brindle, untagged)))
  await expectExit(stage, '`deploy` refuses a node of the wrong chain', 1, /chain/, run(plan.replace(network.adminNodes.brindle, network.adminNodes.ashgrove)))
  note(stage, 'those send nothing', '0x0,0x0', (await nonces()).join())
  await run(plan, 8000)
  await expectExit(stage, '`deploy` carries on after a crash', 0, /./, run(plan))
  note(stage, 'it creates each end once', '0x1,0x1', (await nonces()).join())

  const bridges = readFileSync(file, 'utf8').match(/(?<=bridge = ['"])0x\w+/g)
  for (const [i, ledger] of LEDGERS.entries()) record.ledgers[ledger].successor = bridges[i].toLowerCase()
  const { token, successor } = record.ledgers.ashgrove
  await Promise.all(users.wallets.map((wallet) => sender.call('ashgrove', wallet, token, 'approve', [successor, maxUint256])))
  return file
}

/** Each operator starts a second service. It gives a client's file for the successor. */
export async function startServices(stage) {
  const { network, errands } = stage
  const keys = { 'coordinator-1': errands.wallets[6], monitor: errands.wallets[5] }
  await network.asAdmin('add-monitor', keys.monitor.address)
  const members = network.matching(/^(signer-\d|coordinator-1|monitor|api-1)$/)
  const ports = new Map()
  for (const { url, control } of members) for (const port of new Set([url, control].map(portOf))) ports.set(port, await freePort())
  const edit = (text) =>
    withTags(text.replace(/(?<=127\.0\.0\.1:)\d+/g, (port) => ports.get(Number(port)) ?? port)).replace('deployment.toml', 'successor.toml')
  const successors = members.map(({ name, dir, url, control, command }) => {
    const member = { name: `successor/${name}`, dir: `${dir}-successor`, url: edit(url), control: edit(control) }
    const toml = edit(readFileSync(join(dir, 'config.toml'), 'utf8'))
    mkdirSync(member.dir)
    writeFileSync(join(member.dir, 'config.toml'), keys[name] ? toml.replace(`keys/${name}.json`, keys[name].keystore) : toml)
    return Object.assign(member, { command: [...command.slice(0, -1), join(member.dir, 'config.toml')] })
  })
  await expectExit(stage, "`doctor` passes a successor's signer", 0, /./, network.run(['doctor', 'signer', '--config', successors[0].command.at(-1)]))
  for (const member of successors) network.restart(member)
  network.processes.push(...successors)
  const client = join(network.dir, 'successor-client.toml')
  writeFileSync(client, edit(readFileSync(network.client, 'utf8')))
  // The signers' own files must see the tags too, for `trestle endorse` to verify the successor.
  for (const { dir } of network.matching(/^signer-\d$/)) writeFileSync(join(dir, 'config.toml'), withTags(readFileSync(join(dir, 'config.toml'), 'utf8')))
  return client
}

/** Brindle moves first, and takes burns that must wait for Ashgrove. */
export async function handOver(stage, file) {
  const { network, record, say } = stage
  const signerFile = join(network.named('signer-1').dir, 'config.toml')
  await expectExit(
    stage,
    'no signer endorses before the ends are closed',
    1,
    /closed/,
    network.run(['endorse', 'hand-over', file, '--sign', '--config', signerFile]),
  )
  await network.asAdmin('close', file, '--wait')
  say('both ends are closed')
  await network.asAdmin('drained', file, '--wait')
  const files = await eventually('the endorsements', () => endorse(stage, 'hand-over', file), 30)
  await expectExit(stage, 'two endorsements move nothing', 1, /endorse/, network.tryAdmin('hand-over', file, ...files.slice(1)))
  const books = async (side) => {
    const [vault, minter] = LEDGERS.map((ledger) => [network.named(`monitor/${ledger}`), record.ledgers[ledger][side]])
    const spent = ({ limits, dailyRoom }) => limits.daily - dailyRoom[0]
    return {
      held: await view(vault[0], record.ledgers.ashgrove.token, 'balanceOf', [vault[1]]),
      owed: await view(...vault, 'totalOwed'),
      spent: [spent(await view(...vault, 'allowance')), spent(await view(...minter, 'allowance'))],
    }
  }
  record.move.before = await books('bridge')
  const moveUsers = (ledger) => {
    network.ledgers = { ...network.ledgers, [ledger]: { ...record.ledgers[ledger], bridge: record.ledgers[ledger].successor, feeFor } }
  }
  await network.asAdmin('hand-over', file, ...files, '--only', 'brindle')
  moveUsers('brindle')
  await seconds(3)
  record.move.halfway = await askAudit(network, record, network.adminNodes)
  await network.asAdmin('hand-over', file, ...files)
  record.move.after = await books('successor')
  moveUsers('ashgrove')
  network.deployment = file
  // A reorg of the handover itself would send the users' transactions to an end that has not opened.
  await seconds(8)
}

async function tryFees(stage) {
  const { network, users } = stage
  for (const amount of [5 * UNIT, 5000 * UNIT, 50_000 * UNIT]) {
    const order = { recipient: users.recipients[0], amount, lifetime: 0, ref: zeroHash }
    const pay = (extra) =>
      passes(stage, 'ashgrove', users.wallets[9].address, network.ledgers.ashgrove.bridge, 'deposit', [order], toHex(feeFor(amount) + extra))
    note(stage, `only the exact fee of ${amount / UNIT} passes`, 'false,true,false', (await Promise.all([-1n, 0n, 1n].map(pay))).join())
  }
}

async function collectFees({ network, record }) {
  await network.asAdmin('collect-fees')
  await seconds(2)
  record.move.fees = { gwei: FEES_GWEI }
  for (const ledger of LEDGERS) record.move.fees[ledger] = Number(await rpc(network.validators(ledger)[0], 'eth_getBalance', FEE_RECIPIENT, 'latest'))
}

async function rob(stage) {
  const { network, record, sender } = stage
  const [node, end] = [network.named('monitor/ashgrove'), network.ledgers.ashgrove]
  const [thief, ...keys] = ['attacker', 'signer-1', 'signer-2', 'signer-3'].map((name) => network.account(name))
  const args = await forgery(end, keys, 0, await view(node, end.bridge, 'cursors'), [[], [], [invented('ashgrove', thief.address, 40_000 * UNIT)]])
  const tx = await sender.call('ashgrove', thief, end.bridge, 'deliver', args, { gas: 1_000_000n })
  record.incident = { thief: thief.address.toLowerCase(), txs: [tx] }
  await bothPaused(stage)
}
