// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IDelivery} from "../interfaces/IDelivery.sol";
import {IInbox} from "../interfaces/IInbox.sol";
import {CHUNK_SIZE, LANES, Position, Tally} from "../interfaces/Types.sol";
import {Fold} from "../libraries/HotLoops.sol";
import {SEGMENT_SIZE, Wire} from "../libraries/Wire.sol";
import {Words} from "../libraries/Words.sol";
import {Shares} from "./Shares.sol";

// Counts stay below a checkpoint's, and values within the caps' room.
// forge-lint: disable-start(unsafe-typecast)

/// @notice A delivery first *admits* entries: it checks them against the signed hash and the caps, and moves the
/// cursors. Only then does it *settle* them, a chunk at a time.
/// @dev Admitting goes by spans: entries with one header, in one chunk, of which none is void unless it is alone.
abstract contract Delivery is Shares {
    using Wire for uint256;
    using Wire for bytes26;
    using Words for bytes;

    /// @dev Admitted entries, with what `Delivered` says of them.
    /// @param kinds A bit for each kind of entry, other than the usual one, that may be among them.
    struct Chunk {
        uint8 lane;
        Tally previous;
        uint256 voided;
        uint256 kinds;
        bytes segments;
    }

    /// @dev The chunks that a delivery has admitted.
    /// @param rows The Vault's table of recipients, with what is due to each.
    struct Admitted {
        Chunk[] chunks;
        uint256 chunkCount;
        uint256 entries;
        uint256[] rows;
    }

    /// @dev A place in a run: after entry `number`, at `offset`, with `left` items of `size` bytes to go in the segment.
    /// @param last The last entry to admit.
    /// @param value The value that was admitted, of which `daily` spends the daily cap.
    struct Walk {
        uint8 lane;
        uint256 number;
        uint256 offset;
        uint256 left;
        uint256 size;
        uint256 last;
        uint256 dailyRoom;
        uint256 burstRoom;
        uint256 daily;
        uint256 value;
        uint256 kinds;
        Fold fold;
    }

    /// @dev The bytes that an entry takes in a segment with that header.
    function _itemSize(bytes26 header) internal pure virtual returns (uint256);

    /// @dev The least and the most that `_itemSize` gives.
    function _itemSizes() internal pure virtual returns (uint256 least, uint256 most);

    /// @dev Returns the payment of the first of `items`.
    function _payment(bytes26 header, bytes calldata items, uint256[] memory rows)
        internal
        pure
        virtual
        returns (uint256);

    /// @dev Extends a running hash by a span's entries, whatever their amounts are.
    function _hashOver(bytes32 hash, bytes26 header, bytes calldata items, uint256[] memory rows)
        internal
        pure
        virtual
        returns (bytes32);

    /// @dev The kind of most entries, which pay nothing for the others' checks.
    function _usualKind() internal pure virtual returns (uint8);

    /// @dev Tells whether this end takes entries of another kind.
    function _accepts(uint8 kind) internal view virtual returns (bool);

    /// @dev Returns a header that has the entry's own sender and detail.
    function _plain(bytes26 header) internal view virtual returns (bytes26) {
        return header;
    }

    /// @dev Tells whether settling an entry with that plain header now would count toward the daily cap.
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

    function _admit(
        IDelivery.Attestation[] calldata attestations,
        IDelivery.Run[3] calldata runs,
        uint256[] memory rows
    ) internal returns (Admitted memory admitted) {
        _checkRunning();
        if (address(SLOT) != address(0)) SLOT.checkFree(msg.sender);
        for (uint256 i; i < attestations.length; i++) {
            INBOX.verify(attestations[i].checkpoint, attestations[i].signatures);
        }

        (uint256 least,) = _itemSizes();
        unchecked {
            // Each lane may begin and end with a part of a chunk.
            admitted.chunks = new Chunk[](msg.data.length / (CHUNK_SIZE * least) + 2 * LANES);
        }
        admitted.rows = rows;
        for (uint8 lane; lane < LANES; lane++) {
            IDelivery.Run calldata run = runs[lane];
            if (run.segments.length != 0) {
                _admitRun(lane, attestations[run.attestation].checkpoint[lane], run, admitted);
            }
        }

        if (admitted.entries == 0) {
            for (uint8 lane; lane < LANES; lane++) {
                uint64 count = INBOX.cursor(lane).count;
                if (runs[lane].start > count) revert IDelivery.MissingEntries(lane, count);
            }
            revert IDelivery.NothingDelivered();
        }
        if (address(SLOT) != address(0)) SLOT.take(msg.sender, admitted.entries);
    }

    function _settleAll(Admitted memory admitted, bytes32 table) internal {
        for (uint256 i; i < admitted.chunkCount; i++) {
            Chunk memory chunk = admitted.chunks[i];
            uint256 uncredited = _settle(chunk, admitted.rows);
            uint64 index = chunk.previous.count / CHUNK_SIZE;
            emit IDelivery.Delivered(chunk.lane, index, chunk.previous, chunk.voided, uncredited, table, chunk.segments);
        }
    }

    /// @dev Checks a run against the signed position `end`, and admits as much of it as its limit and the caps allow.
    function _admitRun(uint8 lane, Position calldata end, IDelivery.Run calldata run, Admitted memory admitted)
        private
    {
        Tally memory cursor = INBOX.cursor(lane);
        // SECURITY: anyone can spend the caps ahead of a row of batches, and so stop one lane in the first. If the
        // later ones reverted over that lane, the others would be held up too, in every block.
        if (run.start > cursor.count || end.count <= cursor.count) return;

        Walk memory walk;
        (walk.lane, walk.number) = (lane, run.start);
        // SECURITY: starting from the stored hash keeps an honest batch from papering over a forgery.
        walk.fold = Fold(cursor.hash, 0, _laneLeast(lane), _laneLimit(lane));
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
        if (walk.fold.hash != end.hash) revert IDelivery.HashMismatch(lane);

        INBOX.advance(lane, cursor);
        _spend(lane, caps, walk.daily, walk.value);
    }

    /// @dev Admits entries up to the end of the chunk, and returns the cursor after them.
    function _admitChunk(Walk memory walk, bytes calldata segments, Tally memory cursor, Admitted memory admitted)
        private
        view
        returns (Tally memory)
    {
        unchecked {
            uint256 voids = INBOX.voids(walk.lane, cursor.count / CHUNK_SIZE) >> cursor.count % CHUNK_SIZE;
            uint256 valueBefore = walk.value;
            bytes memory taken = _admitSpans(walk, segments, voids, admitted.rows);

            uint256 count = walk.number - cursor.count;
            if (count == 0) return cursor;
            admitted.chunks[admitted.chunkCount++] =
                Chunk(walk.lane, cursor, voids & Wire.ones(count), walk.kinds, taken);
            admitted.entries += count;
            uint128 value = cursor.value + uint128(walk.value - valueBefore);
            return Tally(uint64(walk.number), value, _blockNumber(), walk.fold.hash);
        }
    }

    /// @dev Returns a segment for each span that it admits.
    /// @param voids The void marks from the next entry to the end of its chunk.
    function _admitSpans(Walk memory walk, bytes calldata segments, uint256 voids, uint256[] memory rows)
        private
        view
        returns (bytes memory taken)
    {
        unchecked {
            uint256 stop = Math.min((walk.number | (CHUNK_SIZE - 1)) + 1, walk.last);
            (, uint256 capacity) = _itemSizes();
            capacity = (stop - walk.number) * (SEGMENT_SIZE + capacity);
            (taken, walk.kinds) = (Words.buffer(capacity), 0);
            do {
                uint256 first = walk.number;
                bytes calldata items = _span(walk, segments, voids == 0 ? stop : first + 1);
                if (voids & 1 == 1) _foldOnly(walk, items, rows);
                else items = items.slice(0, _chargeSpan(walk, items, rows));
                if (items.length == 0) break;
                taken.put(Wire.segment(walk.fold.header, walk.number - first), SEGMENT_SIZE);
                taken.append(items);
                voids >>= 1;
            } while (walk.number < stop && walk.number < walk.last);
            taken.trim(capacity);
        }
    }

    /// @dev Returns the bytes of the entries that fit the caps. The first that does not fit stops the lane.
    function _chargeSpan(Walk memory walk, bytes calldata items, uint256[] memory rows) private view returns (uint256) {
        Fold memory fold = walk.fold;
        unchecked {
            bytes26 header = fold.header;
            if (header.kind() != _usualKind()) {
                if (!_accepts(header.kind())) revert IDelivery.EntryDoesNotFitLane(walk.lane, uint64(walk.number + 1));
                walk.kinds |= uint256(1) << header.kind();
                header = _plain(header);
            }
            bool isDaily = _spendsDailyCap(header);
            uint256 room = walk.burstRoom - walk.value;
            if (isDaily && walk.dailyRoom - walk.daily < room) room = walk.dailyRoom - walk.daily;

            (uint256 taken, uint256 left) = _charge(fold, items, room, rows);
            walk.value += room - left;
            if (isDaily) walk.daily += room - left;
            _pass(walk, taken);
            if (taken != items.length) _stop(walk, items[taken:], rows);
            return taken;
        }
    }

    /// @dev Stops the lane at the first of `items`, or reverts if no cap would ever let that pass.
    function _stop(Walk memory walk, bytes calldata items, uint256[] memory rows) private pure {
        uint256 payment = _payment(walk.fold.header, items, rows);
        walk.last = walk.number;
        if (payment.amount() < walk.fold.least || payment.amount() > walk.fold.most) {
            revert IDelivery.EntryDoesNotFitLane(walk.lane, uint64(walk.last + 1));
        }
    }

    /// @dev Returns the next items that share a header, up to entry `last`. The walk moves only past their header.
    function _span(Walk memory walk, bytes calldata segments, uint256 last) private pure returns (bytes calldata) {
        unchecked {
            (uint256 offset, uint256 count) = (walk.offset, walk.left);
            if (count == 0) {
                bytes26 header;
                (header, count) = segments.word(offset).split();
                walk.offset = offset += SEGMENT_SIZE;
                (walk.fold.header, walk.left, walk.size) = (header, count, _itemSize(header));
            }
            if (last - walk.number < count) count = last - walk.number;
            uint256 size = count * walk.size;
            if (size == 0 || offset + size > segments.length) revert IDelivery.MalformedEntries(walk.lane);
            return segments.slice(offset, size);
        }
    }

    function _pass(Walk memory walk, uint256 size) private pure {
        unchecked {
            uint256 count = size / walk.size;
            (walk.number, walk.offset, walk.left) = (walk.number + count, walk.offset + size, walk.left - count);
        }
    }

    function _foldOnly(Walk memory walk, bytes calldata items, uint256[] memory rows) private pure {
        walk.fold.hash = _hashOver(walk.fold.hash, walk.fold.header, items, rows);
        _pass(walk, items.length);
    }
}
// forge-lint: disable-end(unsafe-typecast)
