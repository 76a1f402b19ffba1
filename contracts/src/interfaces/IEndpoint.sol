// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "./IControls.sol";
import {IDelivery} from "./IDelivery.sol";
import {IOutbox} from "./IOutbox.sol";
import {Parts} from "./Types.sol";

/// @notice One end of the bridge. It holds no money and cannot be upgraded, but it can hand over to a successor:
///  1. A successor is deployed on each ledger, with the present end as its `predecessor` and the same permanent contracts.
///  2. A quorum of signers checks each successor's code and settings, and signs `handoverDigest`.
///  3. The admin calls `handOver` on the Minter and then on the Vault. The permanent contracts then obey the successors.
///     In the other order, the old Minter would take a burn to the new Vault's address, and that burn would be lost.
/// A successor continues its predecessor's lanes, so nothing is drained, and it delivers whatever was under way. It also
/// takes over the terms, the confirmations, the pause, a wind-down and the `switches`. It must have its predecessor's
/// `rows` and `fills` (see `Parts`). Depositors need an allowance for the new Vault.
interface IEndpoint is IControls, IOutbox, IDelivery {
    /// @param depositsClosed See `IOnwardDeposits.closeDeposits`. It is false at the Minter.
    /// @param onwardOpen See `IOnwardBurns.setOnwardOpen`. It is false at the Vault.
    struct Switches {
        bool depositsClosed;
        bool onwardOpen;
    }

    event HandedOver(address indexed successor);

    error NotASuccessor(address candidate);
    error NotPredecessor(address caller);
    error EndorsementExpired(uint256 validBefore);
    /// @dev A module was deployed for other settings, or a record that the end needs is missing or another's.
    error BadParts();
    /// @dev The call needs a module that this end was deployed without. `name` is its field in `Parts`.
    error NoSuchModule(string name);

    /// @notice Timelocked, paused or not. It retires this end and opens the successor, whose code it does not check.
    /// @param endorsements A quorum's signatures over `handoverDigest`, so that the admin cannot move the bridge alone.
    function handOver(address successor, uint256 validBefore, bytes calldata endorsements) external;

    /// @notice Opens a waiting end. Its predecessor calls it, or else the custodian as it inherits from version 1.
    function takeOver() external;

    function parts() external view returns (Parts memory);
    function switches() external view returns (Switches memory);

    /// @notice The EIP-712 digest of `Handover(address successor,uint256 validBefore)`.
    function handoverDigest(address successor, uint256 validBefore) external view returns (bytes32);
}
