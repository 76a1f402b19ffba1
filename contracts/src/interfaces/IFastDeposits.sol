// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Batch} from "./Types.sol";

/// @dev The most payments in a lot, so that one slot has its filler and a bit for each.
uint256 constant LOT_SIZE = 96;
uint16 constant MAX_FILL_FEE_BPS = 500;

/// @notice What a depositor offers to whoever pays the recipient before the mint. All zeros offer nothing.
/// @param feeBps The filler keeps this many ten-thousandths of each payment, rounded down. It is at most 500.
/// @param fillBy The last time, by Brindle's clock, at which a fill is taken.
struct Offer {
    uint16 feeBps;
    uint40 fillBy;
}

/// @notice What the Vault logs of fast deposits.
///
/// The Vault cuts each group of a fast deposit into *lots* of 96 payments, from the group's start. A lot's ID is
/// `keccak256(abi.encode(sender, ref, feeBps, fillBy, keccak256(payments)))`, where `ref` is its first payment's reference.
/// It has nothing that a reorg changes. The header of its entries is the kind and the first 25 bytes of
/// `keccak256(abi.encode(terms, ID))`.
interface IOffers {
    /// @notice It is logged for each chunk that has entries of the lot, before their `Queued`.
    /// @param terms The header that a plain deposit would have had (26), and the number of the lot's first entry (6).
    event Offered(
        uint8 indexed lane, uint64 indexed chunk, bytes32 indexed lot, bytes32 terms, bytes32 ref, Offer offer
    );

    error FillFeeTooHigh(uint16 feeBps, uint16 most);
    /// @dev Without a reference, two equal deposits would have one lot.
    error OfferNeedsReference();
}

/// @notice Batches of deposits that are fast, or are a payroll's rows, or both.
interface IDepositBatches is IOffers {
    /// @notice `IVault.depositMany` with an offer to fillers. If nobody fills, each recipient is minted the whole amount.
    function depositFast(uint32 lifetime, Offer calldata offer, Batch calldata batch) external payable;

    /// @notice Makes deposits that are paid once across all payers. See `IRows`. Every group must have texts. The deposits
    /// have the greatest lifetime, so that nobody can use up a row with one that is meant to expire.
    /// @param offer A row's amount is what is left after the filler's fee, so a payer adds that fee on top.
    function depositRows(Offer calldata offer, Batch calldata batch) external payable;
}

/// @notice Anyone may pay the recipients of a fast deposit at once, from their own tokens, and is then minted the deposit.
///
/// The Minter cannot see Ashgrove, so it takes a fill of any lot, true or not. Only the filler can lose: if the deposit
/// never comes, expires or is voided, or if the filler is refused when it comes. A recipient keeps what it was paid.
interface IFilling {
    /// @param first The lot is passed over if the lane has delivered this number. It only guards the filler, who gives that
    /// of the lot's first entry, or a lower one if a reorg could still renumber the lot downward.
    /// @param leftOut A bit for each payment whose recipient is refused. No other may be left out. Dead ends always are.
    struct Lot {
        address sender;
        bytes32 ref;
        Offer offer;
        uint64 first;
        uint96 leftOut;
        bytes payments;
    }

    /// @param paid A bit for each payment of the lot that the filler made.
    event Filled(bytes32 indexed lot, address indexed filler, uint96 paid);

    error MalformedLot(uint256 index);
    error NotRefused(address recipient);

    /// @notice Pays lots of one lane, each payment less the fee. A lot that is filled already, is late or is being
    /// delivered is passed over, and costs no tokens. It needs an allowance where `IMinter.payMany` does.
    /// @return filled How many lots it paid.
    function fill(uint8 lane, Lot[] calldata lots) external returns (uint256 filled);
}

/// @notice Which payments fillers have made and have not been repaid. It outlives every move.
interface IFills {
    /// @notice Records a fill of a lot that has none. For the endpoint only, like `take`.
    /// @return isRecorded False if the lot has a fill.
    function record(bytes32 lot, address filler, uint96 paid) external returns (bool isRecorded);

    /// @notice Clears those of the bits `wanted` that are set, and returns them.
    function take(bytes32 lot, uint96 wanted) external returns (address filler, uint96 taken);

    /// @notice All is zero before a fill, and again once all of it has been taken.
    function fillOf(bytes32 lot) external view returns (address filler, uint96 unpaid);

    /// @notice Returns the index of the first lot whose fill is not yet taken, or else their number. A sender asks it of
    /// every lot that a deposit could have been, since a reorg that drops a deposit leaves no other trace of it.
    function firstFilled(bytes32[] calldata lots) external view returns (uint256 index);
}
