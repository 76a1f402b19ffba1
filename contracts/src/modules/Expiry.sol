// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IDelivery} from "../interfaces/IDelivery.sol";
import {IMint} from "../interfaces/IMint.sol";
import {IMinter} from "../interfaces/IMinter.sol";
import {MAX_LIFETIME} from "../interfaces/Types.sol";
import {Wire} from "../libraries/Wire.sol";
import {Delivery} from "./Delivery.sol";

/// @notice When a deposit is too late to be minted. See `IMinter.noteBacklog` and `IMinter.latestDeadline`.
abstract contract Expiry is Delivery {
    using Wire for bytes26;

    /// @dev No deadline that the Vault gives is further off, with two hours for a tag and two for the ledgers' clocks.
    uint256 private constant HORIZON = MAX_LIFETIME + 4 hours;
    /// @dev A backlog can grow for this long, or anyone could get in first with a small one.
    uint256 private constant GROWTH = 1 hours;
    /// @dev SECURITY: a count that was forged, or that a reorg has orphaned, must not refund a lane for good.
    uint256 private constant LAPSE = 1 days;

    mapping(uint8 lane => IMinter.Backlog) public backlogOf;

    function noteBacklog(uint8 lane, IDelivery.Attestation calldata attestation) external {
        INBOX.verify(attestation.checkpoint, attestation.signatures);
        IMinter.Backlog storage backlog = backlogOf[lane];
        uint256 count = attestation.checkpoint[lane].count;
        if (IMint(address(CUSTODIAN)).mintRoom() >= MAX_AMOUNT) revert IMinter.NoBacklog();
        unchecked {
            if (backlog.count <= INBOX.cursor(lane).count || block.timestamp > backlog.lapsesAt + LAPSE) {
                backlog.lapsesAt = block.timestamp + (GROWTH + HORIZON);
            } else if (count <= backlog.count || block.timestamp + HORIZON > backlog.lapsesAt) {
                revert IMinter.NoBacklog();
            }
        }
        backlog.count = count;
    }

    function latestDeadline() external view returns (uint256) {
        return _hasHorizon() ? block.timestamp + HORIZON : type(uint40).max;
    }

    /// @dev Returns a bit for each entry, from the chunk's first on, that is in a backlog whose time is up.
    function _lapsedIn(Chunk memory chunk) internal view returns (uint256) {
        if (PREDECESSOR == address(0)) return 0;
        IMinter.Backlog storage backlog = backlogOf[chunk.lane];
        unchecked {
            if (block.timestamp <= backlog.lapsesAt || block.timestamp > backlog.lapsesAt + LAPSE) return 0;
        }
        return Wire.ones(Math.saturatingSub(backlog.count, chunk.previous.count));
    }

    function _isExpired(bytes26 header) internal view returns (bool) {
        uint256 deadline = header.detail();
        unchecked {
            return
                block.timestamp > deadline || _windingDown() || (deadline > block.timestamp + HORIZON && _hasHorizon());
        }
    }

    /// @dev An earlier Vault may have allowed any lifetime. Its deposits get the greatest one, counted from the move.
    function _hasHorizon() private view returns (bool) {
        return _movedAt != 0 && block.timestamp > _movedAt + MAX_LIFETIME;
    }
}
