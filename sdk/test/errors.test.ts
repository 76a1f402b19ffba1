// It needs no network. The types make every error take one of the codes.
import assert from 'node:assert/strict'
import { readdirSync, readFileSync } from 'node:fs'
import { test } from 'node:test'
import * as sdk from '@trestle/sdk'
import { custom, http, toHex, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { deployment } from './offline.ts'

const read = (path: string): string => readFileSync(new URL(path, import.meta.url), 'utf8')
const account = privateKeyToAccount(generatePrivateKey())
const { address } = account
const order = sdk.deposit({ to: address, amount: '1', reference: 'invoice-1' })

function through(request: () => Promise<unknown>, api?: string): sdk.Trestle {
  const node = custom({ request }, { retryCount: 0 })
  return sdk.createTrestle({ deployment, api, ashgrove: node, brindle: node })
}

test('some error has each code', () => {
  const files = readdirSync(new URL('../src', import.meta.url), { recursive: true, encoding: 'utf8' })
  const sources = files
    .filter((file) => file.endsWith('.ts') && !/generated|codes/.test(file))
    .map((file) => read(`../src/${file}`))
  const unused = sdk.errorCodes.filter((code) => !sources.some((source) => source.includes(`'${code}'`)))
  assert.deepEqual(unused, [])
})

test("a node's failure has a code in every action, and keeps its words", async () => {
  const trestle = through(() => Promise.reject(new Error('the node is down')), 'http://127.0.0.1')
  const [direction, references] = ['deposits', ['invoice-1']] as const
  const signature = toHex(1, { size: 65 })
  const authorization = {
    order,
    from: address,
    bridge: deployment.ashgrove.bridge,
    batches: zeroHash,
    validBefore: 2 ** 31,
    signature,
  }
  const calls = [
    () => sdk.authorize(trestle, { account, order }),
    () => sdk.balance(trestle, { direction, address }),
    () => sdk.cancel(trestle, { account, direction, references }),
    () => sdk.lookUp(trestle, { from: address, direction, references }),
    () => sdk.nextInWindow(trestle, { address }),
    () => sdk.pay(trestle, { account, order }),
    () => sdk.send(trestle, { account, order }),
    () => sdk.sendBatch(trestle, { account, orders: [order] }),
    () => sdk.submit(trestle, { account, authorization }),
    () => sdk.submitBatch(trestle, { account, authorizations: [authorization] }).then(([each]) => Promise.reject(each?.error)),
  ]
  for (const call of calls) await assert.rejects(call, { code: 'interrupted', message: /the node is down/ })
})

test('errors of one class have different codes for different causes', async (t) => {
  const trestle = through(async () => '0x63')
  assert.throws(() => sdk.toUnits('1,5'), { code: 'invalid_request' })
  assert.throws(() => sdk.maxBlock('12'), { code: 'invalid_request' })
  assert.throws(() => sdk.createTrestle({ deployment: {} as sdk.Deployment }), { code: 'invalid_config' })
  await assert.rejects(sdk.send(trestle, { account, order }), { name: 'RefusedError', code: 'wrong_chain' })
  await assert.rejects(sdk.quote(trestle, order), { code: 'invalid_config' })
  t.mock.method(globalThis, 'fetch', () => Promise.reject(new Error('it is down')))
  const withApi = sdk.createTrestle({ deployment, api: 'http://127.0.0.1' })
  await assert.rejects(sdk.quote(withApi, order), { name: 'ApiError', code: 'api_unavailable' })
  await assert.rejects(sdk.wait(withApi, { tx: zeroHash, signal: AbortSignal.abort() }), { code: 'aborted' })
  assert.equal(new sdk.ApiError(404, 'There is none.').code, 'not_found')
  assert.equal(new sdk.GatewayError(413).code, 'proxy_refused')
  assert.equal(new sdk.GatewayError(413, { code: 'too_large' }).code, 'too_large')
})

test('a read of the API that its signal ends is `aborted`, and blames no replica', async (t) => {
  const trestle = sdk.createTrestle({ deployment, api: ['http://127.0.0.1:1', 'http://127.0.0.1:2'] })
  const reads = [
    (signal: AbortSignal) => sdk.quote(trestle, { ...order, signal }),
    (signal: AbortSignal) => sdk.getTransfers(trestle, { tx: zeroHash, signal }),
    (signal: AbortSignal) => sdk.listTransfers(trestle.api, {}, signal).next(),
    (signal: AbortSignal) => sdk.wait(trestle, { tx: zeroHash, signal, onTrouble: () => assert.fail('it blames the API') }),
  ]
  for (const read of reads) {
    const stop = new AbortController()
    t.mock.method(globalThis, 'fetch', async () => {
      stop.abort()
      throw stop.signal.reason
    })
    await assert.rejects(read(stop.signal), { code: 'aborted' })
    t.mock.restoreAll()
  }
})

test('`pay` without an API is refused before it asks a node', async () => {
  const trestle = through(() => assert.fail('the node was asked'))
  await assert.rejects(sdk.pay(trestle, { account, order }), { name: 'RefusedError', code: 'invalid_config' })
  await assert.rejects(sdk.wait(trestle, { tx: zeroHash, signal: AbortSignal.timeout(5000) }), { code: 'invalid_config' })
})

/** Lets all run that waits for no timer. */
const settle = (): Promise<void> => new Promise((resolve) => setImmediate(resolve))

test('a lost request ends with its signal or its deadline, and holds up no later call', async (t) => {
  t.mock.timers.enable({ apis: ['setTimeout'] })
  let requests = 0
  const trestle = through(() => (++requests === 1 ? new Promise(() => {}) : Promise.resolve('0x63')))
  const stop = new AbortController()
  const [stopped, patient] = [sdk.send(trestle, { account, order, signal: stop.signal }), sdk.send(trestle, { account, order })]
  await settle()
  stop.abort()
  await assert.rejects(stopped, { code: 'unconfirmed' })
  t.mock.timers.tick(30_000)
  await assert.rejects(patient, { code: 'interrupted', message: /has not served eth_chainId in 30 seconds/ })
  await assert.rejects(sdk.send(trestle, { account, order }), { code: 'wrong_chain' })
})

test("a provider's Retry-After of an hour holds a call only until its signal or its deadline", async (t) => {
  t.mock.timers.enable({ apis: ['setTimeout'] })
  const fetchFn = t.mock.fn(async () => new Response('slow down', { status: 429, headers: { 'Retry-After': '3600' } }))
  const trestle = sdk.createTrestle({ deployment, ashgrove: http('http://127.0.0.1', { fetchFn }) })
  const [stop, asked] = [new AbortController(), { direction: 'deposits', address } as const]
  const [stopped, patient] = [sdk.balance(trestle, { ...asked, signal: stop.signal }), sdk.balance(trestle, asked)]
  while (fetchFn.mock.callCount() === 0) await settle()
  await settle()
  stop.abort()
  await assert.rejects(stopped, { code: 'aborted' })
  t.mock.timers.tick(30_000)
  await assert.rejects(patient, { code: 'interrupted' })
})

test("a page that is not the API's gives its readers an error with a code", async (t) => {
  t.mock.method(globalThis, 'fetch', async () => new Response('<html>'))
  const api = sdk.createApi('http://127.0.0.1')
  await assert.rejects(sdk.listTransfers(api).next(), { code: 'interrupted' })
  await assert.rejects(sdk.answer(api.GET('/v1/status')), { code: 'interrupted' })
})

test("a gateway's refusal that may pass does not speak for an unanswered attempt", async (t) => {
  for (const [first, code, isInDoubt] of [
    [504, 'forbidden', true],
    [504, 'reference_in_use', false],
    [504, 'limit_exceeded', false],
    [504, 'idempotency_conflict', false],
    [429, 'forbidden', false],
  ] as const) {
    const refusal = { error: { status: 409, code } }
    t.mock.method(globalThis, 'fetch', async ({ url }: Request) => {
      if (new URL(url).port === '1') return new Response('', { status: first })
      return url.endsWith('batch') ? Response.json({ results: [refusal] }) : Response.json(refusal, { status: 409 })
    })
    const open = (): sdk.Gateway => new sdk.Gateway({ urls: ['http://127.0.0.1:1', 'http://127.0.0.1:2'], apiKey: 'k' })
    await assert.rejects(open().create({ idempotency_key: 'a' }), { code: isInDoubt ? 'no_answer' : code })
    const many = await open()
      .createMany([{ idempotency_key: 'a' }])
      .catch((error) => error.code)
    assert.deepEqual(many, isInDoubt ? 'no_answer' : [refusal])
    t.mock.restoreAll()
  }
})
