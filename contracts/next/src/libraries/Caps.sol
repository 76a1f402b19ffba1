// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {CapLimits} from "../interfaces/Types.sol";

/// @notice Bounds what a dishonest quorum can move, both in any 24 hours and before a monitor can react.
/// Spending is gross and follows this ledger's clock, so nothing that signers say can free any of it.
library Caps {
    using Math for uint256;
    using SafeCast for uint256;

    /// @dev Any 24 hours touch at most 25 clock hours. With 24, twice the cap would pass in 23 hours.
    uint256 internal constant WINDOW_HOURS = 25;

    /// @dev `dailySpent` and `burstSpent` are as of `updatedAt`.
    struct State {
        CapLimits limits;
        uint64 dailySpent;
        uint64 burstSpent;
        uint64 updatedAt;
        mapping(uint256 hour => uint256) spentIn;
    }

    /// @dev Returns what lanes 1 and 2 may use of `cap`. The last tenth is kept for the small transfers of lane 0.
    function shared(uint256 cap) internal pure returns (uint256) {
        return cap - cap / 10;
    }

    /// @dev Returns the value that `lane` could still consume under each cap.
    function room(State storage caps, uint8 lane) internal view returns (uint256 daily, uint256 burst) {
        (uint256 dailySpent, uint256 burstSpent) = spent(caps);
        (daily, burst) = (caps.limits.daily, caps.limits.burst);
        if (lane != 0) (daily, burst) = (shared(daily), shared(burst));
        return (daily.saturatingSub(dailySpent), burst.saturatingSub(burstSpent));
    }

    /// @dev The caller has checked `room`.
    function spend(State storage caps, uint256 daily, uint256 burst) internal {
        (uint256 dailySpent, uint256 burstSpent) = spent(caps);
        caps.dailySpent = (dailySpent + daily).toUint64();
        // Without this limit, a bucket that was made smaller would stay empty for longer than its refill time.
        caps.burstSpent = Math.min(burstSpent + burst, caps.limits.burst).toUint64();
        caps.updatedAt = block.timestamp.toUint64();
        caps.spentIn[block.timestamp / 1 hours] += daily;
    }

    function set(State storage caps, CapLimits memory limits) internal {
        spend(caps, 0, 0); // The time that has already passed refills the bucket at the old rate.
        caps.limits = limits;
        spend(caps, 0, 0);
    }

    /// @dev Returns what was spent of the daily cap in this clock hour, and in each of the 24 before it.
    function hourly(State storage caps) internal view returns (uint256[25] memory amounts) {
        uint256 hour = block.timestamp / 1 hours;
        for (uint256 age; age < WINDOW_HOURS && age <= hour; age++) {
            amounts[age] = caps.spentIn[hour - age];
        }
    }

    /// @dev Takes over another inbox's spending, as `hourly` and `spent` give it. Nothing may have been spent yet.
    function inherit(State storage caps, uint256[25] calldata amounts, uint256 burstSpent) internal {
        spend(caps, 0, burstSpent);
        uint256 hour = block.timestamp / 1 hours;
        for (uint256 age; age < WINDOW_HOURS && age <= hour; age++) {
            caps.spentIn[hour - age] = amounts[age];
            caps.dailySpent += amounts[age].toUint64();
        }
    }

    function spent(State storage caps) internal view returns (uint256 daily, uint256 burst) {
        uint256 updatedAt = caps.updatedAt;
        uint256 refilled = (block.timestamp - updatedAt) * caps.limits.burst / caps.limits.refillSeconds;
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
