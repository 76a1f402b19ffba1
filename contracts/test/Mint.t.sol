// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {DEPOSIT, REFUND, Tally} from "../src/interfaces/Types.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {vm} from "./support/Vm.sol";
import {Delivery, Entry, Wire} from "./support/Wire.sol";

/// @notice What only Brindle does with a delivery: mint or skip.
contract MintTest is AtMinter {
    function testARefusedRecipientIsSkippedAndHoldsUpNobody() public {
        refuse(mallory, true);
        Delivery memory delivery =
            signed(inLane(1, bytes.concat(toBob(1, 2_000e6), entry(mallory, 3_000e6), toBob(1, 2_000e6))));

        vm.expectEmit(address(minter));
        emit IMinter.Skipped(1, 0, 2, IMinter.SkipReason.Refused, 1);
        vm.expectEmit(address(minter));
        emit IDelivery.Delivered(1, 0, Tally(0, 0, 0, start(vault)[1].hash), 0, 1 << 1, 0, delivery.runs[1].segments);
        deliver(minter, delivery);
        vm.assertEq(backed.balanceOf(bob), 4_000e6);
        vm.assertEq(backed.balanceOf(mallory), 0);
        vm.assertEq(queued[BRINDLE][1], Wire.pack(Entry(REFUND, mallory, 2, alice, uint40(3_000e6))));
    }

    /// @dev The entries cross the end of a chunk, and their senders and deadlines split them into segments.
    function testEachEntryIsVoidedRefundedOrMintedWhateverItsNeighboursAre(uint256 seed) public {
        IInbox.Repair memory plan = emptyPlan(minter);
        (plan.cursors[0].count, plan.voids) = (248, new IInbox.VoidWord[](2));
        plan.voids[0] = IInbox.VoidWord(0, 0, seed & seed << 128);
        plan.voids[1] = IInbox.VoidWord(0, 1, seed >> 100 & seed >> 130);
        mend(plan);
        refuse(mallory, true);

        (bytes memory entries, bytes memory refunds, uint256 minted) = ("", "", 0);
        for (uint40 i; i < 16; i++) {
            uint256 choice = uint256(keccak256(abi.encode(seed, i)));
            Entry memory e = Entry(DEPOSIT, choice & 3 == 0 ? admin : alice, type(uint40).max, bob, uint40(1) << i);
            if (choice >> 2 & 3 == 0) e.detail = 0;
            if (choice >> 4 & 3 == 0) e.recipient = choice >> 6 & 1 == 0 ? mallory : address(vault);
            entries = bytes.concat(entries, Wire.pack(e));
            if (isVoid(minter, 0, 249 + i)) continue;
            if (e.detail != 0 && e.recipient == bob) minted += e.amount;
            else refunds = bytes.concat(refunds, Wire.pack(Entry(REFUND, e.recipient, 249 + i, e.sender, e.amount)));
        }
        deliver(minter, signed(inLane(0, entries)));
        vm.assertEq(queued[BRINDLE][0], refunds);
        vm.assertEq(backed.balanceOf(bob), minted);
        vm.assertEq(abi.encode(mint.held(), mint.booked()), abi.encode(PLENTY + minted, PLENTY + minted));
    }

    function testAWholeChunkCanExpire() public {
        bytes memory late;
        for (uint256 i; i < 257; i++) {
            late = bytes.concat(late, Wire.pack(Entry(DEPOSIT, alice, 0, bob, 1)));
        }
        submit(minter, signed(inLane(0, late)));
        vm.assertEq(abi.encode(minter.outbox(0).count, backed.balanceOf(bob)), abi.encode(257, 0));
    }

    function testTheLedgerChoosesAtDeliveryAndNotTheSigners() public {
        refuse(bob, true);
        Delivery memory delivery = simpleDelivery();
        vm.assertTrue(mint.refused(bob));
        refuse(bob, false);
        submit(minter, delivery);
        vm.assertEq(backed.balanceOf(bob), UNIT);
    }

    function testMintsUpToTheDeadlineAndSkipsAfter() public {
        bytes memory due = Wire.pack(Entry(DEPOSIT, alice, uint40(block.timestamp), bob, uint40(UNIT)));
        submit(minter, signed(inLane(0, due)));
        pass(1);

        Delivery memory late = signed(inLane(0, due));
        vm.expectEmit(address(minter));
        emit IMinter.Skipped(0, 0, 2, IMinter.SkipReason.Expired, 1);
        submit(minter, late);
        vm.assertEq(backed.balanceOf(bob), UNIT);
    }

    function testSkipsARecipientThatCouldNeverSpend() public {
        submit(minter, signed(inLane(0, bytes.concat(entry(address(0), UNIT), entry(address(backed), UNIT)))));
        vm.assertEq(minter.outbox(0).count, 2);
        vm.assertEq(backed.totalSupply(), PLENTY);
    }

    /// @dev A skip leads to a refund in real dollars, so an uncapped one would be a thief's way round the caps.
    function testARefusedDepositSpendsBothCaps() public {
        refuse(bob, true);
        submit(minter, simpleDelivery());
        vm.assertEq(inbox.allowance().dailyRoom[0], DAILY_CAP - UNIT);
        vm.assertEq(inbox.allowance().burstRoom[0], BURST_CAP - UNIT);
    }

    function testAnExpiredDepositSpendsOnlyTheBurstCap() public {
        lowerCaps(2 * MAX_AMOUNT, 4 * MAX_AMOUNT);
        bytes memory expired = Wire.pack(Entry(DEPOSIT, alice, 0, bob, uint40(MAX_AMOUNT)));
        submit(minter, signed(inLane(2, bytes.concat(toBob(1, MAX_AMOUNT), expired, expired, expired))));
        assertCounts(0, 0, 3);
        vm.assertEq(inbox.allowance().dailyRoom[0], MAX_AMOUNT);
        vm.assertEq(inbox.allowance().burstRoom[0], MAX_AMOUNT);
        vm.assertEq(minter.inbox().cursor(2).value, 3 * MAX_AMOUNT);
    }

    function testARaisedMinimumDoesNotStopARefund() public {
        govern(minter, abi.encodeCall(minter.setTerms, terms(MAX_AMOUNT, 1e9)));
        refuse(bob, true);
        submit(minter, simpleDelivery());
        vm.assertEq(minter.outbox(0).count, 1);
    }

    function testStarvingADeliveryOfGasCannotCauseASkip() public {
        callWithLeastGas(callOf(end, signed(inLane(0, bytes.concat(entry(bob, UNIT), entry(mallory, UNIT))))));
        vm.assertEq(backed.totalSupply(), PLENTY + 2 * UNIT);
        vm.assertEq(minter.outbox(0).count, 0);
    }
}
