// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IDelivery} from "../../src/interfaces/IDelivery.sol";
import {IGovernance} from "../../src/interfaces/IGovernance.sol";
import {BURN, DEPOSIT, Position} from "../../src/interfaces/Types.sol";
import {vm} from "../support/Vm.sol";
import {Delivery, Entry, Wire} from "../support/Wire.sol";
import {Coordinators} from "./Coordinators.sol";

/// @notice The actions of someone who holds signers' keys. They are never rotated, so a repaired bridge is robbed again.
abstract contract Thief is Coordinators {
    function stolenKeys() internal pure virtual returns (uint256);

    /// @dev Forges in rounds, as the burst bucket refills and as the day rolls over.
    function steal(uint256 seed) public action(seed) {
        uint256 to = draw(0, 1);
        for (uint256 rounds = draw(1, 4); rounds > 0; rounds--) {
            Offer[3] memory offers = [forge(to, 0), forge(to, 1), forge(to, 2)];
            if (stolenKeys() < 3) bluff(to, build(to, offers, stolenMask()));
            else if (offer(to, offers, gasleft())) robbed = true;
            if (rounds == 1) break;
            if (oneIn(4)) waitForRollover();
            else pass(oneIn(2) ? 40 : draw(0, 40));
        }
    }

    function stolenMask() internal pure returns (uint256) {
        return (1 << stolenKeys()) - 1;
    }

    /// @dev The call must fail for its signatures.
    function expectUnsigned(address caller, address target, bytes memory call, string memory rule) internal {
        bytes4 refusal = errorOf(caller, target, call);
        bool isUnsigned = refusal == IGovernance.TooFewSignatures.selector
            || refusal == IGovernance.SignersNotAscending.selector || refusal == IGovernance.NotASigner.selector;
        check(isUnsigned, rule, "a call got past the check of signatures that a quorum did not give for it");
        reached["bad signatures"]++;
    }

    function expectUnsigned(uint256 to, Delivery memory delivery) internal {
        on(endOf(to));
        mine(12);
        if (!sides[to].paused) expectUnsigned(mallory, address(endOf(to)), callOf(endOf(to), delivery), "P4");
    }

    /// @dev Forgeries, mixed with a genuine entry out of its turn. To an inbox, a too-deep reorg looks the same.
    function forge(uint256 to, uint8 lane) private returns (Offer memory run) {
        Lane storage inbound = sides[to].inbound[lane];
        run.items = new Item[](draw(1, 3));
        for (uint256 i; i < run.items.length; i++) {
            Entry memory entry = Entry(to == VAULT ? BURN : DEPOSIT, anyUser(), 0, anyUser(), anyAmount(lane));
            // The other deposits have expired, to draw a real refund, as one to a dead end does.
            if (to == MINTER && oneIn(2)) entry.detail = type(uint40).max;
            if (to == MINTER && oneIn(6)) entry.recipient = address(mint);
            run.items[i] = open(entry, true);
        }
        // The entry that is next in turn is left alone, or one run could have it twice.
        if (inbound.sent.length > inbound.agreed + 1 && oneIn(2)) {
            Item memory genuine = inbound.sent[draw(inbound.agreed + 1, inbound.sent.length - 1)];
            if (!transfers[genuine.id].settled[to]) run.items[draw(0, run.items.length - 1)] = genuine;
        }
        (run.start, run.limit) = (inbound.cursor.count, type(uint32).max);
        run.end = Wire.fold(inbound.cursor, packed(run.items, 0, run.items.length));
    }

    /// @dev Tries to pass a delivery that has too few signatures.
    function bluff(uint256 to, Delivery memory delivery) private {
        IDelivery.Attestation memory forged = delivery.attestations[0];
        Position[3] memory empty = start(endOf(1 - to));
        IDelivery.Attestation memory honest = attest(endOf(to), empty, QUORUM);
        uint256 trick = draw(0, 4);
        if (trick == 1) {
            forged.signatures = bytes.concat(forged.signatures, forged.signatures, forged.signatures);
        } else if (trick == 2) {
            forged.signatures = paddedWithOutsiders(digestOf(endOf(to), forged.checkpoint));
        } else if (trick == 3) {
            forged.signatures = bytes.concat(forged.signatures, honest.signatures);
        } else if (trick == 4) {
            // A true checkpoint leads, and the lanes end at the forged one.
            delivery.attestations = new IDelivery.Attestation[](2);
            (delivery.attestations[0], delivery.attestations[1]) = (honest, forged);
            (delivery.runs[0].attestation, delivery.runs[1].attestation, delivery.runs[2].attestation) = (1, 1, 1);
        }
        expectUnsigned(to, delivery);
    }

    /// @dev The stolen keys and fresh ones, three in all and in proper order.
    function paddedWithOutsiders(bytes32 digest) private view returns (bytes memory signatures) {
        uint256 outsider = 100;
        for (uint256 i; i < 3; i++) {
            while (vm.addr(outsider) < vm.addr(signerKeys[2])) outsider++;
            signatures = bytes.concat(signatures, Wire.sign(i < stolenKeys() ? signerKeys[i] : outsider++, digest));
        }
    }
}
