// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Depositing} from "./Depositing.sol";
import {Endpoint} from "./Endpoint.sol";
import {IEscrow} from "./interfaces/IEscrow.sol";
import {Offer} from "./interfaces/IFastDeposits.sol";
import {IVault} from "./interfaces/IVault.sol";
import {Authorization, Batch, Config, DEPOSIT, Link, Parts} from "./interfaces/Types.sol";
import {TypedData} from "./libraries/TypedData.sol";

/// @notice Takes plain deposits itself, since a module would add 2,700 gas to each, and passes on all else.
contract Vault is IVault, Depositing, Endpoint {
    bytes32 private constant DEPOSIT_TYPE = keccak256(
        "Deposit(address owner,address recipient,uint256 amount,uint32 lifetime,bytes32 ref,uint256 validBefore,bytes32 batches)"
    );

    constructor(Config memory config, address[] memory helpers, Parts memory given) Endpoint(config, helpers, given) {
        if (INBOX.takesDeposits() || address(REFERENCES.mint()) != address(0)) revert BadRoute();
    }

    function deposit(Deposit calldata order) external payable nonReentrant {
        _depositOne(msg.sender, order, _useOwn(order.ref));
        _pull(msg.sender, order.amount);
    }

    function depositMany(uint32 lifetime, Batch calldata batch) external payable nonReentrant {
        _pull(msg.sender, _sendMany(_depositHeader(DEPOSIT, msg.sender, lifetime), batch));
    }

    function depositFor(Deposit calldata order, Authorization calldata authorization, bytes calldata tokenSignature)
        external
        payable
        nonReentrant
    {
        (address owner, bytes32 digest) = (authorization.owner, depositDigest(order, authorization));
        _depositOne(owner, order, _authorize(authorization, order.ref, digest));
        if (tokenSignature.length == 0) return _pull(owner, order.amount);

        uint256 before = _locked();
        IEscrow(address(CUSTODIAN)).receiveFrom(owner, order.amount, authorization.validBefore, digest, tokenSignature);
        _checkReceived(before, order.amount);
    }

    function depositDigest(Deposit calldata order, Authorization calldata authorization) public view returns (bytes32) {
        bytes memory fields =
            abi.encode(DEPOSIT_TYPE, authorization.owner, order, authorization.validBefore, authorization.batches);
        return TypedData.digest(address(this), fields);
    }

    function deliver(Attestation[] calldata attestations, Run[3] calldata runs, bytes calldata table) external {
        _run(DELIVERY, "delivery");
    }

    function claimRoom(uint8 lane, Attestation calldata attestation) external {
        _run(DELIVERY, "delivery");
    }

    function payDebt(address creditor) external {
        _run(DELIVERY, "delivery");
    }

    function depositFast(uint32 lifetime, Offer calldata offer, Batch calldata batch) external payable {
        _run(BATCHES, "batches");
    }

    function depositRows(Offer calldata offer, Batch calldata batch) external payable {
        _run(BATCHES, "batches");
    }

    function depositOrder(
        DepositOrder calldata order,
        Authorization calldata authorization,
        bytes calldata tokenSignature
    ) external payable {
        _run(ORDERS, "orders");
    }

    function depositPacked(address feeRecipient, uint256 gasEach, bytes calldata orders, Link calldata link)
        external
        payable
        returns (uint256 made)
    {
        _run(ORDERS, "orders");
    }

    function depositOrderDigest(DepositOrder calldata order, Authorization calldata authorization)
        external
        view
        returns (bytes32)
    {
        _ask(ORDERS, "orders");
    }

    function depositOnward(uint256 chainId, bytes calldata transfers)
        external
        payable
        returns (uint256[] memory passedOver)
    {
        _run(ONWARD, "onward");
    }

    function closeDeposits() external {
        _run(ONWARD, "onward");
    }

    function reopenDeposits() external {
        _run(ONWARD, "onward");
    }

    function _depositOne(address owner, Deposit calldata order, bytes memory note) private {
        _sendOne(_depositHeader(DEPOSIT, owner, order.lifetime), owner, order.recipient, order.amount, note);
    }
}
