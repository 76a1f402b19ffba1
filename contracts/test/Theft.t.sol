// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {BURN, DEPOSIT, Entry} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {Endpoint} from "./support/Interfaces.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch, Wire} from "./support/Wire.sol";

/// @notice The worst day, from end to end. Three keys are stolen, and the thief mixes forgeries with a true deposit,
/// so that rewinding the cursors alone would mint that deposit twice.
contract TheftTest is Fixture {
    address private constant carol = address(0xca201);
    address private constant blocked = address(0xb10c);

    uint48 private constant MINTED = 100e6;
    uint48 private constant REFUNDED = 200e6;
    uint48 private constant RELEASED = 30e6;
    uint48 private constant PARKED = 40e6;

    function testStealPauseRotateRepairDrain() public {
        deposit(alice, bob, 900e6);
        relay(minter);
        burn(bob, bob, 50e6);
        deposit(alice, alice, 7e6); // Waits out the repair, and so expires.
        deposit(alice, carol, 500e6); // The thief delivers this one, under another number.

        steal();
        pauseAndRotate();
        repairMinter();
        repairVault();
        drain();
    }

    function steal() private {
        bytes[3] memory entries;
        entries[0] = bytes.concat(
            Wire.slice(queued[vault][0], 2, 3),
            Wire.pack(Entry(DEPOSIT, mallory, mallory, MINTED, type(uint40).max)),
            Wire.pack(Entry(DEPOSIT, mallory, mallory, REFUNDED, 0))
        );
        deliver(minter, batchOf(minter, entries, QUORUM));

        dollar.blacklist(blocked);
        entries[0] = bytes.concat(
            Wire.pack(Entry(BURN, mallory, mallory, RELEASED, 0)), Wire.pack(Entry(BURN, mallory, blocked, PARKED, 0))
        );
        deliver(vault, batchOf(vault, entries, QUORUM));

        // Honest batches no longer fit, so the lanes have stopped by themselves.
        Batch memory honest = honestBatch(minter);
        vm.expectRevert(err(IInbox.NothingDelivered.selector));
        submit(minter, honest);
    }

    function pauseAndRotate() private {
        signerKeys = sortedKeys(10, 5);
        Endpoint[2] memory ends = [Endpoint(vault), minter];
        for (uint256 i; i < ends.length; i++) {
            callAs(monitor, ends[i], abi.encodeCall(IControls.pause, ()));
            govern(ends[i].governance(), abi.encodeCall(IGovernance.setSigners, (addressesOf(signerKeys), 3)));
        }
    }

    /// @dev Back to deposit 1. Deposit 3 is already minted.
    function repairMinter() private {
        IInbox.Repair memory plan = emptyPlan(minter);
        plan.cursors[0] = Wire.fold(start(vault, 0), Wire.slice(queued[vault][0], 0, 1));
        plan.values[0] = 900e6 + 500e6;
        plan.voids = onlyVoid(3);
        govern(minter, abi.encodeCall(IMinter.repair, plan));
    }

    /// @dev Back to the start. Entry 2 refunds a deposit that was never made.
    function repairVault() private {
        IInbox.Repair memory plan = emptyPlan(vault);
        (plan.cursors[0], plan.values[0]) = (start(minter, 0), REFUNDED);
        plan.voids = onlyVoid(2);
        IVault.Debt[] memory debts = new IVault.Debt[](1);
        debts[0] = IVault.Debt(blocked, SafeCast.toInt256(PARKED));
        uint256 needed = backed.totalSupply() + 50e6 + 7e6;
        bytes memory call = abi.encodeCall(IVault.repair, (plan, debts, needed));
        giveNotice(vault, call);

        dollar.mint(address(vault), MINTED + RELEASED - 1);
        vm.expectRevert(err(IVault.TooLittleBacking.selector, needed - 1, needed));
        callAs(admin, vault, call);
        dollar.mint(address(vault), 1);
        callAs(admin, vault, call);
    }

    function drain() private {
        resume(vault);
        resume(minter);
        relay(minter);
        vm.assertEq(backed.balanceOf(carol), 500e6);

        burn(bob, bob, 850e6);
        burn(carol, carol, 500e6);
        burn(mallory, mallory, MINTED);
        relay(vault);

        vm.assertEq(dollar.balanceOf(alice), 7e6);
        vm.assertEq(dollar.balanceOf(bob), 900e6);
        vm.assertEq(dollar.balanceOf(carol), 500e6);
        vm.assertEq(dollar.balanceOf(mallory), MINTED + RELEASED);
        vm.assertEq(vault.totalOwed() + dollar.balanceOf(address(vault)) + backed.totalSupply(), 0);
        vm.assertEq(minter.cursors()[0].value, vault.outbox()[0].value);
        vm.assertEq(vault.cursors()[0].value, minter.outbox()[0].value);
    }

    function onlyVoid(uint256 number) private pure returns (IInbox.VoidWord[] memory voids) {
        voids = new IInbox.VoidWord[](1);
        voids[0] = IInbox.VoidWord(0, 0, 1 << number);
    }
}
