// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Batch} from "./Types.sol";

/// @notice Lets a payroll's row be paid once, whoever pays it. It outlives every move.
///
/// A *row* is a text reference, a recipient, and the least amount that the recipient gets. So a stranger can use one up
/// only by sending that very payment. Only `depositRows` and `burnRows` use rows up, each on its own ledger. An instant
/// payment uses none, so a row must not be paid as one.
///
/// A row stays used if its deposit is refunded, whoever sent it. So a used row is paid only once its payer's deposit, which
/// has that text in that block, is minted or filled. After a refund, the payment needs a new text.
interface IRows {
    /// @notice Who paid a row, and in which block. Both are zero if nobody has.
    struct Payer {
        address account;
        uint64 blockNumber;
    }

    error RowPaid(bytes32 text, address payer);
    error RowNeedsText();

    /// @notice Uses up a row for each payment, or reverts. For the endpoint only.
    /// @param feeBps What a filler may keep of each payment.
    function use(address payer, bytes calldata texts, bytes calldata payments, uint256 feeBps) external;

    /// @param texts 32 bytes for each row, as `payments` has 25.
    function payersOf(bytes calldata texts, bytes calldata payments) external view returns (Payer[] memory);
}

interface IBurnRows {
    /// @notice `IMinter.burnMany` for payments that are paid once across all payers. Every group must have texts.
    function burnRows(uint256 chainId, Batch calldata batch) external payable;
}
