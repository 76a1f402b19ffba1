// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Burning} from "./Burning.sol";
import {Endpoint} from "./Endpoint.sol";
import {IMint, NOT_REDEEMED} from "./interfaces/IMint.sol";
import {IMinter} from "./interfaces/IMinter.sol";
import {Authorization, Batch, CHUNK_SIZE, Config, Group, LANES, Link, Parts} from "./interfaces/Types.sol";
import {BURN_TYPE, NOTE_SIZE, ORDER_SIZE, SignedBurns} from "./libraries/SignedBurns.sol";
import {TypedData} from "./libraries/TypedData.sol";
import {PAYMENT_SIZE, Wire} from "./libraries/Wire.sol";
import {Words} from "./libraries/Words.sol";

/// @notice Takes plain burns and instant payments itself, since a module would add 2,700 gas to each, and passes on all else.
contract Minter is IMinter, Burning, Endpoint {
    using Wire for uint256;
    using Words for bytes;

    constructor(Config memory config, address[] memory helpers, Parts memory given) Endpoint(config, helpers, given) {
        if (!INBOX.takesDeposits()) revert BadRoute();
        // SECURITY: with two records of one window, a signed burn could be paid once by each.
        if (address(REFERENCES.mint()) != config.custodian) revert BadRoute();
        if (IMint(config.custodian).references() != config.references) revert BadRoute();
        _onwardOpen = PREDECESSOR == address(0) && ONWARD != address(0);
    }

    function burn(Burn calldata order) external payable nonReentrant {
        _burnOne(msg.sender, order, _useOwn(order.ref));
    }

    function burnMany(uint256 chainId, Batch calldata batch) external payable nonReentrant {
        _checkChain(chainId);
        _mint().redeem(msg.sender, _sendMany(BURN_HEADER, batch));
    }

    function burnFor(Burn calldata order, Authorization calldata authorization) external payable nonReentrant {
        _burnOne(authorization.owner, order, _authorize(authorization, order.ref, burnDigest(order, authorization)));
    }

    function burnSigned(bytes[3] calldata orders) external payable nonReentrant returns (uint256 burned) {
        _checkRunning();
        uint256 fees;
        unchecked {
            for (uint8 lane; lane < LANES; lane++) {
                if (orders[lane].length == 0) continue;
                uint256 count = _burnSigned(lane, orders[lane]);
                (burned, fees) = (burned + count, fees + count * _fee(lane));
            }
        }
        _takeFee(fees);
    }

    function payMany(Batch calldata batch) external nonReentrant {
        if (_windingDown()) revert WindingDown();
        bytes32 batches = _beginBatch(batch);
        for (uint256 i; i < batch.groups.length; i++) {
            Group calldata group = batch.groups[i];
            bytes calldata payments = group.payments;
            emit Paid(msg.sender, group.firstRef, _useGroup(group, batches), payments, group.texts);
            for (uint256 offset; offset < payments.length; offset += PAYMENT_SIZE) {
                address recipient = payments.word(offset).recipient();
                if (_isDeadEnd(recipient)) revert BadRecipient(recipient);
            }
            _mint().transferMany(msg.sender, payments);
        }
    }

    function burnDigest(Burn calldata order, Authorization calldata authorization) public view returns (bytes32) {
        bytes memory fields = abi.encode(
            BURN_TYPE,
            authorization.owner,
            order.chainId,
            order.recipient,
            order.amount,
            order.ref,
            authorization.validBefore,
            authorization.batches
        );
        return TypedData.digest(address(this), fields);
    }

    function deliver(Attestation[] calldata attestations, Run[3] calldata runs) external {
        _run(DELIVERY, "delivery");
    }

    function deliverLots(Attestation[] calldata attestations, Run[3] calldata runs, bytes calldata table) external {
        _run(DELIVERY, "delivery");
    }

    function noteBacklog(uint8 lane, Attestation calldata attestation) external {
        _run(DELIVERY, "delivery");
    }

    function backlogOf(uint8 lane) external view returns (uint256 count, uint256 lapsesAt) {
        _ask(DELIVERY, "delivery");
    }

    function latestDeadline() external view returns (uint256) {
        _ask(DELIVERY, "delivery");
    }

    function burnOrder(BurnOrder calldata order, Authorization calldata authorization) external payable {
        _run(ORDERS, "orders");
    }

    function burnPacked(
        uint256 chainId,
        address feeRecipient,
        address submitter,
        bytes calldata table,
        bytes calldata orders,
        Link calldata link
    ) external payable returns (uint256 burned) {
        _run(ORDERS, "orders");
    }

    function burnOrderDigest(BurnOrder calldata order, Authorization calldata authorization)
        external
        view
        returns (bytes32)
    {
        _ask(ORDERS, "orders");
    }

    function burnRows(uint256 chainId, Batch calldata batch) external payable {
        _run(BATCHES, "batches");
    }

    function burnOnward(uint256 chainId, address refundTo, Batch calldata batch) external payable {
        _run(ONWARD, "onward");
    }

    function setOnwardOpen(bool isOpen) external {
        _run(ONWARD, "onward");
    }

    function fill(uint8 lane, Lot[] calldata lots) external returns (uint256 filled) {
        _run(FILLING, "filling");
    }

    function _burnOne(address owner, Burn calldata order, bytes memory note) private {
        _checkChain(order.chainId);
        _sendOne(BURN_HEADER, owner, order.recipient, order.amount, note);
        _mint().redeem(owner, order.amount);
    }

    /// @dev Returns how many of one lane's orders it carried out.
    function _burnSigned(uint8 lane, bytes calldata orders) private returns (uint256 burned) {
        uint256[] memory debits = _debitsOf(lane, orders);
        uint256[] memory usedBefore = _mint().redeemMany(debits);

        bytes memory payments = Words.buffer(CHUNK_SIZE * PAYMENT_SIZE);
        bytes memory notes = Words.buffer(CHUNK_SIZE * NOTE_SIZE);
        uint256 room = _roomInChunk(lane);
        unchecked {
            for (uint256 i; i < debits.length; i++) {
                if (usedBefore[i] == NOT_REDEEMED) continue;
                payments.put(orders.word(i * ORDER_SIZE), PAYMENT_SIZE);
                notes.put(SignedBurns.note(debits[i], usedBefore[i]), NOTE_SIZE);
                if (++burned % CHUNK_SIZE == room % CHUNK_SIZE) _flush(lane, payments, notes);
            }
        }
        _flush(lane, payments, notes);
    }

    /// @dev Returns a debit for each order that is signed and may be sent, and zero for the others.
    function _debitsOf(uint8 lane, bytes calldata orders) private view returns (uint256[] memory debits) {
        if (orders.length % ORDER_SIZE != 0) revert MalformedBatch();
        debits = new uint256[](orders.length / ORDER_SIZE);
        (uint256 least, uint256 most) = (_leastSent(lane), _laneLimit(lane));
        SignedBurns.Verifier memory verifier = SignedBurns.verifier(REMOTE_CHAIN_ID, _repairMark());
        unchecked {
            for (uint256 i; i < debits.length; i++) {
                uint256 payment = orders.word(i * ORDER_SIZE);
                if (payment.amount() < least || payment.amount() > most || _isDeadEnd(payment.recipient())) continue;
                debits[i] = SignedBurns.debit(verifier, orders[i * ORDER_SIZE:]);
            }
        }
    }

    function _flush(uint8 lane, bytes memory payments, bytes memory notes) private {
        if (payments.length == 0) return;
        _append(Origin(lane, address(0), BURN_HEADER), payments.length / PAYMENT_SIZE, bytes.concat(payments, notes));
        payments.clear();
        notes.clear();
    }
}
