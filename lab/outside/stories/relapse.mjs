// Three keys forge one payout. A stranger fills a block with transfers of nothing, and the repair is interrupted between the
// ledgers. Then an honest burn is made that equals the forgery, and the bridge is paused and repaired again while it is
// under way. A reorg drops the admin's first call for that pause.
import { concat, encodeFunctionData, pad, parseGwei, parseUnits, toHex } from 'viem'
import { eventually, read, rpc, timed, view } from '../play/ask.mjs'
import { decode } from '../play/blocks.mjs'
import { seconds } from '../play/faults.mjs'
import { forgery, invented } from '../play/forge.mjs'
import { lyingNode } from '../play/links.mjs'
import { HOSTED } from '../play/network.mjs'
import { askAudit } from '../play/questions.mjs'
import { bothPaused, expectIncident } from '../play/runbook.mjs'
import { abi, byLedger, LEDGERS, UNIT } from '../play/wire.mjs'

const UNITS = 30_000
/** More than a hosted node gives in one reply. */
const EMPTY_TRANSFERS = 12_000
/** Longer than the age that audit.md allows a head. Other nodes are cut off only just before the theft. */
const LONE_NODE_SECONDS = 65

export default {
  forms: ['plain', 'batched'],
  scenario: `${HOSTED}\n[ashgrove]\ndrop_admin = true\n`,
  before: expectIncident,

  async during(stage) {
    const { network, record, users, faults, errands } = stage
    const [payer] = errands.wallets
    const errand = Object.assign(errands.open('a burn that equals a forgery', 'brindle', payer, UNITS, 1), { loot: UNITS * UNIT })
    const nodesOf = (service) => byLedger((ledger) => network.named(`${service}/${ledger}`).rpc + network.nodePath)
    const audit = async (name, nodes = nodesOf('monitor')) => {
      record.incident.steps[name] = await askAudit(network, record, nodes)
    }

    await users.sendWhales()
    await faults.lag('signer-5/ashgrove signer-5/brindle', 600, async () => {
      await Promise.all([errands.fund(payer, 2 * UNITS), faults.background([['kill', 'coordinator-1', 6]]), seconds(LONE_NODE_SECONDS)])
      await faults.lag('signer-4/ashgrove signer-4/brindle', 600, async () => {
        await steal(stage, errand)
        await bothPaused(stage)
        await audit('robbed, through nodes that were just cut off', nodesOf('signer-4'))
      })
      await audit('robbed, through cut-off nodes', nodesOf('signer-5'))
    })
    await transferNothing(stage)
    await audit('robbed')
    await repairByHalves(stage)

    let paying
    await faults.strike('kill', 'coordinator-1 coordinator-2', async () => {
      paying = errands.pay(errand, 'the same again', undefined, ['--new-since', new Date().toISOString()])
      paying.catch(() => {}) // It is awaited below.
      await seconds(15)
      await audit('with the equal burn under way')
      await pauseThroughReorg(stage)
      for (const command of ['pause', 'repair', 'resume']) await network.asAdmin(command, '--wait')
    })
    users.whalesUntil = 0
    await paying
    await seconds(10)
  },
}

async function steal({ network, record, sender }, { sender: from, recipient, amount }) {
  const [node, end] = [network.named('monitor/ashgrove'), network.ledgers.ashgrove]
  const [thief, ...keys] = ['attacker', 'signer-1', 'signer-2', 'signer-3'].map((name) => network.account(name))
  // An honest delivery may take the entry's number first.
  await eventually('a forgery', async () => {
    const args = await forgery(end, keys, 0, await read(node, end, 'cursors'), [[], [], [invented('ashgrove', from, amount, recipient)]])
    const tx = await sender.call('ashgrove', thief, end.bridge, 'deliver', args, { gas: 1_000_000n, maxPriorityFeePerGas: parseGwei('100') })
    record.incident.txs.push(tx)
    const { logs } = await eventually('a receipt', () => rpc(node, 'eth_getTransactionReceipt', tx))
    return decode(logs).some(({ to }) => to === recipient)
  })
}

/** Creates a contract whose constructor sends the Escrow nothing, again and again. */
async function transferNothing({ network, sender }) {
  const { custodian, token } = network.ledgers.ashgrove
  const call = encodeFunctionData({ abi, functionName: 'transfer', args: [custodian, 0] })
  const start = concat(['0x6044603a5f3961', pad(toHex(EMPTY_TRANSFERS), { size: 2 })]) // Copy the call from the code's end; push the count.
  const loop = concat(['0x5b5f5f60445f5f73', token, '0x5af150600190038060095700']) // Call the token; count down; go back until zero.
  const data = concat([pad(concat([start, loop]), { size: 0x3a, dir: 'right' }), call])
  const tx = await sender.create('ashgrove', network.account('attacker'), data, 100_000_000n)
  const { logs } = await eventually('the empty transfers', () => rpc(network.named('monitor/ashgrove'), 'eth_getTransactionReceipt', tx))
  if (logs.length !== EMPTY_TRANSFERS) throw new Error(`the stranger made ${logs.length} transfers`)
}

/** The command is killed with only the Vault's repair made. The admin goes back to that step only if the resume refuses. */
async function repairByHalves({ network, record, sender, users, say }) {
  const { incident } = record
  const { token, custodian } = network.ledgers.ashgrove
  await network.tryAdmin('repair', '--wait') // It gives notice, and exits 1 for want of backing.
  incident.paidIn = Number(parseUnits(incident.steps.robbed.json.shortfall, 6))
  await sender.call('ashgrove', users.issuer, token, 'mint', [custodian, incident.paidIn])
  await seconds(7) // The lab's timelock is five.
  const deaf = await lyingNode(network.named('monitor/brindle').rpc, { lie: 'swallows transactions', told: {} })
  incident.steps.half = await network.tryAs('admin', ['repair', '--wait'], { nodes: { brindle: deaf }, timeout: 15_000 })
  incident.epochs = await Promise.all(LEDGERS.map((ledger) => read(network.named(`monitor/${ledger}`), network.ledgers[ledger], 'epoch')))
  incident.steps.resume = await network.tryAdmin('resume', '--wait')
  if (incident.steps.resume.code !== 0) for (const command of ['repair', 'resume']) await network.asAdmin(command, '--wait')
  say('the bridge is repaired and resumed')
}

async function pauseThroughReorg({ network, record, faults }) {
  const pausing = timed(() => network.tryAdmin('pause', '--wait'))
  await eventually('the pause', () => view(network.named('monitor/ashgrove'), network.ledgers.ashgrove.bridge, 'paused'))
  await seconds(1)
  const { orphaned } = await faults.reorg('ashgrove', { depth: 6, drop_share: 1 })
  const { result, ...times } = await pausing
  record.incident.steps.pause = { ...result, ...times, orphaned }
}
