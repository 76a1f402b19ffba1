// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Core} from "../Core.sol";
import {IInbox} from "../interfaces/IInbox.sol";
import {IShares} from "../interfaces/IShares.sol";
import {Caps} from "../libraries/Caps.sol";

abstract contract Shares is Core, IShares {
    /// @dev When the lane last completed a share, and what it has spent since.
    struct Share {
        uint64 completedAt;
        uint64 spent;
    }

    /// @dev Whatever was spent has come back after this long.
    uint256 internal constant WINDOW = Caps.WINDOW_HOURS * 1 hours;
    uint256 private constant SHARES_PER_CAP = 20;

    Share[3] private _shares;

    function dailyRoom(uint8 lane) external view returns (uint256) {
        return _dailyRoom(lane, _allowance());
    }

    function _allowance() internal view returns (IInbox.Allowance memory) {
        return INBOX.allowance();
    }

    /// @dev SECURITY: the inbox leaves it to the end to stay within the whole cap's room, which is lane 0's.
    function _dailyRoom(uint8 lane, IInbox.Allowance memory caps) internal view virtual returns (uint256) {
        return Math.max(caps.dailyRoom[lane], Math.min(_due(lane, caps), caps.dailyRoom[0]));
    }

    /// @dev The room in which a lane is sure to complete its share, whatever its entries are. Zero unless it is due.
    function _due(uint8 lane, IInbox.Allowance memory caps) internal view returns (uint256) {
        Share storage share = _shares[lane];
        unchecked {
            if (share.completedAt != 0 && block.timestamp < share.completedAt + WINDOW) return 0;
            return Math.saturatingSub(caps.limits.daily / SHARES_PER_CAP, share.spent) + _laneLimit(lane);
        }
    }

    /// @dev Spends the caps, within the room that the caller has read, and tells whether that completed a share.
    function _spend(uint8 lane, IInbox.Allowance memory caps, uint256 daily, uint256 burst)
        internal
        virtual
        returns (bool completed)
    {
        INBOX.spend(daily, burst);
        if (daily == 0) return false; // A lowered cap must not complete the share of a lane that got nothing.
        Share storage share = _shares[lane];
        uint256 spent = share.spent + daily;
        completed = spent >= caps.limits.daily / SHARES_PER_CAP;
        // A time fits 64 bits, as a part of a cap does.
        // forge-lint: disable-start(unsafe-typecast)
        if (completed) (share.completedAt, share.spent) = (uint64(block.timestamp), 0);
        else share.spent = uint64(spent);
        // forge-lint: disable-end(unsafe-typecast)
    }
}
