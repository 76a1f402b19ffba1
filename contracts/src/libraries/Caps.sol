// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";

/// @notice Bounds what a bad quorum can move: in any 24 hours, and before a monitor can react.
/// Spending is gross and on this ledger's clock, so nothing that signers say can free any of it.
library Caps {
    using Math for uint256;
    using SafeCast for uint256;

    /// @dev Any 24 hours touch at most 25 clock hours. With 24, twice the cap would pass in 23 hours.
    uint256 internal constant WINDOW_HOURS = 25;
    uint256 internal constant BURST_REFILL_SECONDS = 40;

    /// @dev `dailySpent` and `burstSpent` are as of `updatedAt`.
    struct State {
        uint64 daily;
        uint64 burst;
        uint64 dailySpent;
        uint64 burstSpent;
        uint256 updatedAt;
        mapping(uint256 hour => uint256) spentIn;
    }

    /// @dev What lanes 1 and 2 may use of `cap`. The last tenth is kept for remittances.
    function shared(uint256 cap) internal pure returns (uint256) {
        return cap - cap / 10;
    }

    function room(State storage caps, uint8 lane) internal view returns (uint256) {
        (uint256 dailySpent, uint256 burstSpent) = spent(caps);
        (uint256 daily, uint256 burst) = (caps.daily, caps.burst);
        if (lane != 0) (daily, burst) = (shared(daily), shared(burst));
        return Math.min(daily.saturatingSub(dailySpent), burst.saturatingSub(burstSpent));
    }

    /// @dev The caller has checked `room`.
    function spend(State storage caps, uint256 amount) internal {
        (uint256 dailySpent, uint256 burstSpent) = spent(caps);
        caps.dailySpent = (dailySpent + amount).toUint64();
        caps.burstSpent = (burstSpent + amount).toUint64();
        caps.updatedAt = block.timestamp;
        caps.spentIn[block.timestamp / 1 hours] += amount;
    }

    function set(State storage caps, uint64 daily, uint64 burst) internal {
        spend(caps, 0); // Time already past refills at the old rate.
        caps.daily = daily;
        caps.burst = burst;
    }

    function spent(State storage caps) internal view returns (uint256 daily, uint256 burst) {
        uint256 updatedAt = caps.updatedAt;
        uint256 refilled = (block.timestamp - updatedAt) * caps.burst / BURST_REFILL_SECONDS;
        burst = uint256(caps.burstSpent).saturatingSub(refilled);

        uint256 hour = block.timestamp / 1 hours;
        uint256 lastHour = updatedAt / 1 hours;
        if (hour - lastHour >= WINDOW_HOURS) return (0, burst);
        daily = caps.dailySpent;
        for (; hour > lastHour && hour >= WINDOW_HOURS; hour--) {
            daily -= caps.spentIn[hour - WINDOW_HOURS];
        }
    }
}
