// Every kind of transfer, on the networks of forks_test.go.
import assert from 'node:assert/strict'
import {
  authorize,
  balance,
  burn,
  cancel,
  createTrestle,
  deposit,
  maxBatch,
  maxCancel,
  type Order,
  onRoute,
  pay,
  send,
  sendBatch,
  submitBatch,
  type Trestle,
} from '@trestle/sdk'
import type { Address } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { find, network, play, transport, until, wallet } from './network.ts'

const nodes = { ashgrove: transport('ashgrove'), brindle: transport('brindle'), cedar: transport('cedar') }
const trestle = onRoute(createTrestle({ network, api: find('api-1').url, nodes }), 'brindle')
const account = wallet(4)
const stranger = () => privateKeyToAddress(generatePrivateKey())
const times = <T>(count: number, make: (i: number) => T): T[] => Array.from({ length: count }, (_, i) => make(i))

async function arrives(on: Trestle, direction: Order['direction'], address: Address, dollars: number): Promise<void> {
  await until(async () => Number((await balance(on, { direction, address })).amount) >= dollars)
}

async function sponsor(orders: Order[]): Promise<void> {
  const authorizations = await Promise.all(orders.map((order) => authorize(trestle, { account, order })))
  for (const { error } of await submitBatch(trestle, { account: wallet(5), authorizations })) assert.ifError(error)
}

/** A batch that no block holds must be refused at once, so that its halves can go. */
async function sendInParts(orders: Order[]): Promise<void> {
  await sendBatch(trestle, { account, orders }).catch(async (error) => {
    assert.equal(error.code, 'too_much_gas', error)
    await sendInParts(orders.slice(0, orders.length / 2))
    await sendInParts(orders.slice(orders.length / 2))
  })
}

await play({
  async 'every kind'() {
    const [holder, payee, onward] = [stranger(), stranger(), stranger()]
    const [one, fee] = [{ amount: '1' }, { fee: '0.01', feeTo: stranger() }]
    const number = (series: string, number: number) => ({ numbered: { series, number } })
    const deposits = async () => {
      await send(trestle, { account, order: deposit({ to: holder, amount: '10', reference: 'fast', fast: true }) })
      await sendInParts(times(maxBatch, (i) => deposit({ to: holder, ...one, reference: `text ${i}` })))
      await sendBatch(trestle, { account, orders: times(maxBatch, (i) => deposit({ to: holder, ...one, ...number('s', i) })) })
      await sponsor(times(21, (i) => deposit({ to: holder, ...one, ...fee, ...number(`signed${i}`, 1000), fast: i % 2 > 0 })))
      await arrives(trestle, 'payouts', holder, 10 + 2 * maxBatch + 20)
    }
    const burns = async () => {
      await send(trestle, { account, order: burn({ to: onward, ...one, reference: 'onward', onward: 'cedar' }) })
      await sendBatch(trestle, { account, orders: times(50, (i) => burn({ to: payee, ...one, reference: `burn ${i}` })) })
      await sponsor(times(30, (i) => burn({ to: payee, ...one, ...(i % 2 > 0 && fee), ...number('window', i) })))
      const references = times(maxCancel, (i) => ({ series: 'far', number: 1000 * i }))
      await cancel(trestle, { account, direction: 'payouts', references })
      await Promise.all([arrives(trestle, 'deposits', payee, 80), arrives(onRoute(trestle, 'cedar'), 'payouts', onward, 1)])
    }
    const order = deposit({ to: account.address, amount: '100', reference: 'stock' })
    await Promise.all([deposits(), pay(trestle, { account, order }).then(burns)])
  },
})
