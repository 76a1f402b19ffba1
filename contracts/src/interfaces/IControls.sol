// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGovernance} from "./IGovernance.sol";

/// @notice How one end of the bridge is paused and resumed. `IGovernance` says who holds the roles, and what
/// "timelocked" means. Whatever makes the bridge safer is immediate, and whatever could move money is timelocked.
interface IControls {
    /// @notice A new bridge starts `Open`. A successor starts `Waiting`, and opens when its predecessor hands over.
    /// A `Closed` end takes deliveries but no new transfers. A `Waiting` or `Retired` end takes neither, and accepts
    /// no timelocked change. No end ever returns to an earlier phase.
    enum Phase {
        Waiting,
        Open,
        Closed,
        Retired
    }

    /// @param id The number of calls of `pause` so far.
    /// @param pausedAt The block in which the bridge last went from running to paused, or zero.
    /// @param resumedAt The block of the last resume, or zero.
    struct Pause {
        uint64 id;
        uint64 pausedAt;
        uint64 resumedAt;
    }

    event Paused(address indexed by, uint64 id);

    /// @param previous The record before this resume, so that a reader can find the earlier ones.
    event Resumed(Pause previous);

    error NotAdmin(address caller);
    error NotMonitor(address caller);
    error BridgePaused();
    error BridgeNotPaused();
    error WrongPause(uint64 named, uint64 latest);
    error ResumedSince();
    error WrongPhase(Phase phase);
    error BadLaneLimits();

    /// @notice Stops deliveries, new transfers and the paying of debts. For a monitor or the admin.
    /// Pausing twice is no error, since several monitors may race.
    function pause() external;

    /// @notice As `pause`, but reverts if there has been a resume after block `resumedAt`. A monitor names the last
    /// resume that its node shows.
    function pauseUnlessResumed(uint64 resumedAt) external;

    /// @notice Admin only. `pauseId` must be that of the latest pause, so that a resume which was signed for one
    /// incident cannot end the pause of a later one.
    /// @param otherPause Names the other end's last pause, so that a monitor does not take this resume for the answer
    /// to a later incident there. It is only stored. docs/monitor.md has the layout.
    function resume(uint64 pauseId, bytes32 otherPause) external;

    /// @notice The `otherPause` of the last resume.
    function resumedWith() external view returns (bytes32);

    function governance() external view returns (IGovernance);
    function paused() external view returns (bool);
    function phase() external view returns (Phase);

    /// @notice The end that this one replaces, or zero.
    function predecessor() external view returns (address);
}
