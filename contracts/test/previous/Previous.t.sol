// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IOnwardBurns} from "../../src/interfaces/IOnward.sol";
import {IOutbox} from "../../src/interfaces/IOutbox.sol";
import {IReferences} from "../../src/interfaces/IReferences.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Config} from "../../src/interfaces/Types.sol";
import {Fixture} from "../support/Fixture.sol";
import {err, vm} from "../support/Vm.sol";
import {Wire} from "../support/Wire.sol";

/// @notice The move from the ends of an earlier release, whose creation code is in contracts/bindings.
abstract contract FromEarlierEnds is Fixture {
    function release() internal pure virtual returns (string memory);

    /// @dev The ends of 530cbd75 ignore the helpers.
    function deployEnd(string memory name, Config memory c) internal override returns (address) {
        if (c.predecessor != address(0)) return super.deployEnd(name, c);
        string memory code = vm.readFile(string.concat("contracts/bindings/", release(), "/", name, ".hex"));
        return create(bytes.concat(vm.parseBytes(code), abi.encode(c, helpersOf(c))));
    }

    function testTransfersUnderWayAndPaidReferencesOutliveTheMove() public {
        back(alice, 3 * UNIT);
        vm.recordLogs();
        callAs(alice, address(minter), abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, bob, "once")));
        noteQueued();
        (IVault nextVault, IMinter nextMinter) = deploySuccessors();
        handOver(minter, nextMinter);
        deposit(alice, bob, 2 * UNIT);
        relay(minter);
        handOver(vault, nextVault);
        relay(vault);

        vm.assertEq(abi.encode(dollar.balanceOf(bob), backed.balanceOf(bob)), abi.encode(UNIT, 2 * UNIT));
        vm.assertEq(abi.encode(escrow.held(), mint.isSound()), abi.encode(claims(), true));
        vm.expectRevert(abi.encodeWithSelector(IReferences.ReferenceUsed.selector, alice, bytes32("once")));
        callAs(alice, address(minter), abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, bob, "once")));
    }

    /// @dev The old Vault would stop its lane at one.
    function testOnwardBurnsAreClosedAfterTheMove() public {
        back(alice, UNIT);
        (, IMinter next) = deploySuccessors();
        handOver(minter, next);
        vm.expectRevert(err(IOnwardBurns.OnwardClosed.selector));
        vm.prank(alice);
        minter.burnOnward(1003, alice, batchOf(0, Wire.payment(bob, UNIT)));
    }
}

contract From47ddc915Test is FromEarlierEnds {
    function release() internal pure override returns (string memory) {
        return "47ddc915";
    }
}

contract From530cbd75Test is FromEarlierEnds {
    function release() internal pure override returns (string memory) {
        return "530cbd75";
    }

    function testALongLivedDepositHasTheGreatestLifetimeFromTheMove(bool isLate) public {
        depositUntil(vm.getBlockTimestamp() + type(uint32).max);
        (, IMinter next) = deploySuccessors();
        handOver(minter, next);
        pass(isLate ? 26 hours + 1 : 26 hours);
        uint256 latest = minter.latestDeadline();
        vm.assertEq(latest, isLate ? vm.getBlockTimestamp() + 30 hours : FOREVER);

        relay(minter);
        vm.assertEq(backed.balanceOf(bob), isLate ? 0 : UNIT);
        vm.assertEq(minter.outbox(0).count, isLate ? 1 : 0);
    }

    function testTheMinterBoundsLifetimesWhileTheVaultHasNotMoved() public {
        (, IMinter next) = deploySuccessors();
        handOver(minter, next);
        pass(27 hours);
        depositUntil(vm.getBlockTimestamp() + 30 hours + 1);
        depositUntil(vm.getBlockTimestamp() + 30 hours);
        relay(minter);
        relay(vault);
        vm.assertEq(abi.encode(backed.balanceOf(bob), dollar.balanceOf(alice)), abi.encode(UNIT, UNIT));
    }

    /// @dev Each deposit comes within 30 hours before the one ahead expires, so none is beyond `latestDeadline`.
    function testOldDepositsCannotHoldALaneInTurn() public {
        (, IMinter next) = deploySuccessors();
        handOver(minter, next);
        uint256 movedAt = vm.getBlockTimestamp();
        for (uint256 day = 1; day <= 5; day++) {
            depositUntil(movedAt + day * 1 days);
        }
        vm.mockCall(address(mint), abi.encodeCall(mint.mintRoom, ()), abi.encode(0));
        on(minter);
        minter.noteBacklog(0, honestDelivery(minter).attestations[0]);
        pass(31 hours + 1);
        relay(minter);
        relay(vault);
        vm.assertEq(abi.encode(backed.balanceOf(bob), dollar.balanceOf(alice)), abi.encode(0, 5 * UNIT));
    }

    function testABurnThatTheLastTenthKeptOutIsPaidAfterTheMove() public {
        back(alice, 300_000e6);
        (IVault next,) = deploySuccessors();
        bytes memory handover = handOverCall(vault, next);
        giveNotice(vault, handover);
        callAs(admin, address(vault.inbox()), abi.encodeCall(IInbox.lowerCaps, caps(312_500e6, BURST_CAP)));
        burn(alice, alice, 25_000e6);
        burn(alice, alice, 25_000e6);
        burn(alice, bob, MAX_AMOUNT);
        relay(vault);
        vm.assertEq(statusOf(vault).allowance.dailyRoom[2], 231_250e6);

        callAs(admin, address(vault), handover);
        vm.assertEq(statusOf(next).allowance.dailyRoom[2], 262_500e6);
        relay(next);
        vm.assertEq(dollar.balanceOf(bob), MAX_AMOUNT);
    }

    function testADepositToTheReaderIsRefundedAndLaterOnesAreRefused() public {
        back(alice, UNIT);
        (IVault nextVault, IMinter nextMinter) = deploySuccessors();
        handOver(minter, nextMinter);
        deposit(bob, address(reader), UNIT);
        relay(minter);
        handOver(vault, nextVault);
        relay(vault);
        vm.assertEq(dollar.balanceOf(bob), UNIT);

        vm.expectRevert(abi.encodeWithSelector(IOutbox.BadRecipient.selector, reader));
        vault.deposit(IVault.Deposit(address(reader), UNIT, 0, 0));
        vm.expectRevert(abi.encodeWithSelector(IOutbox.BadRecipient.selector, reader));
        minter.burn(IMinter.Burn(UNIT, ASHGROVE, address(reader), 0));
    }

    function depositUntil(uint256 deadline) private {
        fund(alice, UNIT);
        IVault.Deposit memory order = IVault.Deposit(bob, UNIT, uint32(deadline - vm.getBlockTimestamp()), 0);
        vm.recordLogs();
        callAs(alice, address(vault), abi.encodeCall(IVault.deposit, order));
        noteQueued();
    }
}
