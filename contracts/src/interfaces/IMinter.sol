// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "./IInbox.sol";

/// @notice Brindle's end: mints backed tokens for deposits, and burns them for releases.
/// It takes one delivery a block. Burns and pauses do not count as one.
interface IMinter {
    /// @param chainId Must be Ashgrove's, so that a burn meant for another ledger fails.
    /// @param recipient Who is paid on Ashgrove.
    /// @param ref Any label of the sender's own.
    struct Burn {
        uint256 amount;
        uint256 chainId;
        address recipient;
        bytes32 ref;
    }

    enum SkipReason {
        Refused,
        Expired
    }

    /// @notice A deposit was consumed unminted. Its refund is the `Queued` event that follows.
    event Skipped(uint8 indexed lane, uint64 indexed number, SkipReason reason);
    event RefusalSet(address indexed recipient, bool refused);

    error WrongChain(uint256 given, uint256 expected);
    error AlreadyDeliveredInThisBlock();
    error AuthorizationExpired(uint256 validBefore);
    error BadAuthorization(address owner);

    /// @notice Burns the caller's tokens; no allowance is needed. Send `fee()` along.
    function burn(Burn calldata order) external payable;

    /// @notice All of the burns, or none. Send `fee()` for each.
    function burnMany(Burn[] calldata orders) external payable;

    /// @notice Burns for `owner`, who needs no coin, and has signed `burnDigest` (ECDSA or ERC-1271).
    /// An owner's `ref` can be used this way once, so an order that is signed twice is carried out once.
    /// `burn` does not use up a `ref`: before sending a signed order another way, let it expire.
    function burnFor(address owner, Burn calldata order, uint256 validBefore, bytes calldata signature) external payable;

    /// @notice Deposits to a refused recipient are refunded. Tokens that it holds are not frozen. Admin only.
    function setRefused(address recipient, bool isRefused) external;

    /// @notice Timelocked, and only while paused.
    function repair(IInbox.Repair calldata plan) external;

    function burnDigest(address owner, Burn calldata order, uint256 validBefore) external view returns (bytes32);
    function refused(address recipient) external view returns (bool);
}
