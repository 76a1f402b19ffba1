// Scenes of the explorer and of a batch, for which web_test.go prepares a network.
import assert from 'node:assert/strict'
import { readFile } from 'node:fs/promises'
import { burn, deposit, pay, sendBatch, wait } from '@trestle/sdk'
import type { Page } from 'playwright-core'
import { trestle } from '../../sdk/test/client.ts'
import { play, until, wallet } from '../../sdk/test/network.ts'
import { checkAccessible } from './accessible.ts'
import { browser, context, openTab, see } from './browser.ts'

/** No other scene uses this account. */
const account = wallet(4)

const rowsOf = (page: Page) => page.locator('.transfers tbody tr')
const seeRows = (page: Page, count: number): Promise<boolean> => until(async () => (await rowsOf(page).count()) === count)
const follow = (page: Page, name: string): Promise<void> => page.getByRole('link', { name }).first().click()

/** Returns the lines of the exported file, without its header. */
async function exported(page: Page): Promise<string[]> {
  const [download] = await Promise.all([page.waitForEvent('download'), page.getByText('Export CSV').click()])
  return (await readFile(await download.path(), 'utf8')).trim().split('\n').slice(1)
}

await play({
  // The account deposits 1 to 30 dollars in one batch, and redeems 99.
  async 'batch and filters'() {
    const orders = Array.from({ length: 30 }, (_, i) =>
      deposit({ to: account.address, amount: `${i + 1}`, reference: `row ${i}` }),
    )
    const { tx } = await sendBatch(trestle, { account, orders })
    await wait(trestle, { tx })
    await pay(trestle, { account, order: burn({ to: account.address, amount: '99', reference: 'back' }) })

    const page = await openTab('#/transfers/row%203')
    await seeRows(page, 1)
    const short = `${account.address.slice(0, 6)}…${account.address.slice(-4)}`
    assert.match(
      await rowsOf(page).innerText(),
      RegExp(`Ashgrove\\s+to\\s+Brindle\\s+${short}\\s+${short}\\s+.* ago\\s+\\d+ s\\s+Delivered`),
    )
    await follow(page, '$4.00 Delivered')
    await page.locator(`a[href="#/batch/${tx}"]`).click()
    await page.locator('.totals', { hasText: /Total\$465\.00Transfers30.*Delivered: 30 \$465\.00/ }).waitFor()
    await checkAccessible(page)
    assert.equal((await exported(page)).filter((line) => line.includes(tx)).length, 30)
    await follow(page, 'Next')
    await seeRows(page, 5)

    await follow(page, account.address)
    await seeRows(page, 20)
    await page.getByLabel('Route').selectOption('Ashgrove to Brindle')
    await page.getByLabel('Status').selectOption('Delivered')
    await page.waitForURL(/route=deposits&status=delivered$/)
    await page.locator('[rel=next][href*=delivered]').click()
    await seeRows(page, 10)
    await checkAccessible(page)
    assert.equal((await exported(page)).length, 30)
    await follow(page, '$1.00 Delivered')
    await see(page, '$1.00 has arrived')
    await page.goBack()
    await page.reload()
    await see(page, 'Page 2')
    await seeRows(page, 10)

    await page.getByLabel('Route').selectOption('Brindle to Ashgrove')
    await seeRows(page, 1)
    await page.getByLabel('Status').selectOption('Refunded')
    await see(page, 'No transfers match')
    await page.goBack()
    await see(page, '$99.00')
    assert.equal(await page.getByLabel('Status').inputValue(), 'delivered')
  },

  async 'batch in a wind-down'() {
    const { source } = await pay(trestle, { account, order: burn({ to: account.address, amount: '10', reference: 'shared' }) })
    await context.route(`**/v1/transactions/${source.hash}*`, async (route) => {
      const json = await (await route.fetch()).json()
      const transfers = [1, 2].map((i) => ({ ...json.transfers[0], id: `payouts/0/${i}`, stage: 'released', paid_out: '8' }))
      await route.fulfill({ json: { ...json, transfers } })
    })
    const page = await openTab(`#/batch/${source.hash}`)
    await see(page, "Delivered: 2 $16.00, the wind-down's share of $20.00")
    assert.match(await rowsOf(page).first().innerText(), /^\$8\.00\s+Delivered\s+of \$10\.00/)
    await checkAccessible(page)
    await context.unrouteAll({ behavior: 'ignoreErrors' })
  },

  // At any hour, the date in one of these zones differs from that in UTC.
  async 'local days'() {
    const { source } = await pay(trestle, { account, order: deposit({ to: account.address, amount: '77', reference: 'dated' }) })
    for (const timeZone of ['Pacific/Kiritimati', 'Pacific/Pago_Pago']) {
      const page = await browser.newPage({ timezoneId: timeZone, locale: 'en-US' })
      const day = (later: number): string =>
        new Date(Date.parse(source.time ?? '') + later * 86_400_000).toLocaleDateString('sv', { timeZone })
      await page.goto(`${process.env.APP}/#/transfers/dated?to=${day(-1)}&status=nonsense`)
      await see(page, 'No transfers match')
      const [year, month, date] = day(0).split('-')
      await page.getByLabel('First day').pressSequentially(`${month}${date}${year}`, { delay: 30 })
      await see(page, 'The first day is after the last.')
      await page.getByLabel('Last day').fill(day(0))
      await see(page, '$77.00')
      await page.goto(`${process.env.APP}/#/transfers/dated?from=${day(1)}`)
      await see(page, 'No transfers match')
    }
  },

  async 'mistyped address'() {
    for (const [text, hint] of [
      [account.address.slice(0, -1), 'has 39 characters after 0x'],
      [`${account.address.slice(0, -1)}O`, 'has “O” in it'],
      ['0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAee', 'do not match its checksum'],
    ] as const) {
      await see(await openTab(`#/transfers/${text}`), hint)
    }
  },

  async 'mistyped hash'() {
    const { source } = await pay(trestle, { account, order: deposit({ to: account.address, amount: '14', reference: 'hashed' }) })
    await see(await openTab(`#/transfers/${source.hash.slice(0, -1)}`), 'and that has 63')
    const page = await openTab(`#/transfers/${source.hash.slice(2)}`)
    await see(page, 'No match as a reference')
    await follow(page, 'Search again with 0x')
    await see(page, '$14.00 has arrived')
  },

  // The payment is beyond its batch's first page, and the search shows it while it confirms.
  async 'one of a batch'() {
    const orders = Array.from({ length: 40 }, (_, i) =>
      deposit({ to: account.address, amount: `${i + 1}`, reference: `wage ${i + 1}` }),
    )
    await wait(trestle, await sendBatch(trestle, { account, orders }))
    await context.route('**/v1/transfers?ref=*', async (route) => {
      const json = await (await route.fetch()).json()
      await route.fulfill({ json: { ...json, transfers: [{ ...json.transfers[0], stage: 'confirming' }] } })
    })
    const page = await openTab('#/transfers/wage%2038')
    await follow(page, '$38.00')
    await page.getByRole('heading', { name: '$38.00 Delivered' }).waitFor()
    await context.unrouteAll({ behavior: 'ignoreErrors' })
  },

  // A wind-down has turned the deposit back before its deadline, and the dollar's issuer has blocked its sender.
  async 'refund that is owed'() {
    const { id } = await pay(trestle, { account, order: deposit({ to: account.address, amount: '15', reference: 'turned' }) })
    await context.route(`**/v1/transfers/${id}`, async (route) => {
      const json = await (await route.fetch()).json()
      const refund = { ...json.transfer, kind: 'refund', direction: 'payouts', stage: 'owed' }
      await route.fulfill({ json: { ...json, transfer: { ...json.transfer, stage: 'owed', skipped: 'expired', refund } } })
    })
    const page = await openTab(`#/transfer/${id}`)
    await see(page, 'Turned back for a refund')
    const text = await page.locator('main').innerText()
    assert.doesNotMatch(text, /for the payee|deadline had passed/)
    assert.match(text, /Refund held for the sender.*had begun to wind down.*Refund held for the sender/s)
    await context.unrouteAll({ behavior: 'ignoreErrors' })
  },

  async 'long sums'() {
    const sum = '1221200000.793456'
    await context.route('**/v1/reserves', async (route) => {
      const json = await (await route.fetch()).json()
      await route.fulfill({ json: { ...json, now: { ...json.now, backing: sum, supply: sum, in_flight: sum } } })
    })
    const page = await openTab('#/status')
    await see(page, '$1,221,200,000.793456')
    for (const width of [1280, 920, 430, 320]) {
      await page.setViewportSize({ width, height: 800 })
      const areWhole = await page.locator('.books dd').evaluateAll((cells) =>
        cells.map((cell) => {
          const text = document.createRange()
          text.selectNode(cell.firstChild ?? cell)
          return (
            text.getClientRects().length === 1 &&
            text.getBoundingClientRect().right < (cell.closest('dl')?.getBoundingClientRect().right ?? 0)
          )
        }),
      )
      assert.deepEqual(areWhole, [true, true, true, true], `at ${width} px`)
    }
    await context.unrouteAll({ behavior: 'ignoreErrors' })
  },

  // Once deliveries are late, the API no longer says when to expect one.
  async 'late transfer'() {
    const { id } = await pay(trestle, { account, order: deposit({ to: account.address, amount: '6', reference: 'late' }) })
    await context.route(`**/v1/transfers/${id}`, async (route) => {
      const json = await (await route.fetch()).json()
      Object.assign(json.transfer, { stage: 'ready', reason: 'delivery', late: true, final: false, destination: undefined })
      await route.fulfill({ json })
    })
    const page = await openTab(`#/transfer/${id}`)
    await page.getByRole('heading', { name: '$6.00 Late' }).waitFor()
    await see(page, 'Taking longer than expected')
    await context.unrouteAll({ behavior: 'ignoreErrors' })
  },

  async 'backing and debts'() {
    await context.route('**/v1/reserves', async (route) => {
      const json = await (await route.fetch()).json()
      await route.fulfill({ json: { ...json, now: { ...json.now, held: '1000', owed: '40', backing: '960' } } })
    })
    await see(await openTab('#/status'), '$960.00$1,000.00 held, less what is owed to payees')
    await context.unrouteAll({ behavior: 'ignoreErrors' })
  },
}).finally(() => browser.close())
