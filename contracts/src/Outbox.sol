// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Core} from "./Core.sol";
import {IOutbox} from "./interfaces/IOutbox.sol";
import {Authorization, Batch, CHUNK_SIZE, Group, Tally} from "./interfaces/Types.sol";
import {Fold, HotLoops} from "./libraries/HotLoops.sol";
import {PAYMENT_SIZE, Wire} from "./libraries/Wire.sol";
import {Words} from "./libraries/Words.sol";

/// @notice How an end or a module checks transfers, uses up their references and queues their entries.
abstract contract Outbox is Core {
    using Wire for uint256;
    using Words for bytes;

    /// @dev What the entries of one `Queued` have in common.
    struct Origin {
        uint8 lane;
        address sender;
        bytes26 header;
    }

    /// @dev Uses up the reference of the caller's own single transfer, and returns its note.
    function _useOwn(bytes32 ref) internal returns (bytes memory note) {
        if (ref != 0) return _noteOf(ref, REFERENCES.use(msg.sender, ref, 1, 0));
    }

    /// @dev Checks the authorization of a single transfer, uses up its reference, and returns its note.
    function _authorize(Authorization calldata authorization, bytes32 ref, bytes32 digest)
        internal
        returns (bytes memory note)
    {
        Authorization memory unmarked = authorization;
        address owner = unmarked.owner;
        // The owner's own call has no signature that another could submit.
        if (msg.sender != owner || unmarked.signature.length != 0) unmarked.batches = _unmark(owner, unmarked.batches);
        return _noteOf(ref, REFERENCES.authorize(msg.sender, unmarked, ref, digest));
    }

    /// @dev Queues a single transfer. The caller takes the tokens, as it does after `_sendMany`.
    function _sendOne(bytes26 header, address owner, address recipient, uint256 amount, bytes memory note) internal {
        _checkRunning();
        if (amount < _minimum || amount > MAX_AMOUNT) revert IOutbox.AmountOutOfRange(amount, _minimum, MAX_AMOUNT);
        if (_isDeadEnd(recipient)) revert IOutbox.BadRecipient(recipient);
        uint8 lane = _laneOf(amount);
        _checkFee(_fee(lane));
        _appendOne(Origin(lane, owner, header), Wire.payment(recipient, amount), note);
    }

    function _sendMany(bytes26 header, Batch calldata batch) internal returns (uint256 total) {
        bytes32 batches = _beginBatch(batch);
        uint256 fees;
        // No batch has enough payments to overflow a sum.
        unchecked {
            for (uint256 i; i < batch.groups.length; i++) {
                Group calldata group = batch.groups[i];
                uint8 lane = _laneOf(group.payments.word(0).amount());
                (uint256 count, uint64 usedBefore) = (group.payments.length / PAYMENT_SIZE, _useGroup(group, batches));
                total += _appendGroup(Origin(lane, msg.sender, header), group, 0, count, usedBefore);
                fees += count * _fee(lane);
            }
        }
        _checkFee(fees);
    }

    /// @dev Returns the old batches that it names.
    function _beginBatch(Batch calldata batch) internal returns (bytes32) {
        _checkRunning();
        if (batch.groups.length == 0) revert IOutbox.NoTransfers();
        if (batch.link.id == 0) return batch.batches;
        REFERENCES.link(msg.sender, batch.link);
        return _unmark(msg.sender, batch.batches);
    }

    /// @dev Checks a group's form, and uses up its REFERENCES.
    function _useGroup(Group calldata group, bytes32 batches) internal returns (uint64 usedBefore) {
        (uint256 size, bytes calldata texts) = (group.payments.length, group.texts);
        uint256 count = size / PAYMENT_SIZE;
        if (size == 0 || size % PAYMENT_SIZE != 0) revert IOutbox.MalformedBatch();
        if (texts.length != 0) {
            if (group.firstRef != 0 || texts.length != count << 5) revert IOutbox.MalformedBatch();
            REFERENCES.useTexts(msg.sender, texts, batches);
        } else if (group.firstRef != 0) {
            return REFERENCES.use(msg.sender, group.firstRef, count, batches);
        }
    }

    /// @dev Queues one entry without checking it, and returns its number.
    function _appendOne(Origin memory origin, uint256 payment, bytes memory note) internal returns (uint64) {
        bytes32 hash = HotLoops.step(_lanes[origin.lane].hash, origin.header, payment);
        return _record(origin, 1, payment.amount(), hash, payment.followedBy(note));
    }

    /// @dev Checks and queues `count` payments that fit the lane's open chunk, and returns their sum.
    /// @param items The payments and their note.
    function _append(Origin memory origin, uint256 count, bytes memory items) internal returns (uint256 value) {
        uint8 lane = origin.lane;
        Fold memory fold = Fold(_lanes[lane].hash, origin.header, _leastSent(lane), _laneLimit(lane));
        if (fold.least <= fold.most) {
            value = HotLoops.foldPayments(fold, items, count, [LAST_BYTES, PRIOR_BYTES], _deadEnds);
        }
        // The loop says only that a payment is bad. This finds it, and so always reverts.
        for (uint256 offset; value == 0; offset += PAYMENT_SIZE) {
            uint256 payment = items.load(offset);
            uint256 amount = payment.amount();
            if (amount < fold.least || amount > fold.most) {
                revert IOutbox.AmountOutOfRange(amount, fold.least, fold.most);
            }
            if (_isDeadEnd(payment.recipient())) revert IOutbox.BadRecipient(payment.recipient());
        }
        _record(origin, count, value, fold.hash, items);
    }

    function _leastSent(uint8 lane) internal view returns (uint256) {
        return Math.max(_minimum, _laneLeast(lane));
    }

    function _roomInChunk(uint8 lane) internal view returns (uint256) {
        unchecked {
            return CHUNK_SIZE - _lanes[lane].count % CHUNK_SIZE;
        }
    }

    function _fee(uint8 lane) internal view returns (uint256) {
        unchecked {
            return uint256(_feeGwei(lane)) * 1 gwei + _feeMark;
        }
    }

    /// @dev Queues a group's payments from index `done` up to `last`, a chunk at a time, and returns their sum.
    function _appendGroup(Origin memory origin, Group calldata group, uint256 done, uint256 last, uint64 usedBefore)
        internal
        returns (uint256 value)
    {
        (bytes calldata payments, bytes calldata texts) = (group.payments, group.texts);
        unchecked {
            while (done < last) {
                uint256 end = Math.min(last, done + _roomInChunk(origin.lane));
                bytes memory note;
                if (texts.length != 0) note = texts[done << 5:end << 5];
                else if (group.firstRef != 0) note = _noteOf(bytes32(uint256(group.firstRef) + done), usedBefore);
                value += _append(
                    origin, end - done, bytes.concat(payments[done * PAYMENT_SIZE:end * PAYMENT_SIZE], note)
                );
                done = end;
            }
        }
    }

    /// @dev Logs entries and moves their lane. Returns the number of the last.
    function _record(Origin memory origin, uint256 count, uint256 value, bytes32 hash, bytes memory items)
        internal
        returns (uint64 last)
    {
        Tally storage tally = _lanes[origin.lane];
        bytes28 head = bytes28(bytes32(Wire.segment(origin.header, count)));
        emit IOutbox.Queued(origin.lane, tally.count / CHUNK_SIZE, origin.sender, tally, head, items);

        uint64 blockNumber = _blockNumber();
        // 2**64 entries will never be paid for, and even their amounts would fit 128 bits.
        // forge-lint: disable-start(unsafe-typecast)
        unchecked {
            last = tally.count + uint64(count);
            (tally.count, tally.value, tally.blockNumber) = (last, tally.value + uint128(value), blockNumber);
        }
        // forge-lint: disable-end(unsafe-typecast)
        tally.hash = hash;
    }

    function _checkFee(uint256 due) internal view {
        if (msg.value != due) revert IOutbox.WrongFee(msg.value, due);
    }

    /// @dev For a call that may pass transfers over. The caller gets back what it sent beyond the fees.
    function _takeFee(uint256 due) internal {
        if (msg.value < due) revert IOutbox.WrongFee(msg.value, due);
        if (msg.value > due) Address.sendValue(payable(msg.sender), msg.value - due);
    }

    function _repairMark() internal view returns (bytes32) {
        return bytes32(uint256(INBOX.repairedAt()));
    }

    /// @dev SECURITY: a reorg that calls for a repair frees the references and links of transfers that were delivered.
    function _unmark(address owner, bytes32 named) private view returns (bytes32 batches) {
        batches = named ^ _repairMark();
        if (batches != 0 && batches != REFERENCES.oldBatches(owner)) revert IOutbox.RepairNotNamed();
    }

    function _noteOf(bytes32 ref, uint64 usedBefore) private pure returns (bytes memory) {
        // forge-lint: disable-next-line(unsafe-typecast)
        return abi.encodePacked(ref, uint40(usedBefore));
    }
}
