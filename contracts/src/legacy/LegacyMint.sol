// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Adapter} from "../mint/Adapter.sol";
import {Mint} from "../mint/Mint.sol";
import {Heir} from "./Heir.sol";
import {IOldEnd, IOldToken} from "./IVersion1.sol";

/// @notice The successor of a Minter of version 1. Holders keep their token, and the token keeps the refusal list.
contract LegacyMint is Adapter, Heir {
    constructor(address firstEndpoint, IOldEnd old, address record)
        Mint(firstEndpoint, old.governance(), record)
        Adapter(old.token())
        Heir(old)
    {}

    function mintRoom() external view returns (uint256) {
        return type(uint256).max - held();
    }

    function refused(address recipient) public view override returns (bool) {
        return IOldToken(token).refused(recipient);
    }

    function _inherit() internal override {
        _book(held());
    }

    function _setRefused(address recipient, bool isRefused) internal override {
        IOldToken(token).setRefused(recipient, isRefused);
    }

    function _tryMint(address to, uint256 amount) internal override returns (bool) {
        return IOldToken(token).mint(to, amount);
    }

    function _redeem(address from, uint256 amount) internal override {
        IOldToken(token).redeem(from, amount);
    }
}
