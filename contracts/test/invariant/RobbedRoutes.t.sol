// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "../../src/interfaces/IInbox.sol";
import {BURN, DEPOSIT, ONWARD_BURN, ONWARD_DEPOSIT, REFUND} from "../../src/interfaces/Types.sol";
import {vm} from "../support/Vm.sol";
import {Entry} from "../support/Wire.sol";
import {TwoRoutes} from "./TwoRoutes.sol";

/// @notice Low caps, and a thief with three keys whom nobody stops. It changes true entries and adds its own, and signs
/// the rest of each lane again. The books follow every entry as it is delivered, so they say exactly what the thief gets.
/// forge-config: default.invariant.runs = 10
contract RobbedRoutesTest is TwoRoutes {
    uint64 private constant LOW_DAILY_CAP = 312_500e6;
    uint64 private constant LOW_BURST_CAP = 280_000e6;
    /// @dev The thief forges no more than this on a route, so that its Escrow can pay every entry.
    uint256 private constant MOST_FORGED = 900_000e6;

    uint256[2] private forged;

    function setUp() public override {
        super.setUp();
        pass(26 hours);
        for (uint256 i; i < 4; i++) {
            turnTo(i / 2);
            bytes memory call = abi.encodeCall(IInbox.lowerCaps, caps(LOW_DAILY_CAP, LOW_BURST_CAP));
            callAs(admin, address(endOf(i % 2).inbox()), call);
        }
    }

    /// @dev On the first route it robs the Minter, and on the second the Vault, so that either can spend a day's cap.
    function steal(uint256 seed) public step(seed, "P4") {
        uint256 side = oneIn(8) ? 1 - here : here;
        for (uint256 n = draw(11, 15); n > 0; n--) {
            forge(side, 1, uint40(draw(20_000e6, 25_000e6)));
        }
        for (uint256 n; n < 4; n++) {
            if (n == 3) forgeTheRest(side);
            if (side == VAULT) mintSome(mallory, true);
            else paySome(mallory, true);
            pass(draw(0, 20));
        }
    }

    /// @dev Keeps the headers of waiting deposits, and makes each one unit to the thief.
    function tamper(uint256 seed) public step(seed, "P4") {
        Lane storage lane = route().lanes[VAULT][0];
        for (uint256 i = lane.next; i < lane.items.length; i++) {
            if (!oneIn(4)) continue;
            Item storage item = lane.items[i];
            (item.entry.recipient, item.entry.amount) = (people[0], 1);
            if (route().fills[item.lot].unpaid != 0) reached["filled lot tampered with"]++;
        }
    }

    function waitADay(uint256 seed) public step(seed, "P4") {
        if (oneIn(3)) pass(draw(22 hours, 26 hours));
    }

    function invariantThreeKeysGetOnlyWhatTheBooksAndTheCapsAllow() public view {
        string[6] memory rules = ["P4", "Fills", "Fees", "Rows", "Onward", "Routes"];
        for (uint256 i; i < rules.length; i++) {
            assertKept(rules[i]);
        }
    }

    /// @dev Nothing that was forged has stopped a lane for longer than the caps do.
    function afterInvariant() public {
        for (uint256 i; i < 4; i++) {
            turnTo(i / 2);
            for (uint256 rounds; hasItems(i % 2, 0) || hasItems(i % 2, 1); rounds++) {
                vm.assertTrue(rounds < 20, "Routes: a lane has stopped");
                pass(26 hours);
                if (i % 2 == VAULT) mintSome(mallory, true);
                else paySome(mallory, true);
            }
        }
        emptyForwarders();
        compare("Routes");
        invariantThreeKeysGetOnlyWhatTheBooksAndTheCapsAllow();
    }

    function testRunsReachTheHardCases() public {
        play(250);
        afterInvariant();
        assertReached(["daily cap spent", "burst cap spent", "cap stops a fast deposit", "cap stops an onward burn"]);
        assertReached(["repaid", "filled and expired", "filled lot tampered with", "row paid by another"]);
        assertReached(["second leg minted", "second leg refunded", "given back", "fee that cannot be paid"]);
    }

    function isNearCaps() internal pure override returns (bool) {
        return true;
    }

    function actions() internal pure override returns (bytes memory) {
        return abi.encodePacked(super.actions(), this.steal.selector, this.tamper.selector, this.waitADay.selector);
    }

    /// @dev Takes what is kept for lane 0 to the last unit, once little else is left.
    function forgeTheRest(uint256 side) private {
        uint256 left = endOf(1 - side).dailyRoom(0);
        for (uint256 part; left != 0 && left < 60_000e6; left -= part) {
            part = left < 1_000e6 ? left : 1_000e6;
            forge(side, 0, uint40(part));
        }
    }

    function forge(uint256 side, uint256 lane, uint40 amount) private {
        if (forged[here] + amount > MOST_FORGED) return;
        forged[here] += amount;
        Entry memory entry = Entry(BURN, address(0), 0, people[0], amount);
        if (side == VAULT) {
            (entry.kind, entry.sender) = (oneIn(3) ? ONWARD_DEPOSIT : DEPOSIT, people[0]);
            entry.detail = lane == 1 && oneIn(5) ? 0 : timeIn(26 hours);
        } else if (!oneIn(4)) {
            (entry.kind, entry.sender, entry.detail) = (oneIn(6) ? REFUND : ONWARD_BURN, people[0], uint40(BRINDLE));
        }
        Item memory item = Item(entry, entry.sender, entry.detail, 0);
        if (entry.kind == DEPOSIT && oneIn(2)) putInLot(item, bytes32(draw(1, type(uint128).max)), 1);
        route().lanes[side][lane].items.push(item);
    }
}
