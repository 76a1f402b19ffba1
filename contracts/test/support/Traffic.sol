// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Batch, BURN, DEPOSIT, Group} from "../../src/interfaces/Types.sol";
import {Fixture} from "./Fixture.sol";
import {vm} from "./Vm.sol";
import {Wire} from "./Wire.sol";

/// @notice Traffic like that of a real peak, and the gas of whole transactions. Tests must run with `isolate`.
/// Addresses are random, because zero bytes would make calldata cheaper. Of a thousand amounts, 49 are in lane 1 and
/// one is in lane 2.
abstract contract Traffic is Fixture {
    /// @dev Gas figures are logged for `forge test -vv`.
    event log_named_uint(string name, uint256 value);

    /// @dev What the sender of a transaction pays for: with its calldata, less refunds, and at least EIP-7623's floor.
    function gasOf(address caller, address target, bytes memory call) internal returns (uint256 gas) {
        callAs(caller, target, call);
        gas = vm.lastCallGas().gasTotalUsed;
        uint256 floor = 21_000;
        for (uint256 i; i < call.length; i++) {
            floor += call[i] == 0 ? 10 : 40;
        }
        vm.assertGe(gas, floor, "forge has left out the floor");
    }

    function pin(string memory name, uint256 gas, uint256 most) internal {
        emit log_named_uint(name, gas);
        vm.assertLe(gas, most, name);
    }

    function person(uint256 index) internal pure returns (address account) {
        assembly {
            mstore(0, index)
            account := shr(96, keccak256(0, 32))
        }
    }

    function countIn(uint256 lane, uint256 total) internal pure returns (uint256) {
        (uint256 middle, uint256 large) = (total * 49 / 1000, (total + 999) / 1000);
        return lane == 0 ? total - middle - large : lane == 1 ? middle : large;
    }

    function amountIn(uint256 lane, uint256 index) internal pure returns (uint256) {
        uint256 random = uint160(person(index)) >> 64;
        if (lane == 0) return 10e6 + random % 990e6;
        return lane == 1 ? 1_001e6 + random % 23_999e6 : 25_001e6 + random % 224_999e6;
    }

    /// @dev A batch of `total` payments with a series for each lane. Batch `round` goes on from the one before it.
    function numberedBatch(uint256 total, uint256 round) internal pure returns (Batch memory batch) {
        batch.groups = new Group[](3);
        for (uint256 lane; lane < 3; lane++) {
            uint256 count = countIn(lane, total);
            batch.groups[lane].firstRef = Wire.numbered(uint144(uint160(person(lane))), uint48(round * count));
            batch.groups[lane].payments = new bytes(count * 25);
            for (uint256 i; i < count; i++) {
                Wire.write(batch.groups[lane].payments, i * 25, 20, uint160(person(lane << 32 | i)));
                Wire.write(batch.groups[lane].payments, i * 25 + 20, 5, amountIn(lane, i));
            }
        }
    }

    /// @dev Deposits from senders that each sent `perSender` in a row, or burns if that is zero.
    /// @param recipients How many different ones each lane has at most. The lanes share them if they are few.
    function entriesOf(uint256 total, uint256 perSender, uint256 recipients)
        internal
        view
        returns (bytes[3] memory lanes)
    {
        uint256 deadline = vm.getBlockTimestamp() + 30 days;
        for (uint256 lane; lane < 3; lane++) {
            bytes memory entries = lanes[lane] = new bytes(countIn(lane, total) * Wire.ENTRY_SIZE);
            uint256 inRow = countIn(lane, perSender == 1 ? 1000 : perSender + 1);
            for (uint256 i; i < Wire.count(entries); i++) {
                uint256 start = i * Wire.ENTRY_SIZE;
                Wire.write(entries, start, 1, perSender == 0 ? BURN : DEPOSIT);
                if (perSender != 0) {
                    Wire.write(entries, start + 1, 20, uint160(person(perSender == 1 ? ~i : ~(i / inRow))));
                    Wire.write(entries, start + 21, 5, deadline);
                }
                Wire.write(
                    entries, start + 26, 20, uint160(person(recipients < total ? i % recipients : lane << 32 | i))
                );
                Wire.write(entries, start + 46, 5, amountIn(lane, i));
            }
        }
    }
}
