// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {Authorization, Batch} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

/// @notice What becomes of a call that was made before a repair, and is submitted after it.
abstract contract ReplaysTest is OneEnd {
    function testAnOrderEndsWithARepairWhoeverSubmitsIt() public {
        bytes memory kept = signedCall(Wire.numbered(1, 0));
        mend(emptyPlan(end));
        refuses(mallory, kept);
        refuses(alice, kept);

        Authorization memory a = Authorization(alice, FOREVER, end.repairMark(), "");
        a.signature = Wire.sign(ALICE_KEY, authorizationDigest(bob, "a", a));
        callAs(mallory, address(end), authorizedCall(bob, "a", a));
    }

    function testSoDoesOneThatAContractAcceptsWithoutASignature() public {
        mend(emptyPlan(end));
        refuses(mallory, authorizedCall(bob, "a", Authorization(alice, FOREVER, 0, "")));
    }

    function testALinkedBatchEndsWithARepair() public {
        Batch memory batch = batchOf(Wire.numbered(1, 0), units(1));
        batch.link.id = "kept";
        mend(emptyPlan(end));
        refuses(alice, sendManyCall(batch));

        (batch.batches, batch.groups[0].firstRef, batch.groups[0].texts) = (end.repairMark(), 0, abi.encode(7));
        sendMany(end, alice, batch);
    }

    function testTheOwnersOtherCallsNameNoRepair() public {
        mend(emptyPlan(end));
        send(UNIT, "a");
        callAs(alice, address(end), authorizedCall(bob, "b", Authorization(alice, FOREVER, 0, "")));
        sendMany(end, alice, batchOf("c", units(1)));
        vm.assertEq(end.outbox(0).count, 3);
    }

    function testAnotherFeeShutsThoseOut() public {
        govern(end, abi.encodeCall(IOutbox.setTerms, terms(1, 1)));
        bytes[3] memory kept = [
            sendCall(bob, UNIT, "a"),
            authorizedCall(bob, "b", Authorization(alice, FOREVER, 0, "")),
            sendManyCall(batchOf("c", units(1)))
        ];
        for (uint256 i; i < kept.length; i++) {
            vm.expectPartialRevert(IOutbox.WrongFee.selector);
            callAs(alice, address(end), kept[i]);
        }
    }

    function refuses(address caller, bytes memory call) private {
        vm.expectRevert(err(IOutbox.RepairNotNamed.selector));
        callAs(caller, address(end), call);
    }
}

contract ReplaysAtVaultTest is ReplaysTest, AtVault {}

contract ReplaysAtMinterTest is ReplaysTest, AtMinter {
    function testASignedBurnEndsWithARepair() public {
        bytes memory kept = signedBurn(ALICE_KEY, bob, UNIT, 0, FOREVER);
        mend(emptyPlan(end));
        vm.assertEq(minter.burnSigned([kept, "", ""]), 0);
        vm.assertEq(minter.burnSigned([signedBurn(ALICE_KEY, bob, UNIT, 0, FOREVER), "", ""]), 1);
    }
}
