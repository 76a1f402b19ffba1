// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Controls} from "./Controls.sol";
import {Inbox} from "./Inbox.sol";
import {IEndpoint} from "./interfaces/IEndpoint.sol";
import {Config, LANES, Tally} from "./interfaces/Types.sol";
import {Caps} from "./libraries/Caps.sol";
import {TypedData} from "./libraries/TypedData.sol";
import {Outbox} from "./Outbox.sol";

abstract contract Endpoint is Outbox, Inbox, IEndpoint {
    using Caps for Caps.State;

    bytes32 private constant HANDOVER_TYPE =
        keccak256("Handover(uint64 epoch,uint64 closings,address successor,bytes32[] sent,bytes32[] consumed)");

    address private _successor;
    uint64 private _closings;
    /// @dev This end is retired, and its successor still waits for some of the assets.
    bool private _isHandingOver;
    /// @dev Hashes of the cursors as the last repair left them, and as the last delivery before it did.
    bytes32 private _repairedCursors;
    bytes32 private _deliveredCursors;

    constructor(Config memory config, address localToken) Controls(config) Outbox(config, localToken) Inbox(config) {}

    function close(address newSuccessor) external timelocked {
        IEndpoint candidate = IEndpoint(newSuccessor);
        if (candidate.predecessor() != address(this) || candidate.token() != token) revert NotASuccessor(newSuccessor);
        phase = Phase.Closed;
        _successor = newSuccessor;
        // SECURITY: endorsements of an earlier choice must lapse, or the two ledgers could move to different bridges.
        _closings++;
        emit Closed(newSuccessor);
    }

    function handOver(bytes calldata endorsements) external nonReentrant {
        // SECURITY: while the assets are split, neither end is in service, and the successor can no longer be changed.
        if (!_isHandingOver) _retire(endorsements);
        _isHandingOver = !_handOverAssets(_successor);
        if (_isHandingOver) return;

        references.setEndpoint(_successor);
        (, uint256 burstSpent) = _caps.spent();
        IEndpoint(_successor).takeOver(hourlySpending(), burstSpent);
    }

    function takeOver(uint256[25] calldata hourlySpent, uint256 burstSpent) external {
        // A predecessor hands over only once, so this end is still waiting.
        if (msg.sender != predecessor) revert NotPredecessor(msg.sender);
        phase = Phase.Open;
        _caps.inherit(hourlySpent, burstSpent);
        _takeOverDebts();
    }

    function status() external view returns (Status memory) {
        return Status({
            governance: address(governance),
            references: address(references),
            phase: phase,
            successor: _successor,
            closings: _closings,
            paused: paused,
            lastPause: _pause,
            epoch: epoch,
            repairedAt: _repairedAt,
            threshold: governance.threshold(),
            signers: governance.signers(),
            laneLimits: [_laneLimit(0), _laneLimit(1), _laneLimit(2)],
            confirmations: _confirmations,
            finalityTag: FINALITY_TAG,
            terms: _terms(),
            outbox: outbox(),
            checkpointSize: _checkpointSize,
            oneDeliveryPerBlock: ONE_DELIVERY_PER_BLOCK,
            cursors: cursors(),
            allowance: allowance()
        });
    }

    function handoverDigest() public view returns (bytes32) {
        return TypedData.digest(
            abi.encode(HANDOVER_TYPE, epoch, _closings, _successor, _hashOf(outbox()), _hashOf(cursors()))
        );
    }

    /// @dev `_repair`, if the half of the plan's basis that this end can see is true, and the other half is stated.
    /// SECURITY: later plans have only the basis to tell a transfer that a thief delivered from an equal one that was
    /// sent after the repair. With a blank or an old one they would pay the first twice, or void the second.
    function _repairOnBasis(Repair calldata plan, Progress calldata inbound, Progress calldata outbound) internal {
        bytes32 found = _positionsOf(cursors());
        if (found != _repairedCursors) _deliveredCursors = found;
        _repair(plan);
        _repairedCursors = _positionsOf(cursors());

        if (keccak256(abi.encode(inbound.consumed)) != _deliveredCursors) revert FalseBasis();
        if (keccak256(abi.encode(outbound.sent)) != _positionsOf(outbox())) revert FalseBasis();
        for (uint256 lane; lane < LANES; lane++) {
            if (inbound.sent[lane].hash == 0) revert FalseBasis();
        }
    }

    /// @dev Gives the successor what makes this end a Vault or a Minter, or as much of it as fits a call.
    function _handOverAssets(address successor) internal virtual returns (bool isAll);

    function _takeOverDebts() internal virtual {}

    function _retire(bytes calldata endorsements) private onlyAdmin whenRunning {
        if (phase != Phase.Closed) revert WrongPhase(phase);
        governance.verify(handoverDigest(), endorsements);
        phase = Phase.Retired;
        emit HandedOver(_successor);
    }

    /// @dev Hashes the lanes as a `Position[3]`.
    function _positionsOf(Tally[3] memory lanes) private pure returns (bytes32) {
        return keccak256(
            abi.encode(lanes[0].count, lanes[0].hash, lanes[1].count, lanes[1].hash, lanes[2].count, lanes[2].hash)
        );
    }

    function _hashOf(Tally[3] memory lanes) private pure returns (bytes32) {
        return keccak256(abi.encode(lanes[0].hash, lanes[1].hash, lanes[2].hash));
    }
}
