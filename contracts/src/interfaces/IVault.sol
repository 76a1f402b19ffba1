// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "./IInbox.sol";

/// @notice Ashgrove's end: locks dollars for deposits, and pays them out for burns and refunds.
///
/// For the promises to hold, the token must have 6 decimals, debit the vault by exactly what it sends, and
/// never lower a balance unasked. For funds not to be stranded, it must let the vault pay itself while
/// it is in working order, since that is how a refused recipient is told from a stopped token.
/// It may refuse any recipient, pause, or block the vault. Signed deposits need EIP-3009.
interface IVault {
    /// @param recipient Who is credited on Brindle.
    /// @param lifetime The seconds after which an undelivered deposit is refunded instead.
    /// Zero means an hour; otherwise at least 15 minutes.
    /// @param ref Any label of the sender's own.
    struct Deposit {
        address recipient;
        uint256 amount;
        uint32 lifetime;
        bytes32 ref;
    }

    struct Debt {
        address creditor;
        uint256 amount;
    }

    /// @notice The token refused a payout's recipient, to whom the amount is now owed.
    event Parked(uint8 indexed lane, uint64 indexed number, address indexed creditor, uint256 amount);
    event DebtPaid(address indexed creditor, uint256 amount);
    event DebtVoided(address indexed creditor, uint256 amount);

    error LifetimeTooShort(uint32 lifetime, uint32 minimum);
    error WrongAmountReceived(uint256 received, uint256 asked);
    error TooLittleGas();
    error VaultCannotPay();
    error TooLittleBacking(uint256 balance, uint256 needed);
    error NothingOwed(address creditor);

    /// @notice Locks the caller's dollars, by allowance. Send `fee()` along.
    function deposit(Deposit calldata order) external payable;

    /// @notice All of the deposits, or none. Send `fee()` for each.
    function depositMany(Deposit[] calldata orders) external payable;

    /// @notice Deposits for `owner`, who needs neither coin nor allowance, and gets any refund.
    /// `v`, `r` and `s` sign the token's EIP-3009 `ReceiveWithAuthorization` of `order.amount` to this
    /// vault, valid after 0, with `authorizationNonce(order)` as its nonce. So a relayer can change
    /// nothing. An owner's `ref` can be used this way once, so an order that is signed twice, even with
    /// corrections, is carried out once. `deposit` does not use up a `ref`.
    function depositFor(address owner, Deposit calldata order, uint256 validBefore, uint8 v, bytes32 r, bytes32 s)
        external
        payable;

    /// @notice Pays `creditor` all that is owed to it. Anyone may call it, unless the bridge is paused.
    function payDebt(address creditor) external;

    /// @notice Timelocked, and only while paused.
    /// @param forgedDebts Parked payouts that match no burn or refund.
    /// @param neededBacking The supply and all that is in flight once both ends are repaired.
    function repair(IInbox.Repair calldata plan, Debt[] calldata forgedDebts, uint256 neededBacking) external;

    function authorizationNonce(Deposit calldata order) external pure returns (bytes32);

    /// @notice The vault's balance, less what it owes.
    function backing() external view returns (uint256);

    function owed(address creditor) external view returns (uint256);
    function totalOwed() external view returns (uint256);
}
