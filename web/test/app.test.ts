// One visitor's session in Chromium, against the network and the test wallet that browser_test.go starts.
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { after, test } from 'node:test'
import { chromium, type Route } from 'playwright-core'
import { type Address, createWalletClient, encodeFunctionData, erc20Abi, type Hex, http, parseAbi, publicActions } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { checkAccessible } from './accessible.ts'

const { NETWORK = '', APP = '', CHROMIUM, ADMIN_KEY } = process.env
const { ledgers, processes, wallets, admin, control_token } = JSON.parse(readFileSync(NETWORK, 'utf8'))
const [visitor, friend, unwelcome] = wallets.map(({ address }: { address: Address }) => address)
const find = (name: string) => processes.find((each: { name: string }) => each.name === name)

type Ledger = 'ashgrove' | 'brindle'
const account = privateKeyToAccount(ADMIN_KEY as Hex)
const node = (ledger: Ledger) =>
  createWalletClient({ account, transport: http(find(`${ledger}/validator-1`).rpc), pollingInterval: 200 }).extend(publicActions)
const tokensOf = (ledger: Ledger, owner: Address) =>
  node(ledger).readContract({ address: ledgers[ledger].token, abi: erc20Abi, functionName: 'balanceOf', args: [owner] })

const abi = parseAbi([
  'function pause()',
  'function resume(uint64, uint64)',
  'function history() view returns (bytes32)',
  'function run(bytes32, bytes32, uint256, (address target, bytes data)[])',
  'function setRefused(address, bool)',
  'function setConfirmations(uint32[3])',
  'function governance() view returns (address)',
  'function schedule(address, bytes)',
  'function cancelAll()',
])

/** Sends a call through the admin's executor to the Minter, or to another contract on Base. */
async function govern(data: Hex, target: Address = ledgers.brindle.bridge) {
  const executor = { address: admin.executors.brindle as Address, abi }
  const history = await node('brindle').readContract({ ...executor, functionName: 'history' })
  const args = [generatePrivateKey(), history, 2n ** 40n, [{ target, data }]] as const
  const hash = await node('brindle').writeContract({ ...executor, functionName: 'run', args, chain: null })
  assert.equal((await node('brindle').waitForTransactionReceipt({ hash })).status, 'success')
}

/** Replaces Ethereum's blocks from that of a transaction on, and drops the transaction for good. */
async function reorgAway(hash: Hex) {
  const control = async (path: string, body: unknown) => {
    const request = { method: 'POST', headers: { Authorization: `Bearer ${control_token}` }, body: JSON.stringify(body) }
    return (await fetch(find('ashgrove/validator-1').control + path, request)).json()
  }
  const { head } = await control('/halt', true)
  const { blockNumber } = await node('ashgrove').getTransactionReceipt({ hash })
  await control('/reorg', { depth: head.number - Number(blockNumber) + 1, drop_share: 1 })
  await control('/halt', false)
}

const browser = await chromium.launch({ executablePath: CHROMIUM })
after(() => browser.close())
const page = await browser.newPage({ reducedMotion: 'reduce' })
page.setDefaultTimeout(90_000)
const crashes: unknown[] = []
page.on('pageerror', (error) => crashes.push(error))

const see = (text: string | RegExp) => page.getByText(text).first().waitFor()
const seeHeading = (name: string | RegExp) => page.getByRole('heading', { name }).waitFor()
const seeStep = (state: string, title: string) => page.locator(`.timeline .${state}`, { hasText: title }).waitFor()
const click = (name: string) => page.getByRole('button', { name }).click()

async function fill(amount: string, to = '') {
  await page.getByLabel('Amount').fill(amount)
  await page.getByLabel('Recipient').fill(to)
}

async function tabTo(id: string) {
  while ((await page.evaluate(() => document.activeElement?.id)) !== id) await page.keyboard.press('Tab')
}

async function search(text: string) {
  await page.getByLabel('Find a transfer').fill(text)
  await page.keyboard.press('Enter')
}

/** Steps in when the wallet is next asked for something. */
async function intercept(method: string, act: (route: Route) => Promise<void>) {
  let isDue = true
  await page.route('**/test-wallet/*', (route) => {
    if (!isDue || route.request().postDataJSON().method !== method) return route.fallback()
    isDue = false
    return act(route)
  })
}

/** Holds a payment between its last check and its block, which is when only the bridge can deal with a change. */
const beforeSending = (change: () => Promise<void>) =>
  intercept('eth_sendTransaction', (route) => change().then(() => route.continue()))

async function audit() {
  assert.doesNotMatch(await page.locator('body').innerText(), /ashgrove|brindle/i) // The deployment names the chains.
  await checkAccessible(page)
}

/** Each scene needs the one before it, so after a failure it shows what was on the page and skips the rest. */
let hasFailed = false
function scene(name: string, play: () => Promise<void>) {
  test(name, async (t) => {
    if (hasFailed) return t.skip()
    await play().catch(async (error) => {
      hasFailed = true
      t.diagnostic(`${page.url()} says: ${await page.locator('body').innerText()} ${crashes}`)
      throw error
    })
  })
}

scene('without a wallet or any transfer, it says so', async () => {
  await page.goto(find('api-1').url)
  await see('This browser has no wallet')
  await see('Lock USDC on Ethereum, and as many tUSD arrive on Base.')
  await audit()
  await page.getByRole('link', { name: 'Transfers' }).click()
  await see('No transfers yet')
})

scene('it sends by keyboard alone', async () => {
  await page.goto(APP)
  await page.getByRole('button', { name: 'Connect test wallet' }).waitFor()
  await tabTo('amount')
  await page.keyboard.press('Enter')
  await see('You have $')
  await page.keyboard.type('1 5\n')
  await see('nothing between the thousands')
  await page.keyboard.press('ControlOrMeta+a')
  await page.keyboard.type('1200.5')
  await tabTo('reference')
  await page.keyboard.type('rent for May\n')

  await seeStep('now', 'Confirming on Ethereum')
})

scene('it tells of a reorg, sends again, and follows the transfer to its end', async () => {
  await reorgAway(page.url().slice(-66) as Hex)
  await seeHeading('Undone by a reorg')
  await audit()
  await page.getByRole('link', { name: 'Send it again' }).click()
  await click('Send $1,200.50')
  await seeHeading('$1,200.50 Delivered')
  await seeStep('done', 'Final')
  await audit()
  for (const host of ['one', 'two']) await page.locator(`a[href^="https://${host}.example/tx/0x"]`).waitFor()
  assert.equal(await tokensOf('brindle', visitor), 1_200_500_000n)
})

scene('it redeems, once the wallet has switched ledgers and its owner agrees', async () => {
  const before = await tokensOf('ashgrove', friend)
  await page.goto(`${APP}/#/redeem`)
  await click('Switch wallet to Base')
  await see('You have $1,200.50')
  await fill('20.25', friend)
  const error = { code: 4001, message: 'No' }
  await intercept('eth_sendTransaction', (route) => route.fulfill({ json: { error } }))
  await click('Redeem $20.25')
  await see('declined in the wallet')
  await audit()

  await click('Redeem $20.25')
  await seeHeading('$20.25 Delivered')
  await seeStep('done', 'Delivered on Ethereum')
  assert.equal(await tokensOf('ashgrove', friend), before + 20_250_000n)
})

scene('a payment whose reply is lost survives a reload, and is not paid twice', async () => {
  await page.goto(`${APP}/#/send`)
  await click('Switch wallet to Ethereum')
  await fill('7', friend)
  await intercept('eth_sendTransaction', (route) => route.fetch().then(() => route.abort()))
  await page.route('**/v1/transfers?sender=*', (route) => route.abort()) // so that the outcome stays unknown
  await click('Send $7.00')
  await see('The payment is not confirmed')
  await page.locator('.transfers', { hasText: '$7.00' }).waitFor()
  await page.reload()
  await see('may have gone through')
  await click('Send $7.00')
  await see('had been paid already')
  await page.unroute('**/v1/transfers?sender=*')
  await seeStep('done', 'Final')
  assert.equal(await tokensOf('brindle', friend), 7_000_000n)
})

scene('it shows a refund, and then warns of that recipient', async () => {
  const before = await tokensOf('ashgrove', visitor)
  await page.goto(`${APP}/#/send`)
  await fill('40', unwelcome)
  await beforeSending(() =>
    govern(encodeFunctionData({ abi, functionName: 'setRefused', args: [unwelcome, true] }), ledgers.brindle.custodian),
  )
  await click('Send $40.00')
  await seeHeading('$40.00 Refunded')
  await seeStep('turned', 'Base refused the recipient')
  await seeStep('done', 'Returned to the sender on Ethereum')
  await audit()
  assert.equal(await tokensOf('ashgrove', visitor), before)

  await page.goto(`${APP}/#/send`)
  await fill('40', unwelcome)
  await see('Base will not pay this address')
})

scene('it finds transfers by reference, address, ID and delivery, and says when there are none', async () => {
  await search('rent for May')
  await page.getByRole('link', { name: '$1,200.50 Replaced' }).waitFor()
  await page.getByRole('link', { name: '$1,200.50 Delivered' }).click()
  await seeHeading('$1,200.50 Delivered')
  await search(friend)
  await page.getByRole('link', { name: '$20.25' }).waitFor()
  assert.equal(await page.locator('.transfers tbody tr').count(), 2)
  await audit()
  await search('deposits/0/2')
  await seeHeading('$40.00 Refunded')
  const { transfer } = await (await fetch(`${find('api-1').url}/v1/transfers/payouts/0/1`)).json()
  await search(transfer.destination.hash)
  await seeHeading('$20.25 Delivered')
  await search('rent for June')
  await see('No transfers match')
  await search(`0x${'ab'.repeat(32)}`)
  await see('Not found so far')
})

scene('the status page plots the books, latency, caps and signers', async () => {
  await page.getByRole('link', { name: 'Status' }).click()
  await see('Degraded. There is no signer to spare: 3 signers are keeping up')
  await page.locator('.books div', { hasText: 'Supply on Base$1,187.25' }).waitFor()
  await page.getByRole('img', { name: 'Backing and supply' }).waitFor()
  await page.getByRole('img', { name: 'Seconds to deliver' }).waitFor()
  await see('$1,248 of $2B')
  assert.equal(await page.locator('.signers progress').count(), 6)
  await audit()
})

scene('the status page does not deny deliveries that the API could not time', async () => {
  const untimed = { deposits: [], payouts: [], unwatched: { deposits: [new Date().toISOString()], payouts: [] } }
  await page.route('**/v1/latency', async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), ...untimed } }),
  )
  await see('deliveries could not be timed')
  await page.unroute('**/v1/latency')
})

scene('the status page is green only if the API says ok, and a stall shows on every page', async () => {
  const report = (health: object) =>
    page.route('**/v1/status', async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), ...health } }))
  await report({ health: 'ok', reason: undefined })
  await see('Open and fully backed')
  await report({ health: 'stalled', reason: 'delivery', explanation: 'Nothing is relayed.', oldest_waiting_s: 75 })
  await see('Stalled. Nothing is relayed.')
  await see('The oldest final transfer has waited 75 s')
  await audit()
  await page.goto(`${APP}/#/send`)
  const banner = page.getByRole('alert').filter({ hasText: 'Transfers are stalled' })
  await banner.waitFor()
  await see(/^About \d/)
  await page.route('**/v1/quote?*', async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), health: 'stalled' } }),
  )
  await see('Cannot be foreseen')
  await page.unroute('**/v1/quote?*')
  await page.unroute('**/v1/status')
  await banner.waitFor({ state: 'detached' })
})

scene('a scheduled change is announced, and the status page spells it out', async () => {
  const governance = await node('brindle').readContract({ address: ledgers.brindle.bridge, abi, functionName: 'governance' })
  const change = encodeFunctionData({ abi, functionName: 'setConfirmations', args: [[4, 8, 16]] })
  await govern(encodeFunctionData({ abi, functionName: 'schedule', args: [ledgers.brindle.bridge, change] }), governance)
  await page.getByRole('link', { name: 'See what will change' }).click()
  await see('Change the confirmations on Base')
  await see('setConfirmations(newConfirmations=[4, 8, 16])')
  await audit()
  await govern(encodeFunctionData({ abi, functionName: 'cancelAll' }), governance)
  await see('No change is scheduled')
})

scene('a move that is due is announced, with the new contract', async () => {
  await page.route('**/v1/status', async (route) => {
    const status = await (await route.fetch()).json()
    await route.fulfill({ json: { ...status, brindle: { ...status.brindle, successor: friend } } })
  })
  await page.getByRole('status').filter({ hasText: 'This bridge is about to move on Base' }).getByText(friend).waitFor()
  await audit()
  await page.unroute('**/v1/status')
})

scene('a pause shows on every page and holds a transfer, until the admin resumes', async () => {
  await page.goto(`${APP}/#/send`)
  await fill('5')
  await beforeSending(() => govern(encodeFunctionData({ abi, functionName: 'pause' })))
  await click('Send $5.00')
  await seeHeading('$5.00 Paused')
  await seeStep('held', 'Delivery on Base')
  const transfer = page.url()

  const banner = page.getByRole('alert').filter({ hasText: 'The bridge is paused on Base' })
  for (const [path, text] of [
    ['send', /^The bridge is paused$/],
    ['status', 'Paused. Transfers wait'],
  ] as const) {
    await page.goto(`${APP}/#/${path}`)
    await see(text)
    await page.evaluate(() => scrollTo(0, document.body.scrollHeight))
    assert.equal((await banner.boundingBox())?.y, 0)
  }
  await page.evaluate(() => scrollTo(0, 0))
  await audit()

  await page.goto(transfer)
  await govern(encodeFunctionData({ abi, functionName: 'resume', args: [1n, 0n] }))
  await seeHeading('$5.00 Delivered')
  await banner.waitFor({ state: 'detached' })
})

scene('without its server it says so, and never "not found"', async () => {
  await page.route('**/v1/**', (route) => route.abort())
  await see('This site cannot reach its server')
  await see('This may be out of date')
  await search('deposits/1/1')
  await see('This cannot be shown right now')
  await audit()
  await page.unroute('**/v1/**')
  await seeHeading('$1,200.50 Delivered')
  assert.deepEqual(crashes, [])
})
