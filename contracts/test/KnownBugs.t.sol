// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {AwkwardToken} from "./support/AwkwardToken.sol";
import {Vault} from "./support/Interfaces.sol";
import {AtVault} from "./support/OneEnd.sol";
import {vm} from "./support/Vm.sol";

// Each test is expected to fail in the way that it asserts, for as long as its bug in journal/ is open.

contract KnownBugsAtVaultTest is AtVault {
    /// @dev Bug contracts-11. The balance is worth more transfers than one transaction has gas for.
    function testExpectedFailureATokenWithALowLimitLetsTheVaultBeHandedOver() public {
        AwkwardToken awkward = new AwkwardToken();
        deployBridge(address(awkward));
        awkward.mint(address(vault), PLENTY);
        awkward.setCeiling(PLENTY / 10_000);
        (Vault next,) = deploySuccessors();
        on(vault);
        govern(vault, abi.encodeCall(IEndpoint.close, address(next)));
        bytes memory call = abi.encodeCall(IEndpoint.handOver, signAll(vault.handoverDigest(), QUORUM));
        vm.prank(admin);
        (bool moved,) = address(vault).call{gas: 2 ** 24}(call);
        vm.assertFalse(moved);
        vm.assertEq(awkward.balanceOf(address(vault)), PLENTY);

        callAs(admin, vault, call); // Only the gas was lacking.
        vm.assertEq(awkward.balanceOf(address(next)), PLENTY);
    }
}
