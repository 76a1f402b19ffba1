// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Fixture} from "./support/Fixture.sol";
import {vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

contract RoundTripTest is Fixture {
    function testADepositIsMintedAndItsBurnIsReleased() public {
        deposit(alice, bob, 250e6);
        vm.assertEq(dollar.balanceOf(address(escrow)), 250e6);
        relay(minter);
        vm.assertEq(backed.balanceOf(bob), 250e6);

        burn(bob, alice, 100e6);
        relay(vault);
        vm.assertEq(dollar.balanceOf(alice), 100e6);
        assertBooks(150e6);
    }

    function testBatchesCrossChunksAndARefusedDepositIsRefunded() public {
        bytes memory payments = Wire.payment(mallory, 7e6);
        for (uint256 i; i < 600; i++) {
            payments = bytes.concat(payments, Wire.payment(alice, 2e6));
        }
        vm.prank(admin);
        mint.setRefused(mallory, true);
        fund(bob, 1207e6);
        vm.recordLogs();
        sendMany(vault, bob, batchOf(Wire.numbered(1, 0), payments));
        noteQueued();
        relay(minter);

        bytes memory order = signedBurn(ALICE_KEY, alice, 200e6, 0, FOREVER);
        vm.recordLogs();
        vm.assertEq(minter.burnSigned([order, "", ""]), 1);
        noteQueued();
        relay(vault);
        vm.assertEq(dollar.balanceOf(bob), 7e6);
        vm.assertEq(dollar.balanceOf(alice), 200e6);
        assertBooks(1000e6);
    }

    function testASuccessorDeliversWhatWasUnderWay() public {
        back(bob, 250e6);
        burn(bob, alice, 100e6);
        move();
        relay(vault);
        vm.assertEq(dollar.balanceOf(alice), 100e6);
        assertBooks(150e6);
    }

    function assertBooks(uint256 amount) private view {
        vm.assertEq(books(vault).held, amount);
        vm.assertEq(books(vault).booked, amount);
        vm.assertEq(books(minter).held, amount);
        vm.assertEq(books(minter).booked, amount);
        vm.assertEq(claims(), amount);
    }
}
