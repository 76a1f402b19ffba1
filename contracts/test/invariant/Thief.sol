// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {IControls} from "../../src/interfaces/IControls.sol";
import {IGovernance} from "../../src/interfaces/IGovernance.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {BURN, DEPOSIT, Entry, Position} from "../../src/interfaces/Types.sol";
import {Endpoint} from "../support/Interfaces.sol";
import {vm} from "../support/Vm.sol";
import {Batch, Wire} from "../support/Wire.sol";
import {Coordinators} from "./Coordinators.sol";

/// @notice The actions of someone who holds signers' keys, and the repair that follows.
/// The keys are never rotated, so that a repaired bridge is robbed and repaired again.
abstract contract Thief is Coordinators {
    /// @dev Whether a quorum of stolen keys has delivered since the last repair.
    bool internal robbed;
    mapping(Endpoint => mapping(address creditor => uint256)) private voided;
    mapping(Endpoint => bytes32) private repairedTo;
    mapping(Endpoint => bytes) private deliveredTo;

    function stolenKeys() internal pure virtual returns (uint256);

    /// @dev Forges in rounds, as the burst bucket refills and as the day rolls over.
    function steal(uint256 seed) public action(seed) {
        Endpoint to = anyEnd();
        for (uint256 rounds = draw(1, 4); rounds > 0; rounds--) {
            bytes[3] memory entries = [forgeRun(to, 0), forgeRun(to, 1), forgeRun(to, 2)];
            Batch memory batch = batchOf(to, entries, (1 << stolenKeys()) - 1);
            if (stolenKeys() < 3) bluff(to, batch);
            else if (check(to, batch)) robbed = true;
            if (rounds == 1) break;
            if (oneIn(4)) waitForRollover(to);
            else pass(oneIn(2) ? 40 : draw(0, 40));
        }
    }

    /// @dev Also repairs a bridge that needs none, which must do no harm.
    function repair(uint256 seed) public action(seed) {
        if (robbed || oneIn(4)) repairBothEnds();
    }

    function repairBothEnds() internal {
        Batch memory stale = latestBatch(minter);
        must(monitor, vault, abi.encodeCall(IControls.pause, ()));
        must(monitor, minter, abi.encodeCall(IControls.pause, ()));

        IVault.Debt[] memory forged = new IVault.Debt[](USERS);
        for (uint256 i; i < USERS; i++) {
            uint256 amount = forgedDebt[user(i)];
            forged[i] = IVault.Debt(user(i), SafeCast.toInt256(amount));
            if (amount > 0) reached["debt voided"]++;
            loot -= amount;
            debt[user(i)] -= amount;
            voided[vault][user(i)] += amount;
            forgedDebt[user(i)] = 0;
        }
        dollar.mint(address(vault), loot);
        govern(minter, abi.encodeCall(IMinter.repair, (plan(minter))));
        govern(vault, abi.encodeCall(IVault.repair, (plan(vault), forged, backed.totalSupply() + inFlight())));
        tryToRaiseADebt();
        if (robbed) reached[reached["repair"] == 0 ? "repair" : "second repair"]++;
        (loot, robbed) = (0, false);

        resume(vault);
        resume(minter);
        expectBadSignatures(attempt(mallory, minter, deliverCall(stale), gasleft()));
    }

    /// @dev An admin may take back what repairs have voided, and not a millionth more. Neither call is kept.
    function tryToRaiseADebt() private {
        IInbox.Repair memory next = emptyPlan(vault);
        next.basis[1].consumed = abi.decode(deliveredTo[vault], (Position[3]));
        IVault.Debt[] memory debts = new IVault.Debt[](1);
        for (uint256 i; i < 2 * USERS; i++) {
            uint256 amount = voided[vault][user(i / 2)] + i % 2;
            if (amount <= 1 && i > 1) continue;
            uint256 before = vm.snapshotState();
            dollar.mint(address(vault), amount);
            debts[0] = IVault.Debt(user(i / 2), -SafeCast.toInt256(amount));
            bytes memory call = abi.encodeCall(IVault.repair, (next, debts, 0));
            giveNotice(vault, call);
            vm.prank(admin);
            (bool ok,) = address(vault).call(call);
            vm.revertToState(before);
            if (ok != (i % 2 == 0)) breach[4] = "P4: a repair restores something other than what was voided";
        }
    }

    /// @dev Rewinds each lane to where it last agreed with the source, and voids what must not take effect after that.
    function plan(Endpoint to) private returns (IInbox.Repair memory result) {
        result = emptyPlan(to);
        // A repair that follows no delivery states the cursors that the last delivery left.
        IInbox.Progress memory inbound = result.basis[isVault(to) ? 1 : 0];
        if (keccak256(abi.encode(inbound.consumed)) == repairedTo[to]) {
            inbound.consumed = abi.decode(deliveredTo[to], (Position[3]));
        }
        deliveredTo[to] = abi.encode(inbound.consumed);
        result.voids = new IInbox.VoidWord[](3);
        for (uint8 lane; lane < 3; lane++) {
            Position memory prefix = truePrefix(to, lane, agreed[to][lane]);
            (result.cursors[lane], result.values[lane]) = (prefix, 0);
            result.voids[lane].lane = lane;

            bytes memory entries = queued[otherThan(to)][lane];
            require(Wire.count(entries) < 256, "a lane outgrew one word of void marks: lower the depth");
            for (uint256 number = 1; number <= Wire.count(entries); number++) {
                uint48 amount = amountAt(entries, number - 1);
                bool marked = number > prefix.count && (transfers[amount].forged || isSettled(to, amount));
                if (marked) reached[transfers[amount].forged ? "refund voided" : "mixed batch"]++;
                voids[to][lane][number] = marked;
                if (marked) result.voids[lane].bits |= 1 << number;
                if (marked || number <= prefix.count) result.values[lane] += amount;
            }
        }
        repairedTo[to] = keccak256(abi.encode(result.cursors));
    }

    function isSettled(Endpoint to, uint256 amount) private view returns (bool) {
        Transfer storage transfer = transfers[amount];
        return (isVault(to) ? transfer.payouts : transfer.mints + transfer.refunds) > 0;
    }

    /// @dev Forgeries, mixed with a genuine entry out of its turn. To an inbox, a too-deep reorg looks the same.
    function forgeRun(Endpoint to, uint8 lane) private returns (bytes memory run) {
        for (uint256 n = draw(lane == 2 ? 1 : 0, 2); n > 0; n--) {
            run = bytes.concat(run, forgeEntry(to, lane));
        }
        bytes memory entries = queued[otherThan(to)][lane];
        if (Wire.count(entries) <= agreed[to][lane]) return run;
        uint256 index = draw(agreed[to][lane], Wire.count(entries) - 1);
        if (isSettled(to, amountAt(entries, index))) return run;

        bytes memory genuine = Wire.slice(entries, index, index + 1);
        if (stolenKeys() >= 3 && oneIn(2)) {
            genuine[Wire.ENTRY_SIZE - 1] ^= 0x0c; // A reorg restamps a deadline, and renumbers a refund's deposit.
            transfers[amountAt(entries, index)].tampered = true;
        }
        return oneIn(2) ? bytes.concat(genuine, run) : bytes.concat(run, genuine);
    }

    /// @dev Half of the deposits have expired, to draw a real refund. A blocked accomplice makes a payout a debt.
    function forgeEntry(Endpoint to, uint8 lane) private returns (bytes memory) {
        Entry memory entry = Entry(isVault(to) ? BURN : DEPOSIT, anyUser(), anyUser(), 0, 0);
        entry.amount = open(entry.kind, entry.sender, entry.recipient, lane);
        if (!isVault(to) && oneIn(2)) entry.detail = type(uint40).max;
        (transfers[entry.amount].forged, transfers[entry.amount].deadline) = (true, entry.detail);
        return Wire.pack(entry);
    }

    /// @dev Tries to pass a batch that has too few signatures.
    function bluff(Endpoint to, Batch memory batch) private {
        IInbox.Attestation memory forged = batch.attestations[0];
        IInbox.Attestation memory honest = latestBatch(to).attestations[0];
        uint256 trick = draw(0, 5);
        if (trick == 1) {
            forged.signatures = bytes.concat(forged.signatures, forged.signatures, forged.signatures);
        } else if (trick == 2) {
            forged.signatures = paddedWithOutsiders(digestOf(to, forged.checkpoint));
        } else if (trick == 3) {
            forged.signatures = bytes.concat(forged.signatures, honest.signatures);
        } else if (trick == 4) {
            // A true checkpoint leads, and the lanes end at the forged one.
            batch.attestations = new IInbox.Attestation[](2);
            (batch.attestations[0], batch.attestations[1]) = (honest, forged);
            (batch.runs[0].attestation, batch.runs[1].attestation, batch.runs[2].attestation) = (1, 1, 1);
        } else if (trick == 5) {
            // True signatures, over entries of which one has had its recipient changed.
            batch = latestBatch(to);
            bytes memory entries = batch.runs[anyLane()].entries;
            if (entries.length > 0) entries[entries.length - 12] ^= 0x01;
            check(to, batch);
            return;
        }
        expectBadSignatures(attempt(mallory, to, deliverCall(batch), gasleft()));
    }

    /// @dev The stolen keys and fresh ones, three in all and in proper order.
    function paddedWithOutsiders(bytes32 digest) private view returns (bytes memory signatures) {
        uint256 outsider = 100;
        for (uint256 i; i < 3; i++) {
            while (vm.addr(outsider) < vm.addr(signerKeys[2])) outsider++;
            signatures = bytes.concat(signatures, Wire.sign(i < stolenKeys() ? signerKeys[i] : outsider++, digest));
        }
    }

    function expectBadSignatures(bytes4 refusal) private {
        bool forItsSignatures = refusal == IGovernance.TooFewSignatures.selector
            || refusal == IGovernance.SignersNotAscending.selector || refusal == IGovernance.NotASigner.selector;
        if (forItsSignatures) reached["bad signatures"]++;
        else if (refusal == 0) breach[4] = "P4: a batch passed without a quorum of this epoch";
        else surprise = "a batch got past the check of its bad signatures";
    }
}
