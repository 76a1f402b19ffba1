// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Authorization} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Wallet} from "./support/Wallet.sol";
import {Wire} from "./support/Wire.sol";

/// @notice Authorizations and batches, and how a reference is paid once in any mix of them. Mallory relays for Alice.
abstract contract ReferencesTest is OneEnd {
    function testARelayedTransferIsInItsOwnersName() public {
        bytes memory call = signedCall(bob, "invoice 7");
        vm.recordLogs();
        callAs(mallory, end, call);
        noteQueued();

        vm.assertEq(bytes32(queued[end][0]) << 8 >> 96, bytes32(uint256(uint160(alice))));
        vm.assertEq(token.balanceOf(alice), PLENTY - UNIT);
        bytes32[] memory refs = new bytes32[](2);
        refs[1] = "invoice 7";
        vm.assertEq(abi.encodePacked(references.usedAt(alice, refs)), abi.encode(0, block.number));
    }

    function testTheRelayerCanChangeNothing() public {
        Authorization memory a = authorization(alice);
        a.signature = Wire.sign(ALICE_KEY, authorizationDigest(bob, 0, a));
        rejectsCall(authorizedCall(mallory, 0, a), err(IReferences.BadAuthorization.selector, alice));
        rejectsCall(authorizedCall(bob, "other", a), err(IReferences.BadAuthorization.selector, alice));
        a.owner = bob;
        rejectsCall(authorizedCall(bob, 0, a), err(IReferences.BadAuthorization.selector, bob));
        (a.owner, a.validBefore) = (alice, a.validBefore + 1);
        rejectsCall(authorizedCall(bob, 0, a), err(IReferences.BadAuthorization.selector, alice));

        sendBatch(1);
        (a.validBefore, a.batches) = (a.validBefore - 1, references.historyOf(alice).batches);
        rejectsCall(authorizedCall(bob, 0, a), err(IReferences.BadAuthorization.selector, alice));
    }

    function testOnlyTheOwnerNeedsNoSignature() public {
        bytes memory unsigned = authorizedCall(bob, 0, authorization(alice));
        rejectsCall(unsigned, err(IReferences.BadAuthorization.selector, alice));
        rejectsCall(
            authorizedCall(bob, 0, authorization(address(0))), err(IReferences.BadAuthorization.selector, address(0))
        );
        callAs(alice, end, unsigned);
    }

    function testAReferenceWorksOnceEvenIfTheOrderIsCorrected(bool corrected) public {
        callAs(mallory, end, signedCall(bob, "invoice 7"));
        rejectsCall(signedCall(corrected ? alice : bob, "invoice 7"), used("invoice 7"));
    }

    function testExpires() public {
        bytes memory call = signedCall(bob, 0);
        pass(1 hours);
        rejectsCall(call, err(IReferences.AuthorizationExpired.selector, vm.getBlockTimestamp()));
    }

    function testRejectsWhilePaused() public {
        pause();
        rejectsCall(signedCall(bob, 0), err(IControls.BridgePaused.selector));
    }

    /// @dev Finding B9.
    function testASmartAccountCanAuthorize() public {
        Authorization memory a = authorization(address(new Wallet()));
        fund(a.owner, 0);
        callAs(alice, address(token), abi.encodeCall(token.transfer, (a.owner, UNIT)));
        a.signature = abi.encode(authorizationDigest(mallory, 0, a));
        rejectsCall(authorizedCall(bob, 0, a), err(IReferences.BadAuthorization.selector, a.owner));
        callAs(mallory, end, authorizedCall(mallory, 0, a));
        vm.assertEq(token.balanceOf(a.owner), 0);
    }

    /// @dev Finding B9: an EIP-7702 account whose code rejects plain ECDSA signatures.
    function testAnAccountsKeyAuthorizesWhateverItsCodeAccepts() public {
        vm.etch(alice, address(new Wallet()).code);
        callAs(mallory, end, signedCall(bob, 0));
    }

    function testABatchExtendsItsSendersHistoryAndPointsToTheOneBefore() public {
        IReferences.History memory history;
        for (uint256 ref = 1; ref < 6; ref += 2) {
            vm.roll(vm.getBlockNumber() + 3);
            bytes memory call = sendManyCall(units(2), ref, keccak256(abi.encode(history.batches, 0)));
            vm.expectEmit(address(references));
            emit IReferences.BatchSent(alice, address(end), 2, history);
            callAs(alice, end, call);

            history.batches = keccak256(abi.encode(history.batches, ref, ref + 1));
            history.lastBatchAt = uint64(vm.getBlockNumber());
            vm.assertEq(abi.encode(references.historyOf(alice)), abi.encode(history));
        }
    }

    function testOfTwoRacingBatchesOneLands() public {
        bytes memory rival = batchCall(1);
        sendBatch(1);
        rejectsBatch(rival, err(IReferences.HistoryChanged.selector, alice));
    }

    function testABatchLosesARaceWithAnAuthorization(bool hasBatchedBefore) public {
        if (hasBatchedBefore) sendBatch(100);
        bytes memory batch = batchCall(1);
        callAs(mallory, end, signedCall(bob, bytes32(uint256(2))));
        rejectsBatch(batch, err(IReferences.HistoryChanged.selector, alice));
    }

    /// @dev Alice's first batch has made her authorization void, so she pays its reference in a second batch.
    function testAReorgThatRevivesAnAuthorizationVoidsTheBatchThatReplacedIt() public {
        bytes memory held = signedCall(bob, bytes32(uint256(1)));
        uint256 fork = vm.snapshotState();
        sendBatch(100);
        bytes memory second = batchCall(1);

        vm.revertToState(fork);
        callAs(mallory, end, held);
        sendBatch(100);
        rejectsBatch(second, err(IReferences.HistoryChanged.selector, alice));
    }

    function testAnAuthorizationLosesARaceWithABatch() public {
        bytes memory call = signedCall(bob, bytes32(uint256(1)));
        sendBatch(1);
        rejectsCall(call, err(IReferences.HistoryChanged.selector, alice));
    }

    function testAuthorizationsDoNotRaceWithEachOther() public {
        sendBatch(1);
        bytes memory second = signedCall(bob, "second");
        callAs(mallory, end, signedCall(bob, "first"));
        callAs(mallory, end, second);
    }

    /// @dev The client checked its references against one branch, and the ledger went on with another of equal length.
    function testAReorgThatSwapsATransferVoidsTheNextBatch(bool swapsABatch) public {
        sendBatch(100);
        uint256 fork = vm.snapshotState();
        if (swapsABatch) sendBatch(10);
        else callAs(mallory, end, signedCall(bob, "other"));
        bytes memory batch = batchCall(1);

        vm.revertToState(fork);
        if (swapsABatch) sendBatch(1);
        else callAs(mallory, end, signedCall(bob, bytes32(uint256(1))));
        rejectsBatch(batch, err(IReferences.HistoryChanged.selector, alice));
    }

    /// @dev A relayer could once hold an order until its owner had sent it plainly, and then send it too.
    function testAPlainTransferUsesUpItsReference() public {
        (bytes memory held, bytes memory batch) = (signedCall(bob, bytes32(uint256(1))), batchCall(1));
        callAs(alice, end, plainCall(bytes32(uint256(1))));
        rejectsCall(held, used(bytes32(uint256(1))));
        rejectsBatch(plainCall(bytes32(uint256(1))), used(bytes32(uint256(1))));
        rejectsBatch(batch, err(IReferences.HistoryChanged.selector, alice));
    }

    function testAPlainTransferCannotRepeatAReferenceThatWasPaidAnotherWay() public {
        callAs(mallory, end, signedCall(bob, "invoice 7"));
        rejectsBatch(plainCall("invoice 7"), used("invoice 7"));
        sendBatch(1);
        rejectsBatch(plainCall(bytes32(uint256(1))), err(IReferences.HistoryChanged.selector, alice));
        callAs(alice, end, plainCall(0));
        callAs(alice, end, plainCall(0));
    }

    function testOnlyTheEndpointWrites() public {
        bytes[4] memory calls = [
            abi.encodeCall(IReferences.usePlainly, (alice, 0)),
            abi.encodeCall(IReferences.use, (alice, authorization(alice), 0, 0)),
            abi.encodeCall(IReferences.recordBatch, (alice, references.sequenceOf(alice), new bytes32[](1))),
            abi.encodeCall(IReferences.setEndpoint, admin)
        ];
        for (uint256 i; i < calls.length; i++) {
            vm.expectRevert(err(IReferences.NotEndpoint.selector, admin));
            callAs(admin, address(references), calls[i]);
        }
    }

    function authorization(address owner) private view returns (Authorization memory) {
        return Authorization(owner, vm.getBlockTimestamp() + 1 hours, references.historyOf(owner).batches, "");
    }

    function signedCall(address recipient, bytes32 ref) private view returns (bytes memory) {
        Authorization memory a = authorization(alice);
        a.signature = Wire.sign(ALICE_KEY, authorizationDigest(recipient, ref, a));
        return authorizedCall(recipient, ref, a);
    }

    function plainCall(bytes32 ref) private view returns (bytes memory) {
        if (isVault(end)) return abi.encodeCall(IVault.deposit, IVault.Deposit(bob, UNIT, 0, ref));
        return abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, bob, ref));
    }

    function batchCall(uint256 firstRef) private view returns (bytes memory) {
        return sendManyCall(units(2), firstRef, references.sequenceOf(alice));
    }

    function sendBatch(uint256 firstRef) private {
        callAs(alice, end, batchCall(firstRef));
    }

    function used(bytes32 ref) private view returns (bytes memory) {
        return abi.encodeWithSelector(IReferences.ReferenceUsed.selector, alice, ref);
    }

    function rejectsCall(bytes memory call, bytes memory reason) private {
        vm.expectRevert(reason);
        callAs(mallory, end, call);
    }

    function rejectsBatch(bytes memory call, bytes memory reason) private {
        vm.expectRevert(reason);
        callAs(alice, end, call);
    }
}

contract ReferencesAtVaultTest is ReferencesTest, AtVault {}

contract ReferencesAtMinterTest is ReferencesTest, AtMinter {}
