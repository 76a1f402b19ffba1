// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {SignatureChecker} from "@openzeppelin/contracts/utils/cryptography/SignatureChecker.sol";
import {IReferences} from "./interfaces/IReferences.sol";
import {Authorization} from "./interfaces/Types.sol";
import {Chain} from "./libraries/Chain.sol";

contract References is IReferences {
    bool private immutable ON_ARBITRUM = Chain.isArbitrum();

    address public endpoint = msg.sender;
    mapping(address owner => mapping(bytes32 ref => uint64 blockNumber)) private _usedAt;
    mapping(address sender => History) private _histories;

    modifier onlyEndpoint() {
        if (msg.sender != endpoint) revert NotEndpoint(msg.sender);
        _;
    }

    function use(address caller, Authorization calldata authorization, bytes32 ref, bytes32 digest)
        external
        onlyEndpoint
    {
        address owner = authorization.owner;
        _mark(owner, ref, authorization.batches);
        if (block.timestamp >= authorization.validBefore) revert AuthorizationExpired(authorization.validBefore);
        if (caller != owner && !_isSignedBy(owner, digest, authorization.signature)) revert BadAuthorization(owner);
    }

    /// @dev SECURITY: a plain call cannot say which batches its sender has checked, so there must be none.
    function usePlainly(address owner, bytes32 ref) external onlyEndpoint {
        _mark(owner, ref, 0);
    }

    /// @dev SECURITY: the sequence is a hash and not a count, because a reorg can replace one batch with another.
    function recordBatch(address sender, bytes32 sequence, bytes32[] calldata refs) external onlyEndpoint {
        History storage history = _histories[sender];
        if (sequence != sequenceOf(sender)) revert HistoryChanged(sender);

        emit BatchSent(sender, msg.sender, refs.length, history);
        history.batches = keccak256(abi.encodePacked(history.batches, refs));
        history.lastBatchAt = Chain.blockNumber(ON_ARBITRUM);
    }

    function setEndpoint(address successor) external onlyEndpoint {
        endpoint = successor;
    }

    function usedAt(address owner, bytes32[] calldata refs) external view returns (uint64[] memory blocks) {
        blocks = new uint64[](refs.length);
        for (uint256 i; i < refs.length; i++) {
            blocks[i] = _usedAt[owner][refs[i]];
        }
    }

    function historyOf(address sender) external view returns (History memory) {
        return _histories[sender];
    }

    function sequenceOf(address sender) public view returns (bytes32) {
        return keccak256(abi.encode(_histories[sender].batches, _histories[sender].authorizations));
    }

    function _mark(address owner, bytes32 ref, bytes32 batches) private {
        History storage history = _histories[owner];
        if (_usedAt[owner][ref] != 0) revert ReferenceUsed(owner, ref);
        if (history.batches != batches) revert HistoryChanged(owner);

        _usedAt[owner][ref] = Chain.blockNumber(ON_ARBITRUM);
        // SECURITY: this is needed even before the owner's first batch. A reorg can put an authorization ahead of that
        // batch, and a later batch with the same reference must then be refused.
        history.authorizations = bytes24(keccak256(abi.encode(history.authorizations, ref)));
    }

    /// @dev The key is tried first, because it controls an EIP-7702 account whatever the account's code accepts.
    function _isSignedBy(address owner, bytes32 digest, bytes calldata signature) private view returns (bool) {
        (address signer, ECDSA.RecoverError failure,) = ECDSA.tryRecoverCalldata(digest, signature);
        return (failure == ECDSA.RecoverError.NoError && signer == owner)
            || SignatureChecker.isValidERC1271SignatureNowCalldata(owner, digest, signature);
    }
}
