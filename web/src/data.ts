// How pages get their facts: from the API that served them, again and again while they are on screen.
import { type Api, answer, createApi } from '@trestle/sdk'
import { useEffect, useState } from 'preact/hooks'

export const apiUrl = new URL('.', location.href).href
export const api: Api = createApi(apiUrl)

/** With both, `data` is the last good answer and may be old. With neither, the first is on its way. */
export type Live<Data> = { data?: Data; error?: unknown }

type Options<Data> = {
  /** Names the question. A new key drops the old answer, and an empty one asks nothing. */
  key: string
  everyMs: number
  /** Typing changes the key often, so the first look can wait. */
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

export function useDeployment() {
  return useLive(() => answer(api.GET('/v1/deployment')), { key: 'deployment', everyMs: 2000, isSettled: () => true })
}
