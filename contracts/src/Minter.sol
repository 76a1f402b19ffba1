// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {BackedToken} from "./BackedToken.sol";
import {Endpoint} from "./Endpoint.sol";
import {IMinter} from "./interfaces/IMinter.sol";
import {Authorization, BURN, Config, DEPOSIT, LANES, REFUND, Tally} from "./interfaces/Types.sol";
import {Entries, EntryRef} from "./libraries/Entries.sol";
import {TypedData} from "./libraries/TypedData.sol";

contract Minter is IMinter, Endpoint {
    bytes32 private constant BURN_TYPE = keccak256(
        "Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,uint256 validBefore,bytes32 batches)"
    );

    /// @dev These are in blocks. `IMinter.offer` has the rules.
    uint64 private constant NOTICE = 4;
    uint64 private constant TURN = 8;
    uint64 private constant IDLE = 4;
    uint64 private constant POSTPONEMENT = 20;
    uint64 private constant LAPSE = 16;
    uint64 private constant LIFETIME = 64;
    uint64 private constant COSTLY = 4;
    /// @dev What geth lets a transaction cost by default, and a little more than the costliest mint.
    uint256 private constant FEE_CAP = 1 ether;
    uint256 private constant MINT_GAS = 40_000;

    Announcement[3] private _announcements;
    /// @dev Parts are excused before this block. It outlasts a high base fee, which a sender cannot see coming down.
    uint64 private _costlyUntil;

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

    function deliver(Attestation[] calldata attestations, Run[3] calldata runs) external {
        // No run has more entries than the call has bytes. Given a constant, the compiler would copy the whole delivery.
        // forge-lint: disable-next-line(unsafe-typecast)
        deliverPart(attestations, runs, uint32(msg.data.length));
    }

    function offer(
        Attestation[] calldata attestations,
        Run[3] calldata runs,
        uint32 limit,
        Attestation[] calldata newest
    ) external {
        if (_deliveredAt != _blockNumber()) return deliverPart(attestations, runs, limit);

        _verify(newest);
        bool isNews;
        for (uint256 i; i < newest.length; i++) {
            for (uint8 lane; lane < LANES; lane++) {
                if (_announce(lane, newest[i].checkpoint[lane].count, _deliveredAt)) isNews = true;
            }
        }
        if (!isNews) revert AlreadyDeliveredInThisBlock();
    }

    /// @dev SECURITY: without turns, whoever wins every block could spend each on one lane, or on a part of one entry,
    /// and let the other deposits expire.
    function deliverPart(Attestation[] calldata attestations, Run[3] calldata runs, uint32 limit) public {
        _postponeIfIdle();
        uint256 turns = _turns();
        uint256[3] memory from;
        for (uint256 lane; lane < LANES; lane++) {
            from[lane] = _cursors[lane].count;
        }
        _deliver(attestations, runs, limit);
        if (block.basefee * MINT_GAS * _checkpointSize > FEE_CAP) _costlyUntil = _blockNumber() + COSTLY;
        if (turns == 0) return;

        uint256 moved;
        for (uint256 lane; lane < LANES; lane++) {
            uint256 count = _cursors[lane].count;
            if (count != from[lane]) moved |= uint256(1) << lane;
            if (count != from[lane] + limit || _isLargeEnough(limit)) continue;
            if (count < attestations[runs[lane].attestation].checkpoint[lane].count) revert PartTooSmall();
        }
        if (moved & turns == 0) revert OutOfTurn();
    }

    function setRefused(address recipient, bool isRefused) external onlyAdmin {
        emit RefusalSet(recipient, isRefused);
        BackedToken(token).setRefused(recipient, isRefused);
    }

    function repair(Repair calldata plan) external timelocked {
        _repairOnBasis(plan, plan.basis[0], plan.basis[1]);
    }

    function refused(address recipient) external view returns (bool) {
        return BackedToken(token).refused(recipient);
    }

    function announcements() external view returns (Announcement[3] memory) {
        return _announcements;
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

    /// @dev A part may have no room for the other lanes, and a lane whose turn it is must be able to go alone.
    function _mayLeaveLanesShort(uint32 limit) internal pure override returns (bool) {
        return limit < msg.data.length;
    }

    function _handOverAssets(address successor) internal override returns (bool) {
        BackedToken(token).setMinter(successor);
        return true;
    }

    /// @dev Tells whether that was news. A higher count does not put off an announcement, or anybody could for ever.
    function _announce(uint8 lane, uint64 count, uint64 number) private returns (bool) {
        Announcement storage known = _announcements[lane];
        bool stands = _stands(lane, number);
        if (count <= (stands ? known.count : _cursors[lane].count)) return false;
        unchecked {
            if (!stands) known.from = number + NOTICE;
            (known.count, known.until) = (count, number + LIFETIME);
        }
        return true;
    }

    /// @dev SECURITY: only its maker may hold an announcement's signatures, and lane 0 must not wait for those. Only blocks
    /// in which it was binding count, or a rival could use the gaps between a distant coordinator's batches to put it off for ever.
    function _postponeIfIdle() private {
        uint64 number = _blockNumber();
        unchecked {
            if (number <= _deliveredAt + IDLE) return;
            for (uint8 lane = 1; lane < LANES; lane++) {
                Announcement storage known = _announcements[lane];
                if (number < known.from + IDLE) continue;
                if (_stands(lane, number)) known.from = number + POSTPONEMENT;
            }
        }
    }

    /// @dev SECURITY: an announcement must end by itself, since nobody may be able to deliver what it names.
    function _stands(uint8 lane, uint256 number) private view returns (bool) {
        Announcement storage known = _announcements[lane];
        Tally storage cursor = _cursors[lane];
        if (number >= known.until || known.count <= cursor.count) return false;
        unchecked {
            return number < Math.max(known.from, cursor.blockNumber) + LAPSE;
        }
    }

    /// @dev Returns a mask of the lanes of which this block's delivery must move one, or zero if no lane is waiting.
    function _turns() private view returns (uint256 turns) {
        uint256 number = _blockNumber();
        (uint256 waiting, uint256 rested) = (0, 0);
        unchecked {
            for (uint8 lane; lane < LANES; lane++) {
                if (number >= _cursors[lane].blockNumber + TURN) rested |= uint256(1) << lane;
                if (!_stands(lane, number) || number < _announcements[lane].from) continue;
                if (_hasRoomForLargest(lane)) waiting |= uint256(1) << lane;
            }
            if (waiting == 0) return 0;
            if (waiting & rested != 0) return rested;
            return rested | (waiting ^ (waiting - 1)); // That is the lowest waiting lane, and those below it.
        }
    }

    /// @dev A part will do if it is as large as a checkpoint, or if that has lately cost too much and it costs a third of that.
    function _isLargeEnough(uint256 limit) private view returns (bool) {
        unchecked {
            bool isCostly = _blockNumber() < _costlyUntil;
            return limit >= _checkpointSize || (isCostly && block.basefee * MINT_GAS * limit * 3 >= FEE_CAP);
        }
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
