// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {Offer} from "../src/interfaces/IFastDeposits.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMint} from "../src/interfaces/IMint.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IForwarder, IOnwardBurns, IOnwardDeposits} from "../src/interfaces/IOnward.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IPermanent} from "../src/interfaces/IPermanent.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Batch, BURN, ONWARD_BURN, ONWARD_DEPOSIT} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {Reenterer} from "./support/Reenterer.sol";
import {bound, err, Vm, vm} from "./support/Vm.sol";
import {Delivery, Entry, Wire} from "./support/Wire.sol";

/// @notice Two routes. The fixture's is the second, and the first is known only by its contracts on Ashgrove.
contract OnwardTest is Fixture {
    uint256 private constant BACKING = 1_000_000e6;
    uint40 private constant TO = uint40(BRINDLE);
    address private constant carol = address(0xca201);

    IVault private first;
    IEscrow private firstEscrow;
    IForwarder private forwarder;
    IForwarder.Parcel[] private parcels;

    receive() external payable {}

    function setUp() public override {
        super.setUp();
        back(alice, BACKING);
        (first, firstEscrow, forwarder) = (vault, escrow, IForwarder(vault.parts().forwarder));
        deployBridge(address(dollar));
        startLanes();
        setRoute(vault.inbox());
    }

    function testATransferEndsOnTheLastLedgerAndEachEscrowBacksItsOwn() public {
        release(onward(carol, bob, 100e6));
        vm.assertEq(dollar.balanceOf(address(forwarder)), 100e6);
        vm.assertEq(abi.encode(parcels[0]), abi.encode(parcelOf(abi.encodePacked(carol, bob, uint40(100e6)))));

        forward();
        uint40 deadline = uint40(vm.getBlockTimestamp() + 1 hours);
        vm.assertEq(queued[ASHGROVE][0], Wire.pack(Entry(ONWARD_DEPOSIT, carol, deadline, bob, 100e6)));
        relay(minter);
        vm.assertEq(backed.balanceOf(bob), 100e6);
        assertBooks(100e6, 100e6);

        vm.expectRevert(err(IForwarder.NothingWaiting.selector));
        forwarder.forward(TO, parcels);
        pass(1 hours + 1);
        vm.expectRevert(err(IForwarder.NothingWaiting.selector));
        forwarder.giveBack(parcels[0], 1);
    }

    function testASkippedSecondLegIsRefundedToItsOwnAddress() public {
        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (bob, true)));
        release(bytes.concat(onward(carol, bob, 100e6), onward(mallory, bob, 7e6)));
        forward();
        relay(minter);
        relay(vault);
        vm.assertEq(abi.encode(dollar.balanceOf(carol), dollar.balanceOf(mallory)), abi.encode(100e6, 7e6));
        assertBooks(107e6, 0);
    }

    function testAPausedClosedOrMissingRouteHoldsUpNothing(uint8 trouble) public {
        if (trouble % 3 == 0) pause(vault);
        if (trouble % 3 == 1) callAs(admin, address(vault), abi.encodeCall(IOnwardDeposits.closeDeposits, ()));
        if (trouble % 3 == 2) setRoute(IInbox(address(0)));
        release(bytes.concat(onward(carol, bob, 100e6), Wire.pack(Entry(BURN, address(0), 0, bob, 5e6))));
        vm.assertEq(dollar.balanceOf(bob), 5e6);

        bytes4[3] memory reasons =
            [IControls.BridgePaused.selector, IOnwardDeposits.DepositsClosed.selector, IForwarder.NoRoute.selector];
        vm.expectPartialRevert(reasons[trouble % 3]);
        forwarder.forward(TO, parcels);
        pass(1 hours);
        vm.expectPartialRevert(IForwarder.TooEarly.selector);
        forwarder.giveBack(parcels[0], 1);
        pass(1);
        forwarder.giveBack(parcels[0], type(uint256).max);
        vm.assertEq(dollar.balanceOf(carol), 100e6);
        assertBooks(105e6, 0);
    }

    /// @dev Parcels of any size, with transfers that the second route passes over, offered twice.
    /// forge-config: default.fuzz.runs = 32
    function testEveryTransferEndsOnce(uint256 seed) public {
        (uint256 count, uint256 total, uint256 sent) = (bound(seed, 1, 300), 0, 0);
        bytes memory entries;
        for (uint160 i; i < count; i++) {
            seed = uint256(keccak256(abi.encode(seed)));
            uint40 amount = seed % 8 == 0 ? uint40(UNIT) - 1 : uint40(UNIT + i);
            address recipient = seed % 8 == 1 ? address(minter) : bob;
            uint40 chainId = (seed >> 8) % 32 == 0 ? 7 : TO;
            entries =
                bytes.concat(entries, Wire.pack(Entry(ONWARD_BURN, address(0x10000 + i), chainId, recipient, amount)));
            total += amount;
            if (seed % 8 > 1 && chainId == TO) sent += amount;
        }
        release(entries);
        for (uint256 round; round < 2; round++) {
            vm.recordLogs();
            try forwarder.forward(TO, parcels) {} catch {}
            noteQueued();
        }
        if (sent != 0) relay(minter);
        vm.assertEq(backed.balanceOf(bob), sent);

        pass(1 hours + 1);
        for (uint256 i; i < parcels.length; i++) {
            if (forwarder.waiting(keccak256(abi.encode(parcels[i]))) != 0) {
                forwarder.giveBack(parcels[i], type(uint256).max);
            }
        }
        for (uint256 i; i < count; i++) {
            Entry memory entry = Wire.entryAt(entries, i);
            bool wentOn = entry.amount >= UNIT && entry.recipient == bob && entry.detail == TO;
            vm.assertEq(dollar.balanceOf(entry.sender), wentOn ? 0 : entry.amount);
        }
        assertBooks(total, sent);
    }

    function testALateRepeatedOrForgedParcelMovesNothingMore() public {
        release(onward(carol, bob, 100e6));
        pass(1 hours + 1);
        release(onward(carol, bob, 7e6));
        parcels.push(parcels[1]);
        parcels.push(parcelOf(abi.encodePacked(mallory, mallory, uint40(100e6))));
        Vm.Log[] memory logs = forward();
        vm.assertEq(abi.encode(escrow.held(), dollar.balanceOf(address(forwarder))), abi.encode(7e6, 100e6));
        vm.assertEq(logs[logs.length - 1].topics[1], keccak256(abi.encode(parcels[1])));
        vm.assertEq(logs[logs.length - 1].data, abi.encode(vault, 1, 1, 0));
    }

    function testARefusedRefundAddressStaysOwedAndStopsNoOther() public {
        release(bytes.concat(onward(carol, bob, 100e6), onward(mallory, bob, 7e6)));
        pass(1 hours + 1);
        dollar.blacklist(carol);
        vm.expectRevert();
        forwarder.giveBack(parcels[0], 3);
        forwarder.giveBack(parcels[0], 2);
        dollar.unBlacklist(carol);
        forwarder.giveBack(parcels[0], 3);
        vm.assertEq(abi.encode(dollar.balanceOf(carol), dollar.balanceOf(mallory)), abi.encode(100e6, 7e6));
    }

    function testIfTheTokenRefusesTheForwarderTheRefundAddressesArePaidOrOwed() public {
        dollar.blacklist(address(forwarder));
        dollar.blacklist(mallory);
        Vm.Log[] memory logs = release(bytes.concat(onward(carol, bob, 100e6), onward(mallory, bob, 7e6)));
        vm.assertEq(
            abi.encode(dollar.balanceOf(carol), firstEscrow.owed(mallory), parcels.length), abi.encode(100e6, 7e6, 0)
        );
        vm.assertEq(logs[2].topics[0], IVault.NotForwarded.selector);
        vm.assertEq(Wire.read(logs[logs.length - 1].data, 5 * 32, 32), 2, "the parked entry");
    }

    function testARefusedPayoutBesideAnOnwardBurnToTheSameAddressIsParkedAlone() public {
        dollar.blacklist(bob);
        release(bytes.concat(Wire.pack(Entry(BURN, address(0), 0, bob, 5e6)), onward(carol, bob, 100e6)));
        vm.assertEq(abi.encode(firstEscrow.owed(bob), parcels[0].first), abi.encode(5e6, 2));
    }

    function testAVoidTransferIsNeitherPaidNorHeld() public {
        IInbox.Repair memory plan = emptyPlan(first);
        plan.voids = new IInbox.VoidWord[](1);
        plan.voids[0] = IInbox.VoidWord(0, 0, 2);
        pause(first);
        repair(first, plan);
        resume(first);
        release(bytes.concat(onward(carol, bob, 1e6), onward(mallory, mallory, 20e6), onward(carol, bob, 300e6)));
        forward();
        assertBooks(301e6, 301e6);
        vm.assertEq(parcels[0].epoch, 1);
    }

    function testInAWindDownEachGoesOnWithItsShare() public {
        callAs(address(firstEscrow), address(dollar), abi.encodeCall(dollar.transfer, (address(this), BACKING / 3)));
        pause(first);
        govern(first, abi.encodeCall(IControls.windDown, ()));
        on(first);
        govern(
            firstEscrow,
            abi.encodeCall(IEscrow.shareLoss, (uint96(BACKING), signAll(firstEscrow.claimsDigest(BACKING), QUORUM)))
        );
        resume(first);

        release(bytes.concat(onward(carol, bob, 100e6), onward(carol, bob, 100e6)));
        forward();
        vm.assertEq(abi.encode(escrow.held(), dollar.balanceOf(address(forwarder))), abi.encode(2 * 66_666_666, 0));
    }

    function testASubmitterCannotChangeARefundAddress() public {
        Delivery memory delivery = deliveryOf(first, [onward(carol, bob, 100e6), "", ""], QUORUM);
        Wire.write(delivery.runs[0].segments, 1, 20, uint160(carol));
        Wire.write(delivery.runs[0].segments, 28, 20, 0);
        vm.expectRevert(err(IDelivery.HashMismatch.selector, 0));
        submit(first, delivery);
    }

    function testAPartOfARunIsDeliveredAndSpendsTheCaps() public {
        Delivery memory delivery =
            deliveryOf(first, [bytes.concat(onward(carol, bob, 1e6), onward(mallory, bob, 20e6)), "", ""], QUORUM);
        delivery.runs[0].limit = 1;
        submit(first, delivery);
        vm.assertEq(first.dailyRoom(0), DAILY_CAP - 1e6);
        submit(first, delivery);
        vm.assertEq(dollar.balanceOf(address(forwarder)), 21e6);

        delivery = deliveryOf(first, [onward(carol, bob, 1_000e6 + 1), "", ""], QUORUM);
        vm.expectRevert(err(IDelivery.EntryDoesNotFitLane.selector, 0, 3));
        submit(first, delivery);
    }

    function testARouteThatTakesOtherThanItSaysGetsNothing() public {
        release(onward(carol, bob, 100e6));
        vm.mockCall(
            address(vault), abi.encodePacked(IOnwardDeposits.depositOnward.selector), abi.encode(new uint256[](0))
        );
        vm.expectRevert(err(IForwarder.WrongAmountTaken.selector, 0, 100e6));
        forwarder.forward(TO, parcels);
    }

    function testTheCallerPaysTheSecondRoutesFeesAndGetsBackTheRest() public {
        govern(vault, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 1)));
        release(bytes.concat(onward(carol, bob, 100e6), onward(carol, bob, 5)));
        uint256 before = address(this).balance;
        forwarder.forward{value: 1 ether}(TO, parcels);
        vm.assertEq(abi.encode(before - address(this).balance, address(vault).balance), abi.encode(1 gwei, 1 gwei));
        vm.assertEq(dollar.allowance(address(forwarder), address(vault)), 0);
    }

    function testAForwarderStartsWithItsRoutesAndTakesNoGifts() public {
        IForwarder.Route[] memory routes = new IForwarder.Route[](1);
        routes[0] = IForwarder.Route(TO, vault.inbox());
        IForwarder fresh = IForwarder(deploy("Forwarder", abi.encode(first.inbox(), dollar, routes)));
        vm.assertEq(address(fresh.routeTo(TO)), address(vault.inbox()));
        (bool isTaken,) = address(fresh).call{value: 1}("");
        vm.assertFalse(isTaken);
    }

    function testNothingEntersTheForwarderWhileItForwards() public {
        release(onward(carol, bob, 100e6));
        Reenterer caller = new Reenterer();
        caller.add(address(forwarder), abi.encodeCall(IForwarder.forward, (TO, parcels)));
        caller.add(address(forwarder), abi.encodeCall(IForwarder.giveBack, (parcels[0], 1)));
        vm.deal(address(caller), 1);
        vm.prank(address(caller));
        forwarder.forward{value: 1}(TO, parcels);
        vm.assertEq(caller.refusals(), 2);
    }

    function testARouteFollowsItsMoves() public {
        move();
        release(onward(carol, bob, 100e6));
        forward();
        assertBooks(100e6, 100e6);
    }

    function testOnlyTheVaultHoldsAndOnlyTheTimelockSetsRoutes() public {
        vm.expectRevert(err(IPermanent.NotEndpoint.selector, address(this)));
        forwarder.hold(0, 1, TO, new bytes(45));
        vm.expectPartialRevert(IGovernance.NotScheduled.selector);
        callAs(admin, address(forwarder), abi.encodeCall(IForwarder.setRoutes, new IForwarder.Route[](0)));
    }

    function testAnOnwardDepositGoesToTheLaneOfItsAmount() public {
        fund(alice, 60_000e6);
        bytes memory transfers = abi.encodePacked(
            carol, bob, uint40(30_000e6), carol, bob, uint40(MAX_AMOUNT + 1), mallory, bob, uint40(2_000e6)
        );
        vm.startPrank(alice);
        vm.expectRevert(err(IMinter.WrongChain.selector, 7, BRINDLE));
        vault.depositOnward(7, transfers);
        vm.expectRevert(err(IOutbox.MalformedBatch.selector));
        vault.depositOnward(BRINDLE, new bytes(44));
        vm.recordLogs();
        vm.assertEq(abi.encodePacked(vault.depositOnward(BRINDLE, transfers)), abi.encode(1));
        vm.stopPrank();
        noteQueued();
        relay(minter);
        vm.assertEq(backed.balanceOf(bob), 32_000e6);
    }

    function onward(address refundTo, address recipient, uint40 amount) private pure returns (bytes memory) {
        return Wire.pack(Entry(ONWARD_BURN, refundTo, TO, recipient, amount));
    }

    function parcelOf(bytes memory transfers) private view returns (IForwarder.Parcel memory) {
        return IForwarder.Parcel(0, 0, 1, TO, uint40(vm.getBlockTimestamp() + 1 hours), transfers);
    }

    function release(bytes memory entries) private returns (Vm.Log[] memory logs) {
        logs = deliver(first, deliveryOf(first, [entries, "", ""], QUORUM));
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] == IForwarder.Held.selector) {
                parcels.push(abi.decode(logs[i].data, (IForwarder.Parcel)));
            }
        }
    }

    function forward() private returns (Vm.Log[] memory) {
        vm.recordLogs();
        forwarder.forward(TO, parcels);
        return noteQueued();
    }

    function setRoute(IInbox inbox) private {
        IForwarder.Route[] memory routes = new IForwarder.Route[](1);
        routes[0] = IForwarder.Route(TO, inbox);
        govern(forwarder, abi.encodeCall(IForwarder.setRoutes, routes));
    }

    function assertBooks(uint256 released, uint256 locked) private view {
        vm.assertEq(
            abi.encode(firstEscrow.held(), firstEscrow.booked()), abi.encode(BACKING - released, BACKING - released)
        );
        vm.assertEq(abi.encode(escrow.held(), escrow.booked(), claims()), abi.encode(locked, locked, locked));
        vm.assertEq(dollar.balanceOf(address(forwarder)), 0);
    }
}

contract OnwardBurnTest is Fixture {
    uint40 private constant CEDAR = 1003;

    function setUp() public override {
        super.setUp();
        back(alice, 100e6);
        on(minter);
    }

    function testABurnCommitsToItsLastLedgerAndItsRefundAddress() public {
        vm.recordLogs();
        burnOnward(CEDAR, address(0));
        burnOnward(CEDAR, mallory);
        noteQueued();
        bytes memory want = bytes.concat(
            Wire.pack(Entry(ONWARD_BURN, alice, CEDAR, bob, 5e6)),
            Wire.pack(Entry(ONWARD_BURN, mallory, CEDAR, bob, 5e6))
        );
        vm.assertEq(queued[BRINDLE][0], want);
        relay(vault);
        vm.assertEq(abi.encode(backed.totalSupply(), escrow.held()), abi.encode(90e6, 90e6));
    }

    function testRefusesChainsAndRefundAddressesThatLeadNowhere() public {
        uint256[4] memory chains = [0, ASHGROVE, BRINDLE, 1 << 40];
        for (uint256 i; i < chains.length; i++) {
            vm.expectRevert(err(IOnwardBurns.BadOnwardChain.selector, chains[i]));
            burnOnward(chains[i], alice);
        }
        vm.expectRevert(err(IOutbox.BadRecipient.selector, address(escrow)));
        burnOnward(CEDAR, address(escrow));
    }

    function testAKeyWhoseAccountHasCodeIsItsOwnRefundAddress() public {
        vm.etch(alice, abi.encodePacked(hex"ef0100", bob));
        burnOnward(CEDAR, address(0));
        vm.assertEq(backed.balanceOf(alice), 95e6);
    }

    function testTheSwitchIsTimelockedAndOutlivesAMove(bool isOpen) public {
        bytes memory call = abi.encodeCall(IOnwardBurns.setOnwardOpen, isOpen);
        vm.expectPartialRevert(IGovernance.NotScheduled.selector);
        callAs(admin, address(minter), call);
        govern(minter, call);
        move();
        on(minter);
        if (!isOpen) vm.expectRevert(err(IOnwardBurns.OnwardClosed.selector));
        burnOnward(CEDAR, alice);
    }

    function testAClosedRouteTakesNoDepositAndItsHoldersLeave() public {
        deposit(alice, alice, 10e6);
        vm.expectRevert(err(IGoverned.NotAdmin.selector, address(this)));
        vault.closeDeposits();
        callAs(admin, address(vault), abi.encodeCall(IOnwardDeposits.closeDeposits, ()));
        relay(minter);
        move();
        fund(alice, UNIT);
        Batch memory batch = batchOf("a", Wire.payment(bob, UNIT));
        bytes[3] memory calls = [
            abi.encodeCall(IVault.deposit, IVault.Deposit(bob, UNIT, 0, 0)),
            abi.encodeCall(IVault.depositMany, (0, batch)),
            abi.encodeCall(vault.depositFast, (0, Offer(1, 1), batch))
        ];
        for (uint256 i; i < calls.length; i++) {
            vm.expectRevert(err(IOnwardDeposits.DepositsClosed.selector));
            callAs(alice, address(vault), calls[i]);
        }
        burn(alice, bob, 110e6);
        relay(vault);
        vm.assertEq(dollar.balanceOf(bob), 110e6);

        vm.expectPartialRevert(IGovernance.NotScheduled.selector);
        callAs(admin, address(vault), abi.encodeCall(IOnwardDeposits.reopenDeposits, ()));
        govern(vault, abi.encodeCall(IOnwardDeposits.reopenDeposits, ()));
        callAs(alice, address(vault), calls[0]);
    }

    function testClosingAndReopeningDoNotEndAWindDown() public {
        pause(vault);
        govern(vault, abi.encodeCall(IControls.windDown, ()));
        bytes memory reopen = abi.encodeCall(IOnwardDeposits.reopenDeposits, ());
        giveNotice(vault, reopen);
        vm.expectRevert(err(IControls.WindingDown.selector));
        callAs(admin, address(vault), reopen);
        vm.expectRevert(err(IControls.WindingDown.selector));
        callAs(admin, address(vault), abi.encodeCall(IOnwardDeposits.closeDeposits, ()));
    }

    function burnOnward(uint256 chainId, address refundTo) private {
        vm.prank(alice);
        minter.burnOnward(chainId, refundTo, batchOf(0, Wire.payment(bob, 5e6)));
    }
}
