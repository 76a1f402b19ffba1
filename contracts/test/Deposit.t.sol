// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20Errors} from "@openzeppelin/contracts/interfaces/draft-IERC6093.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {DEPOSIT, Entry} from "../src/interfaces/Types.sol";
import {AtVault} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

contract DepositTest is AtVault {
    function testLocksAndAnnouncesTheEntry(uint256 lifetime, bytes32 ref) public {
        lifetime = bound(lifetime, 15 minutes, type(uint32).max);
        uint40 deadline = uint40(block.timestamp + lifetime);

        vm.expectEmit(address(vault));
        emit IOutbox.Queued(0, alice, 1, DEPOSIT, bob, UNIT, deadline, start(vault, 0).hash, ref);
        vm.prank(alice);
        vault.deposit(IVault.Deposit(bob, UNIT, uint32(lifetime), ref));
        vm.assertEq(vault.backing(), PLENTY + UNIT);
    }

    function testTheDefaultLifetimeIsAnHour() public {
        deposit(alice, bob, UNIT);
        vm.assertEq(queued[vault][0], Wire.pack(Entry(DEPOSIT, alice, bob, UNIT, uint40(block.timestamp + 1 hours))));
    }

    function testRejectsAShortLifetime() public {
        vm.expectRevert(err(IVault.LifetimeTooShort.selector, 15 minutes - 1, 15 minutes));
        vm.prank(alice);
        vault.deposit(IVault.Deposit(bob, UNIT, 15 minutes - 1, 0));
    }

    function testNeedsAnAllowance() public {
        dollar.mint(bob, UNIT);
        vm.expectPartialRevert(IERC20Errors.ERC20InsufficientAllowance.selector);
        callAs(bob, vault, sendCall(alice, UNIT));
    }
}

/// @notice Alice signs; Mallory relays.
contract DepositForTest is AtVault {
    IVault.Deposit private order = IVault.Deposit(bob, 5 * UNIT, 0, "invoice 7");
    uint256 private validBefore;
    uint8 private v;
    bytes32 private r;
    bytes32 private s;

    function setUp() public override {
        super.setUp();
        vm.prank(alice);
        dollar.approve(address(vault), 0);

        validBefore = block.timestamp + 1 hours;
        signOrder();
    }

    function testARefundGoesToTheOwnerAndNotTheRelayer() public {
        vm.recordLogs();
        relayOrder(order);
        noteQueued();
        vm.assertEq(dollar.balanceOf(alice), PLENTY - order.amount);

        pass(1 hours + 1);
        relay(minter);
        relay(vault);
        vm.assertEq(dollar.balanceOf(alice), PLENTY);
    }

    function testTheRelayerCanChangeNothing() public {
        IVault.Deposit[4] memory altered = [order, order, order, order];
        altered[0].recipient = mallory;
        altered[1].amount += 1;
        altered[2].lifetime = 15 minutes;
        altered[3].ref = "invoice 8";
        for (uint256 i; i < altered.length; i++) {
            vm.expectRevert(abi.encodeWithSignature("ERC3009InvalidSignature()"));
            relayOrder(altered[i]);
        }
    }

    function testAReferenceWorksOnceEvenIfTheOrderIsCorrected(bool corrected) public {
        relayOrder(order);
        if (corrected) order.recipient = alice;
        signOrder();
        vm.expectRevert(abi.encodeWithSelector(IOutbox.AuthorizationUsed.selector, alice, order.ref));
        relayOrder(order);
    }

    function testExpires() public {
        vm.warp(validBefore);
        vm.expectRevert(abi.encodeWithSignature("ERC3009InvalidAuthorizationTime(uint256,uint256)", 0, validBefore));
        relayOrder(order);
    }

    /// @dev If it could be, the dollars would reach the vault with no entry to show for them.
    function testCannotBeTakenStraightToTheToken() public {
        bytes32 nonce = vault.authorizationNonce(order);
        vm.expectRevert(err(IERC20Errors.ERC20InvalidReceiver.selector, address(vault)));
        dollar.receiveWithAuthorization(alice, address(vault), order.amount, 0, validBefore, nonce, v, r, s);
    }

    function testRejectsWhilePaused() public {
        pause();
        vm.expectRevert(err(IGoverned.BridgePaused.selector));
        relayOrder(order);
    }

    function signOrder() private {
        bytes32 typeHash = keccak256(
            "ReceiveWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"
        );
        bytes32 message = keccak256(
            abi.encode(typeHash, alice, vault, order.amount, 0, validBefore, vault.authorizationNonce(order))
        );
        (v, r, s) = vm.sign(ALICE_KEY, Wire.digest("Stand-in Dollar", ASHGROVE, address(dollar), message));
    }

    function relayOrder(IVault.Deposit memory relayed) private {
        vm.prank(mallory);
        vault.depositFor(alice, relayed, validBefore, v, r, s);
    }
}
