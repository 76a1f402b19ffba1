// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IGoverned} from "../../src/interfaces/IGoverned.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Position} from "../../src/interfaces/Types.sol";
import {Endpoint} from "../support/Interfaces.sol";
import {vm} from "../support/Vm.sol";
import {Batch, Wire} from "../support/Wire.sol";
import {Users} from "./Users.sol";

/// @notice The actions of those who hold no key, but may submit whatever honest signers have published.
/// Every well-signed batch is forecast from the rules of delivery first, and any revert that was not fails the run.
abstract contract Coordinators is Users {
    /// @param refusal The error that the batch must meet, or zero.
    struct Forecast {
        bytes4 refusal;
        IInbox.Cursor[3] cursors;
        uint256 value;
    }

    mapping(Endpoint to => mapping(uint256 lane => mapping(uint256 number => bool))) internal voids;
    /// @dev The longest prefix of each lane that an inbox has consumed just as the source has it.
    mapping(Endpoint to => uint64[3]) internal agreed;
    bool private payoutsStopped;

    function deliverHonestly(uint256 seed) public action(seed) {
        Endpoint to = anyEnd();
        check(to, latestBatch(to));
    }

    /// @dev Leads with any checkpoint, and gives each lane the same one, another one, or nothing.
    function deliverCrookedly(uint256 seed) public action(seed) {
        Endpoint to = anyEnd();
        Batch memory batch;
        batch.attestations = new IInbox.Attestation[](2);
        batch.attestations[0] = attest(to, recentCheckpoint(to), QUORUM << draw(0, 2));
        batch.attestations[1] = attest(to, recentCheckpoint(to), QUORUM);

        Position[3] memory cursors = positions(to);
        for (uint256 lane; lane < 3; lane++) {
            batch.runs[lane].attestation = oneIn(5) ? 1 : 0;
            if (oneIn(4)) continue;
            uint256 end = batch.attestations[batch.runs[lane].attestation].checkpoint[lane].count;
            uint256 first = Math.min(end, oneIn(2) ? cursors[lane].count : draw(0, cursors[lane].count + 1));
            batch.runs[lane].entries = Wire.slice(queued[otherThan(to)][lane], first, end);
        }
        check(to, batch);
    }

    /// @dev Offers ever more gas until the batch goes through. The books notice if that changed an outcome.
    function deliverStarved(uint256 seed) public action(seed) {
        Endpoint to = anyEnd();
        Batch memory batch = latestBatch(to);
        Forecast memory expected = forecast(to, batch);
        if (expected.refusal != 0) return;

        for (uint256 gas = draw(50_000, 100_000); attempt(mallory, to, deliverCall(batch), gas) != 0; gas += gas / 6) {
            vm.assertLe(gas, 16_777_216, "no amount of gas was enough");
            reached["starved"]++;
        }
        confirm(to, expected);
    }

    /// @dev Delivers while the bridge is paused, the dollar is paused, or the vault is blocklisted.
    function deliverInOutage(uint256 seed) public action(seed) {
        if (oneIn(3)) {
            Endpoint to = anyEnd();
            must(monitor, to, abi.encodeCall(IGoverned.pause, ()));
            check(to, latestBatch(to));
            return must(admin, to, abi.encodeCall(IGoverned.resume, ()));
        }
        bool wholeToken = oneIn(2);
        wholeToken ? dollar.pause() : dollar.blacklist(address(vault));
        payoutsStopped = true;
        check(vault, latestBatch(vault));
        payoutsStopped = false;
        wholeToken ? dollar.unpause() : dollar.unBlacklist(address(vault));
    }

    /// @dev Submits a well-signed batch, and tells whether it went through.
    function check(Endpoint to, Batch memory batch) internal returns (bool) {
        Forecast memory expected = forecast(to, batch);
        bytes4 refusal = attempt(mallory, to, deliverCall(batch), gasleft());
        if (refusal != 0) vm.assertEq(refusal, expected.refusal, "an unexpected revert");
        else if (expected.refusal != 0) surprise = "a batch went through that should have been refused";

        if (expected.refusal == IInbox.LaneLeftShort.selector) reached["hog refused"]++;
        if (expected.refusal == IVault.VaultCannotPay.selector) reached["vault could not pay"]++;
        if (refusal == 0) confirm(to, expected);
        return refusal == 0;
    }

    function latestBatch(Endpoint to) internal view returns (Batch memory batch) {
        Position[3][] storage list = checkpoints[otherThan(to)];
        batch.attestations = new IInbox.Attestation[](1);
        batch.attestations[0] = attest(to, list[list.length - 1], QUORUM);
        for (uint256 lane; lane < 3; lane++) {
            batch.runs[lane].entries = queued[otherThan(to)][lane];
        }
    }

    function deliverCall(Batch memory batch) internal pure returns (bytes memory) {
        return abi.encodeCall(IInbox.deliver, (batch.attestations, batch.runs));
    }

    /// @dev The first `count` entries of a lane that leads to `to`.
    function truePrefix(Endpoint to, uint8 lane, uint256 count) internal view returns (Position memory) {
        Endpoint from = otherThan(to);
        return Wire.fold(start(from, lane), Wire.slice(queued[from][lane], 0, count));
    }

    function amountAt(bytes memory entries, uint256 index) internal pure returns (uint48 amount) {
        uint256 offset = index * Wire.ENTRY_SIZE + 41;
        assembly {
            amount := shr(208, mload(add(add(entries, 32), offset)))
        }
    }

    function recentCheckpoint(Endpoint to) private returns (Position[3] memory) {
        Position[3][] storage list = checkpoints[otherThan(to)];
        uint256 last = list.length - 1;
        return list[oneIn(2) ? last : draw(Math.saturatingSub(last, 4), last)];
    }

    function confirm(Endpoint to, Forecast memory expected) private {
        IInbox.Cursor[3] memory cursors = to.cursors();
        if (keccak256(abi.encode(cursors)) != keccak256(abi.encode(expected.cursors))) surprise = "a cursor is wrong";
        for (uint8 lane; lane < 3; lane++) {
            uint64 count = cursors[lane].count;
            if (count < cursors[lane].due) reached["lane behind"]++;
            if (count == agreed[to][lane] || count > Wire.count(queued[otherThan(to)][lane])) continue;
            if (truePrefix(to, lane, count).hash == cursors[lane].hash) agreed[to][lane] = count;
        }
    }

    function forecast(Endpoint to, Batch memory batch) private returns (Forecast memory result) {
        result.cursors = to.cursors();
        bytes32 before = keccak256(abi.encode(positions(to)));
        if (to.paused()) result.refusal = IGoverned.BridgePaused.selector;

        Position[3] memory afterwards;
        for (uint8 lane; lane < 3 && result.refusal == 0; lane++) {
            result.refusal = forecastLane(to, batch, lane, result);
            afterwards[lane] = Position(result.cursors[lane].count, result.cursors[lane].hash);
        }
        if (result.refusal == 0 && keccak256(abi.encode(afterwards)) == before) {
            result.refusal = IInbox.NothingDelivered.selector;
        }
    }

    function forecastLane(Endpoint to, Batch memory batch, uint8 lane, Forecast memory result)
        private
        returns (bytes4 refusal)
    {
        IInbox.Cursor memory cursor = result.cursors[lane];
        Position memory end = batch.attestations[batch.runs[lane].attestation].checkpoint[lane];
        uint64 goal = batch.attestations[0].checkpoint[lane].count;
        if (end.count > goal) return IInbox.RunPastCheckpoint.selector;

        bool mayFallShort = cursor.count < cursor.due;
        if (batch.runs[lane].entries.length > 0 && end.count > cursor.count) {
            refusal = forecastRun(to, batch.runs[lane].entries, lane, end, result);
            if (refusal != 0) return refusal;
            if (cursor.count < end.count) mayFallShort = true;
        } else if (mayFallShort && cursor.count < goal) {
            reached["backlog left out"]++;
        }
        if (cursor.count >= goal) return 0;
        if (!mayFallShort) return IInbox.LaneLeftShort.selector;
        if (goal > cursor.due) cursor.due = goal;
    }

    function forecastRun(Endpoint to, bytes memory run, uint8 lane, Position memory end, Forecast memory result)
        private
        returns (bytes4 refusal)
    {
        IInbox.Cursor memory cursor = result.cursors[lane];
        if (end.count - cursor.count > Wire.count(run)) return IInbox.MissingEntries.selector;
        run = Wire.slice(run, Wire.count(run) - (end.count - cursor.count), Wire.count(run));
        if (Wire.fold(Position(cursor.count, cursor.hash), run).hash != end.hash) return IInbox.HashMismatch.selector;

        // The room is the inbox's own word. P4 bounds it from above and from below.
        uint256 room = to.allowance().room[lane];
        for (uint256 i; i < Wire.count(run); i++) {
            if (voids[to][lane][cursor.count + 1]) {
                reached["void"]++;
            } else {
                if (result.value + amountAt(run, i) > room) break;
                if (payoutsStopped) return IVault.VaultCannotPay.selector;
                result.value += amountAt(run, i);
                cursor.value += amountAt(run, i);
            }
            cursor.count++;
            cursor.hash = keccak256(abi.encodePacked(cursor.hash, Wire.slice(run, i, i + 1)));
        }
    }
}
