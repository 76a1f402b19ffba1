// Scenes of what goes wrong while a visitor sends, for which web_test.go prepares a network with a gateway.
import assert from 'node:assert/strict'
import { deposit, Gateway, pay, wait } from '@trestle/sdk'
import type { Page } from 'playwright-core'
import { account, trestle } from '../../sdk/test/client.ts'
import { find, play, spending, until } from '../../sdk/test/network.ts'
import {
  api,
  browser,
  click,
  connect,
  context,
  friend,
  newCustomer,
  openPayments,
  see,
  send,
  sent,
  sentOr,
  visitor,
} from './browser.ts'
import { Wallet } from './scripted-wallet.ts'

/** Has the admin pause or resume the Vault. */
const admin = async (verb: 'pause' | 'resume') => assert.ok((await fetch(`${process.env.ADMIN}/${verb}`)).ok)
const gone = (page: Page, text: string) => page.getByText(text).waitFor({ state: 'detached' })
const textsOf = (page: Page) => Promise.all(['#amount', '#to', '#reference'].map((id) => page.locator(id).inputValue()))

async function openForm(path?: string, key = account): Promise<Wallet> {
  const wallet = await Wallet.open(key, path)
  await connect(wallet.page)
  await wallet.page.getByLabel('Send without gas').uncheck()
  return wallet
}

/** Keeps one of the wallet's prompts open. It gives the function that confirms it, once the prompt has appeared. */
const holdPrompt = (wallet: Wallet, after: number) =>
  new Promise<() => void>((appear) => wallet.atPrompt(() => new Promise<void>((confirm) => appear(confirm)), after))

async function search(page: Page, text: string): Promise<void> {
  await page.getByLabel('Find a transfer').fill(text)
  await page.keyboard.press('Enter')
}

await play({
  // The form is opened by the swap arrow, and then by a link. Each time it is reloaded while the wallet has the burn.
  async 'reload after a swap or a link'() {
    await pay(trestle, { account, order: deposit({ to: visitor, amount: '500', reference: 'funds' }) })
    const wallet = await openForm()
    const { page } = wallet
    const burned = async (): Promise<string[]> => {
      const { transfers } = await (await fetch(`${api}/v1/transfers?sender=${visitor}&direction=payouts`)).json()
      return transfers.map(({ amount, recipient }: Record<string, string>) => `${amount} to ${recipient?.toLowerCase()}`)
    }
    async function redeemTwice(amount: string): Promise<void> {
      await page.getByLabel('Recipient on Ashgrove').fill(friend)
      await page.getByLabel('Send without gas').uncheck()
      const [texts, prompt] = [await textsOf(page), holdPrompt(wallet, 0)]
      await click(page, `Redeem $${amount}.00`)
      const confirm = await prompt
      await page.reload()
      confirm()
      await see(page, 'You have $')
      assert.deepEqual(await textsOf(page), texts)
      await see(page, `Your payment of $${amount}.00`)
      await click(page, `Redeem $${amount}.00`)
      await see(page, 'had been paid already')
    }
    await page.getByLabel('Amount').fill('100')
    await page.getByRole('link', { name: 'Swap' }).click()
    await click(page, 'Switch wallet to Brindle')
    await see(page, 'You have $')
    await redeemTwice('100')
    await page.goto(`${api}/#/redeem?amount=40`)
    await see(page, 'You have $')
    await redeemTwice('40')
    assert.deepEqual(await burned(), [`40 to ${friend.toLowerCase()}`, `100 to ${friend.toLowerCase()}`])
  },

  async 'one payment in two tabs'() {
    const [first, spent] = [await openForm('#/send?amount=13'), await spending(visitor)]
    const held = holdPrompt(first, 1)
    await send(first.page, '13')
    const confirmFirst = await held
    await first.page.evaluate(() => localStorage.removeItem('trestle.wallet'))
    const second = await openForm('#/send?amount=13')
    await send(second.page, '13')
    await second.page.getByRole('link', { name: 'Resume that one' }).click()
    await second.page.waitForURL(/#\/send\/./)
    await see(second.page, 'may have gone through')
    await second.page.getByLabel('Send without gas').uncheck()
    const heldToo = holdPrompt(second, 1)
    await click(second.page, 'Send $13.00')
    const confirmSecond = await heldToo
    confirmFirst()
    await sent(first.page)
    confirmSecond()
    for (const { page } of [first, second]) {
      await page.getByRole('heading', { name: '$13.00 Delivered' }).waitFor()
      assert.equal(await page.getByText('That is one payment').count(), 1)
    }
    assert.equal(await spent(), 13)
  },

  // The page has not heard of the pause when the button is pressed.
  async 'refusal that a resume lifts'() {
    const { page } = await openForm()
    const status = await (await fetch(`${api}/v1/status`)).json()
    await page.route('**/v1/status', (route) => route.fulfill({ json: status }))
    await admin('pause')
    await send(page, '14')
    await see(page, 'The bridge is paused').finally(() => admin('resume'))
    await gone(page, 'The bridge is paused')
  },

  async 'pause during the prompt'() {
    const [wallet, spent] = [await openForm(), await spending(visitor)]
    wallet.atPrompt(() => admin('pause'), 1)
    await send(wallet.page, '15')
    const error = wallet.page.locator('form .notice.bad')
    const text = await error.innerText().finally(() => admin('resume'))
    assert.match(text, /^Transaction 0x\w{64} failed in Ashgrove block \d+, because the bridge was paused\./)
    await until(async () => !(await (await fetch(`${api}/v1/status`)).json()).paused)
    await click(wallet.page, 'Send $15.00')
    await sent(wallet.page)
    assert.equal(await spent(), 15)
  },

  async 'confirmed after the wait was stopped'() {
    const wallet = await openForm()
    const [{ page }, prompt] = [wallet, holdPrompt(wallet, 1)]
    await send(page, '16')
    const confirm = await prompt
    await click(page, 'Stop waiting')
    await see(page, 'The payment is not confirmed')
    confirm()
    await see(page, 'Your payment of $16.00')
    assert.equal(await page.getByText('The payment is not confirmed').count(), 0)
  },

  async 'no coin for gas'() {
    const customer = await newCustomer('17')
    const { page } = await openForm(undefined, customer)
    await send(page, '17')
    await see(page, `Nothing was sent. ${customer.address} has too little coin on Ashgrove to pay for gas.`)
    assert.equal(await openPayments(page).count(), 0)
    await click(page, 'Send without gas')
    await see(page, '$17.00 has arrived')
  },

  async 'payment that ends on another page'() {
    const wallet = await openForm()
    const [{ page }, prompt] = [wallet, holdPrompt(wallet, 1)]
    await send(page, '18')
    const confirm = await prompt
    await page.getByRole('link', { name: 'Status' }).click()
    confirm()
    await page.waitForFunction(() => Object.values(localStorage).some((attempt) => attempt.includes('"tx"')))
    assert.match(page.url(), /#\/status$/)
    await page.getByRole('link', { name: 'Send', exact: true }).click()
    await see(page, 'Your payment of $18.00')
  },

  async 'searches as people make them'() {
    const [upper, lower] = ['K7QM-2XPD-9RTA', 'rent-2027-0001']
    const [{ id, source }] = await Promise.all([
      pay(trestle, { account, order: deposit({ to: friend, amount: '19', reference: upper }) }),
      pay(trestle, { account, order: deposit({ to: friend, amount: '20', reference: lower }) }),
    ])
    const page = await context.newPage()
    for (const [text, found] of [
      [upper.toLowerCase(), '$19.00'],
      [lower, '$20.00'],
      [`${api}/#/transfer/${id}`, '$19.00 has arrived'],
      [`https://bridge.example/#/tx/${source.hash}`, '$19.00 has arrived'],
      [`${api}/v1/transfers/${id}`, '$19.00 has arrived'],
      [`https://explorer.example/tx/${source.hash}#logs`, '$19.00 has arrived'],
      ['\u200B', 'a reference of an invisible character (U+200B)'],
    ] as const) {
      await page.goto(`${api}/#/status`)
      await search(page, text)
      await see(page, found)
    }
  },

  async 'instant payment'() {
    const gateway = new Gateway({ urls: [find('gateway-1').url], apiKey: process.env.API_KEY ?? '' })
    const { id } = await gateway.create({ idempotency_key: 'at once', recipient: friend, amount: '3', speed: 'instant' })
    const { hash, block } = (await gateway.wait(id)).destination ?? assert.fail()
    const ran = { ledger: 'brindle', block, final: true }
    await assert.rejects(wait(trestle, { tx: hash, minBlock: `brindle:${block}` }), { code: 'not_found', ran })
    const page = await context.newPage()
    await page.goto(`${api}/#/tx/${hash}`)
    await see(page, `This transaction succeeded in Brindle block ${block}, and the bridge has no transfer under it.`)
    assert.equal(await page.getByText('keeps looking').count(), 0)
  },

  // The state no longer knows the payment's block, and a wallet's node may be a load balancer.
  async 'retry of an old payment'() {
    await pay(trestle, { account, order: deposit({ to: friend, amount: '22', reference: 'long ago' }), final: true })
    const wallet = await Wallet.open(account) // It is changed before it connects, since the SDK binds its function then.
    await wallet.page.evaluate(`{
      const { request } = ethereum
      ethereum.request = (call) => request(call).then((reply) =>
        call.params?.[0] === 'latest' ? { ...reply, number: '0x' + (Number(reply.number) + 200000).toString(16) } : reply)
    }`)
    // It may still wait for the caps, or for a resume.
    await wallet.page.route('**/v1/transfers?sender=*', async (route) => {
      const page = await (await route.fetch()).json()
      await route.fulfill({ json: { ...page, transfers: page.transfers.map((each: object) => ({ ...each, final: false })) } })
    })
    await connect(wallet.page)
    await wallet.page.getByLabel('Send without gas').uncheck()
    await wallet.page.getByLabel('Reference').fill('long ago')
    await send(wallet.page, '22')
    await sentOr(wallet.page, 'too old to check')
    assert.match(wallet.page.url(), /#\/paid\//)
    await see(wallet.page, 'had been paid already')
    assert.equal(wallet.count('eth_signTypedData_v4'), 0)
    await wallet.page.unrouteAll({ behavior: 'ignoreErrors' })
  },

  async 'invisible characters'() {
    const { page } = await openForm()
    await send(page, '1\u200B2', `\u200E${friend}`)
    await page.locator('#amount-problem', { hasText: 'without an invisible character (U+200B)' }).waitFor()
    await page.locator('#to-problem', { hasText: 'has an invisible character (U+200E) in it' }).waitFor()
  },

  async 'tap on a row'() {
    await pay(trestle, { account, order: deposit({ to: friend, amount: '21', reference: 'tap' }) })
    const page = await browser.newPage({ viewport: { width: 390, height: 800 }, hasTouch: true })
    await page.goto(`${api}/#/transfers/tap`)
    const { x, y, width, height } = (await page.locator('td.recipient a').boundingBox()) ?? assert.fail()
    await page.touchscreen.tap(x + width / 2, y + height / 2)
    await until(() => !page.url().endsWith('/tap'))
    assert.match(page.url(), /#\/transfer\/deposits/)
  },
}).finally(() => browser.close())
