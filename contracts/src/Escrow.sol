// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {Custodian} from "./Custodian.sol";
import {IEndpoint} from "./interfaces/IEndpoint.sol";
import {IEscrow} from "./interfaces/IEscrow.sol";
import {IGovernance} from "./interfaces/IGovernance.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {CHUNK_SIZE} from "./interfaces/Types.sol";
import {Debts} from "./libraries/Debts.sol";
import {TypedData} from "./libraries/TypedData.sol";
import {Wire} from "./libraries/Wire.sol";

/// @dev EIP-3009 has the first form. USDC 2.2 added the second, for the signatures of smart accounts.
interface IReceiveWithAuthorization {
    function receiveWithAuthorization(address, address, uint256, uint256, uint256, bytes32, uint8, bytes32, bytes32)
        external;
    function receiveWithAuthorization(address, address, uint256, uint256, uint256, bytes32, bytes calldata) external;
}

contract Escrow is IEscrow, Custodian {
    using Debts for Debts.Line;
    using SafeCast for uint256;
    using SafeERC20 for IERC20;
    using Wire for uint256;

    bytes32 private constant CLAIMS_TYPE =
        keccak256("Claims(uint64 cures,uint256 total,uint256 carriedOut,uint256 owed)");
    uint32 private constant MIN_PAYOUT_GAS = 50_000;

    address public immutable token;

    PayoutRules private _payoutRules;
    Ratio private _ratio;
    uint256 public totalOwed;
    uint64 public debtPayments;
    mapping(address creditor => Debts.Line) private _lines;

    constructor(address firstEndpoint, IGovernance roles, address dollar, uint32 payoutGas)
        Custodian(firstEndpoint, roles)
    {
        // A call to an address without code succeeds, and would pass for a payout.
        if (dollar.code.length == 0) revert NotAToken(dollar);
        token = dollar;
        _setPayoutRules(PayoutRules(payoutGas, true));
    }

    function payRows(uint256[] memory rows) external onlyEndpoint returns (uint256[] memory refused) {
        uint256 due = totalOwed;
        for (uint256 i; i < rows.length; i++) {
            due += rows[i].due();
        }
        _requireHeld(shareOf(due)); // Payouts must not come out of what is owed to others.

        uint256 sent;
        for (uint256 i; i < rows.length; i++) {
            uint256 share = shareOf(rows[i].due());
            if (_tryPayout(rows[i].recipient(), share)) (rows[i], sent) = (0, sent + share);
            else refused = rows;
        }
        _bookPayment(sent);

        // If the Escrow cannot even pay itself, the recipient is not the trouble. This call has no limit on its gas, so
        // that a token which has become costlier makes debts, which can be paid, and does not lock the Escrow.
        if (refused.length != 0 && _payoutRules.probe && !_tryPay(address(this), 1, gasleft())) {
            revert EscrowCannotPay();
        }
    }

    function payOrPark(uint8 lane, uint64 number, address recipient, uint96 amount)
        external
        onlyEndpoint
        returns (bool paid)
    {
        paid = _tryPayout(recipient, shareOf(amount));
        if (paid) {
            _bookPayment(shareOf(amount));
        } else {
            totalOwed += amount;
            emit Parked(lane, (number - 1) / CHUNK_SIZE, recipient, number, _line(recipient).add(amount), amount);
        }
    }

    function payDebt(address creditor, uint256 most) external onlyEndpoint returns (uint256) {
        Debts.Line storage line = _line(creditor);
        if (line.owed == 0) revert NothingOwed(creditor);
        if (most == 0) revert CapsSpent();
        uint96 amount = _payAtMost(creditor, Math.min(line.nextDue(), most)).toUint96();

        emit DebtPaid(creditor, ++debtPayments, line.head, amount, line.paidAt);
        line.pay(amount);
        line.paidAt = _blockNumber();
        totalOwed -= amount;
        _bookPayment(shareOf(amount));
        return amount;
    }

    function receiveFrom(address owner, uint256 amount, uint256 validBefore, bytes32 nonce, bytes calldata signature)
        external
        onlySendingEndpoint
    {
        IReceiveWithAuthorization dollar = IReceiveWithAuthorization(token);
        if (signature.length == 65) {
            (bytes32 r, bytes32 s, uint8 v) = (bytes32(signature[:32]), bytes32(signature[32:64]), uint8(signature[64]));
            dollar.receiveWithAuthorization(owner, address(this), amount, 0, validBefore, nonce, v, r, s);
        } else {
            dollar.receiveWithAuthorization(owner, address(this), amount, 0, validBefore, nonce, signature);
        }
    }

    function refill(uint256 total) external onlyAdmin whenPaused {
        if (total < booked()) revert LessThanBooked(total, booked());
        _requireHeld(total);

        _book(total);
        emit Refilled(total);
        _noteCorrection();
    }

    function correctDebts(Range[] calldata restored, Range[] calldata struck) external timelocked whenPaused {
        for (uint256 i; i < restored.length; i++) {
            Range calldata range = restored[i];
            uint96 position = _line(range.creditor).restore(range.position, range.amount);
            if (position == 0) revert NotStruck(range.creditor, range.position);
            totalOwed += range.amount;
            emit DebtRestored(range.creditor, range.position, range.amount, position);
        }
        for (uint256 i; i < struck.length; i++) {
            Range calldata range = struck[i];
            bool isStruck = _line(range.creditor).strike(range.position, range.amount);
            if (!isStruck) revert NotOwed(range.creditor, range.position);
            totalOwed -= range.amount;
            emit DebtStruck(range.creditor, range.position, range.amount);
        }
        _noteCorrection();
    }

    function shareLoss(uint96 total, bytes calldata endorsements) external timelocked whenPaused {
        if (!IEndpoint(endpoint).windingDown()) revert NotWindingDown();
        if (total == 0 || total < totalOwed) revert ClaimsTooLow(total, totalOwed);
        governance.verify(claimsDigest(total), endorsements);

        _book(held());
        Ratio memory shared = Ratio(Math.min(held(), total).toUint96(), total, _blockNumber());
        emit LossShared(shared, _ratio);
        _ratio = shared;
        _noteCorrection();
    }

    function setPayoutRules(PayoutRules calldata rules) external timelocked {
        _setPayoutRules(rules);
    }

    function isSound() external view returns (bool) {
        // SECURITY: without a ratio, the first to leave a wind-down would be paid in full.
        return held() >= booked() && (_ratio.claims != 0 || !IEndpoint(endpoint).windingDown());
    }

    function fateOf(Range calldata range) external view returns (Fate memory fate) {
        uint256 end = uint256(range.position) + range.amount;
        if (end > lineOf(range.creditor).length) revert NotOwed(range.creditor, range.position);
        _lines[range.creditor].trace(range.position, end, fate);
    }

    function owed(address creditor) external view returns (uint256) {
        return lineOf(creditor).owed;
    }

    function ratio() external view returns (Ratio memory) {
        return _ratio;
    }

    function payoutRules() external view returns (PayoutRules memory) {
        return _payoutRules;
    }

    function held() public view returns (uint256) {
        return IERC20(token).balanceOf(address(this));
    }

    function lineOf(address creditor) public view returns (Line memory) {
        Debts.Line storage line = _lines[creditor];
        if (line.length != 0) return Line(line.length, line.head, line.paidAt, line.owed);
        uint96 inherited = _inheritedDebt(creditor);
        return Line(inherited, 0, 0, inherited);
    }

    function shareOf(uint256 amount) public view returns (uint256) {
        return _ratio.claims == 0 ? amount : amount * _ratio.assets / _ratio.claims;
    }

    function claimsDigest(uint256 total) public view returns (bytes32) {
        IInbox inbox = IEndpoint(endpoint).inbox();
        bytes memory fields = abi.encode(CLAIMS_TYPE, inbox.epoch() + corrections, total, inbox.carriedOut(), totalOwed);
        return TypedData.digest(address(this), fields);
    }

    /// @dev What a creditor's line starts with.
    function _inheritedDebt(address) internal view virtual returns (uint96) {
        return 0;
    }

    function _bookedByLanes() internal view override returns (int256) {
        return _queuedValue();
    }

    /// @dev Returns a creditor's line for changing.
    function _line(address creditor) private returns (Debts.Line storage line) {
        line = _lines[creditor];
        if (line.length == 0) line.add(_inheritedDebt(creditor));
    }

    /// @dev SECURITY: the token always gets the same gas, so a submitter cannot choose the outcome.
    function _tryPayout(address recipient, uint256 amount) private returns (bool) {
        if (amount == 0) return true;
        // A call passes on at most 63/64 of what is left after its own cost.
        uint256 gas = _payoutRules.gas;
        if (gasleft() < gas * 64 / 63 + 10_000) revert TooLittleGas();
        return _tryPay(recipient, amount, gas);
    }

    /// @dev Halves the payment until the token takes it. If it takes none, the last call reverts with its reason.
    /// SECURITY: the caller cannot choose the size, or anyone could fill blocks with payments of dust.
    function _payAtMost(address creditor, uint256 amount) private returns (uint256) {
        for (; shareOf(amount >> 1) != 0; amount >>= 1) {
            if (_tryPay(creditor, shareOf(amount), gasleft())) return amount;
        }
        IERC20(token).safeTransfer(creditor, shareOf(amount));
        return amount;
    }

    /// @dev SafeERC20 cannot limit gas. Like it, this takes "no answer" for success, and copies one word of the answer.
    function _tryPay(address recipient, uint256 amount, uint256 gasLimit) private returns (bool paid) {
        (address dollar, bytes4 selector) = (token, IERC20.transfer.selector);
        assembly ("memory-safe") {
            let data := mload(0x40)
            mstore(data, selector)
            mstore(add(data, 4), shr(96, shl(96, recipient)))
            mstore(add(data, 36), amount)
            paid := call(gasLimit, dollar, 0, data, 68, 0, 32)
            paid := and(paid, or(iszero(returndatasize()), and(gt(returndatasize(), 31), eq(mload(0), 1))))
        }
    }

    function _requireHeld(uint256 needed) private view {
        uint256 balance = held();
        if (balance < needed) revert TooLittleBacking(balance, needed);
    }

    function _setPayoutRules(PayoutRules memory rules) internal {
        if (rules.gas < MIN_PAYOUT_GAS) revert PayoutGasTooLow(MIN_PAYOUT_GAS);
        _payoutRules = rules;
        emit PayoutRulesSet(rules);
    }
}
