// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {IGovernance} from "../interfaces/IGovernance.sol";
import {Adapter} from "./Adapter.sol";
import {Mint} from "./Mint.sol";

interface IFiatToken is IERC20 {
    function mint(address to, uint256 amount) external returns (bool);
    function burn(uint256 amount) external;
    function isBlacklisted(address account) external view returns (bool);
    function minterAllowance(address minter) external view returns (uint256);
    function paused() external view returns (bool);
}

/// @notice Mints Circle's FiatToken, whose issuer must make this contract its only minter.
/// A blacklisted recipient is refunded. While the token is paused, this contract is blacklisted or its minter's
/// allowance is spent, deliveries revert, and so mints wait.
contract FiatMint is Adapter {
    using SafeERC20 for IFiatToken;

    error MintFailed();

    constructor(address firstEndpoint, IGovernance roles, address record, address fiatToken)
        Mint(firstEndpoint, roles, record)
        Adapter(fiatToken)
    {}

    function mintRoom() external view returns (uint256) {
        return _fiat().paused() || _fiat().isBlacklisted(address(this)) ? 0 : _fiat().minterAllowance(address(this));
    }

    function refused(address recipient) public view override returns (bool) {
        return _accounts[recipient].isRefused || _fiat().isBlacklisted(recipient);
    }

    function _tryMint(address to, uint256 amount) internal override returns (bool) {
        if (refused(to)) return false;
        if (!_fiat().mint(to, amount)) revert MintFailed();
        return true;
    }

    /// @dev The token lets a minter burn only its own balance.
    function _redeem(address from, uint256 amount) internal override {
        _fiat().safeTransferFrom(from, address(this), amount);
        _fiat().burn(amount);
    }

    function _canRedeem(address from, uint256 amount) internal view override returns (bool) {
        return super._canRedeem(from, amount) && _fiat().allowance(from, address(this)) >= amount
            && !_fiat().isBlacklisted(from);
    }

    function _fiat() private view returns (IFiatToken) {
        return IFiatToken(token);
    }
}
