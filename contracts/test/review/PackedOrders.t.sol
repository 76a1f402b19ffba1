// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IMint} from "../../src/interfaces/IMint.sol";
import {IBurnOrders} from "../../src/interfaces/IOrders.sol";
import {Authorization, Link} from "../../src/interfaces/Types.sol";
import {Orders} from "../support/Orders.sol";
import {vm} from "../support/Vm.sol";
import {Wire} from "../support/Wire.sol";

/// @notice `burnPacked`, whose loops are assembly, against one `burnOrder` for each order, which is plain Solidity.
contract PackedOrdersTest is Orders {
    uint256 private constant OWNERS = 3;
    uint256 private constant ROWS = 300;
    uint256 private constant CEDAR = 1003;

    struct Signed {
        uint256 key;
        uint24 row;
        uint256 validBefore;
        IBurnOrders.BurnOrder order;
    }

    function setUp() public override {
        super.setUp();
        for (uint256 key = 101; key < 101 + OWNERS; key++) {
            back(vm.addr(key), 2 * MAX_AMOUNT);
            pass(60);
        }
        on(minter);
    }

    /// forge-config: default.fuzz.runs = 16
    function testBothFormsMakeTheSameOrders(uint256 seed, bool isOnward) public {
        // The numbers start anywhere, and a use in an earlier block has the widest `usedBefore` that there is.
        uint256 chainId = isOnward ? CEDAR : ASHGROVE;
        uint32 base = [0, 200, 0x00fffff0, type(uint32).max - 70][seed % 4];
        for (uint256 key = 101; key < 101 + OWNERS; key++) {
            IMint.Window memory window = IMint.Window(base, uint64(seed >> 8) | 1, type(uint40).max);
            callAs(address(minter.references()), address(mint), abi.encodeCall(IMint.setWindow, (vm.addr(key), window)));
        }
        Signed[] memory all = new Signed[](40);
        (bytes memory orders, bytes memory table) = (new bytes(0), new bytes(20 * ROWS));
        for (uint256 i; i < all.length; i++) {
            Signed memory one = all[i] = draw(uint256(keccak256(abi.encode(seed, i))), chainId, base);
            Wire.write(table, 20 * uint256(one.row), 20, uint160(one.order.recipient));
            orders = bytes.concat(orders, packedBurn(one.key, one.order, one.row, one.validBefore));
        }

        uint256 snapshot = vm.snapshotState();
        uint256 burned = minter.burnPacked(chainId, collector, address(0), table, orders, Link(0, 0, ""));
        bytes memory got = state();
        vm.revertToState(snapshot);

        vm.assertEq(burned, burnEach(all));
        vm.assertEq(got, state());
    }

    function burnEach(Signed[] memory all) private returns (uint256 burned) {
        for (uint256 i; i < all.length; i++) {
            Authorization memory a = Authorization(vm.addr(all[i].key), all[i].validBefore, 0, "");
            a.signature = Wire.sign(all[i].key, hashOf(all[i].order, a));
            try minter.burnOrder(all[i].order, a) {
                burned++;
            } catch {}
        }
    }

    /// @dev Each field is often at an edge. No owner runs short, since the two forms may then pass over other orders.
    function draw(uint256 seed, uint256 chainId, uint32 base) private view returns (Signed memory one) {
        (one.key, one.row) = (101 + seed % OWNERS, [0, 1, 255, 256, uint24(ROWS - 1)][(seed >> 8) % 5]);
        address recipient = one.row == 1 ? address(vault) : address(type(uint160).max - one.row);
        uint256 amount = [UNIT - 1, UNIT, UNIT, 1_000e6, 1_000e6 + 1, 25_000e6, 25_000e6 + 1, 7e6][(seed >> 16) % 8];
        if ((seed >> 24) % 64 == 0) amount = MAX_AMOUNT + 1;
        uint32 number;
        unchecked {
            number = base + uint32((seed >> 32) % 140) - 66;
        }
        one.order = burnOf(recipient, amount, [0, 1, uint256(0x01010101)][(seed >> 48) % 3], number);
        one.order.chainId = chainId;
        uint256 time = vm.getBlockTimestamp();
        one.validBefore = [time, time + 1, FOREVER, FOREVER][(seed >> 56) % 4];
    }

    function state() private view returns (bytes memory all) {
        all = abi.encode(minter.outbox(0), minter.outbox(1), minter.outbox(2), backed.totalSupply());
        all = abi.encode(all, backed.balanceOf(collector));
        for (uint256 key = 101; key < 101 + OWNERS; key++) {
            all = abi.encode(all, backed.balanceOf(vm.addr(key)), mint.windowOf(vm.addr(key)));
        }
    }
}
