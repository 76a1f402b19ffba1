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
import {IReader} from "../src/interfaces/IReader.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Authorization, Batch} from "../src/interfaces/Types.sol";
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

    function testNoMoneyMovesAndBothDirectionsGoOnWhileOnlyOneLedgerHasMoved(bool vaultFirst) public {
        (IVault nextVault, IMinter nextMinter) = deploySuccessors();
        if (vaultFirst) handOver(vault, nextVault);
        else handOver(minter, nextMinter);
        deposit(bob, bob, 5e6);
        burn(alice, bob, 6e6);
        relay(minter);
        relay(vault);
        if (vaultFirst) handOver(minter, nextMinter);
        else handOver(vault, nextVault);

        vm.assertEq(abi.encode(backed.balanceOf(bob), dollar.balanceOf(bob)), abi.encode(5e6, 6e6));
        vm.assertEq(abi.encode(escrow.held(), escrow.booked(), mint.booked()), abi.encode(999e6, 999e6, 999e6));
    }

    function testTheStatusFollowsAMoveAndOnlyTheEndsAddressChanges(bool isPaused) public {
        govern(vault, abi.encodeCall(IOutbox.setConfirmations, [uint32(50), 60, 70]));
        govern(vault, abi.encodeCall(IOutbox.setTerms, terms(2 * UNIT, 3)));
        pause(vault);
        callAs(admin, address(vault), abi.encodeCall(IControls.resume, (1, 4)));
        if (isPaused) pause(vault);
        mine(5);

        IReader.Status memory status = statusOf(vault);
        move();
        status.contracts.endpoint = address(vault);
        vm.assertEq(abi.encode(statusOf(oldVault)), abi.encode(status));
    }

    function testAPauseOfTheWaitingEndHoldsAndOneOfTheRetiredEndFails() public {
        (IVault next,) = deploySuccessors();
        pause(next);
        handOver(vault, next);
        vm.assertTrue(vault.paused());
        vm.expectRevert(err(IControls.WrongPhase.selector, uint8(IControls.Phase.Retired)));
        pause(oldVault);
    }

    /// @dev As when a bug in `deliver` has stopped the bridge. What was signed before the move is still good.
    function testAPausedBridgeMovesWithoutDrainingAndLosesNoTransfer() public {
        fund(bob, 7e6);
        vm.recordLogs();
        callAs(bob, address(vault), abi.encodeCall(IVault.deposit, IVault.Deposit(bob, 7e6, 30 days, 0)));
        noteQueued();
        burn(alice, alice, 100e6);
        Delivery memory signedBefore = honestDelivery(vault);
        pause(vault);
        pause(minter);
        move();

        vm.assertTrue(vault.paused() && minter.paused());
        resume(vault);
        resume(minter);
        submit(vault, signedBefore);
        relay(minter);
        relay(vault); // The timelocks have outlasted the deposit.
        vm.assertEq(abi.encode(dollar.balanceOf(alice), dollar.balanceOf(bob)), abi.encode(100e6, 7e6));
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

        vm.assertEq(statusOf(vault).allowance.limits.daily, 312_500e6);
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

    function testAHandoverNeedsAQuorumForThatSuccessorInTime() public {
        (IVault next,) = deploySuccessors();
        on(vault);
        bytes32 message = keccak256(abi.encode(keccak256("Handover(address successor,uint256 validBefore)"), next, 7));
        vm.assertEq(vault.handoverDigest(address(next), 7), Wire.digest("Trestle", ASHGROVE, address(vault), message));

        uint256 ready = vm.getBlockTimestamp() + TIMELOCK;
        bytes memory late = signAll(vault.handoverDigest(address(next), ready), QUORUM);
        refusesHandover(
            abi.encodeCall(IEndpoint.handOver, (address(next), ready, late)),
            err(IEndpoint.EndorsementExpired.selector, ready)
        );
        bytes memory tooFew = signAll(vault.handoverDigest(address(next), FOREVER), 0x03);
        refusesHandover(
            abi.encodeCall(IEndpoint.handOver, (address(next), FOREVER, tooFew)),
            err(IGovernance.TooFewSignatures.selector, 2, 3)
        );
    }

    function testOnlyASuccessorOfThisEndWithItsInboxIsHandedAnything() public {
        (IVault sibling, IMinter other) = deploySuccessors();
        refusesHandover(handOverCall(vault, other), err(IEndpoint.NotASuccessor.selector, address(other)));
        move();
        refusesHandover(handOverCall(vault, sibling), err(IEndpoint.NotPredecessor.selector, address(vault)));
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

    function refusesHandover(bytes memory call, bytes memory reason) private {
        giveNotice(vault, call);
        vm.expectRevert(reason);
        callAs(admin, address(vault), call);
    }

    function refusesInPhase(IEndpoint end, bytes memory call) private {
        vm.prank(alice);
        (, bytes memory reason) = address(end).call(call);
        // A transfer's reference is used first, and `References` does not know a waiting end.
        if (end.phase() == IControls.Phase.Waiting && bytes4(reason) == IPermanent.NotEndpoint.selector) return;
        vm.assertEq(reason, err(IControls.WrongPhase.selector, uint8(end.phase())));
    }
}
