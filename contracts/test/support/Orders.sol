// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IDepositOrders, IBurnOrders} from "../../src/interfaces/IOrders.sol";
import {Authorization, Link} from "../../src/interfaces/Types.sol";
import {Fixture} from "./Fixture.sol";
import {vm} from "./Vm.sol";
import {Wire} from "./Wire.sol";

/// @notice Signs and packs orders, apart from the contracts' own code.
abstract contract Orders is Fixture {
    address internal constant collector = address(0xc011ec7);

    function hashOf(IBurnOrders.BurnOrder memory order, Authorization memory a) internal view returns (bytes32) {
        bytes32 typeHash = keccak256(
            "BurnOrder(address owner,uint256 chainId,address recipient,uint256 amount,uint256 fee,address feeRecipient,address refundTo,address submitter,bytes32 ref,uint256 validBefore,bytes32 batches)"
        );
        bytes32 message = keccak256(abi.encode(typeHash, a.owner, order, a.validBefore, a.batches));
        return Wire.digest("Trestle", BRINDLE, address(minter), message);
    }

    function hashOf(IDepositOrders.DepositOrder memory order, Authorization memory a) internal view returns (bytes32) {
        bytes32 typeHash = keccak256(
            "DepositOrder(address owner,uint256 chainId,address recipient,uint256 amount,uint32 lifetime,bytes32 ref,uint256 fee,address feeRecipient,uint16 fillFeeBps,uint40 fillBy,uint256 validBefore,bytes32 batches)"
        );
        bytes32 message = keccak256(abi.encode(typeHash, a.owner, BRINDLE, order, a.validBefore, a.batches));
        return Wire.digest("Trestle", ASHGROVE, address(vault), message);
    }

    /// @dev A burn to Ashgrove, whose fee is the collector's.
    function burnOf(address recipient, uint256 amount, uint256 fee, uint32 number)
        internal
        pure
        returns (IBurnOrders.BurnOrder memory)
    {
        return IBurnOrders.BurnOrder(
            ASHGROVE, recipient, amount, fee, collector, address(0), address(0), Wire.numbered(0, number)
        );
    }

    /// @dev One order of `burnPacked`.
    function packedBurn(uint256 key, IBurnOrders.BurnOrder memory order, uint24 row, uint256 validBefore)
        internal
        view
        returns (bytes memory)
    {
        bytes32 digest = hashOf(order, Authorization(address(0), validBefore, minter.repairMark(), ""));
        return bytes.concat(
            abi.encodePacked(
                uint40(order.amount), row, uint32(uint256(order.ref)), uint40(validBefore), uint40(order.fee)
            ),
            Wire.signCompact(key, digest)
        );
    }

    /// @dev One order of `depositPacked`.
    function packedDeposit(
        IDepositOrders.DepositOrder memory order,
        Authorization memory a,
        bytes memory tokenSignature
    ) internal pure returns (bytes memory) {
        return bytes.concat(
            abi.encodePacked(order.recipient, uint40(order.amount), uint40(order.fee), a.owner, uint40(a.validBefore)),
            abi.encodePacked(order.lifetime, order.offer.feeBps, order.offer.fillBy, order.ref),
            abi.encodePacked(uint16(a.signature.length), uint16(tokenSignature.length), a.signature, tokenSignature)
        );
    }

    function burnPacked(uint256 chainId, bytes memory table, bytes memory orders) internal returns (uint256 burned) {
        on(minter);
        vm.recordLogs();
        burned = minter.burnPacked(chainId, collector, address(0), table, orders, Link(0, 0, ""));
        noteQueued();
    }
}
