// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {Position} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch, Wire} from "./support/Wire.sol";

// What an attacker can do, and how far it goes. journal/contract-review.md says why each is left as it is.

contract AcceptedRisksAtMinterTest is AtMinter {
    /// @dev 100,000,000 in one checkpoint: 36,000,000 pass at once, and the rest at 1,000,000 a second.
    function testAHogCanSpendEverySlotOnABacklog() public {
        Batch memory whales = signed(inLane(2, toBob(400, MAX_AMOUNT)));
        submit(end, whales);

        uint256 slots;
        for (; end.cursors()[2].count < 400; slots++) {
            vm.assertGt(end.allowance().room[0], UNIT); // A remittance would have fitted all along.
            pass(1);
            submit(end, whales);
        }
        vm.assertEq(slots, 64);
    }

    function testARivalWhoClearsABacklogVoidsABatchThatLeftItOut() public {
        lowerCaps(DAILY_CAP, 2 * MAX_AMOUNT);
        bytes[3] memory entries = inLane(2, toBob(2, MAX_AMOUNT));
        Batch memory older = signed(entries);
        (entries[0], entries[2]) = (toBob(1, UNIT), toBob(3, MAX_AMOUNT));
        Batch memory newer = signed(entries);
        submit(end, older);

        pass(40);
        submit(end, older);
        newer.runs[2].entries = "";
        vm.expectPartialRevert(IInbox.LaneLeftShort.selector);
        submit(end, newer);

        newer.runs[2].entries = entries[2];
        submit(end, newer);
        assertCounts(1, 0, 2);
    }

    function testAtTheLowestCapOneRemittanceADayHoldsUpTheLargestTransfer() public {
        lowerCaps(277_778e6, BURST_CAP);
        for (uint256 day; day < 5; day++) {
            bytes[3] memory entries = inLane(0, toBob(1, UNIT));
            entries[2] = toBob(1, MAX_AMOUNT);
            submit(end, signed(entries));
            pass(1 days);
        }
        assertCounts(5, 0, 0);
    }

    function testThreeKeysCanMarkALaneBehindWithoutMovingIt() public {
        lowerCaps(DAILY_CAP, 2 * MAX_AMOUNT);
        submit(end, signed(inLane(2, toBob(2, MAX_AMOUNT))));

        Batch memory batch = simpleBatch();
        Position[3] memory checkpoint = batch.attestations[0].checkpoint;
        checkpoint[2].count = type(uint64).max;
        batch.attestations[0] = attest(end, checkpoint, QUORUM);
        submit(end, batch);

        assertCounts(1, 0, 1);
        vm.assertEq(end.cursors()[2].due, type(uint64).max);
    }

    function testARelayerCanHoldAnOrderUntilItsOwnerHasSentItAnotherWay() public {
        IMinter.Burn memory order = IMinter.Burn({chainId: ASHGROVE, recipient: bob, amount: UNIT, ref: "invoice 7"});
        uint256 validBefore = vm.getBlockTimestamp() + 1 hours;
        bytes memory signature = Wire.sign(ALICE_KEY, minter.burnDigest(alice, order, validBefore));

        vm.prank(alice);
        minter.burn(order);
        vm.prank(mallory);
        minter.burnFor(alice, order, validBefore, signature);
        vm.assertEq(minter.outbox()[0].count, 2);
    }

    function testTheTimelockGivesNoticeButNoWayOut() public {
        callAs(admin, end, abi.encodeCall(IGoverned.pause, ()));
        bytes memory takeover = abi.encodeCall(IInbox.setSigners, (addressesOf(sortedKeys(666, 5)), 3));
        giveNotice(end, takeover);
        vm.expectRevert(err(IGoverned.BridgePaused.selector));
        callAs(alice, end, sendCall(alice, UNIT));

        callAs(admin, end, takeover);
        callAs(admin, end, abi.encodeCall(IGoverned.setMonitor, (monitor, false)));
        vm.expectRevert(err(IGoverned.NotMonitor.selector, monitor));
        pause();
    }
}

contract AcceptedRisksAtVaultTest is AtVault {
    function testDebtsFromSeveralDaysAreCollectedAtOnce() public {
        lowerCaps(2 * MAX_AMOUNT, BURST_CAP);
        dollar.blacklist(bob);
        for (uint256 day; day < 3; day++) {
            submit(end, signed(inLane(2, toBob(1, MAX_AMOUNT))));
            pass(25 hours);
        }
        dollar.unBlacklist(bob);
        vault.payDebt(bob);
        vm.assertGt(dollar.balanceOf(bob), end.allowance().dailyCap);
    }
}
