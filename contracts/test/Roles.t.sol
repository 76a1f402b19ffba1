// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMint} from "../src/interfaces/IMint.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IPermanent} from "../src/interfaces/IPermanent.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {ISlot} from "../src/interfaces/ISlot.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Authorization, Link, Tally} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";

/// @notice Who may pause an end, and which of its functions take the admin, at once or through the timelock.
abstract contract RolesTest is OneEnd {
    function testMonitorsAndTheAdminPauseAndMayRace() public {
        vm.roll(5);
        pause(end);
        vm.assertTrue(end.paused());
        vm.roll(6);
        pause(end);
        vm.prank(admin);
        end.pause();

        vm.roll(7);
        vm.expectEmit(address(end));
        emit IControls.Resumed(IControls.Pause(3, 5, 0, 0));
        callAs(admin, address(end), abi.encodeCall(IControls.resume, (3, 9)));
        vm.assertEq(abi.encode(end.lastPause()), abi.encode(3, 5, 7, 9));
    }

    function testTheGuardianPausesAndCannotResume() public {
        callAs(guardian, address(end), abi.encodeCall(IControls.pause, ()));
        vm.assertTrue(end.paused());
        vm.expectRevert(err(IGoverned.NotAdmin.selector, guardian));
        callAs(guardian, address(end), abi.encodeCall(IControls.resume, (1, 0)));
    }

    function testNobodyElsePauses() public {
        address[2] memory callers = [mallory, vm.addr(signerKeys[0])];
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
        pause(end);
    }

    function testAPauseThatMissedAResumeDoesNotUndoIt() public {
        vm.roll(5);
        pause(end);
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
        vm.expectRevert(err(IGoverned.BridgeNotPaused.selector));
        vm.prank(admin);
        end.resume(0, 0);
    }

    function testAResumeThatWasSignedForOnePauseCannotEndALaterOne(bool resumedMeanwhile) public {
        pause(end);
        bytes memory signedEarlier = abi.encodeCall(IControls.resume, (end.lastPause().id, 0));
        if (resumedMeanwhile) resume(end);
        pause(end);
        vm.expectRevert(err(IControls.WrongPause.selector, 1, 2));
        callAs(admin, address(end), signedEarlier);
    }

    function testOnlyTheAdminHasTheImmediatePowers() public {
        pause(end);
        rejectsAllButAdmin(address(end), abi.encodeCall(IControls.resume, (1, 0)));
        rejectsAllButAdmin(address(inbox), abi.encodeCall(IInbox.lowerCaps, caps(DAILY_CAP, BURST_CAP)));
        rejectsAllButAdmin(address(escrow), abi.encodeCall(IEscrow.refill, 0));
        rejectsAllButAdmin(address(mint), abi.encodeCall(IMint.setRefused, (bob, true)));
        rejectsAllButAdmin(address(minter.slot()), abi.encodeCall(ISlot.setListed, (bob, true)));
    }

    function testWhateverCouldMoveMoneyTakesTheAdminAndTheTimelockAndRunsOnce() public {
        pause(end);
        (IVault nextVault, IMinter nextMinter) = deploySuccessors();
        isTimelocked(inbox, abi.encodeCall(IInbox.setCaps, caps(2 * DAILY_CAP, BURST_CAP)));
        isTimelocked(inbox, abi.encodeCall(IInbox.setCheckpointSize, 7));
        isTimelocked(inbox, abi.encodeCall(IInbox.repair, emptyPlan(end)));
        isTimelocked(end, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 1)));
        isTimelocked(end, abi.encodeCall(IOutbox.setConfirmations, [uint32(1), 1, 1]));
        isTimelocked(end, abi.encodeCall(IControls.windDown, ()));
        vm.assertEq(statusOf(end).checkpointSize, 7);

        bytes memory call = handOverCall(end, isVault(end) ? IEndpoint(nextVault) : nextMinter);
        rejectsUnscheduled(address(end), call);
        giveNotice(end, call);
        rejectsAllButAdmin(address(end), call);
        if (!isVault(end)) return isTimelocked(mint, abi.encodeCall(IMint.rebook, PLENTY));

        IEscrow.Range[] memory none;
        isTimelocked(escrow, abi.encodeCall(IEscrow.setPayoutRules, IEscrow.PayoutRules(PAYOUT_GAS, false)));
        isTimelocked(escrow, abi.encodeCall(IEscrow.correctDebts, (none, none)));
        isTimelocked(escrow, shareLossCall(PLENTY));
    }

    function testThePermanentContractsObeyOnlyTheirEnd() public {
        Authorization memory authorization;
        Link memory link;
        uint256[] memory none;
        obeysOnlyItsEnd(address(inbox), abi.encodeCall(IInbox.advance, (0, Tally(1, 1, 1, 0))));
        obeysOnlyItsEnd(address(inbox), abi.encodeCall(IInbox.spend, (1, 1)));
        obeysOnlyItsEnd(address(references), abi.encodeCall(IReferences.use, (alice, "a", 1, 0)));
        obeysOnlyItsEnd(address(references), abi.encodeCall(IReferences.useTexts, (alice, "", 0)));
        obeysOnlyItsEnd(address(references), abi.encodeCall(IReferences.authorize, (alice, authorization, 0, 0)));
        obeysOnlyItsEnd(address(references), abi.encodeCall(IReferences.link, (alice, link)));
        obeysOnlyItsEnd(address(escrow), abi.encodeCall(IEscrow.payRows, none));
        obeysOnlyItsEnd(address(escrow), abi.encodeCall(IEscrow.payOrPark, (0, 1, mallory, 1)));
        obeysOnlyItsEnd(address(escrow), abi.encodeCall(IEscrow.payDebt, (mallory, 1)));
        obeysOnlyItsEnd(address(escrow), abi.encodeCall(IEscrow.receiveFrom, (alice, 1, 1, 0, "")));
        obeysOnlyItsEnd(address(mint), abi.encodeCall(IMint.mintMany, (units(1), 0)));
        obeysOnlyItsEnd(address(mint), abi.encodeCall(IMint.redeem, (alice, 1)));
        obeysOnlyItsEnd(address(mint), abi.encodeCall(IMint.redeemMany, none));
        obeysOnlyItsEnd(address(mint), abi.encodeCall(IMint.transferMany, (alice, units(1))));
        obeysOnlyItsEnd(address(minter.slot()), abi.encodeCall(ISlot.take, (mallory, 1)));
        address[3] memory permanent = [address(inbox), address(references), address(end.custodian())];
        for (uint256 i; i < permanent.length; i++) {
            obeysOnlyItsEnd(permanent[i], abi.encodeCall(IPermanent.setEndpoint, mallory));
        }

        vm.expectRevert(err(IMint.NotReferences.selector, admin));
        callAs(admin, address(mint), abi.encodeCall(IMint.setWindow, (alice, IMint.Window(0, 0, 0))));
    }

    function testNoticeCoversOneTargetAndOneSetOfArguments() public {
        bytes memory raise = abi.encodeCall(IInbox.setCaps, caps(2 * DAILY_CAP, BURST_CAP));
        giveNotice(governance, bob, raise);
        rejectsUnscheduled(address(inbox), raise);
        giveNotice(inbox, raise);
        rejectsUnscheduled(address(inbox), abi.encodeCall(IInbox.setCaps, caps(3 * DAILY_CAP, BURST_CAP)));

        vm.expectPartialRevert(IGovernance.NotScheduled.selector);
        vm.prank(mallory);
        governance.useSchedule(admin, keccak256(raise));
    }

    function isTimelocked(IGoverned target, bytes memory call) private {
        rejectsUnscheduled(address(target), call);
        giveNotice(target, call);
        rejectsAllButAdmin(address(target), call);
        callAs(admin, address(target), call);
        rejectsUnscheduled(address(target), call);
    }

    function obeysOnlyItsEnd(address target, bytes memory call) private {
        vm.expectRevert(err(IPermanent.NotEndpoint.selector, admin));
        callAs(admin, target, call);
    }

    function rejectsAllButAdmin(address target, bytes memory call) private {
        address[4] memory callers = [mallory, monitor, guardian, vm.addr(signerKeys[0])];
        for (uint256 i; i < callers.length; i++) {
            vm.expectRevert(err(IGoverned.NotAdmin.selector, callers[i]));
            callAs(callers[i], target, call);
        }
    }

    function rejectsUnscheduled(address target, bytes memory call) private {
        bytes32 id = keccak256(abi.encode(target, keccak256(call)));
        vm.expectRevert(abi.encodeWithSelector(IGovernance.NotScheduled.selector, id));
        callAs(admin, target, call);
    }
}

contract RolesAtVaultTest is RolesTest, AtVault {}

contract RolesAtMinterTest is RolesTest, AtMinter {}
