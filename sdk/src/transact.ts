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
  UserRejectedRequestError,
} from 'viem'
import {
  estimateGas,
  estimateMaxPriorityFeePerGas,
  getBalance,
  getBlock,
  getTransaction,
  getTransactionCount,
  readContract,
  sendRawTransaction,
  sendTransaction,
} from 'viem/actions'
import { parseAccount } from 'viem/utils'
import type { Ledger, Trestle } from './client.ts'
import { RefusedError, UnconfirmedError } from './errors.ts'
import { dollarAbi, minterAbi, vaultAbi } from './generated/abi.ts'
import { checkChain } from './ledger.ts'
import { sleep } from './sleep.ts'

/** A transaction that this many blocks have passed over is offered again, at a higher price. */
const patienceBlocks = 3n
/** Covers storage that was warm or set when gas was estimated, and is not when the call runs. */
const spareGas = 60_000n
const minTip = 1_000_000n

/** A viem account, or the address of one that the transport's wallet holds. */
export type Signer = Account | Address

export type Abortable = {
  /** Gives up, as `AbortSignal.timeout` does. It stops no transaction that has been sent. */
  signal?: AbortSignal
}

/** A call whose effect can happen only once, so that sending it too often costs only gas. */
export type Errand = Abortable & {
  to: Address
  data: Hex
  /** How many of the bridge's fees go with it. */
  transfers: number
  /** Set if it is what keeps the effect from repeating. Otherwise any nonce will do. */
  nonce?: number
  /** Reads the effect from the ledger. No receipt is trusted with that, since any of several may have had it. */
  isDone(blockNumber: bigint): Promise<boolean>
}

type Head = { hash: Hash; number: bigint; baseFeePerGas: bigint | null }

/** Offers an errand at a new head, unless its last offer deserves more time. It adds to `sent` before anything leaves. */
type Courier = (head: Head) => Promise<void>

/** Sends an errand until it is done, and returns the transactions that it sent. */
export async function transact(trestle: Trestle, ledger: Ledger, signer: Signer, errand: Errand): Promise<Hash[]> {
  await checkChain(ledger)
  const account = parseAccount(signer)
  const sent: Hash[] = []
  const offer = account.type === 'local' ? byKey(ledger, account, errand, sent) : byWallet(ledger, account, errand, sent)
  let seen: Hash | undefined
  let trouble: unknown
  while (!errand.signal?.aborted) {
    try {
      const head = await getBlock(ledger.node)
      if (head.hash !== seen) {
        if (await errand.isDone(head.number)) return sent
        seen = head.hash
        await offer(head)
      }
    } catch (error) {
      if (sent.length === 0 || error instanceof UnconfirmedError) throw error
      if (error instanceof RefusedError) throw new UnconfirmedError(error) // What was sent earlier may yet succeed.
      trouble = error
    }
    await sleep(trestle.pollingInterval, errand.signal)
  }
  throw new UnconfirmedError(trouble ?? errand.signal.reason)
}

/** The account is shared with other programs, and with this one's earlier lives, so each nonce comes from the pool. */
function byKey(ledger: Ledger, account: LocalAccount, errand: Errand, sent: Hash[]): Courier {
  const { address } = account
  let last: { nonce: number; block: bigint } | undefined
  return async (head) => {
    const included = await getTransactionCount(ledger.node, { address, blockNumber: head.number })
    const outstanding = last && included <= last.nonce ? last : undefined
    if (outstanding && head.number < outstanding.block + patienceBlocks) return

    const call = await rehearse(ledger, address, errand, head)
    const fees = await price(ledger, head, sent.length)
    if ((await getBalance(ledger.node, { address })) < call.value + call.gas * fees.maxFeePerGas) {
      throw new RefusedError(`${address} has too little coin on ${ledger.name} to pay for gas.`)
    }
    await ledger.inTurn(async () => {
      const next = await getTransactionCount(ledger.node, { address, blockTag: 'pending' })
      // The lower of the two replaces the last offer, or fills a gap that a reorg left before it.
      const nonce = errand.nonce ?? Math.min(next, outstanding?.nonce ?? next)
      const serializedTransaction = await account.signTransaction({ chainId: ledger.chain_id, nonce, ...call, ...fees })
      sent.push(keccak256(serializedTransaction))
      await sendRawTransaction(ledger.node, { serializedTransaction })
      last = { nonce, block: head.number }
    })
  }
}

/** A wallet chooses its own nonce and price, and asks its owner each time, so it is asked once. */
function byWallet(ledger: Ledger, account: Account, errand: Errand, sent: Hash[]): Courier {
  let pooledAt = 0n
  return async (head) => {
    const [hash] = sent
    if (hash) {
      const isPooled = await getTransaction(ledger.node, { hash }).then(
        (tx) => tx.blockNumber === null,
        (error) => (error instanceof TransactionNotFoundError ? false : Promise.reject(error)),
      )
      if (isPooled) pooledAt = head.number
      if (head.number > pooledAt + patienceBlocks) throw new UnconfirmedError(`transaction ${hash} failed or was dropped.`)
      return
    }
    const call = await rehearse(ledger, account.address, errand, head)
    try {
      sent.push(await sendTransaction(ledger.node, { account, ...call }))
    } catch (error) {
      throw declined(error) ?? new UnconfirmedError(error)
    }
    pooledAt = (await getBlock(ledger.node).catch(() => head)).number // Its owner may have taken many blocks to agree.
  }
}

/** A refusal, if the error is that a wallet's owner said no. */
export function declined(cause: unknown): RefusedError | undefined {
  const isNo = cause instanceof BaseError && cause.walk((inner) => inner instanceof UserRejectedRequestError)
  return isNo ? new RefusedError('The request was declined in the wallet.', { cause }) : undefined
}

/** Runs the call at the very block in which the errand was found undone, so a revert does not mean "done". */
async function rehearse(ledger: Ledger, account: Address, { to, data, transfers }: Errand, { number: blockNumber }: Head) {
  const fee = await readContract(ledger.node, { address: ledger.bridge, abi: vaultAbi, functionName: 'fee', blockNumber })
  const call = { to, data, value: fee * BigInt(transfers) }
  try {
    const gas = await estimateGas(ledger.node, { account, ...call, blockNumber, prepare: false })
    return { ...call, gas: gas + gas / 8n + spareGas }
  } catch (cause) {
    const reason = revertReason(cause)
    throw reason ? new RefusedError(`${ledger.name} would reject it with ${reason}.`, { cause }) : cause
  }
}

function revertReason(error: unknown): string | undefined {
  const { data } = Object(error instanceof BaseError && error.walk((inner) => isHex(Object(inner).data)))
  if (!data) return undefined
  try {
    const { errorName, args = [] } = decodeErrorResult({ abi: [...vaultAbi, ...minterAbi, ...dollarAbi], data })
    return `${errorName}(${args.join(', ')})`
  } catch {
    return data
  }
}

/** Prices gas, by half more for each earlier offer. */
async function price(ledger: Ledger, head: Head, offers: number) {
  const baseFee = head.baseFeePerGas ?? 0n
  if (baseFee > ledger.maxFee) throw new RefusedError(`Gas on ${ledger.name} costs more than maxFeeGwei allows.`)
  const tip = minTip + (await estimateMaxPriorityFeePerGas(ledger.node))
  const raise = (first: bigint) => {
    const raised = (first * 3n ** BigInt(offers)) / 2n ** BigInt(offers)
    return raised < ledger.maxFee ? raised : ledger.maxFee
  }
  return { maxPriorityFeePerGas: raise(tip), maxFeePerGas: raise(tip + 2n * baseFee) }
}
