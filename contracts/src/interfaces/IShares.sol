// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

/// @notice Divides the inbox's daily cap among the lanes, so that none can keep another out for good.
///  1. Lanes 1 and 2 leave the last tenth of the cap to lane 0.
///  2. A lane's *share* is a twentieth of the cap. A lane is *due* once it has completed no share for 25 hours. Until it
///     completes one, it may use the last tenth too, for the rest of its share and its largest transfer.
///  3. At the Vault, a lane that is due can claim that much room, which it then has within 25 hours. See `IVault.claimRoom`.
/// No lane ever has more room than the whole cap has.
interface IShares {
    /// @notice The value that a lane could consume right now under the daily cap, if it were alone.
    function dailyRoom(uint8 lane) external view returns (uint256);
}
