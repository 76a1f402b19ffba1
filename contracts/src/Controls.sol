// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Clock} from "./Clock.sol";
import {Governed} from "./Governed.sol";
import {IControls} from "./interfaces/IControls.sol";
import {ICustodian} from "./interfaces/ICustodian.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {Config} from "./interfaces/Types.sol";

/// @notice What sending and delivering share: the permanent contracts, the pause and the lanes' amounts.
abstract contract Controls is IControls, Governed, Clock {
    IInbox public immutable inbox;
    ICustodian public immutable custodian;
    address public immutable predecessor;
    uint256 private immutable LANE_0_LIMIT;
    uint256 private immutable LANE_1_LIMIT;
    uint256 internal immutable MAX_AMOUNT;

    Pause private _pause;
    // These three come last, to share a slot with the outbox's fees, because every transfer reads them together.
    bool public paused;
    Phase public phase;
    bool public windingDown;

    constructor(Config memory config) Governed(IInbox(config.inbox).governance()) {
        (LANE_0_LIMIT, LANE_1_LIMIT, MAX_AMOUNT) = (config.laneLimits[0], config.laneLimits[1], config.laneLimits[2]);
        if (LANE_0_LIMIT == 0 || LANE_1_LIMIT <= LANE_0_LIMIT || MAX_AMOUNT <= LANE_1_LIMIT) revert BadLaneLimits();
        if (MAX_AMOUNT > type(uint40).max) revert BadLaneLimits();

        (inbox, custodian, predecessor) = (IInbox(config.inbox), ICustodian(config.custodian), config.predecessor);
        inbox.checkCapsFit(MAX_AMOUNT);
        phase = predecessor == address(0) ? Phase.Open : Phase.Waiting;
    }

    function pauseUnlessResumed(uint64 resumedAt) external {
        // SECURITY: a monitor whose node lags would otherwise undo the admin's answer to an incident that is over.
        if (_pause.resumedAt > resumedAt) revert ResumedSince();
        pause();
    }

    function pause() public {
        if (!governance.isMonitor(msg.sender) && msg.sender != governance.admin()) revert NotMonitor(msg.sender);
        // SECURITY: a pause that lands just after a handover must not pass for done.
        if (phase == Phase.Retired) revert WrongPhase(phase);
        _setPaused();
    }

    function resume(uint64 pauseId, uint64 otherCures) external onlyAdmin {
        if (!paused) revert BridgeNotPaused();
        if (pauseId != _pause.id) revert WrongPause(pauseId, _pause.id);
        if (!custodian.isSound()) revert NotSound();

        emit Resumed(_pause);
        paused = false;
        (_pause.resumedAt, _pause.otherCures) = (_blockNumber(), otherCures);
    }

    function windDown() external timelocked {
        if (!paused) revert BridgeNotPaused();
        windingDown = true;
        emit WindDownBegun();
    }

    function lastPause() external view returns (Pause memory) {
        return _pause;
    }

    function laneLimit(uint8 lane) public view returns (uint256) {
        return lane == 0 ? LANE_0_LIMIT : lane == 1 ? LANE_1_LIMIT : MAX_AMOUNT;
    }

    function _setPaused() internal {
        if (!paused) _pause.pausedAt = _blockNumber();
        paused = true;
        emit Paused(msg.sender, ++_pause.id);
    }

    function _continueControls(IControls old) internal {
        bool isPausedItself = paused;
        (_pause, paused, windingDown) = (old.lastPause(), old.paused(), old.windingDown());
        if (isPausedItself) _setPaused();
    }

    function _useSchedule() internal override {
        _checkInService();
        super._useSchedule();
    }

    function _laneOf(uint256 amount) internal view returns (uint8) {
        return amount <= LANE_0_LIMIT ? 0 : amount <= LANE_1_LIMIT ? 1 : 2;
    }

    function _laneLeast(uint8 lane) internal view returns (uint256) {
        unchecked {
            return lane == 0 ? 1 : laneLimit(lane - 1) + 1;
        }
    }

    function _checkRunning() internal view {
        if (paused) revert BridgePaused();
        _checkInService();
    }

    function _checkInService() private view {
        if (phase != Phase.Open) revert WrongPhase(phase);
    }
}
