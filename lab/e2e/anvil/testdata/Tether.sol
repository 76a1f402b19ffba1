// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

/// @notice A dollar with USDT's habits: its functions return nothing, an allowance changes only to or from zero, and it has
/// neither EIP-3009 nor `isBlacklisted`. Its constructor can also make it unfit for the bridge.
contract Tether {
    string public constant symbol = "USDT";
    uint8 public immutable decimals;
    uint256 private immutable feeBasisPoints;
    uint256 private immutable extraGas;
    uint256 public totalSupply;
    mapping(address => uint256) public balanceOf;
    mapping(address => mapping(address => uint256)) public allowance;

    event Transfer(address indexed from, address indexed to, uint256 amount);

    constructor(uint8 decimals_, uint256 feeBasisPoints_, uint256 extraGas_) {
        (decimals, feeBasisPoints, extraGas) = (decimals_, feeBasisPoints_, extraGas_);
    }

    function mint(address to, uint256 amount) external {
        totalSupply += amount;
        balanceOf[to] += amount;
        emit Transfer(address(0), to, amount);
    }

    function approve(address spender, uint256 amount) external {
        require(amount == 0 || allowance[msg.sender][spender] == 0);
        allowance[msg.sender][spender] = amount;
    }

    function transfer(address to, uint256 amount) external {
        _move(msg.sender, to, amount);
    }

    function transferFrom(address from, address to, uint256 amount) external {
        allowance[from][msg.sender] -= amount;
        _move(from, to, amount);
    }

    function _move(address from, address to, uint256 amount) private {
        uint256 until = gasleft() - extraGas;
        while (gasleft() > until) {}
        balanceOf[from] -= amount;
        balanceOf[to] += amount - amount * feeBasisPoints / 10_000;
        emit Transfer(from, to, amount);
    }
}
