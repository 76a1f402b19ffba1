// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ICustodian} from "../../src/interfaces/ICustodian.sol";
import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {IForwarder} from "../../src/interfaces/IOnward.sol";
import {Config, Parts} from "../../src/interfaces/Types.sol";
import {vm} from "./Vm.sol";

/// @notice Deploys an end's records and modules. It has nonces of its own, so a test need not count those contracts.
contract Workshop {
    function build(string memory name, Config memory c, address[] memory helpers, address end, bool hasEveryPart)
        external
        returns (Parts memory parts)
    {
        bool isVault = keccak256(bytes(name)) == keccak256("Vault");
        if (hasEveryPart) parts = _records(c, isVault);
        (parts.end, parts.delivery) = (end, _upcoming(0));
        if (hasEveryPart) (parts.orders, parts.batches, parts.onward) = (_upcoming(1), _upcoming(2), _upcoming(3));
        if (hasEveryPart && !isVault) parts.filling = _upcoming(4);

        bytes memory args = abi.encode(c, helpers, parts);
        deploy(isVault ? "Payouts" : "Mints", args);
        if (!hasEveryPart) return parts;
        deploy(isVault ? "DepositOrders" : "BurnOrders", args);
        deploy(isVault ? "DepositBatches" : "BurnRows", args);
        deploy(isVault ? "OnwardDeposits" : "OnwardBurns", args);
        if (!isVault) deploy("Filling", args);
    }

    function deploy(string memory name, bytes memory args) public returns (address deployed) {
        bytes memory code =
            bytes.concat(vm.getCode(string.concat("contracts/out/", name, ".sol/", name, ".json")), args);
        assembly {
            deployed := create(0, add(code, 32), mload(code))
            if iszero(deployed) {
                returndatacopy(0, 0, returndatasize())
                revert(0, returndatasize())
            }
        }
        vm.label(deployed, name);
    }

    /// @dev A successor keeps those that its predecessor has.
    function _records(Config memory c, bool isVault) private returns (Parts memory parts) {
        (bool hasParts, bytes memory old) = c.predecessor.staticcall(abi.encodeCall(IEndpoint.parts, ()));
        if (hasParts && old.length != 0) parts = abi.decode(old, (Parts));
        if (parts.rows != address(0)) return parts;

        parts.rows = deploy("Rows", abi.encode(c.inbox));
        if (!isVault) {
            parts.fills = deploy("Fills", abi.encode(c.inbox));
        } else {
            parts.forwarder =
                deploy("Forwarder", abi.encode(c.inbox, ICustodian(c.custodian).token(), new IForwarder.Route[](0)));
        }
    }

    function _upcoming(uint256 skipped) private view returns (address) {
        return vm.computeCreateAddress(address(this), vm.getNonce(address(this)) + skipped);
    }
}
