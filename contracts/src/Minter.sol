// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {SignatureChecker} from "@openzeppelin/contracts/utils/cryptography/SignatureChecker.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {BackedToken} from "./BackedToken.sol";
import {Endpoint} from "./Endpoint.sol";
import {IMinter} from "./interfaces/IMinter.sol";
import {BURN, Config, DEPOSIT, Entry, REFUND} from "./interfaces/Types.sol";

contract Minter is IMinter, Endpoint {
    bytes32 private constant BURN_TYPE = keccak256(
        "Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,uint256 validBefore)"
    );

    uint256 private _lastDeliveryBlock;
    mapping(address recipient => bool) public refused;

    /// @dev The token is this contract's first creation, so its address is known before either end exists.
    constructor(Config memory config) Endpoint(config, address(new BackedToken())) {}

    function burn(Burn calldata order) external payable {
        _admit(1);
        _burn(msg.sender, order);
    }

    function burnMany(Burn[] calldata orders) external payable {
        _admit(orders.length);
        for (uint256 i; i < orders.length; i++) {
            _burn(msg.sender, orders[i]);
        }
    }

    function burnFor(address owner, Burn calldata order, uint256 validBefore, bytes calldata signature)
        external
        payable
    {
        _admit(1);
        if (block.timestamp >= validBefore) revert AuthorizationExpired(validBefore);
        _useReference(owner, order.ref);
        bytes32 digest = burnDigest(owner, order, validBefore);
        if (!SignatureChecker.isValidSignatureNowCalldata(owner, digest, signature)) revert BadAuthorization(owner);

        _burn(owner, order);
    }

    function deliver(Attestation[] calldata attestations, Run[3] calldata runs) external {
        if (_lastDeliveryBlock == block.number) revert AlreadyDeliveredInThisBlock();
        _lastDeliveryBlock = block.number;
        _deliver(attestations, runs);
    }

    function setRefused(address recipient, bool isRefused) external onlyAdmin {
        refused[recipient] = isRefused;
        emit RefusalSet(recipient, isRefused);
    }

    function repair(Repair calldata plan) external timelocked {
        _repair(plan);
    }

    function burnDigest(address owner, Burn calldata order, uint256 validBefore) public view returns (bytes32) {
        bytes memory fields = abi.encode(owner, order.chainId, order.recipient, order.amount, order.ref, validBefore);
        return _hashTypedDataV4(keccak256(bytes.concat(BURN_TYPE, fields)));
    }

    function _accepts(uint8 kind) internal pure override returns (bool) {
        return kind == DEPOSIT;
    }

    /// @dev SECURITY: the choice rests on this ledger's state alone. No failure is caught, so running out
    /// of gas reverts the delivery and cannot turn a mint into a skip.
    function _settle(uint8 lane, uint64 number, Entry memory entry) internal override {
        address recipient = entry.recipient;
        if (block.timestamp > entry.detail) _skip(lane, number, entry, SkipReason.Expired);
        else if (refused[recipient] || _isDeadEnd(recipient)) _skip(lane, number, entry, SkipReason.Refused);
        else BackedToken(token).mint(recipient, entry.amount);
    }

    function _skip(uint8 lane, uint64 number, Entry memory entry, SkipReason reason) private {
        emit Skipped(lane, number, reason);
        _append(Entry(REFUND, entry.recipient, entry.sender, entry.amount, SafeCast.toUint40(number)), 0);
    }

    function _burn(address owner, Burn calldata order) private {
        if (order.chainId != remoteChainId) revert WrongChain(order.chainId, remoteChainId);
        _send(BURN, owner, order.recipient, order.amount, 0, order.ref);
        BackedToken(token).redeem(owner, order.amount);
    }
}
