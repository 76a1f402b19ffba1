// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Minter, Vault} from "./support/Interfaces.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";

/// @notice Who may pause an end, and which of its functions take the admin, at once or through the timelock.
abstract contract RolesTest is OneEnd {
    function testMonitorsAndTheAdminPauseAndMayRace() public {
        vm.roll(5);
        pause();
        vm.assertTrue(end.paused());
        vm.roll(6);
        pause();
        vm.prank(admin);
        end.pause();

        vm.roll(7);
        vm.expectEmit(address(end));
        emit IControls.Resumed(IControls.Pause(3, 5, 0));
        callAs(admin, end, abi.encodeCall(IControls.resume, (3, "the other pause")));
        vm.assertEq(end.resumedWith(), "the other pause");
        vm.assertEq(abi.encode(end.status().lastPause), abi.encode(3, 5, 7));
    }

    function testNobodyElsePauses() public {
        address[3] memory callers = [mallory, guardian, vm.addr(signerKeys[0])];
        for (uint256 i; i < callers.length; i++) {
            vm.expectRevert(err(IControls.NotMonitor.selector, callers[i]));
            vm.prank(callers[i]);
            end.pause();
        }
    }

    function testADismissedMonitorCannotPause() public {
        vm.prank(admin);
        governance.setMonitor(monitor, false);
        vm.expectRevert(err(IControls.NotMonitor.selector, monitor));
        pause();
    }

    function testAPauseThatMissedAResumeDoesNotUndoIt() public {
        vm.roll(5);
        pause();
        vm.roll(7);
        resume(end);
        vm.expectRevert(err(IControls.ResumedSince.selector));
        vm.prank(monitor);
        end.pauseUnlessResumed(6);
        vm.expectRevert(err(IControls.NotMonitor.selector, mallory));
        vm.prank(mallory);
        end.pauseUnlessResumed(7);

        for (uint64 seen = 7; seen <= 8; seen++) {
            vm.prank(monitor);
            end.pauseUnlessResumed(seen);
            vm.assertTrue(end.paused());
            resume(end);
        }
    }

    function testResumingNeedsAPause() public {
        vm.expectRevert(err(IControls.BridgeNotPaused.selector));
        vm.prank(admin);
        end.resume(0, 0);
    }

    /// @dev Finding B2.
    function testAResumeThatWasSignedForOnePauseCannotEndALaterOne(bool resumedMeanwhile) public {
        pause();
        bytes memory signedEarlier = abi.encodeCall(IControls.resume, (end.status().lastPause.id, 0));
        if (resumedMeanwhile) resume(end);
        pause();
        vm.expectRevert(err(IControls.WrongPause.selector, 1, 2));
        callAs(admin, end, signedEarlier);
    }

    function testOnlyTheAdminHasTheImmediatePowers() public {
        pause();
        rejectsAllButAdmin(abi.encodeCall(IControls.resume, (1, 0)));
        rejectsAllButAdmin(abi.encodeCall(IInbox.lowerCaps, caps(DAILY_CAP, BURST_CAP)));
        rejectsAllButAdmin(abi.encodeCall(IEndpoint.handOver, ""));
        if (!isVault(end)) rejectsAllButAdmin(abi.encodeCall(IMinter.setRefused, (bob, true)));
    }

    function testWhateverCouldMoveMoneyTakesTheAdminAndTheTimelockAndRunsOnce() public {
        pause();
        (Vault nextVault, Minter nextMinter) = deploySuccessors();
        bytes[7] memory calls = [
            abi.encodeCall(IInbox.setCaps, caps(2 * DAILY_CAP, BURST_CAP)),
            abi.encodeCall(IInbox.setCheckpointSize, 7),
            abi.encodeCall(IOutbox.setTerms, terms(UNIT, 1)),
            abi.encodeCall(IOutbox.setConfirmations, [uint32(1), 1, 1]),
            repairCall(end, emptyPlan(end)),
            abi.encodeCall(IEndpoint.close, isVault(end) ? address(nextVault) : address(nextMinter)),
            abi.encodeCall(IVault.setPayoutRules, IVault.PayoutRules(PAYOUT_GAS, false))
        ];
        for (uint256 i; i < (isVault(end) ? 7 : 6); i++) {
            rejectsUnscheduled(calls[i]);
            giveNotice(end, calls[i]);
            rejectsAllButAdmin(calls[i]);
            callAs(admin, end, calls[i]);
            rejectsUnscheduled(calls[i]);
        }
        vm.assertEq(end.status().checkpointSize, 7);
    }

    function testNoticeCoversOneTargetAndOneSetOfArguments() public {
        bytes memory raise = abi.encodeCall(IInbox.setCaps, caps(2 * DAILY_CAP, BURST_CAP));
        giveNotice(governance, bob, raise);
        rejectsUnscheduled(raise);
        giveNotice(end, raise);
        rejectsUnscheduled(abi.encodeCall(IInbox.setCaps, caps(3 * DAILY_CAP, BURST_CAP)));

        vm.expectPartialRevert(IGovernance.NotScheduled.selector);
        vm.prank(mallory);
        governance.useSchedule(admin, keccak256(raise));
    }

    function rejectsAllButAdmin(bytes memory call) private {
        address[4] memory callers = [mallory, monitor, guardian, vm.addr(signerKeys[0])];
        for (uint256 i; i < callers.length; i++) {
            vm.expectRevert(err(IControls.NotAdmin.selector, callers[i]));
            callAs(callers[i], end, call);
        }
    }

    function rejectsUnscheduled(bytes memory call) private {
        bytes32 id = keccak256(abi.encode(end, keccak256(call)));
        vm.expectRevert(abi.encodeWithSelector(IGovernance.NotScheduled.selector, id));
        callAs(admin, end, call);
    }
}

contract RolesAtVaultTest is RolesTest, AtVault {}

contract RolesAtMinterTest is RolesTest, AtMinter {}
