// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Clock} from "./Clock.sol";
import {IEndpoint} from "./interfaces/IEndpoint.sol";
import {IGoverned} from "./interfaces/IGoverned.sol";
import {IPermanent} from "./interfaces/IPermanent.sol";

abstract contract Permanent is IPermanent, Clock {
    address private immutable FIRST_ENDPOINT;

    address public endpoint;

    modifier onlyEndpoint() {
        _checkEndpoint();
        _;
    }

    /// @dev For the calls that every sender pays for. Knowing the first end without reading storage saves 2,100 gas. It
    /// needs no revoking, because its own code, which cannot change, sends nothing once it has handed over.
    modifier onlySendingEndpoint() {
        if (msg.sender != FIRST_ENDPOINT) _checkEndpoint();
        _;
    }

    modifier whenPaused() {
        _checkPaused();
        _;
    }

    constructor(address firstEndpoint) {
        FIRST_ENDPOINT = endpoint = firstEndpoint;
    }

    function setEndpoint(address successor) external onlyEndpoint {
        endpoint = successor;
        emit EndpointSet(successor);
    }

    function _checkEndpoint() internal view {
        if (msg.sender != endpoint) revert NotEndpoint(msg.sender);
    }

    function _checkPaused() private view {
        if (!IEndpoint(endpoint).paused()) revert IGoverned.BridgeNotPaused();
    }
}
