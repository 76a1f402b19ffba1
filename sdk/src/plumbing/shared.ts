import type { EIP1193RequestFn, Transport } from 'viem'
import { isPrompt } from './deadline.ts'
import { Overlap } from './overlap.ts'
import { Semaphore } from './semaphore.ts'

const maxOpenRequests = 64
const isRead = /^eth_(call|chainId|maxPriorityFeePerGas|get\w+)$/

/** Lets many calls share a node. Equal reads that overlap become one request, and requests queue before their timeouts begin. */
export function shared(transport: Transport): Transport {
  return (options) => {
    const opened = transport(options)
    const turns = new Semaphore(maxOpenRequests)
    const reads = new Overlap<unknown>()
    const request = (...args: Parameters<EIP1193RequestFn>) => {
      // A prompt may stay open for good, and one that had queued could appear after its call has ended.
      if (isPrompt.test(args[0].method)) return opened.request(...args)
      const ask = () => turns.run(() => opened.request(...args))
      return isRead.test(args[0].method) ? reads.join(JSON.stringify(args[0]), ask) : ask()
    }
    return { ...opened, request: request as EIP1193RequestFn }
  }
}
