// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "../src/interfaces/IInbox.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch} from "./support/Wire.sol";

abstract contract SetSignersTest is OneEnd {
    function testSignaturesOfThoseWhoStayRemainGood() public {
        Batch memory batch = simpleBatch();
        address[] memory three = new address[](3);
        for (uint256 i; i < three.length; i++) {
            three[i] = vm.addr(signerKeys[i]);
        }
        govern(end, abi.encodeCall(IInbox.setSigners, (three, 3)));

        vm.assertEq(abi.encode(end.signers()), abi.encode(three));
        submit(end, batch);
    }

    function testTheThresholdIsAMajorityOfAtLeastThree() public {
        for (uint8 size; size <= 6; size++) {
            for (uint8 threshold; threshold <= 7; threshold++) {
                bytes memory call = abi.encodeCall(IInbox.setSigners, (addressesOf(sortedKeys(10, size)), threshold));
                giveNotice(end, call);
                bool sound = threshold >= 3 && threshold <= size && 2 * threshold > size;
                if (!sound) vm.expectRevert(err(IInbox.BadThreshold.selector, threshold, size));
                callAs(admin, end, call);
            }
        }
    }

    function testRejectsARepeatedOrZeroSigner(bool repeated) public {
        address[] memory set = addressesOf(signerKeys);
        set[0] = repeated ? set[1] : address(0);
        bytes memory call = abi.encodeCall(IInbox.setSigners, (set, 3));
        giveNotice(end, call);
        vm.expectRevert(err(IInbox.SignersNotAscending.selector));
        callAs(admin, end, call);
    }
}

contract SetSignersAtVaultTest is SetSignersTest, AtVault {}

contract SetSignersAtMinterTest is SetSignersTest, AtMinter {}
