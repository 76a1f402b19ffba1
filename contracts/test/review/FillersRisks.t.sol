// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IFilling, Offer} from "../../src/interfaces/IFastDeposits.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {Fast} from "../support/Fast.sol";
import {vm} from "../support/Vm.sol";
import {Entry, Wire} from "../support/Wire.sol";

/// @notice What repairs, reorgs and a thief can cost a filler.
contract FillersRisksTest is Fast {
    uint256 private constant FLOAT = 2_000e6;

    function setUp() public override {
        super.setUp();
        back(filler, FLOAT);
    }

    /// @dev The repair is a wrong one, which lets the same deposit be minted again.
    function testADepositThatIsDeliveredAgainRepaysItsFillerOnce() public {
        fillAs(filler, toBob());
        IInbox.Repair memory before = emptyPlan(minter);
        relayLots();

        IInbox.Repair memory plan = emptyPlan(minter);
        (plan.cursors, plan.values) = (before.cursors, before.values);
        pause(minter);
        vm.warp(vm.getBlockTimestamp() - TIMELOCK); // The deposit must not expire meanwhile.
        repair(minter, plan);
        resume(minter);
        relayLots();
        assertHeld(199e6, FLOAT + 1e6);
    }

    /// @dev The filler saw the deposit as the second, and its fill lands after the delivery of the first.
    function testOnlyALowerNumberGuardsALateFillOfADepositThatAReorgMovedAhead(bool isCautious) public {
        IFilling.Lot[] memory lots = toBob();
        relayLots();
        lots[0].first = isCautious ? 1 : 2;
        fillAs(filler, lots);
        if (isCautious) assertHeld(100e6, FLOAT);
        else assertHeld(199e6, FLOAT - 99e6);
    }

    /// @dev The Minter checks an entry's header against the lot, and not its payment.
    function testThreeStolenKeysCanUseUpAFillWithOneUnit() public {
        fillAs(filler, toBob());
        Entry memory forged = Wire.entryAt(queued[ASHGROVE][0], 0);
        forged.amount = 1;
        deliverLots(deliveryOf(minter, [Wire.pack(forged), "", ""], QUORUM));
        (, uint96 unpaid) = fills().fillOf(bytes32(Wire.read(lotTable, 32, 32)));
        vm.assertEq(unpaid, 0);
        assertHeld(99e6, FLOAT - 99e6 + 1);
    }

    function toBob() private returns (IFilling.Lot[] memory) {
        return depositFast(alice, "a", Offer(100, uint40(FOREVER)), Wire.payment(bob, 100e6));
    }

    function assertHeld(uint256 byBob, uint256 byFiller) private view {
        vm.assertEq(abi.encode(backed.balanceOf(bob), backed.balanceOf(filler)), abi.encode(byBob, byFiller));
    }
}
