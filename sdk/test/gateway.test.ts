// Runs against the network and the gateway that sdk_test.go starts.
import assert from 'node:assert/strict'
import { once } from 'node:events'
import { createServer, type RequestListener } from 'node:http'
import type { AddressInfo } from 'node:net'
import { type TestContext, test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { authorize, balance, burn, createTrestle, deposit, Gateway, gatewayOrder } from '@trestle/sdk'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { deployment, find, transport } from './network.ts'

const [url, apiKey] = [find('gateway-1').url, process.env.API_KEY ?? '']
const gateway = new Gateway({ urls: url, apiKey })
const trestle = createTrestle({ deployment, ashgrove: transport('ashgrove'), brindle: transport('brindle') })
const stranger = () => privateKeyToAccount(generatePrivateKey())

async function serve(t: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, '127.0.0.1')
  t.after(() => server.close().closeAllConnections())
  await once(server, 'listening')
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`
}

test("a gateway's client", { concurrency: true }, async (t) => {
  await Promise.all([
    t.test('gets past replicas that hang, die, tear or shed a request, and pays once', async (t) => {
      const faults: RequestListener[] = [
        () => {},
        (request) => request.socket.destroy(),
        (_, response) => response.end('{"id":'),
        (_, response) => response.writeHead(502).end('<html>'),
        (_, response) => response.writeHead(429).end(),
      ]
      const urls = [...(await Promise.all(faults.map((fault) => serve(t, fault)))), url]
      const request = { idempotency_key: 'once', recipient: stranger().address, amount: '2.50' }
      const { id } = await new Gateway({ urls, apiKey, attemptTimeout: 2000 }).create(request)
      assert.equal((await gateway.create(request)).id, id)
      assert.equal((await gateway.wait(id)).status, 'succeeded')
      assert.equal((await balance(trestle, { direction: 'payouts', address: request.recipient })).amount, '2.5')
      assert.equal((await gateway.list({ idempotency_key: 'once' })).payments[0]?.id, id)
      assert.ok((await gateway.events()).some(({ payment }) => payment.id === id && payment.status === 'succeeded'))
      await assert.rejects(gateway.cancel(id), { name: 'GatewayError', code: 'not_cancellable' })
      await assert.rejects(gateway.create({ ...request, amount: '3' }), { status: 409, code: 'idempotency_conflict' })
      await assert.rejects(gateway.create({ ...request, idempotency_key: undefined as never }), { field: 'idempotency_key' })
    }),

    t.test("manages a partner's account", async () => {
      const ownerKey = process.env.OWNER_KEY ?? ''
      const owner = new Gateway({ urls: url, apiKey: ownerKey })
      await owner.createAccount({ name: 'acme', limits: { daily_amount: '50' } })
      await assert.rejects(owner.createAccount({ name: 'acme' }), { code: 'already_exists', field: 'name' })
      const key = await owner.issueKey('acme', { name: 'app', scopes: ['pay', 'read'] })
      const partner = new Gateway({ urls: url, apiKey: key.secret ?? '' })
      const { id } = await partner.create({ idempotency_key: 'once', recipient: stranger().address, amount: '2' })
      const { payments } = await new Gateway({ urls: url, apiKey: ownerKey, account: 'acme' }).list()
      assert.deepEqual([payments.length, payments[0]?.id], [1, id])
      await assert.rejects(gateway.get(id), { code: 'payment_unknown' })

      await owner.createAccount({ name: 'idle' })
      assert.match((await owner.setWebhook('idle', 'books', { url, allow_private: true })).secret ?? '', /^whsec_/)
      assert.deepEqual((await owner.removeWebhook('idle', 'books')).webhooks, [])
      await owner.updateAccount('acme', { suspended: true })
      await assert.rejects(partner.get(id), { code: 'forbidden' })
      await owner.revokeKey('acme', key.id)
      assert.ok((await owner.getAccount('acme')).keys[0]?.revoked)
      await owner.confirmAccounts((await owner.listAccounts()).version)
      assert.equal((await owner.accountChanges({ account: 'acme' })).length, 4)
    }),

    t.test('gets a statement, and its lines with the references', async () => {
      const from = new Date(Date.now() - 60_000)
      const request = { idempotency_key: 'booked', recipient: stranger().address, amount: '4', reference: '=rent' }
      const { id } = await gateway.wait((await gateway.create(request)).id)
      const period = { from, to: new Date() }
      const isFinal = async () => (await gateway.statement(period)).final
      while (!(await isFinal().catch((error) => assert.equal(error.code, 'not_booked')))) await sleep(200)
      const { deposits, ashgrove } = await gateway.statement(period)
      assert.ok(Number(deposits.delivered.amount) >= 4 && BigInt(ashgrove.gas[0]?.gas_wei ?? 0) > 0n)
      const csv = await new Response(await gateway.statementLines(period, 'csv')).text()
      assert.match(csv, new RegExp(`\ndeposit,delivered,.*,${id},booked,'=rent,`))
    }),

    t.test('does not call an unanswered request refused', async (t) => {
      const impatient = new AbortController()
      const silent = new Gateway({ urls: await serve(t, () => impatient.abort()), apiKey })
      await assert.rejects(silent.create({ idempotency_key: 'lost' }, impatient), { name: 'NoAnswerError' })
      const rotated = new Gateway({ urls: [await serve(t, (request) => request.socket.destroy()), url], apiKey: 'new' })
      await assert.rejects(rotated.create({ idempotency_key: 'lost' }), { name: 'NoAnswerError' })
    }),

    t.test('waits for a payment that is past the retention', async (t) => {
      const message = "the payment ended longer ago than the gateway's retention, and its status was succeeded"
      const body = JSON.stringify({ error: { status: 410, code: 'payment_pruned', message } })
      const urls = await serve(t, (_, response) => response.writeHead(410).end(body))
      const { id, status, reason } = await new Gateway({ urls, apiKey }).wait('pay_1')
      assert.deepEqual([id, status, reason?.code], ['pay_1', 'succeeded', 'pruned'])
    }),

    t.test('follows no redirect', async (t) => {
      const urls = await serve(t, ({ method }, response) =>
        response.writeHead(method === 'GET' ? 200 : 301, { location: '/' }).end('{}'),
      )
      await assert.rejects(new Gateway({ urls, apiKey }).create({ idempotency_key: 'moved' }), { status: 301 })
    }),

    t.test('gives each of many payments its own result', async () => {
      const [recipient, amounts] = [stranger().address, Array.from({ length: 205 }, (_, i) => (i === 202 ? 'ten' : `1.${i}1`))]
      const results = await gateway.createMany(amounts.map((amount) => ({ idempotency_key: amount, recipient, amount })))
      const expected = amounts.map((amount) => (amount === 'ten' ? 'amount' : amount))
      assert.deepEqual(
        results.map(({ payment, error }) => payment?.amount ?? error?.field),
        expected,
      )
    }),

    t.test('does not call many payments refused once some are stored', async () => {
      const requests = Array.from({ length: 201 }, () => ({
        idempotency_key: 'early',
        recipient: stranger().address,
        amount: '1',
      }))
      const tooLarge = { idempotency_key: 'late', reference: 'x'.repeat(4 << 20) }
      await assert.rejects(gateway.createMany([...requests, tooLarge]), { name: 'NoAnswerError', message: /too large/ })
    }),

    t.test("has a customer's orders sponsored in both directions", async () => {
      const account = stranger()
      const terms = { to: account.address, amount: '30' }
      const gift = await gateway.create({ idempotency_key: 'gift', recipient: terms.to, amount: '30', speed: 'instant' })
      await gateway.wait(gift.id)
      for (const order of [
        burn({ ...terms, numbered: { series: 'window', number: 1 } }),
        deposit({ ...terms, reference: 'back', lifetime: 1800 }),
      ]) {
        const signed = gatewayOrder(await authorize(trestle, { account, order }))
        const { status, sender } = await gateway.wait(
          (await gateway.create({ idempotency_key: order.direction, order: signed })).id,
        )
        assert.deepEqual([status, sender], ['succeeded', account.address.toLowerCase()])
      }
      assert.equal((await balance(trestle, { direction: 'payouts', address: account.address })).amount, '30')
    }),
  ])
})
