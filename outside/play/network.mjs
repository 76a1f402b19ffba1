// A full network from `trestle-lab up`, handled as an operator would: by network.json, signals and folders.
import { execFile, spawn } from 'node:child_process'
import { createDecipheriv, scryptSync } from 'node:crypto'
import { existsSync, openSync, readFileSync, rmSync } from 'node:fs'
import { join } from 'node:path'
import { privateKeyToAccount } from 'viem/accounts'
import { eventually, http } from './ask.mjs'

export const BLOCK_SECONDS = { ashgrove: 2, brindle: 1 }
const WALLETS = 21

export class Network {
  #restarted = new Set()

  static async start(bin, dir) {
    const network = Object.assign(new Network(), { bin, dir })
    const flags = ['--dir', dir, '--wallets', WALLETS, '--ashgrove-block-time', `${BLOCK_SECONDS.ashgrove}s`]
    const log = openSync(`${dir}.log`, 'w')
    network.up = spawn(join(bin, 'trestle-lab'), ['up', ...flags], { stdio: ['ignore', log, log] })
    process.on('exit', () => network.stop())
    const manifest = () => JSON.parse(readFileSync(join(dir, 'network.json'), 'utf8'))
    return Object.assign(network, await eventually(`the network (see ${dir}.log)`, manifest))
  }

  /** The supervisor takes its own processes with it, but not those that were started again by hand. */
  stop() {
    for (const child of [...this.#restarted, this.up]) child.kill('SIGKILL')
  }

  eraseData() {
    const folders = this.processes.flatMap(({ dir }) => [join(dir, 'data'), join(dir, 'copy')])
    for (const folder of [...folders, join(this.dir, 'genesis')]) rmSync(folder, { recursive: true, force: true, maxRetries: 10 })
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

  ready(member) {
    const ask = async () => (member.rpc ? (await this.control(member, '/status')).ready : http(`${member.control}/readyz`))
    return eventually(`${member.name} to be ready`, ask)
  }

  async kill(member) {
    process.kill(member.pid, 'SIGKILL')
    await eventually(`${member.name} to end`, () => !existsSync(`/proc/${member.pid}`))
  }

  restart(member) {
    const log = openSync(join(member.dir, 'log'), 'a')
    const child = spawn(member.command[0], member.command.slice(1), { cwd: member.dir, stdio: ['ignore', log, log] })
    this.#restarted.add(child)
    member.pid = child.pid
  }

  /** Runs the `trestle` command. A `timeout` ends it by SIGKILL, and leaves `code` null. */
  trestle(args, timeout = 60_000) {
    const options = { timeout, killSignal: 'SIGKILL', env: { TRESTLE_CLIENT: join(this.dir, 'client.toml') } }
    return new Promise((resolve) =>
      execFile(join(this.bin, 'trestle'), [...args, '--json'], options, (error, stdout, stderr) =>
        resolve({ code: error ? error.code : 0, json: /[\]}]\s*$/.test(stdout) ? JSON.parse(stdout) : undefined, stderr }),
      ),
    )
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
