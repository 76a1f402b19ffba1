// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Governance} from "./Governance.sol";
import {IControls} from "./interfaces/IControls.sol";
import {IGovernance} from "./interfaces/IGovernance.sol";
import {Config} from "./interfaces/Types.sol";
import {Chain} from "./libraries/Chain.sol";

/// @notice What the outbox and the inbox share: the roles, the pause and the lanes' amounts.
abstract contract Controls is IControls {
    IGovernance public immutable governance;
    address public immutable predecessor;
    bool private immutable ON_ARBITRUM = Chain.isArbitrum();
    uint48 private immutable LANE_0_LIMIT;
    uint48 private immutable LANE_1_LIMIT;
    uint48 internal immutable MAX_AMOUNT;

    bytes32 public resumedWith;
    Pause internal _pause;
    // These two come last, to share a slot with the outbox's fees, because every transfer reads them together.
    bool public paused;
    Phase public phase;

    modifier onlyAdmin() {
        _checkAdmin();
        _;
    }

    modifier timelocked() {
        _useSchedule();
        _;
    }

    modifier whenRunning() {
        _checkRunning();
        _;
    }

    constructor(Config memory config) {
        (LANE_0_LIMIT, LANE_1_LIMIT, MAX_AMOUNT) = (config.laneLimits[0], config.laneLimits[1], config.laneLimits[2]);
        if (LANE_0_LIMIT == 0 || LANE_1_LIMIT <= LANE_0_LIMIT || MAX_AMOUNT <= LANE_1_LIMIT) revert BadLaneLimits();

        predecessor = config.predecessor;
        bool isNew = predecessor == address(0);
        // SECURITY: a successor shares its predecessor's roles, so a move gives nobody a power that it lacked.
        governance = isNew ? new Governance(config.roles) : IControls(predecessor).governance();
        phase = isNew ? Phase.Open : Phase.Waiting;
    }

    function pauseUnlessResumed(uint64 resumedAt) external {
        // SECURITY: a monitor whose node lags would otherwise undo the admin's answer to an incident that is over.
        if (_pause.resumedAt > resumedAt) revert ResumedSince();
        pause();
    }

    function pause() public {
        if (!governance.isMonitor(msg.sender) && msg.sender != governance.admin()) revert NotMonitor(msg.sender);
        if (!paused) _pause.pausedAt = _blockNumber();
        paused = true;
        emit Paused(msg.sender, ++_pause.id);
    }

    function resume(uint64 pauseId, bytes32 otherPause) external onlyAdmin {
        if (!paused) revert BridgeNotPaused();
        if (pauseId != _pause.id) revert WrongPause(pauseId, _pause.id);
        emit Resumed(_pause);
        paused = false;
        _pause.resumedAt = _blockNumber();
        resumedWith = otherPause;
    }

    function _laneOf(uint256 amount) internal view returns (uint8) {
        return amount <= LANE_0_LIMIT ? 0 : amount <= LANE_1_LIMIT ? 1 : 2;
    }

    function _laneLimit(uint8 lane) internal view returns (uint48) {
        return lane == 0 ? LANE_0_LIMIT : lane == 1 ? LANE_1_LIMIT : MAX_AMOUNT;
    }

    /// @dev Returns the largest amount that is too small for `lane`.
    function _laneFloor(uint8 lane) internal view returns (uint256) {
        return lane == 0 ? 0 : lane == 1 ? LANE_0_LIMIT : LANE_1_LIMIT;
    }

    function _blockNumber() internal view returns (uint64) {
        return Chain.blockNumber(ON_ARBITRUM);
    }

    function _checkAdmin() private view {
        if (msg.sender != governance.admin()) revert NotAdmin(msg.sender);
    }

    function _useSchedule() private {
        _checkInService();
        governance.useSchedule(msg.sender, keccak256(msg.data));
    }

    function _checkRunning() private view {
        if (paused) revert BridgePaused();
        _checkInService();
    }

    function _checkInService() private view {
        if (phase != Phase.Open && phase != Phase.Closed) revert WrongPhase(phase);
    }
}
