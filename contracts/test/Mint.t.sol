// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {Config, DEPOSIT, Entry, REFUND, Tally} from "../src/interfaces/Types.sol";
import {Minter} from "./support/Interfaces.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch, Wire} from "./support/Wire.sol";

/// @notice What only Brindle does with a delivery: one a block, and mint or skip.
contract MintTest is AtMinter {
    function testTakesOneDeliveryABlock() public {
        submit(minter, simpleBatch());
        Batch memory second = simpleBatch();
        vm.expectRevert(err(IInbox.AlreadyDeliveredInThisBlock.selector));
        minter.deliver(second.attestations, second.runs);

        submit(minter, second);
    }

    function testBurnsPausesAndEmptyBatchesLeaveTheSlotFree() public {
        rejects(signed(inLane(0, "")), err(IInbox.NothingDelivered.selector));
        burn(alice, bob, UNIT);
        pause();
        resume(minter);

        Batch memory batch = simpleBatch();
        minter.deliver(batch.attestations, batch.runs);
        burn(alice, bob, UNIT);
        pause();
    }

    function testTheLimitOfOneABlockIsADeploymentOption() public {
        Config memory c = config(ASHGROVE, address(vault), address(dollar));
        c.oneDeliveryPerBlock = false;
        end = minter = Minter(deployMinter(c));
        submit(minter, simpleBatch());
        Batch memory second = simpleBatch();
        minter.deliver(second.attestations, second.runs);
    }

    /// @dev On Arbitrum, `block.number` is the parent chain's, and stays the same for many blocks.
    function testOnArbitrumTheLedgersOwnBlocksCount() public {
        vm.etch(address(100), hex"fe");
        end = minter = Minter(deployMinter(config(ASHGROVE, address(vault), address(dollar))));
        for (uint256 number = 7; number < 9; number++) {
            vm.mockCall(address(100), abi.encodeWithSignature("arbBlockNumber()"), abi.encode(number));
            Batch memory batch = simpleBatch();
            minter.deliver(batch.attestations, batch.runs);
            vm.assertEq(minter.cursors()[0].blockNumber, number);
        }
    }

    function testASmallDeliveryCannotLeaveALaneOut() public {
        Batch memory batch = signed([toBob(1, UNIT), toBob(1, 2_000e6), ""]);
        batch.runs[0].entries = "";
        rejects(batch, abi.encodeWithSelector(IInbox.LaneLeftShort.selector, 0, 0, 1));
    }

    function testASmallDeliveryCannotHoldALaneAtAnOlderCheckpoint() public {
        Batch memory batch = withOwnCheckpoint(signed(inLane(0, toBob(2, UNIT))), 0, simpleBatch());
        rejects(batch, abi.encodeWithSelector(IInbox.LaneLeftShort.selector, 0, 1, 2));
    }

    function testASmallDeliveryCannotRunOneLaneAheadOfTheOthers() public {
        Batch memory newer = signed([toBob(1, UNIT), toBob(1, 2_000e6), ""]);
        Batch memory batch = withOwnCheckpoint(signed(inLane(0, "")), 1, newer);
        rejects(batch, abi.encodeWithSelector(IInbox.LaneLeftShort.selector, 0, 0, 1));
    }

    /// @dev Three lanes that are each just short of a lane checkpoint need not fit one transaction together.
    function testHalfACheckpointMayLeaveALaneOut(bool half) public {
        Batch memory batch = signed([toBob(CHECKPOINT_SIZE / 2 - (half ? 0 : 1), UNIT), toBob(1, 2_000e6), ""]);
        batch.runs[1].entries = "";
        if (!half) vm.expectPartialRevert(IInbox.LaneLeftShort.selector);
        submit(minter, batch);
    }

    /// @dev Finding B7. A lane that a cap had once stopped could be left out until its deposits expired.
    function testALaneCannotBeLeftOutOnceTheCapsHaveRoomForItAgain() public {
        lowerCaps(DAILY_CAP, 2 * MAX_AMOUNT);
        submit(minter, signed(inLane(2, toBob(2, MAX_AMOUNT))));
        pass(12);

        Batch memory without = signed([toBob(1, UNIT), "", toBob(1, MAX_AMOUNT)]);
        without.runs[2].entries = "";
        rejects(without, abi.encodeWithSelector(IInbox.LaneLeftShort.selector, 2, 1, 2));
    }

    function testARefusedRecipientIsSkippedAndHoldsUpNobody() public {
        refuse(mallory, true);
        Batch memory batch =
            signed(inLane(1, bytes.concat(toBob(1, 2_000e6), entry(mallory, 3_000e6), toBob(1, 2_000e6))));

        vm.expectEmit(address(minter));
        emit IMinter.Skipped(1, 0, 2, IMinter.SkipReason.Refused, 1);
        vm.expectEmit(address(minter));
        emit IInbox.Delivered(1, 0, Tally(0, 0, 0, start(vault, 1).hash), 1 << 1, batch.runs[1].entries);
        deliver(minter, batch);
        vm.assertEq(backed.balanceOf(bob), 4_000e6);
        vm.assertEq(backed.balanceOf(mallory), 0);
        vm.assertEq(queued[minter][1], Wire.pack(Entry(REFUND, mallory, alice, 3_000e6, 2)));
    }

    function testTheLedgerChoosesAtDeliveryAndNotTheSigners() public {
        refuse(bob, true);
        Batch memory batch = simpleBatch();
        vm.assertTrue(minter.refused(bob));
        refuse(bob, false);
        submit(minter, batch);
        vm.assertEq(backed.balanceOf(bob), UNIT);
    }

    function testMintsUpToTheDeadlineAndSkipsAfter() public {
        bytes memory due = Wire.pack(Entry(DEPOSIT, alice, bob, UNIT, uint40(block.timestamp)));
        submit(minter, signed(inLane(0, due)));
        pass(1);

        Batch memory late = signed(inLane(0, due));
        vm.expectEmit(address(minter));
        emit IMinter.Skipped(0, 0, 2, IMinter.SkipReason.Expired, 1);
        submit(minter, late);
        vm.assertEq(backed.balanceOf(bob), UNIT);
    }

    function testSkipsARecipientThatCouldNeverSpend() public {
        submit(minter, signed(inLane(0, bytes.concat(entry(address(0), UNIT), entry(address(backed), UNIT)))));
        vm.assertEq(minter.outbox()[0].count, 2);
        vm.assertEq(backed.totalSupply(), PLENTY);
    }

    /// @dev A skip leads to a refund in real dollars, so an uncapped one would be a thief's way round the caps.
    function testARefusedDepositSpendsBothCaps() public {
        refuse(bob, true);
        submit(minter, simpleBatch());
        vm.assertEq(minter.allowance().dailyRoom[0], DAILY_CAP - UNIT);
        vm.assertEq(minter.allowance().burstRoom[0], BURST_CAP - UNIT);
    }

    function testAnExpiredDepositSpendsOnlyTheBurstCap() public {
        lowerCaps(2 * MAX_AMOUNT, 4 * MAX_AMOUNT);
        bytes memory expired = Wire.pack(Entry(DEPOSIT, alice, bob, MAX_AMOUNT, 0));
        submit(minter, signed(inLane(2, bytes.concat(toBob(1, MAX_AMOUNT), expired, expired, expired))));
        assertCounts(0, 0, 3);
        vm.assertEq(minter.allowance().dailyRoom[0], MAX_AMOUNT);
        vm.assertEq(minter.allowance().burstRoom[0], MAX_AMOUNT);
        vm.assertEq(minter.cursors()[2].value, 3 * MAX_AMOUNT);
    }

    function testARaisedMinimumDoesNotStopARefund() public {
        govern(minter, abi.encodeCall(minter.setTerms, terms(MAX_AMOUNT, 1e9)));
        refuse(bob, true);
        submit(minter, simpleBatch());
        vm.assertEq(minter.outbox()[0].count, 1);
    }

    function testStarvingADeliveryOfGasCannotCauseASkip() public {
        submitWithLeastGas(signed(inLane(0, bytes.concat(entry(bob, UNIT), entry(mallory, UNIT)))));
        vm.assertEq(backed.totalSupply(), PLENTY + 2 * UNIT);
        vm.assertEq(minter.outbox()[0].count, 0);
    }

    function refuse(address recipient, bool refused) private {
        vm.prank(admin);
        minter.setRefused(recipient, refused);
    }
}
