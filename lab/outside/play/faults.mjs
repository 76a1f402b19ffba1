// What goes wrong. Each track plays its faults in turn, and the tracks run side by side, so that faults overlap.
import { execFile } from 'node:child_process'
import { randomUUID } from 'node:crypto'
import { existsSync, mkdirSync, readdirSync, readFileSync, renameSync, rmSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { setTimeout as sleep } from 'node:timers/promises'
import { promisify } from 'node:util'
import { eventually, http } from './ask.mjs'
import { DIRECTION, LEDGERS } from './wire.mjs'

/** No track takes less, so traffic lasts at least this long. */
export const PLAY_SECONDS = 160
export const seconds = (n) => sleep(n * 1000)

const wait = (lasts) => (typeof lasts === 'function' ? lasts() : seconds(lasts))

/** Makes a folder equal to a copy and leaves alone each file that is, as rsync or a volume's snapshot would. */
function overwrite(folder, copy) {
  mkdirSync(folder, { recursive: true })
  for (const name of readdirSync(folder)) if (!existsSync(join(copy, name))) rmSync(join(folder, name), { recursive: true })
  for (const entry of readdirSync(copy, { withFileTypes: true })) {
    const [to, from] = [folder, copy].map((dir) => join(dir, entry.name))
    if (entry.isDirectory()) overwrite(to, from)
    else if (!existsSync(to) || !readFileSync(to).equals(readFileSync(from))) writeFileSync(to, readFileSync(from))
  }
}

export class Faults {
  #turn = {}

  constructor(network, sender, record, say) {
    Object.assign(this, { network, sender, record, say })
  }

  async play() {
    const end = Date.now() + PLAY_SECONDS * 1000
    await seconds(5)
    await Promise.all(this.network.processes.map((member) => this.copy(member)))
    const tracks = await Promise.allSettled([
      ...LEDGERS.map((ledger) => this.#validators(ledger)),
      this.#reorgs('ashgrove', [6, 1, 6, 3], end),
      this.#reorgs('brindle', [2, 1, 2], end),
      this.#operator('signer-1'),
      seconds(9).then(() => this.#operator('signer-2')),
      this.#track(
        50,
        [
          ['kill', 'signer-3', 8],
          ['wipe', 'signer-4', 3],
          ['restore', 'signer-5', 3],
          ['freeze', 'signer-3/ashgrove', 8],
        ],
        15,
      ),
      this.#track(
        4,
        [
          ['kill', 'coordinator-1', 12],
          ['freeze', 'coordinator-2', 12],
          ['freeze', 'coordinator-1', 12],
          ['kill', 'coordinator-2', 12],
          ['kill', 'coordinator-1 coordinator-2', 4],
          ['freeze', 'coordinator-1 coordinator-2', 4],
        ],
        12,
      ),
      this.#track(
        2,
        [
          ['kill', 'monitor', 8],
          ['freeze', 'monitor/ashgrove', 20],
          ['wipe', 'monitor', 5],
          ['freeze', 'monitor/brindle', 15],
          ['restore', 'monitor monitor/ashgrove', 3],
          ['freeze', 'monitor', 15],
          ['wipe', 'monitor monitor/brindle', 3],
        ],
        8,
      ),
      ...this.network.matching(/^api-/).map(({ name }, i) =>
        this.#track(
          5 + 11 * i,
          ['kill', 'freeze', 'wipe', 'restore', 'freeze', 'wipe'].map((verb) => [verb, name, verb === 'freeze' ? 14 : 6]),
          14,
        ),
      ),
      sleep(end - Date.now()),
    ])
    for (const { reason } of tracks.filter(({ reason }) => reason)) this.record.troubles.push(reason.stack)
  }

  /** A lighter script, of about 35 s, to play beneath another story. */
  async background(services) {
    const end = Date.now() + 45_000
    await Promise.all([
      ...LEDGERS.map((ledger) => seconds(7).then(() => this.strikeLeader('kill', ledger, 7))),
      this.#reorgs('ashgrove', [6, 3], end),
      this.#reorgs('brindle', [2], end),
      this.#track(3, services, 3),
    ])
  }

  /** Strikes processes for so many seconds, or for as long as a function takes. */
  strike = (verb, names, lasts) => this.#fault(verb, () => names.split(' ').map(this.network.named), lasts)

  strikeLeader = (verb, ledger, lasts) => this.#fault(verb, async () => [await this.network.leader(ledger)], lasts, ledger)
  restartValidators = (ledger) => this.#fault('kill', () => this.network.validators(ledger), 4, ledger)

  /** Restarts a signer with an edit to its config, and does not wait for it. It is back once both of its feeds give a head. */
  async reconfigureSigner(name, edit) {
    const [signer, fault] = [this.network.named(name), { verb: 'kill', targets: [name], began: Date.now() }]
    await this.network.reconfigure(signer, edit)
    this.record.faults.push(Object.assign(fault, { down: Date.now(), undone: Date.now(), isReconfigured: true }))
    const hasHead = (ledger) => eventually(`a head from ${name}`, async () => (await http(`${signer.url}/v1/${DIRECTION[ledger]}/checkpoints`)).head > 0)
    Promise.all(LEDGERS.map(hasHead)).then(
      () => Object.assign(fault, { ready: Date.now() }),
      (error) => this.record.troubles.push(error.message),
    )
  }

  /** Two validators commit blocks that the third misses. Then the third meets only one of them, whose disk has gone back to before those. */
  async restoreInPlace(ledger) {
    const [witness, forgetful, absent] = this.network.validators(ledger)
    await this.copy(forgetful)
    await Promise.all([
      this.strike('kill', absent.name, 9),
      seconds(7).then(() => Promise.all([this.strike('kill', witness.name, 10), this.strike('overwrite', forgetful.name, 2)])),
    ])
  }

  /** Has nodes learn of each block so many seconds late. */
  lag(names, behind, lasts) {
    const tell = (late) => Promise.all(names.split(' ').map((name) => this.network.control(this.network.named(name), '/lag', late * 1e9)))
    return this.#hold(
      'lag',
      names,
      lasts,
      () => tell(behind),
      () => tell(0),
    )
  }

  cut(names, proxies, lasts) {
    const tell = (wires) => () => proxies.tell({ wires })
    return this.#hold('cut', names, lasts, tell('cut'), tell('heal'))
  }

  /** Stops a ledger's blocks. If it ends by `/catch-up`, the missed ones are then made at once, as a sequencer would. */
  halt(ledger, lasts, end = '/halt') {
    const tell = (path, body) => () => eventually(`${path} on ${ledger}`, async () => this.network.control(await this.network.leader(ledger), path, body))
    return this.#hold('halt', ledger, lasts, tell('/halt', true), tell(end, end === '/halt' ? false : {}))
  }

  /** Runs the lab's dishonest coordinator in an honest one's place. */
  impersonate(name, flags, lasts) {
    const member = this.network.named(name)
    return this.strike('kill', name, async () => {
      this.network.restart(member, [join(this.network.bin, 'trestle-lab'), 'liar', ...member.command.slice(1), '--tally', 'tally.json', ...flags])
      await wait(lasts)
      await this.network.kill(member)
    })
  }

  /** Plays a fault that ends no process. */
  async #hold(verb, names, lasts, begin, undo) {
    const fault = { verb, targets: names.split(' '), began: Date.now() }
    await begin()
    this.record.faults.push(Object.assign(fault, { down: Date.now() }))
    this.say(`${verb} ${fault.targets.join(', ')}`)
    try {
      await wait(lasts)
    } finally {
      fault.undone = Date.now()
      await undo()
      fault.ready = Date.now()
    }
  }

  #operator(signer) {
    const [ashgrove, brindle] = LEDGERS.map((ledger) => `${signer}/${ledger}`)
    return this.#track(
      0,
      [
        ['kill', signer, 6],
        ['freeze', ashgrove, 20],
        ['wipe', signer, 3],
        ['restore', brindle, 3],
        ['freeze', signer, 10],
        ['wipe', ashgrove, 3],
        ['restore', `${signer} ${ashgrove}`, 3],
        ['freeze', brindle, 8],
        ['wipe', `${signer} ${ashgrove} ${brindle}`, 3],
      ],
      6,
    )
  }

  async #track(delay, faults, gap) {
    await seconds(delay)
    for (const [verb, names, lasts] of faults) {
      await this.strike(verb, names, lasts)
      await seconds(gap)
    }
  }

  /** One validator at a time, then two, then all three. Each is level again before the next is struck. */
  async #validators(ledger) {
    const leader = async () => [await this.network.leader(ledger)]
    const rest = async () => {
      const [leading] = await leader()
      return this.network.validators(ledger).filter((node) => node !== leading)
    }
    const follower = async () => (await rest()).slice(1)
    const all = () => this.network.validators(ledger)
    const faults = [
      ['kill', leader, 7],
      ['freeze', leader, 8],
      ['restore', leader, 3],
      ['kill', follower, 7],
      ['wipe', leader, 3],
      ['freeze', rest, 6],
      ['kill', all, 1],
    ]
    for (const [verb, targets, lasts] of faults) {
      await seconds(ledger === 'ashgrove' ? 11 : 13)
      await this.#fault(verb, targets, lasts, ledger)
    }
  }

  async #fault(verb, targets, lasts, ledger) {
    let members
    const fault = await this.#inTurn(ledger, async () => {
      members = await targets()
      const began = Date.now()
      await Promise.all(members.map((member) => (verb === 'freeze' ? this.network.freeze(member) : this.network.kill(member))))
      return { verb, ledger, targets: members.map(({ name }) => name), began, down: Date.now() }
    })
    this.record.faults.push(fault)
    this.say(`${verb} ${fault.targets.join(', ')}`)
    for (const { dir } of verb === 'wipe' || verb === 'restore' ? members : []) {
      rmSync(join(dir, 'data'), { recursive: true })
      if (verb === 'restore') renameSync(join(dir, 'copy'), join(dir, 'data'))
    }
    for (const { dir } of verb === 'overwrite' ? members : []) overwrite(join(dir, 'data'), join(dir, 'copy'))
    try {
      await wait(lasts)
    } finally {
      fault.undone = Date.now()
      for (const member of members) {
        if (verb === 'freeze') this.network.thaw(member)
        else this.network.restart(member)
      }
    }
    await Promise.all(members.map((member) => this.network.ready(member)))
    return Object.assign(fault, { ready: Date.now() })
  }

  /** Copies a data folder as a crash would leave it, for a later `restore`. */
  async copy({ pid, dir, name }) {
    if (name.startsWith('coordinator')) return // It has none.
    const began = Date.now()
    process.kill(pid, 'SIGSTOP')
    await sleep(50)
    await promisify(execFile)('cp', ['-a', join(dir, 'data'), join(dir, 'copy')])
    process.kill(pid, 'SIGCONT')
    this.record.copies.push({ targets: [name], began, ready: Date.now() })
  }

  async #reorgs(ledger, depths, end) {
    for (let i = 0; Date.now() < end - 20_000; i++) {
      await seconds(12)
      await this.reorg(ledger, { depth: depths[i % depths.length], drop_share: i % 2 ? 0 : 0.05 })
    }
  }

  async reorg(ledger, order) {
    // An order whose reply is lost may still take effect. With a key, asking again gives that reorg and not a second one.
    const request = { order: { ...order, key: randomUUID() } }
    const reorg = await eventually(`a reorg of ${ledger}`, () => this.#orderReorg(ledger, request))
    this.record.reorgs.push(reorg)
    this.say(`reorg ${ledger}: ${reorg.orphaned.length} blocks, ${reorg.dropped.length} transactions dropped`)
    await this.sender.dropped(reorg.dropped)
    return reorg
  }

  async #orderReorg(ledger, request) {
    const leader = await this.network.leader(ledger)
    return this.#inTurn(ledger, async () => {
      await this.network.control(leader, '/status', undefined, 1000) // It may have been frozen meanwhile.
      request.asked ??= Date.now()
      const { order, asked } = request
      const { orphaned, added, dropped } = await this.network.control(leader, '/reorg', order, 120_000)
      const hashes = (heads) => heads.map(({ hash }) => hash)
      return { ledger, asked, at: Date.now(), orphaned: hashes(orphaned), added: hashes(added), dropped: dropped ?? [] }
    })
  }

  /** No validator is struck while a reorg is being ordered: its reply is the only excuse for a lost block. */
  #inTurn(ledger, step) {
    if (!ledger) return step()
    const done = Promise.allSettled([this.#turn[ledger]]).then(step)
    this.#turn[ledger] = done
    return done
  }
}
