// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../src/interfaces/IControls.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IPermanent} from "../src/interfaces/IPermanent.sol";
import {IReader} from "../src/interfaces/IReader.sol";
import {Config, FinalityTag, InboxConfig, Roles} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";

abstract contract DeployTest is OneEnd {
    function testPublishesWhatSignersMustAgreeOn() public view {
        (IEndpoint other, IReader.Status memory status) = (otherThan(end), statusOf(end));
        Config memory c = config(chainOf(other), bob, bob, bob);
        vm.assertEq(abi.encode(end.remoteChainId(), end.remote()), abi.encode(chainOf(other), other));
        vm.assertEq(
            abi.encode(end.localToken(), end.remoteToken(), token.decimals()), abi.encode(token, other.localToken(), 6)
        );
        vm.assertEq(abi.encode(status.contracts), abi.encode(end, governance, references, end.custodian(), end.slot()));
        vm.assertEq(abi.encode(status.confirmations), abi.encode(c.confirmations, c.confirmations, 0));
        vm.assertEq(abi.encode(status.laneLimits, status.terms), abi.encode(c.laneLimits, c.terms));
        vm.assertEq(abi.encode(status.checkpointSize, status.phase), abi.encode(CHECKPOINT_SIZE, IControls.Phase.Open));
        vm.assertEq(abi.encode(status.cursors), abi.encode(statusOf(other).outbox));
        vm.assertEq(string.concat(backed.name(), backed.symbol()), string("Test DollartUSD"));
    }

    function testRejectsARouteToNowhere() public {
        Config[2] memory c = [good(), good()];
        (c[0].remoteChainId, c[1].remote) = (chainOf(end), address(0));
        rejectsConfig(c[1], err(IOutbox.BadRoute.selector));
        // A successor that differs from its predecessor is refused with the same error.
        vm.mockCall(address(end), abi.encodeCall(IOutbox.remoteChainId, ()), abi.encode(chainOf(end)));
        rejectsConfig(c[0], err(IOutbox.BadRoute.selector));
    }

    function testRejectsPermanentContractsThatDoNotBelongTogether() public {
        address custodian = address(end.custodian());
        address[4] memory targets = [address(inbox), address(references), custodian, custodian];
        Config memory c = good();
        for (uint256 i; i < targets.length; i++) {
            bytes4 getter = i < 3 ? IPermanent.endpoint.selector : IGoverned.governance.selector;
            vm.mockCall(targets[i], abi.encodePacked(getter), abi.encode(bob));
            rejectsConfig(c, err(IOutbox.BadRoute.selector));
            vm.clearMockedCalls();
        }
        c.predecessor = address(0);
        rejectsConfig(c, err(IOutbox.BadRoute.selector));

        string memory other = isVault(end) ? "Minter" : "Vault";
        vm.mockCallRevert(address(end), abi.encodeCall(IEndpoint.parts, ()), ""); // Its records are for the other kind.
        rejectsArgs(other, deployParts(other, good()), err(IOutbox.BadRoute.selector));
    }

    function testRejectsAnInboxMadeForTheOtherEnd() public {
        Config memory c = good();
        vm.mockCall(address(inbox), abi.encodeWithSignature("takesDeposits()"), abi.encode(isVault(end)));
        rejectsConfig(c, err(IOutbox.BadRoute.selector));
    }

    /// @dev With two records of one window, a signed burn could be paid once by each.
    function testRejectsReferencesOrASlotThatServeOtherContracts() public {
        Config memory c = good();
        c.slot = address(minter.slot());
        vm.mockCall(c.slot, abi.encodeWithSignature("inbox()"), abi.encode(bob));
        rejectsConfig(c, err(IOutbox.BadRoute.selector));

        c = good();
        vm.mockCall(address(references), abi.encodeWithSignature("mint()"), abi.encode(isVault(end) ? bob : address(0)));
        rejectsConfig(c, err(IOutbox.BadRoute.selector));
        if (isVault(end)) return;
        vm.clearMockedCalls();
        vm.mockCall(address(mint), abi.encodeWithSignature("references()"), abi.encode(bob));
        rejectsConfig(c, err(IOutbox.BadRoute.selector));
    }

    function testRejectsConfirmationsThatAreZeroFallOrAreAbsurd() public {
        uint32[3][4] memory depths = [[uint32(0), 1, 2], [uint32(2), 1, 2], [uint32(1), 3, 2], [uint32(1), 2, 100_001]];
        for (uint256 i; i < depths.length; i++) {
            Config memory c = good();
            c.confirmations = depths[i];
            rejectsConfig(c, err(IOutbox.BadConfirmations.selector));
        }
    }

    function testRejectsAFirstLaneLimitOfZero() public {
        rejectsLaneLimits([0, UNIT, 2 * UNIT]);
    }

    function testRejectsLaneLimitsThatDoNotRise() public {
        rejectsLaneLimits([UNIT, UNIT, 2 * UNIT]);
        rejectsLaneLimits([UNIT, 2 * UNIT, 2 * UNIT]);
    }

    function testRejectsALaneLimitThatDoesNotFitAnEntry() public {
        rejectsLaneLimits([UNIT, 2 * UNIT, 1 << 40]);
    }

    function testASuccessorKeepsTheRulesOfTheEntriesThatAreUnderWay() public {
        Config[2] memory c = [good(), good()];
        (c[0].finalityTag, c[1].remoteChainId) = (FinalityTag.Safe, 7);
        rejectsConfig(c[0], err(IOutbox.BadRoute.selector));
        rejectsConfig(c[1], err(IOutbox.BadRoute.selector));
        for (uint256 lane; lane < 3; lane++) {
            c[0] = good();
            c[0].laneLimits[lane]--;
            rejectsConfig(c[0], err(IControls.BadLaneLimits.selector));
        }
    }

    /// @dev A fresh contract can name the predecessor as its end too, but would never be handed over.
    function testASuccessorHasItsPredecessorsPermanentContracts() public {
        bytes4[2] memory getters = [IOutbox.references.selector, IControls.custodian.selector];
        Config memory c = good();
        for (uint256 i; i < getters.length; i++) {
            vm.mockCall(address(end), abi.encodePacked(getters[i]), abi.encode(bob));
            rejectsConfig(c, err(IOutbox.BadRoute.selector));
            vm.clearMockedCalls();
        }
    }

    function testRejectsALargestTransferThatTheCapsWouldNeverPass() public {
        lowerCaps(DAILY_CAP, 300_000e6);
        Config memory c = good();
        c.laneLimits[2] = 300_000e6;
        rejectsConfig(c, err(IInbox.CapTooLow.selector, 300_000e6));
    }

    function testRejectsSettingsLeftAtZero() public {
        Config memory c = good();
        InboxConfig[2] memory i = [inboxConfig(bob, bob, c), inboxConfig(bob, bob, c)];
        Roles[4] memory r = [roles(), roles(), roles(), roles()];
        (i[0].checkpointSize, i[1].caps.refillSeconds, c.terms.feeRecipient) = (0, 0, address(0));
        (r[0].timelock, r[1].admin, r[2].guardian, r[3].threshold) = (0, address(0), address(0), 0);
        rejectsConfig(c, err(IOutbox.BadFeeRecipient.selector));
        rejectsArgs("Inbox", abi.encode(i[0]), err(IInbox.ZeroCheckpointSize.selector));
        rejectsArgs("Inbox", abi.encode(i[1]), err(IInbox.ZeroRefillTime.selector));
        rejectsArgs("Governance", abi.encode(r[0]), err(IGovernance.ZeroTimelock.selector));
        rejectsArgs("Governance", abi.encode(r[1]), err(IGovernance.ZeroAddress.selector));
        rejectsArgs("Governance", abi.encode(r[2]), err(IGovernance.ZeroAddress.selector));
        rejectsArgs("Governance", abi.encode(r[3]), err(IGovernance.BadThreshold.selector, 0, 5));
    }

    /// @dev The settings of a successor to `end`.
    function good() private view returns (Config memory c) {
        c = config(chainOf(otherThan(end)), bob, bob, bob);
        (c.inbox, c.references) = (address(inbox), address(references));
        (c.custodian, c.predecessor) = (address(end.custodian()), address(end));
    }

    /// @dev The predecessor claims the same limits, because a successor that differs is refused with the same error.
    function rejectsLaneLimits(uint48[3] memory limits) private {
        Config memory c = good();
        c.laneLimits = limits;
        for (uint8 lane; lane < 3; lane++) {
            vm.mockCall(address(end), abi.encodeWithSignature("laneLimit(uint8)", lane), abi.encode(limits[lane]));
        }
        rejectsConfig(c, err(IControls.BadLaneLimits.selector));
    }

    function rejectsConfig(Config memory c, bytes memory reason) private {
        string memory name = isVault(end) ? "Vault" : "Minter";
        rejectsArgs(name, deployParts(name, c), reason);
    }

    function rejectsArgs(string memory name, bytes memory args, bytes memory reason) private {
        vm.expectRevert(reason);
        this.deploy(name, args);
    }
}

contract DeployAtVaultTest is DeployTest, AtVault {}

contract DeployAtMinterTest is DeployTest, AtMinter {}

contract SizeTest {
    function testEveryContractHasBytesToSpare() public view {
        string[28] memory names = [
            "BackedToken",
            "BurnOrders",
            "BurnRows",
            "DepositBatches",
            "DepositOrders",
            "Escrow",
            "Executor",
            "FiatMint",
            "Filling",
            "Fills",
            "Forwarder",
            "Governance",
            "Inbox",
            "LegacyEscrow",
            "LegacyInbox",
            "LegacyMint",
            "LegacyReferences",
            "Minter",
            "Mints",
            "OnwardBurns",
            "OnwardDeposits",
            "Payouts",
            "Reader",
            "References",
            "Rows",
            "Slot",
            "Sponsor",
            "Vault"
        ];
        for (uint256 i; i < names.length; i++) {
            string memory artifact = string.concat("contracts/out/", names[i], ".sol/", names[i], ".json");
            vm.assertLe(vm.getDeployedCode(artifact).length, 24_576 - 4_000, names[i]);
        }
    }
}
