// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Dollar} from "./support/Interfaces.sol";
import {AtVault} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch} from "./support/Wire.sol";

/// @notice What only Ashgrove does with a delivery: pay, owe, or stop.
contract ReleaseTest is AtVault {
    function testTakesAnyNumberOfDeliveriesABlock() public {
        submit(vault, simpleBatch());
        Batch memory second = simpleBatch();
        vault.deliver(second.attestations, second.runs);
        vm.assertEq(dollar.balanceOf(bob), 2 * UNIT);
    }

    function testARefusedPayoutIsOwedAndHoldsUpNobody() public {
        dollar.blacklist(mallory);
        Batch memory batch = signed(inLane(0, bytes.concat(entry(mallory, 3 * UNIT), entry(bob, UNIT))));

        vm.expectEmit(address(vault));
        emit IVault.Parked(0, 1, mallory, 3 * UNIT);
        submit(vault, batch);
        vm.assertEq(dollar.balanceOf(bob), UNIT);
        vm.assertEq(vault.owed(mallory), 3 * UNIT);
        vm.assertEq(vault.backing(), PLENTY - 4 * UNIT);
        vm.assertEq(vault.allowance().dailyLeft, DAILY_CAP - 4 * UNIT);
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

    function testDebtsWaitOutAPause() public {
        oweBob(1);
        dollar.unBlacklist(bob);
        pause();
        vm.expectRevert(err(IGoverned.BridgePaused.selector));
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

    function oweBob(uint256 units) private {
        dollar.blacklist(bob);
        submit(vault, signed(inLane(0, toBob(units, UNIT))));
    }

    function leaveInVault(uint256 amount) private {
        vm.prank(address(vault));
        dollar.transfer(address(this), PLENTY - amount);
    }
}
