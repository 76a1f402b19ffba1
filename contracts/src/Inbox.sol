// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {Governed} from "./Governed.sol";
import {IEndpoint} from "./interfaces/IEndpoint.sol";
import {IGovernance} from "./interfaces/IGovernance.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {CapLimits, InboxConfig, LANES, MAX_ROWS, Position, Tally} from "./interfaces/Types.sol";
import {Caps} from "./libraries/Caps.sol";
import {TypedData} from "./libraries/TypedData.sol";
import {Wire} from "./libraries/Wire.sol";
import {Permanent} from "./Permanent.sol";

contract Inbox is IInbox, Permanent, Governed {
    using Caps for Caps.State;
    using SafeCast for uint256;
    using SafeCast for int256;

    bytes32 private constant POSITION_TYPE = keccak256("Position(uint64 count,bytes32 hash)");
    bytes32 private constant CHECKPOINT_TYPE =
        keccak256("Checkpoint(uint64 epoch,Position[] lanes)Position(uint64 count,bytes32 hash)");

    bool public immutable takesDeposits;

    // These two come first, to share a slot with the endpoint.
    uint64 public epoch;
    uint32 public checkpointSize;
    uint64 public repairedAt;
    Tally[3] private _cursors;
    Caps.State internal _caps;
    mapping(uint8 lane => mapping(uint64 chunk => uint256 bits)) public voids;
    /// @dev What repairs have taken off the cursors' values.
    int256 private _writtenOff;
    /// @dev Hashes of the cursors as the last repair left them, and as the last delivery before it did.
    bytes32 private _repairedCursors;
    bytes32 private _deliveredCursors;

    constructor(InboxConfig memory config) Permanent(config.endpoint) Governed(IGovernance(config.governance)) {
        takesDeposits = config.takesDeposits;
        _checkCaps(config.caps, 0); // The end checks them against its largest transfer as it is deployed.
        _caps.limits = config.caps;
        _setCheckpointSize(config.checkpointSize);
        for (uint8 lane; lane < LANES; lane++) {
            _cursors[lane].hash = Wire.seed(config.remoteChainId, config.remote, block.chainid, config.endpoint, lane);
        }
    }

    function advance(uint8 lane, Tally calldata moved) external onlyEndpoint {
        _cursors[lane] = moved;
    }

    function spend(uint256 daily, uint256 burst) external onlyEndpoint {
        _caps.spend(daily, burst);
    }

    function repair(Repair calldata plan) external timelocked whenPaused {
        if (plan.epoch != epoch) revert StalePlan();
        bytes32 found = _positionsOf(_cursors);
        if (found != _repairedCursors) _deliveredCursors = found;

        // SECURITY: without a new epoch, honest signatures over an orphaned branch would fold from the rewound cursor.
        emit Repaired(++epoch, _cursors, repairedAt, msg.data);
        repairedAt = _blockNumber();
        for (uint8 lane; lane < LANES; lane++) {
            if (plan.found[lane] != _cursors[lane].hash) revert StalePlan();
            _writtenOff += uint256(_cursors[lane].value).toInt256() - uint256(plan.values[lane]).toInt256();
            _cursors[lane] = Tally(plan.cursors[lane].count, plan.values[lane], repairedAt, plan.cursors[lane].hash);
        }
        for (uint256 i; i < plan.voids.length; i++) {
            voids[plan.voids[i].lane][plan.voids[i].chunk] = plan.voids[i].bits;
        }
        _repairedCursors = _positionsOf(_cursors);

        if (takesDeposits) _checkBasis(plan.basis[0], plan.basis[1]);
        else _checkBasis(plan.basis[1], plan.basis[0]);
    }

    function setCaps(CapLimits calldata limits) external timelocked {
        _setCaps(limits);
    }

    function lowerCaps(CapLimits calldata limits) external onlyAdmin {
        CapLimits storage old = _caps.limits;
        if (limits.daily > old.daily || limits.burst > old.burst || limits.refillSeconds < old.refillSeconds) {
            revert NotLower();
        }
        _setCaps(limits);
    }

    function setCheckpointSize(uint32 size) external timelocked {
        _setCheckpointSize(size);
    }

    function verify(Position[3] calldata checkpoint, bytes calldata signatures) external view {
        governance.verify(checkpointDigest(checkpoint), signatures);
    }

    function checkCapsFit(uint256 largest) external view {
        _checkCaps(_caps.limits, largest);
    }

    function cursor(uint8 lane) external view returns (Tally memory) {
        return _cursors[lane];
    }

    function carriedOut() external view returns (uint256) {
        uint256 value = uint256(_cursors[0].value) + _cursors[1].value + _cursors[2].value;
        return (value.toInt256() + _writtenOff).toUint256();
    }

    function room(uint8 lane) external view returns (uint256 daily, uint256 burst) {
        return _caps.room(lane);
    }

    function allowance() external view returns (Allowance memory left) {
        left.limits = _caps.limits;
        for (uint8 lane; lane < LANES; lane++) {
            (uint256 daily, uint256 burst) = _caps.room(lane);
            (left.dailyRoom[lane], left.burstRoom[lane]) = (daily.toUint64(), burst.toUint64());
        }
    }

    function hourlySpending() external view returns (uint256[25] memory) {
        return _caps.hourly();
    }

    function checkpointDigest(Position[3] calldata checkpoint) public view returns (bytes32) {
        bytes32[3] memory lanes;
        for (uint8 lane; lane < LANES; lane++) {
            lanes[lane] = keccak256(abi.encode(POSITION_TYPE, checkpoint[lane]));
        }
        return TypedData.digest(address(this), abi.encode(CHECKPOINT_TYPE, epoch, keccak256(abi.encode(lanes))));
    }

    /// @dev The half of a plan's basis that this ledger can see must be true, and the other half must be stated.
    /// SECURITY: later plans have only the basis to tell a transfer that a thief delivered from an equal one that was
    /// sent after the repair. With a blank or an old one they would pay the first twice, or void the second.
    function _checkBasis(Progress calldata inbound, Progress calldata outbound) private view {
        IEndpoint end = IEndpoint(endpoint);
        if (keccak256(abi.encode(inbound.consumed)) != _deliveredCursors) revert FalseBasis();
        bytes32 sent = _positionsOf([end.outbox(0), end.outbox(1), end.outbox(2)]);
        if (keccak256(abi.encode(outbound.sent)) != sent) revert FalseBasis();
        for (uint256 lane; lane < LANES; lane++) {
            if (inbound.sent[lane].hash == 0) revert FalseBasis();
        }
    }

    /// @dev Hashes the lanes as a `Position[3]`.
    function _positionsOf(Tally[3] memory lanes) private pure returns (bytes32) {
        return keccak256(
            abi.encode(lanes[0].count, lanes[0].hash, lanes[1].count, lanes[1].hash, lanes[2].count, lanes[2].hash)
        );
    }

    function _setCaps(CapLimits memory limits) private {
        _checkCaps(limits, IEndpoint(endpoint).laneLimit(LANES - 1));
        _caps.set(limits);
        emit CapsSet(limits);
    }

    function _checkCaps(CapLimits memory limits, uint256 largest) private pure {
        // A transfer that could never fit would block its lane for good.
        if (Caps.shared(limits.burst) < largest) revert CapTooLow(limits.burst);
        // No order of deliveries frees the daily cap, so there it must fit even after lane 0 has spent a tenth.
        if (limits.daily - limits.daily / 5 < largest) revert CapTooLow(limits.daily);
        // SECURITY: the Vault sums what one delivery owes a recipient in 56 bits.
        if (limits.burst > type(uint56).max) revert CapTooHigh(limits.burst);
        if (limits.refillSeconds == 0) revert ZeroRefillTime();
    }

    function _setCheckpointSize(uint32 size) private {
        if (size == 0) revert ZeroCheckpointSize();
        // Every entry up to a checkpoint needs a row, even in a delivery of a part, so more could freeze a lane.
        if (!takesDeposits && size > MAX_ROWS) revert CheckpointSizeTooLarge(MAX_ROWS);
        checkpointSize = size;
        emit CheckpointSizeSet(size);
    }
}
