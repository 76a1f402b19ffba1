// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Fixture} from "./support/Fixture.sol";
import {bound, vm} from "./support/Vm.sol";

contract RoundTripTest is Fixture {
    function testDollarsGoOverAndComeBack(uint256 amount, uint256 back) public {
        amount = bound(amount, UNIT, MAX_AMOUNT);
        back = bound(back, UNIT, amount);

        deposit(alice, bob, amount);
        relay(minter);
        vm.assertEq(backed.balanceOf(bob), amount);

        burn(bob, alice, back);
        relay(vault);
        vm.assertEq(dollar.balanceOf(alice), back);
        vm.assertEq(backed.totalSupply(), amount - back);
        vm.assertEq(vault.backing(), amount - back);
    }
}
