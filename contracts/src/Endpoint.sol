// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Governed} from "./Governed.sol";
import {Inbox} from "./Inbox.sol";
import {Config, Tally} from "./interfaces/Types.sol";
import {Outbox} from "./Outbox.sol";
import {Quorum} from "./Quorum.sol";

/// @notice What both ends of the bridge are: an outbox and an inbox, under one set of roles.
abstract contract Endpoint is Outbox, Inbox {
    struct Status {
        bool paused;
        uint64 epoch;
        uint8 threshold;
        address[] signers;
        Tally[3] outbox;
        Cursor[3] cursors;
        Allowance allowance;
    }

    constructor(Config memory config, address localToken)
        Governed(config)
        Outbox(config, localToken)
        Quorum(config)
        Inbox(config)
    {}

    /// @notice All that services follow, in one call, so that no reorg can fall between its parts.
    function status() external view returns (Status memory) {
        return Status(paused, epoch, threshold, signers(), outbox(), cursors(), allowance());
    }
}
