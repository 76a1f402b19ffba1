// While anvil mines a block, it can answer a read at the block before from the new block's state. If it also keeps the old
// block's time, the time since the caps were last spent is negative, and the call reverts. The same read is right once the
// block is complete. The rules are those of the Go package `ethrpc`.
import { BaseError, type EIP1193RequestFn, type Hex, isHex, type Transport, withRetry } from 'viem'

/** The revert data of Solidity's Panic(0x11). */
const underflow = `0x4e487b71${'11'.padStart(64, '0')}`
/** Six retries span about six seconds. */
const maxRetries = 6
const firstRetry = 100
/** Ends the repeats if the answers go on differing, as those of two nodes can. */
const maxReads = 5
/** Anvil's default chain ID, and the next one for a second ledger. */
const developmentChains = [31_337, 31_338]
const stateReads = ['eth_call', 'eth_estimateGas', 'eth_getTransactionCount', 'eth_getBalance', 'eth_getCode']

export function repeatingTornReads(transport: Transport, chainId: number): Transport {
  return (options) => {
    const opened = transport(options)
    const request = (...args: Parameters<EIP1193RequestFn>) => {
      const [{ method, params }] = args
      if (!stateReads.includes(method)) return opened.request(...args)
      const read = () => pastUnderflow(() => opened.request(...args))
      const block = Object(params)[1]
      return developmentChains.includes(chainId) && isHex(block?.blockHash ?? block) ? untilSteady(read) : read()
    }
    return { ...opened, request: request as EIP1193RequestFn }
  }
}

function pastUnderflow(read: () => Promise<unknown>): Promise<unknown> {
  return withRetry(read, {
    retryCount: maxRetries,
    delay: ({ count }) => firstRetry << count,
    shouldRetry: ({ error }) => revertData(error) === underflow,
  })
}

/** Repeats a read until it has the same result twice in a row. A revert is a result. */
async function untilSteady(read: () => Promise<unknown>): Promise<unknown> {
  let last: unknown
  for (let reads = 1; ; reads++) {
    const answer = read()
    const result = await answer.catch((error) => (revertData(error) ? 'reverted' : Promise.reject(error)))
    if (result === last || reads === maxReads) return answer
    last = result
  }
}

/** A wallet may wrap the node's error in the data of its own. */
export function revertData(error: unknown): Hex | undefined {
  const dataOf = (inner: unknown) => [Object(inner).data, Object(Object(inner).data).data].find((data) => isHex(data))
  return dataOf(error instanceof BaseError ? error.walk((inner) => dataOf(inner) !== undefined) : error)
}
