// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {Fixture} from "../support/Fixture.sol";
import {bound, Vm, vm} from "../support/Vm.sol";

/// @notice A random run. Each action works out from the interfaces what must happen, makes its calls, and notes any
/// difference under the rule that it breaks. An action never reverts, so a revert is a finding too.
abstract contract Run is Fixture {
    struct FuzzSelector {
        address addr;
        bytes4[] selectors;
    }

    /// @dev The two sides, as indexes.
    uint256 internal constant VAULT = 0;
    uint256 internal constant MINTER = 1;

    /// @dev How often each situation worth testing came up.
    mapping(string situation => uint256) internal reached;
    mapping(string rule => string) private breach;
    uint256 private dice;

    modifier action(uint256 seed) {
        shake(seed);
        _;
    }

    /// @dev Tells forge what to call.
    function targetSelectors() public view returns (FuzzSelector[] memory targets) {
        bytes memory packed = actions();
        targets = new FuzzSelector[](1);
        targets[0] = FuzzSelector(address(this), new bytes4[](packed.length / 4));
        for (uint256 i; i < packed.length; i++) {
            targets[0].selectors[i / 4] |= bytes4(packed[i]) >> 8 * (i % 4);
        }
    }

    function targetContracts() public view returns (address[] memory targets) {
        targets = new address[](1);
        targets[0] = address(this);
    }

    /// @dev The selectors, end to end. An action that is listed twice is twice as likely.
    function actions() internal pure virtual returns (bytes memory);

    /// @dev One long run that does not depend on forge's seed, for the tests of what runs reach.
    function play(uint256 steps) internal {
        bytes4[] memory all = targetSelectors()[0].selectors;
        for (; steps > 0; steps--) {
            uint256 seed = draw(0, type(uint128).max);
            callAs(address(this), address(this), abi.encodeWithSelector(all[seed % all.length], seed));
        }
    }

    function shake(uint256 seed) internal {
        dice = uint256(keccak256(abi.encode(dice, seed)));
    }

    function draw(uint256 least, uint256 most) internal returns (uint256) {
        dice = uint256(keccak256(abi.encode(dice)));
        return bound(dice, least, most);
    }

    function oneIn(uint256 n) internal returns (bool) {
        return draw(1, n) == 1;
    }

    function endOf(uint256 side) internal view returns (IEndpoint) {
        return side == VAULT ? IEndpoint(vault) : IEndpoint(minter);
    }

    /// @return refusal The revert data, which is empty only if the call went through.
    /// @return logs Empty if the call was refused.
    function attempt(address caller, address target, bytes memory call, uint256 gas)
        internal
        returns (bytes memory refusal, Vm.Log[] memory logs)
    {
        vm.recordLogs();
        vm.prank(caller);
        (bool ok, bytes memory reason) = target.call{gas: gas}(call);
        Vm.Log[] memory recorded = vm.getRecordedLogs();
        if (ok) logs = recorded;
        else refusal = reason.length == 0 ? bytes(hex"ffffffff") : reason;
    }

    /// @return The selector of the error, or zero if the call went through.
    function errorOf(address caller, address target, bytes memory call) internal returns (bytes4) {
        (bytes memory refusal,) = attempt(caller, target, call, gasleft());
        return bytes4(refusal);
    }

    function check(bool holds, string memory rule, string memory otherwise) internal {
        if (!holds && bytes(breach[rule]).length == 0) breach[rule] = string.concat(rule, ": ", otherwise);
    }

    function assertKept(string memory rule) internal view {
        vm.assertTrue(bytes(breach[rule]).length == 0, breach[rule]);
    }

    function assertReached(string memory situation) internal view {
        vm.assertTrue(reached[situation] > 0, string.concat("never reached: ", situation));
    }

    function assertReached(string[4] memory situations) internal view {
        for (uint256 i; i < situations.length; i++) {
            assertReached(situations[i]);
        }
    }
}
