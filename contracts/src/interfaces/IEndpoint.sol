// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "./IControls.sol";
import {IInbox} from "./IInbox.sol";
import {IOutbox} from "./IOutbox.sol";
import {FinalityTag, Tally, Terms} from "./Types.sol";

/// @notice One end of the bridge: an outbox and an inbox. It cannot be upgraded, but it can hand over to a successor:
///  1. A successor is deployed on each ledger, with the present end as its `predecessor`.
///  2. The admin calls `close` on both ends. They refuse new transfers, and deliver those that are under way.
///  3. Once both ends are closed and drained, with finality, a quorum of signers signs each end's `handoverDigest`.
///  4. The admin calls `handOver` on both ends, in either order. The Vault's dollars and debts, the right to mint, used
///     references and spent caps pass to the successors, which open. Holders keep the same token.
/// Transfers that are sent while only one ledger has moved wait in its new outbox until the other has moved too.
interface IEndpoint is IControls, IOutbox, IInbox {
    /// @param closings The number of calls of `close` so far.
    /// @param repairedAt The block of the last repair, or zero.
    /// @param checkpointSize The distance between the lane checkpoints that this end's inbox is given.
    struct Status {
        address governance;
        address references;
        Phase phase;
        address successor;
        uint64 closings;
        bool paused;
        Pause lastPause;
        uint64 epoch;
        uint64 repairedAt;
        uint8 threshold;
        address[] signers;
        uint48[3] laneLimits;
        Confirmations confirmations;
        FinalityTag finalityTag;
        Terms terms;
        Tally[3] outbox;
        uint32 checkpointSize;
        bool oneDeliveryPerBlock;
        Tally[3] cursors;
        Allowance allowance;
    }

    event Closed(address indexed successor);
    event HandedOver(address indexed successor);

    error NotASuccessor(address candidate);
    error NotPredecessor(address caller);

    /// @notice Timelocked. Refuses new transfers for good, and names the successor. It can be called again to name
    /// another. There is no way to reopen, because the other ledger may already have moved.
    /// The successor's code and settings are not checked. The guardian and the signers must check them.
    function close(address newSuccessor) external;

    /// @notice Admin only, and not while paused. It retires this end. If the dollar limits the size of a transfer, one
    /// call may not move all of the Vault's balance. Anyone can then call it again, with no endorsements and paused or
    /// not, and the successor opens with the call that moves the last of it.
    /// @param endorsements A quorum's signatures over `handoverDigest`. This ledger cannot see the other, so the
    /// signers attest that the other end is closed, has consumed this end's whole outbox, and has queued exactly what
    /// this end has consumed. Without them, a stolen admin key could strand the transfers that are under way.
    function handOver(bytes calldata endorsements) external;

    /// @notice Called by the predecessor as it hands over.
    function takeOver(uint256[25] calldata hourlySpent, uint256 burstSpent) external;

    /// @notice The EIP-712 digest of
    /// `Handover(uint64 epoch,uint64 closings,address successor,bytes32[] sent,bytes32[] consumed)`,
    /// where `sent` has the running hash of each lane of the outbox, and `consumed` that of each cursor.
    function handoverDigest() external view returns (bytes32);

    /// @notice Returns all that services follow in one call, so that no reorg can fall between its parts.
    function status() external view returns (Status memory);
}
