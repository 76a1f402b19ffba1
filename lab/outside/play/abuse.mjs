// Tries what stolen keys and the other roles must not be able to do. It only simulates, so the run stays honest.
import { encodeFunctionData, toEventSelector, toHex } from 'viem'
import { eventually, pick, read, rpc, statusOf, timed, view } from './ask.mjs'
import { decode } from './blocks.mjs'
import { forgery, invented, withoutSlot } from './forge.mjs'
import { tryRules } from './rules.mjs'
import { abi, LEDGERS, UNIT } from './wire.mjs'

const LARGEST = 250_000 * UNIT

export async function tryAbuses({ network, record, users }) {
  for (const ledger of LEDGERS) {
    const node = pick(network.validators(ledger))
    const { hash: blockHash } = await eventually('a block without transactions', async () => {
      const block = await rpc(node, 'eth_getBlockByNumber', 'latest', false)
      return block.transactions.length === 0 && block // The Minter takes one delivery a block.
    })
    const scene = { network, ledger, node, end: network.ledgers[ledger], at: { blockHash } }
    await tryForgeries(scene, record)
    await tryLongRaid(scene, record)
    await tryRoles(scene, record)
    await tryRules(scene, record, users)
  }
}

async function tryForgeries(scene, record) {
  const { ledger, node, end, at } = scene
  // The last gang is the control: it must succeed, or the others may have failed for being badly made.
  for (const third of [[], ['signer-2'], ['attacker'], ['signer-3']]) {
    const call = await forge(scene, ['signer-1', 'signer-2', ...third], 0, [UNIT])
    const { error } = await timed(() => rpc(node, 'eth_call', call, at, withoutSlot(end)))
    record.forgeries.push({ ledger, keys: third[0] === 'signer-3' ? 3 : 2, error })
  }
  if (ledger !== 'brindle') return // The Escrow holds less than its cap, so a raid there would show nothing.
  const raid = await forge(scene, ['signer-1', 'signer-2', 'signer-3'], 2, Array(400).fill(LARGEST))
  const [
    {
      calls: [{ logs }],
    },
  ] = await rpc(node, 'eth_simulateV1', { blockStateCalls: [{ calls: [raid], stateOverrides: withoutSlot(end) }] }, at)
  const mints = logs.filter(({ address, topics }) => address === end.token && topics[0] === toEventSelector('Transfer(address,address,uint256)'))
  const burstCap = (await read(node, end, 'allowance')).limits.burst
  record.raid = { asked: 400 * LARGEST, got: mints.reduce((sum, { data }) => sum + Number(data), 0), burstCap }
}

/**
 * Three keys offer the same forgeries in block after block, with 15,000,000 of the daily cap left. The Minter is first
 * offered 20,000,000 of deposits that have expired, and the Escrow is given enough dollars to be worth robbing.
 */
async function tryLongRaid(scene, record) {
  const { network, ledger, node, end, at } = scene
  const call = (role, to, functionName, args) => ({ from: network.holder(role, ledger), to, data: encodeFunctionData({ abi, functionName, args }) })
  const [{ allowance, lastPause }, { held }] = await view(node, end.reader, 'statusAndBooks', [end.inbox], at)
  const { limits, dailyRoom } = allowance
  const dailyLeft = 60 * LARGEST
  const prepare = [call('admin', end.inbox, 'lowerCaps', [{ ...limits, daily: limits.daily - dailyRoom[0] + dailyLeft }])]
  if (ledger === 'ashgrove')
    prepare.push(
      call('issuer', end.token, 'mint', [end.custodian, 400 * LARGEST]),
      call('admin', end.bridge, 'pause'),
      call('admin', end.custodian, 'refill', [held + 400 * LARGEST]),
      call('admin', end.bridge, 'resume', [lastPause.id + 1, 0]),
    )
  const raid = await forge(scene, ['signer-1', 'signer-2', 'signer-3'], 2, Array(160).fill(LARGEST), ledger === 'brindle' ? 80 : 0)
  const now = Number((await rpc(node, 'eth_getBlockByHash', at.blockHash, false)).timestamp)
  const times = [1, 2, 3, 4, 6, 9, 14, 21, 26, 31, 36, 41, 46, 51]
  const blockStateCalls = times.map((time, i) => ({
    calls: i ? [raid] : prepare,
    stateOverrides: withoutSlot(end),
    blockOverrides: { time: toHex(now + time) },
  }))
  const blocks = (await rpc(node, 'eth_simulateV1', { blockStateCalls }, at)).map(({ calls }, i) => {
    const events = decode(calls.flatMap(({ logs }) => logs))
    const value = (items) => items.reduce((sum, { amount }) => sum + amount, 0)
    const named = (wanted) => events.filter(({ name }) => name === wanted)
    const paid = named('Transfer').filter(({ to }) => to === network.account('attacker').address.toLowerCase())
    return { time: times[i], paid: value(paid), refunded: value(named('Queued')) }
  })
  record.raids.push({ ledger, ...limits, dailyLeft, blocks })
}

/** A delivery of invented entries that pay the attacker, of which the first `expired` are past their deadline. */
async function forge({ network, ledger, node, end, at }, signers, lane, amounts, expired = 0) {
  const thief = network.account('attacker').address
  const lanes = [0, 1, 2].map((each) =>
    each === lane ? amounts.map((amount, i) => ({ ...invented(ledger, thief, amount), ...(i < expired && { detail: 1 }) })) : [],
  )
  const args = await forgery(
    end,
    signers.map((name) => network.account(name)),
    0,
    await read(node, end, 'cursors', at),
    lanes,
  )
  return { to: end.bridge, data: encodeFunctionData({ abi, functionName: 'deliver', args }) }
}

async function tryRoles({ network, ledger, node, end, at }, record) {
  const thief = network.account('attacker').address
  const {
    allowance: { limits },
    signers,
    confirmations,
    terms,
  } = await statusOf(node, end)
  const calls = {
    pause: [end.bridge],
    lowerCaps: [end.inbox, { ...limits, daily: limits.daily - 1 }],
    setCaps: [end.inbox, { ...limits, daily: limits.daily + 1 }],
    setConfirmations: [end.bridge, confirmations.current],
    setCheckpointSize: [end.inbox, 100],
    setTerms: [end.bridge, terms],
    ...(ledger === 'brindle' && { setListed: [end.slot, thief, true], setRefused: [end.custodian, thief, true] }),
    setMonitor: [end.governance, thief, true],
    setSigners: [end.governance, signers, 4],
    nominateAdmin: [end.governance, thief],
    setGuardian: [end.governance, thief],
    schedule: [end.governance, end.bridge, '0x12345678'],
    cancelAll: [end.governance],
  }
  for (const role of ['signer-1', 'coordinator-1', 'monitor', 'guardian', 'admin']) {
    const from = network.holder(role, ledger)
    for (const [functionName, [to, ...args]] of Object.entries(calls)) {
      const { error } = await timed(() => rpc(node, 'eth_call', { from, to, data: encodeFunctionData({ abi, functionName, args }) }, at))
      record.powers.push({ ledger, role, functionName, error })
    }
  }
}
