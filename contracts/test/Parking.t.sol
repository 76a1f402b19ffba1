// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {BURN, ONWARD_BURN} from "../src/interfaces/Types.sol";
import {Fixture} from "./support/Fixture.sol";
import {vm} from "./support/Vm.sol";
import {Entry, Wire} from "./support/Wire.sol";

/// @notice A row that the token refuses at first, and takes when it is offered again. Foundry has no state gas, so the slots
/// that the Vault probes are made cheap, as they are under Amsterdam. lab/gas has the tests of the real fork.
contract ParkingTest is Fixture {
    uint256 private constant BACKING = 1_000e6;
    uint256 private constant SCRATCH = uint256(keccak256("trestle.Parking"));

    address private forwarder;

    function setUp() public override {
        super.setUp();
        back(alice, BACKING);
        forwarder = vault.parts().forwarder;
        vm.store(address(vault), bytes32(SCRATCH), bytes32(uint256(1)));
    }

    function testAPayoutThatIsTakenTheSecondTimeIsPaidOnce() public {
        refuseAtFirst(bob);
        release(
            bytes.concat(
                Wire.pack(Entry(BURN, address(0), 0, bob, 5e6)), Wire.pack(Entry(BURN, address(0), 0, mallory, 1e6))
            )
        );
        vm.assertEq(abi.encode(dollar.balanceOf(bob), escrow.totalOwed()), abi.encode(5e6, 0));
    }

    function testAForwarderThatIsPaidTheSecondTimeKeepsItsParcel() public {
        releaseOnward();
        vm.assertEq(abi.encode(dollar.balanceOf(forwarder), dollar.balanceOf(mallory)), abi.encode(5e6, 0));
    }

    function testWithAmplePayoutGasTheFirstRefusalStands() public {
        govern(escrow, abi.encodeCall(IEscrow.setPayoutRules, IEscrow.PayoutRules(600_000, true)));
        releaseOnward();
        vm.assertEq(abi.encode(dollar.balanceOf(forwarder), dollar.balanceOf(mallory)), abi.encode(0, 5e6));
    }

    function releaseOnward() private {
        refuseAtFirst(forwarder);
        release(
            bytes.concat(
                Wire.pack(Entry(BURN, address(0), 0, bob, 1e6)), Wire.pack(Entry(ONWARD_BURN, mallory, 7, bob, 5e6))
            )
        );
    }

    /// @dev Has the Escrow answer a call with two rows by refusing 5 dollars to `recipient`, in the row that it has.
    function refuseAtFirst(address recipient) private {
        uint256[] memory refused = new uint256[](2);
        refused[recipient == forwarder ? 1 : 0] = uint256(uint160(recipient)) << 96 | 5e6;
        vm.mockCall(address(escrow), abi.encodeWithSelector(IEscrow.payRows.selector, 32, 2), abi.encode(refused));
    }

    function release(bytes memory entries) private {
        submit(vault, deliveryOf(vault, [entries, "", ""], QUORUM));
    }
}
