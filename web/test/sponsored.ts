// Scenes of sending without gas, for which web_test.go prepares a network with a gateway.
import assert from 'node:assert/strict'
import type { Page, Request } from 'playwright-core'
import { wallet as keyOf, play, spending, until } from '../../sdk/test/network.ts'
import { checkAccessible } from './accessible.ts'
import { api, browser, click, connect, newCustomer, see, send, sent, sentOr, visitor } from './browser.ts'
import { Wallet } from './scripted-wallet.ts'

const orders = '**/v1/public-orders'

async function openForm(key = keyOf(1)): Promise<Wallet> {
  const wallet = await Wallet.open(key)
  await connect(wallet.page)
  await see(wallet.page, 'Paid by the sponsor')
  return wallet
}

/** Gives the gateway an order that the page has sent, and returns its status once the gateway has dealt with it. */
function deliver(request: Request): Promise<string> {
  return until(async () => {
    const response = await fetch(request.url(), { method: 'POST', headers: { Origin: api }, body: request.postData() })
    const { status, error } = await response.json()
    assert.ifError(error)
    return !['queued', 'sending'].includes(status) && status
  })
}

const nextOrder = (page: Page): Promise<Request> =>
  page.waitForRequest((request) => request.url().endsWith('/public-orders') && request.method() === 'POST')

await play({
  async 'there and back with no coin'() {
    const customer = await newCustomer('30')
    const [wallet, spent] = [await openForm(customer), await spending(customer.address)]
    const [{ page }, order] = [wallet, nextOrder(wallet.page)]
    await send(page, '30', '')
    await see(page, '$30.00 has arrived on Brindle')
    await page.getByRole('button', { name: 'to wallet' }).waitFor()
    await page.goto(`${api}/#/redeem`)
    await click(page, 'Switch wallet to Brindle')
    await see(page, 'Paid by the sponsor')
    await send(page, '10', '')
    await see(page, '$10.00 has arrived on Ashgrove')
    assert.deepEqual([wallet.count('eth_sendTransaction'), await spent()], [0, 20])
    assert.equal(await (await order).headerValue('Authorization'), null)
  },

  // The gateway now takes $0.50 and 1% of a burn.
  async 'redeeming for a fee'() {
    const customer = await newCustomer('30.80')
    const wallet = await openForm(customer)
    const { page } = wallet
    await send(page, '30.80', '')
    await see(page, '$30.80 has arrived on Brindle')
    await page.goto(`${api}/#/redeem`)
    await click(page, 'Switch wallet to Brindle')
    await see(page, '$0.50 and 1%, with no gas')
    await page.getByLabel('Amount').fill('30.50')
    await see(page, 'With the fee of $0.805, that is more than your balance of $30.80.')
    const signatures = wallet.count('eth_signTypedData_v4')
    await click(page, 'Max')
    await see(page, '$0.80, with no gas')
    await checkAccessible(page)
    assert.equal(wallet.count('eth_signTypedData_v4'), signatures)
    const [order] = await Promise.all([nextOrder(page), click(page, 'Redeem $30.00')])
    await see(page, '$30.00 has arrived on Ashgrove')
    assert.deepEqual([order.postDataJSON().fee, wallet.count('eth_sendTransaction')], ['0.8', 0])
    await page.goto(`${api}/#/redeem`)
    await see(page, 'You have $0.00')
  },

  // The gateway takes the order. The page hears of that from nobody, and is reloaded.
  async 'lost answer'() {
    const [wallet, spent] = [await openForm(), await spending(visitor)]
    const [{ page }, order] = [wallet, nextOrder(wallet.page)]
    await page.route(orders, (route) => (route.request().method() === 'POST' ? route.abort() : route.fallback()))
    await page.route('**/v1/transfers?sender=*', (route) => route.abort())
    await send(page, '7')
    await deliver(await order)
    await see(page, 'may still send this payment')

    await page.reload()
    await see(page, 'may have gone through')
    await see(page, 'Paid by the sponsor')
    const reference = await page.getByLabel('Reference').inputValue()
    await page.getByLabel('Reference').fill('another')
    await send(page, '7')
    await sentOr(page, 'An equal payment')
    await page.getByLabel('Reference').fill(reference)
    await send(page, '7')
    await see(page, 'had been paid already')
    assert.deepEqual([wallet.count('eth_signTypedData_v4'), wallet.count('eth_sendTransaction'), await spent()], [2, 0, 7])
  },

  // The gateway has an order that is in no block yet, when the reloaded page signs it again.
  async 'earlier order'() {
    const [wallet, spent] = [await openForm(), await spending(visitor)]
    const [{ page }, order] = [wallet, nextOrder(wallet.page)]
    const json = { error: { status: 409, code: 'reference_in_use', message: 'it has one' } }
    await page.route(orders, (route) =>
      route.request().method() === 'POST' ? route.fulfill({ status: 409, json }) : route.fallback(),
    )
    await send(page, '6')
    const first = await order
    await page.reload()
    await see(page, 'Paid by the sponsor')
    const [second] = await Promise.all([nextOrder(page), click(page, 'Send $6.00')])
    assert.equal(second.postDataJSON().reference, first.postDataJSON().reference)
    await deliver(first)
    await sent(page)
    assert.equal(await spent(), 6)
  },

  // Something answers with a refusal, and the order reaches the gateway all the same: during the fall-back's prompt, or after it.
  async 'fall-back to gas'() {
    for (const [amount, isRace] of [
      [8, true],
      [9, false],
    ] as const) {
      const [wallet, spent] = [await openForm(), await spending(visitor)]
      const [{ page }, order] = [wallet, nextOrder(wallet.page)]
      const error = { status: 403, code: 'limit_exceeded', message: 'no more today' }
      await page.route(orders, (route) => route.fulfill({ status: 403, json: { error } }))
      await send(page, `${amount}`)
      await see(page, 'The sponsor declined: no more today.')
      if (isRace) wallet.atPrompt(() => order.then(deliver), 1)
      else await checkAccessible(page)
      await click(page, 'pay the gas yourself')
      await sent(page)
      assert.notEqual(await deliver(await order), 'failed')
      await see(page, `$${amount}.00 has arrived`)
      assert.deepEqual([wallet.count('eth_sendTransaction'), await spent()], [1, amount])
      await click(page, 'Disconnect')
    }
  },
}).finally(() => browser.close())
