// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMint} from "../../src/interfaces/IMint.sol";
import {IForwarder} from "../../src/interfaces/IOnward.sol";
import {IOutbox} from "../../src/interfaces/IOutbox.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {ONWARD_BURN} from "../../src/interfaces/Types.sol";
import {Fixture} from "../support/Fixture.sol";
import {err, Vm, vm} from "../support/Vm.sol";
import {Wallet} from "../support/Wallet.sol";
import {Entry, Wire} from "../support/Wire.sol";

/// @notice A second route that takes all that it is offered, has the first deliver as much, and says that it took nothing.
contract FalseRoute {
    IVault private immutable FIRST;
    bytes private _delivery;

    constructor(IVault first) {
        FIRST = first;
    }

    function prepare(bytes calldata delivery) external {
        _delivery = delivery;
    }

    function depositOnward(uint256, bytes calldata) external returns (uint256[] memory passedOver) {
        IERC20 dollar = IERC20(FIRST.localToken());
        require(dollar.transferFrom(msg.sender, address(this), dollar.allowance(msg.sender, address(this))));
        Address.functionCall(address(FIRST), _delivery);
        return new uint256[](1);
    }

    function endpoint() external view returns (address) {
        return address(this);
    }
}

/// @notice Callers who lie to the Forwarder, and refund addresses that lead nowhere. The fixture's route is the second.
contract ForwardingTest is Fixture {
    uint40 private constant TO = uint40(BRINDLE);

    IVault private first;
    IForwarder private forwarder;
    IForwarder.Parcel[] private parcels;

    function setUp() public override {
        super.setUp();
        back(alice, 1_000_000e6);
        (first, forwarder) = (vault, IForwarder(vault.parts().forwarder));
        deployBridge(address(dollar));
        startLanes();
        setRoute(TO, vault.inbox());
    }

    function testARouteCannotPassAnotherParcelsDollarsOffAsItsOwn() public {
        FalseRoute route = new FalseRoute(first);
        setRoute(7, IInbox(address(route)));
        release(Wire.pack(Entry(ONWARD_BURN, mallory, 7, mallory, 1_000e6)));
        route.prepare(callOf(first, deliveryOf(first, [onward(bob, 1_000e6), "", ""], QUORUM)));
        mine(12);

        vm.expectRevert(err(ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector));
        forwarder.forward(7, parcels);
    }

    /// @dev Two unknown parcels, each too short for a transfer, would make up one between them.
    function testPiecesOfATransferTakeNobodysDollars(uint8 cut) public {
        release(onward(bob, 100e6));
        bytes memory theft = abi.encodePacked(mallory, mallory, uint40(100e6));
        uint256 size = 1 + cut % 44;
        IForwarder.Parcel[] memory forged = new IForwarder.Parcel[](2);
        forged[0] = IForwarder.Parcel(0, 0, 0, TO, type(uint40).max, Wire.part(theft, 0, size));
        forged[1] = IForwarder.Parcel(0, 0, 0, TO, type(uint40).max, Wire.part(theft, size, 45 - size));

        try forwarder.forward(TO, forged) {} catch {}
        vm.assertEq(dollar.balanceOf(address(forwarder)), 100e6, "Bob's dollars");
    }

    /// @dev Equal parcels can share their bytes in a call, so their transfers can be longer than the call is.
    function testParcelsThatShareTheirBytesAreForwardedAsAnyOthers() public {
        bytes memory entries = onward(address(minter), 1e6); // The second Vault passes this one over.
        for (uint256 i; i < 39; i++) {
            entries = bytes.concat(entries, onward(bob, 1e6));
        }
        for (uint256 i; i < 6; i++) {
            release(entries);
        }

        (bool isDone,) = address(forwarder).call(sharingCall());
        vm.assertTrue(isDone, "the call");
        for (uint256 i; i < parcels.length; i++) {
            vm.assertEq(forwarder.waiting(keccak256(abi.encode(parcels[i]))), 1, "what still waits");
        }
        vm.assertEq(dollar.balanceOf(address(forwarder)), 6e6);
    }

    /// @dev A skipped deposit would be refunded to it.
    function testAnOnwardDepositNeedsARefundAddress() public {
        fund(alice, 5e6);
        vm.prank(alice);
        try vault.depositOnward(BRINDLE, abi.encodePacked(address(0), bob, uint40(5e6))) {} catch {}
        vm.assertEq(dollar.balanceOf(alice), 5e6, "Alice's dollars");
    }

    /// @dev On Ashgrove, a contract's address is nobody's, or another's.
    function testAContractMustNameItsRefundAddress() public {
        address wallet = address(new Wallet());
        back(wallet, 5e6);
        on(minter);
        vm.expectRevert();
        vm.prank(wallet);
        minter.burnOnward(1003, address(0), batchOf(0, Wire.payment(bob, 5e6)));
    }

    /// @dev A call of `forward` in which every parcel's `transfers` points at one copy of the first's.
    function sharingCall() private view returns (bytes memory) {
        (uint256 count, bytes memory offsets, bytes memory heads) = (parcels.length, "", "");
        for (uint256 i; i < count; i++) {
            offsets = bytes.concat(offsets, abi.encode(32 * count + 192 * i));
            heads = bytes.concat(heads, Wire.part(abi.encode(parcels[i]), 32, 160), abi.encode(192 * (count - i)));
        }
        bytes memory shared = parcels[0].transfers;
        bytes memory start = abi.encodeWithSelector(IForwarder.forward.selector, TO, 64, count);
        return bytes.concat(start, offsets, heads, abi.encode(shared.length), shared);
    }

    function setRoute(uint40 chainId, IInbox inbox) private {
        IForwarder.Route[] memory routes = new IForwarder.Route[](1);
        routes[0] = IForwarder.Route(chainId, inbox);
        govern(forwarder, abi.encodeCall(IForwarder.setRoutes, routes));
    }

    function onward(address recipient, uint40 amount) private view returns (bytes memory) {
        return Wire.pack(Entry(ONWARD_BURN, alice, TO, recipient, amount));
    }

    function release(bytes memory entries) private {
        Vm.Log[] memory logs = deliver(first, deliveryOf(first, [entries, "", ""], QUORUM));
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] == IForwarder.Held.selector) {
                parcels.push(abi.decode(logs[i].data, (IForwarder.Parcel)));
            }
        }
    }
}
