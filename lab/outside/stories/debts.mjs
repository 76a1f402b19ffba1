// Three keys deliver a true deposit under another number. Its refund is parked beside a forged payout to the same account, and the
// replicas are asked about it between the two ends' repairs. Then a signer is rotated while two others are out, and the
// manuals' lesser promises are tried. At last a debt that the burst cap cannot hold is paid in parts, and a stolen admin is replaced.
import { maxUint256, parseGwei, parseUnits, zeroHash } from 'viem'
import { eventually, read, rpc, view } from '../play/ask.mjs'
import { auditInFull, damageRecord, misconfigure, replaceAdmin, takeAllStreams, tryRefusals } from '../play/chores.mjs'
import { seconds } from '../play/faults.mjs'
import { forgery, invented, recentEntries } from '../play/forge.mjs'
import { lyingNode } from '../play/links.mjs'
import { askApi, askAudit, askStatus } from '../play/questions.mjs'
import { bothPaused, expectIncident, rotateWhileRunning } from '../play/runbook.mjs'
import { askEveryone, askHead } from '../play/watchers.mjs'
import { LEDGERS, other, UNIT } from '../play/wire.mjs'

/** Nobody else uses lane 1 at the time. */
const [DISPLACED, FORGED] = [2000 * UNIT, 3000 * UNIT]
/** Nine tenths of it just hold the largest transfer. */
const BURST = 280_000

export default {
  forms: ['plain', 'batched'],
  rate: 10,
  largeShare: 0,
  feedsOf: /^$/,
  before: expectIncident,

  async during(stage) {
    const { network, record, users, faults, errands } = stage
    const large = await Promise.all(users.wallets.slice(3, 7).map((wallet) => users.pay('brindle', wallet, 100_000, users.refused.ashgrove[1])))
    record.debts = { large, burst: BURST * UNIT, refund: [], parts: [] }
    await Promise.all(LEDGERS.flatMap((ledger) => [2500, 30_000].map((units) => users.pay(ledger, users.wallets[0], units))))
    await faults.background([['kill', 'coordinator-1', 6]])
    // A reorg may have dropped one of those.
    await Promise.all(users.wallets.slice(7, 9).map((wallet) => users.pay('brindle', wallet, 100_000, users.refused.ashgrove[1])))
    await seconds(20)

    await faults.strike('freeze', 'monitor', () => displace(stage, errands.wallets[0]))
    const { displaced } = record.debts
    await bothPaused(stage)
    const [noted, refund] = [
      { ...record, statuses: record.debts.refund },
      { hash: displaced.refund.tx, id: `payouts/1/${displaced.refund.number}` },
    ]
    const askByEveryName = () => [
      askEveryone(network, noted, displaced.tx),
      askEveryone(network, noted, refund.hash),
      askStatus(network, noted, refund),
      ...network.matching(/^api-/).map((api) => askApi(api, noted, refund)),
    ]
    await repairByHalves(stage, () => Promise.all(askByEveryName()))
    displaced.owed = await view(network.named('monitor/ashgrove'), network.ledgers.ashgrove.custodian, 'owed', [displaced.sender])
    await Promise.all(LEDGERS.flatMap((ledger) => [2500, 30_000].map((units) => users.pay(ledger, users.wallets[1], units))))
    await Promise.all([tryRefusals(stage), takeAllStreams(stage), misconfigure(stage), auditInFull(stage), seconds(10)])
    const began = Date.now()
    await faults.strike('kill', 'signer-4 signer-5', () => rotateWhileRunning(stage, 'signer-3').then(() => seconds(30)))
    record.debts.rotation = { began, ended: Date.now() }
    await damageRecord(stage)
  },

  async after(stage) {
    await payInParts(stage)
    await replaceAdmin(stage)
  },
}

async function displace({ network, record, sender, users }, victim) {
  const [thief, ...keys] = ['attacker', 'signer-1', 'signer-2', 'signer-3'].map((name) => network.account(name))
  const { ashgrove } = network.ledgers
  const node = (ledger) => network.named(`signer-1/${ledger}`)
  const mined = (ledger, tx) => eventually('a receipt', () => rpc(node(ledger), 'eth_getTransactionReceipt', tx))
  const newest = async (ledger) => (await recentEntries(node(ledger), network.ledgers[ledger].bridge, 10)).findLast(({ amount }) => amount === DISPLACED)
  const deliver = async (ledger, order) => {
    const entries = order(await eventually('the true entry', () => newest(other(ledger))))
    const end = network.ledgers[ledger]
    // An honest delivery may move lane 0 first, which does not matter.
    const args = await forgery(end, keys, 0, await read(node(ledger), end, 'cursors'), [[], entries, []])
    const tx = await sender.call(ledger, thief, end.bridge, 'deliver', args, { gas: 2_000_000n, maxPriorityFeePerGas: parseGwei('100') })
    record.incident.txs.push(tx)
    return (await mined(ledger, tx)).status === '0x1'
  }
  await sender.call('ashgrove', victim, ashgrove.token, 'approve', [ashgrove.bridge, maxUint256])
  const order = { recipient: users.refused.brindle[0], amount: DISPLACED, lifetime: 0, ref: zeroHash }
  const tx = await sender.call('ashgrove', victim, ashgrove.bridge, 'deposit', [order])
  record.debts.displaced = { tx, amount: DISPLACED, sender: victim.address }
  await mined('ashgrove', tx)
  await mined('ashgrove', await sender.call('ashgrove', users.issuer, ashgrove.token, 'blacklist', [victim.address]))
  await eventually('a forged mint', () => deliver('brindle', (deposit) => [invented('brindle', thief.address, FORGED), deposit]), 10)
  record.debts.displaced.refund = await eventually('the refund', () => newest('brindle'))
  await eventually('a forged debt', () => deliver('ashgrove', (refund) => [refund, invented('ashgrove', thief.address, FORGED, victim.address)]), 10)
}

/** The command is killed with only the Vault's repair made. `ask` runs before, between and after the two repairs. */
async function repairByHalves({ network, record, sender, users, say }, ask) {
  const { incident } = record
  const { token, custodian } = network.ledgers.ashgrove
  const askAwhile = async () => {
    for (let i = 0; i < 4; i++) await Promise.all([ask(), seconds(1)])
  }
  const audit = await eventually('a verdict', async () => (await askAudit(network, record)).json)
  await network.tryAdmin('repair', '--wait') // It gives notice, and exits 1 for want of backing.
  await sender.call('ashgrove', users.issuer, token, 'mint', [custodian, parseUnits(audit.shortfall, 6)])
  await Promise.all([askAwhile(), seconds(7)]) // The lab's timelock is five.
  const deaf = await lyingNode(network.named('monitor/brindle').rpc, { lie: 'swallows transactions', told: {} })
  await eventually("the Vault's repair", async () => {
    await network.tryAs('admin', ['repair', '--wait'], { nodes: { brindle: deaf }, timeout: 20_000 })
    incident.epochs = await Promise.all(LEDGERS.map((ledger) => read(network.named(`monitor/${ledger}`), network.ledgers[ledger], 'epoch')))
    return incident.epochs[0] > 0
  })
  await askAwhile()
  for (const command of ['repair', 'resume']) await network.asAdmin(command, '--wait')
  await askAwhile()
  say('the bridge is repaired and resumed')
}

async function payInParts({ network, record, users, blocks }) {
  const [node] = network.validators('ashgrove')
  await network.asAdmin('caps', '--only', 'ashgrove', '--burst', BURST)
  const noted = { ...record, statuses: record.debts.parts }
  await eventually('the last part', async () => {
    const owed = await users.collectPart()
    await askHead(node, record, blocks)
    await seconds(6) // An answer may be 5 s old.
    await Promise.all(record.debts.large.map(({ tx }) => askEveryone(network, noted, tx)))
    return owed === 0
  })
}
