// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IControls} from "./interfaces/IControls.sol";
import {IOnwardDeposits} from "./interfaces/IOnward.sol";
import {IVault} from "./interfaces/IVault.sol";
import {FinalityTag, MAX_LIFETIME} from "./interfaces/Types.sol";
import {Wire} from "./libraries/Wire.sol";
import {Outbox} from "./Outbox.sol";

/// @notice What every way to deposit shares: its deadline, and locking its dollars.
abstract contract Depositing is Outbox {
    using SafeERC20 for IERC20;

    uint32 private constant DEFAULT_LIFETIME = 1 hours;
    uint32 private constant MIN_LIFETIME = 15 minutes;
    /// @dev Added to every lifetime if deposits wait for a tag, which is usually 10 to 40 minutes behind the head.
    uint32 private constant TAG_ALLOWANCE = 2 hours;

    function _depositHeader(uint8 kind, address owner, uint32 lifetime) internal view returns (bytes26) {
        if (_intake != Intake.Open) {
            if (_windingDown()) revert IControls.WindingDown();
            revert IOnwardDeposits.DepositsClosed();
        }
        if (lifetime < MIN_LIFETIME) {
            if (lifetime != 0) revert IVault.LifetimeTooShort(lifetime, MIN_LIFETIME);
            lifetime = DEFAULT_LIFETIME;
        }
        uint256 extra = FINALITY_TAG == FinalityTag.None ? 0 : TAG_ALLOWANCE;
        unchecked {
            return Wire.header(kind, owner, block.timestamp + Math.min(lifetime, MAX_LIFETIME) + extra);
        }
    }

    function _pull(address owner, uint256 amount) internal {
        uint256 before = _locked();
        IERC20(TOKEN).safeTransferFrom(owner, address(CUSTODIAN), amount);
        _checkReceived(before, amount);
    }

    function _checkReceived(uint256 before, uint256 amount) internal view {
        uint256 received = Math.saturatingSub(_locked(), before);
        if (received != amount) revert IVault.WrongAmountReceived(received, amount);
    }

    function _locked() internal view returns (uint256) {
        return IERC20(TOKEN).balanceOf(address(CUSTODIAN));
    }
}
