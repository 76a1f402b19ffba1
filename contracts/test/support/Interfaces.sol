// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC3009, IERC3009Cancel} from "@openzeppelin/contracts/interfaces/draft-IERC3009.sol";
import {IERC20Metadata} from "@openzeppelin/contracts/token/ERC20/extensions/IERC20Metadata.sol";
import {IERC20Permit} from "@openzeppelin/contracts/token/ERC20/extensions/IERC20Permit.sol";
import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IVault} from "../../src/interfaces/IVault.sol";

// Tests know the contracts by these interfaces alone, and deploy the very bytecode that ships. Importing an
// implementation would drag every test through the optimizing compiler, which takes minutes.

interface Endpoint is IEndpoint {}

interface Vault is Endpoint, IVault {}

interface Minter is Endpoint, IMinter {}

interface Token is IERC20Metadata, IERC20Permit {
    function mint(address to, uint256 amount) external;
}

interface Backed is Token {
    error NotMinter(address caller);

    function redeem(address from, uint256 amount) external;
    function setRefused(address account, bool isRefused) external;
    function setMinter(address successor) external;
    function minter() external view returns (address);
}

interface Dollar is Token, IERC3009, IERC3009Cancel {
    error AccountBlacklisted(address account);

    function receiveWithAuthorization(address, address, uint256, uint256, uint256, bytes32, bytes calldata) external;
    function blacklist(address account) external;
    function unBlacklist(address account) external;
    function isBlacklisted(address account) external view returns (bool);
    function pause() external;
    function unpause() external;
}
