// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

/// @dev Each amount tier has its own sequence, so that a small transfer never waits for a large one's confirmations.
uint8 constant LANES = 3;

/// @dev Events about entries are indexed by lane and chunk. Entry `n` is in chunk `(n - 1) / CHUNK_SIZE`, so a
/// reader can ask a node for a bounded number of entries, however many a block holds.
uint64 constant CHUNK_SIZE = 64;

/// @dev Zero is no kind, so that blank bytes never make an entry.
uint8 constant DEPOSIT = 1;
uint8 constant BURN = 2;
uint8 constant REFUND = 3;

/// @notice The block that this ledger's nodes must report, by its JSON-RPC tag, before the entries in it are final.
enum FinalityTag {
    None,
    Safe,
    Finalized
}

/// @notice One transfer, as an outbox records it. Its ID is its lane and its number, counted from 1.
/// @param detail A deposit's deadline, a refund's deposit number in the same lane, or zero for a burn.
struct Entry {
    uint8 kind;
    address sender;
    address recipient;
    uint48 amount;
    uint40 detail;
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
/// @param burst The size of a token bucket, which limits what can leave before a monitor reacts.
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
/// @param batches The `batches` of the owner's history in `References`, when the reference was in none of them.
/// @param signature The owner's signature (ECDSA or ERC-1271) of the transfer's EIP-712 digest.
/// It may be empty if the owner is the caller.
struct Authorization {
    address owner;
    uint256 validBefore;
    bytes32 batches;
    bytes signature;
}

/// @notice Who holds each role when a ledger's `Governance` is created.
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

/// @notice What one end of the bridge is deployed with.
/// @param predecessor The end on this ledger that the new one is to replace, or zero for a new bridge.
/// @param laneLimits The largest transfer of each lane. Both ends must have the same.
/// @param confirmations The blocks of this ledger that make each lane's entries final.
/// @param finalityTag Unless it is `None`, every lane waits for the tag, and for the last lane's confirmations too.
/// @param checkpointSize The most entries of a lane between two checkpoints that this end's inbox is given.
/// @param oneDeliveryPerBlock Whether the inbox refuses a second delivery in a block.
/// @param roles Ignored if there is a predecessor, whose `Governance` the new end shares.
struct Config {
    uint256 remoteChainId;
    address remote;
    address remoteToken;
    address predecessor;
    uint48[3] laneLimits;
    uint32[3] confirmations;
    FinalityTag finalityTag;
    uint32 checkpointSize;
    bool oneDeliveryPerBlock;
    CapLimits caps;
    Terms terms;
    Roles roles;
}
