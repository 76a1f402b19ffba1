// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IMint} from "./interfaces/IMint.sol";
import {IMinter} from "./interfaces/IMinter.sol";
import {IOnwardBurns} from "./interfaces/IOnward.sol";
import {IOutbox} from "./interfaces/IOutbox.sol";
import {BURN, ONWARD_BURN} from "./interfaces/Types.sol";
import {HotLoops} from "./libraries/HotLoops.sol";
import {PAYMENT_SIZE, Wire} from "./libraries/Wire.sol";
import {Words} from "./libraries/Words.sol";
import {Outbox} from "./Outbox.sol";

/// @notice What the Minter and its modules share.
abstract contract Burning is Outbox {
    using Wire for uint256;
    using Words for bytes;

    bytes26 internal constant BURN_HEADER = bytes1(BURN);

    function _checkChain(uint256 chainId) internal view {
        if (chainId != REMOTE_CHAIN_ID) revert IMinter.WrongChain(chainId, REMOTE_CHAIN_ID);
    }

    /// @dev The header of onward burns, without a sender.
    function _onwardHeader(uint256 chainId) internal view returns (bytes26) {
        if (!_onwardOpen) revert IOnwardBurns.OnwardClosed();
        if (chainId == 0 || chainId > type(uint40).max || chainId == block.chainid || chainId == REMOTE_CHAIN_ID) {
            revert IOnwardBurns.BadOnwardChain(chainId);
        }
        return Wire.header(ONWARD_BURN, address(0), chainId);
    }

    function _onwardHeader(uint256 chainId, address owner, address refundTo) internal view returns (bytes26) {
        if (refundTo == address(0)) {
            // The key of an EIP-7702 account, whose code has 23 bytes, controls its address on every ledger.
            if (owner.code.length != 0 && owner.code.length != 23) revert IOnwardBurns.RefundAddressNeeded();
            refundTo = owner;
        }
        if (_isDeadEnd(refundTo)) revert IOutbox.BadRecipient(refundTo);
        return _onwardHeader(chainId) | Wire.header(0, refundTo, 0);
    }

    /// @dev Returns a bit for each of up to 256 payments that goes to a dead end.
    function _deadEndsIn(bytes memory payments) internal view returns (uint256 mask) {
        unchecked {
            for (uint256 offset;; offset += PAYMENT_SIZE) {
                offset = HotLoops.nextSuspect(payments, offset, LAST_BYTES, PRIOR_BYTES);
                if (offset >= payments.length) return mask;
                if (_isDeadEnd(payments.load(offset).recipient())) mask |= uint256(1) << offset / PAYMENT_SIZE;
            }
        }
    }

    function _mint() internal view returns (IMint) {
        return IMint(address(CUSTODIAN));
    }
}
