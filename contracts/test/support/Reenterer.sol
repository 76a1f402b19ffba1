// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";

/// @notice Makes some calls when it is next paid, and counts those that a reentrancy guard refuses.
contract Reenterer {
    address[] private _targets;
    bytes[] private _calls;
    uint256 public refusals;

    receive() external payable {
        refusals = 0;
        for (uint256 i; i < _calls.length; i++) {
            (, bytes memory reason) = _targets[i].call(_calls[i]);
            if (bytes4(reason) == ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector) refusals++;
        }
        delete _targets;
        delete _calls;
    }

    function add(address target, bytes calldata call) external {
        _targets.push(target);
        _calls.push(call);
    }
}
