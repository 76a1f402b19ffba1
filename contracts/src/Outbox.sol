// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Controls} from "./Controls.sol";
import {IEndpoint} from "./interfaces/IEndpoint.sol";
import {IOutbox} from "./interfaces/IOutbox.sol";
import {IReferences} from "./interfaces/IReferences.sol";
import {
    Authorization,
    Batch,
    CHUNK_SIZE,
    Config,
    FinalityTag,
    Group,
    LANES,
    Tally,
    Terms
} from "./interfaces/Types.sol";
import {Fold, HotLoops} from "./libraries/HotLoops.sol";
import {PAYMENT_SIZE, Wire} from "./libraries/Wire.sol";
import {Words} from "./libraries/Words.sol";

abstract contract Outbox is Controls, IOutbox {
    using Wire for uint256;
    using Words for bytes;

    /// @dev What the entries of one `Queued` have in common.
    struct Origin {
        uint8 lane;
        address sender;
        bytes26 header;
    }

    /// @dev The next change has to wait this many blocks, so a mistaken value must not be able to last for ever.
    uint32 private constant MAX_CONFIRMATIONS = 100_000;

    IReferences public immutable references;
    address public immutable localToken;
    uint256 public immutable remoteChainId;
    address public immutable remote;
    address public immutable remoteToken;
    FinalityTag public immutable finalityTag;
    /// @dev The filters of `HotLoops.foldPayments`.
    uint256 private immutable LAST_BYTES;
    uint256 private immutable PRIOR_BYTES;

    uint40 private _minimum;
    uint192 private _feesGwei; // Each lane has 64 bits. An array would take a slot of its own.
    address private _feeRecipient;
    Confirmations private _confirmations;
    Tally[3] private _lanes;
    mapping(address account => bool) private _deadEnds;

    /// @param helpers More dead ends: both ledgers' inboxes, and their readers and sponsors, past and present.
    constructor(Config memory config, address[] memory helpers) {
        if (config.remoteChainId == block.chainid || config.remote == address(0)) revert BadRoute();

        (references, localToken, finalityTag) = (IReferences(config.references), custodian.token(), config.finalityTag);
        (remoteChainId, remote, remoteToken) = (config.remoteChainId, config.remote, config.remoteToken);
        _setTerms(config.terms);
        _setConfirmations(config.confirmations);
        _confirmations.previous = config.confirmations;
        for (uint8 lane; lane < LANES; lane++) {
            _lanes[lane].hash = Wire.seed(block.chainid, address(this), remoteChainId, remote, lane);
        }

        uint256[2] memory filters;
        _addDeadEnds(filters, [address(0), address(this), remote]);
        _addDeadEnds(filters, [localToken, remoteToken, config.custodian]);
        _addDeadEnds(filters, [config.remoteCustodian, address(0), address(0)]);
        for (address old = predecessor; old != address(0); old = IEndpoint(old).predecessor()) {
            _addDeadEnds(filters, [old, IEndpoint(old).remote(), address(0)]);
        }
        for (uint256 i; i < helpers.length; i++) {
            _addDeadEnds(filters, [helpers[i], address(0), address(0)]);
        }
        (LAST_BYTES, PRIOR_BYTES) = (filters[0], filters[1]);
    }

    function setTerms(Terms calldata newTerms) external timelocked {
        _setTerms(newTerms);
    }

    function setConfirmations(uint32[3] calldata newConfirmations) external timelocked {
        uint64 changedAt = _confirmations.changedAt;
        // The rule that is about to be forgotten must make no difference any longer, or a final entry could cease to be.
        uint256 deepest = Math.max(_confirmations.previous[LANES - 1], _confirmations.current[LANES - 1]);
        if (changedAt != 0 && _blockNumber() < changedAt + deepest) revert ConfirmationsChangedRecently(changedAt);

        _confirmations.previous = _confirmations.current;
        _confirmations.changedAt = _blockNumber();
        _setConfirmations(newConfirmations);
    }

    function sweepFees() external {
        Address.sendValue(payable(_feeRecipient), address(this).balance);
    }

    function outbox(uint8 lane) external view returns (Tally memory) {
        return _lanes[lane];
    }

    function terms() external view returns (Terms memory) {
        return Terms(_minimum, [_feeGwei(0), _feeGwei(1), _feeGwei(2)], _feeRecipient);
    }

    function confirmations() external view returns (Confirmations memory) {
        return _confirmations;
    }

    function feeFor(uint256 amount) external view returns (uint256) {
        return _fee(_laneOf(amount));
    }

    function repairMark() public view returns (bytes32) {
        return bytes32(uint256(inbox.repairedAt()));
    }

    function isDeadEnd(address account) public view returns (bool) {
        uint256 bits = uint160(account);
        return LAST_BYTES >> (bits & 255) & 1 == 1 && PRIOR_BYTES >> (bits >> 8 & 255) & 1 == 1 && _deadEnds[account];
    }

    /// @dev Returns a bit for each of up to 256 payments that goes to a dead end.
    function _deadEndsIn(bytes memory payments) internal view returns (uint256 mask) {
        unchecked {
            for ((uint256 offset, uint256 size) = (0, payments.length); offset < size; offset += PAYMENT_SIZE) {
                if (LAST_BYTES >> (payments.load(offset) >> 96 & 255) & 1 == 0) continue;
                if (isDeadEnd(payments.load(offset).recipient())) mask |= uint256(1) << offset / PAYMENT_SIZE;
            }
        }
    }

    function _continueOutbox(IOutbox old) internal {
        for (uint8 lane; lane < LANES; lane++) {
            _lanes[lane] = old.outbox(lane);
        }
        _confirmations = old.confirmations();
        _setTerms(old.terms());
    }

    /// @dev Uses up the reference of the caller's own single transfer, and returns its note.
    function _useOwn(bytes32 ref) internal returns (bytes memory note) {
        if (ref != 0) return _noteOf(ref, references.use(msg.sender, ref, 1, 0));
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
        return _noteOf(ref, references.authorize(msg.sender, unmarked, ref, digest));
    }

    /// @dev Queues a single transfer. The caller takes the tokens, as it does after `_sendMany`.
    function _sendOne(bytes26 header, address owner, address recipient, uint256 amount, bytes memory note) internal {
        _checkRunning();
        if (amount < _minimum || amount > MAX_AMOUNT) revert AmountOutOfRange(amount, _minimum, MAX_AMOUNT);
        if (isDeadEnd(recipient)) revert BadRecipient(recipient);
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
                total += _appendGroup(Origin(lane, msg.sender, header), group, _useGroup(group, batches));
                fees += group.payments.length / PAYMENT_SIZE * _fee(lane);
            }
        }
        _checkFee(fees);
    }

    /// @dev Returns the old batches that it names.
    function _beginBatch(Batch calldata batch) internal returns (bytes32) {
        _checkRunning();
        if (batch.groups.length == 0) revert NoTransfers();
        if (batch.link.id == 0) return batch.batches;
        references.link(msg.sender, batch.link);
        return _unmark(msg.sender, batch.batches);
    }

    /// @dev Checks a group's form, and uses up its references.
    function _useGroup(Group calldata group, bytes32 batches) internal returns (uint64 usedBefore) {
        (uint256 size, bytes calldata texts) = (group.payments.length, group.texts);
        uint256 count = size / PAYMENT_SIZE;
        if (size == 0 || size % PAYMENT_SIZE != 0) revert MalformedBatch();
        if (texts.length != 0) {
            if (group.firstRef != 0 || texts.length != count << 5) revert MalformedBatch();
            references.useTexts(msg.sender, texts, batches);
        } else if (group.firstRef != 0) {
            return references.use(msg.sender, group.firstRef, count, batches);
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
        Fold memory fold = Fold(_lanes[lane].hash, origin.header, _leastSent(lane), laneLimit(lane));
        if (fold.least <= fold.most) {
            value = HotLoops.foldPayments(fold, items, count, [LAST_BYTES, PRIOR_BYTES], _deadEnds);
        }
        // The loop says only that a payment is bad. This finds it, and so always reverts.
        for (uint256 offset; value == 0; offset += PAYMENT_SIZE) {
            uint256 payment = items.load(offset);
            uint256 amount = payment.amount();
            if (amount < fold.least || amount > fold.most) revert AmountOutOfRange(amount, fold.least, fold.most);
            if (isDeadEnd(payment.recipient())) revert BadRecipient(payment.recipient());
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
            return uint256(_feeGwei(lane)) * 1 gwei;
        }
    }

    /// @dev Queues a group a chunk at a time, and returns its sum.
    function _appendGroup(Origin memory origin, Group calldata group, uint64 usedBefore)
        private
        returns (uint256 value)
    {
        (bytes calldata payments, bytes calldata texts) = (group.payments, group.texts);
        unchecked {
            for (uint256 done; done * PAYMENT_SIZE < payments.length;) {
                uint256 end = Math.min(payments.length / PAYMENT_SIZE, done + _roomInChunk(origin.lane));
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
        private
        returns (uint64 last)
    {
        Tally storage tally = _lanes[origin.lane];
        bytes28 head = bytes28(bytes32(Wire.segment(origin.header, count)));
        emit Queued(origin.lane, tally.count / CHUNK_SIZE, origin.sender, tally, head, items);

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

    /// @dev SECURITY: a reorg that calls for a repair frees the references and links of transfers that were delivered.
    function _unmark(address owner, bytes32 named) private view returns (bytes32 batches) {
        batches = named ^ repairMark();
        if (batches != 0 && batches != references.oldBatches(owner)) revert RepairNotNamed();
    }

    function _noteOf(bytes32 ref, uint64 usedBefore) private pure returns (bytes memory) {
        // forge-lint: disable-next-line(unsafe-typecast)
        return abi.encodePacked(ref, uint40(usedBefore));
    }

    function _addDeadEnds(uint256[2] memory filters, address[3] memory accounts) private {
        for (uint256 i; i < accounts.length; i++) {
            uint256 bits = uint160(accounts[i]);
            filters[0] |= uint256(1) << (bits & 255);
            filters[1] |= uint256(1) << (bits >> 8 & 255);
            _deadEnds[accounts[i]] = true;
        }
    }

    function _checkFee(uint256 due) private view {
        if (msg.value != due) revert WrongFee(msg.value, due);
    }

    function _feeGwei(uint8 lane) private view returns (uint64) {
        // forge-lint: disable-next-line(unsafe-typecast)
        return uint64(_feesGwei >> (uint256(lane) << 6));
    }

    function _setTerms(Terms memory wanted) private {
        if (wanted.minimum == 0 || wanted.minimum > MAX_AMOUNT) revert AmountOutOfRange(wanted.minimum, 1, MAX_AMOUNT);
        if (wanted.feeRecipient == address(0)) revert BadFeeRecipient();
        _minimum = uint40(wanted.minimum);
        _feesGwei = wanted.feesGwei[0] | uint192(wanted.feesGwei[1]) << 64 | uint192(wanted.feesGwei[2]) << 128;
        _feeRecipient = wanted.feeRecipient;
        emit TermsSet(wanted);
    }

    function _setConfirmations(uint32[3] memory wanted) private {
        if (wanted[0] == 0 || wanted[1] < wanted[0] || wanted[2] < wanted[1] || wanted[2] > MAX_CONFIRMATIONS) {
            revert BadConfirmations();
        }
        _confirmations.current = wanted;
        emit ConfirmationsSet(wanted);
    }
}
