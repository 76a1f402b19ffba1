// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ICustodian} from "./ICustodian.sol";
import {IGoverned} from "./IGoverned.sol";
import {IInbox} from "./IInbox.sol";

/// @notice How one end of the bridge is paused, resumed and wound down.
interface IControls is IGoverned {
    /// @notice A new bridge starts `Open`. A successor starts `Waiting`, and opens when its predecessor hands over.
    /// Only an `Open` end takes transfers, deliveries and timelocked changes. No end returns to an earlier phase.
    enum Phase {
        Waiting,
        Open,
        Retired
    }

    /// @param id The number of calls of `pause` so far.
    /// @param pausedAt The block in which the end last went from running to paused, or zero.
    /// @param resumedAt The block of the last resume, or zero.
    /// @param otherCures What the last resume named.
    struct Pause {
        uint64 id;
        uint64 pausedAt;
        uint64 resumedAt;
        uint64 otherCures;
    }

    event Paused(address indexed by, uint64 id);

    /// @param previous The record before this resume, so that a reader can find the earlier ones.
    event Resumed(Pause previous);
    event WindDownBegun();

    error NotMonitor(address caller);
    error BridgePaused();
    error WrongPause(uint64 named, uint64 latest);
    error ResumedSince();
    error NotSound();
    error WrongPhase(Phase phase);
    error WindingDown();
    error BadLaneLimits();

    /// @notice Stops deliveries, new transfers and the paying of debts. For a monitor, the admin or the guardian.
    /// Pausing twice is no error, since several monitors may race. Pausing a retired end is one, since it stops nothing.
    function pause() external;

    /// @notice As `pause`, but reverts if there has been a resume after block `resumedAt`. A monitor names the last
    /// resume that its node shows.
    function pauseUnlessResumed(uint64 resumedAt) external;

    /// @notice Admin only. A resume forgives nothing: a monitor pauses again if the present state is bad. The custodian
    /// must be sound, but that says nothing of a forged mint or payout, which only both ledgers together show.
    /// @param pauseId That of the latest pause, so that a resume for one incident cannot end the pause of a later one.
    /// @param otherCures The other ledger's `cures` (see `IReader`) once it was made good. It is only stored. A monitor
    /// that sees damage there under fewer cures is lagging, and leaves this end running.
    function resume(uint64 pauseId, uint64 otherCures) external;

    /// @notice Timelocked, only while paused, and for good. The Vault takes no more deposits, and the Minter refunds
    /// every deposit and makes no instant payments. Burns go on. `IEscrow.shareLoss` is the next step.
    function windDown() external;

    function paused() external view returns (bool);
    function lastPause() external view returns (Pause memory);
    function phase() external view returns (Phase);
    function windingDown() external view returns (bool);
    function laneLimit(uint8 lane) external view returns (uint256);
    function inbox() external view returns (IInbox);
    function custodian() external view returns (ICustodian);

    /// @notice The end that this one replaces, or zero.
    function predecessor() external view returns (address);
}
