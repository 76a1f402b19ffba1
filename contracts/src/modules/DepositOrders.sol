// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";
import {Core} from "../Core.sol";
import {IReceiveWithAuthorization} from "../Escrow.sol";
import {Offer} from "../interfaces/IFastDeposits.sol";
import {IDepositOrders} from "../interfaces/IOrders.sol";
import {IOutbox} from "../interfaces/IOutbox.sol";
import {IVault} from "../interfaces/IVault.sol";
import {Authorization, Config, DEPOSIT, Link, Parts} from "../interfaces/Types.sol";
import {TypedData} from "../libraries/TypedData.sol";
import {Wire} from "../libraries/Wire.sol";
import {Words} from "../libraries/Words.sol";
import {Module} from "./Module.sol";
import {Offering} from "./Offering.sol";

// Every cast here picks a field out of a word.
// forge-lint: disable-start(unsafe-typecast)

contract DepositOrders is IDepositOrders, Offering, Module {
    using SafeERC20 for IERC20;
    using Wire for uint256;
    using Words for bytes;

    bytes32 private constant DEPOSIT_ORDER_TYPE = keccak256(
        "DepositOrder(address owner,uint256 chainId,address recipient,uint256 amount,uint32 lifetime,bytes32 ref,uint256 fee,address feeRecipient,uint16 fillFeeBps,uint40 fillBy,uint256 validBefore,bytes32 batches)"
    );
    /// @dev The bytes of a packed order before its signatures.
    uint256 private constant HEAD_SIZE = 102;
    uint256 private constant MAX_REASON = 256;
    /// @dev A little more than the most that a call with value can cost before it starts.
    uint256 private constant CALL_GAS = 20_000;

    constructor(Config memory config, address[] memory helpers, Parts memory parts)
        Core(config, helpers, parts)
        Module(parts.orders)
    {}

    function depositOrder(
        DepositOrder calldata order,
        Authorization calldata authorization,
        bytes calldata tokenSignature
    ) external payable nonReentrant {
        bytes32 digest = depositOrderDigest(order, authorization);
        _queue(order, authorization.owner, _authorize(authorization, order.ref, digest));

        if (tokenSignature.length == 0) {
            _pull(authorization.owner, order.amount);
            if (order.fee != 0) IERC20(TOKEN).safeTransferFrom(authorization.owner, order.feeRecipient, order.fee);
            return;
        }
        // The Escrow could not pass the fee on without booking it, so the dollars go through the Vault.
        _receive(authorization, order.amount + order.fee, digest, tokenSignature);
        uint256 before = _locked();
        IERC20(TOKEN).safeTransfer(address(CUSTODIAN), order.amount);
        _checkReceived(before, order.amount);
        if (order.fee != 0) IERC20(TOKEN).safeTransfer(order.feeRecipient, order.fee);
    }

    /// @dev Each order takes the reentrancy guard by itself, and no code but the token's runs between them.
    function depositPacked(address feeRecipient, uint256 gasEach, bytes calldata orders, Link calldata link)
        external
        payable
        returns (uint256 made)
    {
        _checkRunning();
        if (link.id != 0) REFERENCES.link(msg.sender, link);

        (bytes32 repairMark, uint256 fees) = (_repairMark(), 0);
        for (uint256 i; orders.length != 0; i++) {
            uint256 fee = _fee(_laneOf(orders.word(0).amount()));
            // Otherwise the order would fail without a reason, and be passed over.
            if (fees + fee > msg.value) revert IOutbox.WrongFee(msg.value, fees + fee);
            bytes memory call;
            (call, orders) = _unpack(feeRecipient, repairMark, orders);
            if (_try(i, call, fee, gasEach)) (made, fees) = (made + 1, fees + fee);
        }
        _takeFee(fees);
    }

    function depositOrderDigest(DepositOrder calldata order, Authorization calldata authorization)
        public
        view
        returns (bytes32)
    {
        bytes memory fields = abi.encode(
            DEPOSIT_ORDER_TYPE,
            authorization.owner,
            REMOTE_CHAIN_ID,
            order,
            authorization.validBefore,
            authorization.batches
        );
        return TypedData.digest(address(this), fields);
    }

    function _queue(DepositOrder calldata order, address owner, bytes memory note) private {
        // SECURITY: `depositPacked` makes the end its own caller, and a caller needs no signature for its own dollars.
        if (owner == address(this)) revert IOutbox.BadRecipient(owner);
        bytes26 header = _depositHeader(DEPOSIT, owner, order.lifetime);
        if (_isOffer(order.offer)) {
            // `_sendOne` refuses an amount that does not fit a payment.
            bytes memory payment = Wire.payment(order.recipient, order.amount).followedBy("");
            header = _offer(_laneOf(order.amount), header, order.ref, order.offer, payment);
        }
        _sendOne(header, owner, order.recipient, order.amount, note);
        if (order.fee == 0) return;

        if (order.fee > type(uint40).max) revert FeeTooLarge(order.fee);
        if (_isDeadEnd(order.feeRecipient)) revert IOutbox.BadRecipient(order.feeRecipient);
        emit FeesPaid(order.feeRecipient, Wire.payment(owner, order.fee).followedBy(abi.encode(order.ref)));
    }

    function _receive(Authorization calldata authorization, uint256 amount, bytes32 nonce, bytes calldata signature)
        private
    {
        IReceiveWithAuthorization dollar = IReceiveWithAuthorization(TOKEN);
        (address owner, uint256 validBefore) = (authorization.owner, authorization.validBefore);
        uint256 before = IERC20(TOKEN).balanceOf(address(this));
        if (signature.length == 65) {
            (bytes32 r, bytes32 s, uint8 v) = (bytes32(signature[:32]), bytes32(signature[32:64]), uint8(signature[64]));
            dollar.receiveWithAuthorization(owner, address(this), amount, 0, validBefore, nonce, v, r, s);
        } else {
            dollar.receiveWithAuthorization(owner, address(this), amount, 0, validBefore, nonce, signature);
        }
        // SECURITY: a token with a fallback function takes any call, and dollars may have been sent here by mistake.
        uint256 received = IERC20(TOKEN).balanceOf(address(this)) - before;
        if (received != amount) revert IVault.WrongAmountReceived(received, amount);
    }

    function _try(uint256 index, bytes memory call, uint256 fee, uint256 gasEach) private returns (bool isMade) {
        if (gasleft() < gasEach * 64 / 63 + CALL_GAS) revert TooLittleGas();
        bytes memory reason;
        (isMade, reason) = address(this).call{value: fee, gas: gasEach}(call);
        if (!isMade) emit OrderFailed(index, Bytes.slice(reason, 0, MAX_REASON));
    }

    /// @dev Returns the call of `depositOrder` for the first of `orders`, and the others.
    function _unpack(address feeRecipient, bytes32 repairMark, bytes calldata orders)
        private
        pure
        returns (bytes memory call, bytes calldata rest)
    {
        uint256 sizes = orders.word(HEAD_SIZE - 32);
        uint256 middle = HEAD_SIZE + uint16(sizes >> 16);
        uint256 end = middle + uint16(sizes);
        if (end > orders.length) revert IOutbox.MalformedBatch();

        Authorization memory authorization;
        uint256 word = orders.word(30);
        (authorization.owner, authorization.validBefore) = (word.recipient(), word.amount());
        (authorization.batches, authorization.signature) = (repairMark, orders[HEAD_SIZE:middle]);
        call = abi.encodeCall(
            IDepositOrders.depositOrder, (_orderOf(feeRecipient, orders), authorization, orders[middle:end])
        );
        rest = orders[end:];
    }

    function _orderOf(address feeRecipient, bytes calldata orders) private pure returns (DepositOrder memory order) {
        uint256 word = orders.word(0);
        (order.recipient, order.amount, order.fee) = (word.recipient(), word.amount(), uint40(word >> 16));
        word = orders.word(34);
        (order.lifetime, order.offer) = (uint32(word >> 56), Offer(uint16(word >> 40), uint40(word)));
        (order.ref, order.feeRecipient) = (bytes32(orders.word(66)), feeRecipient);
    }
}
// forge-lint: disable-end(unsafe-typecast)
