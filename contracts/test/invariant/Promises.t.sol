// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {BURN, DEPOSIT} from "../../src/interfaces/Types.sol";
import {Endpoint} from "../support/Interfaces.sol";
import {vm} from "../support/Vm.sol";
import {Thief} from "./Thief.sol";

/// @notice P1 to P4, checked after every step of random runs, each of which must then drain.
/// With three stolen keys, P1 and P2 are asked of the genuine transfers, and P3 allows for the loot until a repair.
/// `scripts/mutate --bugs` shows that each can fail.
abstract contract Promises is Thief {
    struct FuzzSelector {
        address addr;
        bytes4[] selectors;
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
        }
    }

    function invariantP3BackingCoversSupply() public view {
        uint256 backing = dollar.balanceOf(address(vault));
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
        for (bool rested; inFlight() > 0;) {
            bool moved = check(minter, latestBatch(minter));
            signOutboxes();
            moved = check(vault, latestBatch(vault)) || moved;
            vm.assertTrue(moved || !rested, "transfers are stuck, though the caps have refilled");
            rested = !moved;
            pass(moved ? 40 : 25 hours);
        }
        for (uint256 i; i < USERS; i++) {
            unblockAndPay(user(i));
        }
        vm.assertEq(vault.totalOwed(), 0, "debts remain");
        assertAllPromises();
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
        assertReached(["lane behind", "backlog left out", "hog refused", "day nearly spent", "day rolled over"]);
        if (stolenKeys() < 3) return;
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
        bytes4[20] memory all = [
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
            this.deliverStarved.selector,
            this.deliverInOutage.selector,
            this.steal.selector,
            this.steal.selector,
            this.repair.selector
        ];
        list = new bytes4[](all.length);
        for (uint256 i; i < all.length; i++) {
            list[i] = all[i];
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
        vm.assertLe(least, end.allowance().dailyLeft, "P4: spending still counts after 25 hours");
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
