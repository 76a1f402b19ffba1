// Everyone is honest. The newest transfer is looked up by its ID and its reference the moment that any node has it, while a replica's
// nodes and three signers lag a little, the ledgers stall and catch up or go to shorter branches, and the replicas are frozen and wiped.
import { eventually, pick, repeat, rpc, timed } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { recentEntries } from '../play/forge.mjs'
import { withNodes } from '../play/network.mjs'
import { askById, askReplica, askStatus } from '../play/watchers.mjs'
import { byLedger, DIRECTION, LEDGERS } from '../play/wire.mjs'

const SIGNERS = ['signer-3', 'signer-4', 'signer-5']
const REMOTE = SIGNERS.flatMap((signer) => LEDGERS.map((ledger) => `${signer}/${ledger}`))
const upTo = (most) => most * Math.random()

let nodes

export default {
  ashgroveSeconds: 2,
  forms: ['plain', 'batched'],
  rate: 10,
  feedsOf: /^signer-1$/,

  async before({ network, record }) {
    Object.assign(record, { newest: [], nodesOf: { 'api-2': REMOTE } })
    nodes = byLedger((ledger) => SIGNERS.map((signer) => network.named(`${signer}/${ledger}`).rpc))
    await network.reconfigure(network.named('api-2'), withNodes(nodes))
    await network.ready(network.named('api-2'))
  },

  async during(stage) {
    const { network, users, faults } = stage
    await users.sendWhales()
    const asking = new AbortController()
    const flags = ['--config', network.clientFile(nodes)]
    const asked = Promise.all(
      LEDGERS.flatMap((ledger) => [300, 500].map((pause) => repeat(asking.signal, pause, () => timed(() => askNewest(stage, ledger, flags))))),
    )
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
  },
}

async function askNewest({ network, record }, ledger, flags) {
  const node = await network.leader(ledger)
  const entry = await eventually(
    'a transfer',
    async () => (await recentEntries(node, network.ledgers[ledger].bridge, 0)).findLast(({ kind }) => kind !== 3),
    10,
  )
  const { blockHash } = await rpc(node, 'eth_getTransactionReceipt', entry.tx)
  const byId = { hash: entry.tx, id: `${DIRECTION[ledger]}/${entry.lane}/${entry.number}` }
  const noted = { statuses: [] }
  const byReference = async ({ name, url }) => {
    const { result, ...times } = await timed(() => askReplica(`${url}/v1/transfers?ref=${entry.ref}&sender=${entry.sender}`))
    noted.statuses.push({ by: name, ref: entry.ref, ...times, transfers: result?.transfers, unknown: result?.transfers.length === 0 })
  }
  await Promise.all([
    askStatus(network, noted, byId, { flags }),
    ...network.matching(/^api-/).flatMap((api) => [askById(api, noted, byId), Number(entry.ref) && byReference(api)]),
  ])
  for (const { transfers, ...answer } of noted.statuses) record.newest.push({ ...answer, id: byId.id, block: blockHash, found: transfers?.length })
}
