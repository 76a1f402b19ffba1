// Clients that only ask, all through a story: every node for its head and for receipts, every signer for its feed, and the bridge's readers.
import { randomBytes } from 'node:crypto'
import { toHex } from 'viem'
import { askSelection, askStatement } from './accountant.mjs'
import { http, pick, repeat, rpc, timed } from './ask.mjs'
import { readTicks } from './cores.mjs'
import { askApi, askAudit, askBalance, askDelivery, askHealth, askList, askQuote, askReserves, askStatus, auditThrough, quoteByCommand } from './questions.mjs'
import { Sdk } from './sdk.mjs'
import { DIRECTION, HEIGHT_PAGE, LEDGERS, plain } from './wire.mjs'

const STALL_MS = 1000

/** `feedsOf` matches the signers whose feeds are read. `commandPause` is the time between one asker's runs of `trestle status`. */
export function watch(signal, network, record, blocks, { feedsOf, commandPause, asksOfDeliveries, keepsBooks }) {
  const nodes = LEDGERS.flatMap(network.nodes)
  const feeds = network.matching(feedsOf).flatMap((signer) => LEDGERS.map((ledger) => ({ signer, ledger })))
  const apis = network.matching(/^api-/)
  const sdk = () => new Sdk(network, record, pick(apis))
  /** Asks about the transaction that `choose` gives, if it gives one. */
  const about = (choose, ask) => () => ((tx) => tx && ask(tx))(choose(record))
  return Promise.all([
    ...nodes.map((node) => repeat(signal, 200, () => askHead(node, record, blocks))),
    ...nodes.map((node) => repeat(signal, 300, () => askReceipt(node, record))),
    // One reader waits for each new checkpoint, to catch an early one. The other sees how long they are served.
    ...feeds.map((feed) => follow(signal, feed, record)),
    ...feeds.map((feed) => repeat(signal, 1500, () => readAll(feed, 0, record))),
    ...[somePayment, somePayment, somePayment, newestPayment].map((choose) =>
      repeat(
        signal,
        commandPause,
        about(choose, (tx) => askStatus(network, record, tx)),
      ),
    ),
    ...apis.flatMap((api) => [
      repeat(
        signal,
        50,
        about(somePayment, (tx) => askApi(api, record, tx)),
      ),
      repeat(
        signal,
        500,
        about(newestPayment, (tx) => askApi(api, record, tx)),
      ),
      repeat(signal, 1000, () => askList(api, record, { recipient: pick(record.recipients) })),
      repeat(signal, 1000, () => askReserves(api, record)),
      repeat(signal, 1000, () => askHealth(api, record)),
      repeat(signal, 2000, () => askQuote(api, record)),
      keepsBooks && repeat(signal, 700, () => record.orders.length && Promise.all([askStatement(api, record), askSelection(api, record)])),
    ]),
    repeat(
      signal,
      500,
      about(somePayment, (tx) => sdk().askStatus(tx)),
    ),
    asksOfDeliveries &&
      repeat(
        signal,
        1000,
        about(someDelivery, (tx) => askDelivery(network, record, pick([undefined, ...apis]), tx)),
      ),
    repeat(signal, Math.max(3000, commandPause), () => askTheRest(network, record, sdk())),
    repeat(signal, 15_000, () => askAudit(network, record)),
    noteStalls(signal, record),
    repeat(signal, 500, () => record.ticks.push(readTicks())),
  ])
}

const random = (bytes) => toHex(randomBytes(bytes))

/** Balances, quotes, and look-ups of what nobody has sent. */
function askTheRest(network, record, sdk) {
  const [nothing, account] = [{ hash: random(32) }, pick(record.recipients)]
  return Promise.all([
    askStatus(network, record, nothing),
    askBalance(network, record, account),
    quoteByCommand(network, record),
    ...network.matching(/^api-/).flatMap((api) => [askApi(api, record, nothing), askList(api, record, { recipient: random(20) })]),
    sdk.askStatus(nothing),
    sdk.askBalance(pick(LEDGERS), account),
    sdk.askQuote(pick(LEDGERS)),
  ])
}

/** Asks the command, the SDK and both replicas about a transaction. */
export function askEveryone(network, record, hash) {
  const apis = network.matching(/^api-/)
  const tx = { hash }
  return Promise.all([askStatus(network, record, tx), new Sdk(network, record, pick(apis)).askStatus(tx), ...apis.map((api) => askApi(api, record, tx))])
}

/** Puts every kind of question to every reader, once. */
export function askEverything(network, record, hash) {
  const [api] = network.matching(/^api-/)
  return Promise.all([
    askEveryone(network, record, hash),
    askTheRest(network, record, new Sdk(network, record, api)),
    askAudit(network, record),
    askList(api, record, { recipient: pick(record.recipients) }),
    ...[askReserves, askHealth, askQuote].map((ask) => ask(api, record)),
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

const somePayment = (record) => someTx(record, isAcceptedPayment)

const recentBlocks = (record) => Object.values(record.blocks).slice(-60)

/** A transaction of one order, with that order's ID, which no allowed reorg can change any more. */
export function someId(record) {
  const block = pick(recentBlocks(record))
  const isDeep = ({ ledger, number }) => ledger === block.ledger && number > block.number + 8
  if (!recentBlocks(record).some(isDeep) || record.reorgs.some(({ orphaned }) => orphaned.includes(block.hash))) return
  const entry = pick(block.events.filter(({ name }) => name === 'Queued'))
  if (entry && record.txs.findLast(({ hash }) => hash === entry.tx)?.amounts.length === 1)
    return { hash: entry.tx, id: `${DIRECTION[block.ledger]}/${entry.lane}/${entry.number}` }
}

/** A payment in the newest block that any node has shown of a ledger, with the `min_block` that its sender would pass. */
function newestPayment(record) {
  const ledger = pick(LEDGERS)
  const [block] = recentBlocks(record)
    .filter((each) => each.ledger === ledger)
    .sort((a, b) => b.number - a.number)
  const tx = block && record.txs.slice(-2000).findLast((each) => each.hash in block.txs && isAcceptedPayment(each))
  return tx && { hash: tx.hash, minBlock: `${ledger}:${block.number}` }
}

const someDelivery = (record) => pick(recentBlocks(record).flatMap(({ events }) => events.filter(({ name }) => name === 'Delivered')))?.tx

/** Asks for statuses, balances, quotes and audits through a list of nodes, until `signal` aborts. */
export function askThrough(signal, network, record, through, nodes) {
  const file = { through, config: network.clientFile(nodes) }
  return Promise.all([
    repeat(signal, 500, () => askStatus(network, record, someId(record) ?? somePayment(record), file)),
    repeat(signal, 1000, () => askBalance(network, record, pick(record.recipients), file)),
    repeat(signal, 2000, () => quoteByCommand(network, record, file)),
    repeat(signal, 3000, () => auditThrough(network, record, file)),
  ])
}
