// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {
    BURN,
    DEPOSIT,
    FAST_DEPOSIT,
    ONWARD_BURN,
    ONWARD_DEPOSIT,
    Position,
    REFUND,
    Tally
} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {bound, err, Vm, vm} from "./support/Vm.sol";
import {Delivery, Wire} from "./support/Wire.sol";

/// @notice How either end reads a delivery. Caps have their own file, and signatures are under Incidents.
abstract contract DeliverTest is OneEnd {
    function testMovesEveryLaneToTheCheckpoint() public {
        Delivery memory delivery = signed([toBob(3, UNIT), toBob(2, 2_000e6), toBob(1, MAX_AMOUNT)]);
        Tally memory empty = Tally(0, 0, 0, start(otherThan(end))[1].hash);
        vm.expectEmit(address(end));
        emit IDelivery.Delivered(1, 0, empty, 0, 0, tableOf(delivery), delivery.runs[1].segments);
        submit(end, delivery);

        vm.assertEq(abi.encode(positions(end)), abi.encode(delivery.attestations[0].checkpoint));
        vm.assertEq(inbox.cursor(1).value, 4_000e6);
        vm.assertEq(token.balanceOf(bob), 3 * UNIT + 4_000e6 + MAX_AMOUNT);
    }

    function testLogsEachChunkApartWithTheCursorBeforeIt() public {
        submit(end, signed(inLane(0, toBob(252, UNIT))));
        Tally memory cursor = inbox.cursor(0);
        Delivery memory delivery = signed(inLane(0, toBob(262, UNIT)));
        uint16[3] memory lengths = [4, 256, 2];
        for (uint64 chunk; chunk < 3; chunk++) {
            bytes memory entries = toBob(lengths[chunk], UNIT);
            bytes memory segments = Wire.segmentsOf(entries, delivery, isVault(end));
            Position memory next = Wire.fold(Position(cursor.count, cursor.hash), entries);
            vm.expectEmit(address(end));
            emit IDelivery.Delivered(0, chunk, cursor, 0, 0, tableOf(delivery), segments);
            cursor = Tally(next.count, next.count * UNIT, uint64(vm.getBlockNumber() + 12), next.hash);
        }
        submit(end, delivery);
        vm.assertEq(abi.encode(inbox.cursor(0)), abi.encode(cursor));
    }

    /// @dev The run has many segments, crosses a chunk, and is offered whole each time.
    function testTheLogsHoldExactlyWhatWasConsumedHoweverARunIsSplit(uint256 seed) public {
        IInbox.Repair memory plan = emptyPlan(end);
        plan.cursors[0].count = 245;
        mend(plan);
        bytes memory entries;
        for (uint256 i; i < 20; i++) {
            bytes memory one = entry(seed >> i & 1 == 0 ? bob : mallory, UNIT + i);
            one[20] = bytes1(uint8(seed >> (32 + i) & 1));
            entries = bytes.concat(entries, one);
        }

        (Delivery memory delivery, bytes memory logged) = (signed(inLane(0, entries)), "");
        while (inbox.cursor(0).count < 265) {
            seed = uint256(keccak256(abi.encode(seed)));
            Vm.Log[] memory logs = deliver(end, limited(delivery, uint32(bound(seed, 1, 12))));
            for (uint256 i; i < logs.length; i++) {
                if (logs[i].topics[0] != IDelivery.Delivered.selector) continue;
                (,,,, bytes memory segments) = abi.decode(logs[i].data, (Tally, uint256, uint256, bytes32, bytes));
                logged = bytes.concat(logged, Wire.expand(segments, delivery.table));
            }
            vm.assertEq(inbox.cursor(0).hash, Wire.fold(plan.cursors[0], logged).hash);
        }
        vm.assertEq(logged, entries);
        vm.assertEq(token.balanceOf(bob) + token.balanceOf(mallory), 20 * UNIT + 190);
    }

    function testEachLaneMayEndAtACheckpointOfItsOwn() public {
        Delivery memory other = laneCheckpoint(1, toBob(2, 2_000e6));
        submit(end, withOwnCheckpoint(laneCheckpoint(0, toBob(3, UNIT)), 1, other));
        assertCounts(3, 2, 0);
    }

    function testAnyThreeSignersWillDo(uint256 signers) public {
        Delivery memory delivery = deliveryOf(end, inLane(0, entry(bob, UNIT)), bound(signers, 0, 31));
        uint256 given = delivery.attestations[0].signatures.length / 65;
        if (given < 3) vm.expectRevert(err(IGovernance.TooFewSignatures.selector, given, 3));
        submit(end, delivery);
    }

    function testAReplayConsumesNothing() public {
        Delivery memory delivery = simpleDelivery();
        submit(end, delivery);
        rejects(delivery, err(IDelivery.NothingDelivered.selector));
    }

    function testARivalCannotVoidADeliveryByLandingPartOfIt(uint256 part) public {
        Delivery memory whole = signed(inLane(0, toBob(5, UNIT)));
        submit(end, signed(inLane(0, toBob(bound(part, 1, 4), UNIT))));
        submit(end, whole);
        vm.assertEq(token.balanceOf(bob), 5 * UNIT);
    }

    function testALanePastTheCheckpointIsPassedOver() public {
        Delivery memory older = signed([toBob(1, UNIT), toBob(1, 2_000e6), ""]);
        submit(end, signed(inLane(0, toBob(2, UNIT))));
        submit(end, older);
        assertCounts(2, 1, 0);
    }

    function testAnHonestDeliveryCannotPaperOverAForgery() public {
        Delivery memory honest = signed(inLane(0, toBob(2, UNIT)));
        submit(end, signed(inLane(0, entry(mallory, UNIT))));
        rejects(honest, err(IDelivery.HashMismatch.selector, 0));
    }

    function testRejectsAnyChangeToTheEntries(uint256 index, uint256 flip, uint8 limit) public {
        bytes memory entries = toBob(3, UNIT);
        Delivery memory delivery = limited(signed(inLane(0, entries)), limit % 4);
        entries[index % entries.length] ^= bytes1(uint8(bound(flip, 1, 255)));
        rewrite(delivery, 0, 0, entries);
        (bool ok, bytes memory reason) = address(end).call(callOf(end, delivery));
        vm.assertFalse(ok);
        bytes4 cause = bytes4(reason);
        // A deposit that has become a fast one is refused sooner, for want of its lot.
        if (cause == IMinter.LotNotGiven.selector && uint8(entries[index % entries.length]) == FAST_DEPOSIT) return;
        vm.assertTrue(cause == IDelivery.HashMismatch.selector || cause == IDelivery.EntryDoesNotFitLane.selector);
    }

    /// @dev Neither the overlap nor what follows the checkpoint is hashed.
    function testForgedEntriesAroundTheSignedOnesHaveNoEffect() public {
        Delivery memory delivery = signed(inLane(0, toBob(2, UNIT)));
        submit(end, simpleDelivery());
        rewrite(delivery, 0, 0, bytes.concat(entry(mallory, UNIT), entry(bob, UNIT), entry(mallory, UNIT)));
        submit(end, delivery);
        assertCounts(2, 0, 0);
        vm.assertEq(abi.encode(token.balanceOf(bob), token.balanceOf(mallory)), abi.encode(2 * UNIT, 0));
    }

    function testRejectsARunThatIsCutOff(uint256 size) public {
        Delivery memory delivery = signed(inLane(0, toBob(3, UNIT)));
        bytes memory whole = delivery.runs[0].segments;
        delivery.runs[0].segments = Wire.part(whole, 0, bound(size, 1, whole.length - 1));
        rejects(delivery, err(IDelivery.MalformedEntries.selector, 0));
    }

    function testRejectsASegmentWithoutEntries() public {
        Delivery memory delivery = simpleDelivery();
        delivery.runs[0].segments = bytes.concat(new bytes(28), delivery.runs[0].segments);
        rejects(delivery, err(IDelivery.MalformedEntries.selector, 0));
    }

    function testRejectsAGapAfterTheCursor() public {
        Delivery memory delivery = signed(inLane(1, toBob(3, 2_000e6)));
        rewrite(delivery, 1, 1, toBob(2, 2_000e6));
        rejects(delivery, err(IDelivery.MissingEntries.selector, 1, 0));
    }

    function testAnEmptyRunLeavesItsLaneOutAndIsNoGap() public {
        Delivery memory delivery = signed(inLane(0, toBob(3, UNIT)));
        delivery.runs[0].segments = "";
        rejects(delivery, err(IDelivery.NothingDelivered.selector));
    }

    function testRejectsAKindThatItDoesNotTakeWhoeverSigned() public {
        for (uint8 kind; kind < 9; kind++) {
            // These have forms and tests of their own.
            if (isVault(end) ? kind == ONWARD_BURN : kind == FAST_DEPOSIT || kind == ONWARD_DEPOSIT) continue;
            bytes memory forged = entry(bob, UNIT);
            forged[0] = bytes1(kind);
            Delivery memory delivery = signed(inLane(0, forged));
            bool takes = isVault(end) ? kind == BURN || kind == REFUND : kind == DEPOSIT;
            if (!takes) vm.expectPartialRevert(IDelivery.EntryDoesNotFitLane.selector);
            submit(end, delivery);
        }
    }

    function testRejectsAnAmountThatItsLaneCannotHoldWhoeverSigned() public {
        uint48[2][3] memory outside =
            [[uint48(0), 1_000e6 + 1], [uint48(1_000e6), 25_000e6 + 1], [25_000e6, MAX_AMOUNT + 1]];
        for (uint8 i; i < 6; i++) {
            uint8 lane = i / 2;
            bytes memory entries = bytes.concat(entry(bob, end.laneLimit(lane)), entry(bob, outside[lane][i % 2]));
            rejects(signed(inLane(lane, entries)), err(IDelivery.EntryDoesNotFitLane.selector, lane, 2));
        }
    }

    function testEveryAttestationNeedsItsOwnQuorum() public {
        Delivery memory forged = deliveryOf(end, inLane(0, entry(bob, 2 * UNIT)), 0x03);
        rejects(withOwnCheckpoint(simpleDelivery(), 0, forged), err(IGovernance.TooFewSignatures.selector, 2, 3));
    }

    function testRejectsWhilePausedAndCarriesOnAfter() public {
        Delivery memory delivery = simpleDelivery();
        pause(end);
        rejects(delivery, err(IControls.BridgePaused.selector));
        resume(end);
        submit(end, delivery);
    }
}

contract DeliverAtVaultTest is DeliverTest, AtVault {}

contract DeliverAtMinterTest is DeliverTest, AtMinter {}
