// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

/// @notice A token that misbehaves to order, in the ways that real ones do.
contract AwkwardToken is ERC20("Awkward", "AWK") {
    /// @dev How `transfer` treats `victim`. Only the first two pay.
    enum Quirk {
        None,
        ReturnsNothing,
        ReturnsFalse,
        BurnsAllGas
    }

    /// @dev Withheld from every transfer.
    uint256 public fee;
    /// @dev Spent in every transfer, before anything moves.
    uint256 public toil;
    /// @dev Unless it is zero, `transfer` refuses a larger amount.
    uint256 public ceiling;
    address public victim;
    Quirk public quirk;
    address public hookTarget;
    bytes public hookCall;
    /// @dev Why the last hook reverted, or nothing if it did not.
    bytes4 public hookError;

    function mint(address to, uint256 amount) external {
        _mint(to, amount);
    }

    function setFee(uint256 newFee) external {
        fee = newFee;
    }

    function setToil(uint256 gas) external {
        toil = gas;
    }

    function setCeiling(uint256 amount) external {
        ceiling = amount;
    }

    function setQuirk(address newVictim, Quirk newQuirk) external {
        (victim, quirk) = (newVictim, newQuirk);
    }

    /// @dev Makes the next transfer call `target`, as ERC-777 lets a holder do.
    function setHook(address target, bytes calldata call) external {
        (hookTarget, hookCall) = (target, call);
    }

    function transfer(address to, uint256 amount) public override returns (bool) {
        uint256 until = gasleft() - toil;
        while (gasleft() > until) {}

        Quirk applied = to == victim ? quirk : Quirk.None;
        if (applied == Quirk.ReturnsFalse || (ceiling != 0 && amount > ceiling)) return false;
        while (applied == Quirk.BurnsAllGas) {}
        super.transfer(to, amount);
        if (applied == Quirk.ReturnsNothing) {
            assembly {
                return(0, 0)
            }
        }
        return true;
    }

    /// @dev Takes any signature.
    function receiveWithAuthorization(
        address from,
        address to,
        uint256 value,
        uint256,
        uint256,
        bytes32,
        uint8,
        bytes32,
        bytes32
    ) external {
        _transfer(from, to, value);
    }

    function _update(address from, address to, uint256 amount) internal override {
        super._update(from, to, amount);
        if (from == address(0)) return;
        if (fee != 0) super._update(to, address(0), fee);

        address target = hookTarget;
        if (target == address(0)) return;
        delete hookTarget;
        (, bytes memory reason) = target.call(hookCall);
        hookError = bytes4(reason);
    }
}
