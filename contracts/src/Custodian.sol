// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {Governed} from "./Governed.sol";
import {ICustodian} from "./interfaces/ICustodian.sol";
import {IEndpoint} from "./interfaces/IEndpoint.sol";
import {IGovernance} from "./interfaces/IGovernance.sol";
import {LANES} from "./interfaces/Types.sol";
import {Permanent} from "./Permanent.sol";

/// @notice The books of an Escrow or a mint.
abstract contract Custodian is ICustodian, Permanent, Governed {
    using SafeCast for uint256;
    using SafeCast for int256;

    uint64 public corrections;
    uint64 public correctedAt;
    /// @dev What is booked, less `_bookedByLanes`. The lanes keep their sums anyway, so a transfer need not write here.
    int256 private _bookedElsewhere;

    constructor(address firstEndpoint, IGovernance roles) Permanent(firstEndpoint) Governed(roles) {}

    /// @dev The sum can be negative: forged payouts can take gifts, and holders can burn what someone else minted.
    function booked() public view returns (uint256) {
        int256 total = _bookedElsewhere + _bookedByLanes();
        return total < 0 ? 0 : total.toUint256();
    }

    function _bookedByLanes() internal view virtual returns (int256);

    function _book(uint256 total) internal {
        _bookedElsewhere = total.toInt256() - _bookedByLanes();
    }

    function _bookPayment(uint256 amount) internal {
        _bookedElsewhere -= amount.toInt256();
    }

    function _noteCorrection() internal {
        emit Corrected(++corrections, correctedAt);
        correctedAt = _blockNumber();
    }

    /// @dev The value of all entries that this ledger has ever queued.
    function _queuedValue() internal view returns (int256 value) {
        for (uint8 lane; lane < LANES; lane++) {
            value += uint256(IEndpoint(endpoint).outbox(lane).value).toInt256();
        }
    }
}
