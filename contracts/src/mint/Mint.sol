// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {Custodian} from "../Custodian.sol";
import {IEndpoint} from "../interfaces/IEndpoint.sol";
import {IGovernance} from "../interfaces/IGovernance.sol";
import {IMint} from "../interfaces/IMint.sol";
import {Windows} from "../libraries/Windows.sol";

/// @notice What every mint keeps: the refusal list and the windows.
abstract contract Mint is IMint, Custodian {
    using SafeCast for uint256;

    /// @dev One slot. Only `BackedToken` has balances here, and it sets `hasHeld` so that the slot is never cleared:
    /// filling an empty slot costs four times as much, and most customers cash out and come back.
    struct Account {
        uint96 balance;
        uint136 window;
        bool hasHeld;
        bool isRefused;
    }

    address public immutable references;

    mapping(address holder => Account) internal _accounts;

    constructor(address firstEndpoint, IGovernance roles, address record) Custodian(firstEndpoint, roles) {
        references = record;
    }

    function setRefused(address recipient, bool isRefused) external onlyAdmin {
        _setRefused(recipient, isRefused);
        emit RefusalSet(recipient, isRefused);
    }

    function rebook(uint256 supply) external timelocked whenPaused {
        if (supply != held()) revert WrongSupply(supply, held());
        _book(supply);
        emit Rebooked(supply);
        _noteCorrection();
    }

    function setWindow(address owner, Window calldata window) external {
        if (msg.sender != references) revert NotReferences(msg.sender);
        _accounts[owner].window = Windows.pack(window);
    }

    function windowOf(address owner) external view returns (Window memory) {
        return Windows.unpack(_accounts[owner].window);
    }

    function isSound() external view returns (bool) {
        return held() == booked();
    }

    function held() public view virtual returns (uint256);

    function _setRefused(address recipient, bool isRefused) internal virtual {
        _accounts[recipient].isRefused = isRefused;
    }

    /// @dev A skipped deposit is in both sums.
    function _bookedByLanes() internal view override returns (int256) {
        return IEndpoint(endpoint).inbox().carriedOut().toInt256() - _queuedValue();
    }
}
