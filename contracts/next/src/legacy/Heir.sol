// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEndpoint} from "../interfaces/IEndpoint.sol";
import {Permanent} from "../Permanent.sol";
import {IOldEnd} from "./IVersion1.sol";
import {LegacyInbox} from "./LegacyInbox.sol";

/// @notice A custodian that an end of version 1 takes for its successor. So the dollars, or the right to mint, go
/// straight to the contract that keeps them for good. The new end waits until then, and starts with empty lanes.
abstract contract Heir is Permanent {
    address public immutable predecessor;

    error NotPredecessor(address caller);

    constructor(IOldEnd old) {
        predecessor = address(old);
    }

    /// @notice Called by version 1 as the last step of its one handover.
    function takeOver(uint256[25] calldata hourlySpent, uint256 burstSpent) external {
        if (msg.sender != predecessor) revert NotPredecessor(msg.sender);
        IEndpoint end = IEndpoint(endpoint);
        _inherit();
        LegacyInbox(address(end.inbox())).inherit(IOldEnd(predecessor).allowance().limits, hourlySpent, burstSpent);
        end.takeOver();
    }

    function _inherit() internal virtual;
}
