// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Position, Tally} from "./Types.sol";

/// @notice Consumes the other ledger's outbox: in order, once, on the word of a quorum, within the caps.
interface IInbox {
    /// @notice A checkpoint, and signatures over its EIP-712 digest.
    /// @param signatures 65 bytes each, in ascending order of the signers' addresses.
    struct Attestation {
        Position[3] checkpoint;
        bytes signatures;
    }

    /// @notice One lane's part of a delivery.
    /// @param attestation The index of the attestation at whose checkpoint `entries` end.
    /// @param entries Packed entries. They may start before the cursor, but not after it.
    struct Run {
        uint8 attestation;
        bytes entries;
    }

    /// @param due The furthest checkpoint that a delivery left this lane short of.
    /// The lane is *behind* while `count < due`.
    /// @param value The sum of the amounts settled. The source's `value` less this is in flight.
    struct Cursor {
        uint64 count;
        uint64 due;
        uint128 value;
        bytes32 hash;
    }

    /// @param room The value that each lane could consume right now, if it were alone.
    struct Allowance {
        uint64 dailyCap;
        uint64 burstCap;
        uint64 dailyLeft;
        uint64 burstLeft;
        uint64[3] room;
    }

    /// @notice Overwrites the void marks of 256 numbers: bit `i` is entry `256 * index + i` of `lane`.
    struct VoidWord {
        uint8 lane;
        uint64 index;
        uint256 bits;
    }

    /// @notice Puts the cursors back on the source's true history.
    /// @param epoch The epoch that the plan ends.
    /// @param found The cursors' hashes when the plan was made. If one has moved, the plan is stale.
    /// @param cursors True prefixes of the source. Each `value` includes the void entries beyond it.
    /// @param voids Source entries that later deliveries consume without effect: those already carried
    /// out under another number, and refunds of deposits that were never made.
    /// Marks outlive a repair, so a later plan overwrites those that no longer hold.
    struct Repair {
        uint64 epoch;
        bytes32[3] found;
        Tally[3] cursors;
        VoidWord[] voids;
    }

    /// @notice Entries were consumed. Each was credited, unless this transaction also logged a
    /// `Voided`, `Skipped` or `Parked` for it. The entries are logged because calldata can be hidden
    /// behind another contract, and a repair has to know what a thief delivered.
    /// @param count The cursor afterwards, which is the number of the last of `entries`.
    event Delivered(uint8 indexed lane, uint64 count, bytes32 hash, bytes entries);
    event Voided(uint8 indexed lane, uint64 indexed number);
    event SignersSet(address[] signers, uint8 threshold);
    event CapsSet(uint64 dailyCap, uint64 burstCap);
    event Repaired(uint64 indexed epoch, Repair plan);

    error NoAttestation();
    error TooFewSignatures(uint256 given, uint256 threshold);
    error MalformedSignatures(uint256 length);
    error SignersNotAscending();
    error NotASigner(address recovered);
    error BadThreshold(uint256 threshold, uint256 signers);
    error MalformedEntries(uint8 lane, uint256 length);
    error RunPastCheckpoint(uint8 lane);
    error MissingEntries(uint8 lane, uint64 cursor);
    error HashMismatch(uint8 lane);
    error EntryDoesNotFitLane(uint8 lane, uint64 number);
    error LaneLeftShort(uint8 lane, uint64 cursor, uint64 checkpoint);
    error NothingDelivered();
    error CapTooLow(uint256 cap);
    error NotLower();
    error StalePlan();

    /// @notice Brings every lane to the checkpoint of `attestations[0]`. Anyone may call it.
    ///  1. Entries already consumed are passed over. The rest must fold from the cursor's hash to the
    ///     hash that was signed.
    ///  2. Every entry spends the caps, whatever becomes of it. One that does not fit stops its lane.
    ///  3. A lane may fall short only if a cap stops it or it was already behind. Only then is it of
    ///     use to leave its run empty, or to end it at an older checkpoint.
    ///  4. A delivery that consumes nothing reverts.
    function deliver(Attestation[] calldata attestations, Run[3] calldata runs) external;

    /// @notice Timelocked. The threshold must be a majority, and at least 3.
    /// Signatures by signers who stay remain good, so a rotation strands nothing.
    /// @param newSigners In ascending order.
    function setSigners(address[] calldata newSigners, uint8 newThreshold) external;

    /// @notice Timelocked. What has been spent stays spent.
    function setCaps(uint64 dailyCap, uint64 burstCap) external;

    /// @notice Like `setCaps`, but immediate, and neither cap may rise. Admin only.
    function lowerCaps(uint64 dailyCap, uint64 burstCap) external;

    function cursors() external view returns (Cursor[3] memory);
    function isConsumed(uint8 lane, uint64 number) external view returns (bool);
    function isVoid(uint8 lane, uint64 number) external view returns (bool);
    function allowance() external view returns (Allowance memory);
    function signers() external view returns (address[] memory);
    function threshold() external view returns (uint8);

    /// @notice The number of repairs so far. A signature is good for one epoch.
    function epoch() external view returns (uint64);

    /// @notice What signers sign for `checkpoint` in this epoch.
    function checkpointDigest(Position[3] calldata checkpoint) external view returns (bytes32);
}
