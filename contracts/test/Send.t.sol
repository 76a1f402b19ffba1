// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20Errors} from "@openzeppelin/contracts/interfaces/draft-IERC6093.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {Position, Tally} from "../src/interfaces/Types.sol";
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
            callAs(alice, end, sendCall(bob, amount));
        }
        noteQueued();

        Tally[3] memory outbox = end.outbox();
        for (uint8 lane; lane < 3; lane++) {
            Position memory folded = Wire.fold(start(end, lane), queued[end][lane]);
            vm.assertEq(outbox[lane].count, folded.count);
            vm.assertEq(outbox[lane].hash, folded.hash);
            vm.assertEq(outbox[lane].value, values[lane]);
        }
        vm.assertEq(token.balanceOf(alice), PLENTY - values[0] - values[1] - values[2]);
    }

    function testALaneIncludesItsUpperBound() public {
        uint48[6] memory amounts = [UNIT, 1_000e6, 1_000e6 + 1, 25_000e6, 25_000e6 + 1, MAX_AMOUNT];
        for (uint256 i; i < amounts.length; i++) {
            callAs(alice, end, sendCall(bob, amounts[i]));
            vm.assertEq(end.outbox()[i / 2].count, i % 2 + 1);
        }
    }

    function testRejectsAnAmountOutOfRange() public {
        // The last would pass for one unit if it were cut to an entry's 48 bits.
        uint256[4] memory amounts = [0, UNIT - 1, MAX_AMOUNT + 1, uint256(1 << 48) + UNIT];
        for (uint256 i; i < amounts.length; i++) {
            vm.expectRevert(abi.encodeWithSelector(IOutbox.AmountOutOfRange.selector, amounts[i], UNIT, MAX_AMOUNT));
            callAs(alice, end, sendCall(bob, amounts[i]));
        }
    }

    function testRejectsARecipientThatCouldNeverSpend() public {
        address[5] memory deadEnds = [address(0), address(vault), address(minter), address(dollar), address(backed)];
        for (uint256 i; i < deadEnds.length; i++) {
            vm.expectRevert(err(IOutbox.BadRecipient.selector, deadEnds[i]));
            callAs(alice, end, sendCall(deadEnds[i], UNIT));
        }
    }

    function testRejectsMoreThanTheSenderHolds() public {
        fund(bob, 0);
        vm.expectPartialRevert(IERC20Errors.ERC20InsufficientBalance.selector);
        callAs(bob, end, sendCall(alice, UNIT));
    }

    function testRejectsWhilePaused() public {
        pause();
        vm.expectRevert(err(IControls.BridgePaused.selector));
        callAs(alice, end, sendCall(bob, UNIT));
        vm.expectRevert(err(IControls.BridgePaused.selector));
        callAs(alice, end, sendManyCall(pair(UNIT, UNIT)));
    }

    function testABatchLogsEachRunOfOneLaneAndChunkInOrderWithItsReferences() public {
        callAs(alice, end, sendCall(bob, UNIT));
        vm.roll(block.number + 1);
        uint256[] memory amounts = units(140);
        amounts[70] = MAX_AMOUNT;
        vm.recordLogs();
        callAs(alice, end, sendManyCall(amounts));

        // Each row is a lane, a chunk, the count before the run, and the block of the lane's last change.
        uint8[4][5] memory want = [[0, 0, 1, 1], [0, 1, 64, 2], [2, 0, 0, 0], [0, 1, 71, 2], [0, 2, 128, 2]];
        (uint256 runs, uint256 refs) = (0, 0);
        Vm.Log[] memory logs = vm.getRecordedLogs();
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] != IOutbox.Queued.selector) continue;
            (Tally memory previous, bytes memory records) = abi.decode(logs[i].data, (Tally, bytes));
            vm.assertEq(
                abi.encode(logs[i].topics[1], logs[i].topics[2], previous.count, previous.blockNumber),
                abi.encode(want[runs++])
            );
            for (uint256 offset = 84; offset <= records.length; offset += 84) {
                vm.assertEq(uint8(records[offset - 1]), ++refs);
            }
        }
        vm.assertEq(refs, 140);
        vm.assertEq(token.balanceOf(alice), PLENTY - 140 * UNIT - MAX_AMOUNT);
        vm.assertEq(end.outbox()[0].value, 140 * UNIT);
    }

    function testABatchHashesAsSingleTransfersDo(uint256[9] memory seeds) public {
        uint256[] memory amounts = new uint256[](seeds.length);
        uint256 before = vm.snapshotState();
        for (uint256 i; i < seeds.length; i++) {
            amounts[i] = bound(seeds[i], UNIT, [2_000e6, 50_000e6, MAX_AMOUNT][seeds[i] % 3]);
            callAs(alice, end, sendCall(bob, amounts[i]));
        }
        bytes memory oneByOne = abi.encode(end.outbox());
        vm.revertToState(before);
        callAs(alice, end, sendManyCall(amounts));
        vm.assertEq(abi.encode(end.outbox()), oneByOne);
    }

    function testOneBadTransferFailsThemAll() public {
        vm.expectPartialRevert(IOutbox.AmountOutOfRange.selector);
        callAs(alice, end, sendManyCall(pair(UNIT, 0)));
        vm.expectPartialRevert(IOutbox.AmountOutOfRange.selector);
        callAs(alice, end, sendManyCall(pair(UNIT, UNIT - 1)));

        // An order is four words. The recipient is the first of a deposit's, and the third of a burn's.
        bytes memory data = sendManyCall(units(2));
        uint256 lastRecipient = data.length - (isVault(end) ? 128 : 64);
        assembly {
            mstore(add(add(data, 32), lastRecipient), 0)
        }
        vm.expectRevert(err(IOutbox.BadRecipient.selector, address(0)));
        callAs(alice, end, data);
    }

    function testRejectsAnEmptyList() public {
        vm.expectRevert(err(IOutbox.NoTransfers.selector));
        callAs(alice, end, sendManyCall(new uint256[](0)));
    }

    function testEachTransferPaysItsLanesFeeExactlyAndTheFeeRecipientGetsIt() public {
        govern(end, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 7)));
        vm.deal(alice, 1 ether);
        bytes memory two = sendManyCall(pair(2_000e6, MAX_AMOUNT));
        vm.assertEq(pay(0, sendCall(bob, UNIT)), err(IOutbox.WrongFee.selector, 0, 7 gwei));
        vm.assertEq(pay(8 gwei, sendCall(bob, UNIT)), err(IOutbox.WrongFee.selector, 8 gwei, 7 gwei));
        vm.assertEq(pay(14 gwei, two), err(IOutbox.WrongFee.selector, 14 gwei, 770 gwei));
        vm.assertEq(pay(7 gwei, sendCall(bob, UNIT)), bytes(""));
        vm.assertEq(pay(770 gwei, two), bytes(""));

        vm.prank(mallory);
        end.sweepFees();
        vm.assertEq(feeRecipient.balance, 777 gwei);
        vm.assertEq(token.balanceOf(alice), PLENTY - UNIT - 2_000e6 - MAX_AMOUNT);
    }

    function testASecondChangeOfConfirmationsWaitsUntilEarlierEntriesAreFinalUnderBothRules(bool raised) public {
        uint32[3] memory first = end.status().confirmations.current;
        uint32[3] memory second = [uint32(1), 2, raised ? 100 : 3];
        govern(end, abi.encodeCall(IOutbox.setConfirmations, second));
        uint256 changedAt = block.number;
        vm.assertEq(abi.encode(end.status().confirmations), abi.encode(second, first, changedAt));

        bytes memory again = abi.encodeCall(IOutbox.setConfirmations, [uint32(4), 5, 6]);
        giveNotice(end, again);
        uint256 allowedAt = changedAt + (raised ? second[2] : first[2]);
        vm.roll(allowedAt - 1);
        vm.expectRevert(err(IOutbox.ConfirmationsChangedRecently.selector, changedAt));
        callAs(admin, end, again);
        vm.roll(allowedAt);
        callAs(admin, end, again);
        vm.assertEq(abi.encode(end.status().confirmations), abi.encode(4, 5, 6, second, allowedAt));
    }

    function testTheMinimumCanBeRaised() public {
        govern(end, abi.encodeCall(IOutbox.setTerms, terms(5 * UNIT, 0)));
        vm.expectPartialRevert(IOutbox.AmountOutOfRange.selector);
        callAs(alice, end, sendCall(bob, 5 * UNIT - 1));
        callAs(alice, end, sendCall(bob, 5 * UNIT));
    }

    function testTheMinimumMustLeaveSomeAmountsButNotZero() public {
        uint48[2] memory minimums = [0, MAX_AMOUNT + 1];
        for (uint256 i; i < minimums.length; i++) {
            bytes memory call = abi.encodeCall(IOutbox.setTerms, terms(minimums[i], 0));
            giveNotice(end, call);
            vm.expectPartialRevert(IOutbox.AmountOutOfRange.selector);
            callAs(admin, end, call);
        }
    }

    function pair(uint256 first, uint256 second) private pure returns (uint256[] memory amounts) {
        amounts = new uint256[](2);
        (amounts[0], amounts[1]) = (first, second);
    }

    function pay(uint256 coin, bytes memory call) private returns (bytes memory reason) {
        vm.prank(alice);
        (, reason) = address(end).call{value: coin}(call);
    }
}

contract SendAtVaultTest is SendTest, AtVault {}

contract SendAtMinterTest is SendTest, AtMinter {}
