// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC20Permit} from "@openzeppelin/contracts/token/ERC20/extensions/ERC20Permit.sol";
import {ERC3009} from "@openzeppelin/contracts/token/ERC20/extensions/draft-ERC3009.sol";
import {SignatureChecker} from "@openzeppelin/contracts/utils/cryptography/SignatureChecker.sol";
import {Pausable} from "@openzeppelin/contracts/utils/Pausable.sol";
import {SlotDerivation} from "@openzeppelin/contracts/utils/SlotDerivation.sol";
import {StorageSlot} from "@openzeppelin/contracts/utils/StorageSlot.sol";

/// @notice Ashgrove's dollar on the stand-in ledgers. It is no part of the bridge: it exists so that the bridge is
/// tested against what USDC does (6 decimals, a blocklist, a pause, EIP-2612 and EIP-3009).
/// @dev As in USDC 2.2, the blocklist flag is the top bit of the balance, so a transfer reads no slot for it.
/// A genesis block may write these slots directly:
///
///     keccak256(account . 0)                      balance, plus 2**255 if blocklisted
///     keccak256(spender . keccak256(owner . 1))   allowance
///     2                                           total supply
contract DollarToken is ERC20Permit, ERC3009, Ownable, Pausable {
    using SlotDerivation for bytes32;

    bytes32 private constant BALANCES_SLOT = 0;
    uint256 private constant BLACKLISTED = 1 << 255;

    event Blacklisted(address indexed account);
    event UnBlacklisted(address indexed account);

    error AccountBlacklisted(address account);
    error SupplyTooLarge();

    constructor(address issuer) ERC20("Stand-in Dollar", "USD") ERC20Permit("Stand-in Dollar") Ownable(issuer) {}

    function mint(address to, uint256 amount) external onlyOwner {
        _mint(to, amount);
        // No balance may grow into the flag.
        require(totalSupply() < BLACKLISTED, SupplyTooLarge());
    }

    function blacklist(address account) external onlyOwner {
        _balanceAndFlag(account).value |= BLACKLISTED;
        emit Blacklisted(account);
    }

    function unBlacklist(address account) external onlyOwner {
        _balanceAndFlag(account).value &= ~BLACKLISTED;
        emit UnBlacklisted(account);
    }

    function pause() external onlyOwner {
        _pause();
    }

    function unpause() external onlyOwner {
        _unpause();
    }

    function transferFrom(address from, address to, uint256 value) public override returns (bool) {
        _requireNotBlacklisted(msg.sender);
        return super.transferFrom(from, to, value);
    }

    /// @notice As in USDC 2.2, this form also takes the signature of a smart account (ERC-1271).
    function receiveWithAuthorization(
        address from,
        address to,
        uint256 value,
        uint256 validAfter,
        uint256 validBefore,
        bytes32 nonce,
        bytes calldata signature
    ) external {
        bytes32 digest = _hashTypedDataV4(
            keccak256(abi.encode(RECEIVE_WITH_AUTHORIZATION_TYPEHASH, from, to, value, validAfter, validBefore, nonce))
        );
        require(SignatureChecker.isValidSignatureNowCalldata(from, digest, signature), ERC3009InvalidSignature());
        require(to == msg.sender, ERC20InvalidReceiver(to));
        _transferWithAuthorization(from, to, value, validAfter, validBefore, nonce);
    }

    function isBlacklisted(address account) public view returns (bool) {
        return _balanceAndFlag(account).value >= BLACKLISTED;
    }

    function balanceOf(address account) public view override returns (uint256) {
        return _balanceAndFlag(account).value & ~BLACKLISTED;
    }

    function decimals() public pure override returns (uint8) {
        return 6;
    }

    function _update(address from, address to, uint256 value) internal override whenNotPaused {
        _requireNotBlacklisted(from);
        _requireNotBlacklisted(to);
        super._update(from, to, value);
    }

    function _requireNotBlacklisted(address account) private view {
        require(!isBlacklisted(account), AccountBlacklisted(account));
    }

    function _balanceAndFlag(address account) private pure returns (StorageSlot.Uint256Slot storage) {
        return StorageSlot.getUint256Slot(BALANCES_SLOT.deriveMapping(account));
    }
}
