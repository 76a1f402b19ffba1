// Scenes of the form that sends, for which sdk_faults_test.go prepares a network.
import assert from 'node:assert/strict'
import { deposit, getTransfers, send as sendOrder } from '@trestle/sdk'
import type { Page, Route } from 'playwright-core'
import { account, trestle } from '../../sdk/test/client.ts'
import { deployment, play, spending, until } from '../../sdk/test/network.ts'
import {
  APP,
  api,
  browser,
  click,
  connect,
  friend,
  openPayments,
  openTab,
  see,
  send,
  sendAndLoseTheReply,
  sent,
  sentOr,
  visitor,
} from './browser.ts'

/** Opens the form, and returns it with the list of all that the wallet is asked to sign or send. */
async function openForm() {
  const [page, prompts] = [await openTab(), [] as string[]]
  page.on('request', (request) => prompts.push(...(request.postData()?.match(/eth_signTypedData|eth_sendTransaction/) ?? [])))
  await connect(page)
  return { page, prompts }
}

const onSending = (page: Page, act: (route: Route) => Promise<void>) =>
  page.route('**/test-wallet/*', (route) =>
    route.request().postDataJSON().method === 'eth_sendTransaction' ? act(route) : route.fallback(),
  )

/** The requests by which the app learns that a payment is final. */
const lookUps = /\/v1\/(transactions\/|transfers\?sender=)/

await play({
  // The quote for the form is slow, and then is not to be had. An earlier one, without the recipient, was favourable.
  async 'no quote'() {
    const { page, prompts } = await openForm()
    await page.getByLabel('Amount').fill('5')
    await see(page, /^About \d/)
    const late: Route[] = []
    await page.route('**/v1/quote?*', (route) => void late.push(route))
    await page.getByLabel('Recipient').fill(process.env.REFUSED ?? '')
    await page.keyboard.press('Enter')
    await until(() => late.length === 2 || prompts.length > 0) // One is for the screen, and one for the payment.
    assert.deepEqual(prompts, [])
    for (const route of late) await route.continue()
    await see(page, 'Nothing was sent. Brindle will not pay this address.')

    await page.route('**/v1/quote?*', (route) => route.fulfill({ status: 503, json: { detail: 'This replica is behind.' } }))
    await send(page, '6')
    await sentOr(page, 'there is no quote for this payment. This replica is behind.')

    // The queue grows after the screen's quote.
    await page.unroute('**/v1/quote?*')
    await page.getByLabel('Amount').fill('7')
    await see(page, /^About \d/)
    await page.route('**/v1/quote?*', async (route) =>
      route.fulfill({ json: { ...(await (await route.fetch()).json()), would_expire: true } }),
    )
    await page.keyboard.press('Enter')
    await sentOr(page, 'this deposit would be refunded')

    // An issuer's token has no room.
    await page.route('**/v1/quote?*', async (route) =>
      route.fulfill({ json: { ...(await (await route.fetch()).json()), fits: false } }),
    )
    await send(page, '8')
    await sentOr(page, 'does not let the bridge carry this amount')
    assert.deepEqual(prompts, [])
    await page.unrouteAll({ behavior: 'ignoreErrors' })
  },

  async 'ambiguous amount'() {
    const [{ page, prompts }, spent] = [await openForm(), await spending(visitor)]
    const type = async (text: string) => {
      await page.getByLabel('Amount').clear()
      await page.getByLabel('Amount').pressSequentially(`${text}\n`)
    }
    for (const [text, problem] of [
      ['1.000', 'Enter 1000 if the point marks thousands, or else 1.00.'],
      ['12 50', 'nothing between the thousands'],
      ['12.345', 'Enter 12345 if the point marks thousands, or else 12.3450.'],
      ['1,000', 'Enter 1000 if the comma marks thousands, or else 1,00.'],
      ['1.000,50', 'nothing between the thousands'],
    ] as const) {
      await type(text)
      await sentOr(page, problem)
      assert.deepEqual(prompts, [], text)
      assert.equal(await page.getByLabel('Amount').inputValue(), text)
    }
    await type(' 1.2500 ')
    await sent(page)
    assert.equal(await spent(), 1.25)
  },

  // The earlier payment becomes final while the form asks about it.
  async 'unanswered question'() {
    const [{ page, prompts }, spent] = [await openForm(), await spending(visitor)]
    await page.route(lookUps, (route) => route.abort())
    await send(page, '11')
    await sent(page)
    await page.goBack()
    await send(page, '11')
    await see(page, 'An equal payment')
    await page.unroute(lookUps)
    await openPayments(page).waitFor({ state: 'detached' })

    const asked = prompts.length
    await send(page, '11')
    await page.locator('button.working').waitFor({ state: 'detached' })
    assert.deepEqual([prompts.length, await spent()], [asked, 11])
    await click(page, 'This is a separate payment')
    await send(page, '11')
    await sent(page)
    assert.equal(await spent(), 22)
  },

  async 'second link'() {
    const { page } = await openForm()
    const open = async (amount: string): Promise<void> => {
      await page.goto(`${APP}/#/send?amount=${amount}`)
      await page.getByRole('button', { name: `Send $${amount}.00` }).waitFor()
    }
    await open('25')
    await open('40')
    await page.getByLabel('Amount').fill('41')
    await open('40')

    // An attempt whose outcome is not known fills in the form after a reload, and not in place of a link's amount.
    await onSending(page, (route) => route.abort())
    await send(page, '8')
    await see(page, 'The payment is not confirmed')
    await page.reload()
    await see(page, 'may have gone through')
    await open('25')
  },

  // The wallet still holds the first link's payment when the second link is opened.
  async 'equal link in another tab'() {
    const [first, spent] = [await openTab('#/send?amount=13'), await spending(visitor)]
    await connect(first)
    const held = new Promise<Route>((resolve) => onSending(first, async (route) => resolve(route)))
    await send(first, '13')
    const prompt = await held
    const second = await openTab('#/send?amount=13')
    assert.notEqual(await second.getByLabel('Reference').inputValue(), await first.getByLabel('Reference').inputValue())
    await send(second, '13')
    await see(second, 'An equal payment')
    await prompt.fallback()
    await sent(first)
    await click(second, 'This is a separate payment')
    await send(second, '13')
    await sent(second)
    assert.equal(await spent(), 26)
  },

  async 'contract of the bridge'() {
    const { page, prompts } = await openForm()
    const { ashgrove, brindle } = await (await fetch(`${api}/v1/deployment`)).json()
    for (const to of [brindle.governance, brindle.references, brindle.slot, ashgrove.governance, ashgrove.references]) {
      await send(page, '5', to)
      await sentOr(page, `${to} is the zero address or a contract of the bridge`)
      await page.locator('button.working').waitFor({ state: 'detached' })
      assert.deepEqual(prompts, [])
    }
    for (const to of process.env.OTHER_DEAD_ENDS?.split(',') ?? assert.fail()) {
      await send(page, '5', to)
      await sentOr(page, `${to} is a burn address or a contract of a Trestle bridge`)
      await page.locator('button.working').waitFor({ state: 'detached' })
      assert.deepEqual(prompts, [])
    }
  },

  async 'true causes'() {
    const { page } = await openForm()
    await onSending(page, (route) => route.fulfill({ json: { error: { code: 4001, message: 'No' } } }))
    await send(page, '12')
    await see(page, 'declined in the wallet')
    await page.unroute('**/test-wallet/*')
    for (const [text, problem] of [
      ['1.1234567', 'at most six decimals'],
      ['$250', 'without “$”'],
      ['-5', 'cannot be negative'],
    ] as const) {
      await send(page, text)
      assert.equal(await page.getByText('declined in the wallet').count(), 0)
      await see(page, problem)
    }

    const reference = await page.getByLabel('Reference').inputValue()
    const order = deposit({ to: friend, amount: '1300', reference }) // Its lane waits 20 blocks.
    await getTransfers(trestle, await sendOrder(trestle, { account, order }))
    await send(page, '13')
    await see(page, 'has been used for a different payment, of $1,300.00')
  },

  async 'amount out of range'() {
    const { page } = await openForm()
    await page.getByLabel('Amount').fill('0.50')
    await page.locator('#amount-problem', { hasText: 'A transfer is from 1 to 250000 dollars.' }).waitFor()
    assert.equal(await page.getByLabel('Amount').getAttribute('aria-invalid'), 'true')
  },

  // The wallet sends the transaction, and the page is reloaded before it hears of that.
  async 'reload after sending'() {
    const [{ page }, spent] = [await openForm(), await spending(visitor)]
    let isSent = false
    await onSending(page, (route) =>
      route.fetch().then(() => {
        isSent = true
      }),
    )
    await send(page, '7')
    await until(() => isSent)
    await page.reload()
    await see(page, 'Your payment of $7.00')
    await openPayments(page).waitFor({ state: 'detached' })
    assert.equal(await page.getByText('may have gone through').count(), 0)

    // The visitor may still think that it failed.
    const again = await openTab()
    assert.equal(await again.getByLabel('Amount').inputValue(), '')
    await send(again, '7')
    await sentOr(again, 'An equal payment')
    await again.getByRole('link', { name: 'See how it went' }).click()
    await see(again, '$7.00 has arrived')
    await again.getByRole('link', { name: 'Send', exact: true }).click()
    await see(again, 'You have $')
    assert.deepEqual([await again.getByText('Your payment of').count(), await spent()], [0, 7])
  },

  // As above, but a reorg takes the payment out for a while before the visitor has looked at it.
  async 'unseen through a reorg'() {
    const { page } = await openForm()
    let state: 'unconfirmed' | 'out' | 'back' = 'unconfirmed'
    await page.route('**/v1/transfers?sender=*', async (route) => {
      const json = await (await route.fetch()).json()
      if (state === 'out') json.transfers = []
      if (state === 'unconfirmed') for (const transfer of json.transfers) transfer.final = false
      await route.fulfill({ json })
    })
    await sendAndLoseTheReply(page)
    await page.reload()
    await see(page, 'Your payment of $7.00')
    state = 'out'
    await see(page, 'Not paid up to')
    assert.equal(await page.getByText('Your payment of').count(), 0)
    state = 'back'
    await openPayments(page).waitFor({ state: 'detached' })
    assert.equal(await page.getByText('Your payment of $7.00').count(), 1, 'the visitor last saw "Not paid"')
    await page.unrouteAll({ behavior: 'ignoreErrors' })
  },

  async 'wallet that fails'() {
    const [{ page }, spent] = [await openForm(), await spending(visitor)]
    const error = { code: -32603, message: 'Ledger device is locked' }
    const isSignature = (route: Route) => route.request().postDataJSON().method === 'eth_signTypedData_v4'
    await page.route('**/test-wallet/*', (route) => (isSignature(route) ? route.fulfill({ json: { error } }) : route.fallback()))
    await send(page, '8')
    await see(page, error.message)
    assert.equal(await openPayments(page).count(), 0, 'the wallet was given no transaction')

    await page.unroute('**/test-wallet/*')
    await onSending(page, (route) => route.fulfill({ json: { error: { ...error, message: 'Blind signing is off' } } }))
    await send(page, '8')
    await see(page, 'Blind signing is off')
    await see(page, /Not paid up to Ashgrove block \d+ and Brindle block \d+$/)

    await page.unroute('**/test-wallet/*')
    await send(page, '9')
    await sent(page)
    const later = await openTab()
    assert.equal(await later.getByLabel('Amount').inputValue(), '')
    await openPayments(later).waitFor({ state: 'detached' })
    assert.deepEqual([await later.getByText('may have gone through').count(), await spent()], [0, 9])
  },

  // Eight payments were never made. The time of seven ran out long ago, and an earlier release stored the other without its time.
  async 'lost payments'() {
    const page = await openTab()
    for (let i = 0; i < 8; i++) {
      const order = deposit({ to: friend, amount: `${i + 1}`, reference: `lost ${i}` })
      const attempt = {
        id: `${i}`,
        order,
        sender: visitor,
        bridge: deployment.ashgrove.bridge,
        startedAt: i,
        validBefore: i || undefined,
      }
      await page.evaluate(`localStorage.setItem('trestle.attempt.${i}', '${JSON.stringify(attempt)}')`)
    }
    await page.reload()
    await until(async () => (await page.getByText('Not paid up to').count()) === 8)
    assert.equal(await page.getByText('its time has run out').count(), 7)
    await page.reload()
    assert.equal(await page.getByLabel('Reference').inputValue(), 'lost 0')
  },
}).finally(() => browser.close())
