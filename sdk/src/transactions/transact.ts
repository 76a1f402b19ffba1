// The one loop that sends: at each block, stop if the ledger shows the effect, and otherwise send what is due.
import type { Address } from 'viem'
import { estimateGas } from 'viem/actions'
import type { Ledger, Payer, Trestle } from '../client.ts'
import { describe, RefusedError, TooOldError, UnconfirmedError } from '../model/errors.ts'
import { nextTick } from '../plumbing/poll.ts'
import { type Head, readHead, refuseWith } from '../reading/head.ts'
import { accountOf, type Signer } from './account.ts'
import type { Attempts, Job, Step } from './job.ts'
import { KeyNonces } from './key.ts'
import { parts } from './parts.ts'
import { lacksCoin, revertReason } from './reverts.ts'
import { gasOf, inBlock, maxTxGas } from './tariff.ts'
import { WalletNonces } from './wallet.ts'

/** After a check that took this many milliseconds, the state of its block may soon be pruned. */
const staleAfter = 15_000
/** A ledger may make no empty blocks, so its newest is looked at again after this many milliseconds. */
const idleAfter = 30_000

export const contested = 'a payment, a cancellation or an expiry has used the reference, and is not final yet.'

export const noAttempts = (signer: Signer): Attempts => ({
  hashes: [],
  hasStarted: false,
  isOpaque: accountOf(signer).type !== 'local',
})

/** Sends a job until its effect is on the ledger, and returns what it sent. */
export async function transact(
  trestle: Trestle,
  ledger: Ledger,
  signer: Signer,
  payer: Payer,
  job: Job,
  sent: Attempts = noAttempts(signer),
): Promise<Attempts> {
  const account = accountOf(signer)
  const owner =
    account.type === 'local' ? new KeyNonces(ledger, account, payer.nonces, sent, job) : new WalletNonces(ledger, account, sent)
  let seen: { head: Head; at: number } | undefined
  const isSeen = ({ hash }: Head) => hash === seen?.head.hash && Date.now() - seen.at < idleAfter
  let lastError: unknown
  try {
    for (let { start } = job; !job.signal?.aborted; start = undefined, await nextTick(trestle.pollingInterval, job.signal)) {
      try {
        const check = async (head: Head) => (isSeen(head) ? undefined : job.check(head))
        const { head, progress } = await checkAtHead(trestle, ledger, { ...job, start, check })
        if (progress === 'done') return sent
        if (progress === undefined) continue
        seen = { head, at: Date.now() }
        if (progress === 'contested') {
          lastError = contested
          continue
        }
        const step = await job.next(head)
        if (!step) seen = undefined
        else if (await owner.isDue(step, head)) await owner.send(step, await gasFor(ledger, account.address, step, head), head)
      } catch (error) {
        if (job.signal?.aborted) break // Its requests were cut short, so the error says nothing of the ledger.
        if (!sent.hasStarted || error instanceof UnconfirmedError) throw error
        if (error instanceof TooOldError) throw new UnconfirmedError(error)
        // An earlier attempt may still be in the mempool.
        if (error instanceof RefusedError) throw sent.hashes.length > 0 ? new UnconfirmedError(error) : error
        lastError = error
      }
    }
  } finally {
    owner.release()
  }
  throw new UnconfirmedError(lastError ?? job.signal.reason)
}

/** Runs a check at the newest block, and again at a newer one if it took so long that the first is too old to go on with. */
export async function checkAtHead<Result>(
  trestle: Trestle,
  ledger: Ledger,
  { check, start, ...options }: Pick<Job, 'signal' | 'minBlock' | 'start'> & { check(head: Head): Promise<Result> },
): Promise<{ head: Head; progress: Result }> {
  for (let isFirst = true; ; isFirst = false) {
    const [startedAt, head] = [Date.now(), isFirst && start ? start : await readHead(trestle, ledger, options)]
    const progress = await check(head)
    if (progress !== 'undone' || !isFirst || Date.now() - startedAt < staleAfter) return { head, progress }
  }
}

/** Simulates a step at the block at which its job was found undone, so a revert cannot mean that it is already done. */
async function gasFor(ledger: Ledger, account: Address, step: Step, head: Head): Promise<bigint> {
  const { to, data, value } = step
  try {
    const gas = await estimateGas(ledger.node, { account, to, data, value, blockNumber: head.number, prepare: false })
    // The margin takes no call over a limit that its estimate is within.
    let wanted = gas + gas / 8n + gasOf(head, parts.spare) + step.spareGas
    for (const limit of [maxTxGas, inBlock(head), head.gasLimit]) if (gas <= limit && limit < wanted) wanted = limit
    return wanted
  } catch (cause) {
    const reason = revertReason(cause)
    // A contract passes on the failure of another that ran out of gas as a revert without any reason.
    const mayHaveRunOut = step.isBatch && (reason ? reason === '0x' : /execution reverted/i.test(describe(cause)))
    if (reason && !mayHaveRunOut)
      refuseWith(head, new RefusedError(`${ledger.name} would reject it with ${reason}.`, { code: 'would_revert', cause }))
    if (mayHaveRunOut || /gas required exceeds|out of gas/i.test(describe(cause))) {
      const advice = 'Send fewer orders at once, sort them by amount, or give them consecutive numbers in a series for each lane.'
      refuseWith(
        head,
        new RefusedError(`It needs more gas than ${ledger.name} allows a transaction. ${advice}`, {
          code: 'too_much_gas',
          cause,
        }),
      )
    }
    throw lacksCoin(cause, account, ledger.name) ?? cause
  }
}
