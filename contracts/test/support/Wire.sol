// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IInbox} from "../../src/interfaces/IInbox.sol";
import {Entry, Position} from "../../src/interfaces/Types.sol";
import {vm} from "./Vm.sol";

/// @notice The arguments of one `deliver`.
struct Batch {
    IInbox.Attestation[] attestations;
    IInbox.Run[3] runs;
}

/// @notice The bridge's formats, written plainly and apart from the contracts' own code, so that each checks the other.
library Wire {
    uint256 internal constant ENTRY_SIZE = 52;

    function pack(Entry memory entry) internal pure returns (bytes memory) {
        return abi.encodePacked(entry.kind, entry.sender, entry.recipient, entry.amount, entry.detail);
    }

    function count(bytes memory entries) internal pure returns (uint64) {
        return uint64(entries.length / ENTRY_SIZE);
    }

    /// @dev The entries from index `from` up to, but without, index `to`.
    function slice(bytes memory entries, uint256 from, uint256 to) internal pure returns (bytes memory part) {
        require(to <= count(entries), "slice past the end");
        part = new bytes((to - from) * ENTRY_SIZE);
        uint256 offset = 32 + from * ENTRY_SIZE;
        assembly {
            mcopy(add(part, 32), add(entries, offset), mload(part))
        }
    }

    function recipientAt(bytes memory entries, uint256 index) internal pure returns (address recipient) {
        assembly {
            recipient := shr(96, mload(add(add(entries, 53), mul(index, ENTRY_SIZE))))
        }
    }

    /// @dev Writes entry `i` short if it may be, and bit `i % 256` of `choices` is set.
    function shorten(bytes memory entries, uint256 choices) internal pure returns (bytes memory run) {
        run = new bytes(entries.length);
        assembly {
            let out := add(run, 32)
            let previous := 0
            for { let i := 0 } lt(mul(i, ENTRY_SIZE), mload(entries)) { i := add(i, 1) } {
                let entry := add(add(entries, 32), mul(i, ENTRY_SIZE))
                let shared := or(shl(40, shr(88, mload(entry))), shr(216, mload(add(entry, 47))))
                switch and(and(gt(i, 0), eq(shared, previous)), shr(mod(i, 256), choices))
                case 1 {
                    mstore8(out, 0xff)
                    mcopy(add(out, 1), add(entry, 21), 26)
                    out := add(out, 27)
                }
                default {
                    mcopy(out, entry, ENTRY_SIZE)
                    out := add(out, ENTRY_SIZE)
                }
                previous := shared
            }
            mstore(run, sub(out, add(run, 32)))
        }
    }

    /// @dev Where a lane at `start` is after `entries`.
    function fold(Position memory start, bytes memory entries) internal pure returns (Position memory end) {
        end = Position(start.count + count(entries), start.hash);
        for (uint256 i; i < count(entries); i++) {
            end.hash = keccak256(abi.encodePacked(end.hash, slice(entries, i, i + 1)));
        }
    }

    /// @dev The entries of a `Queued` event's records, without their references.
    function entriesOf(bytes memory records) internal pure returns (bytes memory entries) {
        entries = new bytes(records.length / 84 * ENTRY_SIZE);
        for (uint256 i; i < records.length / 84; i++) {
            assembly {
                mcopy(add(add(entries, 32), mul(i, ENTRY_SIZE)), add(add(records, 32), mul(i, 84)), ENTRY_SIZE)
            }
        }
    }

    function laneOf(uint256 amount) internal pure returns (uint8) {
        if (amount > 25_000e6) return 2;
        return amount > 1_000e6 ? 1 : 0;
    }

    function hashCheckpoint(uint64 epoch, Position[3] memory checkpoint) internal pure returns (bytes32) {
        string memory position = "Position(uint64 count,bytes32 hash)";
        bytes memory lanes;
        for (uint256 i; i < 3; i++) {
            bytes32 lane = keccak256(abi.encode(keccak256(bytes(position)), checkpoint[i].count, checkpoint[i].hash));
            lanes = bytes.concat(lanes, lane);
        }
        bytes32 typeHash = keccak256(abi.encodePacked("Checkpoint(uint64 epoch,Position[] lanes)", position));
        return keccak256(abi.encode(typeHash, epoch, keccak256(lanes)));
    }

    /// @dev The EIP-712 digest of a message.
    function digest(string memory name, uint256 chainId, address verifier, bytes32 message)
        internal
        pure
        returns (bytes32)
    {
        bytes32 typeHash =
            keccak256("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)");
        bytes32 domain = keccak256(abi.encode(typeHash, keccak256(bytes(name)), keccak256("1"), chainId, verifier));
        return keccak256(abi.encodePacked(hex"1901", domain, message));
    }

    function sign(uint256 key, bytes32 hash) internal pure returns (bytes memory) {
        (uint8 v, bytes32 r, bytes32 s) = vm.sign(key, hash);
        return abi.encodePacked(r, s, v);
    }
}
