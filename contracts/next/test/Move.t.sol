// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMint} from "../src/interfaces/IMint.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IPermanent} from "../src/interfaces/IPermanent.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Authorization, Batch, Position} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {err, vm} from "./support/Vm.sol";
import {Delivery, Wire} from "./support/Wire.sol";

/// @notice Replacing the ends of a bridge of this version.
contract MoveTest is Fixture {
    IVault private oldVault;
    IMinter private oldMinter;

    function setUp() public override {
        super.setUp();
        (oldVault, oldMinter) = (vault, minter);
        back(alice, 1_000e6);
    }

    function testNoMoneyMovesAndTransfersGoOnWhileOnlyOneLedgerHasMoved(bool vaultFirst) public {
        (IVault nextVault, IMinter nextMinter) = deploySuccessors();
        close(vault, nextVault);
        close(minter, nextMinter);
        handOver(vaultFirst ? IEndpoint(vault) : minter);
        if (vaultFirst) deposit(bob, bob, 5e6);
        else burn(alice, bob, 5e6);
        relay(vaultFirst ? IEndpoint(minter) : vault);
        handOver(vaultFirst ? IEndpoint(minter) : vault);

        vm.assertEq((vaultFirst ? backed : dollar).balanceOf(bob), 5e6);
        vm.assertEq(abi.encode(escrow.held(), escrow.booked(), mint.booked()), abi.encode(claims(), claims(), claims()));
        vm.assertEq(reader.status(oldVault).contracts.inService, address(nextVault));
    }

    /// @dev As when a bug in `deliver` has stopped the bridge. Signatures for the old ends are no longer good.
    function testAPausedBridgeMovesWithoutDrainingAndLosesNoTransfer() public {
        fund(bob, 7e6);
        vm.recordLogs();
        callAs(bob, address(vault), abi.encodeCall(IVault.deposit, IVault.Deposit(bob, 7e6, 30 days, 0)));
        noteQueued();
        burn(alice, alice, 100e6);
        Delivery memory stale = honestDelivery(vault);
        pause(vault);
        pause(minter);
        move();

        vm.assertTrue(vault.paused() && minter.paused());
        resume(vault);
        resume(minter);
        vm.expectPartialRevert(IGovernance.NotASigner.selector);
        submit(vault, stale);
        relay(vault);
        relay(minter);
        vm.assertEq(abi.encode(dollar.balanceOf(alice), backed.balanceOf(bob)), abi.encode(100e6, 7e6));
    }

    function testCapsDebtsRefusalsAndReferencesCarryOverTwoMoves() public {
        dollar.blacklist(bob);
        vm.recordLogs();
        callAs(alice, address(minter), abi.encodeCall(IMinter.burn, IMinter.Burn(5e6, ASHGROVE, bob, "paid")));
        noteQueued();
        relay(vault);
        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (mallory, true)));
        callAs(admin, address(vault.inbox()), abi.encodeCall(IInbox.lowerCaps, caps(312_500e6, 312_500e6)));
        move();
        move();

        vm.assertEq(reader.status(vault).allowance.limits.daily, 312_500e6);
        vm.expectPartialRevert(IReferences.ReferenceUsed.selector);
        callAs(alice, address(minter), abi.encodeCall(IMinter.burn, IMinter.Burn(5e6, ASHGROVE, bob, "paid")));
        dollar.unBlacklist(bob);
        vault.payDebt(bob);
        vm.assertEq(dollar.balanceOf(bob), 5e6);
        deposit(mallory, mallory, 9e6);
        relay(minter);
        relay(vault);
        vm.assertEq(dollar.balanceOf(mallory), 9e6);
    }

    function testEveryRetiredEndOfEitherLedgerIsADeadEnd() public {
        move();
        address[4] memory retired = [address(oldVault), address(oldMinter), address(vault), address(minter)];
        move();
        for (uint256 i; i < retired.length; i++) {
            vm.expectRevert(err(IOutbox.BadRecipient.selector, retired[i]));
            sendMany(minter, alice, batchOf(0, Wire.payment(retired[i], UNIT)));
            vm.assertTrue(vault.isDeadEnd(retired[i]));
        }
    }

    function testAClosedEndDeliversButTakesNothingNew() public {
        burn(alice, bob, 5e6);
        (IVault next,) = deploySuccessors();
        close(vault, next);
        relay(vault);
        vm.expectRevert(err(IControls.WrongPhase.selector, uint8(IControls.Phase.Closed)));
        sendMany(vault, bob, batchOf(0, Wire.payment(bob, UNIT)));
    }

    function testAHandoverNeedsAClosedEndAndAQuorumForItsPresentStateAndChoice() public {
        burn(alice, bob, 5e6);
        (IVault next,) = deploySuccessors();
        refusesHandover(endorsed(), IControls.WrongPhase.selector);
        close(vault, next);
        bytes memory early = endorsed();
        relay(vault);
        refusesHandover(early, 0);
        early = endorsed();
        close(vault, next);
        refusesHandover(early, 0);
        refusesHandover("", IGovernance.TooFewSignatures.selector);

        bytes32 typeHash =
            keccak256("Handover(uint64 epoch,uint64 closings,address successor,bytes32[] sent,bytes32[] consumed)");
        bytes32 sent = keccak256(abi.encode(vault.outbox(0).hash, vault.outbox(1).hash, vault.outbox(2).hash));
        Position[3] memory cursors = positions(vault);
        bytes32 consumed = keccak256(abi.encode(cursors[0].hash, cursors[1].hash, cursors[2].hash));
        bytes32 message = keccak256(abi.encode(typeHash, 0, 2, next, sent, consumed));
        vm.assertEq(vault.handoverDigest(), Wire.digest("Trestle", ASHGROVE, address(vault), message));
    }

    function testOnlyASuccessorOfThisEndWithItsInboxCanBeNamed() public {
        (IVault next, IMinter other) = deploySuccessors();
        vm.mockCall(address(next), abi.encodeCall(IControls.inbox, ()), abi.encode(bob));
        vm.mockCall(address(other), abi.encodeCall(IControls.inbox, ()), abi.encode(vault.inbox()));
        address[2] memory candidates = [address(next), address(other)];
        for (uint256 i; i < candidates.length; i++) {
            giveNotice(vault, abi.encodeCall(IEndpoint.close, candidates[i]));
            vm.expectRevert(err(IEndpoint.NotASuccessor.selector, candidates[i]));
            callAs(admin, address(vault), abi.encodeCall(IEndpoint.close, candidates[i]));
        }
    }

    function testNobodyElseOpensASuccessorAndNoEndOpensTwice() public {
        (IVault next,) = deploySuccessors();
        vm.expectRevert(err(IEndpoint.NotPredecessor.selector, admin));
        callAs(admin, address(next), abi.encodeCall(IEndpoint.takeOver, ()));
        vm.expectPartialRevert(IControls.WrongPhase.selector);
        callAs(address(escrow), address(vault), abi.encodeCall(IEndpoint.takeOver, ()));
    }

    /// @dev The permanent contracts still know the first ends for some calls, so those ends must refuse everything.
    function testAWaitingOrRetiredEndDoesNothing() public {
        move();
        (IVault waitingVault, IMinter waitingMinter) = deploySuccessors();
        (IVault[2] memory vaults, IMinter[2] memory minters) = ([oldVault, waitingVault], [oldMinter, waitingMinter]);
        for (uint256 i; i < 2; i++) {
            doesNothing(vaults[i]);
            doesNothing(minters[i]);
        }
    }

    function doesNothing(IEndpoint end) private {
        Batch memory batch = batchOf(0, Wire.payment(bob, UNIT));
        Authorization memory own = Authorization(alice, FOREVER, 0, "");
        Delivery memory delivery = honestDelivery(isVault(end) ? IEndpoint(vault) : minter);
        refusesInPhase(end, callOf(end, delivery));
        refusesInPhase(end, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 1)));
        if (isVault(end)) {
            refusesInPhase(end, abi.encodeCall(IVault.deposit, IVault.Deposit(bob, UNIT, 0, "a")));
            refusesInPhase(end, abi.encodeCall(IVault.depositMany, (0, batch)));
            refusesInPhase(end, abi.encodeCall(IVault.depositFor, (IVault.Deposit(bob, UNIT, 0, "a"), own, "")));
            refusesInPhase(end, abi.encodeCall(IVault.payDebt, bob));
        } else {
            refusesInPhase(end, abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, bob, "a")));
            refusesInPhase(end, abi.encodeCall(IMinter.burnMany, (ASHGROVE, batch)));
            refusesInPhase(end, abi.encodeCall(IMinter.burnFor, (IMinter.Burn(UNIT, ASHGROVE, bob, "a"), own)));
            refusesInPhase(end, abi.encodeCall(IMinter.burnSigned, ([bytes(""), "", ""])));
            refusesInPhase(end, abi.encodeCall(IMinter.payMany, batch));
        }
    }

    function refusesInPhase(IEndpoint end, bytes memory call) private {
        vm.prank(alice);
        (, bytes memory reason) = address(end).call(call);
        // A transfer's reference is used first, and `References` does not know a waiting end.
        if (end.phase() == IControls.Phase.Waiting && bytes4(reason) == IPermanent.NotEndpoint.selector) return;
        vm.assertEq(reason, err(IControls.WrongPhase.selector, uint8(end.phase())));
    }

    function endorsed() private returns (bytes memory) {
        on(vault);
        return signAll(vault.handoverDigest(), QUORUM);
    }

    /// @dev A cause of zero stands for a stranger's signature.
    function refusesHandover(bytes memory endorsements, bytes4 cause) private {
        vm.prank(admin);
        (bool ok, bytes memory reason) = address(vault).call(abi.encodeCall(IEndpoint.handOver, endorsements));
        vm.assertFalse(ok);
        bytes4 got = bytes4(reason);
        if (cause != 0) vm.assertEq(got, cause);
        else vm.assertTrue(got == IGovernance.NotASigner.selector || got == IGovernance.SignersNotAscending.selector);
    }
}
