// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

uint256 constant PAYMENT_SIZE = 25;
uint256 constant RELEASE_SIZE = 7;
uint256 constant SEGMENT_SIZE = 28;

// Every cast here picks a field out of a word.
// forge-lint: disable-start(unsafe-typecast)

/// @notice The bytes of entries, and the running hash over them. All numbers are big-endian.
///
///   header   kind (1) | sender (20) | detail (5)
///   payment  recipient (20) | amount (5)
///   entry    header | payment
///   release  row in a table of recipients (2) | amount (5)
///   segment  header | count (2), followed by that many payments or releases
///
/// A deposit's detail is its deadline. A refund's sender is the recipient that was skipped, and its detail is the
/// deposit's number. A burn's sender and detail are zero, so that all burns share a header.
/// An onward burn's sender is its refund address, and its detail is the last ledger's chain ID. An onward deposit has the
/// same sender, and a deadline. `Lots` has the header of a fast deposit.
/// The running hash after an entry is the Keccak-256 of the hash before it and the entry's 51 bytes.
/// On the stack, a payment or a release is the first bytes of a word, and the word's other bytes mean nothing.
library Wire {
    /// @dev The hash of an empty lane. It ties every later hash to one lane of one bridge.
    function seed(uint256 fromChainId, address from, uint256 toChainId, address to, uint8 lane)
        internal
        pure
        returns (bytes32)
    {
        return keccak256(abi.encode(fromChainId, from, toChainId, to, lane));
    }

    /// @dev `info` must fit its field, as `value` must in `payment`.
    function header(uint8 entryKind, address from, uint256 info) internal pure returns (bytes26) {
        return bytes26(uint208(entryKind) << 200 | uint208(uint160(from)) << 40 | uint40(info));
    }

    function kind(bytes26 head) internal pure returns (uint8) {
        return uint8(head[0]);
    }

    function sender(bytes26 head) internal pure returns (address) {
        return address(bytes20(head << 8));
    }

    function detail(bytes26 head) internal pure returns (uint256) {
        return uint40(uint208(head));
    }

    function payment(address to, uint256 value) internal pure returns (uint256) {
        return uint256(uint160(to)) << 96 | value << 56;
    }

    function followedBy(uint256 paid, bytes memory note) internal pure returns (bytes memory) {
        return abi.encodePacked(bytes25(bytes32(paid)), note);
    }

    function recipient(uint256 paid) internal pure returns (address) {
        return address(uint160(paid >> 96));
    }

    function amount(uint256 paid) internal pure returns (uint256) {
        return uint40(paid >> 56);
    }

    /// @dev A row is a recipient (20) | zeros (5) | what is due to it (7).
    function due(uint256 row) internal pure returns (uint256) {
        return uint56(row);
    }

    /// @dev Returns the release as a payment, whose last seven bytes are what is due to its row.
    function resolve(uint256 release, uint256[] memory rows) internal pure returns (uint256) {
        return rows[release >> 240] | uint256(uint40(release >> 200)) << 56;
    }

    function splitRelease(uint256 release) internal pure returns (uint256 row, uint256 value) {
        return (release >> 240, uint40(release >> 200));
    }

    /// @dev A mask of the first `count` entries.
    function ones(uint256 count) internal pure returns (uint256) {
        return ~(type(uint256).max << count);
    }

    function segment(bytes26 head, uint256 count) internal pure returns (uint256) {
        return uint256(bytes32(head)) | count << 32;
    }

    function split(uint256 start) internal pure returns (bytes26 head, uint256 count) {
        return (bytes26(bytes32(start)), uint16(start >> 32));
    }
}
// forge-lint: disable-end(unsafe-typecast)
