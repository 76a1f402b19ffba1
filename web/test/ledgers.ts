// Scenes in which a visitor changes a started payment's ledgers, for which sdk_routes_test.go prepares a network.
import assert from 'node:assert/strict'
import { balance, createTrestle, deposit, onRoute, pay } from '@trestle/sdk'
import type { Page } from 'playwright-core'
import type { Address } from 'viem'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'
import { network, play, transport, until, wallet } from '../../sdk/test/network.ts'
import { api, browser, choose, click, connect, openPayments, openTab, see, send, sent, visitor } from './browser.ts'

const nodes = { ashgrove: transport('ashgrove'), brindle: transport('brindle'), cedar: transport('cedar') }
const brindle = createTrestle({ network, api, nodes })
const stranger = () => privateKeyToAddress(generatePrivateKey())
const press = (page: Page) => page.locator('button.primary').click()

/** What an account has on Ashgrove, Brindle and Cedar. */
const holdings = (address: Address) =>
  Promise.all(
    (
      [
        [brindle, 'deposits'],
        [brindle, 'payouts'],
        [onRoute(brindle, 'cedar'), 'payouts'],
      ] as const
    ).map(async ([client, direction]) => (await balance(client, { direction, address })).amount),
  )

/** Opens the form with an order to a stranger, and swaps it to a redemption. */
async function redemption(amount: string): Promise<[Page, Address]> {
  await pay(brindle, { account: wallet(2), order: deposit({ to: visitor, amount: '100', reference: `funds for ${amount}` }) })
  const [page, to] = [await openTab(), stranger()]
  await connect(page)
  await page.getByLabel('Amount').fill(amount)
  await page.getByLabel('Recipient').fill(to)
  await page.getByRole('link', { name: 'Swap' }).click()
  await switchWallet(page, 'Brindle')
  return [page, to]
}

async function switchWallet(page: Page, ledger: string) {
  await click(page, `Switch wallet to ${ledger}`)
  await see(page, 'You have $')
}

/** Presses the button, and reloads the page before it hears from the wallet, which may have sent the transaction. */
async function reloadHalfWay(page: Page, isSent: boolean) {
  await page.getByLabel('Send without gas').uncheck()
  let hasAsked = false
  await page.route('**/test-wallet/*', async (route) => {
    if (route.request().postDataJSON().method !== 'eth_sendTransaction') return route.fallback()
    if (isSent) await route.fetch()
    hasAsked = true
  })
  await press(page)
  await until(() => hasAsked)
  await page.reload()
  await page.unrouteAll({ behavior: 'ignoreErrors' })
  await switchWallet(page, 'Brindle') // The lab's wallet starts on Ashgrove.
}

await play({
  async 'the other direction'() {
    const [page, to] = await redemption('11')
    const reference = await page.getByLabel('Reference').inputValue()
    await reloadHalfWay(page, true)
    await page.getByRole('link', { name: 'Swap' }).click()
    await switchWallet(page, 'Ashgrove')
    await press(page)
    await see(page, /The payment with this reference was .* from Brindle to Ashgrove/)
    await choose(page, 'To', 'Cedar')
    await see(page, 'Recipient on Cedar')
    await see(page, 'You have $')
    await press(page)
    await see(page, /The payment with this reference was .* from Brindle to Ashgrove/)

    // The reference itself says so to a browser that has no record.
    await page.evaluate(() => {
      for (const key of Object.keys(localStorage)) if (key.startsWith('trestle.attempt.')) localStorage.removeItem(key)
    })
    await page.getByLabel('Reference').fill(reference)
    await press(page)
    await see(page, 'This reference is for the other direction')
    await until(async () => (await holdings(to))[0] === '11')
    assert.deepEqual(await holdings(to), ['11', '0', '0'])
  },

  async 'another last ledger'() {
    const [page, to] = await redemption('12')
    await reloadHalfWay(page, true)
    await until(async () => (await holdings(to))[0] === '12')
    await choose(page, 'To', 'Cedar')
    await see(page, 'Recipient on Cedar')
    await press(page)
    await see(page, /The payment with this reference was .* from Brindle to Ashgrove/)
    await page.evaluate(() => {
      for (const key of Object.keys(localStorage)) if (key.startsWith('trestle.attempt.')) localStorage.removeItem(key)
    })
    await press(page)
    await see(page, /This was already paid: its reference has sent \$12.00 to 0x\w+ on Ashgrove/)
    assert.equal(await page.getByText('new reference').count(), 0)
  },

  async 'back to an earlier form'() {
    const [page, to] = await redemption('13')
    await choose(page, 'To', 'Cedar')
    await see(page, 'Recipient on Cedar')
    await reloadHalfWay(page, false)
    await page.goBack()
    await page.reload()
    await see(page, 'This payment was started earlier')
    await see(page, 'Recipient on Cedar')
    await openPayments(page).getByText('Brindle to Cedar').waitFor()
    await switchWallet(page, 'Brindle')
    await press(page)
    await until(async () => (await holdings(to))[2] === '13')
    assert.deepEqual(await holdings(to), ['0', '0', '13'])
  },

  async 'an equal payment on another route'() {
    const [page, to] = [await openTab(), stranger()]
    await connect(page)
    await send(page, '14', to)
    await sent(page)
    await page.getByRole('link', { name: 'Send', exact: true }).click()
    await choose(page, 'To', 'Cedar')
    await see(page, 'Recipient on Cedar')
    assert.match(await page.getByLabel('Reference').inputValue(), /^cedar:S-/)
    await send(page, '14', to)
    await until(async () => (await holdings(to)).join() === '0,14,14')
  },
}).finally(() => browser.close())
