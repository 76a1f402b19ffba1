// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {BURN} from "../../src/interfaces/Types.sol";
import {AwkwardToken} from "../support/AwkwardToken.sol";
import {Vm, vm} from "../support/Vm.sol";
import {Entry, Wire} from "../support/Wire.sol";
import {Run} from "./Run.sol";

/// @notice One creditor's line, under any strikes, restorations and partial payments. The debts are a few millionths
/// each, so that the books can keep a record for every position.
contract DebtLineTest is Run {
    enum State {
        Owed,
        Paid,
        Struck,
        Restored
    }

    struct Cell {
        State state;
        uint96 movedTo;
    }

    AwkwardToken private token;
    Cell[] private line;
    IEscrow.Range[] private strikes;
    uint256 private payments;
    uint256 private paidAtOnce;
    /// @dev What the invariant asks about, apart from the whole line.
    IEscrow.Range private asked;

    function setUp() public override {
        super.setUp();
        token = new AwkwardToken();
        deployBridge(address(token));
        startLanes();
        token.mint(address(escrow), 1e9);
        pause(vault);
        callAs(admin, address(escrow), abi.encodeCall(IEscrow.refill, 1e9));
        resume(vault);
        asked.creditor = bob;
    }

    /// @dev The token refuses the creditor, or only what is above a ceiling. Then an entry below it must still be paid.
    function park(uint256 seed) public action(seed) {
        uint256 ceiling = oneIn(2) ? 0 : draw(1, 4);
        token.setQuirk(bob, ceiling == 0 ? AwkwardToken.Quirk.ReturnsFalse : AwkwardToken.Quirk.None);
        token.setCeiling(ceiling);
        bytes[3] memory entries;
        for (uint256 n = draw(1, 3); n > 0; n--) {
            entries[0] = bytes.concat(entries[0], Wire.pack(Entry(BURN, address(0), 0, bob, uint40(draw(1, 6)))));
        }
        uint64 before = vault.inbox().cursor(0).count;
        Vm.Log[] memory logs = deliver(vault, deliveryOf(vault, entries, QUORUM));

        for (uint256 i; i < Wire.count(entries[0]); i++) {
            uint256 amount = Wire.entryAt(entries[0], i).amount;
            if (amount <= ceiling) {
                paidAtOnce += amount;
                if (Wire.count(entries[0]) > ceiling) reached["paid out of a refused row"]++;
            } else {
                expectLog(logs, IEscrow.Parked.selector, abi.encode(before + 1 + i, line.length, amount));
                extend(amount);
            }
        }
    }

    /// @dev The token may take only part of the payment.
    function pay(uint256 seed) public action(seed) {
        uint256 ceiling = oneIn(4) ? 0 : draw(1, 5);
        token.setQuirk(bob, AwkwardToken.Quirk.None);
        token.setCeiling(ceiling);
        (uint256 head, uint256 amount) = (firstOwed(), 0);
        while (head + amount < line.length && line[head + amount].state == State.Owed) amount++;
        if (head + amount < line.length) reached["paid up to a strike"]++;
        for (; ceiling != 0 && amount > ceiling; amount /= 2) {
            reached["halved"]++;
        }

        uint64 paidAt = escrow.lineOf(bob).paidAt;
        mine(1);
        (bytes memory refusal, Vm.Log[] memory logs) =
            attempt(mallory, address(vault), abi.encodeCall(IVault.payDebt, bob), gasleft());
        check((refusal.length == 0) == (amount > 0), "Debts", "a payment was wrongly made or refused");
        if (amount == 0) return;

        expectLog(logs, IEscrow.DebtPaid.selector, abi.encode(head, amount, paidAt));
        check(escrow.lineOf(bob).paidAt == vm.getBlockNumber(), "Debts", "a payment's block is not kept");
        mark(head, amount, State.Paid);
        payments++;
    }

    /// @dev Any range near the unpaid part. Only one that is wholly owed can be struck.
    function strike(uint256 seed) public action(seed) {
        uint256 head = firstOwed();
        IEscrow.Range memory range = IEscrow.Range(bob, uint96(draw(head == 0 ? 0 : head - 1, line.length)), 0);
        range.amount = uint96(draw(1, 4));
        if (!correct(range, false, isAll(range, State.Owed))) return;
        mark(range.position, range.amount, State.Struck);
        strikes.push(range);
        reached[range.position == head ? "struck at the head" : "struck"]++;
    }

    /// @dev Only a range exactly as it was struck can be restored, and only once.
    function restore(uint256 seed) public action(seed) {
        if (strikes.length == 0) return;
        IEscrow.Range memory range = strikes[draw(strikes.length < 4 ? 0 : strikes.length - 4, strikes.length - 1)];
        uint256 flaw = draw(0, 8);
        if (flaw == 0) range.amount++;
        if (flaw == 1) range.amount--;
        if (flaw == 2 && range.amount > 1) (range.position, range.amount) = (range.position + 1, range.amount - 1);
        else if (flaw == 2) range.creditor = mallory;
        if (flaw > 2 && !isAll(range, State.Struck)) reached["restored twice"]++;
        if (!correct(range, true, flaw > 2 && isAll(range, State.Struck))) return;

        for (uint96 i; i < range.amount; i++) {
            line[range.position + i] = Cell(State.Restored, uint96(line.length) + i);
        }
        extend(range.amount);
        reached["restored"]++;
    }

    function ask(uint256 seed) public action(seed) {
        asked.position = uint96(draw(0, line.length));
        asked.amount = uint96(draw(0, line.length - asked.position));
    }

    function invariantDebtsHaveTheFateThatTheLedgerTells() public view {
        assertKept("Debts");
        assertFate(asked);
        assertFate(IEscrow.Range(bob, 0, uint96(line.length)));

        uint256[4] memory sums;
        for (uint256 i; i < line.length; i++) {
            sums[uint256(line[i].state)]++;
        }
        IEscrow.Line memory told = escrow.lineOf(bob);
        uint256 paid = paidAtOnce + sums[uint256(State.Paid)];
        vm.assertEq(token.balanceOf(bob), paid, "Debts: the creditor got the wrong amount");
        vm.assertEq(escrow.booked(), 1e9 - paid, "Debts: a payment was not booked");
        vm.assertEq(told.owed, sums[uint256(State.Owed)], "Debts: the wrong amount is owed");
        vm.assertEq(escrow.totalOwed(), told.owed, "Debts: the total is wrong");
        vm.assertEq(told.length, line.length, "Debts: the line has the wrong length");
        vm.assertEq(told.head, firstOwed(), "Debts: the head is in the wrong place");
        vm.assertEq(escrow.debtPayments(), payments, "Debts: the payments are miscounted");
    }

    function afterInvariant() public view {
        for (uint96 i; i < line.length; i++) {
            assertFate(IEscrow.Range(bob, i, 1));
        }
    }

    function testRunsReachTheHardCases() public {
        play(200);
        invariantDebtsHaveTheFateThatTheLedgerTells();
        afterInvariant();
        assertReached(["struck", "struck at the head", "restored", "restored twice"]);
        assertReached("halved");
        assertReached("paid out of a refused row");
        assertReached("paid up to a strike");
    }

    function actions() internal pure override returns (bytes memory) {
        return bytes.concat(
            abi.encodePacked(this.park.selector, this.pay.selector, this.pay.selector, this.ask.selector),
            abi.encodePacked(this.strike.selector, this.strike.selector, this.restore.selector)
        );
    }

    function correct(IEscrow.Range memory range, bool restoring, bool expected) private returns (bool) {
        IEscrow.Range[][2] memory lists;
        (lists[restoring ? 0 : 1] = new IEscrow.Range[](1))[0] = range;
        bytes memory call = abi.encodeCall(IEscrow.correctDebts, (lists[0], lists[1]));

        pause(vault);
        giveNotice(escrow, call);
        bytes4 refusal = restoring ? IEscrow.NotStruck.selector : IEscrow.NotOwed.selector;
        if (expected) refusal = 0;
        check(errorOf(admin, address(escrow), call) == refusal, "Debts", "a correction was wrongly made or refused");
        callAs(admin, address(escrow.governance()), abi.encodeWithSignature("cancelAll()"));
        resume(vault);
        return expected;
    }

    function assertFate(IEscrow.Range memory range) private view {
        uint256[3] memory sums;
        for (uint256 i = range.position; i < range.position + range.amount; i++) {
            Cell memory cell = line[i];
            while (cell.state == State.Restored) cell = line[cell.movedTo];
            sums[uint256(cell.state)]++;
        }
        IEscrow.Fate memory fate = escrow.fateOf(range);
        vm.assertTrue(fate.owed == sums[0] && fate.paid == sums[1] && fate.struck == sums[2], "Debts: a false fate");
    }

    function expectLog(Vm.Log[] memory logs, bytes32 topic, bytes memory data) private {
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] == topic && keccak256(logs[i].data) == keccak256(data)) return;
        }
        check(false, "Debts", "a log is missing or wrong");
    }

    function firstOwed() private view returns (uint256 head) {
        while (head < line.length && line[head].state != State.Owed) head++;
    }

    function isAll(IEscrow.Range memory range, State state) private view returns (bool) {
        for (uint256 i = range.position; i < range.position + range.amount; i++) {
            if (i >= line.length || line[i].state != state) return false;
        }
        return true;
    }

    function mark(uint256 position, uint256 amount, State state) private {
        for (uint256 i = position; i < position + amount; i++) {
            line[i].state = state;
        }
    }

    function extend(uint256 amount) private {
        for (; amount > 0; amount--) {
            line.push();
        }
    }
}
