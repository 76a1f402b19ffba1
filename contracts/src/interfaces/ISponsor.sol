// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

/// @notice Submits many users' signed orders (`depositFor`, `burnFor`, or a token's `permit`) in one transaction, in
/// which one bad order holds up no other. It has no privileges and keeps nothing. Give it no allowance.
interface ISponsor {
    /// @param fee The wei that the call is sent with.
    /// @param gas The most that the call may use, since a smart account's check of a signature can use any amount.
    struct Order {
        address target;
        uint256 fee;
        uint32 gas;
        bytes data;
    }

    /// @param reason At most the first 256 bytes of the revert data.
    event OrderFailed(uint256 index, bytes reason);

    error TooLittleGas();
    error TooLittleFee(uint256 index);

    /// @notice The caller gets back the fees of the orders that failed.
    function submit(Order[] calldata orders) external payable returns (bool[] memory made);
}
