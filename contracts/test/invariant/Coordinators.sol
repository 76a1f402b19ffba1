// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IControls} from "../../src/interfaces/IControls.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {DEPOSIT, Position, Tally} from "../../src/interfaces/Types.sol";
import {Endpoint} from "../support/Interfaces.sol";
import {vm} from "../support/Vm.sol";
import {Batch, Wire} from "../support/Wire.sol";
import {Users} from "./Users.sol";

/// @notice The actions of those who hold no key, but may submit whatever honest signers have published.
/// Every well-signed batch is forecast from the rules of delivery first, and any revert that was not fails the run.
abstract contract Coordinators is Users {
    /// @param refusal The error that the batch must meet, or zero.
    /// @param limit The most entries that each lane may consume.
    struct Forecast {
        bool[3] isPostponed;
        bytes4 refusal;
        uint32 limit;
        Tally[3] cursors;
        uint256 dailySpent;
        uint256 burstSpent;
        uint256 consumed;
        bool hasGap;
    }

    /// @dev Stands in a forecast for the block in which the delivery will land.
    uint64 private constant MOVED = type(uint64).max;
    uint32 private constant NO_LIMIT = type(uint32).max;

    mapping(Endpoint to => mapping(uint256 lane => mapping(uint256 number => bool))) internal voids;
    /// @dev The longest prefix of each lane that an inbox has consumed just as the source has it.
    mapping(Endpoint to => uint64[3]) internal agreed;
    bool private payoutsStopped;
    /// @dev What `contest` has announced to the Minter, and in which block.
    uint64[3] private announced;
    uint256 private announcedAt;
    uint256[3] private bindsFrom;
    /// @dev The last block in which the Minter had a delivery while a checkpoint cost over an ether.
    uint256 private costlyAt;

    function deliverHonestly(uint256 seed) public action(seed) {
        Endpoint to = anyEnd();
        check(to, latestBatch(to));
    }

    /// @dev Deposits more than the day has room for, and delivers again once the rest has expired.
    function overload(uint256 seed) public action(seed) {
        for (uint256 i; i < 4; i++) {
            uint48 amount = open(DEPOSIT, user(0), user(0), 2);
            transfers[amount].deadline = uint40(vm.getBlockTimestamp() + 15 minutes);
            must(user(0), vault, abi.encodeCall(IVault.deposit, IVault.Deposit(user(0), amount, 15 minutes, 0)));
            signOutboxes();
            check(minter, latestBatch(minter));
            pass(i < 3 ? 40 : 16 minutes);
        }
        check(minter, latestBatch(minter));
    }

    /// @dev Leads with any checkpoint, and gives each lane the same one, another one (often a lane checkpoint), or nothing.
    function deliverCrookedly(uint256 seed) public action(seed) {
        checkCrooked(anyEnd());
    }

    /// @dev Loses a block of the Minter to a rival, announces all that is signed, and lets the rival try on.
    function contest(uint256 seed) public action(seed) {
        playContest(false);
    }

    function contestAtAHighBaseFee(uint256 seed) internal action(seed) {
        playContest(true);
    }

    function playContest(bool isCostly) private {
        for (uint256 i; i < (isCostly ? 20 : 6); i++) {
            uint48 amount = open(DEPOSIT, user(0), user(0), i < 4 || i >= 6 ? 0 : 1);
            transfers[amount].deadline = uint40(vm.getBlockTimestamp() + 1 hours);
            must(user(0), vault, abi.encodeCall(IVault.deposit, IVault.Deposit(user(0), amount, 0, 0)));
            signOutboxes();
        }
        Batch memory batch = latestBatch(minter);
        if (!check(minter, batch, 1)) return;
        try minter.offer(batch.attestations, batch.runs, NO_LIMIT, batch.attestations) {} catch {}
        announcedAt = vm.getBlockNumber();
        for (uint256 lane; lane < 3; lane++) {
            announced[lane] = batch.attestations[0].checkpoint[lane].count;
            bindsFrom[lane] = announcedAt + 4;
        }
        vm.roll(announcedAt + 2);
        for (uint256 i; i < 8; i++) {
            vm.roll(vm.getBlockNumber() + (oneIn(5) ? draw(1, 9) : 0));
            // A checkpoint costs just an ether, or now and then a little more. Three mints cost over a third of one.
            if (isCostly) vm.fee(1 ether / (40_000 * uint256(SMALL_CHECKPOINT_SIZE)) + (i % 5 == 0 ? 1 : 0));
            batch = latestBatch(minter);
            batch.runs[isCostly ? 1 : draw(0, 1)].entries = "";
            if (isCostly) check(minter, batch, oneIn(4) ? 2 : 3);
            else oneIn(3) ? checkCrooked(minter) : check(minter, batch, uint32(draw(1, 2)));
        }
        vm.fee(0);
        vm.roll(vm.getBlockNumber() + 64);
    }

    function checkCrooked(Endpoint to) private returns (bool) {
        Batch memory batch;
        batch.attestations = new IInbox.Attestation[](2);
        batch.attestations[0] = attest(to, recentCheckpoint(to), QUORUM << draw(0, 2));
        batch.attestations[1] = attest(to, oneIn(2) ? anyLaneCheckpoint(to) : recentCheckpoint(to), QUORUM);

        Position[3] memory cursors = positions(to);
        for (uint256 lane; lane < 3; lane++) {
            batch.runs[lane].attestation = oneIn(5) ? 1 : 0;
            if (oneIn(4)) continue;
            uint256 end = batch.attestations[batch.runs[lane].attestation].checkpoint[lane].count;
            uint256 first = Math.min(end, oneIn(2) ? cursors[lane].count : draw(0, cursors[lane].count + 1));
            batch.runs[lane].entries = Wire.slice(queued[otherThan(to)][lane], first, end);
        }
        return check(to, batch);
    }

    /// @dev Offers ever more gas until the batch goes through. The books notice if that changed an outcome.
    function deliverStarved(uint256 seed) public action(seed) {
        Endpoint to = anyEnd();
        Batch memory batch = latestBatch(to);
        Forecast memory expected = forecast(to, batch, NO_LIMIT);
        if (expected.refusal != 0) return;

        for (uint256 gas = draw(50_000, 100_000); attempt(mallory, to, deliverCall(batch), gas) != 0; gas += gas / 6) {
            vm.assertLe(gas, 16_777_216, "no amount of gas was enough");
            reached["starved"]++;
        }
        confirm(to, expected);
    }

    /// @dev Delivers while the bridge is paused, the dollar is paused, or the vault is blocklisted.
    function deliverInOutage(uint256 seed) public action(seed) {
        if (oneIn(3)) {
            Endpoint to = anyEnd();
            must(monitor, to, abi.encodeCall(IControls.pause, ()));
            check(to, latestBatch(to));
            return resume(to);
        }
        bool wholeToken = oneIn(2);
        wholeToken ? dollar.pause() : dollar.blacklist(address(vault));
        payoutsStopped = true;
        check(vault, latestBatch(vault));
        payoutsStopped = false;
        wholeToken ? dollar.unpause() : dollar.unBlacklist(address(vault));
    }

    /// @dev Submits a well-signed batch, and tells whether it went through. Most entries that may be short are written
    /// so, and a third of the deliveries are parts.
    function check(Endpoint to, Batch memory batch) internal returns (bool) {
        uint256 style = uint256(keccak256(abi.encode(dice, vm.getBlockNumber())));
        return check(to, batch, style % 3 == 0 ? uint32(style / 3 % 3 + 1) : NO_LIMIT);
    }

    function check(Endpoint to, Batch memory batch, uint32 limit) private returns (bool) {
        uint256 style = uint256(keccak256(abi.encode(dice, vm.getBlockNumber())));
        Forecast memory expected = forecast(to, batch, limit);

        bool isDense = shorten(batch, style | style >> 1);
        bytes memory call = limit == NO_LIMIT
            ? deliverCall(batch)
            : abi.encodeCall(IVault.deliverPart, (batch.attestations, batch.runs, limit));
        bytes4 refusal = attempt(mallory, to, call, gasleft());
        if (refusal == 0 && isDense) reached[isVault(to) ? "short payouts" : "short mints"]++;
        if (refusal != 0) vm.assertEq(refusal, expected.refusal, "an unexpected revert");
        else if (expected.refusal != 0) surprise = "a batch went through that should have been refused";

        if (expected.refusal == IInbox.LaneLeftShort.selector) reached["hog refused"]++;
        if (expected.refusal == IMinter.OutOfTurn.selector) reached["out of turn"]++;
        if (expected.refusal == IMinter.PartTooSmall.selector) reached["part too small"]++;
        if (expected.refusal == IVault.VaultCannotPay.selector) reached["vault could not pay"]++;
        if (refusal == 0) confirm(to, expected);
        return refusal == 0;
    }

    function latestBatch(Endpoint to) internal view returns (Batch memory batch) {
        Position[3][] storage list = checkpoints[otherThan(to)];
        batch.attestations = new IInbox.Attestation[](1);
        batch.attestations[0] = attest(to, list[list.length - 1], QUORUM);
        for (uint256 lane; lane < 3; lane++) {
            batch.runs[lane].entries = queued[otherThan(to)][lane];
        }
    }

    function deliverCall(Batch memory batch) internal pure returns (bytes memory) {
        return abi.encodeCall(IInbox.deliver, (batch.attestations, batch.runs));
    }

    /// @dev The first `count` entries of a lane that leads to `to`.
    function truePrefix(Endpoint to, uint8 lane, uint256 count) internal view returns (Position memory) {
        Endpoint from = otherThan(to);
        return Wire.fold(start(from, lane), Wire.slice(queued[from][lane], 0, count));
    }

    /// @dev Rewrites the batch's runs with short entries, and tells whether there are any.
    function shorten(Batch memory batch, uint256 choices) private pure returns (bool isDense) {
        for (uint256 lane; lane < 3; lane++) {
            bytes memory full = batch.runs[lane].entries;
            batch.runs[lane].entries = Wire.shorten(full, choices);
            isDense = isDense || batch.runs[lane].entries.length < full.length;
        }
    }

    function anyLaneCheckpoint(Endpoint to) private returns (Position[3] memory checkpoint) {
        uint8 lane = anyLane();
        uint256 count = Wire.count(queued[otherThan(to)][lane]);
        checkpoint[lane] = truePrefix(to, lane, count - count % SMALL_CHECKPOINT_SIZE);
    }

    function recentCheckpoint(Endpoint to) private returns (Position[3] memory) {
        Position[3][] storage list = checkpoints[otherThan(to)];
        uint256 last = list.length - 1;
        return list[oneIn(2) ? last : draw(Math.saturatingSub(last, 4), last)];
    }

    function confirm(Endpoint to, Forecast memory expected) private {
        if (!isVault(to) && costOf(SMALL_CHECKPOINT_SIZE) > 1 ether) costlyAt = vm.getBlockNumber();
        Tally[3] memory cursors = to.cursors();
        for (uint8 lane; lane < 3; lane++) {
            if (expected.isPostponed[lane]) bindsFrom[lane] = vm.getBlockNumber() + 20;
            if (expected.cursors[lane].blockNumber == MOVED) {
                expected.cursors[lane].blockNumber = uint64(vm.getBlockNumber());
            }
        }
        if (keccak256(abi.encode(cursors)) != keccak256(abi.encode(expected.cursors))) surprise = "a cursor is wrong";
        for (uint8 lane; lane < 3; lane++) {
            uint64 count = cursors[lane].count;
            if (count == agreed[to][lane] || count > Wire.count(queued[otherThan(to)][lane])) continue;
            if (truePrefix(to, lane, count).hash == cursors[lane].hash) agreed[to][lane] = count;
        }
    }

    function forecast(Endpoint to, Batch memory batch, uint32 limit) private returns (Forecast memory result) {
        (result.cursors, result.limit) = (to.cursors(), limit);
        if (to.paused()) result.refusal = IControls.BridgePaused.selector;

        for (uint8 lane; lane < 3 && result.refusal == 0; lane++) {
            Position memory end = batch.attestations[batch.runs[lane].attestation].checkpoint[lane];
            if (batch.runs[lane].entries.length == 0 || end.count <= result.cursors[lane].count) continue;
            result.refusal = forecastRun(to, batch.runs[lane].entries, lane, end, result);
        }
        if (result.refusal != 0) return result;
        if (payoutsStopped && result.burstSpent > 0) result.refusal = IVault.VaultCannotPay.selector;
        else if (result.consumed == 0 && result.hasGap) result.refusal = IInbox.MissingEntries.selector;
        else if (result.consumed == 0) result.refusal = IInbox.NothingDelivered.selector;
        else if (!isVault(to)) result.refusal = forecastTurn(batch, result);
    }

    function costOf(uint256 mints) private view returns (uint256) {
        return mints * 40_000 * block.basefee;
    }

    function isExcused(uint256 limit, uint256 number) private view returns (bool) {
        return 3 * costOf(limit) >= 1 ether && (costOf(SMALL_CHECKPOINT_SIZE) > 1 ether || number <= costlyAt + 3);
    }

    /// @dev Every limit is less than a checkpoint here.
    function forecastTurn(Batch memory batch, Forecast memory result) private returns (bytes4) {
        if (result.limit == NO_LIMIT && wastesTheBlock(minter, batch, result)) return IInbox.LaneLeftShort.selector;
        Tally[3] memory before = minter.cursors();
        uint256 number = vm.getBlockNumber() + 1;
        uint256 last = Math.max(before[0].blockNumber, Math.max(before[1].blockNumber, before[2].blockNumber));
        uint256 lowest = 3;
        bool isOverdue;
        for (uint8 lane; lane < 3; lane++) {
            if (number >= announcedAt + 64 || announced[lane] <= before[lane].count) continue;
            if (number >= Math.max(bindsFrom[lane], before[lane].blockNumber) + 16) continue;
            result.isPostponed[lane] = lane != 0 && number > last + 4 && number >= bindsFrom[lane] + 4;
            if (result.isPostponed[lane] || number < bindsFrom[lane]) continue;
            if (room(minter, lane) < [1_000e6, 25_000e6, MAX_AMOUNT][lane]) continue;
            lowest = Math.min(lowest, lane);
            isOverdue = isOverdue || number >= before[lane].blockNumber + 8;
        }
        if (lowest == 3) return 0;

        bool isInTurn;
        for (uint8 lane; lane < 3; lane++) {
            uint256 count = result.cursors[lane].count;
            bool isShort = count < batch.attestations[batch.runs[lane].attestation].checkpoint[lane].count;
            bool isCut = isShort && count - before[lane].count == result.limit;
            if (isCut && !isExcused(result.limit, number)) return IMinter.PartTooSmall.selector;
            if (isCut && costOf(SMALL_CHECKPOINT_SIZE) <= 1 ether) reached["part excused by an earlier fee"]++;
            bool hasTurn = number >= before[lane].blockNumber + 8 || (!isOverdue && lane <= lowest);
            isInTurn = isInTurn || (hasTurn && count > before[lane].count);
        }
        return isInTurn ? bytes4(0) : IMinter.OutOfTurn.selector;
    }

    function wastesTheBlock(Endpoint to, Batch memory batch, Forecast memory result) private returns (bool) {
        IInbox.Allowance memory left = to.allowance();
        for (uint256 i; i < 3 * batch.attestations.length; i++) {
            uint256 lane = i % 3;
            if (result.cursors[lane].count >= batch.attestations[i / 3].checkpoint[lane].count) continue;
            uint256 largest = [1_000e6, 25_000e6, MAX_AMOUNT][lane];
            if (
                left.dailyRoom[lane] < result.dailySpent + largest || left.burstRoom[lane] < result.burstSpent + largest
            ) {
                reached["capped lane left short"]++;
            } else if (result.consumed < SMALL_CHECKPOINT_SIZE / 2) {
                return true;
            }
        }
        return false;
    }

    function forecastRun(Endpoint to, bytes memory run, uint8 lane, Position memory end, Forecast memory result)
        private
        returns (bytes4 refusal)
    {
        Tally memory cursor = result.cursors[lane];
        if (end.count - cursor.count > Wire.count(run)) {
            result.hasGap = true;
            return 0;
        }
        run = Wire.slice(run, Wire.count(run) - (end.count - cursor.count), Wire.count(run));
        if (Wire.fold(Position(cursor.count, cursor.hash), run).hash != end.hash) return IInbox.HashMismatch.selector;

        // The room is the inbox's own word. P4 bounds it from above and from below.
        IInbox.Allowance memory left = to.allowance();
        for (uint256 i; i < Wire.count(run); i++) {
            if (i == result.limit) {
                reached["part"]++;
                break;
            }
            if (voids[to][lane][cursor.count + 1]) {
                reached["void"]++;
            } else {
                bool expired = !isVault(to) && vm.getBlockTimestamp() > uint40(tailAt(run, i));
                bool fitsTheDay = result.dailySpent + amountAt(run, i) <= left.dailyRoom[lane];
                if (result.burstSpent + amountAt(run, i) > left.burstRoom[lane] || !(expired || fitsTheDay)) break;
                if (!fitsTheDay) reached["expired past the daily cap"]++;
                if (!expired) result.dailySpent += amountAt(run, i);
                result.burstSpent += amountAt(run, i);
                cursor.value += amountAt(run, i);
            }
            result.consumed++;
            (cursor.count, cursor.blockNumber) = (cursor.count + 1, MOVED);
            cursor.hash = keccak256(abi.encodePacked(cursor.hash, Wire.slice(run, i, i + 1)));
        }
    }
}
