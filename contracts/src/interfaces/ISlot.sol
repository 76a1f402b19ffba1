// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGoverned} from "./IGoverned.sol";
import {IInbox} from "./IInbox.sol";

/// @notice Who may make an end's one delivery of a block. A delivery is *full* if it consumes at least half of
/// `checkpointSize` entries, and otherwise *short*.
///  1. Anyone may make a full delivery.
///  2. Each listed coordinator may make a short one once in 5 blocks, and all other callers together once in 12.
///  3. A listed coordinator may `reserve` a turn of 6 blocks, in which nobody else may deliver. It loses the turn by
///     letting two blocks pass without a full delivery, or by a short one, which rule 2 does not count.
/// By rule 2, whoever wins a block either does the work or spends a small ration. By rule 3, a rival who fills every
/// block from one lane cannot keep an honest coordinator from serving the others.
interface ISlot is IGoverned {
    event ListedSet(address indexed coordinator, bool listed);
    event Reserved(address indexed coordinator, uint64 firstBlock);

    error NotEndpoint(address caller);
    error NotListed(address caller);
    error TooManyCoordinators();
    error AlreadyDeliveredInThisBlock();
    error ShortDeliveryTooSoon(uint64 allowedAt);
    error BlockReserved(address holder);
    error NoFreeTurn();
    error ReservedTooSoon(uint64 allowedAt);

    /// @notice Admin only. There can be at most 8 listed coordinators.
    function setListed(address coordinator, bool listed) external;

    /// @notice Takes the first free one of the next 9 turns. Turns start at multiples of 6. The caller's last turn
    /// must have begun.
    function reserve() external returns (uint64 firstBlock);

    /// @notice Records a delivery of `count` entries, or reverts. For the endpoint only.
    function take(address caller, uint256 count) external;

    /// @notice Reverts if `caller` could make no delivery in this block, so that a loser pays little gas.
    function checkFree(address caller) external view;

    /// @notice Who alone may deliver in the present block or a later one, unless a delivery comes first, or zero.
    function holderAt(uint64 blockNumber) external view returns (address);

    /// @notice The first block in which rule 2 lets `caller` make a short delivery.
    function nextShortAt(address caller) external view returns (uint64);

    /// @notice The first block in which `coordinator` may reserve.
    function nextReserveAt(address coordinator) external view returns (uint64);
    function inbox() external view returns (IInbox);
    function deliveredAt() external view returns (uint64);
    function coordinators() external view returns (address[] memory);
}
