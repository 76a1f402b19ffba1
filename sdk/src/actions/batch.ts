import { type Address, encodeFunctionData, type Hash, type Hex, isAddressEqual, type LocalAccount } from 'viem'
import { getBlockNumber, getTransaction, getTransactionCount, readContract } from 'viem/actions'
import { type Deployment, type Ledger, sourceOf, type Trestle } from '../client.ts'
import { NonceTakenError, RefusedError, UnconfirmedError } from '../errors.ts'
import { dollarAbi, minterAbi, vaultAbi } from '../generated/abi.ts'
import { admit, entriesOf } from '../ledger.ts'
import { asBurn, asDeposit, type Order, totalOf, validate } from '../order.ts'
import { type Abortable, transact } from '../transact.ts'
import type { Sent } from './submit.ts'

/** The most orders in a batch, which keeps it within any ledger's limits on a transaction. */
export const maxBatch = 500

/**
 * Many orders of one direction in one transaction: all of them, or none.
 *
 * The ledger does not check a batch's references. What keeps it from being paid twice is that it is tied to one nonce of
 * the sender's account. So store the batch (it is plain JSON) before sending it, retry with the stored one and never a
 * new one, and send nothing else from that account in between. A browser wallet picks its own nonces, so it cannot send one.
 */
export type Batch = {
  from: Address
  nonce: number
  /** No block before this one can hold it. */
  since: number
  orders: readonly Order[]
}

type Sender = Abortable & { account: LocalAccount }
type Orders = readonly [Order, ...Order[]]

/** Checks the orders and ties them to the account's next nonce. It moves no money, but approves the Vault if need be. */
export async function prepareBatch(
  trestle: Trestle,
  { orders, ...sender }: Sender & { orders: readonly Order[] },
): Promise<Batch> {
  validateAll(trestle.deployment, orders)
  const from = sender.account.address
  await admit(trestle, from, orders)
  await approve(trestle, sender, orders)

  const { node, bridge } = sourceOf(trestle, orders[0].direction)
  const [, , deepest] = await readContract(node, { address: bridge, abi: vaultAbi, functionName: 'depths' })
  const since = Math.max(0, Number(await getBlockNumber(node)) - deepest)
  return { from, nonce: await getTransactionCount(node, { address: from, blockTag: 'pending' }), since, orders }
}

/** Returns once the batch is in a block. It is always safe to call again with the same batch. */
export async function sendBatch(trestle: Trestle, { batch, ...sender }: Sender & { batch: Batch }): Promise<Sent> {
  const { from: address, nonce, orders } = batch
  validateAll(trestle.deployment, orders)
  if (!Number.isInteger(nonce)) throw new RefusedError('The batch has no nonce. Send it just as prepareBatch returned it.')
  if (!isAddressEqual(address, sender.account.address)) {
    throw new RefusedError(`The batch is from ${address}, and the account is ${sender.account.address}.`)
  }
  const source = sourceOf(trestle, orders[0].direction)
  if ((await getTransactionCount(source.node, { address, blockTag: 'pending' })) < nonce) {
    await approve(trestle, sender, orders) // A reorg has freed an earlier nonce, perhaps the approval's.
  }

  const data = calldata(trestle.deployment, orders)
  const ours = await transact(trestle, source, sender.account, {
    to: source.bridge,
    data,
    transfers: orders.length,
    nonce,
    isDone: async (blockNumber) => (await getTransactionCount(source.node, { address, blockNumber })) > nonce,
    signal: sender.signal,
  })
  const tx = await findBatch(source, batch, orders[0], data).catch((error) => Promise.reject(new UnconfirmedError(error)))
  if (tx) return { tx, repeat: !ours.includes(tx) }
  throw new NonceTakenError(
    `The batch's nonce is used, and its transfers were not found. Look at transaction ${nonce} of ${address} on ` +
      `${source.name} before paying these orders another way.`,
  )
}

/** Finds the batch's own transaction, which another payment under its first reference is not. */
async function findBatch(source: Ledger, batch: Batch, first: Order, data: Hex): Promise<Hash | undefined> {
  for await (const entry of entriesOf(source, batch.from, first.reference, BigInt(batch.since))) {
    const { nonce, input } = await getTransaction(source.node, { hash: entry.tx })
    if (nonce === batch.nonce && input === data) return entry.tx
  }
  return undefined
}

/** Lets the Vault take a batch of deposits, and no more than that. */
async function approve(trestle: Trestle, { account, signal }: Sender, orders: Orders): Promise<void> {
  if (orders[0].direction !== 'deposits') return
  const [source, total] = [sourceOf(trestle, 'deposits'), totalOf(orders)]
  const allowance = {
    address: source.token,
    abi: dollarAbi,
    functionName: 'allowance',
    args: [account.address, source.bridge],
  } as const
  await transact(trestle, source, account, {
    to: source.token,
    data: encodeFunctionData({ abi: dollarAbi, functionName: 'approve', args: [source.bridge, total] }),
    transfers: 0,
    isDone: async (blockNumber) => (await readContract(source.node, { ...allowance, blockNumber })) >= total,
    signal,
  })
}

function validateAll(deployment: Deployment, orders: readonly Order[]): asserts orders is Orders {
  if (orders.length === 0 || orders.length > maxBatch) {
    throw new RefusedError(`A batch holds 1 to ${maxBatch} orders, not ${orders.length}.`)
  }
  const seen = new Set<string>()
  for (const order of orders) {
    validate(deployment, order)
    if (order.direction !== orders[0]?.direction) throw new RefusedError('A batch holds deposits or burns, not both.')
    if (seen.has(order.reference)) throw new RefusedError(`The batch has the reference "${order.reference}" twice.`)
    seen.add(order.reference)
  }
}

function calldata(deployment: Deployment, orders: Orders): Hex {
  return orders[0].direction === 'deposits'
    ? encodeFunctionData({ abi: vaultAbi, functionName: 'depositMany', args: [orders.map(asDeposit)] })
    : encodeFunctionData({ abi: minterAbi, functionName: 'burnMany', args: [orders.map((order) => asBurn(deployment, order))] })
}
