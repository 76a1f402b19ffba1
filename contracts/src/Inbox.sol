// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {Controls} from "./Controls.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {CapLimits, CHUNK_SIZE, Config, LANES, Position, Tally} from "./interfaces/Types.sol";
import {Caps} from "./libraries/Caps.sol";
import {Entries, EntryRef} from "./libraries/Entries.sol";
import {TypedData} from "./libraries/TypedData.sol";

abstract contract Inbox is Controls, IInbox, ReentrancyGuardTransient {
    using Caps for Caps.State;
    using SafeCast for uint256;

    /// @dev The entries of one lane that a delivery will consume, and the lane's running hash after each.
    struct Admitted {
        EntryRef first;
        uint256 count;
        bytes32[] hashes;
        bool hasGap;
    }

    bytes32 private constant POSITION_TYPE = keccak256("Position(uint64 count,bytes32 hash)");
    bytes32 private constant CHECKPOINT_TYPE =
        keccak256("Checkpoint(uint64 epoch,Position[] lanes)Position(uint64 count,bytes32 hash)");

    /// @dev The transient slot that gathers `Delivered`'s mask. Unlike a result of `_settle`, it costs a credited entry nothing.
    uint256 private constant UNCREDITED_SLOT = 1 << 160;

    bool internal immutable ONE_DELIVERY_PER_BLOCK;

    uint64 public epoch;
    uint32 internal _checkpointSize;
    uint64 internal _repairedAt;
    uint64 internal _deliveredAt;
    Tally[3] internal _cursors;
    Caps.State internal _caps;
    mapping(uint256 index => uint256 bits)[3] private _voids;

    constructor(Config memory config) {
        ONE_DELIVERY_PER_BLOCK = config.oneDeliveryPerBlock;
        _checkCaps(config.caps);
        _caps.limits = config.caps;
        _setCheckpointSize(config.checkpointSize);
        for (uint8 lane; lane < LANES; lane++) {
            _cursors[lane].hash = Entries.seed(config.remoteChainId, config.remote, block.chainid, address(this), lane);
        }
    }

    function setCaps(CapLimits calldata limits) external timelocked {
        _setCaps(limits);
    }

    function lowerCaps(CapLimits calldata limits) external onlyAdmin {
        CapLimits storage old = _caps.limits;
        if (limits.daily > old.daily || limits.burst > old.burst || limits.refillSeconds < old.refillSeconds) {
            revert NotLower();
        }
        _setCaps(limits);
    }

    function setCheckpointSize(uint32 size) external timelocked {
        _setCheckpointSize(size);
    }

    function hourlySpending() public view returns (uint256[25] memory) {
        return _caps.hourly();
    }

    function voidWords(uint8 lane, uint64 index, uint256 count) external view returns (uint256[] memory words) {
        words = new uint256[](count);
        for (uint256 i; i < count; i++) {
            words[i] = _voids[lane][index + i];
        }
    }

    function cursors() public view returns (Tally[3] memory) {
        return _cursors;
    }

    function allowance() public view returns (Allowance memory left) {
        left.limits = _caps.limits;
        for (uint8 lane; lane < LANES; lane++) {
            (uint256 daily, uint256 burst) = _caps.room(lane);
            (left.dailyRoom[lane], left.burstRoom[lane]) = (daily.toUint64(), burst.toUint64());
        }
    }

    function checkpointDigest(Position[3] calldata checkpoint) public view returns (bytes32) {
        bytes32[3] memory lanes;
        for (uint8 lane; lane < LANES; lane++) {
            lanes[lane] = keccak256(abi.encode(POSITION_TYPE, checkpoint[lane]));
        }
        return TypedData.digest(abi.encode(CHECKPOINT_TYPE, epoch, keccak256(abi.encode(lanes))));
    }

    /// @dev Tells whether this inbox takes entries of that kind.
    function _accepts(uint256 kind) internal pure virtual returns (bool);

    /// @dev Tells whether settling the entry now would count toward the daily cap.
    function _spendsDailyCap(EntryRef entry) internal view virtual returns (bool);

    /// @dev Announces an entry that `_settle` will be given. A delivery announces all its entries before it settles any.
    function _expect(EntryRef entry) internal virtual {}

    /// @dev Carries out one entry. It must not revert over anything about the recipient,
    /// or one transfer could freeze its lane. If it does not credit the recipient, it must call `_markUncredited`.
    function _settle(uint8 lane, uint256 number, EntryRef entry) internal virtual;

    /// @dev Tells whether a delivery with that limit is free of the rule for small deliveries.
    function _mayLeaveLanesShort(uint32) internal pure virtual returns (bool) {
        return false;
    }

    /// @dev Each lane consumes at most `limit` entries.
    function _deliver(Attestation[] calldata attestations, Run[3] calldata runs, uint32 limit)
        internal
        whenRunning
        nonReentrant
    {
        if (ONE_DELIVERY_PER_BLOCK) {
            if (_deliveredAt == _blockNumber()) revert AlreadyDeliveredInThisBlock();
            _deliveredAt = _blockNumber();
        }
        _verify(attestations);

        Admitted[3] memory admitted;
        for (uint8 lane; lane < LANES; lane++) {
            Position calldata end = attestations[runs[lane].attestation].checkpoint[lane];
            _admit(lane, end, runs[lane].entries, limit, admitted[lane]);
        }
        uint256 consumed;
        for (uint8 lane; lane < LANES; lane++) {
            consumed += _consume(lane, admitted[lane]);
        }
        if (consumed == 0) {
            for (uint8 lane; lane < LANES; lane++) {
                if (admitted[lane].hasGap) revert MissingEntries(lane, _cursors[lane].count);
            }
            revert NothingDelivered();
        }
        if (_mayLeaveLanesShort(limit)) return;
        if (ONE_DELIVERY_PER_BLOCK && consumed < _checkpointSize / 2) _checkNoLaneLeftShort(attestations);
    }

    function _verify(Attestation[] calldata attestations) internal view {
        if (attestations.length == 0) revert NoAttestation();
        for (uint256 i; i < attestations.length; i++) {
            governance.verify(checkpointDigest(attestations[i].checkpoint), attestations[i].signatures);
        }
    }

    function _hasRoomForLargest(uint8 lane) internal view returns (bool) {
        (uint256 daily, uint256 burst) = _caps.room(lane);
        return Math.min(daily, burst) >= _laneLimit(lane);
    }

    function _markUncredited(uint256 entryNumber) internal {
        assembly ("memory-safe") {
            let bit := mod(sub(entryNumber, 1), CHUNK_SIZE)
            tstore(UNCREDITED_SLOT, or(tload(UNCREDITED_SLOT), exp(2, bit)))
        }
    }

    /// @dev A repair pays nobody. What is still due goes through `deliver`, signed anew and under the caps.
    function _repair(Repair calldata plan) internal {
        if (!paused) revert BridgeNotPaused();
        if (plan.epoch != epoch) revert StalePlan();

        // SECURITY: without a new epoch, honest signatures over an orphaned branch would fold from the rewound cursor.
        emit Repaired(++epoch, _cursors, _repairedAt, msg.data);
        _repairedAt = _blockNumber();
        for (uint8 lane; lane < LANES; lane++) {
            if (plan.found[lane] != _cursors[lane].hash) revert StalePlan();
            _cursors[lane] = Tally(plan.cursors[lane].count, plan.values[lane], _repairedAt, plan.cursors[lane].hash);
        }
        for (uint256 i; i < plan.voids.length; i++) {
            _voids[plan.voids[i].lane][plan.voids[i].index] = plan.voids[i].bits;
        }
    }

    /// @dev Checks a run against the signed position `end`, and admits as much of it as `limit` and the caps allow.
    function _admit(uint8 lane, Position calldata end, bytes calldata run, uint32 limit, Admitted memory admitted)
        private
    {
        uint64 start = _cursors[lane].count;
        (EntryRef first, uint256 count, bool isWellFormed) = Entries.expand(run);
        if (!isWellFormed) revert MalformedEntries(lane, run.length);
        if (count == 0 || end.count <= start) return;

        uint256 fresh = end.count - start;
        // SECURITY: anyone can spend the caps ahead of a row of batches, and so stop one lane in the first. If the
        // later ones reverted over that lane, the others would be held up too, in every block.
        admitted.hasGap = fresh > count;
        if (admitted.hasGap) return;
        admitted.first = first.skip(count - fresh);
        // SECURITY: starting from the stored hash keeps an honest batch from papering over a forgery.
        admitted.hashes = Entries.fold(_cursors[lane].hash, admitted.first, fresh);
        if (admitted.hashes[fresh - 1] != end.hash) revert HashMismatch(lane);
        admitted.count = _charge(lane, start, start + Math.min(fresh, limit), admitted.first) - start;
    }

    /// @dev Checks the entries that follow `number`, up to `last`, and charges them to the caps until one does not fit.
    /// Returns the number of the last that was charged.
    function _charge(uint8 lane, uint256 number, uint256 last, EntryRef entry) private returns (uint256) {
        (uint256 dailyRoom, uint256 burstRoom) = _caps.room(lane);
        (uint256 daily, uint256 burst) = (dailyRoom, burstRoom);
        (uint256 floor, uint256 ceiling) = (_laneFloor(lane), _laneLimit(lane));
        uint256 voids = _voids[lane][number >> 8];
        // Nothing overflows: `number` ends just past a checkpoint's count, and no more than the room is subtracted.
        unchecked {
            for (; ++number <= last; entry = entry.skip(1)) {
                uint256 amount = entry.amount();
                if (!_accepts(entry.kind()) || amount <= floor || amount > ceiling) {
                    revert EntryDoesNotFitLane(lane, number.toUint64());
                }
                if (number & 255 == 0) voids = _voids[lane][number >> 8];
                if ((voids >> (number & 255)) & 1 == 1) continue;

                uint256 dailyCost = _spendsDailyCap(entry) ? amount : 0;
                if (amount > burst || dailyCost > daily) break;
                (daily, burst) = (daily - dailyCost, burst - amount);
                _expect(entry);
            }
            _caps.spend(dailyRoom - daily, burstRoom - burst);
            return number - 1;
        }
    }

    /// @dev Carries out a lane's admitted entries, a chunk at a time, and returns how many they were.
    function _consume(uint8 lane, Admitted memory admitted) private returns (uint256 done) {
        while (done < admitted.count) {
            uint256 size = Math.min(admitted.count - done, CHUNK_SIZE - _cursors[lane].count % CHUNK_SIZE);
            _consumeChunk(lane, admitted.first.skip(done), size, admitted.hashes[done + size - 1]);
            done += size;
        }
    }

    /// @dev Settles the admitted entries of one chunk. `hash` is the lane's running hash after the last of them.
    function _consumeChunk(uint8 lane, EntryRef entry, uint256 size, bytes32 hash) private {
        Tally memory cursor = _cursors[lane];
        bytes memory entries = entry.copy(size);
        (uint256 number, uint256 value) = (cursor.count, cursor.value);
        uint256 voids = _voids[lane][number >> 8];
        // Nothing overflows: `number` ends at a checkpoint's count, and amounts have 48 bits.
        unchecked {
            for (size += number; number < size; entry = entry.skip(1)) {
                number++;
                if (number & 255 == 0) voids = _voids[lane][number >> 8];
                if ((voids >> (number & 255)) & 1 == 1) {
                    _markUncredited(number);
                    emit Voided(lane, cursor.count / CHUNK_SIZE, number.toUint64());
                    continue;
                }
                value += entry.amount();
                _settle(lane, number, entry);
            }
        }
        emit Delivered(lane, cursor.count / CHUNK_SIZE, cursor, _takeUncredited(), entries);
        _cursors[lane] = Tally(number.toUint64(), value.toUint128(), _blockNumber(), hash);
    }

    function _takeUncredited() private returns (uint256 mask) {
        assembly ("memory-safe") {
            mask := tload(UNCREDITED_SLOT)
            tstore(UNCREDITED_SLOT, 0)
        }
    }

    /// @dev Keeps a delivery from wasting the block. Against whoever wins every block, the Minter also has turns.
    /// The rule keeps no state, so a lane is protected again as soon as the caps have room for it.
    function _checkNoLaneLeftShort(Attestation[] calldata attestations) private view {
        for (uint8 lane; lane < LANES; lane++) {
            if (!_hasRoomForLargest(lane)) continue;
            for (uint256 i; i < attestations.length; i++) {
                uint64 signed = attestations[i].checkpoint[lane].count;
                if (_cursors[lane].count < signed) revert LaneLeftShort(lane, _cursors[lane].count, signed);
            }
        }
    }

    function _setCaps(CapLimits memory limits) private {
        _checkCaps(limits);
        _caps.set(limits);
        emit CapsSet(limits);
    }

    function _checkCaps(CapLimits memory limits) private view {
        // A transfer that could never fit would block its lane for good.
        if (Caps.shared(limits.burst) < MAX_AMOUNT) revert CapTooLow(limits.burst);
        // No order of deliveries frees the daily cap, so there it must fit even after lane 0 has spent a tenth.
        if (limits.daily - limits.daily / 5 < MAX_AMOUNT) revert CapTooLow(limits.daily);
        if (limits.refillSeconds == 0) revert ZeroRefillTime();
    }

    function _setCheckpointSize(uint32 size) private {
        if (size == 0) revert ZeroCheckpointSize();
        _checkpointSize = size;
        emit CheckpointSizeSet(size);
    }
}
