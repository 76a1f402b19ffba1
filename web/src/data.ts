// Pages poll the API that served them for as long as they are on screen.
import { type Api, answer, createApi } from '@trestle/sdk'
import { useEffect, useState } from 'preact/hooks'

export const apiUrl = new URL('.', location.href).href
export const api: Api = createApi(apiUrl)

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

export function useDeployment() {
  return useLive(() => answer(api.GET('/v1/deployment')), { key: 'deployment', everyMs: 2000, isSettled: () => true })
}
