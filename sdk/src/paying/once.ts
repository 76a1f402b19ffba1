// What every way of sending one sender's orders shares.
import type { Address } from 'viem'
import type { Payer, Trestle } from '../client.ts'
import { type ReadOptions, remember } from '../model/blocks.ts'
import { totalOf } from '../model/order.ts'
import type { Share } from '../plumbing/allowance.ts'
import type { Abortable } from '../plumbing/poll.ts'
import { type Head, readHead } from '../reading/head.ts'
import { feeOf, statusOf } from '../reading/ledger.ts'
import { addressOf, type Signer } from '../transactions/account.ts'
import type { Attempts, Job, Step } from '../transactions/job.ts'
import { transact } from '../transactions/transact.ts'
import { allowanceOf, inTurn, unconfirmedIfAborted, withPayer } from '../transactions/turns.ts'
import { admit } from './admit.ts'
import { approval, fundsOf, needsAllowance } from './funds.ts'
import { resultOf } from './instant.ts'
import { admitOnward } from './onward.ts'
import { admitContract, admitOwnAddress, provesKey } from './own.ts'
import type { PaymentLookup, Sent } from './paid.ts'
import { admitRoute } from './routes.ts'

/** Who pays for the gas. */
export type SenderOptions = Abortable & ReadOptions & { account: Signer }

/** Builds the payment's call to the end in service, just after the lookup has found its orders unpaid. */
type Build = (at: { head: Head; endpoint: Address; byAllowance: boolean }) => Promise<Pick<Step, 'data' | 'spareGas' | 'isBatch'>>

/** Sends the lookup's orders until one of their references is used. The contract refuses a call whose reference is. */
export async function sendOnce(
  trestle: Trestle,
  { account, isBatch, ...options }: SenderOptions & Pick<Job, 'isSponsored'> & { isBatch?: boolean },
  lookup: PaymentLookup,
  build: Build,
): Promise<Sent> {
  const { source, from, orders } = lookup
  let admittedIn: bigint | undefined // An admission does not outlast a repair.
  let share: Share | undefined
  const job: Job = {
    ...options,
    check: (head) => lookup.check(head),
    async next(head) {
      const status = await statusOf(source, head)
      await admitRoute(trestle, lookup, head)
      if (admittedIn !== status.epoch) {
        await admit(trestle, lookup, head, options.isSponsored)
        if (!options.isSponsored) await admitOnward(trestle, lookup, head)
        admittedIn = status.epoch
        if (!(await admitOwnAddress(trestle, lookup, account, head))) {
          if (!(await provesKey(source, account, from))) await admitContract(trestle, lookup, false)
          return undefined // The node may have dropped the block's state while the wallet's owner signed.
        }
      }
      const { endpoint } = status.contracts
      const call = await build({ head, endpoint, byAllowance: share !== undefined })
      const first = share && (await approval(source, from, totalOf(orders), share, head))
      return first ?? { ...call, to: endpoint, value: feeOf(status, orders) }
    },
  }
  const sendAs = async (payer: Payer): Promise<Attempts> => {
    const head = await readHead(trestle, source, options)
    // A call that has waited for no other goes on with what it has read.
    const start = () => (payer.isShared ? undefined : head)
    const run = (given?: Share) => {
      share = given
      return inTurn(payer, options, () => transact(trestle, source, account, payer, { ...job, start: start() }))
    }
    if (options.isSponsored || !(await needsAllowance(source, from, head, isBatch))) return run()
    const read = async () => (await fundsOf(source, from, start() ?? (await readHead(trestle, source, options)))).allowance
    return unconfirmedIfAborted(allowanceOf(payer, source).spend({ ...options, amount: totalOf(orders), read }, run), options)
  }
  const attempts = await withPayer(source, addressOf(account), sendAs)
  const sent = await resultOf(trestle, lookup, options, attempts)
  remember(trestle.seen, sent.minBlock)
  return sent
}
