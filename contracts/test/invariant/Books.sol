// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {IOutbox} from "../../src/interfaces/IOutbox.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {BURN, Config, DEPOSIT, Entry, REFUND} from "../../src/interfaces/Types.sol";
import {Fixture} from "../support/Fixture.sol";
import {Endpoint} from "../support/Interfaces.sol";
import {bound, Vm, vm} from "../support/Vm.sol";
import {Wire} from "../support/Wire.sol";

/// @notice A second set of books, kept from what people asked for and from where the tokens went.
/// No two transfers have the same amount, so a movement names its transfer without help from the bridge's numbering.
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

    struct Spend {
        uint64 time;
        uint64 amount;
    }

    // Low enough that a few large transfers reach them.
    uint64 internal constant LOW_DAILY_CAP = 600_000e6;
    uint64 internal constant LOW_BURST_CAP = 400_000e6;

    uint48[] internal amounts;
    mapping(uint256 amount => Transfer) internal transfers;
    mapping(Endpoint => Spend[]) internal spends;
    mapping(Endpoint => uint256) internal dailyCap;
    mapping(address => uint256) internal debt;
    mapping(address => uint256) internal forgedDebt;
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

    function config(uint256 remoteChainId, address remote, address remoteToken)
        internal
        view
        override
        returns (Config memory c)
    {
        c = super.config(remoteChainId, remote, remoteToken);
        (c.dailyCap, c.burstCap) = (LOW_DAILY_CAP, LOW_BURST_CAP);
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
    }

    function must(address caller, Endpoint to, bytes memory call) internal {
        vm.assertEq(attempt(caller, to, call, gasleft()), bytes32(0), "a valid call was refused");
    }

    function spentSince(Endpoint end, uint256 since) internal view returns (uint256 sum) {
        Spend[] storage list = spends[end];
        for (uint256 i = list.length; i > 0 && list[i - 1].time >= since; i--) {
            sum += list[i - 1].amount;
        }
    }

    /// @dev The value of the genuine transfers that have left one ledger and not yet come to rest.
    function inFlight() internal view returns (uint256 sum) {
        for (uint256 i; i < amounts.length; i++) {
            Transfer storage transfer = transfers[amounts[i]];
            if (!transfer.forged && transfer.mints + transfer.payouts == 0) sum += amounts[i];
        }
    }

    function book(Vm.Log memory log, bool payingDebt) private {
        if (log.topics[0] == IOutbox.Queued.selector) return bookQueued(log);
        if (log.topics[0] == IVault.Parked.selector) {
            return bookParked(topicAddress(log, 3), abi.decode(log.data, (uint256)));
        }
        if (log.topics[0] != IERC20.Transfer.selector) return;

        (address from, address to) = (topicAddress(log, 1), topicAddress(log, 2));
        uint256 amount = abi.decode(log.data, (uint256));
        if (log.emitter == address(backed) && from == address(0)) return bookMint(to, amount);
        if (from != address(vault) || to == address(vault)) return;
        if (!payingDebt) return bookPayout(to, amount);

        if (amount != debt[to]) breach[2] = "P2: a creditor was paid something other than its debt";
        (debt[to], forgedDebt[to]) = (0, 0);
        reached["debt paid"]++;
    }

    function bookQueued(Vm.Log memory log) private {
        Entry memory entry;
        entry.sender = topicAddress(log, 2);
        (, entry.kind, entry.recipient, entry.amount, entry.detail) =
            abi.decode(log.data, (uint64, uint8, address, uint48, uint40));
        bytes storage lane = queued[Endpoint(log.emitter)][Wire.laneOf(entry.amount)];
        queued[Endpoint(log.emitter)][Wire.laneOf(entry.amount)] = bytes.concat(lane, Wire.pack(entry));
        if (entry.kind != REFUND) return;

        Transfer storage transfer = transfers[entry.amount];
        transfer.refunds++;
        if (transfer.kind != DEPOSIT) breach[1] = "P1: a refund matches no deposit";
        if (!transfer.tampered && !mustSkip(transfer)) breach[1] = "P1: a good deposit was skipped";
        reached[transfer.forged ? "forged skip" : minter.refused(transfer.recipient) ? "refused" : "expired"]++;
        bookSpend(minter, entry.amount);
    }

    function bookMint(address to, uint256 amount) private {
        Transfer storage transfer = transfers[amount];
        transfer.mints++;
        if (transfer.kind != DEPOSIT || to != transfer.recipient) breach[1] = "P1: a mint matches no deposit";
        if (!transfer.tampered && mustSkip(transfer)) breach[1] = "P1: an expired or refused deposit was minted";
        if (transfer.forged) loot += amount;
        reached[transfer.forged ? "forged mint" : "mint"]++;
        bookSpend(minter, amount);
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
        bookSpend(vault, amount);
    }

    function bookParked(address creditor, uint256 amount) private {
        if (!dollar.isBlacklisted(creditor)) breach[2] = "P2: a payout that the token would have made was parked";
        debt[creditor] += amount;
        if (transfers[amount].forged) forgedDebt[creditor] += amount;
        reached[transfers[amount].forged ? "forged debt" : "debt"]++;
        bookPayout(creditor, amount);
    }

    /// @dev Checks the caps exactly, with no buckets: a best window always ends at some spend.
    function bookSpend(Endpoint end, uint256 amount) private {
        uint256 time = vm.getBlockTimestamp();
        Spend[] storage list = spends[end];
        list.push(Spend(uint64(time), uint64(amount)));
        uint256 tenths = Wire.laneOf(amount) == 0 ? 10 : 9;

        uint256 sum;
        for (uint256 i = list.length; i > 0 && list[i - 1].time + 1 days >= time; i--) {
            sum += list[i - 1].amount;
            uint256 refill = (time - list[i - 1].time) * LOW_BURST_CAP / 40;
            if (sum > LOW_BURST_CAP * tenths / 10 + refill) breach[4] = "P4: more than the burst cap moved";
        }
        if (sum * 10 > dailyCap[end] * tenths) breach[4] = "P4: more than the daily cap moved in 24 hours";
        if (sum * 100 > dailyCap[end] * 85) reached["day nearly spent"]++;
        if (spentSince(end, time - 26 hours) > dailyCap[end]) reached["day rolled over"]++;
    }

    function mustSkip(Transfer storage transfer) private view returns (bool) {
        return vm.getBlockTimestamp() > transfer.deadline || minter.refused(transfer.recipient);
    }

    function topicAddress(Vm.Log memory log, uint256 index) private pure returns (address) {
        return address(uint160(uint256(log.topics[index])));
    }
}
