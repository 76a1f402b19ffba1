// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20Errors} from "@openzeppelin/contracts/interfaces/draft-IERC6093.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {Batch, Group, Position, Tally} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {bound, err, Vm, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

/// @notice What deposits and burns have in common.
abstract contract SendTest is OneEnd {
    function testEachLaneCountsAndHashesItsOwnEntries(uint256[6] memory amounts) public {
        uint256[3] memory values;
        vm.recordLogs();
        for (uint256 i; i < amounts.length; i++) {
            uint256 amount = bound(amounts[i], UNIT, [2_000e6, 50_000e6, MAX_AMOUNT][i % 3]);
            values[Wire.laneOf(amount)] += amount;
            callAs(alice, address(end), sendCall(bob, amount, 0));
        }
        noteQueued();

        Tally[3] memory outbox = statusOf(end).outbox;
        for (uint8 lane; lane < 3; lane++) {
            Position memory folded = Wire.fold(start(end)[lane], queued[chainOf(end)][lane]);
            vm.assertEq(outbox[lane].count, folded.count);
            vm.assertEq(outbox[lane].hash, folded.hash);
            vm.assertEq(outbox[lane].value, values[lane]);
        }
        vm.assertEq(token.balanceOf(alice), PLENTY - values[0] - values[1] - values[2]);
    }

    function testALaneIncludesItsUpperBound() public {
        uint48[6] memory amounts = [UNIT, 1_000e6, 1_000e6 + 1, 25_000e6, 25_000e6 + 1, MAX_AMOUNT];
        for (uint256 i; i < amounts.length; i++) {
            callAs(alice, address(end), sendCall(bob, amounts[i], 0));
            vm.assertEq(end.outbox(uint8(i / 2)).count, i % 2 + 1);
        }
    }

    function testRejectsAnAmountOutOfRange() public {
        // The last would pass for one unit if it were cut to an entry's 40 bits.
        uint256[4] memory amounts = [0, UNIT - 1, MAX_AMOUNT + 1, uint256(1 << 40) + UNIT];
        for (uint256 i; i < amounts.length; i++) {
            vm.expectRevert(abi.encodeWithSelector(IOutbox.AmountOutOfRange.selector, amounts[i], UNIT, MAX_AMOUNT));
            callAs(alice, address(end), sendCall(bob, amounts[i], 0));
        }
    }

    function testRejectsARecipientThatCouldNeverSpend() public {
        address[6] memory deadEnds =
            [address(0), address(escrow), address(vault), address(minter), address(dollar), address(backed)];
        for (uint256 i; i < deadEnds.length; i++) {
            vm.expectRevert(err(IOutbox.BadRecipient.selector, deadEnds[i]));
            callAs(alice, address(end), sendCall(deadEnds[i], UNIT, 0));
            vm.expectRevert(err(IOutbox.BadRecipient.selector, deadEnds[i]));
            sendMany(end, alice, batchOf(0, bytes.concat(units(i % 3), Wire.payment(deadEnds[i], UNIT), units(i % 2))));
        }
    }

    function testRejectsMoreThanTheSenderHolds() public {
        fund(bob, 0);
        vm.expectPartialRevert(IERC20Errors.ERC20InsufficientBalance.selector);
        callAs(bob, address(end), sendCall(alice, UNIT, 0));
    }

    function testRejectsWhilePaused() public {
        pause(end);
        vm.expectRevert(err(IControls.BridgePaused.selector));
        callAs(alice, address(end), sendCall(bob, UNIT, 0));
        vm.expectRevert(err(IControls.BridgePaused.selector));
        callAs(alice, address(end), sendManyCall(batchOf(0, units(2))));
    }

    function testAGroupIsLoggedAChunkAtATimeWithItsReferences() public {
        for (uint256 form; form < 3; form++) {
            uint256 before = vm.snapshotState();
            send(UNIT, 0);
            Batch memory batch = batchOf(form == 1 ? Wire.numbered(1, 10) : bytes32(0), units(520));
            if (form == 2) batch.groups[0].texts = texts(0, 520);
            vm.recordLogs();
            sendMany(end, alice, batch);

            Vm.Log[] memory logs = vm.getRecordedLogs();
            uint16[4] memory ends = [0, 255, 511, 520];
            for (uint256 chunk; chunk < 3; chunk++) {
                bytes memory note = form == 2 ? texts(ends[chunk], ends[chunk + 1]) : bytes("");
                if (form == 1) note = abi.encodePacked(Wire.numbered(1, 10 + ends[chunk]), uint40(0));
                vm.assertEq(abi.encode(logs[chunk].topics), abi.encode(32, 4, IOutbox.Queued.selector, 0, chunk, alice));
                assertQueued(logs[chunk], ends[chunk] + 1, ends[chunk + 1] - ends[chunk], note);
            }
            vm.assertEq(token.balanceOf(alice), PLENTY - 521 * UNIT);
            vm.revertToState(before);
        }
    }

    function testABatchHashesAsSingleTransfersDo(uint256[9] memory seeds) public {
        Batch memory batch;
        batch.groups = new Group[](3);
        uint256 before = vm.snapshotState();
        for (uint8 i; i < seeds.length; i++) {
            uint256 amount = bound(seeds[i], i < 3 ? UNIT : end.laneLimit(i / 3 - 1) + 1, end.laneLimit(i / 3));
            address recipient = address(uint160(uint256(keccak256(abi.encode(seeds[i])))));
            batch.groups[i / 3].payments = bytes.concat(batch.groups[i / 3].payments, Wire.payment(recipient, amount));
            callAs(alice, address(end), sendCall(recipient, amount, 0));
        }
        bytes memory oneByOne = abi.encode(statusOf(end).outbox, token.balanceOf(alice));
        vm.revertToState(before);
        sendMany(end, alice, batch);
        vm.assertEq(abi.encode(statusOf(end).outbox, token.balanceOf(alice)), oneByOne);
    }

    function testOneBadAmountFailsThemAllAndIsNamed() public {
        uint48[3] memory amounts = [0, UNIT - 1, 1_000e6 + 1];
        for (uint256 i; i < amounts.length; i++) {
            vm.expectRevert(abi.encodeWithSelector(IOutbox.AmountOutOfRange.selector, amounts[i], UNIT, 1_000e6));
            sendMany(end, alice, batchOf(0, bytes.concat(units(300), Wire.payment(bob, amounts[i]), units(i))));
        }
        vm.expectPartialRevert(IOutbox.AmountOutOfRange.selector);
        sendMany(end, alice, batchOf(0, Wire.payment(bob, MAX_AMOUNT + 1)));
    }

    function testARecipientThatEndsLikeADeadEndIsPaid() public {
        address similar = address(uint160(address(vault)) ^ 1 << 16);
        callAs(alice, address(end), sendCall(similar, UNIT, 0));
        sendMany(end, alice, batchOf(0, bytes.concat(Wire.payment(similar, UNIT), units(1))));
        vm.assertEq(end.outbox(0).count, 3);
    }

    function testRejectsAMalformedBatch() public {
        Batch memory batch;
        vm.expectRevert(err(IOutbox.NoTransfers.selector));
        sendMany(end, alice, batch);

        Group[4] memory groups = [
            Group(0, "", ""),
            Group(0, "", bytes.concat(units(1), hex"00")),
            Group(0, texts(0, 1), units(2)),
            Group(Wire.numbered(1, 0), texts(0, 1), units(1))
        ];
        batch.groups = new Group[](1);
        for (uint256 i; i < groups.length; i++) {
            batch.groups[0] = groups[i];
            vm.expectRevert(err(IOutbox.MalformedBatch.selector));
            sendMany(end, alice, batch);
        }
    }

    function testEachTransferPaysItsLanesFeeExactlyAndTheFeeRecipientGetsIt() public {
        govern(end, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 7)));
        vm.deal(alice, 1 ether);
        Batch memory batch;
        batch.groups = new Group[](2);
        batch.groups[0].payments = bytes.concat(Wire.payment(bob, 1_001e6), Wire.payment(bob, 1_999e6));
        batch.groups[1].payments = Wire.payment(bob, MAX_AMOUNT);
        bytes memory many = sendManyCall(batch);
        vm.assertEq(pay(0, sendCall(bob, UNIT, 0)), err(IOutbox.WrongFee.selector, 0, 7 gwei));
        vm.assertEq(pay(8 gwei, sendCall(bob, UNIT, 0)), err(IOutbox.WrongFee.selector, 8 gwei, 7 gwei));
        vm.assertEq(pay(14 gwei, many), err(IOutbox.WrongFee.selector, 14 gwei, 840 gwei));
        vm.assertEq(pay(7 gwei, sendCall(bob, UNIT, 0)), bytes(""));
        vm.assertEq(pay(840 gwei, many), bytes(""));

        vm.prank(mallory);
        end.sweepFees();
        vm.assertEq(feeRecipient.balance, 847 gwei);
        vm.assertEq(token.balanceOf(alice), PLENTY - UNIT - 3_000e6 - MAX_AMOUNT);
    }

    function testASecondChangeOfConfirmationsWaitsUntilEarlierEntriesAreFinalUnderBothRules(bool raised) public {
        uint32[3] memory first = statusOf(end).confirmations.current;
        uint32[3] memory second = [uint32(1), 2, raised ? 100 : 3];
        govern(end, abi.encodeCall(IOutbox.setConfirmations, second));
        uint256 changedAt = block.number;
        vm.assertEq(abi.encode(statusOf(end).confirmations), abi.encode(second, first, changedAt));

        bytes memory again = abi.encodeCall(IOutbox.setConfirmations, [uint32(4), 5, 6]);
        giveNotice(end, again);
        uint256 allowedAt = changedAt + (raised ? second[2] : first[2]);
        vm.roll(allowedAt - 1);
        vm.expectRevert(err(IOutbox.ConfirmationsChangedRecently.selector, changedAt));
        callAs(admin, address(end), again);
        vm.roll(allowedAt);
        callAs(admin, address(end), again);
        vm.assertEq(abi.encode(statusOf(end).confirmations), abi.encode(4, 5, 6, second, allowedAt));
    }

    function testTheMinimumCanBeRaised() public {
        govern(end, abi.encodeCall(IOutbox.setTerms, terms(5 * UNIT, 0)));
        vm.expectPartialRevert(IOutbox.AmountOutOfRange.selector);
        callAs(alice, address(end), sendCall(bob, 5 * UNIT - 1, 0));
        callAs(alice, address(end), sendCall(bob, 5 * UNIT, 0));

        govern(end, abi.encodeCall(IOutbox.setTerms, terms(2_000e6, 0)));
        vm.expectRevert(abi.encodeWithSelector(IOutbox.AmountOutOfRange.selector, UNIT, 2_000e6, 1_000e6));
        sendMany(end, alice, batchOf(0, units(1)));
    }

    function testTheMinimumMustLeaveSomeAmountsButNotZero() public {
        uint48[2] memory minimums = [0, MAX_AMOUNT + 1];
        for (uint256 i; i < minimums.length; i++) {
            bytes memory call = abi.encodeCall(IOutbox.setTerms, terms(minimums[i], 0));
            giveNotice(end, call);
            vm.expectPartialRevert(IOutbox.AmountOutOfRange.selector);
            callAs(admin, address(end), call);
        }
    }

    function assertQueued(Vm.Log memory log, uint256 before, uint256 count, bytes memory note) private pure {
        (Tally memory previous, bytes28 head, bytes memory items) = abi.decode(log.data, (Tally, bytes28, bytes));
        vm.assertEq(abi.encode(previous.count, previous.value), abi.encode(before, before * UNIT));
        vm.assertEq(uint16(uint224(head)), count);
        vm.assertEq(items, bytes.concat(units(count), note));
    }

    function texts(uint256 from, uint256 to) private pure returns (bytes memory list) {
        list = new bytes(32 * (to - from));
        for (uint256 i = from; i < to; i++) {
            Wire.write(list, 32 * (i - from), 32, i + 1);
        }
    }

    function pay(uint256 coin, bytes memory call) private returns (bytes memory reason) {
        vm.prank(alice);
        (, reason) = address(end).call{value: coin}(call);
    }
}

contract SendAtVaultTest is SendTest, AtVault {}

contract SendAtMinterTest is SendTest, AtMinter {}
