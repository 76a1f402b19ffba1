// Deploying, moving and winding down a bridge that charges fees (docs/deploying.md, docs/runbooks/upgrade.md and loss.md).
import { copyFileSync, readFileSync, renameSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { formatUnits, maxUint256, parseGwei, toHex, zeroHash } from 'viem'
import { eventually, read, repeat, rpc, statusOf, timed, view } from './ask.mjs'
import { endorse, expectExit, forAnHour, note, passes } from './drills.mjs'
import { seconds } from './faults.mjs'
import { forgery, invented } from './forge.mjs'
import { nodeFlags } from './network.mjs'
import { askAudit } from './questions.mjs'
import { bothPaused } from './runbook.mjs'
import { byLedger, LEDGERS, laneOf, UNIT } from './wire.mjs'

export const FEES_GWEI = [1, 2, 3]
export const FEE_RECIPIENT = `0x${'fee0'.repeat(10)}`
export const SERVICES = /^(signer-\d|coordinator-\d|monitor|api-\d)$/
export const feeFor = (amount) => parseGwei(`${FEES_GWEI[laneOf(amount)]}`)

const LOOT = 40_000 * UNIT
const nodeOf = (network, ledger) => network.named(`monitor/${ledger}`)

/**
 * Deploys so many `contracts` on each ledger from a plan with the settings `top` and `each(ledger)`, and gives the file and its tables. First each of
 * `mistakes` is tried, which has a URL for Brindle's node and the words of its refusal. The first run of the true plan is killed.
 */
export async function deploy(stage, name, deployer, { contracts, top, each = () => '', mistakes }) {
  const { network } = stage
  const [config, file] = [`${name}-plan.toml`, `${name}.toml`].map((path) => join(network.dir, path))
  const run = (brindle, timeout = 180_000) => {
    const urls = { ashgrove: nodeOf(network, 'ashgrove').rpc, brindle }
    const sections = LEDGERS.map((ledger) => `[${ledger}]\nurls = ["${urls[ledger]}"]\nchain_id = ${network.ledgers[ledger].chain_id}\n${each(ledger)}`)
    writeFileSync(config, [top, `[key]\nkeystore = "${deployer.keystore}"\npassword_file = "keys/password"`, ...sections].join('\n'))
    return network.run(['deploy', '--send', '--config', config, '--out', file], timeout)
  }
  const nonces = async () =>
    (await Promise.all(LEDGERS.map((ledger) => rpc(nodeOf(network, ledger), 'eth_getTransactionCount', deployer.address, 'pending')))).map(Number)
  for (const [what, [url, words]] of Object.entries({ 'of the wrong chain': [nodeOf(network, 'ashgrove').rpc, /chain/], ...mistakes })) {
    await expectExit(stage, `\`deploy\` refuses a node ${what}`, 1, words, run(url))
  }
  note(stage, 'a refused plan sends nothing', '0,0', (await nonces()).join())
  await run(nodeOf(network, 'brindle').rpc, 8000)
  const { code, stderr } = await expectExit(stage, '`deploy` carries on after a crash', 0, /./, run(nodeOf(network, 'brindle').rpc))
  if (code !== 0) throw new Error(stderr)

  const tables = byLedger((ledger) => {
    const lines = readFileSync(file, 'utf8')
      .split(/^\[/m)
      .find((table) => table.startsWith(ledger))
      .matchAll(/^(\w+) = (.*)/gm)
    return Object.fromEntries([...lines].map(([, key, value]) => [key, JSON.parse(value.replaceAll("'", '"'))]))
  })
  note(stage, 'it creates each contract once', contracts.join(), (await nonces()).join())
  return { file, tables }
}

/** Puts a deployment file in the place of the one that every service and command reads. */
export function publish({ deployment }, file) {
  copyFileSync(deployment, `${deployment}.old`)
  copyFileSync(file, `${deployment}.new`)
  renameSync(`${deployment}.new`, deployment)
}

/** The runbook's six steps. */
export async function move(stage) {
  const { network, record, sender, users, faults, errands, say } = stage
  const { file, tables } = await deploy(stage, 'successor', errands.wallets[7], { contracts: [7, 8], top: 'predecessor = "deployment.toml"' })
  for (const ledger of LEDGERS) record.ledgers[ledger].successor = tables[ledger].bridge
  const approve = (wallet) =>
    sender.call('ashgrove', wallet, tables.ashgrove.token, 'approve', [tables.ashgrove.bridge, maxUint256], { ifDropped: () => approve(wallet) })
  await Promise.all(users.wallets.map(approve))

  const asSigner = (...args) => network.run([...args, '--config', join(network.named('signer-1').dir, 'config.toml')])
  await expectExit(stage, 'no signer endorses before it has the new file', 1, /deployment/, asSigner('endorse', 'hand-over', file, ...forAnHour(), '--sign'))
  publish(network, file)
  network.listed = tables
  await expectExit(stage, '`doctor` passes a signer with the new file', 0, /./, asSigner('doctor', 'signer'))
  for (const { name } of network.matching(SERVICES)) await faults.strike('kill', name, 0)

  const moving = new AbortController()
  const following = LEDGERS.map((ledger) => repeat(moving.signal, 300, () => timed(() => sendToEndInService(network, ledger))))
  record.move = { audits: [] }
  try {
    for (const ledger of LEDGERS.toReversed()) {
      const until = forAnHour()
      const files = await eventually('the endorsements', () => endorse(stage, 'hand-over', file, ...until), 30)
      await expectExit(stage, 'two endorsements move nothing', 1, /endorse/, network.tryAdmin('hand-over', file, ...files.slice(1), ...until))
      await Promise.all([network.asAdmin('hand-over', file, ...files, ...until, '--wait'), undoOnce(stage, ledger)])
      record.move.audits.push(
        await askAudit(
          network,
          record,
          byLedger((each) => nodeOf(network, each).rpc),
        ),
      )
      say(`${ledger} has moved`)
    }
  } finally {
    moving.abort()
    await Promise.all(following)
  }
  const nodes = nodeFlags((ledger) => nodeOf(network, ledger).rpc)
  await expectExit(
    stage,
    'the old file says that the bridge has moved',
    1,
    /moved|in service/,
    network.run(['audit', '--deployment', `${network.deployment}.old`, ...nodes]),
  )
}

async function sendToEndInService(network, ledger) {
  const { endpoint } = await read(nodeOf(network, ledger), network.ledgers[ledger], 'contracts')
  network.ledgers = { ...network.ledgers, [ledger]: { ...network.ledgers[ledger], bridge: endpoint } }
}

/** A reorg replaces the block of the handover. */
async function undoOnce({ network, faults }, ledger) {
  await eventually('the handover', () => network.ledgers[ledger].bridge === network.listed[ledger].bridge)
  await faults.reorg(ledger, { depth: ledger === 'ashgrove' ? 4 : 2 })
}

export async function tryFees(stage) {
  const { network, users } = stage
  for (const amount of [5 * UNIT, 5000 * UNIT, 50_000 * UNIT]) {
    const order = { recipient: users.recipients[0], amount, lifetime: 0, ref: zeroHash }
    const pay = (extra) =>
      passes(stage, 'ashgrove', users.wallets[9].address, network.ledgers.ashgrove.bridge, 'deposit', [order], toHex(feeFor(amount) + extra))
    note(stage, `only the exact fee of ${amount / UNIT} passes`, 'false,true,false', (await Promise.all([-1n, 0n, 1n].map(pay))).join())
  }
}

export async function collectFees({ network, record }) {
  await network.asAdmin('collect-fees')
  await seconds(2)
  record.move.fees = { gwei: FEES_GWEI }
  for (const ledger of LEDGERS) record.move.fees[ledger] = Number(await rpc(network.validators(ledger)[0], 'eth_getBalance', FEE_RECIPIENT, 'latest'))
}

/** Three keys rob the Escrow. It notes the timestamps of that block, and of each ledger's pause. */
export async function rob(stage) {
  const { network, record, sender } = stage
  const [node, end] = [nodeOf(network, 'ashgrove'), network.ledgers.ashgrove]
  const [thief, ...keys] = ['attacker', 'signer-1', 'signer-2', 'signer-3'].map((name) => network.account(name))
  const { epoch, cursors } = await statusOf(node, end)
  const args = await forgery(end, keys, epoch, cursors, [[], [], [invented('ashgrove', thief.address, LOOT)]])
  const tx = await sender.call('ashgrove', thief, end.bridge, 'deliver', args, { gas: 1_000_000n })
  await bothPaused(stage)
  const stampOf = async (ledger, number) => 1000 * Number((await rpc(nodeOf(network, ledger), 'eth_getBlockByNumber', toHex(Number(number)), false)).timestamp)
  const pausedAt = async (ledger) => stampOf(ledger, (await statusOf(nodeOf(network, ledger), network.ledgers[ledger])).lastPause.pausedAt)
  const { status, blockNumber } = await rpc(node, 'eth_getTransactionReceipt', tx)
  record.move.robbery = { passed: status === '0x1', at: await stampOf('ashgrove', blockNumber), pauses: await Promise.all(LEDGERS.map(pausedAt)) }
}

/** The runbook's steps after a theft, when the claims are `due`. `steps` are the admin's commands that only a first loss needs. `repaired` runs in the pause, after the repair. */
export async function shareLoss(stage, due, steps, repaired) {
  const { network, say } = stage
  for (const command of [['pause'], ['repair', '--no-refill']]) await network.asAdmin(...command, '--wait')
  await network.noteRepairs()
  await repaired?.()
  await expectExit(stage, 'no resume forgives a loss', 1, /short|fault|sound/i, network.tryAdmin('resume', '--force'))
  for (const step of steps) await network.asAdmin(step, '--wait')
  const [total, tooLow] = [due, due - 1].map((amount) => formatUnits(BigInt(amount), 6))
  const signer = join(network.named('signer-1').dir, 'config.toml')
  await expectExit(
    stage,
    'no signer endorses a total that is a millionth out',
    1,
    /total|claims/,
    network.run(['endorse', 'claims', tooLow, '--sign', '--config', signer]),
  )
  await network.asAdmin('share-loss', total, ...(await eventually('the endorsements', () => endorse(stage, 'claims', total), 30)), '--wait')
  await network.asAdmin('resume', '--wait')
  say('the loss is shared')
}

/** The Escrow is robbed with a deposit and a burn under way, and nobody makes it good. One claim of each kind then leaves. `meanwhile` and `repaired` run in the pause, before and after the repair. */
export async function windDown(stage, meanwhile, repaired) {
  const { network, record, sender, users, errands } = stage
  const [node, { token, custodian, bridge, reader, inbox }] = [nodeOf(network, 'ashgrove'), network.ledgers.ashgrove]
  const [depositor, early, late] = errands.wallets.slice(2)
  const [creditor] = users.refused.ashgrove
  const dollarsOf = (account) => view(node, token, 'balanceOf', [account])
  const pay = (wallet, ...args) => network.trestle([...args, '--config', network.clientFile({}, wallet)], 120_000)
  const claims = [
    { what: 'a deposit that was waiting', account: depositor.address, amount: 30_001 * UNIT },
    { what: 'a burn that was waiting', account: early.address, amount: 30_002 * UNIT },
    { what: 'a later burn', account: late.address, amount: 703 * UNIT },
    { what: 'a debt', account: creditor, amount: await view(node, custodian, 'owed', [creditor]) },
  ]
  const holder = 'keys/wallet-20.json'
  await Promise.all([pay(depositor.keystore, 'deposit', '30001'), pay(holder, 'burn', '30002', '--to', early.address)])
  const due = await dollarsOf(custodian) // Nobody has made a gift, so the claims are all that it holds.
  await rob(stage)
  for (const claim of claims) claim.before = await dollarsOf(claim.account)

  await meanwhile?.()
  await shareLoss(stage, due, ['wind-down'], repaired)

  await expectExit(stage, 'a wind-down takes no deposit', 2, /wind/, pay(depositor.keystore, 'deposit', '5'))
  await sender.call('ashgrove', users.issuer, token, 'unBlacklist', [creditor])
  await sender.call('ashgrove', users.issuer, bridge, 'payDebt', [creditor])
  const { json } = await pay(holder, 'burn', '703', '--to', late.address, '--wait')
  for (const claim of claims) claim.got = await eventually(claim.what, async () => (await dollarsOf(claim.account)) - claim.before || false)
  const [, { ratio }] = await view(node, reader, 'statusAndBooks', [inbox])
  record.move.loss = { due, lost: LOOT, ratio, claims, told: json?.paid_out }
  await expectExit(stage, 'the audit finds a shared loss sound', 0, /Sound/, network.run(['audit']))
}
