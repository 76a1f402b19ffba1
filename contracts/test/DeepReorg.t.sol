// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {Fixture} from "./support/Fixture.sol";
import {err, vm} from "./support/Vm.sol";
import {Delivery} from "./support/Wire.sol";

/// @notice Honest signers attest a branch that is then orphaned, and the bridge is repaired.
/// The ledgers share an EVM, so a plot rolls back the source first, and then delivers what was signed.
contract DeepReorgTest is Fixture {
    address private constant carol = address(0xca201);

    /// @dev Of four deposits, two were minted and two skipped. One of each comes back, renumbered and restamped.
    function testOnAshgrove() public {
        callAs(admin, address(mint), abi.encodeCall(mint.setRefused, (mallory, true)));
        uint256 fork = vm.snapshotState();
        deposit(alice, bob, 1e6);
        deposit(alice, bob, 2e6);
        deposit(alice, mallory, 4e6);
        deposit(alice, mallory, 8e6);
        Delivery memory orphaned = honestDelivery(minter);

        vm.revertToState(fork);
        pass(12);
        deposit(carol, carol, 16e6);
        deposit(alice, mallory, 8e6);
        deposit(alice, bob, 2e6);
        deliver(minter, orphaned);

        rewind(minter, 1 << 1 | 1 << 2, 8e6 + 2e6);
        dollar.mint(address(escrow), 1e6); // The mint whose deposit is gone.
        rewind(vault, 1, 4e6); // The refund whose deposit is gone.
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
        Delivery memory orphaned = honestDelivery(vault);

        vm.revertToState(fork);
        deliver(vault, orphaned);

        rewind(minter, 1, 5e6);
        rewind(vault, 0, 0);
        relay(minter);
        vm.assertEq(dollar.balanceOf(alice), 5e6);
        vm.assertEq(backed.balanceOf(bob), 0);
        assertAtRest();
    }

    /// @dev Marks go by number and outlive a repair, so a plan that left an old word alone would swallow a transfer.
    function testASecondRepairMustClearMarksThatNoLongerHold() public {
        deposit(alice, bob, 5e6);
        rewind(minter, 1, 5e6);
        relay(minter);
        vm.assertEq(backed.balanceOf(bob), 0);
        vm.assertTrue(isVoid(minter, 0, 1));

        rewind(minter, 0, 0);
        relay(minter);
        relay(vault);
        vm.assertEq(dollar.balanceOf(alice), 5e6);
        assertAtRest();

        Delivery memory again = honestDelivery(minter);
        vm.expectRevert(err(IDelivery.NothingDelivered.selector));
        submit(minter, again);
    }

    /// @dev Repairs lane 0 back to its start, with `voids` as the marks of its first numbers.
    function rewind(IEndpoint end, uint256 voids, uint128 voidValue) private {
        IInbox.Repair memory plan = emptyPlan(end);
        (plan.cursors[0], plan.values[0]) = (start(otherThan(end))[0], voidValue);
        plan.voids = new IInbox.VoidWord[](1);
        plan.voids[0].bits = voids;

        pause(end);
        repair(end, plan);
        resume(end);
    }

    function assertAtRest() private view {
        vm.assertEq(escrow.held(), backed.totalSupply());
        vm.assertEq(minter.inbox().cursor(0).value, vault.outbox(0).value);
        vm.assertEq(vault.inbox().cursor(0).value, minter.outbox(0).value);
    }
}
