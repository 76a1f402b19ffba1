// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {Escrow} from "../Escrow.sol";
import {Heir} from "./Heir.sol";
import {IOldEnd, IOldVault} from "./IVersion1.sol";

/// @notice The successor of a Vault of version 1. It books the balance that it is given. Each creditor's line starts
/// with what the old Vault owed it, which is read from there when it is first needed.
contract LegacyEscrow is Escrow, Heir {
    bool private _hasInherited;

    constructor(address firstEndpoint, IOldEnd old)
        Escrow(firstEndpoint, old.governance(), old.token(), IOldVault(address(old)).payoutRules().gas)
        Heir(old)
    {}

    function _inherit() internal override {
        _hasInherited = true;
        totalOwed = IOldVault(OLD).totalOwed();
        _book(held());
        _setPayoutRules(IOldVault(OLD).payoutRules());
    }

    /// @dev SECURITY: until the old Vault has handed over, it can still pay the debt itself.
    function _inheritedDebt(address creditor) internal view override returns (uint96) {
        return _hasInherited ? SafeCast.toUint96(IOldVault(OLD).owed(creditor)) : 0;
    }
}
