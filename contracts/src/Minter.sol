// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {Endpoint} from "./Endpoint.sol";
import {IMint, NOT_REDEEMED} from "./interfaces/IMint.sol";
import {IMinter} from "./interfaces/IMinter.sol";
import {
    Authorization,
    Batch,
    BURN,
    CHUNK_SIZE,
    Config,
    DEPOSIT,
    Group,
    LANES,
    MAX_LIFETIME,
    REFUND
} from "./interfaces/Types.sol";
import {BURN_TYPE, BurnOrders, NOTE_SIZE, ORDER_SIZE} from "./libraries/BurnOrders.sol";
import {Fold, HotLoops} from "./libraries/HotLoops.sol";
import {TypedData} from "./libraries/TypedData.sol";
import {PAYMENT_SIZE, SEGMENT_SIZE, Wire} from "./libraries/Wire.sol";
import {Words} from "./libraries/Words.sol";

contract Minter is IMinter, Endpoint {
    using Wire for uint256;
    using Wire for bytes26;
    using Words for bytes;

    bytes26 private constant BURN_HEADER = bytes1(BURN);
    /// @dev No deadline that the Vault gives is further off, with two hours for a tag and two for the ledgers' clocks.
    uint256 private constant HORIZON = MAX_LIFETIME + 4 hours;
    /// @dev A backlog can grow for this long, or anyone could get in first with a small one.
    uint256 private constant GROWTH = 1 hours;
    /// @dev SECURITY: a count that was forged, or that a reorg has orphaned, must not refund a lane for good.
    uint256 private constant LAPSE = 1 days;

    mapping(uint8 lane => Backlog) public backlogOf;

    constructor(Config memory config, address[] memory helpers) Endpoint(config, helpers) {
        if (!inbox.takesDeposits()) revert BadRoute();
        // SECURITY: with two records of one window, a signed burn could be paid once by each.
        if (address(references.mint()) != config.custodian) revert BadRoute();
        if (IMint(config.custodian).references() != config.references) revert BadRoute();
    }

    function burn(Burn calldata order) external payable nonReentrant {
        _burnOne(msg.sender, order, _useOwn(order.ref));
    }

    function burnMany(uint256 chainId, Batch calldata batch) external payable nonReentrant {
        _checkChain(chainId);
        _mint().redeem(msg.sender, _sendMany(BURN_HEADER, batch));
    }

    function burnFor(Burn calldata order, Authorization calldata authorization) external payable nonReentrant {
        _burnOne(authorization.owner, order, _authorize(authorization, order.ref, burnDigest(order, authorization)));
    }

    function burnSigned(bytes[3] calldata orders) external payable nonReentrant returns (uint256 burned) {
        _checkRunning();
        uint256 fees;
        unchecked {
            for (uint8 lane; lane < LANES; lane++) {
                if (orders[lane].length == 0) continue;
                uint256 count = _burnSigned(lane, orders[lane]);
                (burned, fees) = (burned + count, fees + count * _fee(lane));
            }
            if (msg.value < fees) revert WrongFee(msg.value, fees);
            if (msg.value > fees) Address.sendValue(payable(msg.sender), msg.value - fees);
        }
    }

    function payMany(Batch calldata batch) external nonReentrant {
        if (windingDown) revert WindingDown();
        bytes32 batches = _beginBatch(batch);
        for (uint256 i; i < batch.groups.length; i++) {
            Group calldata group = batch.groups[i];
            bytes calldata payments = group.payments;
            emit Paid(msg.sender, group.firstRef, _useGroup(group, batches), payments, group.texts);
            for (uint256 offset; offset < payments.length; offset += PAYMENT_SIZE) {
                address recipient = payments.word(offset).recipient();
                if (isDeadEnd(recipient)) revert BadRecipient(recipient);
            }
            _mint().transferMany(msg.sender, payments);
        }
    }

    function deliver(Attestation[] calldata attestations, Run[3] calldata runs) external nonReentrant {
        uint256[] memory noRows;
        _settleAll(_admit(attestations, runs, noRows), 0);
    }

    function noteBacklog(uint8 lane, Attestation calldata attestation) external {
        inbox.verify(attestation.checkpoint, attestation.signatures);
        Backlog storage backlog = backlogOf[lane];
        uint256 count = attestation.checkpoint[lane].count;
        if (_mint().mintRoom() >= MAX_AMOUNT) revert NoBacklog();
        unchecked {
            if (backlog.count <= inbox.cursor(lane).count || block.timestamp > backlog.lapsesAt + LAPSE) {
                backlog.lapsesAt = block.timestamp + (GROWTH + HORIZON);
            } else if (count <= backlog.count || block.timestamp + HORIZON > backlog.lapsesAt) {
                revert NoBacklog();
            }
        }
        backlog.count = count;
    }

    function latestDeadline() external view returns (uint256) {
        return _hasHorizon() ? block.timestamp + HORIZON : type(uint40).max;
    }

    function burnDigest(Burn calldata order, Authorization calldata authorization) public view returns (bytes32) {
        bytes memory fields = abi.encode(
            BURN_TYPE,
            authorization.owner,
            order.chainId,
            order.recipient,
            order.amount,
            order.ref,
            authorization.validBefore,
            authorization.batches
        );
        return TypedData.digest(address(this), fields);
    }

    function _itemSize() internal pure override returns (uint256) {
        return PAYMENT_SIZE;
    }

    function _payment(uint256 item, uint256[] memory) internal pure override returns (uint256) {
        return item;
    }

    function _accepts(uint8 kind) internal pure override returns (bool) {
        return kind == DEPOSIT;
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
        returns (uint256 taken, uint256)
    {
        (bytes32 hash, bytes26 header, uint256 least, uint256 most) = (fold.hash, fold.header, fold.least, fold.most);
        unchecked {
            for (; taken < items.length; taken += PAYMENT_SIZE) {
                uint256 payment = items.word(taken);
                uint256 amount = payment.amount();
                if (amount < least || amount > most || amount > room) break;
                (hash, room) = (HotLoops.step(hash, header, payment), room - amount);
            }
        }
        fold.hash = hash;
        return (taken, room);
    }

    /// @dev SECURITY: the choice between a mint and a refund rests on this ledger's state alone. No failure is caught,
    /// so running out of gas reverts the delivery and cannot turn a mint into a skip.
    function _settle(Chunk memory chunk, uint256[] memory) internal override returns (uint256 uncredited) {
        bytes memory segments = chunk.segments;
        bytes memory payments = Words.buffer(segments.length);
        unchecked {
            for (uint256 offset; offset < segments.length;) {
                (bytes26 header, uint256 count) = segments.load(offset).split();
                if (_isExpired(header)) uncredited |= ~(type(uint256).max << count) << payments.length / PAYMENT_SIZE;
                payments.appendPart(segments, offset + SEGMENT_SIZE, count * PAYMENT_SIZE);
                offset += SEGMENT_SIZE + count * PAYMENT_SIZE;
            }
        }
        uint256 expired = uncredited |= _lapsedIn(chunk, payments.length / PAYMENT_SIZE);
        uncredited |= _deadEndsIn(payments);
        uncredited |= _mint().mintMany(payments, uncredited | chunk.voided);
        uncredited &= ~chunk.voided;
        _refundAll(chunk, uncredited, expired);
    }

    /// @dev Returns a bit for each of a chunk's `size` entries that is in a backlog whose time is up.
    function _lapsedIn(Chunk memory chunk, uint256 size) private view returns (uint256) {
        if (predecessor == address(0)) return 0;
        Backlog storage backlog = backlogOf[chunk.lane];
        unchecked {
            if (block.timestamp <= backlog.lapsesAt || block.timestamp > backlog.lapsesAt + LAPSE) return 0;
        }
        return ~(type(uint256).max << Math.min(size, Math.saturatingSub(backlog.count, chunk.previous.count)));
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
        uint64 refund = _appendOne(origin, Wire.payment(header.sender(), payment.amount()), "");
        SkipReason reason = isExpired ? SkipReason.Expired : SkipReason.Refused;
        emit Skipped(lane, (number - 1) / CHUNK_SIZE, number, reason, refund);
    }

    function _burnOne(address owner, Burn calldata order, bytes memory note) private {
        _checkChain(order.chainId);
        _sendOne(BURN_HEADER, owner, order.recipient, order.amount, note);
        _mint().redeem(owner, order.amount);
    }

    /// @dev Returns how many of one lane's orders it carried out.
    function _burnSigned(uint8 lane, bytes calldata orders) private returns (uint256 burned) {
        uint256[] memory debits = _debitsOf(lane, orders);
        uint256[] memory usedBefore = _mint().redeemMany(debits);

        bytes memory payments = Words.buffer(CHUNK_SIZE * PAYMENT_SIZE);
        bytes memory notes = Words.buffer(CHUNK_SIZE * NOTE_SIZE);
        uint256 room = _roomInChunk(lane);
        unchecked {
            for (uint256 i; i < debits.length; i++) {
                if (usedBefore[i] == NOT_REDEEMED) continue;
                payments.put(orders.word(i * ORDER_SIZE), PAYMENT_SIZE);
                notes.put(BurnOrders.note(debits[i], usedBefore[i]), NOTE_SIZE);
                if (++burned % CHUNK_SIZE == room % CHUNK_SIZE) _flush(lane, payments, notes);
            }
        }
        _flush(lane, payments, notes);
    }

    /// @dev Returns a debit for each order that is signed and may be sent, and zero for the others.
    function _debitsOf(uint8 lane, bytes calldata orders) private view returns (uint256[] memory debits) {
        if (orders.length % ORDER_SIZE != 0) revert MalformedBatch();
        debits = new uint256[](orders.length / ORDER_SIZE);
        (uint256 least, uint256 most) = (_leastSent(lane), laneLimit(lane));
        BurnOrders.Verifier memory verifier = BurnOrders.verifier(remoteChainId, repairMark());
        unchecked {
            for (uint256 i; i < debits.length; i++) {
                uint256 payment = orders.word(i * ORDER_SIZE);
                if (payment.amount() < least || payment.amount() > most || isDeadEnd(payment.recipient())) continue;
                debits[i] = BurnOrders.debit(verifier, orders[i * ORDER_SIZE:]);
            }
        }
    }

    function _flush(uint8 lane, bytes memory payments, bytes memory notes) private {
        if (payments.length == 0) return;
        _append(Origin(lane, address(0), BURN_HEADER), payments.length / PAYMENT_SIZE, bytes.concat(payments, notes));
        payments.clear();
        notes.clear();
    }

    function _checkChain(uint256 chainId) private view {
        if (chainId != remoteChainId) revert WrongChain(chainId, remoteChainId);
    }

    function _isExpired(bytes26 header) private view returns (bool) {
        uint256 deadline = header.detail();
        unchecked {
            return block.timestamp > deadline || windingDown || (deadline > block.timestamp + HORIZON && _hasHorizon());
        }
    }

    /// @dev An earlier Vault may have allowed any lifetime. Its deposits get the greatest one, counted from the move.
    function _hasHorizon() private view returns (bool) {
        return _movedAt != 0 && block.timestamp > _movedAt + MAX_LIFETIME;
    }

    function _mint() private view returns (IMint) {
        return IMint(address(custodian));
    }
}
