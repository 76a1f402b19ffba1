// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Core} from "../Core.sol";
import {IEndpoint} from "../interfaces/IEndpoint.sol";
import {IDepositBatches, LOT_SIZE, Offer} from "../interfaces/IFastDeposits.sol";
import {IRows} from "../interfaces/IRows.sol";
import {Batch, Config, DEPOSIT, Group, MAX_LIFETIME, Parts} from "../interfaces/Types.sol";
import {PAYMENT_SIZE, Wire} from "../libraries/Wire.sol";
import {Words} from "../libraries/Words.sol";
import {Module} from "./Module.sol";
import {Offering} from "./Offering.sol";

contract DepositBatches is IDepositBatches, Offering, Module {
    using Wire for uint256;
    using Words for bytes;

    IRows private immutable ROWS;

    constructor(Config memory config, address[] memory helpers, Parts memory parts)
        Core(config, helpers, parts)
        Module(parts.batches)
    {
        if (parts.rows == address(0)) revert IEndpoint.BadParts();
        ROWS = IRows(parts.rows);
    }

    function depositFast(uint32 lifetime, Offer calldata offer, Batch calldata batch) external payable nonReentrant {
        _pull(msg.sender, _send(lifetime, offer, batch));
    }

    function depositRows(Offer calldata offer, Batch calldata batch) external payable nonReentrant {
        uint256 total = _send(MAX_LIFETIME, offer, batch);
        for (uint256 i; i < batch.groups.length; i++) {
            ROWS.use(msg.sender, batch.groups[i].texts, batch.groups[i].payments, offer.feeBps);
        }
        _pull(msg.sender, total);
    }

    function _send(uint32 lifetime, Offer calldata offer, Batch calldata batch) private returns (uint256 total) {
        bytes26 plain = _depositHeader(DEPOSIT, msg.sender, lifetime);
        if (!_isOffer(offer)) return _sendMany(plain, batch);

        (bytes32 batches, uint256 fees) = (_beginBatch(batch), 0);
        for (uint256 i; i < batch.groups.length; i++) {
            Group calldata group = batch.groups[i];
            uint8 lane = _laneOf(group.payments.word(0).amount());
            total += _appendLots(Origin(lane, msg.sender, plain), offer, group, _useGroup(group, batches));
            fees += group.payments.length / PAYMENT_SIZE * _fee(lane);
        }
        _checkFee(fees);
    }

    function _appendLots(Origin memory origin, Offer calldata offer, Group calldata group, uint64 usedBefore)
        private
        returns (uint256 value)
    {
        bytes26 plain = origin.header;
        for (uint256 done; done * PAYMENT_SIZE < group.payments.length; done += LOT_SIZE) {
            uint256 end = Math.min(group.payments.length / PAYMENT_SIZE, done + LOT_SIZE);
            bytes memory payments = group.payments[done * PAYMENT_SIZE:end * PAYMENT_SIZE];
            origin.header = _offer(origin.lane, plain, _refOf(group, done), offer, payments);
            value += _appendGroup(origin, group, done, end, usedBefore);
        }
    }

    /// @dev The first payment's is zero if the group has no references.
    function _refOf(Group calldata group, uint256 index) private pure returns (bytes32) {
        return bytes32(group.texts.length != 0 ? group.texts.word(index * 32) : uint256(group.firstRef) + index);
    }
}
