// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {BackedToken} from "./BackedToken.sol";
import {Endpoint} from "./Endpoint.sol";
import {IMinter} from "./interfaces/IMinter.sol";
import {Authorization, BURN, Config, DEPOSIT, REFUND} from "./interfaces/Types.sol";
import {Entries, EntryRef} from "./libraries/Entries.sol";
import {TypedData} from "./libraries/TypedData.sol";

contract Minter is IMinter, Endpoint {
    bytes32 private constant BURN_TYPE = keccak256(
        "Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,uint256 validBefore,bytes32 batches)"
    );

    /// @dev A new bridge's token is this contract's first creation, so its address is known before either end exists.
    /// A successor keeps its predecessor's token, and ignores `name` and `symbol`.
    constructor(Config memory config, string memory name, string memory symbol)
        Endpoint(
            config,
            config.predecessor == address(0)
                ? address(new BackedToken(name, symbol))
                : Minter(config.predecessor).token()
        )
    {}

    function burn(Burn calldata order) external payable {
        if (order.ref != 0) references.usePlainly(msg.sender, order.ref);
        _burnOne(msg.sender, order);
    }

    function burnMany(Burn[] calldata orders, bytes32 sequence) external payable {
        Writer memory writer = _beginBatch(orders.length);
        bytes32[] memory refs = new bytes32[](orders.length);
        for (uint256 i; i < orders.length; i++) {
            Burn calldata order = orders[i];
            _checkChain(order);
            _addToBatch(writer, BURN, order.recipient, order.amount, 0, order.ref);
            refs[i] = order.ref;
        }
        _endBatch(writer, sequence, refs);

        BackedToken(token).redeem(msg.sender, writer.total);
    }

    function burnFor(Burn calldata order, Authorization calldata authorization) external payable {
        references.use(msg.sender, authorization, order.ref, burnDigest(order, authorization));
        _burnOne(authorization.owner, order);
    }

    /// @dev SECURITY: the caller cannot limit the entries, as it can at the Vault. Whoever won every block could then
    /// hold the Minter to the least that rule 4 of `deliver` allows, which is half a checkpoint.
    function deliver(Attestation[] calldata attestations, Run[3] calldata runs) external {
        _deliver(attestations, runs, type(uint32).max);
    }

    function setRefused(address recipient, bool isRefused) external onlyAdmin {
        emit RefusalSet(recipient, isRefused);
        BackedToken(token).setRefused(recipient, isRefused);
    }

    function repair(Repair calldata plan) external timelocked {
        _repair(plan);
    }

    function refused(address recipient) external view returns (bool) {
        return BackedToken(token).refused(recipient);
    }

    function burnDigest(Burn calldata order, Authorization calldata authorization) public view returns (bytes32) {
        bytes memory fields = abi.encode(
            BURN_TYPE,
            authorization.owner,
            order.chainId,
            order.recipient,
            order.amount,
            order.ref,
            authorization.validBefore,
            authorization.batches
        );
        return TypedData.digest(fields);
    }

    function _accepts(uint256 kind) internal pure override returns (bool) {
        return kind == DEPOSIT;
    }

    /// @dev If expired deposits spent the daily cap, a queue that outlasted their deadline would leave none of it for
    /// mints. SECURITY: they still spend the burst cap, which limits how fast forged refunds can be queued, and each
    /// refund spends the Vault's caps.
    function _spendsDailyCap(EntryRef entry) internal view override returns (bool) {
        return !_isExpired(entry);
    }

    /// @dev SECURITY: the choice rests on this ledger's state alone. No failure is caught, so running out
    /// of gas reverts the delivery and cannot turn a mint into a skip.
    function _settle(uint8 lane, uint256 number, EntryRef entry) internal override {
        if (_isExpired(entry)) return _skip(lane, number, entry, SkipReason.Expired);
        address recipient = entry.recipient();
        bool minted = !_isDeadEnd(recipient) && BackedToken(token).mint(recipient, entry.amount());
        if (!minted) _skip(lane, number, entry, SkipReason.Refused);
    }

    function _handOverAssets(address successor) internal override {
        BackedToken(token).setMinter(successor);
    }

    function _skip(uint8 lane, uint256 number, EntryRef entry, SkipReason reason) private {
        uint40 skipped = SafeCast.toUint40(number);
        uint64 refund = _append(REFUND, entry.recipient(), entry.sender(), entry.amount(), skipped, 0);
        _markUncredited(number);
        emit Skipped(lane, Entries.chunkOf(skipped), skipped, reason, refund);
    }

    function _burnOne(address owner, Burn calldata order) private {
        _checkChain(order);
        _sendOne(BURN, owner, order.recipient, order.amount, 0, order.ref);
        BackedToken(token).redeem(owner, order.amount);
    }

    function _checkChain(Burn calldata order) private view {
        if (order.chainId != remoteChainId) revert WrongChain(order.chainId, remoteChainId);
    }

    function _isExpired(EntryRef entry) private view returns (bool) {
        return block.timestamp > entry.detail();
    }
}
