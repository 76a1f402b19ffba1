// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {Authorization, Batch, Terms} from "../src/interfaces/Types.sol";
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

    function testAMarkOutlastsEveryChangeOfTheTerms(uint16 fee) public {
        mend(emptyPlan(end));
        for (uint256 round; round < 2; round++) {
            govern(end, abi.encodeCall(IOutbox.markFees, ()));
            uint256 mark = today();
            govern(end, abi.encodeCall(IOutbox.setTerms, terms(1, fee)));
            uint256 due = uint256(fee) * 1 gwei + mark;
            vm.deal(alice, 2 * due);
            (bool isSent,) = sendWith(due - 1, sendCall(bob, UNIT, 0));
            vm.assertFalse(isSent);
            (isSent,) = sendWith(2 * due, sendManyCall(batchOf(0, units(2))));
            vm.assertTrue(isSent);
            vm.assertEq(end.feeFor(UNIT), due);
        }
    }

    function testARepairAfterAReorgDoesNotRepeatTheMarkThatWasDropped() public {
        vm.deal(alice, 1 gwei);
        bytes memory kept = sendCall(bob, UNIT, "a");
        uint256 fork = vm.snapshotState();
        mend(emptyPlan(end));
        govern(end, abi.encodeCall(IOutbox.markFees, ()));
        (uint256 paid, uint256 time) = (end.feeFor(UNIT), vm.getBlockTimestamp());
        (bool isSent,) = sendWith(paid, kept);
        vm.assertTrue(isSent);

        vm.revertToState(fork);
        vm.warp(time);
        mend(emptyPlan(end));
        govern(end, abi.encodeCall(IOutbox.markFees, ()));
        (isSent,) = sendWith(paid, kept);
        vm.assertTrue(!isSent, "it paid again");
    }

    /// @dev A rehearsal's timelock can be shorter than a day.
    function testASecondMarkOfOneDayIsHigher() public {
        mend(emptyPlan(end));
        govern(end, abi.encodeCall(IOutbox.markFees, ()));
        uint256 first = end.feeFor(UNIT);
        vm.warp(vm.getBlockTimestamp() - TIMELOCK);
        govern(end, abi.encodeCall(IOutbox.markFees, ()));
        vm.assertEq(end.feeFor(UNIT), first + 1);
    }

    function testAMarkNeedsTheTimelockAndARepair() public {
        bytes memory call = abi.encodeCall(IOutbox.markFees, ());
        rejectsChange(address(end), call, err(IOutbox.NeverRepaired.selector));
        mend(emptyPlan(end));
        vm.prank(mallory);
        (bool isMarked,) = address(end).call(call);
        vm.assertFalse(isMarked);
    }

    function testASuccessorKeepsTheMark() public {
        mend(emptyPlan(end));
        giveNotice(end, abi.encodeCall(IOutbox.markFees, ()));
        uint24 mark = today();
        vm.expectEmit(address(end));
        emit IOutbox.FeesMarked(mark);
        callAs(admin, address(end), abi.encodeCall(IOutbox.markFees, ()));
        bool isAtVault = isVault(end);
        move();
        vm.assertEq(isAtVault ? vault.feeFor(UNIT) : minter.feeFor(UNIT), mark);
    }

    function testEachLanesFeeHas56Bits(uint8 lane) public {
        Terms memory wanted = terms(1, 0);
        wanted.feesGwei[lane % 3] = type(uint56).max;
        govern(end, abi.encodeCall(IOutbox.setTerms, wanted));
        vm.assertEq(abi.encode(end.terms()), abi.encode(wanted));
        wanted.feesGwei[lane % 3]++;
        rejectsChange(address(end), abi.encodeCall(IOutbox.setTerms, wanted), err(IOutbox.FeeOutOfRange.selector));
    }

    function today() private view returns (uint24) {
        return uint24(vm.getBlockTimestamp() / 1 days - 20_000);
    }

    function sendWith(uint256 value, bytes memory call) private returns (bool, bytes memory) {
        vm.prank(alice);
        return address(end).call{value: value}(call);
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
