// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {Pausable} from "@openzeppelin/contracts/utils/Pausable.sol";
import {Fixture} from "./support/Fixture.sol";
import {Dollar} from "./support/Interfaces.sol";
import {err, vm} from "./support/Vm.sol";

/// @notice What the stand-in dollar adds to OpenZeppelin's token.
contract DollarTokenTest is Fixture {
    function testTheBlocklistFreezesABalanceWithoutChangingIt() public {
        dollar.mint(alice, 5);
        dollar.mint(bob, 5);
        dollar.blacklist(alice);
        vm.assertTrue(dollar.isBlacklisted(alice));
        vm.assertEq(dollar.balanceOf(alice), 5);

        vm.startPrank(alice);
        vm.expectRevert(err(Dollar.AccountBlacklisted.selector, alice));
        dollar.transfer(bob, 1);
        vm.expectRevert(err(Dollar.AccountBlacklisted.selector, alice));
        dollar.transferFrom(bob, mallory, 0);
        vm.startPrank(bob);
        vm.expectRevert(err(Dollar.AccountBlacklisted.selector, alice));
        dollar.transfer(alice, 1);
        vm.stopPrank();

        dollar.unBlacklist(alice);
        vm.prank(alice);
        dollar.transfer(bob, 5);
        vm.assertEq(dollar.balanceOf(bob), 10);
    }

    function testAPauseStopsTransfers() public {
        dollar.pause();
        vm.expectRevert(err(Pausable.EnforcedPause.selector));
        dollar.transfer(bob, 0);
        dollar.unpause();
        dollar.transfer(bob, 0);
    }

    function testNoBalanceGrowsIntoTheFlag() public {
        vm.expectRevert(abi.encodeWithSignature("SupplyTooLarge()"));
        dollar.mint(alice, 1 << 255);
    }

    function testOnlyTheIssuerGovernsIt() public {
        bytes[5] memory calls = [
            abi.encodeCall(Dollar.mint, (bob, 1)),
            abi.encodeCall(Dollar.blacklist, bob),
            abi.encodeCall(Dollar.unBlacklist, bob),
            abi.encodeCall(Dollar.pause, ()),
            abi.encodeCall(Dollar.unpause, ())
        ];
        for (uint256 i; i < calls.length; i++) {
            vm.prank(mallory);
            (, bytes memory reason) = address(dollar).call(calls[i]);
            vm.assertEq(reason, err(Ownable.OwnableUnauthorizedAccount.selector, mallory));
        }
    }
}
