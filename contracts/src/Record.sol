// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "./interfaces/IInbox.sol";
import {IPermanent} from "./interfaces/IPermanent.sol";

/// @notice State that outlives a move. It obeys whichever end its inbox does, so no handover needs to know of it.
abstract contract Record {
    IInbox public immutable inbox;

    modifier onlyEndpoint() {
        if (msg.sender != inbox.endpoint()) revert IPermanent.NotEndpoint(msg.sender);
        _;
    }

    constructor(IInbox served) {
        inbox = served;
    }

    /// @notice By this, a client knows a contract of any bridge, and sends it no money.
    function checkpointSize() external view returns (uint32) {
        return inbox.checkpointSize();
    }
}
