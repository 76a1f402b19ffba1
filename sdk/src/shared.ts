import type { EIP1193RequestFn, Transport } from 'viem'
import { Semaphore } from './semaphore.ts'

const maxOpenRequests = 64
const isRead = /^eth_(call|chainId|maxPriorityFeePerGas|get\w+)$/

/** Lets many calls share a node. Equal reads that overlap become one request, and requests queue before their timeouts begin. */
export function shared(transport: Transport): Transport {
  return (options) => {
    const opened = transport(options)
    const [turns, reads] = [new Semaphore(maxOpenRequests), new Map<string, Promise<unknown>>()]
    const request = (...args: Parameters<EIP1193RequestFn>) => {
      const ask = () => turns.run(() => opened.request(...args))
      if (!isRead.test(args[0].method)) return ask()
      const key = JSON.stringify(args[0])
      if (!reads.has(key))
        reads.set(
          key,
          ask().finally(() => reads.delete(key)),
        )
      return reads.get(key)
    }
    return { ...opened, request: request as EIP1193RequestFn }
  }
}
