// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Core} from "../Core.sol";
import {IDelivery} from "../interfaces/IDelivery.sol";
import {IEndpoint} from "../interfaces/IEndpoint.sol";
import {IEscrow} from "../interfaces/IEscrow.sol";
import {IForwarder, ONWARD_SIZE} from "../interfaces/IOnward.sol";
import {IVault} from "../interfaces/IVault.sol";
import {BURN, CHUNK_SIZE, Config, MAX_ROWS, ONWARD_BURN, Parts, REFUND} from "../interfaces/Types.sol";
import {Fold, HotLoops} from "../libraries/HotLoops.sol";
import {RELEASE_SIZE, SEGMENT_SIZE, Wire} from "../libraries/Wire.sol";
import {Words} from "../libraries/Words.sol";
import {Module} from "./Module.sol";
import {Parking} from "./Parking.sol";

// A chunk has at most 256 entries, and a detail has 40 bits.
// forge-lint: disable-start(unsafe-typecast)

/// @notice The Vault's deliveries. The Escrow pays each row of the table once, and the `Forwarder` once for all onward burns.
contract Payouts is Parking, Module {
    using Wire for uint256;
    using Wire for bytes26;
    using Words for bytes;

    /// @dev A segment of a chunk, with its items from `start` up to `end`. It has the chunk's entries from `index` on.
    struct Span {
        bytes26 header;
        uint256 index;
        uint256 count;
        uint256 start;
        uint256 end;
    }

    IForwarder private immutable FORWARDER;

    constructor(Config memory config, address[] memory helpers, Parts memory parts)
        Core(config, helpers, parts)
        Module(parts.delivery)
    {
        FORWARDER = IForwarder(parts.forwarder);
        if (parts.forwarder != address(0) && address(FORWARDER.token()) != TOKEN) revert IEndpoint.BadParts();
    }

    /// @dev SECURITY: the recipient is hashed and not its row, so no table can change what was signed.
    function deliver(
        IDelivery.Attestation[] calldata attestations,
        IDelivery.Run[3] calldata runs,
        bytes calldata table
    ) external nonReentrant {
        uint256 size = table.length;
        if (size == 0 || size % 20 != 0 || size > MAX_ROWS * 20) revert IVault.MalformedTable(size);
        uint256[] memory rows = new uint256[](size / 20);
        for (uint256 i; i < rows.length; i++) {
            rows[i] = Wire.payment(table.word(i * 20).recipient(), 0);
        }
        Admitted memory admitted = _admit(attestations, runs, rows);

        bytes32 hash = keccak256(table);
        emit IVault.Recipients(hash, table);
        _addForwardersRow(admitted);
        if (_windingDown()) _roundEachEntry(admitted);
        uint256[] memory refused = admitted.rows = _escrow().payRows(admitted.rows);
        // SECURITY: an empty Forwarder is a new holder, so a want of state gas could turn onward burns back.
        uint256 last = rows.length;
        if (refused.length > last && refused[last] != 0 && _offerAgain(refused[last])) refused[last] = 0;
        _settleAll(admitted, hash);
    }

    function _itemSize(bytes26 header) internal pure override returns (uint256) {
        return _isOnward(header) ? ONWARD_SIZE : RELEASE_SIZE;
    }

    function _itemSizes() internal pure override returns (uint256, uint256) {
        return (RELEASE_SIZE, ONWARD_SIZE);
    }

    function _payment(bytes26 header, bytes calldata items, uint256[] memory rows)
        internal
        pure
        override
        returns (uint256)
    {
        return _isOnward(header) ? items.word(20) : items.word(0).resolve(rows);
    }

    function _hashOver(bytes32 hash, bytes26 header, bytes calldata items, uint256[] memory rows)
        internal
        pure
        override
        returns (bytes32)
    {
        if (_isOnward(header)) {
            Fold memory fold = Fold(hash, header, 0, type(uint40).max);
            HotLoops.foldOnward(fold, items, type(uint256).max);
            return fold.hash;
        }
        unchecked {
            for (uint256 offset; offset < items.length; offset += RELEASE_SIZE) {
                hash = HotLoops.step(hash, header, items.word(offset).resolve(rows));
            }
        }
        return hash;
    }

    function _usualKind() internal pure override returns (uint8) {
        return BURN;
    }

    function _accepts(uint8 kind) internal view override returns (bool) {
        return kind == REFUND || (kind == ONWARD_BURN && address(FORWARDER) != address(0));
    }

    function _spendsDailyCap(bytes26) internal pure override returns (bool) {
        return true;
    }

    function _charge(Fold memory fold, bytes calldata items, uint256 room, uint256[] memory rows)
        internal
        pure
        override
        returns (uint256 taken, uint256 left)
    {
        if (_isOnward(fold.header)) return HotLoops.foldOnward(fold, items, room);
        return HotLoops.foldReleases(fold, items, room, rows);
    }

    /// @dev Only onward burns and the entries of refused rows are left to settle.
    /// SECURITY: the token may have refused only the size of the sum. A submitter chooses which entries are combined,
    /// so an entry becomes a debt only if it is refused by itself.
    function _settle(Chunk memory chunk, uint256[] memory refused) internal override returns (uint256 uncredited) {
        if (refused.length == 0 && !_has(chunk, ONWARD_BURN)) return 0;
        for (Span memory span; _next(chunk, span);) {
            if (!_isOnward(span.header)) {
                if (refused.length != 0) uncredited |= _settleRefused(chunk, span, refused);
            } else if (refused.length == 0 || refused[refused.length - 1] == 0) {
                _hold(chunk, span);
            } else {
                uncredited |= _payBack(chunk, span);
            }
        }
    }

    function _settleRefused(Chunk memory chunk, Span memory span, uint256[] memory refused)
        private
        returns (uint256 uncredited)
    {
        unchecked {
            for (uint256 offset = span.start;; offset += RELEASE_SIZE) {
                offset = HotLoops.nextRefused(chunk.segments, offset, span.end, refused);
                if (offset == span.end) return uncredited;
                uint256 index = span.index + (offset - span.start) / RELEASE_SIZE;
                uncredited |= _payOrPark(chunk, index, chunk.segments.load(offset).resolve(refused));
            }
        }
    }

    /// @dev Tells the Forwarder whose dollars it was paid.
    function _hold(Chunk memory chunk, Span memory span) private {
        bytes memory transfers = Words.buffer(span.end - span.start);
        if (_windingDown()) {
            for (uint256 offset = span.start; offset < span.end; offset += ONWARD_SIZE) {
                uint256 payment = chunk.segments.load(offset + 20);
                transfers.put(chunk.segments.load(offset), 20);
                transfers.put(Wire.payment(payment.recipient(), _escrow().shareOf(payment.amount())), ONWARD_SIZE - 20);
            }
        } else {
            transfers.appendPart(chunk.segments, span.start, span.end - span.start);
        }
        FORWARDER.hold(chunk.lane, _numberOf(chunk, span.index), uint40(span.header.detail()), transfers);
    }

    /// @dev Pays onward burns to their refund addresses, since the token has refused the Forwarder.
    function _payBack(Chunk memory chunk, Span memory span) private returns (uint256 uncredited) {
        emit IVault.NotForwarded(
            chunk.lane, chunk.previous.count / CHUNK_SIZE, _numberOf(chunk, span.index), span.count
        );
        for (uint256 i; i < span.count; i++) {
            uint256 offset = span.start + i * ONWARD_SIZE;
            uint256 amount = chunk.segments.load(offset + 20).amount();
            uint256 payment = Wire.payment(chunk.segments.load(offset).recipient(), amount);
            uncredited |= _payOrPark(chunk, span.index + i, payment);
        }
    }

    /// @dev If there are onward burns, it adds a last row, of the Forwarder and their sum.
    function _addForwardersRow(Admitted memory admitted) private view {
        uint256 sum;
        for (uint256 i; i < admitted.chunkCount; i++) {
            Chunk memory chunk = admitted.chunks[i];
            if (!_has(chunk, ONWARD_BURN)) continue;
            for (Span memory span; _next(chunk, span);) {
                if (_isOnward(span.header)) sum += HotLoops.sumOnward(chunk.segments, span.start, span.end);
            }
        }
        if (sum == 0) return;

        uint256[] memory rows = new uint256[](admitted.rows.length + 1);
        for (uint256 i; i < admitted.rows.length; i++) {
            rows[i] = admitted.rows[i];
        }
        // The burst cap keeps the sum within a row's 56 bits, since the lanes share one bucket.
        rows[rows.length - 1] = Wire.payment(address(FORWARDER), 0) | sum;
        admitted.rows = rows;
    }

    /// @dev The Escrow rounds a shared loss once for each row, so a payout would depend on what it was delivered with.
    /// This lowers what is due to each row, to a value whose share is exactly the sum of its entries' shares.
    function _roundEachEntry(Admitted memory admitted) private view {
        IEscrow.Ratio memory ratio = _escrow().ratio();
        if (ratio.assets == 0) return;
        uint256[] memory rows = admitted.rows;
        uint256[] memory shares = new uint256[](rows.length);
        // The ratio has 96 bits, and what is due has 56.
        unchecked {
            for (uint256 i; i < admitted.chunkCount; i++) {
                Chunk memory chunk = admitted.chunks[i];
                for (Span memory span; _next(chunk, span);) {
                    for (uint256 offset = span.start; offset < span.end; offset += _itemSize(span.header)) {
                        (uint256 row, uint256 amount) = _isOnward(span.header)
                            ? (rows.length - 1, chunk.segments.load(offset + 20).amount())
                            : chunk.segments.load(offset).splitRelease();
                        shares[row] += amount * ratio.assets / ratio.claims;
                    }
                }
            }
            for (uint256 i; i < rows.length; i++) {
                rows[i] = rows[i] - rows[i].due() + Math.ceilDiv(shares[i] * ratio.claims, ratio.assets);
            }
        }
    }

    /// @dev Moves to the chunk's next segment that is not void, and tells whether there is one.
    function _next(Chunk memory chunk, Span memory span) private pure returns (bool) {
        unchecked {
            while (span.end < chunk.segments.length) {
                (bytes26 header, uint256 count) = chunk.segments.load(span.end).split();
                (span.header, span.index, span.count) = (header, span.index + span.count, count);
                span.start = span.end + SEGMENT_SIZE;
                span.end = span.start + count * _itemSize(header);
                if (chunk.voided >> span.index & 1 == 0) return true; // A void entry is alone in its segment.
            }
            return false;
        }
    }

    function _has(Chunk memory chunk, uint8 kind) private pure returns (bool) {
        return chunk.kinds >> kind & 1 == 1;
    }

    function _isOnward(bytes26 header) private pure returns (bool) {
        return header.kind() == ONWARD_BURN;
    }
}
// forge-lint: disable-end(unsafe-typecast)
