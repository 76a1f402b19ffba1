// Scenes of the pages that show transfers, for which sdk_faults_test.go prepares a network.
import assert from 'node:assert/strict'
import { deposit, pay, wait } from '@trestle/sdk'
import type { Page } from 'playwright-core'
import { account, payUnchecked, trestle } from '../../sdk/test/client.ts'
import { node, play, until } from '../../sdk/test/network.ts'
import { browser, connect, friend, openTab, see, send, sent } from './browser.ts'

async function search(page: Page, text: string) {
  await page.getByLabel('Find a transfer').fill(text)
  await page.keyboard.press('Enter')
}

await play({
  // An earlier release paid the first reference with its trailing space.
  async 'exact reference'() {
    const orders = [
      deposit({ to: friend, amount: '3', reference: 'Rent March ' }),
      deposit({ to: friend, amount: '4', reference: 'Rent May' }),
    ]
    await wait(trestle, { tx: await payUnchecked(orders) })
    const page = await openTab()
    for (const [text, found] of [
      ['Rent March ', '$3.00 Delivered'],
      [' Rent May ', '$4.00 Delivered'],
      [` ${friend} `, '$3.00 Delivered'],
    ] as const) {
      await search(page, text)
      await page.getByRole('link', { name: found }).waitFor()
    }
  },

  async 'none so far'() {
    const upTo = /up to Ashgrove block \d+ and Brindle block \d+/
    const pages = [
      await openTab('#/transfers/not%20yet'),
      await openTab('#/transfer/deposits/1/1'),
      await openTab(`#/tx/0x${'ab'.repeat(32)}`),
    ]
    for (const page of pages) {
      await see(page, upTo)
      const first = await page.getByText(upTo).innerText()
      await until(async () => (await page.getByText(upTo).innerText()) !== first)
    }
    await pay(trestle, { account, order: deposit({ to: friend, amount: '2000', reference: 'not yet' }) })
    for (const page of pages.slice(0, 2)) await see(page, '$2,000.00')
  },

  async 'own payment'() {
    const page = await openTab()
    await connect(page)
    const lookup = page.waitForRequest('**/v1/transactions/*')
    await send(page, '5')
    await sent(page)
    const { blockNumber } = await node('ashgrove').getTransactionReceipt({ hash: `0x${page.url().slice(-64)}` })
    assert.equal(new URL((await lookup).url()).searchParams.get('min_block'), `ashgrove:${blockNumber}`)
  },

  async held() {
    const { id } = await pay(trestle, { account, order: deposit({ to: friend, amount: '6', reference: 'held' }) })
    const page = await openTab()
    await page.route(`**/v1/transfers/${id}`, async (route) => {
      const json = await (await route.fetch()).json()
      Object.assign(json.transfer, {
        stage: 'held',
        reason: 'repair',
        final: false,
        destination: undefined,
        signatures: undefined,
      })
      await route.fulfill({ json })
    })
    await search(page, id ?? '')
    await page.getByRole('heading', { name: '$6.00 On hold' }).waitFor()
    await see(page, 'Ashgrove and Brindle disagree')
    assert.deepEqual(await page.locator('.timeline strong').allInnerTexts(), ['Sent on Ashgrove', 'On hold', 'Becoming final'])
    await page.unrouteAll({ behavior: 'ignoreErrors' })
  },
}).finally(() => browser.close())
