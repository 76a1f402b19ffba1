// What has become of some references, by the ledger's state. Every way of sending, and `cancel`, asks here first.
import { type Address, type Hash, zeroHash } from 'viem'
import { getBlock, readContract } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { mintAbi, referencesAbi } from '../generated/abi.ts'
import { isNumbered, numberOf, windowSize } from '../model/numbered.ts'
import type { Payment } from '../model/payment.ts'
import { emojiTwinsOf, type Reference, refOf, twinsOf } from '../model/reference.ts'
import { routeTwinsOf } from '../model/route.ts'
import { checkAncestor } from './branch.ts'
import { type Head, readOnce, readTogether } from './head.ts'
import { finalBlock, statusOf } from './ledger.ts'
import { inGroups, readMany } from './multicall.ts'
import { cancelledIn } from './search.ts'
import { oldBatchesOf } from './version1.ts'

/**
 * `expired` is a number behind the window. It may or may not have been paid, and never will be now. `filled` is a deposit that
 * its source has not paid and a filler has, as when a reorg drops a fast deposit.
 */
export type ReferenceState = 'unused' | 'paid' | 'filled' | 'cancelled' | 'expired'

export type Question = { from: Address; reference: Reference }

export type Use = Question & {
  state: Exclude<ReferenceState, 'filled'>
  ref: Hash
  /** The other spelling under which a text was paid: an unclean one, or one with or without its route's name. `ref` is then that spelling's. */
  twin?: string
  /** Where the search for its payment begins. */
  searchFrom: bigint
  /** Its payments, if batches of version 1 made them. */
  payments?: Payment[]
  /** The hash of the old batches that it was checked against, which a call must name to use it. */
  batches: Hash
}

type Recorded = { state: number; searchFrom: bigint }

/** The values of IReferences.State. The last is `Unrecorded`, which is unused unless an old batch has paid it. */
const states = ['unused', 'paid', 'cancelled', 'expired', 'unused'] as const
/** Keeps a call within the gas and the size that nodes allow. */
const refsPerCall = 1000
/** A sender with more references than this gets a request of its own. */
const refsPerSharedCall = 64
/** How many blocks back a node is sure to have state. Most keep 128. */
const keptStates = 64n

function spellingsOf({ route }: Ledger, { from, reference }: Question): Pick<Use, 'from' | 'reference' | 'twin' | 'ref'>[] {
  const twins =
    typeof reference === 'string' ? [...twinsOf(reference), ...emojiTwinsOf(reference), ...routeTwinsOf(route, reference)] : []
  return [undefined, ...twins].map((twin) => ({ from, reference, twin, ref: refOf(twin ?? reference) }))
}

/** Asks only the permanent contract, if the deployment names it, so a route that has moved since is no obstacle. */
export async function areAllUnused(ledger: Ledger, questions: readonly Question[], head: Head): Promise<boolean> {
  const asked = questions.flatMap((question) => spellingsOf(ledger, question))
  const records = await readRecords(ledger, asked, head, ledger.references)
  return asked.every(({ from, ref }) => records.get(from + ref)?.state === 0)
}

/** Returns a use for each question, in order. */
export async function usesOf(ledger: Ledger, questions: readonly Question[], head: Head): Promise<Use[]> {
  const spelled = questions.map((question) => spellingsOf(ledger, question))
  const records = await readRecords(ledger, spelled.flat(), head)
  // SECURITY: one hash in a call lets all of its texts through, and a text can be cancelled though an old batch has paid it.
  // So unless all of a sender's texts are unused, each is checked against the old batches, whatever the node says of it.
  const doubted = spelled.flat().filter(({ from, ref }) => !isNumbered(ref) && records.get(from + ref)?.state !== 0)
  const mayHaveBatches = new Set(ledger.version1_bridge ? doubted.map(({ from }) => from) : [])
  const resolve = async (asked: Pick<Use, 'from' | 'reference' | 'twin' | 'ref'>): Promise<Use> => {
    const record = records.get(asked.from + asked.ref)
    const state = record && states[record.state]
    if (!state) throw new Error(`The node of ${ledger.name} gave no state for a reference.`)
    const use = { ...asked, state, searchFrom: record.searchFrom, batches: zeroHash }
    if (isNumbered(use.ref) || !mayHaveBatches.has(use.from)) return use
    const old = await readOnce(head, `old batches of ${use.from}`, () => oldBatchesOf(ledger, use.from, head))
    // Version 1 let a careless caller use a reference again. Its first payment is the one that counts.
    const payments = old.payments.get(use.ref)?.filter(({ block }) => state !== 'paid' || block < use.searchFrom)
    return payments?.length ? { ...use, state: 'paid', payments } : { ...use, batches: old.hash }
  }
  const resolved = await Promise.all(spelled.map((spellings) => Promise.all(spellings.map(resolve))))
  return resolved.flatMap((uses) => uses.find(({ state }) => state === 'paid') ?? uses.slice(0, 1))
}

/** Returns the uses of those references that this bridge has paid, as they are spelled. It reads no batch of version 1. */
export async function paidUsesOf(ledger: Ledger, questions: readonly Question[], head: Head): Promise<Use[]> {
  const asked = questions.map((question) => ({ ...question, ref: refOf(question.reference) }))
  const records = await readRecords(ledger, asked, head)
  return asked.flatMap((each) => {
    const record = records.get(each.from + each.ref)
    if (!record) throw new Error(`The node of ${ledger.name} gave no state for a reference.`)
    return states[record.state] === 'paid' ? [{ ...each, state: 'paid', searchFrom: record.searchFrom, batches: zeroHash }] : []
  })
}

/** Returns those of a sender's references that this bridge has paid, by their hashes. */
export async function paidRefsOf(ledger: Ledger, from: Address, refs: readonly Hash[], head: Head): Promise<Set<Hash>> {
  const asked = refs.map((ref) => ({ from, ref }))
  const records = asked.length > 0 ? await readRecords(ledger, asked, head) : undefined
  return new Set(refs.filter((ref) => states[records?.get(from + ref)?.state ?? 0] === 'paid'))
}

async function readRecords(
  ledger: Ledger,
  asked: readonly Pick<Use, 'from' | 'ref'>[],
  head: Head,
  record?: Address,
): Promise<Map<string, Recorded | undefined>> {
  const address = record ?? (await statusOf(ledger, head)).contracts.references
  return readTogether(head, `records of ${address}`, asked, (all) => lookUpAll(ledger, address, all, head))
}

async function lookUpAll(
  ledger: Ledger,
  address: Address,
  asked: readonly Pick<Use, 'from' | 'ref'>[],
  head: Head,
): Promise<Map<string, Recorded | undefined>> {
  const bySender = new Map<Address, Set<Hash>>()
  for (const { from, ref } of asked) bySender.set(from, (bySender.get(from) ?? new Set<Hash>()).add(ref))
  const calls = [...bySender].flatMap(([from, all]) =>
    inGroups([...all], refsPerCall).map(
      (refs) => ({ address, abi: referencesAbi, functionName: 'lookUp', args: [from, refs] }) as const,
    ),
  )
  const isShared = ({ args }: (typeof calls)[number]) => bySender.size > 1 && args[1].length <= refsPerSharedCall
  const [shared, alone] = [calls.filter(isShared), calls.filter((call) => !isShared(call))]
  const [together, apart] = await Promise.all([
    shared.length > 0 ? readMany(ledger, head.hash, shared) : [],
    Promise.all(alone.map((call) => readContract(ledger.node, { ...call, blockHash: head.hash }))),
  ])
  const answers = [...together.map(({ result }) => result), ...apart]
  return new Map(
    [...shared, ...alone].flatMap(({ args: [from, refs] }, i) => refs.map((ref, j) => [from + ref, answers[i]?.[j]] as const)),
  )
}

/** What a call that uses some references of one sender must name. */
export function batchesOf(uses: readonly Use[]): Hash {
  return uses.find(({ batches }) => batches !== zeroHash)?.batches ?? zeroHash
}

/** Returns the hash of the final block, or of a later one if nodes may have pruned its state. */
function keptBlock(ledger: Ledger, head: Head, final: bigint): Promise<Hash> {
  return readOnce(head, 'kept block', async () => {
    const kept = await getBlock(ledger.node, { blockNumber: final > head.number - keptStates ? final : head.number - keptStates })
    await checkAncestor(ledger, kept, head)
    return kept.hash
  })
}

/**
 * Whether a reorg could still undo a cancellation.
 *
 * SECURITY: a node that lags shows no log in the blocks that it lacks. So the state says what it can, and logs only the rest.
 */
export async function isFreshlyCancelled(ledger: Ledger, { from, ref, state }: Use, head: Head): Promise<boolean> {
  if (state !== 'cancelled') return false
  const final = await finalBlock(ledger, head)
  if (final < (ledger.deployed_at ?? 0)) return true
  const logged = await readOnce(head, `cancellations by ${from}`, async () => {
    const traces = final < head.number ? await cancelledIn(ledger, from, final + 1n, head.number, head) : []
    return new Set(traces.map((trace) => trace.ref))
  })
  if (logged.has(ref)) return true
  const [address, blockHash] = [(await statusOf(ledger, head)).contracts.references, await keptBlock(ledger, head, final)]
  const [then] = await readContract(ledger.node, {
    address,
    abi: referencesAbi,
    functionName: 'lookUp',
    args: [from, [ref]],
    blockHash,
  })
  return !then || states[then.state] !== 'cancelled'
}

/** Whether a reorg could still bring an expired number back. */
export async function isFreshlyExpired(ledger: Ledger, { from, ref, state }: Use, head: Head): Promise<boolean> {
  if (state !== 'expired') return false
  const final = await finalBlock(ledger, head)
  if (final < (ledger.deployed_at ?? 0)) return true
  const { highest, usedAt } = await readOnce(head, `window of ${from}`, async () => {
    const blockHash = await keptBlock(ledger, head, final)
    return readContract(ledger.node, {
      address: ledger.custodian,
      abi: mintAbi,
      functionName: 'windowOf',
      args: [from],
      blockHash,
    })
  })
  return usedAt > final || highest - numberOf(ref) < windowSize
}
