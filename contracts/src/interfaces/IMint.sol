// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ICustodian} from "./ICustodian.sol";

/// @dev What `redeemMany` answers for a debit that it did not make.
uint256 constant NOT_REDEEMED = type(uint256).max;

/// @notice All that the Minter knows of Brindle's token. It also keeps the refusal list and each account's window.
///  - `BackedToken` is its own mint. Nobody can freeze it, and no sender needs an allowance.
///  - `FiatMint` is a minter of Circle's FiatToken. Burns and instant payments need an allowance for the mint.
///  - `LegacyMint` is the minter of version 1's token. Instant payments need an allowance for the mint.
interface IMint is ICustodian {
    /// @param highest The highest number that was used, or zero.
    /// @param used Bit `i` tells whether the number `highest - i` was used.
    /// @param usedAt The block of the last use.
    struct Window {
        uint32 highest;
        uint64 used;
        uint40 usedAt;
    }

    event RefusalSet(address indexed recipient, bool refused);
    event Rebooked(uint256 supply);

    error NotReferences(address caller);
    error RecipientRefused(address recipient);
    error WrongSupply(uint256 named, uint256 supply);

    /// @notice Deposits to a refused recipient are refunded. Tokens that it holds are not frozen. Admin only.
    function setRefused(address recipient, bool isRefused) external;

    /// @notice Books the present supply, after someone other than the bridge has changed it. The Escrow must back it.
    /// Timelocked, and only while paused.
    /// @param supply Must be the present supply, so that no later change is booked unseen.
    function rebook(uint256 supply) external;

    /// @notice Mints up to 256 payments, less those in the mask `skip`. For the endpoint only, like the next three.
    /// @return refusals A bit for each of the other payments whose recipient is refused.
    function mintMany(bytes calldata payments, uint256 skip) external returns (uint256 refusals);
    function redeem(address from, uint256 amount) external;

    /// @param debits Each is an owner (20), an amount (5), three bytes that are ignored, and a number in the owner's
    /// window (4), or is zero.
    /// @return usedBefore For each, the window's `usedAt` before it, or `NOT_REDEEMED`.
    function redeemMany(uint256[] calldata debits) external returns (uint256[] memory usedBefore);

    /// @notice Reverts if any recipient is refused.
    function transferMany(address from, bytes calldata payments) external;

    /// @notice For `References` only.
    function setWindow(address owner, Window calldata window) external;

    function references() external view returns (address);
    function windowOf(address owner) external view returns (Window memory);

    /// @notice It includes those whom the token's issuer has blocked.
    function refused(address recipient) external view returns (bool);

    /// @notice How much the token would let the bridge mint now. A delivery that needs more reverts.
    function mintRoom() external view returns (uint256);
}
