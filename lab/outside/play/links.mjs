// What can stand between a process and its peers: a wire that is long or cut, a node that lies, and a port that speaks TLS.
import { once } from 'node:events'
import { connect, createServer } from 'node:net'
import { connect as connectByTls } from 'node:tls'
import { decodeFunctionResult, encodeFunctionResult, keccak256, toFunctionSelector, toHex } from 'viem'
import { exchange, http, rpc, serve } from './ask.mjs'
import { abi, UNIT } from './wire.mjs'

export const portOf = (url) => Number(new URL(url).port)

/** A port that leads to the port `from`, with a delay each way. While it is cut it holds everything back, and tells nobody. `alter` may rewrite requests. */
export class Link {
  bytes = 0
  #held

  static async open(from, delay = 0, { port = 0, alter, dial = () => connect(from, '127.0.0.1') } = {}) {
    const link = Object.assign(new Link(), { from, delay, alter })
    const server = createServer((near) => link.#join(near, dial()))
    await once(server.listen(port, '127.0.0.1'), 'listening')
    return Object.assign(link, { to: server.address().port })
  }

  /** Lets those who know only the plain `port` reach a service that has moved to TLS on the port `from`. */
  static toTls = (port, from) => Link.open(from, 0, { port, dial: () => connectByTls(from, '127.0.0.1', { rejectUnauthorized: false }) })

  cut() {
    this.#held = []
  }

  heal() {
    const held = this.#held
    this.#held = undefined
    for (const action of held) this.#pass(action)
  }

  #pass(action) {
    if (this.#held) this.#held.push(action)
    else if (this.delay) setTimeout(action, this.delay)
    else action()
  }

  #join(near, far) {
    for (const [source, sink] of [
      [near, far],
      [far, near],
    ]) {
      source.setNoDelay(true).on('data', (chunk) => {
        this.bytes += chunk.length
        this.#pass(() => sink.write(this.alter && source === near ? this.alter(chunk) : chunk))
      })
      source.on('error', () => {}).on('close', () => this.#pass(() => sink.destroySoon()))
    }
  }
}

/** An edit of a config that sends its process through `links`. */
export const through = (links) => (toml) => links.reduce((text, { from, to }) => text.replace(new RegExp(`:${from}\\b`, 'g'), `:${to}`), toml)

/** A port on which nobody listens. */
export async function freePort() {
  const server = createServer()
  await once(server.listen(0, '127.0.0.1'), 'listening')
  const { port } = server.address()
  await once(server.close(), 'close')
  return port
}

const AHEAD = 1000

/** Each gives the result to put in place of the true one, which `ask` gets, or undefined to leave the call alone. */
const LIES = {
  'withholds logs': ({ method }) => (method === 'eth_getLogs' ? [] : undefined),
  'swallows transactions': ({ method, params }) => (method === 'eth_sendRawTransaction' ? keccak256(params[0]) : undefined),
  async 'runs ahead'({ method, params }, ask) {
    if (method === 'eth_blockNumber') return toHex(Number(await ask()) + AHEAD)
    if (method === 'eth_getBlockByNumber' && params[0] === 'latest') return ask().then((block) => ({ ...block, number: toHex(Number(block.number) + AHEAD) }))
  },
  hangs: () => new Promise(() => {}),
}

const STATE_LAG = 12

/** Alters what a function of `end[contract]` returns, also where a call with no `to` makes many reads at once. */
function altering(contract, functionName, alter) {
  const item = abi.find(({ name }) => name === functionName)
  const pattern = new RegExp(`${toFunctionSelector(item).slice(2)}.{${64 * item.inputs.length}}`)
  const altered = (data) => encodeFunctionResult({ abi, functionName, result: alter(decodeFunctionResult({ abi, functionName, data })) })
  return async ({ method, params }, ask, node, end) => {
    const found = method === 'eth_call' && (params[0].input ?? params[0].data).match(pattern)
    const reply = found && (await ask())
    if (!reply) return undefined
    if (params[0].to) return found.index === 2 ? altered(reply) : undefined
    const part = await rpc(node, method, { to: end[contract], data: `0x${found[0]}` }, params[1])
    return Number(part) ? reply.replace(part.slice(2), altered(part).slice(2)) : undefined
  }
}

const alteringStatus = (alter) => [altering('reader', 'status', alter), altering('reader', 'statusAndBooks', ([status, books]) => [alter(status), books])]

const either =
  (...lies) =>
  async (...call) =>
    (await Promise.all(lies.map((lie) => lie(...call)))).find((result) => result !== undefined)

/** These leave the blocks alone. A result that is an Error is given as one. */
const LIES_ABOUT_STATE = {
  async 'gives old state'({ method, params }, _, node) {
    if (method === 'eth_call') return rpc(node, method, params[0], toHex(Number(await rpc(node, 'eth_blockNumber')) - STATE_LAG)).catch(() => {})
  },
  'claims a pause': either(
    ...alteringStatus((status) => ({ ...status, paused: true })),
    altering('token', 'paused', () => true),
  ),
  'inflates balances and nonces': either(
    altering('token', 'balanceOf', (balance) => balance + BigInt(UNIT)),
    altering('reader', 'statusAndBooks', ([status, books]) => [status, { ...books, held: 2n * books.held }]),
    altering('token', 'totalSupply', (supply) => 2n * supply),
    async ({ method }, ask) => (method === 'eth_getTransactionCount' ? toHex(Number(await ask()) + 5) : undefined),
  ),
  'claims spent caps': either(
    ...alteringStatus((status) => ({ ...status, allowance: { ...status.allowance, dailyRoom: [0n, 0n, 0n] } })),
    altering('inbox', 'allowance', (allowance) => ({ ...allowance, dailyRoom: [0n, 0n, 0n] })),
  ),
  'fails every estimate': ({ method }) => (method === 'eth_estimateGas' ? new Error('execution reverted') : undefined),
}

export const [NODE_LIES, STATE_LIES] = [LIES, LIES_ABOUT_STATE].map(Object.keys)

const swap = (value, pairs) =>
  !pairs.length ? value : JSON.parse(pairs.reduce((text, [from, to]) => text.replaceAll(from.slice(2), to.slice(2)), JSON.stringify(value)))

/**
 * Stands before the node at `url`, and tells whichever lie `liar.lie` names about `end`. It counts each in `liar.told`.
 * For each pair of hashes in `liar.aliases`, it answers of the first what is true of the second.
 */
export function lyingNode(url, liar, end) {
  const answer = async (call) => {
    const { lie, aliases = [] } = liar
    const ask = async () =>
      swap(
        await http(url, { body: swap(call, aliases) }),
        aliases.map((pair) => pair.toReversed()),
      )
    if (lie === 'hangs') liar.told[lie] = (liar.told[lie] ?? 0) + 1
    const result = await (LIES[lie] ?? LIES_ABOUT_STATE[lie])?.(call, async () => (await ask()).result, { rpc: url }, end)
    if (result === undefined) return ask()
    liar.told[lie] = (liar.told[lie] ?? 0) + 1
    return { jsonrpc: '2.0', id: call.id, ...(result instanceof Error ? { error: { code: 3, message: result.message } } : { result }) }
  }
  return serve(0, async (_, response, body) => {
    if (!liar.lie && !liar.aliases?.length) return response.setHeader('content-type', 'application/json').end((await exchange(url, body, {}, 30_000)).reply)
    const calls = JSON.parse(body)
    const reply = await (Array.isArray(calls) ? Promise.all(calls.map(answer)) : answer(calls))
    response.setHeader('content-type', 'application/json').end(JSON.stringify(reply))
  })
}
