// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {Authorization, Batch, Group, Link, Tally} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {bound, err, Vm, vm} from "./support/Vm.sol";
import {Wallet} from "./support/Wallet.sol";
import {Wire} from "./support/Wire.sol";

/// @notice Paying once, by every path that both ledgers have.
abstract contract ReferencesTest is OneEnd {
    uint144 private constant SERIES = 7;

    /// @dev The logs of one block that tell of Alice's references: the range that each used, and its `usedBefore`.
    mapping(uint256 blockNumber => uint256[3][]) private _logged;

    function testNoPathPaysAReferenceThatAnyPathHasUsed() public {
        bytes32[3] memory refs = [bytes32("invoice 7"), Wire.numbered(SERIES, 3), Wire.numbered(0, 3)];
        for (uint256 i; i < 3 * 4 * 3; i++) {
            (bytes32 ref, uint256 first, uint256 before) = (refs[i / 12], i / 3 % 4, vm.snapshotState());
            assertState(ref, IReferences.State.Unused);
            if (first == 3) cancel(ref);
            else callAs(first == 2 ? mallory : alice, address(end), pathCall(first, ref));
            assertState(ref, first == 3 ? IReferences.State.Cancelled : IReferences.State.Paid);

            vm.expectRevert(used(ref));
            callAs(i % 3 == 2 ? bob : alice, address(end), pathCall(i % 3, ref));
            vm.assertEq(token.balanceOf(alice), first == 3 ? PLENTY : PLENTY - UNIT);
            vm.revertToState(before);
        }
    }

    function testAReferenceBelongsToTheOwnerAndNotToItsSponsor() public {
        callAs(mallory, address(end), signedCall("invoice 7"));
        assertState("invoice 7", IReferences.State.Paid);
        vm.assertTrue(lookUp(end, mallory, "invoice 7").state == IReferences.State.Unused);
        callAs(mallory, address(references), abi.encodeCall(IReferences.cancel, (listOf("invoice 8"), 0)));
        send(UNIT, "invoice 8");
    }

    function testZeroIsNoReferenceUnlessItIsSigned() public {
        send(UNIT, 0);
        send(UNIT, 0);
        sendMany(end, alice, batchOf(0, units(300)));
        sendMany(end, alice, batchOf(0, units(2)));
        callAs(mallory, address(end), signedCall(0));
        vm.expectRevert(used(0));
        callAs(mallory, address(end), signedCall(0));
    }

    function testCancellingChangesNothingThatIsUsedAndWorksWhilePaused() public {
        send(UNIT, "paid");
        pause(end);
        vm.expectEmit(address(references));
        emit IReferences.Cancelled(alice, "unpaid", 0);
        cancel("unpaid");
        cancel("unpaid");
        cancel("paid");
        assertState("paid", IReferences.State.Paid);
        assertState("unpaid", IReferences.State.Cancelled);
    }

    /// @dev Runs of numbers come in any order, overlap and repeat. A plain list says what must happen to each.
    function testEachNumberIsPaidOnceInAnyOrder(uint256 seed) public {
        bool[640] memory isUsed;
        for (uint256 i; i < 24; i++) {
            seed = uint256(keccak256(abi.encode(seed)));
            (uint256 first, uint256 count) = (seed % 340, bound(seed >> 16, 1, seed >> 32 & 7 == 0 ? 300 : 12));
            uint256 clash = first;
            while (clash < first + count && !isUsed[clash]) clash++;
            if (clash < first + count) vm.expectRevert(used(number(clash)));
            sendMany(end, alice, batchOf(number(first), units(count)));
            for (uint256 n = first; clash == first + count && n < clash; n++) {
                isUsed[n] = true;
            }
        }
        bytes32[] memory all = new bytes32[](isUsed.length);
        for (uint256 n; n < all.length; n++) {
            all[n] = number(n);
        }
        IReferences.Use[] memory uses = references.lookUp(alice, all);
        for (uint256 n; n < all.length; n++) {
            vm.assertTrue(uses[n].state == (isUsed[n] ? IReferences.State.Paid : IReferences.State.Unused));
        }
    }

    function testASeriesMayStartAnywhereButNotRunIntoTheNext() public {
        bytes32 last = number(type(uint48).max - 1);
        vm.expectRevert(abi.encodeWithSelector(IReferences.BadReference.selector, last));
        sendMany(end, alice, batchOf(last, units(2)));
        send(UNIT, last);
        send(UNIT, number(0));
        send(UNIT, Wire.numbered(SERIES + 1, 0));
        assertState(number(1 << 40), IReferences.State.Unused);
    }

    function testABatchCannotRepeatAReferenceOfItsOwn() public {
        Batch memory batch = batchOf(0, "");
        batch.groups[0] = Group(0, abi.encode(bytes32("a"), bytes32("a")), units(2));
        vm.expectRevert(used("a"));
        sendMany(end, alice, batch);

        batch.groups = new Group[](2);
        (batch.groups[0], batch.groups[1]) = (Group(number(0), "", units(3)), Group(number(2), "", units(1)));
        vm.expectRevert(used(number(2)));
        sendMany(end, alice, batch);
    }

    function testTextsAndNumbersKeepToTheirOwnForms() public {
        vm.expectRevert(abi.encodeWithSelector(IReferences.BadReference.selector, bytes32("a")));
        sendMany(end, alice, batchOf("a", units(2)));
        Batch memory batch = batchOf(0, units(1));
        batch.groups[0].texts = abi.encode(number(0));
        vm.expectRevert(abi.encodeWithSelector(IReferences.BadReference.selector, number(0)));
        sendMany(end, alice, batch);

        send(UNIT, bytes32(uint256(1) << 200 | uint256(number(0)))); // One bit of the marker makes it a text.
        assertState(number(0), IReferences.State.Unused);
    }

    /// @dev A client does this with one query of logs for each step.
    function testThePaymentBehindAnyNumberIsFoundWithin64Blocks() public {
        uint256[400] memory paidAt;
        for (uint256 n; n < paidAt.length; n += 2) {
            if (n != 200 && n != 202) (paidAt[n], paidAt[n + 1]) = payAndNote(n, 2);
        }
        (paidAt[201], paidAt[202]) = payAndNote(201, 2);
        (paidAt[200],) = payAndNote(200, 1);
        (paidAt[203],) = payAndNote(203, 1);

        uint256 longest;
        for (uint256 n; n < paidAt.length; n++) {
            (uint256 found, uint256 steps) = search(n, lookUp(end, alice, number(n)).searchFrom);
            vm.assertEq(found, paidAt[n]);
            if (steps > longest) longest = steps;
        }
        vm.assertEq(longest, 64);
    }

    function testLookingUpANumberThatCameLateIsCheap() public {
        send(UNIT, number(300));
        sendMany(end, alice, batchOf(number(0), units(300)));
        vm.cool(address(references));
        vm.assertEq(references.lookUp{gas: 30_000}(alice, listOf(number(255)))[0].searchFrom, vm.getBlockNumber());
    }

    function testATextLeadsStraightToItsBlock() public {
        vm.roll(77);
        send(UNIT, "invoice 7");
        mine(1);
        send(UNIT, "invoice 8");
        vm.assertEq(lookUp(end, alice, "invoice 7").searchFrom, 77);
    }

    function testOfTwoBatchesThatFollowTheSameOneOnlyOneRuns() public {
        vm.roll(5);
        sendMany(end, alice, linked(0, "first", 0));
        bytes24 first = bytes24(keccak256(abi.encode(bytes24(0), bytes32("first"))));
        vm.assertEq(abi.encode(references.lastLink(alice)), abi.encode(first, 5));

        mine(1);
        vm.expectEmit(address(references));
        emit IReferences.Linked(alice, "lost", IReferences.LastLink(first, 5), "tags");
        sendMany(end, alice, linked(first, "lost", 1));
        bytes24 last = references.lastLink(alice).hash;
        vm.expectRevert(abi.encodeWithSelector(IReferences.WrongPreviousLink.selector, alice, last));
        sendMany(end, alice, linked(first, "its replacement", 2));
        sendMany(end, alice, batchOf(number(2), units(1))); // A batch without a link leaves the chain alone.
        sendMany(end, alice, linked(last, "next", 3));
    }

    function testASenderCanShutOutItsBatchesInFlightWhilePaused() public {
        pause(end);
        callAs(alice, address(references), abi.encodeCall(IReferences.link, (alice, Link(0, "fence", ""))));
        resume(end);
        vm.expectPartialRevert(IReferences.WrongPreviousLink.selector);
        sendMany(end, alice, linked(0, "in a mempool", 0));
    }

    function testTheSponsorCanChangeNothing() public {
        Authorization memory a = Authorization(alice, FOREVER, 0, "");
        a.signature = Wire.sign(ALICE_KEY, authorizationDigest(bob, "a", a));
        refusesAuthorization(authorizedCall(mallory, "a", a));
        refusesAuthorization(authorizedCall(bob, "b", a));
        a.validBefore++;
        refusesAuthorization(authorizedCall(bob, "a", a));
    }

    function testOnlyTheOwnerNeedsNoSignature() public {
        bytes memory call = authorizedCall(bob, "a", Authorization(alice, FOREVER, 0, ""));
        refusesAuthorization(call);
        callAs(alice, address(end), call);
    }

    function testAnAuthorizationExpires() public {
        bytes memory call = signedCall("a");
        vm.warp(FOREVER);
        vm.expectRevert(err(IReferences.AuthorizationExpired.selector, FOREVER));
        callAs(mallory, address(end), call);
        vm.warp(FOREVER - 1 days);
        callAs(mallory, address(end), call);
    }

    function testASmartAccountCanAuthorizeAndSoCanTheKeyOfAnAccountWithCode() public {
        address wallet = address(new Wallet());
        callAs(alice, address(token), abi.encodeCall(IERC20.transfer, (wallet, UNIT)));
        callAs(wallet, address(token), abi.encodeCall(IERC20.approve, (address(end), UNIT)));
        Authorization memory a = Authorization(wallet, FOREVER, 0, "");
        a.signature = abi.encode(authorizationDigest(bob, "a", a));
        callAs(mallory, address(end), authorizedCall(bob, "a", a));
        vm.assertEq(token.balanceOf(wallet), 0);

        vm.etch(alice, wallet.code);
        callAs(mallory, address(end), signedCall("a"));
    }

    function payAndNote(uint256 first, uint256 count) private returns (uint256 blockNumber, uint256 again) {
        mine(1000);
        vm.recordLogs();
        sendMany(end, alice, batchOf(number(first), units(count)));
        Vm.Log[] memory logs = vm.getRecordedLogs();
        blockNumber = again = vm.getBlockNumber();
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] != IOutbox.Queued.selector) continue;
            (, bytes28 head, bytes memory items) = abi.decode(logs[i].data, (Tally, bytes28, bytes));
            uint256 from = Wire.read(items, items.length - 11, 6);
            _logged[blockNumber].push([from, from + uint16(uint224(head)), Wire.read(items, items.length - 5, 5)]);
        }
    }

    function search(uint256 n, uint256 blockNumber) private view returns (uint256, uint256 steps) {
        for (steps = 1; blockNumber != 0; steps++) {
            uint256[3][] storage logs = _logged[blockNumber];
            for (uint256 i; i < logs.length; i++) {
                if (logs[i][0] <= n && n < logs[i][1]) return (blockNumber, steps);
            }
            blockNumber = logs[0][2];
        }
        revert("the search ended without the payment");
    }

    /// @dev The paths are a single transfer, a batch, and a sponsored transfer.
    function pathCall(uint256 path, bytes32 ref) private view returns (bytes memory) {
        if (path != 1) return path == 0 ? sendCall(bob, UNIT, ref) : signedCall(ref);
        Batch memory batch = batchOf(ref, units(1));
        if (ref[0] != 0xff) batch.groups[0] = Group(0, abi.encode(ref), units(1));
        return sendManyCall(batch);
    }

    function linked(bytes24 previous, bytes32 id, uint256 n) private pure returns (Batch memory batch) {
        batch = batchOf(number(n), units(1));
        batch.link = Link(previous, id, "tags");
    }

    function cancel(bytes32 ref) private {
        callAs(alice, address(references), abi.encodeCall(IReferences.cancel, (listOf(ref), 0)));
    }

    function refusesAuthorization(bytes memory call) private {
        vm.expectRevert(err(IReferences.BadAuthorization.selector, alice));
        callAs(mallory, address(end), call);
    }

    function assertState(bytes32 ref, IReferences.State state) private view {
        vm.assertEq(uint8(lookUp(end, alice, ref).state), uint8(state), "state");
    }

    function number(uint256 n) private pure returns (bytes32) {
        return Wire.numbered(SERIES, uint48(n));
    }

    function used(bytes32 ref) private view returns (bytes memory) {
        return abi.encodeWithSelector(IReferences.ReferenceUsed.selector, alice, ref);
    }
}

/// forge-config: default.fuzz.runs = 64
contract ReferencesAtVaultTest is ReferencesTest, AtVault {
    function testSeriesZeroIsNoWindow() public {
        send(UNIT, Wire.numbered(0, 1000));
        send(UNIT, Wire.numbered(0, 0));
    }
}

/// forge-config: default.fuzz.runs = 64
contract ReferencesAtMinterTest is ReferencesTest, AtMinter {}
