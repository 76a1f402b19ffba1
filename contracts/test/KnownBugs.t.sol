// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "../src/interfaces/IInbox.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {AwkwardToken} from "./support/AwkwardToken.sol";
import {AtMinter, AtVault} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch} from "./support/Wire.sol";

// Each test is expected to fail in the way that it asserts, for as long as its bug in journal/ is open.

contract KnownBugsAtMinterTest is AtMinter {
    /// @dev Bug contracts-8. The rival outbids the honest coordinator in every block.
    function testExpectedFailureARivalCannotKeepALaneWithRoomWaitingForThirtySeconds() public {
        Batch memory whales = signed(inLane(2, toBob(400, MAX_AMOUNT)));
        Batch memory remittance = laneCheckpoint(0, toBob(1, UNIT));
        for (uint256 second; second <= 30; second++) {
            pass(1);
            submit(end, whales);
        }
        vm.assertGt(room(end, 0), UNIT);
        vm.expectRevert(err(IInbox.AlreadyDeliveredInThisBlock.selector));
        end.deliver(remittance.attestations, remittance.runs);
    }

    /// @dev Bug contracts-10. Lane 2 should have moved.
    function testExpectedFailureTheLargestTransferPassesOneRemittanceADayAtTheLowestCap() public {
        lowerCaps(277_778e6, BURST_CAP);
        for (uint256 day; day < 5; day++) {
            bytes[3] memory entries = inLane(0, toBob(1, UNIT));
            entries[2] = toBob(1, MAX_AMOUNT);
            submit(end, signed(entries));
            pass(1 days);
        }
        assertCounts(5, 0, 0);
    }
}

contract KnownBugsAtVaultTest is AtVault {
    /// @dev Bug contracts-9.
    function testExpectedFailureATokenThatLimitsOneTransferHoldsUpNoSmallerPayout() public {
        AwkwardToken awkward = new AwkwardToken();
        deployBridge(address(awkward));
        end = vault;
        awkward.mint(address(vault), PLENTY);
        awkward.setCeiling(2 * UNIT);
        rejects(
            signed(inLane(0, bytes.concat(entry(alice, 3 * UNIT), entry(bob, UNIT)))),
            err(IVault.VaultCannotPay.selector)
        );
    }
}
