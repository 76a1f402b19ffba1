// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

/// @notice Records who holds each role on one ledger, and keeps the timelock. It holds no money and makes no calls.
///
/// A function marked "timelocked", here or on an end of the bridge, runs once, for the admin, if its exact calldata
/// was scheduled at least `timelock` seconds ago and has been ready for no more than 14 days. The guardian can cancel
/// any scheduled change, and can move no money.
///
/// Neither the admin nor the guardian can remove the other alone. A quorum of signers decides between them: it can
/// endorse the guardian's replacement of a stolen admin, or the admin's replacement of a rogue guardian.
interface IGovernance {
    enum Role {
        Admin,
        Guardian
    }

    /// @param selector The function that the change calls.
    /// @param blockNumber The block whose `Scheduled` event has the whole call.
    struct Change {
        bytes32 id;
        address target;
        bytes4 selector;
        uint64 readyAt;
        uint64 blockNumber;
    }

    /// @param account The proposed holder of the role, or zero if nobody is proposed.
    /// @param nonce The number of proposals so far for this role. An endorsement is good for one.
    struct Replacement {
        address account;
        uint64 readyAt;
        uint32 nonce;
    }

    struct Status {
        address admin;
        address nominatedAdmin;
        address guardian;
        address[] monitors;
        Change[] scheduled;
        Replacement[2] replacements;
    }

    event AdminNominated(address indexed nominee);
    event AdminSet(address indexed admin);
    event GuardianSet(address indexed guardian);
    event MonitorSet(address indexed monitor, bool allowed);
    event SignersSet(address[] signers, uint8 threshold);
    event Scheduled(bytes32 indexed id, address indexed target, uint256 readyAt, bytes call);
    event Cancelled(bytes32 indexed id);
    event Executed(bytes32 indexed id);
    event ReplacementProposed(Role indexed role, address indexed account, uint256 readyAt);
    event ReplacementWithdrawn(Role indexed role);

    error NotAdmin(address caller);
    error NotGuardian(address caller);
    error NotAdminOrGuardian(address caller);
    error NotNominated(address caller);
    error GuardianHasAnotherRole(address account);
    error ZeroAddress();
    error ZeroTimelock();
    error TooManyMonitors();
    error ScheduleFull();
    error AlreadyScheduled(bytes32 id);
    error NotScheduled(bytes32 id);
    error NotReady(uint256 readyAt);
    error ScheduleLapsed(uint256 lapsedAt);
    error EndorsementExpired(uint256 validBefore);
    error ReplacementContested();
    error BadThreshold(uint256 threshold, uint256 signers);
    error TooFewSignatures(uint256 given, uint256 threshold);
    error MalformedSignatures(uint256 length);
    error SignersNotAscending();
    error NotASigner(address recovered);

    /// @notice Schedules a call of a timelocked function of `target`. Admin only. At most 64 changes can be pending,
    /// so that anyone can read all of them, and the guardian can cancel all of them, in one call.
    /// @return id `keccak256(abi.encode(target, keccak256(call)))`.
    function schedule(address target, bytes calldata call) external returns (bytes32 id);

    /// @notice For the admin or the guardian.
    function cancel(bytes32 id) external;

    /// @notice Cancels every scheduled change, and the nomination of an admin. For the admin or the guardian.
    function cancelAll() external;

    /// @notice Called by the target of a change as it executes. Reverts unless `caller` is the admin and the change
    /// is ready. A contract can use up only the changes that were scheduled for itself.
    function useSchedule(address caller, bytes32 callHash) external;

    /// @notice Timelocked. The admin changes once `nominee` calls `acceptAdmin`.
    function nominateAdmin(address nominee) external;

    /// @notice A new admin starts with nothing scheduled.
    function acceptAdmin() external;

    /// @notice Timelocked, so the present guardian can refuse it.
    function setGuardian(address newGuardian) external;

    /// @notice Admin only. It is immediate, because a faulty monitor could otherwise keep the bridge paused.
    /// There can be at most 32 monitors.
    function setMonitor(address monitor, bool allowed) external;

    /// @notice Timelocked. The threshold must be a majority, and at least 3.
    /// Signatures by signers who stay remain good, so a rotation strands nothing.
    /// @param newSigners In ascending order.
    function setSigners(address[] calldata newSigners, uint8 newThreshold) external;

    /// @notice Proposes to give `role` to `account` once the timelock has passed. The guardian proposes an admin, and
    /// the admin a guardian. The present holder of the role cannot cancel the proposal.
    /// @param endorsements A quorum's signatures over `replacementDigest`.
    function proposeReplacement(Role role, address account, uint256 validBefore, bytes calldata endorsements) external;

    /// @notice For whoever may propose a replacement for `role`.
    function withdrawReplacement(Role role) external;

    /// @notice Gives `role` to the caller, who was proposed for it. While both roles have a proposal that has not
    /// lapsed, neither can be accepted. Honest signers still hold keys that were stolen from them, so they can always
    /// stop a takeover that uses those keys.
    function acceptReplacement(Role role) external;

    /// @notice Reverts unless a quorum of the current signers has signed `digest`.
    /// @param signatures 65 bytes each, in ascending order of the signers' addresses.
    function verify(bytes32 digest, bytes calldata signatures) external view;

    function replacementDigest(Role role, address account, uint256 validBefore) external view returns (bytes32);
    function status() external view returns (Status memory);
    function admin() external view returns (address);
    function guardian() external view returns (address);
    function isMonitor(address account) external view returns (bool);
    function signers() external view returns (address[] memory);
    function threshold() external view returns (uint8);
    function timelock() external view returns (uint32);

    /// @return The time from which a scheduled change may run, or zero if it is not scheduled.
    function readyAt(bytes32 id) external view returns (uint256);
}
