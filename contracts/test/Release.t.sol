// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Tally} from "../src/interfaces/Types.sol";
import {Dollar} from "./support/Interfaces.sol";
import {AtVault} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
import {Delivery} from "./support/Wire.sol";

/// @notice What only Ashgrove does with a delivery: pay, owe, or stop.
contract ReleaseTest is AtVault {
    function testTakesAnyNumberOfDeliveriesABlock() public {
        submit(vault, simpleDelivery());
        Delivery memory second = simpleDelivery();
        submitAs(bob, vault, second);
        vm.assertEq(dollar.balanceOf(bob), 2 * UNIT);
    }

    /// @dev A coordinator once had to pay for every lane's dust in order to deliver any other lane.
    function testACoordinatorMayLeaveALaneToOthers() public {
        Delivery memory delivery = signed([toBob(1, UNIT), toBob(1, 2_000e6), ""]);
        delivery.runs[0].segments = "";
        submit(vault, delivery);
        assertCounts(0, 1, 0);
    }

    function testACheckpointCanBeDeliveredInParts() public {
        Delivery memory delivery = signed([toBob(5, UNIT), toBob(1, 2_000e6), ""]);
        vm.expectRevert(err(IDelivery.NothingDelivered.selector));
        submit(vault, limited(delivery, 0));
        submit(vault, limited(delivery, 2));
        assertCounts(2, 1, 0);
        submit(vault, limited(delivery, 2));
        assertCounts(4, 1, 0);
        submit(vault, limited(delivery, 2));
        assertCounts(5, 1, 0);
        vm.assertEq(dollar.balanceOf(bob), 5 * UNIT + 2_000e6);
    }

    function testAPartIsRefusedUnlessItsWholeRunIsSigned() public {
        Delivery memory delivery = signed(inLane(0, toBob(2, UNIT)));
        rewrite(delivery, 0, 0, bytes.concat(entry(mallory, UNIT), toBob(1, UNIT)));
        vm.expectRevert(abi.encodeWithSelector(IDelivery.HashMismatch.selector, 0));
        submit(vault, limited(delivery, 1));
    }

    /// @dev The entries cross the end of a chunk.
    function testNoWayOfSplittingARunChangesWhatIsPaid(uint256 seed) public {
        IInbox.Repair memory plan = emptyPlan(vault);
        (plan.cursors[0].count, plan.voids) = (250, new IInbox.VoidWord[](2));
        plan.voids[0] = IInbox.VoidWord(0, 0, seed & seed << 128);
        plan.voids[1] = IInbox.VoidWord(0, 1, seed >> 32 & seed >> 64);
        mend(plan);
        dollar.blacklist(mallory);

        bytes memory entries;
        uint256[2] memory due;
        for (uint64 i; i < 12; i++) {
            uint256 who = seed >> (96 + i) & 1;
            entries = bytes.concat(entries, entry(who == 0 ? bob : mallory, 2 ** uint256(i)));
            if (!isVoid(vault, 0, 251 + i)) due[who] += 2 ** uint256(i);
        }
        Delivery memory delivery = signed(inLane(0, entries));
        while (vault.inbox().cursor(0).count < 262) {
            seed = uint256(keccak256(abi.encode(seed)));
            submit(vault, limited(delivery, uint32(bound(seed, 1, 9))));
        }
        vm.assertEq(abi.encode(positions(vault)), abi.encode(delivery.attestations[0].checkpoint));
        vm.assertEq(abi.encode(dollar.balanceOf(bob), escrow.owed(mallory)), abi.encode(due));
        vm.assertEq(escrow.booked() - escrow.totalOwed(), PLENTY - due[0] - due[1]);
        vm.assertEq(inbox.allowance().dailyRoom[0], DAILY_CAP - due[0] - due[1]);
    }

    function testACombinedPayoutLeavesOutWhatTheCapsHoldBack() public {
        lowerCaps(600_000e6, BURST_CAP);
        Delivery memory delivery = signed([toBob(1, UNIT), "", toBob(4, MAX_AMOUNT)]);
        submit(vault, limited(delivery, 1));
        submit(vault, limited(delivery, 3));
        rejects(delivery, err(IDelivery.NothingDelivered.selector));
        vm.assertEq(dollar.balanceOf(bob), UNIT + 2 * MAX_AMOUNT);
    }

    function testLogsTheTableThatItsRowsReferTo() public {
        Delivery memory delivery = simpleDelivery();
        vm.expectEmit(address(vault));
        emit IVault.Recipients(keccak256(delivery.table), abi.encodePacked(bob));
        submit(vault, delivery);
    }

    function testNoTableChangesWhoIsPaid() public {
        Delivery memory delivery = signed(inLane(0, bytes.concat(entry(bob, UNIT), entry(alice, 2 * UNIT))));
        delivery.table = abi.encodePacked(alice, bob);
        rejects(delivery, err(IDelivery.HashMismatch.selector, 0));
        delivery.table = abi.encodePacked(bob);
        rejects(delivery, abi.encodeWithSignature("Panic(uint256)", 0x32));

        delivery.table = abi.encodePacked(bob, alice, mallory, bob);
        submit(vault, delivery);
        vm.assertEq(abi.encode(dollar.balanceOf(bob), dollar.balanceOf(mallory)), abi.encode(UNIT, 0));
    }

    function testRejectsATableThatIsEmptyRaggedOrTooLong() public {
        Delivery memory delivery = simpleDelivery();
        uint24[3] memory sizes = [0, 21, 4097 * 20];
        for (uint256 i; i < sizes.length; i++) {
            delivery.table = new bytes(sizes[i]);
            rejects(delivery, err(IVault.MalformedTable.selector, sizes[i]));
        }
        delivery.table = abi.encodePacked(bob, new bytes(4095 * 20));
        submit(vault, delivery);
    }

    /// @dev Every entry up to a checkpoint needs a row, even in a delivery of a part.
    function testACheckpointCannotHaveMoreRecipientsThanATable() public {
        bytes memory call = abi.encodeCall(IInbox.setCheckpointSize, 4097);
        rejectsChange(address(inbox), call, abi.encodeWithSignature("CheckpointSizeTooLarge(uint32)", 4096));
        govern(inbox, abi.encodeCall(IInbox.setCheckpointSize, 4096));
        govern(minter.inbox(), call);
    }

    function testARefusedPayoutIsOwedAndHoldsUpNobody() public {
        dollar.blacklist(mallory);
        Delivery memory delivery = signed(inLane(0, bytes.concat(entry(mallory, 3 * UNIT), entry(bob, UNIT))));

        vm.expectEmit(address(escrow));
        emit IEscrow.Parked(0, 0, mallory, 1, 0, 3 * UNIT);
        vm.expectEmit(address(vault));
        emit IDelivery.Delivered(
            0, 0, Tally(0, 0, 0, start(minter)[0].hash), 0, 1, tableOf(delivery), delivery.runs[0].segments
        );
        submit(vault, delivery);
        vm.assertEq(dollar.balanceOf(bob), UNIT);
        vm.assertEq(escrow.owed(mallory), 3 * UNIT);
        vm.assertEq(escrow.booked() - escrow.totalOwed(), PLENTY - 4 * UNIT);
        vm.assertEq(inbox.allowance().dailyRoom[0], DAILY_CAP - 4 * UNIT);
    }

    function testPaysEachRecipientOnceForAllItsEntriesInEveryLane() public {
        Delivery memory delivery =
            signed([bytes.concat(toBob(1, UNIT), entry(alice, UNIT), toBob(70, UNIT)), toBob(1, 2_000e6), ""]);
        uint256 before = dollar.balanceOf(alice);
        vm.expectEmit(address(dollar));
        emit IERC20.Transfer(address(escrow), bob, 2_071e6);
        submit(vault, delivery);
        vm.assertEq(dollar.balanceOf(bob), 2_071e6);
        vm.assertEq(dollar.balanceOf(alice), before + UNIT);
    }

    function testARefusedCombinedPayoutIsOwedEntryByEntryAndNeverPaidAsWell() public {
        dollar.blacklist(bob);
        Delivery memory delivery = signed([bytes.concat(entry(bob, UNIT), entry(bob, 2 * UNIT)), toBob(1, 2_000e6), ""]);
        for (uint64 i; i < 3; i++) {
            vm.expectEmit(address(escrow));
            emit IEscrow.Parked(
                uint8(i / 2), 0, bob, i % 2 + 1, i * (i + 1) / 2 * UNIT, i < 2 ? (i + 1) * UNIT : 2_000e6
            );
        }
        submit(vault, delivery);

        dollar.unBlacklist(bob);
        submit(vault, simpleDelivery());
        vm.assertEq(dollar.balanceOf(bob), UNIT);
        vm.assertEq(escrow.owed(bob), 2_003e6);
    }

    function testAnEscrowThatCannotCoverACombinedPayoutStopsDelivery() public {
        leaveInEscrow(2 * UNIT);
        rejects(signed(inLane(0, toBob(3, UNIT))), err(IEscrow.TooLittleBacking.selector, 2 * UNIT, 3 * UNIT));
    }

    function testAPausedTokenStopsDelivery() public {
        dollar.pause();
        rejects(simpleDelivery(), err(IEscrow.EscrowCannotPay.selector));
    }

    function testABlocklistedEscrowStopsDelivery() public {
        dollar.blacklist(address(escrow));
        rejects(simpleDelivery(), err(IEscrow.EscrowCannotPay.selector));
    }

    function testAnEmptyEscrowStopsDelivery() public {
        leaveInEscrow(UNIT - 1);
        rejects(simpleDelivery(), err(IEscrow.TooLittleBacking.selector, UNIT - 1, UNIT));
    }

    function testWhatIsOwedBacksNothingElse() public {
        oweBob(2);
        leaveInEscrow(2 * UNIT);
        rejects(simpleDelivery(), err(IEscrow.TooLittleBacking.selector, 2 * UNIT, 3 * UNIT));
        rejects(signed(inLane(0, entry(alice, UNIT))), err(IEscrow.TooLittleBacking.selector, 2 * UNIT, 3 * UNIT));
    }

    function testAnyoneCanPayADebtButOnlyToItsCreditorAndOnce() public {
        oweBob(2);
        vm.expectRevert(err(Dollar.AccountBlacklisted.selector, bob));
        vault.payDebt(bob);

        dollar.unBlacklist(bob);
        vm.prank(mallory);
        vault.payDebt(bob);
        vm.assertEq(dollar.balanceOf(bob), 2 * UNIT);
        vm.assertEq(escrow.totalOwed(), 0);
        vm.assertEq(escrow.booked() - escrow.totalOwed(), PLENTY - 2 * UNIT);

        vm.expectRevert(err(IEscrow.NothingOwed.selector, bob));
        vault.payDebt(bob);
    }

    function testForgedDebtsLeaveTheVaultWithinTheDailyCap() public {
        lowerCaps(1_000_000e6, 500_000e6);
        dollar.blacklist(mallory);
        for (uint256 day; day < 3; day++) {
            forgeTheDaysCap(mallory);
            pass(25 hours);
        }
        dollar.unBlacklist(mallory);

        uint256 before = dollar.balanceOf(address(escrow));
        forgeTheDaysCap(bob);
        for (uint256 hour; hour < 24; hour++) {
            try vault.payDebt(mallory) {} catch {}
            pass(1 hours);
        }
        vm.assertLe(before - dollar.balanceOf(address(escrow)), 1_000_000e6, "left in a day");
    }

    function testADebtThatIsLargerThanEitherCapIsPaidInParts() public {
        lowerCaps(1_000_000e6, 600_000e6);
        dollar.blacklist(bob);
        for (uint256 day; day < 2; day++) {
            forgeTheDaysCap(bob);
            pass(25 hours);
        }
        dollar.unBlacklist(bob);

        vm.expectEmit(address(escrow));
        emit IEscrow.DebtPaid(bob, 1, 0, 540_000e6, 0);
        vault.payDebt(bob);
        vm.expectRevert(err(IEscrow.CapsSpent.selector));
        vault.payDebt(bob);
        vm.assertEq(room(vault, 0), 60_000e6); // Remittances keep their tenth.

        uint24[3] memory left = [600_000, 60_000, 0];
        for (uint256 i; i < left.length; i++) {
            pass(i == 1 ? 25 hours : 40);
            vault.payDebt(bob);
            vm.assertEq(escrow.owed(bob), uint256(left[i]) * UNIT);
        }
        vm.assertEq(dollar.balanceOf(bob), 6 * MAX_AMOUNT);
        vm.assertEq(escrow.debtPayments(), 4);
    }

    function testASmallDebtMayUseTheTenthThatIsKeptForRemittances() public {
        oweBob(1);
        dollar.unBlacklist(bob);
        lowerCaps(DAILY_CAP, 277_778e6);
        pass(40);
        submit(vault, signed(inLane(2, entry(alice, MAX_AMOUNT))));
        vault.payDebt(bob);
        vm.assertEq(escrow.owed(bob), 0);
    }

    /// @dev The rival has no key. It brings the capped lane up to date, and then has the cap stop it again.
    function testARivalCannotVoidAnHonestBatchThatLeavesALaneOut() public {
        lowerCaps(DAILY_CAP, 1_000_000e6);
        // Checkpoint n has n remittances and 3 + n whales. The cap lets three whales through, and then one a block.
        Delivery[13] memory upTo;
        for (uint256 n = 1; n < upTo.length; n++) {
            upTo[n] = signed([toBob(n, UNIT), "", toBob(3 + n, MAX_AMOUNT)]);
        }
        submit(end, upTo[1]);
        Delivery memory honest = upTo[12];
        honest.runs[2].segments = "";

        pass(10);
        submit(end, upTo[1]);
        submit(end, honest);
        assertCounts(12, 0, 4);
    }

    /// @dev The rival spends the bucket on whales, so that the cap stops lane 1 in the first of two honest batches.
    function testARivalCannotVoidTheLaterBatchesOfABlockBySpendingTheCaps() public {
        lowerCaps(DAILY_CAP, 1_000_000e6);
        Delivery memory first = signed([toBob(5, UNIT), toBob(10, 25_000e6), ""]);
        Delivery memory second = signed([toBob(10, UNIT), toBob(20, 25_000e6), ""]);
        rewrite(second, 0, 5, toBob(5, UNIT));
        rewrite(second, 1, 10, toBob(10, 25_000e6));

        submit(end, laneCheckpoint(2, toBob(3, MAX_AMOUNT)));
        submit(end, first);
        submit(end, second);
        assertCounts(10, 5, 3);
    }

    function forgeTheDaysCap(address recipient) private {
        for (uint256 i; i < 3; i++) {
            pass(40);
            submit(end, signed(inLane(2, entry(recipient, MAX_AMOUNT))));
        }
    }

    function testDebtsWaitOutAPause() public {
        oweBob(1);
        dollar.unBlacklist(bob);
        pause(end);
        vm.expectRevert(err(IControls.BridgePaused.selector));
        vault.payDebt(bob);
    }

    function testStarvingADeliveryOfGasCannotCauseADebt() public {
        callWithLeastGas(callOf(end, signed(inLane(0, bytes.concat(entry(bob, UNIT), entry(mallory, UNIT))))));
        vm.assertEq(escrow.totalOwed(), 0);
        vm.assertEq(dollar.balanceOf(mallory), UNIT);
    }

    function testSaysSoWhenGasIsShort() public {
        Delivery memory delivery = simpleDelivery();
        vm.expectRevert(err(IEscrow.TooLittleGas.selector));
        vault.deliver{gas: 350_000}(delivery.attestations, delivery.runs, delivery.table);
    }
}
