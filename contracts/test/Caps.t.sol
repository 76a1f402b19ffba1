// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {CapLimits, Tally} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
import {Delivery, Wire} from "./support/Wire.sol";

abstract contract CapsTest is OneEnd {
    /// @dev Lanes 1 and 2 may use 900,000 of it: three of the largest transfers.
    uint64 private constant LOW = 1_000_000e6;

    function testACapStopsALaneMidBatchAndTheSameBatchFinishesLater() public {
        lowerCaps(DAILY_CAP, LOW);
        Delivery memory delivery = signed([toBob(2, UNIT), "", toBob(5, MAX_AMOUNT)]);
        bytes32 stop = Wire.fold(positions(end)[2], toBob(3, MAX_AMOUNT)).hash;
        bytes memory admitted = Wire.segmentsOf(toBob(3, MAX_AMOUNT), delivery, isVault(end));

        vm.expectEmit(address(end));
        emit IDelivery.Delivered(2, 0, Tally(0, 0, 0, start(otherThan(end))[2].hash), 0, 0, tableOf(delivery), admitted);
        submit(end, delivery);
        vm.assertEq(abi.encode(inbox.cursor(2)), abi.encode(3, 3 * MAX_AMOUNT, vm.getBlockNumber(), stop));
        rejects(delivery, err(IDelivery.NothingDelivered.selector));

        pass(40);
        submit(end, delivery);
        assertCounts(2, 0, 5);
        vm.assertEq(token.balanceOf(bob), 2 * UNIT + 5 * MAX_AMOUNT);
    }

    function testALaneStoppedAtANewHeaderLogsNoEmptySegment() public {
        lowerCaps(DAILY_CAP, LOW);
        bytes memory stopped = entry(bob, MAX_AMOUNT);
        stopped[20] ^= 0x01; // Another sender starts another segment.
        Delivery memory delivery = signed(inLane(2, bytes.concat(toBob(3, MAX_AMOUNT), stopped)));
        bytes memory admitted = Wire.segmentsOf(toBob(3, MAX_AMOUNT), delivery, isVault(end));

        vm.expectEmit(address(end));
        emit IDelivery.Delivered(2, 0, Tally(0, 0, 0, start(otherThan(end))[2].hash), 0, 0, tableOf(delivery), admitted);
        submit(end, delivery);
        assertCounts(0, 0, 3);
    }

    function testALaneStoppedAtItsFirstEntryLogsNothing() public {
        lowerCaps(DAILY_CAP, LOW);
        submit(end, signed(inLane(2, toBob(3, MAX_AMOUNT))));

        Delivery memory delivery = signed([toBob(1, UNIT), "", toBob(1, MAX_AMOUNT)]);
        vm.recordLogs();
        submit(end, delivery);
        vm.assertEq(vm.getRecordedLogs().length, isVault(end) ? 3 : 2, "any table, and lane 0's Transfer and Delivered");
        vm.assertEq(inbox.cursor(2).blockNumber, vm.getBlockNumber() - 12);
    }

    function testALaneThatACapStopsHoldsUpNoOther(bool daily) public {
        lowerCaps(daily ? LOW : DAILY_CAP, daily ? BURST_CAP : LOW);
        submit(end, signed(inLane(2, toBob(5, MAX_AMOUNT))));

        Delivery memory without = signed([toBob(1, UNIT), "", toBob(4, MAX_AMOUNT)]);
        without.runs[2].segments = "";
        submit(end, without);
        assertCounts(1, 0, 3);
    }

    function testACapStopsALaneInALaterChunk() public {
        lowerCaps(DAILY_CAP, LOW);
        submit(end, signed(inLane(1, toBob(400, 3_000e6))));
        assertCounts(0, 300, 0);
        vm.assertEq(token.balanceOf(bob), 900_000e6);
    }

    /// @dev The 256th entry ends a chunk and does not fit. The 257th would fit.
    function testASmallerEntryInTheNextChunkDoesNotJumpTheQueue() public {
        lowerCaps(DAILY_CAP, LOW);
        submit(end, signed(inLane(1, bytes.concat(toBob(255, 3_500e6), entry(bob, 25_000e6), entry(mallory, 2_000e6)))));
        assertCounts(0, 255, 0);
        vm.assertEq(token.balanceOf(mallory), 0);
    }

    function testTheLastTenthOfEitherCapIsForRemittances(bool daily) public {
        lowerCaps(daily ? LOW : DAILY_CAP, daily ? BURST_CAP : LOW);
        submit(end, signed([bytes(""), toBob(6, 25_000e6), toBob(3, MAX_AMOUNT)]));
        vm.assertEq(abi.encode(room(end, 0), room(end, 1), room(end, 2)), abi.encode(LOW / 10, 0, 0));

        submit(end, signed([toBob(101, 1_000e6), toBob(1, 1_001e6), ""]));
        assertCounts(100, 6, 3);
        vm.assertEq(token.balanceOf(bob), LOW);
    }

    function testTheBurstRefillsEvenlyInItsRefillTime(uint256 secs, bool slow) public {
        secs = bound(secs, 0, 120);
        uint32 refill = slow ? 80 : 40;
        callAs(admin, address(inbox), abi.encodeCall(IInbox.lowerCaps, CapLimits(DAILY_CAP, LOW, refill)));
        submit(end, signed(inLane(2, toBob(3, MAX_AMOUNT))));

        pass(secs);
        vm.assertEq(inbox.allowance().burstRoom[0], secs < refill * 3 / 4 ? LOW / 4 + secs * LOW / refill : LOW);
    }

    /// @dev What was spent of the larger bucket once kept the smaller one empty for over an hour.
    function testALoweredBurstRefillsInItsRefillTime() public {
        submit(end, signed(inLane(2, toBob(144, MAX_AMOUNT))));
        lowerCaps(DAILY_CAP, 300_000e6);
        vm.assertEq(room(end, 0), 0);
        pass(40);
        vm.assertEq(room(end, 0), 300_000e6);
    }

    /// @dev A cap by calendar day, or by 24 hourly buckets, fails this for some time of day.
    function testSpendingCountsForAFullDayAndAtMostAnHourMore(uint256 timeOfDay) public {
        lowerCaps(LOW, BURST_CAP);
        pass(timeOfDay % 1 days);
        submit(end, signed(inLane(2, toBob(3, MAX_AMOUNT))));

        pass(24 hours);
        vm.assertEq(inbox.allowance().dailyRoom[0], LOW / 4);
        rejects(signed(inLane(2, toBob(1, MAX_AMOUNT))), err(IDelivery.NothingDelivered.selector));
        pass(1 hours);
        vm.assertEq(inbox.allowance().dailyRoom[0], LOW);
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
            vm.assertEq(inbox.allowance().dailyRoom[0], DAILY_CAP - spent);
            uint256[25] memory hourly = inbox.hourlySpending();
            for (uint256 age; age < 25; age++) {
                spent -= hourly[age];
            }
            vm.assertEq(spent, 0);
        }
    }

    function testADeliveryAfterIdleYearsCostsNoMore() public {
        submit(end, simpleDelivery());
        pass(3650 days);
        mine(12);
        (bool ok,) = address(end).call{gas: 500_000}(callOf(end, simpleDelivery()));
        vm.assertTrue(ok);
    }

    function testChangingACapForgivesNoSpending() public {
        submit(end, signed(inLane(2, toBob(5, MAX_AMOUNT))));
        lowerCaps(LOW, LOW);
        vm.assertEq(abi.encode(inbox.allowance()), abi.encode(LOW, LOW, 40, [0, 0, 0], [0, 0, 0]));
    }

    function testARaisedBurstDoesNotRefillThePast() public {
        bytes memory raise = abi.encodeCall(IInbox.setCaps, caps(DAILY_CAP, BURST_CAP));
        giveNotice(inbox, raise);
        lowerCaps(DAILY_CAP, LOW);
        submit(end, signed(inLane(2, toBob(3, MAX_AMOUNT))));

        pass(10);
        callAs(admin, address(inbox), raise);
        vm.assertEq(inbox.allowance().burstRoom[0], BURST_CAP - 2 * MAX_AMOUNT);
    }

    function testLoweringCannotRaiseEitherCapOrShortenTheRefill() public {
        vm.expectRevert(err(IInbox.NotLower.selector));
        lowerCaps(DAILY_CAP + 1, LOW);
        vm.expectRevert(err(IInbox.NotLower.selector));
        lowerCaps(LOW, BURST_CAP + 1);
        vm.expectRevert(err(IInbox.NotLower.selector));
        callAs(admin, address(inbox), abi.encodeCall(IInbox.lowerCaps, CapLimits(LOW, LOW, 39)));
    }

    function testTheBurstCapFitsWhatIsDueToARow() public {
        bytes memory call = abi.encodeCall(IInbox.setCaps, caps(DAILY_CAP, 1 << 56));
        rejectsChange(address(inbox), call, err(IInbox.CapTooHigh.selector, 1 << 56));
        govern(inbox, abi.encodeCall(IInbox.setCaps, caps(DAILY_CAP, (1 << 56) - 1)));
    }

    function testNoCapIsSoLowThatTheLargestTransferNeverFits() public {
        (uint64 daily, uint64 burst) = (312_499_999_999, 277_777_777_777);
        vm.expectRevert(err(IInbox.CapTooLow.selector, daily - 1));
        lowerCaps(daily - 1, burst);
        vm.expectRevert(err(IInbox.CapTooLow.selector, burst - 1));
        lowerCaps(daily, burst - 1);

        lowerCaps(daily, burst);
        submit(end, signed(inLane(2, toBob(1, MAX_AMOUNT))));
    }

    function testTheLargestTransferPassesOneRemittanceADayAtTheLowestCap() public {
        vm.expectRevert(err(IInbox.CapTooLow.selector, 277_778e6));
        lowerCaps(277_778e6, BURST_CAP);
        lowerCaps(312_500e6, BURST_CAP);
        for (uint256 day; day < 5; day++) {
            bytes[3] memory entries = inLane(0, toBob(1, UNIT));
            entries[2] = toBob(1, MAX_AMOUNT);
            submit(end, signed(entries));
            pass(1 days);
        }
        assertCounts(5, 0, 3); // Each counts for 25 hours.
    }

    function testTheLargestTransferPassesWheneverTheWholeCapHasRoom() public {
        lowerCaps(312_500e6, BURST_CAP);
        for (uint256 day; day < 5; day++) {
            bytes[3] memory entries = inLane(0, toBob(32, 1_000e6));
            entries[2] = toBob(1, MAX_AMOUNT);
            submit(end, signed(entries));
            pass(25 hours);
        }
        assertCounts(160, 0, 5);
    }

    /// @dev Remittances take two fifths of the cap, and from the second day larger transfers take all that they may.
    /// This is what the last tenth is for. It fails if lane 0's spending counts against that tenth.
    function testABacklogOfLargerTransfersHoldsUpNoSteadyRemittances() public {
        lowerCaps(LOW, BURST_CAP);
        for (uint256 hour; hour < 75; hour++) {
            while (hour >= 25 && room(end, 1) >= 16_000e6) {
                submit(end, signed(inLane(1, toBob(1, 16_000e6))));
            }
            if (room(end, 0) >= 1_000e6) submit(end, signed(inLane(0, toBob(16, 1_000e6))));
            pass(1 hours);
        }
        vm.assertEq(inbox.cursor(0).count, 75 * 16, "remittances");
        vm.assertGe(inbox.cursor(1).count, 50, "larger transfers");
    }

    function testTheLargestTransferPassesATenthOfRemittancesUnderAnyCapAndLeavesAnother(uint64 cap) public {
        cap = uint64(bound(cap, 250_000e6, 340_000e6));
        vm.prank(admin);
        try inbox.lowerCaps(caps(cap, BURST_CAP)) {}
        catch {
            return vm.assertTrue(cap < 312_500e6, "too strict");
        }
        submit(end, signed([toBob(40, cap / 400), "", toBob(1, MAX_AMOUNT)]));
        assertCounts(40, 0, 1);
        vm.assertGe(inbox.allowance().dailyRoom[0], cap / 10, "the last tenth");
    }
}

contract CapsAtVaultTest is CapsTest, AtVault {}

contract CapsAtMinterTest is CapsTest, AtMinter {}
