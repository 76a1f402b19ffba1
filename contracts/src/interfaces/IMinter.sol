// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "./IInbox.sol";
import {Authorization} from "./Types.sol";

/// @notice Brindle's end, which mints backed tokens for deposits and burns them for releases.
/// Every way of sending must be given exactly the `feeFor` of each transfer. None needs an allowance.
interface IMinter {
    /// @param chainId Must be Ashgrove's, so that a burn meant for another ledger fails.
    /// @param recipient Who is paid on Ashgrove.
    /// @param ref The sender's idempotency key. `IReferences` says when it is checked.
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

    /// @notice A deposit was consumed without being minted.
    /// @param refund The number of its refund, in the same lane of this end's outbox.
    event Skipped(uint8 indexed lane, uint64 indexed chunk, uint64 number, SkipReason reason, uint64 refund);
    event RefusalSet(address indexed recipient, bool refused);

    error WrongChain(uint256 given, uint256 expected);

    /// @notice Burns the caller's tokens.
    function burn(Burn calldata order) external payable;

    /// @notice Makes all of the burns, or none.
    /// @param sequence The caller's `sequenceOf` in `References`, as of when it checked the references.
    function burnMany(Burn[] calldata orders, bytes32 sequence) external payable;

    /// @notice Burns the owner's tokens, once for each reference. The caller pays the gas and the fee.
    function burnFor(Burn calldata order, Authorization calldata authorization) external payable;

    /// @notice Deposits to a refused recipient are refunded. Tokens that it holds are not frozen. Admin only.
    function setRefused(address recipient, bool isRefused) external;

    /// @notice Timelocked, and only while paused.
    function repair(IInbox.Repair calldata plan) external;

    /// @notice The EIP-712 digest of `Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,
    /// uint256 validBefore,bytes32 batches)`. It does not depend on the authorization's signature.
    function burnDigest(Burn calldata order, Authorization calldata authorization) external view returns (bytes32);

    function refused(address recipient) external view returns (bool);
}
