// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Authorization} from "../src/interfaces/Types.sol";
import {AwkwardToken} from "./support/AwkwardToken.sol";
import {AtVault} from "./support/OneEnd.sol";
import {bound, err, Vm, vm} from "./support/Vm.sol";
import {Delivery} from "./support/Wire.sol";

/// @notice The vault over a token less well behaved than USDC is today.
contract AwkwardTokensTest is AtVault {
    AwkwardToken private awkward;

    function setUp() public override {
        super.setUp();
        awkward = new AwkwardToken();
        deployBridge(address(awkward));
        startLanes();
        (end, inbox, governance) = (vault, vault.inbox(), vault.governance());
        on(end);
        awkward.mint(address(escrow), PLENTY);
        awkward.mint(alice, PLENTY);
        vm.prank(alice);
        awkward.approve(address(vault), type(uint256).max);
    }

    /// @dev Qubit, 2022: a deposit was announced for tokens that never arrived.
    function testQubitNoDepositWithoutTheFullAmount(bool nothingArrives) public {
        awkward.setFee(nothingArrives ? UNIT : 1);
        bytes[4] memory calls = depositCalls();
        for (uint256 i; i < calls.length; i++) {
            vm.expectRevert(err(IVault.WrongAmountReceived.selector, nothingArrives ? 0 : UNIT - 1, UNIT));
            callAs(alice, address(vault), calls[i]);
        }
    }

    function testSilenceCountsAsPayment() public {
        awkward.setQuirk(bob, AwkwardToken.Quirk.ReturnsNothing);
        submit(vault, simpleDelivery());
        vm.assertEq(awkward.balanceOf(bob), UNIT);
        vm.assertEq(escrow.totalOwed(), 0);
    }

    function testAFalseAnswerMakesADebtAndDoesNotSettleIt() public {
        awkward.setQuirk(bob, AwkwardToken.Quirk.ReturnsFalse);
        submit(vault, simpleDelivery());
        vm.assertEq(escrow.owed(bob), UNIT);

        vm.expectRevert(abi.encodeWithSignature("SafeERC20FailedOperation(address)", awkward));
        vault.payDebt(bob);
    }

    function testARecipientThatBurnsAllGasHoldsUpNobody() public {
        awkward.setQuirk(mallory, AwkwardToken.Quirk.BurnsAllGas);
        callWithLeastGas(callOf(end, signed(inLane(0, bytes.concat(entry(mallory, UNIT), entry(bob, UNIT))))));
        vm.assertEq(escrow.owed(mallory), UNIT);
        vm.assertEq(awkward.balanceOf(bob), UNIT);
    }

    /// @dev Each of these entries costs all of the payout gas.
    function testACheckpointOfRecipientsThatBurnAllGasIsDeliveredInParts() public {
        awkward.setQuirk(bob, AwkwardToken.Quirk.BurnsAllGas);
        Delivery memory delivery = signed(inLane(0, toBob(CHECKPOINT_SIZE, UNIT)));
        vm.expectRevert(err(IEscrow.TooLittleGas.selector));
        vault.deliver{gas: 2 ** 24}(delivery.attestations, delivery.runs, delivery.table);

        for (uint256 part; part < 4; part++) {
            vault.deliver{gas: 2 ** 24}(
                delivery.attestations, limited(delivery, CHECKPOINT_SIZE / 4).runs, delivery.table
            );
        }
        vm.assertEq(escrow.owed(bob), CHECKPOINT_SIZE * UNIT);
    }

    function testEightyCostlyRefusalsHoldUpNobody() public {
        awkward.setQuirk(bob, AwkwardToken.Quirk.BurnsAllGas);
        deliverInParts(signed(inLane(0, bytes.concat(toBob(80, UNIT), entry(mallory, UNIT)))));
        vm.assertEq(awkward.balanceOf(mallory), UNIT);
    }

    function testACostlierDollarStillLetsASecondOfPeakOut() public {
        awkward.setToil(PAYOUT_GAS);
        deliverInParts(signed(inLane(0, toBob(300, UNIT))));
        vault.payDebt(bob);
        vm.assertEq(awkward.balanceOf(bob), 300 * UNIT);
    }

    function testATokenThatLimitsOneTransferStillPaysEveryEntry() public {
        awkward.setCeiling(2 * UNIT);
        callWithLeastGas(callOf(end, signed(inLane(0, toBob(5, UNIT)))));
        vm.assertEq(awkward.balanceOf(bob), 5 * UNIT);
        vm.assertEq(escrow.totalOwed(), 0);
    }

    function testATokenThatLimitsOneTransferHoldsUpNoSmallerPayout() public {
        awkward.setCeiling(2 * UNIT);
        callWithLeastGas(callOf(end, signed(inLane(0, bytes.concat(entry(alice, 3 * UNIT), entry(bob, UNIT))))));
        vm.assertEq(awkward.balanceOf(bob), UNIT);
        vm.assertEq(escrow.owed(alice), 3 * UNIT);

        vault.payDebt(alice);
        vault.payDebt(alice);
        vm.assertEq(awkward.balanceOf(alice), PLENTY + 3 * UNIT);
        vm.assertEq(escrow.totalOwed(), 0);
    }

    function testADebtIsCollectedUnderAnyLimitAndSpendsTheCapsOnce(uint256 ceiling, uint256 amount) public {
        ceiling = bound(ceiling, 1, 10) * 10 ** (ceiling % 8);
        amount = bound(amount, ceiling + 1, 9 * ceiling);
        awkward.setCeiling(ceiling);
        submit(vault, signed(inLane(0, entry(bob, amount))));
        for (uint256 left = amount; left > 0; left = escrow.owed(bob)) {
            vault.payDebt(bob);
            vm.assertLe(left < ceiling ? left : ceiling, 2 * (left - escrow.owed(bob)) + 1, "a part is dust");
            vm.assertEq(awkward.balanceOf(bob), amount - escrow.owed(bob));
        }
        vm.assertEq(inbox.allowance().dailyRoom[0], DAILY_CAP - 2 * amount);
    }

    function testStarvingAPaymentOfGasCannotMakeItSmaller() public {
        awkward.setToil(PAYOUT_GAS);
        submit(vault, simpleDelivery());
        for (uint256 gas = 20_000; escrow.debtPayments() == 0; gas += 5_000) {
            try vault.payDebt{gas: gas}(bob) {} catch {}
        }
        vm.assertEq(awkward.balanceOf(bob), UNIT);
    }

    function testStarvingACostlyTokenOfGasCannotCauseADebt() public {
        awkward.setToil(140_000);
        callWithLeastGas(callOf(end, simpleDelivery()));
        vm.assertEq(awkward.balanceOf(bob), UNIT);
    }

    function testATokenThatBecomesCostlierMakesDebtsUntilItIsGivenMoreGas() public {
        awkward.setToil(PAYOUT_GAS);
        submit(vault, simpleDelivery());
        vault.payDebt(bob);
        vm.assertEq(awkward.balanceOf(bob), UNIT);

        govern(escrow, abi.encodeCall(IEscrow.setPayoutRules, IEscrow.PayoutRules(2 * PAYOUT_GAS, true)));
        callWithLeastGas(callOf(end, simpleDelivery()));
        vm.assertEq(awkward.balanceOf(bob), 2 * UNIT);
    }

    function testATokenThatForbidsPayingOneselfStopsALaneOnlyUntilTheProbeIsOff() public {
        vm.mockCallRevert(address(awkward), abi.encodeWithSelector(awkward.transfer.selector, escrow), "");
        awkward.setQuirk(bob, AwkwardToken.Quirk.ReturnsFalse);
        rejects(simpleDelivery(), err(IEscrow.EscrowCannotPay.selector));

        govern(escrow, abi.encodeCall(IEscrow.setPayoutRules, IEscrow.PayoutRules(PAYOUT_GAS, false)));
        vm.assertEq(abi.encode(escrow.payoutRules()), abi.encode(PAYOUT_GAS, false));
        submit(vault, simpleDelivery());
        vm.assertEq(escrow.owed(bob), UNIT);
    }

    function testThePayoutGasCannotBeTooLittleForAnyToken() public {
        bytes memory call = abi.encodeCall(IEscrow.setPayoutRules, IEscrow.PayoutRules(49_999, true));
        giveNotice(escrow, call);
        vm.expectRevert(err(IEscrow.PayoutGasTooLow.selector, 50_000));
        callAs(admin, address(escrow), call);
    }

    /// @dev Nested, two deposits could count one rise in the balance, and two deliveries pay one entry.
    function testNothingThatMovesTokensCanBeReentered() public {
        awkward.setQuirk(mallory, AwkwardToken.Quirk.ReturnsFalse);
        submit(vault, signed(inLane(0, entry(mallory, UNIT))));
        awkward.setQuirk(mallory, AwkwardToken.Quirk.None);

        Delivery memory delivery = simpleDelivery();
        bytes[4] memory deposits = depositCalls();
        bytes[6] memory calls = [
            deposits[0],
            deposits[1],
            deposits[2],
            deposits[3],
            callOf(end, delivery),
            abi.encodeCall(IVault.payDebt, mallory)
        ];
        for (uint256 i; i < calls.length ** 2; i++) {
            uint256 before = vm.snapshotState();
            awkward.setHook(address(vault), calls[i / calls.length]);
            callAs(alice, address(vault), calls[i % calls.length]);
            vm.assertEq(awkward.hookError(), ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector);
            vm.revertToState(before);
        }
    }

    /// @dev Otherwise a deposit could go on in an end that has just been retired.
    function testTheBridgeCannotMoveInTheMiddleOfADeposit() public {
        (IVault next,) = deploySuccessors();
        bytes memory call = handOverCall(vault, next);
        giveNotice(vault, call);
        vm.etch(admin, type(Forwarder).runtimeCode);
        awkward.setHook(admin, abi.encodeCall(Forwarder.forward, (address(vault), call)));
        callAs(alice, address(vault), depositCalls()[0]);
        vm.assertEq(awkward.hookError(), ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector);
    }

    function testEntriesPaidSinglyAfterTheirSumWasRefusedAreBooked() public {
        correctBooks(abi.encodeCall(IEscrow.refill, PLENTY));
        awkward.setCeiling(UNIT);
        submit(vault, signed(inLane(0, toBob(2, UNIT))));
        vm.assertEq(awkward.balanceOf(bob), 2 * UNIT);
        vm.assertEq(escrow.booked(), PLENTY - 2 * UNIT);
    }

    /// @dev Some tokens refuse a transfer of zero.
    function testARowThatIsDueNothingGetsNoTransfer() public {
        bytes memory entries = bytes.concat(entry(bob, UNIT), entry(mallory, UNIT));
        Vm.Log[] memory logs = deliver(vault, limited(signed(inLane(0, entries)), 1));
        uint256 transfers;
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].emitter == address(awkward)) transfers++;
        }
        vm.assertEq(awkward.balanceOf(bob), UNIT);
        vm.assertEq(transfers, 1);
    }

    /// @dev Halves the part until it fits a transaction, less 400,000 gas for its calldata.
    function deliverInParts(Delivery memory delivery) private {
        for (
            uint32 part = 512;
            part > 0 && vault.inbox().cursor(0).count < delivery.attestations[0].checkpoint[0].count;

        ) {
            try vault.deliver{gas: 2 ** 24 - 400_000}(
                delivery.attestations, limited(delivery, part).runs, delivery.table
            ) {}
            catch {
                part /= 2;
            }
        }
    }

    /// @dev Each way for Alice to deposit one unit.
    function depositCalls() private view returns (bytes[4] memory) {
        Authorization memory own = Authorization(alice, type(uint256).max, 0, "");
        bytes memory bySignature =
            abi.encodeCall(IVault.depositFor, (IVault.Deposit(bob, UNIT, 0, 0), own, new bytes(65)));
        return [sendCall(bob, UNIT, 0), sendManyCall(batchOf(0, units(1))), authorizedCall(bob, 0, own), bySignature];
    }
}

contract Forwarder {
    function forward(address target, bytes calldata call) external {
        Address.functionCall(target, call);
    }
}
