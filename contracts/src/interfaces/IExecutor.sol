// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

/// @notice Holds the admin's or the guardian's role for one owner, so that each of the owner's commands runs at most
/// once, and never after a later one. A signed transaction cannot be recalled, so only the ledger can refuse a copy.
/// To give a role to another owner, deploy an executor for that owner and give the role to it.
interface IExecutor {
    struct Call {
        address target;
        bytes data;
    }

    /// @param history The running hash after this command: `keccak256(abi.encode(history before, id))`.
    event Ran(bytes32 indexed id, bytes32 history);

    error NotOwner(address caller);
    error AlreadyRan(bytes32 id, uint64 blockNumber);
    error CommandExpired(uint256 validBefore);
    error HistoryMoved(bytes32 named, bytes32 history);
    error NotUrgent(bytes4 selector);

    /// @notice Makes all of the calls, or none.
    /// @param id Chosen at random for each command.
    /// @param previous `history`, as it was when the command was planned.
    function run(bytes32 id, bytes32 previous, uint256 validBefore, Call[] calldata calls) external;

    /// @notice `run` for `pause`, `cancel`, `cancelAll` and `withdrawReplacement`. It names no history, so a stale node
    /// cannot hold it up. It extends the history, so a command that was planned before it cannot run after it.
    /// The urgent command itself can still run after later ones, until `validBefore`.
    function runUrgent(bytes32 id, uint256 validBefore, Call[] calldata calls) external;

    /// @return The block in which the command ran, or zero.
    function ranAt(bytes32 id) external view returns (uint64);
    function history() external view returns (bytes32);
    function owner() external view returns (address);
}
