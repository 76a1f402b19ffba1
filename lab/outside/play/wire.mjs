// What goes over the wire, written down from contracts/src/interfaces and the documents.
import { concat, encodePacked, keccak256, parseAbi } from 'viem'

export const LEDGERS = ['ashgrove', 'brindle']
export const other = (ledger) => LEDGERS.find((name) => name !== ledger)
export const byLedger = (make) => Object.fromEntries(LEDGERS.map((ledger) => [ledger, make(ledger)]))
export const DIRECTION = { ashgrove: 'deposits', brindle: 'payouts' }
/** A page of a feed has at most this many height checkpoints. */
export const HEIGHT_PAGE = 256
export const UNIT = 1_000_000

export const abi = parseAbi([
  'struct Deposit { address recipient; uint256 amount; uint32 lifetime; bytes32 ref; }',
  'struct Burn { uint256 amount; uint256 chainId; address recipient; bytes32 ref; }',
  'struct Authorization { address owner; uint256 validBefore; bytes32 batches; bytes signature; }',
  'struct History { bytes32 batches; uint64 lastBatchAt; bytes24 authorizations; }',
  'struct Tally { uint64 count; uint128 value; uint64 blockNumber; bytes32 hash; }',
  'struct CapLimits { uint64 daily; uint64 burst; uint32 refillSeconds; }',
  'struct Allowance { CapLimits limits; uint64[3] dailyRoom; uint64[3] burstRoom; }',
  'struct Confirmations { uint32[3] current; uint32[3] previous; uint64 changedAt; }',
  'struct Pause { uint64 id; uint64 pausedAt; uint64 resumedAt; }',
  'struct Terms { uint48 minimum; uint64[3] feesGwei; address feeRecipient; }',
  'struct Status { address governance; address references; uint8 phase; address successor; uint64 closings; bool paused; Pause lastPause; uint64 epoch; uint64 repairedAt; uint8 threshold; address[] signers; uint48[3] laneLimits; Confirmations confirmations; uint8 finalityTag; Terms terms; Tally[3] outbox; uint32 checkpointSize; bool oneDeliveryPerBlock; Tally[3] cursors; Allowance allowance; }',
  'struct Position { uint64 count; bytes32 hash; }',
  'struct Attestation { Position[3] checkpoint; bytes signatures; }',
  'struct Run { uint8 attestation; bytes entries; }',
  'function deposit(Deposit order)',
  'function depositMany(Deposit[] orders, bytes32 sequence)',
  'function depositFor(Deposit order, Authorization authorization, bytes tokenSignature)',
  'function burn(Burn order)',
  'function burnMany(Burn[] orders, bytes32 sequence)',
  'function burnFor(Burn order, Authorization authorization)',
  'function historyOf(address sender) view returns (History)',
  'function sequenceOf(address sender) view returns (bytes32)',
  'function deliver(Attestation[] attestations, Run[3] runs)',
  'function deliverPart(Attestation[] attestations, Run[3] runs, uint32 limit)',
  'function payDebt(address creditor)',
  'function setRefused(address recipient, bool isRefused)',
  'function pause()',
  'function unpause()',
  'function resume(uint64 pauseId, bytes32 otherPause)',
  'function transfer(address to, uint256 amount)',
  'function mint(address to, uint256 amount)',
  'function epoch() view returns (uint64)',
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
  'function admin() view returns (address)',
  'function status() view returns (Status)',
  'function allowance() view returns (Allowance)',
  'function outbox() view returns (Tally[3])',
  'function cursors() view returns (Tally[3])',
  'function paused() view returns (bool)',
  'function owed(address creditor) view returns (uint256)',
  'function debtOf(address creditor) view returns (uint128 amount, uint56 payments, uint64 paidAt)',
  'function totalOwed() view returns (uint256)',
  'function approve(address spender, uint256 amount)',
  'function blacklist(address account)',
  'function unBlacklist(address account)',
  'function balanceOf(address account) view returns (uint256)',
  'function totalSupply() view returns (uint256)',
  'event Transfer(address indexed from, address indexed to, uint256 amount)',
  'event Queued(uint8 indexed lane, uint64 indexed chunk, address indexed sender, Tally previous, bytes records)',
  'event Delivered(uint8 indexed lane, uint64 indexed chunk, Tally previous, uint256 uncredited, bytes entries)',
  'event Voided(uint8 indexed lane, uint64 indexed chunk, uint64 number)',
  'event Skipped(uint8 indexed lane, uint64 indexed chunk, uint64 number, uint8 reason, uint64 refund)',
  'event Parked(uint8 indexed lane, uint64 indexed chunk, address indexed creditor, uint64 number, uint256 amount)',
  'event DebtPaid(address indexed creditor, uint256 amount, uint128 remaining, uint56 indexed payment, uint64 previousPaidAt, uint256 indexed serial)',
  'event Paused(address indexed by, uint64 id)',
  'event Scheduled(bytes32 indexed id, address indexed target, uint256 readyAt, bytes call)',
  'event Cancelled(bytes32 indexed id)',
  'event Executed(bytes32 indexed id)',
])

const ENTRY_TYPES = ['uint8', 'address', 'address', 'uint48', 'uint40']

export const pack = ({ kind, sender, recipient, amount, detail }) => encodePacked(ENTRY_TYPES, [kind, sender, recipient, amount, detail])

/** An entry in a delivery's 27-byte form, which takes its other fields from the entry before it. */
export const packShort = ({ recipient, amount }) => encodePacked(['uint8', 'address', 'uint48'], [0xff, recipient, amount])

/** The entries of a `Queued` event, which are 84 bytes apart, or of a `Delivered` event, which are 52 apart. */
export function unpack({ lane, previous, records, entries }) {
  return (records?.slice(2).match(/.{168}/g) ?? entries.slice(2).match(/.{104}/g)).map((hex, i) => ({
    lane,
    number: previous.count + 1 + i,
    kind: parseInt(hex.slice(0, 2), 16),
    sender: `0x${hex.slice(2, 42)}`,
    recipient: `0x${hex.slice(42, 82)}`,
    amount: parseInt(hex.slice(82, 94), 16),
    detail: parseInt(hex.slice(94, 104), 16),
    ...(records && { ref: `0x${hex.slice(104)}` }),
  }))
}

/** A lane's position after some more entries. */
export const fold = ({ count, hash }, entries) => ({
  count: count + entries.length,
  hash: entries.reduce((before, entry) => keccak256(concat([before, pack(entry)])), hash),
})

const domainOf = (end) => ({ name: 'Trestle', version: '1', chainId: end.chain_id, verifyingContract: end.bridge })

/** The EIP-712 fields of a list such as `address owner,uint256 amount`. */
export const fieldsOf = (list) => list.split(',').map((field) => ({ type: field.split(' ')[0], name: field.split(' ')[1] }))

const ORDER_TYPES = {
  Deposit: fieldsOf('address owner,address recipient,uint256 amount,uint32 lifetime,bytes32 ref,uint256 validBefore,bytes32 batches'),
  Burn: fieldsOf('address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,uint256 validBefore,bytes32 batches'),
}

/** The EIP-712 statement of a `Deposit` or a `Burn` that somebody else is to submit. */
export const orderStatement = (end, primaryType, message) => ({ domain: domainOf(end), types: ORDER_TYPES, primaryType, message })

/** The EIP-712 statement of a checkpoint, for the inbox at `end`. */
export const checkpointStatement = (end, epoch, lanes) => ({
  domain: domainOf(end),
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
