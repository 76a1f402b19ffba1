// Refuses orders that would revert, or that would end in a refund or a debt, before anything is signed.
import { type Address, zeroAddress } from 'viem'
import { readContract } from 'viem/actions'
import { fromUnits, toUnits } from './amount.ts'
import { type Direction, destinationOf, type Ledger, type Trestle } from './client.ts'
import { dollarAbi, minterAbi, vaultAbi } from './generated/abi.ts'
import { type Head, readHead, refuse } from './head.ts'
import { inGroups } from './history.ts'
import { checkChain, ifReverted, laneOf, type Status, statusOf, taggedBlock, tokenBalance } from './ledger.ts'
import { type Order, totalOf } from './order.ts'
import type { PaymentLookup } from './paid.ts'
import { capWait, outlasts } from './queue.ts'

/** The phase of a successor to which its predecessor has not handed over yet. */
const waiting = 0
/** The seconds that a Vault with a finality tag adds to each deadline. */
const tagAllowance = 2 * 3600

/** It reads the source at the block where the orders were found unpaid, so that an earlier attempt's success causes no refusal. */
export async function admit(trestle: Trestle, lookup: PaymentLookup, head: Head): Promise<void> {
  const { source, orders } = lookup
  const outbox = await admitAtSource(lookup, head)
  const overrun = orders[0].direction === 'deposits' ? await tagOverrun(source, outbox, head) : 0
  for (const order of orders) admitWait(head, order, overrun, `Finality on ${source.name} is late, and`)

  const destination = destinationOf(trestle, orders[0].direction)
  if (!destination) return
  const [, there] = await Promise.all([checkChain(destination), readHead(trestle, destination, {})])
  const waits = await admitAtDestination(destination, outbox, orders, there)
  for (const order of orders) admitWait(there, order, overrun + (waits[laneOf(outbox, order)] ?? 0), `${destination.name}'s caps`)
}

async function admitAtSource({ source, from, orders }: PaymentLookup, head: Head): Promise<Status> {
  const [status, held] = await Promise.all([statusOf(source, head.hash), tokenBalance(source, from, head.hash)])
  if (status.successor !== zeroAddress) {
    refuse(head, `The bridge is closed, and its successor on ${source.name} is ${status.successor}. Use that bridge.`)
  }
  if (status.phase === waiting) {
    refuse(head, `The bridge is not open yet on ${source.name}, because its predecessor has not handed over.`)
  }
  refuseIfPaused(source, status, head)
  for (const order of orders) {
    if (toUnits(order.amount) < status.terms.minimum) {
      refuse(head, `${order.amount} is less than the smallest transfer, ${fromUnits(status.terms.minimum)}.`)
    }
    if (laneOf(status, order) < 0) {
      refuse(head, `${order.amount} is more than the largest transfer, ${fromUnits(status.laneLimits[2])}. Send it in parts.`)
    }
  }
  const needed = totalOf(orders)
  if (held < needed) refuse(head, `${from} has ${fromUnits(held)} on ${source.name}, and needs ${fromUnits(needed)}.`)
  return status
}

/** The seconds of a deposit's lifetime that a late finality tag uses up. */
async function tagOverrun(ledger: Ledger, { finalityTag }: Status, head: Head): Promise<number> {
  if (finalityTag === 0) return 0
  const tagged = await taggedBlock(ledger, finalityTag)
  return Math.max(0, Number(head.timestamp - tagged.timestamp) - tagAllowance)
}

function admitWait(head: Head, { direction, ignoreQueue, lifetime }: Order, wait: number, culprit: string): void {
  if (direction !== 'deposits' || ignoreQueue || !outlasts(wait, lifetime)) return
  refuse(
    head,
    `${culprit} would hold the deposit for about ${Math.round(wait / 60)} minutes, so it would be refunded and not minted. ` +
      'Try again later, give it a longer lifetime, or set ignoreQueue.',
  )
}

function refuseIfPaused({ name }: Ledger, { paused }: Status, head: Head): void {
  if (paused) refuse(head, `The bridge is paused on ${name}. Try again once it has resumed.`)
}

/** Returns the seconds for which the caps would hold the orders of each lane. */
async function admitAtDestination(
  ledger: Ledger,
  outbox: Status,
  orders: PaymentLookup['orders'],
  head: Head,
): Promise<number[]> {
  const [inbox, hourly] = await Promise.all([
    statusOf(ledger, head.hash),
    readContract(ledger.node, { address: ledger.bridge, abi: vaultAbi, functionName: 'hourlySpending', blockHash: head.hash }),
  ])
  refuseIfPaused(ledger, inbox, head)
  for (const group of inGroups([...new Set(orders.map(({ to }) => to))])) {
    await Promise.all(group.map((to) => admitRecipient(ledger, orders[0].direction, to, head)))
  }

  const { limits, burstRoom } = inbox.allowance
  const inFlight = outbox.outbox.map(({ value }, lane) => {
    const ours = totalOf(orders.filter((order) => laneOf(outbox, order) === lane))
    return Math.max(0, Number(value - (inbox.cursors[lane]?.value ?? 0n))) + Number(ours)
  })
  const caps = { dailyCap: Number(limits.daily), burstCap: Number(limits.burst), refill: limits.refillSeconds }
  const queue = { ...caps, inFlight, burstRoom: burstRoom.map(Number), hourly: hourly.map(Number), now: Number(head.timestamp) }
  return inFlight.map((_, lane) => capWait(queue, lane))
}

async function admitRecipient(
  { name, node, bridge, token }: Ledger,
  direction: Direction,
  to: Address,
  head: Head,
): Promise<void> {
  const asked = { args: [to], blockHash: head.hash } as const
  if (direction === 'deposits') {
    const isRefused = await readContract(node, { ...asked, address: bridge, abi: minterAbi, functionName: 'refused' })
    if (isRefused) refuse(head, `${name} refuses to credit ${to}, so the deposit would only be refunded.`)
  } else {
    const isBlocked = readContract(node, { ...asked, address: token, abi: dollarAbi, functionName: 'isBlacklisted' })
    if (await isBlocked.catch(ifReverted(false))) {
      refuse(head, `The dollar's issuer blocks ${to}, so the money would be owed to it and not paid.`)
    }
  }
}
