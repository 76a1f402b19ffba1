// What the connected account can send, as its wallet's node shows it.
import { type Amount, balance, createTrestle, type Direction, type Trestle } from '@trestle/sdk'
import { useMemo } from 'preact/hooks'
import { custom } from 'viem'
import { type Live, type Site, seen, useLive } from '../data.ts'
import { routes } from '../format.ts'
import type { Connection } from '../wallet.ts'
import { codeOf, issuerStop } from './checks.ts'

/** An account whose wallet is on a direction's source, with a client that reads through that wallet. */
export type Sender = Connection & { trestle: Trestle }
export type Funds = { amount: Amount; hasCode: boolean; issuerStop?: string }

export function useSender(site: Site, direction: Direction, connection?: Connection): Sender | undefined {
  const source = routes[direction].from
  // The client is made anew after a change of chain, so that it keeps nothing that it read from another.
  return useMemo(() => {
    if (connection?.chainId !== site[source].chain_id) return undefined
    return {
      ...connection,
      trestle: createTrestle({
        network: site.network,
        route: site.name,
        api: site.api,
        [source]: custom(connection.provider, { retryCount: 0 }),
      }),
    }
  }, [connection?.provider, connection?.address, connection?.chainId])
}

/** Unlike other live data, funds that cannot be read are dropped. */
export function useFunds(site: Site, direction: Direction, sender?: Sender): Live<Funds> {
  async function load(from: Sender): Promise<Funds> {
    const [{ amount }, code, stop] = await Promise.all([
      balance(from.trestle, { direction, address: from.address, ...seen }),
      codeOf(from),
      issuerStop(site, from, direction),
    ])
    return { amount, hasCode: code !== '0x', issuerStop: stop }
  }
  const { data, error } = useLive(() => load(sender as Sender), { key: sender?.address ?? '', everyMs: 3000 })
  return error === undefined ? { data } : { error }
}
