// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "./IControls.sol";
import {IEscrow} from "./IEscrow.sol";
import {IInbox} from "./IInbox.sol";
import {IOutbox} from "./IOutbox.sol";
import {FinalityTag, Tally, Terms} from "./Types.sol";

/// @notice Returns all that services follow in one call, so that no reorg can fall between its parts. It has no state.
/// It starts from the permanent inbox and reports the end in service.
interface IReader {
    struct Contracts {
        address endpoint;
        address governance;
        address references;
        address custodian;
        address slot;
    }

    /// @param owed The Escrow's `totalOwed`. Like `ratio`, it is zero on Brindle.
    /// @param mintRoom Zero on Ashgrove.
    struct Books {
        uint256 held;
        uint256 booked;
        uint256 owed;
        IEscrow.Ratio ratio;
        uint256 mintRoom;
    }

    /// @param phase It is `Waiting` until version 1 has handed over, and the books mean nothing until then.
    /// @param cures The inbox's epoch plus the custodian's corrections. Only the admin can raise it.
    /// @param allowance The inbox's, with the `dailyRoom` that the end gives each lane.
    struct Status {
        Contracts contracts;
        IControls.Phase phase;
        bool paused;
        bool windingDown;
        IControls.Pause lastPause;
        uint64 epoch;
        uint64 repairedAt;
        uint64 cures;
        uint64 correctedAt;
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
    function status(IInbox inbox) external view returns (Status memory);

    function statusAndBooks(IInbox inbox) external view returns (Status memory, Books memory);

    /// @notice The void marks of `count` chunks of a lane, from `chunk` on.
    function voidWords(IInbox inbox, uint8 lane, uint64 chunk, uint64 count) external view returns (uint256[] memory);
}
