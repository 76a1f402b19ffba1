// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {ICustodian} from "../src/interfaces/ICustodian.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IMint} from "../src/interfaces/IMint.sol";
import {BURN} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {err, vm} from "./support/Vm.sol";
import {Entry, Wire} from "./support/Wire.sol";

/// @notice A resume forgives nothing.
contract BooksTest is Fixture {
    function setUp() public override {
        super.setUp();
        back(alice, 1_000e6);
    }

    function testAGiftChangesNeitherTheBooksNorTheCures() public {
        dollar.mint(address(escrow), 5e6);
        vm.assertEq(abi.encode(books(vault)), abi.encode(1_005e6, 1_000e6, 0, 0, 0, 0, 0));
        vm.assertEq(statusOf(vault).cures, 0);
    }

    function testTheVaultStaysPausedUntilVanishedDollarsAreReplaced() public {
        callAs(address(escrow), address(dollar), abi.encodeCall(IERC20.transfer, (mallory, 10e6)));
        pause(vault);
        dollar.mint(address(escrow), 10e6 - 1);
        refusesResume(vault);
        vm.expectRevert(err(IEscrow.TooLittleBacking.selector, 1_000e6 - 1, 1_000e6));
        refill(1_000e6);

        dollar.mint(address(escrow), 1);
        vm.expectEmit(address(escrow));
        emit IEscrow.Refilled(1_000e6);
        refill(1_000e6);
        resume(vault);
        vm.assertEq(abi.encode(statusOf(vault).cures, vault.inbox().epoch()), abi.encode(1, 0));
    }

    function testOnlyAPausedVaultIsRefilled() public {
        dollar.mint(address(escrow), 5e6);
        vm.expectRevert(err(IGoverned.BridgeNotPaused.selector));
        refill(1_005e6);
        pause(vault);
        refill(1_005e6);
        vm.assertEq(escrow.booked(), 1_005e6);
        vm.expectRevert(err(IEscrow.LessThanBooked.selector, 1_004e6, 1_005e6));
        refill(1_004e6);
    }

    function testEachCorrectionPointsToTheOneBefore() public {
        pause(vault);
        for (uint64 number = 1; number <= 2; number++) {
            vm.roll(100 * number);
            vm.expectEmit(address(escrow));
            emit ICustodian.Corrected(number, 100 * (number - 1));
            refill(1_000e6);
        }
        vm.assertEq(statusOf(vault).correctedAt, 200);
    }

    function testASupplyThatFellElsewhereIsNotSoundEither() public {
        callAs(address(minter), address(mint), abi.encodeCall(IMint.redeem, (alice, 1)));
        pause(minter);
        refusesResume(minter);
    }

    function testAForgedPayoutOfAGiftLeavesTheBooksReadableAndARefillPutsThemRight() public {
        dollar.mint(address(escrow), 500e6);
        bytes memory forged = Wire.pack(Entry(BURN, address(0), 0, mallory, 1_200e6));
        submit(vault, deliveryOf(vault, [bytes(""), forged, ""], QUORUM));
        vm.assertEq(abi.encode(escrow.held(), escrow.booked()), abi.encode(300e6, 0));

        pause(vault);
        dollar.mint(address(escrow), 700e6);
        refill(1_000e6);
        vm.assertEq(escrow.booked(), 1_000e6);
    }

    function testTheMinterStaysPausedUntilASupplyFromElsewhereIsBooked() public {
        callAs(address(minter), address(mint), abi.encodeCall(IMint.mintMany, (Wire.payment(mallory, 7e6), 0)));
        vm.assertEq(abi.encode(mint.held(), mint.booked()), abi.encode(1_007e6, 1_000e6));
        bytes[2] memory calls = [abi.encodeCall(IMint.rebook, 1_007e6), abi.encodeCall(IMint.rebook, 1_006e6)];
        giveNotice(mint, calls[0]);
        giveNotice(mint, calls[1]);
        vm.expectRevert(err(IGoverned.BridgeNotPaused.selector));
        callAs(admin, address(mint), calls[0]);

        pause(minter);
        refusesResume(minter);
        vm.expectRevert(err(IMint.WrongSupply.selector, 1_006e6, 1_007e6));
        callAs(admin, address(mint), calls[1]);
        callAs(admin, address(mint), calls[0]);
        resume(minter);
        vm.assertEq(abi.encode(mint.booked(), statusOf(minter).cures), abi.encode(1_007e6, 1));
    }

    function testTheStatusAndThePauseDoNotDependOnTheToken() public {
        vm.etch(address(dollar), hex"fe");
        pause(vault);
        vm.assertTrue(statusOf(vault).paused);
    }

    function refill(uint256 amount) private {
        callAs(admin, address(escrow), abi.encodeCall(IEscrow.refill, amount));
    }

    function refusesResume(IEndpoint end) private {
        vm.expectRevert(err(IControls.NotSound.selector));
        callAs(admin, address(end), abi.encodeCall(IControls.resume, (1, 0)));
    }
}
