// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IDelivery} from "../../src/interfaces/IDelivery.sol";
import {ONWARD_BURN, ONWARD_DEPOSIT, Position} from "../../src/interfaces/Types.sol";
import {vm} from "./Vm.sol";

struct Entry {
    uint8 kind;
    address sender;
    uint40 detail;
    address recipient;
    uint40 amount;
}

/// @notice The arguments of one `deliver`. The Minter takes no table.
struct Delivery {
    IDelivery.Attestation[] attestations;
    IDelivery.Run[3] runs;
    bytes table;
}

/// @notice The bridge's formats, written apart from the contracts' own code, so that each checks the other.
/// "Entries" are whole packed entries, end to end.
library Wire {
    uint256 internal constant ENTRY_SIZE = 51;

    function pack(Entry memory entry) internal pure returns (bytes memory) {
        return abi.encodePacked(entry.kind, entry.sender, entry.detail, entry.recipient, entry.amount);
    }

    function entryAt(bytes memory entries, uint256 index) internal pure returns (Entry memory) {
        uint256 start = index * ENTRY_SIZE;
        return Entry(
            uint8(read(entries, start, 1)),
            address(uint160(read(entries, start + 1, 20))),
            uint40(read(entries, start + 21, 5)),
            address(uint160(read(entries, start + 26, 20))),
            uint40(read(entries, start + 46, 5))
        );
    }

    function payment(address recipient, uint256 amount) internal pure returns (bytes memory) {
        return abi.encodePacked(recipient, uint40(amount));
    }

    /// @dev Series zero is the window on Brindle.
    function numbered(uint144 series, uint48 number) internal pure returns (bytes32) {
        return bytes32(abi.encodePacked(hex"ff", "Trestle", series, number));
    }

    function count(bytes memory entries) internal pure returns (uint64) {
        return uint64(entries.length / ENTRY_SIZE);
    }

    /// @dev The entries from index `from` up to, but without, index `to`.
    function slice(bytes memory entries, uint256 from, uint256 to) internal pure returns (bytes memory) {
        return part(entries, from * ENTRY_SIZE, (to - from) * ENTRY_SIZE);
    }

    /// @dev The entries of a `Queued` event.
    function entriesOf(bytes28 head, bytes memory items) internal pure returns (bytes memory entries) {
        entries = new bytes(uint16(uint224(head)) * ENTRY_SIZE);
        bool hasOwners = (uint8(head[0]) == ONWARD_BURN || uint8(head[0]) == ONWARD_DEPOSIT) && bytes20(head << 8) == 0;
        for (uint256 i; i < count(entries); i++) {
            write(entries, i * ENTRY_SIZE, 26, uint208(bytes26(head)));
            write(entries, i * ENTRY_SIZE + 26, 25, read(items, i * 25, 25));
            if (hasOwners) write(entries, i * ENTRY_SIZE + 1, 20, read(items, count(entries) * 25 + i * 29, 20));
        }
    }

    /// @dev The entries of a `Delivered` event. `table` is empty at the Minter.
    function expand(bytes memory segments, bytes memory table) internal pure returns (bytes memory entries) {
        for (uint256 offset; offset < segments.length;) {
            bytes memory header = part(segments, offset, 26);
            uint256 left = read(segments, offset + 26, 2);
            for (offset += 28; left > 0; left--) {
                if (table.length != 0 && uint8(header[0]) == ONWARD_BURN) {
                    header = bytes.concat(header[0], part(segments, offset, 20), part(header, 21, 5));
                    (entries, offset) = (bytes.concat(entries, header, part(segments, offset + 20, 25)), offset + 45);
                    continue;
                }
                bytes memory item = table.length == 0
                    ? part(segments, offset, 25)
                    : bytes.concat(part(table, read(segments, offset, 2) * 20, 20), part(segments, offset + 2, 5));
                entries = bytes.concat(entries, header, item);
                offset += table.length == 0 ? 25 : 7;
            }
        }
    }

    /// @dev Writes entries as a run's segments. For the Vault, it adds their recipients to the delivery's table.
    function segmentsOf(bytes memory entries, Delivery memory delivery, bool toVault)
        internal
        pure
        returns (bytes memory segments)
    {
        segments = new bytes(count(entries) * 73);
        (uint256 size, uint256 countAt) = (0, 0);
        for (uint256 start; start < entries.length; start += ENTRY_SIZE) {
            bool isOnward = toVault && uint8(entries[start]) == ONWARD_BURN;
            uint256 header = read(entries, start, 26) & ~(isOnward ? uint256(type(uint160).max) << 40 : 0);
            if (start == 0 || header != read(segments, countAt - 26, 26)) {
                write(segments, size, 26, header);
                (countAt, size) = (size + 26, size + 28);
            }
            write(segments, countAt, 2, read(segments, countAt, 2) + 1);
            if (isOnward) {
                write(segments, size, 20, read(entries, start + 1, 20));
                write(segments, size + 20, 25, read(entries, start + 26, 25));
                size += 45;
                continue;
            }
            uint256 recipient = read(entries, start + 26, 20);
            write(segments, size, toVault ? 2 : 20, toVault ? rowOf(delivery, recipient) : recipient);
            size += toVault ? 7 : 25;
            write(segments, size - 5, 5, read(entries, start + 46, 5));
        }
        return part(segments, 0, size);
    }

    function rowOf(Delivery memory delivery, uint256 recipient) private pure returns (uint256 row) {
        for (; row * 20 < delivery.table.length; row++) {
            if (read(delivery.table, row * 20, 20) == recipient) return row;
        }
        delivery.table = abi.encodePacked(delivery.table, uint160(recipient));
    }

    /// @dev Where a lane at `start` is after `entries`.
    function fold(Position memory start, bytes memory entries) internal pure returns (Position memory end) {
        end = Position(start.count + count(entries), start.hash);
        bytes memory input = new bytes(32 + ENTRY_SIZE);
        for (uint256 offset; offset < entries.length; offset += ENTRY_SIZE) {
            write(input, 0, 32, uint256(end.hash));
            write(input, 32, 26, read(entries, offset, 26));
            write(input, 58, 25, read(entries, offset + 26, 25));
            end.hash = keccak256(input);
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

    function signCompact(uint256 key, bytes32 hash) internal pure returns (bytes memory) {
        (bytes32 r, bytes32 vs) = vm.signCompact(key, hash);
        return abi.encodePacked(r, vs);
    }

    // These three allocate as little as they can, so that a test can build a delivery of 18,000 entries.

    function part(bytes memory data, uint256 offset, uint256 size) internal pure returns (bytes memory copy) {
        require(offset + size <= data.length, "part past the end");
        copy = new bytes(size);
        assembly {
            mcopy(add(copy, 32), add(add(data, 32), offset), size)
        }
    }

    /// @dev Reads a big-endian number of `size` bytes.
    function read(bytes memory data, uint256 offset, uint256 size) internal pure returns (uint256 value) {
        assert(offset + size <= data.length);
        assembly {
            value := shr(mul(sub(32, size), 8), mload(add(add(data, 32), offset)))
        }
    }

    function write(bytes memory data, uint256 offset, uint256 size, uint256 value) internal pure {
        assert(offset + size <= data.length);
        assembly {
            mstore(0, value)
            mcopy(add(add(data, 32), offset), sub(32, size), size)
        }
    }
}
