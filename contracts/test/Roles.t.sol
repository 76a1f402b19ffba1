// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";

/// @notice Who may pause, and what takes the admin, with or without notice.
abstract contract RolesTest is OneEnd {
    bytes private handOver = abi.encodeCall(IGoverned.setAdmin, bob);

    function testMonitorsAndTheAdminPauseAndMayRace() public {
        pause();
        vm.assertTrue(end.paused());
        pause();
        vm.prank(admin);
        end.pause();
    }

    function testNobodyElsePauses() public {
        address[2] memory callers = [mallory, vm.addr(signerKeys[0])];
        for (uint256 i; i < callers.length; i++) {
            vm.expectRevert(err(IGoverned.NotMonitor.selector, callers[i]));
            vm.prank(callers[i]);
            end.pause();
        }
    }

    function testADismissedMonitorCannotPause() public {
        vm.prank(admin);
        end.setMonitor(monitor, false);
        vm.expectRevert(err(IGoverned.NotMonitor.selector, monitor));
        pause();
    }

    function testResumingNeedsAPause() public {
        vm.expectRevert(err(IGoverned.BridgeNotPaused.selector));
        vm.prank(admin);
        end.resume();
    }

    function testOnlyTheAdminHasTheImmediatePowers() public {
        pause();
        giveNotice(end, handOver);
        rejectsAllButAdmin(abi.encodeCall(IGoverned.resume, ()));
        rejectsAllButAdmin(abi.encodeCall(IGoverned.setMonitor, (mallory, true)));
        rejectsAllButAdmin(abi.encodeCall(IGoverned.schedule, handOver));
        rejectsAllButAdmin(abi.encodeCall(IGoverned.cancel, keccak256(handOver)));
        rejectsAllButAdmin(abi.encodeCall(IInbox.lowerCaps, (DAILY_CAP, BURST_CAP)));
        if (!isVault(end)) rejectsAllButAdmin(abi.encodeCall(IMinter.setRefused, (bob, true)));
    }

    function testWhateverCouldMoveMoneyTakesTheAdminAndNotice() public {
        pause();
        bytes[5] memory calls = [
            abi.encodeCall(IInbox.setCaps, (2 * DAILY_CAP, BURST_CAP)),
            abi.encodeCall(IInbox.setSigners, (addressesOf(sortedKeys(10, 3)), 3)),
            abi.encodeCall(IOutbox.setTerms, (UNIT, 1)),
            repairCall(end, emptyPlan(end)),
            handOver
        ];
        for (uint256 i; i < calls.length; i++) {
            rejectsUnscheduled(calls[i]);
            giveNotice(end, calls[i]);
            rejectsAllButAdmin(calls[i]);
            callAs(admin, end, calls[i]);
        }
        vm.assertEq(end.admin(), bob);
    }

    function testNoticeRunsItsFullLength() public {
        uint256 ready = block.timestamp + TIMELOCK;
        vm.expectEmit(address(end));
        emit IGoverned.Scheduled(keccak256(handOver), ready, handOver);
        giveNotice(end, handOver);

        vm.warp(ready - 1);
        vm.expectRevert(err(IGoverned.NotReady.selector, ready));
        callAs(admin, end, handOver);
    }

    function testNoticeLapses() public {
        giveNotice(end, handOver);
        uint256 lapses = block.timestamp + 14 days;
        vm.warp(lapses + 1);
        vm.expectRevert(err(IGoverned.ScheduleLapsed.selector, lapses));
        callAs(admin, end, handOver);
    }

    function testNoticeCoversOneCallWithItsArguments() public {
        bytes memory raise = abi.encodeCall(IInbox.setCaps, (2 * DAILY_CAP, BURST_CAP));
        giveNotice(end, raise);
        rejectsUnscheduled(abi.encodeCall(IInbox.setCaps, (3 * DAILY_CAP, BURST_CAP)));
        callAs(admin, end, raise);
        rejectsUnscheduled(raise);
    }

    function testNoticeCanBeCancelled() public {
        giveNotice(end, handOver);
        bytes memory cancel = abi.encodeCall(IGoverned.cancel, keccak256(handOver));
        callAs(admin, end, cancel);
        rejectsUnscheduled(handOver);

        vm.expectPartialRevert(IGoverned.NotScheduled.selector);
        callAs(admin, end, cancel);
    }

    function testThereIsAlwaysAnAdmin() public {
        bytes memory renounce = abi.encodeCall(IGoverned.setAdmin, address(0));
        giveNotice(end, renounce);
        vm.expectRevert(err(IGoverned.ZeroAddress.selector));
        callAs(admin, end, renounce);
    }

    function rejectsAllButAdmin(bytes memory call) private {
        address[3] memory callers = [mallory, monitor, vm.addr(signerKeys[0])];
        for (uint256 i; i < callers.length; i++) {
            vm.expectRevert(err(IGoverned.NotAdmin.selector, callers[i]));
            callAs(callers[i], end, call);
        }
    }

    function rejectsUnscheduled(bytes memory call) private {
        vm.expectRevert(abi.encodeWithSelector(IGoverned.NotScheduled.selector, keccak256(call)));
        callAs(admin, end, call);
    }
}

contract RolesAtVaultTest is RolesTest, AtVault {}

contract RolesAtMinterTest is RolesTest, AtMinter {}
