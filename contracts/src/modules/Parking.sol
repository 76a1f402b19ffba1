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

    enum StateGas {
        Unknown,
        None,
        Apart
    }

    /// @dev Without EIP-8037, filling a cold slot costs 22,100 and a little code. With it, that is about 12,100 while there is
    /// state gas, and over 100,000 after.
    uint256 private constant LEAST_SLOT_GAS = 20_000;
    uint256 private constant MOST_SLOT_GAS = 30_000;
    /// @dev One more than the new slots that a token's transfer is taken to fill.
    uint128 private constant SLOTS_TO_SPARE = 5;
    /// @dev This pays for four slots without state gas. So the admin can always let a lane go on, by raising the payout gas.
    uint256 private constant AMPLE_GAS = 600_000;
    uint256 private constant SCRATCH = uint256(keccak256("trestle.Parking"));

    /// @dev What this transaction has found out about the ledger, and how many scratch slots it has used.
    StateGas private transient _stateGas;
    uint128 private transient _scratchUsed;

    /// @dev Pays one entry, or parks it and returns its bit.
    function _payOrPark(Chunk memory chunk, uint256 index, uint256 payment) internal returns (uint256) {
        (address recipient, uint256 amount) = (payment.recipient(), payment.amount());
        if (_offerAgain(Wire.payment(recipient, 0) | amount)) return 0;
        // forge-lint: disable-next-line(unsafe-typecast)
        bool paid = _escrow().payOrPark(chunk.lane, _numberOf(chunk, index), recipient, uint96(amount));
        return paid ? 0 : uint256(1) << index;
    }

    /// @dev If a submitter's gas could have made the token refuse a row, this offers it by itself, and tells whether it was
    /// paid. It reverts if the row fails for want of state gas. It does not park, which would take gas too.
    function _offerAgain(uint256 row) internal returns (bool) {
        if (!_metersStateApart()) return false;
        uint256 budget = _escrow().payoutRules().gas;
        if (budget >= AMPLE_GAS) return false;

        uint256[] memory rows = new uint256[](1);
        rows[0] = row;
        uint256 before = gasleft();
        if (_escrow().payRows(rows).length == 0) return true;
        // A token behind proxies keeps back a 64th of its gas at each.
        if (before < gasleft() + budget * 7 / 8) return false;
        (, uint256 most) = _pricesOfSlots(SLOTS_TO_SPARE);
        if (most > MOST_SLOT_GAS) revert IVault.PayoutNeedsStateGas(row.recipient());
        return false;
    }

    function _numberOf(Chunk memory chunk, uint256 index) internal pure returns (uint64) {
        // forge-lint: disable-next-line(unsafe-typecast)
        return chunk.previous.count + 1 + uint64(index);
    }

    /// @dev SECURITY: with just the right state gas left, one slot has the old price, but two cannot.
    function _metersStateApart() private returns (bool) {
        if (_stateGas == StateGas.Unknown) {
            (uint256 least, uint256 most) = _pricesOfSlots(2);
            _stateGas = least < LEAST_SLOT_GAS || most > MOST_SLOT_GAS ? StateGas.Apart : StateGas.None;
        }
        return _stateGas == StateGas.Apart;
    }

    /// @dev Fills so many cold, empty slots, or up to one that lacks state gas, and empties them again. Returns the least and
    /// the most that one took of the gas left.
    function _pricesOfSlots(uint128 count) private returns (uint256 least, uint256 most) {
        uint256 first = SCRATCH + _scratchUsed;
        (least, _scratchUsed) = (type(uint256).max, _scratchUsed + count);
        uint256 end = first + count;
        assembly ("memory-safe") {
            let slot := first
            for {} and(lt(slot, end), iszero(gt(most, MOST_SLOT_GAS))) { slot := add(slot, 1) } {
                let before := gas()
                sstore(slot, 1)
                let price := sub(before, gas())
                if lt(price, least) { least := price }
                if gt(price, most) { most := price }
            }
            for {} lt(first, slot) { first := add(first, 1) } { sstore(first, 0) }
        }
    }
}
