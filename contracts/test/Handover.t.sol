// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Authorization, Config, DEPOSIT, Entry, Tally} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {Endpoint, Minter, Vault} from "./support/Interfaces.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch, Wire} from "./support/Wire.sol";

/// @notice The move to a successor (finding B10).
contract HandoverTest is Fixture {
    Vault private oldVault;
    Minter private oldMinter;
    Vault private nextVault;
    Minter private nextMinter;

    function setUp() public override {
        super.setUp();
        (oldVault, oldMinter) = (vault, minter);
        (nextVault, nextMinter) = deploySuccessors();
        otherVault = nextVault;
        deposit(alice, alice, 900e6);
        relay(minter);
    }

    function testHoldersKeepTheirTokenAndItIsBackedThroughout(bool vaultFirst) public {
        burn(alice, bob, 100e6);
        closeBoth();
        relay(vault);

        handOver(vaultFirst ? Endpoint(vault) : minter);
        (vault, minter, otherVault) = (nextVault, nextMinter, oldVault);
        vm.assertEq(vault.backing(), backed.totalSupply());
        // What is sent on the ledger that has moved waits for the other.
        if (vaultFirst) deposit(alice, bob, 5e6);
        else burn(alice, bob, 5e6);
        Endpoint waiting = vaultFirst ? Endpoint(minter) : vault;
        Batch memory batch = honestBatch(waiting);
        vm.expectRevert(wrongPhase(IControls.Phase.Waiting));
        submit(waiting, batch);

        handOver(vaultFirst ? Endpoint(oldMinter) : oldVault);
        relay(waiting);
        vm.assertEq(backed.totalSupply(), vaultFirst ? 805e6 : 795e6);
        vm.assertEq(vault.backing(), backed.totalSupply());
        vm.assertEq(dollar.balanceOf(address(oldVault)), 0);
        vm.assertEq(backed.minter(), address(minter));
        vm.assertEq(address(vault.governance()), address(oldVault.governance()));
    }

    function testDebtsCarryOverAndArePaidOnce() public {
        dollar.blacklist(bob);
        burn(alice, bob, 7e6);
        relay(vault);
        vm.assertEq(nextVault.owed(bob), 0);
        move();
        vm.assertEq(abi.encode(vault.owed(bob), vault.totalOwed()), abi.encode(7e6, 7e6));

        burn(alice, bob, 1e6);
        relay(vault);
        dollar.unBlacklist(bob);
        vm.expectRevert(wrongPhase(IControls.Phase.Retired));
        oldVault.payDebt(bob);
        vault.payDebt(bob);
        vm.assertEq(dollar.balanceOf(bob), 8e6);
        vm.expectRevert(err(IVault.NothingOwed.selector, bob));
        vault.payDebt(bob);
        vm.assertEq(vault.backing(), backed.totalSupply());
    }

    function testEachPaymentNamesTheOneBeforeAcrossAMove() public {
        uint64 paidAt;
        for (uint56 payment = 1; payment <= 3; payment++) {
            dollar.blacklist(bob);
            burn(alice, bob, 7e6);
            relay(vault);
            if (payment == 2) move();
            assertDebt(7e6, payment - 1, paidAt);

            dollar.unBlacklist(bob);
            vm.expectEmit(address(vault));
            emit IVault.DebtPaid(bob, 7e6, 0, payment, paidAt, payment == 3 ? 2 : 1);
            vault.payDebt(bob);
            paidAt = uint64(vm.getBlockNumber());
            assertDebt(0, payment, paidAt);
        }
    }

    function assertDebt(uint128 amount, uint56 payments, uint64 paidAt) private view {
        (, bytes memory debt) = address(vault).staticcall(abi.encodeCall(IVault.debtOf, (bob)));
        vm.assertEq(debt, abi.encode(amount, payments, paidAt));
    }

    function testUsedReferencesAndRefusalsCarryOver() public {
        callAs(admin, minter, abi.encodeCall(IMinter.setRefused, (mallory, true)));
        bytes memory once = abi.encodeCall(
            IMinter.burnFor,
            (IMinter.Burn(UNIT, ASHGROVE, bob, "invoice 7"), Authorization(alice, type(uint256).max, 0, ""))
        );
        vm.recordLogs();
        callAs(alice, minter, once);
        noteQueued();
        relay(vault);
        move();

        vm.expectPartialRevert(IReferences.ReferenceUsed.selector);
        callAs(alice, minter, once);
        vm.assertTrue(minter.refused(mallory));
        vm.expectRevert(err(IOutbox.BadRecipient.selector, address(oldMinter)));
        callAs(alice, minter, abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, address(oldMinter), 0)));
    }

    /// @dev A first deployment cannot show this, because its `predecessor` is zero and is refused as well.
    function testASuccessorRefusesTheZeroAddress() public {
        move();
        vm.expectRevert(err(IOutbox.BadRecipient.selector, address(0)));
        callAs(alice, minter, abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, address(0), 0)));
    }

    function testDebtsAndTheRightToMintSurviveASecondMove() public {
        dollar.blacklist(bob);
        burn(alice, bob, 7e6);
        relay(vault);
        move();
        (oldVault, oldMinter) = (vault, minter);
        (nextVault, nextMinter) = deploySuccessors();
        move();

        dollar.unBlacklist(bob);
        vault.payDebt(bob);
        vm.assertEq(abi.encode(dollar.balanceOf(bob), vault.owed(bob), vault.totalOwed()), abi.encode(7e6, 0, 0));
        deposit(alice, bob, 5e6);
        relay(minter);
        vm.assertEq(abi.encode(vault.backing(), backed.totalSupply()), abi.encode(898e6, 898e6));
    }

    function testSpentCapsCarryOverAndAgeOutAsTheyWouldHave() public {
        closeBoth();
        for (uint256 i; i < 3; i++) {
            pass(9 hours);
            bytes memory whale = Wire.pack(Entry(DEPOSIT, alice, bob, MAX_AMOUNT, type(uint40).max));
            submit(minter, batchOf(minter, [bytes(""), "", whale], QUORUM));
        }
        handOver(minter);
        vm.assertEq(nextMinter.allowance().burstRoom[0], BURST_CAP - MAX_AMOUNT);
        for (uint256 hour; hour < 27; hour++) {
            vm.assertEq(abi.encode(nextMinter.allowance()), abi.encode(oldMinter.allowance()));
            pass(1 hours);
        }
    }

    function testAClosedEndDeliversButTakesNothingNew() public {
        deposit(alice, bob, 5e6); // It expires during the timelock, so its refund is queued by a closed Minter.
        closeBoth();
        vm.assertEq(vault.status().successor, address(nextVault));
        vm.expectRevert(wrongPhase(IControls.Phase.Closed));
        vault.deposit(IVault.Deposit(bob, UNIT, 0, 0));
        vm.expectRevert(wrongPhase(IControls.Phase.Closed));
        minter.burnMany(new IMinter.Burn[](1), 0);

        relay(minter);
        relay(vault);
        vm.assertEq(dollar.balanceOf(alice), 5e6);
    }

    function testAHandoverNeedsAClosedRunningEndAndAQuorumForItsPresentState() public {
        rejectsHandover(endorse(vault, QUORUM), wrongPhase(IControls.Phase.Open));
        burn(alice, bob, 5e6);
        closeBoth();
        rejectsHandover(endorse(vault, 0x03), err(IGovernance.TooFewSignatures.selector, 2, 3));

        // The signers have seen the vault drained, and a reorg has since undone the last delivery.
        uint256 fork = vm.snapshotState();
        relay(vault);
        bytes memory drained = endorse(vault, QUORUM);
        vm.revertToState(fork);
        on(vault);
        vm.expectRevert();
        callAs(admin, vault, drained);

        relay(vault);
        callAs(monitor, vault, abi.encodeCall(IControls.pause, ()));
        rejectsHandover(drained, err(IControls.BridgePaused.selector));
        resume(vault);
        callAs(admin, vault, drained);
        rejectsHandover(drained, wrongPhase(IControls.Phase.Retired));
    }

    function testAnEndorsementLapsesWhenTheEndIsClosedAgain() public {
        closeBoth();
        bytes memory earlier = endorse(vault, QUORUM);
        closeBoth();
        on(vault);
        vm.expectRevert();
        callAs(admin, vault, earlier);
        handOver(vault);
    }

    function testOnlyASuccessorForTheSameTokenCanBeNamed(bool otherToken) public {
        Config memory c = config(BRINDLE, bob, bob);
        if (otherToken) c.predecessor = address(vault);
        on(vault);
        address candidate = deployVault(c, otherToken ? address(backed) : address(dollar));
        bytes memory call = abi.encodeCall(IEndpoint.close, candidate);
        giveNotice(vault, call);
        vm.expectRevert(err(IEndpoint.NotASuccessor.selector, candidate));
        callAs(admin, vault, call);
    }

    function testNobodyElseOpensASuccessor() public {
        uint256[25] memory nothing;
        vm.expectRevert(err(IEndpoint.NotPredecessor.selector, admin));
        callAs(admin, nextVault, abi.encodeCall(IEndpoint.takeOver, (nothing, 0)));
    }

    /// @dev What the guardian approved when the move was announced must be what takes over.
    function testAWaitingOrRetiredEndAcceptsNoChange() public {
        bytes memory raise = abi.encodeCall(IInbox.setCaps, caps(2 * DAILY_CAP, BURST_CAP));
        giveNotice(nextVault, raise);
        vm.expectRevert(wrongPhase(IControls.Phase.Waiting));
        callAs(admin, nextVault, raise);

        move();
        giveNotice(oldMinter, raise);
        vm.expectRevert(wrongPhase(IControls.Phase.Retired));
        callAs(admin, oldMinter, raise);
    }

    /// @dev The token never revokes its first Minter, so that Minter's own code has to hold.
    function testARetiredMinterNeitherMintsNorBurns() public {
        move();
        bytes memory forged = Wire.pack(Entry(DEPOSIT, mallory, mallory, UNIT, type(uint40).max));
        Batch memory batch = batchOf(oldMinter, [forged, "", ""], QUORUM);
        vm.expectRevert(wrongPhase(IControls.Phase.Retired));
        submit(oldMinter, batch);
        vm.expectRevert(wrongPhase(IControls.Phase.Retired));
        callAs(alice, oldMinter, abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, bob, 0)));
    }

    function closeBoth() private {
        govern(vault, abi.encodeCall(IEndpoint.close, address(nextVault)));
        govern(minter, abi.encodeCall(IEndpoint.close, address(nextMinter)));
    }

    function move() private {
        closeBoth();
        handOver(vault);
        handOver(minter);
        (vault, minter, otherVault) = (nextVault, nextMinter, oldVault);
    }

    function handOver(Endpoint end) private {
        on(end);
        callAs(admin, end, endorse(end, QUORUM));
    }

    function endorse(Endpoint end, uint256 signers) private view returns (bytes memory) {
        IEndpoint.Status memory s = end.status();
        bytes32 typeHash =
            keccak256("Handover(uint64 epoch,uint64 closings,address successor,bytes32[] sent,bytes32[] consumed)");
        bytes32 message =
            keccak256(abi.encode(typeHash, s.epoch, s.closings, s.successor, hashOf(s.outbox), hashOf(s.cursors)));
        bytes32 digest = Wire.digest("Trestle", chainOf(end), address(end), message);
        return abi.encodeCall(IEndpoint.handOver, signAll(digest, signers));
    }

    function hashOf(Tally[3] memory lanes) private pure returns (bytes32) {
        return keccak256(abi.encodePacked(lanes[0].hash, lanes[1].hash, lanes[2].hash));
    }

    function rejectsHandover(bytes memory call, bytes memory reason) private {
        on(vault);
        vm.expectRevert(reason);
        callAs(admin, vault, call);
    }

    function wrongPhase(IControls.Phase phase) private pure returns (bytes memory) {
        return err(IControls.WrongPhase.selector, uint256(phase));
    }
}
