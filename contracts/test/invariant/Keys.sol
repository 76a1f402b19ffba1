// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IOutbox} from "../../src/interfaces/IOutbox.sol";
import {IReferences} from "../../src/interfaces/IReferences.sol";
import {Tally} from "../../src/interfaces/Types.sol";
import {err, Vm, vm} from "../support/Vm.sol";
import {Wire} from "../support/Wire.sol";
import {Run} from "./Run.sol";

/// @notice The books of references, as `IReferences` describes them: one record for each, with no bitmaps or marks.
abstract contract Keys is Run {
    /// @param loggedAt The block whose logs name it.
    struct Record {
        IReferences.State state;
        uint64 loggedAt;
    }

    /// @dev One owner on one ledger.
    /// @param highest The highest number that was used in each series.
    /// @param earlier For each series and block, the greatest earlier `usedBefore` in the logs.
    struct Owner {
        address account;
        uint256 key;
        uint256 side;
        uint256 balance;
        bytes24 lastLink;
        bytes32[] used;
        mapping(bytes32 ref => Record) records;
        mapping(bytes26 series => uint48) highest;
        mapping(bytes26 series => mapping(uint256 blockNumber => uint256)) earlier;
    }

    /// @dev A use that is undone if its call must fail.
    struct Pending {
        uint8 owner;
        uint48 highest;
        bytes32 ref;
    }

    /// @dev Two accounts, each on both ledgers. The index is `2 * account + side`.
    Owner[4] internal owners;
    Pending[] private pending;

    function isNumbered(bytes32 ref) internal pure returns (bool) {
        return bytes8(ref) == bytes8(Wire.numbered(0, 0));
    }

    function numberOf(bytes32 ref) internal pure returns (uint48) {
        return uint48(uint256(ref));
    }

    function isInWindow(Owner storage owner, bytes32 ref) internal view returns (bool) {
        return owner.side == MINTER && bytes26(ref) == bytes26(Wire.numbered(0, 0));
    }

    function stateOf(Owner storage owner, bytes32 ref) internal view returns (IReferences.State state) {
        state = owner.records[ref].state;
        if (state != IReferences.State.Cancelled && isBehind(owner, ref)) return IReferences.State.Expired;
    }

    /// @dev Uses up a reference in the books, or returns the error that says why it cannot be.
    function take(uint256 index, bytes32 ref, IReferences.State state) internal returns (bytes memory refusal) {
        Owner storage owner = owners[index];
        uint48 highest = owner.highest[bytes26(ref)];
        bytes4 selector;
        if (isBehind(owner, ref)) {
            selector = IReferences.ReferenceExpired.selector;
        } else if (isInWindow(owner, ref) && numberOf(ref) > highest + 64) {
            selector = IReferences.ReferenceTooFarAhead.selector;
        } else if (owner.records[ref].state != IReferences.State.Unused) {
            selector = IReferences.ReferenceUsed.selector;
        }
        if (selector != 0) return err(selector, uint160(owner.account), uint256(ref));

        pending.push(Pending(uint8(index), highest, ref));
        owner.records[ref].state = state;
        owner.used.push(ref);
        if (!isNumbered(ref)) return "";
        if (numberOf(ref) > highest) owner.highest[bytes26(ref)] = numberOf(ref);
        else reached[isInWindow(owner, ref) ? "filled in a window" : "filled in a series"]++;
    }

    function undoPending() internal {
        for (; pending.length > 0; pending.pop()) {
            Pending memory use = pending[pending.length - 1];
            Owner storage owner = owners[use.owner];
            delete owner.records[use.ref];
            owner.used.pop();
            owner.highest[bytes26(use.ref)] = use.highest;
        }
    }

    /// @dev The logs must name exactly the references that the books have just used up.
    function keepPending(uint256 side, Vm.Log[] memory logs) internal {
        uint256 named;
        for (uint256 i; i < logs.length; i++) {
            named += read(side, logs[i]);
        }
        check(named == pending.length, "Once", "a call used up other references than it should");
        for (uint256 i; i < pending.length; i++) {
            Record storage record = owners[pending[i].owner].records[pending[i].ref];
            check(record.loggedAt == vm.getBlockNumber(), "LookUp", "no log names a reference that was used");
        }
        delete pending;
    }

    /// @dev Searches as `IReferences.lookUp` says, and tells whether that finds the payment.
    function isFoundFrom(Owner storage owner, bytes32 ref, uint256 blockNumber) internal view returns (bool) {
        uint256 left = !isNumbered(ref) ? 1 : isInWindow(owner, ref) ? 127 : 64;
        for (; left > 0 && blockNumber != 0; left--) {
            if (blockNumber == owner.records[ref].loggedAt) return true;
            blockNumber = owner.earlier[bytes26(ref)][blockNumber];
        }
        return false;
    }

    function isBehind(Owner storage owner, bytes32 ref) private view returns (bool) {
        return isInWindow(owner, ref) && numberOf(ref) + 64 <= owner.highest[bytes26(ref)];
    }

    /// @return How many references the log names.
    function read(uint256 side, Vm.Log memory log) private returns (uint256) {
        if (log.topics[0] == IOutbox.Queued.selector) {
            (, bytes28 head, bytes memory items) = abi.decode(log.data, (Tally, bytes28, bytes));
            uint256 count = uint16(uint224(head));
            bytes memory note = Wire.part(items, count * 25, items.length - count * 25);
            if (log.topics[3] == 0) return readSigned(note);
            return readNote(ownerOf(side, uint256(log.topics[3])), count, note);
        }
        if (log.topics[0] == IMinter.Paid.selector) {
            (bytes32 first, uint64 usedBefore, bytes memory payments, bytes memory note) =
                abi.decode(log.data, (bytes32, uint64, bytes, bytes));
            if (first != 0) note = abi.encodePacked(first, uint40(usedBefore));
            return readNote(ownerOf(side, uint256(log.topics[1])), payments.length / 25, note);
        }
        if (log.topics[0] != IReferences.Cancelled.selector) return 0;
        (bytes32 ref, uint64 before) = abi.decode(log.data, (bytes32, uint64));
        noteLogged(ownerOf(side, uint256(log.topics[1])), ref, before);
        return 1;
    }

    function readNote(Owner storage owner, uint256 count, bytes memory note) private returns (uint256) {
        if (note.length == 0) return 0;
        for (uint256 i; i < count; i++) {
            if (note.length == 37) noteLogged(owner, bytes32(Wire.read(note, 0, 32) + i), Wire.read(note, 32, 5));
            else noteLogged(owner, bytes32(Wire.read(note, i * 32, 32)), 0);
        }
        return count;
    }

    function readSigned(bytes memory note) private returns (uint256) {
        for (uint256 i; i < note.length; i += 29) {
            bytes32 ref = Wire.numbered(0, uint48(Wire.read(note, i + 20, 4)));
            noteLogged(ownerOf(MINTER, Wire.read(note, i, 20)), ref, Wire.read(note, i + 24, 5));
        }
        return note.length / 29;
    }

    function noteLogged(Owner storage owner, bytes32 ref, uint256 usedBefore) private {
        uint256 blockNumber = vm.getBlockNumber();
        check(owner.records[ref].loggedAt == 0, "Once", "a reference was used twice");
        owner.records[ref].loggedAt = uint64(blockNumber);
        mapping(uint256 => uint256) storage earlier = owner.earlier[bytes26(ref)];
        if (usedBefore < blockNumber && usedBefore > earlier[blockNumber]) earlier[blockNumber] = usedBefore;
    }

    function ownerOf(uint256 side, uint256 account) private view returns (Owner storage) {
        return owners[account == uint160(owners[0].account) ? side : 2 + side];
    }
}
