// Contract reads that the actions share. The Vault and the Minter have the same outbox, so the Vault's ABI reads both.
import {
  type Address,
  BaseError,
  ContractFunctionZeroDataError,
  type Hash,
  isAddressEqual,
  toHex,
  zeroAddress,
  zeroHash,
} from 'viem'
import { call, getBlock, getChainId, getCode, readContract } from 'viem/actions'
import { fromUnits, toUnits } from './amount.ts'
import { answer, needsTime } from './api.ts'
import type { Direction, Ledger, Trestle } from './client.ts'
import { describe, RefusedError, TrestleError } from './errors.ts'
import { dollarAbi, minterAbi, vaultAbi } from './generated/abi.ts'
import { inGroups, type Payment } from './history.ts'
import { type Order, totalOf } from './order.ts'
import type { PaymentLookup } from './paid.ts'
import { capWait, outlasts } from './queue.ts'
import { sleep } from './sleep.ts'
import type { Abortable, Head } from './transact.ts'

/** The phase of a successor to which its predecessor has not handed over yet. */
const waiting = 0
/** A `maxHeadAge` of more seconds says that a ledger may make no empty blocks. */
const idleHeadAge = 300
/** The seconds for which a block of such a ledger is awaited. */
const idleWait = 30
/** The seconds for which the signers' time is awaited. */
const witnessWait = 10
/** The most seconds by which a ledger is taken to stamp its blocks ahead. */
const maxAhead = 30
/** How often an action is refused on an old block, after a new one has been seen, before it gives up. */
const maxStaleTries = 5
/** The contract of EIP-2935, which most chains have. It gives the hashes of the 8,191 blocks before the one that it is called at. */
const historyContract = '0x0000F90827F1C53a10cb7A02335B175320002935'
const recalledWithin = 8191n
/** The most headers that are read to check a payment which a reorg of any length may have replaced. */
const maxDeepWalk = 20_000n

/** Checks the node's chain ID before each action, because a browser wallet can switch chains at any time. */
export async function checkChain(ledger: Ledger): Promise<void> {
  const id = await getChainId(ledger.node)
  if (id !== ledger.chain_id) {
    throw new RefusedError(`The wallet or node is on chain ${id}, and ${ledger.name} is chain ${ledger.chain_id}.`)
  }
}

/** Throws that something is not known, if the block that it would rest on is too old. */
export function checkAge({ maxHeadAge }: Trestle, { name }: Ledger, head: Head, what: string): void {
  const age = Math.round(Date.now() / 1000 - Number(head.timestamp))
  if (age > maxHeadAge) {
    throw new TrestleError(`${what} is not known, because the node's newest block of ${name} is ${age} seconds old.`)
  }
}

/** The ledger and block that a refusal rests on. */
const premises = new WeakMap<RefusedError, { ledger: Ledger; head: Head }>()

/** The refusals that also rest on an answer which names no block, so that a node which lags may have given it. */
const unpinned = new WeakSet<RefusedError>()

/** Passes on a refusal only if its block is recent. An old block may send an order, since the contract checks that again. */
export function ifCurrent(trestle: Trestle, ledger: Ledger, head: Head) {
  return (error: unknown): never => {
    if (error instanceof RefusedError) {
      checkAge(trestle, ledger, head, stillHolds(error))
      premises.set(error, { ledger, head })
    }
    throw error
  }
}

const stillHolds = ({ message }: RefusedError) => `${message} But whether that still holds`

const mayLag = ({ name }: Ledger, refusal: RefusedError) =>
  new TrestleError(
    `${stillHolds(refusal)} is not known, because a node of ${name} that lags may have answered. Nothing was sent.`,
  )

/** A refusal may rest on a node that has just been cut off. So the action is tried again once that node has a new block. */
export async function unlessStale<T>(trestle: Trestle, signal: AbortSignal | undefined, action: () => Promise<T>): Promise<T> {
  const [asked, shown] = [Date.now(), new Map<Ledger, Head>()]
  for (let stale = 0; ; ) {
    try {
      return await action()
    } catch (error) {
      const premise = error instanceof RefusedError && premises.get(error)
      if (!premise) throw error
      const { ledger, head } = premise
      const current = shown.get(ledger)
      if (!current) shown.set(ledger, await newBlock(trestle, { ...premise, asked, signal }, stillHolds(error)))
      else if (head.timestamp >= current.timestamp) throw unpinned.has(error) ? mayLag(ledger, error) : error
      // The transport has more than one node, and the one that lags has answered again.
      else if (++stale < maxStaleTries) await sleep(trestle.pollingInterval, signal)
      else throw new TrestleError(`${stillHolds(error)} is not known, because a node of ${ledger.name} lags behind another.`)
    }
  }
}

type Question = Abortable & { ledger: Ledger; head: Head; asked: number }

/**
 * Returns a block that was made after a question. Until there is one, a node that lags or is cut off passes for current. The limit
 * on a head's age ends the wait, and bounds its length. A ledger that may idle is given `idleWait`.
 */
export async function newBlock(trestle: Trestle, { ledger, head: seen, asked, signal }: Question, what: string): Promise<Head> {
  // By a slow clock, a head does not grow too old.
  const began = performance.now()
  const giveUpAt = began + 1000 * (trestle.maxHeadAge > idleHeadAge ? idleWait : trestle.maxHeadAge)
  checkAge(trestle, ledger, seen, what)
  const since = Math.floor(Math.max(asked, (await witnessed(trestle, signal, what)).time) / 1000) + 1
  for (let least: number | undefined; ; ) {
    const head = await getBlock(ledger.node)
    checkAge(trestle, ledger, head, what)
    if (head.hash !== seen.hash && Number(head.timestamp) >= since) {
      // SECURITY: a ledger that stamps its blocks ahead makes a node that lags look current. A block's number depends on no clock.
      least ??= await signersHead(trestle, { ledger, signal, began }, what)
      if (head.number >= least || Number(head.timestamp) >= since + maxAhead) {
        await checkChain(ledger) // The block may be that of a chain to which the wallet has switched.
        return head
      }
    }
    await sleep(trestle.pollingInterval, signal)
    if (signal?.aborted || performance.now() > giveUpAt) {
      throw new TrestleError(`${what} is not known, because ${ledger.name} has shown no new block since.`)
    }
  }
}

/** The block that the signers had reached after a moment, or 0 if the API has none. */
async function signersHead(
  trestle: Trestle,
  { ledger, signal, began }: Abortable & { ledger: Ledger; began: number },
  what: string,
): Promise<number> {
  for (; ; await sleep(trestle.pollingInterval, signal)) {
    const elapsed = (performance.now() - began) / 1000
    const { status } = await witnessed(trestle, signal, what)
    const heard = status[ledger === trestle.ledgers.deposits ? 'ashgrove' : 'brindle']?.signers_head
    if (!heard || heard.age_s <= elapsed) return heard?.block ?? 0
    if (signal?.aborted || elapsed > witnessWait) {
      throw new TrestleError(`${what} is not known, because the API has not heard the signers since.`)
    }
  }
}

/** The present, as an API replica has it from three signers. This clock may be slow, and the node may lag by as much. */
async function witnessed(trestle: Trestle, signal: AbortSignal | undefined, what: string) {
  const giveUpAt = performance.now() + 1000 * witnessWait
  for (; ; await sleep(trestle.pollingInterval, signal)) {
    let reason = 'The API does not hear three signers.'
    try {
      const status = await answer(trestle.api.GET('/v1/status', { signal, headers: { [needsTime]: 'yes' } }))
      const time = Date.parse(status.time ?? '')
      if (!Number.isNaN(time)) return { time, status }
    } catch (error) {
      reason = describe(error)
    }
    if (signal?.aborted || performance.now() > giveUpAt) {
      throw new TrestleError(`${what} is not known, because nobody confirms the time, so the node may lag unnoticed. ${reason}`)
    }
  }
}

export function statusOf({ node, bridge }: Ledger, blockHash: Hash) {
  return readContract(node, { address: bridge, abi: vaultAbi, functionName: 'status', blockHash })
}

export type Status = Awaited<ReturnType<typeof statusOf>>

/** Whether the bridge takes all of some payments for final. The rule is that of Confirmations in the Go package `protocol`. */
export async function areFinal(ledger: Ledger, payments: readonly Payment[], head: Head): Promise<boolean> {
  const { confirmations, finalityTag } = await statusOf(ledger, head.hash)
  const { current, previous, changedAt } = confirmations
  const tagged = finalityTag === 0 ? head : await taggedBlock(ledger, finalityTag)
  const arePassed = payments.every(({ lane, block }) => {
    const depth = (depths: readonly number[]) => BigInt(depths[finalityTag === 0 ? lane : 2] ?? Math.max(...depths))
    const isDeep = head.number + 1n >= block + depth(current) && head.number + 1n >= changedAt + depth(previous)
    return isDeep && block <= tagged.number
  })
  return arePassed && (await areLinked(ledger, head, tagged))
}

/**
 * Throws unless some payments are on a head's branch. The rule is that of `link` in the Go package `client`.
 *
 * SECURITY: a load balancer can ask a node that is still on a replaced branch for logs. There the reference may have paid otherwise.
 */
export async function checkOnBranch(ledger: Ledger, payments: readonly Payment[], head: Head): Promise<void> {
  const { node, name } = ledger
  for (const [hash, number] of new Map(payments.map(({ blockHash, block }) => [blockHash, block]))) {
    if (hash === head.hash || hash === head.parentHash || (await recall(ledger, head, number)) === hash) continue
    const { confirmations, finalityTag } = await statusOf(ledger, head.hash)
    const { current, previous, changedAt } = confirmations
    const depth = BigInt(Math.max(...current, ...previous))
    let top: Named = head
    if (node.transport.type !== 'webSocket' && (finalityTag !== 0 || number <= changedAt)) {
      top = await leapBack(ledger, head, number)
      if (top.number - number > maxDeepWalk) {
        throw new Error(
          `The node of ${name} shows a payment in block ${number}, which is too far back to check through it. ` +
            'Use a WebSocket or an archive node, and no new reference.',
        )
      }
    } else if (number + depth < head.number) top = await getBlock(node, { blockNumber: number + depth })
    if (number > head.number || !(await areLinked(ledger, top, { number, hash }))) {
      throw new Error(
        `The node of ${name} shows a payment in block ${number} of another branch than its newest block's. Try again.`,
      )
    }
  }
}

type Named = Pick<Head, 'number' | 'hash'>

/** The hash of an earlier block, if the node has the state at a later one and that keeps it. */
async function recall({ node }: Ledger, { hash: blockHash }: Named, number: bigint): Promise<Hash | undefined> {
  const asked = { to: historyContract, data: toHex(number, { size: 32 }), blockHash } as const
  const { data } = await call(node, asked).catch(() => ({ data: undefined }))
  return data === zeroHash ? undefined : data
}

/** A head's ancestor at some height, or the nearest to it that the node has the states to recall. */
async function leapBack(ledger: Ledger, head: Head, to: bigint): Promise<Named> {
  if (head.number - to <= recalledWithin) return head
  if ((await recall(ledger, head, head.number - 1n)) !== head.parentHash) return head
  let from: Named = head
  while (from.number > to) {
    const number = from.number - to > recalledWithin ? from.number - recalledWithin : to
    const hash = await recall(ledger, from, number)
    if (!hash) break
    from = { number, hash }
  }
  return from
}

/** Whether one block descends from the other. A tag can be of another branch than the head, after a reorg or behind a load balancer. */
async function areLinked(ledger: Ledger, a: Named, b: Named): Promise<boolean> {
  const [older, newer] = a.number < b.number ? [a, b] : [b, a]
  if (older.number + 1n < newer.number && (await recall(ledger, newer, older.number)) === older.hash) return true
  const numbers = Array.from({ length: Number(newer.number - older.number) }, (_, i) => newer.number - BigInt(i))
  let { hash } = newer
  for (const group of inGroups(numbers)) {
    const blocks = await Promise.all(group.map((blockNumber) => getBlock(ledger.node, { blockNumber }).catch(() => undefined)))
    for (const block of blocks)
      hash = (block?.hash === hash ? block : await getBlock(ledger.node, { blockHash: hash })).parentHash
  }
  return hash === older.hash
}

function taggedBlock({ node }: Ledger, finalityTag: number) {
  return getBlock(node, { blockTag: finalityTag === 1 ? 'safe' : 'finalized' })
}

/** The lane of an order, or -1 if it is too large for any. */
export function laneOf({ laneLimits }: Status, { amount }: Order): number {
  return laneLimits.findIndex((limit) => toUnits(amount) <= limit)
}

export function tokenBalance({ node, token }: Ledger, owner: Address, blockHash?: Hash): Promise<bigint> {
  return readContract(node, { address: token, abi: dollarAbi, functionName: 'balanceOf', args: [owner], blockHash })
}

/** The ERC-20 allowance that an owner has given the bridge's contract. */
export function allowance({ node, token, bridge }: Ledger, owner: Address, { hash: blockHash }: Head): Promise<bigint> {
  return readContract(node, { address: token, abi: dollarAbi, functionName: 'allowance', args: [owner, bridge], blockHash })
}

/** Turns the failure of a call that the contract itself refused into a value. A failure of the node remains an error. */
export function ifReverted<T>(value: T) {
  return (error: unknown): T => {
    if (!(error instanceof BaseError)) throw error
    if (/revert/i.test(error.details) || error.walk((inner) => inner instanceof ContractFunctionZeroDataError)) return value
    throw error
  }
}

/** Whether the dollar can be moved by its holder's signature, as USDC can and USDT cannot. */
export function hasEip3009({ node, token }: Ledger): Promise<boolean> {
  const query = { address: token, abi: dollarAbi, functionName: 'authorizationState', args: [zeroAddress, zeroHash] } as const
  return readContract(node, query).then(() => true, ifReverted(false))
}

/**
 * Whether the dollar may refuse an account's signature. It may have no EIP-3009 at all. A token such as USDC asks an account's
 * code about any signature, and an EIP-7702 delegate may reject its own key's.
 */
export async function prefersAllowance(ledger: Ledger, owner: Address): Promise<boolean> {
  const [kind, signs] = await Promise.all([kindOf(ledger, owner), hasEip3009(ledger)])
  return kind !== 'plain' || !signs
}

/** Whether an account is a contract, or has delegated to one by EIP-7702. */
export async function kindOf({ node }: Ledger, address: Address, blockHash?: Hash): Promise<'plain' | 'delegated' | 'contract'> {
  const code = await getCode(node, blockHash ? { address, blockHash } : { address })
  if (!code) return 'plain'
  return code.startsWith('0xef0100') ? 'delegated' : 'contract'
}

/**
 * Refuses orders that would revert now, or that would end in a refund or a debt. It reads the source at the block where they
 * were found unpaid, so that the success of an earlier attempt cannot cause a refusal.
 */
export async function admit(trestle: Trestle, lookup: PaymentLookup, head: Head, isContract: ContractCheck): Promise<void> {
  const { source, orders } = lookup
  const status = await admitAtSource(lookup, head).catch(ifCurrent(trestle, source, head))
  const destination = trestle.ledgers[orders[0].direction === 'deposits' ? 'payouts' : 'deposits']
  if (destination) {
    const [there] = await Promise.all([getBlock(destination.node), checkChain(destination)])
    await admitAtDestination(destination, status, orders, there).catch(ifCurrent(trestle, destination, there))
  }
  if (orders[0].direction === 'deposits')
    await admitUnderTag(source, status, orders, head).catch(ifCurrent(trestle, source, head))
  await admitOwnAddress(trestle, lookup, head, isContract) // It comes last, since it may ask a wallet for a signature.
}

async function admitAtSource({ source, from, orders }: PaymentLookup, head: Head): Promise<Status> {
  const [status, held] = await Promise.all([statusOf(source, head.hash), tokenBalance(source, from, head.hash)])
  if (status.successor !== zeroAddress) {
    throw new RefusedError(`The bridge is closed, and its successor on ${source.name} is ${status.successor}. Use that bridge.`)
  }
  if (status.phase === waiting) {
    throw new RefusedError(`The bridge is not open yet on ${source.name}, because its predecessor has not handed over.`)
  }
  refuseIfPaused(source, status)
  for (const order of orders) {
    if (toUnits(order.amount) < status.terms.minimum) {
      throw new RefusedError(`${order.amount} is less than the smallest transfer, ${fromUnits(status.terms.minimum)}.`)
    }
    if (laneOf(status, order) < 0) {
      const largest = fromUnits(status.laneLimits[2])
      throw new RefusedError(`${order.amount} is more than the largest transfer, ${largest}. Send it in parts.`)
    }
  }
  const needed = totalOf(orders)
  if (held < needed) throw new RefusedError(`${from} has ${fromUnits(held)} on ${source.name}, and needs ${fromUnits(needed)}.`)
  return status
}

/** A Vault with a finality tag adds two hours to each deadline. A tag that is later than that uses up the deposit's lifetime. */
async function admitUnderTag(ledger: Ledger, { finalityTag }: Status, orders: readonly Order[], head: Head): Promise<void> {
  if (finalityTag === 0) return
  const tagged = await taggedBlock(ledger, finalityTag)
  const lag = Number(head.timestamp - tagged.timestamp)
  if (orders.some((order) => !order.ignoreQueue && outlasts(lag - 2 * 3600, order.lifetime))) {
    const refusal = new RefusedError(
      `Finality on ${ledger.name} is ${Math.round(lag / 60)} minutes behind, so the deposit would be refunded and not minted. ` +
        'Try again later, give it a longer lifetime, or set ignoreQueue.',
    )
    // No call asks for the tag as of a block, and only a WebSocket keeps to the node that gave the head.
    if (ledger.node.transport.type !== 'webSocket') unpinned.add(refusal)
    throw refusal
  }
}

/** Whether a sender is a contract, although the node shows no code for it at a head. */
export type ContractCheck = (head: Head) => Promise<boolean>

/** No key controls a contract's address, so on a ledger without that contract nobody can spend what it holds. */
async function admitOwnAddress(trestle: Trestle, lookup: PaymentLookup, head: Head, isContract: ContractCheck): Promise<void> {
  const { source, from } = lookup
  if (!paysItself(lookup)) return
  // SECURITY: a node that lags may have given the head, or may answer for the latest block, or both. So no code proves no key.
  const kinds = await Promise.all([kindOf(source, from, head.hash), kindOf(source, from)])
  const hasCode = kinds.includes('contract')
  if (hasCode || (!kinds.includes('delegated') && (await isContract(head)))) await admitContract(trestle, lookup, hasCode)
}

/** The same for a sender whose signature is not by its key. It reads nothing at the head, whose state may be gone by now. */
export async function admitKeyless(trestle: Trestle, lookup: PaymentLookup): Promise<void> {
  if (!paysItself(lookup)) return
  const kind = await kindOf(lookup.source, lookup.from)
  if (kind !== 'delegated') await admitContract(trestle, lookup, kind === 'contract')
}

const paysItself = ({ from, orders }: PaymentLookup) => orders.some(({ to }) => isAddressEqual(to, from))

/** A sender without code may also be a key whose EIP-7702 delegation no node shows yet. */
async function admitContract(trestle: Trestle, { source, from, orders }: PaymentLookup, hasCode: boolean): Promise<void> {
  const unproven =
    `The account has not shown that a key controls ${from}. If it is a contract on ${source.name}, nobody may be able to spend ` +
    'what it gets on the other ledger. Name another recipient, or, for an EIP-7702 account, try again once its delegation shows.'
  const destination = trestle.ledgers[orders[0].direction === 'deposits' ? 'payouts' : 'deposits']
  if (!destination) {
    throw new RefusedError(
      hasCode
        ? `${from} is a contract, which may not exist on the other ledger. Name another recipient, or add that ledger's transport.`
        : `${unproven} For a contract that is on both ledgers, add the other's transport.`,
    )
  }
  const [there] = await Promise.all([getBlock(destination.node), checkChain(destination)])
  if ((await kindOf(destination, from, there.hash)) === 'plain') {
    const reason = `${from} is a contract on ${source.name} and not on ${destination.name}. Name another recipient.`
    ifCurrent(trestle, destination, there)(new RefusedError(hasCode ? reason : unproven))
  }
}

function refuseIfPaused({ name }: Ledger, { paused }: Status): void {
  if (paused) throw new RefusedError(`The bridge is paused on ${name}. Try again once it has resumed.`)
}

async function admitAtDestination(ledger: Ledger, outbox: Status, orders: PaymentLookup['orders'], head: Head): Promise<void> {
  const { direction } = orders[0]
  const [inbox, hourly] = await Promise.all([
    statusOf(ledger, head.hash),
    readContract(ledger.node, { address: ledger.bridge, abi: vaultAbi, functionName: 'hourlySpending', blockHash: head.hash }),
  ])
  refuseIfPaused(ledger, inbox)
  for (const group of inGroups([...new Set(orders.map(({ to }) => to))])) {
    await Promise.all(group.map((to) => admitRecipient(ledger, direction, to, head.hash)))
  }

  const { limits, burstRoom } = inbox.allowance
  const inFlight = outbox.outbox.map(({ value }, lane) => {
    const ours = totalOf(orders.filter((order) => laneOf(outbox, order) === lane))
    return Math.max(0, Number(value - (inbox.cursors[lane]?.value ?? 0n))) + Number(ours)
  })
  const caps = { dailyCap: Number(limits.daily), burstCap: Number(limits.burst), refill: limits.refillSeconds }
  const queue = { ...caps, inFlight, burstRoom: burstRoom.map(Number), hourly: hourly.map(Number), now: Number(head.timestamp) }
  for (const order of orders) {
    const wait = capWait(queue, laneOf(outbox, order))
    if (order.direction === 'deposits' && !order.ignoreQueue && outlasts(wait, order.lifetime)) {
      throw new RefusedError(
        `${ledger.name}'s caps would hold the deposit for about ${Math.round(wait / 60)} minutes, so it would be refunded and not ` +
          'minted. Try again later, give it a longer lifetime, or set ignoreQueue.',
      )
    }
  }
}

async function admitRecipient(
  { name, node, bridge, token }: Ledger,
  direction: Direction,
  to: Address,
  blockHash: Hash,
): Promise<void> {
  if (direction === 'deposits') {
    if (await readContract(node, { address: bridge, abi: minterAbi, functionName: 'refused', args: [to], blockHash })) {
      throw new RefusedError(`${name} refuses to credit ${to}, so the deposit would only be refunded.`)
    }
  } else if (
    await readContract(node, { address: token, abi: dollarAbi, functionName: 'isBlacklisted', args: [to], blockHash }).catch(
      ifReverted(false),
    )
  ) {
    throw new RefusedError(`The dollar's issuer blocks ${to}, so the money would be owed to it and not paid.`)
  }
}
