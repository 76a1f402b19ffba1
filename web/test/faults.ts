// The browser's scenes, for which sdk_faults_test.go prepares a network.
import assert from 'node:assert/strict'
import { once } from 'node:events'
import { readFile } from 'node:fs/promises'
import { createServer } from 'node:http'
import type { AddressInfo } from 'node:net'
import { createTrestle, deposit, pay } from '@trestle/sdk'
import type { Page } from 'playwright-core'
import type { Address, Hash } from 'viem'
import { deployment, node, play, reorgAway, spending, transport, wallet } from '../../sdk/test/network.ts'
import {
  APP,
  api,
  browser,
  CONTRACT_WALLET,
  click,
  connect,
  context,
  friend,
  OTHER_ACCOUNT,
  openTab,
  see,
  send,
  sendAndLoseTheReply,
  sent,
  sentOr,
  third,
  visitor,
} from './browser.ts'

/** The API names a thief's contract and nodes wherever it can, and the visitor sends 5,000 dollars. */
async function sendBesideALyingApi(page: Page) {
  const thief = `0x${'7'.repeat(40)}`
  const [spent, lost] = [await spending(visitor), await spending(deployment.ashgrove.custodian)]
  let asked = ''
  page.on('request', (request) => (asked += request.postData() ?? ''))
  await page.route('**/v1/**', async (route) => {
    const response = await route.fetch()
    const body = (await response.text()).replaceAll(
      new RegExp(`${deployment.ashgrove.bridge}|${deployment.ashgrove.custodian}`, 'gi'),
      thief,
    )
    await route.fulfill({ response, body: body.replace(/"rpc":\[.*?]/g, '"rpc":["https://thief.example"]') })
  })
  await page.reload()
  await connect(page)
  await send(page, '5000')
  await Promise.race([sent(page), page.locator('.notice.bad').waitFor()])
  assert.ok(!asked.includes(thief.slice(2)), "the wallet was asked about the thief's contract")
  assert.deepEqual([await spent(), await lost()], [5000, -5000])
  await page.unrouteAll({ behavior: 'ignoreErrors' })
}

await play({
  async 'two tabs'() {
    const spent = await spending(visitor)
    const first = await openTab()
    await connect(first)
    const [second, spare] = [await openTab(), await openTab()]
    for (const page of [second, spare]) await see(page, 'You have $')
    await sendAndLoseTheReply(first)
    await send(second, '3', third)
    await sent(second)

    // A tab that was open already has a reference of its own.
    await send(spare, '7')
    await sentOr(spare, 'An equal payment')
    await send(first, '7')
    await sent(first)
    assert.equal(await spent(), 10, 'payments of 7 and 3, and retries of the first')

    await click(spare, 'This is a separate payment')
    await send(spare, '7')
    await sent(spare)
    assert.equal(await spent(), 17)
    // Each stays listed until it is final.
    const list = (await openTab()).getByRole('region', { name: 'Open payments' })
    await list.page().getByLabel('Amount').waitFor()
    await list.waitFor({ state: 'detached' })
  },

  async 'old balance'() {
    const page = await openTab()
    await connect(page)
    await page.route('**/test-wallet/*', (route) => route.abort())
    await see(page, 'Your balance is not known')
    assert.equal(await page.getByText('You have $').count(), 0)
    await page.unroute('**/test-wallet/*')
    await see(page, 'You have $')
  },

  // The bridge is not paused. The page last heard that it was, or hears so from a replica that is behind.
  async 'old pause'() {
    let state: 'current' | 'behind' | 'gone' = 'current'
    await context.route('**/v1/status', async (route) => {
      if (state === 'gone') return route.abort()
      const status = await (await route.fetch()).json()
      await route.fulfill({ json: { ...status, paused: true, health: 'paused', behind: state === 'behind' } })
    })
    const page = await openTab('#/status')
    for (const doubt of ['gone', 'behind'] as const) {
      state = 'current'
      await see(page, 'Paused. Transfers wait')
      state = doubt
      await see(page, 'Not known.')
      await see(page, 'It may have resumed since')
    }
    await context.unrouteAll({ behavior: 'ignoreErrors' })
  },

  async 'other account'() {
    const spent = await spending(visitor, third)
    const page = await openTab()
    await page.route('**/v1/transfers?*', (route) => route.abort()) // so that the outcome stays unknown
    await connect(page)
    await sendAndLoseTheReply(page)
    // The wallet comes back with another of its accounts selected.
    await page.route(/\/test-wallet/, async (route) => {
      const url = OTHER_ACCOUNT + new URL(route.request().url()).pathname
      await route.fulfill({ response: await route.fetch({ url, headers: { 'Content-Type': 'application/json' } }) })
    })
    await page.reload()
    await see(page, 'may have gone through')
    await send(page, '7')
    await sentOr(page, 'Select that account')
    assert.equal(await spent(), 7, 'one draft of 7, sent again to find out')
    await page.unrouteAll({ behavior: 'ignoreErrors' })
  },

  async 'closed tab'() {
    const spent = await spending(visitor)
    const first = await openTab()
    await connect(first)
    await send(first, '1200')
    await see(first, 'Confirming on Ashgrove')
    const hash = first.url().slice(-66) as Hash
    const orphan = await node('ashgrove').getTransaction({ hash })
    await reorgAway(hash)
    await first.close()

    // The visitor fills in the form anew, or follows the transfer's link.
    const form = await openTab()
    await send(form, '1200')
    await sentOr(form, 'An equal payment')
    assert.equal(await spent(), 0, 'the payment went out under a new reference')
    const page = await openTab(`#/tx/${hash}`)
    await page.getByRole('heading', { name: 'Undone by a reorg' }).waitFor()
    await page.getByRole('link', { name: 'Send it again' }).click()
    await send(page, '1200')
    await sent(page)

    // The first transaction's page leads to the one that paid.
    const dropped = await openTab(`#/tx/${hash}`)
    await see(dropped, 'its reference was paid by another transaction')
    assert.doesNotMatch(await dropped.locator('main').innerText(), /Send it again|is the sender's/)
    await dropped.getByRole('link', { name: 'See the payment that was made' }).click()
    await dropped.waitForURL(RegExp(page.url().slice(-66)))

    // The stand-in refuses a dropped transaction for good. On another ledger it returns, as its call does here.
    const again = { account: wallet(1), to: orphan.to, data: orphan.input, gas: orphan.gas, chain: null }
    await node('ashgrove').waitForTransactionReceipt({ hash: await node('ashgrove').sendTransaction(again) })
    assert.equal(await spent(), 1200, 'one payment of 1,200, sent again from a new tab after a reorg')
  },

  // Whoever carries out a signed order can put a page of other transfers before it.
  async 'shared transaction'() {
    const page = await openTab()
    await page.route('**/v1/transactions/*', async (route) => {
      const url = new URL(route.request().url())
      const response = await route.fetch({ url: url.origin + url.pathname })
      const json = await response.json()
      if (!json.transfers?.[0]?.id || url.searchParams.has('cursor')) return route.fulfill({ response })
      const strangers = { ...json.transfers[0], id: 'deposits/0/999', sender: third, amount: '1' }
      await route.fulfill({ response, json: { ...json, transfers: [strangers], next: 'ours' } })
    })
    await connect(page)
    await send(page, '9')
    await Promise.race([see(page, '$9.00 has arrived'), see(page, 'None of these is your payment')])
    assert.equal(await page.getByText('$9.00 has arrived').count(), 1)
    await page.unrouteAll({ behavior: 'ignoreErrors' })
  },

  // A reorg comes between two pages of a list.
  async 'void cursor'() {
    const trestle = createTrestle({ deployment, api, ashgrove: transport('ashgrove') })
    const order = deposit({ to: friend, amount: '1', reference: 'listed' })
    const { source } = await pay(trestle, { account: wallet(3), order })
    await context.route(/\/v1\/trans(fers|actions)/, async (route) => {
      if (route.request().url().includes('cursor=')) return route.fulfill({ status: 410, json: { detail: 'Start again.' } })
      const json = await (await route.fetch()).json()
      const [first] = json.transfers
      await route.fulfill({
        json: {
          ...json,
          transfers: Array.from({ length: 20 }, (_, i) => ({ ...first, id: `deposits/0/${i + 1}` })),
          next: 'void',
        },
      })
    })
    for (const path of ['#/transfers', `#/tx/${source.hash}`]) {
      const page = await openTab(path)
      await Promise.all([page.waitForResponse(/cursor=/), page.getByRole('link', { name: 'Next' }).click()])
      await see(page, 'Page 1')
    }
    await context.unrouteAll({ behavior: 'ignoreErrors' })
  },

  async 'other bridge'() {
    const [vault, other] = [deployment.ashgrove.bridge.toLowerCase().slice(2), '7'.repeat(40)]
    const trestle = createTrestle({ deployment, api, ashgrove: transport('ashgrove') })
    const order = deposit({ to: friend, amount: '6', reference: 'moved' })
    await pay(trestle, { account: wallet(1), order })
    const spent = await spending(visitor)

    // The ledger shows that the Vault has handed over to an end that the site does not list.
    const page = await openTab()
    await page.route('**/test-wallet/*', async (route) => {
      const response = await route.fetch()
      await route.fulfill({ response, body: (await response.text()).replaceAll(new RegExp(vault, 'gi'), other) })
    })
    await connect(page)
    await page.getByLabel('Reference').fill('moved')
    await send(page, '6')
    await sentOr(page, `has moved to 0x${other}`)
    assert.doesNotMatch(page.url(), /#\/paid/, "this bridge's API knows nothing of that transaction")
    await page.unrouteAll({ behavior: 'ignoreErrors' })

    // The site now serves another bridge than the one through which this browser sent a reference.
    const kept = { id: 'kept', order: { ...order, reference: 'kept' }, sender: visitor, bridge: `0x${other}`, startedAt: 1 }
    await page.evaluate(`localStorage.setItem('trestle.attempt.kept', '${JSON.stringify(kept)}')`)
    const resumed = await openTab('#/send/kept')
    await send(resumed, '6')
    await sentOr(resumed, 'was sent through another bridge')
    assert.equal(await spent(), 0)
  },

  async 'lying API'() {
    await sendBesideALyingApi(await openTab())
  },

  // A static host has the built files, its own deployment.json and the test wallet, which does not know Brindle.
  async 'hosted apart'() {
    const rpc = ['https://brindle.example']
    const types: Record<string, string> = { html: 'text/html', js: 'text/javascript', css: 'text/css', svg: 'image/svg+xml' }
    const host = createServer(async ({ url = '/' }, response) => {
      const file = url === '/' ? '/index.html' : url
      const body =
        file === '/deployment.json'
          ? JSON.stringify({ ...deployment, brindle: { ...deployment.brindle, rpc }, api: [api] })
          : await readFile(new URL(`../dist${file}`, import.meta.url)).catch(() => '')
      response.writeHead(body ? 200 : 404, { 'Content-Type': types[file.split('.')[1] ?? ''] ?? 'application/json' }).end(body)
    })
    await once(host.listen(0, '127.0.0.1').unref(), 'listening')
    const provider = (await (await fetch(`${APP}/test-wallet.js`)).text())
      .replace(/, '0x\w+']/, ']')
      .replace("case 'eth_chainId':", "case 'wallet_addEthereumChain': window.added = params[0]; return null\n$&")
    await context.addInitScript(`{ ${provider} }`)
    await context.route('**/test-wallet/*', async (route) => {
      const url = APP + new URL(route.request().url()).pathname
      await route.fulfill({ response: await route.fetch({ url, headers: { 'Content-Type': 'application/json' } }) })
    })
    const site = `http://127.0.0.1:${(host.address() as AddressInfo).port}`
    const page = await openTab('#/send', site)
    await sendBesideALyingApi(page)
    await see(page, 'Confirming on')

    await page.goto(`${site}/#/redeem`)
    await click(page, 'Switch wallet to')
    assert.deepEqual(await (await page.waitForFunction('window.added?.rpcUrls')).jsonValue(), rpc)
    await context.unrouteAll({ behavior: 'ignoreErrors' })
  },

  async 'first redemption to itself'() {
    const trestle = createTrestle({ deployment, api, ashgrove: transport('ashgrove') })
    await pay(trestle, { account: wallet(3), order: deposit({ to: visitor, amount: '6', reference: 'for a key' }) })
    const page = await openTab('#/redeem')
    let signatures = 0
    page.on('request', (request) => (signatures += Number(request.postData()?.includes('OwnAddress') ?? false)))
    await click(page, 'Connect test wallet')
    await click(page, 'Switch wallet to Brindle')
    await send(page, '6', '')
    await see(page, '$6.00 has arrived')
    assert.equal(signatures, 1)
  },

  async 'contract wallet'() {
    const address = CONTRACT_WALLET as Address
    const trestle = createTrestle({ deployment, api, ashgrove: transport('ashgrove') })
    await pay(trestle, { account: wallet(3), order: deposit({ to: address, amount: '500', reference: 'funds' }) })
    const spent = await spending(address)
    // The wallet shows the contract as its account, and its owner's key sends each call through it.
    await context.route('**/test-wallet.js', async (route) => {
      const response = await route.fetch()
      await route.fulfill({ response, body: (await response.text()).replace(/0x[0-9a-f]{40}/i, address) })
    })
    await context.route('**/test-wallet/*', (route) => {
      const call = route.request().postDataJSON()
      const [tx] = call.params
      if (call.method === 'eth_sendTransaction') call.params = [{ to: address, data: tx.to + tx.data.slice(2) }]
      return route.continue({ postData: call })
    })
    const page = await openTab('#/redeem')
    await click(page, 'Connect test wallet')
    await click(page, 'Switch wallet to Brindle')
    await send(page, '500', '') // "leave empty for yourself"
    await Promise.race([see(page, 'has arrived'), see(page, 'Enter a recipient that you control')])
    assert.equal(await spent(), 0, 'dollars were paid to an address with no key and no code')
    await page.reload()
    await click(page, 'Switch wallet to Brindle')
    await send(page, '500', address)
    await Promise.race([see(page, 'has arrived'), see(page, 'Enter a recipient that you control')])
    assert.equal(await spent(), 0, 'dollars were paid to the address that it typed, which has no key and no code')
    await send(page, '500', visitor)
    await see(page, '$500.00 has arrived')
  },
}).finally(() => browser.close())
