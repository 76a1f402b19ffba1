// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../../src/interfaces/IControls.sol";
import {IDelivery} from "../../src/interfaces/IDelivery.sol";
import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IForwarder} from "../../src/interfaces/IOnward.sol";
import {ONWARD_BURN, ONWARD_DEPOSIT, REFUND} from "../../src/interfaces/Types.sol";
import {Vm, vm} from "../support/Vm.sol";
import {Delivery, Entry, Wire} from "../support/Wire.sol";
import {Customers} from "./Customers.sol";

/// @notice Coordinators, who cut deliveries anywhere and lie to the Forwarder. An account is refused for one call at a time.
abstract contract Carriers is Customers {
    /// @dev A delivery, and what the books expect of it.
    /// @param taken How many entries fit the limits and the caps.
    /// @param spent What it spends of the daily cap.
    /// @param held Each onward transfer that the Forwarder must record, after its lane, number and last ledger.
    struct Load {
        address refused;
        bytes[3] entries;
        uint256[3] limits;
        uint256 taken;
        bytes lots;
        uint256 spent;
        bytes held;
    }

    /// @dev When each inbox's custodian minted or paid out, and how much.
    mapping(address inbox => uint256[2][]) private outflows;

    /// @dev A lane's room depends on what the lane before has just spent, so a delivery near the caps takes one lane.
    function isNearCaps() internal pure virtual returns (bool);

    function deliverDeposits(uint256 seed) public step(seed, "Fills") {
        for (uint256 i; i < 2; i++) {
            turnTo(i);
            mintSome(oneIn(2) ? people[draw(0, USERS + 1)] : mallory, oneIn(2));
        }
    }

    function deliverBurns(uint256 seed) public step(seed, "Onward") {
        for (uint256 i; i < 2; i++) {
            turnTo(i);
            paySome(oneIn(2) ? mallory : oneIn(3) ? address(route().forwarder) : anyUser(), oneIn(2));
            if (oneIn(2)) forwardSome();
        }
    }

    function carryOn(uint256 seed) public step(seed, "Onward") {
        for (uint256 i; i < 2; i++) {
            turnTo(i);
            forwardSome();
            uint256 count = route().parcels.length;
            for (uint256 n = count < 4 ? count : 4; n > 0; n--) {
                giveBack(count - n, draw(0, 255));
            }
        }
    }

    function mintSome(address refused, bool isWhole) internal {
        Load memory load = loadOf(VAULT, refused, isWhole, bookMint);
        if (load.limits[0] + load.limits[1] == 0) return;
        Delivery memory delivery = deliveryFor(minter, load);
        setRefused(refused, true);
        carry(
            minter,
            "Fills",
            load,
            abi.encodeCall(IMinter.deliverLots, (delivery.attestations, delivery.runs, load.lots))
        );
        setRefused(refused, false);
        for (uint256 offset; offset < load.lots.length; offset += 64) {
            compareFill(bytes32(Wire.read(load.lots, offset + 32, 32)));
        }
    }

    function paySome(address refused, bool isWhole) internal {
        Load memory load = loadOf(MINTER, refused, isWhole, bookPayout);
        if (load.limits[0] + load.limits[1] == 0) return;
        dollar.blacklist(refused);
        Vm.Log[] memory logs = carry(vault, "Onward", load, callOf(vault, deliveryFor(vault, load)));
        dollar.unBlacklist(refused);

        bytes memory held;
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] != IForwarder.Held.selector) continue;
            held = bytes.concat(held, bookParcel(abi.decode(logs[i].data, (IForwarder.Parcel))));
        }
        check(keccak256(held) == keccak256(load.held), "Onward", "the parcels differ from the burns");
    }

    function giveBack(uint256 index, uint256 wanted) internal {
        (IForwarder.Parcel memory parcel, uint256 bits) = (route().parcels[index], wanted & route().waiting[index]);
        bytes4 expected;
        if (vm.getBlockTimestamp() <= parcel.forwardBy) expected = IForwarder.TooEarly.selector;
        else if (bits == 0) expected = IForwarder.NothingWaiting.selector;
        address forwarder = address(route().forwarder);
        mustEnd(expected, "Onward", mallory, forwarder, abi.encodeCall(IForwarder.giveBack, (parcel, wanted)));
        if (expected != 0) return;

        reached["given back"]++;
        for (uint256 i; bits >> i != 0; i++) {
            Entry memory transfer = transferAt(parcel, i);
            if (bits >> i & 1 == 1) moveDollars(forwarder, transfer.sender, transfer.amount);
        }
        route().waiting[index] ^= bits;
        compareParcel(index);
    }

    /// @dev Books the next entries that `side` has sent. The run has all the others too.
    function loadOf(uint256 side, address refused, bool isWhole, function(Load memory, Item memory, uint64) book)
        private
        returns (Load memory load)
    {
        load.refused = refused;
        uint256 skipped = isNearCaps() ? draw(0, 1) : LANES_USED;
        for (uint8 i; i < LANES_USED; i++) {
            Lane storage lane = route().lanes[side][i];
            uint256 left = lane.items.length - lane.next;
            if (i == skipped && hasItems(side, 1 - i)) continue;
            load.limits[i] = isWhole ? left : draw(left / 2, left);
            for (uint256 j; j < left; j++) {
                load.entries[i] = bytes.concat(load.entries[i], Wire.pack(lane.items[lane.next + j].entry));
            }
            bookLane(load, side, i, book);
            if (isNearCaps() && left != 0) break;
        }
    }

    /// @dev Books a lane's entries up to its limit, or to the first that a cap stops.
    function bookLane(Load memory load, uint256 side, uint8 i, function(Load memory, Item memory, uint64) book)
        private
    {
        Lane storage lane = route().lanes[side][i];
        uint256[2] memory rooms; // of the daily cap and the burst cap
        (, rooms[1]) = endOf(1 - side).inbox().room(i);
        rooms[0] = endOf(1 - side).dailyRoom(i);
        uint64 before = endOf(1 - side).inbox().cursor(i).count;
        for (uint256 last = before + load.limits[i]; before < last; before++) {
            Item memory item = lane.items[lane.next];
            if (lane.voids[before / 256] >> before % 256 & 1 == 1) {
                reached[item.lot != 0 ? "void fast" : item.entry.kind == ONWARD_BURN ? "void onward" : "void"]++;
            } else {
                if (item.lot != 0) load.lots = bytes.concat(load.lots, route().terms[item.lot], item.lot);
                if (!spend(rooms, side, item)) return;
                book(load, item, before + 1);
            }
            (lane.next, load.taken) = (lane.next + 1, load.taken + 1);
        }
    }

    function spend(uint256[2] memory rooms, uint256 side, Item memory item) private returns (bool fits) {
        uint256 daily = side == VAULT && hasExpired(item) ? 0 : item.entry.amount;
        if (daily <= rooms[0] && item.entry.amount <= rooms[1]) {
            (rooms[0], rooms[1]) = (rooms[0] - daily, rooms[1] - item.entry.amount);
            return true;
        }
        reached[daily > rooms[0] ? "daily cap spent" : "burst cap spent"]++;
        if (item.lot != 0) reached["cap stops a fast deposit"]++;
        if (item.entry.kind == ONWARD_BURN) reached["cap stops an onward burn"]++;
    }

    function hasExpired(Item memory item) private view returns (bool) {
        return vm.getBlockTimestamp() > item.deadline || isWindingDown(route());
    }

    function deliveryFor(IEndpoint to, Load memory load) private view returns (Delivery memory delivery) {
        delivery = deliveryOf(to, load.entries, QUORUM);
        for (uint256 i; i < LANES_USED; i++) {
            delivery.runs[i].limit = uint32(load.limits[i]);
        }
    }

    function carry(IEndpoint to, string memory rule, Load memory load, bytes memory call)
        private
        returns (Vm.Log[] memory logs)
    {
        on(to);
        mine(12);
        uint256 before = to.inbox().hourlySpending()[0];
        uint256 held = to.custodian().held();
        logs = mustEnd(
            load.taken == 0 ? IDelivery.NothingDelivered.selector : bytes4(0), rule, mallory, address(to), call
        );
        noteOutflow(to, isVault(to) ? held - escrow.held() : mint.held() - held);
        check(to.inbox().hourlySpending()[0] == before + load.spent, "Routes", "a delivery misspends the daily cap");
    }

    /// @dev It goes by the tokens' own figures, and asks the inbox only for its cap.
    function noteOutflow(IEndpoint end, uint256 amount) private {
        uint256[2][] storage all = outflows[address(end.inbox())];
        all.push([vm.getBlockTimestamp(), amount]);
        uint256 inADay;
        for (uint256 i = all.length; i > 0 && all[i - 1][0] + 24 hours >= vm.getBlockTimestamp(); i--) {
            inADay += all[i - 1][1];
        }
        check(inADay <= end.inbox().allowance().limits.daily, "P4", "more than the daily cap was minted or paid");
    }

    function bookMint(Load memory load, Item memory item, uint64 number) private {
        (Entry memory entry, Fill storage fill) = (item.entry, route().fills[item.lot]);
        bool isExpired = hasExpired(item);
        // A forged entry ahead of a lot shifts its places.
        uint256 place = number - uint48(uint256(route().terms[item.lot]));
        bool isFilled = fill.unpaid >> place & 1 == 1;
        if (!isExpired) load.spent += entry.amount;
        if (isFilled) fill.unpaid ^= uint96(1 << place);

        address payee = isFilled ? fill.filler : entry.recipient;
        if (isExpired || payee == load.refused) {
            queuePayout(Entry(REFUND, entry.recipient, uint40(number), item.refundTo, entry.amount));
            if (isFilled) reached[isExpired ? "filled and expired" : "filler refused"]++;
            if (entry.kind == ONWARD_DEPOSIT) reached["second leg refunded"]++;
        } else {
            route().tokens[payee] += entry.amount;
            if (isFilled) reached["repaid"]++;
            if (entry.kind == ONWARD_DEPOSIT) reached["second leg minted"]++;
        }
    }

    function bookPayout(Load memory load, Item memory item, uint64 number) private {
        (Entry memory entry, address payee) = (item.entry, item.entry.recipient);
        uint40 share = uint40(shareOf(entry.amount));
        load.spent += entry.amount;
        if (entry.kind == ONWARD_BURN && load.refused == address(route().forwarder)) {
            payee = entry.sender;
            reached["Forwarder refused"]++;
        } else if (entry.kind == ONWARD_BURN) {
            payee = address(route().forwarder);
            bytes memory place = abi.encodePacked(Wire.laneOf(entry.amount), number, entry.detail);
            load.held = abi.encodePacked(load.held, place, entry.sender, entry.recipient, share);
            if (share != entry.amount) reached["onward in a wind-down"]++;
        }
        if (payee == load.refused && share != 0) route().owed[payee] += entry.amount;
        else moveDollars(address(escrow), payee, share);
    }

    /// @dev Returns its transfers in the form of `Load.held`.
    function bookParcel(IForwarder.Parcel memory parcel) private returns (bytes memory held) {
        uint256 count = parcel.transfers.length / 45;
        for (uint64 i; i < count; i++) {
            bytes memory transfer = Wire.part(parcel.transfers, 45 * i, 45);
            held = abi.encodePacked(held, parcel.lane, parcel.first + i, parcel.chainId, transfer);
        }
        check(parcel.forwardBy == timeIn(1 hours), "Onward", "a parcel has the wrong time");
        route().waiting[route().parcels.length] = (1 << count) - 1;
        route().parcels.push(parcel);
    }

    /// @dev Offers the latest parcels, whatever their state, with a repeat and two forged pieces of a transfer.
    function forwardSome() private {
        uint256 count = route().parcels.length;
        if (count == 0) return;
        uint256 from = count - draw(1, count < 5 ? count : 5);
        IForwarder.Parcel[] memory offered = new IForwarder.Parcel[](count - from + 3);
        bytes4 expected = IForwarder.NothingWaiting.selector;
        for (uint256 i = from; i < count; i++) {
            IForwarder.Parcel memory parcel = offered[i - from + 3] = route().parcels[i];
            if (parcel.chainId != BRINDLE || vm.getBlockTimestamp() > parcel.forwardBy) continue;
            if (route().waiting[i] == 0) continue;
            expected = isWindingDown(routes[1 - here]) ? IControls.WindingDown.selector : bytes4(0);
            if (expected == 0) bookForwarding(i, parcel);
        }
        offered[0] = IForwarder.Parcel(0, 0, 0, uint40(BRINDLE), uint40(FOREVER), abi.encodePacked(mallory));
        offered[1] = IForwarder.Parcel(0, 0, 0, uint40(BRINDLE), uint40(FOREVER), Wire.payment(mallory, UNIT));
        offered[2] = offered[3];

        bytes memory call = abi.encodeCall(IForwarder.forward, (uint40(BRINDLE), offered));
        mustEnd(expected, "Onward", mallory, address(route().forwarder), call);
        for (; from < count; from++) {
            compareParcel(from);
        }
    }

    function bookForwarding(uint256 index, IForwarder.Parcel memory parcel) private {
        Route storage second = routes[1 - here];
        for (uint256 i; route().waiting[index] >> i != 0; i++) {
            if (route().waiting[index] >> i & 1 == 0) continue;
            Entry memory entry = transferAt(parcel, i);
            if (entry.amount < UNIT || entry.recipient.code.length != 0) {
                reached["second Vault passed over"]++;
                continue;
            }
            route().waiting[index] ^= 1 << i;
            moveDollars(address(route().forwarder), address(second.vault.custodian()), entry.amount);
            queue(second, VAULT, Item(entry, entry.sender, entry.detail, 0));
        }
    }

    /// @dev Returns the deposit that a transfer would become now.
    function transferAt(IForwarder.Parcel memory parcel, uint256 index) private view returns (Entry memory entry) {
        (entry.kind, entry.detail) = (ONWARD_DEPOSIT, timeIn(1 hours));
        (entry.sender,) = paymentAt(parcel.transfers, 45 * index);
        (entry.recipient, entry.amount) = paymentAt(parcel.transfers, 45 * index + 20);
    }

    function compareParcel(uint256 index) private {
        uint256 waiting = route().forwarder.waiting(keccak256(abi.encode(route().parcels[index])));
        check(waiting == route().waiting[index], "Onward", "the wrong transfers are waiting");
    }
}
