// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Config, DEPOSIT, Entry} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch, Wire} from "./support/Wire.sol";

// What an attacker can do, and how far it goes. journal/contract-review.md says why each is left as it is.

contract AcceptedRisksAtMinterTest is AtMinter {
    /// @dev 100,000,000 in one checkpoint: 36,000,000 pass at once, and the rest at 1,000,000 a second.
    function testAHogCanSpendEverySlotOnABacklogUntilALaneIsAnnounced() public {
        Batch memory whales = signed(inLane(2, toBob(400, MAX_AMOUNT)));
        submit(end, whales);

        uint256 slots;
        for (; end.cursors()[2].count < 400; slots++) {
            vm.assertGt(room(end, 0), UNIT); // A remittance would have fitted all along.
            pass(1);
            submit(end, whales);
        }
        vm.assertEq(slots, 64);
    }

    function testAHogCanLeaveOutALaneThatNobodyAnnounces() public {
        Batch memory honest = laneCheckpoint(1, toBob(1, 2_000e6));
        for (uint256 slot; slot < 5; slot++) {
            submit(end, laneCheckpoint(0, toBob(CHECKPOINT_SIZE, UNIT)));
            vm.expectRevert(err(IInbox.AlreadyDeliveredInThisBlock.selector));
            end.deliver(honest.attestations, honest.runs);
        }
        assertCounts(5 * CHECKPOINT_SIZE, 0, 0);
    }

    function testTheAdminWithThreeKeysTakesTheCapsAndTheGuardianCannotStopIt() public {
        pause();
        callAs(admin, address(governance), abi.encodeCall(IGovernance.setMonitor, (monitor, false)));
        resume(end);
        vm.expectRevert(err(IControls.NotMonitor.selector, guardian));
        callAs(guardian, end, abi.encodeCall(IControls.pause, ()));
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
        callAs(admin, end, abi.encodeCall(IControls.pause, ()));
        bytes memory takeover = abi.encodeCall(IGovernance.setSigners, (addressesOf(sortedKeys(666, 5)), 3));
        giveNotice(governance, takeover);
        vm.expectRevert(err(IControls.BridgePaused.selector));
        callAs(alice, end, sendCall(alice, UNIT));

        callAs(admin, address(governance), takeover);
        callAs(admin, address(governance), abi.encodeCall(IGovernance.setMonitor, (monitor, false)));
        vm.expectRevert(err(IControls.NotMonitor.selector, monitor));
        pause();
    }
}

/// @notice Finding B6: a loss is not shared. Whoever burns first is paid in full, and the last holder gets nothing.
contract AcceptedRisksTest is Fixture {
    function testALossFallsOnTheLastHolderToLeave() public {
        deposit(alice, alice, 1_000e6);
        relay(minter);
        bytes memory forged = Wire.pack(Entry(DEPOSIT, mallory, mallory, 1_000e6, type(uint40).max));
        submit(minter, batchOf(minter, [forged, bytes(""), bytes("")], QUORUM));

        burn(mallory, mallory, 1_000e6);
        relay(vault);
        vm.assertEq(dollar.balanceOf(mallory), 1_000e6);
        burn(alice, alice, 1_000e6);
        Batch memory batch = honestBatch(vault);
        vm.expectRevert(err(IVault.VaultCannotPay.selector));
        submit(vault, batch);
    }

    /// @dev The successor is a Minter, which could never pay out the dollars.
    function testCloseDoesNotCheckASuccessorsCode() public {
        Config memory c = config(BRINDLE, bob, bob);
        c.predecessor = address(vault);
        on(vault);
        address wrong = deployMinter(c);
        govern(vault, abi.encodeCall(IEndpoint.close, wrong));
        vm.assertEq(vault.status().successor, wrong);
    }
}
