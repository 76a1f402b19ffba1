// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGoverned} from "./interfaces/IGoverned.sol";
import {Config} from "./interfaces/Types.sol";

abstract contract Governed is IGoverned {
    /// @dev A notice that never lapsed could be sprung long after everyone had forgotten it.
    uint256 private constant GRACE = 14 days;

    uint32 public immutable timelock;

    address public admin;
    mapping(address => bool) public isMonitor;
    mapping(bytes32 id => uint256) public readyAt;
    // Last, to share a slot with the outbox's terms: every transfer reads them together.
    bool public paused;

    modifier onlyAdmin() {
        _checkAdmin();
        _;
    }

    modifier timelocked() {
        _useNotice();
        _;
    }

    modifier whenRunning() {
        if (paused) revert BridgePaused();
        _;
    }

    constructor(Config memory config) {
        if (config.timelock == 0) revert ZeroTimelock();
        timelock = config.timelock;
        _setAdmin(config.admin);
        for (uint256 i; i < config.monitors.length; i++) {
            _setMonitor(config.monitors[i], true);
        }
    }

    function pause() external {
        if (!isMonitor[msg.sender] && msg.sender != admin) revert NotMonitor(msg.sender);
        paused = true;
        emit Paused(msg.sender);
    }

    function resume() external onlyAdmin {
        if (!paused) revert BridgeNotPaused();
        paused = false;
        emit Resumed();
    }

    function setMonitor(address monitor, bool allowed) external onlyAdmin {
        _setMonitor(monitor, allowed);
    }

    function setAdmin(address newAdmin) external timelocked {
        _setAdmin(newAdmin);
    }

    function schedule(bytes calldata call) external onlyAdmin returns (bytes32 id) {
        id = keccak256(call);
        readyAt[id] = block.timestamp + timelock;
        emit Scheduled(id, readyAt[id], call);
    }

    function cancel(bytes32 id) external onlyAdmin {
        if (readyAt[id] == 0) revert NotScheduled(id);
        delete readyAt[id];
        emit Cancelled(id);
    }

    function _checkAdmin() private view {
        if (msg.sender != admin) revert NotAdmin(msg.sender);
    }

    function _useNotice() private onlyAdmin {
        bytes32 id = keccak256(msg.data);
        uint256 ready = readyAt[id];
        if (ready == 0) revert NotScheduled(id);
        if (block.timestamp < ready) revert NotReady(ready);
        if (block.timestamp > ready + GRACE) revert ScheduleLapsed(ready + GRACE);

        delete readyAt[id];
        emit Executed(id);
    }

    function _setAdmin(address newAdmin) private {
        if (newAdmin == address(0)) revert ZeroAddress();
        admin = newAdmin;
        emit AdminSet(newAdmin);
    }

    function _setMonitor(address monitor, bool allowed) private {
        isMonitor[monitor] = allowed;
        emit MonitorSet(monitor, allowed);
    }
}
