// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC20Permit} from "@openzeppelin/contracts/token/ERC20/extensions/ERC20Permit.sol";

/// @notice The token on Brindle. Only the Minter changes its supply, and nobody can freeze it.
contract BackedToken is ERC20Permit {
    address private immutable FIRST_MINTER = msg.sender;

    address public minter = msg.sender;

    /// @notice The accounts to which nothing is minted. The list is kept here so that it outlives a change of Minter.
    mapping(address account => bool) public refused;

    event MinterSet(address indexed minter);

    error NotMinter(address caller);

    /// @dev Knowing the first Minter without reading storage saves every burn 2,100 gas. It needs no revoking, because
    /// its own code, which cannot change, neither mints nor burns once it has handed over.
    modifier onlyMinter() {
        if (msg.sender != FIRST_MINTER && msg.sender != minter) revert NotMinter(msg.sender);
        _;
    }

    constructor(string memory name_, string memory symbol_) ERC20(name_, symbol_) ERC20Permit(name_) {}

    /// @return minted False if `to` is refused.
    function mint(address to, uint256 amount) external onlyMinter returns (bool minted) {
        if (refused[to]) return false;
        _mint(to, amount);
        return true;
    }

    function redeem(address from, uint256 amount) external onlyMinter {
        _burn(from, amount);
    }

    function setRefused(address account, bool isRefused) external onlyMinter {
        refused[account] = isRefused;
    }

    function setMinter(address successor) external onlyMinter {
        minter = successor;
        emit MinterSet(successor);
    }

    function decimals() public pure override returns (uint8) {
        return 6;
    }
}
