// What goes over the wire, written down from contracts/src/interfaces and the documents.
import { concat, encodePacked, keccak256, pad, parseAbi, toHex, zeroHash } from 'viem'

export const LEDGERS = ['ashgrove', 'brindle']
export const other = (ledger) => LEDGERS.find((name) => name !== ledger)
export const byLedger = (make) => Object.fromEntries(LEDGERS.map((ledger) => [ledger, make(ledger)]))
export const DIRECTION = { ashgrove: 'deposits', brindle: 'payouts' }
/** A page of a feed has at most this many height checkpoints. */
export const HEIGHT_PAGE = 256
export const UNIT = 1_000_000
export const laneOf = (amount) => (amount <= 1000 * UNIT ? 0 : amount <= 25_000 * UNIT ? 1 : 2)

export const abi = parseAbi([
  'struct Deposit { address recipient; uint256 amount; uint32 lifetime; bytes32 ref; }',
  'struct Burn { uint256 amount; uint256 chainId; address recipient; bytes32 ref; }',
  'struct Authorization { address owner; uint256 validBefore; bytes32 batches; bytes signature; }',
  'struct Group { bytes32 firstRef; bytes texts; bytes payments; }',
  'struct Link { bytes24 previous; bytes32 id; bytes tags; }',
  'struct Batch { bytes32 batches; Link link; Group[] groups; }',
  'struct Sponsored { address target; uint256 fee; uint32 gas; bytes data; }',
  'struct Call { address target; bytes data; }',
  'struct Tally { uint64 count; uint128 value; uint64 blockNumber; bytes32 hash; }',
  'struct CapLimits { uint64 daily; uint64 burst; uint32 refillSeconds; }',
  'struct Allowance { CapLimits limits; uint64[3] dailyRoom; uint64[3] burstRoom; }',
  'struct Confirmations { uint32[3] current; uint32[3] previous; uint64 changedAt; }',
  'struct Pause { uint64 id; uint64 pausedAt; uint64 resumedAt; uint64 otherCures; }',
  'struct Terms { uint48 minimum; uint64[3] feesGwei; address feeRecipient; }',
  'struct Contracts { address endpoint; address governance; address references; address custodian; address slot; }',
  'struct Status { Contracts contracts; uint8 phase; bool paused; bool windingDown; Pause lastPause; uint64 epoch; uint64 repairedAt; uint64 cures; uint64 correctedAt; uint8 threshold; address[] signers; uint48[3] laneLimits; Confirmations confirmations; uint8 finalityTag; Terms terms; Tally[3] outbox; uint32 checkpointSize; Tally[3] cursors; Allowance allowance; }',
  'struct Ratio { uint96 assets; uint96 claims; uint64 sharedAt; }',
  'struct Books { uint256 held; uint256 booked; uint256 owed; Ratio ratio; uint256 mintRoom; }',
  'struct Line { uint96 length; uint96 head; uint64 paidAt; uint96 owed; }',
  'struct Range { address creditor; uint96 position; uint96 amount; }',
  'struct Position { uint64 count; bytes32 hash; }',
  'struct Attestation { Position[3] checkpoint; bytes signatures; }',
  'struct Run { uint8 attestation; uint64 start; uint32 limit; bytes segments; }',
  'struct VoidWord { uint8 lane; uint64 chunk; uint256 bits; }',
  'struct Progress { Position[3] sent; uint64 epoch; Position[3] consumed; }',
  'struct Repair { uint64 epoch; bytes32[3] found; Position[3] cursors; uint128[3] values; VoidWord[] voids; Progress[2] basis; }',
  'function deposit(Deposit order)',
  'function depositMany(uint32 lifetime, Batch batch)',
  'function depositFor(Deposit order, Authorization authorization, bytes tokenSignature)',
  'function burn(Burn order)',
  'function burnMany(uint256 chainId, Batch batch)',
  'function burnFor(Burn order, Authorization authorization)',
  'function burnSigned(bytes[3] orders)',
  'function payMany(Batch batch)',
  'function submit(Sponsored[] orders)',
  'function cancel(bytes32[] refs, bytes32 batches)',
  'function run(bytes32 id, bytes32 previous, uint256 validBefore, Call[] calls)',
  'function runUrgent(bytes32 id, uint256 validBefore, Call[] calls)',
  'function history() view returns (bytes32)',
  'function reserve()',
  'function nextReserveAt(address coordinator) view returns (uint64)',
  'function setListed(address coordinator, bool listed)',
  'function repair(Repair plan)',
  'function correctDebts(Range[] restored, Range[] struck)',
  'function refill(uint256 total)',
  'function setTerms(Terms terms)',
  'function deliver(Attestation[] attestations, Run[3] runs)',
  'function deliver(Attestation[] attestations, Run[3] runs, bytes table)',
  'function payDebt(address creditor)',
  'function setRefused(address recipient, bool isRefused)',
  'function pause()',
  'function unpause()',
  'function resume(uint64 pauseId, uint64 otherCures)',
  'function transfer(address to, uint256 amount)',
  'function mint(address to, uint256 amount)',
  'function setMonitor(address monitor, bool allowed)',
  'function lowerCaps(CapLimits limits)',
  'function setCaps(CapLimits limits)',
  'function setConfirmations(uint32[3] confirmations)',
  'function setCheckpointSize(uint32 size)',
  'function setSigners(address[] signers, uint8 threshold)',
  'function nominateAdmin(address nominee)',
  'function setGuardian(address guardian)',
  'function schedule(address target, bytes call)',
  'function cancelAll()',
  'function repairMark() view returns (bytes32)',
  'function admin() view returns (address)',
  'function guardian() view returns (address)',
  'function status(address inbox) view returns (Status)',
  'function statusAndBooks(address inbox) view returns (Status, Books)',
  'function allowance() view returns (Allowance)',
  'function paused() view returns (bool)',
  'function owed(address creditor) view returns (uint256)',
  'function lineOf(address creditor) view returns (Line)',
  'function debtPayments() view returns (uint64)',
  'function totalOwed() view returns (uint256)',
  'function approve(address spender, uint256 amount)',
  'function blacklist(address account)',
  'function unBlacklist(address account)',
  'function balanceOf(address account) view returns (uint256)',
  'function totalSupply() view returns (uint256)',
  'event Transfer(address indexed from, address indexed to, uint256 amount)',
  'event Queued(uint8 indexed lane, uint64 indexed chunk, address indexed sender, Tally previous, bytes28 head, bytes items)',
  'event Delivered(uint8 indexed lane, uint64 indexed chunk, Tally previous, uint256 voided, uint256 uncredited, bytes32 table, bytes segments)',
  'event Recipients(bytes32 indexed hash, bytes table)',
  'event Skipped(uint8 indexed lane, uint64 indexed chunk, uint64 number, uint8 reason, uint64 refund)',
  'event Parked(uint8 indexed lane, uint64 indexed chunk, address indexed creditor, uint64 number, uint96 position, uint96 amount)',
  'event DebtPaid(address indexed creditor, uint256 indexed serial, uint96 position, uint96 amount, uint64 previousPaidAt)',
  'event DebtStruck(address indexed creditor, uint96 position, uint96 amount)',
  'event DebtRestored(address indexed creditor, uint96 position, uint96 amount, uint96 newPosition)',
  'event Cancelled(address indexed owner, bytes32 ref, uint64 usedBefore)',
  'event Paused(address indexed by, uint64 id)',
  'event Scheduled(bytes32 indexed id, address indexed target, uint256 readyAt, bytes call)',
  'event Cancelled(bytes32 indexed id)',
  'event Executed(bytes32 indexed id)',
])

export const packHeader = ({ kind, sender, detail }) => encodePacked(['uint8', 'address', 'uint40'], [kind, sender, detail])
export const packPayment = ({ recipient, amount }) => encodePacked(['address', 'uint40'], [recipient, amount])
export const pack = (entry) => concat([packHeader(entry), packPayment(entry)])

/** A `series` is up to 18 bytes. On Brindle, series zero is the account's window. */
export const numbered = (series, number) => concat(['0xff', toHex('Trestle'), pad(series, { size: 18, dir: 'right' }), toHex(number, { size: 6 })])

/** A `Batch` with no link. Each group is orders of one lane, whose references are all texts or else consecutive numbers. */
export function batchOf(groups) {
  const refs = (orders) =>
    orders[0].ref.startsWith(numbered('0x', 0).slice(0, 18))
      ? { firstRef: orders[0].ref, texts: '0x' }
      : { firstRef: zeroHash, texts: concat(orders.map(({ ref }) => ref)) }
  return {
    batches: zeroHash,
    link: { previous: pad('0x', { size: 24 }), id: zeroHash, tags: '0x' },
    groups: groups.map((orders) => ({ ...refs(orders), payments: concat(orders.map(packPayment)) })),
  }
}

/** Reads packed fields from the left. */
class Fields {
  #place = 2

  constructor(hex) {
    this.hex = hex
  }

  left = () => (this.hex.length - this.#place) / 2
  number = (size) => Number(this.bytes(size))
  header = () => ({ kind: this.number(1), sender: this.bytes(20), detail: this.number(5) })
  payment = () => ({ recipient: this.bytes(20), amount: this.number(5) })

  bytes(size) {
    this.#place += 2 * size
    return `0x${this.hex.slice(this.#place - 2 * size, this.#place)}`
  }
}

/** The entries of a `Queued` event, each with its `ref` and the `owner` whose money moves. */
export function unpackQueued({ lane, sender: owner, previous, head, items }) {
  const [start, rest] = [new Fields(head), new Fields(items)]
  const header = start.header()
  const entries = Array.from({ length: start.number(2) }, (_, i) => ({ lane, number: previous.count + 1 + i, ...header, ...rest.payment(), owner }))
  if (!rest.left()) return entries.map((entry) => ({ ...entry, ref: zeroHash }))
  if (rest.left() === 32 * entries.length) return entries.map((entry) => ({ ...entry, ref: rest.bytes(32) }))
  if (!Number(owner)) return entries.map((entry) => ({ ...entry, owner: rest.bytes(20), ref: numbered('0x', rest.number(4)), usedBefore: rest.number(5) }))
  const first = BigInt(rest.bytes(32))
  return entries.map((entry, i) => ({ ...entry, ref: toHex(first + BigInt(i), { size: 32 }) }))
}

/** The entries in the segments of a `Delivered` event. Those of the Vault name rows of a `table`. */
export function unpackSegments(segments, table) {
  const [fields, entries] = [new Fields(segments), []]
  const rows = table?.slice(2).match(/.{40}/g)
  const payment = rows ? () => ({ recipient: `0x${rows[fields.number(2)]}`, amount: fields.number(5) }) : fields.payment
  while (fields.left()) {
    const header = fields.header()
    entries.push(...Array.from({ length: fields.number(2) }, () => ({ ...header, ...payment() })))
  }
  return entries
}

/** A lane's position after some more entries. */
export const fold = ({ count, hash }, entries) => ({
  count: count + entries.length,
  hash: entries.reduce((before, entry) => keccak256(concat([before, pack(entry)])), hash),
})

const domainOf = (end, verifyingContract) => ({ name: 'Trestle', version: '1', chainId: end.chain_id, verifyingContract })

/** The EIP-712 fields of a list such as `address owner,uint256 amount`. */
export const fieldsOf = (list) => list.split(',').map((field) => ({ type: field.split(' ')[0], name: field.split(' ')[1] }))

const ORDER_TYPES = {
  Deposit: fieldsOf('address owner,address recipient,uint256 amount,uint32 lifetime,bytes32 ref,uint256 validBefore,bytes32 batches'),
  Burn: fieldsOf('address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,uint256 validBefore,bytes32 batches'),
}

/** The EIP-712 statement of a `Deposit` or a `Burn` that somebody else is to submit. */
export const orderStatement = (end, primaryType, message) => ({ domain: domainOf(end, end.bridge), types: ORDER_TYPES, primaryType, message })

/** The EIP-712 statement of a checkpoint, for the inbox at `end`. */
export const checkpointStatement = (end, epoch, lanes) => ({
  domain: domainOf(end, end.inbox),
  types: { Checkpoint: fieldsOf('uint64 epoch,Position[] lanes'), Position: fieldsOf('uint64 count,bytes32 hash') },
  primaryType: 'Checkpoint',
  message: { epoch, lanes },
})

/** Makes a decoded value fit JSON and compare by ===. Every number here is far below 2^53. */
export function plain(value) {
  if (typeof value === 'bigint') return Number(value)
  if (typeof value === 'string') return value.toLowerCase()
  if (Array.isArray(value)) return value.map(plain)
  if (value && typeof value === 'object') return Object.fromEntries(Object.entries(value).map(([k, v]) => [k, plain(v)]))
  return value
}
