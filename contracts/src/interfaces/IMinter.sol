// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEndpoint} from "./IEndpoint.sol";
import {IFilling} from "./IFastDeposits.sol";
import {IOnwardBurns} from "./IOnward.sol";
import {IBurnOrders} from "./IOrders.sol";
import {IBurnRows} from "./IRows.sol";
import {Authorization, Batch} from "./Types.sol";

/// @notice Brindle's end, which mints backed tokens for deposits and burns them for releases, through an `IMint`.
/// `IMint` says when a sender needs an allowance.
interface IMinter is IEndpoint, IBurnOrders, IBurnRows, IOnwardBurns, IFilling {
    /// @param chainId Must be Ashgrove's, so that a burn meant for another ledger fails.
    /// @param recipient Who is paid on Ashgrove.
    /// @param ref The sender's idempotency key. See `IReferences`.
    struct Burn {
        uint256 amount;
        uint256 chainId;
        address recipient;
        bytes32 ref;
    }

    /// @notice For a day after `lapsesAt`, a lane's deposits up to `count` are refunded as expired, whatever their
    /// deadlines. Unlike other expired deposits, they spend the daily cap. A Minter without a predecessor ignores it.
    struct Backlog {
        uint256 count;
        uint256 lapsesAt;
    }

    /// @notice In a wind-down every deposit counts as expired.
    enum SkipReason {
        Refused,
        Expired
    }

    /// @notice A deposit was consumed without being minted.
    /// @param refund The number of its refund, in the same lane of this end's outbox.
    event Skipped(uint8 indexed lane, uint64 indexed chunk, uint64 number, SkipReason reason, uint64 refund);

    /// @notice One group of `payMany` was paid. The fields mean what they do in `Group` and `Queued`.
    event Paid(address indexed sender, bytes32 firstRef, uint64 usedBefore, bytes payments, bytes texts);

    /// @notice The table of lots to which this call's `Delivered` logs refer.
    /// @param hash The Keccak-256 of `table`.
    event LotsGiven(bytes32 indexed hash, bytes table);

    /// @notice Some of the entries of the next `Delivered` were minted to a filler, which had paid their recipients.
    /// @param entries Bit `i` is for entry `first + i`.
    event Repaid(uint8 indexed lane, uint64 indexed chunk, address indexed filler, uint64 first, uint256 entries);

    /// @notice As `Repaid`, but the entries have expired or the filler is refused. They are refunded to their depositors,
    /// although their recipients were paid.
    event NotRepaid(uint8 indexed lane, uint64 indexed chunk, address indexed filler, uint64 first, uint256 entries);

    error LotNotGiven(bytes26 header);
    error WrongChain(uint256 given, uint256 expected);
    error NoBacklog();

    /// @notice Burns the caller's tokens. A reference of zero means none.
    function burn(Burn calldata order) external payable;

    /// @notice Makes all of the burns, or none.
    function burnMany(uint256 chainId, Batch calldata batch) external payable;

    /// @notice Burns the owner's tokens, once for each reference. The caller pays the gas and the fee.
    function burnFor(Burn calldata order, Authorization calldata authorization) external payable;

    /// @notice `burnFor` for many owners, at a sixth of the gas. An order that `burnFor` would refuse, or that is in the
    /// wrong lane, is passed over and stays unused. The caller gets back what it sent beyond the others' fees.
    /// @param orders For each lane, 118 bytes an order: recipient (20), amount (5), `validBefore` (5), owner (20),
    /// number (4), and the owner's ECDSA signature of `burnDigest` in the form of EIP-2098 (64). The signed `ref` is
    /// that number in the owner's window, and `batches` is the `repairMark`.
    /// @return burned How many orders were carried out. `Queued` names them.
    function burnSigned(bytes[3] calldata orders) external payable returns (uint256 burned);

    /// @notice Pays on Brindle at once, from the caller's own tokens. Nothing is minted or queued, and there is no fee.
    /// It shares the caller's references with its burns. It makes all of the payments or none, and refuses what a
    /// mint would: a dead end, a refused recipient, a pause and a wind-down. A group may mix lanes.
    function payMany(Batch calldata batch) external;

    /// @notice Follows the rules of `IDelivery`. A deposit that has expired, or whose recipient is refused or a dead
    /// end, is refunded by an entry in this end's outbox.
    function deliver(Attestation[] calldata attestations, Run[3] calldata runs) external;

    /// @notice `deliver` for runs with fast deposits. It reverts if the lot of one that it consumes is left out.
    /// A filled deposit is minted to its filler, unless it has expired or the filler is refused. It is then refunded.
    /// @param table For each lot, the `terms` (32) and the ID (32) of its `Offered`.
    function deliverLots(Attestation[] calldata attestations, Run[3] calldata runs, bytes calldata table) external;

    /// @notice Records that a lane's deposits up to a checkpoint have been sent, so they lapse in 31 hours. By then only
    /// those from a Vault without a greatest lifetime are unexpired. In its first hour, the backlog can be extended to
    /// a later checkpoint. Anyone may call it while the mint has no room for the largest transfer.
    function noteBacklog(uint8 lane, Attestation calldata attestation) external;

    function backlogOf(uint8 lane) external view returns (uint256 count, uint256 lapsesAt);

    /// @notice A deposit with a later deadline counts as expired. Only a Vault without a greatest lifetime can have made
    /// one. It is 30 hours away, from 26 hours after a move on.
    function latestDeadline() external view returns (uint256);

    /// @notice The EIP-712 digest of `Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,
    /// uint256 validBefore,bytes32 batches)`. It does not depend on the authorization's signature.
    function burnDigest(Burn calldata order, Authorization calldata authorization) external view returns (bytes32);
}
