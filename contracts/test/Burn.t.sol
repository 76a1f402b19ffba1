// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC1271} from "@openzeppelin/contracts/interfaces/IERC1271.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {BURN, Entry} from "../src/interfaces/Types.sol";
import {Backed} from "./support/Interfaces.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

contract BurnTest is AtMinter {
    function testBurnsAndAnnouncesTheEntry(bytes32 ref) public {
        vm.expectEmit(address(minter));
        emit IOutbox.Queued(0, alice, 1, BURN, bob, UNIT, 0, start(minter, 0).hash, ref);
        vm.prank(alice);
        minter.burn(IMinter.Burn(UNIT, ASHGROVE, bob, ref));
        vm.assertEq(backed.totalSupply(), PLENTY - UNIT);
    }

    function testRejectsAnyOtherChain(uint256 chainId) public {
        vm.assume(chainId != ASHGROVE);
        vm.expectRevert(err(IMinter.WrongChain.selector, chainId, ASHGROVE));
        vm.prank(alice);
        minter.burn(IMinter.Burn(UNIT, chainId, bob, 0));
    }

    function testNotEvenTheAdminChangesTheSupply() public {
        vm.startPrank(admin);
        vm.expectRevert(err(Backed.NotMinter.selector, admin));
        backed.mint(admin, UNIT);
        vm.expectRevert(err(Backed.NotMinter.selector, admin));
        backed.redeem(alice, UNIT);
    }
}

/// @notice Alice signs; Mallory relays.
contract BurnForTest is AtMinter {
    IMinter.Burn private order = IMinter.Burn(5 * UNIT, ASHGROVE, bob, "invoice 7");
    uint256 private validBefore;
    bytes private signature;

    function setUp() public override {
        super.setUp();
        validBefore = block.timestamp + 1 hours;
        signature = Wire.sign(ALICE_KEY, digestFor(alice));
    }

    function testBurnsTheOwnersTokensInTheOwnersName() public {
        vm.recordLogs();
        relayOrder(alice, order);
        noteQueued();

        vm.assertEq(queued[minter][0], Wire.pack(Entry(BURN, alice, bob, 5 * UNIT, 0)));
        vm.assertEq(backed.balanceOf(alice), PLENTY - order.amount);
        vm.assertTrue(minter.authorizationUsed(alice, order.ref));
    }

    function testTheRelayerCanChangeNothing() public {
        IMinter.Burn[4] memory altered = [order, order, order, order];
        altered[0].recipient = mallory;
        altered[1].amount += 1;
        altered[2].chainId += 1;
        altered[3].ref = "invoice 8";
        for (uint256 i; i < altered.length; i++) {
            vm.expectRevert(err(IMinter.BadAuthorization.selector, alice));
            relayOrder(alice, altered[i]);
        }

        vm.expectRevert(err(IMinter.BadAuthorization.selector, bob));
        relayOrder(bob, order);

        validBefore++;
        vm.expectRevert(err(IMinter.BadAuthorization.selector, alice));
        relayOrder(alice, order);
    }

    function testAnOrderSignedTwiceWorksOnce() public {
        relayOrder(alice, order);
        validBefore++;
        signature = Wire.sign(ALICE_KEY, digestFor(alice));
        vm.expectRevert(abi.encodeWithSelector(IOutbox.AuthorizationUsed.selector, alice, order.ref));
        relayOrder(alice, order);
    }

    function testExpires() public {
        vm.warp(validBefore);
        vm.expectRevert(err(IMinter.AuthorizationExpired.selector, validBefore));
        relayOrder(alice, order);
    }

    function testRejectsWhilePaused() public {
        pause();
        vm.expectRevert(err(IGoverned.BridgePaused.selector));
        relayOrder(alice, order);
    }

    function testAContractWalletCanAuthorize() public {
        address wallet = address(new Wallet(order.ref));
        vm.prank(alice);
        backed.transfer(wallet, order.amount);

        vm.expectRevert(err(IMinter.BadAuthorization.selector, wallet));
        relayOrder(wallet, order);

        signature = abi.encode(order.ref);
        relayOrder(wallet, order);
        vm.assertEq(backed.balanceOf(wallet), 0);
    }

    function digestFor(address owner) private view returns (bytes32) {
        bytes32 typeHash = keccak256(
            "Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,uint256 validBefore)"
        );
        bytes32 message = keccak256(
            abi.encode(typeHash, owner, order.chainId, order.recipient, order.amount, order.ref, validBefore)
        );
        return Wire.digest("Trestle", BRINDLE, address(minter), message);
    }

    function relayOrder(address owner, IMinter.Burn memory relayed) private {
        vm.prank(mallory);
        minter.burnFor(owner, relayed, validBefore, signature);
    }
}

contract Wallet is IERC1271 {
    bytes32 private immutable password;

    constructor(bytes32 accepted) {
        password = accepted;
    }

    function isValidSignature(bytes32, bytes calldata signature) external view returns (bytes4) {
        return bytes32(signature) == password ? this.isValidSignature.selector : bytes4(0);
    }
}
