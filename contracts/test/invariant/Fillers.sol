// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../../src/interfaces/IControls.sol";
import {IDepositBatches, IFilling, Offer} from "../../src/interfaces/IFastDeposits.sol";
import {IMint} from "../../src/interfaces/IMint.sol";
import {DEPOSIT, FAST_DEPOSIT} from "../../src/interfaces/Types.sol";
import {vm} from "../support/Vm.sol";
import {Entry, Wire} from "../support/Wire.sol";
import {Network} from "./Network.sol";

/// @notice Fast deposits, and fillers who race, lie, and are misled by reorgs.
abstract contract Fillers is Network {
    uint48 private lastNumber;

    function sendFast(uint256 seed) public step(seed, "Fills") {
        if (isWindingDown(route())) turnTo(1 - here);
        for (uint256 n = draw(2, 4); n > 0; n--) {
            bytes memory payments = oneIn(24) ? anyPayments(0, draw(97, 100)) : anyPayments(anyLane(), draw(1, 5));
            Offer memory offer = Offer(uint16(draw(0, 500)), timeIn(oneIn(8) ? 0 : 2 hours));
            IFilling.Lot memory lot = IFilling.Lot(anyUser(), nextRef(100), offer, 0, 0, payments);
            if (payments.length <= 96 * 25 && oneIn(5)) {
                // It is filled on a branch that a reorg drops. It then comes back, or another takes its reference.
                route().lots.push(lot);
                fillOne(lot);
                reached["filled before a reorg"]++;
                if (oneIn(2)) lot.payments = anyPayments(0, 1);
            }

            bytes memory call = abi.encodeCall(IDepositBatches.depositFast, (0, offer, batchOf(lot.ref, lot.payments)));
            mustEnd(0, "Fills", lot.sender, address(vault), call);
            bookDeposits(lot.sender, lot.ref, offer, 1 hours, lot.payments);
            if (!oneIn(4)) fillOne(route().lots[route().lots.length - 1]);
        }
    }

    function fillSome(uint256 seed) public step(seed, "Fills") {
        uint256 count = route().lots.length;
        for (uint256 n = count < 3 ? count : 3; n > 0; n--) {
            IFilling.Lot memory lot = route().lots[count - n];
            uint256 lie = draw(0, 7);
            if (lie == 0) lot.payments = Wire.payment(rival, UNIT);
            if (lie == 1) lot.offer.feeBps = 500;
            if (lie == 2) lot.first = type(uint64).max;
            fillOne(lot);
        }
    }

    /// @dev Books one group of deposits, which may have an offer.
    function bookDeposits(address sender, bytes32 ref, Offer memory offer, uint256 lifetime, bytes memory payments)
        internal
    {
        moveDollars(sender, address(escrow), sumOf(payments));
        Item memory item = Item(Entry(DEPOSIT, sender, timeIn(lifetime), address(0), 0), sender, timeIn(lifetime), 0);
        for (uint256 i; i < payments.length / 25; i++) {
            (item.entry.recipient, item.entry.amount) = paymentAt(payments, 25 * i);
            if (i % 96 == 0 && offer.fillBy != 0) {
                uint256 left = payments.length - 25 * i;
                bytes memory part = Wire.part(payments, 25 * i, left < 96 * 25 ? left : 96 * 25);
                beginLot(item, IFilling.Lot(sender, bytes32(uint256(ref) + i), offer, 0, 0, part));
            }
            queue(route(), VAULT, item);
        }
    }

    function anyPayments(uint256 lane, uint256 count) internal returns (bytes memory payments) {
        for (; count > 0; count--) {
            payments = bytes.concat(payments, Wire.payment(anyUser(), anyAmount(lane)));
        }
    }

    function paymentAt(bytes memory data, uint256 offset) internal pure returns (address recipient, uint40 amount) {
        return (address(uint160(Wire.read(data, offset, 20))), uint40(Wire.read(data, offset + 20, 5)));
    }

    /// @dev Returns the first of so many references that nobody has used.
    function nextRef(uint48 count) internal returns (bytes32) {
        return Wire.numbered(1, (lastNumber += count) - count);
    }

    function setRefused(address account, bool isRefused) internal {
        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (account, isRefused)));
    }

    function compareFill(bytes32 id) internal {
        (address recorded, uint96 unpaid) = fills().fillOf(id);
        Fill storage fill = route().fills[id];
        check(unpaid == fill.unpaid && (unpaid == 0 || recorded == fill.filler), "Fills", "a lot's record is wrong");
    }

    function beginLot(Item memory item, IFilling.Lot memory lot) private {
        lot.first = route().lanes[VAULT][Wire.laneOf(item.entry.amount)].sent.count + 1;
        route().lots.push(lot);
        putInLot(item, idOf(lot), lot.first);
    }

    /// @dev Gives `item` a lot, and the header of its entries.
    function putInLot(Item memory item, bytes32 id, uint64 first) internal {
        bytes32 terms = bytes32(abi.encodePacked(DEPOSIT, item.refundTo, item.deadline, uint48(first)));
        route().terms[item.lot = id] = terms;
        bytes32 hash = keccak256(abi.encode(terms, item.lot));
        item.entry.kind = FAST_DEPOSIT;
        (item.entry.sender, item.entry.detail) = (address(bytes20(hash)), uint40(uint256(hash) >> 56));
    }

    /// @dev One filler's try. Now and then it leaves out a recipient, who is usually refused.
    function fillOne(IFilling.Lot memory lot) private {
        if (lot.first == 0) lot.first = type(uint64).max;
        (address caller, address leftOut, bool isRefused) = (oneIn(2) ? filler : rival, address(0), !oneIn(3));
        if (oneIn(2)) (leftOut,) = paymentAt(lot.payments, 0);
        uint96 paid;
        for (uint256 i; i < lot.payments.length / 25; i++) {
            (address recipient,) = paymentAt(lot.payments, 25 * i);
            if (recipient == leftOut) lot.leftOut |= uint96(1 << i);
            else paid |= uint96(1 << i);
        }

        uint8 lane = Wire.laneOf(Wire.read(lot.payments, 20, 5));
        bytes4 expected;
        if (isWindingDown(route())) expected = IControls.WindingDown.selector;
        else if (paid == 0 || !isOpen(lane, lot)) reached["filler passed over"]++;
        else if (lot.leftOut != 0 && !isRefused) expected = IFilling.NotRefused.selector;
        else bookFill(caller, lot, paid);

        IFilling.Lot[] memory lots = new IFilling.Lot[](1);
        lots[0] = lot;
        setRefused(leftOut, isRefused);
        mustEnd(expected, "Fills", caller, address(minter), abi.encodeCall(IFilling.fill, (lane, lots)));
        setRefused(leftOut, false);
        compareFill(idOf(lot));
    }

    function isOpen(uint8 lane, IFilling.Lot memory lot) private view returns (bool) {
        return lot.first > minter.inbox().cursor(lane).count && vm.getBlockTimestamp() <= lot.offer.fillBy
            && route().fills[idOf(lot)].unpaid == 0;
    }

    function bookFill(address caller, IFilling.Lot memory lot, uint96 paid) private {
        route().fills[idOf(lot)] = Fill(caller, paid);
        if (lot.leftOut != 0) reached["recipient left out"]++;
        for (uint256 i; paid >> i != 0; i++) {
            (address recipient, uint256 amount) = paymentAt(lot.payments, 25 * i);
            if (paid >> i & 1 == 1) moveTokens(caller, recipient, amount - amount * lot.offer.feeBps / 10_000);
        }
    }
}
