// A stray fill awaits a deposit that the source lacks. A caller who does not know the lot can find it only in the calldata of the fill,
// by way of the destination's logs. That search is bounded, so it finds recent fills, and those that were made by a plain call.
import {
  type Address,
  decodeFunctionData,
  erc20Abi,
  getAbiItem,
  type Hash,
  type Hex,
  isAddressEqual,
  keccak256,
  size,
  TransactionNotFoundError,
  toFunctionSelector,
  zeroAddress,
} from 'viem'
import { getLogs, getTransaction } from 'viem/actions'
import { destinationOf, type Ledger, type Trestle } from '../client.ts'
import { fillsAbi, minterModulesAbi } from '../generated/abi.ts'
import { toUnits } from '../model/amount.ts'
import type { ReadOptions } from '../model/blocks.ts'
import { endsOf } from '../model/deployment.ts'
import { isNumbered, refPlus } from '../model/numbered.ts'
import { refOfOrder } from '../model/order.ts'
import { field, paymentSize } from '../model/payment.ts'
import { maxFillFeeBps } from '../model/terms.ts'
import type { Abortable } from '../plumbing/poll.ts'
import { type Head, readHead, refuse } from '../reading/head.ts'
import type { Status } from '../reading/ledger.ts'
import { readMany } from '../reading/multicall.ts'
import { paidRefsOf, type ReferenceState, type Use } from '../reading/uses.ts'
import { lotId, ownLotsOf } from './filled.ts'
import type { Subject } from './paid.ts'

/** Nearly every provider allows a range of so many blocks. */
const searchedBlocks = 2000n
const [mostLogs, mostFills] = [2000, 64]
const fill = getAbiItem({ abi: minterModulesAbi, name: 'fill' })

type View = { ledger: Ledger; head: Head }

/** A payment that a filler has made. Nothing on the destination has the `ref` of a text that is not its lot's first. */
type Stray = { lot: Hash; lotSize: number; ref?: Hash; to: Address; units: bigint; tx: Hash }

const mayHave = (stray: Stray, ref: Hash): boolean => (stray.ref ? stray.ref === ref : !isNumbered(ref))

function rangeOf({ ledger, head }: View): { fromBlock: bigint; toBlock: bigint; isWhole: boolean } {
  const [first, deployed] = [head.number - searchedBlocks + 1n, BigInt(ledger.deployed_at ?? 0)]
  return { fromBlock: first > deployed ? first : deployed, toBlock: head.number, isWhole: first <= deployed }
}

/** Returns a bit for each payment of some lots that awaits its deposit. */
async function unpaidOf({ ledger, head }: View, lots: readonly Hash[]): Promise<bigint[]> {
  const address = ledger.route.brindle.fills
  if (!address || lots.length === 0) return []
  const reads = lots.map((lot) => ({ address, abi: fillsAbi, functionName: 'fillOf', args: [lot] }) as const)
  return (await readMany(ledger, head.hash, reads)).map(({ result, error }) => {
    if (!result) throw error
    return result[1]
  })
}

async function inputOf({ node }: Ledger, hash: Hash): Promise<Hex> {
  try {
    return (await getTransaction(node, { hash })).input
  } catch (error) {
    if (error instanceof TransactionNotFoundError) return '0x' // Nodes forget old ones.
    throw error
  }
}

/** Returns a sender's stray payments that some transactions have made, and whether it could read them all. */
async function strayIn(
  home: View,
  there: View,
  from: Address,
  hashes: readonly Hash[],
): Promise<{ stray: Stray[]; areAll: boolean }> {
  const distinct = [...new Set(hashes)]
  const calls = await Promise.all(distinct.slice(-mostFills).map(async (tx) => ({ tx, data: await inputOf(there.ledger, tx) })))
  const fills = calls.filter(({ data }) => data.startsWith(toFunctionSelector(fill)))
  const lots = fills
    .flatMap(({ tx, data }) => decodeFunctionData({ abi: [fill], data }).args[1].map((lot) => ({ ...lot, tx })))
    .filter(({ sender }) => isAddressEqual(sender, from))
    .map((lot) => ({ ...lot, id: lotId(from, lot.ref, lot.offer, keccak256(lot.payments)) }))
  const [ids, firsts] = [lots.map(({ id }) => id), lots.map(({ ref }) => ref)]
  const [unpaid, paid] = await Promise.all([unpaidOf(there, ids), paidRefsOf(home.ledger, from, firsts, home.head)])
  const stray = lots.flatMap(({ id, ref, payments, tx }, i) => {
    const lotSize = size(payments) / paymentSize
    return Array.from({ length: paid.has(ref) ? 0 : lotSize }, (_, place) => ({
      ...{ lot: id, lotSize, tx, ref: place === 0 ? ref : isNumbered(ref) ? refPlus(ref, place) : undefined },
      ...{ to: field(payments, place * paymentSize, 20), units: BigInt(field(payments, place * paymentSize + 20, 5)) },
    })).filter((_, place) => ((unpaid[i] ?? 0n) >> BigInt(place)) & 1n)
  })
  return { stray, areAll: fills.length === distinct.length }
}

/** Refuses fast deposits that a filler may have paid in another lot. */
export async function admitNoStrayFill(subject: Subject, status: Status, head: Head, there: View): Promise<void> {
  const { source, from, orders } = subject
  if (!orders[0].fast) return
  const [event, to] = [getAbiItem({ abi: erc20Abi, name: 'Transfer' }), [...new Set(orders.map((order) => order.to))]]
  const { fromBlock, toBlock } = rangeOf(there)
  const logs = await getLogs(there.ledger.node, {
    address: there.ledger.token,
    event,
    args: { to },
    fromBlock,
    toBlock,
    strict: true,
  })
  const isLike = ({ args }: (typeof logs)[number]) =>
    args.from !== zeroAddress &&
    orders.some((order) => {
      const units = toUnits(order.amount)
      return (
        isAddressEqual(order.to, args.to) &&
        args.value <= units &&
        args.value >= units - (units * BigInt(maxFillFeeBps)) / 10_000n
      )
    })
  const hashes = logs.filter(isLike).map((log) => log.transactionHash)
  const { stray } = await strayIn({ ledger: source, head }, there, from, hashes)
  const lotOf = ownLotsOf(subject, status)
  for (const order of orders) {
    const [ref, units] = [refOfOrder(order), toUnits(order.amount)]
    const like = stray.find((one) => one.units === units && isAddressEqual(one.to, order.to) && mayHave(one, ref))
    if (like && !stray.some(({ lot }) => lot === lotOf.get(ref))) {
      refuse(
        there.head,
        'already_filled',
        `A filler has paid ${order.to} this amount in ${like.tx}, for a fast deposit that was then dropped. ` +
          `To repay that filler and pay nobody twice, send its ${like.lotSize} payments again as they were.`,
      )
    }
  }
}

/** Says of one sender's deposits that the source has not paid whether a filler has, or that the destination does not show it. */
export async function withStrayFills(
  trestle: Trestle,
  source: Ledger,
  uses: readonly Use[],
  states: ReferenceState[],
  options: ReadOptions & Abortable,
): Promise<{ states: ReferenceState[]; mayBeFilled: boolean[] }> {
  const isUnpaid = states.map(
    (state) => source.side === 'ashgrove' && !!source.route.brindle.fills && ['unused', 'cancelled'].includes(state),
  )
  const [from, unread] = [uses[0]?.from, { stray: [], areAll: false }]
  const { stray, areAll } =
    from && isUnpaid.includes(true) ? await strayOf(trestle, source, from, options).catch(() => unread) : unread
  const isFilled = uses.map((use, i) => isUnpaid[i] && stray.some(({ ref }) => ref === use.ref))
  return {
    states: states.map((state, i) => (isFilled[i] ? 'filled' : state)),
    mayBeFilled: uses.map(({ ref }, i) => !!isUnpaid[i] && !isFilled[i] && (!areAll || stray.some((one) => mayHave(one, ref)))),
  }
}

async function strayOf(
  trestle: Trestle,
  source: Ledger,
  from: Address,
  options: ReadOptions & Abortable,
): ReturnType<typeof strayIn> {
  const ledger = destinationOf(trestle, 'deposits')
  if (!ledger) return { stray: [], areAll: false }
  const [head, far] = await Promise.all([readHead(trestle, source, options), readHead(trestle, ledger, options)])
  const [there, event] = [{ ledger, head: far }, getAbiItem({ abi: minterModulesAbi, name: 'Filled' })]
  const { fromBlock, toBlock, isWhole } = rangeOf(there)
  const logs = await getLogs(ledger.node, { address: endsOf(ledger), event, fromBlock, toBlock, strict: true })
  const newest = logs.slice(-mostLogs)
  const unpaid = await unpaidOf(
    there,
    newest.map(({ args }) => args.lot),
  )
  const hashes = newest.filter((_, i) => unpaid[i]).map((log) => log.transactionHash)
  const { stray, areAll } = await strayIn({ ledger: source, head }, there, from, hashes)
  return { stray, areAll: areAll && isWhole && newest.length === logs.length && !far.behind }
}
