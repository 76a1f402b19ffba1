// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IFilling} from "../../src/interfaces/IFastDeposits.sol";
import {IMint} from "../../src/interfaces/IMint.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IForwarder} from "../../src/interfaces/IOnward.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Position, Tally} from "../../src/interfaces/Types.sol";
import {Fast} from "../support/Fast.sol";
import {Token} from "../support/Interfaces.sol";
import {Orders} from "../support/Orders.sol";
import {Vm, vm} from "../support/Vm.sol";
import {Entry, Wire} from "../support/Wire.sol";
import {Run} from "./Run.sol";

/// @notice Two routes with one dollar, and books of what each must hold. Actions work on one route at a time, through the
/// fixture's `vault` and `minter`.
/// @dev The fixture deploys both for Brindle's chain ID. So each route knows the other as Brindle, and its own Minter
/// is told that it is on Cedar while it takes burns.
abstract contract Network is Run, Fast, Orders {
    /// @dev A transfer under way. The last three fields are for deposits, and `lot` is zero unless it is fast.
    struct Item {
        Entry entry;
        address refundTo;
        uint40 deadline;
        bytes32 lot;
    }

    /// @dev An outbox's lane, whose `items` are delivered up to `next`. Only `sent` leaves out what a thief has forged.
    struct Lane {
        Position sent;
        Item[] items;
        uint256 next;
        mapping(uint64 chunk => uint256) voids;
    }

    struct Fill {
        address filler;
        uint96 unpaid;
    }

    /// @param lanes By the side that sends.
    /// @param lots All that a filler may have seen. `first` is zero for one that a reorg has dropped.
    /// @param loss Zero until a wind-down.
    struct Route {
        IVault vault;
        IMinter minter;
        IForwarder forwarder;
        Lane[2][2] lanes;
        mapping(address account => uint256) tokens;
        mapping(address account => uint256) owed;
        IEscrow.Ratio loss;
        IFilling.Lot[] lots;
        mapping(bytes32 lot => bytes32) terms;
        mapping(bytes32 lot => Fill) fills;
        IForwarder.Parcel[] parcels;
        mapping(uint256 parcel => uint256) waiting;
    }

    uint256 internal constant CEDAR = 1003;
    uint256 internal constant LANES_USED = 2;
    uint256 internal constant USERS = 3;
    uint256 private constant FIRST_KEY = 0x5eed;

    Route[2] internal routes;
    uint256 internal here;
    /// @dev The users, and then the fillers and the collector.
    address[] internal people;
    /// @dev Also of the Escrows and the Forwarders.
    mapping(address account => uint256) internal dollars;

    /// @dev An action on either route. Whatever then differs from the books breaks `rule`.
    modifier step(uint256 seed, string memory rule) {
        shake(seed);
        pass(12);
        turnTo(draw(0, 1));
        _;
        compare(rule);
    }

    function setUp() public virtual override {
        super.setUp();
        for (uint256 i; i < USERS; i++) {
            people.push(vm.addr(FIRST_KEY + i));
        }
        people.push(filler);
        people.push(rival);
        people.push(collector);

        openRoute(routes[0]);
        deployBridge(address(dollar));
        startLanes();
        openRoute(routes[1]);
        for (uint256 i; i < 2; i++) {
            IForwarder.Route[] memory other = new IForwarder.Route[](1);
            other[0] = IForwarder.Route(uint40(BRINDLE), routes[1 - i].vault.inbox());
            govern(routes[i].forwarder, abi.encodeCall(IForwarder.setRoutes, other));
        }
        for (uint256 i; i < people.length; i++) {
            dollars[people[i]] = dollar.balanceOf(people[i]);
        }
    }

    function route() internal view returns (Route storage) {
        return routes[here];
    }

    function turnTo(uint256 index) internal {
        (here, vault, minter) = (index, routes[index].vault, routes[index].minter);
        (escrow, mint) = (IEscrow(address(vault.custodian())), IMint(address(minter.custodian())));
        backed = Token(address(mint));
    }

    function isWindingDown(Route storage r) internal view returns (bool) {
        return r.loss.claims != 0;
    }

    function hasItems(uint256 side, uint256 lane) internal view returns (bool) {
        return route().lanes[side][lane].next < route().lanes[side][lane].items.length;
    }

    function shareOf(uint256 amount) internal view returns (uint256) {
        return isWindingDown(route()) ? amount * route().loss.assets / route().loss.claims : amount;
    }

    function anyKey() internal returns (uint256) {
        return FIRST_KEY + draw(0, USERS - 1);
    }

    function anyUser() internal returns (address) {
        return vm.addr(anyKey());
    }

    function anyLane() internal returns (uint256) {
        return oneIn(6) ? 1 : 0;
    }

    function anyAmount(uint256 lane) internal returns (uint40) {
        return uint40(lane * 1_000e6 + draw(UNIT, 50e6));
    }

    function timeIn(uint256 secs) internal view returns (uint40) {
        return uint40(vm.getBlockTimestamp() + secs);
    }

    function moveDollars(address from, address to, uint256 amount) internal {
        dollars[from] -= amount;
        dollars[to] += amount;
    }

    function moveTokens(address from, address to, uint256 amount) internal {
        route().tokens[from] -= amount;
        route().tokens[to] += amount;
    }

    function queue(Route storage r, uint256 side, Item memory item) internal {
        Lane storage lane = r.lanes[side][Wire.laneOf(item.entry.amount)];
        lane.sent = Wire.fold(lane.sent, Wire.pack(item.entry));
        lane.items.push(item);
    }

    /// @dev Books a burn or a refund.
    function queuePayout(Entry memory entry) internal {
        queue(route(), MINTER, Item(entry, address(0), 0, 0));
    }

    /// @dev Makes a call that must be refused with `expected`, or must go through if that is zero.
    function mustEnd(bytes4 expected, string memory rule, address caller, address target, bytes memory call)
        internal
        returns (Vm.Log[] memory logs)
    {
        bytes memory refusal;
        (refusal, logs) = attempt(caller, target, call, gasleft());
        check(bytes4(refusal) == expected, rule, "a call was wrongly made or refused");
    }

    function compare(string memory rule) internal {
        for (uint256 i; i < people.length; i++) {
            check(holdsItsDollars(people[i]), rule, "someone has the wrong dollars");
        }
        for (uint256 i; i < 2; i++) {
            turnTo(i);
            compareRoute(routes[i], rule);
            uint256 booked = escrow.booked();
            check(booked == escrow.held() && mint.isSound(), "Routes", "a custodian's books are wrong");
            bool isBacked = isWindingDown(routes[i]) ? booked >= shareOf(claims()) : booked == claims();
            check(isBacked, "Routes", "an Escrow does not back its own route's claims");
        }
    }

    function compareRoute(Route storage r, string memory rule) private {
        for (uint256 i; i < people.length; i++) {
            check(backed.balanceOf(people[i]) == r.tokens[people[i]], rule, "someone has the wrong tokens");
            check(escrow.owed(people[i]) == r.owed[people[i]], rule, "someone is owed the wrong amount");
        }
        check(holdsItsDollars(address(escrow)), rule, "an Escrow has the wrong dollars");
        check(holdsItsDollars(address(r.forwarder)), rule, "a Forwarder has the wrong dollars");
        check(holdsItsDollars(address(vault)), rule, "dollars stay in a Vault");
        for (uint8 i; i < 2 * LANES_USED; i++) {
            bytes32 hash = endOf(i % 2).outbox(i / 2).hash;
            check(hash == r.lanes[i % 2][i / 2].sent.hash, rule, "an outbox differs from what was sent");
        }
    }

    function holdsItsDollars(address account) private view returns (bool) {
        return dollar.balanceOf(account) == dollars[account];
    }

    /// @dev Gives everyone money, and brings lane 0 near the end of its first chunk in both directions.
    function openRoute(Route storage r) private {
        (r.vault, r.minter, r.forwarder) = (vault, minter, IForwarder(vault.parts().forwarder));
        for (uint256 i; i < people.length; i++) {
            back(people[i], MAX_AMOUNT);
            fund(people[i], MAX_AMOUNT);
        }
        bytes memory payments;
        for (uint256 i; i < 245; i++) {
            payments = bytes.concat(payments, Wire.payment(people[0], UNIT));
        }
        for (uint256 side; side < 2; side++) {
            vm.recordLogs();
            sendMany(endOf(side), people[0], batchOf(0, payments));
            noteQueued();
            relay(endOf(1 - side));
            for (uint8 lane; lane < LANES_USED; lane++) {
                Tally memory sent = endOf(side).outbox(lane);
                r.lanes[side][lane].sent = Position(sent.count, sent.hash);
            }
        }
        for (uint256 i; i < people.length; i++) {
            r.tokens[people[i]] = backed.balanceOf(people[i]);
        }
        dollars[address(escrow)] = escrow.held();
    }
}
