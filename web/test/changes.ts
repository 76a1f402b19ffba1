// Scenes of a bridge that winds down or moves, for which sdk_web_changes_test.go prepares a network.
import assert from 'node:assert/strict'
import { deployment, play, spending } from '../../sdk/test/network.ts'
import { checkAccessible } from './accessible.ts'
import { APP, browser, click, connect, friend, openTab, see, send, sent, visitor } from './browser.ts'

const { SUCCESSOR = '' } = process.env

await play({
  async 'share not fixed'() {
    const page = await openTab('#/redeem')
    await see(page, 'is not fixed yet, and may be less than one for one')
    await checkAccessible(page)
  },

  // Every claim is paid three quarters.
  async 'wind-down'() {
    const [page, spent] = [await openTab('#/status'), await spending(friend)]
    await see(page, 'Winding down. The backing covers 75% of every claim.')
    await page.locator('.books div', { hasText: 'Backing on Ashgrove$15,000.00' }).waitFor()
    await checkAccessible(page)

    await page.goto(`${APP}/#/send`)
    await connect(page)
    await page.getByRole('button', { name: 'Deposits are closed', disabled: true }).waitFor()
    await checkAccessible(page)

    // The form has a quote from before the loss was shared, and only the one that its button asks for is current.
    let isCurrent = false
    await page.route('**/v1/quote?*', async (route) => {
      if (isCurrent) return route.fallback()
      const json = await (await route.fetch()).json()
      await route.fulfill({ json: { ...json, ratio: undefined } })
    })
    await page.goto(`${APP}/#/redeem`)
    await click(page, 'Switch wallet to Brindle')
    await see(page, 'You have $')
    await page.getByLabel('Amount').fill('100.01')
    await page.getByLabel('Recipient').fill(friend)
    await page.locator('.leg.to', { hasText: '$100.01' }).waitFor()
    await page.evaluate(`Object.defineProperty(document, 'hidden', { value: true, configurable: true }) && 0`) // It stops polling.
    isCurrent = true
    await click(page, 'Redeem $100.01')
    await see(page, 'Nothing was sent, because it would pay only $75.0075')
    await page.evaluate('delete document.hidden')

    await see(page, 'the recipient gets $75.0075')
    await checkAccessible(page)
    await click(page, 'Redeem $100.01 for $75.0075')
    await see(page, "$75.0075, the wind-down's share of $100.01, has arrived")
    await checkAccessible(page)
    assert.equal((await spent()).toFixed(4), '-75.0075')
    await page.unrouteAll({ behavior: 'ignoreErrors' })
  },

  // The wallet shows only the source, and the form's own reference has been paid above without a question.
  async 'typed reference after a repair'() {
    const page = await openTab('#/redeem')
    await click(page, 'Connect')
    await click(page, 'Switch wallet to Brindle')
    await page.getByLabel('Reference').fill('an invoice of last year')
    await see(page, 'You have $')
    await page.getByLabel('Amount').fill('4')
    await click(page, 'Redeem $4.00 for $3.00')
    await see(page, 'may have arrived without using up its reference')
    await checkAccessible(page)
    await click(page, 'This is a new payment')
    await click(page, 'Redeem $4.00 for $3.00')
    await sent(page)
  },

  async 'move that is due'() {
    const page = await openTab()
    await page.getByRole('status').filter({ hasText: 'about to move on Ashgrove' }).getByText(SUCCESSOR).waitFor()
    await checkAccessible(page)
    await connect(page)
    await page.getByLabel('Reference').fill('across the move')
    await send(page, '6')
    await see(page, '$6.00 has arrived')
  },

  async 'move that has ended'() {
    const [page, spent] = [await openTab('#/status'), await spending(visitor)]
    await see(page, 'The bridge has moved to a new Vault')
    await page.locator('.facts div', { hasText: 'Vault in service' }).getByText(SUCCESSOR).waitFor()
    assert.equal(await page.getByText(/about to move|backing is less/).count(), 0)
    await checkAccessible(page)

    const order = { direction: 'deposits', to: friend, amount: '6', reference: 'across the move' }
    const kept = { id: 'kept', order, sender: visitor, bridge: deployment.ashgrove.bridge, startedAt: 1 }
    await page.evaluate(`localStorage.setItem('trestle.attempt.kept', '${JSON.stringify(kept)}')`)
    await page.goto(`${APP}/#/send/kept`)
    await connect(page)
    await send(page, '6')
    await see(page, 'had been paid already')
    await page.goto(`${APP}/#/send`)
    await send(page, '5')
    await see(page, '$5.00 has arrived')
    assert.equal(await spent(), 5)
  },
}).finally(() => browser.close())
