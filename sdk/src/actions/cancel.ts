import { encodeFunctionData } from 'viem'
import { type Ledger, sourceOf, type Trestle } from '../client.ts'
import { referencesAbi } from '../generated/abi.ts'
import { remember } from '../model/blocks.ts'
import type { Direction } from '../model/deployment.ts'
import { RefusedError, UnconfirmedError } from '../model/errors.ts'
import { type Reference, validateReference } from '../model/reference.ts'
import { spareGasOf } from '../paying/groups.ts'
import { withInstant } from '../paying/instant.ts'
import type { SenderOptions } from '../paying/once.ts'
import { isFinal, refuseUnclean } from '../paying/paid.ts'
import { withRoutes } from '../paying/routes.ts'
import { withStrayFills } from '../paying/stray.ts'
import { readHead } from '../reading/head.ts'
import { checkChain, statusOf } from '../reading/ledger.ts'
import { batchesOf, type Use, usesOf } from '../reading/uses.ts'
import { addressOf } from '../transactions/account.ts'
import type { Job } from '../transactions/job.ts'
import { parts } from '../transactions/parts.ts'
import { countOf } from '../transactions/tariff.ts'
import { transact } from '../transactions/transact.ts'
import { inTurn, withPayer } from '../transactions/turns.ts'
import { sending } from './abortable.ts'
import type { States } from './look-up.ts'

/** The most references that one call cancels. They may take several transactions. */
export const maxCancel = 150

export type CancelParameters = SenderOptions & { direction: Direction; references: readonly Reference[] }

/**
 * Uses up those of the account's references that are unused, and waits until each one's cancellation or payment is final. One
 * that it reports as `cancelled` will never be paid. Another route's is used up here too, and the error then names that route.
 * It is idempotent, and works while the bridge is paused.
 */
export const cancel = sending(
  async (trestle: Trestle, { direction, references, ...options }: CancelParameters): Promise<States> => {
    if (references.length > maxCancel)
      throw new RefusedError(`One call cancels up to ${maxCancel} references, not ${references.length}.`)
    references.forEach(validateReference)
    const source = sourceOf(trestle, direction)
    const { uses, asOf } = await cancelOn(trestle, source, references, options)
    // This comes last, so that a cancellation is sent even while Brindle is out of reach.
    try {
      const states = await withInstant(trestle, source, uses, options)
      const anywhere = await withRoutes(trestle, source, uses, states, () => readHead(trestle, source, options))
      return { ...(await withStrayFills(trestle, source, uses, anywhere, options)), asOf }
    } catch (cause) {
      if (cause instanceof RefusedError && cause.code === 'invalid_config') {
        // No repeat by this client gets any further.
        throw new RefusedError(`No further deposit can use the references. ${cause.message}`, { code: cause.code, cause })
      }
      throw cause instanceof UnconfirmedError || (cause instanceof RefusedError && cause.code === 'other_route')
        ? cause
        : new UnconfirmedError(cause)
    }
  },
)

async function cancelOn(
  trestle: Trestle,
  source: Ledger,
  references: readonly Reference[],
  { account, ...options }: SenderOptions,
): Promise<{ uses: Use[]; asOf: States['asOf'] }> {
  const from = addressOf(account)
  await checkChain(source)

  let uses: Use[] = []
  let asOf: States['asOf'] = {}
  const job: Job = {
    ...options,
    async check(head) {
      uses = await usesOf(
        source,
        references.map((reference) => ({ from, reference })),
        head,
      )
      asOf = head.asOf
      refuseUnclean(uses, head)
      if (uses.some(({ state }) => state === 'unused')) return 'undone'
      return (await Promise.all(uses.map((use) => isFinal(source, use, head)))).includes(false) ? 'contested' : 'done'
    },
    async next(head) {
      // In ascending order, no number of the window makes another expire before its turn.
      const unused = uses.flatMap(({ state, ref }) => (state === 'unused' ? ref : [])).sort()
      const refs = unused.slice(0, countOf(head, [parts.runOfNumbers], parts.batch))
      const data = encodeFunctionData({ abi: referencesAbi, functionName: 'cancel', args: [refs, batchesOf(uses)] })
      const spareGas = refs.reduce((gas, ref) => gas + spareGasOf(ref, 1), 0n)
      return { to: (await statusOf(source, head)).contracts.references, data, value: 0n, spareGas }
    },
  }
  await withPayer(source, from, (payer) => inTurn(payer, options, () => transact(trestle, source, account, payer, job)))
  remember(trestle.seen, `${source.side}:${asOf[source.side]}`)
  return { uses, asOf }
}
