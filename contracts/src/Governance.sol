// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {EnumerableSet} from "@openzeppelin/contracts/utils/structs/EnumerableSet.sol";
import {IGovernance} from "./interfaces/IGovernance.sol";
import {Roles} from "./interfaces/Types.sol";
import {Chain} from "./libraries/Chain.sol";
import {TypedData} from "./libraries/TypedData.sol";

contract Governance is IGovernance {
    using EnumerableSet for EnumerableSet.AddressSet;
    using EnumerableSet for EnumerableSet.Bytes32Set;

    bytes32 private constant REPLACEMENT_TYPE =
        keccak256("Replacement(uint8 role,address account,uint32 nonce,uint256 validBefore)");
    /// @dev A change that never lapsed could be executed long after everyone had forgotten it.
    uint256 private constant GRACE = 14 days;
    uint256 private constant MAX_SCHEDULED = 64;
    uint256 private constant MAX_MONITORS = 32;
    uint256 private constant SIGNATURE_SIZE = 65;
    /// @dev Two dishonest signers must move nothing, even once the set has shrunk to three.
    uint8 private constant MIN_THRESHOLD = 3;

    uint32 public immutable timelock;
    bool private immutable ON_ARBITRUM = Chain.isArbitrum();

    address public admin;
    address public guardian;
    uint8 public threshold;
    address private _nominatedAdmin;
    address[] private _signers;
    mapping(address => bool) private _isSigner;
    EnumerableSet.AddressSet private _monitors;
    EnumerableSet.Bytes32Set private _scheduled;
    mapping(bytes32 id => Change) private _changes;
    mapping(Role => Replacement) private _replacements;

    modifier onlyAdmin() {
        if (msg.sender != admin) revert NotAdmin(msg.sender);
        _;
    }

    modifier onlyAdminOrGuardian() {
        if (msg.sender != admin && msg.sender != guardian) revert NotAdminOrGuardian(msg.sender);
        _;
    }

    modifier timelocked() {
        _useSchedule(address(this), msg.sender, keccak256(msg.data));
        _;
    }

    constructor(Roles memory roles) {
        if (roles.timelock == 0) revert ZeroTimelock();
        timelock = roles.timelock;
        _setGuardian(roles.guardian);
        _setAdmin(roles.admin);
        _setSigners(roles.signers, roles.threshold);
        for (uint256 i; i < roles.monitors.length; i++) {
            _setMonitor(roles.monitors[i], true);
        }
    }

    function schedule(address target, bytes calldata call) external onlyAdmin returns (bytes32 id) {
        id = _idOf(target, keccak256(call));
        if (!_scheduled.add(id)) revert AlreadyScheduled(id);
        if (_scheduled.length() > MAX_SCHEDULED) revert ScheduleFull();

        // forge-lint: disable-next-line(unsafe-typecast)
        _changes[id] = Change(id, target, bytes4(call), _afterTimelock(), Chain.blockNumber(ON_ARBITRUM));
        emit Scheduled(id, target, _afterTimelock(), call);
    }

    function cancel(bytes32 id) external onlyAdminOrGuardian {
        _unschedule(id);
        emit Cancelled(id);
    }

    function cancelAll() external onlyAdminOrGuardian {
        _cancelAll();
    }

    function useSchedule(address caller, bytes32 callHash) external {
        _useSchedule(msg.sender, caller, callHash);
    }

    function nominateAdmin(address nominee) external timelocked {
        _nominatedAdmin = nominee;
        emit AdminNominated(nominee);
    }

    function acceptAdmin() external {
        if (msg.sender != _nominatedAdmin) revert NotNominated(msg.sender);
        _setAdmin(msg.sender);
    }

    function setGuardian(address newGuardian) external timelocked {
        _setGuardian(newGuardian);
    }

    function setMonitor(address monitor, bool allowed) external onlyAdmin {
        _setMonitor(monitor, allowed);
    }

    function setSigners(address[] calldata newSigners, uint8 newThreshold) external timelocked {
        _setSigners(newSigners, newThreshold);
    }

    function proposeReplacement(Role role, address account, uint256 validBefore, bytes calldata endorsements) external {
        _checkProposer(role);
        if (block.timestamp >= validBefore) revert EndorsementExpired(validBefore);
        verify(replacementDigest(role, account, validBefore), endorsements);

        _replacements[role] = Replacement(account, _afterTimelock(), _replacements[role].nonce + 1);
        emit ReplacementProposed(role, account, _afterTimelock());
    }

    function withdrawReplacement(Role role) external {
        _checkProposer(role);
        _withdraw(role);
    }

    function acceptReplacement(Role role) external {
        Replacement storage other = _replacements[role == Role.Admin ? Role.Guardian : Role.Admin];
        if (msg.sender != _replacements[role].account) revert NotNominated(msg.sender);
        _checkReady(_replacements[role].readyAt);
        if (other.account != address(0) && block.timestamp <= other.readyAt + GRACE) revert ReplacementContested();

        if (role == Role.Admin) _setAdmin(msg.sender);
        else _setGuardian(msg.sender);
    }

    function status() external view returns (Status memory) {
        bytes32[] memory ids = _scheduled.values();
        Change[] memory changes = new Change[](ids.length);
        for (uint256 i; i < ids.length; i++) {
            changes[i] = _changes[ids[i]];
        }
        Replacement[2] memory replacements = [_replacements[Role.Admin], _replacements[Role.Guardian]];
        return Status(admin, _nominatedAdmin, guardian, _monitors.values(), changes, replacements);
    }

    function isMonitor(address account) external view returns (bool) {
        return _monitors.contains(account);
    }

    function signers() external view returns (address[] memory) {
        return _signers;
    }

    function readyAt(bytes32 id) external view returns (uint256) {
        return _changes[id].readyAt;
    }

    function replacementDigest(Role role, address account, uint256 validBefore) public view returns (bytes32) {
        uint32 nonce = _replacements[role].nonce;
        return TypedData.digest(address(this), abi.encode(REPLACEMENT_TYPE, role, account, nonce, validBefore));
    }

    function verify(bytes32 digest, bytes calldata signatures) public view {
        if (signatures.length % SIGNATURE_SIZE != 0) revert MalformedSignatures(signatures.length);
        uint256 given = signatures.length / SIGNATURE_SIZE;
        if (given < threshold) revert TooFewSignatures(given, threshold);

        address previous;
        for (uint256 start; start < signatures.length; start += SIGNATURE_SIZE) {
            address signer = ECDSA.recoverCalldata(digest, signatures[start:start + SIGNATURE_SIZE]);
            // SECURITY: strict order is what keeps one key from counting twice.
            if (signer <= previous) revert SignersNotAscending();
            if (!_isSigner[signer]) revert NotASigner(signer);
            previous = signer;
        }
    }

    function _useSchedule(address target, address caller, bytes32 callHash) private {
        if (caller != admin) revert NotAdmin(caller);
        bytes32 id = _idOf(target, callHash);
        _checkReady(_unschedule(id));
        emit Executed(id);
    }

    function _unschedule(bytes32 id) private returns (uint256 ready) {
        if (!_scheduled.remove(id)) revert NotScheduled(id);
        ready = _changes[id].readyAt;
        delete _changes[id];
    }

    function _cancelAll() private {
        delete _nominatedAdmin;
        bytes32[] memory ids = _scheduled.values();
        for (uint256 i; i < ids.length; i++) {
            _unschedule(ids[i]);
            emit Cancelled(ids[i]);
        }
    }

    function _withdraw(Role role) private {
        if (_replacements[role].account == address(0)) return;
        delete _replacements[role].account;
        emit ReplacementWithdrawn(role);
    }

    /// @dev SECURITY: nothing that the previous admin scheduled or proposed may outlive it.
    function _setAdmin(address newAdmin) private {
        if (newAdmin == address(0)) revert ZeroAddress();
        if (newAdmin == guardian) revert GuardianHasAnotherRole(newAdmin);
        admin = newAdmin;
        _cancelAll();
        _withdraw(Role.Admin);
        _withdraw(Role.Guardian);
        emit AdminSet(newAdmin);
    }

    function _setGuardian(address newGuardian) private {
        if (newGuardian == address(0)) revert ZeroAddress();
        if (newGuardian == admin || _isSigner[newGuardian] || _monitors.contains(newGuardian)) {
            revert GuardianHasAnotherRole(newGuardian);
        }
        guardian = newGuardian;
        _withdraw(Role.Admin);
        _withdraw(Role.Guardian);
        emit GuardianSet(newGuardian);
    }

    function _setMonitor(address monitor, bool allowed) private {
        if (monitor == guardian) revert GuardianHasAnotherRole(monitor);
        if (allowed) _monitors.add(monitor);
        else _monitors.remove(monitor);
        if (_monitors.length() > MAX_MONITORS) revert TooManyMonitors();
        emit MonitorSet(monitor, allowed);
    }

    function _setSigners(address[] memory newSigners, uint8 newThreshold) private {
        uint256 size = newSigners.length;
        if (newThreshold < MIN_THRESHOLD || newThreshold > size || newThreshold <= size / 2) {
            revert BadThreshold(newThreshold, size);
        }

        for (uint256 i; i < _signers.length; i++) {
            delete _isSigner[_signers[i]];
        }
        address previous; // Starting from zero also keeps the zero address out.
        for (uint256 i; i < size; i++) {
            if (newSigners[i] <= previous) revert SignersNotAscending();
            previous = newSigners[i];
            _isSigner[previous] = true;
        }
        if (_isSigner[guardian]) revert GuardianHasAnotherRole(guardian);
        _signers = newSigners;
        threshold = newThreshold;
        emit SignersSet(newSigners, newThreshold);
    }

    function _checkProposer(Role role) private view {
        if (role == Role.Admin && msg.sender != guardian) revert NotGuardian(msg.sender);
        if (role == Role.Guardian && msg.sender != admin) revert NotAdmin(msg.sender);
    }

    function _checkReady(uint256 ready) private view {
        if (block.timestamp < ready) revert NotReady(ready);
        if (block.timestamp > ready + GRACE) revert ScheduleLapsed(ready + GRACE);
    }

    function _afterTimelock() private view returns (uint64) {
        return SafeCast.toUint64(block.timestamp + timelock);
    }

    function _idOf(address target, bytes32 callHash) private pure returns (bytes32) {
        return keccak256(abi.encode(target, callHash));
    }
}
