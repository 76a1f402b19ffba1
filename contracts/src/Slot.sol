// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {EnumerableSet} from "@openzeppelin/contracts/utils/structs/EnumerableSet.sol";
import {Clock} from "./Clock.sol";
import {Governed} from "./Governed.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {ISlot} from "./interfaces/ISlot.sol";

contract Slot is ISlot, Governed, Clock {
    using EnumerableSet for EnumerableSet.AddressSet;

    /// @dev These are in blocks.
    uint64 private constant LISTED_REST = 5;
    uint64 private constant STRANGER_REST = 12;
    uint64 private constant TURN = 6;
    uint64 private constant GRACE = 2;
    uint256 private constant MAX_LISTED = 8;

    IInbox public immutable inbox;

    uint64 public deliveredAt;
    /// @dev The block after the last full delivery that a holder made in its own turn.
    uint64 private _renewedAt;
    EnumerableSet.AddressSet private _listed;
    /// @dev Callers that are not listed share the zero address.
    mapping(address caller => uint64) private _nextShortAt;
    mapping(address coordinator => uint64) public nextReserveAt;
    mapping(uint256 turn => address) private _holders;

    constructor(IInbox served, address[] memory listed) Governed(served.governance()) {
        inbox = served;
        for (uint256 i; i < listed.length; i++) {
            _setListed(listed[i], true);
        }
    }

    function setListed(address coordinator, bool listed) external onlyAdmin {
        _setListed(coordinator, listed);
    }

    function reserve() external returns (uint64 firstBlock) {
        uint64 allowedAt = nextReserveAt[msg.sender];
        if (!_listed.contains(msg.sender)) revert NotListed(msg.sender);
        if (_blockNumber() < allowedAt) revert ReservedTooSoon(allowedAt);

        uint64 turn = _blockNumber() / TURN + 1;
        for (uint256 last = turn + MAX_LISTED; _holders[turn] != address(0); turn++) {
            // SECURITY: a stolen admin key could otherwise book hours ahead, by listing one address after another.
            if (turn == last) revert NoFreeTurn();
        }
        firstBlock = turn * TURN;
        (_holders[turn], nextReserveAt[msg.sender]) = (msg.sender, firstBlock);
        emit Reserved(msg.sender, firstBlock);
    }

    function take(address caller, uint256 count) external {
        if (msg.sender != inbox.endpoint()) revert NotEndpoint(msg.sender);
        checkFree(caller);

        uint64 number = deliveredAt = _blockNumber();
        bool isHolder = holderAt(number) != address(0);
        if (2 * count >= inbox.checkpointSize()) {
            if (isHolder) _renewedAt = number + 1;
        } else if (isHolder) {
            delete _holders[number / TURN];
        } else {
            address ration = _rationOf(caller);
            if (number < _nextShortAt[ration]) revert ShortDeliveryTooSoon(_nextShortAt[ration]);
            _nextShortAt[ration] = number + (ration == address(0) ? STRANGER_REST : LISTED_REST);
        }
    }

    function nextShortAt(address caller) external view returns (uint64) {
        return _nextShortAt[_rationOf(caller)];
    }

    function coordinators() external view returns (address[] memory) {
        return _listed.values();
    }

    function checkFree(address caller) public view {
        if (deliveredAt == _blockNumber()) revert AlreadyDeliveredInThisBlock();
        address holder = holderAt(_blockNumber());
        if (holder != address(0) && holder != caller) revert BlockReserved(holder);
    }

    function holderAt(uint64 blockNumber) public view returns (address) {
        uint256 since = Math.max(blockNumber - blockNumber % TURN, _renewedAt);
        return blockNumber < since + GRACE ? _holders[blockNumber / TURN] : address(0);
    }

    function _rationOf(address caller) private view returns (address) {
        return _listed.contains(caller) ? caller : address(0);
    }

    function _setListed(address coordinator, bool listed) private {
        if (listed) _listed.add(coordinator);
        else _listed.remove(coordinator);
        if (_listed.length() > MAX_LISTED) revert TooManyCoordinators();
        emit ListedSet(coordinator, listed);
    }
}
