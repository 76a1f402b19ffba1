// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IEscrow} from "../interfaces/IEscrow.sol";

/// @notice One creditor's line of debts, as `IEscrow` describes it. Only a strike takes a slot of its own.
library Debts {
    /// @param movedTo Where the range is owed again, or zero if it was not restored.
    struct Strike {
        uint96 start;
        uint96 end;
        uint96 movedTo;
    }

    /// @param passed How many strikes lie below `head`, which never rests at the start of one.
    /// @param strikes In ascending order, and never overlapping.
    struct Line {
        uint96 length;
        uint96 owed;
        uint96 head;
        uint64 paidAt;
        uint32 passed;
        Strike[] strikes;
    }

    function add(Line storage line, uint96 amount) internal returns (uint96 position) {
        position = line.length;
        (line.length, line.owed) = (position + amount, line.owed + amount);
    }

    /// @dev Returns what is owed from the head to the next strike.
    function nextDue(Line storage line) internal view returns (uint96) {
        return (line.passed < line.strikes.length ? line.strikes[line.passed].start : line.length) - line.head;
    }

    /// @dev `amount` must be at most `nextDue`.
    function pay(Line storage line, uint96 amount) internal {
        (line.head, line.owed) = (line.head + amount, line.owed - amount);
        _passStrikes(line);
    }

    /// @dev Returns false unless all of the range is owed.
    function strike(Line storage line, uint96 start, uint96 amount) internal returns (bool) {
        (uint96 end, uint256 index) = (start + amount, _firstEndingAbove(line, start));
        if (amount == 0 || start < line.head || end > line.length) return false;
        if (index < line.strikes.length && line.strikes[index].start < end) return false;

        line.strikes.push();
        for (uint256 i = line.strikes.length - 1; i > index; i--) {
            line.strikes[i] = line.strikes[i - 1];
        }
        line.strikes[index] = Strike(start, end, 0);
        line.owed -= amount;
        _passStrikes(line);
        return true;
    }

    /// @dev Returns the range's new position, or zero unless it is one whole strike that still stands.
    /// SECURITY: only what was struck is restored, and once, so every debt is one that a quorum signed for.
    function restore(Line storage line, uint96 start, uint96 amount) internal returns (uint96) {
        uint256 index = _firstEndingAbove(line, start);
        if (index == line.strikes.length) return 0;
        Strike storage struck = line.strikes[index];
        if (struck.start != start || struck.end != start + amount || struck.movedTo != 0) return 0;
        return struck.movedTo = add(line, amount);
    }

    /// @dev Adds what has become of a range to `fate`.
    function trace(Line storage line, uint256 start, uint256 end, IEscrow.Fate memory fate) internal view {
        for (uint256 i = _firstEndingAbove(line, start); i < line.strikes.length; i++) {
            Strike memory struck = line.strikes[i];
            if (struck.start >= end) break;
            (uint256 from, uint256 to) = (Math.max(start, struck.start), Math.min(end, struck.end));
            _traceUnstruck(line, start, from, fate);
            if (struck.movedTo == 0) fate.struck += to - from;
            else trace(line, struck.movedTo + from - struck.start, struck.movedTo + to - struck.start, fate);
            start = to;
        }
        _traceUnstruck(line, start, end, fate);
    }

    function _traceUnstruck(Line storage line, uint256 start, uint256 end, IEscrow.Fate memory fate) private view {
        uint256 paid = Math.saturatingSub(Math.min(line.head, end), start);
        (fate.paid, fate.owed) = (fate.paid + paid, fate.owed + end - start - paid);
    }

    function _passStrikes(Line storage line) private {
        while (line.passed < line.strikes.length && line.strikes[line.passed].start == line.head) {
            line.head = line.strikes[line.passed++].end;
        }
    }

    function _firstEndingAbove(Line storage line, uint256 position) private view returns (uint256 low) {
        for (uint256 high = line.strikes.length; low < high;) {
            uint256 middle = (low + high) / 2;
            if (line.strikes[middle].end > position) high = middle;
            else low = middle + 1;
        }
    }
}
