// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Tally} from "./Types.sol";

/// @notice The append-only record of what leaves this ledger.
/// Amounts have 6 decimals. Lane 0 takes up to 1,000 units, lane 1 up to 25,000 and lane 2 up to 250,000.
/// A reorg may renumber an entry, so until it is final, know it by its transaction.
interface IOutbox {
    /// @param previous The lane's running hash before this entry. The hash after it can be computed from the
    /// log, so a reader can start at any log without asking for old state.
    /// @param ref The sender's own label. It is not part of the entry, and is not delivered.
    event Queued(
        uint8 indexed lane,
        address indexed sender,
        uint64 number,
        uint8 kind,
        address recipient,
        uint48 amount,
        uint40 detail,
        bytes32 previous,
        bytes32 ref
    );
    event TermsSet(uint48 minimum, uint128 fee);

    error AmountOutOfRange(uint256 amount, uint256 minimum, uint256 maximum);
    error BadRecipient(address recipient);
    error WrongFee(uint256 paid, uint256 due);
    error NoTransfers();
    error AuthorizationUsed(address owner, bytes32 ref);
    error BadRoute();
    error BadDepths();
    error ZeroCheckpointSize();

    /// @notice Sets the two defences against dust: the least amount, and a fee for each transfer in the
    /// ledger's own coin. Timelocked. Transfers already queued are not affected.
    function setTerms(uint48 newMinimum, uint128 newFee) external;

    /// @notice Sends the fees collected so far to the admin. Anyone may call it.
    function sweepFees() external;

    function outbox() external view returns (Tally[3] memory);
    function minimum() external view returns (uint48);
    function fee() external view returns (uint128);

    /// @notice Whether a signed order of `owner` with this reference has been carried out.
    function authorizationUsed(address owner, bytes32 ref) external view returns (bool);

    /// @notice The confirmations that make each lane's entries final. An entry's own block is the first.
    function depths() external view returns (uint32[3] memory);

    /// @notice Signers attest the end of each height, and every this many entries within it.
    function checkpointSize() external view returns (uint32);

    function remoteChainId() external view returns (uint256);
    function remote() external view returns (address);
    function remoteToken() external view returns (address);
}
