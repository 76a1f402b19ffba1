// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ONWARD_SIZE} from "../interfaces/IOnward.sol";
import {PAYMENT_SIZE, RELEASE_SIZE} from "./Wire.sol";

/// @dev A lane's running hash, the header of the next entries, and the amounts that they may have.
struct Fold {
    bytes32 hash;
    bytes26 header;
    uint256 least;
    uint256 most;
}

/// @notice The work that is done for every entry. `test/HotLoops.t.sol` has each function in plain Solidity.
/// @dev Each loop is a Yul function with a `leave`, which the compiler does not inline. Inlined among its caller's
/// variables, a loop spends over 100 gas an entry on moving them about. For the same reason, a loop has one
/// branch, and what follows that reads its values again.
library HotLoops {
    /// @dev Extends a running hash by one entry.
    function step(bytes32 hash, bytes26 header, uint256 payment) internal pure returns (bytes32 next) {
        assembly ("memory-safe") {
            let m := mload(0x40)
            mstore(m, hash)
            mstore(add(m, 32), header)
            mstore(add(m, 58), payment)
            next := keccak256(m, 83)
        }
    }

    /// @dev Folds `count` payments and returns their sum, or returns zero if one is out of range or to a dead end.
    /// `filters` have a bit for the last byte of each dead end, and one for the byte before it. They spare all but one
    /// recipient in a thousand a read of storage. `count` must not be zero, and `fold.least` must be from 1 to `fold.most`.
    function foldPayments(
        Fold memory fold,
        bytes memory payments,
        uint256 count,
        uint256[2] memory filters,
        mapping(address => bool) storage deadEnds
    ) internal view returns (uint256 total) {
        assembly ("memory-safe") {
            function run(p, last, m, least, spread, filter) -> result {
                for { let sum := 0 } 1 { p := add(p, PAYMENT_SIZE) } {
                    let payment := mload(p)
                    mstore(add(m, 58), payment)
                    mstore(m, keccak256(m, 83))
                    let amount := and(shr(56, payment), 0xffffffffff)
                    sum := add(sum, amount)
                    if or(eq(p, last), or(and(shr(byte(19, payment), filter), 1), gt(sub(amount, least), spread))) {
                        if gt(sub(and(shr(56, mload(p)), 0xffffffffff), least), spread) { leave }
                        if and(shr(byte(18, mload(p)), mload(add(m, 96))), 1) {
                            mstore(0, shr(96, mload(p)))
                            if sload(keccak256(0, 64)) { leave }
                        }
                        if iszero(lt(p, last)) {
                            result := sum
                            leave
                        }
                    }
                }
            }
            let scratch := mload(0x40)
            mcopy(scratch, fold, 64)
            mstore(add(scratch, 96), mload(add(filters, 32)))
            mstore(32, deadEnds.slot)
            let lowest := mload(add(fold, 64))
            let range := sub(mload(add(fold, 96)), lowest)
            let first := add(payments, 32)
            total := run(first, add(first, mul(sub(count, 1), PAYMENT_SIZE)), scratch, lowest, range, mload(filters))
            mstore(fold, mload(scratch))
        }
    }

    /// @dev Folds whole releases and adds each to its row, until one is out of range, has no row, or exceeds what is
    /// left of `allowed`. Returns the bytes that it took. `rows` must not be empty.
    /// SECURITY: `allowed` must be under 2**56, or what is due to a row could overflow into its amount.
    function foldReleases(Fold memory fold, bytes calldata items, uint256 allowed, uint256[] memory rows)
        internal
        pure
        returns (uint256 taken, uint256 left)
    {
        assembly ("memory-safe") {
            function run(p, room, end, m, least, spread, table, lastRow) -> stoppedAt, roomLeft {
                for {} 1 { p := add(p, RELEASE_SIZE) } {
                    let item := calldataload(p)
                    let amount := shr(216, shl(16, item))
                    let row := shl(5, shr(240, item))
                    if or(or(gt(sub(amount, least), spread), gt(amount, room)), or(gt(row, lastRow), eq(p, end))) {
                        stoppedAt := p
                        roomLeft := room
                        leave
                    }
                    room := sub(room, amount)
                    row := add(table, row)
                    let due := add(mload(row), amount)
                    mstore(row, due)
                    mstore(add(m, 58), or(due, shl(56, amount)))
                    mstore(m, keccak256(m, 83))
                }
            }
            // The free memory is scratch: the hash, the header and then a payment.
            mcopy(mload(0x40), fold, 64)
            taken, left :=
                run(
                items.offset,
                allowed,
                add(items.offset, items.length),
                mload(0x40),
                mload(add(fold, 64)),
                sub(mload(add(fold, 96)), mload(add(fold, 64))),
                add(rows, 32),
                shl(5, sub(mload(rows), 1))
            )
            mstore(fold, mload(mload(0x40)))
            taken := sub(taken, items.offset)
        }
    }

    /// @dev Returns the offset of the first release from `offset` on whose row is not zero, or else `end`. Anyone can
    /// make a delivery search all of its entries, by one burn to a blocked address. Every release must have a row.
    function nextRefused(bytes memory items, uint256 offset, uint256 end, uint256[] memory rows)
        internal
        pure
        returns (uint256 found)
    {
        assembly ("memory-safe") {
            function run(p, last, table) -> stoppedAt {
                for {} lt(p, last) { p := add(p, RELEASE_SIZE) } {
                    if mload(add(table, shl(5, shr(240, mload(p))))) {
                        stoppedAt := p
                        leave
                    }
                }
                stoppedAt := last
            }
            let first := add(items, 32)
            found := sub(run(add(first, offset), add(first, end), add(rows, 32)), first)
        }
    }

    /// @dev Folds whole payments until one is out of range or exceeds what is left of `allowed`. Returns the bytes that it took.
    function foldMints(Fold memory fold, bytes calldata items, uint256 allowed)
        internal
        pure
        returns (uint256 taken, uint256 left)
    {
        assembly ("memory-safe") {
            function run(p, room, end, m, least, spread) -> stoppedAt, roomLeft {
                for {} 1 { p := add(p, PAYMENT_SIZE) } {
                    let payment := calldataload(p)
                    let amount := and(shr(56, payment), 0xffffffffff)
                    if or(or(gt(sub(amount, least), spread), gt(amount, room)), eq(p, end)) {
                        stoppedAt := p
                        roomLeft := room
                        leave
                    }
                    room := sub(room, amount)
                    mstore(add(m, 58), payment)
                    mstore(m, keccak256(m, 83))
                }
            }
            mcopy(mload(0x40), fold, 64)
            let lowest := mload(add(fold, 64))
            let range := sub(mload(add(fold, 96)), lowest)
            taken, left := run(items.offset, allowed, add(items.offset, items.length), mload(0x40), lowest, range)
            mstore(fold, mload(mload(0x40)))
            taken := sub(taken, items.offset)
        }
    }

    /// @dev `foldMints` for onward transfers, each of which has its own sender.
    function foldOnward(Fold memory fold, bytes calldata items, uint256 allowed)
        internal
        pure
        returns (uint256 taken, uint256 left)
    {
        assembly ("memory-safe") {
            function run(p, room, end, m, least, spread) -> stoppedAt, roomLeft {
                for {} 1 { p := add(p, ONWARD_SIZE) } {
                    let payment := calldataload(add(p, 20))
                    let amount := and(shr(56, payment), 0xffffffffff)
                    if or(or(gt(sub(amount, least), spread), gt(amount, room)), eq(p, end)) {
                        stoppedAt := p
                        roomLeft := room
                        leave
                    }
                    room := sub(room, amount)
                    calldatacopy(add(m, 33), p, 20)
                    mstore(add(m, 58), payment)
                    mstore(m, keccak256(m, 83))
                }
            }
            mcopy(mload(0x40), fold, 64)
            let lowest := mload(add(fold, 64))
            let range := sub(mload(add(fold, 96)), lowest)
            taken, left := run(items.offset, allowed, add(items.offset, items.length), mload(0x40), lowest, range)
            mstore(fold, mload(mload(0x40)))
            taken := sub(taken, items.offset)
        }
    }

    /// @dev Returns the sum of the onward transfers from `offset` up to `end`.
    function sumOnward(bytes memory items, uint256 offset, uint256 end) internal pure returns (uint256 total) {
        assembly ("memory-safe") {
            function run(p, last) -> sum {
                for {} 1 { p := add(p, ONWARD_SIZE) } {
                    if iszero(lt(p, last)) { leave }
                    sum := add(sum, and(mload(p), 0xffffffffff))
                }
            }
            // The word that ends with the first amount.
            let first := add(items, ONWARD_SIZE)
            total := run(add(first, offset), add(first, end))
        }
    }

    /// @dev Returns the sum of the payments from index `first` on that have a bit in `wanted`.
    function sumPayments(bytes memory payments, uint256 first, uint256 wanted) internal pure returns (uint256 total) {
        assembly ("memory-safe") {
            function run(p, bits) -> sum {
                for {} 1 { p := add(p, PAYMENT_SIZE) } {
                    if iszero(bits) { leave }
                    sum := add(sum, mul(and(mload(p), 0xffffffffff), and(bits, 1)))
                    bits := shr(1, bits)
                }
            }
            total := run(add(payments, mul(add(first, 1), PAYMENT_SIZE)), wanted)
        }
    }

    /// @dev Appends to a buffer `Lots.lessFee` of each payment that has a bit in `wanted`.
    function appendLessFee(bytes memory to, bytes memory payments, uint256 wanted, uint256 feeBps) internal pure {
        assembly ("memory-safe") {
            function run(p, out, bits, bps) -> reached {
                for {} 1 { p := add(p, PAYMENT_SIZE) } {
                    if iszero(bits) {
                        reached := out
                        leave
                    }
                    let payment := mload(p)
                    mstore(out, sub(payment, shl(56, div(mul(and(shr(56, payment), 0xffffffffff), bps), 10000))))
                    out := add(out, mul(and(bits, 1), PAYMENT_SIZE))
                    bits := shr(1, bits)
                }
            }
            mstore(to, sub(run(add(payments, 32), add(add(to, 32), mload(to)), wanted, feeBps), add(to, 32)))
        }
    }

    /// @dev Returns the offset of the first payment from `offset` on that passes both filters of `foldPayments`, or else
    /// an offset that is not below their length.
    function nextSuspect(bytes memory payments, uint256 offset, uint256 lastBytes, uint256 priorBytes)
        internal
        pure
        returns (uint256 found)
    {
        assembly ("memory-safe") {
            // It tests six at a time, and one word has the last two bytes of two recipients.
            function run(p, end, last, prior) -> stoppedAt {
                for {} 1 { p := add(p, 150) } {
                    let two := mload(p)
                    let hits := and(shr(byte(0, two), prior), shr(byte(1, two), last))
                    hits := or(hits, and(shr(byte(25, two), prior), shr(byte(26, two), last)))
                    two := mload(add(p, 50))
                    hits := or(hits, and(shr(byte(0, two), prior), shr(byte(1, two), last)))
                    hits := or(hits, and(shr(byte(25, two), prior), shr(byte(26, two), last)))
                    two := mload(add(p, 100))
                    hits := or(hits, and(shr(byte(0, two), prior), shr(byte(1, two), last)))
                    hits := or(hits, and(shr(byte(25, two), prior), shr(byte(26, two), last)))
                    if or(and(hits, 1), gt(p, end)) { break }
                }
                for {} 1 { p := add(p, PAYMENT_SIZE) } {
                    if or(and(and(shr(byte(0, mload(p)), prior), shr(byte(1, mload(p)), last)), 1), gt(p, end)) {
                        stoppedAt := p
                        leave
                    }
                }
            }
            // The last two bytes of the first recipient.
            let first := add(payments, 50)
            found := sub(run(add(first, offset), add(first, mload(payments)), lastBytes, priorBytes), first)
        }
    }
}
