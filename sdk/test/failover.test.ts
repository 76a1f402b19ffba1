// It needs no network: replicas and nodes are stand-ins for `fetch` and `WebSocket`.
import assert from 'node:assert/strict'
import { type TestContext, test } from 'node:test'
import { setFlagsFromString } from 'node:v8'
import { runInNewContext } from 'node:vm'
import * as sdk from '@trestle/sdk'
import { custom, fallback, type Transport, webSocket, zeroHash } from 'viem'
import { deployment } from './offline.ts'

type Replica = () => Response
const urls = ['http://127.0.0.1:1', 'http://127.0.0.1:2']
const page =
  (status: number): Replica =>
  () =>
    new Response('<html>', { status, headers: { 'Content-Type': 'text/html' } })
const json =
  (status: number, body: object): Replica =>
  () =>
    Response.json(body, { status })
const down: Replica = () => assert.fail('it is down')

function serve(t: TestContext, first: Replica, second: Replica): void {
  t.mock.restoreAll()
  t.mock.method(globalThis, 'fetch', async (to: Request | string) =>
    new Request(to).url.startsWith(`${urls[0]}/`) ? first() : second(),
  )
}

test("only the API's own answer denies a transfer", async (t) => {
  const found = json(200, { transfers: [], as_of: { behind: false } })
  const denied = json(404, { detail: 'There is none.', as_of: { behind: false } })
  for (const [first, second, outcome] of [
    [page(404), found, 'found'],
    [page(403), found, 'found'],
    [page(200), found, 'found'],
    [json(404, { detail: 'There is no such operation.' }), found, 'found'],
    [denied, found, 'not_found 404'],
    [page(404), denied, 'not_found 404'],
    [page(404), page(404), 'api_unavailable 0'],
    [page(403), down, 'api_unavailable 0'],
    [page(403), page(403), 'api_refused 403'],
    [json(422, { detail: 'That is no hash.' }), found, 'api_refused 422'],
  ] as const) {
    serve(t, first, second)
    const asked = sdk.getTransfers({ api: sdk.createApi(urls) }, { tx: zeroHash })
    assert.equal(await asked.then(() => 'found').catch(({ code, status }) => `${code} ${status}`), outcome)
  }
})

test("another bridge's API answers nothing", async (t) => {
  const of = (chain: number, status: number): Replica => {
    const headers = { 'Trestle-Bridge': `1/${chain}/${deployment.ashgrove.custodian}` }
    return () => Response.json({ chain, detail: 'A problem.', as_of: { behind: false } }, { status, headers })
  }
  for (const [first, second, outcome] of [
    [of(3, 200), of(3, 200), 'invalid_config'],
    [of(3, 404), of(3, 503), 'invalid_config'],
    [of(3, 200), of(2, 200), 2],
    [of(3, 200), of(2, 503), 'api_unavailable'],
    [of(3, 200), down, 'api_unavailable'],
    [json(200, { chain: 2 }), down, 2], // A replica of 0.3.0 names no bridge.
  ] as const) {
    serve(t, first, second)
    const asked = sdk.quote(sdk.createTrestle({ deployment, api: urls }), { direction: 'deposits', amount: '1' })
    assert.equal(await asked.then((quote) => Object(quote).chain).catch(({ code }) => code), outcome)
  }
})

test('a replica that hangs is left, though garbage is collected meanwhile', async (t) => {
  setFlagsFromString('--expose-gc')
  t.mock.method(globalThis, 'fetch', async (url: string, { signal }: { signal: AbortSignal }) => {
    if (url.startsWith(`${urls[1]}/`)) return Response.json({ transfers: [], as_of: { behind: false } })
    setImmediate(runInNewContext('gc'))
    return new Promise((_, reject) => signal.addEventListener('abort', () => reject(signal.reason)))
  })
  const { transfers } = await sdk.getTransfers({ api: sdk.createApi(urls) }, { tx: zeroHash })
  assert.deepEqual(transfers, [])
})

test("only the gateway's own answer denies a payment", async (t) => {
  const found = json(200, { id: 'found' })
  const refusal = (status: number, code: string): Replica => json(status, { error: { status, code } })
  for (const [first, second, outcome] of [
    [page(404), found, 'found'],
    [refusal(404, 'NO_ROUTE'), found, 'found'],
    [page(403), found, 'found'],
    [() => new Response('', { status: 503, headers: { 'Retry-After': '3600' } }), found, 'found'],
    [refusal(404, 'not_found'), found, 'not_found'],
    [page(404), refusal(404, 'not_found'), 'not_found'],
    [page(404), page(404), 'no_answer'],
    [down, page(403), 'no_answer'],
    [page(403), page(403), 'proxy_refused'],
    [page(404), refusal(403, 'forbidden'), 'no_answer'],
    [page(404), refusal(403, 'limit_exceeded'), 'limit_exceeded'],
    [page(403), refusal(403, 'limit_exceeded'), 'limit_exceeded'],
  ] as const) {
    const afterOneRound = new AbortController()
    serve(t, first, () => {
      afterOneRound.abort()
      return second()
    })
    const asked = new sdk.Gateway({ urls, apiKey: 'k' }).cancel('pay_1', afterOneRound)
    assert.equal(await asked.then(({ id }) => id).catch(({ code }) => code), outcome)
  }
})

/** Answers every request but those for logs, until it is made silent. */
class Socket extends EventTarget {
  static readonly CONNECTING = 0
  static all: Socket[] = []
  static isNodePaused = false
  readonly OPEN = 1
  readonly CLOSED = 3
  readyState = Socket.isNodePaused ? Socket.CONNECTING : 1
  isSilent = false
  isClosed = false
  requests = 0

  constructor() {
    super()
    Socket.all.push(this)
  }

  send(text: string): void {
    const { id, method } = JSON.parse(text)
    this.requests++
    if (this.isSilent || method === 'eth_getLogs') return
    this.dispatchEvent(new MessageEvent('message', { data: JSON.stringify({ id, result: '0x1' }) }))
  }

  close(): void {
    this.isClosed = true
    this.readyState = this.CLOSED
  }
}
Object.assign(globalThis, { WebSocket: Socket })

/** Lets all run that waits for no timer, until a condition holds or the test has ended. */
async function until({ signal, mock }: TestContext, holds: () => unknown): Promise<void> {
  do {
    mock.timers.tick(0)
    await new Promise((resolve) => setImmediate(resolve))
  } while (!holds() && !signal.aborted)
}

const socketTo = (name: string): Transport => webSocket(`ws://${name}.invalid`, { keepAlive: false, retryCount: 0 })
const bounded = { timeout: 60_000 }

/** Returns a node that has answered once, and its connection. `stall` lets a request and its timeout pass. */
async function connect(t: TestContext, ashgrove: Transport) {
  Object.assign(Socket, { all: [], isNodePaused: false })
  const node = sdk.createTrestle({ deployment, ashgrove }).ledgers.deposits?.node ?? assert.fail()
  await node.request({ method: 'eth_blockNumber' })
  t.mock.timers.enable({ apis: ['setTimeout'] })
  const socket = Socket.all[0] ?? assert.fail()
  const stall = async (): Promise<unknown> => {
    const before = socket.requests
    const outcome = node.request({ method: 'eth_getLogs', params: [{}] }).catch(({ name }) => name)
    await until(t, () => socket.requests > before)
    t.mock.timers.tick(10_000)
    await until(t, () => socket.requests > before + 1)
    return outcome
  }
  return { node, socket, stall }
}

for (const [name, transport] of [
  ['alone', socketTo('alone')],
  ['in a fallback', fallback([socketTo('listed')], { retryCount: 0 })],
] as const) {
  test(`a WebSocket that has gone silent is replaced, ${name}`, bounded, async (t) => {
    const { node, socket, stall } = await connect(t, transport)
    socket.isSilent = true
    assert.equal(await stall(), 'TimeoutError')
    t.mock.timers.tick(10_000)
    await until(t, () => socket.isClosed)
    t.mock.timers.tick(2000)
    await until(t, () => Socket.all.length === 3)
    assert.equal(await node.request({ method: 'eth_blockNumber' }), '0x1')
    assert.deepEqual(
      Socket.all.map(({ isClosed }) => isClosed),
      [true, true, false],
    )
  })
}

test('a closed WebSocket whose reconnection hangs is replaced', bounded, async (t) => {
  const { node, socket } = await connect(t, socketTo('hanging'))
  Socket.isNodePaused = true
  socket.close()
  t.mock.timers.tick(2000)
  await until(t, () => Socket.all.length === 2)
  Socket.isNodePaused = false // That handshake never ends, and the next would.
  const outcomes: unknown[] = []
  for (let seconds = 0; seconds < 60 && outcomes.at(-1) !== '0x1'; seconds++) {
    t.mock.timers.tick(1000)
    node
      .request({ method: 'eth_blockNumber' })
      .catch(() => 'failed')
      .then((outcome) => outcomes.push(outcome))
    await until(t, () => outcomes.length > seconds)
  }
  assert.deepEqual([outcomes[0], outcomes.at(-1)], ['failed', '0x1'])
})

test('a WebSocket is kept after one slow request', bounded, async (t) => {
  const { node, socket, stall } = await connect(t, socketTo('slow'))
  assert.equal(await stall(), 'TimeoutError')
  t.mock.timers.tick(10_000)
  assert.equal(await node.request({ method: 'eth_blockNumber' }), '0x1')
  assert.deepEqual([Socket.all.length, socket.isClosed], [1, false])
})

test("a paused node's WebSocket is kept, so that a fallback still goes on to the next node", bounded, async (t) => {
  const { socket, stall } = await connect(t, fallback([socketTo('paused'), custom({ request: async () => 'from the next' })]))
  socket.isSilent = Socket.isNodePaused = true
  assert.equal(await stall(), 'from the next')
  t.mock.timers.tick(10_000)
  await until(t, () => Socket.all.length === 2)
  t.mock.timers.tick(10_000)
  assert.equal(await stall(), 'from the next')
  assert.equal(socket.isClosed, false)
})
