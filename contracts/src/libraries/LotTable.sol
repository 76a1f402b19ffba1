// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {SlotDerivation} from "@openzeppelin/contracts/utils/SlotDerivation.sol";
import {TransientSlot} from "@openzeppelin/contracts/utils/TransientSlot.sol";
import {IMinter} from "../interfaces/IMinter.sol";
import {Lots} from "./Lots.sol";
import {Words} from "./Words.sol";

/// @notice The lots that a delivery was given, by their headers, in transient storage.
library LotTable {
    using SlotDerivation for bytes32;
    using TransientSlot for *;
    using Words for bytes;

    /// @dev Counts the transaction's deliveries, so that each finds only the lots that it has logged itself.
    bytes32 private constant DELIVERIES = keccak256("trestle.LotTable");

    function load(bytes calldata table) internal {
        for (uint256 offset; offset < table.length; offset += 64) {
            (bytes32 terms, bytes32 lot) = (bytes32(table.word(offset)), bytes32(table.word(offset + 32)));
            bytes32 slot = _slotOf(Lots.header(terms, lot));
            slot.asBytes32().tstore(terms);
            slot.offset(1).asBytes32().tstore(lot);
        }
    }

    function forget() internal {
        DELIVERIES.asUint256().tstore(DELIVERIES.asUint256().tload() + 1);
    }

    /// @dev SECURITY: without the revert, a coordinator could cheat a filler by leaving its lot out.
    function find(bytes26 header) internal view returns (bytes32 terms, bytes32 lot) {
        bytes32 slot = _slotOf(header);
        (terms, lot) = (slot.asBytes32().tload(), slot.offset(1).asBytes32().tload());
        if (terms == 0) revert IMinter.LotNotGiven(header);
    }

    function _slotOf(bytes26 header) private view returns (bytes32) {
        return DELIVERIES.deriveMapping(header | bytes32(DELIVERIES.asUint256().tload()));
    }
}
