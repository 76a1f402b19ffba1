// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../../src/interfaces/IControls.sol";
import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {vm} from "../support/Vm.sol";
import {Carriers} from "./Carriers.sol";

/// @notice Fills, fees, rows and onward transfers on two routes, through repairs, moves and a wind-down. The admin gives each
/// notice in the past, so that a timelock expires nothing that is under way.
abstract contract TwoRoutes is Carriers {
    function wait(uint256 seed) public step(seed, "Routes") {
        pass(oneIn(3) ? 10 minutes : 1 hours);
    }

    function voidSome(uint256 seed) public step(seed, "Routes") {
        uint256 side = draw(0, 1);
        IEndpoint end = endOf(1 - side);
        IInbox.Repair memory plan = emptyPlan(end);
        uint64 count = plan.cursors[0].count;
        plan.voids = new IInbox.VoidWord[](1);
        plan.voids[0] = IInbox.VoidWord(0, count / 256, (draw(0, 255) & draw(0, 255)) << count % 256);
        route().lanes[side][0].voids[count / 256] = plan.voids[0].bits;

        goBack(1);
        pause(end);
        repair(end, plan);
        resume(end);
    }

    function moveOn(uint256 seed) public step(seed, "Routes") {
        if (oneIn(2)) return;
        goBack(2);
        move();
        (route().vault, route().minter) = (vault, minter);
        for (uint256 i; i < USERS; i++) {
            fund(people[i], 0);
        }
        reached["moved"]++;
    }

    /// @dev The second route's Escrow loses a third of its dollars. The first route must not notice.
    function windDown(uint256 seed) public step(seed, "Routes") {
        if (here == 0 || isWindingDown(route()) || vault.outbox(0).count < 265) return;
        uint256 lost = escrow.held() / 3;
        callAs(address(escrow), address(dollar), abi.encodeCall(dollar.transfer, (bob, lost)));
        moveDollars(address(escrow), bob, lost);
        route().loss = IEscrow.Ratio(uint96(escrow.held()), uint96(claims()), 0);

        goBack(3);
        for (uint256 side; side < 2; side++) {
            pause(endOf(side));
            govern(endOf(side), abi.encodeCall(IControls.windDown, ()));
        }
        govern(escrow, shareLossCall(claims()));
        resume(vault);
        resume(minter);
    }

    /// @dev Lets the parcels' hour pass, and gives back all that waits.
    function emptyForwarders() internal {
        pass(1 hours + 1);
        for (uint256 i; i < 2; i++) {
            turnTo(i);
            for (uint256 j; j < route().parcels.length; j++) {
                if (route().waiting[j] != 0) giveBack(j, type(uint256).max);
            }
            vm.assertEq(dollar.balanceOf(address(route().forwarder)), 0, "Onward: dollars stay in a Forwarder");
        }
    }

    function actions() internal pure virtual override returns (bytes memory) {
        return bytes.concat(
            abi.encodePacked(this.sendFast.selector, this.sendFast.selector, this.fillSome.selector),
            abi.encodePacked(this.orderDeposits.selector, this.orderBurns.selector, this.orderOneBurn.selector),
            abi.encodePacked(this.sendOnward.selector, this.sendOnward.selector, this.payRows.selector),
            abi.encodePacked(this.deliverDeposits.selector, this.deliverDeposits.selector),
            abi.encodePacked(this.deliverBurns.selector, this.deliverBurns.selector, this.carryOn.selector),
            abi.encodePacked(this.wait.selector, this.voidSome.selector, this.moveOn.selector, this.windDown.selector)
        );
    }

    function goBack(uint256 timelocks) private {
        vm.warp(vm.getBlockTimestamp() - timelocks * TIMELOCK);
    }
}
