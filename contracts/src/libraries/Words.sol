// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

/// @notice Reads and writes packed bytes a word at a time, for the loops that run once for each entry. Solidity's own
/// slices and `concat` check and allocate on every use, which would cost more than the entry itself.
library Words {
    /// @dev Reads 32 bytes, of which the caller may use only those inside `data`. The same holds for `load`.
    function word(bytes calldata data, uint256 offset) internal pure returns (uint256 value) {
        assembly ("memory-safe") {
            value := calldataload(add(data.offset, offset))
        }
    }

    function load(bytes memory data, uint256 offset) internal pure returns (uint256 value) {
        assembly ("memory-safe") {
            value := mload(add(add(data, 32), offset))
        }
    }

    /// @dev Returns empty bytes with room to grow. The caller must keep within `capacity`.
    function buffer(uint256 capacity) internal pure returns (bytes memory data) {
        assembly ("memory-safe") {
            data := mload(0x40)
            mstore(data, 0)
            mstore(0x40, add(data, and(add(capacity, 95), not(31))))
        }
    }

    /// @dev Gives back what a buffer of that capacity has not used, if nothing was allocated after it.
    function trim(bytes memory data, uint256 capacity) internal pure {
        assembly ("memory-safe") {
            if eq(mload(0x40), add(data, and(add(capacity, 95), not(31)))) {
                mstore(0x40, add(data, and(add(mload(data), 63), not(31))))
            }
        }
    }

    function freeMemory() internal pure returns (uint256 free) {
        assembly ("memory-safe") {
            free := mload(0x40)
        }
    }

    /// @dev Gives back all that was allocated since `freeMemory`. The caller must use none of it again.
    function release(uint256 free) internal pure {
        assembly ("memory-safe") {
            mstore(0x40, free)
        }
    }

    /// @dev The caller must keep within `data`.
    function slice(bytes calldata data, uint256 offset, uint256 size) internal pure returns (bytes calldata part) {
        assembly ("memory-safe") {
            part.offset := add(data.offset, offset)
            part.length := size
        }
    }

    function clear(bytes memory data) internal pure {
        assembly ("memory-safe") {
            mstore(data, 0)
        }
    }

    /// @dev Appends the first `size` bytes of `value` to a buffer.
    function put(bytes memory data, uint256 value, uint256 size) internal pure {
        assembly ("memory-safe") {
            mstore(add(add(data, 32), mload(data)), value)
            mstore(data, add(mload(data), size))
        }
    }

    function append(bytes memory data, bytes calldata more) internal pure {
        assembly ("memory-safe") {
            calldatacopy(add(add(data, 32), mload(data)), more.offset, more.length)
            mstore(data, add(mload(data), more.length))
        }
    }

    function appendPart(bytes memory data, bytes memory source, uint256 offset, uint256 size) internal pure {
        assembly ("memory-safe") {
            mcopy(add(add(data, 32), mload(data)), add(add(source, 32), offset), size)
            mstore(data, add(mload(data), size))
        }
    }
}
