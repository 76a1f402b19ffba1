// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IGoverned} from "./interfaces/IGoverned.sol";
import {IOutbox} from "./interfaces/IOutbox.sol";
import {IReferences} from "./interfaces/IReferences.sol";
import {Config, FinalityTag, LANES, Tally, Terms} from "./interfaces/Types.sol";
import {Wire} from "./libraries/Wire.sol";
import {Outbox} from "./Outbox.sol";

/// @notice The outbox's terms and confirmations, and what readers ask of it.
abstract contract Settings is IGoverned, IOutbox, Outbox {
    /// @dev The next change has to wait this many blocks, so a mistaken value must not be able to last for ever.
    uint32 private constant MAX_CONFIRMATIONS = 100_000;
    /// @dev Marks count the days since 4 October 2024, so they stay under 10,000 until 2052.
    uint256 private constant FIRST_MARK_DAY = 20_000;

    address public immutable remote;
    address public immutable remoteToken;

    constructor(Config memory config) {
        if (config.remoteChainId == block.chainid || config.remote == address(0)) revert BadRoute();

        (remote, remoteToken) = (config.remote, config.remoteToken);
        _setTerms(config.terms);
        _setConfirmations(config.confirmations);
        _confirmations.previous = config.confirmations;
        for (uint8 lane; lane < LANES; lane++) {
            _lanes[lane].hash = Wire.seed(block.chainid, address(this), REMOTE_CHAIN_ID, remote, lane);
        }
    }

    function setTerms(Terms calldata newTerms) external timelocked {
        _setTerms(newTerms);
    }

    /// @dev SECURITY: `count` transfers pay whole gwei and `count` marks. Two marks give one sum only if `count` times
    /// their difference is a multiple of a billion, and no transaction holds 100,000 transfers.
    /// A reorg can drop a mark, and a counter would then repeat it. The next repair is a timelock later, so the day cannot.
    function markFees() external timelocked {
        if (INBOX.repairedAt() == 0) revert NeverRepaired();
        uint256 day = Math.saturatingSub(block.timestamp / 1 days, FIRST_MARK_DAY);
        // forge-lint: disable-next-line(unsafe-typecast)
        _feeMark = uint24(Math.max(_feeMark + 1, day));
        emit FeesMarked(_feeMark);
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

    function sweepFees() external nonReentrant {
        Address.sendValue(payable(_feeRecipient), address(this).balance);
    }

    function outbox(uint8 lane) external view returns (Tally memory) {
        return _lanes[lane];
    }

    function terms() external view returns (Terms memory) {
        return Terms(_minimum, [uint64(_feeGwei(0)), _feeGwei(1), _feeGwei(2)], _feeRecipient);
    }

    function confirmations() external view returns (Confirmations memory) {
        return _confirmations;
    }

    function feeFor(uint256 amount) external view returns (uint256) {
        return _fee(_laneOf(amount));
    }

    function repairMark() external view returns (bytes32) {
        return _repairMark();
    }

    function isDeadEnd(address account) external view returns (bool) {
        return _isDeadEnd(account);
    }

    function finalityTag() external view returns (FinalityTag) {
        return FINALITY_TAG;
    }

    function references() external view returns (IReferences) {
        return REFERENCES;
    }

    function localToken() external view returns (address) {
        return TOKEN;
    }

    function remoteChainId() external view returns (uint256) {
        return REMOTE_CHAIN_ID;
    }

    function _continueOutbox(IOutbox old) internal {
        for (uint8 lane; lane < LANES; lane++) {
            _lanes[lane] = old.outbox(lane);
        }
        _confirmations = old.confirmations();
        _setTerms(old.terms());
        // SECURITY: the reorg that a mark answers may have dropped this very handover, and transfers after it.
        // forge-lint: disable-next-line(unsafe-typecast)
        _feeMark = uint24(old.feeFor(1) % 1 gwei);
    }

    function _setTerms(Terms memory wanted) private {
        if (wanted.minimum == 0 || wanted.minimum > MAX_AMOUNT) revert AmountOutOfRange(wanted.minimum, 1, MAX_AMOUNT);
        if (wanted.feeRecipient == address(0)) revert BadFeeRecipient();
        _minimum = uint40(wanted.minimum);
        uint64[3] memory fees = wanted.feesGwei;
        if (fees[0] | fees[1] | fees[2] > type(uint56).max) revert FeeOutOfRange();
        _feesGwei = fees[0] | uint168(fees[1]) << 56 | uint168(fees[2]) << 112;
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
