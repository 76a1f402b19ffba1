// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {NOT_REDEEMED} from "../interfaces/IMint.sol";
import {Windows} from "../libraries/Windows.sol";
import {PAYMENT_SIZE, Wire} from "../libraries/Wire.sol";
import {Words} from "../libraries/Words.sol";
import {Mint} from "./Mint.sol";

/// @notice The mint of a token that is a contract of its own, which it calls once for each payment.
/// SECURITY: it asks before it acts and catches no failure, so a caller's gas cannot choose an outcome.
abstract contract Adapter is Mint {
    using SafeERC20 for IERC20;
    using Windows for uint136;
    using Wire for uint256;
    using Words for bytes;

    address public immutable token;

    constructor(address adapted) {
        token = adapted;
    }

    function mintMany(bytes calldata payments, uint256 skip) external onlyEndpoint returns (uint256 refusals) {
        for (uint256 i; i < payments.length / PAYMENT_SIZE; i++) {
            if (skip >> i & 1 == 1) continue;
            uint256 payment = payments.word(i * PAYMENT_SIZE);
            if (!_tryMint(payment.recipient(), payment.amount())) refusals |= uint256(1) << i;
        }
    }

    function redeem(address from, uint256 amount) external onlySendingEndpoint {
        _redeem(from, amount);
    }

    function redeemMany(uint256[] calldata debits) external onlyEndpoint returns (uint256[] memory usedBefore) {
        usedBefore = new uint256[](debits.length);
        for (uint256 i; i < debits.length; i++) {
            (address from, uint256 amount, uint32 number) =
                (debits[i].recipient(), debits[i].amount(), uint32(debits[i]));
            uint136 window = _accounts[from].window;
            if (debits[i] == 0 || window.standing(number) != Windows.Standing.Free || !_canRedeem(from, amount)) {
                usedBefore[i] = NOT_REDEEMED;
                continue;
            }
            (usedBefore[i], _accounts[from].window) = (window.usedAt(), window.use(number, _blockNumber()));
            _redeem(from, amount);
        }
    }

    function transferMany(address from, bytes calldata payments) external onlyEndpoint {
        for (uint256 offset; offset < payments.length; offset += PAYMENT_SIZE) {
            uint256 payment = payments.word(offset);
            if (refused(payment.recipient())) revert RecipientRefused(payment.recipient());
            IERC20(token).safeTransferFrom(from, payment.recipient(), payment.amount());
        }
    }

    function refused(address recipient) public view virtual returns (bool);

    function held() public view override returns (uint256) {
        return IERC20(token).totalSupply();
    }

    /// @dev Returns false if `to` is refused.
    function _tryMint(address to, uint256 amount) internal virtual returns (bool);
    function _redeem(address from, uint256 amount) internal virtual;

    /// @dev Tells whether nothing about `from` would make `_redeem` revert.
    function _canRedeem(address from, uint256 amount) internal view virtual returns (bool) {
        return IERC20(token).balanceOf(from) >= amount;
    }
}
