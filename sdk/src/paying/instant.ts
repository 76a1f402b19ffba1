// SECURITY: gateways up to 0.3.0 paid texts instantly, in place of deposits, and only Brindle records those. So a deposit with a
// text is sent only once Brindle, or the API, has shown that it would not pay one again.
import { type Address, type Hash, parseAbi } from 'viem'
import { readContract } from 'viem/actions'
import type { Schemas } from '../api.ts'
import type { Ledger, Trestle } from '../client.ts'
import { toUnits } from '../model/amount.ts'
import type { ReadOptions } from '../model/blocks.ts'
import { RefusedError } from '../model/errors.ts'
import type { Order } from '../model/order.ts'
import { refOf } from '../model/reference.ts'
import { ConflictError, ReferenceUsedError } from '../model/used.ts'
import type { Abortable } from '../plumbing/poll.ts'
import { checkCurrent, type Head, readHead } from '../reading/head.ts'
import { checkChain, statusOf } from '../reading/ledger.ts'
import { inGroups } from '../reading/multicall.ts'
import { refsPerRequest, unanswered } from '../reading/shared-api.ts'
import { paidUsesOf, type ReferenceState, type Use } from '../reading/uses.ts'
import type { Attempts } from '../transactions/job.ts'
import { type PaymentLookup, paymentsOf, type Sent, type Told, tellPayment } from './paid.ts'
import { withRoutes } from './routes.ts'

type Text = { from: Address; reference: string }
type Options = ReadOptions & Abortable
type Known = Pick<Use, 'from' | 'reference' | 'state'>
type Instant = Text & Told
/** Only the API lists the `filled`. A transport is searched for them in filled.ts. */
type Found = { paid: Instant[]; filled?: Schemas['DroppedFill'][] }

const unknown = 'Whether the reference has been paid instantly'
const lastLinkAbi = parseAbi(['function lastLink(address) view returns (uint256)'])

/** Returns the refusal of each deposit whose text has been paid instantly, and the dropped fills that the API names with those. */
export async function paidInstantly(
  trestle: Trestle,
  source: Ledger,
  deposits: readonly { from: Address; order: Order }[],
  brindle?: { ledger: Ledger; head: Head },
): Promise<Pick<Found, 'filled'> & { refusals: Map<Order, ConflictError> }> {
  const texts = deposits.flatMap(({ from, order: { reference } }) => (reference ? { from, reference } : []))
  const refusals = new Map<Order, ConflictError>()
  if (texts.length === 0) return { refusals }
  const found = await (brindle ? byNode(brindle.ledger, texts, brindle.head) : byApi(trestle, source, texts))
  for (const paid of found.paid) {
    for (const { from, order } of deposits) {
      if (from === paid.from && order.reference === paid.reference)
        refusals.set(order, new ConflictError(paid.sentence, [paid.used]))
    }
  }
  return { refusals, filled: found.filled }
}

/** Returns the states of one sender's references, with each deposit's text that has been paid instantly as `paid`. */
export async function withInstant(
  trestle: Trestle,
  source: Ledger,
  uses: readonly Known[],
  options: Options,
): Promise<ReferenceState[]> {
  const [texts, brindle] = [unpaidTexts(source, uses), trestle.ledgers.payouts]
  const find = async () =>
    brindle ? byNode(brindle, texts, await headOf(trestle, brindle, options)) : byApi(trestle, source, texts)
  const paid = new Set<Use['reference']>((texts.length > 0 ? (await find()).paid : []).map(({ reference }) => reference))
  return uses.map(({ reference, state }) => (paid.has(reference) ? 'paid' : state))
}

/** Is the lookup's `result`, but calls no reference cancelled which has been paid in another way, or is another route's. */
export async function resultOf(trestle: Trestle, lookup: PaymentLookup, options: Options, attempts?: Attempts): Promise<Sent> {
  try {
    return lookup.result(attempts)
  } catch (error) {
    const [{ source, from }, used] = [lookup, error instanceof ReferenceUsedError ? error.used : []]
    const ended = used.flatMap(({ reference, state }) => (state === 'paid' ? [] : { from, reference, state }))
    const head = () => readHead(trestle, source, options)
    const states = await withRoutes(trestle, source, ended, await withInstant(trestle, source, ended, options), head)
    if (!states.includes('paid')) throw error
    throw new RefusedError('The reference is cancelled here, but an instant payment or another route has paid it.')
  }
}

/** Returns the texts for which an instant payment could stand. */
function unpaidTexts(source: Ledger, uses: readonly Known[]): Text[] {
  return uses.flatMap(({ from, reference, state }) =>
    source.side === 'ashgrove' && typeof reference === 'string' && state !== 'paid' ? { from, reference } : [],
  )
}

async function headOf(trestle: Trestle, brindle: Ledger, options: Options): Promise<Head> {
  return (await Promise.all([readHead(trestle, brindle, options), checkChain(brindle)]))[0]
}

async function byNode(brindle: Ledger, texts: Text[], head: Head): Promise<Found> {
  if (head.behind && (await hasTreasury(brindle, texts, head))) checkCurrent(head, unknown)
  const uses = await paidUsesOf(brindle, texts, head)
  const found = uses.map(async (use) => {
    return (await paymentsOf(brindle, use, head))
      .filter(({ lane }) => lane === undefined)
      .map((payment) => ({ from: use.from, reference: String(use.reference), ...tellPayment(use, payment) }))
  })
  return { paid: (await Promise.all(found)).flat() }
}

/** A gateway links its batches. Nobody else's deposits wait for a node of Brindle to catch up. */
async function hasTreasury(brindle: Ledger, texts: Text[], head: Head): Promise<boolean> {
  const address = (await statusOf(brindle, head)).contracts.references
  const call = { address, abi: lastLinkAbi, functionName: 'lastLink', blockHash: head.hash } as const
  const links = sendersOf(texts).map((from) => readContract(brindle.node, { ...call, args: [from] }))
  return (await Promise.all(links)).some(Boolean)
}

const sendersOf = (texts: Text[]): Address[] => [...new Set(texts.map(({ from }) => from))]

async function byApi(trestle: Trestle, source: Ledger, texts: Text[]): Promise<Found> {
  const found: Required<Found> = { paid: [], filled: [] }
  for (const from of sendersOf(texts)) {
    const own = new Map(texts.filter((text) => text.from === from).map((text) => [refOf(text.reference), text]))
    for (const refs of inGroups([...own.keys()], refsPerRequest)) {
      const { payments, filled = [] } = await ask(trestle, source, from, refs)
      found.filled.push(...filled)
      for (const { ref, tx, recipient, amount } of payments) {
        const text = own.get(ref)
        if (text) found.paid.push({ ...text, ...tellPayment(text, { tx, recipient, amount: toUnits(amount) }) })
      }
    }
  }
  return found
}

async function ask(
  { api, sharedApi }: Trestle,
  source: Ledger,
  sender: Address,
  refs: Hash[],
): Promise<Schemas['InstantPayments']> {
  if (!api.hasReplicas) {
    const advice = `Give the client a transport for ${source.route.name} or an \`api\`, or use a numbered reference.`
    throw new RefusedError(`${unknown} is not known. ${advice}`, { code: 'invalid_config' })
  }
  return sharedApi.payments(sender, refs, source.unlessAborted).catch((error) => {
    throw unanswered(`${unknown} is not known.`, error)
  })
}
