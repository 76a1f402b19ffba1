// Simulates what a run cannot wait for or afford: days that pass, notices that lapse, an Escrow that cannot pay.
// Each refusal stands beside a trial that must pass, so that it was not refused for being badly made.
import {
  concat,
  encodeFunctionData,
  parseSignature,
  serializeCompactSignature,
  signatureToCompactSignature,
  slice,
  toEventSelector,
  toHex,
  zeroHash,
} from 'viem'
import { read, rpc, statusOf, view } from './ask.mjs'
import { forgery, invented, withoutSlot } from './forge.mjs'
import { abi, batchOf, numbered, packPayment, UNIT } from './wire.mjs'

const [HOUR, DAY] = [3600, 86_400]
const topicOf = (event) => toEventSelector(abi.find(({ name }) => name === event))

/** A trial is a rule, its promised outcome, the calls that prepare it, the seconds that then pass, and the call that is tried. */
export async function tryRules(scene, record, users) {
  const { network, ledger, node, end, at } = scene
  const now = Number((await rpc(node, 'eth_getBlockByHash', at.blockHash, false)).timestamp)
  const call = (from, functionName, args = [], to = end.bridge) => ({
    from: from.startsWith('0x') ? from : network.holder(from, ledger),
    to,
    data: encodeFunctionData({ abi, functionName, args }),
  })
  const tools = { ...scene, now, call }
  const ofSlot = ledger === 'brindle' ? await rations(tools) : []
  const others = await Promise.all([notices, commands, deliveries, runs, payingOnce, signedOrders].map((trials) => trials(tools, users)))
  for (const trial of [...ofSlot, ...others.flat()]) {
    const [rule, promised, before, wait, tried] = trial
    const stateOverrides = ofSlot.includes(trial) ? {} : withoutSlot(end)
    const blockStateCalls = [
      [before, 1],
      [[tried], 1 + wait],
    ].map(([calls, later]) => ({ calls, stateOverrides, blockOverrides: { time: toHex(now + later) } }))
    const [
      prepared,
      {
        calls: [result],
      },
    ] = await rpc(node, 'eth_simulateV1', { blockStateCalls }, at)
    record.rules.push({ ledger, rule, promised, outcome: prepared.calls.every(({ status }) => status === '0x1') ? outcomeOf(result) : 'unprepared' })
  }
}

function outcomeOf({ status, logs }) {
  const logged = (event) => logs.some(({ topics }) => topics[0] === topicOf(event))
  if (status !== '0x1') return 'reverted'
  if (!logged('Delivered')) return logged('Queued') || logged('Transfer') ? 'sent' : 'passed'
  return [logged('Transfer') && 'paid', logged('Queued') && 'refunded'].filter(Boolean).join()
}

async function notices({ node, end, call }) {
  const { signers, lastPause } = await statusOf(node, end)
  const afterNotice = (threshold, wait, members = signers, ...meanwhile) => {
    const change = call('admin', 'setSigners', [members, threshold], end.governance)
    return [[call('admin', 'schedule', [end.governance, change.data], end.governance), ...meanwhile], wait, change]
  }
  const pause = [call('monitor', 'pause')]
  const resume = (role) => call(role, 'resume', [lastPause.id + 1, 0])
  return [
    ['a notice that has aged', 'passed', ...afterNotice(4, 5)],
    ['a notice that is a second too young', 'reverted', ...afterNotice(4, 4)],
    ['a notice on its last second', 'passed', ...afterNotice(4, 5 + 14 * DAY)],
    ['a notice that has lapsed', 'reverted', ...afterNotice(4, 6 + 14 * DAY)],
    ['a notice that the guardian has cancelled', 'reverted', ...afterNotice(4, 5, signers, call('guardian', 'cancelAll', [], end.governance))],
    ['a threshold of 2 of 3', 'reverted', ...afterNotice(2, 5, signers.slice(0, 3))],
    ['a threshold of 3 of 6', 'reverted', ...afterNotice(3, 5, [...signers, `0x${'f'.repeat(40)}`])],
    ['the admin resumes', 'passed', pause, 1, resume('admin')],
    ['a resume that was meant for an earlier pause', 'reverted', [...pause, resume('admin'), ...pause], 1, resume('admin')],
    ...['monitor', 'guardian', 'signer-1', 'coordinator-1'].map((role) => [`${role} resumes`, 'reverted', pause, 1, resume(role)]),
  ]
}

async function commands({ network, node, end, at, now, call }) {
  const [owner, executor] = [network.account('admin').address, end.executors.admin]
  const history = await view(node, executor, 'history', [], at)
  const asCalls = ({ to: target, data }) => [{ target, data }]
  const change = call(owner, 'setMonitor', [network.account('attacker').address, true], end.governance)
  const run = (id, from = owner) => call(from, 'run', [toHex(id, { size: 32 }), history, now + HOUR, asCalls(change)], executor)
  const urgently = (what) => call(owner, 'runUrgent', [toHex(3, { size: 32 }), now + HOUR, asCalls(what)], executor)
  const pause = urgently(call(owner, 'pause'))
  return [
    ["an admin's command", 'passed', [], 1, run(1)],
    ['a command that has run', 'reverted', [run(1)], 1, run(1)],
    ['a command that was planned before another ran', 'reverted', [run(2)], 1, run(1)],
    ['a command that was planned before a pause', 'reverted', [pause], 1, run(1)],
    ['a command that has expired', 'reverted', [], HOUR, run(1)],
    ["a stranger's command", 'reverted', [], 1, run(1, 'attacker')],
    ["a call of the admin's key without its executor", 'reverted', [], 1, change],
    ['a pause after another command', 'passed', [run(1)], 1, pause],
    ['a pause that has run', 'reverted', [pause], 1, pause],
    ['a change that passes for urgent', 'reverted', [], 1, urgently(change)],
  ]
}

/** The second of two deliveries is in the next block. Half a checkpoint is a full one. */
async function rations({ network, ledger, node, end, at, call }) {
  const { cursors, checkpointSize } = await statusOf(node, end, at)
  const keys = ['signer-1', 'signer-2', 'signer-3'].map((name) => network.account(name))
  const entries = Array(checkpointSize).fill(invented(ledger, network.account('attacker').address, UNIT))
  const deliver = async (from, limit) => call(from, 'deliver', await forgery(end, keys, 0, cursors, [entries, [], []], limit))
  const short = await deliver('attacker', 1)
  return [
    ["a full delivery after a stranger's short one", 'paid', [short], 1, await deliver('attacker', checkpointSize / 2)],
    ['one that is an entry less', 'reverted', [short], 1, await deliver('attacker', checkpointSize / 2 - 1)],
    ["another stranger's short one", 'reverted', [short], 1, await deliver('issuer', 1)],
    [
      "a listed coordinator's short one",
      'paid',
      [short, call('admin', 'setListed', [network.account('issuer').address, true], end.slot)],
      1,
      await deliver('issuer', 1),
    ],
  ]
}

async function deliveries({ network, ledger, node, end, at, now, call }) {
  const { cursors, allowance, lastPause } = await statusOf(node, end, at)
  const { limits, dailyRoom } = allowance
  const keys = ['signer-1', 'signer-2', 'signer-3'].map((name) => network.account(name))
  const entry = invented(ledger, network.account('attacker').address, 1000 * UNIT)
  const deliver = async (change) => call('attacker', 'deliver', await forgery(end, keys, 0, cursors, [[{ ...entry, ...change }], [], []]))
  const [plain, spendCap] = [await deliver(), [call('admin', 'lowerCaps', [{ ...limits, daily: limits.daily - dailyRoom[0] }], end.inbox)]]
  const both = [
    ['a delivery after 100 days', 'paid', [], 100 * DAY, plain],
    ['an entry too large for its lane', 'reverted', [], 1, await deliver({ amount: entry.amount + 1 })],
    ['a spent cap after 23 hours and 50 minutes', 'reverted', spendCap, DAY - 600, plain],
    ['a spent cap after 25 hours', 'paid', spendCap, DAY + HOUR, plain],
  ]
  if (ledger === 'brindle') {
    const expiring = await deliver({ detail: now + 901 })
    return [...both, ['a deposit at its deadline', 'paid', [], 900, expiring], ['a deposit past its deadline', 'refunded', [], 901, expiring]]
  }
  const held = await view(node, end.token, 'balanceOf', [end.custodian], at)
  const take = (amount) => call(end.custodian, 'transfer', [entry.recipient, amount], end.token)
  const [loss, resume] = [[take(1), call('monitor', 'pause')], call('admin', 'resume', [lastPause.id + 1, 0])]
  return [
    ...both,
    ['an Escrow that is blocked', 'reverted', [call('issuer', 'blacklist', [end.custodian], end.token)], 1, plain],
    ['an Escrow that has been emptied', 'reverted', [take(held - UNIT)], 1, plain],
    ['a resume with a millionth missing', 'reverted', loss, 1, resume],
    ['a resume once that is back', 'passed', [...loss, call('issuer', 'mint', [end.custodian, 1], end.token)], 1, resume],
    ['a refill that would write that off', 'reverted', loss, 1, call('admin', 'refill', [held - 1], end.custodian)],
  ]
}

/** Three keys sign two entries, and the relayer chooses how to write them and how many to deliver. */
async function runs({ network, ledger, node, end, at, call }) {
  const keys = ['signer-1', 'signer-2', 'signer-3'].map((name) => network.account(name))
  const [first, second] = [1, 2].map((units) => invented(ledger, network.account('attacker').address, units * UNIT))
  const cursors = await read(node, end, 'cursors', at)
  const forge = (...entries) => forgery(end, keys, 0, cursors, [entries, [], []])
  const segment = async (...entries) => (await forge(...entries))[1][0].segments
  const [attestations, [run, ...empty], ...table] = await forge(first, second)
  const written = (change) => call('attacker', 'deliver', [attestations, [{ ...run, ...change }, ...empty], ...table])
  const [inflated, part] = [await segment(first, { ...second, amount: 3 * UNIT }), written({ limit: 1 })]
  return [
    ['two entries in one segment', 'paid', [], 1, written()],
    ['the same in two', 'paid', [], 1, written({ segments: concat([await segment(first), await segment(second)]) })],
    ['a segment with another amount', 'reverted', [], 1, written({ segments: inflated })],
    ['a segment that is cut short', 'reverted', [], 1, written({ segments: run.segments.slice(0, -2) })],
    ['a segment without its header', 'reverted', [], 1, written({ segments: slice(run.segments, 26) })],
    ['the second part of two', 'paid', [part], 1, part],
    ['a third part of two', 'reverted', [part, part], 1, part],
    ['a part of a run that is altered beyond it', 'reverted', [], 1, written({ segments: inflated, limit: 1 })],
  ]
}

/** Each kind of reference is used up in every way, and then paid in every way. */
async function payingOnce({ network, ledger, end, now, call }, users) {
  const [owner, verb] = [users.wallets[0], ledger === 'ashgrove' ? 'deposit' : 'burn']
  const refs = { text: toHex(UNIT, { size: 32 }), number: numbered('0x01', 7), ...(ledger === 'brindle' && { 'number in the window': numbered('0x', 7) }) }
  const trials = Object.entries(refs).map(async ([kind, ref]) => {
    const [order, authorization, ...forToken] = await users.specimen(ledger, owner, ref, now + HOUR)
    const gasless = call('attacker', `${verb}For`, [order, authorization, ...forToken])
    const compact = serializeCompactSignature(signatureToCompactSignature(parseSignature(authorization.signature)))
    const packed = concat([packPayment(order), toHex(now + HOUR, { size: 5 }), owner.address, slice(ref, 28), compact])
    const ways = Object.entries({
      single: call(owner.address, verb, [order]),
      unsigned: call(owner.address, `${verb}For`, [order, { ...authorization, signature: '0x' }, ...forToken.map(() => '0x')]),
      gasless,
      batched: call(owner.address, `${verb}Many`, [ledger === 'ashgrove' ? 0 : network.ledgers.ashgrove.chain_id, batchOf([[order]])]),
      sponsored: call('attacker', 'submit', [[{ target: end.bridge, fee: 0, gas: 500_000, data: gasless.data }]], end.sponsor),
      ...(ledger === 'brindle' && { instant: call(owner.address, 'payMany', [batchOf([[order]])]) }),
      ...(kind.endsWith('window') && { packed: call('attacker', 'burnSigned', [[packed, '0x', '0x']]) }),
    })
    // These two pass over a bad order, so that it holds up no other.
    const refusal = (way) => (['sponsored', 'packed'].includes(way) ? 'passed' : 'reverted')
    const cancel = (from) => call(from, 'cancel', [[ref], zeroHash], end.references)
    return ways.flatMap(([way, paid]) => [
      [`a ${way} order with a ${kind}`, 'sent', [], 1, paid],
      [`a ${way} order whose ${kind} a stranger has cancelled`, 'sent', [cancel('attacker')], 1, paid],
      [`a ${way} order whose ${kind} is cancelled`, refusal(way), [cancel(owner.address)], 1, paid],
      ...ways.map(([first, earlier]) => [`a ${way} order whose ${kind} a ${first} one has just paid`, refusal(way), [earlier], 1, paid]),
    ])
  })
  return (await Promise.all(trials)).flat()
}

async function signedOrders({ network, ledger, now, call }, users) {
  const [owner, verb] = [users.wallets[0], ledger === 'ashgrove' ? 'deposit' : 'burn']
  const [order, authorization, ...forToken] = await users.specimen(ledger, owner, toHex(UNIT, { size: 32 }), now + HOUR)
  const submit = (change, validBefore = now + HOUR) => call('attacker', `${verb}For`, [{ ...order, ...change }, { ...authorization, validBefore }, ...forToken])
  const changes = {
    recipient: network.account('attacker').address,
    amount: 2 * UNIT,
    ref: toHex(1, { size: 32 }),
    ...(ledger === 'ashgrove' && { lifetime: HOUR / 2 }),
  }
  return [
    ['a signed order', 'sent', [], 1, submit()],
    ['a signed order that has expired', 'reverted', [], HOUR, submit()],
    ['a signed order with more time', 'reverted', [], 1, submit({}, now + HOUR + 1)],
    ...Object.entries(changes).map(([field, value]) => [`a signed order with another ${field}`, 'reverted', [], 1, submit({ [field]: value })]),
  ]
}
