import type { EIP1193RequestFn, Transport } from 'viem'
import { Semaphore } from './semaphore.ts'

const maxOpenRequests = 64
/** The milliseconds for which later reads may join one. A wallet has no timeout, and may never answer a request. */
const joinableFor = 5000
const isRead = /^eth_(call|chainId|maxPriorityFeePerGas|get\w+)$/

/** Lets many calls share a node. Equal reads that overlap become one request, and requests queue before their timeouts begin. */
export function shared(transport: Transport): Transport {
  return (options) => {
    const opened = transport(options)
    const turns = new Semaphore(maxOpenRequests)
    const reads = new Map<string, { reply: Promise<unknown>; askedAt: number }>()
    const request = (...args: Parameters<EIP1193RequestFn>) => {
      const ask = () => turns.run(() => opened.request(...args))
      if (!isRead.test(args[0].method)) return ask()
      const key = JSON.stringify(args[0])
      const open = reads.get(key)
      if (open && performance.now() - open.askedAt < joinableFor) return open.reply
      const reply = ask().finally(() => reads.delete(key))
      reads.set(key, { reply, askedAt: performance.now() })
      return reply
    }
    return { ...opened, request: request as EIP1193RequestFn }
  }
}
