// The nearest node of three misstates its state to the commands, both coordinators and a replica. It shows a transaction that
// nobody sent, and a reference that nobody used. Then the other replica is cut off together with all of its nodes.
import { randomBytes } from 'node:crypto'
import { keccak256, toHex } from 'viem'
import { eventually, repeat, rpc } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { Link, portOf, STATE_LIES } from '../play/links.mjs'
import { withNodes } from '../play/network.mjs'
import { putLiarFirst } from '../play/proxies.mjs'
import { askApi, askStatus } from '../play/questions.mjs'
import { askThrough, someId } from '../play/watchers.mjs'
import { LEDGERS } from '../play/wire.mjs'

/** Long enough that a lie which stops delivery makes more than one transfer in a hundred late. */
const SIEGE_SECONDS = 36
/** Longer than Ashgrove's `max_head_age`. */
const CUT_SECONDS = 45
/** So that the liar has each block before the coordinators' good nodes do. */
const ONE_WAY_MS = 250
const THROUGH = 'a lying node before two distant ones'
const REMOTE = LEDGERS.flatMap((ledger) => [`signer-4/${ledger}`, `signer-5/${ledger}`])

let liar

export default {
  forms: ['plain', 'batched'],
  rate: 10,
  feedsOf: /^signer-1$/,

  async before({ network, record }) {
    Object.assign(record, { sieges: [], phantoms: [], resends: [], nodesOf: { 'api-2': REMOTE } })
    liar = await putLiarFirst(network, record, ONE_WAY_MS)
    const remote = {}
    for (const ledger of LEDGERS) {
      const urls = REMOTE.filter((name) => name.endsWith(ledger)).map((name) => network.named(name).rpc)
      remote[ledger] = [...urls, `http://127.0.0.1:${(await Link.open(portOf(urls[0]))).to}`]
    }
    await network.reconfigure(network.named('api-2'), withNodes(remote))
    for (const api of network.matching(/^api-/)) await network.ready(api)
  },

  async during(stage) {
    const { network, record, users, faults, say } = stage
    await users.sendWhales()
    await faults.background([['kill', 'coordinator-2', 6]])
    const asking = new AbortController()
    const asked = askThrough(asking.signal, network, record, THROUGH, liar.nodes)
    for (const lie of STATE_LIES) {
      say(`a node ${lie}`)
      const began = Date.now()
      await liar.order({ lie })
      // The coordinators start afresh, so that no lie is hidden by their having caught the one before it.
      for (const member of network.matching(/^coordinator-/)) await network.reconfigure(member, (toml) => toml)
      await seconds(SIEGE_SECONDS)
      record.sieges.push({ what: `a node ${lie}`, began, ended: Date.now() })
    }
    await liar.order({ lie: undefined })
    asking.abort()
    await asked
    await invent(stage)

    users.whalesUntil = 0
    const cutOff = new AbortController()
    await faults.lag(REMOTE.join(' '), 600, () =>
      Promise.all([repeat(cutOff.signal, 200, () => askApi(network.named('api-2'), record, someId(record))), seconds(CUT_SECONDS).then(() => cutOff.abort())]),
    )
    await seconds(10)
  },
}

/** The liar answers of an invented hash what is true of a deposit that is still confirming, and of a new reference what is true of a used one. */
async function invent({ network, record, users, errands, say }) {
  say('a node invents a transaction and a used reference')
  const errand = errands.open('two equal deposits', 'ashgrove', errands.wallets[0], 10, 2)
  await errands.pay(errand, 'first')
  const { tx } = await users.pay('ashgrove', users.wallets[1], 30_000)
  await eventually('a deposit', () => rpc(network.validators('ashgrove')[0], 'eth_getTransactionReceipt', tx))
  const phantom = { hash: toHex(randomBytes(32)) }
  await liar.order({ aliases: [[phantom.hash, tx], ['second', 'first'].map((reference) => keccak256(toHex(reference)))] })
  const noted = { ...record, statuses: record.phantoms }
  const config = network.clientFile(liar.nodes)
  for (let i = 0; i < 3; i++) {
    await Promise.all([askStatus(network, noted, phantom, { through: THROUGH, config }), askApi(network.named('api-1'), noted, phantom)])
  }
  record.resends.push({ reference: 'second', ...(await errands.send(errand, 'second', liar.nodes)) })
  await liar.order({ aliases: [] })
  await errands.pay(errand, 'second')
}
