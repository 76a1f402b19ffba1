// Clients that only ask: every node for its head and for receipts, every signer for its feed, the API and the commands.
import { http, pick, repeat, rpc, timed } from './ask.mjs'
import { DIRECTION, LEDGERS, plain } from './wire.mjs'

/** `feedsOf` matches the signers whose feeds are read. */
export function watch(signal, network, record, blocks, feedsOf) {
  const nodes = LEDGERS.flatMap(network.nodes)
  const feeds = network.matching(feedsOf).flatMap((signer) => LEDGERS.map((ledger) => ({ signer, ledger })))
  return Promise.all([
    ...nodes.map((node) => repeat(signal, 200, () => askHead(node, record, blocks))),
    ...nodes.map((node) => repeat(signal, 300, () => askReceipt(node, record))),
    // One reader waits for each new checkpoint, to catch an early one. The other sees how long they are served.
    ...feeds.map((feed) => follow(signal, feed, record)),
    ...feeds.map((feed) => repeat(signal, 1500, () => readFeed(feed, 0, [0, 0, 0], record))),
    ...[1, 2, 3].map(() => repeat(signal, 300, () => askStatus(network, record))),
    ...network
      .matching(/^api-/)
      .flatMap((api) => [
        repeat(signal, 50, () => askApi(api, record)),
        repeat(signal, 1000, () => askReserves(api, record)),
        repeat(signal, 1000, () => askHealth(api, record)),
      ]),
    repeat(signal, 15_000, () => askAudit(network, record)),
  ])
}

export async function askHead(node, record, blocks) {
  const { result, ...answer } = await timed(() => rpc(node, 'eth_getBlockByNumber', 'latest', false))
  record.heads.push({ node: node.name, ledger: node.ledger, ...answer, ...(result && { hash: result.hash, number: Number(result.number) }) })
  if (result) blocks.note(node.ledger, result.hash)
  return result
}

/** Picks a transaction of a few moments, a few seconds or any time ago. */
export function someTx(record, wanted) {
  return pick(record.txs.slice(-pick([30, 1500, 4000, Infinity])).filter(wanted))
}

async function askReceipt(node, record) {
  const tx = someTx(record, ({ ledger }) => ledger === node.ledger)
  if (!tx) return
  const { result, error, ...times } = await timed(() => rpc(node, 'eth_getTransactionReceipt', tx.hash))
  if (!error) record.receipts.push({ node: node.name, tx: tx.hash, ...times, block: result?.blockHash, succeeded: result?.status === '0x1' })
}

function follow(signal, feed, record) {
  let [after, lanes] = [0, [0, 0, 0]]
  return repeat(signal, 50, async () => {
    const page = await readFeed(feed, after, lanes, record)
    after = page?.totals.at(-1) ?? after
    lanes = lanes.map((count, lane) => page?.laneCounts[lane].at(-1) ?? count)
  })
}

async function readFeed({ signer, ledger }, after, beyond, record) {
  const url = `${signer.url}/v1/${DIRECTION[ledger]}/checkpoints?after=${after}&lanes=${beyond}&wait=${after ? 2 : 0}s`
  const { result, ...times } = await timed(() => http(url))
  if (!result) return
  const { state, height, epoch } = result
  const [ofHeights, ofLanes] = [plain(result.checkpoints ?? []), plain(result.lane_checkpoints ?? [])]
  for (const { lanes, signature } of [...ofHeights, ...ofLanes]) {
    record.checkpoints[signer.name + signature + JSON.stringify(lanes)] ??= { signer: signer.name, ledger, epoch, lanes, signature, at: times.at }
  }
  const totals = ofHeights.map(({ lanes }) => lanes.reduce((sum, { count }) => sum + count, 0))
  const laneCounts = [0, 1, 2].map((lane) => ofLanes.map(({ lanes }) => lanes[lane].count).filter(Boolean))
  const page = { signer: signer.name, ledger, ...times, after, beyond, state, height, totals, laneCounts }
  record.pages.push(page)
  return page
}

export const isAcceptedPayment = ({ amounts, answers }) => amounts.length > 0 && amounts.length <= 10 && answers.some(({ error }) => !error)

async function askStatus(network, record, tx = someTx(record, isAcceptedPayment)) {
  if (!tx) return
  const {
    result: { json, stderr },
    ...times
  } = await timed(() => network.trestle(['status', tx.hash]))
  const answer = json ? { transfers: plain(json) } : { unknown: /neither ledger has/.test(stderr), error: stderr }
  record.statuses.push({ by: 'trestle status', tx: tx.hash, ...times, ...answer })
}

async function askApi({ name, url }, record, tx = someTx(record, isAcceptedPayment)) {
  if (!tx) return
  const { result, error, ...times } = await timed(() => http(`${url}/v1/transactions/${tx.hash}`))
  const answer = result ? { transfers: plain(result.transfers), asOf: result.as_of } : { unknown: error.startsWith('404'), error }
  record.statuses.push({ by: name, tx: tx.hash, ...times, ...answer })
}

/** Asks the command and both replicas about a transaction. */
export const askEveryone = (network, record, hash) =>
  Promise.all([askStatus(network, record, { hash }), ...network.matching(/^api-/).map((api) => askApi(api, record, { hash }))])

async function askReserves({ name, url }, record) {
  const { result, ...times } = await timed(() => http(`${url}/v1/reserves`))
  if (result) record.reserves.push({ by: name, ...times, ...result.now, asOf: result.as_of })
}

async function askHealth({ name, url }, record) {
  const { result, ...times } = await timed(() => http(`${url}/v1/status`))
  if (result) record.healths.push({ by: name, ...times, health: result.health, behind: result.behind, deposits: result.deposits, payouts: result.payouts })
}

export async function askAudit(network, record) {
  const flags = LEDGERS.flatMap((ledger) => [`--${ledger}`, pick(network.nodes(ledger)).rpc])
  const { result, ...times } = await timed(() => network.trestle(['audit', '--deployment', network.deployment, ...flags]))
  record.audits.push({ flags, ...times, ...result })
  return record.audits.at(-1)
}
