import type { Address } from 'viem'
import { readContract } from 'viem/actions'
import { sourceOf, type Trestle } from '../client.ts'
import { mintAbi } from '../generated/abi.ts'
import type { AsOf, ReadOptions } from '../model/blocks.ts'
import type { Direction } from '../model/deployment.ts'
import { type Numbered, windowSeries } from '../model/numbered.ts'
import { type Reference, validateReference } from '../model/reference.ts'
import { withInstant } from '../paying/instant.ts'
import { refuseUnclean } from '../paying/paid.ts'
import { withRoutes } from '../paying/routes.ts'
import { withStrayFills } from '../paying/stray.ts'
import type { Abortable } from '../plumbing/poll.ts'
import { checkCurrent, readHead } from '../reading/head.ts'
import { checkChain } from '../reading/ledger.ts'
import { type ReferenceState, usesOf } from '../reading/uses.ts'
import { reading } from './abortable.ts'

export type LookUpParameters = Abortable & ReadOptions & { direction: Direction; from: Address; references: readonly Reference[] }

/**
 * The state of each reference that was asked about, in order. `mayBeFilled` means that an unpaid deposit's state is only its source's: if it was
 * a fast deposit that a reorg dropped, the destination does not show whether a filler has paid its recipient.
 */
export type States = { states: ReferenceState[]; mayBeFilled: boolean[]; asOf: AsOf }

/** Says which of a sender's references are used, as of the newest block. A reorg may yet change that. It refuses another route's that is not paid. */
export const lookUp = reading(
  async (trestle: Trestle, { direction, from, references, ...options }: LookUpParameters): Promise<States> => {
    references.forEach(validateReference)
    const source = sourceOf(trestle, direction)
    const head = await readHead(trestle, source, options)
    await checkChain(source)
    checkCurrent(head, 'What the references have paid')
    const uses = await usesOf(
      source,
      references.map((reference) => ({ from, reference })),
      head,
    )
    refuseUnclean(uses, head)
    const states = await withInstant(trestle, source, uses, options)
    const anywhere = await withRoutes(trestle, source, uses, states, async () => head)
    return { ...(await withStrayFills(trestle, source, uses, anywhere, options)), asOf: head.asOf }
  },
)

/** The milliseconds for which a number that has been given out is kept from other orders. No gateway takes an order that lives longer. */
const givenFor = 24 * 3600_000

/**
 * Returns the number after the highest that an account has used in its window on Brindle, or that this client has given out for it
 * in the last day. Store it with its order, and never ask again for a retry. Number an account's orders in one client only.
 */
export const nextInWindow = reading(
  async (trestle: Trestle, { address, ...options }: Abortable & ReadOptions & { address: Address }): Promise<Numbered> => {
    const source = sourceOf(trestle, 'payouts')
    const head = await readHead(trestle, source, options)
    await checkChain(source)
    checkCurrent(head, 'The next number')
    const query = {
      address: source.custodian,
      abi: mintAbi,
      functionName: 'windowOf',
      args: [address],
      blockHash: head.hash,
    } as const
    const { highest } = await readContract(source.node, query)
    const [given, owner, now] = [trestle.givenNumbers, address.toLowerCase(), Date.now()]
    for (const [oldest, { at }] of given) {
      if (now - at < givenFor) break
      given.delete(oldest)
    }
    const number = Math.max(highest, given.get(owner)?.number ?? 0) + 1
    given.delete(owner) // The map keeps the order of their times.
    given.set(owner, { number, at: now })
    return { series: windowSeries, number }
  },
)
