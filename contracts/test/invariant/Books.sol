// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IOutbox} from "../../src/interfaces/IOutbox.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {BURN, Config, DEPOSIT, REFUND, Tally} from "../../src/interfaces/Types.sol";
import {Fixture} from "../support/Fixture.sol";
import {Endpoint} from "../support/Interfaces.sol";
import {bound, Vm, vm} from "../support/Vm.sol";
import {Wire} from "../support/Wire.sol";

/// @notice A second set of books, kept from what people asked for and from where the tokens went.
/// No two transfers have the same amount, so a movement names its transfer without help from the bridge's numbering.
/// The Vault pays a recipient's entries together, so that payment must be exactly the sum of those that it logs.
abstract contract Books is Fixture {
    /// @param tampered A thief changed its deadline, so either outcome may follow.
    /// @param payouts Those made on Ashgrove, whether paid or parked.
    struct Transfer {
        uint8 kind;
        address sender;
        address recipient;
        uint40 deadline;
        bool forged;
        bool tampered;
        uint8 mints;
        uint8 refunds;
        uint8 payouts;
    }

    /// @param expired An expired deposit counts toward the burst cap, and not toward the daily cap.
    struct Spend {
        uint64 time;
        uint64 amount;
        bool expired;
    }

    // Low enough that a few large transfers reach them.
    uint64 internal constant LOW_DAILY_CAP = 600_000e6;
    uint64 internal constant LOW_BURST_CAP = 400_000e6;
    /// @dev Small enough that deliveries fall on both sides of the rule for small ones.
    uint32 internal constant SMALL_CHECKPOINT_SIZE = 8;

    uint48[] internal amounts;
    mapping(uint256 amount => Transfer) internal transfers;
    mapping(Endpoint => Spend[]) internal spends;
    mapping(Endpoint => uint256) internal dailyCap;
    mapping(address => uint256) internal debt;
    mapping(address => uint256) internal forgedDebt;
    mapping(address => uint256) internal debtPayments;
    uint256 internal gifts;
    /// @dev What forgeries have cost, and nobody has yet made good.
    uint256 internal loot;

    /// @dev What went wrong, by the number of the promise that it broke.
    mapping(uint256 => string) internal breach;
    /// @dev What departed from the rules of delivery, whether or not a promise has suffered for it yet.
    string internal surprise;
    /// @dev How often each situation worth testing came up.
    mapping(string => uint256) internal reached;

    uint256 internal dice;
    /// @dev The refund that was logged last. The `Skipped` that follows it says whether its deposit had expired.
    uint48 private lastRefund;
    /// @dev What the Vault has paid in this call, and no `Delivered` has yet accounted for.
    mapping(address => uint256) private prepaid;
    uint256 private totalPrepaid;
    /// @dev The entries that were parked, skipped or voided since the last `Delivered`, in the form of its mask.
    uint256 private uncredited;
    /// @dev Who the entry before was parked for, in this call.
    address private lastCreditor;

    function config(uint256 remoteChainId, address remote, address remoteToken)
        internal
        view
        override
        returns (Config memory c)
    {
        c = super.config(remoteChainId, remote, remoteToken);
        (c.caps, c.checkpointSize) = (caps(LOW_DAILY_CAP, LOW_BURST_CAP), SMALL_CHECKPOINT_SIZE);
    }

    function draw(uint256 least, uint256 most) internal returns (uint256) {
        dice = uint256(keccak256(abi.encode(dice)));
        return bound(dice, least, most);
    }

    function oneIn(uint256 n) internal returns (bool) {
        return draw(1, n) == 1;
    }

    /// @dev Opens a transfer in `lane`, often at its very limit. The amount is the transfer's name.
    function open(uint8 kind, address sender, address recipient, uint8 lane) internal returns (uint48 amount) {
        uint48[4] memory limits = [UNIT, 1_000e6, 25_000e6, MAX_AMOUNT];
        amount = oneIn(3) ? limits[lane + 1] : uint48(draw(limits[lane] + UNIT, limits[lane + 1]));
        while (transfers[amount].kind != 0) amount--;

        Transfer storage transfer = transfers[amount];
        (transfer.kind, transfer.sender, transfer.recipient) = (kind, sender, recipient);
        amounts.push(amount);
    }

    /// @dev Calls `to` as `caller` in a new block, and books all that came of it.
    /// @return refusal The selector of the error, or zero if the call went through.
    function attempt(address caller, Endpoint to, bytes memory call, uint256 gas) internal returns (bytes4 refusal) {
        on(to);
        vm.roll(vm.getBlockNumber() + 1);
        vm.recordLogs();
        vm.prank(caller);
        (bool ok, bytes memory reason) = address(to).call{gas: gas}(call);
        Vm.Log[] memory logs = vm.getRecordedLogs();
        if (!ok) return reason.length == 0 ? bytes4(0xffffffff) : bytes4(reason);

        for (uint256 i; i < logs.length; i++) {
            book(logs[i], bytes4(call) == IVault.payDebt.selector);
        }
        delete lastCreditor;
        if (totalPrepaid != 0) breach[2] = "P2: the Vault paid more than it delivered";
    }

    function must(address caller, Endpoint to, bytes memory call) internal {
        vm.assertEq(attempt(caller, to, call, gasleft()), bytes32(0), "a valid call was refused");
    }

    function spentSince(Endpoint end, uint256 since) internal view returns (uint256 sum) {
        Spend[] storage list = spends[end];
        for (uint256 i = list.length; i > 0 && list[i - 1].time >= since; i--) {
            if (!list[i - 1].expired) sum += list[i - 1].amount;
        }
    }

    /// @dev The value of the genuine transfers that have left one ledger and not yet come to rest.
    function inFlight() internal view returns (uint256 sum) {
        for (uint256 i; i < amounts.length; i++) {
            Transfer storage transfer = transfers[amounts[i]];
            if (!transfer.forged && transfer.mints + transfer.payouts == 0) sum += amounts[i];
        }
    }

    function amountAt(bytes memory entries, uint256 index) internal pure returns (uint48) {
        return uint48(tailAt(entries, index) >> 40);
    }

    /// @dev The last 11 bytes of an entry, which are its amount and its detail.
    function tailAt(bytes memory entries, uint256 index) internal pure returns (uint88 tail) {
        uint256 offset = index * Wire.ENTRY_SIZE + 41;
        assembly {
            tail := shr(168, mload(add(add(entries, 32), offset)))
        }
    }

    function book(Vm.Log memory log, bool payingDebt) private {
        if (log.topics[0] == IOutbox.Queued.selector) return bookQueued(log);
        if (log.topics[0] == IMinter.Skipped.selector) return bookSkip(log);
        if (log.topics[0] == IVault.Parked.selector) {
            (uint64 number, uint256 parked) = abi.decode(log.data, (uint64, uint256));
            uncredited |= bitOf(number);
            return bookParked(topicAddress(log, 3), parked);
        }
        if (log.topics[0] == IInbox.Voided.selector) uncredited |= bitOf(abi.decode(log.data, (uint64)));
        if (log.topics[0] == IInbox.Delivered.selector) return bookDelivered(log);
        if (log.topics[0] != IERC20.Transfer.selector) return;

        (address from, address to) = (topicAddress(log, 1), topicAddress(log, 2));
        uint256 amount = abi.decode(log.data, (uint256));
        if (log.emitter == address(backed) && from == address(0)) return bookMint(to, amount);
        if (from != address(vault) || to == address(vault)) return;
        if (!payingDebt) {
            (prepaid[to], totalPrepaid) = (prepaid[to] + amount, totalPrepaid + amount);
            return;
        }

        uint8 lane = Wire.laneOf(debt[to]);
        if (amount > debt[to] || (amount < debt[to] && room(vault, lane) > 0)) {
            breach[2] = "P2: a creditor was paid something other than what the caps allow of its debt";
        }
        (debt[to], forgedDebt[to]) = (Math.saturatingSub(debt[to], amount), Math.saturatingSub(forgedDebt[to], amount));
        debtPayments[to]++;
        reached[debt[to] == 0 ? "debt paid" : "debt paid in part"]++;
        bookSpend(vault, lane, amount, false);
    }

    function bookDelivered(Vm.Log memory log) private {
        (Tally memory previous, uint256 mask, bytes memory entries) = abi.decode(log.data, (Tally, uint256, bytes));
        if (mask != uncredited) surprise = "a delivery misstates which entries were not credited";
        (mask, uncredited) = (uncredited, 0);
        if (log.emitter != address(vault)) return;

        for (uint256 i; i < Wire.count(entries); i++) {
            (address to, uint256 amount) = (Wire.recipientAt(entries, i), amountAt(entries, i));
            if (mask & bitOf(previous.count + 1 + i) != 0) continue;
            if (prepaid[to] < amount) {
                breach[2] = "P2: an entry was delivered, and neither paid nor owed";
            } else {
                if (prepaid[to] > amount) reached["combined payout"]++;
                (prepaid[to], totalPrepaid) = (prepaid[to] - amount, totalPrepaid - amount);
                bookPayout(to, amount);
            }
        }
    }

    function bookQueued(Vm.Log memory log) private {
        (, bytes memory records) = abi.decode(log.data, (Tally, bytes));
        bytes[3] storage lanes = queued[Endpoint(log.emitter)];
        uint256 lane = Wire.laneOf(amountAt(records, 0));
        lanes[lane] = bytes.concat(lanes[lane], Wire.entriesOf(records));
        if (uint8(records[0]) != REFUND) return;

        lastRefund = amountAt(records, 0);
        Transfer storage transfer = transfers[lastRefund];
        transfer.refunds++;
        if (transfer.kind != DEPOSIT) breach[1] = "P1: a refund matches no deposit";
        if (!transfer.tampered && !mustSkip(transfer)) breach[1] = "P1: a good deposit was skipped";
        reached[transfer.forged ? "forged skip" : minter.refused(transfer.recipient) ? "refused" : "expired"]++;
    }

    function bookSkip(Vm.Log memory log) private {
        (uint64 number, IMinter.SkipReason reason) = abi.decode(log.data, (uint64, IMinter.SkipReason));
        uncredited |= bitOf(number);
        bool expired = vm.getBlockTimestamp() > transfers[lastRefund].deadline;
        if (transfers[lastRefund].tampered) expired = reason == IMinter.SkipReason.Expired;
        bookSpend(minter, Wire.laneOf(lastRefund), lastRefund, expired);
    }

    function bookMint(address to, uint256 amount) private {
        Transfer storage transfer = transfers[amount];
        transfer.mints++;
        if (transfer.kind != DEPOSIT || to != transfer.recipient) breach[1] = "P1: a mint matches no deposit";
        if (!transfer.tampered && mustSkip(transfer)) breach[1] = "P1: an expired or refused deposit was minted";
        if (transfer.forged) loot += amount;
        reached[transfer.forged ? "forged mint" : "mint"]++;
        bookSpend(minter, Wire.laneOf(amount), amount, false);
    }

    function bookPayout(address to, uint256 amount) private {
        Transfer storage transfer = transfers[amount];
        transfer.payouts++;
        if (transfer.kind == DEPOSIT) {
            if (to != transfer.sender) breach[1] = "P1: a refund went astray";
        } else if (transfer.kind != BURN || to != transfer.recipient) {
            breach[2] = "P2: a payout matches no burn";
        }
        if (transfer.forged) loot += amount;
        reached[transfer.forged ? "forged payout" : transfer.kind == BURN ? "release" : "refund"]++;
        bookSpend(vault, Wire.laneOf(amount), amount, false);
    }

    function bookParked(address creditor, uint256 amount) private {
        if (!dollar.isBlacklisted(creditor)) breach[2] = "P2: a payout that the token would have made was parked";
        if (creditor == lastCreditor) reached["combined payout refused"]++;
        lastCreditor = creditor;
        debt[creditor] += amount;
        if (transfers[amount].forged) forgedDebt[creditor] += amount;
        reached[transfers[amount].forged ? "forged debt" : "debt"]++;
        bookPayout(creditor, amount);
    }

    /// @dev Checks the caps exactly, with no buckets: a best window always ends at some spend.
    function bookSpend(Endpoint end, uint8 lane, uint256 amount, bool expired) private {
        uint256 time = vm.getBlockTimestamp();
        Spend[] storage list = spends[end];
        list.push(Spend(uint64(time), uint64(amount), expired));
        uint256 tenths = lane == 0 ? 10 : 9;

        uint256 sum;
        for (uint256 i = list.length; i > 0 && list[i - 1].time + 1 days >= time; i--) {
            sum += list[i - 1].amount;
            uint256 refill = (time - list[i - 1].time) * LOW_BURST_CAP / 40;
            if (sum > LOW_BURST_CAP * tenths / 10 + refill) breach[4] = "P4: more than the burst cap moved";
        }
        if (expired) return;

        sum = spentSince(end, time - 1 days);
        if (sum * 10 > dailyCap[end] * tenths) breach[4] = "P4: more than the daily cap moved in 24 hours";
        if (sum * 100 > dailyCap[end] * 85) reached["day nearly spent"]++;
        if (spentSince(end, time - 26 hours) > dailyCap[end]) reached["day rolled over"]++;
    }

    function mustSkip(Transfer storage transfer) private view returns (bool) {
        return vm.getBlockTimestamp() > transfer.deadline || minter.refused(transfer.recipient);
    }

    function bitOf(uint256 number) private pure returns (uint256) {
        return 2 ** ((number - 1) % 64);
    }

    function topicAddress(Vm.Log memory log, uint256 index) private pure returns (address) {
        return address(uint160(uint256(log.topics[index])));
    }
}
