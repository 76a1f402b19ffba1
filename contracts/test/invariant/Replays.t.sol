// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Authorization, Batch} from "../../src/interfaces/Types.sol";
import {vm} from "../support/Vm.sol";
import {Wire} from "../support/Wire.sol";
import {Run} from "./Run.sol";

/// @notice Each order or linked batch is kept back for a while. It must pay exactly if its ledger has had no repair since.
contract KeptCallsTest is Run {
    uint256 private lastKey = 1000;

    function keepAndSubmit(uint256 seed) public action(seed) {
        (uint256 side, bool isBatch, uint256 key) = (draw(0, 1), oneIn(3), ++lastKey);
        if (side == VAULT) fund(vm.addr(key), UNIT);
        else back(vm.addr(key), UNIT);
        on(endOf(side));
        bytes memory call = isBatch ? linkedBatch(side) : signedOrder(side, key);

        uint256 repaired = draw(0, 2);
        if (repaired <= MINTER) {
            mine(1);
            pause(endOf(repaired));
            repair(endOf(repaired), emptyPlan(endOf(repaired)));
            resume(endOf(repaired));
        }
        uint256 count = endOf(side).outbox(0).count;
        vm.recordLogs();
        vm.prank(isBatch ? vm.addr(key) : mallory);
        (bool ok,) = address(endOf(side)).call(call);
        if (ok) noteQueued();
        bool hasPaid = endOf(side).outbox(0).count > count;
        check(hasPaid == (repaired != side), "Replays", "a kept call was wrongly made or refused");
    }

    /// forge-config: default.invariant.runs = 4
    function invariantReplaysEndWithARepair() public view {
        assertKept("Replays");
    }

    function actions() internal pure override returns (bytes memory) {
        return abi.encodePacked(this.keepAndSubmit.selector);
    }

    function linkedBatch(uint256 side) private view returns (bytes memory) {
        Batch memory batch = batchOf(Wire.numbered(1, 0), Wire.payment(bob, UNIT));
        (batch.batches, batch.link.id) = (endOf(side).repairMark(), "kept");
        if (side == VAULT) return abi.encodeCall(IVault.depositMany, (0, batch));
        return abi.encodeCall(IMinter.burnMany, (ASHGROVE, batch));
    }

    function signedOrder(uint256 side, uint256 key) private returns (bytes memory) {
        Authorization memory signed = Authorization(vm.addr(key), FOREVER, endOf(side).repairMark(), "");
        if (side == VAULT) {
            IVault.Deposit memory order = IVault.Deposit(bob, UNIT, 0, Wire.numbered(1, 0));
            signed.signature = Wire.sign(key, vault.depositDigest(order, signed));
            return abi.encodeCall(IVault.depositFor, (order, signed, ""));
        }
        if (oneIn(2)) return abi.encodeCall(IMinter.burnSigned, [signedBurn(key, bob, UNIT, 0, FOREVER), "", ""]);
        IMinter.Burn memory burned = IMinter.Burn(UNIT, ASHGROVE, bob, Wire.numbered(1, 0));
        signed.signature = Wire.sign(key, minter.burnDigest(burned, signed));
        return abi.encodeCall(IMinter.burnFor, (burned, signed));
    }
}
