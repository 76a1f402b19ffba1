// The visitor's wallet: any EIP-1193 provider, found by EIP-6963 or as window.ethereum.
import { useEffect, useState } from 'preact/hooks'
import { type Address, type EIP1193Provider, toHex } from 'viem'
import type { SiteEnd } from './data.ts'
import { recall } from './drafts.ts'

export type Offer = { name: string; provider: EIP1193Provider }

export type Wallet = {
  /** The wallets that this browser has. */
  offers: Offer[]
  connection?: Offer & { address: Address; chainId: number }
  connect(offer: Offer): Promise<void>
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

export function useWallet(): Wallet {
  const offers = useOffers()
  const [chosen, choose] = useState(() => ({ name: recall(rememberedKey) }))
  const [connection, setConnection] = useState<Wallet['connection']>()
  const offer = offers.find(({ name }) => name === chosen.name)

  useEffect(() => {
    if (!offer) return
    const { provider } = offer
    const refresh = async () => {
      const [address] = await provider.request({ method: 'eth_accounts' }).catch(() => [])
      setConnection(address && { ...offer, address, chainId: Number(await provider.request({ method: 'eth_chainId' })) })
    }
    const events = ['accountsChanged', 'chainChanged'] as const
    for (const event of events) provider.on(event, refresh)
    refresh()
    return () => {
      for (const event of events) provider.removeListener(event, refresh)
    }
  }, [offer?.provider, chosen])

  async function connect({ name, provider }: Offer) {
    await provider.request({ method: 'eth_requestAccounts' })
    localStorage.setItem(rememberedKey, JSON.stringify(name))
    choose({ name })
  }
  return { offers, connection, connect }
}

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
