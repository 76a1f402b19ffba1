// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";

// What an attacker can do, and how far it goes. journal/contract-review.md says why each is left as it is.

contract AcceptedRisksTest is AtMinter {
    function testTheAdminWithThreeKeysTakesTheCapsAndTheGuardianCannotStopIt() public {
        pause(end);
        callAs(admin, address(governance), abi.encodeCall(IGovernance.setMonitor, (monitor, false)));
        resume(end);
        callAs(guardian, address(end), abi.encodeCall(IControls.pause, ()));
        resume(end);
        submit(end, signed(inLane(2, entry(mallory, MAX_AMOUNT))));
        vm.assertEq(token.balanceOf(mallory), MAX_AMOUNT);
    }

    function testANominationNeverLapses() public {
        govern(governance, abi.encodeCall(IGovernance.nominateAdmin, bob));
        pass(365 days);
        callAs(bob, address(governance), abi.encodeCall(IGovernance.acceptAdmin, ()));
        vm.assertEq(governance.admin(), bob);
    }

    function testIfTheGuardianDoesNothingTheTimelockGivesNoticeButNoWayOut() public {
        callAs(admin, address(end), abi.encodeCall(IControls.pause, ()));
        bytes memory takeover = abi.encodeCall(IGovernance.setSigners, (addressesOf(sortedKeys(666, 5)), 3));
        giveNotice(governance, takeover);
        vm.expectRevert(err(IControls.BridgePaused.selector));
        callAs(alice, address(end), sendCall(alice, UNIT, 0));

        callAs(admin, address(governance), takeover);
        callAs(admin, address(governance), abi.encodeCall(IGovernance.setMonitor, (monitor, false)));
        vm.expectRevert(err(IControls.NotMonitor.selector, monitor));
        pause(end);
    }
}
