// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IExecutor} from "../src/interfaces/IExecutor.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IMint} from "../src/interfaces/IMint.sol";
import {Roles} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {err, vm} from "./support/Vm.sol";

/// @notice The admin's and the guardian's commands, when their roles are held by executors.
contract ExecutorTest is Fixture {
    IExecutor private executor;
    IExecutor private guard;

    function setUp() public override {
        executor = IExecutor(deploy("Executor", abi.encode(admin)));
        guard = IExecutor(deploy("Executor", abi.encode(guardian)));
        super.setUp();
    }

    function roles() internal view override returns (Roles memory held) {
        held = super.roles();
        (held.admin, held.guardian) = (address(executor), address(guard));
    }

    function testACommandRunsOnceAndTheLedgerSaysSo() public {
        vm.roll(5);
        bytes memory refuse = command("refuse", 0, refusal(true));
        vm.expectEmit(address(executor));
        emit IExecutor.Ran("refuse", extended(0, "refuse"));
        run(refuse);
        vm.assertTrue(mint.refused(bob));
        vm.assertEq(executor.ranAt("refuse"), 5);

        run(command("allow", executor.history(), refusal(false)));
        vm.expectRevert(abi.encodeWithSelector(IExecutor.AlreadyRan.selector, bytes32("refuse"), 5));
        run(refuse);
    }

    /// @dev A count of commands would let this through: `other` takes the place of the one that a reorg dropped.
    function testACommandNeverRunsWithoutTheOneThatItWasPlannedAfter() public {
        bytes32 planned = extended(0, "dropped");
        run(command("other", 0, refusal(true)));
        vm.expectRevert(abi.encodeWithSelector(IExecutor.HistoryMoved.selector, planned, extended(0, "other")));
        run(command("next", planned, refusal(false)));
    }

    /// @dev These were signed in this order, and any of them may be included at any time, again and again.
    function testNoOrderOfInclusionRepeatsOrUndoesACommand(uint8[12] memory order) public {
        bytes32[4] memory ids = [bytes32("refuse"), "pause", "resume", "allow"];
        bytes32 paused = extended(extended(0, ids[0]), ids[1]);
        bytes[4] memory signed = [
            command(ids[0], 0, refusal(true)),
            urgent(ids[1], address(minter), abi.encodeCall(IControls.pause, ())),
            command(ids[2], paused, one(address(minter), abi.encodeCall(IControls.resume, (1, 0)))),
            command(ids[3], extended(paused, ids[2]), refusal(false))
        ];
        uint256 latest;
        for (uint256 i; i < order.length; i++) {
            uint256 index = order[i] % 4;
            vm.prank(admin);
            (bool ran,) = address(executor).call(signed[index]);
            if (ran) vm.assertGe(index, latest, "it ran after a later one");
            if (ran) latest = index + 1;
            if (index == 1) vm.assertGt(executor.ranAt(ids[1]), 0);
        }
        vm.assertLe(minter.lastPause().id, 1);
    }

    function testACancellationShutsOutWhatWasPlannedBeforeIt() public {
        address governance = address(minter.governance());
        bytes memory change = abi.encodeCall(IGovernance.schedule, (governance, "a change"));
        run(urgent("cancel", governance, abi.encodeCall(IGovernance.cancelAll, ())));
        vm.expectPartialRevert(IExecutor.HistoryMoved.selector);
        run(command("stuck", 0, one(governance, change)));

        run(command("again", executor.history(), one(governance, change)));
        bytes32 id = minter.governance().status().scheduled[0].id;
        callAs(guardian, address(guard), urgent("veto", governance, abi.encodeCall(IGovernance.cancel, id)));
        vm.assertEq(minter.governance().readyAt(id), 0);
        run(urgent("withdraw", governance, abi.encodeCall(IGovernance.withdrawReplacement, IGovernance.Role.Guardian)));
    }

    function testNothingElseIsUrgent() public {
        vm.expectRevert(abi.encodeWithSelector(IExecutor.NotUrgent.selector, IControls.resume.selector));
        run(urgent("resume", address(minter), abi.encodeCall(IControls.resume, (0, 0))));
    }

    function testOnlyTheOwnerGivesCommandsAndOnlyInTime() public {
        bytes[2] memory commands =
            [command("a", 0, refusal(true)), urgent("b", address(minter), abi.encodeCall(IControls.pause, ()))];
        vm.warp(FOREVER);
        for (uint256 i; i < commands.length; i++) {
            vm.expectRevert(err(IExecutor.NotOwner.selector, guardian));
            callAs(guardian, address(executor), commands[i]);
            vm.expectRevert(err(IExecutor.CommandExpired.selector, FOREVER));
            run(commands[i]);
        }
        vm.expectRevert(err(IGoverned.NotAdmin.selector, admin));
        callAs(admin, address(mint), refusal(true)[0].data);
    }

    function testACommandThatFailsInPartDoesNothingAndSaysWhy() public {
        IExecutor.Call[] memory calls = new IExecutor.Call[](2);
        (calls[0], calls[1]) = (refusal(true)[0], one(address(minter), abi.encodeCall(IControls.resume, (0, 0)))[0]);
        vm.expectRevert(err(IGoverned.BridgeNotPaused.selector));
        run(command("both", 0, calls));

        calls[1].target = bob; // A call to an address without code must not pass for done.
        vm.expectRevert(abi.encodeWithSignature("AddressEmptyCode(address)", bob));
        run(command("both", 0, calls));
    }

    function run(bytes memory call) private {
        callAs(admin, address(executor), call);
    }

    function command(bytes32 id, bytes32 previous, IExecutor.Call[] memory calls) private pure returns (bytes memory) {
        return abi.encodeCall(IExecutor.run, (id, previous, FOREVER, calls));
    }

    function urgent(bytes32 id, address target, bytes memory data) private pure returns (bytes memory) {
        return abi.encodeCall(IExecutor.runUrgent, (id, FOREVER, one(target, data)));
    }

    function refusal(bool isRefused) private view returns (IExecutor.Call[] memory) {
        return one(address(mint), abi.encodeCall(IMint.setRefused, (bob, isRefused)));
    }

    function one(address target, bytes memory data) private pure returns (IExecutor.Call[] memory calls) {
        calls = new IExecutor.Call[](1);
        calls[0] = IExecutor.Call(target, data);
    }

    function extended(bytes32 history, bytes32 id) private pure returns (bytes32) {
        return keccak256(abi.encode(history, id));
    }
}
