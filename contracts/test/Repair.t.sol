// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {Position, Tally} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch} from "./support/Wire.sol";

abstract contract RepairTest is OneEnd {
    function testNeedsAPause() public {
        rejectsPlan(emptyPlan(end), err(IControls.BridgeNotPaused.selector));
    }

    function testRejectsAPlanMadeBeforeACursorMoved() public {
        IInbox.Repair memory plan = emptyPlan(end);
        submit(end, signed(inLane(2, toBob(1, MAX_AMOUNT))));
        pause();
        rejectsPlan(plan, err(IInbox.StalePlan.selector));
    }

    function testRejectsAPlanMadeBeforeAnotherRepair() public {
        IInbox.Repair memory plan = emptyPlan(end);
        repair(plan);
        pause();
        rejectsPlan(plan, err(IInbox.StalePlan.selector));
    }

    /// @dev Bugs recovery-24 and recovery-29.
    function testRejectsABasisThatIsBlankOrFalse(uint8 part, uint8 lane) public {
        submit(end, simpleBatch());
        pause();
        IInbox.Repair memory plan = emptyPlan(end);
        (uint256 inbound, uint256 outbound) = isVault(end) ? (1, 0) : (0, 1);
        (part, lane) = (part % 6, lane % 3);
        if (part == 0) delete plan.basis;
        if (part == 1) delete plan.basis[inbound].sent[lane];
        if (part == 2) plan.basis[inbound].consumed[lane].count++;
        if (part == 3) plan.basis[inbound].consumed[lane].hash = "false";
        if (part == 4) plan.basis[outbound].sent[lane].count++;
        if (part == 5) plan.basis[outbound].sent[lane].hash = "false";
        rejectsPlan(plan, err(IInbox.FalseBasis.selector));
    }

    /// @dev The parts of a plan have one basis, although the first moves the cursors.
    function testTheBasisIsWhatTheLastDeliveryLeft() public {
        IInbox.Repair memory old = emptyPlan(end);
        submit(end, simpleBatch());
        IInbox.Repair memory plan = emptyPlan(end);
        plan.cursors = old.cursors;
        repair(plan);

        pause();
        IInbox.Repair memory next = emptyPlan(end);
        vm.assertEq(abi.encode(next.basis), abi.encode(old.basis));
        rejectsPlan(next, err(IInbox.FalseBasis.selector));
        next.basis = plan.basis;
        govern(end, repairCall(end, next));
    }

    function testSignaturesOnAnOrphanedBranchCannotBeReplayed() public {
        Batch memory orphaned = simpleBatch();
        Position memory empty = emptyPlan(end).cursors[0];
        submit(end, orphaned);

        IInbox.Repair memory plan = emptyPlan(end);
        plan.cursors[0] = empty;
        repair(plan);
        assertCounts(0, 0, 0);
        vm.expectPartialRevert(IGovernance.NotASigner.selector);
        submit(end, orphaned);
    }

    function testAVoidEntryIsConsumedWithoutEffect() public {
        IInbox.Repair memory plan = emptyPlan(end);
        plan.voids = new IInbox.VoidWord[](2);
        plan.voids[0] = IInbox.VoidWord(0, 0, 1 << 2);
        plan.voids[1] = IInbox.VoidWord(0, 1, 1);
        repair(plan);
        vm.assertTrue(isVoid(end, 0, 256));
        vm.assertFalse(isVoid(end, 0, 258) || isVoid(end, 1, 2));

        Batch memory batch = signed(inLane(0, bytes.concat(entry(bob, UNIT), entry(mallory, UNIT), entry(bob, UNIT))));
        Tally memory cursor = end.cursors()[0];
        vm.expectEmit(address(end));
        emit IInbox.Voided(0, 0, 2);
        vm.expectEmit(address(end));
        emit IInbox.Delivered(0, 0, cursor, 1 << 1, batch.runs[0].entries);
        submit(end, batch);
        assertCounts(3, 0, 0);
        vm.assertEq(token.balanceOf(mallory), 0);
        vm.assertEq(end.allowance().dailyRoom[0], DAILY_CAP - 2 * UNIT);
    }

    function testVoidMarksCarryAcrossWords(bool inOneBatch) public {
        IInbox.Repair memory plan = emptyPlan(end);
        plan.cursors[0].count = 254;
        plan.voids = new IInbox.VoidWord[](2);
        plan.voids[0] = IInbox.VoidWord(0, 0, 1 << 1 | 1 << 255);
        plan.voids[1] = IInbox.VoidWord(0, 1, 1);
        repair(plan);

        // Numbers 255 and 256 are void. 257 has the bit that the first word marks for number 1.
        (bytes memory voided, bytes memory paid) = (entry(mallory, UNIT), entry(bob, UNIT));
        if (!inOneBatch) submit(end, signed(inLane(0, voided)));
        submit(end, signed(inLane(0, bytes.concat(inOneBatch ? voided : bytes(""), voided, paid))));
        vm.assertEq(token.balanceOf(mallory), 0);
        vm.assertEq(token.balanceOf(bob), UNIT);
    }

    function testLogsWhatItFoundAndPointsToTheRepairBefore() public {
        uint64 previous;
        for (uint64 epoch = 1; epoch < 3; epoch++) {
            submit(end, simpleBatch());
            vm.roll(vm.getBlockNumber() + 5);
            pause();
            bytes memory call = repairCall(end, emptyPlan(end));
            giveNotice(end, call);
            Tally[3] memory found = end.cursors();
            vm.expectEmit(address(end));
            emit IInbox.Repaired(epoch, found, previous, call);
            callAs(admin, end, call);

            previous = end.status().repairedAt;
            vm.assertEq(previous, vm.getBlockNumber());
            vm.assertEq(end.cursors()[2].blockNumber, previous);
            resume(end);
        }
    }

    function repair(IInbox.Repair memory plan) private {
        pause();
        govern(end, repairCall(end, plan));
        resume(end);
    }

    function rejectsPlan(IInbox.Repair memory plan, bytes memory reason) private {
        bytes memory call = repairCall(end, plan);
        giveNotice(end, call);
        vm.expectRevert(reason);
        callAs(admin, end, call);
    }
}

contract RepairAtVaultTest is RepairTest, AtVault {}

contract RepairAtMinterTest is RepairTest, AtMinter {}
