// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {ISponsor} from "../src/interfaces/ISponsor.sol";
import {Authorization} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";

abstract contract SponsorTest is OneEnd {
    uint32 private constant GAS = 300_000;

    ISponsor private sponsor;

    function setUp() public virtual override {
        super.setUp();
        sponsor = ISponsor(deploy("Sponsor", ""));
        govern(end, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 1)));
        vm.deal(mallory, 1 ether);
    }

    function testOneBadOrderHoldsUpNoOtherAndItsFeeComesBack() public {
        vm.etch(address(0x6a5), hex"5b5f56"); // This smart account burns all the gas that it is given.
        ISponsor.Order[] memory orders = ordersOf(4);
        orders[1] = orders[0];
        orders[2].data = authorizedCall(bob, "c", Authorization(address(0x6a5), FOREVER, 0, ""));

        vm.expectEmit(address(sponsor));
        emit ISponsor.OrderFailed(1, abi.encodeWithSelector(IReferences.ReferenceUsed.selector, alice, 1));
        vm.prank(mallory);
        bool[] memory made = sponsor.submit{value: 4 gwei, gas: 5 * GAS}(orders);
        vm.assertEq(abi.encode(made), abi.encode(32, 4, true, false, false, true));
        vm.assertEq(
            abi.encode(token.balanceOf(alice), mallory.balance), abi.encode(PLENTY - 2 * UNIT, 1 ether - 2 gwei)
        );
    }

    function testRefusesToGiveAnOrderLessThanItsGas() public {
        ISponsor.Order[] memory orders = ordersOf(1);
        vm.expectRevert(err(ISponsor.TooLittleGas.selector));
        sponsor.submit{value: 1 gwei, gas: GAS}(orders);
    }

    function testTheLeastGasThatWorksMakesEveryOrder() public {
        bytes memory call = abi.encodeCall(ISponsor.submit, ordersOf(3));
        bool landed;
        for (uint256 gas = 20_000; !landed; gas += 5_000) {
            (landed,) = address(sponsor).call{value: 3 gwei, gas: gas}(call);
        }
        vm.assertEq(end.outbox(0).count, 3);
    }

    function testSpendsOnlyWhatItsCallerSent() public {
        vm.deal(address(sponsor), 1 ether);
        ISponsor.Order[] memory orders = ordersOf(2);
        vm.expectRevert(err(ISponsor.TooLittleFee.selector, 1));
        sponsor.submit{value: 1 gwei}(orders);
    }

    function ordersOf(uint256 count) private view returns (ISponsor.Order[] memory orders) {
        orders = new ISponsor.Order[](count);
        for (uint256 i; i < count; i++) {
            orders[i] = ISponsor.Order(address(end), 1 gwei, GAS, signedCall(bytes32(i + 1)));
        }
    }
}

contract SponsorAtVaultTest is SponsorTest, AtVault {
    function setUp() public override(OneEnd, SponsorTest) {
        super.setUp();
    }
}

contract SponsorAtMinterTest is SponsorTest, AtMinter {
    function setUp() public override(OneEnd, SponsorTest) {
        super.setUp();
    }
}
