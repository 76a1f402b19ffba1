// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IFilling, Offer} from "../src/interfaces/IFastDeposits.sol";
import {IBurnOrders, IDepositOrders} from "../src/interfaces/IOrders.sol";
import {
    Authorization,
    Batch,
    Config,
    FAST_DEPOSIT,
    Link,
    ONWARD_BURN,
    ONWARD_DEPOSIT,
    Parts
} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {Reenterer} from "./support/Reenterer.sol";
import {err, vm} from "./support/Vm.sol";
import {Delivery, Entry, Wire} from "./support/Wire.sol";

/// @notice Ends that have only their delivery modules.
contract FewestPartsTest is Fixture {
    bool private _isWhole;

    function hasEveryPart() internal view override returns (bool) {
        return _isWhole;
    }

    function testRefusesEachOtherCallByItsModulesName() public {
        Batch memory batch;
        Link memory link;
        Authorization memory a;
        IBurnOrders.BurnOrder memory burning;
        IDepositOrders.DepositOrder memory depositing;
        IDelivery.Run[3] memory runs;
        lacks("batches", vault, abi.encodeCall(vault.depositFast, (0, Offer(0, 0), batch)));
        lacks("batches", vault, abi.encodeCall(vault.depositRows, (Offer(0, 0), batch)));
        lacks("orders", vault, abi.encodeCall(vault.depositOrder, (depositing, a, "")));
        lacks("orders", vault, abi.encodeCall(vault.depositPacked, (bob, 0, "", link)));
        lacks("onward", vault, abi.encodeCall(vault.depositOnward, (BRINDLE, "")));
        lacks("onward", vault, abi.encodeCall(vault.closeDeposits, ()));
        lacks("batches", minter, abi.encodeCall(minter.burnRows, (ASHGROVE, batch)));
        lacks("orders", minter, abi.encodeCall(minter.burnOrder, (burning, a)));
        lacks("orders", minter, abi.encodeCall(minter.burnPacked, (ASHGROVE, bob, address(0), "", "", link)));
        lacks("onward", minter, abi.encodeCall(minter.burnOnward, (7, bob, batch)));
        lacks("onward", minter, abi.encodeCall(minter.setOnwardOpen, true));
        lacks("filling", minter, abi.encodeCall(minter.fill, (0, new IFilling.Lot[](0))));
        lacks("fills", minter, abi.encodeCall(minter.deliverLots, (new IDelivery.Attestation[](0), runs, "")));
        vm.assertFalse(minter.switches().onwardOpen);
    }

    function testRefusesTheKindsThatNeedOtherPartsWhoeverSigned() public {
        uint8[3] memory kinds = [FAST_DEPOSIT, ONWARD_DEPOSIT, ONWARD_BURN];
        for (uint256 i; i < kinds.length; i++) {
            IEndpoint to = kinds[i] == ONWARD_BURN ? IEndpoint(vault) : IEndpoint(minter);
            Delivery memory delivery =
                deliveryOf(to, [Wire.pack(Entry(kinds[i], alice, type(uint40).max, bob, 1e6)), "", ""], QUORUM);
            vm.expectRevert(err(IDelivery.EntryDoesNotFitLane.selector, 0, 1));
            submit(to, delivery);
        }
    }

    function testAMoveAddsTheOthers() public {
        _isWhole = true;
        move();
        fund(alice, UNIT);
        vm.prank(alice);
        vault.depositFast(0, Offer(1, 1), batchOf("a", Wire.payment(bob, UNIT)));
        vm.assertFalse(minter.switches().onwardOpen);
    }

    function lacks(string memory name, IEndpoint end, bytes memory call) private {
        vm.expectRevert(abi.encodeWithSelector(IEndpoint.NoSuchModule.selector, name));
        callAs(admin, address(end), call);
    }
}

contract PartsTest is Fixture {
    function testAModuleRefusesWhoeverCallsItDirectly() public {
        fund(alice, UNIT);
        Batch memory batch = batchOf("a", Wire.payment(bob, UNIT));
        (Parts memory atVault, Parts memory atMinter) = (vault.parts(), minter.parts());
        refuses(atVault.delivery, abi.encodeCall(vault.payDebt, bob));
        refuses(atVault.batches, abi.encodeCall(vault.depositFast, (0, Offer(1, 1), batch)));
        refuses(atVault.onward, abi.encodeCall(vault.closeDeposits, ()));
        refuses(atMinter.batches, abi.encodeCall(minter.burnRows, (ASHGROVE, batch)));
        refuses(atMinter.filling, abi.encodeCall(minter.fill, (0, new IFilling.Lot[](0))));
    }

    /// @dev An end holds its guard while it pays out its fees.
    function testNoModuleRunsInTheMiddleOfAnotherCall() public {
        Reenterer caller = new Reenterer();
        Batch memory batch;
        Link memory link;
        Authorization memory a;
        IBurnOrders.BurnOrder memory burning;
        IDepositOrders.DepositOrder memory depositing;
        IDelivery.Run[3] memory runs;
        vm.etch(feeRecipient, address(caller).code);
        caller = Reenterer(payable(feeRecipient));

        caller.add(address(vault), abi.encodeCall(vault.depositFast, (0, Offer(0, 0), batch)));
        caller.add(address(vault), abi.encodeCall(vault.depositRows, (Offer(0, 0), batch)));
        caller.add(address(vault), abi.encodeCall(vault.depositOrder, (depositing, a, "")));
        caller.add(address(vault), abi.encodeCall(vault.depositOnward, (BRINDLE, "")));
        IDelivery.Attestation memory attestation;
        caller.add(address(vault), abi.encodeCall(vault.claimRoom, (0, attestation)));
        vault.sweepFees();
        vm.assertEq(caller.refusals(), 5);

        caller.add(address(minter), abi.encodeCall(minter.burnRows, (ASHGROVE, batch)));
        caller.add(address(minter), abi.encodeCall(minter.burnOrder, (burning, a)));
        caller.add(address(minter), abi.encodeCall(minter.burnPacked, (ASHGROVE, bob, address(0), "", "", link)));
        caller.add(address(minter), abi.encodeCall(minter.burnOnward, (7, bob, batch)));
        caller.add(address(minter), abi.encodeCall(minter.fill, (0, new IFilling.Lot[](0))));
        caller.add(address(minter), abi.encodeCall(minter.deliverLots, (new IDelivery.Attestation[](0), runs, "")));
        minter.sweepFees();
        vm.assertEq(caller.refusals(), 6);
    }

    function testAnEndRefusesModulesThatWereMadeForOtherSettings() public {
        for (uint256 i; i < 3; i++) {
            (Config memory c, address[] memory helpers, Parts memory parts) = successor();
            if (i == 0) c.slot = address(0);
            if (i == 1) helpers[1] = bob;
            if (i == 2) (parts.orders, parts.batches) = (parts.batches, parts.orders);
            rejects(abi.encode(c, helpers, parts));
        }
    }

    function testAnEndRefusesModulesThatWereMadeForAnotherAddress() public {
        (Config memory c, address[] memory helpers, Parts memory parts) = successor();
        deploy("Reader", "");
        rejects(abi.encode(c, helpers, parts));
    }

    function testAModuleRefusesAnotherModulesPlace() public {
        (Config memory c, address[] memory helpers, Parts memory parts) = successor();
        vm.expectRevert(err(IEndpoint.BadParts.selector));
        this.deploy("Filling", abi.encode(c, helpers, parts));
    }

    function testASuccessorKeepsItsPredecessorsRecords() public {
        for (uint256 i; i < 3; i++) {
            (Config memory c, address[] memory helpers, Parts memory parts) = successor();
            Parts memory old = minter.parts();
            if (i == 0) old.rows = bob;
            if (i == 1) old.fills = bob;
            if (i == 2) old.forwarder = bob;
            vm.mockCall(address(minter), abi.encodeCall(minter.parts, ()), abi.encode(old));
            rejects(abi.encode(c, helpers, parts));
            vm.clearMockedCalls();
        }
    }

    function testAnEndNeedsADeliveryModule() public {
        (Config memory c, address[] memory helpers,) = successor();
        Parts memory none;
        vm.mockCall(address(minter), abi.encodeCall(minter.parts, ()), abi.encode(none));
        none.end = upcoming(0);
        rejects(abi.encode(c, helpers, none));
    }

    function testASuccessorKeepsTakingOnwardDeposits() public {
        (Config memory c, address[] memory helpers,) = successor();
        Parts memory old;
        old.onward = bob;
        vm.mockCall(address(minter), abi.encodeCall(minter.parts, ()), abi.encode(old));
        rejects(abi.encode(c, helpers, workshop.build("Minter", c, helpers, upcoming(0), false)));
    }

    function testAModuleNeedsItsRecord() public {
        string[4] memory names = ["BurnRows", "DepositBatches", "Filling", "Payouts"];
        (Config memory c, address[] memory helpers,) = successor();
        for (uint256 i; i < names.length; i++) {
            Parts memory parts;
            parts.forwarder = vault.parts().forwarder; // Its token is not this ledger's.
            parts.delivery = parts.batches = parts.filling = upcoming(0);
            vm.expectRevert(err(IEndpoint.BadParts.selector));
            this.deploy(names[i], abi.encode(c, helpers, parts));
        }
    }

    function testAnEndRefusesAnotherBridgesRecord() public {
        (Config memory c, address[] memory helpers, Parts memory parts) = successor();
        vm.mockCall(parts.fills, abi.encodeWithSignature("inbox()"), abi.encode(bob));
        rejects(abi.encode(c, helpers, parts));
    }

    function successor() private returns (Config memory c, address[] memory, Parts memory) {
        c = config(ASHGROVE, address(vault), address(dollar), address(escrow));
        (c.predecessor, c.custodian, c.slot) = (address(minter), address(mint), address(minter.slot()));
        (c.inbox, c.references) = (address(minter.inbox()), address(minter.references()));
        on(minter);
        return abi.decode(deployParts("Minter", c), (Config, address[], Parts));
    }

    function rejects(bytes memory args) private {
        vm.expectRevert(err(IEndpoint.BadParts.selector));
        this.deploy("Minter", args);
    }

    function refuses(address module, bytes memory call) private {
        vm.expectRevert(err(IControls.WrongPhase.selector, uint256(IControls.Phase.Waiting)));
        callAs(admin, module, call);
    }
}
