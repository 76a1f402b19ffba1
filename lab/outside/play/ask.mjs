// Asking, and noting what came back. Nothing here retries or falls back unless its name says so.
import { createServer, request } from 'node:http'
import { text } from 'node:stream/consumers'
import { setTimeout as sleep } from 'node:timers/promises'
import { decodeFunctionResult, encodeFunctionData } from 'viem'
import { abi, plain } from './wire.mjs'

export const pick = (list) => list[Math.floor(Math.random() * list.length)]

/** Notes when a question left and when its answer, or its error, arrived. The answer was made in between. */
export async function timed(question) {
  const asked = Date.now()
  const outcome = await question().then(
    (result) => ({ result }),
    (error) => ({ error: error.message }),
  )
  return { asked, at: Date.now(), ...outcome }
}

/** It is `fetch` at a fraction of the CPU, which a story that also runs proxies needs. A request with a body is a POST. */
export function exchange(url, body, headers, timeout) {
  return new Promise((resolve, reject) => {
    const sent = request(url, { method: body === undefined ? 'GET' : 'POST', headers: { 'content-type': 'application/json', ...headers } }, (response) =>
      text(response).then((reply) => resolve({ status: response.statusCode, reply }), reject),
    )
    const timer = setTimeout(() => sent.destroy(new Error(`no reply within ${timeout} ms`)), timeout)
    sent.on('error', reject).on('close', () => clearTimeout(timer))
    sent.end(body)
  })
}

export async function http(url, { body, token, timeout = 4000 } = {}) {
  const { status, reply } = await exchange(url, JSON.stringify(body), token && { authorization: `Bearer ${token}` }, timeout)
  if (status >= 300) throw new Error(`${status} ${reply}`)
  return reply.startsWith('{') ? JSON.parse(reply) : reply
}

/** Serves on loopback, and gives the URL. `answer` gets each request, its response and its body. */
export async function serve(port, answer) {
  const server = createServer((request, response) =>
    text(request)
      .then((body) => answer(request, response, body))
      .catch(() => response.destroy()),
  )
  await new Promise((resolve, reject) => server.on('error', reject).listen(port, '127.0.0.1', resolve))
  return `http://127.0.0.1:${server.address().port}`
}

export async function rpc(node, method, ...params) {
  const { result, error } = await http(node.rpc, { body: { jsonrpc: '2.0', id: 1, method, params }, timeout: node.timeout })
  if (error) throw new Error(`${error.code} ${error.message}`)
  return result
}

export async function view(node, to, functionName, args = [], block = 'latest') {
  const data = await rpc(node, 'eth_call', { to, data: encodeFunctionData({ abi, functionName, args }) }, block)
  return plain(decodeFunctionResult({ abi, functionName, data }))
}

/** All that `IReader` tells of one end of the bridge. */
export const statusOf = (node, end, block) => view(node, end.reader, 'status', [end.inbox], block)

/** One field of that. */
export const read = async (node, end, field, block) => (await statusOf(node, end, block))[field]

/** Repeats `attempt` until it returns something other than false, null or undefined. */
export async function eventually(what, attempt, seconds = 90) {
  const deadline = Date.now() + seconds * 1000
  for (;;) {
    const { result, error } = await timed(async () => attempt())
    if (result !== false && result != null) return result
    if (Date.now() > deadline) throw new Error(`waited ${seconds} s for ${what}${error ? `: ${error}` : ''}`)
    await sleep(100)
  }
}

/** Runs `step` again and again, `pause` ms apart, until `signal` aborts. */
export async function repeat(signal, pause, step) {
  while (!signal.aborted) {
    await step()
    await sleep(pause)
  }
}
