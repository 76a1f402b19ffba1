// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Burning} from "../Burning.sol";
import {Core} from "../Core.sol";
import {IEndpoint} from "../interfaces/IEndpoint.sol";
import {IBurnRows, IRows} from "../interfaces/IRows.sol";
import {Batch, Config, Parts} from "../interfaces/Types.sol";
import {Module} from "./Module.sol";

contract BurnRows is IBurnRows, Burning, Module {
    IRows private immutable ROWS;

    constructor(Config memory config, address[] memory helpers, Parts memory parts)
        Core(config, helpers, parts)
        Module(parts.batches)
    {
        if (parts.rows == address(0)) revert IEndpoint.BadParts();
        ROWS = IRows(parts.rows);
    }

    function burnRows(uint256 chainId, Batch calldata batch) external payable nonReentrant {
        _checkChain(chainId);
        uint256 total = _sendMany(BURN_HEADER, batch);
        for (uint256 i; i < batch.groups.length; i++) {
            ROWS.use(msg.sender, batch.groups[i].texts, batch.groups[i].payments, 0);
        }
        _mint().redeem(msg.sender, total);
    }
}
