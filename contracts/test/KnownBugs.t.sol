// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {AwkwardToken} from "./support/AwkwardToken.sol";
import {Vault} from "./support/Interfaces.sol";
import {AtVault} from "./support/OneEnd.sol";
import {vm} from "./support/Vm.sol";

// Each test is expected to fail in the way that it asserts, for as long as its bug in journal/ is open.

contract KnownBugsAtVaultTest is AtVault {
    /// @dev Bug contracts-11.
    function testExpectedFailureATokenThatLimitsOneTransferLetsTheVaultBeHandedOver() public {
        AwkwardToken awkward = new AwkwardToken();
        deployBridge(address(awkward));
        awkward.mint(address(vault), PLENTY);
        awkward.setCeiling(PLENTY - 1);
        (Vault next,) = deploySuccessors();
        on(vault);
        govern(vault, abi.encodeCall(IEndpoint.close, address(next)));
        bytes memory call = abi.encodeCall(IEndpoint.handOver, signAll(vault.handoverDigest(), QUORUM));
        vm.expectRevert(abi.encodeWithSignature("SafeERC20FailedOperation(address)", awkward));
        callAs(admin, vault, call);
    }
}
