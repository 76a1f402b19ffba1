// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {Controls} from "./Controls.sol";
import {Delivery} from "./Delivery.sol";
import {IEndpoint} from "./interfaces/IEndpoint.sol";
import {IPermanent} from "./interfaces/IPermanent.sol";
import {Config, LANES} from "./interfaces/Types.sol";
import {TypedData} from "./libraries/TypedData.sol";
import {Outbox} from "./Outbox.sol";

abstract contract Endpoint is IEndpoint, Outbox, Delivery, ReentrancyGuardTransient {
    bytes32 private constant HANDOVER_TYPE =
        keccak256("Handover(uint64 epoch,uint64 closings,address successor,bytes32[] sent,bytes32[] consumed)");

    address public successor;
    uint64 public closings;

    constructor(Config memory config) Controls(config) Outbox(config) Delivery(config) {
        // The permanent contracts must obey one end: this one, or the one that will hand them over to it.
        address obeyed = inbox.endpoint();
        if (obeyed != address(this) && obeyed != predecessor) revert BadRoute();
        if (references.endpoint() != obeyed || custodian.endpoint() != obeyed) revert BadRoute();
        if (config.slot != address(0) && address(slot.inbox()) != address(inbox)) revert BadRoute();
        // SECURITY: all share one set of roles, so a move gives nobody a power that it lacked.
        address roles = address(governance);
        if (address(custodian.governance()) != roles) revert BadRoute();
        if (predecessor != address(0) && address(IEndpoint(predecessor).governance()) != roles) revert BadRoute();
    }

    function close(address newSuccessor) external timelocked {
        IEndpoint candidate = IEndpoint(newSuccessor);
        if (candidate.predecessor() != address(this) || address(candidate.inbox()) != address(inbox)) {
            revert NotASuccessor(newSuccessor);
        }
        (phase, successor) = (Phase.Closed, newSuccessor);
        // SECURITY: endorsements of an earlier choice must lapse, or the two ledgers could move to different bridges.
        closings++;
        emit Closed(newSuccessor);
    }

    function handOver(bytes calldata endorsements) external onlyAdmin nonReentrant {
        if (phase != Phase.Closed) revert WrongPhase(phase);
        governance.verify(handoverDigest(), endorsements);

        phase = Phase.Retired;
        emit HandedOver(successor);

        IPermanent[3] memory permanent = [IPermanent(inbox), references, custodian];
        for (uint256 i; i < permanent.length; i++) {
            permanent[i].setEndpoint(successor);
        }
        IEndpoint(successor).takeOver();
    }

    function takeOver() external {
        if (msg.sender != predecessor && msg.sender != address(custodian)) revert NotPredecessor(msg.sender);
        if (phase != Phase.Waiting) revert WrongPhase(phase);
        phase = Phase.Open;
        if (msg.sender != predecessor) return;

        IEndpoint old = IEndpoint(msg.sender);
        for (uint8 lane; lane < LANES; lane++) {
            _lanes[lane] = old.outbox(lane);
        }
        // SECURITY: a move must not be a way to resume, or to leave a wind-down.
        windingDown = old.windingDown();
        if (old.paused()) _setPaused();
    }

    function handoverDigest() public view returns (bytes32) {
        bytes32[3] memory sent;
        bytes32[3] memory consumed;
        for (uint8 lane; lane < LANES; lane++) {
            (sent[lane], consumed[lane]) = (_lanes[lane].hash, inbox.cursor(lane).hash);
        }
        bytes memory message =
            abi.encode(HANDOVER_TYPE, inbox.epoch(), closings, successor, _hashOf(sent), _hashOf(consumed));
        return TypedData.digest(address(this), message);
    }

    function _hashOf(bytes32[3] memory hashes) private pure returns (bytes32) {
        return keccak256(abi.encode(hashes));
    }
}
