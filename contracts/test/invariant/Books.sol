// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {IOutbox} from "../../src/interfaces/IOutbox.sol";
import {Config, InboxConfig, Position, REFUND, Tally} from "../../src/interfaces/Types.sol";
import {Vm, vm} from "../support/Vm.sol";
import {Entry, Wire} from "../support/Wire.sol";
import {Run} from "./Run.sol";

/// @notice A second set of books, kept from what people asked for and from the rules in the interfaces. They say where
/// every token must be, and the invariants compare that with the ledgers.
abstract contract Books is Run {
    /// @param id A deposit and its refund share one.
    struct Item {
        Entry entry;
        uint32 id;
    }

    /// @param settled Whether each side has carried it out.
    struct Transfer {
        bool forged;
        bool[2] settled;
    }

    /// @dev One lane toward one side.
    /// @param hashes The running hash after each number of `sent`, from zero.
    /// @param agreed How much of `sent` the cursor has followed.
    struct Lane {
        Item[] sent;
        bytes32[] hashes;
        Position cursor;
        uint64 agreed;
        mapping(uint256 number => bool) voids;
    }

    struct Debt {
        uint96 position;
        uint40 amount;
        uint40 paid;
        uint40 struck;
        bool forged;
    }

    /// @param daily False for an expired deposit, which counts only toward the burst cap.
    struct Spend {
        uint64 time;
        uint64 amount;
        bool daily;
    }

    struct Share {
        uint256 completedAt;
        uint256 spent;
    }

    struct Side {
        bool paused;
        uint64 cures;
        uint256 carriedOut;
        uint256 dailyCap;
        Spend[] spends;
        Share[3] shares;
        Lane[3] inbound;
        /// @dev The cursors after the last delivery.
        Position[3] consumed;
    }

    /// @param isBlocked By the dollar, as `isRefused` is by the mint.
    struct Account {
        uint256 dollars;
        uint256 tokens;
        uint256 owed;
        bool isBlocked;
        bool isRefused;
        Debt[] debts;
    }

    uint256 internal constant USERS = 4;
    // Low enough that a few large transfers reach them.
    uint64 internal constant LOW_DAILY_CAP = 600_000e6;
    uint64 internal constant LOW_BURST_CAP = 400_000e6;

    Side[2] internal sides;
    Transfer[] internal transfers;
    mapping(address => Account) internal accounts;

    uint256 internal held;
    /// @dev A thief can take gifts too, and so more than was booked.
    int256 internal booked;
    uint256 internal supply;
    uint256 internal owed;
    /// @dev The value of the genuine transfers that have left one ledger and not yet come to rest.
    uint256 internal inFlight;
    /// @dev What forgeries have cost, and nobody has yet made good.
    uint256 internal loot;
    /// @dev Whether a quorum of stolen keys has delivered since the last repair.
    bool internal robbed;
    bool internal windingDown;
    /// @dev When the Minter last moved.
    uint256 internal movedAt;
    uint256 internal sharedAssets = 1;
    uint256 internal sharedClaims = 1;

    function setUp() public virtual override {
        super.setUp();
        for (uint256 side; side < 2; side++) {
            sides[side].dailyCap = LOW_DAILY_CAP;
            Position[3] memory empty = start(endOf(1 - side));
            for (uint256 lane; lane < 3; lane++) {
                sides[side].inbound[lane].hashes.push(empty[lane].hash);
                sides[side].inbound[lane].cursor = sides[side].consumed[lane] = empty[lane];
            }
        }
        for (uint256 i; i < USERS; i++) {
            fund(user(i), accounts[user(i)].dollars = 1e18);
        }
    }

    function inboxConfig(address end, address governance, Config memory c)
        internal
        view
        override
        returns (InboxConfig memory settings)
    {
        settings = super.inboxConfig(end, governance, c);
        settings.caps = caps(LOW_DAILY_CAP, LOW_BURST_CAP);
    }

    function keyOf(uint256 index) internal pure returns (uint256) {
        return 1000 + index;
    }

    function user(uint256 index) internal pure returns (address) {
        return vm.addr(keyOf(index));
    }

    function anyUser() internal returns (address) {
        return user(draw(0, USERS - 1));
    }

    /// @dev Often at the very edge of the lane.
    function anyAmount(uint256 lane) internal returns (uint40) {
        uint48[4] memory limits = [UNIT - 1, 1_000e6, 25_000e6, MAX_AMOUNT];
        if (oneIn(3)) return uint40(oneIn(3) ? limits[lane] + 1 : limits[lane + 1]);
        return uint40(draw(limits[lane] + 1, limits[lane + 1]));
    }

    function share(uint256 amount) internal view returns (uint256) {
        return amount * sharedAssets / sharedClaims;
    }

    function allClaims() internal view returns (uint256) {
        return supply + inFlight + owed;
    }

    function open(Entry memory entry, bool forged) internal returns (Item memory) {
        transfers.push().forged = forged;
        if (!forged) inFlight += entry.amount;
        return Item(entry, uint32(transfers.length - 1));
    }

    function bookQueued(uint256 from, Item memory item) internal {
        Lane storage lane = sides[1 - from].inbound[Wire.laneOf(item.entry.amount)];
        lane.hashes.push(keccak256(bytes.concat(lane.hashes[lane.sent.length], Wire.pack(item.entry))));
        lane.sent.push(item);
    }

    /// @dev Every `Queued` must continue its lane as the books have it, within one chunk.
    function checkQueued(uint256 from, Vm.Log[] memory logs, uint256 expected) internal {
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] != IOutbox.Queued.selector) continue;
            (Tally memory before, bytes28 head, bytes memory items) = abi.decode(logs[i].data, (Tally, bytes28, bytes));
            Position memory end = Wire.fold(Position(before.count, before.hash), Wire.entriesOf(head, items));
            bytes32[] storage hashes = sides[1 - from].inbound[uint256(logs[i].topics[1])].hashes;
            check(end.count < hashes.length && hashes[end.count] == end.hash, "Rules", "a false entry was logged");
            uint256 chunk = uint256(logs[i].topics[2]);
            check(before.count / 256 == chunk && (end.count - 1) / 256 == chunk, "Rules", "a log left its chunk");
            expected = Math.saturatingSub(expected, end.count - before.count);
        }
        check(expected == 0, "Rules", "a queued entry was not logged");
    }

    function isExpired(Entry memory entry) internal view returns (bool) {
        uint256 time = vm.getBlockTimestamp();
        bool isTooFarOff = movedAt != 0 && time > movedAt + 26 hours && entry.detail > time + 30 hours;
        return windingDown || time > entry.detail || isTooFarOff;
    }

    /// @return minted False if the deposit is refunded.
    function settleDeposit(Item memory item, uint64 number) internal returns (bool minted) {
        Entry memory entry = item.entry;
        bool forged = bookSettled(MINTER, item, !isExpired(entry));
        minted = !isExpired(entry) && !accounts[entry.recipient].isRefused && entry.recipient != address(mint);
        if (minted) {
            accounts[entry.recipient].tokens += entry.amount;
            supply += entry.amount;
            bookAtRest(forged, entry.amount);
            reached[forged ? "forged mint" : "mint"]++;
        } else {
            bookQueued(
                MINTER, Item(Entry(REFUND, entry.recipient, uint40(number), entry.sender, entry.amount), item.id)
            );
            reached[forged ? "forged skip" : isExpired(entry) ? "expired" : "refused"]++;
        }
    }

    /// @return paid False if the payout is parked. Otherwise the caller books the payment, since it may be combined.
    function settlePayout(Item memory item) internal returns (bool paid) {
        Entry memory entry = item.entry;
        bool forged = bookSettled(VAULT, item, true);
        bookAtRest(forged, entry.amount);
        Account storage account = accounts[entry.recipient];
        if (!account.isBlocked || share(entry.amount) == 0) {
            reached[forged ? "forged payout" : entry.kind == REFUND ? "refund" : "release"]++;
            return true;
        }

        uint96 position;
        if (account.debts.length > 0) {
            Debt storage last = account.debts[account.debts.length - 1];
            position = last.position + last.amount;
        }
        account.debts.push(Debt(position, entry.amount, 0, 0, forged));
        (account.owed, owed) = (account.owed + entry.amount, owed + entry.amount);
        reached[forged ? "forged debt" : "debt"]++;
    }

    function bookPayment(address to, uint256 faceValue) internal {
        uint256 amount = share(faceValue);
        accounts[to].dollars += amount;
        (held, booked) = (Math.saturatingSub(held, amount), booked - SafeCast.toInt256(amount));
        if (amount != faceValue) reached["paid a share"]++;
    }

    /// @dev Checks the caps exactly, with no buckets: a best window always ends at some spend.
    /// @param isShare Whether the lane's share covers what it has just spent.
    function checkCaps(uint256 side, uint256 lane, bool daily, bool isShare) internal {
        uint256 time = vm.getBlockTimestamp();
        Spend[] storage list = sides[side].spends;
        uint256 sum;
        for (uint256 i = list.length; i > 0 && list[i - 1].time + 1 days >= time; i--) {
            sum += list[i - 1].amount;
            uint256 refill = (time - list[i - 1].time) * LOW_BURST_CAP / 40;
            check(sum <= openTo(lane, LOW_BURST_CAP) + refill, "P4", "more than the burst cap moved");
        }
        if (!daily) return;

        (uint256 cap, uint256 spent) = (sides[side].dailyCap, spentSince(side, time - 1 days));
        check(spent <= (isShare ? cap : openTo(lane, cap)), "P4", "more than the daily cap moved in 24 hours");
        if (spent * 100 > cap * 85) reached["day nearly spent"]++;
        if (spentSince(side, time - 26 hours) > cap) reached["day rolled over"]++;
    }

    /// @dev What a lane may spend even of the last tenth.
    function dueTo(uint256 side, uint8 lane) internal view returns (uint256) {
        Share storage own = sides[side].shares[lane];
        if (vm.getBlockTimestamp() < own.completedAt + 25 hours) return 0;
        return Math.saturatingSub(sides[side].dailyCap / 20, own.spent) + endOf(side).laneLimit(lane);
    }

    function bookShare(uint256 side, uint8 lane, uint256 amount) internal {
        Share storage own = sides[side].shares[lane];
        own.spent += amount;
        if (amount != 0 && own.spent >= sides[side].dailyCap / 20) {
            (own.completedAt, own.spent) = (vm.getBlockTimestamp(), 0);
        }
    }

    function bookSpend(uint256 side, uint256 amount, bool daily) internal {
        Spend[] storage list = sides[side].spends;
        uint64 time = uint64(vm.getBlockTimestamp());
        bool merges = list.length > 0 && list[list.length - 1].time == time && list[list.length - 1].daily == daily;
        if (merges) list[list.length - 1].amount += uint64(amount);
        else list.push(Spend(time, uint64(amount), daily));
    }

    function spentSince(uint256 side, uint256 since) internal view returns (uint256 sum) {
        Spend[] storage list = sides[side].spends;
        for (uint256 i = list.length; i > 0 && list[i - 1].time >= since; i--) {
            if (list[i - 1].daily) sum += list[i - 1].amount;
        }
    }

    /// @dev The last tenth of a cap is kept for lane 0.
    function openTo(uint256 lane, uint256 cap) private pure returns (uint256) {
        return lane == 0 ? cap : cap - cap / 10;
    }

    function bookSettled(uint256 side, Item memory item, bool daily) private returns (bool forged) {
        Transfer storage transfer = transfers[item.id];
        check(!transfer.settled[side], side == MINTER ? "P1" : "P2", "an entry was carried out twice");
        transfer.settled[side] = true;
        sides[side].carriedOut += item.entry.amount;
        bookSpend(side, item.entry.amount, daily);
        return transfer.forged;
    }

    function bookAtRest(bool forged, uint256 amount) private {
        if (forged) loot += amount;
        else inFlight -= amount;
    }
}
