// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {IGoverned} from "./IGoverned.sol";
import {IInbox} from "./IInbox.sol";
import {Batch} from "./Types.sol";

// A *route* is one bridge from Ashgrove to another ledger. An *onward transfer* goes from one route's ledger to another's:
//  1. An *onward burn* names the last ledger, the recipient there, and a refund address on Ashgrove.
//  2. Its delivery pays it from the first route's Escrow to that route's `Forwarder`, and calls no other route.
//  3. Within an hour, anyone has the Forwarder make it an *onward deposit* on the second route. If that deposit is
//     skipped, the second route refunds it to the refund address.
//  4. After the hour, anyone has the Forwarder pay what is left to the refund addresses.

/// @dev The bytes of an onward transfer: its refund address (20) and its payment (25).
uint256 constant ONWARD_SIZE = 45;

interface IOnwardBurns {
    event OnwardSet(bool isOpen);

    error OnwardClosed();
    /// @dev On Ashgrove, a contract's address may be nobody's, or another's.
    error RefundAddressNeeded();
    /// @dev The chain ID is zero, has over 40 bits, or is this ledger's or Ashgrove's.
    error BadOnwardChain(uint256 chainId);

    /// @notice `IMinter.burnMany` to recipients on the ledger `chainId`. The Minter does not know which routes exist.
    /// @param refundTo Zero means the caller, unless that is a contract.
    function burnOnward(uint256 chainId, address refundTo, Batch calldata batch) external payable;

    /// @notice Timelocked. A new bridge starts open. After a move from ends without onward burns, open it only once the
    /// Vault has moved too, since the old one would stop a lane at the first of them.
    function setOnwardOpen(bool isOpen) external;
}

interface IOnwardDeposits {
    event DepositsSet(bool areClosed);

    error DepositsClosed();

    /// @notice Deposits the caller's dollars, by allowance and with the default lifetime. Each deposit is refunded to its
    /// own address, which proves nothing about who paid: `Queued` names the caller. The caller gets back what it sent
    /// beyond the fees. It has no reference, so only a caller that sends the exact fees is protected by `markFees`.
    /// @param transfers 45 bytes each.
    /// @return passedOver The indexes of those whose amount is out of range, whose recipient is a dead end, or whose
    /// refund address is zero.
    function depositOnward(uint256 chainId, bytes calldata transfers)
        external
        payable
        returns (uint256[] memory passedOver);

    /// @notice Retires the route: the Vault takes no deposit of any kind. Deposits under way, burns and refunds go on.
    /// Admin only.
    function closeDeposits() external;

    /// @notice Timelocked. It does not end a wind-down.
    function reopenDeposits() external;
}

/// @notice Holds one route's onward transfers between their two legs. A move may replace it, since its
/// parcels go on or back without the Vault.
/// The clock alone decides whether a transfer goes on or goes back, and each does one of the two once.
interface IForwarder is IGoverned {
    /// @notice Consecutive onward burns of one delivery, to one ledger.
    /// @param first The number of the first in its lane, in the inbox's `epoch`.
    /// @param forwardBy The last time at which they can go on.
    /// @param transfers 45 bytes each. In a wind-down, an amount is what the Escrow paid for it.
    struct Parcel {
        uint64 epoch;
        uint8 lane;
        uint64 first;
        uint40 chainId;
        uint40 forwardBy;
        bytes transfers;
    }

    /// @param inbox The second route's, on Ashgrove, which names its Vault in service. Zero removes the route.
    struct Route {
        uint40 chainId;
        IInbox inbox;
    }

    /// @param id `keccak256(abi.encode(parcel))`.
    event Held(uint8 indexed lane, uint64 indexed chunk, bytes32 indexed id, Parcel parcel);

    /// @notice It follows the second Vault's `Queued` logs, whose notes give each transfer's index in the call.
    /// @param transfers A bit for each of the parcel's transfers that went on.
    /// @param firstIndex The index in the call of the first one that was waiting. The others that waited follow it.
    /// @param waited A bit for each that was waiting.
    event Forwarded(bytes32 indexed id, address vault, uint256 transfers, uint256 waited, uint256 firstIndex);
    event Returned(bytes32 indexed id, uint256 transfers);
    event RouteSet(uint40 indexed chainId, IInbox inbox);

    error NoRoute(uint256 chainId);
    error NothingWaiting();
    error TooEarly(uint256 forwardBy);
    error WrongAmountTaken(uint256 taken, uint256 due);

    /// @notice Records transfers that the Escrow has just paid for. For the endpoint only.
    function hold(uint8 lane, uint64 first, uint40 chainId, bytes calldata transfers) external;

    /// @notice Deposits what is waiting of some parcels on the route to `chainId`. Parcels that are late, unknown or for
    /// another ledger are passed over. What that Vault passes over keeps waiting. Anyone may call it, with that Vault's
    /// fees, and gets back the rest.
    function forward(uint40 chainId, Parcel[] calldata parcels) external payable;

    /// @notice Pays transfers to their refund addresses, after `forwardBy`. It reverts if the token refuses one, which then
    /// stays owed until a later call. Anyone may call it.
    /// @param transfers A bit for each to pay. Those that are not waiting are passed over.
    function giveBack(Parcel calldata parcel, uint256 transfers) external;

    /// @notice Timelocked.
    function setRoutes(Route[] calldata routes) external;

    /// @notice A bit for each of a parcel's transfers that has neither gone on nor gone back.
    function waiting(bytes32 id) external view returns (uint256);
    function routeTo(uint40 chainId) external view returns (IInbox);
    function token() external view returns (IERC20);
}
