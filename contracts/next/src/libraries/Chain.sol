// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

interface IArbSys {
    function arbBlockNumber() external view returns (uint256);
}

/// @notice Gives the block number by which this ledger's nodes know the current block.
/// On Arbitrum, `block.number` is that of the parent chain, and a precompile has the ledger's own.
library Chain {
    IArbSys private constant ARB_SYS = IArbSys(address(100));

    function isArbitrum() internal view returns (bool) {
        return address(ARB_SYS).code.length != 0;
    }

    function blockNumber(bool onArbitrum) internal view returns (uint64) {
        // forge-lint: disable-next-line(unsafe-typecast)
        return uint64(onArbitrum ? ARB_SYS.arbBlockNumber() : block.number);
    }
}
