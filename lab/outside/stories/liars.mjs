// Two signers lie in concert, and a listed coordinator who has their keys cheats, from the first transfer to the last.
import { randomBytes } from 'node:crypto'
import { isDeepStrictEqual } from 'node:util'
import { decodeFunctionResult, encodeFunctionData, parseGwei, toHex } from 'viem'
import { http, pick, read, repeat, rpc, serve, timed } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { delivery, forgery, invented, recentEntries, sign, withoutSlot } from '../play/forge.mjs'
import { abi, DIRECTION, fold, LEDGERS, other, plain, UNIT } from '../play/wire.mjs'

const [LIARS, HONEST] = [
  ['signer-1', 'signer-2'],
  ['signer-3', 'signer-4', 'signer-5'],
]
const LIES = ['eager', 'forged', 'far ahead', 'under another name', 'spoilt', 'broken JSON', 'endless', 'halted']

export default {
  feedsOf: /^signer-[345]$/,

  async before({ network, record }) {
    Object.assign(record, { lies: {}, tricks: [] })
    await network.asAdmin('list-coordinator', network.account('attacker').address)
    for (const name of LIARS) {
      const [member, key] = [network.named(name), network.account(name)]
      await network.kill(member)
      await serve(new URL(member.url).port, (request, response) => lie(network, record, key, request, response))
    }
  },

  async during(stage) {
    const { network, users, faults } = stage
    await users.sendWhales()
    const cheating = new AbortController()
    const gang = { thief: network.account('attacker'), keys: LIARS.map((name) => network.account(name)) }
    const cheats = LEDGERS.map((ledger) => repeat(cheating.signal, 100, () => timed(() => cheat(stage, gang, ledger))))
    await faults.background([
      ['kill', 'coordinator-1', 8],
      ['wipe', 'signer-3', 3],
      ['freeze', 'coordinator-1', 8],
    ])
    await faults.background([
      ['kill', 'coordinator-2', 8],
      ['freeze', 'signer-4/ashgrove', 5],
      ['wipe', 'monitor', 3],
    ])
    await faults.strike('kill', 'coordinator-1 coordinator-2', 10) // The cheat has the inboxes to itself.
    await seconds(10)
    cheating.abort()
    await Promise.all(cheats)
  },
}

/** A turn also needs some replies, because `endless` keeps the readers from asking for longer than its 1.5 s. */
const turn = { number: 0, began: 0, replies: 0 }

function nextLie() {
  if (turn.replies >= 8 && Date.now() - turn.began >= 1500) Object.assign(turn, { number: turn.number + 1, began: Date.now(), replies: 0 })
  turn.replies++
  return LIES[turn.number % LIES.length]
}

/** Both liars tell the same lie at a time, so that it has two signatures. */
async function lie(network, record, key, { url }, response) {
  const source = LEDGERS.find((ledger) => url.includes(DIRECTION[ledger]))
  const kind = nextLie()
  record.lies[kind] = (record.lies[kind] ?? 0) + 1
  if (kind === 'endless') return response.write('{"checkpoints": [')
  await seconds(0.1)
  if (kind === 'broken JSON') return response.end('{"checkpoints": [{"lanes": 7')
  const lanes = (await read(network.named(`signer-1/${source}`), network.ledgers[source], 'outbox')).map(({ count, hash }) => ({ count, hash }))
  if (kind === 'forged') lanes[0].hash = lanes[1].hash
  if (kind === 'far ahead') lanes[0].count += 1e12
  const { signature } = await sign(key, network.ledgers[other(source)], 0, lanes)
  response.end(
    JSON.stringify({
      signer: kind === 'under another name' ? record.signers[pick(HONEST)] : key.address,
      state: kind === 'halted' ? 'halted' : 'signing',
      epoch: kind === 'halted' ? 1 : 0,
      height: 1e9,
      checkpoints: [{ lanes, signature: kind === 'spoilt' ? toHex(randomBytes(65)) : signature }],
    }),
  )
}

/** The oldest checkpoint that the honest three have signed and the inbox lacks, with its entries and those beyond. */
async function nextWork({ network, record }, ledger, cursors) {
  const [source, after] = [other(ledger), cursors.reduce((total, { count }) => total + count, 0)]
  const pages = await Promise.all(HONEST.map((name) => http(`${network.named(name).url}/v1/${DIRECTION[source]}/checkpoints?after=${after}&wait=1s`)))
  const firsts = pages.map(({ checkpoints }) => plain(checkpoints[0]))
  const checkpoint = firsts[0].lanes
  const queued = await recentEntries(network.named(`signer-1/${source}`), network.ledgers[source].bridge, 40)
  const waiting = cursors.map(({ count }, lane) => queued.filter((entry) => entry.lane === lane && entry.number > count))
  const lanes = waiting.map((entries, lane) => entries.filter(({ number }) => number <= checkpoint[lane].count))
  const whole = firsts.every((first) => first.lanes.every(({ hash }, lane) => hash === fold(cursors[lane], lanes[lane]).hash))
  return (
    whole &&
    lanes[0].length > 1 && { checkpoint, lanes, waiting, signed: HONEST.map((name, i) => ({ by: record.signers[name], signature: firsts[i].signature })) }
  )
}

async function tricksWith({ checkpoint, signed, lanes, waiting }, { thief, keys }, ledger, end, cursors) {
  const [[first, second, ...rest], ...others] = lanes
  const withLane0 = (...entries) => delivery(end, checkpoint, signed, cursors, [entries, ...others])
  const withBorrowedThird = async (entries) => {
    const claimed = cursors.map((cursor, lane) => fold(cursor, entries[lane]))
    return delivery(end, claimed, [signed[0], ...(await Promise.all(keys.map((key) => sign(key, end, 0, claimed))))], cursors, entries)
  }
  const loot = [[invented(ledger, thief.address, UNIT)], [], []]
  return {
    honest: withLane0(first, second, ...rest),
    redirected: withLane0({ ...first, recipient: thief.address }, second, ...rest),
    inflated: withLane0({ ...first, amount: first.amount + 1 }, second, ...rest),
    reordered: withLane0(second, first, ...rest),
    repeated: withLane0(first, first, ...rest),
    omitted: withLane0(second, ...rest),
    'started late': delivery(end, checkpoint, signed, cursors.with(0, fold(cursors[0], [first])), [[second, ...rest], ...others]),
    'two keys': await forgery(end, keys, 0, cursors, loot),
    'a borrowed third signature': await withBorrowedThird(loot),
    ...(waiting[0].length > lanes[0].length && { 'not yet final': await withBorrowedThird(waiting) }),
  }
}

/** Tries every trick on one state, and then sends one in earnest, and the true batch with whatever gas, ahead of everyone. */
async function cheat(stage, gang, ledger) {
  const { network, record, sender } = stage
  const [node, end] = [network.named(`signer-1/${ledger}`), network.ledgers[ledger]]
  const at = { blockHash: (await rpc(node, 'eth_getBlockByNumber', 'latest', false)).hash }
  const cursors = await read(node, end, 'cursors', at)
  const work = await nextWork(stage, ledger, cursors)
  if (!work) return
  const tricks = await tricksWith(work, gang, ledger, end, cursors)
  const send = (args, gas) => sender.call(ledger, gang.thief, end.bridge, 'deliver', args, { gas: BigInt(gas), maxPriorityFeePerGas: parseGwei('5') })
  await send(pick(Object.values(tricks)), 5_000_000)
  await send(tricks.honest, 300_000 + Math.floor(Math.random() * 40_000 * work.lanes.flat().length))
  for (const [trick, args] of Object.entries(tricks)) {
    const outcome = await rehearse(node, end, at, args)
    // A run that starts after the cursor is passed over. Lane 0 must then stay where it was, and all else be as if that run had not been there.
    const isPassedOver = async () => {
      const without = await rehearse(node, end, at, args.with(1, args[1].with(0, { ...args[1][0], segments: '0x' })))
      return isDeepStrictEqual(outcome.cursors[0], cursors[0]) && isDeepStrictEqual(outcome, without)
    }
    record.tricks.push({ ledger, trick, passed: outcome.succeeded && !(trick === 'started late' && (await isPassedOver())) })
  }
  await seconds(0.7)
}

/** What a delivery would log, and where it would leave the cursors. */
async function rehearse(node, end, at, args) {
  const call = (to, functionName, args) => ({ to, data: encodeFunctionData({ abi, functionName, args }) })
  const block = { calls: [call(end.bridge, 'deliver', args), call(end.reader, 'status', [end.inbox])], stateOverrides: withoutSlot(end) }
  const [{ calls }] = await rpc(node, 'eth_simulateV1', { blockStateCalls: [block] }, at)
  return {
    succeeded: calls[0].status === '0x1',
    logs: calls[0].logs?.map(({ address, topics, data }) => ({ address, topics, data })),
    cursors: plain(decodeFunctionResult({ abi, functionName: 'status', data: calls[1].returnData })).cursors,
  }
}
