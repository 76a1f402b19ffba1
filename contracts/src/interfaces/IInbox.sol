// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGoverned} from "./IGoverned.sol";
import {IPermanent} from "./IPermanent.sol";
import {CapLimits, Position, Tally} from "./Types.sol";

/// @notice The permanent record of what one ledger has consumed of the other's outbox: the cursors, the caps and the
/// repairs. The end in service moves it, by the rules of `IDelivery`.
interface IInbox is IPermanent, IGoverned {
    /// @param dailyRoom What is left of the daily cap for lane 0, and of its nine tenths for the others. `IShares`
    /// has what a lane may consume.
    /// @param burstRoom The same of the burst cap.
    struct Allowance {
        CapLimits limits;
        uint64[3] dailyRoom;
        uint64[3] burstRoom;
    }

    /// @notice Overwrites the void marks of one chunk: bit `i` is entry `256 * chunk + i + 1` of `lane`.
    struct VoidWord {
        uint8 lane;
        uint64 chunk;
        uint256 bits;
    }

    /// @notice How far one direction had come when a repair was planned.
    /// @param sent The source's outbox.
    /// @param epoch The last epoch in which the inbox consumed anything, or zero.
    /// @param consumed The inbox's cursors at the end of that epoch.
    struct Progress {
        Position[3] sent;
        uint64 epoch;
        Position[3] consumed;
    }

    /// @notice Puts the cursors back on the source's true history.
    /// @param epoch The epoch that the plan ends.
    /// @param found The cursors' hashes when the plan was made. If one has moved, the plan is stale.
    /// @param cursors True prefixes of the source.
    /// @param values Each cursor's new value, which includes that of the void entries beyond it.
    /// @param voids Source entries that later deliveries consume without effect: those already carried
    /// out under another number, and refunds of deposits that were never made.
    /// Marks outlive a repair, so a later plan overwrites those that no longer hold.
    /// @param basis Deposits and then payouts, as the plan found them. It tells later plans that nothing consumed by
    /// then can have settled an entry that was sent afterwards, even if the other ledger has no repair. Each inbox checks
    /// what its own ledger has sent and consumed, and that what the other has sent is not left blank.
    struct Repair {
        uint64 epoch;
        bytes32[3] found;
        Position[3] cursors;
        uint128[3] values;
        VoidWord[] voids;
        Progress[2] basis;
    }

    event CapsSet(CapLimits limits);
    event CheckpointSizeSet(uint32 size);

    /// @param previous The cursors before the repair.
    /// @param previousRepairAt The block of the repair before this one, or zero.
    /// @param call The calldata of `repair`, which has the plan.
    event Repaired(uint64 indexed epoch, Tally[3] previous, uint64 previousRepairAt, bytes call);

    error CapTooLow(uint256 cap);
    error CapTooHigh(uint256 cap);
    error ZeroRefillTime();
    error ZeroCheckpointSize();
    error CheckpointSizeTooLarge(uint32 most);
    error NotLower();
    error StalePlan();
    error FalseBasis();

    /// @notice Timelocked, and only while paused. It pays nobody: what is still due is delivered, signed anew and under
    /// the caps.
    function repair(Repair calldata plan) external;

    /// @notice Timelocked. What has been spent stays spent, though a smaller bucket is at most empty.
    function setCaps(CapLimits calldata limits) external;

    /// @notice Like `setCaps`, but immediate. Neither cap may rise, and the refill time may not fall. Admin only.
    function lowerCaps(CapLimits calldata limits) external;

    /// @notice Timelocked. The size belongs to the inbox, because a checkpoint's entries have to fit one of this
    /// ledger's transactions. Signers sign the entries that are still waiting again, at the new size.
    function setCheckpointSize(uint32 size) external;

    /// @notice Moves a cursor. For the endpoint only.
    function advance(uint8 lane, Tally calldata cursor) external;

    /// @notice Spends the caps, within the `room` that the caller has read. For the endpoint only.
    function spend(uint256 daily, uint256 burst) external;

    /// @notice Reverts unless a quorum has signed `checkpointDigest(checkpoint)`.
    function verify(Position[3] calldata checkpoint, bytes calldata signatures) external view;

    /// @notice Reverts unless the present caps let a transfer of `largest` through.
    function checkCapsFit(uint256 largest) external view;

    /// @notice What signers sign for `checkpoint` in this epoch. The EIP-712 domain is this contract's, so a move
    /// changes nothing for signers.
    function checkpointDigest(Position[3] calldata checkpoint) external view returns (bytes32);

    /// @notice How far a lane has been consumed. The source's `value` less the cursor's is in flight.
    function cursor(uint8 lane) external view returns (Tally memory);

    /// @notice The value of all entries that were ever carried out, forged or not. A repair does not change it.
    function carriedOut() external view returns (uint256);

    function room(uint8 lane) external view returns (uint256 daily, uint256 burst);
    function allowance() external view returns (Allowance memory);

    /// @notice What was spent of the daily cap in this clock hour, and in each of the 24 before it.
    function hourlySpending() external view returns (uint256[25] memory);

    /// @notice The void marks of one chunk. `VoidWord` has their layout.
    function voids(uint8 lane, uint64 chunk) external view returns (uint256);

    /// @notice The number of repairs so far. A signature is good for one epoch.
    function epoch() external view returns (uint64);

    /// @notice The block of the last repair, or zero.
    function repairedAt() external view returns (uint64);
    function checkpointSize() external view returns (uint32);

    /// @notice True on Brindle.
    function takesDeposits() external view returns (bool);
}
