// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {ISlot} from "../src/interfaces/ISlot.sol";
import {Fixture} from "./support/Fixture.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Delivery} from "./support/Wire.sol";

/// @notice Who gets the Minter's one delivery of a block.
contract SlotTest is AtMinter {
    ISlot private slot;

    function setUp() public override {
        super.setUp();
        slot = minter.slot();
        govern(inbox, abi.encodeCall(IInbox.setCheckpointSize, 7)); // So four entries are a full delivery.
        vm.roll(600);
    }

    function testTakesOneDeliveryABlockAndAnyoneMayFillIt() public {
        for (uint256 i; i < 20; i++) {
            succeeds(mallory, 4);
            fails(coordinator, 4, err(ISlot.AlreadyDeliveredInThisBlock.selector));
            mine(1);
        }
    }

    function testTheSlotItselfRefusesASecondDeliveryWhateverItsEndChecked() public {
        succeeds(mallory, 4);
        vm.expectRevert(err(ISlot.AlreadyDeliveredInThisBlock.selector));
        vm.prank(address(minter));
        slot.take(mallory, 4);
    }

    function testALoserPaysLittle() public {
        succeeds(mallory, 4);
        Delivery memory late = signed(inLane(0, toBob(200, UNIT)));
        vm.expectRevert(err(ISlot.AlreadyDeliveredInThisBlock.selector));
        minter.deliver{gas: 10_000}(late.attestations, late.runs);
    }

    function testBurnsPausesAndEmptyDeliveriesLeaveTheBlockFree() public {
        fails(mallory, 0, err(IDelivery.NothingDelivered.selector));
        burn(alice, bob, UNIT);
        pause(minter);
        resume(minter);
        succeeds(mallory, 1);
    }

    function testEachListedCoordinatorHasARationOfShortDeliveriesAndStrangersShareOne() public {
        address[3] memory callers = [coordinator, standby, mallory];
        for (uint256 i; i < callers.length; i++) {
            vm.roll(600 + i);
            succeeds(callers[i], 3);
        }
        vm.roll(604);
        fails(coordinator, 3, err(ISlot.ShortDeliveryTooSoon.selector, 605));
        vm.roll(605);
        succeeds(coordinator, 3);
        vm.roll(613);
        vm.assertEq(slot.nextShortAt(bob), 614);
        fails(bob, 3, err(ISlot.ShortDeliveryTooSoon.selector, 614));
        vm.roll(614);
        succeeds(bob, 3);
    }

    function testOnlyWhatIsConsumedCountsAsFull() public {
        succeeds(mallory, 1);
        mine(1);
        Delivery memory cut = limited(signed(inLane(0, toBob(4, UNIT))), 3);
        vm.expectPartialRevert(ISlot.ShortDeliveryTooSoon.selector);
        submitAs(mallory, minter, cut);
        submitAs(mallory, minter, signed([toBob(2, UNIT), toBob(1, 2_000e6), toBob(1, MAX_AMOUNT)]));
    }

    function testATurnIsKeptByFullDeliveriesAndEndsAfterSixBlocks() public {
        vm.assertEq(reserve(coordinator), 606);
        for (vm.roll(606); vm.getBlockNumber() < 612; mine(1)) {
            fails(standby, 4, err(ISlot.BlockReserved.selector, coordinator));
            if (vm.getBlockNumber() % 2 == 1) succeeds(coordinator, 4);
        }
        succeeds(mallory, 4);
    }

    function testAnIdleRogueWastesTwoBlocksInTwelveOfACoordinatorThatReserves() public {
        uint256 wasted;
        for (; vm.getBlockNumber() < 648; mine(1)) {
            if (slot.nextReserveAt(standby) <= vm.getBlockNumber()) reserve(standby);
            if (slot.nextReserveAt(coordinator) <= vm.getBlockNumber()) reserve(coordinator);
            if (!tries(coordinator, inLane(0, toBob(4, UNIT)))) wasted++;
        }
        vm.assertEq(wasted, 8);
    }

    function testAShortDeliveryEndsATurnAndSpendsNoRation() public {
        reserve(coordinator);
        vm.roll(605);
        succeeds(coordinator, 1);
        mine(1);
        succeeds(coordinator, 1);
        mine(1);
        succeeds(mallory, 4);
        vm.assertEq(slot.nextShortAt(coordinator), 610);
    }

    function testTurnsQueueAndEachCoordinatorHasOneToCome() public {
        vm.assertEq(abi.encode(reserve(standby), reserve(coordinator)), abi.encode(606, 612));
        vm.roll(605);
        vm.expectRevert(err(ISlot.ReservedTooSoon.selector, 606));
        reserve(standby);
        vm.expectRevert(err(ISlot.NotListed.selector, mallory));
        reserve(mallory);
        mine(1);
        vm.assertEq(reserve(standby), 618);
    }

    /// @dev A stranger and a listed rogue come first in every block, with full deliveries of an endless lane 1.
    function testAStrangerWhoPaysForAnOverloadGetsNoBlockThatACoordinatorNeeds() public {
        playOverload(false);
    }

    function testARogueWhoReservesTooGetsHalfOfTheBlocks() public {
        playOverload(true);
    }

    function playOverload(bool rogueReserves) private {
        (uint256 served, uint256 servedAt) = (0, 600);
        for (; vm.getBlockNumber() < 720; mine(1)) {
            uint256 number = vm.getBlockNumber();
            if (rogueReserves && slot.nextReserveAt(standby) <= number) reserve(standby);
            if (slot.nextReserveAt(coordinator) <= number) reserve(coordinator);
            if (tries(mallory, inLane(1, toBob(4, 2_000e6))) || tries(standby, inLane(1, toBob(4, 2_000e6)))) continue;
            vm.assertTrue(tries(coordinator, inLane(0, toBob(4, UNIT))));
            vm.assertLe(number - servedAt, 12, "the wait of lane 0");
            (served, servedAt) = (served + 1, number);
        }
        vm.assertGe(served, rogueReserves ? 54 : 114, "blocks of 120");
    }

    function testAStolenAdminKeyCannotBookMoreThanNineTurnsAhead() public {
        for (uint160 i = 1; i <= 10; i++) {
            callAs(admin, address(slot), abi.encodeCall(ISlot.setListed, (address(i), true)));
            if (i == 10) vm.expectRevert(err(ISlot.NoFreeTurn.selector));
            reserve(address(i));
            callAs(admin, address(slot), abi.encodeCall(ISlot.setListed, (address(i), false)));
        }
    }

    function testTheAdminListsAtMostEight() public {
        vm.startPrank(admin);
        slot.setListed(standby, false);
        vm.assertEq(abi.encode(slot.coordinators()), abi.encode(32, 1, coordinator));
        for (uint160 i = 1; i <= 8; i++) {
            if (i == 8) vm.expectRevert(err(ISlot.TooManyCoordinators.selector));
            slot.setListed(address(i), true);
        }
    }

    function reserve(address caller) private returns (uint64) {
        vm.prank(caller);
        return slot.reserve();
    }

    function tries(address caller, bytes[3] memory entries) private returns (bool ok) {
        bytes memory call = callOf(minter, signed(entries));
        vm.prank(caller);
        (ok,) = address(minter).call(call);
    }

    function succeeds(address caller, uint256 entries) private {
        submitAs(caller, minter, signed(inLane(0, toBob(entries, UNIT))));
    }

    function fails(address caller, uint256 entries, bytes memory reason) private {
        Delivery memory delivery = signed(inLane(0, toBob(entries, UNIT)));
        vm.expectRevert(reason);
        submitAs(caller, minter, delivery);
    }
}

contract ArbitrumTest is Fixture {
    /// @dev On Arbitrum, `block.number` is the parent chain's, and stays the same for many blocks.
    function testTheLedgersOwnBlocksCount() public {
        vm.etch(address(100), hex"fe");
        deployBridge(address(dollar));
        startLanes();
        for (uint256 number = 7; number < 20; number += 5) {
            vm.mockCall(address(100), abi.encodeWithSignature("arbBlockNumber()"), abi.encode(number));
            deposit(alice, bob, UNIT);
            submitAs(coordinator, minter, honestDelivery(minter));
            vm.assertEq(
                abi.encode(vault.outbox(0).blockNumber, minter.inbox().cursor(0).blockNumber),
                abi.encode(number, number)
            );
        }
    }
}
