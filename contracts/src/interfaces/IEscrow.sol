// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ICustodian} from "./ICustodian.sol";

/// @notice Holds Ashgrove's dollars and debts for good, and pays what the Vault in service tells it to.
///
/// For the promises to hold, the token must have 6 decimals, debit the Escrow by exactly what it sends, and never
/// lower a balance unasked. It may refuse any recipient, limit the size of a payout, pause, or block the Escrow.
///
/// A payout that the token refuses is parked. Each creditor's debts lie end to end in a *line*, so a debt is the range
/// from its `position` to `position + amount`. Payments go along the line, and pass over the ranges that were struck.
///
/// Every amount here is at face value, except `held` and `booked`. In a wind-down, `shareOf` an amount is what is sent.
interface IEscrow is ICustodian {
    /// @notice How the Escrow pays, which may have to follow a change in the token or in the price of gas.
    /// @param gas What the token is given for each payout. A payout that needs more is parked.
    /// @param probe Whether the Escrow pays itself after a payout fails, to tell a refused recipient from a stopped
    /// token. Turn it off only for a token that forbids such transfers: a pause of the token then makes debts too.
    struct PayoutRules {
        uint32 gas;
        bool probe;
    }

    /// @param length The sum of all that was ever parked or restored.
    /// @param head All below this position is paid or struck.
    /// @param paidAt The block of the last payment, or zero.
    struct Line {
        uint96 length;
        uint96 head;
        uint64 paidAt;
        uint96 owed;
    }

    /// @notice A part of a creditor's line.
    struct Range {
        address creditor;
        uint96 position;
        uint96 amount;
    }

    /// @notice What has become of a range. The three add up to its amount.
    struct Fate {
        uint256 paid;
        uint256 struck;
        uint256 owed;
    }

    /// @notice Every claim is paid `assets / claims` of its face value. All is zero until a loss is shared.
    /// @param sharedAt The block of its `LossShared`.
    struct Ratio {
        uint96 assets;
        uint96 claims;
        uint64 sharedAt;
    }

    event Parked(
        uint8 indexed lane,
        uint64 indexed chunk,
        address indexed creditor,
        uint64 number,
        uint96 position,
        uint96 amount
    );

    /// @param serial The number of this payment among all, by which a block is read in pages.
    /// @param previousPaidAt The block of the creditor's payment before it, or zero.
    event DebtPaid(
        address indexed creditor, uint256 indexed serial, uint96 position, uint96 amount, uint64 previousPaidAt
    );
    event DebtStruck(address indexed creditor, uint96 position, uint96 amount);

    /// @notice A struck range is owed again, at the end of the line.
    event DebtRestored(address indexed creditor, uint96 position, uint96 amount, uint96 newPosition);
    event Refilled(uint256 total);

    /// @notice Payouts and payments of debts that are logged after this one are sent at `ratio`.
    event LossShared(Ratio ratio, Ratio previous);
    event PayoutRulesSet(PayoutRules rules);

    error NotAToken(address token);
    error TooLittleGas();
    error PayoutGasTooLow(uint32 minimum);
    error EscrowCannotPay();
    error TooLittleBacking(uint256 balance, uint256 needed);
    error LessThanBooked(uint256 total, uint256 booked);
    error NothingOwed(address creditor);
    error CapsSpent();
    error NotOwed(address creditor, uint96 position);
    error NotStruck(address creditor, uint96 position);
    error NotWindingDown();
    error ClaimsTooLow(uint256 total, uint256 owed);

    /// @notice Makes a loss good. Send the dollars first, and then book `total`, which must be from `booked` to `held`.
    /// Admin only, and only while paused. In one command with a repair, it keeps that from running without its backing.
    function refill(uint256 total) external;

    /// @notice Timelocked, and only while paused.
    /// @param restored Ranges exactly as they were struck, which turned out to be true.
    /// @param struck Unpaid ranges that match no burn or refund.
    function correctDebts(Range[] calldata restored, Range[] calldata struck) external;

    /// @notice Timelocked, and only while paused in a wind-down. It books the whole balance, and from then on pays each
    /// claim that balance's share of `total`, up to its face value. It can be called again after a further loss.
    /// @param total The supply, the undelivered entries in both directions, and the debts.
    /// @param endorsements A quorum's signatures over `claimsDigest(total)`, because this ledger cannot see the other.
    /// Signers give them once both ends' `windDown`, and any repair, are final.
    function shareLoss(uint96 total, bytes calldata endorsements) external;

    /// @notice Timelocked.
    function setPayoutRules(PayoutRules calldata rules) external;

    /// @notice Pays each row: a recipient (20), zeros (5) and an amount (7). For the endpoint only, like the next three.
    /// @return refused The rows, with zero for each that was paid. It is empty if all were.
    function payRows(uint256[] memory rows) external returns (uint256[] memory refused);

    /// @notice Pays one entry of a refused row, or else parks it.
    function payOrPark(uint8 lane, uint64 number, address recipient, uint96 amount) external returns (bool paid);
    function payDebt(address creditor, uint256 most) external returns (uint256 amount);

    /// @notice Takes a deposit by the token's EIP-3009, which only its receiver may submit.
    function receiveFrom(address owner, uint256 amount, uint256 validBefore, bytes32 nonce, bytes calldata signature)
        external;

    /// @notice The EIP-712 digest of `Claims(uint64 cures,uint256 total,uint256 carriedOut,uint256 owed)`, with this
    /// contract's domain, the ledger's `cures`, the inbox's `carriedOut` and `totalOwed`.
    function claimsDigest(uint256 total) external view returns (bytes32);

    /// @notice It follows a restored range to its new place.
    function fateOf(Range calldata range) external view returns (Fate memory);
    function lineOf(address creditor) external view returns (Line memory);
    function owed(address creditor) external view returns (uint256);
    function totalOwed() external view returns (uint256);

    /// @notice The `serial` of the last `DebtPaid`.
    function debtPayments() external view returns (uint64);
    function shareOf(uint256 amount) external view returns (uint256);
    function ratio() external view returns (Ratio memory);
    function payoutRules() external view returns (PayoutRules memory);
}
