// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IOffers, Offer} from "./IFastDeposits.sol";
import {Authorization, Link} from "./Types.sol";

/// @notice An *order* is a transfer that its owner signs and anyone submits. It can carry a fee in the token, which goes
/// from the owner to `feeRecipient`, on top of the amount, and only if the transfer is made. The fee is no entry, and has
/// no minimum. The submitter pays the gas, and the bridge's own fee in the native token.
interface IOrderFees {
    /// @param fees For each order with a fee: its owner (20), the fee (5) and its reference (32).
    event FeesPaid(address indexed feeRecipient, bytes fees);

    error FeeTooLarge(uint256 fee);
}

interface IDepositOrders is IOrderFees, IOffers {
    /// @dev The first four fields are as in `IVault.Deposit`.
    struct DepositOrder {
        address recipient;
        uint256 amount;
        uint32 lifetime;
        bytes32 ref;
        uint256 fee;
        address feeRecipient;
        Offer offer;
    }

    /// @notice An order of `depositPacked` was passed over.
    /// @param reason The first 256 bytes of what it reverted with.
    event OrderFailed(uint256 index, bytes reason);

    error TooLittleGas();

    /// @notice `IVault.depositFor` with a fee and an offer to fillers. The owner may be a contract (ERC-1271).
    /// @param tokenSignature Empty to use the owner's allowance. Otherwise it is the owner's signature of the token's
    /// EIP-3009 `ReceiveWithAuthorization` of the amount and the fee to the Vault, valid after 0 and before the
    /// authorization's `validBefore`, with `depositOrderDigest` as its nonce.
    function depositOrder(
        DepositOrder calldata order,
        Authorization calldata authorization,
        bytes calldata tokenSignature
    ) external payable;

    /// @notice Makes each order as `depositOrder` would. One that fails is passed over and stays unused. The caller gets
    /// back what it sent beyond the others' native fees.
    /// @param feeRecipient That of every order.
    /// @param gasEach What each order is given, so that a node's estimate of the gas is not one at which the last fail.
    /// @param orders Each is recipient (20), amount (5), fee (5), owner (20), `validBefore` (5), lifetime (4), `feeBps` (2),
    /// `fillBy` (5), reference (32), the sizes of the signature (2) and of the token's signature (2), and those two.
    /// The signed `batches` is the `repairMark`.
    /// @return made How many orders were carried out.
    function depositPacked(address feeRecipient, uint256 gasEach, bytes calldata orders, Link calldata link)
        external
        payable
        returns (uint256 made);

    /// @notice The EIP-712 digest of `DepositOrder(address owner,uint256 chainId,address recipient,uint256 amount,uint32 lifetime,
    /// bytes32 ref,uint256 fee,address feeRecipient,uint16 fillFeeBps,uint40 fillBy,uint256 validBefore,bytes32 batches)`.
    /// Its `chainId` is that of the ledger on which the recipient is paid.
    function depositOrderDigest(DepositOrder calldata order, Authorization calldata authorization)
        external
        view
        returns (bytes32);
}

interface IBurnOrders is IOrderFees {
    /// @param chainId The ledger on which `recipient` is paid. If it is not Ashgrove, this is an onward burn.
    /// @param refundTo Who gets the dollars on Ashgrove if an onward burn goes no further. Zero means the owner,
    /// unless that is a contract.
    /// @param submitter Who alone may submit it, or zero for anyone. An owner with over 64 orders under way should name
    /// one, or a stranger could submit the later ones first, and so expire the others in the window.
    struct BurnOrder {
        uint256 chainId;
        address recipient;
        uint256 amount;
        uint256 fee;
        address feeRecipient;
        address refundTo;
        address submitter;
        bytes32 ref;
    }

    error NotSubmitter(address caller);

    /// @notice `IMinter.burnFor` with a fee and an onward route. The owner may be a contract (ERC-1271). A fee needs an
    /// allowance where `IMinter.payMany` does.
    function burnOrder(BurnOrder calldata order, Authorization calldata authorization) external payable;

    /// @notice Makes many ordinary keys' orders, at a seventh of the gas. One that `burnOrder` would refuse is passed over
    /// and stays unused. The caller gets back what it sent beyond the others' native fees.
    ///
    /// The orders use their numbers in the order given, whatever their lanes. So one call can take any number of one owner's
    /// orders, although its window has 64.
    ///
    /// Each is signed with an `owner` and a `refundTo` of zero, which both mean whoever signed. Its `ref` is a number in
    /// the owner's window, and its `batches` is the `repairMark`. An order with a fee needs a balance that also covers its
    /// owner's other orders in the call. Unless the token is its own mint, it needs such an allowance too.
    /// @param chainId That of every order, as `feeRecipient` and `submitter` are. With no `feeRecipient`, no fee is taken.
    /// @param table The recipients, of 20 bytes each.
    /// @param orders 86 bytes each: amount (5), row of the table (3), number (4), `validBefore` (5), fee (5), and the
    /// signature of `burnOrderDigest` in the form of EIP-2098 (64).
    /// @param link As in a `Batch`.
    /// @return burned How many orders were carried out. `Queued` names them.
    function burnPacked(
        uint256 chainId,
        address feeRecipient,
        address submitter,
        bytes calldata table,
        bytes calldata orders,
        Link calldata link
    ) external payable returns (uint256 burned);

    /// @notice The EIP-712 digest of `BurnOrder(address owner,uint256 chainId,address recipient,uint256 amount,uint256 fee,
    /// address feeRecipient,address refundTo,address submitter,bytes32 ref,uint256 validBefore,bytes32 batches)`.
    function burnOrderDigest(BurnOrder calldata order, Authorization calldata authorization)
        external
        view
        returns (bytes32);
}
