// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGovernance} from "./interfaces/IGovernance.sol";
import {IGoverned} from "./interfaces/IGoverned.sol";

abstract contract Governed is IGoverned {
    IGovernance public immutable governance;

    modifier onlyAdmin() {
        _checkAdmin();
        _;
    }

    modifier timelocked() {
        _useSchedule();
        _;
    }

    constructor(IGovernance roles) {
        governance = roles;
    }

    function _useSchedule() internal virtual {
        governance.useSchedule(msg.sender, keccak256(msg.data));
    }

    function _checkAdmin() private view {
        if (msg.sender != governance.admin()) revert NotAdmin(msg.sender);
    }
}
