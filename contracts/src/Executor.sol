// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Clock} from "./Clock.sol";
import {IControls} from "./interfaces/IControls.sol";
import {IExecutor} from "./interfaces/IExecutor.sol";
import {IGovernance} from "./interfaces/IGovernance.sol";

contract Executor is IExecutor, Clock {
    address public immutable owner;

    bytes32 public history;
    mapping(bytes32 id => uint64 blockNumber) public ranAt;

    constructor(address account) {
        owner = account;
    }

    /// @dev SECURITY: the history is a hash and not a count, because a reorg can replace one command with another.
    function run(bytes32 id, bytes32 previous, uint256 validBefore, Call[] calldata calls) external {
        _checkNew(id, validBefore);
        if (previous != history) revert HistoryMoved(previous, history);
        _run(id, calls);
    }

    function runUrgent(bytes32 id, uint256 validBefore, Call[] calldata calls) external {
        _checkNew(id, validBefore);
        for (uint256 i; i < calls.length; i++) {
            bytes4 selector = bytes4(calls[i].data);
            if (!_isUrgent(selector)) revert NotUrgent(selector);
        }
        _run(id, calls);
    }

    function _run(bytes32 id, Call[] calldata calls) private {
        ranAt[id] = _blockNumber();
        history = keccak256(abi.encode(history, id));
        emit Ran(id, history);

        for (uint256 i; i < calls.length; i++) {
            Address.functionCall(calls[i].target, calls[i].data);
        }
    }

    function _checkNew(bytes32 id, uint256 validBefore) private view {
        if (msg.sender != owner) revert NotOwner(msg.sender);
        if (ranAt[id] != 0) revert AlreadyRan(id, ranAt[id]);
        if (block.timestamp >= validBefore) revert CommandExpired(validBefore);
    }

    function _isUrgent(bytes4 selector) private pure returns (bool) {
        return selector == IControls.pause.selector || selector == IGovernance.cancel.selector
            || selector == IGovernance.cancelAll.selector || selector == IGovernance.withdrawReplacement.selector;
    }
}
