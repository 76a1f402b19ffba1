// What the browser's scenes share.

import { toUnits } from '@trestle/sdk'
import { chromium, type Page } from 'playwright-core'
import { erc20Abi, type PrivateKeyAccount } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { deployment, find, node, passBlocks, wallet } from '../../sdk/test/network.ts'

export const { APP = '', OTHER_ACCOUNT, CHROMIUM, CONTRACT_WALLET } = process.env
export const [visitor, friend, third] = [wallet(1).address, wallet(2).address, wallet(3).address]
export const api: string = find('api-1').url

export const browser = await chromium.launch({ executablePath: CHROMIUM })
export const context = await browser.newContext()
context.setDefaultTimeout(60_000)

export const see = (page: Page, text: string | RegExp) => page.getByText(text).first().waitFor()
export const click = (page: Page, name: string) => page.getByRole('button', { name }).click()
export const choose = (page: Page, label: string, name: string) =>
  page.getByLabel(label, { exact: true }).selectOption({ label: name })

export const openPayments = (page: Page) => page.getByRole('region', { name: 'Open payments' })

/** Returns a new account that has some dollars, and no coin for gas. */
export async function newCustomer(dollars: string): Promise<PrivateKeyAccount> {
  const [customer, token] = [
    privateKeyToAccount(generatePrivateKey()),
    { address: deployment.ashgrove.token, abi: erc20Abi, chain: null },
  ]
  const hash = await node('ashgrove').writeContract({
    ...token,
    functionName: 'transfer',
    args: [customer.address, toUnits(dollars)],
  })
  await node('ashgrove').waitForTransactionReceipt({ hash })
  return customer
}

export async function openTab(path = '#/send', site = APP) {
  const page = await context.newPage()
  await page.goto(`${site}/${path}`)
  return page
}

export async function connect(page: Page) {
  await page.getByRole('button', { name: /^Connect / }).click()
  await see(page, 'You have $')
}

/** Fills in the form and sends it, as a visitor would who leaves the reference as it is. */
export async function send(page: Page, amount: string, to: string = friend) {
  await see(page, 'You have $')
  await page.getByLabel('Amount').fill(amount)
  await page.getByLabel('Recipient').fill(to)
  await page.locator('button.primary').click()
}

export const sent = (page: Page) => page.waitForURL(/#\/(tx|paid)\//)

/** Waits until the form has either gone through, or shown a notice. */
export const sentOr = (page: Page, notice: string) => Promise.race([sent(page), see(page, notice)])

/** The wallet sends the transaction, and the page never hears that it did. */
export async function sendAndLoseTheReply(page: Page) {
  await page.route('**/test-wallet/*', (route) =>
    route.request().postDataJSON().method === 'eth_sendTransaction' ? route.fetch().then(() => route.abort()) : route.fallback(),
  )
  await send(page, '7')
  await see(page, 'The payment is not confirmed')
  await page.unroute('**/test-wallet/*')
  await passBlocks(2n)
}
