// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC20Permit} from "@openzeppelin/contracts/token/ERC20/extensions/ERC20Permit.sol";

/// @notice The token on Brindle. Only the Minter that created it changes its supply, and nobody can freeze it.
contract BackedToken is ERC20Permit {
    address public immutable minter = msg.sender;

    error NotMinter(address caller);

    modifier onlyMinter() {
        if (msg.sender != minter) revert NotMinter(msg.sender);
        _;
    }

    constructor() ERC20("Trestle Dollar", "tUSD") ERC20Permit("Trestle Dollar") {}

    function mint(address to, uint256 amount) external onlyMinter {
        _mint(to, amount);
    }

    function redeem(address from, uint256 amount) external onlyMinter {
        _burn(from, amount);
    }

    function decimals() public pure override returns (uint8) {
        return 6;
    }
}
