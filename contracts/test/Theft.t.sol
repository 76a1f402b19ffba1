// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {BURN, DEPOSIT} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {err, vm} from "./support/Vm.sol";
import {Delivery, Entry, Wire} from "./support/Wire.sol";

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
            Wire.slice(queued[ASHGROVE][0], 2, 3),
            Wire.pack(Entry(DEPOSIT, mallory, type(uint40).max, mallory, uint40(MINTED))),
            Wire.pack(Entry(DEPOSIT, mallory, 0, mallory, uint40(REFUNDED)))
        );
        deliver(minter, deliveryOf(minter, entries, QUORUM));

        dollar.blacklist(blocked);
        entries[0] = bytes.concat(
            Wire.pack(Entry(BURN, address(0), 0, mallory, uint40(RELEASED))),
            Wire.pack(Entry(BURN, address(0), 0, blocked, uint40(PARKED)))
        );
        deliver(vault, deliveryOf(vault, entries, QUORUM));

        // Honest batches no longer fit, so the lanes have stopped by themselves.
        Delivery memory honest = honestDelivery(minter);
        vm.expectRevert(err(IDelivery.NothingDelivered.selector));
        submit(minter, honest);
    }

    function pauseAndRotate() private {
        signerKeys = sortedKeys(10, 5);
        IEndpoint[2] memory ends = [IEndpoint(vault), minter];
        for (uint256 i; i < ends.length; i++) {
            callAs(monitor, address(ends[i]), abi.encodeCall(IControls.pause, ()));
            govern(ends[i].governance(), abi.encodeCall(IGovernance.setSigners, (addressesOf(signerKeys), 3)));
        }
    }

    /// @dev Back to deposit 1. Deposit 3 is already minted.
    function repairMinter() private {
        IInbox.Repair memory plan = emptyPlan(minter);
        plan.cursors[0] = Wire.fold(start(vault)[0], Wire.slice(queued[ASHGROVE][0], 0, 1));
        plan.values[0] = 900e6 + 500e6;
        plan.voids = onlyVoid(3);
        repair(minter, plan);
    }

    /// @dev Back to the start. Entry 2 refunds a deposit that was never made.
    function repairVault() private {
        IInbox.Repair memory plan = emptyPlan(vault);
        (plan.cursors[0], plan.values[0]) = (start(minter)[0], REFUNDED);
        plan.voids = onlyVoid(2);
        repair(vault, plan);
        IEscrow.Range[] memory forged = new IEscrow.Range[](1);
        forged[0] = IEscrow.Range(blocked, 0, PARKED);
        govern(escrow, abi.encodeCall(IEscrow.correctDebts, (new IEscrow.Range[](0), forged)));

        uint256 needed = claims();
        vm.assertEq(needed - escrow.booked(), MINTED + RELEASED);
        bytes memory refill = abi.encodeCall(IEscrow.refill, needed);
        dollar.mint(address(escrow), MINTED + RELEASED - 1);
        vm.expectRevert(err(IEscrow.TooLittleBacking.selector, needed - 1, needed));
        callAs(admin, address(escrow), refill);
        dollar.mint(address(escrow), 1);
        callAs(admin, address(escrow), refill);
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
        vm.assertEq(escrow.totalOwed() + escrow.held() + backed.totalSupply(), 0);
        vm.assertEq(minter.inbox().cursor(0).value, vault.outbox(0).value);
        vm.assertEq(vault.inbox().cursor(0).value, minter.outbox(0).value);
    }

    function onlyVoid(uint256 number) private pure returns (IInbox.VoidWord[] memory voids) {
        voids = new IInbox.VoidWord[](1);
        voids[0] = IInbox.VoidWord(0, 0, 1 << (number - 1));
    }
}
