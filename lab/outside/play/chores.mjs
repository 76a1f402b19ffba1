// What users and operators do now and then, and the mistakes that they make.
import { readdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs'
import { get } from 'node:http'
import { join } from 'node:path'
import { eventually, http, rpc, timed } from './ask.mjs'
import { endorse, expectExit, forAnHour, note, passes } from './drills.mjs'
import { seconds } from './faults.mjs'
import { LEDGERS } from './wire.mjs'

/** docs/client.md: exit code 2 says that the run sent nothing. */
export async function tryRefusals(stage) {
  const { network, users, errands } = stage
  const wallet = errands.wallets[1]
  const pay = (...args) => network.run([...args, '--config', network.clientFile({}, wallet.keystore)])
  const orders = {
    'more than the largest transfer': ['deposit', '250000.000001'],
    'less than the least': ['deposit', '0.999999'],
    'more than the sender has': ['burn', '1'],
    'a deposit to a refused recipient': ['deposit', '5', '--to', users.refused.brindle[0]],
    'a deposit to the Escrow': ['deposit', '5', '--to', network.ledgers.ashgrove.custodian],
    'a deposit to the Minter': ['deposit', '5', '--to', network.ledgers.brindle.bridge],
  }
  for (const [what, args] of Object.entries(orders)) await expectExit(stage, `${what} is refused`, 2, /./, pay(...args))
  await expectExit(stage, 'an amount is never rounded', 2, /decimal/, pay('deposit', '1.0000001'))
  await expectExit(stage, 'an empty flag is a mistake', 64, /./, pay('deposit', '5', '--to', ''))
  await expectExit(stage, 'a quote is given', 0, /./, pay('deposit', '5', '--quote'))
  const nonces = await Promise.all(LEDGERS.map((ledger) => rpc(network.validators(ledger)[0], 'eth_getTransactionCount', wallet.address, 'pending')))
  note(stage, 'none of those sends anything', '0x0,0x0', nonces.join())
}

/** docs/api.md: one address gets at most an eighth of the 256 streams. */
export async function takeAllStreams(stage) {
  const url = `${stage.network.named('api-2').url}/v1/events`
  const open = (localAddress) => new Promise((resolve, reject) => get(url, { localAddress, agent: false }, resolve).on('error', reject))
  const greedy = await Promise.all(Array.from({ length: 300 }, () => open('127.0.0.2')))
  const another = await open('127.0.0.3')
  for (const response of [...greedy, another]) response.destroy()
  const granted = greedy.filter(({ statusCode }) => statusCode === 200).length
  note(stage, 'one client cannot take all the streams', true, granted > 0 && granted <= 32 && another.statusCode === 200, granted)
}

/** docs/signer.md and docs/operating.md: a wrong file, or a folder that is in use, ends the process and harms nothing. */
export async function misconfigure(stage) {
  const { network } = stage
  const { dir } = network.named('signer-5')
  const toml = readFileSync(join(dir, 'config.toml'), 'utf8').replace(/(listen = '[\d.]+):\d+/g, '$1:0')
  const run = (command, text) => {
    writeFileSync(join(dir, 'wrong.toml'), text)
    return network.run([...command, '--config', join(dir, 'wrong.toml')], 20_000)
  }
  const [ashgrove, brindle] = LEDGERS.map((ledger) => network.named(`signer-5/${ledger}`).rpc.replace('http://', ''))
  await expectExit(stage, 'a second signer in the same folder exits', 1, /another signer/, run(['signer'], toml))
  const node = network.spawn(network.validators('brindle')[0].command[0], network.validators('brindle')[0].command.slice(1), { stdio: 'ignore' })
  note(stage, 'so does a second validator', 1, await eventually('it to exit', () => node.exitCode, 20))
  await expectExit(stage, 'no cap can be set below the largest transfer', 1, /cap/i, network.tryAdmin('caps', '--burst', '250000'))
  const { error } = await timed(() => http(`${network.named('api-1').url}/v1/transfers?sendr=0x`))
  note(stage, 'the API refuses an unknown parameter', true, /^4(00|22) /.test(error), error)
  note(stage, '`trestle` links none of the lab', false, readFileSync(network.program).includes('trestle/lab'))
  await expectExit(stage, '`doctor` names a node of the wrong chain', 1, /chain/, run(['doctor', 'signer'], toml.replace(ashgrove, brindle)))
}

/** docs/runbooks/roles.md, with a thief who has the admin's key and, for a time, three signers' endorsements of its own guardian. */
export async function replaceAdmin(stage) {
  const { network, errands } = stage
  const [heir, puppet] = errands.wallets.slice(2)
  const asHeir = (...args) => network.tryAs(heir.keystore.match(/wallet-\d+/)[0], args, { timeout: 30_000 })
  const until = forAnHour()
  const executorsOf = async ({ address, keystore }) => {
    const { stdout, stderr } = await network.tryAs(keystore.match(/wallet-\d+/)[0], ['new-executor', address, '--wait'])
    return (stdout + stderr).match(/--executor [\w:,]+/)[0].split(' ')
  }
  const [ofHeir, ofPuppet] = await Promise.all([heir, puppet].map(executorsOf))
  const [honest, stolen] = await Promise.all([
    endorse(stage, 'replace', 'admin', heir.address, ...until, ...ofHeir),
    endorse(stage, 'replace', 'guardian', puppet.address, ...until, ...ofPuppet),
  ])
  const propose = (files) => network.tryAs('guardian', ['replace', 'admin', heir.address, ...files, ...until, ...ofHeir])
  await expectExit(stage, 'two signers cannot replace the admin', 1, /endorse/, propose(honest.slice(1)))
  await expectExit(stage, 'three and the guardian propose it', 0, /./, propose(honest))
  await network.asAdmin('replace', 'guardian', puppet.address, ...stolen, ...until, ...ofPuppet)
  await seconds(7) // The lab's timelock is five.
  await expectExit(stage, 'opposite proposals block each other', 1, /./, asHeir('accept', 'admin', heir.address))
  await network.asAdmin('withdraw', 'guardian')
  await seconds(2)
  await expectExit(stage, 'the new admin accepts', 0, /./, asHeir('accept', 'admin', heir.address))
  await seconds(2)
  for (const ledger of LEDGERS) {
    const mayPause = (executor) => passes(stage, ledger, executor, network.ledgers[ledger].bridge, 'pause')
    const executors = [network.holder('admin', ledger), ofHeir[1].match(`${ledger}:(\\w+)`)[1]]
    note(stage, `only the new admin has power on ${ledger}`, 'false,true', (await Promise.all(executors.map(mayPause))).join())
  }
}

/** docs/audit.md: a repaired incident is history. */
export async function auditInFull(stage) {
  const { code, json, stderr } = await stage.network.trestle(['audit', '--full'])
  note(stage, '`audit --full` lists a repaired theft as history', true, code === 0 && json.full && json.history.length > 0, stderr.slice(-400))
}

/** docs/signer.md: one damaged copy of its record is mended, and with two it abstains. */
export async function damageRecord(stage) {
  const { network } = stage
  const signer = network.named('signer-5')
  const files = () => readdirSync(join(signer.dir, 'data'), { recursive: true, withFileTypes: true })
  const copies = (pattern) => files().flatMap(({ parentPath, name }) => (pattern.test(name) ? join(parentPath, name) : []))
  const stateAfter = async (pattern, harm) => {
    await network.kill(signer)
    for (const file of copies(pattern)) harm(file)
    network.restart(signer)
    const signs = async () => (await http(`${signer.url}/v1/deposits/checkpoints`)).state === 'signing'
    return (await timed(() => eventually('it to sign', signs, 8))).error ? (await http(`${signer.url}/v1/deposits/checkpoints`)).state : 'signing'
  }
  const garble = (file) => writeFileSync(file, readFileSync(file).reverse())
  note(stage, 'a signer mends one damaged copy of its record', 'signing', await stateAfter(/^deposits.*\.a$/, garble))
  note(stage, 'it abstains if both are damaged', 'abstaining', await stateAfter(/^deposits/, garble))
  note(stage, 'it signs once they are moved away', 'signing', await stateAfter(/^deposits/, rmSync))
}
