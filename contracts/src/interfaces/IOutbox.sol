// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IReferences} from "./IReferences.sol";
import {FinalityTag, Tally, Terms} from "./Types.sol";

/// @notice The append-only record of the transfers that leave this ledger. Amounts have 6 decimals.
/// A reorg may renumber an entry, so identify it by its transaction until it is final.
/// Every way of sending must be given the `feeFor` of each transfer.
interface IOutbox {
    /// @notice The confirmations that make an entry final. The entry's own block is the first.
    /// Entries in blocks up to and including `changedAt` need `previous`, and later ones need `current`.
    /// No entry is final before the entries ahead of it in its lane.
    struct Confirmations {
        uint32[3] current;
        uint32[3] previous;
        uint64 changedAt;
    }

    /// @notice Consecutive entries of one chunk were appended.
    /// @param sender Whose money moves. It is zero for `burnSigned` and `burnPacked`, and the skipped recipient for a refund.
    /// @param previous The lane before these entries, the first of which has the number `previous.count + 1`.
    /// A reader can therefore start at any log, without asking for old state.
    /// @param head The entries' header (26) and their count (2).
    /// @param items The payments (25 each), and then a note of their references, which is one of these:
    ///  - Nothing, if they have none.
    ///  - A reference (32) and its `usedBefore` (5). Payment `i` has that reference plus `i`.
    ///  - A text reference (32) for each payment.
    ///  - If `sender` is zero, for each payment its owner (20), its number in that owner's window (4) and `usedBefore` (5).
    ///  - For onward deposits, the same with each one's refund address, its index in the call, and zero.
    /// If the header of onward burns or deposits has a zero sender, each entry's sender is the address in its note.
    /// `usedBefore` is the next block to search for an earlier reference of the series. See `IReferences.lookUp`.
    event Queued(
        uint8 indexed lane, uint64 indexed chunk, address indexed sender, Tally previous, bytes28 head, bytes items
    );
    event TermsSet(Terms terms);
    event FeesMarked(uint24 mark);
    event ConfirmationsSet(uint32[3] confirmations);

    /// @dev In a group, the range is that of the first payment's lane.
    error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum);
    error BadRecipient(address recipient);
    error WrongFee(uint256 paid, uint256 due);
    error NoTransfers();
    error MalformedBatch();
    error RepairNotNamed();
    error BadRoute();
    error BadFeeRecipient();
    /// @dev A fee in gwei must fit 56 bits.
    error FeeOutOfRange();
    error NeverRepaired();
    error BadConfirmations();
    error ConfirmationsChangedRecently(uint64 changedAt);

    /// @notice Timelocked. Transfers that are already queued are not affected.
    function setTerms(Terms calldata newTerms) external;

    /// @notice Timelocked. Raises the *mark*, the wei that every fee has on top of its whole gwei, whatever the terms are
    /// or become. So no transaction that paid exact fees before this call can pay them after it. A successor keeps the mark.
    /// It needs a repair first, so a reader that sees none knows that the mark is zero.
    function markFees() external;

    /// @notice Timelocked. The new confirmations apply to the entries of later blocks. A second change is refused
    /// until every entry from before the first is final under both rules, so that the state holds the rule for any entry.
    function setConfirmations(uint32[3] calldata newConfirmations) external;

    /// @notice Sends the fees collected so far to the fee recipient. Anyone may call it.
    function sweepFees() external;

    /// @notice The native token, in wei, that a transfer of `amount` must be sent with: its lane's fee and the mark.
    function feeFor(uint256 amount) external view returns (uint256);

    /// @notice Nobody could spend from a dead end, so nothing is sent to one. They are the zero address and, on both
    /// ledgers, the token, the custodian, the inbox, and the other contracts that the end was deployed with.
    function isDeadEnd(address account) external view returns (bool);

    /// @notice The block of this ledger's last repair, or zero. The `batches` of a signed order or a linked batch is
    /// XORed with it, so none that was made before a repair runs after it.
    function repairMark() external view returns (bytes32);

    function outbox(uint8 lane) external view returns (Tally memory);
    function terms() external view returns (Terms memory);
    function confirmations() external view returns (Confirmations memory);

    /// @dev A contract cannot see the tag. It holds the choice so that all signers and monitors apply the same one.
    function finalityTag() external view returns (FinalityTag);
    function references() external view returns (IReferences);

    /// @dev Were it called `token`, version 1 would take an end for its successor, and could send it the dollars.
    function localToken() external view returns (address);
    function remoteChainId() external view returns (uint256);
    function remote() external view returns (address);
    function remoteToken() external view returns (address);
}
