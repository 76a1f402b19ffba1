// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {Burning} from "../Burning.sol";
import {Core} from "../Core.sol";
import {IDelivery} from "../interfaces/IDelivery.sol";
import {IEndpoint} from "../interfaces/IEndpoint.sol";
import {IFills} from "../interfaces/IFastDeposits.sol";
import {IMinter} from "../interfaces/IMinter.sol";
import {IOutbox} from "../interfaces/IOutbox.sol";
import {CHUNK_SIZE, Config, DEPOSIT, FAST_DEPOSIT, ONWARD_DEPOSIT, Parts, REFUND} from "../interfaces/Types.sol";
import {Fold, HotLoops} from "../libraries/HotLoops.sol";
import {LotTable} from "../libraries/LotTable.sol";
import {Lots} from "../libraries/Lots.sol";
import {PAYMENT_SIZE, SEGMENT_SIZE, Wire} from "../libraries/Wire.sol";
import {Words} from "../libraries/Words.sol";
import {Expiry} from "./Expiry.sol";
import {Module} from "./Module.sol";

/// @notice The Minter's deliveries. Each deposit is minted to its recipient, is minted to its filler, or is refunded.
contract Mints is Burning, Expiry, Module {
    using Wire for uint256;
    using Wire for bytes26;
    using Words for bytes;

    /// @dev A chunk that is being settled. Each mask has a bit for each of its payments.
    /// @param filled The entries whose fills were taken. Of those, `due` are still to be minted to `filler`, and add up to `sum`.
    struct Sorted {
        bytes payments;
        uint256 expired;
        uint256 refused;
        uint256 filled;
        uint256 due;
        uint256 sum;
        address filler;
    }

    IFills private immutable FILLS;
    bool private immutable TAKES_ONWARD;

    constructor(Config memory config, address[] memory helpers, Parts memory parts)
        Core(config, helpers, parts)
        Module(parts.delivery)
    {
        (FILLS, TAKES_ONWARD) = (IFills(parts.fills), parts.onward != address(0));
    }

    function deliver(IDelivery.Attestation[] calldata attestations, IDelivery.Run[3] calldata runs)
        external
        nonReentrant
    {
        uint256[] memory noRows;
        _settleAll(_admit(attestations, runs, noRows), 0);
    }

    function deliverLots(
        IDelivery.Attestation[] calldata attestations,
        IDelivery.Run[3] calldata runs,
        bytes calldata table
    ) external nonReentrant {
        if (address(FILLS) == address(0)) revert IEndpoint.NoSuchModule("fills");
        if (table.length % 64 != 0) revert IOutbox.MalformedBatch();
        LotTable.load(table);
        uint256[] memory noRows;
        Admitted memory admitted = _admit(attestations, runs, noRows);

        bytes32 hash = keccak256(table);
        emit IMinter.LotsGiven(hash, table);
        _settleAll(admitted, hash);
        LotTable.forget();
    }

    function _itemSize(bytes26) internal pure override returns (uint256) {
        return PAYMENT_SIZE;
    }

    function _itemSizes() internal pure override returns (uint256, uint256) {
        return (PAYMENT_SIZE, PAYMENT_SIZE);
    }

    function _payment(bytes26, bytes calldata items, uint256[] memory) internal pure override returns (uint256) {
        return items.word(0);
    }

    function _hashOver(bytes32 hash, bytes26 header, bytes calldata items, uint256[] memory)
        internal
        pure
        override
        returns (bytes32)
    {
        Fold memory fold = Fold(hash, header, 0, type(uint40).max);
        HotLoops.foldMints(fold, items, type(uint256).max);
        return fold.hash;
    }

    function _usualKind() internal pure override returns (uint8) {
        return DEPOSIT;
    }

    function _accepts(uint8 kind) internal view override returns (bool) {
        return (kind == FAST_DEPOSIT && address(FILLS) != address(0)) || (kind == ONWARD_DEPOSIT && TAKES_ONWARD);
    }

    /// @dev If expired deposits spent the daily cap, a queue that outlasted their deadline would leave none of it for
    /// mints. SECURITY: they still spend the burst cap, which limits how fast forged refunds can be queued, and each
    /// refund spends the Vault's caps.
    function _spendsDailyCap(bytes26 header) internal view override returns (bool) {
        return !_isExpired(header);
    }

    function _charge(Fold memory fold, bytes calldata items, uint256 room, uint256[] memory)
        internal
        pure
        override
        returns (uint256 taken, uint256 left)
    {
        return HotLoops.foldMints(fold, items, room);
    }

    /// @dev SECURITY: the choice between a mint and a refund rests on this ledger's state alone. No failure is caught,
    /// so running out of gas reverts the delivery and cannot turn a mint into a skip.
    function _settle(Chunk memory chunk, uint256[] memory) internal override returns (uint256 uncredited) {
        uint256 free = Words.freeMemory();
        Sorted memory sorted = _sort(chunk);
        _repay(chunk, sorted);

        uncredited = sorted.expired | sorted.refused | _deadEndsIn(sorted.payments) & ~sorted.filled;
        uint256 skip = uncredited | sorted.filled | chunk.voided;
        if (skip != Wire.ones(sorted.payments.length / PAYMENT_SIZE)) {
            uncredited |= _mint().mintMany(sorted.payments, skip);
        }
        uncredited &= ~chunk.voided;
        _refundAll(chunk, uncredited, sorted.expired);
        Words.release(free);
    }

    /// @dev Gathers a chunk's payments, finds the expired ones, and takes the fills.
    function _sort(Chunk memory chunk) private returns (Sorted memory sorted) {
        bytes memory segments = chunk.segments;
        bytes memory payments = sorted.payments = Words.buffer(segments.length);
        (uint256 index, uint256 expired) = (0, 0);
        unchecked {
            for (uint256 offset; offset < segments.length;) {
                (bytes26 header, uint256 count) = segments.load(offset).split();
                payments.appendPart(segments, offset + SEGMENT_SIZE, count * PAYMENT_SIZE);
                offset += SEGMENT_SIZE + count * PAYMENT_SIZE;
                if (_isExpired(header)) expired |= Wire.ones(count) << index;
                index += count;
            }
        }
        sorted.expired = _lapsedIn(chunk) & Wire.ones(index);
        // A fast deposit's header has no deadline, so what was read there means nothing.
        if (chunk.kinds >> FAST_DEPOSIT & 1 == 1) expired &= ~_sortLots(chunk, sorted);
        sorted.expired |= expired;
    }

    /// @dev Takes the fills of a chunk's fast deposits, and returns a bit for each of those entries.
    function _sortLots(Chunk memory chunk, Sorted memory sorted) private returns (uint256 fast) {
        unchecked {
            for ((uint256 offset, uint256 index) = (0, 0); offset < chunk.segments.length;) {
                (bytes26 header, uint256 count) = chunk.segments.load(offset).split();
                // A void entry is alone in its segment, and needs no lot.
                if (header.kind() == FAST_DEPOSIT && chunk.voided >> index & 1 == 0) {
                    fast |= Wire.ones(count) << index;
                    _takeFills(chunk, sorted, header, index, count);
                }
                (offset, index) = (offset + SEGMENT_SIZE + count * PAYMENT_SIZE, index + count);
            }
        }
    }

    /// @dev SECURITY: a mint goes to a filler only by clearing a bit, and only paying that entry's recipient sets the bit.
    function _takeFills(Chunk memory chunk, Sorted memory sorted, bytes26 header, uint256 index, uint256 count)
        private
    {
        (bytes32 terms, bytes32 lot) = LotTable.find(header);
        // forge-lint: disable-next-line(unsafe-typecast)
        if (_isExpired(bytes26(terms))) sorted.expired |= Wire.ones(count) << index;
        // Only a forged entry can lie outside its lot. It then has no bit.
        uint256 place;
        unchecked {
            place = chunk.previous.count + 1 + index - Lots.first(terms);
        }
        // forge-lint: disable-next-line(unsafe-typecast)
        (address filler, uint256 taken) = FILLS.take(lot, uint96(Wire.ones(count) << place));
        taken = taken >> place << index;
        if (taken & sorted.expired != 0) _logNotRepaid(chunk, filler, taken & sorted.expired);
        taken &= ~sorted.expired;
        if (taken == 0) return;

        if (filler != sorted.filler) _repay(chunk, sorted);
        sorted.sum += HotLoops.sumPayments(sorted.payments, index, taken >> index);
        (sorted.filler, sorted.due, sorted.filled) = (filler, sorted.due | taken, sorted.filled | taken);
    }

    /// @dev Mints what is due to a filler as one sum, in parts that fit a payment.
    function _repay(Chunk memory chunk, Sorted memory sorted) private {
        if (sorted.due == 0) return;
        bytes memory parts;
        for (uint256 part; sorted.sum != 0; sorted.sum -= part) {
            part = Math.min(sorted.sum, type(uint40).max);
            parts = Wire.payment(sorted.filler, part).followedBy(parts);
        }
        if (_mint().mintMany(parts, 0) == 0) {
            uint64 count = chunk.previous.count;
            emit IMinter.Repaid(chunk.lane, count / CHUNK_SIZE, sorted.filler, count + 1, sorted.due);
        } else {
            sorted.refused |= sorted.due;
            _logNotRepaid(chunk, sorted.filler, sorted.due);
        }
        sorted.due = 0;
    }

    function _logNotRepaid(Chunk memory chunk, address filler, uint256 entries) private {
        uint64 count = chunk.previous.count;
        emit IMinter.NotRepaid(chunk.lane, count / CHUNK_SIZE, filler, count + 1, entries);
    }

    function _refundAll(Chunk memory chunk, uint256 mask, uint256 expired) private {
        (uint256 offset, uint256 left, bytes26 header) = (0, 0, 0);
        unchecked {
            for (uint64 number = chunk.previous.count + 1; mask != 0; number++) {
                if (left == 0) {
                    (header, left) = chunk.segments.load(offset).split();
                    offset += SEGMENT_SIZE;
                }
                if (mask & 1 == 1) _refund(chunk.lane, number, header, chunk.segments.load(offset), expired & 1 == 1);
                (offset, left, mask, expired) = (offset + PAYMENT_SIZE, left - 1, mask >> 1, expired >> 1);
            }
        }
    }

    /// @dev A refund has none of a transfer's checks, since one that failed would stop the lane.
    function _refund(uint8 lane, uint64 number, bytes26 header, uint256 payment, bool isExpired) private {
        address skipped = payment.recipient();
        Origin memory origin = Origin(lane, skipped, Wire.header(REFUND, skipped, SafeCast.toUint40(number)));
        uint64 refund = _appendOne(origin, Wire.payment(_plain(header).sender(), payment.amount()), "");
        IMinter.SkipReason reason = isExpired ? IMinter.SkipReason.Expired : IMinter.SkipReason.Refused;
        emit IMinter.Skipped(lane, (number - 1) / CHUNK_SIZE, number, reason, refund);
    }

    function _plain(bytes26 header) internal view override returns (bytes26) {
        if (header.kind() != FAST_DEPOSIT) return header;
        (bytes32 terms,) = LotTable.find(header);
        // forge-lint: disable-next-line(unsafe-typecast)
        return bytes26(terms);
    }
}
