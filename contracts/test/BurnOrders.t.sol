// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {IBurnOrders, IOrderFees} from "../src/interfaces/IOrders.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {Authorization, BURN, Link, ONWARD_BURN, Position, Tally} from "../src/interfaces/Types.sol";
import {Circle, FiatToken} from "./support/Circle.sol";
import {Orders} from "./support/Orders.sol";
import {bound, err, Vm, vm} from "./support/Vm.sol";
import {Wallet} from "./support/Wallet.sol";
import {Entry, Wire} from "./support/Wire.sol";

contract BurnOrdersTest is Orders, Circle {
    uint256 private constant HELD = 1_000_000e6;
    uint256 private constant CEDAR = 1003;

    bytes private table = abi.encodePacked(bob, mallory);

    receive() external payable {}

    function setUp() public override {
        super.setUp();
        back(alice, HELD);
        on(minter);
    }

    function testAFeeUnderTheMinimumGoesToItsCollectorAndIsNoEntry() public {
        bytes memory order = toBob(100e6, 5, 1);
        vm.expectEmit(address(minter));
        emit IOrderFees.FeesPaid(collector, abi.encodePacked(alice, uint40(5), Wire.numbered(0, 1)));
        vm.assertEq(burnPacked(ASHGROVE, table, order), 1);
        relay(vault);
        assertSpent(100e6, 5);
        vm.assertEq(dollar.balanceOf(bob), 100e6);
    }

    function testEachOrderPaysItsOwnFeeAndOneWithoutIsNotListed() public {
        bytes memory orders = bytes.concat(toBob(UNIT, 5, 1), toBob(UNIT, 0, 2), toBob(UNIT, 7, 3));
        vm.expectEmit(address(minter));
        emit IOrderFees.FeesPaid(
            collector, abi.encodePacked(alice, uint40(5), Wire.numbered(0, 1), alice, uint40(7), Wire.numbered(0, 3))
        );
        burnPacked(ASHGROVE, table, orders);
        assertSpent(3e6, 12);
    }

    function testALaneWithoutOrdersLogsNothing() public {
        bytes memory order = toBob(MAX_AMOUNT, 0, 1);
        vm.recordLogs();
        minter.burnPacked(ASHGROVE, collector, address(0), table, order, Link(0, 0, ""));
        vm.assertEq(vm.getRecordedLogs().length, 2, "a Transfer and a Queued");
    }

    function testTheLogIsThatOfSignedBurns() public {
        burnPacked(ASHGROVE, table, toBob(UNIT, 0, 1));
        (uint256 usedAt, Tally memory before, bytes memory order) =
            (vm.getBlockNumber(), minter.outbox(0), toBob(2e6, 0, 2));
        mine(5);
        vm.expectEmit(address(minter));
        bytes memory items = abi.encodePacked(bob, uint40(2e6), alice, uint32(2), uint40(usedAt));
        emit IOutbox.Queued(0, 0, address(0), before, bytes28(abi.encodePacked(BURN, bytes25(0), uint16(1))), items);
        burnPacked(ASHGROVE, table, order);
    }

    /// @dev One owner's orders, of every lane and several chunks, among some that are passed over.
    /// forge-config: default.fuzz.runs = 24
    function testOneCallTakesAnyNumberOfOneOwnersOrders(uint256 seed, bool isOnward) public {
        back(alice, 4 * HELD);
        (uint256 chainId, uint256 count) = (isOnward ? CEDAR : ASHGROVE, bound(seed, 1, 330));
        bytes[3] memory want;
        bytes memory orders;
        for (uint32 number = 1; number <= count; number++) {
            seed = uint256(keccak256(abi.encode(seed)));
            uint256 amount =
                seed % 16 == 0 ? 1_000e6 + (seed >> 8) % 2 * 24_000e6 + (seed >> 9) % 2 : UNIT + uint16(seed);
            IBurnOrders.BurnOrder memory order = burnOf(seed >> 255 == 0 ? bob : mallory, amount, 0, number);
            order.chainId = chainId;
            bool isLate = (seed >> 16) % 16 == 0;
            orders = bytes.concat(orders, packedBurn(ALICE_KEY, order, uint24(seed >> 255), isLate ? 1 : FOREVER));
            if (!isLate) want[Wire.laneOf(amount)] = bytes.concat(want[Wire.laneOf(amount)], entryOf(order));
        }

        uint256 burned = burnPacked(chainId, table, orders);
        vm.assertEq(burned, Wire.count(bytes.concat(want[0], want[1], want[2])));
        for (uint8 lane; lane < 3; lane++) {
            vm.assertEq(queued[BRINDLE][lane], want[lane]);
            Position memory end = Wire.fold(start(minter)[lane], want[lane]);
            vm.assertEq(abi.encode(minter.outbox(lane).count, minter.outbox(lane).hash), abi.encode(end));
        }
        vm.assertEq(abi.encode(escrow.held(), mint.isSound()), abi.encode(claims(), true));
    }

    function testAnyChangeOfAPackedOrderTakesNothingFromItsOwner(uint256 index, uint8 bits) public {
        bytes memory order = toBob(100e6, 5, 1);
        index = bound(index, 0, 85);
        order[index] ^= bytes1(uint8(bound(bits, 1, 255)));
        if (Wire.read(order, 5, 3) > 1) vm.expectRevert();
        minter.burnPacked(ASHGROVE, collector, address(0), table, order, Link(0, 0, ""));
        assertSpent(0, 0);
    }

    function testASubmitterCannotChangeTheChainTheCollectorOrTheRecipient() public {
        bytes memory order = toBob(100e6, 5, 1);
        vm.assertEq(burnPacked(CEDAR, table, order), 0);
        vm.assertEq(burnPacked(ASHGROVE, abi.encodePacked(mallory), order), 0);
        vm.assertEq(minter.burnPacked(ASHGROVE, mallory, address(0), table, order, Link(0, 0, "")), 0);
        vm.assertEq(minter.burnPacked(ASHGROVE, address(0), address(0), table, order, Link(0, 0, "")), 0);
        assertSpent(0, 0);
    }

    function testAnOrderThatIsPassedOverPaysNoFeeAndStaysUnused() public {
        burnPacked(ASHGROVE, table, toBob(UNIT, 0, 1));
        bytes memory orders = bytes.concat(toBob(UNIT, 5, 1), toBob(UNIT - 1, 5, 2), toBob(MAX_AMOUNT + 1, 5, 2));
        orders = bytes.concat(orders, toBob(UNIT, 5, 66), toBob(UNIT, HELD, 2));
        orders = bytes.concat(orders, packedBurn(ALICE_KEY, burnOf(bob, UNIT, 5, 2), 0, vm.getBlockTimestamp()));
        orders = bytes.concat(orders, packedBurn(ALICE_KEY, burnOf(address(vault), UNIT, 5, 2), 2, FOREVER));
        orders = bytes.concat(orders, packedBurn(ALICE_KEY, burnOf(address(0), UNIT, 5, 2), 2, FOREVER));
        vm.assertEq(burnPacked(ASHGROVE, abi.encodePacked(table, vault), bytes.concat(orders, toBob(UNIT, 7, 2))), 1);
        assertSpent(2e6, 7);
    }

    /// @dev Whichever comes first, the second would leave too little for the fee.
    function testAnOwnerWhoCannotPayEveryFeeStopsNobody(bool isFeeFirst) public {
        callAs(alice, address(backed), abi.encodeCall(IERC20.transfer, (bob, HELD - 10e6)));
        bytes memory orders = bytes.concat(toBob(5e6, isFeeFirst ? 1 : 0, 1), toBob(5e6, isFeeFirst ? 0 : 1, 2));
        vm.assertEq(burnPacked(ASHGROVE, table, orders), 1);
        vm.assertEq(backed.balanceOf(collector), isFeeFirst ? 1 : 0);
        vm.assertEq(burnPacked(ASHGROVE, table, toBob(4e6, 1, 3)), 1);
    }

    function testWithAnIssuersTokenTheAllowanceMustCoverTheFee() public {
        FiatToken fiat = deployFiatToken();
        deployBridge(address(dollar), address(fiat));
        startLanes();
        fiat.configureMinter(address(mint), HELD);
        back(alice, HELD);
        for (uint256 extra; extra < 2; extra++) {
            callAs(alice, address(fiat), abi.encodeCall(IERC20.approve, (address(mint), 100e6 + 4 + extra)));
            vm.assertEq(burnPacked(ASHGROVE, table, toBob(100e6, 5, 1)), extra);
        }
        assertSpent(100e6, 5);
    }

    /// @dev Version 1's token needs an allowance for a fee, and none for a burn.
    function testAnOwnerWithoutAFeeIsLeftToTheMint() public {
        bytes memory orders = bytes.concat(packedBurn(7, burnOf(bob, UNIT, 5, 1), 0, FOREVER), toBob(UNIT, 0, 1));
        vm.mockCall(address(backed), abi.encodeCall(IERC20.balanceOf, alice), abi.encode(0));
        vm.assertEq(burnPacked(ASHGROVE, table, orders), 1);
    }

    function testARepairEndsPackedOrders() public {
        bytes memory order = toBob(UNIT, 5, 1);
        pause(minter);
        vm.expectRevert(err(IControls.BridgePaused.selector));
        minter.burnPacked(ASHGROVE, collector, address(0), table, order, Link(0, 0, ""));
        repair(minter, emptyPlan(minter));
        resume(minter);
        vm.assertEq(burnPacked(ASHGROVE, table, order), 0);
        vm.assertEq(burnPacked(ASHGROVE, table, toBob(UNIT, 5, 1)), 1);
    }

    function testTheSubmitterPaysTheNativeFeesOfWhatWasBurnedAndLinksItsTags() public {
        govern(minter, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 1)));
        bytes memory orders = bytes.concat(toBob(UNIT, 0, 1), toBob(UNIT, 0, 1), toBob(2_000e6, 0, 2));
        vm.expectRevert(err(IOutbox.WrongFee.selector, 10 gwei, 11 gwei));
        minter.burnPacked{value: 10 gwei}(ASHGROVE, collector, address(0), table, orders, Link(0, 0, ""));
        minter.burnPacked{value: 1 ether}(ASHGROVE, collector, address(0), table, orders, Link(0, "id", "tags"));
        vm.assertEq(address(minter).balance, 11 gwei);
        vm.assertEq(minter.references().lastLink(address(this)).blockNumber, vm.getBlockNumber());
    }

    function testRefusesMalformedCallsAndACollectorThatIsADeadEnd() public {
        IBurnOrders.BurnOrder memory order = burnOf(bob, UNIT, 5, 1);
        order.feeRecipient = address(minter);
        bytes memory packed = packedBurn(ALICE_KEY, order, 0, FOREVER);
        vm.expectRevert(err(IOutbox.MalformedBatch.selector));
        minter.burnPacked(ASHGROVE, collector, address(0), table, bytes.concat(packed, "x"), Link(0, 0, ""));
        vm.expectRevert(err(IOutbox.MalformedBatch.selector));
        minter.burnPacked(ASHGROVE, collector, address(0), bytes.concat(table, "x"), packed, Link(0, 0, ""));
        vm.expectRevert(err(IOutbox.BadRecipient.selector, address(minter)));
        minter.burnPacked(ASHGROVE, address(minter), address(0), table, packed, Link(0, 0, ""));

        Authorization memory own = Authorization(alice, FOREVER, 0, "");
        vm.startPrank(alice);
        vm.expectRevert(err(IOutbox.BadRecipient.selector, address(minter)));
        minter.burnOrder(order, own);
        vm.expectRevert(err(IOrderFees.FeeTooLarge.selector, 1 << 40));
        minter.burnOrder(burnOf(bob, UNIT, 1 << 40, 1), own);
    }

    function testAContractAccountSignsAnOnwardOrderWithAFee() public {
        address wallet = address(new Wallet());
        callAs(alice, address(backed), abi.encodeCall(IERC20.transfer, (wallet, 100e6 + 5)));
        IBurnOrders.BurnOrder memory order =
            IBurnOrders.BurnOrder(CEDAR, bob, 100e6, 5, collector, mallory, address(0), "invoice");
        Authorization memory authorization = Authorization(wallet, FOREVER, 0, "");
        vm.assertEq(minter.burnOrderDigest(order, authorization), hashOf(order, authorization));
        vm.expectRevert(err(IReferences.BadAuthorization.selector, wallet));
        minter.burnOrder(order, authorization);

        authorization.signature = abi.encode(hashOf(order, authorization));
        vm.recordLogs();
        minter.burnOrder(order, authorization);
        Vm.Log[] memory logs = noteQueued();
        assertSpent(100e6, 5);
        vm.assertEq(logs[2].data, abi.encode(abi.encodePacked(wallet, uint40(5), order.ref)));
        vm.assertEq(queued[BRINDLE][0], Wire.pack(Entry(ONWARD_BURN, mallory, uint40(CEDAR), bob, 100e6)));
        vm.expectPartialRevert(IReferences.ReferenceUsed.selector);
        minter.burnOrder(order, authorization);
    }

    /// @dev Otherwise a stranger could expire an owner's orders, by submitting every 64th first.
    function testOnlyItsSubmitterMakesAnOrderThatNamesOne() public {
        IBurnOrders.BurnOrder memory order = burnOf(bob, UNIT, 0, 1);
        order.submitter = address(this);
        bytes memory packed = packedBurn(ALICE_KEY, order, 0, FOREVER);
        Authorization memory authorization = Authorization(alice, FOREVER, 0, "");
        authorization.signature = Wire.sign(ALICE_KEY, hashOf(order, authorization));

        vm.startPrank(mallory);
        vm.assertEq(minter.burnPacked(ASHGROVE, collector, address(0), table, packed, Link(0, 0, "")), 0);
        vm.assertEq(minter.burnPacked(ASHGROVE, collector, mallory, table, packed, Link(0, 0, "")), 0);
        vm.expectRevert(err(IBurnOrders.NotSubmitter.selector, mallory));
        minter.burnPacked(ASHGROVE, collector, address(this), table, packed, Link(0, 0, ""));
        vm.expectRevert(err(IBurnOrders.NotSubmitter.selector, mallory));
        minter.burnOrder(order, authorization);
        vm.stopPrank();
        vm.assertEq(minter.burnPacked(ASHGROVE, collector, address(this), table, packed, Link(0, 0, "")), 1);
    }

    function testBothFormsShareTheWindow() public {
        IBurnOrders.BurnOrder memory free = burnOf(bob, UNIT, 0, 1);
        free.feeRecipient = address(0);
        vm.prank(alice);
        minter.burnOrder(free, Authorization(alice, FOREVER, 0, ""));
        vm.assertEq(burnPacked(ASHGROVE, table, toBob(UNIT, 5, 1)), 0);
        assertSpent(UNIT, 0);
    }

    function toBob(uint256 amount, uint256 fee, uint32 number) private view returns (bytes memory) {
        return packedBurn(ALICE_KEY, burnOf(bob, amount, fee, number), 0, FOREVER);
    }

    function entryOf(IBurnOrders.BurnOrder memory order) private view returns (bytes memory) {
        if (order.chainId == ASHGROVE) {
            return Wire.pack(Entry(BURN, address(0), 0, order.recipient, uint40(order.amount)));
        }
        return Wire.pack(Entry(ONWARD_BURN, alice, uint40(order.chainId), order.recipient, uint40(order.amount)));
    }

    function assertSpent(uint256 burned, uint256 fees) private view {
        vm.assertEq(backed.balanceOf(alice), HELD - burned - fees, "the owner");
        vm.assertEq(backed.balanceOf(collector), fees, "the collector");
        vm.assertEq(abi.encode(minter.outbox(0).value, mint.isSound()), abi.encode(burned, true));
    }
}
