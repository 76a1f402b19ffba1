// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Delivery} from "./support/Wire.sol";

abstract contract SetSignersTest is OneEnd {
    function testSignaturesOfThoseWhoStayRemainGood() public {
        Delivery memory delivery = simpleDelivery();
        address[] memory three = new address[](3);
        for (uint256 i; i < three.length; i++) {
            three[i] = vm.addr(signerKeys[i]);
        }
        govern(governance, abi.encodeCall(IGovernance.setSigners, (three, 3)));

        vm.assertEq(abi.encode(statusOf(end).signers), abi.encode(three));
        submit(end, delivery);
    }

    function testTheThresholdIsAMajorityOfAtLeastThree() public {
        for (uint8 size; size <= 6; size++) {
            for (uint8 threshold; threshold <= 7; threshold++) {
                bytes memory call =
                    abi.encodeCall(IGovernance.setSigners, (addressesOf(sortedKeys(10, size)), threshold));
                giveNotice(governance, call);
                bool sound = threshold >= 3 && threshold <= size && 2 * threshold > size;
                if (!sound) vm.expectRevert(err(IGovernance.BadThreshold.selector, threshold, size));
                callAs(admin, address(governance), call);
                if (sound) vm.assertEq(statusOf(end).threshold, threshold);
            }
        }
    }

    function testRejectsARepeatedOrZeroSigner(bool repeated) public {
        address[] memory set = addressesOf(signerKeys);
        set[0] = repeated ? set[1] : address(0);
        bytes memory call = abi.encodeCall(IGovernance.setSigners, (set, 3));
        giveNotice(governance, call);
        vm.expectRevert(err(IGovernance.SignersNotAscending.selector));
        callAs(admin, address(governance), call);
    }
}

contract SetSignersAtVaultTest is SetSignersTest, AtVault {}

contract SetSignersAtMinterTest is SetSignersTest, AtMinter {}
