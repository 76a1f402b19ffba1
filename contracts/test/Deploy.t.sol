// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {Config} from "../src/interfaces/Types.sol";
import {Endpoint} from "./support/Interfaces.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";

abstract contract DeployTest is OneEnd {
    function testPublishesWhatSignersMustAgreeOn() public view {
        Endpoint other = otherThan(end);
        vm.assertEq(end.remoteChainId(), chainOf(other));
        vm.assertEq(end.remote(), address(other));
        vm.assertEq(end.remoteToken(), other.token());
        vm.assertEq(end.token(), address(token));
        vm.assertEq(token.decimals(), 6);
        vm.assertEq(abi.encode(end.status().confirmations), abi.encode(good().confirmations, good().confirmations, 0));
        vm.assertEq(abi.encode(end.status().laneLimits), abi.encode(good().laneLimits));
        vm.assertEq(abi.encode(end.status().terms), abi.encode(good().terms));
        vm.assertEq(string.concat(backed.name(), backed.symbol()), string("Test DollartUSD"));
        vm.assertEq(end.status().checkpointSize, good().checkpointSize);
        for (uint256 lane; lane < 3; lane++) {
            vm.assertEq(end.cursors()[lane].hash, other.outbox()[lane].hash);
        }
    }

    function testFitsAnyEvmLedger() public view {
        vm.assertLe(address(end).code.length, 24_576, "EIP-170");
    }

    function testRejectsARouteToNowhere() public {
        rejectsConfig(config(chainOf(end), bob, bob), err(IOutbox.BadRoute.selector));
        rejectsConfig(config(chainOf(otherThan(end)), address(0), bob), err(IOutbox.BadRoute.selector));
    }

    function testRejectsConfirmationsThatAreZeroFallOrAreAbsurd() public {
        uint32[3][4] memory depths = [[uint32(0), 1, 2], [uint32(2), 1, 2], [uint32(1), 3, 2], [uint32(1), 2, 100_001]];
        for (uint256 i; i < depths.length; i++) {
            Config memory c = good();
            c.confirmations = depths[i];
            rejectsConfig(c, err(IOutbox.BadConfirmations.selector));
        }
    }

    function testRejectsSettingsLeftAtZero() public {
        Config[8] memory c = [good(), good(), good(), good(), good(), good(), good(), good()];
        (c[0].checkpointSize, c[1].roles.timelock, c[2].roles.admin, c[3].roles.threshold) = (0, 0, address(0), 0);
        (c[4].caps.burst, c[5].caps.refillSeconds, c[6].roles.guardian, c[7].terms.feeRecipient) =
        (0, 0, address(0), address(0));
        rejectsConfig(c[5], err(IInbox.ZeroRefillTime.selector));
        rejectsConfig(c[6], err(IGovernance.ZeroAddress.selector));
        rejectsConfig(c[7], err(IOutbox.BadFeeRecipient.selector));
        rejectsConfig(c[0], err(IInbox.ZeroCheckpointSize.selector));
        rejectsConfig(c[1], err(IGovernance.ZeroTimelock.selector));
        rejectsConfig(c[2], err(IGovernance.ZeroAddress.selector));
        rejectsConfig(c[3], err(IGovernance.BadThreshold.selector, 0, 5));
        rejectsConfig(c[4], err(IInbox.CapTooLow.selector, 0));
    }

    function testRejectsLaneLimitsThatAreZeroOrDoNotRise() public {
        uint48[3][3] memory limits = [[0, UNIT, 2 * UNIT], [UNIT, UNIT, 2 * UNIT], [UNIT, 2 * UNIT, 2 * UNIT]];
        for (uint256 i; i < limits.length; i++) {
            Config memory c = good();
            c.laneLimits = limits[i];
            rejectsConfig(c, err(IControls.BadLaneLimits.selector));
        }
    }

    function testTheLanesAmountsAndFeesAreSetAtDeployment() public {
        Config memory c = good();
        (c.laneLimits, c.terms) = ([2 * UNIT, 3 * UNIT, 4 * UNIT], terms(UNIT, 1));
        end = Endpoint(isVault(end) ? deployVault(c, address(dollar)) : deployMinter(c));
        vm.assertEq(
            abi.encode(end.feeFor(2 * UNIT), end.feeFor(3 * UNIT), end.feeFor(4 * UNIT)),
            abi.encode(1 gwei, 10 gwei, 100 gwei)
        );
        vm.expectRevert(abi.encodeWithSelector(IOutbox.AmountOutOfRange.selector, 5 * UNIT, UNIT, 4 * UNIT));
        callAs(alice, end, sendCall(mallory, 5 * UNIT));
    }

    function good() private view returns (Config memory) {
        return config(chainOf(otherThan(end)), bob, bob);
    }

    function rejectsConfig(Config memory c, bytes memory reason) private {
        vm.expectRevert(reason);
        if (isVault(end)) this.deployVault(c, address(dollar));
        else this.deployMinter(c);
    }
}

contract DeployAtVaultTest is DeployTest, AtVault {}

contract DeployAtMinterTest is DeployTest, AtMinter {}
