// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "./IControls.sol";
import {IDelivery} from "./IDelivery.sol";
import {IOutbox} from "./IOutbox.sol";

/// @notice One end of the bridge. It holds no money and cannot be upgraded, but it can hand over to a successor:
///  1. A successor is deployed on each ledger, with the present end as its `predecessor` and the same permanent contracts.
///  2. The admin calls `close` on both ends, which then refuse new transfers.
///  3. Once both ends are closed, and drained or paused, with finality, a quorum signs each end's `handoverDigest`.
///  4. The admin calls `handOver` on both ends, in either order. The permanent contracts then obey the successors.
/// A successor continues its predecessor's lanes, so it delivers whatever was still under way. It is paused or winding
/// down if its predecessor was.
interface IEndpoint is IControls, IOutbox, IDelivery {
    event Closed(address indexed successor);
    event HandedOver(address indexed successor);

    error NotASuccessor(address candidate);
    error NotPredecessor(address caller);

    /// @notice Timelocked. Refuses new transfers for good, and names the successor. It can be called again to name
    /// another. The successor's code and settings are not checked. The guardian and the signers must check them, and
    /// that its lane limits are the same unless both ends are drained.
    function close(address newSuccessor) external;

    /// @notice Admin only, paused or not. It retires this end.
    /// @param endorsements A quorum's signatures over `handoverDigest`, so that the admin cannot move the bridge alone.
    function handOver(bytes calldata endorsements) external;

    /// @notice Opens a waiting end. Its predecessor calls it, or else the custodian as it inherits from version 1.
    function takeOver() external;

    /// @notice The EIP-712 digest of
    /// `Handover(uint64 epoch,uint64 closings,address successor,bytes32[] sent,bytes32[] consumed)`,
    /// where `sent` has the running hash of each lane of the outbox, and `consumed` that of each cursor.
    function handoverDigest() external view returns (bytes32);

    function successor() external view returns (address);

    /// @notice The number of calls of `close` so far.
    function closings() external view returns (uint64);
}
