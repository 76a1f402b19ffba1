// A full network from `trestle-lab up`, handled as an operator would: by network.json, signals and folders.

import { execFile, spawn } from 'node:child_process'
import { createDecipheriv, scryptSync } from 'node:crypto'
import { openSync, readdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { setTimeout as sleep } from 'node:timers/promises'
import { privateKeyToAccount } from 'viem/accounts'
import { eventually, http, statusOf, view } from './ask.mjs'
import { LEDGERS } from './wire.mjs'

const [WALLETS, SPARE_WALLETS] = [21, 8]
const FREEZE_LIMIT_MS = 90_000

/** Whether the kernel reports every thread of a process as stopped. */
function isStopped(pid) {
  try {
    return readdirSync(`/proc/${pid}/task`).every((thread) => /^State:\s+T/m.test(readFileSync(`/proc/${pid}/task/${thread}/status`, 'utf8')))
  } catch {
    return false // A thread ended while the list was being read.
  }
}

/** The fields of a process's line in /proc, from its state on. One that has ended has none. */
function statOf(pid) {
  try {
    return readFileSync(`/proc/${pid}/stat`, 'utf8').split(') ').at(-1).split(' ')
  } catch {
    return []
  }
}

/** Some processes and all their descendants, parents first. */
function withDescendants(pids) {
  const all = readdirSync('/proc').flatMap((name) => (/^\d+$/.test(name) ? { pid: Number(name), parent: Number(statOf(name)[1]) } : []))
  const from = (pid) => [pid, ...all.filter(({ parent }) => parent === pid).flatMap((child) => from(child.pid))]
  return pids.flatMap(from)
}

/** Only the database is more than one process. */
const pidsOf = ({ name, pid }) => (name.startsWith('gateway-db') ? withDescendants([pid]) : [pid])

/** The first process must exist. Its descendants may have ended by themselves. */
function signal([first, ...descendants], name) {
  process.kill(first, name)
  for (const pid of descendants) {
    try {
      process.kill(pid, name)
    } catch (error) {
      if (error.code !== 'ESRCH') throw error
    }
  }
}

/** When a process began, if it exists. A busy machine soon gives its ID to another. */
const birthOf = (pid) => statOf(pid)[19]

/** A scenario in which the services' nodes have the limits of a hosted provider, and stock geth's fee cap. */
export const HOSTED = 'duration = "1m"\n\n[providers]\nmax_reply_mib = 10\nmax_logs = 10_000\nmax_range = 2_000\nfee_cap = 1\nkeep_states = 128\n'

/** A lone URL must say that it is no load balancer, or a reader cannot tell of a transaction that it does not show. */
const declared = (urls) => (urls.length === 1 ? [`${urls[0]}#one-node`] : urls)

/** The flags that give a command one node of each ledger. */
export const nodeFlags = (urlOf) => LEDGERS.flatMap((ledger) => [`--${ledger}`, ...declared([urlOf(ledger)])])

/** An edit of a config that gives it other nodes of some ledgers. */
export const withNodes = (nodes) => (toml) =>
  Object.entries(nodes).reduce(
    (text, [ledger, urls]) => text.replace(new RegExp(`(\\[${ledger}\\]\\n[^[]*?)urls = .*`), `$1urls = ${JSON.stringify(declared(urls))}`),
    toml,
  )

export class Network {
  #restarted = new Set()
  #clientFiles = 0

  static async start(bin, dir, { ashgroveSeconds, scenario }) {
    const network = Object.assign(new Network(), { bin, dir, program: join(bin, 'trestle'), nodePath: scenario ? '/provider' : '' })
    network.client = join(dir, 'client.toml')
    network.blockSeconds = { ashgrove: ashgroveSeconds, brindle: 1 }
    const flags = ['--dir', dir, '--float', 0, '--wallets', WALLETS + SPARE_WALLETS, '--ashgrove-block-time', `${ashgroveSeconds}s`]
    if (scenario) {
      writeFileSync(`${dir}.toml`, scenario)
      flags.push('--scenario', `${dir}.toml`)
    }
    const log = openSync(`${dir}.log`, 'w')
    network.up = spawn(join(bin, 'trestle-lab'), ['up', ...flags], { stdio: ['ignore', log, log] })
    process.on('exit', () => network.stop())
    const manifest = () => JSON.parse(readFileSync(join(dir, 'network.json'), 'utf8'))
    Object.assign(network, await eventually(`the network (see ${dir}.log)`, manifest))
    process.on('exit', () => network.eraseData()) // A story that breaks off must not fill the disk.
    await network.serve(network.ledgers)
    network.spareWallets = network.wallets
      .splice(WALLETS)
      .map(({ private_key }, i) => ({ ...privateKeyToAccount(private_key), keystore: `keys/wallet-${WALLETS + i + 1}.json` }))
    await Promise.all(network.matching(/^(coordinator|api|gateway)-\d/).map((member) => network.#useDefaults(member)))
    return network
  }

  /** Takes up a deployment that is whole from the blocks `opened` on. Clients are given what is `listed`, and `ledgers` has the ends in service. */
  async serve(listed, opened = {}) {
    Object.assign(this, { listed, ledgers: {} })
    for (const ledger of LEDGERS) {
      const [node] = this.validators(ledger)
      const { governance, references, slot } = (await statusOf(node, listed[ledger])).contracts
      const executors = { admin: await view(node, governance, 'admin'), guardian: await view(node, governance, 'guardian') }
      const known = { ledger, governance, references, slot, executors, opened: opened[ledger] ?? 0, blockSeconds: this.blockSeconds[ledger] }
      this.ledgers[ledger] = { ...listed[ledger], ...known }
    }
  }

  /** The address that the contracts know a role by. The admin and the guardian act through executors. */
  holder = (role, ledger) => this.ledgers[ledger].executors[role] ?? this.account(role).address

  /** The lab gives coordinators ten times the default gas, and replicas less patience with an old head. An operator would have neither. */
  async #useDefaults(member) {
    await this.reconfigure(member, (toml) => toml.replace(/^(max_tx_gas|max_entries_in_flight|max_head_age) = .*\n/gm, ''))
    await this.ready(member)
  }

  /** The supervisor takes its own processes with it, but not those that were started again by hand. */
  stop() {
    const running = [...this.#restarted, this.up].filter(({ exitCode, signalCode }) => exitCode === null && signalCode === null)
    if (running.length) signal(withDescendants(running.map(({ pid }) => pid)), 'SIGKILL')
  }

  eraseData() {
    const folders = this.processes.flatMap(({ dir }) => [join(dir, 'data'), join(dir, 'copy')])
    for (const folder of [...folders, join(this.dir, 'genesis')]) rmSync(folder, { recursive: true, force: true, maxRetries: 10 })
  }

  /** A server that panics in a request drops that connection and carries on, so only its log shows it. */
  panics() {
    const linesOf = ({ dir }) => readFileSync(join(dir, 'log'), 'utf8').split('\n')
    return this.processes.flatMap((member) => linesOf(member).flatMap((line) => (/\bpanic\b/.test(line) ? `${member.name}: ${line.slice(0, 600)}` : [])))
  }

  named = (name) => this.processes.find((member) => member.name === name)
  matching = (pattern) => this.processes.filter(({ name }) => pattern.test(name))
  nodes = (ledger) => this.processes.filter((member) => member.ledger === ledger)
  validators = (ledger) => this.matching(new RegExp(`^${ledger}/validator`))
  control = (node, path, body, timeout) => http(node.control + path, { body, timeout, token: this.control_token })

  leader(ledger) {
    const leads = async (node) => ((await this.control(node, '/status', undefined, 1000)).leader ? node : Promise.reject())
    return eventually(`a leader of ${ledger}`, () => Promise.any(this.validators(ledger).map(leads)))
  }

  /** A coordinator or a halted signer is not ready while the bridge needs a repair, so its time counts from the end of any `recovery`. */
  async ready(member) {
    if (member.name.startsWith('coordinator')) await Promise.allSettled([this.recovery])
    const ask = async () => (member.rpc ? (await this.control(member, '/status')).ready : http(`${member.control}/readyz`))
    const afterAnyHalt = (error) => (/halted/.test(error.message) ? Promise.allSettled([this.recovery]).then(wait) : Promise.reject(error))
    const wait = () => eventually(`${member.name} to be ready`, ask)
    return wait().catch(afterAnyHalt)
  }

  async kill(member) {
    const pids = pidsOf(member)
    const births = pids.map(birthOf)
    signal(pids, 'SIGKILL')
    await eventually(`${member.name} to end`, () => pids.every((pid, i) => !births[i] || birthOf(pid) !== births[i]))
  }

  thaw = (member) => signal(pidsOf(member), 'SIGCONT')

  /**
   * Returns once the process has stopped. Sending SIGSTOP is not enough: the other threads run on until one of them has
   * handled the signal. It polls every millisecond, because the judge cannot use the time before it returns.
   */
  async freeze({ pid, name }) {
    signal(pidsOf({ pid, name }), 'SIGSTOP')
    for (const deadline = Date.now() + FREEZE_LIMIT_MS; !isStopped(pid); await sleep(1)) {
      if (Date.now() > deadline) throw new Error(`${name} did not stop`)
    }
  }

  restart(member, command = member.command) {
    const log = openSync(join(member.dir, 'log'), 'a')
    member.pid = this.spawn(command[0], command.slice(1), { cwd: member.dir, stdio: ['ignore', log, log] }).pid
  }

  /** Starts a process that ends with the network. */
  spawn(...args) {
    const child = spawn(...args)
    this.#restarted.add(child)
    return child
  }

  /** Writes a client's file with other nodes or another key, and gives its path. */
  clientFile(nodes = {}, keystore = 'keys/wallet-1.json') {
    const file = join(this.dir, `client-${++this.#clientFiles}.toml`)
    writeFileSync(file, withNodes(nodes)(readFileSync(this.client, 'utf8')).replace('keys/wallet-1.json', keystore))
    return file
  }

  /** Starts a process again, with an edit to its config. */
  async reconfigure(member, edit) {
    const file = join(member.dir, 'config.toml')
    writeFileSync(file, edit(readFileSync(file, 'utf8')))
    await this.kill(member)
    this.restart(member)
  }

  /** Runs `trestle admin` through the monitor's nodes, and fails unless it exits 0. */
  async asAdmin(...args) {
    const { code, stderr } = await this.tryAdmin(...args)
    if (code !== 0) throw new Error(`trestle admin ${args.join(' ')} exited ${code}: ${stderr}`)
  }

  /** An order ends with a repair, so those that are signed from now on name the last one. */
  async noteRepairs() {
    for (const ledger of LEDGERS) {
      const end = this.ledgers[ledger]
      end.repairMark = await eventually('the repair mark', async () => view(await this.leader(ledger), end.bridge, 'repairMark'))
    }
  }

  tryAdmin = (...args) => this.tryAs('admin', args)

  tryAs(role, args, { nodes: others = {}, timeout = 240_000 } = {}) {
    const nodes = nodeFlags((ledger) => others[ledger] ?? this.named(`monitor/${ledger}`).rpc + this.nodePath)
    const key = ['--send', '--keystore', join(this.dir, `keys/${role}.json`), '--password-file', this.password_file]
    return this.run(['admin', ...args, '--deployment', this.deployment, ...nodes, ...(args.includes('--check') ? [] : key)], timeout)
  }

  trestle = (args, timeout) => this.run([...args, '--json'], timeout)

  /** Runs the `trestle` command. A `timeout` or an `abort` signal ends it by SIGKILL, and leaves `code` null. */
  run(args, timeout = 60_000, abort = undefined) {
    if (args[0] === 'admin' && args[1] === 'repair') args = [...args, '--keep-fees'] // Users and judges go by the fees of the plan.
    const env = { TRESTLE_CLIENT: join(this.dir, 'client.toml'), XDG_CACHE_HOME: join(this.dir, 'cache') }
    const options = { timeout, maxBuffer: 2 ** 26, killSignal: 'SIGKILL', env }
    return new Promise((resolve) => {
      const child = execFile(this.program, args, options, (error, stdout, stderr) =>
        resolve({
          code: error ? error.code : 0,
          ...(args.includes('--json') ? { json: /[\]}]\s*$/.test(stdout) ? JSON.parse(stdout) : undefined } : { stdout }),
          stderr,
        }),
      )
      abort?.addEventListener('abort', () => child.kill('SIGKILL'))
    })
  }

  /** Opens one of the lab's keystores, whose password lies beside them. */
  account(name) {
    const { crypto } = JSON.parse(readFileSync(join(this.dir, 'keys', `${name}.json`), 'utf8'))
    const { salt, n: N, r, p } = crypto.kdfparams
    const bytes = (hex) => Buffer.from(hex, 'hex')
    const secret = scryptSync(readFileSync(this.password_file, 'utf8').trim(), bytes(salt), 32, { N, r, p })
    const cipher = createDecipheriv(crypto.cipher, secret.subarray(0, 16), bytes(crypto.cipherparams.iv))
    return privateKeyToAccount(`0x${cipher.update(crypto.ciphertext, 'hex', 'hex')}`)
  }
}
