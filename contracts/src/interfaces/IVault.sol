// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "./IInbox.sol";
import {Authorization} from "./Types.sol";

/// @notice Ashgrove's end, which locks dollars for deposits and pays them out for burns and refunds.
/// Every way of sending must be given exactly the `feeFor` of each transfer.
///
/// A delivery pays each recipient in one token transfer, the sum of its entries. `Delivered` lists them one by one.
/// If the token refuses the sum, each entry is offered by itself before it is recorded as owed.
///
/// For the promises to hold, the token must have 6 decimals, debit the vault by exactly what it sends, and
/// never lower a balance unasked. It may refuse any recipient, limit the size of a payout, pause, or block the vault.
interface IVault {
    /// @param recipient Who is credited on Brindle.
    /// @param lifetime The seconds after which an undelivered deposit is no longer minted. It is refunded instead,
    /// as soon as the Vault's caps have room.
    /// Zero means an hour; otherwise at least 15 minutes. A Vault with a finality tag adds two hours to either.
    /// @param ref The sender's idempotency key. `IReferences` says when it is checked.
    struct Deposit {
        address recipient;
        uint256 amount;
        uint32 lifetime;
        bytes32 ref;
    }

    /// @param amount What a repair takes off the creditor's debt. If it is negative, the repair gives that much back.
    struct Debt {
        address creditor;
        int256 amount;
    }

    /// @notice How the vault pays, which may have to follow a change in the token or in the price of gas.
    /// @param gas What the token is given for each payout. A payout that needs more is recorded as a debt.
    /// @param probe Whether the vault pays itself after a payout fails, to tell a refused recipient from a stopped
    /// token. Turn it off only for a token that forbids such transfers: a pause of the token then makes debts too.
    struct PayoutRules {
        uint32 gas;
        bool probe;
    }

    /// @notice The token refused a payout, whose amount is now owed to its recipient.
    event Parked(uint8 indexed lane, uint64 indexed chunk, address indexed creditor, uint64 number, uint256 amount);
    /// @param remaining What is left unpaid. A parked payout has ended at the first payment that leaves nothing.
    /// @param payment The number of this payment to the creditor, counting from 1.
    /// @param previousPaidAt The block of the payment before it, or zero.
    /// @param serial The number of this payment among all that this vault has made, by which a block is read in pages.
    event DebtPaid(
        address indexed creditor,
        uint256 amount,
        uint128 remaining,
        uint56 indexed payment,
        uint64 previousPaidAt,
        uint256 indexed serial
    );
    /// @param amount As in `Debt`, so it is negative if a repair restored what an earlier one had voided.
    /// @param remaining What the creditor is owed after it. A retired vault's index tells by this whether its debts were struck.
    event DebtVoided(address indexed creditor, int256 amount, uint128 remaining);
    event PayoutRulesSet(PayoutRules rules);

    error LifetimeTooShort(uint32 lifetime, uint32 minimum);
    error WrongAmountReceived(uint256 received, uint256 asked);
    error TooLittleGas();
    error PayoutGasTooLow(uint32 minimum);
    error VaultCannotPay();
    error TooLittleBacking(uint256 balance, uint256 needed);
    error NothingOwed(address creditor);
    error CapsSpent();

    /// @notice Locks the caller's dollars, by allowance.
    function deposit(Deposit calldata order) external payable;

    /// @notice Makes all of the deposits, or none, by allowance.
    /// @param sequence The caller's `sequenceOf` in `References`, as of when it checked the references.
    function depositMany(Deposit[] calldata orders, bytes32 sequence) external payable;

    /// @notice Locks the owner's dollars, once for each reference. The caller pays the gas and the fee, and the owner
    /// gets any refund.
    /// @param tokenSignature Empty to use the owner's allowance. Otherwise it is the owner's signature of the token's
    /// EIP-3009 `ReceiveWithAuthorization` of `order.amount` to this vault, valid after 0 and before the
    /// authorization's `validBefore`, with `depositDigest` as its nonce.
    function depositFor(Deposit calldata order, Authorization calldata authorization, bytes calldata tokenSignature)
        external
        payable;

    /// @notice `deliver`, except that each lane consumes at most `limit` entries. All of a run must still fold to its
    /// checkpoint. It lets a checkpoint be delivered in parts when gas has become too costly for one transaction.
    function deliverPart(IInbox.Attestation[] calldata attestations, IInbox.Run[3] calldata runs, uint32 limit) external;

    /// @notice Pays `creditor` as much of its debt as the caps have room for, with no limit on the token's gas. The
    /// payment spends both caps, as a payout of the whole debt's size would, although parking spent them already.
    /// If the token refuses that much, the payment is halved until the token takes it.
    /// Anyone may call it, unless the bridge is paused.
    function payDebt(address creditor) external;

    /// @notice Timelocked.
    function setPayoutRules(PayoutRules calldata rules) external;

    /// @notice Timelocked, and only while paused.
    /// @param forgedDebts Parked payouts that match no burn or refund. A negative amount restores a debt that turned
    /// out to be true, up to what this vault's repairs have voided of that creditor's debts.
    /// @param neededBacking The supply and all that is in flight once both ends are repaired.
    function repair(IInbox.Repair calldata plan, Debt[] calldata forgedDebts, uint256 neededBacking) external;

    /// @notice The EIP-712 digest of `Deposit(address owner,address recipient,uint256 amount,uint32 lifetime,
    /// bytes32 ref,uint256 validBefore,bytes32 batches)`. It does not depend on the authorization's signature.
    function depositDigest(Deposit calldata order, Authorization calldata authorization) external view returns (bytes32);

    /// @notice The vault's balance, less what it owes. A waiting successor counts its predecessor's balance and debts
    /// as its own, because that is what backs the token until the handover.
    function backing() external view returns (uint256);

    /// @notice It includes the debts that were taken over from the predecessor. A retired vault keeps its records for
    /// the successor to read, and pays none of them.
    function owed(address creditor) external view returns (uint256);

    /// @notice `owed`, with the number of times that the creditor's debt has been paid and the block of the last payment.
    /// They lead to every `DebtPaid` log, a predecessor's included, so a reader can tell that a node has left one out.
    function debtOf(address creditor) external view returns (uint128 amount, uint56 payments, uint64 paidAt);

    /// @notice The `serial` of this vault's last `DebtPaid`.
    function debtPayments() external view returns (uint256);
    function totalOwed() external view returns (uint256);
    function payoutRules() external view returns (PayoutRules memory);
}
