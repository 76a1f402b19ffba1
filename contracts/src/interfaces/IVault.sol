// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEndpoint} from "./IEndpoint.sol";
import {IDepositBatches} from "./IFastDeposits.sol";
import {IOnwardDeposits} from "./IOnward.sol";
import {IDepositOrders} from "./IOrders.sol";
import {Authorization, Batch} from "./Types.sol";

/// @notice Ashgrove's end, which locks dollars in the `Escrow` for deposits, and has it pay burns and refunds.
/// Depositors give their allowance to the Vault.
interface IVault is IEndpoint, IDepositBatches, IDepositOrders, IOnwardDeposits {
    /// @param recipient Who is credited on Brindle.
    /// @param lifetime The seconds after which an undelivered deposit is no longer minted. It is refunded instead,
    /// as soon as the Vault's caps have room.
    /// Zero means an hour; otherwise at least 15 minutes. Over 26 hours counts as 26. A finality tag adds two hours.
    /// @param ref The sender's idempotency key. See `IReferences`.
    struct Deposit {
        address recipient;
        uint256 amount;
        uint32 lifetime;
        bytes32 ref;
    }

    /// @notice The table to which this call's `Delivered` logs refer.
    /// @param hash The Keccak-256 of `table`.
    event Recipients(bytes32 indexed hash, bytes table);

    /// @notice Room is kept for a lane's entries up to `count`.
    event RoomClaimed(uint8 indexed lane, uint64 count);

    /// @notice The token refused the `Forwarder`, so `count` onward burns from `first` on were paid to their refund
    /// addresses, or parked for them.
    event NotForwarded(uint8 indexed lane, uint64 indexed chunk, uint64 first, uint256 count);

    error NothingToClaim();
    /// @dev The token ran out of gas while new state was paid for from its gas. Deliver with a gas limit that leaves
    /// state gas over (EIP-8037), or raise the Escrow's payout gas.
    error PayoutNeedsStateGas(address recipient);
    error LifetimeTooShort(uint32 lifetime, uint32 minimum);
    error WrongAmountReceived(uint256 received, uint256 asked);
    error MalformedTable(uint256 length);

    /// @notice Locks the caller's dollars, by allowance. A reference of zero means none.
    function deposit(Deposit calldata order) external payable;

    /// @notice Makes all of the deposits, or none, by allowance.
    function depositMany(uint32 lifetime, Batch calldata batch) external payable;

    /// @notice Locks the owner's dollars, once for each reference. The caller pays the gas and the fee, and the owner
    /// gets any refund. `ISponsor` makes many such calls in one transaction.
    /// @param tokenSignature Empty to use the owner's allowance. Otherwise it is the owner's signature of the token's
    /// EIP-3009 `ReceiveWithAuthorization` of `order.amount` to the Escrow, valid after 0 and before the
    /// authorization's `validBefore`, with `depositDigest` as its nonce.
    function depositFor(Deposit calldata order, Authorization calldata authorization, bytes calldata tokenSignature)
        external
        payable;

    /// @notice Follows the rules of `IDelivery`. It pays each row of the table in one token transfer, the sum of its
    /// entries. If the token refuses the sum, each entry is offered by itself before it is parked as a debt.
    /// Onward burns are paid to the `Forwarder`.
    /// @param table From 1 to 4,096 recipients, of 20 bytes each.
    function deliver(Attestation[] calldata attestations, Run[3] calldata runs, bytes calldata table) external;

    /// @notice From now on, the other lanes spend no more than the daily cap less what a lane is due (see `IShares`). So
    /// it has that room within 25 hours. If the bucket is so slow that they could keep it empty for an hour, they get no
    /// room in the 26th. The claim ends after that hour, or as soon as the lane completes its share or reaches the
    /// checkpoint. In its first hour it can be extended to a later checkpoint.
    /// Anyone may call it, unless the bridge is paused.
    /// @param attestation Shows that entries of the lane are waiting.
    function claimRoom(uint8 lane, Attestation calldata attestation) external;

    /// @notice Pays `creditor` its oldest debts, up to the next that was struck, and as far as the caps have room. The
    /// payment spends both caps, as a payout of the whole debt's size would, although parking spent them already.
    /// If the token refuses that much, the payment is halved until the token takes it.
    /// Anyone may call it, unless the bridge is paused.
    function payDebt(address creditor) external;

    /// @notice The EIP-712 digest of `Deposit(address owner,address recipient,uint256 amount,uint32 lifetime,
    /// bytes32 ref,uint256 validBefore,bytes32 batches)`. It does not depend on the authorization's signature.
    function depositDigest(Deposit calldata order, Authorization calldata authorization) external view returns (bytes32);
}
