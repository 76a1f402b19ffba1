// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IFilling, IOffers, Offer} from "../src/interfaces/IFastDeposits.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMint} from "../src/interfaces/IMint.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IPermanent} from "../src/interfaces/IPermanent.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Batch} from "../src/interfaces/Types.sol";
import {Fast} from "./support/Fast.sol";
import {bound, err, Vm, vm} from "./support/Vm.sol";
import {Delivery, Wire} from "./support/Wire.sol";

contract FillsTest is Fast {
    uint256 private constant FLOAT = 2_000_000e6;
    address private constant carol = address(0xca201);

    /// @dev One percent.
    Offer private offer = Offer(100, type(uint40).max);

    function setUp() public override {
        super.setUp();
        back(filler, FLOAT);
        back(rival, FLOAT);
    }

    function testTheRecipientIsPaidAtOnceAndTheFillerIsRepaidInFull() public {
        IFilling.Lot[] memory lots = toBob("a");
        vm.expectEmit(address(minter));
        emit IFilling.Filled(idOf(lots[0]), filler, 1);
        vm.assertEq(fillAs(filler, lots), 1);
        assertHeld(99e6, FLOAT - 99e6);

        Vm.Log[] memory logs = relayLots();
        assertHeld(99e6, FLOAT + 1e6);
        vm.assertEq(logs[0].topics[1], keccak256(lotTable));
        vm.assertEq(logs[2].topics[0], IMinter.Repaid.selector);
        vm.assertEq(logs[2].data, abi.encode(1, 1));
        (address left, uint96 unpaid) = fills().fillOf(idOf(lots[0]));
        vm.assertEq(abi.encode(left, unpaid), abi.encode(0, 0));
    }

    function testASenderFindsTheFirstLotWhoseFillIsNotYetTaken() public {
        IFilling.Lot[] memory lots = toBob("a");
        bytes32[] memory ids = new bytes32[](3);
        ids[1] = idOf(lots[0]);
        vm.assertEq(fills().firstFilled(ids), 3);
        fillAs(filler, lots);
        vm.assertEq(fills().firstFilled(ids), 1);
        relayLots();
        vm.assertEq(fills().firstFilled(ids), 3);
    }

    function testIfNobodyFillsTheRecipientGetsTheWholeAmount() public {
        toBob("a");
        relayLots();
        assertHeld(100e6, FLOAT);
    }

    /// @dev The lots cross chunks, two fillers take some of them, and the deliveries cut them anywhere.
    /// forge-config: default.fuzz.runs = 24
    function testEachPaymentIsCreditedOnceHoweverItIsDelivered(uint256 seed) public {
        bytes memory ahead = manyPayments(bound(seed, 150, 255), 0x10000);
        fund(alice, sumOf(ahead));
        vm.recordLogs();
        sendMany(vault, alice, batchOf(0, ahead));
        noteQueued();
        bytes memory payments = manyPayments(bound(seed >> 8, 1, 200), 0x20000);
        IFilling.Lot[] memory lots = depositFast(alice, Wire.numbered(1, 0), offer, payments);

        uint256[3] memory earned;
        for (uint256 i; i < lots.length; i++) {
            uint256 who = (seed >> 16 + 8 * i) % 3;
            if (who != 0) fillAs(who == 1 ? filler : rival, only(lots[i]));
            earned[who] += sumOf(lots[i].payments) / 100;
        }
        for (uint256 round; minter.inbox().cursor(0).count < vault.outbox(0).count; round++) {
            Delivery memory delivery = honestDelivery(minter);
            delivery.runs[0].limit = uint32(bound(seed >> 64 + 8 * round, 40, 200));
            deliverLots(delivery);
        }

        for (uint256 i; i < payments.length / 25; i++) {
            uint256 amount = Wire.read(payments, 25 * i + 20, 5);
            bool isFilled = (seed >> 16 + 8 * (i / 96)) % 3 != 0;
            vm.assertEq(backed.balanceOf(address(uint160(0x20000 + i))), isFilled ? amount - amount / 100 : amount);
        }
        vm.assertEq(
            abi.encode(backed.balanceOf(filler), backed.balanceOf(rival)),
            abi.encode(FLOAT + earned[1], FLOAT + earned[2])
        );
        vm.assertEq(escrow.held(), claims());
    }

    function testOneCallFillsSeveralLotsEvenWithoutAFee() public {
        offer.feeBps = 0;
        vm.assertEq(fillAs(filler, depositFast(alice, Wire.numbered(1, 0), offer, manyPayments(200, 0x20000))), 3);
        relayLots();
        for (uint160 i; i < 200; i++) {
            vm.assertEq(backed.balanceOf(address(0x20000 + i)), (1 + i) * UNIT);
        }
        assertHeld(0, FLOAT);
    }

    function testARenumberedAndRetimedDepositRepaysItsFiller() public {
        uint256 fork = vm.snapshotState();
        IFilling.Lot[] memory lots = toBob("a");
        vm.revertToState(fork);
        fillAs(filler, lots);
        pass(60);
        deposit(carol, carol, UNIT);
        toBob("a");
        relayLots();
        assertHeld(99e6, FLOAT + 1e6);
    }

    /// @dev Each lot differs from the true one in one field, so it is of a deposit that never comes.
    function testAFillOfAnyOtherLotTakesNothingFromTheRecipient() public {
        IFilling.Lot[] memory lots = toBob("a");
        for (uint256 i; i < 6; i++) {
            IFilling.Lot memory lie = abi.decode(abi.encode(lots[0]), (IFilling.Lot));
            if (i == 0) lie.sender = carol;
            if (i == 1) lie.ref = "b";
            if (i == 2) lie.offer.feeBps++;
            if (i == 3) lie.offer.fillBy--;
            if (i == 4) lie.payments = Wire.payment(rival, 100e6);
            if (i == 5) lie.payments = Wire.payment(bob, 1e6);
            vm.assertEq(fillAs(rival, only(lie)), 1);
        }
        (uint256 gifts, uint256 left) = (backed.balanceOf(bob), backed.balanceOf(rival));
        relayLots();
        vm.assertEq(abi.encode(backed.balanceOf(bob), backed.balanceOf(rival)), abi.encode(gifts + 100e6, left));
    }

    function testASecondALateAndAnOvertakenFillerPayNothing() public {
        IFilling.Lot[] memory taken = toBob("a");
        fillAs(filler, taken);
        vm.assertEq(fillAs(rival, taken), 0);

        offer.fillBy = uint40(vm.getBlockTimestamp());
        IFilling.Lot[] memory late = toBob("b");
        pass(1);
        vm.assertEq(fillAs(rival, late), 0);
        relayLots();
        vm.assertEq(fillAs(rival, taken), 0);
        vm.assertEq(backed.balanceOf(rival), FLOAT);
    }

    function testEqualDepositsAreFilledApart() public {
        fillAs(filler, toBob("a"));
        toBob("b");
        relayLots();
        assertHeld(199e6, FLOAT + 1e6);
    }

    function testAnExpiredDepositOrARefusedFillerRefundsTheDepositor(bool isExpired) public {
        fillAs(filler, toBob("a"));
        if (isExpired) pass(1 hours + 1);
        else callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (filler, true)));
        Vm.Log[] memory logs = relayLots();
        vm.assertEq(
            abi.encode(logs[1].topics[0], logs[1].topics[3], logs[1].data),
            abi.encode(IMinter.NotRepaid.selector, filler, abi.encode(1, 1))
        );
        relay(vault);
        assertHeld(99e6, FLOAT - 99e6);
        vm.assertEq(dollar.balanceOf(alice), 100e6);
    }

    function testAFastDepositSpendsTheDailyCapUnlessItsLotHasExpired() public {
        uint256 room = minter.dailyRoom(0);
        toBob("a");
        relayLots();
        vm.assertEq(minter.dailyRoom(0), room - 100e6);

        toBob("b");
        pass(1 hours + 1);
        relayLots();
        vm.assertEq(minter.dailyRoom(0), room - 100e6);
    }

    function testARecipientRefusedAfterItsFillChangesNothing() public {
        fillAs(filler, toBob("a"));
        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (bob, true)));
        relayLots();
        assertHeld(99e6, FLOAT + 1e6);
    }

    function testOnlyRefusedRecipientsAreLeftOutAndThoseAreRefunded() public {
        bytes memory payments = bytes.concat(Wire.payment(carol, 5e6), Wire.payment(bob, 100e6));
        IFilling.Lot[] memory lots = depositFast(alice, Wire.numbered(1, 0), offer, payments);
        lots[0].leftOut = 1;
        vm.expectRevert(err(IFilling.NotRefused.selector, carol));
        fillAs(filler, lots);

        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (carol, true)));
        fillAs(filler, lots);
        relayLots();
        relay(vault);
        assertHeld(99e6, FLOAT + 1e6);
        vm.assertEq(dollar.balanceOf(alice), 5e6);
    }

    function testAFillPaysNoDeadEnd() public {
        bytes memory payments = bytes.concat(Wire.payment(address(minter), 5e6), Wire.payment(bob, 100e6));
        vm.assertEq(fillAs(filler, only(IFilling.Lot(alice, "a", offer, 1, 0, payments))), 1);
        vm.assertEq(fillAs(filler, only(IFilling.Lot(alice, "b", offer, 1, 0, Wire.part(payments, 0, 25)))), 0);
        assertHeld(99e6, FLOAT - 99e6);
    }

    function testACoordinatorCannotHideALot() public {
        fillAs(filler, toBob("a"));
        Delivery memory delivery = honestDelivery(minter);
        vm.expectPartialRevert(IMinter.LotNotGiven.selector);
        submit(minter, delivery);

        bytes memory table = lotTable;
        table[63] ^= 0x01;
        vm.expectPartialRevert(IMinter.LotNotGiven.selector);
        minter.deliverLots(delivery.attestations, delivery.runs, table);
        vm.expectRevert(err(IOutbox.MalformedBatch.selector));
        minter.deliverLots(delivery.attestations, delivery.runs, bytes.concat(lotTable, "x"));
    }

    /// @dev A test is one transaction.
    function testADeliveryCannotUseTheLotsOfAnEarlierOneInItsTransaction() public {
        depositFast(alice, Wire.numbered(1, 0), offer, manyPayments(2, 0x20000));
        Delivery memory delivery = honestDelivery(minter);
        delivery.runs[0].limit = 1;
        deliverLots(delivery);
        vm.expectPartialRevert(IMinter.LotNotGiven.selector);
        submit(minter, delivery);
    }

    function testAVoidEntryRepaysNothingAndNeedsNoLot() public {
        fillAs(filler, toBob("a"));
        IInbox.Repair memory plan = emptyPlan(minter);
        plan.voids = new IInbox.VoidWord[](1);
        plan.voids[0] = IInbox.VoidWord(0, 0, 1);
        pause(minter);
        repair(minter, plan);
        resume(minter);
        relay(minter);
        assertHeld(99e6, FLOAT - 99e6);
        vm.assertEq(minter.outbox(0).count, 0);
    }

    function testADeliveryOfAPartOfALotClearsOnlyThatPart() public {
        IFilling.Lot[] memory lots = depositFast(alice, Wire.numbered(1, 0), offer, manyPayments(3, 0x20000));
        fillAs(filler, lots);
        Delivery memory delivery = honestDelivery(minter);
        delivery.runs[0].limit = 2;
        deliverLots(delivery);
        (address left, uint96 unpaid) = fills().fillOf(idOf(lots[0]));
        vm.assertEq(abi.encode(left, unpaid), abi.encode(filler, 4));
    }

    function testARefusedFillerRefundsNoEntryOfTheFillerBeforeIt() public {
        fillAs(filler, toBob("a"));
        fillAs(rival, toBob("b"));
        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (rival, true)));
        relayLots();
        relay(vault);
        assertHeld(2 * 99e6, FLOAT + 1e6);
        vm.assertEq(dollar.balanceOf(alice), 100e6);
    }

    function testAFillOutlivesAMove() public {
        (IVault nextVault, IMinter next) = deploySuccessors();
        bytes memory call = handOverCall(minter, next);
        giveNotice(minter, call);
        fillAs(filler, toBob("a"));
        callAs(admin, address(minter), call);
        minter = next;
        relayLots();
        assertHeld(99e6, FLOAT + 1e6);
        vm.assertEq(nextVault.parts().forwarder, vault.parts().forwarder);
    }

    /// @dev By then the Minter refunds a deadline that is too far off, as the hash in a fast deposit's header would be.
    function testAFastDepositIsMintedLongAfterAMove() public {
        (, IMinter next) = deploySuccessors();
        bytes memory call = handOverCall(minter, next);
        giveNotice(minter, call);
        callAs(admin, address(minter), call);
        minter = next;
        pass(26 hours + 1);
        toBob("a");
        relayLots();
        assertHeld(100e6, FLOAT);
    }

    function testASumThatNoPaymentHoldsIsRepaidInParts() public {
        bytes memory payments;
        for (uint256 i; i < 6; i++) {
            payments = bytes.concat(payments, Wire.payment(bob, MAX_AMOUNT));
        }
        fillAs(filler, depositFast(alice, Wire.numbered(1, 0), offer, payments));
        relayLots();
        assertHeld(1_485_000e6, FLOAT + 15_000e6);
    }

    function testEachChunkOfALotHasItsOffer() public {
        depositFast(alice, Wire.numbered(1, 0), offer, manyPayments(255, 0x10000));
        delete lotTable;
        depositFast(alice, Wire.numbered(2, 0), offer, manyPayments(2, 0x10000));
        vm.assertEq(lotTable.length, 128);
    }

    function testAnOfferNeedsAReferenceAModestFeeAndTheBridgesFee() public {
        fund(alice, UNIT);
        Batch memory batch = batchOf(0, Wire.payment(bob, UNIT));
        govern(vault, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 1)));
        vm.deal(alice, 1);
        vm.startPrank(alice);
        vm.expectRevert(err(IOffers.OfferNeedsReference.selector));
        vault.depositFast(0, offer, batch);
        batch.groups[0].firstRef = "a";
        vm.expectRevert(err(IOffers.FillFeeTooHigh.selector, 501, 500));
        vault.depositFast(0, Offer(501, 0), batch);
        vm.expectRevert(err(IOutbox.WrongFee.selector, 1, 1 gwei));
        vault.depositFast{value: 1}(0, offer, batch);
    }

    function testRefusesMalformedLots() public {
        bytes[3] memory payments = [manyPayments(97, 0x10000), new bytes(26), Wire.payment(bob, UNIT)];
        for (uint256 i; i < 3; i++) {
            IFilling.Lot[] memory lots = only(IFilling.Lot(alice, "a", Offer(i == 2 ? 501 : 0, 0), 1, 0, payments[i]));
            vm.expectRevert(err(IFilling.MalformedLot.selector, 0));
            minter.fill(0, lots);
        }
    }

    function testNobodyFillsInAPauseOrAWindDown() public {
        IFilling.Lot[] memory lots = toBob("a");
        pause(minter);
        vm.expectRevert(err(IControls.BridgePaused.selector));
        fillAs(filler, lots);
        govern(minter, abi.encodeCall(IControls.windDown, ()));
        resume(minter);
        vm.expectRevert(err(IControls.WindingDown.selector));
        fillAs(filler, lots);
    }

    function testOnlyTheMinterChangesTheRecord() public {
        bytes[2] memory calls =
            [abi.encodeCall(fills().record, ("a", mallory, 1)), abi.encodeCall(fills().take, ("a", 1))];
        address record = address(fills());
        for (uint256 i; i < 2; i++) {
            vm.expectRevert(err(IPermanent.NotEndpoint.selector, mallory));
            callAs(mallory, record, calls[i]);
        }
    }

    function toBob(bytes32 ref) private returns (IFilling.Lot[] memory) {
        return depositFast(alice, ref, offer, Wire.payment(bob, 100e6));
    }

    function manyPayments(uint256 count, uint256 firstRecipient) private pure returns (bytes memory payments) {
        payments = new bytes(25 * count);
        for (uint256 i; i < count; i++) {
            Wire.write(payments, 25 * i, 25, firstRecipient + i << 40 | (1 + i) * UNIT);
        }
    }

    function only(IFilling.Lot memory lot) private pure returns (IFilling.Lot[] memory lots) {
        lots = new IFilling.Lot[](1);
        lots[0] = lot;
    }

    function assertHeld(uint256 byBob, uint256 byFiller) private view {
        vm.assertEq(backed.balanceOf(bob), byBob, "Bob");
        vm.assertEq(backed.balanceOf(filler), byFiller, "the filler");
        vm.assertEq(abi.encode(escrow.held(), mint.isSound()), abi.encode(claims(), true));
    }
}
