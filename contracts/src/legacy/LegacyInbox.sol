// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {Inbox} from "../Inbox.sol";
import {IEndpoint} from "../interfaces/IEndpoint.sol";
import {CapLimits, InboxConfig, LANES} from "../interfaces/Types.sol";
import {Caps} from "../libraries/Caps.sol";

/// @notice An inbox that starts with what version 1 had spent of its caps, and with the lower of each limit.
contract LegacyInbox is Inbox {
    using Caps for Caps.State;
    using SafeCast for uint256;

    error NotCustodian(address caller);

    constructor(InboxConfig memory config) Inbox(config) {}

    function inherit(CapLimits calldata old, uint256[25] calldata hourlySpent, uint256 burstSpent) external {
        if (msg.sender != address(IEndpoint(endpoint).custodian())) revert NotCustodian(msg.sender);
        // SECURITY: a move must not undo a cap that was lowered in an emergency.
        CapLimits storage limits = _caps.limits;
        limits.daily = Math.min(limits.daily, old.daily).toUint64();
        limits.burst = Math.min(limits.burst, old.burst).toUint64();
        limits.refillSeconds = Math.max(limits.refillSeconds, old.refillSeconds).toUint32();
        // The new end may take larger transfers than the old one, and one that never fits would block its lane.
        uint256 largest = IEndpoint(endpoint).laneLimit(LANES - 1);
        limits.daily = Math.max(limits.daily, largest + (largest - 1) / 4).toUint64();
        limits.burst = Math.max(limits.burst, largest + (largest - 1) / 9).toUint64();
        _caps.inherit(hourlySpent, burstSpent);
        emit CapsSet(limits);
    }

    function canInherit() external pure returns (bool) {
        return true;
    }
}
