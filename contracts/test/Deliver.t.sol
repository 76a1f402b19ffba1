// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {BURN, DEPOSIT, Position, REFUND, Tally} from "../src/interfaces/Types.sol";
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
        emit IInbox.Delivered(1, 0, Tally(0, 0, 0, start(otherThan(end), 1).hash), 0, batch.runs[1].entries);
        submit(end, batch);

        vm.assertEq(abi.encode(positions(end)), abi.encode(batch.attestations[0].checkpoint));
        vm.assertEq(end.cursors()[1].value, 4_000e6);
        vm.assertEq(token.balanceOf(bob), 3 * UNIT + 4_000e6 + MAX_AMOUNT);
    }

    function testLogsEachChunkApartWithTheCursorBeforeIt() public {
        submit(end, signed(inLane(0, toBob(60, UNIT))));
        Tally memory cursor = end.cursors()[0];
        Batch memory batch = signed(inLane(0, toBob(70, UNIT)));
        uint64[3] memory lengths = [uint64(4), 64, 2];
        for (uint64 chunk; chunk < 3; chunk++) {
            bytes memory entries = toBob(lengths[chunk], UNIT);
            vm.expectEmit(address(end));
            emit IInbox.Delivered(0, chunk, cursor, 0, entries);
            Position memory next = Wire.fold(Position(cursor.count, cursor.hash), entries);
            cursor = Tally(next.count, next.count * UNIT, uint64(block.number + 1), next.hash);
        }
        vm.roll(block.number + 1);
        end.deliver(batch.attestations, batch.runs);
        vm.assertEq(abi.encode(end.cursors()[0]), abi.encode(cursor));
    }

    function testEachLaneMayEndAtACheckpointOfItsOwn() public {
        Batch memory other = laneCheckpoint(1, toBob(2, 2_000e6));
        submit(end, withOwnCheckpoint(laneCheckpoint(0, toBob(3, UNIT)), 1, other));
        assertCounts(3, 2, 0);
    }

    function testAnyThreeSignersWillDo(uint256 signers) public {
        signers = bound(signers, 0, 31);
        Batch memory batch = batchOf(end, inLane(0, entry(bob, UNIT)), signers);
        uint256 given = batch.attestations[0].signatures.length / 65;
        if (given < 3) vm.expectRevert(err(IGovernance.TooFewSignatures.selector, given, 3));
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
        index %= 3 * Wire.ENTRY_SIZE;
        batch.runs[0].entries[index] ^= bytes1(uint8(bound(flip, 1, 255)));
        bool looksShort = index % Wire.ENTRY_SIZE == 0 && batch.runs[0].entries[index] == 0xff;
        if (looksShort) rejects(batch, err(IInbox.MalformedEntries.selector, 0, 3 * Wire.ENTRY_SIZE));
        else rejects(batch, err(IInbox.HashMismatch.selector, 0));
    }

    function testShortEntriesAreHashedAndLoggedInFull(uint256 consumed) public {
        consumed = bound(consumed, 0, 3);
        bytes memory entries = bytes.concat(toBob(2, UNIT), entry(mallory, 2 * UNIT), entry(bob, 3 * UNIT));
        Batch memory batch = signed(inLane(0, entries));
        if (consumed > 0) submit(end, signed(inLane(0, toBob(consumed % 2 + 1, UNIT))));
        Tally memory cursor = end.cursors()[0];

        batch.runs[0].entries = bytes.concat(entry(bob, UNIT), short(bob, 1), short(mallory, 2), short(bob, 3));
        vm.expectEmit(address(end));
        emit IInbox.Delivered(0, 0, cursor, 0, Wire.slice(entries, cursor.count, 4));
        submit(end, batch);
        vm.assertEq(token.balanceOf(bob), 5 * UNIT);
    }

    function testAShortEntryCannotStandForOneOfAnotherSender() public {
        bytes memory other = entry(bob, UNIT);
        other[20] ^= 0x01;
        Batch memory batch = signed(inLane(0, bytes.concat(entry(bob, UNIT), other)));
        batch.runs[0].entries = bytes.concat(entry(bob, UNIT), short(bob, 1));
        rejects(batch, err(IInbox.HashMismatch.selector, 0));
    }

    /// @dev The overlap is never hashed, but a short entry copies its kind, sender and detail from there.
    function testAForgedOverlapCannotLendItsFieldsToAShortEntry(uint256 index, uint256 flip) public {
        Batch memory batch = signed(inLane(0, toBob(2, UNIT)));
        submit(end, simpleBatch());
        batch.runs[0].entries = bytes.concat(entry(mallory, 9 * UNIT), short(bob, 1));
        index %= 26;
        batch.runs[0].entries[index < 21 ? index : index + 26] ^= bytes1(uint8(bound(flip, 1, 127)));
        rejects(batch, err(IInbox.HashMismatch.selector, 0));

        batch.runs[0].entries = bytes.concat(entry(mallory, 9 * UNIT), short(bob, 1));
        submit(end, batch);
        vm.assertEq(token.balanceOf(bob), 2 * UNIT);
        vm.assertEq(token.balanceOf(mallory), 0);
    }

    function testRejectsAShortEntryThatComesFirstOrIsCutOff() public {
        Batch memory batch = simpleBatch();
        batch.runs[0].entries = bytes.concat(short(bob, 1), entry(bob, UNIT));
        rejects(batch, err(IInbox.MalformedEntries.selector, 0, 79));
        batch.runs[0].entries = bytes.concat(entry(bob, UNIT), hex"ff");
        rejects(batch, err(IInbox.MalformedEntries.selector, 0, 53));
    }

    function testRejectsAGapAfterTheCursor() public {
        Batch memory batch = signed(inLane(0, toBob(3, UNIT)));
        batch.runs[0].entries = toBob(2, UNIT);
        rejects(batch, err(IInbox.MissingEntries.selector, 0, 0));
    }

    function testAnEmptyRunLeavesItsLaneOutAndIsNoGap() public {
        Batch memory batch = signed(inLane(0, toBob(3, UNIT)));
        batch.runs[0].entries = "";
        rejects(batch, err(IInbox.NothingDelivered.selector));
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

    function testEveryAttestationNeedsItsOwnQuorum() public {
        Batch memory forged = batchOf(end, inLane(0, entry(mallory, UNIT)), 0x03);
        rejects(withOwnCheckpoint(simpleBatch(), 0, forged), err(IGovernance.TooFewSignatures.selector, 2, 3));
    }

    function testRejectsWhilePausedAndCarriesOnAfter() public {
        Batch memory batch = simpleBatch();
        pause();
        rejects(batch, err(IControls.BridgePaused.selector));

        resume(end);
        submit(end, batch);
    }

    function short(address recipient, uint48 dollars) private pure returns (bytes memory) {
        return abi.encodePacked(hex"ff", recipient, uint48(dollars * UNIT));
    }
}

contract DeliverAtVaultTest is DeliverTest, AtVault {}

contract DeliverAtMinterTest is DeliverTest, AtMinter {}
