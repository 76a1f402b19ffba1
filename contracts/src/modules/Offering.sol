// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Depositing} from "../Depositing.sol";
import {IOffers, MAX_FILL_FEE_BPS, Offer} from "../interfaces/IFastDeposits.sol";
import {CHUNK_SIZE} from "../interfaces/Types.sol";
import {Lots} from "../libraries/Lots.sol";
import {PAYMENT_SIZE, Wire} from "../libraries/Wire.sol";

/// @notice Offers deposits to fillers.
abstract contract Offering is IOffers, Depositing {
    using Wire for bytes26;

    /// @dev Logs a lot that the caller is about to queue, and returns its entries' header.
    /// @param plain The header that they would have without an offer.
    function _offer(uint8 lane, bytes26 plain, bytes32 ref, Offer calldata offer, bytes memory payments)
        internal
        returns (bytes26)
    {
        if (offer.feeBps > MAX_FILL_FEE_BPS) revert FillFeeTooHigh(offer.feeBps, MAX_FILL_FEE_BPS);
        if (ref == 0) revert OfferNeedsReference();

        uint64 before = _lanes[lane].count;
        (bytes32 lot, bytes32 terms) = (Lots.id(plain.sender(), ref, offer, payments), Lots.terms(plain, before + 1));
        uint256 end = before + payments.length / PAYMENT_SIZE;
        for (uint64 chunk = before / CHUNK_SIZE; chunk * CHUNK_SIZE < end; chunk++) {
            emit Offered(lane, chunk, lot, terms, ref, offer);
        }
        return Lots.header(terms, lot);
    }

    function _isOffer(Offer calldata offer) internal pure returns (bool) {
        return offer.feeBps != 0 || offer.fillBy != 0;
    }
}
