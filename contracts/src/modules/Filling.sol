// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Burning} from "../Burning.sol";
import {Core} from "../Core.sol";
import {IControls} from "../interfaces/IControls.sol";
import {IEndpoint} from "../interfaces/IEndpoint.sol";
import {IFilling, IFills, LOT_SIZE, MAX_FILL_FEE_BPS} from "../interfaces/IFastDeposits.sol";
import {Config, Parts} from "../interfaces/Types.sol";
import {HotLoops} from "../libraries/HotLoops.sol";
import {Lots} from "../libraries/Lots.sol";
import {PAYMENT_SIZE, Wire} from "../libraries/Wire.sol";
import {Words} from "../libraries/Words.sol";
import {Module} from "./Module.sol";

contract Filling is IFilling, Burning, Module {
    using Wire for uint256;
    using Words for bytes;

    IFills private immutable FILLS;

    constructor(Config memory config, address[] memory helpers, Parts memory parts)
        Core(config, helpers, parts)
        Module(parts.filling)
    {
        if (parts.fills == address(0)) revert IEndpoint.BadParts();
        FILLS = IFills(parts.fills);
    }

    function fill(uint8 lane, Lot[] calldata lots) external nonReentrant returns (uint256 filled) {
        _checkRunning();
        if (_windingDown()) revert IControls.WindingDown();
        uint256 delivered = INBOX.cursor(lane).count;
        bytes memory payments = Words.buffer(_sizeOf(lots));

        for (uint256 i; i < lots.length; i++) {
            Lot calldata lot = lots[i];
            if (lot.first <= delivered || block.timestamp > lot.offer.fillBy) continue;
            if (_record(lot, payments)) filled++;
        }

        if (filled != 0) _mint().transferMany(msg.sender, payments);
    }

    /// @dev Checks the lots' form, and returns the bytes of their payments.
    function _sizeOf(Lot[] calldata lots) private pure returns (uint256 total) {
        for (uint256 i; i < lots.length; i++) {
            uint256 size = lots[i].payments.length;
            if (size % PAYMENT_SIZE != 0 || size > LOT_SIZE * PAYMENT_SIZE || lots[i].offer.feeBps > MAX_FILL_FEE_BPS) {
                revert MalformedLot(i);
            }
            total += size;
        }
    }

    /// @dev Records the caller's fill, and appends what it has to pay for that.
    function _record(Lot calldata lot, bytes memory to) private returns (bool) {
        bytes memory payments = lot.payments;
        uint256 all = Wire.ones(payments.length / PAYMENT_SIZE);
        // forge-lint: disable-next-line(unsafe-typecast)
        uint96 paid = uint96(all & ~(lot.leftOut | _deadEndsIn(payments)));
        bytes32 id = Lots.id(lot.sender, lot.ref, lot.offer, payments);
        if (paid == 0 || !FILLS.record(id, msg.sender, paid)) return false;
        emit Filled(id, msg.sender, paid);

        // SECURITY: otherwise a filler could take a lot by paying one recipient, and leave the others waiting.
        for ((uint256 rest, uint256 offset) = (lot.leftOut & all, 0); rest != 0; offset += PAYMENT_SIZE) {
            address recipient = payments.load(offset).recipient();
            if (rest & 1 == 1 && !_mint().refused(recipient)) revert NotRefused(recipient);
            rest >>= 1;
        }
        HotLoops.appendLessFee(to, payments, paid, lot.offer.feeBps);
        return true;
    }
}
