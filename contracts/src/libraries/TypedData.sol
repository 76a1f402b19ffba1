// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";

/// @notice EIP-712 digests, bound to this chain and one contract.
library TypedData {
    bytes32 private constant DOMAIN_TYPE =
        keccak256("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)");

    /// @param message The ABI encoding of the message's type hash and its fields.
    function digest(address verifier, bytes memory message) internal view returns (bytes32) {
        return MessageHashUtils.toTypedDataHash(domain(verifier), keccak256(message));
    }

    function domain(address verifier) internal view returns (bytes32) {
        return keccak256(abi.encode(DOMAIN_TYPE, keccak256("Trestle"), keccak256("1"), block.chainid, verifier));
    }
}
