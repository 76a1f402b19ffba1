// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Chain} from "./libraries/Chain.sol";

abstract contract Clock {
    bool private immutable ON_ARBITRUM = Chain.isArbitrum();

    function _blockNumber() internal view returns (uint64) {
        return Chain.blockNumber(ON_ARBITRUM);
    }
}
