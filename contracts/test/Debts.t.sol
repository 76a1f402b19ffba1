// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {AtVault} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";

/// @notice The ledger says which debts were paid or struck.
contract DebtsTest is AtVault {
    IEscrow.Range[] private none;

    function testPaymentsGoAlongTheLineAndPassOverWhatWasStruck() public {
        oweBob(5);
        correct(none, rangeOf(1, 2));
        dollar.unBlacklist(bob);
        vault.payDebt(bob);
        assertFate(0, 1, [1, 0, 0]);
        assertFate(1, 1, [0, 1, 0]);
        assertFate(0, 5, [1, 2, 2]);

        uint64 paidAt = uint64(vm.getBlockNumber());
        mine(1);
        vm.expectEmit(address(escrow));
        emit IEscrow.DebtPaid(bob, 2, 3 * UNIT, 2 * UNIT, paidAt);
        vault.payDebt(bob);
        assertFate(0, 5, [3, 2, 0]);
        vm.assertEq(abi.encode(escrow.lineOf(bob)), abi.encode(5 * UNIT, 5 * UNIT, paidAt + 1, 0));
        vm.assertEq(abi.encode(dollar.balanceOf(bob), escrow.totalOwed()), abi.encode(3 * UNIT, 0));
        vm.assertEq(escrow.booked(), escrow.held());
    }

    function testAStrikeAtTheHeadOfTheLineIsPassedAtOnce() public {
        oweBob(3);
        correct(none, rangeOf(0, 1));
        dollar.unBlacklist(bob);
        vault.payDebt(bob);
        assertFate(0, 3, [2, 1, 0]);
    }

    function testOnlyWhatIsOwedCanBeStruck() public {
        oweBob(1);
        dollar.unBlacklist(bob);
        vault.payDebt(bob);
        oweBob(4);
        correct(none, rangeOf(2, 1));
        uint8[2][6] memory ranges = [[0, 1], [0, 2], [1, 2], [2, 1], [4, 2], [3, 0]];
        for (uint256 i; i < ranges.length; i++) {
            bytes memory reason = abi.encodeWithSelector(IEscrow.NotOwed.selector, bob, ranges[i][0] * UNIT);
            refuses(none, rangeOf(ranges[i][0], ranges[i][1]), reason);
        }
        vm.expectPartialRevert(IEscrow.NotOwed.selector);
        escrow.fateOf(rangeOf(4, 2)[0]);
    }

    function testOnlyAWholeStrikeIsRestoredAndOnce() public {
        oweBob(5);
        correct(none, rangeOf(1, 2));
        uint8[2][4] memory ranges = [[0, 3], [1, 1], [2, 1], [3, 1]];
        for (uint256 i; i < ranges.length; i++) {
            bytes memory reason = abi.encodeWithSelector(IEscrow.NotStruck.selector, bob, ranges[i][0] * UNIT);
            refuses(rangeOf(ranges[i][0], ranges[i][1]), none, reason);
        }

        correct(rangeOf(1, 2), rangeOf(6, 1)); // The second half was forged after all.
        assertFate(1, 1, [0, 0, 1]);
        assertFate(2, 1, [0, 1, 0]);
        vm.assertEq(abi.encode(escrow.owed(bob), escrow.totalOwed()), abi.encode(4 * UNIT, 4 * UNIT));
        refuses(rangeOf(1, 2), none, abi.encodeWithSelector(IEscrow.NotStruck.selector, bob, UNIT));
    }

    function testCorrectingNeedsAPauseAndIsACure() public {
        bytes memory call = abi.encodeCall(IEscrow.correctDebts, (none, none));
        rejectsChange(address(escrow), call, err(IGoverned.BridgeNotPaused.selector));
        uint256 cures = statusOf(vault).cures;
        pause(vault);
        callAs(admin, address(escrow), call);
        vm.assertEq(statusOf(vault).cures, cures + 1);
    }

    /// @dev Entries are parked, struck in any order, restored and paid. A plain list has each one's fate.
    /// forge-config: default.fuzz.runs = 64
    function testEveryEntryHasTheFateThatAListGivesIt(uint256 seed) public {
        oweBob(8);
        dollar.unBlacklist(bob);
        uint256[8] memory places = [uint256(0), 1, 2, 3, 4, 5, 6, 7];
        uint8[8] memory fates = [2, 2, 2, 2, 2, 2, 2, 2]; // Each is an index into a `Fate`.
        for (uint256 length = 8; seed > 1 << 150; seed >>= 5) {
            uint256 i = seed & 7;
            if (seed >> 3 & 3 == 0 && escrow.owed(bob) != 0) {
                uint256 head = escrow.lineOf(bob).head / UNIT;
                uint256 paid = dollar.balanceOf(bob);
                vault.payDebt(bob);
                for (i = 0; i < 8; i++) {
                    if (places[i] >= head && places[i] < head + (dollar.balanceOf(bob) - paid) / UNIT) {
                        vm.assertEq(fates[i], 2, "only what is owed is paid");
                        fates[i] = 0;
                    }
                }
            } else if (fates[i] == 2) {
                correct(none, rangeOf(places[i], 1));
                fates[i] = 1;
            } else if (fates[i] == 1) {
                correct(rangeOf(places[i], 1), none);
                (places[i], fates[i]) = (length++, 2);
            }
        }
        uint256[3] memory totals;
        for (uint256 i; i < 8; i++) {
            uint8[3] memory fate;
            (fate[fates[i]], totals[fates[i]]) = (1, totals[fates[i]] + UNIT);
            assertFate(i, 1, fate);
        }
        vm.assertEq(abi.encode(dollar.balanceOf(bob), escrow.totalOwed()), abi.encode(totals[0], totals[2]));
    }

    function correct(IEscrow.Range[] memory restored, IEscrow.Range[] memory struck) private {
        pause(vault);
        govern(escrow, abi.encodeCall(IEscrow.correctDebts, (restored, struck)));
        resume(vault);
    }

    function refuses(IEscrow.Range[] memory restored, IEscrow.Range[] memory struck, bytes memory reason) private {
        uint256 before = vm.snapshotState();
        pause(vault);
        rejectsChange(address(escrow), abi.encodeCall(IEscrow.correctDebts, (restored, struck)), reason);
        vm.revertToState(before);
    }

    /// @dev In whole units, as is `assertFate`.
    function rangeOf(uint256 position, uint256 amount) private pure returns (IEscrow.Range[] memory ranges) {
        ranges = new IEscrow.Range[](1);
        ranges[0] = IEscrow.Range(bob, uint96(position * UNIT), uint96(amount * UNIT));
    }

    function assertFate(uint256 position, uint256 amount, uint8[3] memory fate) private view {
        bytes memory want = abi.encode(fate[0] * UNIT, fate[1] * UNIT, fate[2] * UNIT);
        vm.assertEq(abi.encode(escrow.fateOf(rangeOf(position, amount)[0])), want);
    }
}
