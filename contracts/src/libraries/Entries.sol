// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Entry} from "../interfaces/Types.sol";

/// @notice The bytes of an entry, and the running hash over them.
///
///   offset  size  field
///        0     1  kind
///        1    20  sender
///       21    20  recipient
///       41     6  amount
///       47     5  detail
///
/// Every field has a fixed width, so two different entries never share their bytes.
library Entries {
    uint256 internal constant SIZE = 52;
    uint256 private constant LANE_0_MAX = 1_000e6;
    uint256 private constant LANE_1_MAX = 25_000e6;
    uint256 internal constant MAX_AMOUNT = 250_000e6;

    /// @dev The hash of an empty lane. It ties every later hash to one lane of one deployment.
    function seed(uint256 fromChainId, address from, uint256 toChainId, address to, uint8 lane)
        internal
        pure
        returns (bytes32)
    {
        return keccak256(abi.encode(fromChainId, from, toChainId, to, lane));
    }

    function laneOf(uint256 amount) internal pure returns (uint8) {
        return amount <= LANE_0_MAX ? 0 : amount <= LANE_1_MAX ? 1 : 2;
    }

    /// @dev The amounts that `lane` holds.
    function range(uint8 lane) internal pure returns (uint256 least, uint256 most) {
        if (lane == 0) (least, most) = (1, LANE_0_MAX);
        else if (lane == 1) (least, most) = (LANE_0_MAX + 1, LANE_1_MAX);
        else (least, most) = (LANE_1_MAX + 1, MAX_AMOUNT);
    }

    function extend(bytes32 hash, Entry memory entry) internal pure returns (bytes32) {
        return keccak256(abi.encodePacked(hash, entry.kind, entry.sender, entry.recipient, entry.amount, entry.detail));
    }

    /// @dev `extend` over each of `packed`, whose length must be a multiple of SIZE.
    function fold(bytes32 hash, bytes calldata packed) internal pure returns (bytes32) {
        // One scratch buffer: fresh memory for each of thousands of entries would cost quadratic gas.
        assembly ("memory-safe") {
            let scratch := mload(0x40)
            let end := add(packed.offset, packed.length)
            for { let next := packed.offset } lt(next, end) { next := add(next, SIZE) } {
                mstore(scratch, hash)
                calldatacopy(add(scratch, 32), next, SIZE)
                hash := keccak256(scratch, add(32, SIZE))
            }
        }
        return hash;
    }

    /// @dev Overwrites `entry` with the one at `offset`, which must lie within `packed`.
    function read(Entry memory entry, bytes calldata packed, uint256 offset) internal pure {
        uint256 head; // bytes 0 to 31
        uint256 tail; // bytes 20 to 51
        assembly ("memory-safe") {
            head := calldataload(add(packed.offset, offset))
            tail := calldataload(add(add(packed.offset, offset), 20))
        }
        // forge-lint: disable-start(unsafe-typecast)
        entry.kind = uint8(head >> 248);
        entry.sender = address(uint160(head >> 88));
        entry.recipient = address(uint160(tail >> 88));
        entry.amount = uint48(tail >> 40);
        entry.detail = uint40(tail);
        // forge-lint: disable-end(unsafe-typecast)
    }
}
