// Simulates what a run cannot wait for or afford: days that pass, notices that lapse, a Vault that cannot pay.
// Each refusal stands beside a trial that must pass, so that it was not refused for being badly made.
import { encodeFunctionData, toEventSelector, toHex } from 'viem'
import { rpc, view } from './ask.mjs'
import { forgery, invented } from './forge.mjs'
import { abi, UNIT } from './wire.mjs'

const [HOUR, DAY] = [3600, 86_400]
const topicOf = (event) => toEventSelector(abi.find(({ name }) => name === event))

/** A trial is a rule, its promised outcome, the calls that prepare it, the seconds that then pass, and the call that is tried. */
export async function tryRules(scene, record, users) {
  const { network, ledger, node, end, at } = scene
  const now = Number((await rpc(node, 'eth_getBlockByHash', at.blockHash, false)).timestamp)
  const call = (from, functionName, args = [], to = end.bridge) =>
    ({ from: from.startsWith('0x') ? from : network.account(from).address, to, data: encodeFunctionData({ abi, functionName, args }) })
  const tools = { ...scene, now, call }
  for (const [rule, promised, before, wait, tried] of [...(await notices(tools)), ...(await deliveries(tools)), ...(await signedOrders(tools, users))]) {
    const blockStateCalls = [[before, 1], [[tried], 1 + wait]].map(([calls, later]) => ({ calls, blockOverrides: { time: toHex(now + later) } }))
    const [prepared, { calls: [result] }] = await rpc(node, 'eth_simulateV1', { blockStateCalls }, at)
    record.rules.push({ ledger, rule, promised, outcome: prepared.calls.every(({ status }) => status === '0x1') ? outcomeOf(result) : 'unprepared' })
  }
}

function outcomeOf({ status, logs }) {
  const logged = (event) => logs.some(({ topics }) => topics[0] === topicOf(event))
  if (status !== '0x1') return 'reverted'
  if (!logged('Delivered')) return 'passed'
  return [logged('Transfer') && 'paid', logged('Queued') && 'refunded'].filter(Boolean).join()
}

async function notices({ node, end, call }) {
  const signers = await view(node, end.bridge, 'signers')
  const afterNotice = (threshold, wait, members = signers) => {
    const change = call('admin', 'setSigners', [members, threshold])
    return [[call('admin', 'schedule', [change.data])], wait, change]
  }
  const pause = [call('monitor', 'pause')]
  return [
    ['a notice that has aged', 'passed', ...afterNotice(4, 5)],
    ['a notice that is a second too young', 'reverted', ...afterNotice(4, 4)],
    ['a notice on its last second', 'passed', ...afterNotice(4, 5 + 14 * DAY)],
    ['a notice that has lapsed', 'reverted', ...afterNotice(4, 6 + 14 * DAY)],
    ['a threshold of 2 of 3', 'reverted', ...afterNotice(2, 5, signers.slice(0, 3))],
    ['a threshold of 3 of 6', 'reverted', ...afterNotice(3, 5, [...signers, `0x${'f'.repeat(40)}`])],
    ['the admin resumes', 'passed', pause, 1, call('admin', 'resume')],
    ...['monitor', 'signer-1', 'coordinator-1'].map((role) => [`${role} resumes`, 'reverted', pause, 1, call(role, 'resume')]),
  ]
}

async function deliveries({ network, ledger, node, end, at, now, call }) {
  const [cursors, { dailyCap, dailyLeft, burstCap }] = await Promise.all(['cursors', 'allowance'].map((name) => view(node, end.bridge, name, [], at)))
  const keys = ['signer-1', 'signer-2', 'signer-3'].map((name) => network.account(name))
  const entry = invented(ledger, network.account('attacker').address, 1000 * UNIT)
  const deliver = async (change) => call('attacker', 'deliver', await forgery(end, keys, 0, cursors, [[{ ...entry, ...change }], [], []]))
  const [plain, spendCap] = [await deliver(), [call('admin', 'lowerCaps', [dailyCap - dailyLeft, burstCap])]]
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
  const held = await view(node, end.token, 'balanceOf', [end.bridge], at)
  return [
    ...both,
    ['a Vault that is blocked', 'reverted', [call('issuer', 'blacklist', [end.bridge], end.token)], 1, plain],
    ['a Vault that has been emptied', 'reverted', [call(end.bridge, 'transfer', [entry.sender, held - UNIT], end.token)], 1, plain],
  ]
}

async function signedOrders({ network, ledger, now, call }, users) {
  const [owner, order, validBefore, ...signature] = await users.specimen(ledger, now + HOUR)
  const submit = (change, until = validBefore) => call('attacker', ledger === 'ashgrove' ? 'depositFor' : 'burnFor', [owner, { ...order, ...change }, until, ...signature])
  const changes = { recipient: network.account('attacker').address, amount: 2 * UNIT, ref: toHex(1, { size: 32 }), ...(ledger === 'ashgrove' && { lifetime: HOUR / 2 }) }
  return [
    ['a signed order', 'passed', [], 1, submit()],
    ['a signed order that has expired', 'reverted', [], HOUR, submit()],
    ['a signed order with more time', 'reverted', [], 1, submit({}, validBefore + 1)],
    ...Object.entries(changes).map(([field, value]) => [`a signed order with another ${field}`, 'reverted', [], 1, submit({ [field]: value })]),
  ]
}
