// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

/// @notice The used numbers of one series. A number is used if it is below `next` and was not skipped, so a sender that
/// keeps to the order rewrites one slot. Skipping costs one more slot, however far it goes.
library Series {
    /// @dev The numbers from `gap` to just below `resumed` were skipped. Often there are none.
    /// @param usedAt The block of the last use before the mark.
    struct Mark {
        uint48 gap;
        uint48 resumed;
        uint64 usedAt;
    }

    /// @dev The skipped numbers that were used later, 128 to a page.
    /// @param starts A bit for the first number in the page of each such use.
    struct Page {
        uint128 used;
        uint128 starts;
    }

    /// @param uses The uses in order since the last mark.
    /// @param filledAt The block of each use that a page has, under the number at which it starts there.
    struct State {
        uint48 next;
        uint48 markCount;
        uint8 uses;
        uint64 usedAt;
        mapping(uint256 index => Mark) marks;
        mapping(uint256 index => Page) filled;
        mapping(uint256 number => uint64) filledAt;
    }

    /// @dev A mark after this many uses bounds the search for a payment.
    uint256 private constant USES_PER_MARK = 64;

    /// @dev Uses the numbers from `first` to just below `end`.
    /// @return clash The first of them that was used already, in which case the caller must revert, or else `end`.
    /// @return usedBefore The block of the previous use in order, or zero if `find` leads straight to this use.
    function use(State storage series, uint48 first, uint48 end, uint64 blockNumber)
        internal
        returns (uint256 clash, uint64 usedBefore)
    {
        (uint48 next, uint48 markCount, uint8 uses) = (series.next, series.markCount, series.uses);
        usedBefore = series.usedAt;
        if (first < next) return (_fill(series, first, end, blockNumber), 0);

        unchecked {
            if (first > next || uses == USES_PER_MARK) {
                series.marks[markCount++] = Mark(next, first, usedBefore);
                uses = 0;
            }
            (series.next, series.markCount, series.uses, series.usedAt) = (end, markCount, uses + 1, blockNumber);
        }
        return (end, usedBefore);
    }

    /// @dev Returns zero if the number is unused. Otherwise returns the block of its use, or of one of the next 63.
    function find(State storage series, uint256 number) internal view returns (uint64) {
        if (number >= series.next) return 0;
        Mark memory mark = _markAbove(series, number);
        if (number < mark.gap) return mark.usedAt;
        (Page memory page, uint256 bit) = (series.filled[number >> 7], uint256(1) << (number & 127));
        if (page.used & bit == 0) return 0;
        return series.filledAt[(number >> 7 << 7) + Math.log2(page.starts & (2 * bit - 1))];
    }

    /// @dev Uses skipped numbers, and returns the first that it could not use.
    function _fill(State storage series, uint256 first, uint256 end, uint64 blockNumber) private returns (uint256) {
        Mark memory mark = _markAbove(series, first);
        if (first < mark.gap) return first;
        end = Math.min(end, mark.resumed);
        for (; first < end; first = (first | 127) + 1) {
            Page storage page = series.filled[first >> 7];
            // forge-lint: disable-next-line(unsafe-typecast)
            uint128 bits = uint128(~(type(uint256).max << (end - first)) << (first & 127));
            uint128 clashes = page.used & bits;
            if (clashes != 0) return (first >> 7 << 7) + Math.log2(_lowestBit(clashes));
            (page.used, page.starts) = (page.used | bits, page.starts | _lowestBit(bits));
            series.filledAt[first] = blockNumber;
        }
        return end;
    }

    function _lowestBit(uint128 bits) private pure returns (uint128) {
        return bits & ~(bits - 1);
    }

    /// @dev Returns the first mark that resumes above `number`. The end of the series counts as one.
    function _markAbove(State storage series, uint256 number) private view returns (Mark memory) {
        (uint256 low, uint256 high) = (0, series.markCount);
        while (low < high) {
            uint256 middle = (low + high) / 2;
            if (series.marks[middle].resumed > number) high = middle;
            else low = middle + 1;
        }
        return low < series.markCount ? series.marks[low] : Mark(series.next, series.next, series.usedAt);
    }
}
