// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {BURN, DEPOSIT} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {err, vm} from "./support/Vm.sol";
import {Entry, Wire} from "./support/Wire.sol";

/// @notice A thief mints 1,000 on deposits of 1,000 and queues a burn. Nobody makes the loss good.
contract WindDownTest is Fixture {
    address private constant carol = address(0xca201);
    address private constant dave = address(0xda7e);

    function setUp() public override {
        super.setUp();
        back(alice, 400e6);
        back(bob, 300e6);
        back(carol, 200e6);
        dollar.blacklist(carol);
        burn(carol, carol, 200e6);
        relay(vault); // Carol is a creditor.

        IInbox.Repair memory sound = emptyPlan(minter);
        bytes memory forged = Wire.pack(Entry(DEPOSIT, mallory, type(uint40).max, mallory, 1_000e6));
        submit(minter, deliveryOf(minter, [forged, "", ""], QUORUM));
        burn(mallory, mallory, 1_000e6);
        fund(dave, 100e6);
        vm.recordLogs();
        callAs(dave, address(vault), abi.encodeCall(IVault.deposit, IVault.Deposit(dave, 100e6, 365 days, 0)));
        noteQueued(); // Dave's deposit is under way.
        pause(vault);
        pause(minter);

        IInbox.Repair memory plan = emptyPlan(minter);
        (plan.cursors, plan.values) = (sound.cursors, sound.values);
        repair(minter, plan);
    }

    function testEveryHolderAndCreditorGetsTheSameShareInAnyOrder(uint256 seed) public {
        shareAndResume();
        dollar.unBlacklist(carol);
        uint8[5] memory steps = [0, 1, 2, 3, 4];
        for (uint256 i; i < steps.length; i++) {
            uint256 j = i + (seed >> 8 * i) % (steps.length - i);
            (steps[i], steps[j]) = (steps[j], steps[i]);
            if (steps[i] == 0) burn(alice, alice, 400e6);
            if (steps[i] == 1) burn(bob, bob, 300e6);
            if (steps[i] == 2) vault.payDebt(carol);
            if (steps[i] == 3) relay(minter);
            if (steps[i] == 4) releaseAll();
            vm.assertEq(abi.encode(escrow.held(), escrow.booked()), abi.encode(claims() / 2, claims() / 2));
        }
        releaseAll();

        address[5] memory people = [alice, bob, carol, dave, mallory];
        uint16[5] memory shares = [200, 150, 100, 50, 500];
        for (uint256 i; i < people.length; i++) {
            vm.assertEq(dollar.balanceOf(people[i]), shares[i] * UNIT);
        }
        vm.assertEq(escrow.held() + claims(), 0);
    }

    function testAPayoutThatIsParkedLaterKeepsItsShare() public {
        shareAndResume();
        burn(alice, carol, 400e6);
        releaseAll();
        vm.assertEq(escrow.owed(carol), 600e6);
        dollar.unBlacklist(carol);
        vault.payDebt(carol);
        vm.assertEq(dollar.balanceOf(carol), 300e6);
    }

    function testOnlyExitsRemain() public {
        shareAndResume();
        fund(alice, UNIT);
        vm.expectRevert(err(IControls.WindingDown.selector));
        callAs(alice, address(vault), abi.encodeCall(IVault.deposit, IVault.Deposit(bob, UNIT, 0, 0)));
        vm.expectRevert(err(IControls.WindingDown.selector));
        sendMany(vault, alice, batchOf(0, Wire.payment(bob, UNIT)));
        vm.expectRevert(err(IControls.WindingDown.selector));
        callAs(alice, address(minter), abi.encodeCall(IMinter.payMany, batchOf(0, Wire.payment(bob, UNIT))));
        relay(minter);
        vm.assertEq(backed.balanceOf(dave), 0);
    }

    function testADepositThatIsStillInTimeIsRefunded() public {
        govern(minter, abi.encodeCall(IControls.windDown, ()));
        resume(vault);
        resume(minter);
        deposit(alice, bob, 5e6);
        relay(minter);
        vm.assertEq(backed.balanceOf(bob), 300e6);
    }

    function testATotalLossStopsNoLane() public {
        callAs(address(escrow), address(dollar), abi.encodeCall(dollar.transfer, (address(this), escrow.held())));
        shareAndResume();
        relay(vault);
        vm.assertEq(vault.inbox().cursor(0).count, minter.outbox(0).count);
    }

    function testTheVaultCannotResumeAtParAndAMoveDoesNotEndIt() public {
        windDown();
        move();
        vm.assertTrue(vault.windingDown() && minter.windingDown() && statusOf(vault).windingDown);
        vm.expectRevert(err(IControls.NotSound.selector));
        callAs(admin, address(vault), abi.encodeCall(IControls.resume, (1, 0)));
    }

    function testItBeginsOnlyWhilePausedAndTheLossIsSharedOnlyInIt() public {
        refuses(vault, shareLossCall(2_000e6), err(IEscrow.NotWindingDown.selector));
        resume(minter);
        refuses(minter, abi.encodeCall(IControls.windDown, ()), err(IGoverned.BridgeNotPaused.selector));
        pause(minter);
        shareAndResume();
        refuses(vault, shareLossCall(2_000e6), err(IGoverned.BridgeNotPaused.selector));
    }

    function testAWrongTotalIsRefused() public {
        windDown();
        on(vault);
        bytes32 typeHash = keccak256("Claims(uint64 cures,uint256 total,uint256 carriedOut,uint256 owed)");
        bytes32 message = keccak256(abi.encode(typeHash, 0, 2_000e6, 200e6, 200e6));
        bytes32 digest = Wire.digest("Trestle", ASHGROVE, address(escrow), message);
        vm.assertEq(escrow.claimsDigest(2_000e6), digest);

        refuses(vault, abi.encodeCall(IEscrow.shareLoss, (1_000e6, signAll(digest, QUORUM))), "");
        bytes memory tooFew = err(IGovernance.TooFewSignatures.selector, 2, 3);
        refuses(vault, abi.encodeCall(IEscrow.shareLoss, (2_000e6, signAll(digest, 0x03))), tooFew);
        refuses(vault, shareLossCall(200e6 - 1), err(IEscrow.ClaimsTooLow.selector, 200e6 - 1, 200e6));
    }

    function testTheReaderReportsTheDebtsAndTheRatio() public {
        shareAndResume();
        vm.assertEq(abi.encode(books(vault).owed, books(vault).ratio), abi.encode(200e6, escrow.ratio()));
        vm.assertEq(escrow.ratio().claims, 2_000e6);
    }

    function testATotalOfZeroIsRefusedEvenWithoutDebts() public {
        IEscrow.Range[] memory debt = new IEscrow.Range[](1);
        debt[0] = IEscrow.Range(carol, 0, 200e6);
        govern(escrow, abi.encodeCall(IEscrow.correctDebts, (new IEscrow.Range[](0), debt)));
        windDown();
        refuses(vault, shareLossCall(0), err(IEscrow.ClaimsTooLow.selector, 0, 0));
    }

    function testAnAttestationIsGoodOnce() public {
        windDown();
        bytes memory call = shareLossCall(2_000e6);
        govern(escrow, call);
        refuses(vault, call, "");
    }

    /// @dev The Escrow rounds each row, so two burns once paid a millionth more together than apart.
    function testAPayoutDoesNotDependOnWhatItIsDeliveredWith(uint24[4] memory odd, uint24 gift) public {
        dollar.mint(address(escrow), gift);
        shareAndResume();
        uint256[2] memory shares;
        for (uint256 i; i < odd.length; i++) {
            burn(alice, i == 1 ? bob : alice, UNIT + odd[i]);
            shares[i == 1 ? 1 : 0] += escrow.shareOf(UNIT + odd[i]);
            if (i == 2) relay(minter); // Dave's refund is a segment of its own.
        }
        relay(vault);
        vm.assertEq(abi.encode(dollar.balanceOf(alice), dollar.balanceOf(bob)), abi.encode(shares));
    }

    function testNobodyGetsMoreThanFaceValue() public {
        dollar.mint(address(escrow), 5_000e6);
        shareAndResume();
        releaseAll();
        vm.assertEq(dollar.balanceOf(mallory), 1_000e6);
    }

    /// @dev The caps count face value, so the second theft takes at most half of them.
    function testASecondTheftIsCappedShowsInTheBooksAndIsSharedToo() public {
        shareAndResume();
        IInbox.Repair memory sound = emptyPlan(vault);
        bytes memory forged = Wire.pack(Entry(BURN, address(0), 0, dave, 1_000e6));
        submit(vault, deliveryOf(vault, [forged, "", ""], QUORUM));
        vm.assertEq(vault.inbox().allowance().dailyRoom[0], DAILY_CAP - 1_000e6);

        pause(vault);
        IInbox.Repair memory plan = emptyPlan(vault);
        (plan.cursors, plan.values) = (sound.cursors, sound.values);
        repair(vault, plan);
        vm.assertEq(abi.encode(escrow.booked(), escrow.shareOf(claims())), abi.encode(500e6, 1_000e6));
        (IEscrow.Ratio memory first, bytes memory call) = (escrow.ratio(), shareLossCall(claims()));
        giveNotice(escrow, call);
        vm.expectEmit(address(escrow));
        emit IEscrow.LossShared(IEscrow.Ratio(500e6, 2_000e6, first.sharedAt + 12), first);
        callAs(admin, address(escrow), call);
        resume(vault);
        releaseAll();
        vm.assertEq(dollar.balanceOf(mallory), 250e6);
    }

    function windDown() private {
        govern(vault, abi.encodeCall(IControls.windDown, ()));
        govern(minter, abi.encodeCall(IControls.windDown, ()));
    }

    function shareAndResume() private {
        windDown();
        vm.assertEq(claims(), 2_000e6);
        govern(escrow, shareLossCall(2_000e6));
        resume(vault);
        resume(minter);
    }

    function releaseAll() private {
        if (vault.inbox().cursor(0).count < minter.outbox(0).count) relay(vault);
    }

    /// @dev The call is to the Minter, or else to the Escrow. An empty reason stands for a stranger's signature.
    function refuses(IEndpoint end, bytes memory call, bytes memory reason) private {
        IGoverned target = isVault(end) ? IGoverned(escrow) : end;
        uint256 before = vm.snapshotState();
        giveNotice(target, call);
        vm.prank(admin);
        (bool ok, bytes memory got) = address(target).call(call);
        vm.assertFalse(ok);
        bytes4 cause = bytes4(got);
        if (reason.length != 0) {
            vm.assertEq(got, reason);
        } else {
            vm.assertTrue(cause == IGovernance.NotASigner.selector || cause == IGovernance.SignersNotAscending.selector);
        }
        vm.revertToState(before);
    }
}
