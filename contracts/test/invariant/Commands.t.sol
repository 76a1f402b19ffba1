// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../../src/interfaces/IControls.sol";
import {IExecutor} from "../../src/interfaces/IExecutor.sol";
import {IMint} from "../../src/interfaces/IMint.sol";
import {Roles} from "../../src/interfaces/Types.sol";
import {vm} from "../support/Vm.sol";
import {Run} from "./Run.sol";

/// @notice The admin signs commands through nodes that may be stale, and copies of them arrive at any time and in any
/// order. An urgent command pauses. Each of the others refuses an address of its own, and sets whether Bob is refused.
/// `lab/model/commands.pml` adds reorgs.
contract CommandsTest is Run {
    struct Command {
        bytes call;
        bytes32 previous;
        uint256 validBefore;
        bool isUrgent;
        bool refusesBob;
        /// @dev The error that it meets for its calls, however it is timed.
        bytes4 flaw;
        uint64 ranAt;
    }

    IExecutor private executor;
    Command[] private commands;
    bytes32[] private histories;
    /// @dev The number of commands up to the latest that has run.
    uint256 private latestRan;
    uint256 private pauses;
    bool private isBobRefused;

    function setUp() public override {
        executor = IExecutor(deploy("Executor", abi.encode(admin)));
        super.setUp();
        histories.push();
    }

    function sign(uint256 seed) public action(seed) {
        bytes32 id = idOf(commands.length);
        Command storage command = commands.push();
        (command.isUrgent, command.refusesBob) = (oneIn(4), oneIn(2));
        command.validBefore = vm.getBlockTimestamp() + draw(1, 20);
        command.previous = histories[oneIn(4) ? draw(0, histories.length - 1) : histories.length - 1];

        IExecutor.Call[] memory calls = new IExecutor.Call[](2);
        if (command.isUrgent) {
            calls[0] = IExecutor.Call(address(minter), abi.encodeCall(IControls.pause, ()));
            calls[1] = IExecutor.Call(address(vault), calls[0].data);
            if (oneIn(4)) calls[1].data = abi.encodeCall(IControls.resume, (uint64(pauses), 0));
            if (bytes4(calls[1].data) == IControls.resume.selector) command.flaw = IExecutor.NotUrgent.selector;
            command.call = abi.encodeCall(IExecutor.runUrgent, (id, command.validBefore, calls));
        } else {
            calls[0] = IExecutor.Call(address(mint), abi.encodeCall(IMint.setRefused, (address(bytes20(id)), true)));
            calls[1] = IExecutor.Call(address(mint), abi.encodeCall(IMint.setRefused, (bob, command.refusesBob)));
            if (oneIn(8)) {
                calls[1] = IExecutor.Call(address(vault), abi.encodeCall(IControls.resume, (type(uint64).max, 0)));
                command.flaw = IControls.WrongPause.selector;
            }
            command.call = abi.encodeCall(IExecutor.run, (id, command.previous, command.validBefore, calls));
        }
    }

    /// @dev Most copies are of recent commands.
    function arrive(uint256 seed) public action(seed) {
        if (commands.length == 0) return;
        uint256 index = draw(commands.length > 3 && !oneIn(4) ? commands.length - 3 : 0, commands.length - 1);
        (Command storage command, address caller) = (commands[index], oneIn(10) ? mallory : admin);
        mine(draw(0, 1));
        pass(draw(0, 2));

        (bytes4 expected, string memory situation) = foresee(command, caller);
        bytes4 refusal = errorOf(caller, address(executor), command.call);
        check(refusal == expected, "Commands", "a command was wrongly run or refused");
        reached[situation]++;
        if (refusal != 0) return;

        check(command.ranAt == 0, "Commands", "a command ran twice");
        check(command.isUrgent || index >= latestRan, "Commands", "a command ran after a later one");
        command.ranAt = uint64(vm.getBlockNumber());
        histories.push(keccak256(abi.encode(histories[histories.length - 1], idOf(index))));
        if (index >= latestRan) latestRan = index + 1;
        if (command.isUrgent) pauses++;
        else isBobRefused = command.refusesBob;
    }

    function invariantCommandsRunOnceAndInOrder() public view {
        assertKept("Commands");
        vm.assertEq(executor.history(), histories[histories.length - 1], "Commands: the history is wrong");
        vm.assertEq(minter.lastPause().id, pauses, "Commands: the pauses are miscounted");
        vm.assertTrue(mint.refused(bob) == isBobRefused, "Commands: an earlier command has undone a later one");
        for (uint256 i; i < commands.length; i++) {
            vm.assertEq(executor.ranAt(idOf(i)), commands[i].ranAt, "Commands: ranAt is wrong");
            bool hasEffect = commands[i].ranAt != 0 && !commands[i].isUrgent;
            vm.assertTrue(mint.refused(address(bytes20(idOf(i)))) == hasEffect, "Commands: a command ran in part");
        }
    }

    function testRunsReachTheHardCases() public {
        play(400);
        invariantCommandsRunOnceAndInOrder();
        assertReached(["ran", "copy", "expired", "overtaken"]);
        assertReached(["stranger", "not urgent", "failed", "urgent from a stale node"]);
    }

    function roles() internal view override returns (Roles memory holders) {
        holders = super.roles();
        holders.admin = address(executor);
    }

    function actions() internal pure override returns (bytes memory) {
        return abi.encodePacked(this.sign.selector, this.arrive.selector, this.arrive.selector);
    }

    function foresee(Command storage command, address caller) private view returns (bytes4, string memory) {
        if (caller != admin) return (IExecutor.NotOwner.selector, "stranger");
        if (command.ranAt != 0) return (IExecutor.AlreadyRan.selector, "copy");
        if (vm.getBlockTimestamp() >= command.validBefore) return (IExecutor.CommandExpired.selector, "expired");
        bool isStale = command.previous != histories[histories.length - 1];
        if (isStale && !command.isUrgent) return (IExecutor.HistoryMoved.selector, "overtaken");
        if (command.flaw == 0) return (0, isStale ? "urgent from a stale node" : "ran");
        if (command.isUrgent) return (command.flaw, "not urgent");
        return (pauses == 0 ? bytes4(keccak256("BridgeNotPaused()")) : command.flaw, "failed");
    }

    function idOf(uint256 index) private pure returns (bytes32) {
        return keccak256(abi.encode(index));
    }
}
