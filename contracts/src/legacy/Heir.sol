// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEndpoint} from "../interfaces/IEndpoint.sol";
import {Permanent} from "../Permanent.sol";
import {IOldEnd} from "./IVersion1.sol";
import {LegacyInbox} from "./LegacyInbox.sol";
import {LegacyReferences} from "./LegacyReferences.sol";

/// @notice A custodian that an end of version 1 takes for its successor. So the dollars, or the right to mint, go
/// straight to the contract that keeps them for good. The new end waits until then, and starts with empty lanes.
abstract contract Heir is Permanent {
    address internal immutable OLD;

    error NotPredecessor(address caller);
    error NotAnHeir();

    constructor(IOldEnd old) {
        OLD = address(old);
    }

    /// @notice Called by version 1 as the last step of its one handover.
    function takeOver(uint256[25] calldata hourlySpent, uint256 burstSpent) external {
        if (msg.sender != OLD) revert NotPredecessor(msg.sender);
        IEndpoint end = IEndpoint(endpoint);
        _inherit();
        LegacyInbox(address(end.inbox())).inherit(IOldEnd(OLD).allowance().limits, hourlySpent, burstSpent);
        end.takeOver();
    }

    /// @notice Version 1 asks this as it is closed, which is its last chance to refuse a wrong successor.
    /// SECURITY: later, a `takeOver` that reverted could strand the dollars, and other references would pay twice.
    function predecessor() external view returns (address) {
        IEndpoint end = IEndpoint(endpoint);
        if (end.predecessor() != OLD || address(end.custodian()) != address(this)) revert NotAnHeir();
        if (!LegacyInbox(address(end.inbox())).canInherit()) revert NotAnHeir();
        address oldReferences = address(LegacyReferences(address(end.references())).oldReferences());
        if (oldReferences != address(IOldEnd(OLD).references())) revert NotAnHeir();
        return OLD;
    }

    function _inherit() internal virtual;
}
