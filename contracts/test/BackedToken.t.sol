// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20Errors} from "@openzeppelin/contracts/interfaces/draft-IERC6093.sol";
import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

/// @notice The token is an ordinary ERC-20, although a holder's slot has more than a balance.
contract BackedTokenTest is AtMinter {
    function testATransferMovesTheBalanceAndNothingElse(uint256 amount, bool toSelf) public {
        (address to, uint256 moved) = (toSelf ? alice : bob, bound(amount, 0, PLENTY - UNIT));
        send(UNIT, Wire.numbered(0, 5));
        refuse(to, true);
        bytes memory window = abi.encode(mint.windowOf(alice));

        vm.expectEmit(address(backed));
        emit IERC20.Transfer(alice, to, moved);
        vm.prank(alice);
        vm.assertTrue(backed.transfer(to, moved));
        vm.assertEq(backed.balanceOf(to), toSelf ? PLENTY - UNIT : moved);
        vm.assertEq(backed.balanceOf(alice) + backed.balanceOf(bob), backed.totalSupply());
        vm.assertEq(abi.encode(mint.windowOf(alice)), window);
        vm.assertTrue(mint.refused(to));
    }

    function testRefusesMoreThanTheBalanceAndTheZeroAddress() public {
        vm.startPrank(alice);
        uint256[2] memory amounts = [PLENTY + 1, 1 << 96];
        for (uint256 i; i < amounts.length; i++) {
            vm.expectPartialRevert(IERC20Errors.ERC20InsufficientBalance.selector);
            backed.transfer(bob, amounts[i]);
        }
        vm.expectRevert(err(IERC20Errors.ERC20InvalidReceiver.selector, 0));
        backed.transfer(address(0), 1);
    }

    function testAPermitGivesAnAllowanceOnce() public {
        bytes32 typeHash =
            keccak256("Permit(address owner,address spender,uint256 value,uint256 nonce,uint256 deadline)");
        bytes32 message = keccak256(abi.encode(typeHash, alice, bob, UNIT, 0, FOREVER));
        (uint8 v, bytes32 r, bytes32 s) =
            vm.sign(ALICE_KEY, Wire.digest("Test Dollar", BRINDLE, address(backed), message));
        backed.permit(alice, bob, UNIT, FOREVER, v, r, s);
        vm.expectPartialRevert(bytes4(keccak256("ERC2612InvalidSigner(address,address)")));
        backed.permit(alice, bob, UNIT, FOREVER, v, r, s);

        vm.startPrank(bob);
        backed.transferFrom(alice, bob, UNIT);
        vm.expectPartialRevert(IERC20Errors.ERC20InsufficientAllowance.selector);
        backed.transferFrom(alice, bob, 1);
    }
}
