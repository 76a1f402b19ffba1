// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Refs} from "./Refs.sol";
import {TypedData} from "./TypedData.sol";

bytes32 constant BURN_ORDER_TYPE = keccak256(
    "BurnOrder(address owner,uint256 chainId,address recipient,uint256 amount,uint256 fee,address feeRecipient,address refundTo,address submitter,bytes32 ref,uint256 validBefore,bytes32 batches)"
);
uint256 constant PACKED_SIZE = 86;

/// @notice The packed form of a `BurnOrder`.
///
///   order  amount (5) | row (3) | number (4) | validBefore (5) | fee (5) | r (32) | v and s (32)
///   debit  owner (20) | amount (5) | row (3) | number (4)
library PackedBurns {
    /// @dev The caller sets what its orders have in common, and the amounts that they may have. The rest is scratch: the
    /// first 12 words are the message, the next 3 the digest's input, and the next 4 the input of `ecrecover`.
    struct Common {
        bytes32 typeHash;
        address owner;
        uint256 chainId;
        address recipient;
        uint256 amount;
        uint256 fee;
        address feeRecipient;
        address refundTo;
        address submitter;
        bytes32 ref;
        uint256 validBefore;
        bytes32 repairMark;
        uint256 prefix;
        bytes32 domain;
        bytes32 message;
        bytes32 digest;
        uint256 v;
        bytes32 r;
        bytes32 s;
        uint256 least;
        uint256 spread;
    }

    /// @dev Where a `Common` must be, as the first thing that its call allocates. Fixed addresses save 100 gas an order.
    uint256 private constant AT = 0x80;

    function feeOf(bytes calldata orders, uint256 index) internal pure returns (uint256 fee) {
        assembly ("memory-safe") {
            fee := and(shr(80, calldataload(add(orders.offset, mul(index, PACKED_SIZE)))), 0xffffffffff)
        }
    }

    /// @dev Returns a debit for each order, or zero if it is late, is out of range, has no signer, or has a row of zero.
    /// It reverts without a reason if a row is not in the table.
    /// SECURITY: a signature of anything else gives an address that nobody has the key of, and so holds nothing.
    function debits(Common memory common, bytes calldata orders, uint256[] memory recipients)
        internal
        view
        returns (uint256[] memory found)
    {
        (common.typeHash, common.ref) = (BURN_ORDER_TYPE, Refs.inWindow(0));
        (common.prefix, common.domain) = (0x1901, TypedData.domain(address(this)));
        found = new uint256[](orders.length / PACKED_SIZE);
        assembly ("memory-safe") {
            // `rows` and `lastRow` are where the first and the last recipient are.
            function run(p, end, out, rows, lastRow, sBits, least, spread) {
                for {} 1 { p := add(p, PACKED_SIZE) } {
                    let word := calldataload(p)
                    let row := add(rows, and(shr(187, word), 0x1fffffe0))
                    if or(eq(p, end), gt(row, lastRow)) {
                        if lt(p, end) { revert(0, 0) }
                        leave
                    }
                    row := mload(row)
                    mstore(add(AT, 108), row)
                    mstore(add(AT, 128), shr(216, word))
                    row := or(iszero(row), gt(sub(shr(216, word), least), spread))
                    // The number is the end of the reference, whose other bytes never change.
                    calldatacopy(add(AT, 316), add(p, 8), 4)
                    mstore(add(AT, 160), and(shr(80, word), 0xffffffffff))
                    let s := and(shr(120, word), 0xffffffffff)
                    mstore(add(AT, 320), s)
                    row := gt(gt(s, timestamp()), row)

                    mstore(add(AT, 448), keccak256(AT, 384))
                    mstore(add(AT, 480), keccak256(add(AT, 414), 66))
                    mstore(add(AT, 544), calldataload(add(p, 22)))
                    s := calldataload(add(p, 54))
                    mstore(add(AT, 512), add(27, shr(255, s)))
                    mstore(add(AT, 576), and(s, sBits))
                    // It fails only for want of gas, and then leaves too little to go on.
                    pop(staticcall(gas(), 1, add(AT, 480), 128, 0, 32))

                    row := and(row, shr(5, returndatasize()))
                    out := add(out, 32)
                    mstore(out, mul(or(shl(96, mload(0)), shr(160, word)), row))
                }
            }
            if iszero(eq(common, AT)) { revert(0, 0) }
            let size := mul(mload(found), PACKED_SIZE)
            let last := add(recipients, shl(5, mload(recipients)))
            run(
                orders.offset,
                add(orders.offset, size),
                found,
                add(recipients, 32),
                last,
                shr(1, not(0)),
                mload(add(AT, 608)),
                mload(add(AT, 640))
            )
        }
    }
}
