// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

// forge-lint: disable-start(unsafe-typecast)

/// @notice The layout of a numbered reference: marker (8) | series (18) | number (6). No UTF-8 text has the marker.
library Refs {
    bytes32 private constant MARKER = hex"ff";

    function isNumbered(bytes32 ref) internal pure returns (bool) {
        return bytes8(ref) == MARKER;
    }

    /// @dev Returns the reference with a number of zero.
    function series(bytes32 ref) internal pure returns (bytes32) {
        return bytes26(ref);
    }

    function number(bytes32 ref) internal pure returns (uint48) {
        return uint48(uint256(ref));
    }

    function plus(bytes32 ref, uint256 count) internal pure returns (bytes32) {
        return bytes32(uint256(ref) + count);
    }

    function inWindow(uint256 windowNumber) internal pure returns (bytes32) {
        return MARKER | bytes32(windowNumber);
    }
}
// forge-lint: disable-end(unsafe-typecast)
