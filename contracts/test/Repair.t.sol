// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {Position, Tally} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, Vm, vm} from "./support/Vm.sol";
import {Delivery, Wire} from "./support/Wire.sol";

abstract contract RepairTest is OneEnd {
    function testNeedsAPause() public {
        rejectsPlan(emptyPlan(end), err(IGoverned.BridgeNotPaused.selector));
    }

    function testRejectsAPlanMadeBeforeACursorMoved() public {
        IInbox.Repair memory plan = emptyPlan(end);
        submit(end, signed(inLane(2, toBob(1, MAX_AMOUNT))));
        pause(end);
        rejectsPlan(plan, err(IInbox.StalePlan.selector));
    }

    function testRejectsAPlanMadeBeforeAnotherRepair() public {
        IInbox.Repair memory plan = emptyPlan(end);
        mend(plan);
        pause(end);
        rejectsPlan(plan, err(IInbox.StalePlan.selector));
    }

    function testRejectsABasisThatIsBlankOrFalse(uint8 part, uint8 lane) public {
        submit(end, simpleDelivery());
        pause(end);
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
        submit(end, simpleDelivery());
        IInbox.Repair memory plan = emptyPlan(end);
        plan.cursors = old.cursors;
        mend(plan);

        pause(end);
        IInbox.Repair memory next = emptyPlan(end);
        vm.assertEq(abi.encode(next.basis), abi.encode(old.basis));
        rejectsPlan(next, err(IInbox.FalseBasis.selector));
        next.basis = plan.basis;
        repair(end, next);
    }

    function testSignaturesOnAnOrphanedBranchCannotBeReplayed() public {
        Delivery memory orphaned = simpleDelivery();
        Position memory empty = emptyPlan(end).cursors[0];
        submit(end, orphaned);

        IInbox.Repair memory plan = emptyPlan(end);
        plan.cursors[0] = empty;
        mend(plan);
        assertCounts(0, 0, 0);
        vm.expectPartialRevert(IGovernance.NotASigner.selector);
        submit(end, orphaned);
    }

    function testAVoidEntryIsConsumedWithoutEffect() public {
        IInbox.Repair memory plan = emptyPlan(end);
        plan.voids = new IInbox.VoidWord[](2);
        (plan.voids[0], plan.voids[1]) = (IInbox.VoidWord(0, 0, 1 << 1 | 1 << 9), IInbox.VoidWord(0, 1, 1));
        mend(plan);
        vm.assertEq(abi.encode(reader.voidWords(inbox, 0, 1, 2)), abi.encode(32, 2, 1, 0));
        vm.assertTrue(isVoid(end, 0, 257));
        vm.assertFalse(isVoid(end, 0, 258) || isVoid(end, 1, 2));

        bytes memory entries = bytes.concat(entry(bob, UNIT), entry(mallory, UNIT), entry(bob, UNIT));
        Delivery memory delivery = signed(inLane(0, entries));
        Vm.Log[] memory logs = deliver(end, delivery);
        (, uint256 voided, uint256 uncredited,, bytes memory segments) =
            abi.decode(logs[logs.length - 1].data, (Tally, uint256, uint256, bytes32, bytes));
        vm.assertEq(abi.encode(voided, uncredited), abi.encode(1 << 1, 0));
        vm.assertEq(Wire.expand(segments, delivery.table), entries);
        assertCounts(3, 0, 0);
        vm.assertEq(token.balanceOf(mallory), 0);
        vm.assertEq(inbox.cursor(0).value, 2 * UNIT);
        vm.assertEq(inbox.allowance().dailyRoom[0], DAILY_CAP - 2 * UNIT);
    }

    function testVoidMarksCarryAcrossChunks(bool inOneDelivery) public {
        IInbox.Repair memory plan = emptyPlan(end);
        plan.cursors[0].count = 255;
        plan.voids = new IInbox.VoidWord[](2);
        (plan.voids[0], plan.voids[1]) = (IInbox.VoidWord(0, 0, 1 << 1 | 1 << 255), IInbox.VoidWord(0, 1, 1));
        mend(plan);

        // Numbers 256 and 257 are void. 258 has the bit that the first word marks for number 2.
        (bytes memory voided, bytes memory paid) = (entry(mallory, UNIT), entry(bob, UNIT));
        if (!inOneDelivery) submit(end, signed(inLane(0, voided)));
        submit(end, signed(inLane(0, bytes.concat(inOneDelivery ? voided : bytes(""), voided, paid))));
        vm.assertEq(token.balanceOf(mallory), 0);
        vm.assertEq(token.balanceOf(bob), UNIT);
    }

    function testARepairRaisesTheCuresAndLeavesTheBooks(uint128 value) public {
        submit(end, simpleDelivery());
        (uint256 booked, uint256 cures) = (books(end).booked, statusOf(end).cures);
        IInbox.Repair memory plan = emptyPlan(end);
        plan.values[0] = value;
        mend(plan);
        vm.assertEq(inbox.carriedOut(), UNIT);
        vm.assertEq(abi.encode(books(end).booked, statusOf(end).cures), abi.encode(booked, cures + 1));
    }

    function testLogsWhatItFoundAndPointsToTheRepairBefore() public {
        uint64 previous;
        for (uint64 epoch = 1; epoch < 3; epoch++) {
            submit(end, simpleDelivery());
            vm.roll(vm.getBlockNumber() + 5);
            pause(end);
            bytes memory call = abi.encodeCall(IInbox.repair, emptyPlan(end));
            giveNotice(inbox, call);
            Tally[3] memory found = statusOf(end).cursors;
            vm.expectEmit(address(inbox));
            emit IInbox.Repaired(epoch, found, previous, call);
            callAs(admin, address(inbox), call);

            previous = statusOf(end).repairedAt;
            vm.assertEq(previous, vm.getBlockNumber());
            vm.assertEq(inbox.cursor(2).blockNumber, previous);
            resume(end);
        }
    }

    function rejectsPlan(IInbox.Repair memory plan, bytes memory reason) private {
        rejectsChange(address(inbox), abi.encodeCall(IInbox.repair, plan), reason);
    }
}

contract RepairAtVaultTest is RepairTest, AtVault {}

contract RepairAtMinterTest is RepairTest, AtMinter {}
