// Times the SDK's calls on small and large inputs. With a new `make demo` running:
//
//   NETWORK=.run/demo/network.json npx tsx sdk/test/timing.ts
import assert from 'node:assert/strict'
import {
  authorize,
  burn,
  cancel,
  createTrestle,
  deposit,
  lookUp,
  newSeries,
  send,
  sendBatch,
  submitBatch,
  type Trestle,
  wait,
} from '@trestle/sdk'
import { custom, type Hash } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { account, approve, type Call, config, from, to, trestle } from './client.ts'
import { deployment, node, wallet } from './network.ts'

/** Prints what a call by a new client takes until its first transaction, or until its answer if it sends none. */
async function time<T>(name: string, call: (client: Trestle) => Promise<T>): Promise<T> {
  let requests = 0
  let cost: string | undefined
  const receipts: Promise<{ gasUsed: bigint }>[] = []
  const start = performance.now()
  const soFar = () => `${Math.round(performance.now() - start)} ms | ${requests} requests`
  const [ashgrove, brindle] = (['ashgrove', 'brindle'] as const).map((side) => {
    const request = async (call: Call) => {
      requests++
      if (call.method !== 'eth_sendRawTransaction') return config[side]({}).request(call)
      cost ??= soFar()
      const hash = (await config[side]({}).request(call)) as Hash
      receipts.push(node(side).waitForTransactionReceipt({ hash }))
      return hash
    }
    return custom({ request }, { retryCount: 0 })
  })
  const result = await call(createTrestle({ deployment, ashgrove, brindle }))
  cost ??= soFar()
  const gas = (await Promise.all(receipts)).reduce((sum, { gasUsed }) => sum + gasUsed, 0n)
  console.log(`| ${name} | ${cost} | ${gas} gas in ${receipts.length} transactions |`)
  return result
}

await approve(10n ** 12n)
for (const length of [1, 500]) {
  const [series, sponsor] = [newSeries(), wallet(3)]
  const customers = Array.from({ length }, () => privateKeyToAccount(generatePrivateKey()))
  const numbered = customers.map(({ address }, number) => deposit({ to: address, amount: '9', numbered: { series, number } }))
  const texts = customers.map(({ address }) => deposit({ to, amount: '1', reference: address }))
  await wait(trestle, await time(`sendBatch of ${length} numbers`, (client) => sendBatch(client, { account, orders: numbered })))
  await time('the same again', (client) => sendBatch(client, { account, orders: numbered }))
  await time(`sendBatch of ${length} texts`, (client) => sendBatch(client, { account, orders: texts }))
  await time('send', (client) => send(client, { account, order: deposit({ to, amount: '1', reference: series }) }))

  const references = Array.from({ length: 20 * length }, (_, number) => ({ series, number }))
  await time(`lookUp of ${references.length} numbers`, (client) => lookUp(client, { direction: 'deposits', from, references }))
  const names = customers.map(({ address }) => address)
  await time(`lookUp of ${length} texts`, (client) => lookUp(client, { direction: 'deposits', from, references: names }))
  const unwanted = references.slice(-Math.min(length, 150))
  await time(`cancel of ${unwanted.length}`, (client) => cancel(client, { account, direction: 'deposits', references: unwanted }))

  for (const [name, numbered, bad] of [
    ['signed burns', { series: 'window', number: 1 }, 0],
    ['signed burns, one bad', { series: 'window', number: 2 }, 1],
    ['sponsored burns', { series, number: 0 }, 0],
  ] as const) {
    const order = burn({ to, amount: '1', numbered })
    const authorizations = await Promise.all(
      customers.map((account, i) => authorize(trestle, { account, order, validFor: i < bad ? -60 : 3600 })),
    )
    const outcomes = await time(`submitBatch of ${length} ${name}`, (client) =>
      submitBatch(client, { account: sponsor, authorizations }),
    )
    assert.equal(outcomes.filter(({ error }) => error).length, bad)
  }
}
