// It needs no network. The types make every error take one of the codes.
import assert from 'node:assert/strict'
import { readdirSync, readFileSync } from 'node:fs'
import { test } from 'node:test'
import * as sdk from '@trestle/sdk'
import { custom, toHex, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'

const read = (path: string): string => readFileSync(new URL(path, import.meta.url), 'utf8')
const contract = toHex(1, { size: 20 })
const end = {
  bridge: contract,
  token: contract,
  inbox: contract,
  custodian: contract,
  reader: contract,
  sponsor: contract,
  deployed_at: 0,
}
const deployment = { ashgrove: { ...end, chain_id: 1 }, brindle: { ...end, chain_id: 2 } }
const account = privateKeyToAccount(generatePrivateKey())
const { address } = account
const order = sdk.deposit({ to: address, amount: '1', reference: 'invoice-1' })

function through(request: () => Promise<unknown>): sdk.Trestle {
  const node = custom({ request }, { retryCount: 0 })
  return sdk.createTrestle({ deployment, ashgrove: node, brindle: node })
}

test('the manual lists every code, and no other', () => {
  const [, table = ''] = read('../../docs/sdk.md').split(/### Codes|## Speed/)
  const listed = [...table.matchAll(/^\| `(\w+)` \|/gm)].map(([, code]) => code)
  assert.deepEqual(listed, sdk.errorCodes)
})

test('some error has each code', () => {
  const files = readdirSync(new URL('../src', import.meta.url), { recursive: true, encoding: 'utf8' })
  const sources = files
    .filter((file) => file.endsWith('.ts') && !/generated|codes/.test(file))
    .map((file) => read(`../src/${file}`))
  const unused = sdk.errorCodes.filter((code) => !sources.some((source) => source.includes(`'${code}'`)))
  assert.deepEqual(unused, [])
})

test("a node's failure has a code in every action, and keeps its words", async () => {
  const trestle = through(() => Promise.reject(new Error('the node is down')))
  const [direction, references] = ['deposits', ['invoice-1']] as const
  const signature = toHex(1, { size: 65 })
  const authorization = { order, from: address, bridge: contract, batches: zeroHash, validBefore: 2 ** 31, signature }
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

test("a page that is not the API's gives its readers an error with a code", async (t) => {
  t.mock.method(globalThis, 'fetch', async () => new Response('<html>'))
  const api = sdk.createApi('http://127.0.0.1')
  await assert.rejects(sdk.listTransfers(api).next(), { code: 'interrupted' })
  await assert.rejects(sdk.answer(api.GET('/v1/status')), { code: 'interrupted' })
})
