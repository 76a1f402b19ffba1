// The operators in an incident: they hear the monitor's alerts, and follow docs/runbooks/recovery.md.
import { readdirSync, readFileSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { parseUnits } from 'viem'
import { eventually, serve, view } from './ask.mjs'
import { seconds } from './faults.mjs'
import { askAudit } from './questions.mjs'

const NEW_KEY = 'keystore = "new-key.json"\npassword_file = "new-password"'
const twice = (network, ...args) => network.asAdmin(...args).then(() => network.asAdmin(...args))

export async function hearAlerts({ network, record }) {
  record.alerts = []
  const url = await serve(0, (_, response, body) => {
    record.alerts.push({ at: Date.now(), ...JSON.parse(body) })
    response.end()
  })
  await network.reconfigure(network.named('monitor'), (toml) => `webhook = "${url}"\n${toml}`)
}

export function expectIncident(stage) {
  stage.record.incident = { thief: stage.network.account('attacker').address.toLowerCase(), txs: [], takenEarly: [], steps: {} }
  return hearAlerts(stage)
}

export async function bothPaused({ network, say }) {
  const paused = (ledger) => view(network.named(`monitor/${ledger}`), network.ledgers[ledger].bridge, 'paused')
  await eventually('the monitor to pause both ledgers', async () => (await paused('ashgrove')) && paused('brindle'), 30)
  say('both ledgers are paused')
}

export function recover(stage, stolen) {
  stage.network.recovery = followRunbook(stage, stolen)
  return stage.network.recovery
}

/** The runbook's seven steps. Each command that changes something is run twice, as after an interruption. */
async function followRunbook({ network, record, sender, users, faults, say }, stolen) {
  const { incident } = record
  await seconds(3)
  const evidence = join(network.named('monitor').dir, 'data/evidence')
  incident.evidence = readdirSync(evidence).map((file) => readFileSync(join(evidence, file), 'utf8'))
  await twice(network, 'pause')
  incident.audit = await askAudit(network, record)
  incident.steps.earlyResume = await network.tryAdmin('resume')

  if (stolen) await rotate({ network, record, faults }, stolen)
  await network.tryAdmin('repair', '--wait') // It gives notice, and exits 1 for want of backing.
  incident.steps.check = await network.tryAdmin('repair', '--check')
  await seconds(7) // The lab's timelock is five.
  incident.steps.unbackedRepair = await network.tryAdmin('repair')

  const { token, custodian } = network.ledgers.ashgrove
  incident.paidIn = Number(parseUnits(incident.audit.json.shortfall, 6))
  incident.paidInAt = Date.now()
  await sender.call('ashgrove', users.issuer, token, 'mint', [custodian, incident.paidIn])
  await seconds(3)
  await twice(network, 'repair', '--wait')
  await network.noteRepairs()
  incident.repairedAudit = await askAudit(network, record)
  await twice(network, 'resume', '--wait')
  say('the bridge is repaired and resumed')
}

/** docs/admin.md: the signer carries on with its old key until the change has been made, and is then restarted. */
export async function rotateWhileRunning({ network, record, faults }, name) {
  const change = ['rotate', '--remove', record.signers[name], '--add', await newKey(network, name)]
  await network.asAdmin(...change)
  await seconds(7) // The lab's timelock is five.
  await network.asAdmin(...change)
  await useNewKey(faults, name)
}

const useNewKey = (faults, name) => faults.reconfigureSigner(name, (toml) => toml.replace(/keystore = .*\npassword_file = .*/, NEW_KEY))

async function rotate({ network, record, faults }, stolen) {
  const added = await Promise.all(stolen.map((name) => newKey(network, name)))
  await twice(network, 'rotate', '--remove', stolen.map((name) => record.signers[name]).join(), '--add', added.join(), '--wait')
  for (const name of stolen) await useNewKey(faults, name)
}

async function newKey(network, name) {
  const file = join(network.named(name).dir, 'new-key.toml')
  writeFileSync(file, `[key]\n${NEW_KEY}\n`)
  await network.run(['keys', 'new', '--config', file])
  return `0x${JSON.parse(readFileSync(join(network.named(name).dir, 'new-key.json'), 'utf8')).address}`
}
