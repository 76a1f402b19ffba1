// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Config, InboxConfig} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {err, vm} from "./support/Vm.sol";
import {Delivery, Wire} from "./support/Wire.sol";

/// @notice Demand over the cap, with honest signers and an honest coordinator.
contract OverloadTest is Fixture {
    /// @dev Lanes 1 and 2 may use 9,000,000 of it.
    uint64 private constant CAP = 10_000_000e6;

    function inboxConfig(address end, address governance, Config memory c)
        internal
        view
        override
        returns (InboxConfig memory settings)
    {
        settings = super.inboxConfig(end, governance, c);
        settings.caps = caps(CAP, CAP / 2);
    }

    /// @dev Expired deposits once spent the whole cap from the second day on, and nothing was minted.
    function testFiveDaysOverTheCapMintWhatTheCapAllowsInEveryWindow() public {
        overloadForFiveDays(0);
    }

    function testFiveDaysAt170PercentOfTheCapStillMintWhatItAllows() public {
        overloadForFiveDays(175_000e6);
    }

    function overloadForFiveDays(uint256 extra) private {
        // A deposit every 2,250 s is 10,000,000 in 25 hours, which is 111% of what its lane may use.
        uint256[201] memory supply;
        for (uint256 i = 1; i < supply.length; i++) {
            deposit(alice, bob, MAX_AMOUNT);
            if (extra != 0) deposit(alice, bob, extra);
            for (uint256 j; j < 5; j++) {
                pass(450);
                this.relayWhatFits(minter);
                this.relayWhatFits(vault);
            }
            supply[i] = backed.totalSupply();
            if (i >= 40) vm.assertGe(supply[i] - supply[i - 40], 9_000_000e6 * 95 / 100, "minted in 25 hours");
        }
        vm.assertGt(dollar.balanceOf(alice), 0); // The excess came back.
    }

    /// @dev Smaller transfers use over 75% of the cap. A deposit that never fitted once stopped its lane for good.
    function testADepositThatNeverFitsIsRefunded() public {
        callAs(admin, address(minter.inbox()), abi.encodeCall(IInbox.lowerCaps, caps(1_000_000e6, 500_000e6)));
        for (uint256 hour; hour < 25 + 3; hour++) {
            if (hour == 25) {
                deposit(alice, bob, MAX_AMOUNT);
                deposit(mallory, mallory, 25_001e6);
            }
            deposit(bob, bob, 25_000e6);
            deposit(bob, bob, 8_000e6);
            pass(30 minutes);
            relay(minter);
            pass(30 minutes);
            this.relayWhatFits(minter);
            this.relayWhatFits(vault);
        }
        vm.assertEq(minter.inbox().cursor(2).count, 2);
        vm.assertEq(dollar.balanceOf(alice), MAX_AMOUNT);
    }

    /// @dev One wallet's round trips can still use up the caps, but each pays its lane's fee twice.
    function testUsingUpTheCapsCostsAFeeForEveryTransfer() public {
        govern(vault, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 1e6)));
        govern(minter, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 1e6)));
        fund(mallory, MAX_AMOUNT);
        vm.deal(mallory, 100 ether);
        for (; room(minter, 2) >= MAX_AMOUNT; pass(40)) {
            vm.recordLogs();
            vm.prank(mallory);
            vault.deposit{value: 0.1 ether}(IVault.Deposit(mallory, MAX_AMOUNT, 0, 0));
            noteQueued();
            this.relayWhatFits(minter);
            vm.recordLogs();
            vm.prank(mallory);
            minter.burn{value: 0.1 ether}(IMinter.Burn(MAX_AMOUNT, ASHGROVE, mallory, 0));
            noteQueued();
            this.relayWhatFits(vault);
        }
        vm.assertEq(address(vault).balance + address(minter).balance, 2 * 36 * 0.1 ether);
        vm.assertEq(room(minter, 0), CAP / 10); // Remittances still have their tenth.
    }

    /// @dev It is external so that its memory is freed.
    function relayWhatFits(IEndpoint to) external {
        bytes memory all = queued[chainOf(otherThan(to))][2];
        bytes memory waiting = Wire.slice(all, to.inbox().cursor(2).count, Wire.count(all));
        if (waiting.length == 0) return;
        Delivery memory delivery = deliveryOf(to, [bytes(""), "", waiting], QUORUM);
        on(to);
        mine(12);
        vm.recordLogs();
        (bool ok, bytes memory reason) = address(to).call(callOf(to, delivery));
        if (ok) noteQueued();
        else vm.assertEq(reason, err(IDelivery.NothingDelivered.selector));
    }
}
