// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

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
        assembly ("memory-safe") {
            function run(p, end, skipped, first, hasHeld) -> refused, sum {
                for {} 1 {
                    p := add(p, PAYMENT_SIZE)
                    skipped := shr(1, skipped)
                } {
                    if or(eq(p, end), and(skipped, 1)) {
                        if eq(p, end) { leave }
                        continue
                    }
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
            let size := sub(payments.length, mod(payments.length, PAYMENT_SIZE))
            refusals, total := run(payments.offset, add(payments.offset, size), skip, payments.offset, shl(232, 1))
        }
    }

    /// @dev As `IMint.redeemMany`. It also returns the sum that it took.
    function redeem(mapping(address => Mint.Account) storage accounts, uint256[] calldata debits, uint256 blockNumber)
        internal
        returns (uint256[] memory usedBefore, uint256 total)
    {
        usedBefore = new uint256[](debits.length);
        assembly ("memory-safe") {
            // Returns the account with a number below its highest used, or zero unless that number is free.
            function useBehind(account, ahead, stamp) -> next {
                let bit := shl(sub(168, ahead), 1)
                if or(gt(sub(0, ahead), 63), and(account, bit)) { leave }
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
                    let ahead := sub(and(debit, 0xffffffff), and(shr(136, account), 0xffffffff))
                    let next := shr(24, shl(192, or(shl(ahead, shr(168, account)), 1)))
                    next := or(or(next, shr(88, shl(224, debit))), or(and(account, others), stamp))
                    if gt(sub(ahead, 1), 63) { next := useBehind(account, ahead, stamp) }

                    let amount := and(shr(56, debit), 0xffffffffff)
                    // A refused number leaves no balance, and an amount of zero wraps.
                    if iszero(lt(sub(amount, 1), and(next, balanceBits))) {
                        mstore(add(p, gap), not(0))
                        continue
                    }
                    sstore(slot, sub(next, amount))
                    mstore(add(p, gap), and(shr(96, account), 0xffffffffff))
                    sum := add(sum, amount)
                    mstore(0, amount)
                    log3(0, 32, TRANSFER, shr(96, debit), 0)
                }
            }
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
