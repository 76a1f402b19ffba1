// What every way of sending shares.
import { type Address, encodeFunctionData, type Hex } from 'viem'
import { call } from 'viem/actions'
import { addressOf, type Signer } from './account.ts'
import { admit } from './admit.ts'
import { type ReadOptions, remember } from './blocks.ts'
import type { Ledger, Trestle } from './client.ts'
import { dollarAbi } from './generated/abi.ts'
import type { Head } from './head.ts'
import type { Job, Step } from './job.ts'
import { allowance, ifReverted, laneOf, statusOf } from './ledger.ts'
import { admitContract, admitOwnAddress, provesKey } from './own.ts'
import type { PaymentLookup, Sent } from './paid.ts'
import type { Abortable } from './poll.ts'
import { transact } from './transact.ts'
import { inTurn, type Needs } from './turns.ts'

/** Who pays for the gas. */
export type SenderOptions = Abortable & ReadOptions & { account: Signer }

/** What a batch pays for one more Queued event. */
const gasPerLog = 7_000n
const gwei = 1_000_000_000n

/**
 * Sends the lookup's orders until one of their references is paid. `next` is called just after the lookup has found them unpaid,
 * and returns an approval or the calldata of the payment. If the sender's history changes before the payment is included, the
 * contract refuses it, and the next round checks the new history.
 */
export async function sendOnce(
  trestle: Trestle,
  { account, ...options }: SenderOptions & Needs & Pick<Job, 'isSponsored'>,
  lookup: PaymentLookup,
  next: (head: Head) => Promise<Step | Hex>,
): Promise<Sent> {
  const { source, from, orders } = lookup
  let isAdmitted = false
  const job: Job = {
    ...options,
    check: (head) => lookup.check(head),
    async next(head) {
      if (!isAdmitted) {
        await admit(trestle, lookup, head)
        isAdmitted = true
        if (!(await admitOwnAddress(trestle, lookup, account, head))) {
          if (!(await provesKey(source, account, from))) await admitContract(trestle, lookup, false)
          return undefined // The node may have dropped the block's state while the wallet's owner signed.
        }
      }
      const [data, status] = await Promise.all([next(head), statusOf(source, head.hash)])
      if (typeof data !== 'string') return data

      const lanes = orders.map((order) => laneOf(status, order))
      const value = lanes.reduce((fees, lane) => fees + (status.terms.feesGwei[lane] ?? 0n) * gwei, 0n)
      // A batch logs an event for each run of orders in one lane and chunk. Other people's transfers move the chunks'
      // boundaries after the estimate, which can split each run once more.
      const runs = lanes.filter((lane, i) => lane !== lanes[i - 1]).length
      return { to: source.bridge, data, value, spareGas: BigInt(runs) * gasPerLog }
    },
  }
  const attempts = await inTurn(source, addressOf(account), options, (payer) => transact(trestle, source, account, payer, job))
  const sent = lookup.result(attempts)
  remember(trestle.seen, sent.minBlock)
  return sent
}

/** Returns the next step towards letting the contract take exactly the amount needed, unless it already may. */
export async function approval(source: Ledger, owner: Address, needed: bigint, head: Head): Promise<Step | undefined> {
  const allowed = await allowance(source, owner, head.hash)
  if (allowed >= needed) return undefined
  const approve = (amount: bigint) =>
    encodeFunctionData({ abi: dollarAbi, functionName: 'approve', args: [source.bridge, amount] })
  // A token such as USDT changes an allowance only to or from zero.
  const direct = { account: owner, to: source.token, data: approve(needed), blockHash: head.hash }
  const canChange = allowed === 0n || (await call(source.node, direct).then(() => true, ifReverted(false)))
  const data = canChange ? direct.data : approve(0n)
  return { to: source.token, data, value: 0n, spareGas: 0n, isApproval: true }
}
