// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {CHUNK_SIZE} from "../interfaces/Types.sol";

/// @dev The place in memory of an entry's bytes. Reading a field from there costs less than decoding an `Entry`.
type EntryRef is uint256;

using Entries for EntryRef global;

/// @notice The bytes of an entry, and the running hash over them.
///
///   offset  size  field
///        0     1  kind
///        1    20  sender
///       21    20  recipient
///       41     6  amount
///       47     5  detail
///
/// Every field has a fixed width, so two different entries never share their bytes. The running hash after an entry
/// is the Keccak-256 of the hash before it and these 52 bytes.
library Entries {
    uint256 internal constant SIZE = 52;
    /// @dev A record is an entry followed by its sender's reference. Outboxes log records.
    uint256 internal constant RECORD_SIZE = 84;
    /// @dev A short entry in a delivery's calldata is this mark, a recipient and an amount.
    bytes1 private constant SHORT_MARK = hex"ff";
    uint256 private constant SHORT_SIZE = 27;

    /// @dev The hash of an empty lane. It ties every later hash to one lane of one deployment.
    function seed(uint256 fromChainId, address from, uint256 toChainId, address to, uint8 lane)
        internal
        pure
        returns (bytes32)
    {
        return keccak256(abi.encode(fromChainId, from, toChainId, to, lane));
    }

    function chunkOf(uint64 number) internal pure returns (uint64) {
        unchecked {
            return (number - 1) / CHUNK_SIZE;
        }
    }

    /// @dev Returns an empty list of records, in memory that has room for `capacity` of them.
    function newRecords(uint256 capacity) internal pure returns (bytes memory records) {
        assembly ("memory-safe") {
            records := mload(0x40)
            mstore(records, 0)
            mstore(0x40, add(records, mul(add(capacity, 1), 96))) // This leaves the free memory aligned.
        }
    }

    /// @dev Empties `records` and keeps its memory.
    function clear(bytes memory records) internal pure {
        assembly ("memory-safe") {
            mstore(records, 0)
        }
    }

    /// @dev Appends a record to `records`, which must have room for it.
    /// `value` and `entryDetail` must fit their fields.
    function append(
        bytes memory records,
        uint256 entryKind,
        address from,
        address to,
        uint256 value,
        uint256 entryDetail,
        bytes32 ref
    ) internal pure {
        uint256 head = entryKind << 248 | uint256(uint160(from)) << 88;
        uint256 tail = uint256(uint160(to)) << 96 | value << 48 | entryDetail << 8;
        assembly ("memory-safe") {
            let record := add(add(records, 32), mload(records))
            mstore(record, head)
            mstore(add(record, 21), tail)
            mstore(add(record, SIZE), ref)
            mstore(records, add(mload(records), RECORD_SIZE))
        }
    }

    /// @dev Extends a running hash by the entry of each record.
    function foldRecords(bytes32 hash, bytes memory records) internal pure returns (bytes32) {
        assembly ("memory-safe") {
            let scratch := mload(0x40)
            let end := add(add(records, 32), mload(records))
            for { let next := add(records, 32) } lt(next, end) { next := add(next, RECORD_SIZE) } {
                mstore(scratch, hash)
                mcopy(add(scratch, 32), next, SIZE)
                hash := keccak256(scratch, add(32, SIZE))
            }
        }
        return hash;
    }

    /// @dev Copies a run from calldata to memory, and writes out its short entries in full. `IInbox.Run` has the format.
    /// SECURITY: only the result is hashed and carried out, so no way of writing a run can change what was signed.
    function expand(bytes calldata run) internal pure returns (EntryRef first, uint256 count, bool isWellFormed) {
        if (run.length != 0 && run[0] == SHORT_MARK) return (first, 0, false);
        assembly ("memory-safe") {
            first := mload(0x40)
            let entry := first
            let next := run.offset
            let end := add(next, run.length)
            for {} lt(next, end) { entry := add(entry, SIZE) } {
                switch lt(calldataload(next), SHORT_MARK) // No first byte is greater than the mark.
                case 0 {
                    mcopy(entry, sub(entry, SIZE), SIZE)
                    calldatacopy(add(entry, 21), add(next, 1), sub(SHORT_SIZE, 1))
                    next := add(next, SHORT_SIZE)
                }
                default {
                    calldatacopy(entry, next, SIZE)
                    next := add(next, SIZE)
                }
            }
            mstore(0x40, and(add(entry, 63), not(31))) // Reading the last entry's fields goes a little past its end.
            count := div(sub(entry, first), SIZE)
            isWellFormed := eq(next, end)
        }
    }

    /// @dev Extends a running hash by `count` entries, and returns the hash after each of them.
    function fold(bytes32 hash, EntryRef entry, uint256 count) internal pure returns (bytes32[] memory hashes) {
        hashes = new bytes32[](count);
        // One scratch buffer: fresh memory for each of thousands of entries would cost quadratic gas.
        assembly ("memory-safe") {
            let scratch := mload(0x40)
            let end := add(entry, mul(count, SIZE))
            for { let slot := add(hashes, 32) } lt(entry, end) { slot := add(slot, 32) } {
                mstore(scratch, hash)
                mcopy(add(scratch, 32), entry, SIZE)
                hash := keccak256(scratch, add(32, SIZE))
                mstore(slot, hash)
                entry := add(entry, SIZE)
            }
        }
    }

    /// @dev Returns the bytes of `count` entries.
    function copy(EntryRef first, uint256 count) internal pure returns (bytes memory packed) {
        packed = new bytes(count * SIZE);
        assembly ("memory-safe") {
            mcopy(add(packed, 32), first, mload(packed))
        }
    }

    /// @dev Returns the entry that lies `count` places after this one.
    function skip(EntryRef entry, uint256 count) internal pure returns (EntryRef later) {
        assembly ("memory-safe") {
            later := add(entry, mul(count, SIZE))
        }
    }

    function kind(EntryRef entry) internal pure returns (uint256 field) {
        assembly ("memory-safe") {
            field := shr(248, mload(entry))
        }
    }

    function sender(EntryRef entry) internal pure returns (address field) {
        assembly ("memory-safe") {
            field := shr(96, mload(add(entry, 1)))
        }
    }

    function recipient(EntryRef entry) internal pure returns (address field) {
        assembly ("memory-safe") {
            field := shr(96, mload(add(entry, 21)))
        }
    }

    function amount(EntryRef entry) internal pure returns (uint256 field) {
        assembly ("memory-safe") {
            field := shr(208, mload(add(entry, 41)))
        }
    }

    function detail(EntryRef entry) internal pure returns (uint256 field) {
        assembly ("memory-safe") {
            field := shr(216, mload(add(entry, 47)))
        }
    }
}
