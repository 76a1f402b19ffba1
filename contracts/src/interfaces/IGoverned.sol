// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

/// @notice Who may stop the bridge, and how its rules change.
/// Whatever makes it safer is immediate. Whatever could move money takes public notice.
/// A function marked "timelocked" runs once, for the admin, if its exact calldata was scheduled at least
/// `timelock` seconds ago and has been ready for no more than 14 days.
interface IGoverned {
    event Paused(address indexed by);
    event Resumed();
    event MonitorSet(address indexed monitor, bool allowed);
    event AdminSet(address indexed admin);
    event Scheduled(bytes32 indexed id, uint256 readyAt, bytes call);
    event Cancelled(bytes32 indexed id);
    event Executed(bytes32 indexed id);

    error NotAdmin(address caller);
    error NotMonitor(address caller);
    error BridgePaused();
    error BridgeNotPaused();
    error NotScheduled(bytes32 id);
    error NotReady(uint256 readyAt);
    error ScheduleLapsed(uint256 lapsedAt);
    error ZeroAddress();
    error ZeroTimelock();

    /// @notice Stops deliveries, new transfers and the paying of debts. For a monitor or the admin.
    /// Pausing twice is no error, since several monitors may race.
    function pause() external;

    /// @notice Admin only.
    function resume() external;

    /// @notice Admin only. Immediate, because a monitor gone wrong could otherwise keep the bridge paused.
    function setMonitor(address monitor, bool allowed) external;

    /// @notice Timelocked.
    function setAdmin(address newAdmin) external;

    /// @notice Gives notice of a call to one of this contract's timelocked functions. Admin only.
    /// @return id The hash of `call`.
    function schedule(bytes calldata call) external returns (bytes32 id);

    /// @notice Admin only.
    function cancel(bytes32 id) external;

    function admin() external view returns (address);
    function isMonitor(address account) external view returns (bool);
    function paused() external view returns (bool);
    function timelock() external view returns (uint32);

    /// @return The time from which a scheduled call may run, or zero if it is not scheduled.
    function readyAt(bytes32 id) external view returns (uint256);
}
