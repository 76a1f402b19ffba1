// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IControls} from "../../src/interfaces/IControls.sol";
import {IDelivery} from "../../src/interfaces/IDelivery.sol";
import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {Position, Tally} from "../../src/interfaces/Types.sol";
import {Vm, vm} from "../support/Vm.sol";
import {Delivery, Wire} from "../support/Wire.sol";
import {Users} from "./Users.sol";

/// @notice The actions of coordinators, honest or not, and the rules of `IDelivery` by which each is judged.
abstract contract Coordinators is Users {
    /// @dev One lane of a delivery.
    /// @param end What is signed.
    /// @param taken How many entries the rules let through.
    /// @param fates What the books made of each of them.
    struct Offer {
        uint64 start;
        uint32 limit;
        Item[] items;
        Position end;
        uint64 cursor;
        uint256 taken;
        Fate[] fates;
    }

    enum Fate {
        Credited,
        Uncredited,
        Void
    }

    /// @dev What a delivery has spent so far.
    struct Spent {
        uint256 daily;
        uint256 burst;
    }

    /// @dev Whether the dollar has stopped, or blocked the Escrow.
    bool private outage;
    /// @dev Whom this delivery has paid so far.
    mapping(address recipient => bool) private rows;

    function deliverHonestly(uint256 seed) public action(seed) {
        uint256 to = draw(0, 1);
        offer(to, latest(to), gasleft());
    }

    /// @dev True checkpoints, but old ones, with runs that overlap the cursor, leave a gap, stop short or were altered.
    function deliverCrookedly(uint256 seed) public action(seed) {
        uint256 to = draw(0, 1);
        Offer[3] memory offers;
        for (uint256 lane; lane < 3; lane++) {
            Lane storage inbound = sides[to].inbound[lane];
            uint256 length = inbound.sent.length;
            uint256 from = Math.min(length, Math.saturatingSub(inbound.agreed + 1, draw(0, 4)));
            offers[lane] = trueOffer(inbound, from, oneIn(2) ? length : draw(from, length));
            if (oneIn(3)) offers[lane].limit = uint32(draw(0, offers[lane].items.length));
        }
        for (uint256 lane; lane < 3; lane++) {
            Item[] memory items = offers[lane].items;
            if (items.length > 0 && oneIn(8)) items[draw(0, items.length - 1)].entry.recipient = mallory;
        }
        offer(to, offers, gasleft());
    }

    /// @dev Large transfers there and back, in rounds, which run into the caps. They may be paid to a blocked partner.
    function overload(uint256 seed) public action(seed) {
        (uint256 index, address partner) = (draw(0, USERS - 1), anyUser());
        setBlocked(user(index), false);
        if (partner != user(index) && oneIn(2)) setBlocked(partner, true);
        for (uint256 rounds = draw(1, 4); rounds > 0; rounds--) {
            depositSome(index, 2);
            offer(MINTER, latest(MINTER), gasleft());
            for (uint256 i; i < USERS; i++) {
                uint40 amount = uint40(Math.min(anyAmount(2), accounts[user(i)].tokens));
                if (amount >= UNIT && oneIn(2)) burnOne(i, partner, amount);
            }
            offer(VAULT, latest(VAULT), gasleft());
            if (oneIn(4)) waitForRollover();
            else pass(draw(10, 50));
        }
        collect(0);
    }

    /// @dev With too little gas a delivery may fail, but it must not turn out differently.
    function deliverStarved(uint256 seed) public action(seed) {
        uint256 to = draw(0, 1);
        offer(to, latest(to), draw(100_000, 600_000));
    }

    function deliverInOutage(uint256 seed) public action(seed) {
        bool stops = oneIn(2);
        if (stops) dollar.pause();
        else dollar.blacklist(address(escrow));
        outage = true;
        offer(VAULT, latest(VAULT), gasleft());
        outage = false;
        if (stops) dollar.unpause();
        else dollar.unBlacklist(address(escrow));
    }

    function latest(uint256 to) internal view returns (Offer[3] memory offers) {
        for (uint256 lane; lane < 3; lane++) {
            Lane storage inbound = sides[to].inbound[lane];
            offers[lane] = trueOffer(inbound, inbound.agreed, inbound.sent.length);
        }
    }

    function packed(Item[] memory items, uint256 from, uint256 to) internal pure returns (bytes memory entries) {
        entries = new bytes((to - from) * Wire.ENTRY_SIZE);
        for (uint256 i = from; i < to; i++) {
            bytes memory entry = Wire.pack(items[i].entry);
            assembly {
                mcopy(add(add(entries, 32), mul(sub(i, from), 51)), add(entry, 32), 51)
            }
        }
    }

    function build(uint256 to, Offer[3] memory offers, uint256 signers) internal view returns (Delivery memory made) {
        Position[3] memory checkpoint;
        for (uint256 lane; lane < 3; lane++) {
            Offer memory run = offers[lane];
            bytes memory segments = Wire.segmentsOf(packed(run.items, 0, run.items.length), made, to == VAULT);
            (checkpoint[lane], made.runs[lane]) = (run.end, IDelivery.Run(0, run.start, run.limit, segments));
        }
        if (to == VAULT && made.table.length == 0) made.table = new bytes(20);
        made.attestations = new IDelivery.Attestation[](1);
        made.attestations[0] = attest(endOf(to), checkpoint, signers);
    }

    /// @dev Submits with a quorum's signatures, when the slot is free, and books what must come of it.
    function offer(uint256 to, Offer[3] memory offers, uint256 gas) internal returns (bool moved) {
        bytes4 expected = foresee(to, offers);
        bytes memory call = callOf(endOf(to), build(to, offers, QUORUM));
        on(endOf(to));
        mine(12);
        (bytes memory refusal, Vm.Log[] memory logs) = attempt(mallory, address(endOf(to)), call, gas);

        if (gas < 1e6 && refusal.length != 0) {
            if (expected == 0) reached["starved"]++;
            return false;
        }
        if (bytes4(refusal) != expected) {
            check(expected != IDelivery.HashMismatch.selector, "P4", "entries passed that nobody signed");
            check(expected != IEscrow.EscrowCannotPay.selector, "P2", "a stopped token did not stop a delivery");
            check(expected != IEscrow.TooLittleBacking.selector, "P2", "a payout came out of others' debts");
            check(false, "Rules", "a delivery was wrongly taken or refused");
        }
        if (expected == IEscrow.EscrowCannotPay.selector) reached["escrow could not pay"]++;
        if (expected == IEscrow.TooLittleBacking.selector) reached["too little backing"]++;
        if (expected == IDelivery.HashMismatch.selector) reached["hash mismatch"]++;
        if (refusal.length != 0) return false;

        settle(to, offers);
        checkLogs(to, offers, logs);
        return true;
    }

    function trueOffer(Lane storage inbound, uint256 from, uint256 to) private view returns (Offer memory run) {
        (run.start, run.limit, run.end) = (uint64(from), type(uint32).max, Position(uint64(to), inbound.hashes[to]));
        run.items = new Item[](to - from);
        for (uint256 i = from; i < to; i++) {
            run.items[i - from] = inbound.sent[i];
        }
    }

    /// @dev Fills in what each lane takes, and returns the error that the delivery must meet, if any.
    function foresee(uint256 to, Offer[3] memory offers) private returns (bytes4) {
        if (sides[to].paused) return IControls.BridgePaused.selector;
        Spent memory spent;
        bool hasGap;
        for (uint8 lane; lane < 3; lane++) {
            (Offer memory run, Position memory cursor) = (offers[lane], sides[to].inbound[lane].cursor);
            run.cursor = cursor.count;
            hasGap = hasGap || run.start > cursor.count;
            if (run.start > cursor.count || run.end.count <= cursor.count) continue;
            bytes memory fresh = packed(run.items, cursor.count - run.start, run.items.length);
            if (Wire.fold(cursor, fresh).hash != run.end.hash) return IDelivery.HashMismatch.selector;
            fit(to, lane, run, spent);
        }
        if (offers[0].taken + offers[1].taken + offers[2].taken == 0) {
            return hasGap ? IDelivery.MissingEntries.selector : IDelivery.NothingDelivered.selector;
        }
        if (to == MINTER) return 0;
        if (held < share(owed + spent.burst)) return IEscrow.TooLittleBacking.selector;
        return outage && share(spent.burst) > 0 ? IEscrow.EscrowCannotPay.selector : bytes4(0);
    }

    /// @dev It takes the inbox's word for the room, which the books bound from both sides.
    function fit(uint256 to, uint8 lane, Offer memory run, Spent memory spent) private {
        (uint256 daily, uint256 burst) = endOf(to).inbox().room(lane);
        (uint256 whole,) = endOf(to).inbox().room(0);
        daily = Math.max(daily, Math.min(whole, spent.daily + dueTo(to, lane)));
        for (; run.taken < Math.min(run.limit, run.end.count - run.cursor); run.taken++) {
            if (sides[to].inbound[lane].voids[run.cursor + run.taken + 1]) continue;
            Item memory item = run.items[run.cursor + run.taken - run.start];
            bool isDaily = to == VAULT || !isExpired(item.entry);
            bool isPastDaily = spent.daily + item.entry.amount > daily;
            if (spent.burst + item.entry.amount > burst || (isDaily && isPastDaily)) {
                reached["capped lane left short"]++;
                return;
            }
            if (isPastDaily) reached["expired past the daily cap"]++;
            spent.burst += item.entry.amount;
            if (isDaily) spent.daily += item.entry.amount;
        }
    }

    function settle(uint256 to, Offer[3] memory offers) private {
        for (uint8 lane; lane < 3; lane++) {
            Offer memory run = offers[lane];
            // What the ledger did is booked, so that the promises are judged even if it broke a rule.
            uint256 taken = endOf(to).inbox().cursor(lane).count - run.cursor;
            check(taken == run.taken, "Rules", "a lane stopped at the wrong entry");
            run.fates = new Fate[](run.taken = taken);

            (uint256 before, uint256 daily) = (sides[to].carriedOut, spentSince(to, vm.getBlockTimestamp()));
            for (uint256 i; i < taken; i++) {
                run.fates[i] = consume(to, sides[to].inbound[lane], run.items[run.cursor + i - run.start]);
            }
            daily = spentSince(to, vm.getBlockTimestamp()) - daily;
            if (sides[to].carriedOut > before) checkCaps(to, lane, daily > 0, daily <= dueTo(to, lane));
            bookShare(to, lane, daily);
            sides[to].consumed[lane] = sides[to].inbound[lane].cursor;
        }
        for (uint256 i; to == VAULT && i < USERS; i++) {
            delete rows[user(i)];
        }
    }

    function consume(uint256 to, Lane storage lane, Item memory item) private returns (Fate) {
        uint64 number = ++lane.cursor.count;
        lane.cursor.hash = keccak256(bytes.concat(lane.cursor.hash, Wire.pack(item.entry)));
        // Whoever delivers the bytes of the true next entry has delivered that entry.
        if (number < lane.hashes.length && lane.cursor.hash == lane.hashes[number]) {
            (item, lane.agreed) = (lane.sent[number - 1], number);
        }
        if (lane.voids[number]) {
            reached["void"]++;
            return Fate.Void;
        }
        if (to == MINTER) return settleDeposit(item, number) ? Fate.Credited : Fate.Uncredited;
        if (!settlePayout(item)) return Fate.Uncredited;
        if (rows[item.entry.recipient]) reached["combined payout"]++;
        rows[item.entry.recipient] = true;
        bookPayment(item.entry.recipient, item.entry.amount);
        return Fate.Credited;
    }

    /// @dev The logs must name every consumed entry once, in order, with its outcome.
    function checkLogs(uint256 to, Offer[3] memory offers, Vm.Log[] memory logs) private {
        uint256[3] memory logged;
        (uint256 explained, uint256 refunds) = (0, 0);
        for (uint256 i; i < logs.length; i++) {
            bytes32 topic = logs[i].topics[0];
            if (topic == IMinter.Skipped.selector) refunds++;
            if (topic == IMinter.Skipped.selector || topic == IEscrow.Parked.selector) {
                explained |= 1 << (abi.decode(logs[i].data, (uint64)) - 1) % 256;
            } else if (topic == IDelivery.Delivered.selector) {
                uint256 lane = uint256(logs[i].topics[1]);
                logged[lane] += checkDelivered(offers[lane], logged[lane], logs[i], tableIn(logs), explained);
                explained = 0;
            }
        }
        for (uint256 lane; lane < 3; lane++) {
            check(logged[lane] == offers[lane].taken, "Rules", "a consumed entry was not logged");
        }
        checkQueued(to, logs, refunds);
    }

    function checkDelivered(Offer memory run, uint256 done, Vm.Log memory log, bytes memory table, uint256 explained)
        private
        returns (uint256 count)
    {
        uint256[3] memory masks;
        bytes memory entries;
        (, masks[2], masks[1],, entries) = abi.decode(log.data, (Tally, uint256, uint256, bytes32, bytes));
        entries = Wire.expand(entries, table);
        count = Wire.count(entries);

        uint256 first = abi.decode(log.data, (uint64));
        check(first == run.cursor + done && first / 256 == uint256(log.topics[2]), "Rules", "a log is out of place");
        check(first % 256 + count <= 256, "Rules", "a log left its chunk");
        check(masks[1] << first % 256 == explained, "Rules", "an uncredited entry has no log of its own");
        if (done > 0) reached["crossed a chunk"]++;
        for (uint256 i; i < count; i++) {
            masks[uint256(run.fates[done + i])] ^= 1 << i;
        }
        check(masks[1] | masks[2] == 0, "Rules", "a log misstates an entry's outcome");
        first -= run.start;
        check(keccak256(entries) == keccak256(packed(run.items, first, first + count)), "Rules", "a false log");
    }

    function tableIn(Vm.Log[] memory logs) private pure returns (bytes memory table) {
        if (logs[0].topics[0] == keccak256("Recipients(bytes32,bytes)")) return abi.decode(logs[0].data, (bytes));
    }
}
