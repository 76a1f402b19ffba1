// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {BURN, CHUNK_SIZE, LANES} from "../interfaces/Types.sol";
import {NOTE_SIZE} from "../libraries/SignedBurns.sol";
import {PAYMENT_SIZE, Wire} from "../libraries/Wire.sol";
import {Words} from "../libraries/Words.sol";
import {Outbox} from "../Outbox.sol";

/// @notice Queues many owners' transfers, of any lanes, in one log for each chunk.
abstract contract Spooling is Outbox {
    using Wire for bytes26;
    using Words for bytes;

    /// @dev The transfers to queue. The loop in assembly knows the order of the fields.
    /// @param entry Scratch for the running hash, a header and a payment.
    /// @param debits Each is an owner (20), an amount (5), a row of `recipients` (3) and a number (4).
    /// @param usedBefore For each debit, or `NOT_REDEEMED` if it is to be passed over.
    /// @param recipients Each is the first 20 bytes of a word whose other bytes are zero.
    /// @param kept How many debits have been moved to the front, for a later lane.
    struct Spool {
        bytes32[3] entry;
        uint256[] debits;
        uint256[] usedBefore;
        uint256[] recipients;
        bytes payments;
        bytes notes;
        uint256 kept;
        uint256 value;
    }

    function _newSpool(uint256[] memory debits, uint256[] memory usedBefore, uint256[] memory recipients)
        internal
        pure
        returns (Spool memory spool)
    {
        (spool.debits, spool.usedBefore, spool.recipients) = (debits, usedBefore, recipients);
        uint256 most = Math.min(debits.length, CHUNK_SIZE);
        (spool.payments, spool.notes) =
        (Words.buffer(most * (PAYMENT_SIZE + NOTE_SIZE)), Words.buffer(most * NOTE_SIZE));
    }

    /// @dev The caller has checked each amount and recipient. It overwrites `debits` and `usedBefore`.
    /// @param header It has no sender. Unless it is a plain burn's, each entry's sender is its owner.
    function _spool(Spool memory spool, address payer, bytes26 header)
        internal
        returns (uint256 count, uint256 value, uint256 fees)
    {
        uint256 left = spool.debits.length;
        unchecked {
            for (uint8 lane; lane < LANES && left != 0; lane++) {
                uint256 before = _lanes[lane].count;
                value += _spoolLane(spool, Origin(lane, payer, header), left);
                uint256 queued = _lanes[lane].count - before;
                (left, count, fees) = (spool.kept, count + queued, fees + queued * _fee(lane));
            }
        }
    }

    function _spoolLane(Spool memory spool, Origin memory origin, uint256 size) private returns (uint256 value) {
        (spool.entry[0], spool.kept) = (_lanes[origin.lane].hash, 0);
        unchecked {
            for (uint256 done; done < size;) {
                (uint256 room, uint256 count) = (_roomInChunk(origin.lane), 0);
                while (count < room && done < size) {
                    uint256 end = Math.min(size, done + room - count);
                    _gather(spool, origin.header, _laneLimit(origin.lane), done, end);
                    (done, count) = (end, spool.payments.length / PAYMENT_SIZE);
                }
                if (count == 0) break;

                spool.payments.appendPart(spool.notes, 0, spool.notes.length);
                _record(origin, count, spool.value, spool.entry[0], spool.payments);
                (value, spool.value) = (value + spool.value, 0);
                spool.payments.clear();
                spool.notes.clear();
            }
        }
    }

    /// @dev Folds and appends the debits from index `from` up to `to` whose amounts are at most `most`, and keeps the larger.
    function _gather(Spool memory spool, bytes26 header, uint256 most, uint256 from, uint256 to) private pure {
        uint256 senderSize = header.kind() == BURN ? 0 : 20;
        spool.entry[1] = header;
        assembly ("memory-safe") {
            function keep(s, p, gap) {
                if shr(40, mload(add(p, gap))) { leave }
                let kept := add(mload(add(s, 192)), 1)
                mstore(add(s, 192), kept)
                kept := add(mload(add(s, 32)), shl(5, kept))
                mstore(kept, mload(p))
                mstore(add(kept, gap), mload(add(p, gap)))
            }
            // `limit` and `sum` have amounts where a debit has. A `usedBefore` fits below those, unless it is `NOT_REDEEMED`.
            function run(p, end, gap, limit, size, s, m, rows, out, note) -> sum {
                for {} 1 { p := add(p, 32) } {
                    let word := and(mload(p), 0xffffffffff00000000000000)
                    if or(eq(p, end), gt(or(word, mload(add(p, gap))), limit)) {
                        if iszero(lt(p, end)) {
                            mstore(0, out)
                            mstore(32, note)
                            leave
                        }
                        keep(s, p, gap)
                        continue
                    }
                    sum := add(sum, word)
                    word := or(word, mload(add(rows, and(shr(27, mload(p)), 0x1fffffe0))))
                    mstore(out, word)
                    mstore(add(m, 58), word)
                    mcopy(add(m, 33), p, size)
                    mstore(m, keccak256(m, 83))
                    word := mload(p)
                    mstore(note, word)
                    mstore(add(note, 20), or(shl(224, word), shl(184, mload(add(p, gap)))))
                    out := add(out, PAYMENT_SIZE)
                    note := add(note, NOTE_SIZE)
                }
            }
            function endOf(buffer) -> end {
                end := add(add(buffer, 32), mload(buffer))
            }
            function gather(s, first, last, limit, size) {
                let debits := add(mload(add(s, 32)), 32)
                let sum :=
                    run(
                        add(debits, shl(5, first)),
                        add(debits, shl(5, last)),
                        sub(mload(add(s, 64)), mload(add(s, 32))),
                        limit,
                        size,
                        s,
                        mload(s),
                        add(mload(add(s, 96)), 32),
                        endOf(mload(add(s, 128))),
                        endOf(mload(add(s, 160)))
                    )
                mstore(add(s, 224), add(mload(add(s, 224)), shr(56, sum)))
                mstore(mload(add(s, 128)), sub(mload(0), add(mload(add(s, 128)), 32)))
                mstore(mload(add(s, 160)), sub(mload(32), add(mload(add(s, 160)), 32)))
            }
            gather(spool, from, to, or(shl(56, most), 0xffffffffff), senderSize)
        }
    }
}
