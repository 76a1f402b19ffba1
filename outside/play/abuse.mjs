// Tries what stolen keys and the other roles must not be able to do. It only simulates, so the run stays honest.
import { encodeFunctionData, toEventSelector } from 'viem'
import { eventually, pick, rpc, timed, view } from './ask.mjs'
import { forgery, invented } from './forge.mjs'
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
    await tryRoles(scene, record)
    await tryRules(scene, record, users)
  }
}

async function tryForgeries(scene, record) {
  const { ledger, node, end, at } = scene
  // The last gang is the control: it must succeed, or the others may have failed for being badly made.
  for (const third of [[], ['signer-2'], ['attacker'], ['signer-3']]) {
    const call = await forge(scene, ['signer-1', 'signer-2', ...third], 0, [UNIT])
    const { error } = await timed(() => rpc(node, 'eth_call', call, at))
    record.forgeries.push({ ledger, keys: third[0] === 'signer-3' ? 3 : 2, error })
  }
  if (ledger !== 'brindle') return // The Vault holds less than its cap, so a raid there would show nothing.
  const raid = await forge(scene, ['signer-1', 'signer-2', 'signer-3'], 2, Array(400).fill(LARGEST))
  const [{ calls: [{ logs }] }] = await rpc(node, 'eth_simulateV1', { blockStateCalls: [{ calls: [raid] }] }, at)
  const mints = logs.filter(({ address, topics }) => address === end.token && topics[0] === toEventSelector('Transfer(address,address,uint256)'))
  const { burstCap } = await view(node, end.bridge, 'allowance')
  record.raid = { asked: 400 * LARGEST, got: mints.reduce((sum, { data }) => sum + Number(data), 0), burstCap }
}

/** A delivery of invented entries that pay the attacker. */
async function forge({ network, ledger, node, end, at }, signers, lane, amounts) {
  const thief = network.account('attacker').address
  const lanes = [0, 1, 2].map((each) => (each === lane ? amounts.map((amount) => invented(ledger, thief, amount)) : []))
  const args = await forgery(end, signers.map((name) => network.account(name)), 0, await view(node, end.bridge, 'cursors', [], at), lanes)
  return { to: end.bridge, data: encodeFunctionData({ abi, functionName: 'deliver', args }) }
}

async function tryRoles({ network, ledger, node, end, at }, record) {
  const thief = network.account('attacker').address
  const { dailyCap, burstCap } = await view(node, end.bridge, 'allowance')
  const calls = {
    pause: [], setMonitor: [thief, true], lowerCaps: [dailyCap - 1, burstCap], setCaps: [dailyCap + 1, burstCap],
    setSigners: [await view(node, end.bridge, 'signers'), 4], setAdmin: [thief], schedule: ['0x12345678'],
  }
  for (const role of ['signer-1', 'coordinator-1', 'monitor', 'admin']) {
    const from = network.account(role).address
    for (const [functionName, args] of Object.entries(calls)) {
      const { error } = await timed(() => rpc(node, 'eth_call', { from, to: end.bridge, data: encodeFunctionData({ abi, functionName, args }) }, at))
      record.powers.push({ ledger, role, functionName, error })
    }
  }
}
