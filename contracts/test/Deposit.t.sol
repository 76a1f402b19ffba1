// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20Errors} from "@openzeppelin/contracts/interfaces/draft-IERC6093.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Authorization, Config, DEPOSIT, FinalityTag, Tally} from "../src/interfaces/Types.sol";
import {AtVault} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
import {Wallet} from "./support/Wallet.sol";
import {Entry, Wire} from "./support/Wire.sol";

contract DepositTest is AtVault {
    function testLocksAndAnnouncesTheEntry(uint256 lifetime) public {
        bytes32 ref = "invoice 7";
        lifetime = bound(lifetime, 15 minutes, type(uint32).max);
        uint40 deadline = uint40(block.timestamp + (lifetime < 26 hours ? lifetime : 26 hours));

        vm.expectEmit(address(vault));
        emit IOutbox.Queued(
            0,
            0,
            alice,
            Tally(0, 0, 0, start(vault)[0].hash),
            bytes28(abi.encodePacked(DEPOSIT, alice, deadline, uint16(1))),
            abi.encodePacked(bob, uint40(UNIT), ref, uint40(0))
        );
        vm.prank(alice);
        vault.deposit(IVault.Deposit(bob, UNIT, uint32(lifetime), ref));
        vm.assertEq(escrow.booked(), PLENTY + UNIT);
    }

    function testTheDefaultLifetimeIsAnHour() public {
        deposit(alice, bob, UNIT);
        vm.assertEq(
            queued[ASHGROVE][0], Wire.pack(Entry(DEPOSIT, alice, uint40(block.timestamp + 1 hours), bob, uint40(UNIT)))
        );
    }

    function testRejectsAShortLifetime() public {
        vm.expectRevert(err(IVault.LifetimeTooShort.selector, 15 minutes - 1, 15 minutes));
        vm.prank(alice);
        vault.deposit(IVault.Deposit(bob, UNIT, 15 minutes - 1, 0));
    }

    function testNeedsAnAllowance() public {
        dollar.mint(bob, UNIT);
        vm.expectPartialRevert(IERC20Errors.ERC20InsufficientAllowance.selector);
        callAs(bob, address(vault), sendCall(alice, UNIT, 0));
    }
}

contract TaggedDepositTest is AtVault {
    function testEveryLifetimeLeavesRoomForTheTag() public {
        vm.assertEq(uint8(statusOf(vault).finalityTag), uint8(FinalityTag.Finalized));
        deposit(alice, bob, UNIT);
        vm.assertEq(
            queued[ASHGROVE][0], Wire.pack(Entry(DEPOSIT, alice, uint40(block.timestamp + 3 hours), bob, uint40(UNIT)))
        );
    }

    function config(uint256 remoteChainId, address remote, address remoteToken, address remoteCustodian)
        internal
        view
        override
        returns (Config memory c)
    {
        c = super.config(remoteChainId, remote, remoteToken, remoteCustodian);
        c.finalityTag = FinalityTag.Finalized;
    }
}

/// @notice Alice signs the deposit and the token's EIP-3009 authorization, and Mallory relays both.
contract DepositForTest is AtVault {
    IVault.Deposit private order = IVault.Deposit(bob, 5 * UNIT, 0, "invoice 7");
    Authorization private authorization;
    bytes private tokenSignature;

    function setUp() public override {
        super.setUp();
        vm.prank(alice);
        dollar.approve(address(vault), 0);

        authorization = Authorization(alice, block.timestamp + 1 hours, 0, "");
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
            vm.expectRevert(err(IReferences.BadAuthorization.selector, alice));
            relayOrder(altered[i]);
            // The token's signature is bound to the order too, even when the owner needs no other.
            vm.expectRevert(abi.encodeWithSignature("ERC3009InvalidSignature()"));
            vm.prank(alice);
            vault.depositFor(altered[i], authorization, tokenSignature);
        }
    }

    /// @dev A smart account's signature is not 65 bytes long.
    function testASmartAccountNeedsNeitherGasNorAnAllowance() public {
        address wallet = address(new Wallet());
        dollar.mint(wallet, order.amount);
        authorization.owner = wallet;
        bytes32 digest = vault.depositDigest(order, authorization);
        (authorization.signature, tokenSignature) = (abi.encode(digest), abi.encode(digest));
        vm.expectRevert(abi.encodeWithSignature("ERC3009InvalidSignature()"));
        relayOrder(order);

        tokenSignature = abi.encode(tokenDigest(digest));
        relayOrder(order);
        vm.assertEq(escrow.booked(), PLENTY + order.amount);
    }

    /// @dev If it could be, the dollars would reach the Escrow with no entry to show for them.
    function testCannotBeTakenStraightToTheToken() public {
        bytes32 nonce = vault.depositDigest(order, authorization);
        vm.expectRevert(err(IERC20Errors.ERC20InvalidReceiver.selector, address(escrow)));
        dollar.receiveWithAuthorization(
            alice, address(escrow), order.amount, 0, authorization.validBefore, nonce, tokenSignature
        );
    }

    function signOrder() private {
        bytes32 digest = vault.depositDigest(order, authorization);
        (authorization.signature, tokenSignature) =
        (Wire.sign(ALICE_KEY, digest), Wire.sign(ALICE_KEY, tokenDigest(digest)));
    }

    function tokenDigest(bytes32 nonce) private view returns (bytes32) {
        bytes32 typeHash = keccak256(
            "ReceiveWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"
        );
        bytes32 message = keccak256(
            abi.encode(typeHash, authorization.owner, escrow, order.amount, 0, authorization.validBefore, nonce)
        );
        return Wire.digest("Stand-in Dollar", ASHGROVE, address(dollar), message);
    }

    function relayOrder(IVault.Deposit memory relayed) private {
        vm.prank(mallory);
        vault.depositFor(relayed, authorization, tokenSignature);
    }
}
