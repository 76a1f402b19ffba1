// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {Clock} from "./Clock.sol";
import {Governed} from "./Governed.sol";
import {IControls} from "./interfaces/IControls.sol";
import {ICustodian} from "./interfaces/ICustodian.sol";
import {IEndpoint} from "./interfaces/IEndpoint.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {IOutbox} from "./interfaces/IOutbox.sol";
import {IReferences} from "./interfaces/IReferences.sol";
import {ISlot} from "./interfaces/ISlot.sol";
import {Config, FinalityTag, Parts, Tally} from "./interfaces/Types.sol";

/// @notice What an end and its modules share: the constants, which each has in its own code, and the end's storage.
/// @dev SECURITY: only the delivery module may declare more storage, or two modules would use the same slots.
abstract contract Core is Governed, Clock, ReentrancyGuardTransient {
    /// @dev A wind-down also closes a Vault to deposits, and is for good.
    enum Intake {
        Open,
        Closed,
        WindingDown
    }

    IInbox internal immutable INBOX;
    IReferences internal immutable REFERENCES;
    ICustodian internal immutable CUSTODIAN;
    ISlot internal immutable SLOT;
    address internal immutable TOKEN;
    address internal immutable PREDECESSOR;
    uint256 internal immutable REMOTE_CHAIN_ID;
    FinalityTag internal immutable FINALITY_TAG;
    uint256 private immutable LANE_0_LIMIT;
    uint256 private immutable LANE_1_LIMIT;
    uint256 internal immutable MAX_AMOUNT;
    /// @dev Each has a bit for one of the last three bytes of every dead end, and so spares most recipients a read of storage.
    uint256 internal immutable LAST_BYTES;
    uint256 internal immutable PRIOR_BYTES;
    uint256 private immutable THIRD_BYTES;
    /// @dev The hash of all constants and parts, by which an end knows its modules.
    bytes32 internal immutable FINGERPRINT;

    IControls.Pause internal _pause;
    // These six share a slot, because every transfer reads them together.
    bool internal _paused;
    IControls.Phase internal _phase;
    Intake internal _intake;
    uint40 internal _minimum;
    uint24 internal _feeMark;
    uint168 internal _feesGwei; // Each lane has 56 bits. An array would take a slot of its own.
    address internal _feeRecipient;
    bool internal _onwardOpen;
    IOutbox.Confirmations internal _confirmations;
    Tally[3] internal _lanes;
    mapping(address account => bool) internal _deadEnds;
    /// @dev When this end took over its predecessor's lanes, or zero if they began empty.
    uint256 internal _movedAt;

    /// @param helpers More dead ends: both ledgers' other contracts, past and present.
    constructor(Config memory config, address[] memory helpers, Parts memory parts)
        Governed(IInbox(config.inbox).governance())
    {
        (INBOX, REFERENCES) = (IInbox(config.inbox), IReferences(config.references));
        (CUSTODIAN, SLOT, PREDECESSOR) = (ICustodian(config.custodian), ISlot(config.slot), config.predecessor);
        (TOKEN, REMOTE_CHAIN_ID, FINALITY_TAG) = (CUSTODIAN.token(), config.remoteChainId, config.finalityTag);
        (LANE_0_LIMIT, LANE_1_LIMIT, MAX_AMOUNT) = (config.laneLimits[0], config.laneLimits[1], config.laneLimits[2]);

        uint256[3] memory filters;
        bool isEnd = parts.end == address(this);
        _addDeadEnds(filters, isEnd, [address(0), parts.end, config.remote]);
        _addDeadEnds(filters, isEnd, [TOKEN, config.remoteToken, config.custodian]);
        _addDeadEnds(filters, isEnd, [config.remoteCustodian, address(0), address(0)]);
        for (address old = PREDECESSOR; old != address(0); old = IEndpoint(old).predecessor()) {
            _addDeadEnds(filters, isEnd, [old, IEndpoint(old).remote(), address(0)]);
        }
        for (uint256 i; i < helpers.length; i++) {
            _addDeadEnds(filters, isEnd, [helpers[i], address(0), address(0)]);
        }
        (LAST_BYTES, PRIOR_BYTES, THIRD_BYTES) = (filters[0], filters[1], filters[2]);

        bytes memory contracts = abi.encode(INBOX, REFERENCES, CUSTODIAN, SLOT, PREDECESSOR, parts);
        FINGERPRINT = keccak256(abi.encode(contracts, REMOTE_CHAIN_ID, FINALITY_TAG, config.laneLimits, filters));
    }

    function _isDeadEnd(address account) internal view returns (bool) {
        uint256 bits = uint160(account);
        return LAST_BYTES >> (bits & 255) & 1 == 1 && PRIOR_BYTES >> (bits >> 8 & 255) & 1 == 1
            && THIRD_BYTES >> (bits >> 16 & 255) & 1 == 1 && _deadEnds[account];
    }

    function _useSchedule() internal override {
        _checkInService();
        super._useSchedule();
    }

    function _windingDown() internal view returns (bool) {
        return _intake == Intake.WindingDown;
    }

    function _laneLimit(uint8 lane) internal view returns (uint256) {
        return lane == 0 ? LANE_0_LIMIT : lane == 1 ? LANE_1_LIMIT : MAX_AMOUNT;
    }

    function _laneOf(uint256 amount) internal view returns (uint8) {
        return amount <= LANE_0_LIMIT ? 0 : amount <= LANE_1_LIMIT ? 1 : 2;
    }

    function _laneLeast(uint8 lane) internal view returns (uint256) {
        unchecked {
            return lane == 0 ? 1 : _laneLimit(lane - 1) + 1;
        }
    }

    function _feeGwei(uint8 lane) internal view returns (uint56) {
        unchecked {
            // forge-lint: disable-next-line(unsafe-typecast)
            return uint56(_feesGwei >> uint256(lane) * 56);
        }
    }

    function _checkRunning() internal view {
        if (_paused) revert IControls.BridgePaused();
        _checkInService();
    }

    /// @dev A module's own storage says `Waiting`, so it refuses whoever calls it directly.
    function _checkInService() internal view {
        if (_phase != IControls.Phase.Open) revert IControls.WrongPhase(_phase);
    }

    function _addDeadEnds(uint256[3] memory filters, bool isEnd, address[3] memory accounts) private {
        for (uint256 i; i < accounts.length; i++) {
            uint256 bits = uint160(accounts[i]);
            for (uint256 j; j < filters.length; j++) {
                filters[j] |= uint256(1) << (bits >> 8 * j & 255);
            }
            if (isEnd) _deadEnds[accounts[i]] = true; // A module reads the end's.
        }
    }
}
