// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {DEPOSIT, Entry, REFUND} from "../src/interfaces/Types.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch, Wire} from "./support/Wire.sol";

/// @notice What only Brindle does with a delivery: one a block, and mint or skip.
contract MintTest is AtMinter {
    function testTakesOneDeliveryABlock() public {
        submit(minter, simpleBatch());
        Batch memory second = simpleBatch();
        vm.expectRevert(err(IMinter.AlreadyDeliveredInThisBlock.selector));
        minter.deliver(second.attestations, second.runs);

        submit(minter, second);
    }

    function testBurnsPausesAndEmptyBatchesLeaveTheSlotFree() public {
        rejects(signed(inLane(0, "")), err(IInbox.NothingDelivered.selector));
        burn(alice, bob, UNIT);
        pause();
        vm.prank(admin);
        minter.resume();

        Batch memory batch = simpleBatch();
        minter.deliver(batch.attestations, batch.runs);
        burn(alice, bob, UNIT);
        pause();
    }

    function testARefusedRecipientIsSkippedAndHoldsUpNobody() public {
        refuse(mallory, true);
        Batch memory batch =
            signed(inLane(1, bytes.concat(toBob(1, 2_000e6), entry(mallory, 3_000e6), toBob(1, 2_000e6))));

        vm.expectEmit(address(minter));
        emit IMinter.Skipped(1, 2, IMinter.SkipReason.Refused);
        deliver(minter, batch);
        vm.assertEq(backed.balanceOf(bob), 4_000e6);
        vm.assertEq(backed.balanceOf(mallory), 0);
        vm.assertEq(queued[minter][1], Wire.pack(Entry(REFUND, mallory, alice, 3_000e6, 2)));
    }

    function testTheLedgerChoosesAtDeliveryAndNotTheSigners() public {
        refuse(bob, true);
        Batch memory batch = simpleBatch();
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
        emit IMinter.Skipped(0, 2, IMinter.SkipReason.Expired);
        submit(minter, late);
        vm.assertEq(backed.balanceOf(bob), UNIT);
    }

    function testSkipsARecipientThatCouldNeverSpend() public {
        submit(minter, signed(inLane(0, bytes.concat(entry(address(0), UNIT), entry(address(backed), UNIT)))));
        vm.assertEq(minter.outbox()[0].count, 2);
        vm.assertEq(backed.totalSupply(), PLENTY);
    }

    /// @dev A skip leads to a refund in real dollars, so an uncapped one would be a thief's way round the caps.
    function testASkipSpendsTheCaps() public {
        refuse(bob, true);
        submit(minter, simpleBatch());
        vm.assertEq(minter.allowance().dailyLeft, DAILY_CAP - UNIT);
        vm.assertEq(minter.allowance().burstLeft, BURST_CAP - UNIT);
    }

    function testARaisedMinimumDoesNotStopARefund() public {
        govern(minter, abi.encodeCall(minter.setTerms, (MAX_AMOUNT, 1 ether)));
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
