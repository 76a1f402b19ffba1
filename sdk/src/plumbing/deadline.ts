import { BaseError, type EIP1193RequestFn, type Transport } from 'viem'
import { buildRequest } from 'viem/utils'

/** The milliseconds that a request has for its retries, beyond one timeout of each node. */
const retryAllowance = 20_000
const defaultTimeout = 10_000
/** These wait for a person. */
export const isPrompt = /^(wallet_|personal_|eth_sign|eth_sendTransaction$)/

/**
 * Ends every request to a node in time. A wallet has no timeout, and viem sleeps for as long as a `Retry-After` says, and joins
 * a request for the chain ID to one that is open, however old.
 */
export function withDeadlines(transport: Transport): Transport {
  return (options) => {
    const opened = transport(options)
    const nodes: ReturnType<Transport>[] = opened.value?.transports ?? [opened]
    const patience = nodes.reduce((sum, { config }) => sum + (config.timeout || defaultTimeout), retryAllowance)
    // The retries are made out here, because a transport that is given a signal stops batching.
    const { retryCount, retryDelay } = opened.config
    const retrying = buildRequest((call) => opened.request(call, { retryCount: 0 }), { retryCount, retryDelay })
    const request = async (...[call, overrides]: Parameters<EIP1193RequestFn>): Promise<unknown> => {
      if (isPrompt.test(call.method)) return opened.request(call, overrides)
      const deadline = new AbortController()
      const giveUp = (): void =>
        deadline.abort(new BaseError(`The node has not served ${call.method} in ${patience / 1000} seconds.`))
      const timer = setTimeout(giveUp, patience)
      return retrying(call, { ...overrides, dedupe: false, signal: deadline.signal }).finally(() => clearTimeout(timer))
    }
    return { ...opened, request: request as EIP1193RequestFn }
  }
}
