// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

/// @dev Each amount tier has its own sequence, so that a small transfer never waits for a large one's confirmations.
uint8 constant LANES = 3;

/// @dev Events about entries are indexed by lane and chunk. Entry `n` is in chunk `(n - 1) / CHUNK_SIZE`, so a
/// reader can ask a node for a bounded number of entries, however many a block holds.
uint64 constant CHUNK_SIZE = 256;

/// @dev The most recipients in the table of one delivery to the Vault. It bounds what a reader must fetch.
uint32 constant MAX_ROWS = 4096;

/// @dev A deposit that cannot be minted holds up its lane until it expires, so its lifetime is at most this. That
/// is enough to outlast a daily cap that is spent.
uint32 constant MAX_LIFETIME = 26 hours;

/// @dev Zero is no kind, so that blank bytes never make an entry.
uint8 constant DEPOSIT = 1;
uint8 constant BURN = 2;
uint8 constant REFUND = 3;
uint8 constant FAST_DEPOSIT = 4;
uint8 constant ONWARD_BURN = 5;
uint8 constant ONWARD_DEPOSIT = 6;

/// @notice The block that this ledger's nodes must report, by its JSON-RPC tag, before the entries in it are final.
enum FinalityTag {
    None,
    Safe,
    Finalized
}

/// @notice A prefix of one lane: how many entries it has, and their running hash.
struct Position {
    uint64 count;
    bytes32 hash;
}

/// @notice A prefix of one lane, with the sum of its amounts.
/// @param blockNumber The block in which the lane last changed, or zero if it never has. Every event that changes a
/// lane repeats the tally before it, so a reader can go from the present back through history, skipping idle blocks.
struct Tally {
    uint64 count;
    uint128 value;
    uint64 blockNumber;
    bytes32 hash;
}

/// @notice The most value that an inbox consumes.
/// @param daily The limit for any 24 hours.
/// @param burst The size of a token bucket, which limits what can leave before a monitor reacts. It is under 2**56.
/// @param refillSeconds How long the empty bucket takes to fill.
struct CapLimits {
    uint64 daily;
    uint64 burst;
    uint32 refillSeconds;
}

/// @notice What a transfer must pay, as a defence against dust and against using up the caps on purpose.
/// @param minimum The least amount of a transfer.
/// @param feesGwei The fee for one transfer in each lane, in gwei of the ledger's native token.
/// @param feeRecipient Who collects the fees.
struct Terms {
    uint48 minimum;
    uint64[3] feesGwei;
    address feeRecipient;
}

/// @notice An owner's permission for one transfer.
/// @param batches As in a linked `Batch`. In the owner's own call with an empty signature, as in an unlinked one.
/// @param signature The owner's signature (ECDSA or ERC-1271) of the transfer's EIP-712 digest.
/// It may be empty if the owner is the caller.
struct Authorization {
    address owner;
    uint256 validBefore;
    bytes32 batches;
    bytes signature;
}

/// @notice Payments that lie in one lane. With neither `firstRef` nor `texts`, they have no references.
/// @param firstRef Payment `i` has the reference `firstRef + i`.
/// @param texts Or else, 32 bytes for each payment: its text reference.
/// @param payments 25 bytes each: the recipient (20) and the amount (5).
struct Group {
    bytes32 firstRef;
    bytes texts;
    bytes payments;
}

/// @notice Makes a batch follow its sender's previous one. See `IReferences.link`.
/// @param previous The `hash` of the sender's `lastLink`.
/// @param id Chosen at random by the sender. Zero leaves the batch unlinked.
/// @param tags Only logged. By convention they are 4 bytes for each payment of the batch, in order.
struct Link {
    bytes24 previous;
    bytes32 id;
    bytes tags;
}

/// @notice Payments from the caller, of which all are made or none.
/// @param batches Zero, unless there are text references and the sender has `IReferences.oldBatches`.
/// A linked batch XORs that with `IOutbox.repairMark`.
struct Batch {
    bytes32 batches;
    Link link;
    Group[] groups;
}

/// @notice Who holds each role when a ledger's `Governance` is created.
/// @param admin The admin's `Executor`, as `guardian` is the guardian's.
/// @param signers In ascending order.
/// @param timelock The seconds between scheduling a privileged change and executing it.
struct Roles {
    address admin;
    address guardian;
    address[] monitors;
    address[] signers;
    uint8 threshold;
    uint32 timelock;
}

/// @notice What one end of the bridge is deployed with. The permanent contracts must exist already.
/// @param custodian The `Escrow` on Ashgrove, and the `IMint` on Brindle.
/// @param slot The rule for one delivery a block, or zero if a block may have any number.
/// @param predecessor The end on this ledger that the new one is to replace, or zero for a new bridge.
/// A successor must have its lane limits and finality tag, and replaces `confirmations` and `terms` with its own as it
/// takes over. Neither holds if the predecessor is of version 1.
/// @param laneLimits The largest transfer of each lane, under 2**40. Both ends must have the same.
/// @param confirmations The blocks of this ledger that make each lane's entries final.
/// @param finalityTag Unless it is `None`, every lane waits for the tag, and for the last lane's confirmations too.
struct Config {
    address inbox;
    address references;
    address custodian;
    address slot;
    address predecessor;
    uint256 remoteChainId;
    address remote;
    address remoteToken;
    address remoteCustodian;
    uint48[3] laneLimits;
    uint32[3] confirmations;
    FinalityTag finalityTag;
    Terms terms;
}

/// @notice What an `Inbox` is deployed with.
/// @param endpoint The first end on this ledger, as `remote` is the first on the other. Together they seed the lanes.
/// @param takesDeposits True on Brindle.
/// @param checkpointSize The most entries of a lane between two checkpoints that this inbox is given.
struct InboxConfig {
    address endpoint;
    address governance;
    uint256 remoteChainId;
    address remote;
    bool takesDeposits;
    uint32 checkpointSize;
    CapLimits caps;
}

/// @notice The contracts that make up an end. A *module* is code that the end runs on its own storage, by
/// `DELEGATECALL`. A *record* outlives the end, and obeys the one in service. Only a move can replace a module.
/// All but the first two may be zero. The end then refuses their calls, and the kinds of entry that need them.
/// @param delivery The module `Payouts` or `Mints`.
/// @param orders The module `DepositOrders` or `BurnOrders`.
/// @param batches The module `DepositBatches` or `BurnRows`.
/// @param onward The module `OnwardDeposits` or `OnwardBurns`.
/// @param filling The module `Filling`, on Brindle.
/// @param rows The record `Rows`, which `batches` needs.
/// @param fills The record `Fills`, on Brindle, which `filling` needs.
/// @param forwarder The record `Forwarder`, on Ashgrove.
struct Parts {
    address end;
    address delivery;
    address orders;
    address batches;
    address onward;
    address filling;
    address rows;
    address fills;
    address forwarder;
}
