// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IMint} from "../src/interfaces/IMint.sol";
import {Circle, FiatToken} from "./support/Circle.sol";
import {Fixture} from "./support/Fixture.sol";
import {vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

/// @notice The assembly of `BackedToken` against `FiatMint`, which does the same in plain Solidity. This test is the end of both.
contract TokenLoopsTest is Fixture, Circle {
    uint160 private constant HOLDERS = 4;

    IMint private quick;
    IMint private plain;
    FiatToken private fiat;

    function setUp() public override {
        super.setUp();
        fiat = deployFiatToken();
        quick = IMint(deploy("BackedToken", abi.encode(this, minter.governance(), this, "Quick", "Q")));
        plain = IMint(deploy("FiatMint", abi.encode(this, minter.governance(), this, fiat)));
        fiat.configureMinter(address(plain), type(uint128).max);
        for (uint256 i; i < HOLDERS; i++) {
            callAs(holder(i), address(fiat), abi.encodeCall(fiat.approve, (address(plain), type(uint256).max)));
        }
    }

    /// forge-config: default.fuzz.runs = 64
    function testBothMintAndRedeemAlike(uint256 seed) public {
        for (uint256 round; round < 4; round++) {
            seed = next(seed);
            vm.startPrank(admin);
            quick.setRefused(holder(seed), seed >> 255 == 1);
            plain.setRefused(holder(seed), seed >> 255 == 1);
            vm.stopPrank();

            (bytes memory payments, uint256 skip) =
                (paymentsOf(seed), (seed >> 8) % 3 == 0 ? 0 : next(seed) & next(~seed));
            vm.assertEq(quick.mintMany(payments, skip), plain.mintMany(payments, skip), "the refusals");
            uint256[] memory debits = debitsOf(seed);
            vm.assertEq(abi.encode(quick.redeemMany(debits)), abi.encode(plain.redeemMany(debits)));
            assertAlike();
            mine(1);
        }
    }

    /// forge-config: default.fuzz.runs = 32
    function testSkipsAnyRunsUpToTheLastPayment(uint256 skip, uint8 from, uint8 to) public {
        skip = skip >> from << to;
        bytes memory payments = paymentsOf(8);
        vm.assertEq(quick.mintMany(payments, skip), plain.mintMany(payments, skip));
        assertAlike();
    }

    function testAWindowAtItsLastNumberTakesNoMore() public {
        quick.mintMany(Wire.payment(holder(0), 5), 0);
        quick.setWindow(holder(0), IMint.Window(type(uint32).max, 1, 7));
        uint256[] memory debits = new uint256[](2);
        (debits[0], debits[1]) = (debit(0, 1, 0), debit(0, 1, type(uint32).max - 63));
        vm.assertEq(abi.encodePacked(quick.redeemMany(debits)), abi.encode(type(uint256).max, 7));
    }

    function paymentsOf(uint256 seed) private pure returns (bytes memory payments) {
        for (uint256 count = seed % 8 == 0 ? 256 : (seed >> 16) % 12; count > 0; count--) {
            seed = next(seed);
            payments = bytes.concat(payments, Wire.payment(holder(seed), 1 + (seed >> 8) % 1_000));
        }
    }

    /// @dev The numbers are often at an edge of the window, and the three spare bytes are anything.
    function debitsOf(uint256 seed) private view returns (uint256[] memory debits) {
        debits = new uint256[]((seed >> 24) % 24);
        for (uint256 i; i < debits.length; i++) {
            seed = next(seed);
            uint256 number = plain.windowOf(holder(seed)).highest
                + uint256([0, 1, 62, 63, 64, 65, 66, 128, 129, 130][(seed >> 8) % 10]);
            if ((seed >> 16) % 16 != 0) {
                debits[i] = debit(seed, 1 + (seed >> 24) % 400, number < 65 ? number : number - 65) | seed >> 232 << 32;
            }
        }
    }

    function assertAlike() private view {
        vm.assertEq(quick.held(), plain.held(), "the supply");
        for (uint256 i; i < HOLDERS; i++) {
            vm.assertEq(FiatToken(address(quick)).balanceOf(holder(i)), fiat.balanceOf(holder(i)), "a balance");
            vm.assertEq(abi.encode(quick.windowOf(holder(i))), abi.encode(plain.windowOf(holder(i))));
            vm.assertEq(abi.encode(quick.refused(holder(i))), abi.encode(plain.refused(holder(i))));
        }
    }

    function debit(uint256 seed, uint256 amount, uint256 number) private pure returns (uint256) {
        return uint256(uint160(holder(seed))) << 96 | amount << 56 | number;
    }

    function holder(uint256 seed) private pure returns (address) {
        return address(type(uint160).max - uint160(seed % HOLDERS));
    }

    function next(uint256 seed) private pure returns (uint256) {
        return uint256(keccak256(abi.encode(seed)));
    }
}
