// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IMint} from "../interfaces/IMint.sol";
import {References} from "../References.sol";
import {IOldEnd, IOldReferences} from "./IVersion1.sol";

/// @notice Also refuses the texts that version 1 has paid. Version 1 hands its own record to the custodian, which never
/// writes to it, so that record is frozen.
contract LegacyReferences is References {
    IOldReferences public immutable oldReferences;

    constructor(address firstEndpoint, IMint windows, IOldEnd old) References(firstEndpoint, windows) {
        oldReferences = old.references();
    }

    function oldBatches(address owner) public view override returns (bytes32 batches) {
        (batches,,) = oldReferences.historyOf(owner);
    }

    function _textUsedAt(address owner, bytes32 text) internal view override returns (uint64 blockNumber) {
        blockNumber = super._textUsedAt(owner, text);
        if (blockNumber != 0) return blockNumber;
        bytes32[] memory texts = new bytes32[](1);
        texts[0] = text;
        return oldReferences.usedAt(owner, texts)[0];
    }
}
