// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Offer} from "../src/interfaces/IFastDeposits.sol";
import {IMint} from "../src/interfaces/IMint.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IPermanent} from "../src/interfaces/IPermanent.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {IBurnRows, IRows} from "../src/interfaces/IRows.sol";
import {Batch} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

abstract contract RowsTest is OneEnd {
    function setUp() public virtual override {
        super.setUp();
        callAs(alice, address(token), abi.encodeCall(token.transfer, (mallory, 10_000e6)));
        approveAll();
    }

    function testARowIsPaidOnceAcrossPayers() public {
        pay(alice, rowOf("may", bob, 900e6));
        vm.assertEq(abi.encode(payerOf("may", bob, 900e6)), abi.encode(alice, vm.getBlockNumber()));
        vm.assertEq(abi.encode(end.outbox(0).value, token.balanceOf(alice)), abi.encode(900e6, PLENTY - 10_900e6));
        expectPaid("may", alice);
        pay(mallory, rowOf("may", bob, 900e6));
    }

    function testAStrangerCannotUseUpARowByAnyOtherPayment(uint256 amount, uint8 change) public {
        amount = bound(amount, UNIT, 899e6);
        if (change % 3 == 0) pay(mallory, rowOf("may", bob, amount));
        if (change % 3 == 1) pay(mallory, rowOf("may", mallory, 900e6));
        if (change % 3 == 2) pay(mallory, rowOf("june", bob, 900e6));
        vm.prank(mallory);
        references.cancel(listOf("may"), 0);
        vm.assertEq(payerOf("may", bob, 900e6).account, address(0));
        pay(alice, rowOf("may", bob, 900e6));
    }

    function testABatchWithOnePaidRowPaysNone() public {
        pay(mallory, rowOf("b", bob, 2e6));
        Batch memory batch = batchOf(0, bytes.concat(Wire.payment(bob, 1e6), Wire.payment(bob, 2e6)));
        batch.groups[0].texts = abi.encode(bytes32("a"), bytes32("b"));
        expectPaid("b", mallory);
        pay(alice, batch);
    }

    function testARowAlsoUsesItsPayersReference() public {
        pay(alice, rowOf("may", bob, 900e6));
        vm.expectPartialRevert(IReferences.ReferenceUsed.selector);
        send(UNIT, "may");
    }

    function testARowNeedsAText() public {
        vm.expectRevert(err(IRows.RowNeedsText.selector));
        pay(alice, batchOf("may", Wire.payment(bob, UNIT)));
    }

    function testRowsOutliveAMove() public {
        pay(alice, rowOf("may", bob, 900e6));
        move();
        if (isVault(end)) end = vault;
        else end = minter;
        approveAll();
        expectPaid("may", alice);
        pay(mallory, rowOf("may", bob, 900e6));
    }

    function testOnlyTheEndUsesRowsUp() public {
        IRows rows = IRows(end.parts().rows);
        vm.expectRevert(err(IPermanent.NotEndpoint.selector, address(this)));
        rows.use(mallory, abi.encode(1), Wire.payment(bob, UNIT), 0);
    }

    function pay(address payer, Batch memory batch) internal {
        vm.prank(payer);
        if (isVault(end)) vault.depositRows(Offer(0, 0), batch);
        else minter.burnRows(ASHGROVE, batch);
    }

    function rowOf(bytes32 text, address recipient, uint256 amount) internal pure returns (Batch memory batch) {
        batch = batchOf(0, Wire.payment(recipient, amount));
        batch.groups[0].texts = abi.encode(text);
    }

    function payerOf(bytes32 text, address recipient, uint256 amount) internal view returns (IRows.Payer memory) {
        return IRows(end.parts().rows).payersOf(abi.encode(text), Wire.payment(recipient, amount))[0];
    }

    function expectPaid(bytes32 text, address payer) internal {
        vm.expectRevert(abi.encodeWithSelector(IRows.RowPaid.selector, text, payer));
    }

    function approveAll() private {
        fund(alice, 0);
        fund(mallory, 0);
    }
}

contract RowsAtVaultTest is RowsTest, AtVault {
    function setUp() public override(RowsTest, OneEnd) {
        super.setUp();
    }

    function testAFastRowIsWhatTheRecipientGetsAfterTheFee() public {
        vm.prank(mallory);
        vault.depositRows(Offer(100, 1), rowOf("may", bob, 99e6));
        vm.assertEq(payerOf("may", bob, 99e6).account, address(0));
        vm.prank(alice);
        vault.depositRows(Offer(100, 1), rowOf("june", bob, 100e6));
        expectPaid("june", alice);
        pay(mallory, rowOf("june", bob, 99e6));
    }

    function testARefundedRowStaysUsedAndTheRowAfterItIsPaidOnce() public {
        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (bob, true)));
        uint256 before = dollar.balanceOf(mallory);
        vm.recordLogs();
        pay(mallory, rowOf("may", bob, 900e6));
        noteQueued();
        relay(minter);
        relay(vault);
        vm.assertEq(abi.encode(dollar.balanceOf(mallory), backed.balanceOf(bob)), abi.encode(before, 0));
        expectPaid("may", mallory);
        pay(alice, rowOf("may", bob, 900e6));

        bytes32 next = keccak256(abi.encode(bytes32("may")));
        pay(alice, rowOf(next, bob, 900e6));
        expectPaid(next, alice);
        pay(mallory, rowOf(next, bob, 900e6));
    }

    function testARowHasTheGreatestLifetime() public {
        vm.recordLogs();
        pay(mallory, rowOf("may", bob, UNIT));
        noteQueued();
        vm.assertEq(Wire.entryAt(queued[ASHGROVE][0], 0).detail, vm.getBlockTimestamp() + 26 hours);
    }
}

contract RowsAtMinterTest is RowsTest, AtMinter {
    function setUp() public override(RowsTest, OneEnd) {
        super.setUp();
    }

    function testRefusesAnotherChain() public {
        vm.expectRevert(err(IMinter.WrongChain.selector, 7, ASHGROVE));
        callAs(alice, address(minter), abi.encodeCall(IBurnRows.burnRows, (7, rowOf("may", bob, UNIT))));
    }
}
