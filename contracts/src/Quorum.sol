// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {EIP712} from "@openzeppelin/contracts/utils/cryptography/EIP712.sol";
import {Governed} from "./Governed.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {Config, LANES, Position} from "./interfaces/Types.sol";

/// @notice The part of an inbox that knows whose word counts.
abstract contract Quorum is IInbox, Governed, EIP712 {
    bytes32 private constant POSITION_TYPE = keccak256("Position(uint64 count,bytes32 hash)");
    bytes32 private constant CHECKPOINT_TYPE =
        keccak256("Checkpoint(uint64 epoch,Position[] lanes)Position(uint64 count,bytes32 hash)");
    uint256 private constant SIGNATURE_SIZE = 65;
    /// @dev Two dishonest signers must move nothing, even once the set has shrunk to three.
    uint8 private constant MIN_THRESHOLD = 3;

    uint64 public epoch;
    uint8 public threshold;
    address[] private _signers;
    mapping(address => bool) private _isSigner;

    constructor(Config memory config) EIP712("Trestle", "1") {
        _setSigners(config.signers, config.threshold);
    }

    function setSigners(address[] calldata newSigners, uint8 newThreshold) external timelocked {
        _setSigners(newSigners, newThreshold);
    }

    function signers() public view returns (address[] memory) {
        return _signers;
    }

    function checkpointDigest(Position[3] calldata checkpoint) public view returns (bytes32) {
        bytes32[3] memory lanes;
        for (uint8 lane; lane < LANES; lane++) {
            lanes[lane] = keccak256(abi.encode(POSITION_TYPE, checkpoint[lane]));
        }
        return _hashTypedDataV4(keccak256(abi.encode(CHECKPOINT_TYPE, epoch, keccak256(abi.encode(lanes)))));
    }

    function _verify(Attestation calldata attestation) internal view {
        bytes calldata signatures = attestation.signatures;
        if (signatures.length % SIGNATURE_SIZE != 0) revert MalformedSignatures(signatures.length);
        uint256 given = signatures.length / SIGNATURE_SIZE;
        if (given < threshold) revert TooFewSignatures(given, threshold);

        bytes32 digest = checkpointDigest(attestation.checkpoint);
        address previous;
        for (uint256 start; start < signatures.length; start += SIGNATURE_SIZE) {
            address signer = ECDSA.recoverCalldata(digest, signatures[start:start + SIGNATURE_SIZE]);
            // SECURITY: strict order is what keeps one key from counting twice.
            if (signer <= previous) revert SignersNotAscending();
            if (!_isSigner[signer]) revert NotASigner(signer);
            previous = signer;
        }
    }

    function _setSigners(address[] memory newSigners, uint8 newThreshold) private {
        uint256 size = newSigners.length;
        if (newThreshold < MIN_THRESHOLD || newThreshold > size || newThreshold <= size / 2) {
            revert BadThreshold(newThreshold, size);
        }

        for (uint256 i; i < _signers.length; i++) {
            delete _isSigner[_signers[i]];
        }
        address previous; // Starting from zero also keeps the zero address out.
        for (uint256 i; i < size; i++) {
            if (newSigners[i] <= previous) revert SignersNotAscending();
            previous = newSigners[i];
            _isSigner[previous] = true;
        }
        _signers = newSigners;
        threshold = newThreshold;
        emit SignersSet(newSigners, newThreshold);
    }
}
