// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {BURN, DEPOSIT, REFUND} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
import {Batch, Wire} from "./support/Wire.sol";

/// @notice How either inbox reads a batch. Caps have their own file, and signatures are under Incidents.
abstract contract DeliverTest is OneEnd {
    function testMovesEveryLaneToTheCheckpoint() public {
        Batch memory batch = signed([toBob(3, UNIT), toBob(2, 2_000e6), toBob(1, MAX_AMOUNT)]);
        vm.assertEq(
            end.checkpointDigest(batch.attestations[0].checkpoint), digestOf(end, batch.attestations[0].checkpoint)
        );
        vm.expectEmit(address(end));
        emit IInbox.Delivered(1, 2, batch.attestations[0].checkpoint[1].hash, batch.runs[1].entries);
        submit(end, batch);

        vm.assertEq(abi.encode(positions(end)), abi.encode(batch.attestations[0].checkpoint));
        vm.assertEq(end.cursors()[1].value, 4_000e6);
        vm.assertEq(end.cursors()[1].due, 0);
        vm.assertEq(token.balanceOf(bob), 3 * UNIT + 4_000e6 + MAX_AMOUNT);
        vm.assertFalse(end.isConsumed(0, 0));
        vm.assertTrue(end.isConsumed(0, 3));
        vm.assertFalse(end.isConsumed(0, 4));
    }

    function testAnyThreeSignersWillDo(uint256 signers) public {
        signers = bound(signers, 0, 31);
        Batch memory batch = batchOf(end, inLane(0, entry(bob, UNIT)), signers);
        uint256 given = batch.attestations[0].signatures.length / 65;
        if (given < 3) vm.expectRevert(err(IInbox.TooFewSignatures.selector, given, 3));
        submit(end, batch);
    }

    function testAReplayConsumesNothing() public {
        Batch memory batch = simpleBatch();
        submit(end, batch);
        rejects(batch, err(IInbox.NothingDelivered.selector));
    }

    function testARivalCannotVoidABatchByLandingPartOfIt(uint256 part) public {
        part = bound(part, 1, 4);
        Batch memory whole = signed(inLane(0, toBob(5, UNIT)));
        submit(end, signed(inLane(0, toBob(part, UNIT))));

        submit(end, whole);
        vm.assertEq(token.balanceOf(bob), 5 * UNIT);
    }

    function testALanePastTheCheckpointIsPassedOver() public {
        Batch memory older = signed([toBob(1, UNIT), toBob(1, 2_000e6), ""]);
        submit(end, signed(inLane(0, toBob(2, UNIT))));

        submit(end, older);
        assertCounts(2, 1, 0);
    }

    function testAnHonestBatchCannotPaperOverAForgery() public {
        Batch memory honest = signed(inLane(0, toBob(2, UNIT)));
        submit(end, signed(inLane(0, entry(mallory, UNIT))));
        rejects(honest, err(IInbox.HashMismatch.selector, 0));
    }

    function testRejectsAnyChangeToTheEntries(uint256 index, uint256 flip) public {
        Batch memory batch = signed(inLane(0, toBob(3, UNIT)));
        batch.runs[0].entries[index % (3 * Wire.ENTRY_SIZE)] ^= bytes1(uint8(bound(flip, 1, 255)));
        rejects(batch, err(IInbox.HashMismatch.selector, 0));
    }

    function testRejectsAGapAfterTheCursor() public {
        Batch memory batch = signed(inLane(0, toBob(3, UNIT)));
        batch.runs[0].entries = toBob(2, UNIT);
        rejects(batch, err(IInbox.MissingEntries.selector, 0, 0));
    }

    function testRejectsPartOfAnEntry() public {
        Batch memory batch = simpleBatch();
        batch.runs[0].entries = bytes.concat(hex"00", batch.runs[0].entries);
        rejects(batch, err(IInbox.MalformedEntries.selector, 0, Wire.ENTRY_SIZE + 1));
    }

    function testRejectsAKindThatItDoesNotTakeWhoeverSigned() public {
        for (uint8 kind; kind < 5; kind++) {
            bytes memory forged = entry(bob, UNIT);
            forged[0] = bytes1(kind);
            Batch memory batch = signed(inLane(0, forged));
            bool takes = isVault(end) ? kind == BURN || kind == REFUND : kind == DEPOSIT;
            if (!takes) vm.expectPartialRevert(IInbox.EntryDoesNotFitLane.selector);
            submit(end, batch);
        }
    }

    function testRejectsAnAmountThatItsLaneCannotHoldWhoeverSigned() public {
        uint48[2][3] memory outside =
            [[uint48(0), 1_000e6 + 1], [uint48(1_000e6), 25_000e6 + 1], [25_000e6, MAX_AMOUNT + 1]];
        for (uint256 i; i < 6; i++) {
            uint256 lane = i / 2;
            rejects(
                signed(inLane(lane, entry(bob, outside[lane][i % 2]))),
                err(IInbox.EntryDoesNotFitLane.selector, lane, 1)
            );
        }
    }

    function testACoordinatorCannotLeaveALaneOut() public {
        Batch memory batch = signed([toBob(1, UNIT), toBob(1, 2_000e6), ""]);
        batch.runs[0].entries = "";
        rejects(batch, abi.encodeWithSelector(IInbox.LaneLeftShort.selector, 0, 0, 1));
    }

    function testACoordinatorCannotHoldALaneAtAnOlderCheckpoint() public {
        Batch memory batch = signed(inLane(0, toBob(2, UNIT)));
        rejects(
            withOwnCheckpoint(batch, 0, simpleBatch()), abi.encodeWithSelector(IInbox.LaneLeftShort.selector, 0, 1, 2)
        );
    }

    function testACoordinatorCannotRunOneLaneAheadOfTheOthers() public {
        Batch memory newer = signed([toBob(1, UNIT), toBob(1, 2_000e6), ""]);
        Batch memory empty = signed(inLane(0, ""));
        rejects(withOwnCheckpoint(empty, 1, newer), err(IInbox.RunPastCheckpoint.selector, 1));
    }

    function testEveryAttestationNeedsItsOwnQuorum() public {
        Batch memory forged = batchOf(end, inLane(0, entry(mallory, UNIT)), 0x03);
        rejects(withOwnCheckpoint(simpleBatch(), 0, forged), err(IInbox.TooFewSignatures.selector, 2, 3));
    }

    function testRejectsWhilePausedAndCarriesOnAfter() public {
        Batch memory batch = simpleBatch();
        pause();
        rejects(batch, err(IGoverned.BridgePaused.selector));

        vm.prank(admin);
        end.resume();
        submit(end, batch);
    }
}

contract DeliverAtVaultTest is DeliverTest, AtVault {}

contract DeliverAtMinterTest is DeliverTest, AtMinter {}
