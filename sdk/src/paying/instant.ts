// SECURITY: a gateway's instant payment stands for a deposit, though only Brindle records its text. So a deposit with a text is
// sent only once Brindle, or the API, has shown that it would not pay one again.
import { type Address, type Hash, parseAbi } from 'viem'
import { readContract } from 'viem/actions'
import { ApiError, answer, type Schemas } from '../api.ts'
import type { Ledger, Trestle } from '../client.ts'
import { toUnits } from '../model/amount.ts'
import type { ReadOptions } from '../model/blocks.ts'
import { CannotTellError, describe, RefusedError } from '../model/errors.ts'
import type { Order } from '../model/order.ts'
import { refOf } from '../model/reference.ts'
import { ConflictError } from '../model/used.ts'
import { type Abortable, nextTick } from '../plumbing/poll.ts'
import { checkCurrent, type Head, readHead } from '../reading/head.ts'
import { checkChain, statusOf } from '../reading/ledger.ts'
import { inGroups } from '../reading/multicall.ts'
import { paidUsesOf, type ReferenceState, type Use } from '../reading/uses.ts'
import { isFinal, paymentsOf, type Told, tellPayment } from './paid.ts'

type Text = { from: Address; reference: string }
type Instant = Text & Told & { isFinal: boolean }

const unknown = 'Whether the reference has been paid instantly'
const lastLinkAbi = parseAbi(['function lastLink(address) view returns (uint256)'])
const refsPerRequest = 50
/** The seconds for which replicas that are over their rate are asked again. */
const busyPatience = 30

/** Returns the refusal of each deposit whose text has been paid instantly. */
export async function paidInstantly(
  trestle: Trestle,
  source: Ledger,
  deposits: readonly { from: Address; order: Order }[],
  brindle?: { ledger: Ledger; head: Head },
): Promise<Map<Order, ConflictError>> {
  const texts = deposits.flatMap(({ from, order: { reference } }) => (reference ? { from, reference } : []))
  const refusals = new Map<Order, ConflictError>()
  if (texts.length === 0) return refusals
  for (const paid of await (brindle ? byNode(brindle.ledger, texts, brindle.head) : byApi(trestle, source, texts))) {
    for (const { from, order } of deposits) {
      if (from === paid.from && order.reference === paid.reference)
        refusals.set(order, new ConflictError(paid.sentence, [paid.used]))
    }
  }
  return refusals
}

/** Returns the states of one sender's references, with each deposit's text that has been paid instantly as `paid`. */
export async function withInstant(
  trestle: Trestle,
  source: Ledger,
  uses: readonly Use[],
  options: ReadOptions & Abortable,
): Promise<{ states: ReferenceState[]; areInstantFinal: boolean }> {
  const texts = uses.flatMap(({ from, reference, state }) =>
    source.side === 'ashgrove' && typeof reference === 'string' && state !== 'paid' ? { from, reference } : [],
  )
  async function find(brindle?: Ledger): Promise<Instant[]> {
    if (!brindle) return byApi(trestle, source, texts)
    const [head] = await Promise.all([readHead(trestle, brindle, options), checkChain(brindle)])
    return byNode(brindle, texts, head)
  }
  const instant = texts.length > 0 ? await find(trestle.ledgers.payouts) : []
  const paid = new Set<Use['reference']>(instant.map(({ reference }) => reference))
  return {
    states: uses.map(({ reference, state }) => (paid.has(reference) ? 'paid' : state)),
    areInstantFinal: instant.every((each) => each.isFinal),
  }
}

async function byNode(brindle: Ledger, texts: Text[], head: Head): Promise<Instant[]> {
  if (head.behind && (await hasTreasury(brindle, texts, head))) checkCurrent(head, unknown)
  const uses = await paidUsesOf(brindle, texts, head)
  const found = uses.map(async (use) => {
    const final = await isFinal(brindle, use, head)
    return (await paymentsOf(brindle, use, head))
      .filter(({ lane }) => lane === undefined)
      .map((payment) => ({ from: use.from, reference: String(use.reference), isFinal: final, ...tellPayment(use, payment) }))
  })
  return (await Promise.all(found)).flat()
}

/** A gateway links its batches. Nobody else's deposits wait for a node of Brindle to catch up. */
async function hasTreasury(brindle: Ledger, texts: Text[], head: Head): Promise<boolean> {
  const address = (await statusOf(brindle, head)).contracts.references
  const call = { address, abi: lastLinkAbi, functionName: 'lastLink', blockHash: head.hash } as const
  const links = sendersOf(texts).map((from) => readContract(brindle.node, { ...call, args: [from] }))
  return (await Promise.all(links)).some(Boolean)
}

const sendersOf = (texts: Text[]): Address[] => [...new Set(texts.map(({ from }) => from))]

async function byApi(trestle: Trestle, source: Ledger, texts: Text[]): Promise<Instant[]> {
  if (!trestle.api.hasReplicas) {
    const advice = 'Give the client a transport for brindle or an `api`, or use a numbered reference.'
    throw new RefusedError(`${unknown} is not known. ${advice}`, { code: 'invalid_config' })
  }
  const found: Instant[] = []
  for (const from of sendersOf(texts)) {
    const own = new Map(texts.filter((text) => text.from === from).map((text) => [refOf(text.reference), text]))
    for (const refs of inGroups([...own.keys()], refsPerRequest)) {
      for (const { ref, tx, recipient, amount, final } of await ask(trestle, source, from, refs)) {
        const text = own.get(ref)
        if (text) found.push({ ...text, isFinal: final, ...tellPayment(text, { tx, recipient, amount: toUnits(amount) }) })
      }
    }
  }
  return found
}

async function ask({ api }: Trestle, source: Ledger, sender: Address, refs: Hash[]): Promise<Schemas['InstantPayment'][]> {
  const params = { query: { sender, refs: refs.join() as Hash } }
  const request = () => answer(api.GET('/v1/instant-payments', { params })).catch((error: unknown) => ({ error }))
  for (let waited = 0; ; waited++) {
    const reply = await source.unlessAborted(request)
    if ('payments' in reply) return reply.payments
    if (!(reply.error instanceof ApiError && reply.error.status === 429) || waited === busyPatience) {
      throw new CannotTellError(`${unknown} is not known. ${describe(reply.error)}`)
    }
    await source.unlessAborted(() => nextTick(1000))
  }
}
