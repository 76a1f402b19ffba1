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
    bytes32 private constant HANDOVER_TYPE = keccak256("Handover(address successor,uint256 validBefore)");

    /// @dev When this end took over its predecessor's lanes, or zero if they began empty.
    uint256 internal _movedAt;

    constructor(Config memory config, address[] memory helpers)
        Controls(config)
        Outbox(config, helpers)
        Delivery(config)
    {
        // The permanent contracts must obey one end: this one, or the one that will hand them over to it.
        address obeyed = inbox.endpoint();
        if (obeyed != address(this) && obeyed != predecessor) revert BadRoute();
        if (references.endpoint() != obeyed || custodian.endpoint() != obeyed) revert BadRoute();
        if (config.slot != address(0) && address(slot.inbox()) != address(inbox)) revert BadRoute();
        // SECURITY: all share one set of roles, so a move gives nobody a power that it lacked.
        if (address(custodian.governance()) != address(governance)) revert BadRoute();
        if (obeyed == address(this)) return;

        IEndpoint old = IEndpoint(predecessor);
        if (address(old.references()) != config.references) revert BadRoute();
        if (address(old.custodian()) != config.custodian) revert BadRoute();
        // Entries that are under way must still fit their lanes, and become final by the same rule.
        if (old.remoteChainId() != remoteChainId || old.finalityTag() != finalityTag) revert BadRoute();
        for (uint8 lane; lane < LANES; lane++) {
            if (old.laneLimit(lane) != laneLimit(lane)) revert BadLaneLimits();
        }
    }

    function handOver(address successor, uint256 validBefore, bytes calldata endorsements)
        external
        timelocked
        nonReentrant
    {
        if (block.timestamp >= validBefore) revert EndorsementExpired(validBefore);
        governance.verify(handoverDigest(successor, validBefore), endorsements);
        if (address(IEndpoint(successor).inbox()) != address(inbox)) revert NotASuccessor(successor);

        phase = Phase.Retired;
        emit HandedOver(successor);

        IPermanent[3] memory permanent = [IPermanent(inbox), references, custodian];
        for (uint256 i; i < permanent.length; i++) {
            permanent[i].setEndpoint(successor);
        }
        IEndpoint(successor).takeOver();
    }

    /// @dev SECURITY: a move must not be a way to resume, to leave a wind-down, or to undo a change of the rules.
    function takeOver() external {
        if (msg.sender != predecessor && msg.sender != address(custodian)) revert NotPredecessor(msg.sender);
        if (phase != Phase.Waiting) revert WrongPhase(phase);
        phase = Phase.Open;

        IEndpoint old = IEndpoint(predecessor);
        if (msg.sender == predecessor) {
            _continueControls(old);
            _continueOutbox(old);
            _movedAt = block.timestamp;
        } else if (old.paused()) {
            _setPaused();
        }
    }

    function handoverDigest(address successor, uint256 validBefore) public view returns (bytes32) {
        return TypedData.digest(address(this), abi.encode(HANDOVER_TYPE, successor, validBefore));
    }
}
