// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC1271} from "@openzeppelin/contracts/interfaces/IERC1271.sol";

/// @notice A smart account whose signature of a digest is the digest itself, which is no ECDSA signature.
contract Wallet is IERC1271 {
    function isValidSignature(bytes32 digest, bytes calldata signature) external pure returns (bytes4) {
        return keccak256(signature) == keccak256(abi.encode(digest)) ? this.isValidSignature.selector : bytes4(0);
    }
}
