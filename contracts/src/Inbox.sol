// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {Config, Entry, LANES, Position, Tally} from "./interfaces/Types.sol";
import {Caps} from "./libraries/Caps.sol";
import {Entries} from "./libraries/Entries.sol";
import {Quorum} from "./Quorum.sol";

abstract contract Inbox is Quorum, ReentrancyGuardTransient {
    using Caps for Caps.State;
    using Entries for Entry;
    using SafeCast for uint256;

    Cursor[3] private _cursors;
    Caps.State private _caps;
    mapping(uint64 index => uint256 bits)[3] private _voids;

    constructor(Config memory config) {
        _setCaps(config.dailyCap, config.burstCap);
        for (uint8 lane; lane < LANES; lane++) {
            _cursors[lane].hash = Entries.seed(config.remoteChainId, config.remote, block.chainid, address(this), lane);
        }
    }

    function setCaps(uint64 dailyCap, uint64 burstCap) external timelocked {
        _setCaps(dailyCap, burstCap);
    }

    function lowerCaps(uint64 dailyCap, uint64 burstCap) external onlyAdmin {
        if (dailyCap > _caps.daily || burstCap > _caps.burst) revert NotLower();
        _setCaps(dailyCap, burstCap);
    }

    function cursors() public view returns (Cursor[3] memory) {
        return _cursors;
    }

    function isConsumed(uint8 lane, uint64 number) external view returns (bool) {
        return number != 0 && number <= _cursors[lane].count;
    }

    function isVoid(uint8 lane, uint64 number) public view returns (bool) {
        return _isMarked(_voids[lane][number >> 8], number);
    }

    function allowance() public view returns (Allowance memory left) {
        (uint256 dailySpent, uint256 burstSpent) = _caps.spent();
        (left.dailyCap, left.burstCap) = (_caps.daily, _caps.burst);
        left.dailyLeft = Math.saturatingSub(left.dailyCap, dailySpent).toUint64();
        left.burstLeft = Math.saturatingSub(left.burstCap, burstSpent).toUint64();
        for (uint8 lane; lane < LANES; lane++) {
            left.room[lane] = _caps.room(lane).toUint64();
        }
    }

    /// @dev Whether this inbox takes entries of that kind.
    function _accepts(uint8 kind) internal pure virtual returns (bool);

    /// @dev Carries out one entry. It must not revert over anything about the recipient,
    /// or one transfer could freeze its lane.
    function _settle(uint8 lane, uint64 number, Entry memory entry) internal virtual;

    function _deliver(Attestation[] calldata attestations, Run[3] calldata runs) internal whenRunning nonReentrant {
        if (attestations.length == 0) revert NoAttestation();
        for (uint256 i; i < attestations.length; i++) {
            _verify(attestations[i]);
        }

        bool progressed;
        for (uint8 lane; lane < LANES; lane++) {
            Cursor storage cursor = _cursors[lane];
            (uint64 before, uint64 goal) = (cursor.count, attestations[0].checkpoint[lane].count);
            Position calldata end = attestations[runs[lane].attestation].checkpoint[lane];
            // SECURITY: with a newer checkpoint of its own, one lane could take the slot and leave the others.
            if (end.count > goal) revert RunPastCheckpoint(lane);

            bool capped = _advance(lane, end, runs[lane].entries);
            progressed = progressed || cursor.count != before;

            if (cursor.count >= goal) continue;
            if (!capped && before >= cursor.due) revert LaneLeftShort(lane, cursor.count, goal);
            if (goal > cursor.due) cursor.due = goal;
        }
        if (!progressed) revert NothingDelivered();
    }

    /// @dev A repair pays nobody. What is still due goes through `deliver`, signed anew and under the caps.
    function _repair(Repair calldata plan) internal {
        if (!paused) revert BridgeNotPaused();
        if (plan.epoch != epoch) revert StalePlan();

        for (uint8 lane; lane < LANES; lane++) {
            if (plan.found[lane] != _cursors[lane].hash) revert StalePlan();
            Tally calldata to = plan.cursors[lane];
            _cursors[lane] = Cursor(to.count, 0, to.value, to.hash);
        }
        for (uint256 i; i < plan.voids.length; i++) {
            _voids[plan.voids[i].lane][plan.voids[i].index] = plan.voids[i].bits;
        }
        // SECURITY: honest signatures over an orphaned branch would fold from the rewound cursor again.
        epoch++;
        emit Repaired(epoch, plan);
    }

    /// @dev Moves one lane toward `end`, and tells whether a cap stopped it.
    function _advance(uint8 lane, Position calldata end, bytes calldata entries) private returns (bool capped) {
        Cursor storage cursor = _cursors[lane];
        if (entries.length % Entries.SIZE != 0) revert MalformedEntries(lane, entries.length);
        if (entries.length == 0 || end.count <= cursor.count) return false;

        uint256 freshLength = (end.count - cursor.count) * Entries.SIZE;
        if (freshLength > entries.length) revert MissingEntries(lane, cursor.count);
        bytes calldata fresh = entries[entries.length - freshLength:];
        // SECURITY: starting from the stored hash keeps an honest batch from papering over a forgery.
        if (Entries.fold(cursor.hash, fresh) != end.hash) revert HashMismatch(lane);

        (uint256 length, uint256 value) = _consume(lane, cursor.count, fresh);
        if (length == 0) return true;
        capped = length < freshLength;

        _caps.spend(value);
        cursor.count += (length / Entries.SIZE).toUint64();
        cursor.value += value.toUint128();
        cursor.hash = capped ? Entries.fold(cursor.hash, fresh[:length]) : end.hash;
        emit Delivered(lane, cursor.count, cursor.hash, fresh[:length]);
    }

    /// @dev Settles the entries after `number` while the caps allow. Returns their length in bytes, and their value.
    function _consume(uint8 lane, uint64 number, bytes calldata entries)
        private
        returns (uint256 length, uint256 value)
    {
        uint256 room = _caps.room(lane);
        (uint256 least, uint256 most) = Entries.range(lane);
        uint256 voids = _voids[lane][number >> 8];
        Entry memory entry;
        // Nothing overflows: `number` ends at a checkpoint's count, and `value` stays within `room`.
        unchecked {
            for (; length < entries.length; length += Entries.SIZE) {
                number++;
                entry.read(entries, length);
                uint256 amount = entry.amount;
                if (!_accepts(entry.kind) || amount < least || amount > most) revert EntryDoesNotFitLane(lane, number);

                if (number & 255 == 0) voids = _voids[lane][number >> 8];
                if (_isMarked(voids, number)) {
                    emit Voided(lane, number);
                    continue;
                }
                if (value + amount > room) break;

                value += amount;
                _settle(lane, number, entry);
            }
        }
    }

    function _isMarked(uint256 voids, uint64 number) private pure returns (bool) {
        return (voids >> (number & 255)) & 1 == 1;
    }

    function _setCaps(uint64 dailyCap, uint64 burstCap) private {
        // A transfer that could never fit would block its lane for good.
        uint256 lower = Math.min(dailyCap, burstCap);
        if (Caps.shared(lower) < Entries.MAX_AMOUNT) revert CapTooLow(lower);
        _caps.set(dailyCap, burstCap);
        emit CapsSet(dailyCap, burstCap);
    }
}
