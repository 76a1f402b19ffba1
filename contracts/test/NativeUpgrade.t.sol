// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {Circle, FiatToken} from "./support/Circle.sol";
import {Fixture} from "./support/Fixture.sol";
import {vm} from "./support/Vm.sol";

/// @notice The Bridged USDC Standard asks that `burnLockedUSDC` can be added later, although the Escrow is permanent.
/// The test contract stands in for the successor of the Vault that would have it.
contract NativeUpgradeTest is Fixture, Circle {
    address public inbox;

    function takeOver() external {}

    function testASuccessorOfTheVaultCanBurnTheLockedDollars() public {
        (FiatToken usdc, FiatToken bridged) = (deployFiatToken(), deployFiatToken());
        deployBridge(address(dollar = usdc), address(bridged));
        startLanes();
        usdc.configureMinter(address(this), 1_000e6);
        bridged.configureMinter(address(mint), 1_000e6);
        back(alice, 1_000e6); // This leaves the successor a minter with no allowance, as the standard has it.
        pause(minter);
        pause(vault);

        inbox = address(vault.inbox());
        handOver(vault, IEndpoint(address(this)));
        uint256[] memory rows = new uint256[](1);
        rows[0] = uint256(uint160(address(this))) << 96 | bridged.totalSupply();
        escrow.payRows(rows);
        callAs(address(this), address(usdc), abi.encodeWithSignature("burn(uint256)", bridged.totalSupply()));

        vm.assertEq(abi.encode(usdc.totalSupply(), escrow.held(), bridged.balanceOf(alice)), abi.encode(0, 0, 1e9));
    }
}
