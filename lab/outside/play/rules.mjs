// Simulates what a run cannot wait for or afford: days that pass, notices that lapse, a Vault that cannot pay.
// Each refusal stands beside a trial that must pass, so that it was not refused for being badly made.
import { concat, encodeFunctionData, toEventSelector, toHex } from 'viem'
import { rpc, view } from './ask.mjs'
import { forgery, invented } from './forge.mjs'
import { abi, pack, packShort, UNIT } from './wire.mjs'

const [HOUR, DAY] = [3600, 86_400]
const topicOf = (event) => toEventSelector(abi.find(({ name }) => name === event))

/** A trial is a rule, its promised outcome, the calls that prepare it, the seconds that then pass, and the call that is tried. */
export async function tryRules(scene, record, users) {
  const { network, ledger, node, end, at } = scene
  const now = Number((await rpc(node, 'eth_getBlockByHash', at.blockHash, false)).timestamp)
  const call = (from, functionName, args = [], to = end.bridge) => ({
    from: from.startsWith('0x') ? from : network.account(from).address,
    to,
    data: encodeFunctionData({ abi, functionName, args }),
  })
  const tools = { ...scene, now, call }
  const trials = [...(await notices(tools)), ...(await deliveries(tools)), ...(await runs(tools)), ...(await signedOrders(tools, users))]
  for (const [rule, promised, before, wait, tried] of trials) {
    const blockStateCalls = [
      [before, 1],
      [[tried], 1 + wait],
    ].map(([calls, later]) => ({ calls, blockOverrides: { time: toHex(now + later) } }))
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
  if (!logged('Delivered')) return 'passed'
  return [logged('Transfer') && 'paid', logged('Queued') && 'refunded'].filter(Boolean).join()
}

async function notices({ node, end, call }) {
  const { signers, lastPause } = await view(node, end.bridge, 'status')
  const afterNotice = (threshold, wait, members = signers, ...meanwhile) => {
    const change = call('admin', 'setSigners', [members, threshold], end.governance)
    return [[call('admin', 'schedule', [end.governance, change.data], end.governance), ...meanwhile], wait, change]
  }
  const pause = [call('monitor', 'pause')]
  const resume = (role) => call(role, 'resume', [lastPause.id + 1, `0x${'00'.repeat(32)}`])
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

async function deliveries({ network, ledger, node, end, at, now, call }) {
  const [cursors, { limits, dailyRoom }] = await Promise.all(['cursors', 'allowance'].map((name) => view(node, end.bridge, name, [], at)))
  const keys = ['signer-1', 'signer-2', 'signer-3'].map((name) => network.account(name))
  const entry = invented(ledger, network.account('attacker').address, 1000 * UNIT)
  const deliver = async (change) => call('attacker', 'deliver', await forgery(end, keys, 0, cursors, [[{ ...entry, ...change }], [], []]))
  const [plain, spendCap] = [await deliver(), [call('admin', 'lowerCaps', [{ ...limits, daily: limits.daily - dailyRoom[0] }])]]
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

/** Three keys sign two entries, and the relayer chooses how to write them and how many to deliver. */
async function runs({ network, ledger, node, end, at, call }) {
  const keys = ['signer-1', 'signer-2', 'signer-3'].map((name) => network.account(name))
  const [first, second] = [1, 2].map((units) => invented(ledger, network.account('attacker').address, units * UNIT))
  const [attestations, [, ...empty]] = await forgery(end, keys, 0, await view(node, end.bridge, 'cursors', [], at), [[first, second], [], []])
  const written = (...entries) => [attestations, [{ attestation: 0, entries: concat(entries) }, ...empty]]
  const [dense, inflated] = [second, { ...second, amount: 3 * UNIT }].map((entry) => written(pack(first), packShort(entry)))
  const both = [
    ['a short entry', 'paid', [], 1, call('attacker', 'deliver', dense)],
    ['a short entry with another amount', 'reverted', [], 1, call('attacker', 'deliver', inflated)],
    ['a run that begins with a short entry', 'reverted', [], 1, call('attacker', 'deliver', written(packShort(first), packShort(second)))],
  ]
  if (ledger === 'brindle') return both
  const part = (args) => call('attacker', 'deliverPart', [...args, 1])
  return [
    ...both,
    ['the second part of two', 'paid', [part(dense)], 1, part(dense)],
    ['a third part of two', 'reverted', [part(dense), part(dense)], 1, part(dense)],
    ['a part of a run that is altered beyond it', 'reverted', [], 1, part(inflated)],
  ]
}

async function signedOrders({ network, ledger, node, end, at, now, call }, users) {
  const [owner, verb] = [users.wallets[0], ledger === 'ashgrove' ? 'deposit' : 'burn']
  const [order, authorization, ...forToken] = await users.specimen(ledger, owner, now + HOUR)
  const submit = (change, validBefore = now + HOUR) => call('attacker', `${verb}For`, [{ ...order, ...change }, { ...authorization, validBefore }, ...forToken])
  // The owner has sent a batch on Ashgrove and none on Brindle, and IReferences treats those cases differently.
  const batch = call(owner.address, `${verb}Many`, [[order], await view(node, end.references, 'sequenceOf', [owner.address], at)])
  const single = call(owner.address, `${verb}For`, [order, { ...authorization, signature: '0x' }, ...forToken.map(() => '0x')])
  const ways = Object.entries({ single, gasless: submit(), batched: batch })
  const races = ways.flatMap(([first, paid]) => [
    [`a ${first} order`, 'passed', [], 1, paid],
    ...ways.map(([second, again]) => [`a ${second} order whose reference a ${first} one has just paid`, 'reverted', [paid], 1, again]),
  ])
  const changes = {
    recipient: network.account('attacker').address,
    amount: 2 * UNIT,
    ref: toHex(1, { size: 32 }),
    ...(ledger === 'ashgrove' && { lifetime: HOUR / 2 }),
  }
  return [
    ...races,
    ['a signed order that has expired', 'reverted', [], HOUR, submit()],
    ['a signed order with more time', 'reverted', [], 1, submit({}, now + HOUR + 1)],
    ...Object.entries(changes).map(([field, value]) => [`a signed order with another ${field}`, 'reverted', [], 1, submit({ [field]: value })]),
  ]
}
