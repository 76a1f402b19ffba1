// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {Tally} from "../../src/interfaces/Types.sol";
import {vm} from "../support/Vm.sol";
import {Admin} from "./Admin.sol";

interface Environment {
    function envOr(string calldata name, string calldata byDefault) external view returns (string memory);
}

/// @notice P1 to P4, the custodians' books and the move, checked after every step of random runs that must then drain.
/// With three stolen keys, P1 and P2 are asked of the genuine transfers, and P3 allows for the loot until a cure.
/// `scripts/mutate --bugs` shows that each can fail.
abstract contract Promises is Admin {
    /// @dev With a planted bug, the one promise that is checked after each step.
    bytes32 private immutable ONLY = bytes32(bytes(Environment(address(vm)).envOr("ONLY_PROMISE", "")));

    /// @dev Forge plays the same runs again for each invariant, so all are one.
    function invariantEveryPromiseIsKept() public view virtual {
        if (isChecked("P1")) assertP1DepositIsMintedOrRefundedOnce();
        if (isChecked("P2")) assertP2BurnIsReleasedOnceToItsRecipient();
        if (isChecked("P3")) assertP3BackingCoversSupply();
        if (isChecked("P4")) assertP4ThiefMovesNothingOrAtMostTheCap();
        if (isChecked("Books")) assertBooksChangeOnlyByTransfersAndCures();
        if (isChecked("Move")) assertMoveChangesOnlyTheEnds();
        if (isChecked("Rules")) assertRulesOfDeliveryAreFollowed();
    }

    function isChecked(bytes32 name) internal view returns (bool) {
        return ONLY == 0 || ONLY == name;
    }

    function assertP1DepositIsMintedOrRefundedOnce() internal view {
        assertKept("P1");
        for (uint256 i; i < USERS; i++) {
            vm.assertEq(backed.balanceOf(user(i)), accounts[user(i)].tokens, "P1: a holder has the wrong balance");
        }
        assertOutboxes("P1: an outbox differs from what was sent and refunded");
    }

    function assertP2BurnIsReleasedOnceToItsRecipient() internal view {
        assertKept("P2");
        for (uint256 i; i < USERS; i++) {
            vm.assertEq(dollar.balanceOf(user(i)), accounts[user(i)].dollars, "P2: a recipient has the wrong balance");
            vm.assertEq(escrow.owed(user(i)), accounts[user(i)].owed, "P2: a debt is not what was parked");
        }
        vm.assertEq(escrow.totalOwed(), owed, "P2: the debts do not add up");
    }

    function assertP3BackingCoversSupply() internal view {
        vm.assertEq(backed.totalSupply(), supply, "P3: the supply is wrong");
        vm.assertEq(dollar.balanceOf(address(escrow)), held, "P3: the Escrow has the wrong balance");
        if (!windingDown) {
            vm.assertTrue(booked + SafeCast.toInt256(loot) == SafeCast.toInt256(allClaims()), "P3: no balance");
        }
        if (robbed) return;

        vm.assertEq(loot, 0, "P3: backing is missing");
        vm.assertEq(claims(), allClaims(), "P3: the ledgers misstate the claims");
        vm.assertGe(escrow.booked(), escrow.shareOf(claims()), "P3: what is booked does not cover the claims");
    }

    function assertP4ThiefMovesNothingOrAtMostTheCap() internal view {
        assertKept("P4");
        if (stolenKeys() < 3) {
            uint256 moved = reached["forged mint"] + reached["forged skip"] + reached["forged payout"];
            vm.assertEq(moved + reached["forged debt"], 0, "P4: fewer than three keys moved something");
        }
        // A cap that let nothing through would also be kept.
        for (uint256 side; side < 2; side++) {
            uint256 time = vm.getBlockTimestamp();
            (uint256 daily, uint256 burst) = endOf(side).inbox().room(0);
            uint256 least = Math.saturatingSub(sides[side].dailyCap, spentSince(side, time - 25 hours));
            vm.assertGe(daily, least, "P4: spending still counts after 25 hours");
            Spend[] storage list = sides[side].spends;
            uint256 rested = list.length == 0 ? 40 : Math.min(40, time - list[list.length - 1].time);
            vm.assertGe(burst, rested * LOW_BURST_CAP / 40, "P4: the bucket refills too slowly");
        }
    }

    function assertBooksChangeOnlyByTransfersAndCures() internal view {
        assertKept("Books");
        vm.assertEq(escrow.booked(), booked < 0 ? 0 : SafeCast.toUint256(booked), "Books: wrong dollars are booked");
        vm.assertTrue(escrow.isSound() == isSound(), "Books: the Escrow misstates whether it is sound");
        vm.assertEq(mint.booked(), supply, "Books: the wrong supply is booked");
        for (uint256 side; side < 2; side++) {
            uint256 cures = endOf(side).inbox().epoch() + endOf(side).custodian().corrections();
            vm.assertEq(cures, sides[side].cures, "Books: the cures are miscounted");
            vm.assertEq(endOf(side).inbox().carriedOut(), sides[side].carriedOut, "Books: carriedOut is wrong");
        }
    }

    function assertMoveChangesOnlyTheEnds() internal view {
        assertKept("Move");
        assertOutboxes("Move: an end does not continue its ledger's lanes");
        for (uint256 side; side < 2; side++) {
            IEndpoint end = endOf(side);
            vm.assertEq(end.inbox().endpoint(), address(end));
            vm.assertEq(end.references().endpoint(), address(end));
            vm.assertEq(end.custodian().endpoint(), address(end));
            vm.assertTrue(end.paused() == sides[side].paused, "Move: an end is wrongly paused or running");
            vm.assertTrue(end.windingDown() == windingDown, "Move: an end has left the wind-down");
        }
    }

    function assertRulesOfDeliveryAreFollowed() internal view {
        assertKept("Rules");
        for (uint256 i; i < 6; i++) {
            Tally memory cursor = endOf(i / 3).inbox().cursor(uint8(i % 3));
            vm.assertEq(cursor.hash, sides[i / 3].inbound[i % 3].cursor.hash, "Rules: a cursor is wrong");
        }
    }

    /// @dev Whatever a run did, a cure if it needs one and honest delivery bring every genuine transfer to its end.
    function afterInvariant() public virtual {
        if (robbed || !isSound()) recover(windingDown);
        drain();
        assertAllKept();
        for (uint256 i; i < USERS; i++) {
            Debt[] storage debts = accounts[user(i)].debts;
            for (uint256 j; j < debts.length; j++) {
                IEscrow.Fate memory fate = escrow.fateOf(IEscrow.Range(user(i), debts[j].position, debts[j].amount));
                vm.assertEq(abi.encode(fate), abi.encode(debts[j].paid, debts[j].struck, 0));
            }
        }
    }

    function actions() internal pure virtual override returns (bytes memory) {
        bytes memory users = bytes.concat(
            abi.encodePacked(this.deposits.selector, this.deposits.selector, this.burns.selector, this.burns.selector),
            abi.encodePacked(this.flood.selector, this.payInstantly.selector, this.collect.selector),
            abi.encodePacked(this.changeLists.selector, this.changeLists.selector, this.changeLists.selector),
            abi.encodePacked(this.gift.selector, this.seize.selector, this.wait.selector, this.wait.selector)
        );
        bytes memory operators = bytes.concat(
            abi.encodePacked(this.deliverHonestly.selector, this.overload.selector, this.overload.selector),
            abi.encodePacked(this.deliverCrookedly.selector, this.deliverCrookedly.selector),
            abi.encodePacked(this.deliverStarved.selector, this.deliverInOutage.selector),
            abi.encodePacked(this.changeDailyCap.selector, this.cure.selector, this.moveOn.selector)
        );
        return abi.encodePacked(users, operators, this.steal.selector, this.steal.selector);
    }

    function assertAllKept() internal view override {
        assertP1DepositIsMintedOrRefundedOnce();
        assertP2BurnIsReleasedOnceToItsRecipient();
        assertP3BackingCoversSupply();
        assertP4ThiefMovesNothingOrAtMostTheCap();
        assertBooksChangeOnlyByTransfersAndCures();
        assertMoveChangesOnlyTheEnds();
        assertRulesOfDeliveryAreFollowed();
        assertKept("WindDown");
    }

    function drain() internal {
        for (uint256 i; i < USERS; i++) {
            setBlocked(user(i), false);
        }
        for (bool rested; inFlight + owed > 0;) {
            uint256 before = owed;
            for (uint256 i; i < USERS; i++) {
                if (accounts[user(i)].owed > 0) payDebt(user(i));
            }
            bool moved = offer(MINTER, latest(MINTER), gasleft());
            moved = offer(VAULT, latest(VAULT), gasleft()) || moved || owed < before;
            vm.assertTrue(moved || !rested, "transfers are stuck, though the caps have refilled");
            rested = !moved;
            pass(moved ? 40 : 25 hours);
        }
    }

    function assertOutboxes(string memory otherwise) private view {
        for (uint256 i; i < 6; i++) {
            bytes32[] storage hashes = sides[1 - i / 3].inbound[i % 3].hashes;
            Tally memory tally = endOf(i / 3).outbox(uint8(i % 3));
            vm.assertTrue(tally.count + 1 == hashes.length && tally.hash == hashes[tally.count], otherwise);
        }
    }
}

/// @notice Runs in which every loss is made good.
abstract contract MadeGood is Promises {
    /// @dev Guards against runs that hold only because nothing happens in them.
    function testRunsReachTheHardCases() public {
        play(400);
        afterInvariant();

        assertReached(["mint", "release", "expired", "refused"]);
        assertReached(["refund", "debt", "debt paid", "debt paid in part"]);
        assertReached(["escrow could not pay", "starved", "bad signatures", "hash mismatch"]);
        assertReached(["capped lane left short", "expired past the daily cap", "day nearly spent", "day rolled over"]);
        assertReached(["combined payout", "crossed a chunk", "shortfall", "resume refused"]);
        assertReached(["moved", "moved while paused", "moved with debts", "moved with transfers under way"]);
        if (stolenKeys() < 3) return;
        assertReached(["forged mint", "forged skip", "forged payout", "forged debt"]);
        assertReached(["second repair", "void", "debt struck", "refund voided"]);
        assertReached("early delivery voided");
    }
}

contract NoStolenKeyTest is MadeGood {
    function stolenKeys() internal pure override returns (uint256) {
        return 0;
    }
}

contract OneStolenKeyTest is MadeGood {
    function stolenKeys() internal pure override returns (uint256) {
        return 1;
    }
}

contract TwoStolenKeysTest is MadeGood {
    function stolenKeys() internal pure override returns (uint256) {
        return 2;
    }
}

contract ThreeStolenKeysTest is MadeGood {
    function stolenKeys() internal pure override returns (uint256) {
        return 3;
    }
}

/// @notice Runs in which nobody makes a loss good. The books pay every claim at the ratio, whenever it comes, and each
/// run ends with everyone leaving in a random order.
contract WindDownTest is Promises {
    function windDown(uint256 seed) public action(seed) {
        if (windingDown || supply < MAX_AMOUNT) return;
        if (loot == 0) seize(0);
        recover(true);
    }

    function invariantEveryPromiseIsKept() public view override {
        super.invariantEveryPromiseIsKept();
        if (isChecked("WindDown")) assertWindDownPaysOneRatio();
    }

    function assertWindDownPaysOneRatio() private view {
        assertKept("WindDown");
        IEscrow.Ratio memory ratio = escrow.ratio();
        vm.assertEq(ratio.assets, windingDown ? sharedAssets : 0, "WindDown: the wrong assets are shared");
        vm.assertEq(ratio.claims, windingDown ? sharedClaims : 0, "WindDown: the wrong claims share them");
        assertP2BurnIsReleasedOnceToItsRecipient();
        assertP3BackingCoversSupply();
    }

    function afterInvariant() public override {
        // Everyone leaves twice: from where the run ended, at a ratio that may be old, and after a move and a forgery.
        uint256 ended = vm.snapshotState();
        everyoneLeaves();
        vm.revertToState(ended);

        if (!windingDown) recover(true);
        // Few runs would reach these by chance. True deposits expire during the timelock, so only a forged one is live.
        while (reached["moved in a wind-down"] == 0) moveOn(0);
        for (uint256 i; i < 4; i++) {
            steal(0);
        }
        assertAllKept();
        everyoneLeaves();
    }

    function everyoneLeaves() private {
        if (!windingDown || robbed || !isSound()) recover(true);
        (uint256 due, uint256 before, uint256 transfersBefore) = (share(allClaims()), held, transfers.length);
        for (uint256 index = draw(0, USERS - 1); supply >= USERS * UNIT; index = draw(0, USERS - 1)) {
            uint256 amount = Math.min(accounts[user(index)].tokens, MAX_AMOUNT);
            if (amount >= UNIT) burnOne(index, user(index), uint40(amount));
            if (oneIn(3)) deliverCrookedly(0);
        }
        super.afterInvariant();

        // Each payment is rounded down by less than a millionth, and what is under the minimum cannot be burned.
        uint256 paid = before - dollar.balanceOf(address(escrow));
        vm.assertLe(paid, due, "WindDown: more than the claims' share was paid");
        vm.assertLe(due - paid, share(supply) + transfersBefore + transfers.length + 1, "WindDown: a share is left");
    }

    function testRunsReachTheHardCases() public {
        play(150);
        recover(true);
        play(150);
        afterInvariant();
        assertReached(["shared again", "paid a share", "moved in a wind-down", "forged debt"]);
    }

    function stolenKeys() internal pure override returns (uint256) {
        return 3;
    }

    function actions() internal pure override returns (bytes memory) {
        return bytes.concat(super.actions(), this.windDown.selector);
    }
}
