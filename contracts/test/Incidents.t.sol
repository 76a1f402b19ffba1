// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {Position} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
import {Delivery, Wire} from "./support/Wire.sol";

/// @notice How other bridges were robbed, tried on this one. Qubit's other half is in AwkwardTokens.t.sol.
/// Multichain and KelpDAO fell through their servers; what a contract can do about that is here too.
abstract contract IncidentsTest is OneEnd {
    uint256 private constant CURVE_ORDER = 0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141;

    // Ronin, 2022: a quorum of keys was stolen, one of them through a delegation that nobody had revoked.

    function testRonin2022ThreeStolenKeysGetABurstAndThenTheDailyCap() public {
        lowerCaps(3_000_000e6, 1_000_000e6);
        bytes memory whale = entry(mallory, MAX_AMOUNT);
        bytes memory loot = bytes.concat(whale, whale, whale, whale, whale);

        submit(end, signed(inLane(2, loot)));
        vm.assertLe(token.balanceOf(mallory), 1_000_000e6);
        for (uint256 hour; hour < 24; hour++) {
            pass(1 hours);
            if (room(end, 2) >= MAX_AMOUNT) submit(end, signed(inLane(2, loot)));
            else rejects(signed(inLane(2, loot)), err(IDelivery.NothingDelivered.selector));
        }
        vm.assertEq(token.balanceOf(mallory), 2_500_000e6);
    }

    function testRonin2022RetiredKeysFail() public {
        Delivery memory delivery = simpleDelivery();
        address retired = vm.addr(signerKeys[0]);
        rotate();
        rejects(delivery, err(IGovernance.NotASigner.selector, retired));
        submit(end, simpleDelivery());
    }

    // Ronin, 2024: an upgrade left the required weight at zero. SetSigners.t.sol has the thresholds that are refused.

    function testRonin2024NoSignaturesNeverSufficeEvenAfterARotation() public {
        for (uint256 i; i < 2; i++) {
            Delivery memory delivery = simpleDelivery();
            delivery.attestations[0].signatures = "";
            rejects(delivery, err(IGovernance.TooFewSignatures.selector, 0, 3));
            delete delivery.attestations;
            rejects(delivery, abi.encodeWithSignature("Panic(uint256)", 0x32));
            rotate();
        }
    }

    // Wormhole, 2022: the verifier took the caller's word for who had checked the signatures.

    function testWormholeTheCallersOwnKeysCountForNothing() public {
        signerKeys = sortedKeys(100, 5);
        rejects(simpleDelivery(), err(IGovernance.NotASigner.selector, vm.addr(signerKeys[0])));
    }

    function testWormholeARunCannotPointAtAnAttestationThatWasNotChecked() public {
        Delivery memory delivery = simpleDelivery();
        delivery.runs[0].attestation = 1;
        rejects(delivery, abi.encodeWithSignature("Panic(uint256)", 0x32));
    }

    // Nomad, 2022: zero was both a trusted root and the default for a message that nobody had proved.

    function testNomadZeroAndDefaultValuesAuthoriseNothing() public {
        Delivery memory delivery = simpleDelivery();
        delivery.attestations[0].signatures = new bytes(3 * 65);
        rejects(delivery, err(ECDSA.ECDSAInvalidSignature.selector));

        delivery = simpleDelivery();
        delivery.attestations[0].checkpoint[0].hash = 0;
        delivery.attestations[0] = attest(end, delivery.attestations[0].checkpoint, QUORUM);
        rejects(delivery, err(IDelivery.HashMismatch.selector, 0));

        rejects(signed(inLane(0, new bytes(Wire.ENTRY_SIZE))), err(IDelivery.EntryDoesNotFitLane.selector, 0, 1));
    }

    // Harmony, 2022: two keys were enough. KelpDAO, 2026: so were two poisoned nodes, behind one verifier.

    function testHarmonyNoPairPassesForThree() public {
        Delivery memory delivery = simpleDelivery();
        bytes32 digest = digestOf(end, delivery.attestations[0].checkpoint);
        for (uint256 j = 1; j < 5; j++) {
            for (uint256 i; i < j; i++) {
                bytes memory pair = signAll(digest, 1 << i | 1 << j);
                (uint8 v, bytes32 r, bytes32 s) = vm.sign(signerKeys[j], digest);
                uint256 highS = CURVE_ORDER - uint256(s);
                uint256 compactS = uint256(s) | uint256(v - 27) << 255;

                delivery.attestations[0].signatures = pair;
                rejects(delivery, err(IGovernance.TooFewSignatures.selector, 2, 3));
                delivery.attestations[0].signatures = abi.encodePacked(pair, r, s, v);
                rejects(delivery, err(IGovernance.SignersNotAscending.selector));
                delivery.attestations[0].signatures = bytes.concat(pair, signAll(digest, 1 << i));
                rejects(delivery, err(IGovernance.SignersNotAscending.selector));
                delivery.attestations[0].signatures = abi.encodePacked(pair, r, highS, 55 - v);
                rejects(delivery, err(ECDSA.ECDSAInvalidSignatureS.selector, highS));
                delivery.attestations[0].signatures = abi.encodePacked(pair, r, compactS);
                rejects(delivery, err(IGovernance.MalformedSignatures.selector, 194));
            }
        }
    }

    function testKelpTwoMisledSignersCannotBorrowAnHonestSignature() public {
        Delivery memory delivery = deliveryOf(end, inLane(0, entry(mallory, UNIT)), 0x03);
        bytes memory honest = signAll(digestOf(end, simpleDelivery().attestations[0].checkpoint), 0x04);
        delivery.attestations[0].signatures = bytes.concat(delivery.attestations[0].signatures, honest);
        rejectsSignatures(delivery);
    }

    // Multichain, 2023: every server was in one person's hands, and went when that person did.

    function testMultichainAnyTwoOperatorsCanVanish() public {
        for (uint256 j = 1; j < 5; j++) {
            for (uint256 i; i < j; i++) {
                submit(end, deliveryOf(end, inLane(0, entry(bob, UNIT)), 0x1f ^ (1 << i | 1 << j)));
            }
        }
        vm.assertEq(token.balanceOf(bob), 10 * UNIT);
    }

    // Poly Network, 2021: a bridged message called the bridge itself, and replaced its signers.

    function testPolyAnEntryNeverCallsItsRecipient() public {
        vm.etch(bob, hex"fe"); // Any call would fail.
        submit(end, signed(inLane(0, bytes.concat(entry(bob, UNIT), entry(address(end), UNIT)))));
        vm.assertEq(token.balanceOf(bob), UNIT);

        vm.expectRevert(err(IGoverned.NotAdmin.selector, address(end)));
        callAs(
            address(end),
            address(governance),
            abi.encodeCall(IGovernance.setSigners, (addressesOf(sortedKeys(100, 5)), 3))
        );
    }

    function testPolySignaturesDoNotCrossLedgersDeploymentsEpochsOrActions() public {
        Delivery memory delivery = simpleDelivery();
        Position[3] memory checkpoint = delivery.attestations[0].checkpoint;
        bytes32 message = Wire.hashCheckpoint(0, checkpoint);
        bytes32[5] memory elsewhere = [
            Wire.digest("Trestle", chainOf(otherThan(end)), address(inbox), message),
            Wire.digest("Trestle", chainOf(end), address(otherThan(end).inbox()), message),
            Wire.digest("Trestle", chainOf(end), address(inbox), Wire.hashCheckpoint(1, checkpoint)),
            Wire.digest("Test Dollar", chainOf(end), address(inbox), message),
            message
        ];
        for (uint256 i; i < elsewhere.length; i++) {
            delivery.attestations[0].signatures = signAll(elsewhere[i], QUORUM);
            rejectsSignatures(delivery);
        }
    }

    function testPolySignaturesDoNotFollowAForkOfTheLedger() public {
        Delivery memory delivery = simpleDelivery();
        vm.chainId(chainOf(end) + 100);
        rejectsSignatures(delivery);
    }

    // Qubit, 2022: the token at address zero "accepted" every transfer.

    function testQubitNoEscrowOverATokenWithoutCode() public {
        on(vault);
        bytes memory args = abi.encode(vault, governance, 0, PAYOUT_GAS);
        vm.expectRevert(err(IEscrow.NotAToken.selector, 0));
        this.deploy("Escrow", args);
    }

    // Gravity, 2026: fields joined as text let two claims share a hash.

    function testGravityEveryBitOfACheckpointIsSigned(Position[3] memory checkpoint, uint256 lane, uint256 bit)
        public
        view
    {
        bytes32 digest = inbox.checkpointDigest(checkpoint);
        vm.assertEq(digest, digestOf(end, checkpoint));

        (lane, bit) = (lane % 3, bound(bit, 0, 319));
        if (bit < 256) checkpoint[lane].hash ^= bytes32(1 << bit);
        else checkpoint[lane].count ^= uint64(1 << (bit - 256));
        vm.assertNotEq(inbox.checkpointDigest(checkpoint), digest);
    }

    function testGravitySignedEntriesCannotBeRegroupedOrReordered() public {
        (bytes memory first, bytes memory second) = (entry(bob, UNIT), entry(mallory, 2 * UNIT));
        Delivery memory delivery = signed(inLane(0, bytes.concat(first, second)));
        rewrite(delivery, 0, 0, bytes.concat(second, first));
        rejects(delivery, err(IDelivery.HashMismatch.selector, 0));

        delivery = signed(inLane(0, first));
        Position[3] memory checkpoint = delivery.attestations[0].checkpoint;
        (checkpoint[0], checkpoint[1]) = (checkpoint[1], checkpoint[0]);
        rejectsSignatures(delivery);
    }

    function rotate() private {
        signerKeys = sortedKeys(10, 5);
        govern(governance, abi.encodeCall(IGovernance.setSigners, (addressesOf(signerKeys), 3)));
    }

    /// @dev A signature over something else recovers to a stranger, who may or may not be in order.
    function rejectsSignatures(Delivery memory delivery) private {
        (bool ok, bytes memory reason) = address(end).call(callOf(end, delivery));
        vm.assertFalse(ok);
        bytes4 cause = bytes4(reason);
        vm.assertTrue(cause == IGovernance.NotASigner.selector || cause == IGovernance.SignersNotAscending.selector);
    }
}

contract IncidentsAtVaultTest is IncidentsTest, AtVault {}

contract IncidentsAtMinterTest is IncidentsTest, AtMinter {}
