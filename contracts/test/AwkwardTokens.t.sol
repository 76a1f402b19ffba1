// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Authorization} from "../src/interfaces/Types.sol";
import {AwkwardToken} from "./support/AwkwardToken.sol";
import {Vault} from "./support/Interfaces.sol";
import {AtVault} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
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
        bytes[4] memory calls = depositCalls();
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

    /// @dev Each of these entries costs the payout gas twice, for the combined payout and then for itself.
    function testACheckpointOfRecipientsThatBurnAllGasIsDeliveredInParts() public {
        awkward.setQuirk(bob, AwkwardToken.Quirk.BurnsAllGas);
        Batch memory batch = signed(inLane(0, toBob(CHECKPOINT_SIZE, UNIT)));
        vm.expectRevert(err(IVault.TooLittleGas.selector));
        vault.deliver{gas: 2 ** 24}(batch.attestations, batch.runs);

        for (uint256 part; part < 4; part++) {
            vault.deliverPart{gas: 2 ** 24}(batch.attestations, batch.runs, CHECKPOINT_SIZE / 4);
        }
        vm.assertEq(vault.owed(bob), CHECKPOINT_SIZE * UNIT);
    }

    /// @dev A checkpoint of them once fitted no transaction, and locked the vault.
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

    /// @dev Bug contracts-11.
    function testATokenThatLimitsOneTransferLetsTheVaultBeHandedOver() public {
        vm.assertEq(handOverUnder(PLENTY - 1), 1);
    }

    /// @dev Bug contracts-11. The balance is worth more transfers than one transaction has gas for.
    function testATokenWithALowLimitLetsTheVaultBeHandedOver() public {
        vm.assertGt(handOverUnder(PLENTY / 10_000), 1);
    }

    function testAHandoverInPiecesMovesTheWholeBalance(uint256 ceiling, uint8 odd) public {
        awkward.mint(address(vault), odd);
        handOverUnder(PLENTY / 500 + ceiling % (PLENTY >> odd % 10));
    }

    function testNothingElseHappensWhileTheDollarsAreSplit() public {
        awkward.setQuirk(bob, AwkwardToken.Quirk.ReturnsFalse);
        submitWithLeastGas(signed(inLane(0, toBob(5, UNIT))));
        // The debt is now most of the balance, so the last calls move dollars that cover it.
        callAs(address(vault), address(awkward), abi.encodeCall(awkward.transfer, (alice, PLENTY - 6 * UNIT)));
        awkward.setCeiling(UNIT / 100);
        (Vault next, bytes memory handOver) = closeForASuccessor();
        callAs(admin, vault, handOver);

        bytes memory retired = abi.encodeWithSelector(IControls.WrongPhase.selector, IControls.Phase.Retired);
        vm.expectRevert(retired);
        vault.payDebt(bob);
        vm.expectRevert(retired);
        callAs(admin, vault, abi.encodeCall(IEndpoint.close, address(next)));
        vm.expectRevert(abi.encodeWithSelector(IControls.WrongPhase.selector, IControls.Phase.Waiting));
        next.payDebt(bob);

        // A token that stops half-way, a pause and a gift only delay it.
        awkward.setQuirk(address(next), AwkwardToken.Quirk.ReturnsFalse);
        vm.expectRevert(abi.encodeWithSignature("SafeERC20FailedOperation(address)", awkward));
        vault.handOver("");
        awkward.setQuirk(address(next), AwkwardToken.Quirk(0));
        callAs(monitor, vault, abi.encodeCall(IControls.pause, ()));
        awkward.mint(address(vault), UNIT);
        while (next.phase() == IControls.Phase.Waiting) {
            vm.assertEq(next.backing(), 2 * UNIT);
            vault.handOver("");
        }
        vm.assertEq(abi.encode(next.backing(), next.owed(bob)), abi.encode(2 * UNIT, 5 * UNIT));
        vm.expectRevert(abi.encodeWithSelector(IControls.NotAdmin.selector, address(this)));
        vault.handOver("");
    }

    /// @dev Whatever a stranger passes, gives or calls from a hook, a call moves its full share or nothing.
    function testAStrangerCanOnlyFinishAHandover(uint256 seed, bytes calldata junk) public {
        uint256 ceiling = PLENTY / 300;
        awkward.setCeiling(ceiling);
        (Vault next, bytes memory handOver) = closeForASuccessor();
        callAs(admin, vault, handOver);

        uint256 total = PLENTY;
        for (uint256 calls; next.phase() == IControls.Phase.Waiting; calls++) {
            seed = uint256(keccak256(abi.encode(seed)));
            uint256 gift = seed % 3 == 0 ? 1 : seed % ceiling;
            awkward.mint(seed % 5 == 0 ? address(next) : address(vault), gift);
            total += gift;
            awkward.setHook(address(vault), abi.encodeCall(IEndpoint.handOver, junk));

            uint256 before = awkward.balanceOf(address(vault));
            vm.prank(alice);
            (bool ran,) = address(vault).call{gas: calls % 2 == 0 ? (seed >> 128) % 1_500_000 : 2 ** 24}(
                abi.encodeCall(IEndpoint.handOver, junk)
            );
            uint256 left = awkward.balanceOf(address(vault));
            vm.assertTrue(ran ? left == 0 || before - left >= 50 * ceiling : left == before && calls % 2 == 0);
            if (ran) vm.assertEq(awkward.hookError(), ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector);
            vm.assertEq(next.backing(), total);
            vm.assertTrue((left == 0) == (next.phase() == IControls.Phase.Open));
        }

        awkward.mint(address(vault), 1);
        vm.expectRevert(abi.encodeWithSelector(IControls.WrongPhase.selector, IControls.Phase.Retired));
        callAs(admin, vault, handOver);
    }

    /// @dev No call gets more gas than a transaction may have, and only the first is the admin's.
    function handOverUnder(uint256 ceiling) private returns (uint256 calls) {
        uint256 balance = awkward.balanceOf(address(vault));
        awkward.setCeiling(ceiling);
        (Vault next, bytes memory handOver) = closeForASuccessor();
        for (; next.phase() == IControls.Phase.Waiting; calls++) {
            vm.prank(calls == 0 ? admin : alice);
            (bool moved,) = address(vault).call{gas: 2 ** 24}(handOver);
            vm.assertTrue(moved);
            vm.assertEq(next.backing(), balance);
        }
        vm.assertEq(awkward.balanceOf(address(next)), balance);
        vm.assertEq(awkward.balanceOf(address(vault)), 0);
    }

    function testASuccessorThatTheTokenRefusesIsHandedNothing() public {
        (Vault next, bytes memory handOver) = closeForASuccessor();
        awkward.setQuirk(address(next), AwkwardToken.Quirk.ReturnsFalse);
        vm.expectRevert(abi.encodeWithSignature("SafeERC20FailedOperation(address)", awkward));
        callAs(admin, vault, handOver);
    }

    function closeForASuccessor() private returns (Vault next, bytes memory handOver) {
        (next,) = deploySuccessors();
        on(vault);
        govern(vault, abi.encodeCall(IEndpoint.close, address(next)));
        handOver = abi.encodeCall(IEndpoint.handOver, signAll(vault.handoverDigest(), QUORUM));
    }

    /// @dev Entries that were only too large together once became a debt, which was itself too large to collect.
    function testATokenThatLimitsOneTransferStillPaysEveryEntry() public {
        awkward.setCeiling(2 * UNIT);
        submitWithLeastGas(signed(inLane(0, toBob(5, UNIT))));
        vm.assertEq(awkward.balanceOf(bob), 5 * UNIT);
        vm.assertEq(vault.totalOwed(), 0);
    }

    /// @dev Bug contracts-9.
    function testATokenThatLimitsOneTransferHoldsUpNoSmallerPayout() public {
        awkward.setCeiling(2 * UNIT);
        submitWithLeastGas(signed(inLane(0, bytes.concat(entry(alice, 3 * UNIT), entry(bob, UNIT)))));
        vm.assertEq(awkward.balanceOf(bob), UNIT);
        vm.assertEq(vault.owed(alice), 3 * UNIT);

        vault.payDebt(alice);
        vault.payDebt(alice);
        vm.assertEq(awkward.balanceOf(alice), PLENTY + 3 * UNIT);
        vm.assertEq(vault.totalOwed(), 0);
    }

    function testADebtIsCollectedUnderAnyLimitAndSpendsTheCapsOnce(uint256 ceiling, uint256 amount) public {
        ceiling = bound(ceiling, 1, 10) * 10 ** (ceiling % 8);
        amount = bound(amount, ceiling + 1, 9 * ceiling);
        awkward.setCeiling(ceiling);
        submit(vault, signed(inLane(0, entry(bob, amount))));
        for (uint256 left = amount; left > 0; left = vault.owed(bob)) {
            vault.payDebt(bob);
            vm.assertLe(left < ceiling ? left : ceiling, 2 * (left - vault.owed(bob)) + 1, "a part is dust");
            vm.assertEq(awkward.balanceOf(bob), amount - vault.owed(bob));
        }
        vm.assertEq(vault.allowance().dailyRoom[0], DAILY_CAP - 2 * amount);
    }

    function testStarvingAPaymentOfGasCannotMakeItSmaller() public {
        awkward.setToil(PAYOUT_GAS);
        submit(vault, simpleBatch());
        for (uint256 gas = 20_000; vault.debtPayments() == 0; gas += 5_000) {
            try vault.payDebt{gas: gas}(bob) {} catch {}
        }
        vm.assertEq(awkward.balanceOf(bob), UNIT);
    }

    function testStarvingACostlyTokenOfGasCannotCauseADebt() public {
        awkward.setToil(140_000);
        submitWithLeastGas(simpleBatch());
        vm.assertEq(awkward.balanceOf(bob), UNIT);
    }

    /// @dev Finding B4. A token that outgrew its gas once locked the vault for good.
    function testATokenThatBecomesCostlierMakesDebtsUntilItIsGivenMoreGas() public {
        awkward.setToil(PAYOUT_GAS);
        submit(vault, simpleBatch());
        vault.payDebt(bob);
        vm.assertEq(awkward.balanceOf(bob), UNIT);

        govern(vault, abi.encodeCall(IVault.setPayoutRules, IVault.PayoutRules(2 * PAYOUT_GAS, true)));
        submitWithLeastGas(simpleBatch());
        vm.assertEq(awkward.balanceOf(bob), 2 * UNIT);
    }

    function testATokenThatForbidsPayingOneselfStopsALaneOnlyUntilTheProbeIsOff() public {
        vm.mockCallRevert(address(awkward), abi.encodeWithSelector(awkward.transfer.selector, vault), "");
        awkward.setQuirk(bob, AwkwardToken.Quirk.ReturnsFalse);
        rejects(simpleBatch(), err(IVault.VaultCannotPay.selector));

        govern(vault, abi.encodeCall(IVault.setPayoutRules, IVault.PayoutRules(PAYOUT_GAS, false)));
        vm.assertEq(abi.encode(vault.payoutRules()), abi.encode(PAYOUT_GAS, false));
        submit(vault, simpleBatch());
        vm.assertEq(vault.owed(bob), UNIT);
    }

    function testThePayoutGasCannotBeTooLittleForAnyToken() public {
        bytes memory call = abi.encodeCall(IVault.setPayoutRules, IVault.PayoutRules(49_999, true));
        giveNotice(vault, call);
        vm.expectRevert(err(IVault.PayoutGasTooLow.selector, 50_000));
        callAs(admin, vault, call);
    }

    function testAHandoverCannotBeReentered() public {
        (Vault next,) = deploySuccessors();
        on(vault);
        govern(vault, abi.encodeCall(IEndpoint.close, address(next)));
        awkward.setHook(address(vault), sendCall(bob, UNIT));
        callAs(admin, vault, abi.encodeCall(IEndpoint.handOver, signAll(vault.handoverDigest(), QUORUM)));
        vm.assertEq(awkward.hookError(), ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector);
    }

    /// @dev Nested, two deposits could count one rise in the balance, and two deliveries pay one entry.
    function testNothingThatMovesTokensCanBeReentered() public {
        awkward.setQuirk(mallory, AwkwardToken.Quirk.ReturnsFalse);
        submit(vault, signed(inLane(0, entry(mallory, UNIT))));
        awkward.setQuirk(mallory, AwkwardToken.Quirk.None);

        Batch memory batch = simpleBatch();
        bytes[4] memory deposits = depositCalls();
        bytes[7] memory calls = [
            deposits[0],
            deposits[1],
            deposits[2],
            deposits[3],
            abi.encodeCall(IInbox.deliver, (batch.attestations, batch.runs)),
            abi.encodeCall(IVault.deliverPart, (batch.attestations, batch.runs, 1)),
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

    /// @dev Halves the part until it fits a transaction, less 400,000 gas for its calldata.
    function deliverInParts(Batch memory batch) private {
        for (uint32 part = 512; part > 0 && vault.cursors()[0].count < batch.attestations[0].checkpoint[0].count;) {
            try vault.deliverPart{gas: 2 ** 24 - 400_000}(batch.attestations, batch.runs, part) {}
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
        return [sendCall(bob, UNIT), sendManyCall(units(1)), authorizedCall(bob, 0, own), bySignature];
    }
}
