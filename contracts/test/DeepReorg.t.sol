// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {Fixture} from "./support/Fixture.sol";
import {Endpoint} from "./support/Interfaces.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch} from "./support/Wire.sol";

/// @notice Honest signers attest a branch that is then orphaned, and the bridge is repaired.
/// The ledgers share an EVM, so a plot rolls back the source first, and then delivers what was signed.
contract DeepReorgTest is Fixture {
    address private constant carol = address(0xca201);

    /// @dev Of four deposits, two were minted and two skipped. One of each comes back, renumbered and restamped.
    function testOnAshgrove() public {
        callAs(admin, minter, abi.encodeCall(minter.setRefused, (mallory, true)));
        uint256 fork = vm.snapshotState();
        deposit(alice, bob, 1e6);
        deposit(alice, bob, 2e6);
        deposit(alice, mallory, 4e6);
        deposit(alice, mallory, 8e6);
        Batch memory orphaned = honestBatch(minter);

        vm.revertToState(fork);
        pass(12);
        deposit(carol, carol, 16e6);
        deposit(alice, mallory, 8e6);
        deposit(alice, bob, 2e6);
        deliver(minter, orphaned);

        rewind(minter, 1 << 2 | 1 << 3, 8e6 + 2e6);
        dollar.mint(address(vault), 1e6); // The mint whose deposit is gone.
        rewind(vault, 1 << 1, 4e6); // The refund whose deposit is gone.
        vm.expectPartialRevert(IGovernance.NotASigner.selector);
        submit(minter, orphaned);

        relay(minter); // Carol's deposit has expired meanwhile.
        relay(vault);
        vm.assertEq(backed.balanceOf(bob), 1e6 + 2e6);
        vm.assertEq(dollar.balanceOf(alice), 8e6);
        vm.assertEq(dollar.balanceOf(carol), 16e6);
        assertAtRest();
    }

    /// @dev A deposit was skipped and refunded, and then the skip was orphaned: Brindle would now settle it again.
    function testOnBrindle() public {
        deposit(alice, bob, 5e6);
        uint256 fork = vm.snapshotState();
        pass(2 hours);
        relay(minter);
        Batch memory orphaned = honestBatch(vault);

        vm.revertToState(fork);
        deliver(vault, orphaned);

        rewind(minter, 1 << 1, 5e6);
        rewind(vault, 0, 0);
        relay(minter);
        vm.assertEq(dollar.balanceOf(alice), 5e6);
        vm.assertEq(backed.balanceOf(bob), 0);
        assertAtRest();
    }

    /// @dev Marks go by number and outlive a repair, so a plan that left an old word alone would swallow a transfer.
    function testASecondRepairMustClearMarksThatNoLongerHold() public {
        deposit(alice, bob, 5e6);
        rewind(minter, 1 << 1, 5e6);
        relay(minter);
        vm.assertEq(backed.balanceOf(bob), 0);
        vm.assertTrue(isVoid(minter, 0, 1));

        rewind(minter, 0, 0);
        relay(minter);
        relay(vault);
        vm.assertEq(dollar.balanceOf(alice), 5e6);
        assertAtRest();

        Batch memory again = honestBatch(minter);
        vm.expectRevert(err(IInbox.NothingDelivered.selector));
        submit(minter, again);
    }

    /// @dev Repairs lane 0 back to its start, with `voids` as the marks of its first numbers.
    function rewind(Endpoint end, uint256 voids, uint128 voidValue) private {
        IInbox.Repair memory plan = emptyPlan(end);
        (plan.cursors[0], plan.values[0]) = (start(otherThan(end), 0), voidValue);
        plan.voids = new IInbox.VoidWord[](1);
        plan.voids[0].bits = voids;

        callAs(monitor, end, abi.encodeCall(IControls.pause, ()));
        govern(end, repairCall(end, plan));
        resume(end);
    }

    function assertAtRest() private view {
        vm.assertEq(vault.backing(), backed.totalSupply());
        vm.assertEq(minter.cursors()[0].value, vault.outbox()[0].value);
        vm.assertEq(vault.cursors()[0].value, minter.outbox()[0].value);
    }
}
