// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IFilling, Offer} from "../../src/interfaces/IFastDeposits.sol";
import {IMint} from "../../src/interfaces/IMint.sol";
import {Fast} from "../support/Fast.sol";
import {vm} from "../support/Vm.sol";
import {Wire} from "../support/Wire.sol";

contract UnrepaidTest is Fast {
    /// @dev A depositor who is told only of the refund pays the recipient a second time.
    function testARefundTellsWhetherAFillerHadPaidTheRecipient() public {
        back(filler, 100e6);
        IFilling.Lot[] memory lots = depositFast(alice, "a", Offer(100, uint40(FOREVER)), Wire.payment(bob, 100e6));
        uint256 fork = vm.snapshotState();

        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (bob, true)));
        bytes32 unpaid = whatAReaderSees(lots[0]);
        vm.revertToState(fork);

        fillAs(filler, lots);
        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (filler, true)));
        vm.assertNotEq(whatAReaderSees(lots[0]), unpaid);
        vm.assertEq(backed.balanceOf(bob), 99e6);
    }

    /// @dev Hashes the delivery's logs, and what the record has of the lot after it.
    function whatAReaderSees(IFilling.Lot memory lot) private returns (bytes32) {
        bytes memory logs = abi.encode(relayLots());
        (address recorded, uint96 unpaid) = fills().fillOf(idOf(lot));
        return keccak256(abi.encode(logs, recorded, unpaid));
    }
}
