// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Controls} from "./Controls.sol";
import {Core} from "./Core.sol";
import {Dispatch} from "./Dispatch.sol";
import {IEndpoint} from "./interfaces/IEndpoint.sol";
import {IPermanent} from "./interfaces/IPermanent.sol";
import {ISlot} from "./interfaces/ISlot.sol";
import {Config, LANES, Parts} from "./interfaces/Types.sol";
import {TypedData} from "./libraries/TypedData.sol";
import {Settings} from "./Settings.sol";

/// @notice What the Vault and the Minter have in common, and how one end hands over to the next.
abstract contract Endpoint is IEndpoint, Controls, Settings, Dispatch {
    bytes32 private constant HANDOVER_TYPE = keccak256("Handover(address successor,uint256 validBefore)");

    /// @dev For asking a predecessor what the ends of 47ddc915 and before cannot answer. If a caller's gas makes such a
    /// question fail, too little is left for what follows it.
    uint256 private constant QUESTION_GAS = 50_000;

    constructor(Config memory config, address[] memory helpers, Parts memory given)
        Core(config, helpers, given)
        Settings(config)
        Dispatch(given)
    {
        // The permanent contracts must obey one end: this one, or the one that will hand them over to it.
        address obeyed = INBOX.endpoint();
        if (obeyed != address(this) && obeyed != PREDECESSOR) revert BadRoute();
        if (REFERENCES.endpoint() != obeyed || CUSTODIAN.endpoint() != obeyed) revert BadRoute();
        if (config.slot != address(0) && address(SLOT.inbox()) != address(INBOX)) revert BadRoute();
        // SECURITY: all share one set of roles, so a move gives nobody a power that it lacked.
        if (address(CUSTODIAN.governance()) != address(governance)) revert BadRoute();
        if (obeyed == address(this)) return;

        IEndpoint old = IEndpoint(PREDECESSOR);
        if (address(old.references()) != config.references) revert BadRoute();
        if (address(old.custodian()) != config.custodian) revert BadRoute();
        // Entries that are under way must still fit their lanes, and become final by the same rule.
        if (old.remoteChainId() != REMOTE_CHAIN_ID || old.finalityTag() != FINALITY_TAG) revert BadRoute();
        for (uint8 lane; lane < LANES; lane++) {
            if (old.laneLimit(lane) != _laneLimit(lane)) revert BadLaneLimits();
        }
        try old.parts{gas: QUESTION_GAS}() returns (Parts memory oldParts) {
            _checkKeeps(oldParts);
        } catch {}
    }

    function handOver(address successor, uint256 validBefore, bytes calldata endorsements)
        external
        timelocked
        nonReentrant
    {
        if (block.timestamp >= validBefore) revert EndorsementExpired(validBefore);
        governance.verify(handoverDigest(successor, validBefore), endorsements);
        if (address(IEndpoint(successor).inbox()) != address(INBOX)) revert NotASuccessor(successor);

        _phase = Phase.Retired;
        emit HandedOver(successor);

        IPermanent[3] memory permanent = [IPermanent(INBOX), REFERENCES, CUSTODIAN];
        for (uint256 i; i < permanent.length; i++) {
            permanent[i].setEndpoint(successor);
        }
        IEndpoint(successor).takeOver();
    }

    /// @dev SECURITY: a move must not be a way to resume, to leave a wind-down, or to undo a change of the rules.
    function takeOver() external {
        if (msg.sender != PREDECESSOR && msg.sender != address(CUSTODIAN)) revert NotPredecessor(msg.sender);
        if (_phase != Phase.Waiting) revert WrongPhase(_phase);
        _phase = Phase.Open;

        IEndpoint old = IEndpoint(PREDECESSOR);
        if (msg.sender == PREDECESSOR) {
            _continueSwitches(old);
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

    function switches() external view returns (Switches memory) {
        return Switches(_intake == Intake.Closed, _onwardOpen);
    }

    function slot() external view returns (ISlot) {
        return SLOT;
    }

    function dailyRoom(uint8 lane) external view returns (uint256) {
        _ask(DELIVERY, "delivery");
    }

    function _continueSwitches(IEndpoint old) private {
        try old.switches{gas: QUESTION_GAS}() returns (Switches memory set) {
            _onwardOpen = set.onwardOpen;
            if (set.depositsClosed) _intake = Intake.Closed;
        } catch {}
    }
}
