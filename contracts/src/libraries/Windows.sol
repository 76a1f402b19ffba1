// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IMint} from "../interfaces/IMint.sol";

// forge-lint: disable-start(unsafe-typecast)

/// @notice An account's last 64 numbers, in 136 bits: used (64) | highest (32) | usedAt (40). See `IMint.Window`.
library Windows {
    enum Standing {
        Free,
        Used,
        Expired,
        TooFarAhead
    }

    uint256 private constant SIZE = 64;

    function standing(uint136 window, uint256 number) internal pure returns (Standing) {
        uint256 highest = uint32(window >> 40);
        unchecked {
            if (number > highest) {
                return number > highest + SIZE || number > type(uint32).max ? Standing.TooFarAhead : Standing.Free;
            }
            if (highest - number >= SIZE) return Standing.Expired;
            return window >> (72 + highest - number) & 1 == 1 ? Standing.Used : Standing.Free;
        }
    }

    /// @dev `number` must be free.
    function use(uint136 window, uint256 number, uint256 blockNumber) internal pure returns (uint136) {
        (uint256 highest, uint256 used) = (uint32(window >> 40), window >> 72);
        unchecked {
            if (number > highest) (highest, used) = (number, used << (number - highest));
            return uint136((used | uint256(1) << (highest - number)) << 72 | highest << 40 | uint40(blockNumber));
        }
    }

    function usedAt(uint136 window) internal pure returns (uint40) {
        return uint40(window);
    }

    function pack(IMint.Window memory window) internal pure returns (uint136) {
        return uint136(window.used) << 72 | uint136(window.highest) << 40 | window.usedAt;
    }

    function unpack(uint136 window) internal pure returns (IMint.Window memory) {
        return IMint.Window(uint32(window >> 40), uint64(window >> 72), uint40(window));
    }
}
// forge-lint: disable-end(unsafe-typecast)
