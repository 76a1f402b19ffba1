// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Controls} from "./Controls.sol";
import {IOutbox} from "./interfaces/IOutbox.sol";
import {IReferences} from "./interfaces/IReferences.sol";
import {CHUNK_SIZE, Config, FinalityTag, LANES, Tally, Terms} from "./interfaces/Types.sol";
import {Entries} from "./libraries/Entries.sol";
import {References} from "./References.sol";

abstract contract Outbox is Controls, IOutbox {
    using Entries for bytes;

    /// @dev Gathers a batch's consecutive entries, so that it pays for one log and one write for each run of entries
    /// in the same lane and chunk.
    /// @param least The smallest amount that may be sent in `lane`, of which `most` is the largest.
    /// @param room How many more records fit the chunk.
    /// @param total The sum of all the batch's amounts so far, of which `logged` is no longer in `records`.
    /// @param fees What the logged entries cost, in wei.
    struct Writer {
        uint8 lane;
        uint256 least;
        uint256 most;
        bytes records;
        uint256 room;
        uint256 total;
        uint256 logged;
        uint256 fees;
    }

    /// @dev The next change has to wait this many blocks, so a mistaken value must not be able to last for ever.
    uint32 private constant MAX_CONFIRMATIONS = 100_000;

    IReferences public immutable references;
    address public immutable token;
    uint256 public immutable remoteChainId;
    address public immutable remote;
    address public immutable remoteToken;
    /// @dev A contract cannot see the tag. It holds the choice so that all signers and monitors apply the same one.
    FinalityTag internal immutable FINALITY_TAG;
    /// @dev Has a bit for the last byte of each dead end, which spares most addresses six comparisons.
    uint256 private immutable DEAD_END_BITS;

    uint48 private _minimum;
    uint192 private _feesGwei; // Each lane has 64 bits. An array would take a slot of its own.
    address private _feeRecipient;
    Confirmations internal _confirmations;
    Tally[3] private _lanes;

    constructor(Config memory config, address localToken) {
        if (config.remoteChainId == block.chainid || config.remote == address(0)) revert BadRoute();

        references = predecessor == address(0) ? new References() : IOutbox(predecessor).references();
        token = localToken;
        remoteChainId = config.remoteChainId;
        remote = config.remote;
        remoteToken = config.remoteToken;
        FINALITY_TAG = config.finalityTag;
        DEAD_END_BITS = _bitOf(address(0)) | _bitOf(address(this)) | _bitOf(token) | _bitOf(remote)
            | _bitOf(remoteToken) | _bitOf(predecessor);
        _setTerms(config.terms);
        _setConfirmations(config.confirmations);
        _confirmations.previous = config.confirmations;
        for (uint8 lane; lane < LANES; lane++) {
            _lanes[lane].hash = Entries.seed(block.chainid, address(this), remoteChainId, remote, lane);
        }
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

    function outbox() public view returns (Tally[3] memory) {
        return _lanes;
    }

    function feeFor(uint256 amount) public view returns (uint256) {
        unchecked {
            return uint256(_feeGwei(_laneOf(amount))) * 1 gwei;
        }
    }

    /// @dev Queues a user's single transfer. The caller takes the tokens.
    function _sendOne(uint256 kind, address sender, address recipient, uint256 amount, uint256 detail, bytes32 ref)
        internal
    {
        _checkOpen();
        _checkAmount(amount);
        _checkRecipient(recipient);
        _checkFee(feeFor(amount));
        _append(kind, sender, recipient, amount, detail, ref);
    }

    /// @dev A batch is `_beginBatch`, an `_addToBatch` for each transfer, and `_endBatch`. The caller takes the tokens.
    function _beginBatch(uint256 transfers) internal view returns (Writer memory writer) {
        _checkOpen();
        if (transfers == 0) revert NoTransfers();
        writer.records = Entries.newRecords(CHUNK_SIZE);
    }

    function _addToBatch(
        Writer memory writer,
        uint256 kind,
        address recipient,
        uint256 amount,
        uint256 detail,
        bytes32 ref
    ) internal {
        // An amount that fits the open run is within the bridge's limits too, so most transfers need no other check.
        if (amount < writer.least || amount > writer.most || writer.room == 0) _beginRun(writer, amount);
        _checkRecipient(recipient);
        writer.records.append(kind, msg.sender, recipient, amount, detail, ref);
        // The room is above zero, and no batch can hold enough amounts of 48 bits to overflow their sum.
        unchecked {
            (writer.room, writer.total) = (writer.room - 1, writer.total + amount);
        }
    }

    function _endBatch(Writer memory writer, bytes32 sequence, bytes32[] memory refs) internal {
        _flush(writer);
        _checkFee(writer.fees);
        references.recordBatch(msg.sender, sequence, refs);
    }

    /// @dev Queues one entry, and returns its number.
    function _append(uint256 kind, address sender, address recipient, uint256 amount, uint256 detail, bytes32 ref)
        internal
        returns (uint64)
    {
        bytes memory records = Entries.newRecords(1);
        records.append(kind, sender, recipient, amount, detail, ref);
        return _log(_laneOf(amount), sender, records, amount);
    }

    function _terms() internal view returns (Terms memory) {
        return Terms(_minimum, [_feeGwei(0), _feeGwei(1), _feeGwei(2)], _feeRecipient);
    }

    /// @dev Nobody could spend from these addresses. The other ledger's are listed too, since pasting the wrong one is
    /// easy. Of the retired ends, only this end's predecessor is known here.
    function _isDeadEnd(address account) internal view returns (bool) {
        if (DEAD_END_BITS & _bitOf(account) != 0) {
            return account == address(0) || account == address(this) || account == token || account == remote
                || account == remoteToken || account == predecessor;
        }
        return false;
    }

    /// @dev Logs the open run, and opens one in the lane of `amount`.
    function _beginRun(Writer memory writer, uint256 amount) private {
        _checkAmount(amount);
        _flush(writer);
        uint8 lane = _laneOf(amount);
        unchecked {
            (writer.lane, writer.room) = (lane, CHUNK_SIZE - _lanes[lane].count % CHUNK_SIZE);
            (writer.least, writer.most) = (Math.max(_minimum, _laneFloor(lane) + 1), _laneLimit(lane));
        }
    }

    function _flush(Writer memory writer) private {
        uint256 count = writer.records.length / Entries.RECORD_SIZE;
        if (count == 0) return;
        unchecked {
            _log(writer.lane, msg.sender, writer.records, writer.total - writer.logged);
            (writer.logged, writer.fees) = (writer.total, writer.fees + count * _feeGwei(writer.lane) * 1 gwei);
        }
        writer.records.clear();
    }

    /// @dev Appends entries of one chunk to a lane, and returns the number of the last.
    function _log(uint8 lane, address sender, bytes memory records, uint256 value) private returns (uint64 count) {
        Tally storage tally = _lanes[lane];
        emit Queued(lane, tally.count / CHUNK_SIZE, sender, tally, records);

        uint64 blockNumber = _blockNumber();
        // 2**64 entries will never be paid for, and even their amounts would fit 128 bits.
        // forge-lint: disable-start(unsafe-typecast)
        unchecked {
            count = tally.count + uint64(records.length / Entries.RECORD_SIZE);
            (tally.count, tally.value, tally.blockNumber) = (count, tally.value + uint128(value), blockNumber);
        }
        // forge-lint: disable-end(unsafe-typecast)
        tally.hash = Entries.foldRecords(tally.hash, records);
    }

    function _bitOf(address account) private pure returns (uint256) {
        // forge-lint: disable-next-line(incorrect-shift)
        return 1 << (uint160(account) & 0xff);
    }

    function _checkOpen() private view {
        if (paused) revert BridgePaused();
        if (phase != Phase.Open) revert WrongPhase(phase);
    }

    function _checkAmount(uint256 amount) private view {
        if (amount < _minimum || amount > MAX_AMOUNT) revert AmountOutOfRange(amount, _minimum, MAX_AMOUNT);
    }

    function _checkRecipient(address recipient) private view {
        if (_isDeadEnd(recipient)) revert BadRecipient(recipient);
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
        _minimum = wanted.minimum;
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
