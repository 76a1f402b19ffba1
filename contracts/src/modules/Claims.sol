// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IDelivery} from "../interfaces/IDelivery.sol";
import {IEscrow} from "../interfaces/IEscrow.sol";
import {IInbox} from "../interfaces/IInbox.sol";
import {IVault} from "../interfaces/IVault.sol";
import {LANES} from "../interfaces/Types.sol";
import {Caps} from "../libraries/Caps.sol";
import {Delivery} from "./Delivery.sol";

/// @notice How the Vault's lanes and its debts share the daily cap. See `IVault.claimRoom`.
abstract contract Claims is Delivery {
    /// @dev Room is kept for a lane's entries up to `count`.
    struct Claim {
        uint64 count;
        uint64 madeAt;
        uint128 spentSince;
    }

    uint256 private constant CLAIM_LIFETIME = WINDOW + 1 hours;
    uint256 private constant BLOCK_TIME = 12 seconds;

    Claim[3] private _claims;

    function claimRoom(uint8 lane, IDelivery.Attestation calldata attestation) external nonReentrant {
        _checkRunning();
        INBOX.verify(attestation.checkpoint, attestation.signatures);
        IInbox.Allowance memory caps = _allowance();
        (Claim storage claim, uint64 count) = (_claims[lane], attestation.checkpoint[lane].count);
        // A claim can grow, or anyone could get in first with a small one. If it could for long, a busy lane would
        // reach its last hour although nothing had waited.
        // forge-lint: disable-next-line(unsafe-typecast)
        if (_claimed(lane, caps) == 0) (claim.madeAt, claim.spentSince) = (uint64(block.timestamp), 0);
        else if (count <= claim.count || block.timestamp > claim.madeAt + 1 hours) revert IVault.NothingToClaim();
        claim.count = count;
        if (_claimed(lane, caps) == 0) revert IVault.NothingToClaim();
        emit IVault.RoomClaimed(lane, count);
    }

    function payDebt(address creditor) external nonReentrant {
        _checkRunning();
        // SECURITY: debts can build up for days, so paying one must spend the caps, or forged ones would leave at once.
        (uint8 lane, IInbox.Allowance memory caps) = (_laneOf(_escrow().owed(creditor)), _allowance());
        // A debt has no part in its lane's share or claim, or old debts could keep the lane's entries waiting.
        uint256 daily = caps.dailyRoom[lane];
        for (uint8 other; other < LANES; other++) {
            daily = Math.min(daily, _leftBy(other, caps));
        }
        uint256 amount = _escrow().payDebt(creditor, Math.min(daily, caps.burstRoom[lane]));
        INBOX.spend(amount, amount);
        _noteSpent(amount);
    }

    /// @dev A lane yields to the others' claims. For what it has claimed itself, it yields only to earlier ones.
    function _dailyRoom(uint8 lane, IInbox.Allowance memory caps) internal view override returns (uint256) {
        uint256 usual = super._dailyRoom(lane, caps);
        uint256 claimed = Math.min(_claimed(lane, caps), usual);
        for (uint8 other; other < LANES; other++) {
            if (other == lane) continue;
            uint256 left = _leftBy(other, caps);
            usual = Math.min(usual, left);
            if (_placeOf(other) < _placeOf(lane)) claimed = Math.min(claimed, left);
        }
        return Math.max(claimed, usual);
    }

    function _spend(uint8 lane, IInbox.Allowance memory caps, uint256 daily, uint256 burst)
        internal
        override
        returns (bool completed)
    {
        completed = super._spend(lane, caps, daily, burst);
        if (completed) delete _claims[lane];
        _noteSpent(daily);
    }

    function _escrow() internal view returns (IEscrow) {
        return IEscrow(address(CUSTODIAN));
    }

    /// @dev Zero unless the lane has a claim that stands.
    function _claimed(uint8 lane, IInbox.Allowance memory caps) private view returns (uint256) {
        return _isRecent(lane) && _claims[lane].count > INBOX.cursor(lane).count ? _due(lane, caps) : 0;
    }

    /// @dev What a lane's claim lets others spend. Older spending does not count, since it comes back in time by itself.
    function _leftBy(uint8 lane, IInbox.Allowance memory caps) private view returns (uint256) {
        if (_claimed(lane, caps) == 0) return type(uint256).max;
        // No sum or product of these 64-bit values overflows, and the inbox keeps the bucket large enough.
        unchecked {
            // To keep the lane out of the bucket, others must spend at least this in each refill time, or block.
            uint256 margin = Caps.shared(caps.limits.burst) - _laneLimit(lane);
            bool isSlow =
                margin * 1 hours < uint256(caps.limits.daily) * Math.max(caps.limits.refillSeconds, BLOCK_TIME);
            if (isSlow && block.timestamp >= _claims[lane].madeAt + WINDOW) return 0;

            uint256 taken = _claims[lane].spentSince;
            for (uint8 other; other < LANES; other++) {
                if (_placeOf(other) <= _placeOf(lane)) taken += _claimed(other, caps);
            }
            return Math.saturatingSub(caps.limits.daily, taken);
        }
    }

    function _noteSpent(uint256 amount) private {
        for (uint8 lane; lane < LANES; lane++) {
            // No day's spending overflows.
            unchecked {
                // forge-lint: disable-next-line(unsafe-typecast)
                if (_isRecent(lane)) _claims[lane].spentSince += uint128(amount);
            }
        }
    }

    function _isRecent(uint8 lane) private view returns (bool) {
        unchecked {
            return block.timestamp < _claims[lane].madeAt + CLAIM_LIFETIME;
        }
    }

    /// @dev Orders the claims. Of two in one block, the larger transfers' is first.
    function _placeOf(uint8 lane) private view returns (uint256) {
        return uint256(_claims[lane].madeAt) << 8 | (LANES - lane);
    }
}
