// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "./IInbox.sol";
import {Authorization} from "./Types.sol";

/// @notice Brindle's end, which mints backed tokens for deposits and burns them for releases.
/// Every way of sending must be given exactly the `feeFor` of each transfer. None needs an allowance.
interface IMinter {
    /// @param chainId Must be Ashgrove's, so that a burn meant for another ledger fails.
    /// @param recipient Who is paid on Ashgrove.
    /// @param ref The sender's idempotency key. `IReferences` says when it is checked.
    struct Burn {
        uint256 amount;
        uint256 chainId;
        address recipient;
        bytes32 ref;
    }

    /// @notice That a lane is signed up to `count`. It binds deliveries from the block `from`, and not from `until` on.
    struct Announcement {
        uint64 count;
        uint64 from;
        uint64 until;
    }

    enum SkipReason {
        Refused,
        Expired
    }

    /// @notice A deposit was consumed without being minted.
    /// @param refund The number of its refund, in the same lane of this end's outbox.
    event Skipped(uint8 indexed lane, uint64 indexed chunk, uint64 number, SkipReason reason, uint64 refund);
    event RefusalSet(address indexed recipient, bool refused);

    error WrongChain(uint256 given, uint256 expected);
    error OutOfTurn();
    error PartTooSmall();

    /// @notice Burns the caller's tokens.
    function burn(Burn calldata order) external payable;

    /// @notice Makes all of the burns, or none.
    /// @param sequence The caller's `sequenceOf` in `References`, as of when it checked the references.
    function burnMany(Burn[] calldata orders, bytes32 sequence) external payable;

    /// @notice Burns the owner's tokens, once for each reference. The caller pays the gas and the fee.
    function burnFor(Burn calldata order, Authorization calldata authorization) external payable;

    /// @notice Like `deliver`, but each lane consumes at most `limit` entries, and rule 4 does not apply. It is for a
    /// checkpoint that does not fit a transaction, and for a lane that must go alone. A limit that is no
    /// less than the call's length in bytes means `deliver`.
    function deliverPart(IInbox.Attestation[] calldata attestations, IInbox.Run[3] calldata runs, uint32 limit) external;

    /// @notice Like `deliverPart`, unless the block has had its one delivery. Then it delivers nothing, and announces how
    /// far `newest` shows each lane to be signed, or reverts as `deliver` does if that is no news.
    ///
    /// A lane is *waiting* while its cursor is short of an announcement that is 4 blocks old, and the caps have room for
    /// its largest transfer. It is *rested* if it has not moved in the last 7 blocks. While any lane is waiting:
    ///  1. A delivery must move a rested lane. If no waiting lane is rested, it may instead move the lowest waiting lane,
    ///     or one below that. So each waiting lane moves about every 8 blocks, and the lowest gets the other blocks.
    ///  2. `limit` must not stop a lane, unless it is at least `checkpointSize`. At a base fee at which that many mints of
    ///     40,000 gas would cost over 1 ether, it is enough that `limit` of them would cost a third of one. That also
    ///     holds in the 3 blocks after a delivery at such a fee.
    /// An announcement ends 64 blocks after its count last rose, and lapses if its lane does not move for 16. Since nobody may
    /// be able to serve it, one of lane 1 or 2 is postponed for 20 blocks by a delivery that follows four blocks without any,
    /// if it was binding in those.
    function offer(
        IInbox.Attestation[] calldata attestations,
        IInbox.Run[3] calldata runs,
        uint32 limit,
        IInbox.Attestation[] calldata newest
    ) external;

    /// @notice Deposits to a refused recipient are refunded. Tokens that it holds are not frozen. Admin only.
    function setRefused(address recipient, bool isRefused) external;

    /// @notice Timelocked, and only while paused.
    function repair(IInbox.Repair calldata plan) external;

    /// @notice The EIP-712 digest of `Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,
    /// uint256 validBefore,bytes32 batches)`. It does not depend on the authorization's signature.
    function burnDigest(Burn calldata order, Authorization calldata authorization) external view returns (bytes32);

    /// @notice Each lane's last announcement, which may have ended.
    function announcements() external view returns (Announcement[3] memory);

    function refused(address recipient) external view returns (bool);
}
