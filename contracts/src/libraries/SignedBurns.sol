// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";
import {Refs} from "./Refs.sol";
import {TypedData} from "./TypedData.sol";
import {Wire} from "./Wire.sol";
import {Words} from "./Words.sol";

bytes32 constant BURN_TYPE = keccak256(
    "Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,uint256 validBefore,bytes32 batches)"
);
uint256 constant ORDER_SIZE = 118;
uint256 constant NOTE_SIZE = 29;

// Every cast here picks a field out of a word.
// forge-lint: disable-start(unsafe-typecast)

/// @notice The compact form of a signed burn.
///
///   order  recipient (20) | amount (5) | validBefore (5) | owner (20) | number (4) | r (32) | v and s (32)
///   debit  owner (20) | amount (5) | zeros (3) | number (4)
///   note   owner (20) | number (4) | usedBefore (5)
library SignedBurns {
    using Wire for uint256;
    using Words for bytes;

    /// @param fields One buffer for all orders, since fresh memory for each would cost quadratic gas.
    struct Verifier {
        bytes32 domain;
        uint256 chainId;
        bytes32 repairMark;
        bytes fields;
    }

    function verifier(uint256 chainId, bytes32 repairMark) internal view returns (Verifier memory) {
        return Verifier(TypedData.domain(address(this)), chainId, repairMark, Words.buffer(8 * 32));
    }

    /// @dev Returns the debit for the first of `orders`, or zero if that is late or not signed by its owner.
    function debit(Verifier memory with, bytes calldata orders) internal view returns (uint256) {
        (uint256 payment, uint256 holder) = (orders.word(0), orders.word(30));
        if (block.timestamp >= uint40(payment >> 16)) return 0;

        bytes32 digest = MessageHashUtils.toTypedDataHash(with.domain, _hash(with, payment, holder));
        (address signer,,) = ECDSA.tryRecover(digest, bytes32(orders.word(54)), bytes32(orders.word(86)));
        if (signer == address(0) || signer != holder.recipient()) return 0;
        return Wire.payment(signer, payment.amount()) | uint32(holder >> 64);
    }

    function note(uint256 debited, uint256 usedBefore) internal pure returns (uint256) {
        return debited >> 96 << 96 | uint256(uint32(debited)) << 64 | usedBefore << 24;
    }

    function _hash(Verifier memory with, uint256 payment, uint256 holder) private pure returns (bytes32) {
        bytes memory fields = with.fields;
        fields.clear();
        fields.put(uint256(BURN_TYPE), 32);
        fields.put(holder >> 96, 32);
        fields.put(with.chainId, 32);
        fields.put(payment >> 96, 32);
        fields.put(payment.amount(), 32);
        fields.put(uint256(Refs.inWindow(uint32(holder >> 64))), 32);
        fields.put(uint40(payment >> 16), 32);
        fields.put(uint256(with.repairMark), 32);
        return keccak256(fields);
    }
}
// forge-lint: disable-end(unsafe-typecast)
