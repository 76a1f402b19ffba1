// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGovernance} from "./IGovernance.sol";

/// @notice A contract with calls for the admin. `IGovernance` says who that is, and what "timelocked" means.
/// Whatever makes the bridge safer is immediate, and whatever could move money is timelocked.
interface IGoverned {
    error NotAdmin(address caller);
    error BridgeNotPaused();

    function governance() external view returns (IGovernance);
}
