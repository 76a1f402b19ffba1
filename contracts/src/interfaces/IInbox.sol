// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {CapLimits, Position, Tally} from "./Types.sol";

/// @notice Consumes the other ledger's outbox in order, once, with a quorum's signatures, and within the caps.
///
/// Honest signers sign two kinds of checkpoint, and the inbox treats both alike:
///  - A *height checkpoint* has every lane's final entries at one height of the source.
///  - A *lane checkpoint* has one lane's position at a multiple of `checkpointSize`, and zeros for the other lanes.
///    Lane checkpoints split a large block or a backlog into transactions.
interface IInbox {
    /// @notice A checkpoint, and signatures over its EIP-712 digest.
    /// @param signatures 65 bytes each, in ascending order of the signers' addresses.
    struct Attestation {
        Position[3] checkpoint;
        bytes signatures;
    }

    /// @notice One lane's part of a delivery.
    /// @param attestation The index of the attestation at whose checkpoint `entries` end.
    /// @param entries Packed entries. They may start before the cursor. Empty leaves the lane out, and so do entries
    /// that start after the cursor.
    /// An entry that has the same kind, sender and detail as the one before it may be written short, in 27 bytes:
    /// `0xff`, its recipient and its amount. It is still hashed and logged in full.
    struct Run {
        uint8 attestation;
        bytes entries;
    }

    /// @param dailyRoom The value that each lane could consume right now under the daily cap, if it were alone.
    /// @param burstRoom The same under the burst cap.
    struct Allowance {
        CapLimits limits;
        uint64[3] dailyRoom;
        uint64[3] burstRoom;
    }

    /// @notice Overwrites the void marks of 256 numbers: bit `i` is entry `256 * index + i` of `lane`.
    struct VoidWord {
        uint8 lane;
        uint64 index;
        uint256 bits;
    }

    /// @notice How far one direction had come when a repair was planned.
    /// @param sent The source's outbox.
    /// @param epoch The last epoch in which the inbox consumed anything, or zero.
    /// @param consumed The inbox's cursors at the end of that epoch.
    struct Progress {
        Position[3] sent;
        uint64 epoch;
        Position[3] consumed;
    }

    /// @notice Puts the cursors back on the source's true history.
    /// @param epoch The epoch that the plan ends.
    /// @param found The cursors' hashes when the plan was made. If one has moved, the plan is stale.
    /// @param cursors True prefixes of the source.
    /// @param values Each cursor's new value, which includes that of the void entries beyond it.
    /// @param voids Source entries that later deliveries consume without effect: those already carried
    /// out under another number, and refunds of deposits that were never made.
    /// Marks outlive a repair, so a later plan overwrites those that no longer hold.
    /// @param basis Deposits and then payouts, as the plan found them. It tells later plans that nothing consumed by
    /// then can have settled an entry that was sent afterwards, even if the other end has no repair. Each end checks
    /// what it has itself sent and consumed, and that what the other has sent is not left blank.
    struct Repair {
        uint64 epoch;
        bytes32[3] found;
        Position[3] cursors;
        uint128[3] values;
        VoidWord[] voids;
        Progress[2] basis;
    }

    /// @notice Consecutive entries of one chunk were consumed. Each was credited, unless a `Voided`, `Skipped` or
    /// `Parked` was logged for it just before. The entries are logged because calldata can be hidden behind another
    /// contract, and a repair has to know what a thief delivered.
    /// @param previous The cursor before these entries, the first of which has the number `previous.count + 1`.
    /// @param uncredited Bit `(number - 1) % 64` is set for each entry that has one of those three logs, so that a node
    /// cannot make an entry look credited by leaving its log out.
    event Delivered(uint8 indexed lane, uint64 indexed chunk, Tally previous, uint256 uncredited, bytes entries);
    event Voided(uint8 indexed lane, uint64 indexed chunk, uint64 number);
    event CapsSet(CapLimits limits);
    event CheckpointSizeSet(uint32 size);

    /// @param previous The cursors before the repair.
    /// @param previousRepairAt The block of the repair before this one, or zero.
    /// @param call The calldata of `repair`, which has the plan.
    event Repaired(uint64 indexed epoch, Tally[3] previous, uint64 previousRepairAt, bytes call);

    error AlreadyDeliveredInThisBlock();
    error NoAttestation();
    error MalformedEntries(uint8 lane, uint256 length);
    error MissingEntries(uint8 lane, uint64 cursor);
    error HashMismatch(uint8 lane);
    error EntryDoesNotFitLane(uint8 lane, uint64 number);
    error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint);
    error NothingDelivered();
    error CapTooLow(uint256 cap);
    error ZeroRefillTime();
    error ZeroCheckpointSize();
    error NotLower();
    error StalePlan();
    error FalseBasis();

    /// @notice Moves each lane toward the checkpoint that its run names. Anyone may call it.
    ///  1. Entries already consumed are passed over. The rest must fold from the cursor's hash to the signed hash.
    ///  2. Every entry spends both caps, whatever becomes of it, and one that does not fit stops its lane.
    ///     The exceptions are a void entry, which spends neither, and an expired deposit, which spends only the
    ///     burst cap.
    ///  3. A delivery that consumes nothing reverts, with `MissingEntries` if one of its runs starts after the cursor.
    ///  4. Where there is one delivery a block, a small delivery must not waste the block. If it consumes fewer than
    ///     `checkpointSize / 2` entries, it must bring every lane to every checkpoint that it presents, except a lane
    ///     whose caps are left without room for the lane's largest transfer.
    ///  5. At the Minter, lanes that have been announced take turns. See `IMinter.offer`.
    function deliver(Attestation[] calldata attestations, Run[3] calldata runs) external;

    /// @notice Timelocked. What has been spent stays spent, though a smaller bucket is at most empty.
    function setCaps(CapLimits calldata limits) external;

    /// @notice Like `setCaps`, but immediate. Neither cap may rise, and the refill time may not fall. Admin only.
    function lowerCaps(CapLimits calldata limits) external;

    /// @notice Timelocked. The size belongs to the inbox, because a checkpoint's entries have to fit one of this
    /// ledger's transactions. Signers sign the entries that are still waiting again, at the new size.
    function setCheckpointSize(uint32 size) external;

    /// @notice How far each lane has been consumed. The source's `value` less the cursor's is in flight.
    function cursors() external view returns (Tally[3] memory);
    function allowance() external view returns (Allowance memory);

    /// @notice What was spent of the daily cap in this clock hour, and in each of the 24 before it.
    function hourlySpending() external view returns (uint256[25] memory);

    /// @notice The void marks of `count` words of a lane, from the word `index` on. `VoidWord` has their layout.
    function voidWords(uint8 lane, uint64 index, uint256 count) external view returns (uint256[] memory);

    /// @notice The number of repairs so far. A signature is good for one epoch.
    function epoch() external view returns (uint64);

    /// @notice What signers sign for `checkpoint` in this epoch.
    function checkpointDigest(Position[3] calldata checkpoint) external view returns (bytes32);
}
