// Everyone is honest. The newest transfer is looked up by its ID and its reference the moment that any node has it, with and without
// `min_block`, and the command and the SDK pay and then read. Meanwhile a replica's nodes and three signers lag a little, the ledgers
// stall and catch up or go to shorter branches, and the replicas are frozen and wiped. At last both ledgers stop until everyone has answered.
import { eventually, pick, repeat, rpc, timed } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { recentEntries } from '../play/forge.mjs'
import { withNodes } from '../play/network.mjs'
import { payAndRead } from '../play/payers.mjs'
import { askApi, askList, askStatus } from '../play/questions.mjs'
import { askEverything, askHead } from '../play/watchers.mjs'
import { byLedger, DIRECTION, LEDGERS } from '../play/wire.mjs'

const SIGNERS = ['signer-3', 'signer-4', 'signer-5']
const REMOTE = SIGNERS.flatMap((signer) => LEDGERS.map((ledger) => `${signer}/${ledger}`))
/** Less than Brindle's `max_head_age`. */
const STANDSTILL_SECONDS = 5
const upTo = (most) => most * Math.random()

let nodes

export default {
  ashgroveSeconds: 2,
  forms: ['plain', 'batched'],
  rate: 10,
  feedsOf: /^signer-1$/,

  async before({ network, record }) {
    Object.assign(record, { standstills: [], nodesOf: { 'api-2': REMOTE } })
    nodes = byLedger((ledger) => SIGNERS.map((signer) => network.named(`${signer}/${ledger}`).rpc))
    await network.reconfigure(network.named('api-2'), withNodes(nodes))
    await network.ready(network.named('api-2'))
  },

  async during(stage) {
    const { network, users, faults } = stage
    await users.sendWhales()
    const asking = new AbortController()
    const file = { config: network.clientFile(nodes), nodes: REMOTE }
    const asked = Promise.all([
      ...LEDGERS.flatMap((ledger) => [300, 500].map((pause) => repeat(asking.signal, pause, () => timed(() => askNewest(stage, ledger, file, pause === 500))))),
      payAndRead(asking.signal, stage, network.named('api-2'), file),
    ])
    await faults.background([['wipe', 'api-2', 2]])
    for (const ledger of [...LEDGERS, ...LEDGERS]) {
      const lagging = REMOTE.filter((name) => name.endsWith(ledger) || Math.random() < 0.5)
      await faults.lag(lagging.join(' '), Math.ceil(upTo(30)) / 10, async () => {
        await seconds(4 + upTo(2))
        await faults.strike(pick(['freeze', 'kill', 'wipe']), pick(['api-1', 'api-2']), 1 + upTo(3))
        await faults.halt(ledger, 3 + upTo(4), '/catch-up')
        await seconds(6 + upTo(2))
        await faults.reorg(ledger, { depth: 2, replace_with: 1, drop_share: 0.2 })
        await seconds(6 + upTo(2))
      })
      users.whalesUntil = 0
    }
    asking.abort()
    await asked
    await standStill(stage)
  },
}

async function askNewest({ network, record }, ledger, file, isItsSender) {
  const node = await network.leader(ledger)
  const entry = await eventually(
    'a transfer',
    async () => (await recentEntries(node, network.ledgers[ledger].bridge, 0)).findLast(({ kind }) => kind !== 3),
    10,
  )
  const { blockNumber } = await rpc(node, 'eth_getTransactionReceipt', entry.tx)
  const minBlock = isItsSender ? `${ledger}:${Number(blockNumber)}` : undefined
  const byId = { hash: entry.tx, id: `${DIRECTION[ledger]}/${entry.lane}/${entry.number}`, minBlock }
  const byReference = (api) => Number(entry.ref) && askList(api, record, { ref: entry.ref, sender: entry.owner }, minBlock)
  await Promise.all([askStatus(network, record, byId, file), ...network.matching(/^api-/).flatMap((api) => [askApi(api, record, byId), byReference(api)])])
}

async function standStill({ network, record, faults, blocks }) {
  const { tx } = record.statuses.findLast(({ id, transfers }) => !id && transfers?.[0].stage === 'minted' && transfers[0].final)
  const ask = async () => {
    await Promise.all(LEDGERS.flatMap(network.validators).map((node) => askHead(node, record, blocks)))
    const began = Date.now()
    await Promise.race([askEverything(network, record, tx), seconds(STANDSTILL_SECONDS)])
    record.standstills.push({ began, ended: Date.now() })
  }
  await faults.halt('ashgrove', () => faults.halt('brindle', ask))
}
