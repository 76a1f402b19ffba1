// What goes over the wire, written down from contracts/src/interfaces and the documents.
import { concat, encodePacked, keccak256, parseAbi } from 'viem'

export const LEDGERS = ['ashgrove', 'brindle']
export const other = (ledger) => LEDGERS.find((name) => name !== ledger)
export const byLedger = (make) => Object.fromEntries(LEDGERS.map((ledger) => [ledger, make(ledger)]))
export const DIRECTION = { ashgrove: 'deposits', brindle: 'payouts' }
export const UNIT = 1_000_000

export const abi = parseAbi([
  'struct Deposit { address recipient; uint256 amount; uint32 lifetime; bytes32 ref; }',
  'struct Burn { uint256 amount; uint256 chainId; address recipient; bytes32 ref; }',
  'struct Tally { uint64 count; uint128 value; bytes32 hash; }',
  'struct Cursor { uint64 count; uint64 due; uint128 value; bytes32 hash; }',
  'struct Position { uint64 count; bytes32 hash; }',
  'struct Attestation { Position[3] checkpoint; bytes signatures; }',
  'struct Run { uint8 attestation; bytes entries; }',
  'function deposit(Deposit order)',
  'function depositMany(Deposit[] orders)',
  'function depositFor(address owner, Deposit order, uint256 validBefore, uint8 v, bytes32 r, bytes32 s)',
  'function authorizationNonce(Deposit order) view returns (bytes32)',
  'function burn(Burn order)',
  'function burnMany(Burn[] orders)',
  'function burnFor(address owner, Burn order, uint256 validBefore, bytes signature)',
  'function burnDigest(address owner, Burn order, uint256 validBefore) view returns (bytes32)',
  'function deliver(Attestation[] attestations, Run[3] runs)',
  'function payDebt(address creditor)',
  'function setRefused(address recipient, bool isRefused)',
  'function pause()',
  'function unpause()',
  'function resume()',
  'function transfer(address to, uint256 amount)',
  'function mint(address to, uint256 amount)',
  'function epoch() view returns (uint64)',
  'function setMonitor(address monitor, bool allowed)',
  'function lowerCaps(uint64 dailyCap, uint64 burstCap)',
  'function setCaps(uint64 dailyCap, uint64 burstCap)',
  'function setSigners(address[] signers, uint8 threshold)',
  'function setAdmin(address admin)',
  'function schedule(bytes call)',
  'function signers() view returns (address[])',
  'function allowance() view returns ((uint64 dailyCap, uint64 burstCap, uint64 dailyLeft, uint64 burstLeft, uint64[3] room))',
  'function outbox() view returns (Tally[3])',
  'function cursors() view returns (Cursor[3])',
  'function depths() view returns (uint32[3])',
  'function checkpointSize() view returns (uint32)',
  'function paused() view returns (bool)',
  'function owed(address creditor) view returns (uint256)',
  'function totalOwed() view returns (uint256)',
  'function approve(address spender, uint256 amount)',
  'function blacklist(address account)',
  'function unBlacklist(address account)',
  'function balanceOf(address account) view returns (uint256)',
  'function totalSupply() view returns (uint256)',
  'event Transfer(address indexed from, address indexed to, uint256 amount)',
  'event Queued(uint8 indexed lane, address indexed sender, uint64 number, uint8 kind, address recipient, uint48 amount, uint40 detail, bytes32 previous, bytes32 ref)',
  'event Delivered(uint8 indexed lane, uint64 count, bytes32 hash, bytes entries)',
  'event Paused(address indexed by)',
])

const ENTRY_TYPES = ['uint8', 'address', 'address', 'uint48', 'uint40']

export const pack = ({ kind, sender, recipient, amount, detail }) => encodePacked(ENTRY_TYPES, [kind, sender, recipient, amount, detail])

/** A lane's position after some more entries. */
export const fold = ({ count, hash }, entries) =>
  ({ count: count + entries.length, hash: entries.reduce((before, entry) => keccak256(concat([before, pack(entry)])), hash) })

/** The EIP-712 statement of a checkpoint, for the inbox at `end`. */
export const checkpointStatement = (end, epoch, lanes) => ({
  domain: { name: 'Trestle', version: '1', chainId: end.chain_id, verifyingContract: end.bridge },
  types: {
    Checkpoint: [{ name: 'epoch', type: 'uint64' }, { name: 'lanes', type: 'Position[]' }],
    Position: [{ name: 'count', type: 'uint64' }, { name: 'hash', type: 'bytes32' }],
  },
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
