// Pages poll the API for as long as they are on screen.
import { type Api, answer, apiUrlsOf, createApi, createTrestle, type Deployment, type RouteIn, type Seen } from '@trestle/sdk'
import { useEffect, useState } from 'preact/hooks'
import { chosenRoute } from './links.ts'
import { learnEnds } from './send/drafts.ts'

export type SiteEnd = Deployment['ashgrove'] & { token_symbol?: string; explorer?: string; rpc?: string[] }
/** What deployment.json says of the one route that the page is on. `api` and `gateway` list the URLs of each service's replicas. */
export type Site = RouteIn & { ashgrove: SiteEnd; brindle: SiteEnd; api: string[]; gateway: string[] }

/** The blocks of this page's payments, which every later answer must have reached. */
export const seen: Seen = { minBlock: '' }

/** It has no replica until the site has loaded, and no page is shown before that. */
export let api: Api = createApi([])

const resolve = (urls: string | string[]): string[] =>
  [urls].flat().map((url) => new URL(url, import.meta.url).href.replace(/\/$/, ''))

/**
 * SECURITY: the deployment decides what a wallet is asked to sign, and which nodes it is given. So it comes from beside this
 * script, whose host has to be trusted anyway, and never from the API.
 */
async function loadSite(): Promise<Site> {
  const response = await fetch(new URL('deployment.json', import.meta.url), {
    cache: 'no-cache',
    signal: AbortSignal.timeout(10_000),
  })
  if (!response.ok) throw new Error(`This site's deployment.json cannot be read: status ${response.status}.`)
  const { name, ashgrove, brindle, home, routes, api: urls = '.', gateway = [] } = await response.json()
  const file = routes ? { network: { home, routes } } : { deployment: { ashgrove, brindle } }
  const { deployment } = createTrestle({ ...file, route: chosenRoute() ?? (routes && name) }) // It names what the file lacks.
  const site = { ...deployment, api: apiUrlsOf(deployment, resolve(urls)), gateway: resolve(gateway) }
  learnEnds(site)
  api = createApi(site.api, seen, deployment)
  return site
}

/** If both fields are set, `data` is the last good response and may be stale. If neither is, the first request is pending. */
export type Live<Data> = { data?: Data; error?: unknown }

type Options<Data> = {
  /** Identifies the request. A new key discards the old response, and an empty key makes no request. */
  key: string
  everyMs: number
  /** Delays the first request (debouncing), because typing changes the key often. */
  delayMs?: number
  isSettled?: (data: Data) => boolean
}

export function useLive<Data>(load: () => Promise<Data>, { key, everyMs, delayMs = 0, isSettled }: Options<Data>): Live<Data> {
  const [state, setState] = useState<Live<Data> & { key?: string }>({})
  useEffect(() => {
    let isWanted = key !== ''
    let data: Data | undefined
    const look = async () => {
      let error: unknown
      if (!isWanted) return
      if (!document.hidden || data === undefined) {
        try {
          data = await load()
        } catch (failure) {
          error = failure
        }
        if (isWanted) setState({ key, data, error })
      }
      if (data === undefined || !isSettled?.(data)) setTimeout(look, everyMs)
    }
    setTimeout(look, delayMs)
    return () => {
      isWanted = false
    }
  }, [key])
  return state.key === key ? state : {}
}

export function useStatus() {
  return useLive(() => answer(api.GET('/v1/status')), { key: 'status', everyMs: 2000 })
}

export function useGovernance() {
  return useLive(() => answer(api.GET('/v1/governance')), { key: 'governance', everyMs: 5000 })
}

export function useSite() {
  return useLive(loadSite, { key: 'site', everyMs: 2000, isSettled: () => true })
}
