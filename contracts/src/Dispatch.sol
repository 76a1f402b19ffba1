// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Core} from "./Core.sol";
import {IEndpoint} from "./interfaces/IEndpoint.sol";
import {Parts} from "./interfaces/Types.sol";
import {Module} from "./modules/Module.sol";
import {Record} from "./Record.sol";

/// @notice How an end checks its parts, and passes calls to its modules.
abstract contract Dispatch is IEndpoint, Core {
    address internal immutable DELIVERY;
    address internal immutable ORDERS;
    address internal immutable BATCHES;
    address internal immutable ONWARD;
    address internal immutable FILLING;
    address private immutable ROWS;
    address private immutable FILLS;
    address private immutable FORWARDER;

    constructor(Parts memory given) {
        (DELIVERY, ORDERS, BATCHES, ONWARD) = (given.delivery, given.orders, given.batches, given.onward);
        (FILLING, ROWS, FILLS, FORWARDER) = (given.filling, given.rows, given.fills, given.forwarder);
        if (given.end != address(this) || DELIVERY == address(0)) revert BadParts();

        address[5] memory modules = [DELIVERY, ORDERS, BATCHES, ONWARD, FILLING];
        for (uint256 i; i < modules.length; i++) {
            if (modules[i] != address(0) && Module(modules[i]).fingerprint() != FINGERPRINT) revert BadParts();
        }
        address[3] memory records = [ROWS, FILLS, FORWARDER];
        for (uint256 i; i < records.length; i++) {
            if (records[i] != address(0) && address(Record(records[i]).inbox()) != address(INBOX)) revert BadParts();
        }
    }

    function parts() external view returns (Parts memory) {
        return Parts(address(this), DELIVERY, ORDERS, BATCHES, ONWARD, FILLING, ROWS, FILLS, FORWARDER);
    }

    /// @dev SECURITY: a successor with other rows or fills would pay rows again, or leave fillers unpaid. One without a
    /// Forwarder or `onward` would stop its lanes at the entries that need them.
    function _checkKeeps(Parts memory old) internal view {
        if (old.rows != address(0) && old.rows != ROWS) revert BadParts();
        if (old.fills != address(0) && old.fills != FILLS) revert BadParts();
        if (old.forwarder != address(0) && FORWARDER == address(0)) revert BadParts();
        if (old.onward != address(0) && ONWARD == address(0)) revert BadParts();
    }

    /// @dev Has a module answer this call. It does not return.
    function _run(address module, string memory name) internal {
        if (module == address(0)) revert NoSuchModule(name);
        assembly ("memory-safe") {
            let data := mload(0x40)
            calldatacopy(data, 0, calldatasize())
            let isDone := delegatecall(gas(), module, data, calldatasize(), 0, 0)
            returndatacopy(data, 0, returndatasize())
            if iszero(isDone) { revert(data, returndatasize()) }
            return(data, returndatasize())
        }
    }

    /// @dev `_run` for a view. The compiler cannot know that the module's function is one.
    function _ask(address module, string memory name) internal view {
        function(address, string memory) run = _run;
        function(address, string memory) view ask;
        assembly ("memory-safe") {
            ask := run
        }
        ask(module, name);
    }
}
