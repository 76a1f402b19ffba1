// A bridge is deployed that waits for a finality tag. The stand-in ledgers have no tags, so a proxy before each node gives them one.
// The bridge moves as in `move`, and Ashgrove is reorganised deeper than any lane waits. Then the true tag stops for over a minute, while
// two signers' nodes and one validator call every block final. Then no coordinator runs, and a replica restarts twice. At last three keys rob it.
import { readFileSync, rmSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { pick, repeat, rpc, timed } from '../play/ask.mjs'
import { searchLogs } from '../play/drills.mjs'
import { seconds } from '../play/faults.mjs'
import { portOf } from '../play/links.mjs'
import { startProxies } from '../play/proxies.mjs'
import { askHealth } from '../play/questions.mjs'
import { deploy, FEE_RECIPIENT, FEES_GWEI, feeFor, publish, rob, SERVICES } from '../play/succession.mjs'
import { byLedger, LEDGERS } from '../play/wire.mjs'
import move from './move.mjs'

const CONFIRMATIONS = { ashgrove: [8, 16, 32], brindle: [3, 6, 12] }
/** The least distance from the head to the tag, which is more than any lane's confirmations. */
const TAG_DISTANCE = { ashgrove: 36, brindle: 16 }
/** It stands for a provider's API key, in the path of each node's URL. */
const URL_SECRET = 'k3y0fthepr0v1der'

/** `tell` gives the proxies a tag for a ledger, or for one node's `untagged` URL. */
const tags = { stand: false }

export default {
  ...move,
  keepsBooks: false,
  feedsOf: /^$/,

  async before(stage) {
    const { network, record } = stage
    record.tags = []
    const nodes = LEDGERS.flatMap(network.nodes)
    // All of the network's requests pass through these, which is too much for one thread on a busy machine.
    const threads = await Promise.all([0, 1, 2, 3, 4, 5].map((thread) => putTagsBefore(nodes.filter((_, i) => i % 6 === thread))))
    tags.tell = (changes) => Promise.all(threads.map((tell) => tell(changes)))
    setInterval(() => timed(() => moveTags(stage)), 3000)

    const { file, tables } = await deployWithTags(stage)
    publish(network, file)
    await network.serve(
      tables,
      byLedger((ledger) => Math.max(...tables[ledger].created_in)),
    )
    for (const ledger of LEDGERS) network.ledgers[ledger].feeFor = feeFor
    record.ledgers = network.ledgers
    const withTags = (toml) => toml.replace(/ws:\/\/[\d.:]+/g, (url) => nodes.find(({ untagged }) => portOf(untagged) === portOf(url)).rpc)
    const services = network.matching(SERVICES)
    for (const config of [network.client, ...services.map(({ dir }) => join(dir, 'config.toml'))]) writeFileSync(config, withTags(readFileSync(config, 'utf8')))
    for (const member of services) {
      await network.kill(member)
      rmSync(join(member.dir, 'data'), { recursive: true, force: true })
      network.restart(member)
    }
    await Promise.all(services.map((member) => network.ready(member)))
  },

  async during(stage) {
    const { network, record, faults, say } = stage
    await move.during(stage)
    tags.stand = true
    await seconds(10)
    await faults.reorg('ashgrove', { depth: 34, drop_share: 0.02 })
    tags.stand = false
    await seconds(15)

    record.haste = { began: Date.now() }
    const [asking, api] = [new AbortController(), network.named('api-1')]
    const validator = pick([1, 2, 3])
    const hasty = LEDGERS.flatMap((ledger) => [`signer-4/${ledger}`, `signer-5/${ledger}`, `${ledger}/validator-${validator}`]).map(network.named)
    const hasten = async (node) => [node.untagged, Number(await rpc(node, 'eth_blockNumber'))]
    const asked = Promise.all([
      repeat(asking.signal, 300, () => askHealth(api, record)),
      repeat(asking.signal, 1000, () => timed(async () => tags.tell(Object.fromEntries(await Promise.all(hasty.map(hasten)))))),
    ])
    await seconds(35 + 5 * Math.random())

    say('the true tag stops')
    tags.stand = true
    const honest = LEDGERS.map((ledger) => `${ledger}/validator-${(validator % 3) + 1}`)
    await Promise.all([
      seconds(75),
      seconds(20 + 10 * Math.random()).then(() => faults.lag(honest.join(' '), 600, 15)),
      seconds(50).then(() => faults.strike('kill', api.name, 2)),
    ])
    tags.stand = false
    await seconds(20)

    await faults.strike('kill', 'coordinator-1 coordinator-2', async () => {
      await seconds(10 + 5 * Math.random())
      await faults.strike('kill', api.name, 12)
      await seconds(20)
      await faults.strike('wipe', api.name, 1)
      await seconds(25)
    })
    await seconds(15)
    asking.abort()
    await asked
  },

  async epilogue(stage) {
    await rob(stage)
    searchLogs(stage, [URL_SECRET])
  },
}

async function putTagsBefore(nodes) {
  const { urls, tell } = await startProxies(nodes.map(({ rpc, ledger }) => ['tagged', rpc, ledger]))
  for (const [i, node] of nodes.entries()) Object.assign(node, { untagged: node.rpc, rpc: `${urls[i]}/${URL_SECRET}` })
  return tell
}

function deployWithTags(stage) {
  const { network, users, errands } = stage
  const addresses = (pattern) => JSON.stringify(network.matching(pattern).map(({ name }) => network.account(name).address))
  const top = `signers = ${addresses(/^signer-\d$/)}
threshold = 3
monitors = ${addresses(/^monitor$/)}
coordinators = ${addresses(/^coordinator-/)}
dollar = "${network.ledgers.ashgrove.token}"
dollar_holder = "${users.wallets[0].address}"
token_name = "Trestle Dollar"
token_symbol = "tUSD"
timelock = "5s"
rehearsal = true`
  const each = (ledger) => `admin = "${network.account('admin').address}"
guardian = "${network.account('guardian').address}"
finality_tag = "finalized"
confirmations = [${CONFIRMATIONS[ledger]}]
fees_gwei = [${FEES_GWEI}]
fee_recipient = "${FEE_RECIPIENT}"
daily_cap = "2000000000"
burst_cap = "5000000"
burst_refill = "5s"`
  const mistakes = { 'that has no tag': [network.named('monitor/brindle').untagged, /finalized|tag/] }
  return deploy(stage, 'tagged', errands.wallets[6], { contracts: [15, 17], top, each, mistakes })
}

/** Each step is noted before any node shows it. */
async function moveTags({ network, record }) {
  for (const ledger of tags.stand ? [] : LEDGERS) {
    const number = Number(await rpc(network.named(`monitor/${ledger}`), 'eth_blockNumber')) - TAG_DISTANCE[ledger]
    if (number <= (record.tags.findLast((tag) => tag.ledger === ledger)?.number ?? 0)) continue
    record.tags.push({ ledger, number, at: Date.now() })
    await tags.tell({ [ledger]: number })
  }
}
