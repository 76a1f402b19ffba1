// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IShares} from "./IShares.sol";
import {ISlot} from "./ISlot.sol";
import {Position, Tally} from "./Types.sol";

/// @notice Consumes the other ledger's outbox in order, once, with a quorum's signatures, and within the caps.
///
/// Honest signers sign two kinds of checkpoint, and a delivery treats both alike:
///  - A *height checkpoint* has every lane's final entries at one height of the source.
///  - A *lane checkpoint* has one lane's position at a multiple of `checkpointSize`, and zeros for the other lanes.
///    Lane checkpoints split a large block or a backlog into transactions.
///
/// Anyone may call `deliver`, which moves each lane toward the checkpoint that its run names:
///  1. Entries already consumed are passed over. The rest must fold from the cursor's hash to the signed hash.
///  2. Every entry spends both caps, whatever becomes of it, and one that does not fit stops its lane. The exceptions
///     are a void entry, which spends neither, and an expired deposit, which spends only the burst cap.
///  3. A delivery that consumes nothing reverts, with `MissingEntries` if one of its runs starts after the cursor.
///  4. If the end has a `slot`, that must let the caller deliver.
interface IDelivery is IShares {
    /// @notice A checkpoint, and signatures over its EIP-712 digest.
    /// @param signatures 65 bytes each, in ascending order of the signers' addresses.
    struct Attestation {
        Position[3] checkpoint;
        bytes signatures;
    }

    /// @notice One lane's part of a delivery. A run that is empty, or starts after the cursor, leaves the lane out.
    /// @param attestation The index of the attestation whose checkpoint `segments` reach.
    /// @param start The lane's count before the first entry of `segments`. It may be below the cursor.
    /// @param limit The most entries to consume. The others must still fold to the checkpoint.
    /// @param segments Each is a header (26), a count (2), and that many items. At the Minter an item is a payment (25).
    /// At the Vault it is a row of the table of recipients (2) and an amount (5). In a segment of onward burns it is
    /// the entry's sender (20) and its payment (25), and the header's sender means nothing.
    struct Run {
        uint8 attestation;
        uint64 start;
        uint32 limit;
        bytes segments;
    }

    /// @notice Consecutive entries of one chunk were consumed. They are logged because calldata can be hidden behind
    /// another contract, and a repair has to know what a thief delivered.
    /// @param previous The cursor before these entries. Bit `i` of each mask is for entry `previous.count + 1 + i`.
    /// @param voided The entries that a repair had voided, which had no effect.
    /// @param uncredited The entries for which a `Skipped` or a `Parked` was logged just before, so that a node cannot
    /// make one look credited by leaving its log out. All entries in neither mask were credited.
    /// @param table At the Vault, the hash of the `Recipients` that this call logged. At the Minter, that of
    /// its `LotsGiven`, or zero.
    /// @param segments As in `Run`, and exactly the entries that were consumed.
    event Delivered(
        uint8 indexed lane,
        uint64 indexed chunk,
        Tally previous,
        uint256 voided,
        uint256 uncredited,
        bytes32 table,
        bytes segments
    );

    error MalformedEntries(uint8 lane);
    error MissingEntries(uint8 lane, uint64 cursor);
    error HashMismatch(uint8 lane);
    error EntryDoesNotFitLane(uint8 lane, uint64 number);
    error NothingDelivered();

    function slot() external view returns (ISlot);
}
