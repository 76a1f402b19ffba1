// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch} from "./support/Wire.sol";

/// @notice What keeps a rival that wins every block of the Minter from choosing what is never minted.
contract TurnsTest is AtMinter {
    uint32 private constant WHOLE = type(uint32).max;
    bytes private outOfTurn = err(IMinter.OutOfTurn.selector);
    bytes private tooSmall = err(IMinter.PartTooSmall.selector);

    /// @dev Bug contracts-8. The rival outbids the honest coordinator in every block.
    function testARivalCannotKeepALaneWithRoomWaiting() public {
        Batch memory whales = signed(inLane(2, toBob(400, MAX_AMOUNT)));
        Batch memory remittance = laneCheckpoint(0, toBob(1, UNIT));
        for (uint256 second; second <= 4; second++) {
            pass(1);
            skip(1);
            try minter.deliver(whales.attestations, whales.runs) {} catch {}
            try minter.offer(remittance.attestations, remittance.runs, WHOLE, remittance.attestations) {} catch {}
        }
        vm.assertEq(minter.cursors()[0].count, 1);
    }

    function testAnOfferDeliversIfTheBlockIsFree() public {
        Batch memory batch = signed(inLane(0, toBob(3, UNIT)));
        skip(1);
        minter.offer(batch.attestations, batch.runs, 2, batch.attestations);
        assertCounts(2, 0, 0);
        vm.assertEq(minter.announcements()[0].count, 0);
    }

    function testAnOfferThatLosesTheBlockDeliversNothingAndMustBeNews() public {
        moveAll();
        announce(1, 2);
        assertCounts(1, 1, 1);
        vm.assertEq(abi.encode(minter.announcements()[1]), abi.encode(3, number() + 4, number() + 64));

        for (uint256 entries; entries <= 2; entries++) {
            Batch memory batch = only(1, entries);
            vm.expectRevert(err(IInbox.AlreadyDeliveredInThisBlock.selector));
            minter.offer(batch.attestations, batch.runs, WHOLE, batch.attestations);
        }
    }

    function testAnAnnouncementNeedsAQuorum() public {
        moveAll();
        Batch memory batch = batchOf(end, inLane(0, toBob(1, UNIT)), 3);
        vm.expectRevert();
        minter.offer(batch.attestations, batch.runs, WHOLE, batch.attestations);
    }

    /// @dev Without the notice, a stranger could void the batches that are already in the mempool.
    function testAnAnnouncementBindsAfterFourBlocksHoweverOftenItRises() public {
        moveAll();
        for (uint256 i = 1; i <= 3; i++) {
            announce(0, i);
            submit(end, only(2, 1));
        }
        announce(0, 4);
        rejects(only(2, 1), outOfTurn);
    }

    function testTheLowestWaitingLaneHasEveryBlockButTheOthersTurns() public {
        moveAll();
        announce(0, 50);
        announce(1, 50);
        announce(2, 50);
        skip(3);
        for (uint256 i; i < 32; i++) {
            skip(1);
            for (uint256 lane = 3; lane > 0; lane--) {
                Batch memory batch = only(lane - 1, 1);
                try minter.deliver(batch.attestations, batch.runs) {} catch {}
            }
        }
        assertCounts(1 + 24, 1 + 4, 1 + 4);
    }

    function testALowerLaneMayGoAheadOfAWaitingOneUntilThatIsRested() public {
        moveAll();
        announce(2, 1);
        for (uint256 i; i < 7; i++) {
            submit(end, only(i % 2, 1));
        }
        rejects(only(0, 1), outOfTurn);
        submit(end, only(2, 1));
        submit(end, only(1, 1));
    }

    function testALaneThatHasReachedItsAnnouncementIsNotWaiting() public {
        moveAll();
        announce(0, 1);
        skip(3);
        submit(end, only(0, 1));
        submit(end, only(1, 1));
    }

    function testALaneWithoutRoomIsNotWaiting(bool daily) public {
        lowerCaps(daily ? 2 * MAX_AMOUNT : DAILY_CAP, daily ? BURST_CAP : 2 * MAX_AMOUNT);
        submit(end, signed(inLane(2, toBob(1, MAX_AMOUNT))));
        announce(2, 1);
        for (uint256 i; i < 12; i++) {
            submit(end, only(0, 1));
        }
    }

    function testAnAnnouncementLapsesIfNobodyServesItAndCanBeMadeAgain() public {
        moveAll();
        announce(0, 5);
        skip(17);
        submit(end, only(1, 1));
        rejects(only(1, 1), outOfTurn);
        submit(end, only(1, 1));

        announce(0, 1);
        vm.assertEq(abi.encode(minter.announcements()[0]), abi.encode(2, number() + 4, number() + 64));
    }

    /// @dev Bug contracts-20.
    function testFourIdleBlocksPostponeTheAnnouncementOfALargerLane(bool isLane2) public {
        moveAll();
        announce(isLane2 ? 2 : 1, 1);
        for (uint256 round; round < 3; round++) {
            for (uint256 i; i < (round == 0 ? 7 : 20); i++) {
                submit(end, only(0, 1));
            }
            Batch memory batch = only(0, 1);
            for (uint256 i; i < 4; i++) {
                skip(1);
                vm.expectRevert(outOfTurn);
                minter.deliver(batch.attestations, batch.runs);
            }
        }
    }

    /// @dev Bug contracts-22.
    function testIdleBlocksCountOnlyWhileTheAnnouncementBinds() public {
        moveAll();
        announce(1, 1);
        skip(6);
        submit(end, only(0, 1));
        rejects(only(0, 1), outOfTurn);
    }

    function testIdleBlocksReviveNoAnnouncement() public {
        moveAll();
        announce(1, 1);
        skip(19);
        for (uint256 i; i < 22; i++) {
            submit(end, only(0, 1));
        }
    }

    /// @dev Three stolen keys can sign a count that the lane will never reach.
    function testAnAnnouncementEndsThoughItsLaneKeepsMoving() public {
        moveAll();
        announce(0, 100);
        for (uint256 i = 1; i < 62; i++) {
            submit(end, only(0, 1));
        }
        submit(end, only(1, 1));
        rejects(only(1, 1), outOfTurn);
        submit(end, only(1, 1));
    }

    /// @dev Bug coordinator-11.
    function testTakesACheckpointInPartsThatMayLeaveOtherLanesShort() public {
        Batch memory batch = signed([toBob(5, UNIT), toBob(1, 2_000e6), ""]);
        batch.runs[1].entries = "";
        part(batch, 2);
        assertCounts(2, 0, 0);
        part(batch, 4);
        assertCounts(5, 0, 0);
    }

    function testAPartMayNotCutALaneWhileOneIsWaiting() public {
        Batch memory batch = contested();
        vm.expectRevert(tooSmall);
        part(batch, CHECKPOINT_SIZE - 1);
        part(batch, CHECKPOINT_SIZE);
        part(only(0, 3), 3);
        assertCounts(CHECKPOINT_SIZE + 4, 1, 1);
    }

    function testAPartThatACapStopsIsNotCut() public {
        contested();
        lowerCaps(DAILY_CAP, 2 * MAX_AMOUNT);
        part(signed([toBob(1, UNIT), "", toBob(5, MAX_AMOUNT)]), 3);
        assertCounts(2, 1, 2);
    }

    /// @dev A hundred mints of 40,000 gas cost 1 ether at 250 gwei, and at 500 gwei 17 cost a third of one.
    function testAPartMayCutALaneIfACheckpointCostsTooMuch() public {
        Batch memory batch = contested();
        vm.fee(250 gwei);
        vm.expectRevert(tooSmall);
        part(batch, CHECKPOINT_SIZE - 1);
        vm.fee(500 gwei);
        vm.expectRevert(tooSmall);
        part(batch, 16);
        part(batch, 17);
    }

    /// @dev Bug contracts-24. A part that is excused in this way does not prolong the excuse.
    function testAPartIsExcusedForThreeBlocksAfterADeliveryAtAHighBaseFee() public {
        Batch memory batch = contested();
        vm.fee(251 gwei);
        part(batch, 34);
        vm.fee(250 gwei);
        vm.expectRevert(tooSmall);
        part(batch, 33);
        part(batch, 34);
        part(batch, 34);
        vm.expectRevert(tooSmall);
        part(batch, 34);
    }

    function testADeliveryAtAHighBaseFeeExcusesPartsEvenIfNoLaneWasWaiting() public {
        vm.fee(251 gwei);
        Batch memory batch = contested();
        minter.deliverPart(batch.attestations, batch.runs, 1);
        vm.fee(250 gwei);
        part(batch, 34);
    }

    /// @dev Leaves lane 0 waiting from the next block on, and returns its batch.
    function contested() private returns (Batch memory) {
        moveAll();
        announce(0, 2 * CHECKPOINT_SIZE);
        skip(3);
        return only(0, 2 * CHECKPOINT_SIZE);
    }

    function moveAll() private {
        submit(end, signed([toBob(1, UNIT), toBob(1, 2_000e6), toBob(1, 30_000e6)]));
    }

    /// @dev This block must have had its delivery.
    function announce(uint256 lane, uint256 entries) private {
        Batch memory batch = only(lane, entries);
        minter.offer(batch.attestations, batch.runs, WHOLE, batch.attestations);
    }

    function part(Batch memory batch, uint32 limit) private {
        skip(1);
        minter.deliverPart(batch.attestations, batch.runs, limit);
    }

    function skip(uint256 blocks) private {
        vm.roll(number() + blocks);
    }

    function number() private view returns (uint256) {
        return vm.getBlockNumber();
    }

    function only(uint256 lane, uint256 entries) private view returns (Batch memory) {
        return laneCheckpoint(lane, toBob(entries, [UNIT, 2_000e6, 30_000e6][lane]));
    }
}
