// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20Errors} from "@openzeppelin/contracts/interfaces/draft-IERC6093.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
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
        vm.expectRevert(err(IGoverned.BridgePaused.selector));
        callAs(alice, end, sendCall(bob, UNIT));
        vm.expectRevert(err(IGoverned.BridgePaused.selector));
        callAs(alice, end, sendManyCall(pair(UNIT, UNIT)));
    }

    function testManyKeepTheirOwnReferences() public {
        vm.recordLogs();
        callAs(alice, end, sendManyCall(pair(UNIT, MAX_AMOUNT)));

        uint256 seen;
        Vm.Log[] memory logs = vm.getRecordedLogs();
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] == IOutbox.Queued.selector) {
                vm.assertEq(abi.decode(logs[i].data, (uint256[7]))[6], ++seen);
            }
        }
        vm.assertEq(seen, 2);
        vm.assertEq(token.balanceOf(alice), PLENTY - UNIT - MAX_AMOUNT);
    }

    function testOneBadTransferFailsThemAll() public {
        vm.expectPartialRevert(IOutbox.AmountOutOfRange.selector);
        callAs(alice, end, sendManyCall(pair(UNIT, 0)));
    }

    function testRejectsAnEmptyList() public {
        vm.expectRevert(err(IOutbox.NoTransfers.selector));
        callAs(alice, end, sendManyCall(new uint256[](0)));
    }

    function testEachTransferPaysTheFeeExactlyAndTheAdminGetsIt() public {
        govern(end, abi.encodeCall(IOutbox.setTerms, (UNIT, 7)));
        vm.deal(alice, 100);
        bytes memory two = sendManyCall(pair(UNIT, UNIT));
        vm.assertEq(pay(0, sendCall(bob, UNIT)), err(IOutbox.WrongFee.selector, 0, 7));
        vm.assertEq(pay(8, sendCall(bob, UNIT)), err(IOutbox.WrongFee.selector, 8, 7));
        vm.assertEq(pay(7, two), err(IOutbox.WrongFee.selector, 7, 14));
        vm.assertEq(pay(7, sendCall(bob, UNIT)), "");
        vm.assertEq(pay(14, two), "");

        vm.prank(mallory);
        end.sweepFees();
        vm.assertEq(admin.balance, 21);
        vm.assertEq(token.balanceOf(alice), PLENTY - 3 * UNIT);
    }

    function testTheMinimumCanBeRaised() public {
        govern(end, abi.encodeCall(IOutbox.setTerms, (5 * UNIT, 0)));
        vm.expectPartialRevert(IOutbox.AmountOutOfRange.selector);
        callAs(alice, end, sendCall(bob, 5 * UNIT - 1));
        callAs(alice, end, sendCall(bob, 5 * UNIT));
    }

    function testTheMinimumMustLeaveSomeAmountsButNotZero() public {
        uint48[2] memory minimums = [0, MAX_AMOUNT + 1];
        for (uint256 i; i < minimums.length; i++) {
            bytes memory call = abi.encodeCall(IOutbox.setTerms, (minimums[i], 0));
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
