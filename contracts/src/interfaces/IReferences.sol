// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IMint} from "./IMint.sol";
import {IPermanent} from "./IPermanent.sol";
import {Authorization, Link} from "./Types.sol";

/// @notice Lets an account pay each reference once, by any mix of single, batched, sponsored and instant payments, in
/// any order. A reference is an idempotency key, and belongs to the account whose money moves, on one ledger.
///
/// A *numbered* reference is the byte 0xff, the ASCII of "Trestle", a series (18 bytes) and a number (6). Numbers cost
/// least when they are used in order. Any other 32 bytes are a *text*, which costs a storage slot.
///
/// On Brindle, series zero is the account's *window*, which `IMint` keeps beside its balance. Its numbers have 4 bytes.
/// A number may be at most 64 above the highest that was used, and expires once it is 64 below that.
interface IReferences is IPermanent {
    /// @notice `Expired` is a number behind the window, which may or may not have been paid, and never will be now.
    /// `Unrecorded` is a text that is unused unless it is in the owner's `oldBatches`.
    enum State {
        Unused,
        Paid,
        Cancelled,
        Expired,
        Unrecorded
    }

    /// @param searchFrom For a paid reference, the first block to search for its payment. See `lookUp`.
    struct Use {
        State state;
        uint64 searchFrom;
    }

    /// @param hash The first 24 bytes of `keccak256(abi.encode(hash before, id))`, or zero before the first link.
    struct LastLink {
        bytes24 hash;
        uint64 blockNumber;
    }

    /// @param usedBefore As in `Queued`.
    event Cancelled(address indexed owner, bytes32 ref, uint64 usedBefore);

    /// @notice It comes just before the logs of its batch's payments.
    event Linked(address indexed sender, bytes32 indexed id, LastLink previous, bytes tags);

    /// @dev It names the first reference of the call that is paid or cancelled. `lookUp` tells about the others.
    error ReferenceUsed(address owner, bytes32 ref);
    error ReferenceExpired(address owner, bytes32 ref);
    error ReferenceTooFarAhead(address owner, bytes32 ref);
    /// @dev A run has a text or passes the end of its series, or a list of texts has a numbered reference.
    error BadReference(bytes32 ref);
    error OldBatchesNotNamed(address owner, bytes32 batches);
    error WrongPreviousLink(address sender, bytes24 last);
    error AuthorizationExpired(uint256 validBefore);
    error BadAuthorization(address owner);
    error NotOpenYet();

    /// @notice Uses up those of the caller's references that are unused, so that they are never paid. It works while
    /// the bridge is paused. Like a payment, it reverts over a number that is too far ahead of the window. It does not
    /// stop transfers without a reference, whose reference reads as zero.
    /// @param batches As in a `Batch` that is not linked.
    function cancel(bytes32[] calldata refs, bytes32 batches) external;

    /// @notice Extends the sender's chain of batches, if `next` names its end. So two batches that name the same
    /// previous one cannot both run. A sender that has lost its database calls this itself, to shut out the batches that
    /// may still be in a mempool, and then reads its tags back along the chain. For the sender or the endpoint.
    function link(address sender, Link calldata next) external;

    /// @notice Uses up `count` consecutive references. For the endpoint only, like the next two.
    function use(address owner, bytes32 first, uint256 count, bytes32 batches) external returns (uint64 usedBefore);
    function useTexts(address owner, bytes calldata texts, bytes32 batches) external;

    /// @notice Checks an authorization that `caller` submitted, and uses up its reference, even if that is zero.
    /// @param digest What the owner signs. It covers the transfer and the authorization.
    function authorize(address caller, Authorization calldata authorization, bytes32 ref, bytes32 digest)
        external
        returns (uint64 usedBefore);

    /// @notice To find the payment behind a paid reference, read the owner's `Queued`, `Paid` and `Cancelled` logs in
    /// the block `searchFrom`, and for a window also the `Queued` logs whose sender is zero. If the reference is not
    /// there, go on to the greatest earlier `usedBefore` of its series in those logs.
    /// That takes at most 64 blocks, or 127 in a window, however old the reference is.
    function lookUp(address owner, bytes32[] calldata refs) external view returns (Use[] memory);

    /// @notice Version 1 recorded a batch's references only in this running hash, which is now frozen. An owner that
    /// has one can use a text only in a call that names it, and must have checked the text against those batches.
    function oldBatches(address owner) external view returns (bytes32);
    function lastLink(address sender) external view returns (LastLink memory);

    /// @notice The `IMint` that keeps the windows, or zero on Ashgrove.
    function mint() external view returns (IMint);
}
