// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC3009, IERC3009Cancel} from "@openzeppelin/contracts/interfaces/draft-IERC3009.sol";
import {IERC20Metadata} from "@openzeppelin/contracts/token/ERC20/extensions/IERC20Metadata.sol";
import {IERC20Permit} from "@openzeppelin/contracts/token/ERC20/extensions/IERC20Permit.sol";

// Tests know the contracts by their interfaces alone, and deploy the very bytecode that ships. Importing an
// implementation would drag every test through the optimizing compiler, which takes minutes.

interface Token is IERC20Metadata, IERC20Permit {}

interface Dollar is Token, IERC3009, IERC3009Cancel {
    error AccountBlacklisted(address account);

    function mint(address to, uint256 amount) external;
    function receiveWithAuthorization(address, address, uint256, uint256, uint256, bytes32, bytes calldata) external;
    function blacklist(address account) external;
    function unBlacklist(address account) external;
    function isBlacklisted(address account) external view returns (bool);
    function pause() external;
    function unpause() external;
}
