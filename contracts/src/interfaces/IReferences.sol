// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Authorization} from "./Types.sol";

/// @notice Lets a sender pay each reference once. A transfer's `ref` is its sender's idempotency key.
/// Each ledger has one such record, which a successor of the bridge goes on using.
///
/// A sender may use authorizations (`depositFor`, `burnFor`) and batches (`depositMany`, `burnMany`) in any mix:
///  - An authorization marks its reference in storage, and a second one with the same reference is refused.
///  - A batch does not mark its references, since that would cost a storage write for each transfer. It extends a
///    running hash of the sender's batches instead, so that a client can prove that it has read all of them.
///  - Each names the sender's history as the client saw it when it checked the references, and is refused if a
///    transfer that could have had the same reference has landed since.
/// The plain `deposit` and `burn` mark their reference as an authorization does, unless it is zero, which means none.
/// They name no history, so a sender that has sent a batch can give a single transfer a reference only by authorization.
interface IReferences {
    /// @notice What a sender has sent in batches and by authorizations.
    /// @param batches `keccak256(abi.encodePacked(batches before, each ref of the batch))`, or zero before the first.
    /// @param lastBatchAt The block of the last batch.
    /// @param authorizations A running hash of the references that authorizations have used.
    struct History {
        bytes32 batches;
        uint64 lastBatchAt;
        bytes24 authorizations;
    }

    /// @notice The `size` transfers that `endpoint` has just logged, in this call, were a batch.
    /// @param previous The sender's history before the batch.
    event BatchSent(address indexed sender, address endpoint, uint256 size, History previous);

    error NotEndpoint(address caller);
    error ReferenceUsed(address owner, bytes32 ref);
    error HistoryChanged(address sender);
    error AuthorizationExpired(uint256 validBefore);
    error BadAuthorization(address owner);

    /// @notice Checks an authorization that `caller` submitted, and uses up its reference. For the endpoint only.
    /// @param digest What the owner signs. It covers the transfer and the authorization.
    function use(address caller, Authorization calldata authorization, bytes32 ref, bytes32 digest) external;

    /// @notice Uses up the reference of a plain `deposit` or `burn`. For the endpoint only.
    function usePlainly(address owner, bytes32 ref) external;

    /// @notice Checks a batch's sequence, and adds the batch to the sender's history. For the endpoint only.
    function recordBatch(address sender, bytes32 sequence, bytes32[] calldata refs) external;

    /// @notice For the endpoint only, as it hands over.
    function setEndpoint(address successor) external;

    /// @notice The end of the bridge that now uses this record.
    function endpoint() external view returns (address);

    /// @return blocks For each reference, the block in which an authorization of `owner` used it, or zero.
    function usedAt(address owner, bytes32[] calldata refs) external view returns (uint64[] memory blocks);

    function historyOf(address sender) external view returns (History memory);

    /// @notice What the sender's next batch must name: `keccak256(abi.encode(batches, authorizations))`.
    function sequenceOf(address sender) external view returns (bytes32);
}
