// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {BURN, DEPOSIT} from "../../src/interfaces/Types.sol";
import {Endpoint, Minter, Vault} from "../support/Interfaces.sol";
import {vm} from "../support/Vm.sol";
import {Wire} from "../support/Wire.sol";
import {Thief} from "./Thief.sol";

/// @notice P1 to P4, checked after every step of random runs, each of which must then drain.
/// With three stolen keys, P1 and P2 are asked of the genuine transfers, and P3 allows for the loot until a repair.
/// `scripts/mutate --bugs` shows that each can fail.
abstract contract Promises is Thief {
    struct FuzzSelector {
        address addr;
        bytes4[] selectors;
    }

    /// @dev The vault that has the dollars, while `vault` is a successor that is still waiting for them.
    Vault private holder;

    /// @dev Moves the bridge to a successor, and checks the promises while only one ledger has moved too.
    function move(uint256 seed) public action(seed) {
        if (!oneIn(3)) return;
        if (robbed) repairBothEnds();
        Endpoint[2] memory old = [Endpoint(vault), minter];
        (Vault nextVault, Minter nextMinter) = deploySuccessors();
        giveNotice(vault, abi.encodeCall(IEndpoint.close, address(nextVault)));
        giveNotice(minter, abi.encodeCall(IEndpoint.close, address(nextMinter)));
        deposits(dice); // It is delivered after the timelock, so the caps have something to carry over.
        must(admin, vault, abi.encodeCall(IEndpoint.close, address(nextVault)));
        must(admin, minter, abi.encodeCall(IEndpoint.close, address(nextMinter)));
        drain();

        (holder, otherVault, vault, minter) = (vault, vault, nextVault, nextMinter);
        for (uint256 i; i < USERS; i++) {
            callAs(user(i), address(dollar), abi.encodeCall(dollar.approve, (address(vault), type(uint256).max)));
        }
        uint256 first = draw(0, 1);
        for (uint256 i = first; i < first + 2; i++) {
            (Endpoint from, Endpoint to) = (old[i % 2], i % 2 == 0 ? Endpoint(vault) : minter);
            (spends[to], dailyCap[to]) = (spends[from], LOW_DAILY_CAP);
            on(from);
            must(admin, from, abi.encodeCall(IEndpoint.handOver, signAll(from.handoverDigest(), QUORUM)));
            if (i % 2 == 0) delete holder;
            if (i == first) isVault(to) ? deposits(dice) : burns(dice);
            invariantP3BackingCoversSupply();
        }
        reached[vault.totalOwed() > 0 ? "moved with debts" : "moved"]++;
    }

    function invariantP1DepositIsMintedOrRefundedOnce() public view {
        assertKept(1);
        for (uint256 i; i < amounts.length; i++) {
            Transfer storage transfer = transfers[amounts[i]];
            if (transfer.kind != DEPOSIT) continue;
            vm.assertLe(transfer.mints + transfer.refunds, 1, "P1: a deposit was settled twice");
            vm.assertLe(transfer.payouts, transfer.refunds, "P1: a refund was paid that was not due");
        }
    }

    function invariantP2BurnIsReleasedOnceToItsRecipient() public view {
        assertKept(2);
        for (uint256 i; i < amounts.length; i++) {
            Transfer storage transfer = transfers[amounts[i]];
            if (transfer.kind == BURN) vm.assertLe(transfer.payouts, 1, "P2: a burn was released twice");
        }
        for (uint256 i; i < USERS; i++) {
            vm.assertEq(vault.owed(user(i)), debt[user(i)], "P2: a debt is not what was parked");
            (, uint256 payments,) = vault.debtOf(user(i));
            vm.assertEq(payments, debtPayments[user(i)], "P2: a creditor's payments are miscounted");
        }
    }

    function invariantP3BackingCoversSupply() public view {
        uint256 backing = dollar.balanceOf(address(vault)) + dollar.balanceOf(address(holder));
        for (uint256 i; i < USERS; i++) {
            backing -= debt[user(i)];
        }
        vm.assertEq(vault.backing(), backing, "P3: the vault misstates its backing");
        vm.assertEq(backing + loot, backed.totalSupply() + inFlight() + gifts, "P3: the books do not balance");
        if (robbed) return;

        vm.assertEq(loot, 0, "P3: backing is missing");
        vm.assertEq(undelivered(vault) + undelivered(minter), inFlight(), "P3: the ledgers misstate what is in flight");
    }

    function invariantP4ThiefMovesNothingOrAtMostTheCap() public view {
        assertKept(4);
        if (stolenKeys() < 3) {
            uint256 moved = reached["forged mint"] + reached["forged skip"] + reached["forged payout"];
            vm.assertEq(moved, 0, "P4: fewer than three keys moved something");
        }
        assertCapIsNotTooTight(vault);
        assertCapIsNotTooTight(minter);
    }

    function invariantRulesOfDeliveryAreFollowed() public view {
        vm.assertTrue(bytes(surprise).length == 0, surprise);
    }

    /// @dev Whatever a run did, a repair if it needs one and honest delivery bring every genuine transfer to its end.
    function afterInvariant() public {
        if (robbed) repairBothEnds();
        drain();
        for (uint256 i; i < USERS; i++) {
            unblockAndPay(user(i));
            for (uint256 day; debt[user(i)] > 0 && day < 100; day++) {
                pass(25 hours);
                unblockAndPay(user(i));
            }
        }
        vm.assertEq(vault.totalOwed(), 0, "debts remain");
        assertAllPromises();
    }

    /// @dev The random runs have no base fee.
    function testContestsAtAHighBaseFeeKeepThePromises() public {
        for (uint256 seed; seed < 8; seed++) {
            contestAtAHighBaseFee(seed);
            assertAllPromises();
            invariantRulesOfDeliveryAreFollowed();
            drain();
        }
        vm.assertTrue(reached["part excused by an earlier fee"] > 0, "never reached: an excused part");
        vm.assertTrue(reached["part too small"] > 0, "never reached: a part that is too small");
    }

    /// @dev Guards against runs that hold only because nothing happens in them.
    function testRunsReachTheHardCases() public {
        bytes4[] memory all = actions();
        for (uint256 step; step < 400; step++) {
            uint256 seed = uint256(keccak256(abi.encode(step, stolenKeys())));
            (bool ok,) = address(this).call(abi.encodeWithSelector(all[seed % all.length], seed));
            vm.assertTrue(ok, "an action reverted");
        }
        afterInvariant();
        invariantRulesOfDeliveryAreFollowed();

        assertReached(["mint", "release", "expired", "refused", "refund"]);
        assertReached(["debt", "debt paid", "vault could not pay", "starved", "bad signatures"]);
        assertReached(
            [
                "capped lane left short",
                "expired past the daily cap",
                "hog refused",
                "day nearly spent",
                "day rolled over"
            ]
        );
        vm.assertTrue(reached["moved with debts"] > 0, "never reached: moved with debts");
        vm.assertTrue(reached["debt paid in part"] > 0, "never reached: debt paid in part");
        assertReached(["combined payout", "combined payout refused", "part", "short mints", "short payouts"]);
        if (stolenKeys() < 3) {
            return vm.assertTrue(reached["out of turn"] + reached["part too small"] > 0, "never reached: a turn");
        }
        assertReached(["forged mint", "forged skip", "forged payout", "forged debt", "mixed batch"]);
        assertReached(["repair", "second repair", "void", "debt voided", "refund voided"]);
    }

    /// @dev Tells forge what to call.
    function targetSelectors() public view returns (FuzzSelector[] memory targets) {
        targets = new FuzzSelector[](1);
        targets[0] = FuzzSelector(address(this), actions());
    }

    function targetContracts() public view returns (address[] memory targets) {
        targets = new address[](1);
        targets[0] = address(this);
    }

    /// @dev An action that is listed twice is twice as likely.
    function actions() private pure returns (bytes4[] memory list) {
        bytes4[24] memory all = [
            this.deposits.selector,
            this.deposits.selector,
            this.burns.selector,
            this.relayedDeposit.selector,
            this.relayedBurn.selector,
            this.changeLists.selector,
            this.changeLists.selector,
            this.gift.selector,
            this.changeDailyCap.selector,
            this.wait.selector,
            this.wait.selector,
            this.wait.selector,
            this.deliverHonestly.selector,
            this.deliverCrookedly.selector,
            this.deliverCrookedly.selector,
            this.overload.selector,
            this.contest.selector,
            this.deliverStarved.selector,
            this.deliverInOutage.selector,
            this.steal.selector,
            this.steal.selector,
            this.repair.selector,
            this.stealTheAdminKey.selector,
            this.move.selector
        ];
        list = new bytes4[](all.length);
        for (uint256 i; i < all.length; i++) {
            list[i] = all[i];
        }
    }

    function drain() private {
        for (bool rested; !isDrained(vault) || !isDrained(minter);) {
            bool moved = check(minter, latestBatch(minter));
            signOutboxes();
            moved = check(vault, latestBatch(vault)) || moved;
            vm.assertTrue(moved || !rested, "transfers are stuck, though the caps have refilled");
            rested = !moved;
            pass(moved ? 40 : 25 hours);
        }
        vm.assertEq(inFlight(), 0, "P3: transfers are in flight, though both inboxes are drained");
    }

    function isDrained(Endpoint to) private view returns (bool drained) {
        drained = true;
        for (uint8 lane; lane < 3; lane++) {
            drained = drained && to.cursors()[lane].count == Wire.count(queued[otherThan(to)][lane]);
        }
    }

    function assertAllPromises() private view {
        invariantP1DepositIsMintedOrRefundedOnce();
        invariantP2BurnIsReleasedOnceToItsRecipient();
        invariantP3BackingCoversSupply();
        invariantP4ThiefMovesNothingOrAtMostTheCap();
    }

    function assertKept(uint256 number) private view {
        vm.assertTrue(bytes(breach[number]).length == 0, breach[number]);
    }

    function assertReached(string[5] memory cases) private view {
        for (uint256 i; i < cases.length; i++) {
            vm.assertTrue(reached[cases[i]] > 0, string.concat("never reached: ", cases[i]));
        }
    }

    /// @dev A cap that let nothing through would also be kept.
    function assertCapIsNotTooTight(Endpoint end) private view {
        uint256 least = Math.saturatingSub(dailyCap[end], spentSince(end, vm.getBlockTimestamp() - 25 hours));
        vm.assertLe(least, end.allowance().dailyRoom[0], "P4: spending still counts after 25 hours");
    }

    /// @dev What is in flight toward `to`, from the two ledgers' state alone.
    function undelivered(Endpoint to) private view returns (uint256 value) {
        for (uint256 lane; lane < 3; lane++) {
            value += otherThan(to).outbox()[lane].value - to.cursors()[lane].value;
        }
    }
}

contract NoStolenKeyTest is Promises {
    function stolenKeys() internal pure override returns (uint256) {
        return 0;
    }
}

contract OneStolenKeyTest is Promises {
    function stolenKeys() internal pure override returns (uint256) {
        return 1;
    }
}

contract TwoStolenKeysTest is Promises {
    function stolenKeys() internal pure override returns (uint256) {
        return 2;
    }
}

contract ThreeStolenKeysTest is Promises {
    function stolenKeys() internal pure override returns (uint256) {
        return 3;
    }
}
