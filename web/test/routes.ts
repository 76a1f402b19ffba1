// A visitor's session on two routes with a filler, for which sdk_routes_test.go prepares a network.
import assert from 'node:assert/strict'
import type { Transfer } from '@trestle/sdk'
import type { Page } from 'playwright-core'
import { getAddress } from 'viem'
import { play } from '../../sdk/test/network.ts'
import { checkAccessible } from './accessible.ts'
import { browser, choose, click, connect, friend, openTab, see, send, sent, visitor } from './browser.ts'

const fact = (page: Page, label: string) => page.locator('dt', { hasText: new RegExp(`^${label}$`) }).locator('+ dd')

/** Opens a transfer's page, with some of what the API says of it replaced. */
async function showAs(page: Page, id: string, change: (transfer: Transfer) => Partial<Transfer>) {
  await page.route(`**/v1/transfers/${id}*`, async (route) => {
    const json = await (await route.fetch()).json()
    await route.fulfill({ json: { ...json, transfer: { ...json.transfer, ...change(json.transfer) } } })
  })
  await search(page, id)
}

async function search(page: Page, text: string) {
  await page.getByLabel('Find a transfer').fill(text)
  await page.keyboard.press('Enter')
}

await play({
  async 'fast and onward'() {
    const page = await openTab()
    await connect(page)
    await page.getByLabel('Amount').fill('100')
    await page.getByRole('checkbox', { name: /^Fast/ }).check()
    await choose(page, 'To', 'Cedar')
    await see(page, 'Recipient on Cedar')
    await see(page, '$99.95')
    await see(page, 'You have $')
    await click(page, 'Send $100.00') // The sponsor sends this one.
    await see(page, '$99.95 has arrived on Cedar. A filler paid it early, for a fee of $0.05.')
    await see(page, 'Filler repaid on Cedar')
    assert.equal(await fact(page, "Filler's fee").innerText(), '$0.05')
    assert.ok((await fact(page, 'To').textContent())?.includes(getAddress(visitor)))
    const [fastId, fastTx] = [await fact(page, 'ID').innerText(), page.url().slice(-66)]

    await page.getByRole('link', { name: 'Send', exact: true }).click()
    await page.getByRole('checkbox', { name: /^Fast/ }).check()
    await page.getByLabel('Send without gas').uncheck()
    await page.getByLabel('Amount').fill('40')
    await see(page, 'Fillers paid 1 of the last 1 like this.')
    await send(page, '40')
    await see(page, '$39.98 has arrived on Cedar.')

    await page.getByRole('link', { name: 'Send', exact: true }).click()
    await choose(page, 'From', 'Cedar')
    await see(page, 'Recipient on Ashgrove')
    await choose(page, 'To', 'Brindle')
    await see(page, 'Recipient on Brindle')
    await click(page, 'Switch wallet to Cedar')
    await see(page, 'It goes through Ashgrove')
    await send(page, '7', friend)
    await sent(page)
    const other = await openTab('#/transfers') // It is on the first route, and is led to the transfers' own.
    await search(other, fastId)
    await see(other, '$99.95 has arrived on Cedar.')
    await other.goto(other.url().replace(/\?.*/, `#/tx/${fastTx}`))
    await see(other, '$99.95 has arrived on Cedar.')
    await checkAccessible(other)
    await other.close()
    await see(page, '$7.00 has arrived on Brindle.')
    const steps = (await page.locator('.timeline strong').allInnerTexts()).slice(3, 6)
    assert.deepEqual(steps, ['Passed through on Ashgrove', 'Sent on to Brindle', 'Delivered on Brindle'])
    const onwardId = await fact(page, 'ID').innerText()

    await page.getByRole('link', { name: 'Transfers', exact: true }).click()
    await page.getByLabel('Status').selectOption('delivered')
    for (const name of ['$99.95 Delivered', '$7.00 Delivered']) await page.getByRole('link', { name }).waitFor()
    await checkAccessible(page)
    await page.getByRole('link', { name: 'Send', exact: true }).click()
    await checkAccessible(page)

    await showAs(page, fastId, (fast) => ({
      stage: 'refunded',
      skipped: 'refused',
      fill: fast.fill && { ...fast.fill, outcome: 'not_repaid' },
      refund: { ...fast, kind: 'refund', direction: 'payouts', stage: 'released', fill: undefined },
    }))
    await page.getByRole('heading', { name: '$100.00 Delivered and refunded' }).waitFor()
    await see(page, 'Cedar refused the filler')
    assert.equal(await page.getByText('could not be delivered').count(), 0)
    await showAs(page, onwardId, ({ onward }) => ({
      stage: 'refunded',
      onward: onward && { ...onward, returned: onward.forwarded, forwarded: undefined, deposit: undefined },
    }))
    await see(page, 'Returned as dollars on Ashgrove')
    assert.equal(await page.getByText('back with its sender on Cedar').count(), 0)
    await page.getByRole('link', { name: 'Send', exact: true }).click()
    await showAs(page, onwardId, ({ onward }) => ({
      stage: 'forwarding',
      reason: 'forward',
      final: false,
      onward: onward && { ...onward, obstacle: 'pause', forwarded: undefined, deposit: undefined },
    }))
    await page.getByRole('heading', { name: '$7.00 Paused' }).waitFor()
    await see(page, 'The route to Brindle is paused.')
    await page.unrouteAll({ behavior: 'ignoreErrors' })
  },
}).finally(() => browser.close())
