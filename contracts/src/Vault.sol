// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Endpoint} from "./Endpoint.sol";
import {IVault} from "./interfaces/IVault.sol";
import {BURN, Config, DEPOSIT, Entry, REFUND} from "./interfaces/Types.sol";

interface IReceiveWithAuthorization {
    function receiveWithAuthorization(
        address from,
        address to,
        uint256 value,
        uint256 validAfter,
        uint256 validBefore,
        bytes32 nonce,
        uint8 v,
        bytes32 r,
        bytes32 s
    ) external;
}

contract Vault is IVault, Endpoint {
    using SafeERC20 for IERC20;

    uint32 private constant DEFAULT_LIFETIME = 1 hours;
    uint32 private constant MIN_LIFETIME = 15 minutes;
    /// @dev What the token gets for each payout: several times what USDC needs.
    uint256 private constant PAYOUT_GAS = 200_000;

    mapping(address creditor => uint256) public owed;
    uint256 public totalOwed;

    /// @dev The body must raise the vault's balance by exactly `amount`.
    modifier receives(uint256 amount) {
        uint256 before = _balance();
        _;
        uint256 received = Math.saturatingSub(_balance(), before);
        if (received != amount) revert WrongAmountReceived(received, amount);
    }

    constructor(Config memory config, address dollar) Endpoint(config, dollar) {
        // A call to an address without code succeeds, and would pass for a payout.
        if (dollar.code.length == 0) revert BadRoute();
    }

    function deposit(Deposit calldata order) external payable nonReentrant {
        _admit(1);
        _queue(msg.sender, order);
        _pull(order.amount);
    }

    function depositMany(Deposit[] calldata orders) external payable nonReentrant {
        _admit(orders.length);
        uint256 total;
        for (uint256 i; i < orders.length; i++) {
            _queue(msg.sender, orders[i]);
            total += orders[i].amount;
        }
        _pull(total);
    }

    function depositFor(address owner, Deposit calldata order, uint256 validBefore, uint8 v, bytes32 r, bytes32 s)
        external
        payable
        nonReentrant
        receives(order.amount)
    {
        _admit(1);
        _useReference(owner, order.ref);
        _queue(owner, order);
        IReceiveWithAuthorization(token)
            .receiveWithAuthorization(
                owner, address(this), order.amount, 0, validBefore, authorizationNonce(order), v, r, s
            );
    }

    function deliver(Attestation[] calldata attestations, Run[3] calldata runs) external {
        _deliver(attestations, runs);
        _requireBacking(0); // Payouts must not have come out of what is owed to others.
    }

    function payDebt(address creditor) external whenRunning nonReentrant {
        uint256 amount = owed[creditor];
        if (amount == 0) revert NothingOwed(creditor);

        _reduceDebt(creditor, amount);
        emit DebtPaid(creditor, amount);

        IERC20(token).safeTransfer(creditor, amount);
    }

    function repair(Repair calldata plan, Debt[] calldata forgedDebts, uint256 neededBacking) external timelocked {
        _repair(plan);
        for (uint256 i; i < forgedDebts.length; i++) {
            _reduceDebt(forgedDebts[i].creditor, forgedDebts[i].amount);
            emit DebtVoided(forgedDebts[i].creditor, forgedDebts[i].amount);
        }
        _requireBacking(neededBacking);
    }

    function backing() external view returns (uint256) {
        return Math.saturatingSub(_balance(), totalOwed);
    }

    /// @dev The token's signature itself covers the owner, the amount, this vault and this chain.
    function authorizationNonce(Deposit calldata order) public pure returns (bytes32) {
        return keccak256(abi.encode(order.recipient, order.lifetime, order.ref));
    }

    function _accepts(uint8 kind) internal pure override returns (bool) {
        return kind == BURN || kind == REFUND;
    }

    function _settle(uint8 lane, uint64 number, Entry memory entry) internal override {
        if (_tryPay(entry.recipient, entry.amount)) return;
        // If the vault cannot even pay itself, the recipient is not the trouble.
        if (!_tryPay(address(this), entry.amount)) revert VaultCannotPay();

        owed[entry.recipient] += entry.amount;
        totalOwed += entry.amount;
        emit Parked(lane, number, entry.recipient, entry.amount);
    }

    /// @dev SECURITY: the token always gets the same gas, so a submitter cannot choose the outcome.
    function _tryPay(address recipient, uint256 amount) private returns (bool paid) {
        // A call passes on at most 63/64 of what is left after its own cost.
        if (gasleft() < PAYOUT_GAS * 64 / 63 + 10_000) revert TooLittleGas();

        (address dollar, bytes4 selector) = (token, IERC20.transfer.selector);
        // SafeERC20 cannot limit gas. Like it, this takes "no answer" for success.
        assembly ("memory-safe") {
            let data := mload(0x40)
            mstore(data, selector)
            mstore(add(data, 4), shr(96, shl(96, recipient)))
            mstore(add(data, 36), amount)
            paid := call(PAYOUT_GAS, dollar, 0, data, 68, 0, 32)
            paid := and(paid, or(iszero(returndatasize()), and(gt(returndatasize(), 31), eq(mload(0), 1))))
        }
    }

    function _queue(address owner, Deposit calldata order) private {
        uint32 lifetime = order.lifetime == 0 ? DEFAULT_LIFETIME : order.lifetime;
        if (lifetime < MIN_LIFETIME) revert LifetimeTooShort(lifetime, MIN_LIFETIME);
        // forge-lint: disable-next-line(unsafe-typecast)
        _send(DEPOSIT, owner, order.recipient, order.amount, uint40(block.timestamp + lifetime), order.ref);
    }

    function _pull(uint256 amount) private receives(amount) {
        IERC20(token).safeTransferFrom(msg.sender, address(this), amount);
    }

    function _reduceDebt(address creditor, uint256 amount) private {
        owed[creditor] -= amount;
        totalOwed -= amount;
    }

    function _requireBacking(uint256 needed) private view {
        uint256 balance = _balance();
        if (balance < totalOwed + needed) revert TooLittleBacking(balance, totalOwed + needed);
    }

    function _balance() private view returns (uint256) {
        return IERC20(token).balanceOf(address(this));
    }
}
