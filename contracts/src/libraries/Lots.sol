// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Offer} from "../interfaces/IFastDeposits.sol";
import {FAST_DEPOSIT} from "../interfaces/Types.sol";
import {Wire} from "./Wire.sol";

// forge-lint: disable-start(unsafe-typecast)

/// @notice How both ends name a lot of fast deposits, as `IOffers` describes it.
library Lots {
    function id(address sender, bytes32 ref, Offer memory offer, bytes memory payments)
        internal
        pure
        returns (bytes32)
    {
        return keccak256(abi.encode(sender, ref, offer.feeBps, offer.fillBy, keccak256(payments)));
    }

    function terms(bytes26 plain, uint256 firstNumber) internal pure returns (bytes32) {
        return plain | bytes32(firstNumber);
    }

    function first(bytes32 lotTerms) internal pure returns (uint256) {
        return uint48(uint256(lotTerms));
    }

    function header(bytes32 lotTerms, bytes32 lot) internal pure returns (bytes26) {
        return bytes26(bytes1(FAST_DEPOSIT) | keccak256(abi.encode(lotTerms, lot)) >> 8);
    }

    /// @dev Returns the payment that a filler makes. `feeBps` must be at most 10,000.
    function lessFee(uint256 payment, uint256 feeBps) internal pure returns (uint256) {
        unchecked {
            return payment - (Wire.amount(payment) * feeBps / 10_000 << 56);
        }
    }
}
// forge-lint: disable-end(unsafe-typecast)
