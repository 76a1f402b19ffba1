// A transaction that an earlier run left in the mempool holds up every later one of its account, once the fees have outgrown it.
import {
  type Address,
  type Hash,
  type Hex,
  isAddressEqual,
  keccak256,
  type LocalAccount,
  pad,
  parseTransaction,
  type RpcTransaction,
  recoverAddress,
  serializeTransaction,
  type Transport,
  toFunctionSelector,
  toHex,
  withTimeout,
} from 'viem'
import { sendRawTransaction } from 'viem/actions'
import type { Ledger } from './client.ts'
import { minterAbi, vaultAbi } from './generated/abi.ts'

export type Fees = { maxFeePerGas: bigint; maxPriorityFeePerGas: bigint }

type Content = Partial<Record<'pending' | 'queued', Record<number, RpcTransaction>>>

/** `isByHash` means that no node showed it in its mempool. */
type Pooled = RpcTransaction & { isByHash: boolean }

const paysOnce = ['depositFor', 'depositMany', 'burnFor', 'burnMany']

/** The milliseconds that each node has to show its mempool. */
const poolTimeout = 5000

export const offersEnough = (offer: Fees, market: Fees): boolean =>
  offer.maxFeePerGas >= market.maxFeePerGas && offer.maxPriorityFeePerGas >= market.maxPriorityFeePerGas

export const isOverFeeCap = (error: unknown) => /exceeds the configured cap|fee cap exceeded/i.test(String(error))
export const isUnderpriced = (error: unknown) =>
  /underpriced|fee too low|less than block base fee|could not replace existing|ReplacementNotAllowed/i.test(String(error))
const isKnown = (error: unknown) =>
  /already ?known|already imported|known transaction|existing tx with same hash/i.test(String(error))
const isRateLimit = (error: unknown) =>
  /Status: 429|rate limit|rate exceeded|request limit|too many requests/i.test(String(error))
/** An HTTP status or a JSON-RPC error, as against a node that cannot be reached. */
const isAnswer = (error: unknown) => Object(error).status > 0 || Object(error).code <= -32000 || isRateLimit(error)

type Node = Pick<ReturnType<Transport>, 'request'>

/** The nodes that a `fallback` transport lists, or else the transport's one. */
function nodesOf(node: Node, value?: Record<string, unknown>): Node[] {
  const listed = value?.transports as ReturnType<Transport>[] | undefined
  return listed?.flatMap((each) => nodesOf(each, each.value)) ?? [node]
}

/** Sends a transaction, and remembers its hash unless its fees are refused. The nonces below `included` are forgotten. */
export async function broadcast(ledger: Ledger, account: Address, included: number, serializedTransaction: Hex): Promise<void> {
  const [signed, hash] = [ledger.signed.get(account) ?? new Map<Hash, number>(), keccak256(serializedTransaction)]
  for (const [old, nonce] of signed) if (nonce < included) signed.delete(old)
  ledger.signed.set(account, signed.set(hash, parseTransaction(serializedTransaction).nonce ?? 0))
  await sendRawTransaction(ledger.node, { serializedTransaction }).catch((error) => {
    if (isOverFeeCap(error) || isUnderpriced(error)) signed.delete(hash)
    throw error
  })
}

/**
 * Asks by hash for what this client has signed with a nonce, and returns what every node that answers still has.
 *
 * SECURITY: a node that lacks it may hold a wallet's replacement, which cannot be seen.
 */
async function stillPooled({ node, signed }: Ledger, account: Address, nonce: number): Promise<RpcTransaction[]> {
  const hashes = [...(signed.get(account) ?? [])].flatMap(([hash, its]) => (its === nonce ? [hash] : []))
  const askAll = async (hash: Hash) => {
    const ask = ({ request }: Node) => request({ method: 'eth_getTransactionByHash', params: [hash] })
    const answers = await Promise.all(
      nodesOf(node, node.transport).map((each) => withTimeout(() => ask(each), { timeout: poolTimeout }).catch(() => [])),
    )
    return answers.includes(null) ? [] : (answers.flat() as RpcTransaction[])
  }
  return (await Promise.all(hashes.map(askAll))).flat()
}

/**
 * Offers a transaction to every node again. Tells whether some node has it now, and none refused it.
 *
 * SECURITY: a provider may give a transaction by its hash after it was replaced. Its mempool then refuses to take it back.
 * An empty mempool would take it, so the nodes that count its nonce as taken are asked first, and then those that gave no count.
 * Among several of those, the empty one cannot be told from the others. So it goes no further, unless they all are down.
 */
async function isUnrefused({ node }: Ledger, account: Address, nonce: number, signed: Hex): Promise<boolean> {
  const offer = ({ request }: Node) => request({ method: 'eth_sendRawTransaction', params: [signed] }, { retryCount: 0 })
  const lookUp = ({ request }: Node) =>
    request({ method: 'eth_getTransactionByHash', params: [keccak256(signed)] }, { retryCount: 0 })
  const [nodes, counted] = [nodesOf(node, node.transport), new Set<Node>()]
  const offerIfTaken = async (each: Node) => {
    const count = await each.request({ method: 'eth_getTransactionCount', params: [account, 'pending'] })
    counted.add(each)
    return Number(count) > nonce && offer(each)
  }
  const askAll = (ask: (each: Node) => Promise<unknown>, asked = nodes) =>
    Promise.allSettled(asked.map((each) => withTimeout(() => ask(each), { timeout: poolTimeout })))
  const isRefusal = (answer: PromiseSettledResult<unknown>) => answer.status === 'rejected' && isUnderpriced(answer.reason)
  if ((await askAll(offerIfTaken)).some(isRefusal)) return false
  const uncounted = nodes.filter((each) => !counted.has(each))
  const isUp = (answer: PromiseSettledResult<unknown>) => answer.status === 'fulfilled' || isAnswer(answer.reason)
  if (uncounted.length > 1 && (await askAll(lookUp, uncounted)).some(isUp)) return false
  if ((await askAll(offer, uncounted)).some(isRefusal)) return false
  const answers = await askAll(offer)
  const errors = answers.flatMap((answer) => (answer.status === 'rejected' && !isKnown(answer.reason) ? [answer.reason] : []))
  return errors.length < answers.length && !errors.some(isUnderpriced)
}

/**
 * Returns the best offer that the nodes hold for a nonce, or nothing if they hold different calls.
 *
 * SECURITY: a node may still hold a call that the account has cancelled. A higher fee for it would replace what took its place.
 */
async function pooledAt(ledger: Ledger, account: Address, nonce: number): Promise<Pooled | undefined> {
  const { node } = ledger
  const read = async ({ request }: Node) => {
    const { pending, queued } = await request<{ Method: string; Parameters: [Address]; ReturnType: Content }>({
      method: 'txpool_contentFrom',
      params: [account],
    })
    return pending?.[nonce] ?? queued?.[nonce] ?? []
  }
  // Some nodes that have no txpool methods serve this one. Others give only a hash.
  const readByNonce = async ({ request }: Node) => {
    const found = await request<{ Method: string; Parameters: [Address, Hex]; ReturnType: RpcTransaction | Hash | null }>({
      method: 'eth_getTransactionBySenderAndNonce',
      params: [account, toHex(nonce)],
    })
    return found && typeof found === 'object' ? found : []
  }
  const answers = nodesOf(node, node.transport).flatMap((each) =>
    [read, readByNonce].map((ask) => withTimeout(() => ask(each), { timeout: poolTimeout }).catch(() => [])),
  )
  const [shown, remembered] = await Promise.all([Promise.all(answers), stillPooled(ledger, account, nonce)])
  const isByHash = shown.flat().length === 0
  const held = isByHash ? remembered : shown.flat()
  if (new Set(held.map(({ to, value, input }) => `${to} ${value} ${input}`.toLowerCase())).size > 1) return undefined
  const [best] = held.sort((a, b) => Number(b.maxFeePerGas) - Number(a.maxFeePerGas))
  return best && { ...best, isByHash }
}

/** Whether a call is one that the clients send. Whoever sent it looks for its effect, and not for its hash. */
function isIdempotent({ bridge, token }: Ledger, to: Address, input: Hex): boolean {
  if (isAddressEqual(to, token))
    return input.startsWith(toFunctionSelector('approve(address,uint256)') + pad(bridge).slice(2).toLowerCase())
  return (
    isAddressEqual(to, bridge) &&
    [...vaultAbi, ...minterAbi].some(
      (item) => item.type === 'function' && paysOnce.includes(item.name) && input.startsWith(toFunctionSelector(item)),
    )
  )
}

/**
 * Sends the call that holds a nonce again, at the fees that the ledger now asks. It needs a node that shows its mempool, or
 * a transaction that this client has signed.
 * Another program's transaction is left alone: that program would see its hash vanish, and might pay again.
 * If the transaction is one of `own`, its replacement is added to them.
 */
export async function speedUp(ledger: Ledger, account: LocalAccount, nonce: number, market: Fees, own: Hash[]): Promise<void> {
  const pooled = await pooledAt(ledger, account.address, nonce)
  if (pooled?.type !== '0x2' || !pooled.to || !isIdempotent(ledger, pooled.to, pooled.input)) return
  const [cap, tip] = [BigInt(pooled.maxFeePerGas), BigInt(pooled.maxPriorityFeePerGas)]
  const call = {
    chainId: ledger.chain_id,
    nonce,
    to: pooled.to,
    data: pooled.input,
    value: BigInt(pooled.value),
    gas: BigInt(pooled.gas),
  }
  // SECURITY: the account must have signed this very call, or a node could have it sign a payment to anybody.
  const old = { ...call, maxFeePerGas: cap, maxPriorityFeePerGas: tip }
  const hash = keccak256(serializeTransaction(old))
  const signature = { r: pad(pooled.r), s: pad(pooled.s), yParity: Number(pooled.yParity ?? pooled.v) }
  if (!isAddressEqual(await recoverAddress({ hash, signature }), account.address)) return
  // Other calls may be waiting behind it too, and must not outbid each other.
  if (offersEnough(old, market)) return

  const outbid = (bid: bigint, asked: bigint) => (asked > bid + bid / 8n ? asked : bid + bid / 8n + 1n)
  const fees = { maxFeePerGas: outbid(cap, market.maxFeePerGas), maxPriorityFeePerGas: outbid(tip, market.maxPriorityFeePerGas) }
  if (fees.maxFeePerGas > ledger.maxFee) return
  if (pooled.isByHash && !(await isUnrefused(ledger, account.address, nonce, serializeTransaction(old, signature)))) return
  const serializedTransaction = await account.signTransaction({ ...call, ...fees })
  if (own.includes(keccak256(serializeTransaction(old, signature)))) own.push(keccak256(serializedTransaction))
  await broadcast(ledger, account.address, nonce, serializedTransaction)
}
