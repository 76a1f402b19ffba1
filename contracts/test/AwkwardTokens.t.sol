// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {AwkwardToken} from "./support/AwkwardToken.sol";
import {AtVault} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";
import {Batch} from "./support/Wire.sol";

/// @notice The vault over a token less well behaved than USDC is today.
contract AwkwardTokensTest is AtVault {
    AwkwardToken private awkward;

    function setUp() public override {
        super.setUp();
        awkward = new AwkwardToken();
        deployBridge(address(awkward));
        end = vault;
        on(end);
        awkward.mint(address(vault), PLENTY);
        awkward.mint(alice, PLENTY);
        vm.prank(alice);
        awkward.approve(address(vault), type(uint256).max);
    }

    /// @dev Qubit, 2022: a deposit was announced for tokens that never arrived.
    function testQubitNoDepositWithoutTheFullAmount(bool nothingArrives) public {
        awkward.setFee(nothingArrives ? UNIT : 1);
        bytes[3] memory calls = depositCalls();
        for (uint256 i; i < calls.length; i++) {
            vm.expectRevert(err(IVault.WrongAmountReceived.selector, nothingArrives ? 0 : UNIT - 1, UNIT));
            callAs(alice, vault, calls[i]);
        }
    }

    function testSilenceCountsAsPayment() public {
        awkward.setQuirk(bob, AwkwardToken.Quirk.ReturnsNothing);
        submit(vault, simpleBatch());
        vm.assertEq(awkward.balanceOf(bob), UNIT);
        vm.assertEq(vault.totalOwed(), 0);
    }

    function testAFalseAnswerMakesADebtAndDoesNotSettleIt() public {
        awkward.setQuirk(bob, AwkwardToken.Quirk.ReturnsFalse);
        submit(vault, simpleBatch());
        vm.assertEq(vault.owed(bob), UNIT);

        vm.expectRevert(abi.encodeWithSignature("SafeERC20FailedOperation(address)", awkward));
        vault.payDebt(bob);
    }

    function testARecipientThatBurnsAllGasHoldsUpNobody() public {
        awkward.setQuirk(mallory, AwkwardToken.Quirk.BurnsAllGas);
        submitWithLeastGas(signed(inLane(0, bytes.concat(entry(mallory, UNIT), entry(bob, UNIT)))));
        vm.assertEq(vault.owed(mallory), UNIT);
        vm.assertEq(awkward.balanceOf(bob), UNIT);
    }

    function testStarvingACostlyTokenOfGasCannotCauseADebt() public {
        awkward.setToil(140_000);
        submitWithLeastGas(simpleBatch());
        vm.assertEq(awkward.balanceOf(bob), UNIT);
    }

    /// @dev Nested, two deposits could count one rise in the balance, and two deliveries pay one entry.
    function testNothingThatMovesTokensCanBeReentered() public {
        awkward.setQuirk(mallory, AwkwardToken.Quirk.ReturnsFalse);
        submit(vault, signed(inLane(0, entry(mallory, UNIT))));
        awkward.setQuirk(mallory, AwkwardToken.Quirk.None);

        Batch memory batch = simpleBatch();
        bytes[3] memory deposits = depositCalls();
        bytes[5] memory calls = [
            deposits[0],
            deposits[1],
            deposits[2],
            abi.encodeCall(IInbox.deliver, (batch.attestations, batch.runs)),
            abi.encodeCall(IVault.payDebt, mallory)
        ];
        for (uint256 i; i < calls.length ** 2; i++) {
            uint256 before = vm.snapshotState();
            awkward.setHook(address(vault), calls[i / calls.length]);
            callAs(alice, vault, calls[i % calls.length]);
            vm.assertEq(awkward.hookError(), ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector);
            vm.revertToState(before);
        }
    }

    /// @dev Each way for Alice to deposit one unit.
    function depositCalls() private view returns (bytes[3] memory) {
        uint256[] memory amounts = new uint256[](1);
        amounts[0] = UNIT;
        bytes memory relayed = abi.encodeCall(IVault.depositFor, (alice, IVault.Deposit(bob, UNIT, 0, 0), 0, 0, 0, 0));
        return [sendCall(bob, UNIT), sendManyCall(amounts), relayed];
    }
}
