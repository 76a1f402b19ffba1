// Scenes of what real wallets and phones do, for which web_test.go prepares a network.
import assert from 'node:assert/strict'
import { deposit, pay } from '@trestle/sdk'
import { type Address, erc20Abi } from 'viem'
import { trestle } from '../../sdk/test/client.ts'
import { deployment, wallet as keyOf, node, play, spending } from '../../sdk/test/network.ts'
import { checkAccessible } from './accessible.ts'
import {
  browser,
  CONTRACT_WALLET,
  click,
  connect,
  friend,
  newCustomer,
  openPayments,
  see,
  send,
  sent,
  third,
  visitor,
} from './browser.ts'
import { declined, Wallet } from './scripted-wallet.ts'

const refuse = (): Promise<never> => Promise.reject(declined)

await play({
  async 'refused prompts'() {
    const [wallet, spent] = [await Wallet.open(keyOf(1)), await spending(visitor)]
    const { page } = wallet
    wallet.atPrompt(() => Promise.reject({ code: -32002, message: 'Already processing eth_requestAccounts.' }))
    await click(page, 'Connect')
    await see(page, 'still waiting for an answer to an earlier request')
    wallet.atPrompt(refuse)
    await click(page, 'Connect')
    await see(page, 'declined in the wallet')
    await connect(page)

    // Each route has two prompts, and a refusal of either leaves nothing open.
    for (const isSponsored of [true, false]) {
      await page.getByLabel('Send without gas').setChecked(isSponsored)
      for (const after of [0, 1]) {
        const refused = new Promise((resolve) => wallet.atPrompt(() => refuse().finally(() => resolve(true)), after))
        await send(page, '3')
        await refused
        await see(page, 'declined in the wallet')
        assert.equal(await openPayments(page).count(), 0)
      }
    }
    await send(page, '3')
    await sent(page)
    assert.equal(await spent(), 3)
  },

  async 'prompts that are never answered'() {
    const [wallet, spent] = [await Wallet.open(keyOf(1), '#/redeem'), await spending(visitor)]
    const { page } = wallet
    const never = (): Promise<never> => new Promise(() => {})
    async function giveUpOn(press: () => Promise<void>, outcome: string, after = 0): Promise<void> {
      const asked = new Promise((resolve) => wallet.atPrompt(() => Promise.resolve(resolve(true)).then(never), after))
      await press()
      await asked
      await click(page, 'Stop waiting')
      await see(page, outcome)
    }
    await giveUpOn(() => click(page, 'Connect'), 'Stopped waiting')
    await click(page, 'Connect')
    await giveUpOn(() => click(page, 'Switch wallet to Brindle'), 'Stopped waiting')

    await page.getByRole('link', { name: 'Swap' }).click()
    await giveUpOn(() => click(page, 'to wallet'), 'Stopped waiting')
    await giveUpOn(() => send(page, '3'), 'which stops no transfer')
    assert.equal(await openPayments(page).count(), 0)

    // The wallet may yet send a transaction that it was asked for, so that payment stays open, and keeps its reference.
    await page.getByLabel('Send without gas').uncheck()
    await giveUpOn(() => send(page, '3'), 'The payment is not confirmed', 1)
    await openPayments(page).waitFor()
    await send(page, '3')
    await sent(page)
    assert.equal(await spent(), 3)
  },

  async 'change of account'() {
    const [customer, spent] = [await newCustomer('12.5'), await spending(visitor)]
    const wallet = await Wallet.open(keyOf(1))
    const { page } = wallet
    await connect(page)
    wallet.atPrompt(() => wallet.select(customer), 1)
    await send(page, '20', '')
    await see(page, 'declined in the wallet')
    await see(page, 'more than your balance of $12.50')

    await wallet.select(undefined)
    await page.getByRole('button', { name: 'Connect browser wallet' }).waitFor()
    assert.equal(await page.getByText('You have $').count(), 0)

    // An empty recipient now means the new account.
    await wallet.select(customer)
    await see(page, 'You have $12.50')
    await send(page, '2', '')
    await page.locator('.facts div', { hasText: `To${customer.address}` }).waitFor()
    assert.equal(await spent(), 0)

    await click(page, 'Disconnect')
    await page.getByRole('link', { name: 'Send', exact: true }).click()
    await page.reload()
    await page.getByRole('button', { name: 'Connect browser wallet' }).waitFor()
  },

  async 'change of chain'() {
    const [wallet, spent] = [await Wallet.open(keyOf(1)), await spending(visitor)]
    const { page } = wallet
    await connect(page)
    await page.getByLabel('Send without gas').uncheck()
    wallet.atPrompt(() => wallet.switchTo('brindle'), 1)
    await send(page, '4')
    await see(page, 'Switch wallet to Ashgrove')
    assert.equal(await page.getByText('You have $').count(), 0)

    // This time the chain changes between the form's last quote and the first prompt.
    await click(page, 'Switch wallet to Ashgrove')
    await see(page, 'You have $')
    await page.route('**/v1/quote?*', async (route) => {
      if (await page.getByText('Checking…').count()) await wallet.switchTo('brindle')
      await route.fallback()
    })
    const asked = wallet.prompts.length
    await send(page, '4')
    await see(page, 'Switch wallet to Ashgrove')
    assert.deepEqual(wallet.prompts.slice(asked), [])

    await page.unrouteAll({ behavior: 'wait' })
    await click(page, 'Switch wallet to Ashgrove')
    await send(page, '4')
    await sent(page)
    assert.equal(await spent(), 4)
  },

  async 'smart account'() {
    const address = CONTRACT_WALLET as Address
    await pay(trestle, { account: keyOf(3), order: deposit({ to: address, amount: '50', reference: 'funds' }) })
    const [wallet, spent] = [await Wallet.open(keyOf(1), '#/redeem'), await spending(third)]
    const { page } = wallet
    await wallet.switchTo('brindle')
    await connect(page)
    await page.getByLabel('Send without gas').waitFor()
    await wallet.select(keyOf(1), address)
    await see(page, 'You have $50.00')
    assert.equal(await page.getByLabel('Send without gas').count(), 0)
    await send(page, '50', '')
    await see(page, 'Enter a recipient that you control')
    await send(page, '50', third)
    await see(page, '$50.00 has arrived')
    assert.deepEqual([wallet.count('eth_signTypedData_v4'), wallet.count('eth_sendTransaction'), await spent()], [0, 1, -50])
  },

  async 'keypad with only a comma'() {
    const [wallet, spent] = [await Wallet.open(keyOf(1)), await spending(visitor)]
    const { page } = wallet
    await page.setViewportSize({ width: 320, height: 640 })
    await connect(page)
    await page.getByRole('banner').getByText(visitor.slice(-4)).waitFor()
    await send(page, '1,250')
    await see(page, 'Enter 1250 if the comma marks thousands, or else 1,25.')
    assert.equal(wallet.count('eth_signTypedData_v4'), 0)
    await page.getByLabel('Amount').press('End')
    await page.getByLabel('Amount').press('Backspace')
    await click(page, 'Send $1.25')
    await sent(page)
    assert.equal(await spent(), 1.25)
  },

  async 'balance, Max and swap'() {
    const wallet = await Wallet.open(keyOf(1))
    const [{ page }, amount] = [wallet, wallet.page.getByLabel('Amount')]
    await connect(page)
    await click(page, 'Max')
    await see(page, 'Send $250,000.00') // The balance is larger.

    await wallet.select(await newCustomer('12.345'))
    await see(page, 'more than your balance of $12.345')
    assert.equal(await amount.getAttribute('aria-invalid'), 'true')
    await checkAccessible(page)
    await click(page, 'Max')
    await see(page, 'Send $12.3450')
    assert.equal(await amount.getAttribute('aria-invalid'), 'false')

    await page.getByLabel('Recipient').fill(friend)
    await page.getByLabel('Reference').fill('rent')
    await page.getByRole('link', { name: 'Swap' }).press('Enter')
    await page.getByLabel('Amount From Brindle').waitFor()
    assert.deepEqual(
      [await amount.inputValue(), await page.getByLabel('Recipient on Ashgrove').inputValue()],
      ['12.3450', friend],
    )
    assert.equal(await page.getByLabel('Reference').inputValue(), 'rent')
    await page.keyboard.press('Enter')
    await page.getByLabel('Amount From Ashgrove').waitFor()
  },

  async 'adding the token'() {
    const wallet = await Wallet.open(keyOf(1))
    await connect(wallet.page)
    wallet.atPrompt(refuse)
    await click(wallet.page, 'to wallet')
    await see(wallet.page, 'declined in the wallet')
    assert.equal(wallet.count('wallet_watchAsset'), 0, 'the token was added to the wrong chain')
    await click(wallet.page, 'to wallet')
    await see(wallet.page, 'Added to your wallet')
    const { token: address } = deployment.brindle
    const symbol = await node('brindle').readContract({ address, abi: erc20Abi, functionName: 'symbol' })
    const params = { type: 'ERC20', options: { address, symbol, decimals: 6 } }
    assert.deepEqual(wallet.prompts.at(-1), { method: 'wallet_watchAsset', params, ledger: 'brindle' })
  },

  async "issuer's pause"() {
    const wallet = await Wallet.open(keyOf(1))
    await connect(wallet.page)
    await see(wallet.page, 'on Ashgrove has paused all transfers')
    await wallet.page.getByLabel('Amount').pressSequentially('5\n')
    await wallet.page.getByRole('button', { name: 'Stopped by the issuer', disabled: true }).waitFor()
    await checkAccessible(wallet.page)
    assert.equal(wallet.count('eth_signTypedData_v4'), 0)
  },
}).finally(() => browser.close())
