// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGoverned} from "../src/interfaces/IGoverned.sol";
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
        vm.assertEq(abi.encode(end.depths()), abi.encode(good().depths));
        vm.assertEq(end.checkpointSize(), good().checkpointSize);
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

    function testRejectsDepthsThatAreZeroOrFall() public {
        uint32[3][3] memory depths = [[uint32(0), 1, 2], [uint32(2), 1, 2], [uint32(1), 3, 2]];
        for (uint256 i; i < depths.length; i++) {
            Config memory c = good();
            c.depths = depths[i];
            rejectsConfig(c, err(IOutbox.BadDepths.selector));
        }
    }

    function testRejectsSettingsLeftAtZero() public {
        Config[5] memory c = [good(), good(), good(), good(), good()];
        (c[0].checkpointSize, c[1].timelock, c[2].admin, c[3].threshold, c[4].burstCap) = (0, 0, address(0), 0, 0);
        rejectsConfig(c[0], err(IOutbox.ZeroCheckpointSize.selector));
        rejectsConfig(c[1], err(IGoverned.ZeroTimelock.selector));
        rejectsConfig(c[2], err(IGoverned.ZeroAddress.selector));
        rejectsConfig(c[3], err(IInbox.BadThreshold.selector, 0, 5));
        rejectsConfig(c[4], err(IInbox.CapTooLow.selector, 0));
    }

    function good() private view returns (Config memory) {
        return config(chainOf(otherThan(end)), bob, bob);
    }

    function rejectsConfig(Config memory c, bytes memory reason) private {
        vm.expectRevert(reason);
        if (isVault(end)) this.deploy("Vault", abi.encode(c, dollar));
        else this.deploy("Minter", abi.encode(c));
    }
}

contract DeployAtVaultTest is DeployTest, AtVault {}

contract DeployAtMinterTest is DeployTest, AtMinter {}
