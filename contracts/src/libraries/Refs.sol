// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

// forge-lint: disable-start(unsafe-typecast)

/// @notice The layout of a numbered reference: marker (8) | series (18) | number (6).
/// The marker is no UTF-8, and nothing that a sender could have used by chance when all references were texts.
library Refs {
    bytes32 private constant MARKER = "\xffTrestle";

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
