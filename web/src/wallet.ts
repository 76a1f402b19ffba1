// The visitor's wallet: any EIP-1193 provider, found by EIP-6963 or as window.ethereum.
import { useEffect, useState } from 'preact/hooks'
import { type Address, type Client, createClient, custom, type EIP1193Provider, erc20Abi, getAddress, toHex } from 'viem'
import { readContract } from 'viem/actions'
import type { SiteEnd } from './data.ts'
import { recall } from './storage.ts'

export type Offer = { name: string; provider: EIP1193Provider }
export type Connection = Offer & { address: Address; chainId: number }

export type Wallet = {
  /** The wallets that this browser has. */
  offers: Offer[]
  connection?: Connection
  connect(offer: Offer): Promise<void>
  disconnect(): void
}

const rememberedKey = 'trestle.wallet'

function useOffers(): Offer[] {
  const [announced, setAnnounced] = useState<Offer[]>([])
  useEffect(() => {
    addEventListener('eip6963:announceProvider', (event) => {
      const { info, provider } = (event as CustomEvent).detail
      setAnnounced((known) => (known.some(({ name }) => name === info.name) ? known : [...known, { name: info.name, provider }]))
    })
    dispatchEvent(new Event('eip6963:requestProvider'))
  }, [])
  const { ethereum } = window as { ethereum?: EIP1193Provider }
  return announced.length === 0 && ethereum ? [{ name: 'browser wallet', provider: ethereum }] : announced
}

async function readConnection(offer: Offer): Promise<Connection | undefined> {
  const [address] = await offer.provider.request({ method: 'eth_accounts' })
  return (
    address && {
      ...offer,
      address: getAddress(address),
      chainId: Number(await offer.provider.request({ method: 'eth_chainId' })),
    }
  )
}

export function useWallet(): Wallet {
  const offers = useOffers()
  const [chosen, choose] = useState(() => ({ name: recall<string>(rememberedKey) }))
  const [connection, setConnection] = useState<Connection>()
  const offer = offers.find(({ name }) => name === chosen.name)

  useEffect(() => {
    if (!offer) return
    const { provider } = offer
    let newest = 0 // A wallet may answer for an earlier change after a later one.
    const refresh = async () => {
      const turn = ++newest
      const found = await readConnection(offer).catch(() => undefined)
      if (turn === newest) setConnection(found)
    }
    const events = ['accountsChanged', 'chainChanged'] as const
    for (const event of events) provider.on(event, refresh)
    refresh()
    return () => {
      newest++
      setConnection(undefined)
      for (const event of events) provider.removeListener(event, refresh)
    }
  }, [offer?.provider, chosen])

  async function connect({ name, provider }: Offer) {
    await provider.request({ method: 'eth_requestAccounts' })
    localStorage.setItem(rememberedKey, JSON.stringify(name))
    choose({ name })
  }

  function disconnect() {
    localStorage.removeItem(rememberedKey)
    choose({ name: undefined })
  }
  return { offers, connection, connect, disconnect }
}

/** Reads the chain that the wallet is on. */
export const nodeOf = ({ provider }: Offer): Client => createClient({ transport: custom(provider, { retryCount: 0 }) })

const unknownChain = 4902

/** Asks the wallet to switch to a chain, and adds the chain if the wallet does not know it. */
export async function switchLedger({ provider }: Offer, chainName: string, end: SiteEnd): Promise<void> {
  const chainId = toHex(end.chain_id)
  try {
    await provider.request({ method: 'wallet_switchEthereumChain', params: [{ chainId }] })
  } catch (error) {
    if (Object(error).code !== unknownChain || !end.rpc?.length) throw error
    const nativeCurrency = { name: 'Coin', symbol: 'COIN', decimals: 18 }
    await provider.request({
      method: 'wallet_addEthereumChain',
      params: [{ chainId, chainName, nativeCurrency, rpcUrls: end.rpc }],
    })
  }
}

/** Asks the wallet to list a ledger's token (EIP-747), and returns whether it has. A wallet adds it to the chain that it is on. */
export async function watchToken(connection: Connection, chainName: string, end: SiteEnd): Promise<boolean> {
  const isThere = async () => Number(await connection.provider.request({ method: 'eth_chainId' })) === end.chain_id
  if (!(await isThere())) await switchLedger(connection, chainName, end)
  if (!(await isThere())) throw new Error(`Select ${chainName} in your wallet, and try again.`)
  // Wallets refuse a symbol other than the contract's own.
  const symbol = await readContract(nodeOf(connection), { address: end.token, abi: erc20Abi, functionName: 'symbol' })
  const options = { address: end.token, symbol, decimals: 6 }
  return connection.provider.request({ method: 'wallet_watchAsset', params: { type: 'ERC20', options } })
}
