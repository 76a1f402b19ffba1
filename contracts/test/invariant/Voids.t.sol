// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "../../src/interfaces/IInbox.sol";
import {DEPOSIT} from "../../src/interfaces/Types.sol";
import {vm} from "../support/Vm.sol";
import {Entry, Wire} from "../support/Wire.sol";
import {Run} from "./Run.sol";

/// @notice Void marks on deposits that are still alive. In `Promises`, a repair's timelock outlasts every lifetime.
contract VoidsTest is Run {
    /// @dev The marks of lane 0's first chunk, which no run leaves.
    uint256 private marks;
    uint256 private minted;
    uint256 private refunded;

    function voidSome(uint256 seed) public action(seed) {
        IInbox.Repair memory plan = emptyPlan(minter);
        plan.voids = new IInbox.VoidWord[](1);
        plan.voids[0] = IInbox.VoidWord(0, 0, marks = draw(0, 255) << plan.cursors[0].count);
        pause(minter);
        repair(minter, plan);
        resume(minter);
    }

    function deliverSome(uint256 seed) public action(seed) {
        bytes[3] memory entries;
        uint256 next = minter.inbox().cursor(0).count;
        for (uint256 end = next + draw(1, 3); next < end; next++) {
            (bool isExpired, uint40 amount) = (oneIn(3), uint40(draw(UNIT, 1_000e6)));
            uint40 deadline = isExpired ? 0 : uint40(vm.getBlockTimestamp());
            entries[0] = bytes.concat(entries[0], Wire.pack(Entry(DEPOSIT, alice, deadline, bob, amount)));
            if (marks >> next & 1 == 1) continue;
            if (isExpired) refunded += amount;
            else minted += amount;
        }
        submit(minter, deliveryOf(minter, entries, QUORUM));
    }

    function invariantP1AVoidDepositIsNeitherMintedNorRefunded() public view {
        vm.assertEq(backed.totalSupply(), minted, "P1: the wrong deposits were minted");
        vm.assertEq(minter.outbox(0).value, refunded, "P1: the wrong deposits were refunded");
    }

    function actions() internal pure override returns (bytes memory) {
        return abi.encodePacked(this.voidSome.selector, this.deliverSome.selector, this.deliverSome.selector);
    }
}
