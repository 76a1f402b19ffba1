// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC20Permit} from "@openzeppelin/contracts/token/ERC20/extensions/ERC20Permit.sol";
import {IGovernance} from "../interfaces/IGovernance.sol";
import {PAYMENT_SIZE, Wire} from "../libraries/Wire.sol";
import {Words} from "../libraries/Words.sol";
import {Mint} from "./Mint.sol";
import {TokenLoops} from "./TokenLoops.sol";

// No amount exceeds a balance or the supply, and those fit 96 bits.
// forge-lint: disable-start(unsafe-typecast)

/// @notice The token on Brindle: an ERC-20 with permits. Only the Minter changes its supply, and nobody can freeze it.
/// It keeps all that it knows of a holder in one slot, so a mint or a signed burn reads and writes only that.
contract BackedToken is ERC20Permit, Mint {
    using Wire for uint256;
    using Words for bytes;

    uint96 private _supply;

    constructor(address firstEndpoint, IGovernance roles, address record, string memory name_, string memory symbol_)
        ERC20(name_, symbol_)
        ERC20Permit(name_)
        Mint(firstEndpoint, roles, record)
    {}

    function mintMany(bytes calldata payments, uint256 skip) external onlyEndpoint returns (uint256 refusals) {
        uint256 sum;
        (refusals, sum) = TokenLoops.mint(_accounts, payments, skip);
        _supply += uint96(sum); // This reverts if any balance above has overflowed.
    }

    function redeem(address from, uint256 amount) external onlySendingEndpoint {
        _burn(from, amount);
    }

    function redeemMany(uint256[] calldata debits) external onlyEndpoint returns (uint256[] memory usedBefore) {
        uint256 sum;
        (usedBefore, sum) = TokenLoops.redeem(_accounts, debits, _blockNumber());
        _supply -= uint96(sum);
        // Solidity would encode the answer a word at a time.
        assembly ("memory-safe") {
            mstore(sub(usedBefore, 32), 32)
            return(sub(usedBefore, 32), shl(5, add(mload(usedBefore), 2)))
        }
    }

    function transferMany(address from, bytes calldata payments) external onlyEndpoint {
        for (uint256 offset; offset < payments.length; offset += PAYMENT_SIZE) {
            uint256 payment = payments.word(offset);
            if (refused(payment.recipient())) revert RecipientRefused(payment.recipient());
            _transfer(from, payment.recipient(), payment.amount());
        }
    }

    function token() external view returns (address) {
        return address(this);
    }

    function mintRoom() external view returns (uint256) {
        return type(uint96).max - _supply;
    }

    function refused(address recipient) public view returns (bool) {
        return _accounts[recipient].isRefused;
    }

    function held() public view override returns (uint256) {
        return _supply;
    }

    function totalSupply() public view override returns (uint256) {
        return _supply;
    }

    function balanceOf(address holder) public view override returns (uint256) {
        return _accounts[holder].balance;
    }

    function decimals() public pure override returns (uint8) {
        return 6;
    }

    /// @dev Only `mintMany` mints, so `from` is never zero.
    function _update(address from, address to, uint256 value) internal override {
        uint96 balance = _accounts[from].balance;
        if (balance < value) revert ERC20InsufficientBalance(from, balance, value);
        unchecked {
            _accounts[from].balance = balance - uint96(value);
            if (to == address(0)) {
                _supply -= uint96(value);
            } else {
                Account storage account = _accounts[to];
                (account.balance, account.hasHeld) = (account.balance + uint96(value), true);
            }
        }
        emit Transfer(from, to, value);
    }
}
// forge-lint: disable-end(unsafe-typecast)
