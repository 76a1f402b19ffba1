// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SlotDerivation} from "@openzeppelin/contracts/utils/SlotDerivation.sol";
import {TransientSlot} from "@openzeppelin/contracts/utils/TransientSlot.sol";
import {Burning} from "../Burning.sol";
import {Core} from "../Core.sol";
import {IMint, NOT_REDEEMED} from "../interfaces/IMint.sol";
import {IBurnOrders} from "../interfaces/IOrders.sol";
import {IOutbox} from "../interfaces/IOutbox.sol";
import {Authorization, Config, Link, Parts} from "../interfaces/Types.sol";
import {BURN_ORDER_TYPE, PACKED_SIZE, PackedBurns} from "../libraries/PackedBurns.sol";
import {Refs} from "../libraries/Refs.sol";
import {TypedData} from "../libraries/TypedData.sol";
import {PAYMENT_SIZE, Wire} from "../libraries/Wire.sol";
import {Words} from "../libraries/Words.sol";
import {Module} from "./Module.sol";
import {Spooling} from "./Spooling.sol";

/// @dev A fee is a transfer. Burning and minting it would take less gas, but only a delivery may mint.
contract BurnOrders is IBurnOrders, Burning, Spooling, Module {
    using SlotDerivation for bytes32;
    using TransientSlot for *;
    using Wire for uint256;
    using Words for bytes;

    /// @dev In transient storage: what each owner's orders of one call add up to.
    bytes32 private constant TOTALS = keccak256("trestle.BurnOrders");

    constructor(Config memory config, address[] memory helpers, Parts memory parts)
        Core(config, helpers, parts)
        Module(parts.orders)
    {}

    function burnOrder(BurnOrder calldata order, Authorization calldata authorization) external payable nonReentrant {
        _checkSubmitter(order.submitter);
        address owner = authorization.owner;
        bytes memory note = _authorize(authorization, order.ref, burnOrderDigest(order, authorization));
        bytes26 header =
            order.chainId == REMOTE_CHAIN_ID ? BURN_HEADER : _onwardHeader(order.chainId, owner, order.refundTo);
        _sendOne(header, owner, order.recipient, order.amount, note);
        _mint().redeem(owner, order.amount);
        if (order.fee == 0) return;

        if (order.fee > type(uint40).max) revert FeeTooLarge(order.fee);
        if (_isDeadEnd(order.feeRecipient)) revert IOutbox.BadRecipient(order.feeRecipient);
        emit FeesPaid(order.feeRecipient, Wire.payment(owner, order.fee).followedBy(abi.encode(order.ref)));
        _mint().transferMany(owner, Wire.payment(order.feeRecipient, order.fee).followedBy(""));
    }

    function burnPacked(
        uint256 chainId,
        address feeRecipient,
        address submitter,
        bytes calldata table,
        bytes calldata orders,
        Link calldata link
    ) external payable nonReentrant returns (uint256 burned) {
        PackedBurns.Common memory common;
        _checkRunning();
        _checkSubmitter(submitter);
        if (link.id != 0) REFERENCES.link(msg.sender, link);
        bytes26 header = chainId == REMOTE_CHAIN_ID ? BURN_HEADER : _onwardHeader(chainId);

        (common.chainId, common.feeRecipient, common.submitter) = (chainId, feeRecipient, submitter);
        (common.repairMark, common.least, common.spread) = (_repairMark(), _minimum, MAX_AMOUNT - _minimum);
        uint256 fees;
        (burned,, fees) = _spool(_redeem(common, _recipientsIn(table), orders), address(0), header);
        _takeFee(fees);
    }

    function burnOrderDigest(BurnOrder calldata order, Authorization calldata authorization)
        public
        view
        returns (bytes32)
    {
        bytes memory fields = abi.encode(
            BURN_ORDER_TYPE, authorization.owner, order, authorization.validBefore, authorization.batches
        );
        return TypedData.digest(address(this), fields);
    }

    function _checkSubmitter(address submitter) private view {
        if (submitter != address(0) && submitter != msg.sender) revert NotSubmitter(msg.sender);
    }

    /// @dev A dead end's row is zero.
    function _recipientsIn(bytes calldata table) private view returns (uint256[] memory recipients) {
        if (table.length % 20 != 0) revert IOutbox.MalformedBatch();
        recipients = new uint256[](table.length / 20);
        for (uint256 i; i < recipients.length; i++) {
            address recipient = table.word(i * 20).recipient();
            if (!_isDeadEnd(recipient)) recipients[i] = Wire.payment(recipient, 0);
        }
    }

    /// @dev Burns the orders that can be made, and takes their fees.
    function _redeem(PackedBurns.Common memory common, uint256[] memory recipients, bytes calldata orders)
        private
        returns (Spool memory)
    {
        if (orders.length % PACKED_SIZE != 0) revert IOutbox.MalformedBatch();
        uint256[] memory debits = PackedBurns.debits(common, orders, recipients);
        // An order that names nobody to collect its fee pays none.
        bool hasFees = common.feeRecipient != address(0) && _dropUnfunded(debits, orders);
        uint256[] memory usedBefore = _redeemMany(debits);
        if (hasFees) _collect(common.feeRecipient, debits, usedBefore, orders);
        return _newSpool(debits, usedBefore, recipients);
    }

    /// @dev Zeroes debits until every fee that is left can be paid once all are burned. Tells whether any order has a fee.
    /// SECURITY: a fee that failed would revert the other owners' orders.
    function _dropUnfunded(uint256[] memory debits, bytes calldata orders) private returns (bool) {
        uint256 first;
        while (first < debits.length && PackedBurns.feeOf(orders, first) == 0) first++;
        if (first == debits.length) return false;

        // An owner's word has its orders' total, and a top bit once one of them has a fee.
        unchecked {
            for (uint256 i; i < debits.length; i++) {
                if (debits[i] == 0) continue;
                (address owner, uint256 fee) = (debits[i].recipient(), PackedBurns.feeOf(orders, i));
                TransientSlot.Uint256Slot slot = TOTALS.deriveMapping(owner).asUint256();
                uint256 total = slot.tload() + debits[i].amount() + fee | (fee == 0 ? 0 : uint256(1) << 255);
                if (total >> 255 == 0 || _canSpend(owner, total << 1 >> 1)) slot.tstore(total);
                else debits[i] = 0;
            }
            for (uint256 i; i < debits.length; i++) {
                TOTALS.deriveMapping(debits[i].recipient()).asUint256().tstore(0);
            }
        }
        return true;
    }

    function _canSpend(address owner, uint256 total) private view returns (bool) {
        return IERC20(TOKEN).balanceOf(owner) >= total
            && (TOKEN == address(CUSTODIAN) || IERC20(TOKEN).allowance(owner, address(CUSTODIAN)) >= total);
    }

    function _collect(address feeRecipient, uint256[] memory debits, uint256[] memory usedBefore, bytes calldata orders)
        private
    {
        if (_isDeadEnd(feeRecipient)) revert IOutbox.BadRecipient(feeRecipient);
        (bytes memory fees, bytes memory payment) = (Words.buffer(debits.length * 57), Words.buffer(PAYMENT_SIZE));
        for (uint256 i; i < debits.length; i++) {
            (address owner, uint256 fee) = (debits[i].recipient(), PackedBurns.feeOf(orders, i));
            if (fee == 0 || usedBefore[i] == NOT_REDEEMED) continue;
            fees.put(Wire.payment(owner, fee), PAYMENT_SIZE);
            // forge-lint: disable-next-line(unsafe-typecast)
            fees.put(uint256(Refs.inWindow(uint32(debits[i]))), 32);
            payment.clear();
            payment.put(Wire.payment(feeRecipient, fee), PAYMENT_SIZE);
            _mint().transferMany(owner, payment);
        }
        if (fees.length != 0) emit FeesPaid(feeRecipient, fees);
    }

    /// @dev `IMint.redeemMany`, without Solidity's loops that encode and decode an array, which take 130 gas an order.
    function _redeemMany(uint256[] memory debits) private returns (uint256[] memory usedBefore) {
        (address mint, bytes4 selector) = (address(CUSTODIAN), IMint.redeemMany.selector);
        assembly ("memory-safe") {
            let data := mload(0x40)
            let size := shl(5, add(mload(debits), 1))
            mstore(data, selector)
            mstore(add(data, 4), 32)
            mcopy(add(data, 36), debits, size)
            if iszero(call(gas(), mint, 0, data, add(size, 36), data, add(size, 32))) {
                returndatacopy(data, 0, returndatasize())
                revert(data, returndatasize())
            }
            usedBefore := add(data, 32)
            mstore(0x40, add(usedBefore, size))
        }
    }
}
