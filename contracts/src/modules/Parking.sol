// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IVault} from "../interfaces/IVault.sol";
import {Wire} from "../libraries/Wire.sol";
import {Claims} from "./Claims.sol";

/// @notice Parks a payout only if no choice of gas would have paid it.
///
/// The Escrow gives the token a fixed amount of gas. Under EIP-8037, new state is paid for from a transaction's *state gas*,
/// which is what its limit has beyond 2**24, and from that fixed amount once the state gas is spent. So a submitter that
/// brings no state gas could make a payout to a new holder run out of gas, and so become a debt.
abstract contract Parking is Claims {
    using Wire for uint256;

    /// @dev What a chunk's first refused entry has found out.
    /// @param budget The Escrow's payout gas, or zero if a submitter's choice of gas makes no difference.
    struct Caution {
        bool isKnown;
        uint256 budget;
    }

    /// @dev Without EIP-8037, filling a cold slot costs 22,100 and a little code. With it, that is about 12,100 while there is
    /// state gas, and over 100,000 after.
    uint256 private constant LEAST_SLOT_GAS = 20_000;
    uint256 private constant MOST_SLOT_GAS = 30_000;
    /// @dev The most new slots that a token's transfer is taken to fill.
    uint256 private constant TOKEN_SLOTS = 4;
    /// @dev This pays for those slots without state gas. So the admin can always let a lane go on, by raising the payout gas.
    uint256 private constant AMPLE_GAS = 600_000;
    uint256 private constant SCRATCH = uint256(keccak256("trestle.Parking"));

    /// @dev Pays one entry, or parks it and returns its bit.
    function _payOrPark(Chunk memory chunk, uint256 index, uint256 payment, Caution memory caution)
        internal
        returns (uint256)
    {
        if (!caution.isKnown) (caution.isKnown, caution.budget) = (true, _budgetAtRisk());
        (address recipient, uint256 amount) = (payment.recipient(), payment.amount());
        if (caution.budget != 0 && _tryWithin(caution.budget, recipient, amount)) return 0;
        // forge-lint: disable-next-line(unsafe-typecast)
        bool paid = _escrow().payOrPark(chunk.lane, _numberOf(chunk, index), recipient, uint96(amount));
        return paid ? 0 : uint256(1) << index;
    }

    function _numberOf(Chunk memory chunk, uint256 index) internal pure returns (uint64) {
        // forge-lint: disable-next-line(unsafe-typecast)
        return chunk.previous.count + 1 + uint64(index);
    }

    function _budgetAtRisk() private returns (uint256) {
        uint256 budget = _escrow().payoutRules().gas;
        if (budget >= AMPLE_GAS) return 0;
        uint256 price = _priceOfSlots(1);
        return price > LEAST_SLOT_GAS && price < MOST_SLOT_GAS ? 0 : budget;
    }

    /// @dev Offers a payout without parking it, which would take gas too. Reverts if it failed for want of state gas.
    function _tryWithin(uint256 budget, address recipient, uint256 amount) private returns (bool) {
        uint256[] memory row = new uint256[](1);
        row[0] = Wire.payment(recipient, 0) | amount;
        uint256 before = gasleft();
        if (_escrow().payRows(row).length == 0) return true;
        // A token behind proxies keeps back a 64th of its gas at each.
        bool ranOut = before >= gasleft() + budget * 7 / 8;
        if (ranOut && _priceOfSlots(TOKEN_SLOTS) > MOST_SLOT_GAS) revert IVault.PayoutNeedsStateGas(recipient);
        return false;
    }

    /// @dev Fills so many empty slots and empties them again. Returns the most that one took of the gas left.
    function _priceOfSlots(uint256 count) private returns (uint256 most) {
        uint256 first = SCRATCH;
        assembly ("memory-safe") {
            // Every call takes slots that this transaction has not touched, so that they are cold.
            let from := add(first, tload(first))
            tstore(first, add(tload(first), count))
            let slot := from
            for {} and(lt(slot, add(from, count)), iszero(gt(most, MOST_SLOT_GAS))) { slot := add(slot, 1) } {
                let before := gas()
                sstore(slot, 1)
                let price := sub(before, gas())
                if gt(price, most) { most := price }
            }
            for {} lt(from, slot) { from := add(from, 1) } { sstore(from, 0) }
        }
    }
}
