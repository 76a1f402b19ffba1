// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IFilling, Offer} from "../src/interfaces/IFastDeposits.sol";
import {IDepositOrders, IOrderFees} from "../src/interfaces/IOrders.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Authorization, Link} from "../src/interfaces/Types.sol";
import {Fast} from "./support/Fast.sol";
import {Orders} from "./support/Orders.sol";
import {bound, err, Vm, vm} from "./support/Vm.sol";
import {Wallet} from "./support/Wallet.sol";
import {Wire} from "./support/Wire.sol";

contract DepositOrdersTest is Orders, Fast {
    uint256 private constant HELD = 10_000e6;
    uint256 private constant GAS = 400_000;

    IDepositOrders.DepositOrder private order =
        IDepositOrders.DepositOrder(bob, 100e6, 1 days, "a", 5, collector, Offer(0, 0));
    Link private unlinked;

    receive() external payable {}

    function setUp() public override {
        super.setUp();
        fund(alice, HELD);
        on(vault);
    }

    function testTheFeeGoesToItsCollectorAndNotToTheEscrow(bool byAllowance) public {
        if (!byAllowance) callAs(alice, address(dollar), abi.encodeCall(dollar.approve, (address(vault), 0)));
        Authorization memory authorization = signed();
        vm.assertEq(vault.depositOrderDigest(order, authorization), hashOf(order, authorization));
        bytes memory tokenSignature = byAllowance ? bytes("") : Wire.sign(ALICE_KEY, tokenDigest(authorization));

        vm.expectEmit(address(vault));
        emit IOrderFees.FeesPaid(collector, abi.encodePacked(alice, uint40(5), order.ref));
        vault.depositOrder(order, authorization, tokenSignature);
        assertSpent(100e6, 5);
        vm.expectPartialRevert(IReferences.ReferenceUsed.selector);
        vault.depositOrder(order, authorization, tokenSignature);
    }

    function testAKeysSignatureWorksWithATokenThatHasOnlyTheStandardForm() public {
        vm.mockCallRevert(
            address(dollar),
            abi.encodeWithSignature("receiveWithAuthorization(address,address,uint256,uint256,uint256,bytes32,bytes)"),
            ""
        );
        vault.depositOrder(order, signed(), Wire.sign(ALICE_KEY, tokenDigest(signed())));
        assertSpent(100e6, 5);
    }

    function testAContractAccountSignsBoth() public {
        Authorization memory authorization = Authorization(address(new Wallet()), FOREVER, 0, "");
        callAs(alice, address(dollar), abi.encodeCall(dollar.transfer, (authorization.owner, 100e6 + 5)));
        authorization.signature = abi.encode(hashOf(order, authorization));
        bytes memory packed = packedDeposit(order, authorization, abi.encode(tokenDigest(authorization)));
        vm.assertEq(vault.depositPacked(collector, GAS, packed, unlinked), 1);
        assertSpent(100e6, 5);
    }

    function testAPackedOrderCanBeFilled() public {
        back(filler, 99e6);
        on(vault);
        order.offer = Offer(100, type(uint40).max);
        vm.recordLogs();
        vault.depositPacked(collector, GAS, packedDeposit(order, signed(), ""), unlinked);
        noteLots(noteQueued());

        IFilling.Lot[] memory lots = new IFilling.Lot[](1);
        lots[0] = IFilling.Lot(alice, "a", order.offer, 2, 0, Wire.payment(bob, 100e6));
        fillAs(filler, lots);
        relayLots();
        vm.assertEq(abi.encode(backed.balanceOf(bob), backed.balanceOf(filler)), abi.encode(99e6, 100e6));
    }

    function testAnyChangeOfAPackedOrderTakesNothingFromItsOwner(uint256 index, uint8 bits) public {
        bytes memory packed = packedDeposit(order, signed(), "");
        packed[bound(index, 0, packed.length - 1)] ^= bytes1(uint8(bound(bits, 1, 255)));
        try vault.depositPacked(collector, GAS, packed, unlinked) {} catch {}
        assertSpent(0, 0);
    }

    function testAnOrderThatFailsPaysNoFeeAndStopsNoOther() public {
        govern(vault, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 1)));
        bytes memory good = packedDeposit(order, signed(), "");
        (order.ref, order.fee) = ("b", HELD);
        bytes memory orders = bytes.concat(packedDeposit(order, signed(), ""), good, good);

        vm.recordLogs();
        vm.assertEq(vault.depositPacked{value: 1 ether}(collector, GAS, orders, Link(0, "id", "tags")), 1);
        Vm.Log[] memory logs = vm.getRecordedLogs();
        bytes memory reason = abi.encodeWithSelector(IReferences.ReferenceUsed.selector, alice, bytes32("a"));
        vm.assertEq(logs[logs.length - 1].data, abi.encode(2, reason));
        vm.assertEq(logs[0].topics[0], IReferences.Linked.selector);
        vm.assertEq(address(vault).balance, 1 gwei);
        assertSpent(100e6, 5);
    }

    function testTheVaultsOwnMoneyPaysForNoOrder() public {
        govern(vault, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 1)));
        bytes memory packed = packedDeposit(order, signed(), "");
        for (uint256 held; held < 2; held++) {
            vm.deal(address(vault), held * 1 ether);
            vm.expectRevert(err(IOutbox.WrongFee.selector, 0, 1 gwei));
            vault.depositPacked(collector, GAS, packed, unlinked);
        }

        fund(address(vault), HELD);
        packed = packedDeposit(order, Authorization(address(vault), FOREVER, 0, ""), "");
        vm.assertEq(vault.depositPacked{value: 1 gwei}(collector, GAS, packed, unlinked), 0);

        vm.mockCall(
            address(dollar),
            abi.encodeWithSignature("receiveWithAuthorization(address,address,uint256,uint256,uint256,bytes32,bytes)"),
            ""
        );
        Authorization memory authorization = signed();
        vm.expectRevert(err(IVault.WrongAmountReceived.selector, 0, 100e6 + 5));
        vault.depositOrder{value: 1 gwei}(order, authorization, "anything");
    }

    function testTheEscrowMustGetTheWholeAmount() public {
        Authorization memory authorization = signed();
        bytes memory tokenSignature = Wire.sign(ALICE_KEY, tokenDigest(authorization));
        vm.mockCall(address(dollar), abi.encodeCall(dollar.transfer, (address(escrow), 100e6)), abi.encode(true));
        vm.expectRevert(err(IVault.WrongAmountReceived.selector, 0, 100e6));
        vault.depositOrder(order, authorization, tokenSignature);
    }

    function testAnOrderWithoutAFeeNeedsNoCollector(bool byAllowance) public {
        (order.fee, order.feeRecipient) = (0, address(0));
        vault.depositOrder(order, signed(), byAllowance ? bytes("") : Wire.sign(ALICE_KEY, tokenDigest(signed())));
        assertSpent(100e6, 0);
    }

    function testTooLittleGasRevertsAndPassesNothingOver() public {
        bytes memory packed = packedDeposit(order, signed(), "");
        vm.expectRevert(err(IDepositOrders.TooLittleGas.selector));
        vault.depositPacked{gas: GAS}(collector, GAS, packed, unlinked);
    }

    function testRefusesBadOrdersByName() public {
        bytes memory packed = packedDeposit(order, signed(), "");
        vm.expectRevert(err(IOutbox.MalformedBatch.selector));
        vault.depositPacked(collector, GAS, Wire.part(packed, 0, packed.length - 1), unlinked);

        order.feeRecipient = address(escrow);
        rejects(err(IOutbox.BadRecipient.selector, address(escrow)));
        order.fee = 1 << 40;
        rejects(err(IOrderFees.FeeTooLarge.selector, 1 << 40));
        pause(vault);
        vm.expectRevert(err(IControls.BridgePaused.selector));
        vault.depositPacked(collector, GAS, packed, unlinked);
    }

    function rejects(bytes memory reason) private {
        Authorization memory authorization = signed();
        vm.expectRevert(reason);
        vault.depositOrder(order, authorization, "");
    }

    function signed() private view returns (Authorization memory authorization) {
        authorization = Authorization(alice, FOREVER, 0, "");
        authorization.signature = Wire.sign(ALICE_KEY, hashOf(order, authorization));
    }

    function tokenDigest(Authorization memory a) private view returns (bytes32) {
        bytes32 typeHash = keccak256(
            "ReceiveWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"
        );
        bytes memory fields =
            abi.encode(typeHash, a.owner, vault, order.amount + order.fee, 0, a.validBefore, hashOf(order, a));
        return Wire.digest("Stand-in Dollar", ASHGROVE, address(dollar), keccak256(fields));
    }

    function assertSpent(uint256 locked, uint256 fees) private view {
        vm.assertEq(dollar.balanceOf(alice), HELD - locked - fees, "the owner");
        vm.assertEq(dollar.balanceOf(collector), fees, "the collector");
        vm.assertEq(abi.encode(escrow.held(), escrow.booked()), abi.encode(locked, locked));
    }
}
