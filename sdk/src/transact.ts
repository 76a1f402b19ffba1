import {
  type Account,
  type Address,
  BaseError,
  decodeErrorResult,
  type Hash,
  type Hex,
  isHex,
  keccak256,
  type LocalAccount,
  TransactionNotFoundError,
  TransactionReceiptNotFoundError,
  type TypedDataDefinition,
  UserRejectedRequestError,
} from 'viem'
import {
  estimateGas,
  estimateMaxPriorityFeePerGas,
  getBalance,
  getBlock,
  getTransaction,
  getTransactionCount,
  getTransactionReceipt,
  sendTransaction,
} from 'viem/actions'
import { parseAccount } from 'viem/utils'
import type { Ledger, Trestle } from './client.ts'
import { FailingAuthorizationError, RefusedError, UnconfirmedError } from './errors.ts'
import { dollarAbi, minterAbi, referencesAbi, vaultAbi } from './generated/abi.ts'
import { checkChain, ifCurrent, kindOf } from './ledger.ts'
import { sleep } from './sleep.ts'
import { broadcast, type Fees, isOverFeeCap, isUnderpriced, offersEnough, speedUp } from './stuck.ts'

/** A transaction that is still pending after this many blocks gets a fee bump. */
const feeBumpBlocks = 3n
/** After this many blocks, a call speeds up what holds it up. A sender that still runs would have done so itself. */
const speedUpBlocks = 10n
/** A call gives up on a transaction that another, which it did not send, has held up for this many blocks. */
const heldUpBlocks = 50n
/** Covers storage that was warm or set when gas was estimated, and is not when the call runs. */
const spareGas = 60_000n
const minTip = 1_000_000n
/** How often the room above the base fee is halved. An eighth of it still covers the rise of one full block. */
const maxCuts = 3
/** After a check that took this many milliseconds, the state of its block may soon be pruned. */
const staleAfter = 15_000
/** A ledger may make no empty blocks, so its newest is looked at again after this many milliseconds. */
const idleAfter = 30_000
/** The milliseconds for which a wallet's transaction or proposal is awaited. It may be stuck, or have been dropped unseen. */
const walletPatience = 600_000
/** Bounds what a sender can make its sponsor spend, by accepting its signature only in simulations. */
const maxSponsoredFailures = 3
/** Bounds that whatever the node says, since a revert whose receipt it denies looks like a lost nonce. */
const maxSponsoredNonces = 10

export const contested = 'another payment has used the reference, and is not final yet.'

/** A smart account that is a contract, such as a Safe or an ERC-4337 account, driven by its own library. */
export type ContractAccount = {
  type: 'contract'
  address: Address
  /** Makes the account perform a call. The hash may be that of a transaction, a user operation or a proposal. */
  sendTransaction(call: { to: Address; data: Hex; value: bigint }): Promise<Hash>
  /** Returns a signature that the account's ERC-1271 `isValidSignature` accepts. */
  signTypedData(typed: TypedDataDefinition): Promise<Hex>
}

/** A viem account, the address of one that the transport's wallet holds, or a contract. */
export type Signer = Account | Address | ContractAccount

export const addressOf = (signer: Signer): Address => (typeof signer === 'string' ? signer : signer.address)

export const isContractAccount = (signer: Signer): signer is ContractAccount =>
  typeof signer !== 'string' && signer.type === 'contract'

export type Abortable = {
  /** Cancels the call, as with `AbortSignal.timeout`. A transaction that has been sent may still be mined. */
  signal?: AbortSignal
}

/** `contested` means that something else has taken the call's place, in a block that a reorg may undo. */
export type Progress = 'undone' | 'contested' | 'done'

/** A contract call whose effect can happen only once, so that sending it too often costs only gas. */
export type IdempotentCall = Abortable & {
  /** Reads the effect from the ledger's state. A receipt cannot show it, since any of several attempts may have succeeded. */
  check(head: Head): Promise<Progress>
  /** Returns what to send, at a block where `check` has just found the call undone. */
  next(head: Head): Promise<Step>
  /** Somebody else's code may decide whether it succeeds. */
  isSponsored?: boolean
}

/** The call that has the effect, or an approval that must come before it. `spareGas` is added to its estimate. */
export type Step = { to: Address; data: Hex; value: bigint; spareGas: bigint; isApproval?: boolean }

export type Head = { hash: Hash; parentHash: Hash; number: bigint; timestamp: bigint; baseFeePerGas: bigint | null }

/** What has been sent for one call. */
export type Attempts = {
  /** Approvals are left out, because they move no money. */
  hashes: Hash[]
  hasStarted: boolean
  /** The hashes came from a wallet, which may have replaced its transaction, or have named a proposal. */
  isOpaque: boolean
}

/** Sends the call, unless the last attempt is still recent. The head is new, unless the ledger `isIdle`. */
type Submit = (head: Head, isIdle: boolean) => Promise<void>

/** Sends a call until its effect is on the ledger, and returns what it sent. */
export async function transact(trestle: Trestle, ledger: Ledger, signer: Signer, call: IdempotentCall) {
  await checkChain(ledger)
  const account = isContractAccount(signer) ? signer : parseAccount(signer)
  const sent: Attempts = { hashes: [], hasStarted: false, isOpaque: account.type !== 'local' }
  const submit =
    account.type === 'local'
      ? submitWithKey(trestle, ledger, account, call, sent)
      : submitWithWallet(trestle, ledger, account, call, sent)
  let seen: { hash: Hash; at: number } | undefined
  let lastError: unknown
  while (!call.signal?.aborted) {
    try {
      const recent = seen && Date.now() - seen.at < idleAfter ? seen.hash : undefined
      const { head, progress } = await checkAtHead(ledger, async (head) => (head.hash === recent ? 'undone' : call.check(head)))
      if (progress === 'done') return sent
      if (head.hash !== recent) {
        const isIdle = head.hash === seen?.hash
        seen = { hash: head.hash, at: Date.now() }
        if (progress === 'undone') await submit(head, isIdle)
        else lastError = contested
      }
    } catch (error) {
      if (!sent.hasStarted || error instanceof UnconfirmedError) throw error
      // An earlier attempt may still be in the mempool.
      if (error instanceof RefusedError) throw sent.hashes.length > 0 ? new UnconfirmedError(error) : error
      lastError = error
    }
    await sleep(trestle.pollingInterval, call.signal)
  }
  throw new UnconfirmedError(lastError ?? call.signal.reason)
}

/** Runs a check at the newest block, and again at a newer one if it took so long that the first is too old to go on with. */
export async function checkAtHead({ node }: Ledger, check: (head: Head) => Promise<Progress>) {
  for (let isFirst = true; ; isFirst = false) {
    const [startedAt, head] = [Date.now(), await getBlock(node)]
    const progress = await check(head)
    if (progress !== 'undone' || !isFirst || Date.now() - startedAt < staleAfter) return { head, progress }
  }
}

/** Other programs and earlier runs may use the same account, so each nonce comes from the node's mempool. */
function submitWithKey(trestle: Trestle, ledger: Ledger, account: LocalAccount, call: IdempotentCall, sent: Attempts): Submit {
  const { address } = account
  let last: { nonce: number; block: bigint; fees: Fees; bumps: number } | undefined
  let front: { nonce: number; since: bigint } | undefined
  let waitingSince = 0n
  let bumps = 0
  // After a node has refused a fee as too high, as geth does above 1 ETH, the next offer leaves less room above the base fee.
  let cuts = 0
  const byNonce = new Map<number, Set<Hash>>()
  const nextNonce = () => getTransactionCount(ledger.node, { address, blockTag: 'pending' })
  return async (head, isIdle) => {
    const included = await getTransactionCount(ledger.node, { address, blockHash: head.hash })
    const outstanding = last && included <= last.nonce ? last : undefined
    if (!outstanding || front?.nonce !== included) front = { nonce: included, since: head.number }
    if (!outstanding) waitingSince = head.number
    const isHeldUp = outstanding && included < outstanding.nonce
    if (isHeldUp && head.number >= waitingSince + speedUpBlocks) {
      // That transaction may be larger than this call's, and meet the node's fee cap sooner. A node need not show its mempool,
      // and a failure here must not stop this call's own fee bumps.
      for (let its = Math.min(cuts, maxCuts); its <= maxCuts; its++) {
        const failure = await speedUp(ledger, account, included, await price(ledger, head, 0, its), sent.hashes).catch(
          (error) => error,
        )
        if (!isOverFeeCap(failure)) break
      }
    }
    if (isHeldUp && head.number >= front.since + heldUpBlocks) {
      throw new UnconfirmedError(`it waits behind the stuck transaction of ${address} with nonce ${included}. Replace that one.`)
    }
    const isOverdue = outstanding && head.number >= outstanding.block + feeBumpBlocks
    if (isOverdue && isHeldUp && (await nextNonce()) > outstanding.nonce) {
      // It is in the mempool, and no fee gets it past the nonce before it.
      if (offersEnough(outstanding.fees, await price(ledger, head, 0, cuts))) return
    }
    if (isOverdue)
      bumps = outstanding.bumps + 1 // An offer that the node refused was passed over by no block.
    // An idle ledger makes no block for a transaction that its node has lost.
    else if (outstanding && !(isIdle && (await nextNonce()) <= outstanding.nonce)) return

    const step = await call.next(head)
    if (call.isSponsored && (await keepsFailing(ledger, byNonce, included))) throw new FailingAuthorizationError()
    const refuse = ifCurrent(trestle, ledger, head)
    const [request, fees, balance] = await Promise.all([
      simulate(ledger, address, step, head),
      price(ledger, head, bumps, cuts),
      getBalance(ledger.node, { address }),
    ]).catch(refuse)
    if (balance < request.value + request.gas * fees.maxFeePerGas) {
      refuse(new RefusedError(`${address} has too little coin on ${ledger.name} to pay for gas.`))
    }
    await ledger.inTurn(async () => {
      const next = await nextNonce()
      // The lower nonce replaces the last attempt, or fills a gap that a reorg left before it.
      const nonce = Math.min(next, outstanding?.nonce ?? next)
      if (call.isSponsored && !byNonce.has(nonce) && byNonce.size >= maxSponsoredNonces) {
        throw new UnconfirmedError(`${address} may have paid for ${byNonce.size} transactions, so check its node first.`)
      }
      const serializedTransaction = await account.signTransaction({ chainId: ledger.chain_id, nonce, ...request, ...fees })
      sent.hasStarted = true
      if (!step.isApproval) {
        const hash = keccak256(serializedTransaction)
        sent.hashes.push(hash)
        byNonce.set(nonce, new Set(byNonce.get(nonce)).add(hash))
      }
      await broadcast(ledger, address, included, serializedTransaction).catch((error) => {
        if (isOverFeeCap(error)) cuts++
        // Another process may hold the nonce. A node that merely fails is no reason to pay more.
        else if (isUnderpriced(error) && outstanding) outstanding.bumps++
        else if (isUnderpriced(error)) bumps++
        throw error
      })
      last = { nonce, block: head.number, fees, bumps }
    })
  }
}

/**
 * Whether too many of the nonces that blocks have used went to a transaction that reverted. One that was replaced has no
 * receipt. A receipt that cannot be read counts as a revert.
 */
async function keepsFailing({ node }: Ledger, byNonce: Map<number, Set<Hash>>, included: number): Promise<boolean> {
  const used = [...byNonce].filter(([nonce]) => nonce < included)
  if (used.length < maxSponsoredFailures) return false
  const hasFailed = (hash: Hash) =>
    getTransactionReceipt(node, { hash }).then(
      ({ status }) => status === 'reverted',
      (error) => !(error instanceof TransactionReceiptNotFoundError),
    )
  let failures = 0
  for (const [, hashes] of used) {
    if ((await Promise.all([...hashes].map(hasFailed))).includes(true)) failures++
  }
  return failures >= maxSponsoredFailures
}

/** A wallet chooses its own nonce and gas price, and prompts its owner each time, so it is asked only when the call changes. */
function submitWithWallet(
  trestle: Trestle,
  ledger: Ledger,
  account: Account | ContractAccount,
  call: IdempotentCall,
  sent: Attempts,
): Submit {
  let last: { data: Hex; hash: Hash; pooledAt: bigint; sentAt: number } | undefined
  let isContract = false
  return async (head) => {
    const step = await call.next(head)
    if (last?.data === step.data) {
      const isPooled = await getTransaction(ledger.node, { hash: last.hash }).then(
        (tx) => tx.blockNumber === null,
        (error) => (error instanceof TransactionNotFoundError ? isContract : Promise.reject(error)),
      )
      if (isPooled) last.pooledAt = head.number
      if (head.number > last.pooledAt + feeBumpBlocks)
        throw new UnconfirmedError(`transaction ${last.hash} failed or was dropped.`)
      if (Date.now() - last.sentAt > walletPatience) throw new UnconfirmedError(`${last.hash} is still in no block.`)
      return
    }
    isContract = (await kindOf(ledger, account.address)) === 'contract'
    const request = await simulate(ledger, account.address, step, head).catch(ifCurrent(trestle, ledger, head))
    const sending =
      account.type === 'contract' ? account.sendTransaction(request) : sendTransaction(ledger.node, { account, ...request })
    const hash = await sending.catch((error) => Promise.reject(declined(error) ?? new UnconfirmedError(error)))
    sent.hasStarted = true
    if (!step.isApproval) sent.hashes.push(hash)
    // The owner may have taken many blocks to confirm.
    last = { data: step.data, hash, sentAt: Date.now(), pooledAt: (await getBlock(ledger.node).catch(() => head)).number }
  }
}

/** Returns a RefusedError if the wallet's owner rejected the request. */
export function declined(cause: unknown): RefusedError | undefined {
  const isNo = cause instanceof BaseError && cause.walk((inner) => inner instanceof UserRejectedRequestError)
  return isNo ? new RefusedError('The request was declined in the wallet.', { cause }) : undefined
}

/** Simulates the call at the same block at which it was found undone, so a revert cannot mean that it is already done. */
async function simulate(ledger: Ledger, account: Address, step: Step, { number: blockNumber }: Head) {
  const request = { to: step.to, data: step.data, value: step.value }
  try {
    const gas = await estimateGas(ledger.node, { account, ...request, blockNumber, prepare: false })
    return { ...request, gas: gas + gas / 8n + spareGas + step.spareGas }
  } catch (cause) {
    const reason = revertReason(cause)
    throw reason ? new RefusedError(`${ledger.name} would reject it with ${reason}.`, { cause }) : cause
  }
}

function revertReason(error: unknown): string | undefined {
  const { data } = Object(error instanceof BaseError && error.walk((inner) => isHex(Object(inner).data)))
  if (!data) return undefined
  try {
    const { errorName, args = [] } = decodeErrorResult({ abi: [...vaultAbi, ...minterAbi, ...referencesAbi, ...dollarAbi], data })
    return `${errorName}(${args.join(', ')})`
  } catch {
    return data
  }
}

/** Returns the gas price, raised by 50% for each fee bump. */
async function price(ledger: Ledger, head: Head, bumps: number, cuts: number) {
  const baseFee = head.baseFeePerGas ?? 0n
  if (baseFee > ledger.maxFee) throw new RefusedError(`Gas on ${ledger.name} costs more than maxFeeGwei allows.`)
  const tip = minTip + (await estimateMaxPriorityFeePerGas(ledger.node))
  const raise = (first: bigint) => {
    const raised = (first * 3n ** BigInt(bumps)) / 2n ** BigInt(bumps)
    return raised < ledger.maxFee ? raised : ledger.maxFee
  }
  const room = (raise(tip + 2n * baseFee) - baseFee) >> BigInt(Math.min(cuts, maxCuts))
  return { maxPriorityFeePerGas: raise(tip) < room || cuts === 0 ? raise(tip) : room, maxFeePerGas: baseFee + room }
}
