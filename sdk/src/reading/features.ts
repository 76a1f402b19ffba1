// What the end in service can do. The ends of release 0.3.0 and before answer neither call, and can do none of it.
import { type Address, type MulticallReturnType, zeroAddress } from 'viem'
import type { Ledger } from '../client.ts'
import { vaultModulesAbi } from '../generated/abi.ts'
import { type Head, readOnce } from './head.ts'
import { statusOf } from './ledger.ts'
import { readMany } from './multicall.ts'

export type Features = {
  hasOrders: boolean
  hasBatches: boolean
  hasOnward: boolean
  forwarder?: Address
  depositsClosed: boolean
  onwardOpen: boolean
}

export const featureCalls = (address: Address) =>
  [
    { address, abi: vaultModulesAbi, functionName: 'parts' },
    { address, abi: vaultModulesAbi, functionName: 'switches' },
  ] as const

type Answers = MulticallReturnType<ReturnType<typeof featureCalls>>

/** A caller that has made `featureCalls` beside others passes their answers. */
export function featuresOf(ledger: Ledger, head: Head, answers?: Answers): Promise<Features> {
  return readOnce(head, 'features', async () => {
    const calls = featureCalls((await statusOf(ledger, head)).contracts.endpoint)
    const [{ result: parts }, { result: switches }] = answers ?? (await readMany(ledger, head.hash, calls))
    const has = (part: Address = zeroAddress): boolean => part !== zeroAddress
    return {
      hasOrders: has(parts?.orders),
      hasBatches: has(parts?.batches),
      hasOnward: has(parts?.onward),
      forwarder: has(parts?.forwarder) ? parts?.forwarder : undefined,
      depositsClosed: switches?.depositsClosed ?? false,
      onwardOpen: switches?.onwardOpen ?? false,
    }
  })
}
