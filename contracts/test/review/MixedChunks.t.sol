// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IFilling, Offer} from "../../src/interfaces/IFastDeposits.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {Batch, REFUND} from "../../src/interfaces/Types.sol";
import {Fast} from "../support/Fast.sol";
import {vm} from "../support/Vm.sol";
import {Entry, Wire} from "../support/Wire.sol";

/// @notice One delivery of two chunks, the second of which is settled in the memory that the first has left dirty.
/// Plain and fast deposits, fills, expiry, refusals and voids are mixed, and each entry's outcome is worked out apart.
contract MixedChunksTest is Fast {
    uint256 private constant FLOAT = 10_000e6;
    uint256 private constant COUNT = 290;
    address private constant refused = address(0xdead01);

    uint256[2] private voids;
    uint256 private fillersBalance = FLOAT;
    bytes private refunds;
    uint256[COUNT] private credits;

    /// forge-config: default.fuzz.runs = 8
    function testEachEntryEndsAsItWouldAlone(uint256 seed) public {
        back(filler, FLOAT);
        // Long after a move, a lot's hash that was taken for a deadline would be too far off, and so expired.
        if (seed & 4 == 0) move();
        vm.prank(admin);
        mint.setRefused(refused, true);
        IInbox.Repair memory plan = emptyPlan(minter);
        plan.voids = new IInbox.VoidWord[](2);
        for (uint64 chunk; chunk < 2; chunk++) {
            if (seed >> chunk & 1 == 1) voids[chunk] = draw(seed, chunk) & draw(~seed, chunk) & draw(seed >> 1, chunk);
            plan.voids[chunk] = IInbox.VoidWord(0, chunk, voids[chunk]);
        }
        pause(minter);
        repair(minter, plan);
        resume(minter);

        for (uint256 first; first < COUNT;) {
            uint256 choice = draw(seed, 2 + first);
            uint256 end = first + 1 + (choice >> 8) % 30;
            if (end > COUNT) end = COUNT;
            send(choice, first, end);
            first = end;
        }
        pass(2 hours);
        relayLots();

        vm.assertEq(minter.inbox().cursor(0).count, COUNT);
        for (uint256 i; i < COUNT; i++) {
            vm.assertEq(backed.balanceOf(recipientOf(i)), credits[i], "a recipient");
        }
        vm.assertEq(backed.balanceOf(filler), fillersBalance, "the filler");
        vm.assertEq(queued[BRINDLE][0], refunds);
    }

    /// @dev Deposits the entries from `first` up to `end` in one batch, and notes what must become of each.
    function send(uint256 choice, uint256 first, uint256 end) private {
        (bool isFast, bool isLate, bool isFilled) = (choice & 1 == 1, choice & 6 == 0, choice & 9 == 9);
        bytes memory payments;
        uint96 leftOut;
        for (uint256 i = first; i < end; i++) {
            bool isRefused = draw(choice, i) % 8 == 0;
            bool isPaid = isFilled && !isRefused;
            (address to, uint256 amount) = (isRefused ? refused : recipientOf(i), UNIT + i);
            payments = bytes.concat(payments, Wire.payment(to, amount));
            if (isRefused) leftOut |= uint96(1 << i - first);
            if (isPaid) (credits[i], fillersBalance) = (amount - amount / 100, fillersBalance - amount + amount / 100);

            if (voids[i / 256] >> i % 256 & 1 == 1) continue;
            if (isLate || isRefused) {
                refunds = bytes.concat(refunds, Wire.pack(Entry(REFUND, to, uint40(i + 1), alice, uint40(amount))));
            } else if (isPaid) {
                fillersBalance += amount;
            } else {
                credits[i] = amount;
            }
        }
        IFilling.Lot[] memory lots = new IFilling.Lot[](1);
        lots[0] = IFilling.Lot(
            alice, Wire.numbered(1, uint48(first)), Offer(100, type(uint40).max), uint64(first + 1), leftOut, payments
        );
        depositLot(lots[0], isFast, isLate ? 1 hours : 3 hours);
        if (isFilled) fillAs(filler, lots);
    }

    function depositLot(IFilling.Lot memory lot, bool isFast, uint32 lifetime) private {
        fund(alice, sumOf(lot.payments));
        Batch memory batch = batchOf(lot.ref, lot.payments);
        vm.recordLogs();
        vm.prank(alice);
        if (isFast) vault.depositFast(lifetime, lot.offer, batch);
        else vault.depositMany(lifetime, batch);
        noteLots(noteQueued());
    }

    function recipientOf(uint256 index) private pure returns (address) {
        return address(uint160(draw(0, index)));
    }

    function draw(uint256 seed, uint256 index) private pure returns (uint256) {
        return uint256(keccak256(abi.encode(seed, index)));
    }
}
