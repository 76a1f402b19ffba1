// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "./IControls.sol";
import {IEndpoint} from "./IEndpoint.sol";
import {IEscrow} from "./IEscrow.sol";
import {IInbox} from "./IInbox.sol";
import {IOutbox} from "./IOutbox.sol";
import {FinalityTag, Tally, Terms} from "./Types.sol";

/// @notice Returns all that services follow in one call, so that no reorg can fall between its parts. It has no state.
interface IReader {
    /// @param inService The end that the permanent contracts obey. The inbox and the books below follow that one.
    struct Contracts {
        address governance;
        address references;
        address inbox;
        address custodian;
        address slot;
        address inService;
    }

    /// @param cures The inbox's epoch plus the custodian's corrections. Only the admin can raise it.
    /// @param owed The Escrow's `totalOwed`. Like `ratio`, it is zero on Brindle.
    /// @param mintRoom Zero on Ashgrove.
    struct Books {
        uint256 held;
        uint256 booked;
        uint64 cures;
        uint256 owed;
        IEscrow.Ratio ratio;
        uint256 mintRoom;
    }

    struct Status {
        Contracts contracts;
        IControls.Phase phase;
        address successor;
        uint64 closings;
        bool paused;
        bool windingDown;
        IControls.Pause lastPause;
        uint64 epoch;
        uint64 repairedAt;
        uint8 threshold;
        address[] signers;
        uint48[3] laneLimits;
        IOutbox.Confirmations confirmations;
        FinalityTag finalityTag;
        Terms terms;
        Tally[3] outbox;
        uint32 checkpointSize;
        Tally[3] cursors;
        IInbox.Allowance allowance;
    }

    /// @notice It does not call the token, so no fault of the token can keep a signer or a pause from reading it.
    function status(IEndpoint end) external view returns (Status memory);

    function statusAndBooks(IEndpoint end) external view returns (Status memory, Books memory);

    /// @notice The void marks of `count` chunks of a lane, from `chunk` on.
    function voidWords(IInbox inbox, uint8 lane, uint64 chunk, uint64 count) external view returns (uint256[] memory);
}
