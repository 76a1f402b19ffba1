// What the actions read from a ledger. The Vault and the Minter share their outbox, so the Vault's ABI reads both.
import { type Address, getAbiItem, type Hash } from 'viem'
import { getBlockNumber, getChainId, getLogs, readContract } from 'viem/actions'
import { fromUnits, toUnits } from './amount.ts'
import { type Ledger, sourceOf, type Trestle } from './client.ts'
import { RefusedError } from './errors.ts'
import { dollarAbi, minterAbi, vaultAbi } from './generated/abi.ts'
import { type Order, refOf, totalOf } from './order.ts'

const queued = getAbiItem({ abi: vaultAbi, name: 'Queued' })
const widestPage = 10_000n

/** A node of another ledger would answer every question wrongly, and a browser wallet can be switched at any time. */
export async function checkChain(ledger: Ledger): Promise<void> {
  const id = await getChainId(ledger.node)
  if (id !== ledger.chain_id) {
    throw new RefusedError(`The wallet or node is on chain ${id}, and ${ledger.name} is chain ${ledger.chain_id}.`)
  }
}

/** Asks the very state that makes the ledger refuse a second payment. */
export function isPaid({ node, bridge }: Ledger, from: Address, reference: string, blockNumber?: bigint): Promise<boolean> {
  const args = [from, refOf(reference)] as const
  return readContract(node, { address: bridge, abi: vaultAbi, functionName: 'authorizationUsed', args, blockNumber })
}

export function tokenBalance({ node, token }: Ledger, owner: Address): Promise<bigint> {
  return readContract(node, { address: token, abi: dollarAbi, functionName: 'balanceOf', args: [owner] })
}

/** A sender's entries under a reference, newest first, back to the block `since`. */
export async function* entriesOf(ledger: Ledger, sender: Address, reference: string, since = BigInt(ledger.deployed_at)) {
  const ref = refOf(reference)
  let span = 64n
  for (let toBlock = await getBlockNumber(ledger.node); toBlock >= since; ) {
    const fromBlock = toBlock - span < since ? since : toBlock - span + 1n
    const query = { address: ledger.bridge, event: queued, args: { sender }, fromBlock, toBlock, strict: true } as const
    const logs = await getLogs(ledger.node, query).catch((error) => {
      if (span === 1n) throw error // Nodes refuse a wide page in words of their own, so any error narrows it.
    })
    if (!logs) {
      span /= 2n
      continue
    }
    for (const log of logs.reverse()) {
      if (log.args.ref === ref) yield { ...log.args, tx: log.transactionHash as Hash }
    }
    toBlock = fromBlock - 1n
    if (span * 2n <= widestPage) span *= 2n
  }
}

/** Refuses valid orders of one direction that would fail now, or leave the money waiting on somebody. */
export async function admit(trestle: Trestle, from: Address, orders: readonly [Order, ...Order[]]): Promise<void> {
  const { direction } = orders[0]
  const source = sourceOf(trestle, direction)
  const destination = trestle.ledgers[direction === 'deposits' ? 'payouts' : 'deposits']
  for (const ledger of destination ? [source, destination] : [source]) {
    await checkChain(ledger)
    if (await readContract(ledger.node, { address: ledger.bridge, abi: vaultAbi, functionName: 'paused' })) {
      throw new RefusedError(`The bridge is paused on ${ledger.name}. Try again once it has resumed.`)
    }
  }
  const minimum = await readContract(source.node, { address: source.bridge, abi: vaultAbi, functionName: 'minimum' })
  for (const { amount, to } of orders) {
    if (toUnits(amount) < minimum) throw new RefusedError(`${amount} is less than the smallest transfer, ${fromUnits(minimum)}.`)
    if (destination) await admitRecipient(destination, to)
  }
  const [held, needed] = [await tokenBalance(source, from), totalOf(orders)]
  if (held < needed) throw new RefusedError(`${from} has ${fromUnits(held)} on ${source.name}, and needs ${fromUnits(needed)}.`)
}

async function admitRecipient({ name, node, bridge, token }: Ledger, to: Address): Promise<void> {
  if (name === 'Brindle') {
    if (await readContract(node, { address: bridge, abi: minterAbi, functionName: 'refused', args: [to] })) {
      throw new RefusedError(`Brindle refuses to credit ${to}, so the deposit would only be refunded.`)
    }
  } else if (await readContract(node, { address: token, abi: dollarAbi, functionName: 'isBlacklisted', args: [to] })) {
    throw new RefusedError(`The dollar's issuer blocks ${to}, so the money would be owed to it and not paid.`)
  }
}
