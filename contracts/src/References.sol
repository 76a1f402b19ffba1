// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {SignatureChecker} from "@openzeppelin/contracts/utils/cryptography/SignatureChecker.sol";
import {IControls} from "./interfaces/IControls.sol";
import {IMint} from "./interfaces/IMint.sol";
import {IReferences} from "./interfaces/IReferences.sol";
import {Authorization, Link} from "./interfaces/Types.sol";
import {Refs} from "./libraries/Refs.sol";
import {Series} from "./libraries/Series.sol";
import {Windows} from "./libraries/Windows.sol";
import {Permanent} from "./Permanent.sol";

contract References is IReferences, Permanent {
    using Refs for bytes32;
    using Series for Series.State;
    using Windows for uint136;

    IMint public immutable mint;

    mapping(address owner => mapping(bytes32 series => Series.State)) private _series;
    mapping(address owner => mapping(bytes32 text => uint64 blockNumber)) private _texts;
    mapping(address owner => mapping(bytes32 ref => bool)) private _cancelled;
    mapping(address sender => LastLink) private _links;

    constructor(address firstEndpoint, IMint windows) Permanent(firstEndpoint) {
        mint = windows;
    }

    function use(address owner, bytes32 first, uint256 count, bytes32 batches)
        external
        onlySendingEndpoint
        returns (uint64 usedBefore)
    {
        return _use(owner, first, count, batches);
    }

    function useTexts(address owner, bytes calldata texts, bytes32 batches) external onlySendingEndpoint {
        _checkOldBatches(owner, batches);
        for (uint256 offset; offset < texts.length; offset += 32) {
            bytes32 text = bytes32(texts[offset:]);
            if (text.isNumbered()) revert BadReference(text);
            _useText(owner, text);
        }
    }

    function authorize(address caller, Authorization calldata authorization, bytes32 ref, bytes32 digest)
        external
        onlySendingEndpoint
        returns (uint64 usedBefore)
    {
        address owner = authorization.owner;
        usedBefore = _use(owner, ref, 1, authorization.batches);
        if (block.timestamp >= authorization.validBefore) revert AuthorizationExpired(authorization.validBefore);
        if (caller != owner && !_isSignedBy(owner, digest, authorization.signature)) revert BadAuthorization(owner);
    }

    function cancel(bytes32[] calldata refs, bytes32 batches) external {
        // SECURITY: version 1 could still pay a reference until it has handed over.
        if (IControls(endpoint).phase() == IControls.Phase.Waiting) revert NotOpenYet();
        for (uint256 i; i < refs.length; i++) {
            State state = _lookUp(msg.sender, refs[i]).state;
            if (state != State.Unused && state != State.Unrecorded) continue;
            _cancelled[msg.sender][refs[i]] = true;
            emit Cancelled(msg.sender, refs[i], _use(msg.sender, refs[i], 1, batches));
        }
    }

    /// @dev SECURITY: the chain is a hash and not a count, because a reorg can replace one batch with another.
    function link(address sender, Link calldata next) external {
        if (msg.sender != sender) _checkEndpoint();
        LastLink memory last = _links[sender];
        if (next.previous != last.hash) revert WrongPreviousLink(sender, last.hash);

        _links[sender] = LastLink(bytes24(keccak256(abi.encode(last.hash, next.id))), _blockNumber());
        emit Linked(sender, next.id, last, next.tags);
    }

    function lookUp(address owner, bytes32[] calldata refs) external view returns (Use[] memory uses) {
        uses = new Use[](refs.length);
        for (uint256 i; i < refs.length; i++) {
            uses[i] = _lookUp(owner, refs[i]);
        }
    }

    function lastLink(address sender) external view returns (LastLink memory) {
        return _links[sender];
    }

    function oldBatches(address) public view virtual returns (bytes32) {
        return 0;
    }

    /// @dev Returns the block in which a text was used, or zero.
    function _textUsedAt(address owner, bytes32 text) internal view virtual returns (uint64) {
        return _texts[owner][text];
    }

    function _use(address owner, bytes32 first, uint256 count, bytes32 batches) private returns (uint64) {
        if (!first.isNumbered()) {
            if (count != 1) revert BadReference(first);
            _checkOldBatches(owner, batches);
            _useText(owner, first);
            return 0;
        }
        if (_isInWindow(first)) return _useWindow(owner, first, count);

        uint256 end = first.number() + count;
        if (end > type(uint48).max) revert BadReference(first);
        Series.State storage series = _series[owner][first.series()];
        // forge-lint: disable-next-line(unsafe-typecast)
        (uint256 clash, uint64 usedBefore) = series.use(first.number(), uint48(end), _blockNumber());
        if (clash != end) revert ReferenceUsed(owner, first.series().plus(clash));
        return usedBefore;
    }

    function _useText(address owner, bytes32 text) private {
        if (_textUsedAt(owner, text) != 0) revert ReferenceUsed(owner, text);
        _texts[owner][text] = _blockNumber();
    }

    function _useWindow(address owner, bytes32 ref, uint256 count) private returns (uint64 usedBefore) {
        uint136 window = Windows.pack(mint.windowOf(owner));
        usedBefore = window.usedAt();
        for (bytes32 end = ref.plus(count); ref < end; ref = ref.plus(1)) {
            Windows.Standing standing = window.standing(ref.number());
            if (standing == Windows.Standing.Used) revert ReferenceUsed(owner, ref);
            if (standing == Windows.Standing.Expired) revert ReferenceExpired(owner, ref);
            if (standing == Windows.Standing.TooFarAhead) revert ReferenceTooFarAhead(owner, ref);
            window = window.use(ref.number(), _blockNumber());
        }
        mint.setWindow(owner, window.unpack());
    }

    function _lookUp(address owner, bytes32 ref) private view returns (Use memory) {
        if (_cancelled[owner][ref]) return Use(State.Cancelled, 0);
        uint64 blockNumber;
        if (!ref.isNumbered()) {
            blockNumber = _textUsedAt(owner, ref);
            if (blockNumber == 0 && oldBatches(owner) != 0) return Use(State.Unrecorded, 0);
        } else if (_isInWindow(ref)) {
            uint136 window = Windows.pack(mint.windowOf(owner));
            Windows.Standing standing = window.standing(ref.number());
            if (standing == Windows.Standing.Expired) return Use(State.Expired, 0);
            if (standing == Windows.Standing.Used) blockNumber = window.usedAt();
        } else {
            blockNumber = _series[owner][ref.series()].find(ref.number());
        }
        return Use(blockNumber == 0 ? State.Unused : State.Paid, blockNumber);
    }

    function _isInWindow(bytes32 ref) private view returns (bool) {
        return ref.series() == Refs.inWindow(0) && address(mint) != address(0);
    }

    function _checkOldBatches(address owner, bytes32 named) private view {
        bytes32 batches = oldBatches(owner);
        if (named != batches) revert OldBatchesNotNamed(owner, batches);
    }

    /// @dev The key is tried first, because it controls an EIP-7702 account whatever the account's code accepts.
    function _isSignedBy(address owner, bytes32 digest, bytes calldata signature) private view returns (bool) {
        (address signer, ECDSA.RecoverError failure,) = ECDSA.tryRecoverCalldata(digest, signature);
        return (failure == ECDSA.RecoverError.NoError && signer == owner)
            || SignatureChecker.isValidERC1271SignatureNowCalldata(owner, digest, signature);
    }
}
