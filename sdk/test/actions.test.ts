// Runs against the network that sdk_test.go starts, whose first wallet the Go client has already paid from.
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import {
  authorize,
  balance,
  burn,
  type Config,
  createTrestle,
  deposit,
  type ErrorCode,
  exportUrl,
  getStatement,
  listTransfers,
  newSeries,
  type Order,
  pay,
  quote,
  refOf,
  send,
  sendBatch,
  submit,
  UnconfirmedError,
  wait,
} from '@trestle/sdk'
import { type Address, custom, type Hex, http, parseTransaction } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { capWait, outlasts } from '../src/model/queue.ts'
import { cleanReference, emojiTwinsOf, referenceProblem, twinsOf } from '../src/model/reference.ts'
import { routeProblem } from '../src/model/route.ts'

const { ledgers, processes, wallets } = JSON.parse(readFileSync(process.env.NETWORK ?? '', 'utf8'))
const find = (name: string) => processes.find((each: { name: string }) => each.name === name)
const config = {
  deployment: ledgers,
  api: ['http://127.0.0.1:9', find('api-1').url], // The first replica is down.
  ashgrove: http(find('ashgrove/validator-1').rpc),
  brindle: http(find('brindle/validator-1').rpc),
} satisfies Config
const trestle = createTrestle(config)

const wallet = (n: number) => privateKeyToAccount(wallets[n - 1].private_key)
const stranger = () => privateKeyToAccount(generatePrivateKey())
const tokensOf = async (address: Address) => (await balance(trestle, { direction: 'payouts', address })).amount
const stored = <T>(value: T): T => JSON.parse(JSON.stringify(value))
const refusal = (message: RegExp, name = 'RefusedError') => ({ name, message })

test('it predicts a wait for the caps as the Go client does', () => {
  const { cases, ...caps } = JSON.parse(readFileSync(new URL('../../transfer/testdata/queues.json', import.meta.url), 'utf8'))
  for (const { name, inFlight, sent, first, fitting, lane, spentByAge, dailyRoom, mayFit = false, ...want } of cases) {
    const hourly = Array.from({ length: 25 }, (_, age) => spentByAge[age] ?? 0)
    const queue = { ...caps, inFlight, sent, first, fitting, hourly, dailyRoom }
    const wait = capWait(queue, lane)
    assert.equal(outlasts(wait) && !outlasts(capWait({ ...queue, isLucky: true }, lane)), mayFit, name)
    assert.deepEqual({ wait, outlasts: outlasts(wait) }, want, name)
  }
})

test('it takes the same references for clean as the Go client does', () => {
  const file = new URL('../../transfer/testdata/references.json', import.meta.url)
  const { clean, unclean, twins, emoji } = JSON.parse(readFileSync(file, 'utf8'))
  for (const text of clean) assert.deepEqual([cleanReference(text), referenceProblem(text)], [text, undefined])
  for (const { text, clean, cause } of unclean) {
    assert.equal(cleanReference(text), clean)
    assert.ok(referenceProblem(text)?.includes(cause), `${referenceProblem(text)} does not say "${cause}"`)
  }
  for (const { text, twins: want } of twins) assert.deepEqual(twinsOf(text), want)
  for (const { text, twins: want } of emoji) assert.deepEqual(emojiTwinsOf(text), want)
})

test('it gives a reference the same route as the Go client does', () => {
  const vectors = JSON.parse(readFileSync(new URL('../../transfer/testdata/routes.json', import.meta.url), 'utf8'))
  const network = { routes: vectors.routes.map((name: string) => ({ name })) }
  for (const { text, series, route } of [...vectors.references, { series: newSeries('cedar'), route: 'cedar' }]) {
    const reference = text ?? { series, number: 7 }
    for (const named of [...vectors.routes, undefined]) {
      const isAllowed = route ? route === (named ?? vectors.routes[0]) : named !== undefined
      assert.equal(routeProblem(network, named, reference) === undefined, isAllowed, `${text ?? series} on ${named}`)
    }
    assert.equal(routeProblem({ routes: network.routes.slice(0, 1) }, undefined, reference), undefined)
  }
})

test('it numbers references as the Go client does', () => {
  const { valid, invalid } = JSON.parse(readFileSync(new URL('../../transfer/testdata/numbered.json', import.meta.url), 'utf8'))
  for (const { ref, ...numbered } of valid) assert.equal(refOf(numbered), ref)
  const mistyped = [-1, 1.5, '7', undefined].map((number) => ({ series: 'payroll', number }))
  for (const numbered of [...invalid, ...mistyped]) assert.throws(() => refOf(numbered), refusal(/is not a/))
  assert.notEqual(refOf({ series: newSeries(), number: 0 }), refOf({ series: newSeries(), number: 0 }))
})

test('it names what a deployment lacks', () => {
  const { chain_id, bridge, token, deployed_at } = ledgers.ashgrove
  const deployment = { ...ledgers, ashgrove: { chain_id, bridge, token, deployed_at } }
  assert.throws(
    () => createTrestle({ deployment }),
    refusal(/no address for inbox, custodian, reader, sponsor on ashgrove.*version 1/),
  )
})

test('a degraded status is not held up by the other replicas', async (t) => {
  const fetching = t.mock.method(globalThis, 'fetch', async () => Response.json({ health: 'degraded', reason: 'quorum' }))
  const { data } = await createTrestle({ ...config, api: ['http://first.invalid', 'http://hanging.invalid'] }).api.GET(
    '/v1/status',
  )
  assert.deepEqual([data?.reason, fetching.mock.callCount()], ['quorum', 1])
})

test('a list goes on past an empty page, and does not pass for whole beyond the retention', async (t) => {
  const pages: Record<string, object> = {
    first: { transfers: [{ id: 'deposits/0/2' }], next: 'empty' },
    empty: { transfers: [], next: 'last' },
    last: { transfers: [{ id: 'deposits/0/1' }], pruned_before: '2027-01-01T00:00:00Z' },
  }
  t.mock.method(globalThis, 'fetch', async (url: string) =>
    Response.json(pages[new URL(url).searchParams.get('cursor') ?? 'first']),
  )
  const ids: unknown[] = []
  await assert.rejects(
    async () => {
      for await (const { id } of listTransfers(trestle.api, { stage: 'refunded' })) ids.push(id)
    },
    { prunedBefore: '2027-01-01T00:00:00Z' },
  )
  assert.deepEqual(ids, ['deposits/0/2', 'deposits/0/1'])
})

test("a statement and an export have the Go client's payment", async () => {
  const query = { address: wallet(1).address, from: '2020-01-01T03:00:00+03:00', to: '9999-01-01' }
  await wait(trestle, { tx: process.env.PAID_BY_GO as Hex })
  assert.deepEqual((await getStatement(trestle.api, query)).ashgrove.sent, { count: 2, amount: '100007.25' })
  const file = await fetch(exportUrl(find('api-1').url, { ...query, stage: undefined }))
  assert.match(await file.text(), new RegExp(`,7\\.25,.*${process.env.PAID_BY_GO}`))
})

test('the SDK', { concurrency: true }, async (t) => {
  await Promise.all([
    t.test('knows a reference that the Go client has paid, and refuses to pay it otherwise', async () => {
      const account = wallet(1)
      const order = deposit({ to: account.address, amount: '7.25', reference: '0x1234' })
      const { tx, repeat } = await send(trestle, { account, order })
      assert.deepEqual({ tx, repeat }, { tx: process.env.PAID_BY_GO, repeat: true })
      await assert.rejects(
        send(trestle, { account, order: { ...order, amount: '7.26' } }),
        refusal(/has already paid 7.25 to/, 'ConflictError'),
      )
    }),

    t.test('refuses what would fail, before signing', async () => {
      const account = wallet(1)
      const cases: [Partial<Order>, RegExp, ErrorCode?][] = [
        [{ amount: '1.0000001' }, /not an amount/],
        [{ amount: '0.5' }, /less than the smallest transfer, 1\./, 'amount_out_of_range'],
        [{ amount: '250000.01' }, /more than the largest transfer/, 'amount_out_of_range'],
        [{ reference: '' }, /no reference/],
        [{ reference: 'both', numbered: { series: 's', number: 1 } }, /has both/],
        [{ to: ledgers.ashgrove.custodian }, /contract of the bridge/],
        [{ to: ledgers.brindle.token }, /contract of the bridge/],
        [{ to: '0xC47D0611c58aaA769f91711B36416ed2385f087b' }, /checksum/],
        [{ to: process.env.REFUSED as Address }, /would only be refunded/, 'recipient_blocked'],
        [{ amount: '250000' }, /so it would be refunded and not minted/, 'would_expire'],
        [{ reference: 'cut \ud83d' }, /not valid Unicode/],
        [{ lifetime: 60 }, /The least is 900/],
        [{ direction: 'payouts', amount: '9000' }, /on Brindle, and needs 9000/, 'insufficient_balance'],
      ]
      const order = deposit({ to: account.address, amount: '5', reference: 'never' })
      for (const [fault, message, code = 'invalid_request'] of cases) {
        await assert.rejects(send(trestle, { account, order: { ...order, ...fault } }), { ...refusal(message), code })
      }
      // The quote agrees. It knows no sender, and no reference.
      for (const [fault] of cases.filter(([{ reference, direction }]) => reference === undefined && !direction)) {
        const verdict = await quote(trestle, { ...order, ...fault }).then(
          ({ would_expire, recipient_refused }) => would_expire || recipient_refused,
          ({ name }) => name === 'RefusedError',
        )
        assert.ok(verdict, `the quote allows ${JSON.stringify(fault)}`)
      }
      const patient = { ...order, amount: '250000', lifetime: 3 * 86_400 }
      assert.equal((await quote(trestle, patient)).would_expire, false)
      await authorize(trestle, { account, order: patient })
      const crossed = createTrestle({ ...config, ashgrove: config.brindle })
      await assert.rejects(send(crossed, { account, order }), refusal(/is on chain/))
      assert.equal((await quote(trestle, { ...order, amount: '1000.01' })).lane, 1)
    }),

    t.test('carries a burn and a deposit for a sender without coin, unaltered and once', async () => {
      const [payer, sender] = [wallet(2), stranger()]
      await pay(trestle, { account: payer, order: deposit({ to: sender.address, amount: '30', reference: 'gift' }) })
      for (const [make, stage] of [
        [burn, 'released'],
        [deposit, 'minted'],
      ] as const) {
        const order = make({ to: sender.address, amount: '30', reference: 'gasless' })
        const authorization = stored(await authorize(trestle, { account: sender, order }))
        const altered = { ...authorization, order: { ...order, to: payer.address } }
        await assert.rejects(
          submit(trestle, { account: payer, authorization: altered }),
          refusal(/would reject it with [A-Z]\w+\(/),
        )
        const { tx, minBlock } = await submit(trestle, { account: payer, authorization })
        assert.deepEqual(await submit(trestle, { account: payer, authorization }), { tx, minBlock, repeat: true })
        assert.equal((await wait(trestle, { tx, final: true }))[0]?.stage, stage)
      }
      assert.equal(await tokensOf(sender.address), '30')
    }),

    t.test('sends a batch once, and follows all of it', async () => {
      const account = wallet(3)
      for (const [make, count, stage, left] of [
        [deposit, 120, 'minted', '240'],
        [burn, 20, 'released', '200'],
      ] as const) {
        const orders = Array.from({ length: count }, (_, n) => make({ to: account.address, amount: '2', reference: `row ${n}` }))
        const { tx, minBlock } = await sendBatch(trestle, { account, orders })
        assert.deepEqual(await sendBatch(trestle, { account, orders }), { tx, minBlock, repeat: true })
        const unpaid = make({ to: account.address, amount: '2', reference: 'unpaid' })
        const altered = (...orders: Order[]) => sendBatch(trestle, { account, orders })
        assert.deepEqual(await altered(...orders.slice(0, 2)), { tx, minBlock, repeat: true })
        await assert.rejects(
          altered(...orders.slice(0, 1), unpaid),
          refusal(/"row 0" has already paid 2 to/, 'ReferenceUsedError'),
        )
        const stages = (await wait(trestle, { tx })).map((transfer) => transfer.stage)
        assert.deepEqual(stages, Array(count).fill(stage))
        assert.equal(await tokensOf(account.address), left)
      }
    }),

    t.test('lowers a fee that the node refuses as too high', async () => {
      const [account, node, offers] = [wallet(5), config.ashgrove({}), [] as bigint[]]
      const request = async (call: Parameters<typeof node.request>[0]) => {
        if (call.method === 'eth_sendRawTransaction') {
          const { maxFeePerGas, maxPriorityFeePerGas } = parseTransaction((call.params as [Hex])[0])
          offers.push((maxFeePerGas ?? 0n) + (maxPriorityFeePerGas ?? 0n))
          if (offers.length === 1) throw new Error('tx fee (1.20 ether) exceeds the configured cap (1.00 ether)')
        }
        return node.request(call)
      }
      const capped = createTrestle({ ...config, ashgrove: custom({ request }, { retryCount: 0 }) })
      await send(capped, { account, order: deposit({ to: stranger().address, amount: '2', reference: 'capped' }) })
      assert.ok((offers[1] ?? 0n) < (offers[0] ?? 0n), `it offered ${offers}`)
    }),

    t.test('does not raise its fee while the node fails', async () => {
      const [account, node, tips] = [wallet(6), config.ashgrove({}), [] as bigint[]]
      const request = async (call: Parameters<typeof node.request>[0]) => {
        if (call.method === 'eth_maxPriorityFeePerGas') return '0x3b9aca00'
        if (call.method === 'eth_sendRawTransaction') {
          tips.push(parseTransaction((call.params as [Hex])[0]).maxPriorityFeePerGas ?? 0n)
          if (tips.length <= 2) throw new Error('rate limit exceeded')
        }
        return node.request(call)
      }
      const limited = createTrestle({ ...config, ashgrove: custom({ request }, { retryCount: 0 }) })
      await send(limited, { account, order: deposit({ to: stranger().address, amount: '2', reference: 'limited' }) })
      assert.equal(tips[2], tips[0])
    }),

    t.test('pays once after a timeout whose transaction went through', async () => {
      const [account, to] = [wallet(4), stranger().address]
      const timeout = new AbortController()
      const node = config.ashgrove({})
      const request = async (call: Parameters<typeof node.request>[0]) => {
        const result = await node.request(call)
        if (call.method !== 'eth_sendRawTransaction') return result
        timeout.abort()
        throw new Error('the reply was lost')
      }
      const lossy = createTrestle({ ...config, ashgrove: custom({ request }) })
      const order = deposit({ to, amount: '11', reference: 'slow' })
      await assert.rejects(send(lossy, { account, order, signal: timeout.signal }), UnconfirmedError)
      const [first, second] = await Promise.all([1, 2].map(() => pay(trestle, { account, order, final: true })))
      assert.equal(first?.id, second?.id)
      assert.equal(await tokensOf(to), '11')
    }),
  ])
})
