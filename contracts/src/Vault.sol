// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {SignedMath} from "@openzeppelin/contracts/utils/math/SignedMath.sol";
import {Endpoint} from "./Endpoint.sol";
import {IVault} from "./interfaces/IVault.sol";
import {Authorization, BURN, Config, DEPOSIT, FinalityTag, REFUND} from "./interfaces/Types.sol";
import {Caps} from "./libraries/Caps.sol";
import {Entries, EntryRef} from "./libraries/Entries.sol";
import {TypedData} from "./libraries/TypedData.sol";

/// @dev EIP-3009 has the first form. USDC 2.2 added the second, for the signatures of smart accounts.
interface IReceiveWithAuthorization {
    function receiveWithAuthorization(address, address, uint256, uint256, uint256, bytes32, uint8, bytes32, bytes32)
        external;
    function receiveWithAuthorization(address, address, uint256, uint256, uint256, bytes32, bytes calldata) external;
}

contract Vault is IVault, Endpoint {
    using Caps for Caps.State;
    using SafeCast for uint256;
    using SafeERC20 for IERC20;

    /// @dev Creditors are not listed, so a predecessor's debts cannot be copied. Each is read from the predecessor
    /// until it first changes, and `isOwn` from then on.
    struct Owed {
        bool isOwn;
        uint56 payments;
        uint64 paidAt;
        uint128 amount;
    }

    bytes32 private constant DEPOSIT_TYPE = keccak256(
        "Deposit(address owner,address recipient,uint256 amount,uint32 lifetime,bytes32 ref,uint256 validBefore,bytes32 batches)"
    );
    uint32 private constant DEFAULT_LIFETIME = 1 hours;
    uint32 private constant MIN_LIFETIME = 15 minutes;
    /// @dev Added to every lifetime if deposits wait for a tag, which is usually 10 to 40 minutes behind the head.
    uint32 private constant TAG_ALLOWANCE = 2 hours;
    uint32 private constant MIN_PAYOUT_GAS = 50_000;
    /// @dev How many transfers one call of `handOver` makes.
    uint256 private constant MAX_PIECES = 100;

    uint256 private immutable EXTRA_LIFETIME;

    PayoutRules private _payoutRules;
    uint256 public totalOwed;
    mapping(address creditor => Owed) private _owed;
    /// @dev What this vault's repairs have voided of each debt, and not restored.
    mapping(address creditor => uint256) private _voided;
    uint256 public debtPayments;

    constructor(Config memory config, address dollar, uint32 payoutGas) Endpoint(config, dollar) {
        // A call to an address without code succeeds, and would pass for a payout.
        if (dollar.code.length == 0) revert BadRoute();
        EXTRA_LIFETIME = config.finalityTag == FinalityTag.None ? 0 : TAG_ALLOWANCE;
        _setPayoutRules(PayoutRules(payoutGas, true));
    }

    function deposit(Deposit calldata order) external payable nonReentrant {
        if (order.ref != 0) references.usePlainly(msg.sender, order.ref);
        _queueOne(msg.sender, order);
        _pull(msg.sender, order.amount);
    }

    function depositMany(Deposit[] calldata orders, bytes32 sequence) external payable nonReentrant {
        Writer memory writer = _beginBatch(orders.length);
        bytes32[] memory refs = new bytes32[](orders.length);
        for (uint256 i; i < orders.length; i++) {
            Deposit calldata order = orders[i];
            bytes32 ref = order.ref;
            refs[i] = ref;
            _addToBatch(writer, DEPOSIT, order.recipient, order.amount, _deadlineOf(order), ref);
        }
        _endBatch(writer, sequence, refs);

        _pull(msg.sender, writer.total);
    }

    function depositFor(Deposit calldata order, Authorization calldata authorization, bytes calldata tokenSignature)
        external
        payable
        nonReentrant
    {
        bytes32 digest = depositDigest(order, authorization);
        references.use(msg.sender, authorization, order.ref, digest);
        _queueOne(authorization.owner, order);

        if (tokenSignature.length == 0) _pull(authorization.owner, order.amount);
        else _receive(authorization.owner, order.amount, authorization.validBefore, digest, tokenSignature);
    }

    function deliver(Attestation[] calldata attestations, Run[3] calldata runs) external {
        // No run has more entries than the call has bytes. Given a constant, the compiler would make a second copy of
        // the whole delivery for it, and the Vault would be too large to deploy.
        // forge-lint: disable-next-line(unsafe-typecast)
        deliverPart(attestations, runs, uint32(msg.data.length));
    }

    function deliverPart(Attestation[] calldata attestations, Run[3] calldata runs, uint32 limit) public {
        _deliver(attestations, runs, limit);
        _requireBacking(0); // Payouts must not have come out of what is owed to others.
    }

    function payDebt(address creditor) external whenRunning nonReentrant {
        Owed storage debt = _ownDebt(creditor);
        uint256 whole = debt.amount;
        if (whole == 0) revert NothingOwed(creditor);
        // SECURITY: debts can build up for days, so paying one must spend the caps, or forged ones would leave at once.
        (uint256 daily, uint256 burst) = _caps.room(_laneOf(whole));
        uint256 amount = Math.min(whole, Math.min(daily, burst));
        if (amount == 0) revert CapsSpent();
        amount = _payAtMost(creditor, amount);
        _caps.spend(amount, amount);

        _reduceDebt(creditor, amount);
        emit DebtPaid(creditor, amount, debt.amount, ++debt.payments, debt.paidAt, ++debtPayments);
        debt.paidAt = _blockNumber();
    }

    function setPayoutRules(PayoutRules calldata rules) external timelocked {
        _setPayoutRules(rules);
    }

    function repair(Repair calldata plan, Debt[] calldata forgedDebts, uint256 neededBacking) external timelocked {
        _repairOnBasis(plan, plan.basis[1], plan.basis[0]);
        for (uint256 i; i < forgedDebts.length; i++) {
            _voidDebt(forgedDebts[i].creditor, forgedDebts[i].amount);
        }
        _requireBacking(neededBacking);
    }

    function backing() external view returns (uint256) {
        (uint256 held, uint256 debts) = (_balance(), totalOwed);
        // The dollars that cover the predecessor's debts may be here already.
        if (phase == Phase.Waiting) (held, debts) = (held + _balanceOf(predecessor), _inheritedDebts());
        return Math.saturatingSub(held, debts);
    }

    function payoutRules() external view returns (PayoutRules memory) {
        return _payoutRules;
    }

    function owed(address creditor) public view returns (uint256 amount) {
        (amount,,) = debtOf(creditor);
    }

    function debtOf(address creditor) public view returns (uint128 amount, uint56 payments, uint64 paidAt) {
        Owed storage debt = _owed[creditor];
        if (debt.isOwn || predecessor == address(0) || phase == Phase.Waiting) {
            return (debt.amount, debt.payments, debt.paidAt);
        }
        return IVault(predecessor).debtOf(creditor);
    }

    function depositDigest(Deposit calldata order, Authorization calldata authorization) public view returns (bytes32) {
        bytes memory fields =
            abi.encode(DEPOSIT_TYPE, authorization.owner, order, authorization.validBefore, authorization.batches);
        return TypedData.digest(fields);
    }

    function _accepts(uint256 kind) internal pure override returns (bool) {
        return kind == BURN || kind == REFUND;
    }

    function _spendsDailyCap(EntryRef) internal pure override returns (bool) {
        return true;
    }

    function _expect(EntryRef entry) internal override {
        address recipient = entry.recipient();
        unchecked {
            _setDue(recipient, _due(recipient) + entry.amount()); // Amounts have 48 bits.
        }
    }

    /// @dev A recipient's first entry pays all that the delivery has for it, and its later entries then find nothing due.
    /// If the token refuses, only this entry is paid or becomes a debt, and the next one tries again with the rest.
    /// SECURITY: either way nothing is left due after the recipient's last entry, so no later delivery can pay it again.
    function _settle(uint8 lane, uint256 number, EntryRef entry) internal override {
        uint256 due = _due(entry.recipient());
        if (due != 0) _payOrPark(lane, number, entry, due);
    }

    /// @dev A token may limit the size of a transfer, so the balance moves in pieces of a size that it takes.
    function _handOverAssets(address successor) internal override returns (bool) {
        uint256 left = _balance();
        uint256 piece = left;
        unchecked {
            for (uint256 i; left != 0 && i < MAX_PIECES; i++) {
                piece = _payAtMost(successor, Math.min(piece, left));
                left -= piece;
            }
        }
        return left == 0;
    }

    function _takeOverDebts() internal override {
        totalOwed = _inheritedDebts();
    }

    function _payOrPark(uint8 lane, uint256 number, EntryRef entry, uint256 due) private {
        (address recipient, uint256 amount) = (entry.recipient(), entry.amount());
        if (_tryPayout(recipient, due)) return _setDue(recipient, 0);
        _setDue(recipient, due - amount);
        // SECURITY: the token may have refused only the size of the sum. A submitter chooses which entries are combined,
        // so an entry becomes a debt only if it is refused by itself.
        if (due != amount && _tryPayout(recipient, amount)) return;

        // If the vault cannot even pay itself, the recipient is not the trouble. These calls have no limit on their gas,
        // so that a token which has become costlier makes debts, which can be paid, and does not lock the vault.
        // So does a token that refuses only the size of the transfer.
        if (_payoutRules.probe && !_tryPay(address(this), amount, gasleft())) {
            if (_balance() < amount || !_tryPay(address(this), 1, gasleft())) revert VaultCannotPay();
        }

        _raiseDebt(recipient, amount);
        _markUncredited(number);
        emit Parked(lane, Entries.chunkOf(number.toUint64()), recipient, number.toUint64(), amount);
    }

    /// @dev Returns what the current delivery has yet to pay a recipient. The transient slot is the address itself.
    /// The other such slots, the inbox's and the reentrancy guard's, are too large to be addresses.
    function _due(address recipient) private view returns (uint256 amount) {
        uint256 slot = uint160(recipient);
        assembly ("memory-safe") {
            amount := tload(slot)
        }
    }

    function _setDue(address recipient, uint256 amount) private {
        uint256 slot = uint160(recipient);
        assembly ("memory-safe") {
            tstore(slot, amount)
        }
    }

    /// @dev SECURITY: the token always gets the same gas, so a submitter cannot choose the outcome.
    function _tryPayout(address recipient, uint256 amount) private returns (bool) {
        // A call passes on at most 63/64 of what is left after its own cost.
        uint256 gas = _payoutRules.gas;
        if (gasleft() < gas * 64 / 63 + 10_000) revert TooLittleGas();
        return _tryPay(recipient, amount, gas);
    }

    /// @dev Halves the payment until the token takes it. If it takes none, the last call reverts with its reason.
    /// SECURITY: the caller cannot choose the size, or anyone could fill blocks with payments of dust.
    function _payAtMost(address creditor, uint256 amount) private returns (uint256) {
        for (; amount > 1; amount >>= 1) {
            if (_tryPay(creditor, amount, gasleft())) return amount;
        }
        IERC20(token).safeTransfer(creditor, amount);
        return amount;
    }

    function _tryPay(address recipient, uint256 amount, uint256 gasLimit) private returns (bool paid) {
        (address dollar, bytes4 selector) = (token, IERC20.transfer.selector);
        // SafeERC20 cannot limit gas. Like it, this takes "no answer" for success.
        assembly ("memory-safe") {
            let data := mload(0x40)
            mstore(data, selector)
            mstore(add(data, 4), shr(96, shl(96, recipient)))
            mstore(add(data, 36), amount)
            paid := call(gasLimit, dollar, 0, data, 68, 0, 32)
            paid := and(paid, or(iszero(returndatasize()), and(gt(returndatasize(), 31), eq(mload(0), 1))))
        }
    }

    function _queueOne(address owner, Deposit calldata order) private {
        _sendOne(DEPOSIT, owner, order.recipient, order.amount, _deadlineOf(order), order.ref);
    }

    function _deadlineOf(Deposit calldata order) private view returns (uint256) {
        uint256 lifetime = order.lifetime;
        if (lifetime < MIN_LIFETIME) {
            if (lifetime != 0) revert LifetimeTooShort(order.lifetime, MIN_LIFETIME);
            lifetime = DEFAULT_LIFETIME;
        }
        unchecked {
            // forge-lint: disable-next-line(unsafe-typecast)
            return uint40(block.timestamp + lifetime + EXTRA_LIFETIME);
        }
    }

    function _pull(address owner, uint256 amount) private {
        uint256 before = _balance();
        IERC20(token).safeTransferFrom(owner, address(this), amount);
        _checkReceived(before, amount);
    }

    function _receive(address owner, uint256 amount, uint256 validBefore, bytes32 nonce, bytes calldata signature)
        private
    {
        uint256 before = _balance();
        IReceiveWithAuthorization dollar = IReceiveWithAuthorization(token);
        if (signature.length == 65) {
            (bytes32 r, bytes32 s, uint8 v) = (bytes32(signature[:32]), bytes32(signature[32:64]), uint8(signature[64]));
            dollar.receiveWithAuthorization(owner, address(this), amount, 0, validBefore, nonce, v, r, s);
        } else {
            dollar.receiveWithAuthorization(owner, address(this), amount, 0, validBefore, nonce, signature);
        }
        _checkReceived(before, amount);
    }

    /// @dev SECURITY: a repair restores no more than repairs have voided, so every debt is one that a quorum signed for.
    function _voidDebt(address creditor, int256 amount) private {
        uint256 size = SignedMath.abs(amount);
        if (amount < 0) {
            _voided[creditor] -= size;
            _raiseDebt(creditor, size);
        } else {
            _reduceDebt(creditor, size);
            _voided[creditor] += size;
        }
        emit DebtVoided(creditor, amount, _owed[creditor].amount);
    }

    function _raiseDebt(address creditor, uint256 amount) private {
        _ownDebt(creditor).amount += amount.toUint128();
        totalOwed += amount;
    }

    function _reduceDebt(address creditor, uint256 amount) private {
        _ownDebt(creditor).amount -= amount.toUint128();
        totalOwed -= amount;
    }

    /// @dev Returns a creditor's record for changing, having copied it from the predecessor if it was still there.
    function _ownDebt(address creditor) private returns (Owed storage) {
        (uint128 amount, uint56 payments, uint64 paidAt) = debtOf(creditor);
        return _owed[creditor] = Owed(true, payments, paidAt, amount);
    }

    function _setPayoutRules(PayoutRules memory rules) private {
        if (rules.gas < MIN_PAYOUT_GAS) revert PayoutGasTooLow(MIN_PAYOUT_GAS);
        _payoutRules = rules;
        emit PayoutRulesSet(rules);
    }

    function _checkReceived(uint256 balanceBefore, uint256 amount) private view {
        uint256 received = Math.saturatingSub(_balance(), balanceBefore);
        if (received != amount) revert WrongAmountReceived(received, amount);
    }

    function _requireBacking(uint256 needed) private view {
        uint256 balance = _balance();
        if (balance < totalOwed + needed) revert TooLittleBacking(balance, totalOwed + needed);
    }

    function _balance() private view returns (uint256) {
        return _balanceOf(address(this));
    }

    function _balanceOf(address holder) private view returns (uint256) {
        return IERC20(token).balanceOf(holder);
    }

    function _inheritedDebts() private view returns (uint256) {
        return IVault(predecessor).totalOwed();
    }
}
