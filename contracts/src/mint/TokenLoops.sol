// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {PAYMENT_SIZE} from "../libraries/Wire.sol";
import {Mint} from "./Mint.sol";

/// @notice What `BackedToken` does for every mint and signed burn. `test/TokenLoops.t.sol` compares it with an `Adapter`,
/// which does the same in plain Solidity. From its lowest bit, a holder's slot is a `Mint.Account`:
///
///   balance (96) | usedAt (40) | highest (32) | used (64) | hasHeld (8) | isRefused (8)
library TokenLoops {
    uint256 private constant BALANCE = 0xffffffffffffffffffffffff;
    uint256 private constant TRANSFER = 0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef;

    /// @dev As `IMint.mintMany`. It also returns the sum that it minted.
    function mint(mapping(address => Mint.Account) storage accounts, bytes calldata payments, uint256 skip)
        internal
        returns (uint256 refusals, uint256 total)
    {
        unchecked {
            uint256 count = payments.length / PAYMENT_SIZE;
            for (uint256 first; first < count; first++) {
                uint256 rest = skip >> first;
                if (rest & 1 == 1) continue;
                uint256 end = rest == 0 ? count : Math.min(count, first + Math.log2(rest & (0 - rest)));
                (uint256 refused, uint256 sum) = _mintAll(accounts, payments, first, end);
                (refusals, total, first) = (refusals | refused, total + sum, end);
            }
        }
    }

    /// @dev Mints the payments from index `from` up to `to`.
    function _mintAll(
        mapping(address => Mint.Account) storage accounts,
        bytes calldata payments,
        uint256 from,
        uint256 to
    ) private returns (uint256 refusals, uint256 total) {
        assembly ("memory-safe") {
            function run(p, end, first, hasHeld) -> refused, sum {
                for {} 1 { p := add(p, PAYMENT_SIZE) } {
                    if eq(p, end) { leave }
                    let payment := calldataload(p)
                    mstore(0, shr(96, payment))
                    let slot := keccak256(0, 64)
                    let account := sload(slot)
                    if shr(240, account) {
                        refused := or(refused, shl(div(sub(p, first), PAYMENT_SIZE), 1))
                        continue
                    }
                    let amount := and(shr(56, payment), 0xffffffffff)
                    sstore(slot, or(add(account, amount), hasHeld))
                    sum := add(sum, amount)
                    mstore(0, amount)
                    log3(0, 32, TRANSFER, 0, shr(96, payment))
                }
            }
            mstore(32, accounts.slot)
            let start := payments.offset
            refusals, total :=
                run(add(start, mul(from, PAYMENT_SIZE)), add(start, mul(to, PAYMENT_SIZE)), start, shl(232, 1))
        }
    }

    /// @dev As `IMint.redeemMany`. It also returns the sum that it took. The word before `usedBefore` is spare.
    function redeem(mapping(address => Mint.Account) storage accounts, uint256[] calldata debits, uint256 blockNumber)
        internal
        returns (uint256[] memory usedBefore, uint256 total)
    {
        assembly ("memory-safe") {
            // Returns the account in `slot` with the number of the debit at `p` used, or zero unless that number is free, is below
            // the highest used, and the balance is enough. An amount of zero wraps.
            function useBehind(p, slot, stamp) -> next {
                let debit := calldataload(p)
                let account := sload(slot)
                let behind := sub(and(shr(136, account), 0xffffffff), and(debit, 0xffffffff))
                let bit := shl(add(168, behind), 1)
                let isShort := iszero(lt(sub(and(shr(56, debit), 0xffffffffff), 1), and(account, BALANCE)))
                if or(isShort, or(gt(behind, 63), and(account, bit))) { leave }
                next := or(or(and(account, not(shl(96, 0xffffffffff))), bit), stamp)
            }
            // The answer for the debit at `p` goes to `p + gap`. `others` masks all of an account but its window.
            function run(p, end, gap, stamp, balanceBits, others) -> sum {
                for {} 1 { p := add(p, 32) } {
                    if eq(p, end) { leave }
                    let debit := calldataload(p)
                    mstore(0, shr(96, debit))
                    let slot := keccak256(0, 64)
                    let account := sload(slot)
                    let next := shr(136, account)
                    let ahead := sub(and(debit, 0xffffffff), and(next, 0xffffffff))
                    // The highest number and the used ones are as wide as a balance.
                    next := shl(ahead, xor(next, and(next, 0xffffffff)))
                    next := and(or(or(next, 0x100000000), and(debit, 0xffffffff)), balanceBits)
                    next := or(shl(136, next), or(and(account, others), stamp))
                    let amount := and(shr(56, debit), 0xffffffffff)
                    if or(shr(6, sub(ahead, 1)), iszero(lt(sub(amount, 1), and(account, balanceBits)))) {
                        next := useBehind(p, slot, stamp)
                        if iszero(next) {
                            mstore(add(p, gap), not(0))
                            continue
                        }
                    }
                    sstore(slot, sub(next, amount))
                    mstore(add(p, gap), and(shr(96, account), 0xffffffffff))
                    sum := add(sum, amount)
                    mstore(0, amount)
                    log3(0, 32, TRANSFER, shr(96, debit), 0)
                }
            }
            usedBefore := add(mload(0x40), 32)
            mstore(usedBefore, debits.length)
            mstore(0x40, add(usedBefore, shl(5, add(debits.length, 1))))
            mstore(32, accounts.slot)
            total := run(
                debits.offset,
                add(debits.offset, shl(5, debits.length)),
                sub(add(usedBefore, 32), debits.offset),
                shl(96, and(blockNumber, 0xffffffffff)),
                BALANCE,
                or(shl(232, not(0)), BALANCE)
            )
        }
    }
}
