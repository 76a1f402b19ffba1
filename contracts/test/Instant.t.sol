// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20Errors} from "@openzeppelin/contracts/interfaces/draft-IERC6093.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {IMint} from "../src/interfaces/IMint.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {Batch} from "../src/interfaces/Types.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

contract InstantTest is AtMinter {
    bytes32 private ref = Wire.numbered(1, 0);

    function testPaysAtOnceAndMintsAndQueuesNothing() public {
        bytes memory payments = bytes.concat(units(2), Wire.payment(mallory, MAX_AMOUNT + 1));
        vm.expectEmit(address(minter));
        emit IMinter.Paid(alice, ref, 0, payments, "");
        pay(batchOf(ref, payments));
        vm.assertEq(abi.encode(backed.balanceOf(bob), backed.balanceOf(mallory)), abi.encode(2 * UNIT, MAX_AMOUNT + 1));
        vm.assertEq(backed.balanceOf(alice), PLENTY - 2 * UNIT - MAX_AMOUNT - 1);
        vm.assertEq(abi.encode(backed.totalSupply(), minter.outbox(0).count), abi.encode(PLENTY, 0));
    }

    function testPaysOnceAndSharesItsReferencesWithBurns() public {
        pay(batchOf(ref, units(2)));
        vm.expectRevert(abi.encodeWithSelector(IReferences.ReferenceUsed.selector, alice, Wire.numbered(1, 1)));
        pay(batchOf(Wire.numbered(1, 1), units(2)));
        vm.expectPartialRevert(IReferences.ReferenceUsed.selector);
        send(UNIT, ref);

        send(UNIT, "row 1");
        Batch memory batch = batchOf(0, units(1));
        batch.groups[0].texts = abi.encode(bytes32("row 1"));
        vm.expectPartialRevert(IReferences.ReferenceUsed.selector);
        pay(batch);
    }

    function testFollowsItsSendersChainOfBatches() public {
        Batch memory batch = batchOf(0, units(1));
        batch.link.id = "first";
        pay(batch);
        vm.expectPartialRevert(IReferences.WrongPreviousLink.selector);
        pay(batch);
    }

    function testRefusesWhatAMintWouldAndUsesNoReference() public {
        refuse(mallory, true);
        vm.expectRevert(err(IMint.RecipientRefused.selector, mallory));
        pay(batchOf(ref, bytes.concat(units(1), Wire.payment(mallory, UNIT))));
        vm.expectRevert(err(IOutbox.BadRecipient.selector, address(vault)));
        pay(batchOf(ref, bytes.concat(units(300), Wire.payment(address(vault), UNIT))));
        pause(minter);
        vm.expectRevert(err(IControls.BridgePaused.selector));
        pay(batchOf(ref, units(1)));

        resume(minter);
        pay(batchOf(ref, units(1)));
    }

    function testAShortFloatPaysNobody() public {
        pay(batchOf(0, units(1)));
        vm.expectRevert(abi.encodeWithSelector(IERC20Errors.ERC20InsufficientBalance.selector, bob, 0, UNIT));
        vm.prank(bob);
        minter.payMany(batchOf(0, bytes.concat(Wire.payment(alice, UNIT), Wire.payment(alice, UNIT))));
    }

    function pay(Batch memory batch) private {
        vm.prank(alice);
        minter.payMany(batch);
    }
}
