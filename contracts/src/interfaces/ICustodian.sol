// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGoverned} from "./IGoverned.sol";
import {IPermanent} from "./IPermanent.sol";

/// @notice The permanent contract that holds one ledger's money: `IEscrow` or `IMint`.
interface ICustodian is IPermanent, IGoverned {
    /// @notice It comes just after the logs that say what was corrected.
    /// @param previousAt The block of the correction before this one, or zero.
    event Corrected(uint64 indexed number, uint64 previousAt);

    function token() external view returns (address);

    /// @notice What the token reports: the Escrow's balance on Ashgrove, and the total supply on Brindle.
    function held() external view returns (uint256);

    /// @notice What `held` should be, by the bridge's own transfers and the admin's cures. A gift does not change it.
    function booked() external view returns (uint256);

    /// @notice How often the admin has corrected this contract's books.
    function corrections() external view returns (uint64);

    /// @notice The block of the last correction, or zero.
    function correctedAt() external view returns (uint64);

    /// @notice False while the Escrow holds less than is booked, the supply is not what is booked, or a wind-down has
    /// no ratio yet. The end cannot resume then.
    function isSound() external view returns (bool);
}
