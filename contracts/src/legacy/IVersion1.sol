// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEscrow} from "../interfaces/IEscrow.sol";
import {IGovernance} from "../interfaces/IGovernance.sol";
import {IInbox} from "../interfaces/IInbox.sol";

// All that the contracts know of version 1 is in this folder. These are the calls that they make to it.
// A new end also calls `paused`, `predecessor` and `remote`, which have not changed.

interface IOldEnd {
    function governance() external view returns (IGovernance);
    function references() external view returns (IOldReferences);
    function token() external view returns (address);
    function allowance() external view returns (IInbox.Allowance memory);
}

interface IOldVault {
    function owed(address creditor) external view returns (uint256);
    function totalOwed() external view returns (uint256);
    function payoutRules() external view returns (IEscrow.PayoutRules memory);
}

interface IOldReferences {
    function usedAt(address owner, bytes32[] calldata refs) external view returns (uint64[] memory);
    function historyOf(address sender) external view returns (bytes32 batches, uint64 lastBatchAt, bytes24 singles);
}

interface IOldToken {
    function mint(address to, uint256 amount) external returns (bool minted);
    function redeem(address from, uint256 amount) external;
    function setRefused(address account, bool isRefused) external;
    function refused(address account) external view returns (bool);
}
