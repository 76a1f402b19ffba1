// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Core} from "../Core.sol";
import {IEndpoint} from "../interfaces/IEndpoint.sol";

/// @notice Code that an end runs on its own storage. A module is deployed before its end, with the same arguments.
abstract contract Module is Core {
    /// @param named The field of `Parts` that is for this kind of module.
    constructor(address named) {
        if (named != address(this)) revert IEndpoint.BadParts();
    }

    function fingerprint() external view returns (bytes32) {
        return FINGERPRINT;
    }

    /// @notice By this, a client knows a contract of any bridge, and sends it no money.
    function laneLimit(uint8 lane) external view returns (uint256) {
        return _laneLimit(lane);
    }
}
