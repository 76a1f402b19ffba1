// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IFilling, IFills, IOffers, Offer} from "../../src/interfaces/IFastDeposits.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {Fixture} from "./Fixture.sol";
import {Vm, vm} from "./Vm.sol";
import {Delivery, Wire} from "./Wire.sol";

/// @notice Depositors who offer a fee, fillers, and a coordinator who knows the lots.
abstract contract Fast is Fixture {
    address internal constant filler = address(0xf111);
    address internal constant rival = address(0xf112);

    /// @dev The terms and the ID of every lot that was offered, on any branch.
    bytes internal lotTable;

    function fills() internal view returns (IFills) {
        return IFills(minter.parts().fills);
    }

    /// @dev Funds `sender` and deposits one group. Returns its lots as a filler would name them.
    function depositFast(address sender, bytes32 ref, Offer memory offer, bytes memory payments)
        internal
        returns (IFilling.Lot[] memory lots)
    {
        fund(sender, sumOf(payments));
        uint64 before = vault.outbox(Wire.laneOf(Wire.read(payments, 20, 5))).count;
        vm.recordLogs();
        vm.prank(sender);
        vault.depositFast(0, offer, batchOf(ref, payments));
        noteLots(noteQueued());

        uint256 count = payments.length / 25;
        lots = new IFilling.Lot[](1 + (count - 1) / 96);
        for (uint64 i; i < count; i += 96) {
            bytes memory part = Wire.part(payments, 25 * i, 25 * (count - i < 96 ? count - i : 96));
            lots[i / 96] = IFilling.Lot(sender, bytes32(uint256(ref) + i), offer, before + 1 + i, 0, part);
        }
    }

    function noteLots(Vm.Log[] memory logs) internal {
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] != IOffers.Offered.selector) continue;
            lotTable = bytes.concat(lotTable, abi.decode(logs[i].data, (bytes32)), logs[i].topics[3]);
        }
    }

    function fillAs(address caller, IFilling.Lot[] memory lots) internal returns (uint256) {
        uint8 lane = Wire.laneOf(Wire.read(lots[0].payments, 20, 5));
        vm.prank(caller);
        return minter.fill(lane, lots);
    }

    function deliverLots(Delivery memory delivery) internal returns (Vm.Log[] memory) {
        on(minter);
        mine(12);
        vm.recordLogs();
        minter.deliverLots(delivery.attestations, delivery.runs, lotTable);
        return noteQueued();
    }

    function relayLots() internal returns (Vm.Log[] memory) {
        return deliverLots(honestDelivery(minter));
    }

    function idOf(IFilling.Lot memory lot) internal pure returns (bytes32) {
        return keccak256(abi.encode(lot.sender, lot.ref, lot.offer.feeBps, lot.offer.fillBy, keccak256(lot.payments)));
    }

    function sumOf(bytes memory payments) internal pure returns (uint256 sum) {
        for (uint256 offset; offset < payments.length; offset += 25) {
            sum += Wire.read(payments, offset + 20, 5);
        }
    }
}
