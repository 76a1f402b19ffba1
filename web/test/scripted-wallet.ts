// A wallet that does what the lab's does not: its owner can refuse, and can change the account or the chain at any moment.
import type { Page } from 'playwright-core'
import { type Address, concat, createWalletClient, type Hex, type LocalAccount, toHex } from 'viem'
import { deployment, transport } from '../../sdk/test/network.ts'
import { api, context } from './browser.ts'

type Ledger = 'ashgrove' | 'brindle'
type Call = { method: string; params?: unknown }
export type Prompt = Call & { ledger: Ledger }

export const declined = { code: 4001, message: 'User rejected the request.' }

/** It is `window.ethereum` and announces nothing, as in a phone wallet's own browser. */
const provider = `{
  const events = new EventTarget(), wrapped = new Map()
  window.tellPage = (name, detail) => events.dispatchEvent(new CustomEvent(name, { detail }))
  window.ethereum = {
    request: (call) => askWallet(call).then(({ result, error }) => error ? Promise.reject(error) : result),
    on(name, listener) {
      if (!wrapped.has(listener)) wrapped.set(listener, ({ detail }) => listener(detail))
      events.addEventListener(name, wrapped.get(listener))
    },
    removeListener: (name, listener) => events.removeEventListener(name, wrapped.get(listener)),
  }
}`

export class Wallet {
  readonly page: Page
  /** All that its owner has been asked. */
  readonly prompts: Prompt[] = []
  /** Stands for the owner, who refuses by throwing. */
  onPrompt: (prompt: Prompt) => unknown = () => {}
  #ledger: Ledger = 'ashgrove'
  #key?: LocalAccount
  /** A contract that the wallet shows as its account, and that the key sends each call through. */
  #contract?: Address
  #isConnected = false

  private constructor(page: Page, key: LocalAccount) {
    this.page = page
    this.#key = key
  }

  /** Opens the app as the API serves it. */
  static async open(key: LocalAccount, path = '#/send'): Promise<Wallet> {
    const wallet = new Wallet(await context.newPage(), key)
    await wallet.page.exposeFunction('askWallet', (call: Call) =>
      wallet.#answer(call).then(
        (result) => ({ result }),
        ({ code = -32603, details, message, data }) => ({ error: { code, message: details ?? message, data } }),
      ),
    )
    await wallet.page.addInitScript(provider)
    await wallet.page.goto(`${api}/${path}`)
    return wallet
  }

  /** Without a key, the wallet is locked. */
  async select(key?: LocalAccount, contract?: Address): Promise<void> {
    this.#key = key
    this.#contract = contract
    await this.page.evaluate(`tellPage('accountsChanged', ${JSON.stringify(this.#accounts())})`)
  }

  async switchTo(ledger: Ledger): Promise<void> {
    this.#ledger = ledger
    await this.page.evaluate(`tellPage('chainChanged', '${toHex(deployment[ledger].chain_id)}')`)
  }

  /** Has the owner do something at one prompt, after letting some pass. */
  atPrompt(act: () => unknown, after = 0): void {
    const due = this.prompts.length + after + 1
    this.onPrompt = () => this.prompts.length === due && act()
  }

  count(method: string): number {
    return this.prompts.filter((each) => each.method === method).length
  }

  #accounts(): string[] {
    return this.#key && this.#isConnected ? [(this.#contract ?? this.#key.address).toLowerCase()] : []
  }

  async #answer({ method, params }: Call): Promise<unknown> {
    const [ledger, [account]] = [this.#ledger, this.#accounts()]
    if (/^wallet_|^eth_(requestAccounts|sign|sendTransaction)/.test(method)) {
      this.prompts.push({ method, params, ledger })
      await this.onPrompt({ method, params, ledger })
      if (ledger !== this.#ledger || account !== this.#accounts()[0]) throw declined // A change closes what is open.
    }
    const [first, second] = [params].flat() as [{ chainId: Hex; from: Hex; to: Hex; data: Hex; value?: Hex }, string]
    switch (method) {
      case 'eth_requestAccounts':
        this.#isConnected = true
        return this.#accounts()
      case 'eth_accounts':
        return this.#accounts()
      case 'eth_chainId':
        return toHex(deployment[ledger].chain_id)
      case 'wallet_switchEthereumChain':
        return this.switchTo(Number(first.chainId) === deployment.ashgrove.chain_id ? 'ashgrove' : 'brindle')
      case 'wallet_watchAsset':
        return true
      case 'eth_signTypedData_v4':
        return this.#keyOf(String(first)).signTypedData(JSON.parse(second))
      case 'eth_sendTransaction': {
        const { from, to, data, value = '0x0' } = first
        const call = this.#contract ? { to: this.#contract, data: concat([to, data]) } : { to, data }
        const client = createWalletClient({ account: this.#keyOf(from), transport: transport(ledger) })
        return client.sendTransaction({ ...call, value: BigInt(value), gas: 1_000_000n, chain: null })
      }
      default:
        return transport(ledger)({ retryCount: 0 }).request({ method, params })
    }
  }

  #keyOf(address: string): LocalAccount {
    if (this.#key && this.#accounts().includes(address.toLowerCase())) return this.#key
    throw { code: 4100, message: 'The requested account has not been authorized.' }
  }
}
