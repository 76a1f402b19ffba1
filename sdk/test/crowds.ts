// Scenes in which a wallet or the API keeps calls waiting, for which sdk_crowds_test.go prepares a network.
import assert from 'node:assert/strict'
import { mock } from 'node:test'
import { authorize, balance, cancel, createTrestle, deposit, lookUp, type Order, refOf, send } from '@trestle/sdk'
import { type Address, zeroHash } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { account, config, from, through, to, trestle } from './client.ts'
import { play, until } from './network.ts'

const orderOf = (reference: string): Order => deposit({ to, amount: '2', reference })
const stranger = (): Address => privateKeyToAddress(generatePrivateKey())
const ignore = (): Promise<never> => new Promise(() => {})
const isPrompt = /^eth_(sign|sendTransaction)/
const none = { payments: [] }

/** Makes the timers of one length fire at once. */
function skip(milliseconds: number): void {
  const later = setTimeout
  mock.method(globalThis, 'setTimeout', (run: () => void, delay: number, ...given: []) =>
    later(run, delay === milliseconds ? 1 : delay, ...given),
  )
}

/** Answers in place of the API's `/v1/instant-payments`. */
function instantPayments(reply: (refs: string[]) => Response): void {
  const real = fetch
  mock.method(globalThis, 'fetch', async (...[url, options]: Parameters<typeof fetch>) => {
    const refs = String(url).includes('/v1/instant-payments') && new URL(String(url)).searchParams.get('refs')
    return refs ? reply(refs.split(',')) : real(url, options)
  })
}

await play({
  async 'unanswered prompt'() {
    skip(600_000)
    const silent = through((call, forward) => (isPrompt.test(call.method) ? ignore() : forward(call)))
    const order = orderOf('unanswered')
    const signsOnce = mock.fn(ignore as typeof account.signTypedData, account.signTypedData, { times: 1 })
    for (const call of [
      () => authorize(silent, { account: from, order }),
      () => authorize(silent, { account: to, order }), // It must first show that a key controls its own address.
      () => send(silent, { account: to, order }),
      () => authorize(trestle, { account: { ...account, signTypedData: signsOnce }, order }),
      () => send(trestle, { account: { ...account, signTransaction: ignore }, order }),
    ]) {
      await assert.rejects(call, { code: 'unconfirmed', message: /not answered for ten minutes/ })
    }
  },

  async 'many open prompts'() {
    let prompts = 0
    const silent = through((call, forward) => (isPrompt.test(call.method) && ++prompts ? ignore() : forward(call)))
    const stops = Array.from({ length: 70 }, () => new AbortController())
    const calls = stops.map(({ signal }, i) =>
      assert.rejects(authorize(silent, { account: from, order: orderOf(`open ${i}`), signal }), { code: 'aborted' }),
    )
    await until(() => prompts >= 64)
    await balance(silent, { direction: 'deposits', address: from, signal: AbortSignal.timeout(60_000) })
    await until(() => prompts === stops.length)
    for (const stop of stops) stop.abort()
    await Promise.all(calls)
  },

  async 'many texts for the API'() {
    const [client, asked] = [createTrestle({ ...config, brindle: undefined }), [] as number[]]
    const later = setTimeout // Texts are gathered for longer, since a busy machine spreads the calls out.
    mock.method(globalThis, 'setTimeout', (run: () => void, delay: number, ...given: []) =>
      later(run, delay > 1 ? Math.max(delay, 1000) : delay, ...given),
    )
    const paid = { ref: refOf('text 7'), tx: zeroHash, recipient: to, amount: '2' }
    instantPayments((refs) => {
      asked.push(refs.length)
      if (refs.includes(refOf('unreadable'))) return Response.json({ detail: 'The nodes lack the log.' }, { status: 503 })
      return Response.json({ ...none, payments: refs.includes(paid.ref) ? [paid] : [] })
    })
    const refusals = async (texts: string[]): Promise<string[]> => {
      const refusalOf = (text: string): Promise<string[]> =>
        authorize(client, { account, order: orderOf(text) }).then(
          () => [],
          ({ code }) => [`${text}: ${code}`],
        )
      return (await Promise.all(texts.map(refusalOf))).flat()
    }
    const texts = Array.from({ length: 120 }, (_, i) => `text ${i}`)
    assert.deepEqual(await refusals(texts), ['text 7: reference_conflict'])
    assert.ok(asked.length < texts.length / 2 && Math.max(...asked) <= 50, `its requests had ${asked} texts`)
    assert.deepEqual(await refusals(['before', 'unreadable', 'after']), ['unreadable: cannot_tell'])
  },

  // The API has room for one request in twenty.
  async 'many senders for a busy API'() {
    const client = createTrestle({ ...config, brindle: undefined })
    let requests = 0
    instantPayments(() => (++requests % 20 === 0 ? Response.json(none) : Response.json({}, { status: 429 })))
    mock.method(performance, 'now', () => requests * 100)
    skip(1000)
    const stateOf = async (): Promise<string[]> =>
      (await lookUp(client, { direction: 'deposits', from: stranger(), references: ['text'] })).states
    assert.deepEqual(await Promise.all(Array.from({ length: 100 }, stateOf)), Array(100).fill(['unused']))
  },

  async 'API that stays busy'() {
    const client = createTrestle({ ...config, brindle: undefined })
    let now = 0
    instantPayments(() => {
      now += 1000
      return Response.json({ detail: 'node_rate is spent.' }, { status: 429 })
    })
    mock.method(performance, 'now', () => now)
    skip(1000)
    const givesUp = (): Promise<void> =>
      assert.rejects(lookUp(client, { direction: 'deposits', from: stranger(), references: ['text'] }), {
        code: 'cannot_tell',
        message: /node_rate is spent/,
      })
    await Promise.all(Array.from({ length: 40 }, givesUp))
  },

  async 'cancellation with one transport alone'() {
    const alone = createTrestle({ ...config, api: [], brindle: undefined })
    const texts = { direction: 'deposits', references: ['unwanted'] } as const
    const lacking = { code: 'invalid_config', message: /transport for brindle or an `api`/ }
    await assert.rejects(lookUp(alone, { from, ...texts }), lacking)
    await assert.rejects(cancel(alone, { account, ...texts }), lacking)
    assert.deepEqual((await lookUp(trestle, { from, ...texts })).states, ['cancelled'])
  },
})
