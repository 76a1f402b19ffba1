// The page's half of the test wallet: an EIP-1193 provider, announced as a browser extension would announce it.
// The lab defines `account` and `chainIds` before this, and does the signing.
let chainId = chainIds[0]
const listeners = new Set()

async function request({ method, params = [] }) {
  switch (method) {
    case 'eth_requestAccounts':
    case 'eth_accounts':
      return [account]
    case 'eth_chainId':
      return chainId
    case 'wallet_watchAsset':
      return true
    case 'wallet_switchEthereumChain':
      if (!chainIds.includes(params[0].chainId)) throw Object.assign(new Error('Unknown chain'), { code: 4902 })
      chainId = params[0].chainId
      for (const listener of listeners) listener(chainId)
      return null
  }
  const body = JSON.stringify({ jsonrpc: '2.0', id: 1, method, params })
  const response = await fetch(`/test-wallet/${chainId}`, { method: 'POST', headers: { 'Content-Type': 'application/json' }, body })
  const { result, error } = await response.json()
  if (error) throw Object.assign(new Error(error.message), error)
  return result
}

const provider = {
  request,
  on: (event, listener) => event === 'chainChanged' && listeners.add(listener),
  removeListener: (_, listener) => listeners.delete(listener),
}
const info = { uuid: crypto.randomUUID(), name: 'test wallet', icon: 'data:,', rdns: 'example.trestle.lab' }
const announce = () => dispatchEvent(new CustomEvent('eip6963:announceProvider', { detail: { info, provider } }))
addEventListener('eip6963:requestProvider', announce)
announce()
