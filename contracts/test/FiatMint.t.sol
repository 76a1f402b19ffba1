// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {IMint} from "../src/interfaces/IMint.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IPermanent} from "../src/interfaces/IPermanent.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {DEPOSIT} from "../src/interfaces/Types.sol";
import {Circle, FiatToken} from "./support/Circle.sol";
import {Fixture} from "./support/Fixture.sol";
import {err, vm} from "./support/Vm.sol";
import {Delivery, Entry, Wire} from "./support/Wire.sol";

/// @notice A bridge that mints Circle's FiatToken on Brindle.
contract FiatMintTest is Fixture, Circle {
    FiatToken private fiat;

    function setUp() public override {
        super.setUp();
        fiat = deployFiatToken();
        deployBridge(address(dollar), address(fiat));
        startLanes();
        fiat.configureMinter(address(mint), 2_000e6);
        back(alice, 1_000e6);
        callAs(alice, address(fiat), abi.encodeCall(IERC20.approve, (address(mint), 100e6)));
    }

    function testBurnsAndInstantPaymentsGoByAnAllowanceForTheMint() public {
        burn(alice, bob, 60e6);
        relay(vault);
        callAs(alice, address(minter), abi.encodeCall(IMinter.payMany, batchOf("a", Wire.payment(bob, 40e6))));
        vm.assertEq(abi.encode(dollar.balanceOf(bob), fiat.balanceOf(bob)), abi.encode(60e6, 40e6));
        vm.assertEq(abi.encode(mint.held(), mint.booked(), escrow.held()), abi.encode(940e6, 940e6, 940e6));
        vm.expectRevert(bytes("ERC20: transfer amount exceeds allowance"));
        sendMany(minter, alice, batchOf(0, Wire.payment(bob, UNIT)));
    }

    function testAMintThatTheTokenDeclinesStopsTheDelivery() public {
        bytes memory entries = Wire.pack(Entry(DEPOSIT, alice, type(uint40).max, bob, 1e6));
        Delivery memory delivery = deliveryOf(minter, [entries, "", ""], QUORUM);
        mine(12);
        vm.mockCall(address(fiat), abi.encodeWithSignature("mint(address,uint256)"), abi.encode(false));
        vm.expectRevert(abi.encodeWithSignature("MintFailed()"));
        minter.deliver(delivery.attestations, delivery.runs);
    }

    function testABlacklistedOrRefusedRecipientIsRefundedAndHoldsUpNobody() public {
        fiat.blacklist(mallory);
        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (guardian, true)));
        deposit(bob, mallory, 5e6);
        deposit(bob, guardian, 6e6);
        deposit(bob, bob, 7e6);
        relay(minter);
        relay(vault);
        vm.assertEq(abi.encode(dollar.balanceOf(bob), fiat.balanceOf(bob)), abi.encode(11e6, 7e6));
        vm.expectRevert(err(IMint.RecipientRefused.selector, guardian));
        callAs(alice, address(minter), abi.encodeCall(IMinter.payMany, batchOf(0, Wire.payment(guardian, UNIT))));
    }

    function testAPausedTokenOrASpentAllowanceDelaysMintsAndTheBooksSaySo() public {
        deposit(bob, bob, 1_000e6);
        deposit(bob, bob, 1e6);
        Delivery memory delivery = honestDelivery(minter);
        vm.assertEq(books(minter).mintRoom, 1_000e6);
        delays(delivery, "FiatToken: mint amount exceeds minterAllowance");

        fiat.configureMinter(address(mint), 1_001e6);
        fiat.pause();
        vm.assertEq(books(minter).mintRoom, 0);
        delays(delivery, "Pausable: paused");
        fiat.unpause();
        fiat.blacklist(address(mint));
        vm.assertEq(books(minter).mintRoom, 0);
        delays(delivery, "Blacklistable: account is blacklisted");

        fiat.unBlacklist(address(mint));
        submit(minter, delivery);
        vm.assertEq(abi.encode(fiat.balanceOf(bob), minter.outbox(0).count), abi.encode(1_001e6, 0));
    }

    function testASignedBurnThatTheTokenWouldRefuseIsPassedOver() public {
        (uint256 frozenKey, uint256 poorKey) = (0xf0, 0x90);
        back(vm.addr(frozenKey), 5e6);
        callAs(vm.addr(frozenKey), address(fiat), abi.encodeCall(IERC20.approve, (address(mint), 5e6)));
        callAs(vm.addr(poorKey), address(fiat), abi.encodeCall(IERC20.approve, (address(mint), 5e6)));
        fiat.blacklist(vm.addr(frozenKey));
        bytes memory good = signedBurn(ALICE_KEY, bob, 50e6, 0, FOREVER);
        bytes memory orders = bytes.concat(signedBurn(frozenKey, bob, 5e6, 0, FOREVER), new bytes(118), good, good);
        orders = bytes.concat(orders, signedBurn(poorKey, bob, 5e6, 0, FOREVER));
        orders = bytes.concat(orders, signedBurn(ALICE_KEY, bob, 51e6, 1, FOREVER));

        vm.assertEq(minter.burnSigned([orders, "", ""]), 1);
        vm.assertEq(abi.encode(fiat.balanceOf(alice), mint.booked()), abi.encode(950e6, 955e6));
        vm.assertTrue(lookUp(minter, alice, Wire.numbered(0, 0)).state == IReferences.State.Paid);
        vm.assertTrue(lookUp(minter, alice, Wire.numbered(0, 1)).state == IReferences.State.Unused);
    }

    function testAnotherMintersMintShowsInTheBooks() public {
        fiat.configureMinter(address(this), 7e6);
        fiat.mint(mallory, 7e6);
        vm.assertEq(books(minter).held - books(minter).booked, 7e6);
        vm.assertFalse(mint.isSound());
    }

    function testOnlyTheMinterUsesTheMint() public {
        uint256[] memory debits;
        bytes[4] memory calls = [
            abi.encodeCall(IMint.mintMany, (Wire.payment(mallory, UNIT), 0)),
            abi.encodeCall(IMint.redeem, (alice, UNIT)),
            abi.encodeCall(IMint.redeemMany, debits),
            abi.encodeCall(IMint.transferMany, (alice, Wire.payment(mallory, UNIT)))
        ];
        for (uint256 i; i < calls.length; i++) {
            vm.expectRevert(err(IPermanent.NotEndpoint.selector, admin));
            callAs(admin, address(mint), calls[i]);
        }
    }

    function delays(Delivery memory delivery, bytes memory reason) private {
        vm.expectRevert(reason);
        submit(minter, delivery);
    }
}
