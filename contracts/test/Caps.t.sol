// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "../src/interfaces/IInbox.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
import {Batch, Wire} from "./support/Wire.sol";

abstract contract CapsTest is OneEnd {
    /// @dev Lanes 1 and 2 may use 900,000 of it: three of the largest transfers.
    uint64 private constant LOW = 1_000_000e6;

    function testACapStopsALaneMidBatchAndTheSameBatchFinishesLater() public {
        lowerCaps(DAILY_CAP, LOW);
        Batch memory batch = signed([toBob(2, UNIT), "", toBob(5, MAX_AMOUNT)]);
        bytes32 stop = Wire.fold(positions(end)[2], toBob(3, MAX_AMOUNT)).hash;

        vm.expectEmit(address(end));
        emit IInbox.Delivered(2, 3, stop, toBob(3, MAX_AMOUNT));
        submit(end, batch);
        vm.assertEq(abi.encode(end.cursors()[2]), abi.encode(IInbox.Cursor(3, 5, 3 * MAX_AMOUNT, stop)));
        rejects(batch, err(IInbox.NothingDelivered.selector));

        pass(40);
        submit(end, batch);
        assertCounts(2, 0, 5);
        vm.assertEq(token.balanceOf(bob), 2 * UNIT + 5 * MAX_AMOUNT);
    }

    function testALaneStoppedAtItsFirstEntryLogsNothingAndIsBehind() public {
        lowerCaps(DAILY_CAP, LOW);
        submit(end, signed(inLane(2, toBob(3, MAX_AMOUNT))));

        Batch memory batch = signed([toBob(1, UNIT), "", toBob(1, MAX_AMOUNT)]);
        vm.recordLogs();
        submit(end, batch);
        vm.assertEq(vm.getRecordedLogs().length, 2, "lane 0's Transfer and Delivered");
        vm.assertEq(end.cursors()[2].due, 4);
    }

    function testALaneThatIsBehindHoldsUpNoOther() public {
        lowerCaps(DAILY_CAP, LOW);
        submit(end, signed(inLane(2, toBob(5, MAX_AMOUNT))));
        pass(40);

        Batch memory without = signed([toBob(1, UNIT), "", toBob(4, MAX_AMOUNT)]);
        without.runs[2].entries = "";
        submit(end, without);
        assertCounts(1, 0, 3);
        vm.assertEq(end.cursors()[2].due, 7);

        Batch memory older = signed(inLane(2, toBob(1, MAX_AMOUNT)));
        submit(end, withOwnCheckpoint(signed([toBob(1, UNIT), "", toBob(2, MAX_AMOUNT)]), 2, older));
        assertCounts(2, 0, 4);
        vm.assertEq(end.cursors()[2].due, 7);
    }

    function testALaneThatHasCaughtUpMayNotBeLeftOutAgain() public {
        lowerCaps(DAILY_CAP, LOW);
        Batch memory backlog = signed(inLane(2, toBob(4, MAX_AMOUNT)));
        submit(end, backlog);
        pass(40);
        submit(end, backlog);

        Batch memory without = signed([toBob(1, UNIT), "", toBob(1, MAX_AMOUNT)]);
        without.runs[2].entries = "";
        rejects(without, abi.encodeWithSelector(IInbox.LaneLeftShort.selector, 2, 4, 5));
    }

    function testTheLastTenthOfEitherCapIsForRemittances(bool daily) public {
        lowerCaps(daily ? LOW : DAILY_CAP, daily ? BURST_CAP : LOW);
        submit(end, signed([bytes(""), toBob(6, 25_000e6), toBob(3, MAX_AMOUNT)]));
        vm.assertEq(abi.encode(end.allowance().room), abi.encode(LOW / 10, 0, 0));

        submit(end, signed([toBob(101, 1_000e6), toBob(1, 1_001e6), ""]));
        assertCounts(100, 6, 3);
        vm.assertEq(token.balanceOf(bob), LOW);
    }

    function testTheBurstRefillsEvenlyInFortySeconds(uint256 secs) public {
        secs = bound(secs, 0, 60);
        lowerCaps(DAILY_CAP, LOW);
        submit(end, signed(inLane(2, toBob(3, MAX_AMOUNT))));

        pass(secs);
        vm.assertEq(end.allowance().burstLeft, secs < 30 ? LOW / 4 + secs * LOW / 40 : LOW);
    }

    /// @dev A cap by calendar day, or by 24 hourly buckets, fails this for some time of day.
    function testSpendingCountsForAFullDayAndAtMostAnHourMore(uint256 timeOfDay) public {
        lowerCaps(LOW, BURST_CAP);
        pass(timeOfDay % 1 days);
        submit(end, signed(inLane(2, toBob(3, MAX_AMOUNT))));

        pass(24 hours);
        vm.assertEq(end.allowance().dailyLeft, LOW / 4);
        rejects(signed(inLane(2, toBob(1, MAX_AMOUNT))), err(IInbox.NothingDelivered.selector));
        pass(1 hours);
        vm.assertEq(end.allowance().dailyLeft, LOW);
    }

    function testTheDailyWindowMatchesAListOfAllSpending(uint256[10] memory waits) public {
        uint256[10] memory hourOf;
        for (uint256 i; i < waits.length; i++) {
            pass(waits[i] % (i % 3 == 0 ? 30 hours : 6 hours));
            hourOf[i] = vm.getBlockTimestamp() / 1 hours;
            submit(end, signed(inLane(0, entry(bob, UNIT * (1 << i)))));

            uint256 spent;
            for (uint256 j; j <= i; j++) {
                if (hourOf[i] - hourOf[j] < 25) spent += UNIT * (1 << j);
            }
            vm.assertEq(end.allowance().dailyLeft, DAILY_CAP - spent);
        }
    }

    function testADeliveryAfterIdleYearsCostsNoMore() public {
        submit(end, simpleBatch());
        pass(3650 days);
        Batch memory batch = simpleBatch();
        vm.roll(block.number + 1);
        end.deliver{gas: 500_000}(batch.attestations, batch.runs);
    }

    function testChangingACapForgivesNoSpending() public {
        submit(end, signed(inLane(2, toBob(5, MAX_AMOUNT))));
        lowerCaps(LOW, LOW);
        vm.assertEq(abi.encode(end.allowance()), abi.encode(LOW, LOW, 0, 0, 0, 0, 0));
    }

    function testARaisedBurstDoesNotRefillThePast() public {
        bytes memory raise = abi.encodeCall(IInbox.setCaps, (DAILY_CAP, BURST_CAP));
        giveNotice(end, raise);
        lowerCaps(DAILY_CAP, LOW);
        submit(end, signed(inLane(2, toBob(3, MAX_AMOUNT))));

        pass(10);
        callAs(admin, end, raise);
        vm.assertEq(end.allowance().burstLeft, BURST_CAP - 2 * MAX_AMOUNT);
    }

    function testLoweringCannotRaiseEitherCap() public {
        vm.expectRevert(err(IInbox.NotLower.selector));
        lowerCaps(DAILY_CAP + 1, LOW);
        vm.expectRevert(err(IInbox.NotLower.selector));
        lowerCaps(LOW, BURST_CAP + 1);
    }

    function testNoCapIsSoLowThatTheLargestTransferNeverFits() public {
        uint64 least = 277_777_777_777;
        vm.expectRevert(err(IInbox.CapTooLow.selector, least - 1));
        lowerCaps(least - 1, least);
        vm.expectRevert(err(IInbox.CapTooLow.selector, least - 1));
        lowerCaps(least, least - 1);

        lowerCaps(least, least);
        submit(end, signed(inLane(2, toBob(1, MAX_AMOUNT))));
    }
}

contract CapsAtVaultTest is CapsTest, AtVault {}

contract CapsAtMinterTest is CapsTest, AtMinter {}
