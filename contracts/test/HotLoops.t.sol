// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Fold, HotLoops} from "../src/libraries/HotLoops.sol";
import {Words} from "../src/libraries/Words.sol";
import {bound, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

/// @notice Each piece of assembly in `HotLoops` and `Words`, against the same in plain Solidity.
contract HotLoopsTest {
    using Words for bytes;

    mapping(address => bool) private _deadEnds;

    function testStep(bytes32 hash, bytes26 header, uint256 payment) public pure {
        vm.assertEq(HotLoops.step(hash, header, payment), plainStep(hash, header, bytes25(bytes32(payment))));
    }

    /// @dev Recipients differ in few bits, so that many pass one filter or both and are no dead end.
    function testFoldPayments(bytes32 hash, bytes26 header, uint256 seed) public {
        _deadEnds[address(0x010203)] = true;
        uint256[2] memory filters = [uint256(1 << 3), 1 << 2];
        bytes memory payments;
        for (uint256 count = bound(seed, 1, 6); count > 0; count--) {
            seed = uint256(keccak256(abi.encode(seed)));
            payments = abi.encodePacked(payments, uint160(seed & 0x010203 | seed >> 64 & 0x0201), amountOf(seed));
        }

        Fold memory fold = Fold(hash, header, 1 << 38, 3 << 38);
        (bytes32 want, uint256 sum) = this.plainFoldPayments(fold, payments);
        bytes memory items = bytes.concat(payments, new bytes(37));
        vm.assertEq(HotLoops.foldPayments(fold, items, payments.length / 25, filters, _deadEnds), sum);
        if (sum != 0) vm.assertEq(fold.hash, want);
    }

    function testFoldReleases(bytes32 hash, bytes26 header, uint256 seed, address[3] memory recipients) public view {
        uint256[] memory rows = new uint256[](3);
        for (uint256 i; i < rows.length; i++) {
            rows[i] = uint256(uint160(recipients[i])) << 96 | uint48(seed >> i);
        }
        bytes memory items;
        for (uint256 count = seed % 8; count > 0; count--) {
            seed = uint256(keccak256(abi.encode(seed)));
            items = abi.encodePacked(items, uint16(seed % 25 == 0 ? 3 : seed % 3), amountOf(seed));
        }
        Fold memory fold = Fold(hash, header, 1 << 38, 3 << 38);
        uint256 room = (seed >> 200) % 16 << 38;
        vm.assertEq(this.foldReleases(fold, items, room, rows), this.plainFoldReleases(fold, items, room, rows));
    }

    function testNextRefused(uint256 seed, uint8 from, uint8 to) public pure {
        uint256[] memory rows = new uint256[](8);
        (rows[seed & 7], rows[seed >> 3 & 7]) = (seed >> 6 & 1, 1 << 255);
        bytes memory items;
        for (uint256 i = 1; i <= 12; i++) {
            items = abi.encodePacked(items, uint16(seed >> 8 * i & 7), amountOf(seed));
        }
        (uint256 offset, uint256 end) = (7 * uint256(from % 7), 7 * (6 + uint256(to % 7)));
        uint256 want = offset;
        while (want < end && rows[Wire.read(items, want, 2)] == 0) want += 7;
        vm.assertEq(HotLoops.nextRefused(items, offset, end, rows), want);
    }

    /// @dev An onward transfer is a sender and a payment.
    function testFoldMintsAndOnward(bytes32 hash, bytes26 header, uint256 seed, bool isOnward) public view {
        bytes memory items;
        for (uint256 count = seed % 8; count > 0; count--) {
            seed = uint256(keccak256(abi.encode(seed)));
            if (isOnward) items = abi.encodePacked(items, uint160(seed >> 50));
            items = abi.encodePacked(items, uint160(seed), amountOf(seed));
        }
        Fold memory fold = Fold(hash, header, 1 << 38, 3 << 38);
        uint256 room = (seed >> 200) % 16 << 38;
        vm.assertEq(this.foldItems(fold, items, room, isOnward), this.plainFoldItems(fold, items, room, isOnward));
    }

    function testSumsAndFees(uint256 seed, uint8 wanted, uint16 feeBps) public pure {
        feeBps %= 10_001;
        (bytes memory payments, bytes memory onward, bytes memory net) = (bytes(""), bytes(""), bytes("kept"));
        (uint256 some, uint256 inner) = (0, 0);
        for (uint256 i; i < 8; i++) {
            seed = uint256(keccak256(abi.encode(seed)));
            uint40 amount = uint40(seed >> 200);
            payments = abi.encodePacked(payments, uint160(seed), amount);
            onward = abi.encodePacked(onward, ~uint160(seed), uint160(seed), amount);
            if (i >= 2 && i < 7) inner += amount;
            if (wanted >> i & 1 == 0) continue;
            some += amount;
            net = abi.encodePacked(net, uint160(seed), uint40(amount - uint256(amount) * feeBps / 10_000));
        }
        vm.assertEq(HotLoops.sumPayments(bytes.concat(Wire.payment(address(1), 5), payments), 1, wanted), some);
        vm.assertEq(HotLoops.sumOnward(onward, 2 * 45, 7 * 45), inner);

        bytes memory buffer = Words.buffer(4 + payments.length);
        buffer.put(uint256(bytes32("kept")), 4);
        HotLoops.appendLessFee(buffer, payments, wanted, feeBps);
        vm.assertEq(buffer, net);
    }

    function testNextSuspect(uint256 seed, uint8 size) public pure {
        bytes memory payments;
        uint256 first = type(uint256).max;
        for (uint256 i; i < size % 20; i++) {
            seed = uint256(keccak256(abi.encode(seed)));
            payments = abi.encodePacked(payments, uint160(seed & 0x0303), amountOf(seed));
            if (seed & 0x0303 == 0x0201 && first > i) first = i;
        }
        uint256 found = HotLoops.nextSuspect(payments, 0, 1 << 1, 1 << 2);
        if (first != type(uint256).max) vm.assertEq(found, first * 25);
        else vm.assertGe(found, payments.length, "it stopped for nothing");
    }

    function testATrimmedBufferKeepsItsBytesAndSoDoesWhatFollows(bytes calldata data, uint8 spare, bool isLast)
        public
        pure
    {
        bytes memory buffer = Words.buffer(data.length + spare);
        buffer.append(data.slice(0, data.length));
        bytes memory neighbour;
        if (!isLast) neighbour = data;
        buffer.trim(data.length + spare);
        bytes memory later = abi.encode(type(uint256).max, type(uint256).max);
        vm.assertEq(abi.encode(buffer, neighbour, later.length), abi.encode(data, isLast ? data[:0] : data, 64));
    }

    function foldItems(Fold memory fold, bytes calldata items, uint256 room, bool isOnward)
        external
        pure
        returns (bytes memory)
    {
        (uint256 taken, uint256 left) =
            isOnward ? HotLoops.foldOnward(fold, items, room) : HotLoops.foldMints(fold, items, room);
        return abi.encode(taken, left, fold);
    }

    function plainFoldItems(Fold memory fold, bytes calldata items, uint256 room, bool isOnward)
        external
        pure
        returns (bytes memory)
    {
        (uint256 taken, uint256 size) = (0, isOnward ? 45 : 25);
        for (; taken < items.length; taken += size) {
            uint40 amount = uint40(bytes5(items[taken + size - 5:]));
            if (amount < fold.least || amount > fold.most || amount > room) break;
            bytes26 header = fold.header;
            if (isOnward) header = bytes26(abi.encodePacked(header[0], bytes20(items[taken:]), bytes5(header << 168)));
            (fold.hash, room) = (plainStep(fold.hash, header, bytes25(items[taken + size - 25:])), room - amount);
        }
        return abi.encode(taken, room, fold);
    }

    function testWords(bytes calldata data, uint256 value, uint8 size, uint8 offset) public pure {
        size %= 33;
        offset = uint8(offset % (data.length + 1));
        uint256 inside = data.length - offset < 32 ? data.length - offset : 32;
        bytes memory want = data[offset:offset + inside];
        vm.assertEq(Wire.part(abi.encode(data.word(offset)), 0, inside), want);
        vm.assertEq(Wire.part(abi.encode(Words.load(data, offset)), 0, inside), want);

        bytes memory buffer = Words.buffer(data.length + inside + size);
        bytes memory neighbour = abi.encode(value);
        buffer.append(data);
        buffer.appendPart(data, offset, inside);
        buffer.put(value, size);
        vm.assertEq(buffer, bytes.concat(data, want, Wire.part(abi.encode(value), 0, size)));
        vm.assertEq(neighbour, abi.encode(value));
        buffer.clear();
        vm.assertEq(buffer.length, 0);
    }

    function foldReleases(Fold memory fold, bytes calldata items, uint256 room, uint256[] memory rows)
        external
        pure
        returns (bytes memory)
    {
        (uint256 taken, uint256 left) = HotLoops.foldReleases(fold, items, room, rows);
        return abi.encode(taken, left, fold, rows);
    }

    function plainFoldPayments(Fold memory fold, bytes calldata payments) external view returns (bytes32, uint256 sum) {
        for (; payments.length > 0; payments = payments[25:]) {
            uint256 amount = uint40(bytes5(payments[20:]));
            if (amount < fold.least || amount > fold.most || _deadEnds[address(bytes20(payments))]) return (0, 0);
            (fold.hash, sum) = (plainStep(fold.hash, fold.header, bytes25(payments)), sum + amount);
        }
        return (fold.hash, sum);
    }

    function plainFoldReleases(Fold memory fold, bytes calldata items, uint256 room, uint256[] memory rows)
        external
        pure
        returns (bytes memory)
    {
        uint256 taken;
        for (; taken < items.length; taken += 7) {
            (uint256 row, uint40 amount) = (uint16(bytes2(items[taken:])), uint40(bytes5(items[taken + 2:])));
            if (amount < fold.least || amount > fold.most || amount > room || row >= rows.length) break;
            (room, rows[row]) = (room - amount, rows[row] + amount);
            fold.hash = plainStep(fold.hash, fold.header, bytes25(abi.encodePacked(uint160(rows[row] >> 96), amount)));
        }
        return abi.encode(taken, room, fold, rows);
    }

    function plainStep(bytes32 hash, bytes26 header, bytes25 payment) private pure returns (bytes32) {
        return keccak256(abi.encodePacked(hash, header, payment));
    }

    /// @dev Mostly in range, and often at one of its ends or just outside.
    function amountOf(uint256 seed) private pure returns (uint40) {
        uint256 pick = (seed >> 128) % 24;
        if (pick < 6) return [uint40(1 << 38) - 1, (3 << 38) + 1, 1 << 38, 1 << 38, 3 << 38, 3 << 38][pick];
        return uint40(bound(seed >> 140, 1 << 38, 3 << 38));
    }
}
