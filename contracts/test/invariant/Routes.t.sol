// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {vm} from "../support/Vm.sol";
import {TwoRoutes} from "./TwoRoutes.sol";

/// @notice Honest signers, and caps that are never reached. Every run must then drain.
/// forge-config: default.invariant.runs = 10
contract RoutesTest is TwoRoutes {
    function invariantFillsRepayOnlyWhoeverPaidAndOnce() public view {
        assertKept("Fills");
    }

    function invariantFeesAreTakenOnlyWithTheirTransfers() public view {
        assertKept("Fees");
    }

    function invariantRowsArePaidOnceAcrossPayers() public view {
        assertKept("Rows");
    }

    function invariantOnwardTransfersEndOnce() public view {
        assertKept("Onward");
    }

    function invariantRoutesKeepTheirOwnBackingAndCaps() public view {
        assertKept("Routes");
    }

    /// @dev No lane has stopped, and nothing stays in a Forwarder.
    function afterInvariant() public {
        for (uint256 i; i < 2; i++) {
            turnTo(i);
            mintSome(mallory, true);
            paySome(mallory, true);
        }
        emptyForwarders();
        for (uint256 i; i < 2; i++) {
            turnTo(i);
            for (uint8 j; j < 2 * LANES_USED; j++) {
                bytes32 reachedHash = endOf(j % 2).inbox().cursor(j / 2).hash;
                vm.assertEq(reachedHash, endOf(1 - j % 2).outbox(j / 2).hash, "Routes: a lane has stopped");
            }
        }
        compare("Routes");
        assertKept("Routes");
    }

    function testRunsReachTheHardCases() public {
        play(250);
        afterInvariant();
        string[4] memory rules = ["Fills", "Fees", "Rows", "Onward"];
        for (uint256 i; i < rules.length; i++) {
            assertKept(rules[i]);
        }
        assertReached(["repaid", "filler refused", "filled and expired", "filled before a reorg"]);
        assertReached(["recipient left out", "filler passed over", "void fast", "void onward"]);
        assertReached(["second leg minted", "second leg refunded", "second Vault passed over", "given back"]);
        assertReached(["Forwarder refused", "onward in a wind-down", "row paid by another", "fee that cannot be paid"]);
        assertReached("moved");
    }

    function isNearCaps() internal pure override returns (bool) {
        return false;
    }
}
