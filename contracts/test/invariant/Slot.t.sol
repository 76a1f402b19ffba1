// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ISlot} from "../../src/interfaces/ISlot.sol";
import {Config, DEPOSIT, InboxConfig} from "../../src/interfaces/Types.sol";
import {vm} from "../support/Vm.sol";
import {Entry, Wire} from "../support/Wire.sol";
import {Run} from "./Run.sol";

/// @notice Listed coordinators and strangers race for the Minter's blocks. The books apply `ISlot`'s three rules a block
/// at a time.
contract SlotTurnsTest is Run {
    uint32 private constant FULL = 3;
    uint256 private constant RIVALS = 5;

    ISlot private slot;
    mapping(address => bool) private isListed;
    /// @dev Strangers share the zero address.
    mapping(address => uint256) private nextShortAt;
    mapping(address => uint256) private turnBeginsAt;
    mapping(uint256 firstBlock => address) private reserved;
    /// @dev Who has this block, and how many blocks of the turn have passed since its last full delivery.
    address private holder;
    uint256 private idleBlocks;
    bool private isTaken;
    uint256 private minted;

    function setUp() public override {
        super.setUp();
        slot = minter.slot();
        isListed[coordinator] = isListed[standby] = true;
    }

    /// @dev A few blocks, in each of which some rivals try to deliver. The holder of a turn usually tries.
    function race(uint256 seed) public action(seed) {
        for (uint256 blocks = draw(1, 4); blocks > 0; blocks--) {
            nextBlock();
            for (uint256 n = draw(0, 2); n > 0; n--) {
                tryDelivery(holder != address(0) && oneIn(2) ? holder : anyRival(), oneIn(2) ? FULL : draw(1, FULL + 1));
            }
        }
    }

    function reserve(uint256 seed) public action(seed) {
        (address caller, uint256 number) = (anyRival(), vm.getBlockNumber());
        bytes4 expected;
        if (!isListed[caller]) expected = ISlot.NotListed.selector;
        else if (number < turnBeginsAt[caller]) expected = ISlot.ReservedTooSoon.selector;
        bytes4 refusal = errorOf(caller, address(slot), abi.encodeCall(ISlot.reserve, ()));
        check(refusal == expected, "Slot", "a turn was wrongly given or refused");
        if (expected != 0) return;

        uint256 first = number - number % 6 + 6;
        for (; reserved[first] != address(0); first += 6) {
            reached["queued for a turn"]++;
        }
        (reserved[first], turnBeginsAt[caller]) = (caller, first);
        check(slot.holderAt(uint64(first)) == caller, "Slot", "a coordinator did not get the first free turn");
        check(first <= number + 6 * RIVALS, "Slot", "rivals kept a coordinator waiting for more than a turn each");
    }

    function changeList(uint256 seed) public action(seed) {
        address rival = anyRival();
        isListed[rival] = oneIn(2);
        callAs(admin, address(slot), abi.encodeCall(ISlot.setListed, (rival, isListed[rival])));
    }

    function moveOn(uint256 seed) public action(seed) {
        if (oneIn(8)) move();
    }

    function invariantSlotFollowsItsRules() public view {
        assertKept("Slot");
        vm.assertEq(backed.totalSupply(), minted, "Slot: the wrong deliveries were made");
        if (!isTaken) vm.assertEq(slot.holderAt(uint64(vm.getBlockNumber())), holder);
        for (uint160 i; i < RIVALS; i++) {
            address rival = address(uint160(coordinator) + i);
            vm.assertEq(slot.nextShortAt(rival), nextShortAt[rationOf(rival)], "Slot: nextShortAt is wrong");
            vm.assertEq(slot.nextReserveAt(rival), turnBeginsAt[rival], "Slot: nextReserveAt is wrong");
        }
    }

    function testRunsReachTheHardCases() public {
        play(300);
        invariantSlotFollowsItsRules();
        assertReached(["second in a block", "reserved", "too soon", "short"]);
        assertReached(["turn renewed", "turn given up", "turn lapsed", "queued for a turn"]);
    }

    function inboxConfig(address end, address governance, Config memory c)
        internal
        view
        override
        returns (InboxConfig memory settings)
    {
        settings = super.inboxConfig(end, governance, c);
        settings.checkpointSize = 2 * FULL - 1;
    }

    function actions() internal pure override returns (bytes memory) {
        return bytes.concat(
            abi.encodePacked(this.race.selector, this.race.selector, this.race.selector, this.reserve.selector),
            abi.encodePacked(this.reserve.selector, this.changeList.selector, this.moveOn.selector)
        );
    }

    function nextBlock() private {
        idleBlocks = isTaken ? 0 : idleBlocks + 1;
        isTaken = false;
        mine(1);
        if (vm.getBlockNumber() % 6 == 0) (holder, idleBlocks) = (reserved[vm.getBlockNumber()], 0);
        if (holder == address(0) || idleBlocks < 2) return;
        delete holder;
        reached["turn lapsed"]++;
    }

    /// @dev The entries are spread over the lanes, since a delivery is full by their sum.
    function tryDelivery(address caller, uint256 count) private {
        bytes[3] memory entries;
        uint256 value;
        for (uint256 i; i < count; i++) {
            uint40 amount = oneIn(3) ? 1_001e6 : 1e6;
            bytes memory entry = Wire.pack(Entry(DEPOSIT, bob, uint40(vm.getBlockTimestamp()), bob, amount));
            entries[Wire.laneOf(amount)] = bytes.concat(entries[Wire.laneOf(amount)], entry);
            value += amount;
        }
        on(minter);
        bytes4 refusal = errorOf(caller, address(minter), callOf(minter, deliveryOf(minter, entries, QUORUM)));
        (bytes4 expected, string memory situation) = judge(caller, count >= FULL);
        check(refusal == expected, "Slot", "a delivery was wrongly taken or refused");
        reached[situation]++;
        if (expected == 0) (isTaken, minted) = (true, minted + value);
    }

    function judge(address caller, bool isFull) private returns (bytes4, string memory) {
        if (isTaken) return (ISlot.AlreadyDeliveredInThisBlock.selector, "second in a block");
        if (holder != address(0) && holder != caller) return (ISlot.BlockReserved.selector, "reserved");
        if (isFull) return (0, holder == caller ? "turn renewed" : "full");
        if (holder == caller) {
            delete holder;
            return (0, "turn given up");
        }
        if (vm.getBlockNumber() < nextShortAt[rationOf(caller)]) {
            return (ISlot.ShortDeliveryTooSoon.selector, "too soon");
        }
        nextShortAt[rationOf(caller)] = vm.getBlockNumber() + (isListed[caller] ? 5 : 12);
        return (0, "short");
    }

    function rationOf(address caller) private view returns (address) {
        return isListed[caller] ? caller : address(0);
    }

    function anyRival() private returns (address) {
        return address(uint160(coordinator) + uint160(draw(0, RIVALS - 1)));
    }
}
