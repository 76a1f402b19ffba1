// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IMinter} from "../src/interfaces/IMinter.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {Authorization, BURN, Entry, Tally} from "../src/interfaces/Types.sol";
import {Backed} from "./support/Interfaces.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

contract BurnTest is AtMinter {
    function testBurnsAndAnnouncesTheEntry(bytes32 ref) public {
        vm.expectEmit(address(minter));
        emit IOutbox.Queued(
            0,
            0,
            alice,
            Tally(0, 0, 0, start(minter, 0).hash),
            bytes.concat(Wire.pack(Entry(BURN, alice, bob, UNIT, 0)), ref)
        );
        vm.prank(alice);
        minter.burn(IMinter.Burn(UNIT, ASHGROVE, bob, ref));
        vm.assertEq(backed.totalSupply(), PLENTY - UNIT);
    }

    function testRejectsAnyOtherChain(uint256 chainId) public {
        vm.assume(chainId != ASHGROVE);
        vm.expectRevert(err(IMinter.WrongChain.selector, chainId, ASHGROVE));
        vm.prank(alice);
        minter.burn(IMinter.Burn(UNIT, chainId, bob, 0));

        IMinter.Burn[] memory orders = new IMinter.Burn[](1);
        orders[0] = IMinter.Burn(UNIT, chainId, bob, 0);
        vm.expectRevert(err(IMinter.WrongChain.selector, chainId, ASHGROVE));
        minter.burnMany(orders, 0);
    }

    function testARelayerCannotChangeTheAmountOrTheChain() public {
        Authorization memory a = Authorization(alice, block.timestamp + 1, 0, "");
        a.signature = Wire.sign(ALICE_KEY, authorizationDigest(bob, 0, a));
        vm.expectRevert(err(IReferences.BadAuthorization.selector, alice));
        minter.burnFor(IMinter.Burn(UNIT + 1, ASHGROVE, bob, 0), a);
        vm.expectRevert(err(IReferences.BadAuthorization.selector, alice));
        minter.burnFor(IMinter.Burn(UNIT, ASHGROVE + 1, bob, 0), a);
    }

    function testNotEvenTheAdminChangesTheSupply() public {
        vm.startPrank(admin);
        vm.expectRevert(err(Backed.NotMinter.selector, admin));
        backed.mint(admin, UNIT);
        vm.expectRevert(err(Backed.NotMinter.selector, admin));
        backed.redeem(alice, UNIT);
        vm.expectRevert(err(Backed.NotMinter.selector, admin));
        backed.setMinter(admin);
        vm.expectRevert(err(Backed.NotMinter.selector, admin));
        backed.setRefused(bob, true);
    }
}
