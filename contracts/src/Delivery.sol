// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IDelivery} from "./interfaces/IDelivery.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {ISlot} from "./interfaces/ISlot.sol";
import {CHUNK_SIZE, Config, LANES, Position, Tally} from "./interfaces/Types.sol";
import {Fold, HotLoops} from "./libraries/HotLoops.sol";
import {SEGMENT_SIZE, Wire} from "./libraries/Wire.sol";
import {Words} from "./libraries/Words.sol";
import {Shares} from "./Shares.sol";

// Counts stay below a checkpoint's, and values within the caps' room.
// forge-lint: disable-start(unsafe-typecast)

/// @notice A delivery first *admits* entries: it checks them against the signed hash and the caps, and moves the
/// cursors. Only then does it *settle* them, a chunk at a time.
/// @dev Admitting goes by spans: entries with one header, in one chunk, of which none is void unless it is alone.
abstract contract Delivery is IDelivery, Shares {
    using Wire for uint256;
    using Wire for bytes26;
    using Words for bytes;

    /// @dev Admitted entries, with what `Delivered` says of them.
    struct Chunk {
        uint8 lane;
        Tally previous;
        uint256 voided;
        bytes segments;
    }

    /// @dev The chunks that a delivery has admitted.
    /// @param rows The Vault's table of recipients, with what is due to each.
    /// @param scratch Gathers one chunk's segments.
    struct Admitted {
        Chunk[] chunks;
        uint256 chunkCount;
        uint256 entries;
        uint256[] rows;
        bytes scratch;
    }

    /// @dev A place in a run: after entry `number`, at `offset`, with `left` items to go in the segment.
    /// @param last The last entry to admit.
    /// @param value The value that was admitted, of which `daily` spends the daily cap.
    struct Walk {
        uint8 lane;
        uint256 number;
        uint256 offset;
        uint256 left;
        uint256 last;
        uint256 dailyRoom;
        uint256 burstRoom;
        uint256 daily;
        uint256 value;
        Fold fold;
    }

    ISlot public immutable slot;

    constructor(Config memory config) {
        slot = ISlot(config.slot);
    }

    /// @dev The bytes that an entry takes in a segment.
    function _itemSize() internal pure virtual returns (uint256);

    function _payment(uint256 item, uint256[] memory rows) internal pure virtual returns (uint256);

    /// @dev Tells whether this end takes entries of that kind.
    function _accepts(uint8 kind) internal pure virtual returns (bool);

    /// @dev Tells whether settling such an entry now would count toward the daily cap.
    function _spendsDailyCap(bytes26 header) internal view virtual returns (bool);

    /// @dev Folds a span's entries until one does not fit the lane or `room`. Returns their bytes and the room left.
    function _charge(Fold memory fold, bytes calldata items, uint256 room, uint256[] memory rows)
        internal
        pure
        virtual
        returns (uint256 taken, uint256 left);

    /// @dev Carries out a chunk's entries that are not void, and returns a bit for each that it did not credit. It must
    /// not revert over anything about a recipient, or one transfer could freeze its lane.
    function _settle(Chunk memory chunk, uint256[] memory rows) internal virtual returns (uint256 uncredited);

    function _admit(Attestation[] calldata attestations, Run[3] calldata runs, uint256[] memory rows)
        internal
        returns (Admitted memory admitted)
    {
        _checkRunning();
        if (address(slot) != address(0)) slot.checkFree(msg.sender);
        for (uint256 i; i < attestations.length; i++) {
            inbox.verify(attestations[i].checkpoint, attestations[i].signatures);
        }

        unchecked {
            // Each lane may begin and end with a part of a chunk.
            admitted.chunks = new Chunk[](msg.data.length / (CHUNK_SIZE * _itemSize()) + 2 * LANES);
            admitted.scratch = Words.buffer(CHUNK_SIZE * (SEGMENT_SIZE + _itemSize()));
        }
        admitted.rows = rows;
        for (uint8 lane; lane < LANES; lane++) {
            Run calldata run = runs[lane];
            if (run.segments.length != 0) {
                _admitRun(lane, attestations[run.attestation].checkpoint[lane], run, admitted);
            }
        }

        if (admitted.entries == 0) {
            for (uint8 lane; lane < LANES; lane++) {
                uint64 count = inbox.cursor(lane).count;
                if (runs[lane].start > count) revert MissingEntries(lane, count);
            }
            revert NothingDelivered();
        }
        if (address(slot) != address(0)) slot.take(msg.sender, admitted.entries);
    }

    function _settleAll(Admitted memory admitted, bytes32 table) internal {
        for (uint256 i; i < admitted.chunkCount; i++) {
            Chunk memory chunk = admitted.chunks[i];
            uint256 uncredited = _settle(chunk, admitted.rows);
            uint64 index = chunk.previous.count / CHUNK_SIZE;
            emit Delivered(chunk.lane, index, chunk.previous, chunk.voided, uncredited, table, chunk.segments);
        }
    }

    /// @dev Checks a run against the signed position `end`, and admits as much of it as its limit and the caps allow.
    function _admitRun(uint8 lane, Position calldata end, Run calldata run, Admitted memory admitted) private {
        Tally memory cursor = inbox.cursor(lane);
        // SECURITY: anyone can spend the caps ahead of a row of batches, and so stop one lane in the first. If the
        // later ones reverted over that lane, the others would be held up too, in every block.
        if (run.start > cursor.count || end.count <= cursor.count) return;

        Walk memory walk;
        (walk.lane, walk.number) = (lane, run.start);
        // SECURITY: starting from the stored hash keeps an honest batch from papering over a forgery.
        walk.fold = Fold(cursor.hash, 0, _laneLeast(lane), laneLimit(lane));
        IInbox.Allowance memory caps = _allowance();
        (walk.dailyRoom, walk.burstRoom) = (_dailyRoom(lane, caps), caps.burstRoom[lane]);
        bytes calldata segments = run.segments;
        unchecked {
            walk.last = Math.min(end.count, uint256(cursor.count) + run.limit);
            while (walk.number < cursor.count) _pass(walk, _span(walk, segments, cursor.count).length);
            while (walk.number < walk.last) cursor = _admitChunk(walk, segments, cursor, admitted);
        }
        // What a cap or the limit left out must still lead to the signed hash.
        while (walk.number < end.count) _foldOnly(walk, _span(walk, segments, end.count), admitted.rows);
        if (walk.fold.hash != end.hash) revert HashMismatch(lane);

        inbox.advance(lane, cursor);
        _spend(lane, caps, walk.daily, walk.value);
    }

    /// @dev Admits entries up to the end of the chunk, and returns the cursor after them.
    function _admitChunk(Walk memory walk, bytes calldata segments, Tally memory cursor, Admitted memory admitted)
        private
        view
        returns (Tally memory)
    {
        unchecked {
            uint256 voids = inbox.voids(walk.lane, cursor.count / CHUNK_SIZE) >> cursor.count % CHUNK_SIZE;
            uint256 valueBefore = walk.value;
            admitted.scratch.clear();
            do {
                _admitSpan(walk, segments, voids >> (walk.number - cursor.count), admitted);
            } while (walk.number < walk.last && walk.number % CHUNK_SIZE != 0);

            uint256 count = walk.number - cursor.count;
            if (count == 0) return cursor;
            voids &= ~(type(uint256).max << count);
            admitted.chunks[admitted.chunkCount++] = Chunk(walk.lane, cursor, voids, bytes.concat(admitted.scratch));
            admitted.entries += count;
            uint128 value = cursor.value + uint128(walk.value - valueBefore);
            return Tally(uint64(walk.number), value, _blockNumber(), walk.fold.hash);
        }
    }

    /// @param voids The void marks from the next entry to the end of its chunk.
    function _admitSpan(Walk memory walk, bytes calldata segments, uint256 voids, Admitted memory admitted)
        private
        view
    {
        unchecked {
            uint256 stop = voids == 0 ? walk.number | (CHUNK_SIZE - 1) : walk.number;
            bytes calldata items = _span(walk, segments, Math.min(stop + 1, walk.last));
            if (voids & 1 == 1) _foldOnly(walk, items, admitted.rows);
            else items = items[:_chargeSpan(walk, items, admitted.rows)];
            if (items.length == 0) return;
            admitted.scratch.put(Wire.segment(walk.fold.header, items.length / _itemSize()), SEGMENT_SIZE);
            admitted.scratch.append(items);
        }
    }

    /// @dev Returns the bytes of the entries that fit the caps. The first that does not fit stops the lane.
    function _chargeSpan(Walk memory walk, bytes calldata items, uint256[] memory rows) private view returns (uint256) {
        Fold memory fold = walk.fold;
        unchecked {
            if (!_accepts(fold.header.kind())) revert EntryDoesNotFitLane(walk.lane, uint64(walk.number + 1));
            bool isDaily = _spendsDailyCap(fold.header);
            uint256 room = walk.burstRoom - walk.value;
            if (isDaily) room = Math.min(room, walk.dailyRoom - walk.daily);

            (uint256 taken, uint256 left) = _charge(fold, items, room, rows);
            walk.value += room - left;
            if (isDaily) walk.daily += room - left;
            _pass(walk, taken);
            if (taken == items.length) return taken;

            uint256 amount = _payment(items.word(taken), rows).amount();
            walk.last = walk.number;
            if (amount < fold.least || amount > fold.most) {
                revert EntryDoesNotFitLane(walk.lane, uint64(walk.last + 1));
            }
            return taken;
        }
    }

    /// @dev Returns the next items that share a header, up to entry `last`. The walk moves only past their header.
    function _span(Walk memory walk, bytes calldata segments, uint256 last) private pure returns (bytes calldata) {
        unchecked {
            if (walk.left == 0) {
                (walk.fold.header, walk.left) = segments.word(walk.offset).split();
                walk.offset += SEGMENT_SIZE;
            }
            uint256 end = walk.offset + Math.min(walk.left, last - walk.number) * _itemSize();
            if (walk.left == 0 || end > segments.length) revert MalformedEntries(walk.lane);
            return segments[walk.offset:end];
        }
    }

    function _pass(Walk memory walk, uint256 size) private pure {
        unchecked {
            uint256 count = size / _itemSize();
            (walk.number, walk.offset, walk.left) = (walk.number + count, walk.offset + size, walk.left - count);
        }
    }

    function _foldOnly(Walk memory walk, bytes calldata items, uint256[] memory rows) private pure {
        (bytes32 hash, bytes26 header) = (walk.fold.hash, walk.fold.header);
        unchecked {
            for (uint256 i; i < items.length; i += _itemSize()) {
                hash = HotLoops.step(hash, header, _payment(items.word(i), rows));
            }
        }
        walk.fold.hash = hash;
        _pass(walk, items.length);
    }
}
// forge-lint: disable-end(unsafe-typecast)
