// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";

/// @notice EIP-712 digests, bound to this chain and the calling contract.
/// OpenZeppelin's `EIP712` does the same in a kilobyte more, for which the Vault has no room.
library TypedData {
    bytes32 private constant DOMAIN_TYPE =
        keccak256("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)");

    /// @param message The ABI encoding of the message's type hash and its fields.
    function digest(bytes memory message) internal view returns (bytes32) {
        bytes memory domain =
            abi.encode(DOMAIN_TYPE, keccak256("Trestle"), keccak256("1"), block.chainid, address(this));
        return MessageHashUtils.toTypedDataHash(keccak256(domain), keccak256(message));
    }
}
