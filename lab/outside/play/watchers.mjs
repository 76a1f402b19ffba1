// Clients that only ask: every node for its head and for receipts, every signer for its feed, the API and the commands.
import { http, pick, repeat, rpc, timed } from './ask.mjs'
import { byLedger, DIRECTION, HEIGHT_PAGE, LEDGERS, plain } from './wire.mjs'

/** How `trestle status` denies a transfer. Any other error says that it cannot tell. */
const DENIAL = /no such transfer|neither ledger has|moved no money/

/** A command that waits for a stale node to catch up has given no answer, which is allowed. */
const BRIEFLY_MS = 12_000
const STALL_MS = 1000

/** docs/api.md says to allow a lookup 30 s. */
export const askReplica = (url) => http(url, { timeout: 30_000 })

/** `feedsOf` matches the signers whose feeds are read. */
export function watch(signal, network, record, blocks, feedsOf) {
  const nodes = LEDGERS.flatMap(network.nodes)
  const feeds = network.matching(feedsOf).flatMap((signer) => LEDGERS.map((ledger) => ({ signer, ledger })))
  return Promise.all([
    ...nodes.map((node) => repeat(signal, 200, () => askHead(node, record, blocks))),
    ...nodes.map((node) => repeat(signal, 300, () => askReceipt(node, record))),
    // One reader waits for each new checkpoint, to catch an early one. The other sees how long they are served.
    ...feeds.map((feed) => follow(signal, feed, record)),
    ...feeds.map((feed) => repeat(signal, 1500, () => readAll(feed, 0, record))),
    ...[1, 2, 3].map(() => repeat(signal, 300, () => askStatus(network, record))),
    ...network
      .matching(/^api-/)
      .flatMap((api) => [
        repeat(signal, 50, () => askApi(api, record)),
        repeat(signal, 1000, () => askReserves(api, record)),
        repeat(signal, 1000, () => askHealth(api, record)),
        repeat(signal, 2000, () => askQuote(api, record)),
      ]),
    noteStalls(signal, record),
    repeat(signal, 1000, () => askDelivery(network, record)),
    repeat(signal, 15_000, () => askAudit(network, record)),
  ])
}

/** A recorder that a crowded machine holds up dates its answers late, and holds up every link that it runs. */
function noteStalls(signal, record) {
  let from = Date.now()
  return repeat(signal, 100, () => {
    if (Date.now() - from > STALL_MS) record.stalls.push({ from, to: Date.now() })
    from = Date.now()
  })
}

export async function askHead(node, record, blocks) {
  const { result, ...answer } = await timed(() => rpc(node, 'eth_getBlockByNumber', 'latest', false))
  record.heads.push({ node: node.name, ledger: node.ledger, ...answer, ...(result && { hash: result.hash, number: Number(result.number) }) })
  if (result) blocks.note(node.ledger, result.hash)
  return result
}

/** Picks a transaction of a few moments, a few seconds or any time ago. */
export function someTx(record, wanted) {
  const span = Math.min(record.txs.length, pick([30, 1500, 4000, Infinity]))
  return Array.from({ length: span && 100 }, () => record.txs.at(-1 - Math.floor(Math.random() * span))).find(wanted)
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

async function readAll(feed, after, record) {
  const page = await readFeed(feed, after, [0, 0, 0], record)
  if (page?.totals.length >= HEIGHT_PAGE) await readAll(feed, page.totals.at(-1), record)
}

async function readFeed({ signer, ledger }, after, beyond, record) {
  const url = `${signer.url}/v1/${DIRECTION[ledger]}/checkpoints?after=${after}&lanes=${beyond}&wait=${after ? 2 : 0}s`
  const { result, ...times } = await timed(() => http(url))
  if (!result) return
  const { state, reason, height, epoch } = result
  const [ofHeights, ofLanes] = [plain(result.checkpoints ?? []), plain(result.lane_checkpoints ?? [])]
  for (const { lanes, signature } of [...ofHeights, ...ofLanes]) {
    record.checkpoints[signer.name + signature + JSON.stringify(lanes)] ??= { signer: signer.name, ledger, epoch, lanes, signature, at: times.at }
  }
  const totals = ofHeights.map(({ lanes }) => lanes.reduce((sum, { count }) => sum + count, 0))
  const laneCounts = [0, 1, 2].map((lane) => ofLanes.map(({ lanes }) => lanes[lane].count).filter(Boolean))
  const page = { signer: signer.name, ledger, ...times, after, beyond, state, reason, height, totals, laneCounts }
  record.pages.push(page)
  return page
}

export const isAcceptedPayment = ({ amounts, answers }) => amounts.length > 0 && amounts.length <= 10 && answers.some(({ error }) => !error)

export async function askStatus(network, record, tx = someTx(record, isAcceptedPayment), { through, flags = [] } = {}) {
  if (!tx) return
  const {
    result: { json, stderr },
    ...times
  } = await timed(() => network.trestle(['status', tx.id ?? tx.hash, ...flags], through && BRIEFLY_MS))
  const answer = json ? { transfers: plain(json) } : { unknown: DENIAL.test(stderr), error: stderr }
  record.statuses.push({ by: 'trestle status', through, tx: tx.hash, ...times, ...answer })
}

export async function askApi({ name, url }, record, tx = someTx(record, isAcceptedPayment)) {
  if (!tx) return
  const { result, error, ...times } = await timed(() => askReplica(`${url}/v1/transactions/${tx.hash}`))
  const answer = result ? { transfers: plain(result.transfers), asOf: result.as_of } : { unknown: error.startsWith('404'), error }
  record.statuses.push({ by: name, tx: tx.hash, ...times, ...answer })
}

const recentBlocks = (record) => Object.values(record.blocks).slice(-60)

/** A transaction of one order, with that order's ID, which no allowed reorg can change any more. */
function someId(record) {
  const block = pick(recentBlocks(record))
  const isDeep = ({ ledger, number }) => ledger === block.ledger && number > block.number + 8
  if (!recentBlocks(record).some(isDeep) || record.reorgs.some(({ orphaned }) => orphaned.includes(block.hash))) return
  const entry = pick(block.events.filter(({ name }) => name === 'Queued'))
  if (entry && record.txs.findLast(({ hash }) => hash === entry.tx)?.amounts.length === 1)
    return { hash: entry.tx, id: `${DIRECTION[block.ledger]}/${entry.lane}/${entry.number}` }
}

export async function askById({ name, url }, record, tx = someId(record)) {
  if (!tx) return
  const { result, error, ...times } = await timed(() => askReplica(`${url}/v1/transfers/${tx.id}`))
  const answer = result ? { transfers: plain([result.transfer]), asOf: result.as_of } : { unknown: error.startsWith('404'), error }
  record.statuses.push({ by: name, tx: tx.hash, ...times, ...answer })
}

/** Asks for statuses, balances, quotes and audits through a list of nodes, until `signal` aborts. */
export function askThrough(signal, network, record, through, nodes) {
  const flags = ['--config', network.clientFile(nodes)]
  const run = async (...args) => {
    const { result, ...times } = await timed(() => network.trestle([...args, ...flags], BRIEFLY_MS))
    return { through, ...times, ...result }
  }
  const askBalance = async (account) => record.balances.push({ account, ...(await run('balance', account)) })
  return Promise.all([
    repeat(signal, 500, () => askStatus(network, record, someId(record), { through, flags })),
    repeat(signal, 1000, () => askBalance(pick(record.recipients))),
    repeat(signal, 2000, async () => record.quotes.push({ ledger: 'ashgrove', ...(await run('deposit', '5', '--quote')) })),
    repeat(signal, 3000, async () => record.audits.push(await run('audit'))),
  ])
}

/** Asks the command or a replica about the transaction that made a recent delivery. */
async function askDelivery(network, record) {
  const deliveries = recentBlocks(record).flatMap(({ events }) => events.filter(({ name }) => name === 'Delivered'))
  const { tx } = pick(deliveries) ?? {}
  if (!tx) return
  const api = pick([undefined, ...network.matching(/^api-/)])
  const byApi = async (cursor) => {
    const page = await askReplica(`${api.url}/v1/transactions/${tx}?limit=100${cursor ? `&cursor=${encodeURIComponent(cursor)}` : ''}`)
    return { ...page, transfers: [...page.transfers, ...(page.next ? (await byApi(page.next)).transfers : [])] }
  }
  const byCommand = async () => {
    const { json, stderr } = await network.trestle(['status', tx])
    return json ? { transfers: json } : Promise.reject(new Error(stderr))
  }
  const { result, error, ...times } = await timed(() => (api ? byApi() : byCommand()))
  const found = result?.transfers.map(({ amount }) => ({ amount }))
  const unknown = Boolean(error) && (api ? error.startsWith('404') : DENIAL.test(error))
  record.lookups.push({ by: api?.name ?? 'trestle status', tx, ...times, found, unknown, error, asOf: result?.as_of })
}

/** Asks the command and both replicas about a transaction. */
export const askEveryone = (network, record, hash) =>
  Promise.all([askStatus(network, record, { hash }), ...network.matching(/^api-/).map((api) => askApi(api, record, { hash }))])

async function askReserves({ name, url }, record) {
  const { result, ...times } = await timed(() => askReplica(`${url}/v1/reserves`))
  if (result) record.reserves.push({ by: name, ...times, ...result.now, asOf: result.as_of })
  else record.silences.push({ by: name, about: 'reserves', ...times })
}

async function askQuote({ name, url }, record, ledger = pick(LEDGERS)) {
  const { result, ...times } = await timed(() => askReplica(`${url}/v1/quote?direction=${DIRECTION[ledger]}&amount=5`))
  if (result) record.quotes.push({ by: name, ledger, ...times, json: result, asOf: result.as_of })
  else record.silences.push({ by: name, about: 'quote', ...times })
}

export async function askHealth({ name, url }, record) {
  const { result, ...times } = await timed(() => askReplica(`${url}/v1/status`))
  if (result) record.healths.push({ by: name, ...times, health: result.health, behind: result.behind, deposits: result.deposits, payouts: result.payouts })
  else record.silences.push({ by: name, about: 'status', ...times })
}

export async function askAudit(network, record, nodes = byLedger((ledger) => pick(network.nodes(ledger)).rpc + network.nodePath)) {
  const flags = LEDGERS.flatMap((ledger) => [`--${ledger}`, nodes[ledger]])
  const { result, ...times } = await timed(() => network.trestle(['audit', '--deployment', network.deployment, ...flags]))
  const names = LEDGERS.map((ledger) => network.nodes(ledger).find(({ rpc }) => rpc + network.nodePath === nodes[ledger])?.name)
  record.audits.push({ flags, nodes: names, ...times, ...result })
  return record.audits.at(-1)
}
