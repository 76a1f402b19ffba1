// Proxies that carry all of a service's requests. They have a thread of their own, since behind the recorder's work they would
// be a fault themselves.
import { once } from 'node:events'
import { isMainThread, parentPort, Worker, workerData } from 'node:worker_threads'
import { toHex } from 'viem'
import { Link, lyingNode, portOf } from './links.mjs'
import { withNodes } from './network.mjs'
import { LEDGERS } from './wire.mjs'

const TAG = '"finalized"'
const wires = []

/** Each gets the orders that `tell` has given so far, and gives its URL, or else its port. */
const PROXIES = {
  lying: (orders, url, end) => lyingNode(url, orders, end),
  async distant({ told }, url, oneWay) {
    told[url] = await Link.open(portOf(url), oneWay)
    return url.replace(/:\d+/, `:${told[url].to}`)
  },
  tls: (_, port, from) => Link.toTls(port, from).then(({ to }) => to),
  async wire(_, port) {
    const link = await Link.open(port)
    wires.push(link)
    return link.to
  },
  /** The stand-in ledgers have no finality tags, so this calls the block `orders[url]` or `orders[ledger]` finalized. A request keeps its length. */
  async tagged(orders, url, ledger) {
    const alter = (chunk) =>
      Buffer.from(chunk.toString('latin1').replaceAll(TAG, `"${toHex(orders[url] ?? orders[ledger] ?? 0)}"`.padEnd(TAG.length)), 'latin1')
    return `http://127.0.0.1:${(await Link.open(portOf(url), 0, { alter })).to}`
  },
}

if (!isMainThread) {
  const orders = { told: {} }
  parentPort.postMessage(await Promise.all(workerData.map(([kind, ...args]) => PROXIES[kind](orders, ...args))))
  parentPort.on('message', (changes) => {
    for (const wire of changes.wires ? wires : []) wire[changes.wires]()
    parentPort.postMessage(Object.assign(orders, changes).told)
  })
}

/** `tell` changes the proxies' orders, or has the `wires` 'cut' or 'heal', and gives how often each lie has been told, or each distant node's link. */
export async function startProxies(proxies) {
  const worker = new Worker(new URL(import.meta.url), { workerData: proxies })
  const reply = async () => (await once(worker, 'message'))[0]
  const tell = (changes) => {
    worker.postMessage(changes)
    return reply()
  }
  return { urls: await reply(), tell }
}

/** The coordinators and one replica get a node that can lie, and is nearer than their two good ones. Those of the coordinators are `oneWay` ms away. */
export async function putLiarFirst(network, record, oneWay = 20) {
  const urlsOf = (ledger) => network.validators(ledger).map(({ rpc }) => rpc + network.nodePath)
  const { urls: liars, tell } = await startProxies(LEDGERS.map((ledger) => ['lying', urlsOf(ledger)[0], network.listed[ledger]]))
  // The good nodes' links have threads of their own, so that the work of lying does not slow them.
  const lists = async (delay) => {
    const good = await Promise.all(
      LEDGERS.map((ledger) =>
        startProxies(
          urlsOf(ledger)
            .slice(1)
            .map((url) => ['distant', url, delay]),
        ),
      ),
    )
    return Object.fromEntries(LEDGERS.map((ledger, i) => [ledger, [liars[i], ...good[i].urls]]))
  }
  const [near, far] = await Promise.all([20, oneWay].map(lists))
  for (const member of network.matching(/^coordinator-/)) await network.reconfigure(member, withNodes(far))
  await network.reconfigure(network.named('api-1'), withNodes(near))
  await network.ready(network.named('api-1'))
  const order = async (changes) => {
    record.liar = { told: await tell(changes) }
  }
  return { nodes: near, order }
}
