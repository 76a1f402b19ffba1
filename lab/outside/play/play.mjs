// One run: start a network, use it while a story is played, let it drain, and write down how it ended. Nothing here judges.
import { closeBooks } from './accountant.mjs'
import { eventually, read, rpc, timed, view } from './ask.mjs'
import { Blocks } from './blocks.mjs'
import { Errands } from './errands.mjs'
import { Faults, seconds } from './faults.mjs'
import { Market } from './market.mjs'
import { Network } from './network.mjs'
import { askAudit } from './questions.mjs'
import { Sender } from './sender.mjs'
import { Users } from './users.mjs'
import { askHead, watch } from './watchers.mjs'
import { LEDGERS, other } from './wire.mjs'

const MIX = { plain: 16, batched: 1, gasless: 2, retried: 1 }
const DEFAULTS = {
  ashgroveSeconds: 1,
  rate: 20,
  mix: MIX,
  forms: Object.keys(MIX),
  batchSize: 10,
  largeShare: 0.04,
  commandPause: 500,
  asksOfDeliveries: true,
  feedsOf: /^signer-\d$/,
}
const LISTS = [
  'orders',
  'txs',
  'staleOrders',
  'batches',
  'commands',
  'errands',
  'balances',
  'quotes',
  'silences',
  'drills',
  'lookups',
  'searches',
  'statements',
  'selections',
  'exports',
  'ownPayments',
  'heads',
  'receipts',
  'pages',
  'statuses',
  'reserves',
  'healths',
  'raids',
  'audits',
  'forgeries',
  'powers',
  'rules',
  'faults',
  'copies',
  'stalls',
  'ticks',
  'reorgs',
]

/**
 * Fills in a record that has its `story` and a list of `troubles`.
 * A story has settings, and steps to take `before` and `during` the traffic, while that is `ending`, and `after` it has. Only `during` is required.
 * The blocks, orders and faults of its `epilogue` are not recorded. `reach` is told when the network begins to drain, and when the watchers have left.
 */
export async function play(record, bin, dir, say, reach) {
  const story = { ...DEFAULTS, ...(await import(`../stories/${record.story}.mjs`)).default }
  if (story.isMarket) return Market.play(story, record, bin, dir, say, reach)
  const network = await Network.start(bin, dir, story)
  Object.assign(record, { forms: story.forms, ...openRecord(network) })
  const [sender, blocks] = [new Sender(network, record), new Blocks(network, record)]
  const users = new Users(network, sender, record, story)
  const [watching, sending] = [new AbortController(), new AbortController()]
  const stage = { network, record, sender, blocks, users, say, faults: new Faults(network, sender, record, say), errands: new Errands(network, sender, record) }
  // A step that fails is written down and the run goes on, since the rest of the record may show why.
  const step = (work) => work?.catch((error) => record.troubles.push(error.message))

  say('the network is up; funding the users')
  await story.before?.(stage)
  const opening = await balancesOf(network, users.holders)
  const watched = step(watch(watching.signal, network, record, blocks, story))
  await users.prepare(() => story.funding?.(stage))
  const sent = step(users.send(sending.signal))
  await step(story.during(stage))
  sending.abort()
  await sent

  say('the story is over; waiting for every transfer to end')
  reach('draining')
  await step(story.ending?.(stage))
  await step(drain(network))
  watching.abort()
  await watched
  reach('closing')
  await step(story.after?.(stage))
  if (!record.unblocked) await step(users.collectDebt())
  if (story.keepsBooks) await step(closeBooks(stage))
  await askAudit(network, record)
  await step(closeRecord(network, record, blocks, opening))
  await blocks.finish()
  const recorded = ['orders', 'txs', 'faults', 'reorgs'].map((name) => [name, record[name].length])
  await step(story.epilogue?.(stage))
  for (const [name, length] of recorded) record[name].splice(length)
  network.stop()
  record.troubles.push(...network.panics())
  network.eraseData()
}

function openRecord(network) {
  const signers = Object.fromEntries(network.matching(/^signer-\d$/).map(({ name }) => [name, network.account(name).address]))
  return { ledgers: network.ledgers, signers, blocks: {}, checkpoints: {}, end: {}, ...Object.fromEntries(LISTS.map((name) => [name, []])) }
}

async function drain(network) {
  const hashes = async (ledger, side) => (await read(await network.leader(ledger), network.ledgers[ledger], side)).map(({ hash }) => hash).join()
  const level = async (ledger) => (await hashes(other(ledger), 'cursors')) === (await hashes(ledger, 'outbox'))
  await seconds(2 * network.blockSeconds.ashgrove) // The last transactions are still waiting for a block.
  await eventually('every transfer to end', async () => (await level('ashgrove')) && level('brindle'), Math.max(100, 36 * network.blockSeconds.ashgrove))
}

/** Nodes do not keep old state, so the opening balances are read before the first order. */
async function balancesOf(network, accounts) {
  const balances = new Map()
  for (const ledger of LEDGERS) {
    const [node, { token }] = [await network.leader(ledger), network.ledgers[ledger]]
    for (const { address } of accounts) balances.set(`${ledger} ${address.toLowerCase()}`, await view(node, token, 'balanceOf', [address]))
  }
  return balances
}

/** Notes the last block of each ledger, what every node has at its height, and every account's balances. */
async function closeRecord(network, record, blocks, opening) {
  const accounts = new Set(record.orders.flatMap(({ sender, recipient }) => [sender, recipient]))
  for (const ledger of LEDGERS) {
    const { custodian, token } = network.ledgers[ledger]
    const node = await network.leader(ledger)
    const { hash, number } = await askHead(node, record, blocks)
    const end = { hash, nodes: {}, accounts: {} }
    record.end[ledger] = end
    for (const each of network.nodes(ledger)) {
      const level = await timed(() => eventually(`${each.name} to be level`, () => rpc(each, 'eth_getBlockByNumber', number, false), 20))
      end.nodes[each.name] = level.result?.hash ?? level.error
    }
    for (const account of accounts) {
      const at = (contract, name, block) => view(node, contract, name, [account], block)
      const owed = ledger === 'ashgrove' ? await at(custodian, 'owed', number) : 0
      const balance = await at(token, 'balanceOf', number)
      end.accounts[account] = { balance, gained: balance - (opening.get(`${ledger} ${account}`) ?? 0), owed }
    }
    if (ledger === 'ashgrove' && record.unblocked)
      end.debt = { ...(await view(node, custodian, 'lineOf', [record.unblocked], number)), payments: await view(node, custodian, 'debtPayments', [], number) }
  }
  for (const { ledger, orphaned, added } of record.reorgs) for (const hash of [...orphaned, ...added]) blocks.note(ledger, hash)
}
