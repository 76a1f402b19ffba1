// The admin is a multisig, and makes slips. It alters a repair by hand, so that true debts are struck and true transfers passed over,
// and resumes by hand. Then, three times, it sends a resume that was printed before the other ledger was robbed.
import { randomBytes } from 'node:crypto'
import { decodeFunctionData, encodeFunctionData, parseGwei, parseUnits, toHex } from 'viem'
import { eventually, pick, rpc, statusOf, view } from '../play/ask.mjs'
import { expectExit, note } from '../play/drills.mjs'
import { seconds } from '../play/faults.mjs'
import { forgery, invented, recentEntries } from '../play/forge.mjs'
import { nodeFlags } from '../play/network.mjs'
import { askAudit } from '../play/questions.mjs'
import { bothPaused, expectIncident } from '../play/runbook.mjs'
import { askEveryone } from '../play/watchers.mjs'
import { abi, byLedger, LEDGERS, other, UNIT } from '../play/wire.mjs'

export default {
  forms: ['plain', 'batched'],
  rate: 10,
  feedsOf: /^$/,
  scenario: 'duration = "1m"\n\n[ashgrove]\nconfirmations = [8, 9, 10]\n',
  before: expectIncident,

  async during(stage) {
    const { network, record, users, faults } = stage
    record.slips = { harmed: [], afterwards: [], resumes: [] }
    await users.sendWhales()
    await faults.background([['kill', 'coordinator-1', 6]])
    // The repair needs a debt of each creditor to strike.
    await Promise.all(users.refused.ashgrove.map((creditor) => users.pay('brindle', users.wallets[4], 5, creditor)))
    await seconds(10)
    await repairByHand(stage)
    const first = pick(LEDGERS)
    await resumeLate(stage, first, 'up')
    await resumeLate(stage, other(first), 'wiped after its pause')
    await resumeLate(stage, pick(LEDGERS), 'down for the theft, and wiped')
    await seconds(15)
    await Promise.all(record.slips.harmed.map(({ tx }) => askEveryone(network, { ...record, statuses: record.slips.afterwards }, tx)))
  },
}

const stateOf = ({ network }, ledger) => statusOf(network.named(`monitor/${ledger}`), network.ledgers[ledger])

/** What a command prints for a multisig: each ledger's last call of the executor. */
async function print({ network }, command) {
  const nodes = nodeFlags((ledger) => network.named(`monitor/${ledger}`).rpc)
  const attempt = async () => {
    const { stdout, stderr } = await network.run(['admin', command, '--calldata', '--deployment', network.deployment, ...nodes])
    const calls = [...stdout.matchAll(/chain (\d+)\s+to +\S+\s+data +(\S+)/g)]
    if (!calls.length) throw new Error(stdout + stderr)
    return byLedger((ledger) => calls.findLast(([, chain]) => Number(chain) === network.ledgers[ledger].chain_id)[2])
  }
  return eventually(`the calls of ${command}`, attempt)
}

/** The command uses the admin's key too, so the nonce is read each time. */
async function sendAsAdmin({ network, sender }, ledger, data) {
  const [admin, node] = [network.account('admin'), network.named(`monitor/${ledger}`)]
  const nonce = Number(await rpc(node, 'eth_getTransactionCount', admin.address, 'latest'))
  const tx = await sender.send(ledger, admin, { to: network.holder('admin', ledger), data, nonce, gas: 3_000_000n })
  const { status } = await eventually('a receipt', () => rpc(node, 'eth_getTransactionReceipt', tx))
  return { tx, passed: status === '0x1' }
}

/** The calls in a printed command, each with its `target`, `functionName` and `args`. */
const callsIn = (data) => decodeFunctionData({ abi, data }).args[3].map(({ target, data }) => ({ target, ...decodeFunctionData({ abi, data }) }))
const dataOf = ({ functionName, args }) => encodeFunctionData({ abi, functionName, args })

/** Has the executor make calls, as a new command. */
async function runByHand(stage, ledger, calls) {
  const { network } = stage
  const history = await view(network.named(`monitor/${ledger}`), network.holder('admin', ledger), 'history')
  const args = [toHex(randomBytes(32)), history, 2 ** 32, calls.map((call) => ({ target: call.target, data: dataOf(call) }))]
  return (await sendAsAdmin(stage, ledger, dataOf({ functionName: 'run', args }))).passed
}

/** Three keys pay the thief. From the Vault they also forge a debt. */
async function rob(stage, ledger) {
  const { network, record, sender, users } = stage
  const end = network.ledgers[ledger]
  const [thief, ...keys] = ['attacker', 'signer-1', 'signer-2', 'signer-3'].map((name) => network.account(name))
  const debts = ledger === 'ashgrove' ? [invented(ledger, thief.address, 3000 * UNIT, users.refused.ashgrove[0])] : []
  return eventually('a forgery', async () => {
    const { cursors, epoch } = await stateOf(stage, ledger)
    const args = await forgery(end, keys, epoch, cursors, [[], debts, [invented(ledger, thief.address, 40_000 * UNIT)]])
    const tx = await sender.call(ledger, thief, end.bridge, 'deliver', args, { gas: 1_000_000n, maxPriorityFeePerGas: parseGwei('100') })
    record.incident.txs.push(tx)
    const { logs } = await eventually('a receipt', () => rpc(network.named(`monitor/${ledger}`), 'eth_getTransactionReceipt', tx))
    return logs.some(({ address, topics }) => address === end.token && topics[2]?.endsWith(thief.address.slice(2).toLowerCase())) && tx
  })
}

async function payIn({ network, record, sender, users }) {
  const { token, custodian } = network.ledgers.ashgrove
  const { shortfall } = await eventually('a verdict', async () => (await askAudit(network, record)).json)
  await sender.call('ashgrove', users.issuer, token, 'mint', [custodian, parseUnits(shortfall, 6)])
  await seconds(2)
}

async function recover({ network, say }) {
  for (const command of ['pause', 'repair', 'resume']) await network.asAdmin(command, '--wait')
  say('the bridge is repaired and resumed')
}

async function repairByHand(stage) {
  const { network, record, users, say } = stage
  await rob(stage, 'ashgrove')
  await bothPaused(stage)
  await payIn(stage)
  const planned = await print(stage, 'repair')
  const calls = byLedger((ledger) => callsIn(planned[ledger]))
  const isAlone = ({ tx }) => record.txs.find(({ hash }) => hash === tx)?.amounts.length === 1
  for (const ledger of LEDGERS) {
    const [[plan], [, debts] = []] = ['repair', 'correctDebts'].map((name) => calls[ledger].find(({ functionName }) => functionName === name)?.args)
    const sent = await recentEntries(network.named(`monitor/${other(ledger)}`), network.ledgers[other(ledger)].bridge, 1000)
    const isDue = ({ lane, number }) => number > plan.cursors[lane].count
    const passedOver = pick(sent.filter((entry) => entry.lane === 0 && isDue(entry) && isAlone(entry) && users.recipients.includes(entry.recipient)))
    plan.voids.push({ lane: 0, chunk: BigInt((passedOver.number - 1) >> 8), bits: 1n << BigInt((passedOver.number - 1) % 256) })
    plan.values[0] += BigInt(passedOver.amount)
    record.slips.harmed.push({ ...passedOver, ends: ledger === 'brindle' ? 'minted' : 'released' })
    for (const creditor of debts ? users.refused.ashgrove : []) {
      const struck = pick(sent.filter((entry) => entry.recipient === creditor && !isDue(entry) && isAlone(entry)))
      const events = Object.values(record.blocks)
        .filter(({ hash }) => !record.reorgs.some(({ orphaned }) => orphaned.includes(hash)))
        .flatMap(({ events }) => events)
      debts.push(events.find(({ name, amount }) => name === 'Parked' && amount === struck.amount))
      record.slips.harmed.push({ ...struck, ends: 'owed' })
    }
  }
  for (const ledger of LEDGERS) {
    const notice = (call) => ({ target: network.ledgers[ledger].governance, functionName: 'schedule', args: [call.target, dataOf(call)] })
    await runByHand(stage, ledger, calls[ledger].filter(({ functionName }) => functionName !== 'refill').map(notice))
  }
  await expectExit(stage, '`repair --check` refuses an altered plan', 1, /./, network.tryAdmin('repair', '--check'))
  await seconds(6) // The lab's timelock is five.
  for (const ledger of LEDGERS) note(stage, `${ledger} takes the altered repair`, true, await runByHand(stage, ledger, calls[ledger]))
  say('an altered repair is made')
  await seconds(12)
  const askAboutHarm = () => Promise.all(record.slips.harmed.map(({ tx }) => askEveryone(network, record, tx)))
  const audit = async (when) => {
    const { json } = await eventually('a verdict', () => askAudit(network, record).then((report) => report.json && report))
    note(stage, `the audit finds transfers lost ${when}`, true, !json.sound && json.faults.some(({ kind }) => kind === 'lost'), json.faults)
  }
  await Promise.all([audit('before the resume'), askAboutHarm()])
  await expectExit(stage, '`resume` refuses after an altered repair', 1, /audit|fault|sound/, network.tryAdmin('resume'))
  await expectExit(stage, 'so does `resume --force`', 1, /audit|fault|sound/, network.tryAdmin('resume', '--force'))
  for (const ledger of LEDGERS) {
    const [{ lastPause }, { cures }] = await Promise.all([ledger, other(ledger)].map((each) => stateOf(stage, each)))
    const resume = { target: network.ledgers[ledger].bridge, functionName: 'resume', args: [lastPause.id, cures] }
    note(stage, `${ledger} is resumed by hand`, true, await runByHand(stage, ledger, [resume]))
  }
  await seconds(15 + 10 * Math.random())
  await Promise.all([audit('after one by hand'), askAboutHarm()])
  await recover(stage)
  await seconds(10)
}

/** Both resumes are printed. That of `robbed` is sent, and the other only after a theft from it. */
async function resumeLate(stage, robbed, monitor) {
  const { network, record, faults, say } = stage
  say(`a resume is sent after ${robbed} is robbed; the monitor is ${monitor}`)
  await network.asAdmin('pause', '--wait')
  const resumes = await print(stage, 'resume')
  note(stage, 'a printed resume passes', true, (await sendAsAdmin(stage, robbed, resumes[robbed])).passed)
  await seconds(3 * Math.random())
  const noted = { robbed, monitor }
  const steal = async () => {
    noted.theft = await rob(stage, robbed)
  }
  const resume = async () => {
    await seconds(3 * Math.random())
    noted.resume = await sendAsAdmin(stage, other(robbed), resumes[other(robbed)])
  }
  if (monitor.startsWith('down')) noted.back = (await faults.strike('wipe', 'monitor', () => steal().then(resume))).ready
  else {
    await steal().then(() => bothPaused(stage))
    if (monitor === 'up') await resume()
    else noted.back = (await faults.strike('wipe', 'monitor', resume)).ready
  }
  await seconds(8)
  record.slips.resumes.push({ ...noted, at: Date.now() })
  note(stage, 'a printed command runs once', false, (await sendAsAdmin(stage, robbed, resumes[robbed])).passed)
  note(stage, 'a resume ends only the pause that it names', false, await runByHand(stage, robbed, callsIn(resumes[robbed])))
  await network.asAdmin('pause')
  await payIn(stage)
  await recover(stage)
  await seconds(8)
}
