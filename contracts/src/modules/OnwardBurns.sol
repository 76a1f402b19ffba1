// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Burning} from "../Burning.sol";
import {Core} from "../Core.sol";
import {IOnwardBurns} from "../interfaces/IOnward.sol";
import {Batch, Config, Parts} from "../interfaces/Types.sol";
import {Module} from "./Module.sol";

contract OnwardBurns is IOnwardBurns, Burning, Module {
    constructor(Config memory config, address[] memory helpers, Parts memory parts)
        Core(config, helpers, parts)
        Module(parts.onward)
    {}

    function burnOnward(uint256 chainId, address refundTo, Batch calldata batch) external payable nonReentrant {
        _mint().redeem(msg.sender, _sendMany(_onwardHeader(chainId, msg.sender, refundTo), batch));
    }

    function setOnwardOpen(bool isOpen) external timelocked {
        _onwardOpen = isOpen;
        emit OnwardSet(isOpen);
    }
}
