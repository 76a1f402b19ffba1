// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IReferences} from "./IReferences.sol";
import {Tally, Terms} from "./Types.sol";

/// @notice The append-only record of the transfers that leave this ledger. Amounts have 6 decimals.
/// A reorg may renumber an entry, so identify it by its transaction until it is final.
interface IOutbox {
    /// @notice The confirmations that make an entry final. The entry's own block is the first.
    /// Entries in blocks up to and including `changedAt` need `previous`, and later ones need `current`.
    /// No entry is final before the entries ahead of it in its lane.
    struct Confirmations {
        uint32[3] current;
        uint32[3] previous;
        uint64 changedAt;
    }

    /// @notice Consecutive entries of one chunk were appended. A batch logs its transfers in the order given.
    /// @param previous The lane before these entries, the first of which has the number `previous.count + 1`.
    /// A reader can therefore start at any log, without asking for old state.
    /// @param records 84 bytes for each entry: the packed entry, and then its `ref`, which is not delivered.
    event Queued(uint8 indexed lane, uint64 indexed chunk, address indexed sender, Tally previous, bytes records);
    event TermsSet(Terms terms);
    event ConfirmationsSet(uint32[3] confirmations);

    error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum);
    error BadRecipient(address recipient);
    error WrongFee(uint256 paid, uint256 due);
    error NoTransfers();
    error BadRoute();
    error BadFeeRecipient();
    error BadConfirmations();
    error ConfirmationsChangedRecently(uint64 changedAt);

    /// @notice Timelocked. Transfers that are already queued are not affected.
    function setTerms(Terms calldata newTerms) external;

    /// @notice Timelocked. The new confirmations apply to the entries of later blocks. A second change is refused
    /// until every entry from before the first is final under both rules, so that the state holds the rule for any entry.
    function setConfirmations(uint32[3] calldata newConfirmations) external;

    /// @notice Sends the fees collected so far to the fee recipient. Anyone may call it.
    function sweepFees() external;

    function outbox() external view returns (Tally[3] memory);

    /// @notice The native token, in wei, that a transfer of `amount` must be sent with.
    function feeFor(uint256 amount) external view returns (uint256);

    function references() external view returns (IReferences);
    function token() external view returns (address);
    function remoteChainId() external view returns (uint256);
    function remote() external view returns (address);
    function remoteToken() external view returns (address);
}
