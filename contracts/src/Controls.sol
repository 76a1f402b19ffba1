// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Core} from "./Core.sol";
import {IControls} from "./interfaces/IControls.sol";
import {ICustodian} from "./interfaces/ICustodian.sol";
import {IInbox} from "./interfaces/IInbox.sol";

/// @notice The pause and the wind-down.
abstract contract Controls is IControls, Core {
    constructor() {
        if (_laneLimit(0) == 0 || _laneLimit(1) <= _laneLimit(0) || MAX_AMOUNT <= _laneLimit(1)) {
            revert BadLaneLimits();
        }
        if (MAX_AMOUNT > type(uint40).max) revert BadLaneLimits();
        INBOX.checkCapsFit(MAX_AMOUNT);
        _phase = PREDECESSOR == address(0) ? Phase.Open : Phase.Waiting;
    }

    function pauseUnlessResumed(uint64 resumedAt) external {
        // SECURITY: a monitor whose node lags would otherwise undo the admin's answer to an incident that is over.
        if (_pause.resumedAt > resumedAt) revert ResumedSince();
        pause();
    }

    function pause() public {
        if (
            !governance.isMonitor(msg.sender) && msg.sender != governance.admin() && msg.sender != governance.guardian()
        ) revert NotMonitor(msg.sender);
        // SECURITY: a pause that lands just after a handover must not pass for done.
        if (_phase == Phase.Retired) revert WrongPhase(_phase);
        _setPaused();
    }

    function resume(uint64 pauseId, uint64 otherCures) external onlyAdmin {
        if (!_paused) revert BridgeNotPaused();
        if (pauseId != _pause.id) revert WrongPause(pauseId, _pause.id);
        if (!CUSTODIAN.isSound()) revert NotSound();

        emit Resumed(_pause);
        _paused = false;
        (_pause.resumedAt, _pause.otherCures) = (_blockNumber(), otherCures);
    }

    function windDown() external timelocked {
        if (!_paused) revert BridgeNotPaused();
        _intake = Intake.WindingDown;
        emit WindDownBegun();
    }

    function paused() external view returns (bool) {
        return _paused;
    }

    function lastPause() external view returns (Pause memory) {
        return _pause;
    }

    function phase() external view returns (Phase) {
        return _phase;
    }

    function windingDown() external view returns (bool) {
        return _windingDown();
    }

    function laneLimit(uint8 lane) external view returns (uint256) {
        return _laneLimit(lane);
    }

    function inbox() external view returns (IInbox) {
        return INBOX;
    }

    function custodian() external view returns (ICustodian) {
        return CUSTODIAN;
    }

    function predecessor() external view returns (address) {
        return PREDECESSOR;
    }

    function _setPaused() internal {
        if (!_paused) _pause.pausedAt = _blockNumber();
        _paused = true;
        emit Paused(msg.sender, ++_pause.id);
    }

    function _continueControls(IControls old) internal {
        bool isPausedItself = _paused;
        (_pause, _paused) = (old.lastPause(), old.paused());
        if (old.windingDown()) _intake = Intake.WindingDown;
        if (isPausedItself) _setPaused();
    }
}
