// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Tally} from "../src/interfaces/Types.sol";
import {Dollar} from "./support/Interfaces.sol";
import {AtVault} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
import {Batch, Wire} from "./support/Wire.sol";

/// @notice What only Ashgrove does with a delivery: pay, owe, or stop.
contract ReleaseTest is AtVault {
    function testTakesAnyNumberOfDeliveriesABlock() public {
        submit(vault, simpleBatch());
        Batch memory second = simpleBatch();
        vault.deliver(second.attestations, second.runs);
        vm.assertEq(dollar.balanceOf(bob), 2 * UNIT);
    }

    /// @dev Finding B5. A coordinator once had to pay for every lane's dust in order to deliver any other lane.
    function testACoordinatorMayLeaveALaneToOthers() public {
        Batch memory batch = signed([toBob(1, UNIT), toBob(1, 2_000e6), ""]);
        batch.runs[0].entries = "";
        submit(vault, batch);
        assertCounts(0, 1, 0);
    }

    function testACheckpointCanBeDeliveredInParts() public {
        Batch memory batch = signed([toBob(5, UNIT), toBob(1, 2_000e6), ""]);
        vm.expectRevert(err(IInbox.NothingDelivered.selector));
        vault.deliverPart(batch.attestations, batch.runs, 0);
        vault.deliverPart(batch.attestations, batch.runs, 2);
        assertCounts(2, 1, 0);
        vault.deliverPart(batch.attestations, batch.runs, 2);
        assertCounts(4, 1, 0);
        submit(vault, batch);
        assertCounts(5, 1, 0);
        vm.assertEq(dollar.balanceOf(bob), 5 * UNIT + 2_000e6);
    }

    function testAPartIsRefusedUnlessItsWholeRunIsSigned() public {
        Batch memory batch = signed(inLane(0, toBob(2, UNIT)));
        batch.runs[0].entries = bytes.concat(entry(mallory, UNIT), toBob(1, UNIT));
        vm.expectRevert(abi.encodeWithSelector(IInbox.HashMismatch.selector, 0));
        vault.deliverPart(batch.attestations, batch.runs, 1);
    }

    /// @dev All the parts run in one transaction, as a contract could make them, and so share transient storage.
    /// Numbers 255 to 258 cross the end of a chunk and of a word of void marks.
    function testNoWayOfSplittingOrWritingARunChangesWhatIsPaid(uint256 seed) public {
        IInbox.Repair memory plan = emptyPlan(vault);
        (plan.cursors[0].count, plan.voids) = (250, new IInbox.VoidWord[](2));
        plan.voids[0] = IInbox.VoidWord(0, 0, seed & seed << 128);
        plan.voids[1] = IInbox.VoidWord(0, 1, seed >> 32 & seed >> 64);
        pause();
        govern(vault, repairCall(vault, plan));
        resume(vault);
        dollar.blacklist(mallory);

        bytes memory entries;
        uint256[2] memory due;
        for (uint64 i; i < 12; i++) {
            uint256 who = seed >> (96 + i) & 1;
            entries = bytes.concat(entries, entry(who == 0 ? bob : mallory, 2 ** uint256(i)));
            if (!isVoid(vault, 0, 251 + i)) due[who] += 2 ** uint256(i);
        }
        Batch memory batch = signed(inLane(0, entries));
        while (vault.cursors()[0].count < 262) {
            seed = uint256(keccak256(abi.encode(seed)));
            batch.runs[0].entries = Wire.shorten(entries, seed);
            vault.deliverPart(batch.attestations, batch.runs, uint32(bound(seed, 1, 9)));
        }
        vm.assertEq(abi.encode(positions(vault)), abi.encode(batch.attestations[0].checkpoint));
        vm.assertEq(abi.encode(dollar.balanceOf(bob), vault.owed(mallory)), abi.encode(due));
        vm.assertEq(vault.backing(), PLENTY - due[0] - due[1]);
        vm.assertEq(vault.allowance().dailyRoom[0], DAILY_CAP - due[0] - due[1]);
    }

    function testACombinedPayoutLeavesOutWhatTheCapsHoldBack() public {
        lowerCaps(600_000e6, BURST_CAP);
        Batch memory batch = signed([toBob(1, UNIT), "", toBob(4, MAX_AMOUNT)]);
        vault.deliverPart(batch.attestations, batch.runs, 1);
        vault.deliverPart(batch.attestations, batch.runs, 3);
        rejects(batch, err(IInbox.NothingDelivered.selector));
        vm.assertEq(dollar.balanceOf(bob), UNIT + 2 * MAX_AMOUNT);
    }

    function testARefusedPayoutIsOwedAndHoldsUpNobody() public {
        dollar.blacklist(mallory);
        Batch memory batch = signed(inLane(0, bytes.concat(entry(mallory, 3 * UNIT), entry(bob, UNIT))));

        vm.expectEmit(address(vault));
        emit IVault.Parked(0, 0, mallory, 1, 3 * UNIT);
        vm.expectEmit(address(vault));
        emit IInbox.Delivered(0, 0, Tally(0, 0, 0, start(minter, 0).hash), 1, batch.runs[0].entries);
        submit(vault, batch);
        vm.assertEq(dollar.balanceOf(bob), UNIT);
        vm.assertEq(vault.owed(mallory), 3 * UNIT);
        vm.assertEq(vault.backing(), PLENTY - 4 * UNIT);
        vm.assertEq(vault.allowance().dailyRoom[0], DAILY_CAP - 4 * UNIT);
    }

    function testPaysEachRecipientOnceForAllItsEntriesInEveryLane() public {
        Batch memory batch =
            signed([bytes.concat(toBob(1, UNIT), entry(alice, UNIT), toBob(70, UNIT)), toBob(1, 2_000e6), ""]);
        uint256 before = dollar.balanceOf(alice);
        vm.expectEmit(address(dollar));
        emit IERC20.Transfer(address(vault), bob, 2_071e6);
        submit(vault, batch);
        vm.assertEq(dollar.balanceOf(bob), 2_071e6);
        vm.assertEq(dollar.balanceOf(alice), before + UNIT);
    }

    function testARefusedCombinedPayoutIsOwedEntryByEntryAndNeverPaidAsWell() public {
        dollar.blacklist(bob);
        Batch memory batch = signed([bytes.concat(entry(bob, UNIT), entry(bob, 2 * UNIT)), toBob(1, 2_000e6), ""]);
        for (uint64 i; i < 3; i++) {
            vm.expectEmit(address(vault));
            emit IVault.Parked(uint8(i / 2), 0, bob, i % 2 + 1, i < 2 ? (i + 1) * UNIT : 2_000e6);
        }
        submit(vault, batch);

        dollar.unBlacklist(bob);
        submit(vault, simpleBatch()); // A test is one transaction, so this delivery sees the same transient storage.
        vm.assertEq(dollar.balanceOf(bob), UNIT);
        vm.assertEq(vault.owed(bob), 2_003e6);
    }

    function testAVaultThatCannotCoverACombinedPayoutStopsDelivery() public {
        leaveInVault(2 * UNIT);
        rejects(signed(inLane(0, toBob(3, UNIT))), err(IVault.VaultCannotPay.selector));
    }

    function testAPausedTokenStopsDelivery() public {
        dollar.pause();
        rejects(simpleBatch(), err(IVault.VaultCannotPay.selector));
    }

    function testABlocklistedVaultStopsDelivery() public {
        dollar.blacklist(address(vault));
        rejects(simpleBatch(), err(IVault.VaultCannotPay.selector));
    }

    function testAnEmptyVaultStopsDelivery() public {
        leaveInVault(UNIT - 1);
        rejects(simpleBatch(), err(IVault.VaultCannotPay.selector));
    }

    function testWhatIsOwedBacksNothingElse() public {
        oweBob(2);
        leaveInVault(2 * UNIT);
        rejects(simpleBatch(), err(IVault.TooLittleBacking.selector, 2 * UNIT, 3 * UNIT));
        rejects(signed(inLane(0, entry(alice, UNIT))), err(IVault.TooLittleBacking.selector, UNIT, 2 * UNIT));
    }

    function testAnyoneCanPayADebtButOnlyToItsCreditorAndOnce() public {
        oweBob(2);
        vm.expectRevert(err(Dollar.AccountBlacklisted.selector, bob));
        vault.payDebt(bob);

        dollar.unBlacklist(bob);
        vm.prank(mallory);
        vault.payDebt(bob);
        vm.assertEq(dollar.balanceOf(bob), 2 * UNIT);
        vm.assertEq(vault.totalOwed(), 0);
        vm.assertEq(vault.backing(), PLENTY - 2 * UNIT);

        vm.expectRevert(err(IVault.NothingOwed.selector, bob));
        vault.payDebt(bob);
    }

    /// @dev Three days' forged debts and that day's payouts once left the vault within two minutes.
    function testForgedDebtsLeaveTheVaultWithinTheDailyCap() public {
        lowerCaps(1_000_000e6, 500_000e6);
        dollar.blacklist(mallory);
        for (uint256 day; day < 3; day++) {
            forgeTheDaysCap(mallory);
            pass(25 hours);
        }
        dollar.unBlacklist(mallory);

        uint256 before = dollar.balanceOf(address(vault));
        forgeTheDaysCap(bob);
        for (uint256 hour; hour < 24; hour++) {
            try vault.payDebt(mallory) {} catch {}
            pass(1 hours);
        }
        vm.assertLe(before - dollar.balanceOf(address(vault)), 1_000_000e6, "left in a day");
    }

    function testADebtThatIsLargerThanEitherCapIsPaidInParts() public {
        lowerCaps(1_000_000e6, 600_000e6);
        dollar.blacklist(bob);
        for (uint256 day; day < 2; day++) {
            forgeTheDaysCap(bob);
            pass(25 hours);
        }
        dollar.unBlacklist(bob);

        vm.expectEmit(address(vault));
        emit IVault.DebtPaid(bob, 540_000e6, 960_000e6, 1, 0, 1);
        vault.payDebt(bob);
        vm.expectRevert(err(IVault.CapsSpent.selector));
        vault.payDebt(bob);
        vm.assertEq(room(vault, 0), 60_000e6); // Remittances keep their tenth.

        uint24[3] memory left = [600_000, 60_000, 0];
        for (uint256 i; i < left.length; i++) {
            pass(i == 1 ? 25 hours : 40);
            vault.payDebt(bob);
            vm.assertEq(vault.owed(bob), uint256(left[i]) * UNIT);
        }
        vm.assertEq(dollar.balanceOf(bob), 6 * MAX_AMOUNT);
        vm.assertEq(vault.debtPayments(), 4);
    }

    function testASmallDebtMayUseTheTenthThatIsKeptForRemittances() public {
        oweBob(1);
        dollar.unBlacklist(bob);
        lowerCaps(DAILY_CAP, 277_778e6);
        pass(40);
        submit(vault, signed(inLane(2, entry(alice, MAX_AMOUNT))));
        vault.payDebt(bob);
        vm.assertEq(vault.owed(bob), 0);
    }

    /// @dev The rival has no key. It brings the capped lane up to date, and then has the cap stop it again.
    function testARivalCannotVoidAnHonestBatchThatLeavesALaneOut() public {
        lowerCaps(DAILY_CAP, 1_000_000e6);
        // Checkpoint n has n remittances and 3 + n whales. The cap lets three whales through, and then one a block.
        Batch[13] memory upTo;
        for (uint256 n = 1; n < upTo.length; n++) {
            upTo[n] = signed([toBob(n, UNIT), "", toBob(3 + n, MAX_AMOUNT)]);
        }
        submit(end, upTo[1]);
        Batch memory honest = upTo[12];
        honest.runs[2].entries = "";

        pass(10);
        submit(end, upTo[1]);
        submit(end, honest);
        assertCounts(12, 0, 4);
    }

    /// @dev The rival spends the bucket on whales, so that the cap stops lane 1 in the first of two honest batches.
    function testARivalCannotVoidTheLaterBatchesOfABlockBySpendingTheCaps() public {
        lowerCaps(DAILY_CAP, 1_000_000e6);
        Batch memory first = signed([toBob(5, UNIT), toBob(10, 25_000e6), ""]);
        Batch memory second = signed([toBob(10, UNIT), toBob(20, 25_000e6), ""]);
        (second.runs[0].entries, second.runs[1].entries) = (toBob(5, UNIT), toBob(10, 25_000e6));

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

    /// @dev Bug recovery-21.
    function testARepairRestoresNoMoreThanRepairsHaveVoided() public {
        oweBob(5);
        pause();
        bytes memory strike = voidCall(bob, 3e6);
        giveNotice(vault, strike);
        vm.expectEmit(address(vault));
        emit IVault.DebtVoided(bob, 3e6, 2e6);
        callAs(admin, vault, strike);
        govern(vault, voidCall(bob, -2e6));
        vm.assertEq(vault.owed(bob), 4 * UNIT);
        vm.assertEq(vault.totalOwed(), 4 * UNIT);

        bytes[2] memory calls = [voidCall(bob, -1e6 - 1), voidCall(mallory, -1)];
        for (uint256 i; i < calls.length; i++) {
            giveNotice(vault, calls[i]);
            vm.expectRevert(abi.encodeWithSignature("Panic(uint256)", 0x11));
            callAs(admin, vault, calls[i]);
        }
        bytes memory rest = voidCall(bob, -1e6);
        giveNotice(vault, rest);
        vm.expectEmit(address(vault));
        emit IVault.DebtVoided(bob, -1e6, 5e6);
        callAs(admin, vault, rest);

        resume(vault);
        dollar.unBlacklist(bob);
        vault.payDebt(bob);
        vm.assertEq(dollar.balanceOf(bob), 5 * UNIT);
    }

    function testARestoredDebtMustBeBacked() public {
        oweBob(5);
        pause();
        govern(vault, voidCall(bob, 3e6));
        leaveInVault(4 * UNIT);
        bytes memory call = voidCall(bob, -3e6);
        giveNotice(vault, call);
        vm.expectRevert(err(IVault.TooLittleBacking.selector, 4 * UNIT, 5 * UNIT));
        callAs(admin, vault, call);
    }

    function voidCall(address creditor, int256 amount) private view returns (bytes memory) {
        IVault.Debt[] memory debts = new IVault.Debt[](1);
        debts[0] = IVault.Debt(creditor, amount);
        return abi.encodeCall(IVault.repair, (emptyPlan(vault), debts, 0));
    }

    function testDebtsWaitOutAPause() public {
        oweBob(1);
        dollar.unBlacklist(bob);
        pause();
        vm.expectRevert(err(IControls.BridgePaused.selector));
        vault.payDebt(bob);
    }

    function testStarvingADeliveryOfGasCannotCauseADebt() public {
        submitWithLeastGas(signed(inLane(0, bytes.concat(entry(bob, UNIT), entry(mallory, UNIT)))));
        vm.assertEq(vault.totalOwed(), 0);
        vm.assertEq(dollar.balanceOf(mallory), UNIT);
    }

    function testSaysSoWhenGasIsShort() public {
        Batch memory batch = simpleBatch();
        vm.expectRevert(err(IVault.TooLittleGas.selector));
        vault.deliver{gas: 200_000}(batch.attestations, batch.runs);
    }

    function oweBob(uint256 payouts) private {
        dollar.blacklist(bob);
        submit(vault, signed(inLane(0, toBob(payouts, UNIT))));
    }

    function leaveInVault(uint256 amount) private {
        vm.prank(address(vault));
        dollar.transfer(address(this), PLENTY - amount);
    }
}
