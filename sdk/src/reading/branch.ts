// Logs, tags and older blocks are asked for by number or by name, so a reorg between two requests, or a load balancer, can mix
// branches. The state at a block's hash cannot be of another, and it knows the hashes of its last ancestors. The rules are those of
// Quorum.Linked in the Go package `ethrpc`.
import { concat, type Hash, type Hex, size, slice, toHex, zeroHash } from 'viem'
import { getBlock } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { TooOldError } from '../model/errors.ts'
import type { Payment } from '../model/payment.ts'
import { type Head, readOnce } from './head.ts'

type Block = { number: bigint; hash: Hash }
type Descendant = Block & { parentHash: Hash }

/** EIP-2935's contract, and how many ancestors it has. Without it the state knows 256. */
const history = '0x0000f90827f1c53a10cb7a02335b175320002935'
const historyWindow = 8191n
/** How far back a block is linked by reading every header between. */
const mostParents = 64n

/** Creation code that returns a zero, then the hashes of two blocks by BLOCKHASH, and then by EIP-2935. */
function hashesProgram(blocks: readonly [bigint, bigint]): Hex {
  const word = (index: number): Hex => toHex(32 * index, { size: 1 })
  const reads = blocks.flatMap((number, i): Hex[] => [
    concat(['0x67', toHex(number, { size: 8 }), '0x804060', word(i + 1), '0x52']),
    concat(['0x60a052602060', word(i + 3), '0x602060a073', history, '0x5afa50']),
  ])
  return concat([...reads, '0x60a05ff3'])
}

/** Returns the hash of a block's ancestor, unless that is too old for its state to know. */
async function hashInState({ node }: Ledger, block: Descendant, number: bigint): Promise<Hash | undefined> {
  if (number === block.number) return block.hash
  if (number === block.number - 1n) return block.parentHash
  if (number > block.number || number + historyWindow < block.number) return undefined
  const data = hashesProgram([block.number - 1n, number])
  const words = await node.request({ method: 'eth_call', params: [{ data }, { blockHash: block.hash }] })
  const word = (index: number): Hash => (size(words) === 160 ? slice(words, 32 * index, 32 * index + 32) : zeroHash)
  // On some ledgers these are not the hashes that nodes give. The parent's shows that.
  const known = [1, 3].filter((index) => word(index) === block.parentHash).map((index) => word(index + 1))
  return known.find((hash) => hash !== zeroHash)
}

/** SECURITY: where the state does not know, a load balancer could answer from a node that has stayed on a replaced branch. */
async function ancestorOf(ledger: Ledger, block: Descendant, number: bigint): Promise<Hash | undefined> {
  const hash = await hashInState(ledger, block, number)
  if (hash || !ledger.mayBeBalanced) return hash
  if (number + mostParents < block.number) throw new TooOldError(`${ledger.name} block ${number}`)
  return hashByParents(ledger, block, number)
}

/** For a ledger whose state does not have the hashes that its nodes give. */
async function hashByParents(ledger: Ledger, block: Descendant, number: bigint): Promise<Hash> {
  const heights = Array.from({ length: Number(block.number - number) - 1 }, (_, i) => block.number - 1n - BigInt(i))
  let { parentHash } = block
  for (const parent of await Promise.all(heights.map((blockNumber) => getBlock(ledger.node, { blockNumber })))) {
    if (parent.hash !== parentHash) throw otherBranch(ledger, parent.number)
    parentHash = parent.parentHash
  }
  return parentHash
}

const otherBranch = ({ name }: Ledger, number: bigint): Error =>
  new Error(`The node of ${name} showed block ${number} of another branch than it has now. Try again.`)

/** Throws if a block is shown to be no ancestor of another. Only a finality tag is ever far back, and that is final whoever shows it. */
export async function checkAncestor(ledger: Ledger, older: Block, newer: Descendant): Promise<void> {
  const hashOf = older.number + mostParents < newer.number ? hashInState : ancestorOf
  if (((await hashOf(ledger, newer, older.number)) ?? older.hash) !== older.hash) throw otherBranch(ledger, older.number)
}

/** Throws unless the blocks of some logs are of the head's branch. Of one that is too old for its state, the nodes are believed. */
export async function checkStanding(
  ledger: Ledger,
  head: Head,
  places: readonly Pick<Payment, 'block' | 'blockHash'>[],
): Promise<void> {
  const hashOf = async (blockNumber: bigint): Promise<Hash> =>
    (await ancestorOf(ledger, head, blockNumber)) ?? (await getBlock(ledger.node, { blockNumber })).hash
  const checks = places.map(async ({ block, blockHash }) => {
    if ((await readOnce(head, `hash of ${block}`, () => hashOf(block))) !== blockHash) throw otherBranch(ledger, block)
  })
  await Promise.all(checks)
}
