import { size } from 'viem'
import { type Ledger, sourceOf, type Trestle } from '../client.ts'
import { remember } from '../model/blocks.ts'
import { RefusedError, TrestleError, UnconfirmedError, withCode } from '../model/errors.ts'
import { refOfOrder } from '../model/order.ts'
import { type Authorization, validateAuthorization } from '../paying/authorization.ts'
import { type Carrier, carrierOf, maxSignatureBytes } from '../paying/carriers.ts'
import { resultOf } from '../paying/instant.ts'
import type { SenderOptions } from '../paying/once.ts'
import { PaymentLookup, type Sent } from '../paying/paid.ts'
import { forSigned } from '../paying/routes.ts'
import { type Item, SponsoredOrders } from '../paying/sponsored.ts'
import { readHead } from '../reading/head.ts'
import { checkChain } from '../reading/ledger.ts'
import { inGroups } from '../reading/multicall.ts'
import { addressOf } from '../transactions/account.ts'
import type { Attempts } from '../transactions/job.ts'
import { noAttempts, transact } from '../transactions/transact.ts'
import { inTurn, withPayer } from '../transactions/turns.ts'
import { sending } from './abortable.ts'

export type SubmitBatchParameters = SenderOptions & { authorizations: readonly Authorization[] }

/** What `submit` would have returned for one order, or what it would have thrown. */
export type Outcome = { sent: Sent; error?: undefined } | { sent?: undefined; error: TrestleError }

/**
 * Sends many senders' signed orders in as few transactions as they fit, and pays their gas and fees from this account. A bad order
 * holds up no other. It is idempotent, and returns an outcome for each authorization, in order.
 */
export const submitBatch = sending(
  async (trestle: Trestle, { authorizations, ...payer }: SubmitBatchParameters): Promise<Outcome[]> => {
    const outcomes = new Map<Item, Outcome>()
    const entries = authorizations.map((authorization) => itemOf(trestle, authorization))
    for (const items of inRounds(entries.filter((entry) => 'lookup' in entry))) {
      const carriers = await Promise.all(items.map(({ authorization }) => carrierOf(trestle.deployment, authorization)))
      const groups: Promise<[Item, Outcome][]>[] = []
      for (const source of new Set(items.map(({ lookup }) => lookup.source))) {
        const all = items.filter(({ lookup }) => lookup.source === source)
        const head = await readHead(trestle, source, payer).catch(() => undefined) // Each group meets that failure again.
        for (const carrier of new Map(carriers.map((each) => [each.name, each])).values()) {
          const alike = items.filter(({ lookup }, i) => lookup.source === source && carriers[i]?.name === carrier.name)
          for (const group of inGroups(alike, head ? carrier.capacity(source, head) : alike.length))
            groups.push(submitGroup(trestle, payer, source, carrier, group, all))
        }
      }
      for (const [item, outcome] of (await Promise.all(groups)).flat()) outcomes.set(item, outcome)
    }
    return entries.flatMap((entry) => ('lookup' in entry ? (outcomes.get(entry) ?? []) : entry))
  },
)

function itemOf(trestle: Trestle, authorization: Authorization): Item | { error: TrestleError } {
  try {
    validateAuthorization(trestle.deployment, authorization)
    const { order, from, signature, tokenSignature = '0x' } = authorization
    if (size(signature) + size(tokenSignature) > maxSignatureBytes) {
      throw new RefusedError(`Its signatures have over ${maxSignatureBytes} bytes. Send it by itself, with submit().`)
    }
    return { authorization, lookup: new PaymentLookup(sourceOf(trestle, order.direction), from, [order]) }
  } catch (error) {
    return { error: withCode(error) }
  }
}

/** An order that repeats an earlier one's reference goes in a later round, where it finds out what became of that one. */
function inRounds(items: readonly Item[]): Item[][] {
  const [rounds, repeats]: [Item[][], Map<string, number>] = [[], new Map()]
  for (const item of items) {
    const { from, order } = item.authorization
    const key = order.direction + from.toLowerCase() + refOfOrder(order)
    const round = repeats.get(key) ?? 0
    repeats.set(key, round + 1)
    rounds[round] ??= []
    rounds[round].push(item)
  }
  return rounds
}

async function submitGroup(
  trestle: Trestle,
  { account, ...options }: SenderOptions,
  source: Ledger,
  carrier: Carrier,
  items: Item[],
  all: Item[],
): Promise<[Item, Outcome][]> {
  const [orders, attempts] = [new SponsoredOrders(trestle, source, account, carrier, items, all), noAttempts(account)]
  const job = { ...options, isSponsored: true, check: orders.check.bind(orders), next: orders.next.bind(orders) }
  let failure: unknown
  try {
    await checkChain(source)
    await withPayer(source, addressOf(account), (payer) =>
      inTurn(payer, options, () => transact(trestle, source, account, payer, job, attempts)),
    )
  } catch (error) {
    failure = options.signal?.aborted && !(error instanceof TrestleError) ? new UnconfirmedError(options.signal.reason) : error
  }
  const conclude = async (item: Item): Promise<[Item, Outcome]> => [
    item,
    await outcomeOf(trestle, options, item, item.wasOffered ? attempts : noAttempts(account), failure),
  ]
  return Promise.all(items.map(conclude))
}

async function outcomeOf(
  trestle: Trestle,
  options: Omit<SenderOptions, 'account'>,
  { lookup, isUsed, error }: Item,
  attempts: Attempts,
  failure: unknown,
): Promise<Outcome> {
  try {
    if (!isUsed) throw error ?? failure
    const sent = await resultOf(forSigned(trestle), lookup, options, attempts)
    remember(trestle.seen, sent.minBlock)
    return { sent }
  } catch (cause) {
    const isInDoubt = attempts.hashes.length > 0 && !(cause instanceof UnconfirmedError)
    return { error: isInDoubt ? new UnconfirmedError(cause) : withCode(cause) }
  }
}
