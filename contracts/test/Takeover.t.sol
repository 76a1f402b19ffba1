// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {IEndpoint} from "../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {IExecutor} from "../src/interfaces/IExecutor.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IGoverned} from "../src/interfaces/IGoverned.sol";
import {IMint} from "../src/interfaces/IMint.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {Authorization, Batch, CapLimits, Config} from "../src/interfaces/Types.sol";
import {Orders} from "./support/Orders.sol";
import {err, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";
import {OldEnd, Version1} from "./version1/Version1.sol";

/// @notice This version takes over a live bridge of version 1, with its token and its `Governance`.
contract TakeoverTest is Version1, Orders {
    address private constant carol = address(0xca201);
    bytes32 private constant COUNTED = bytes32(uint256(0xff) << 248 | 7);

    /// @dev Alice has sent batches on both ledgers, Bob single transfers, and Carol is owed 30.
    function setUp() public override {
        super.setUp();
        deployVersion1(address(dollar));
        fundOld(alice);
        fundOld(bob);
        IVault.Deposit[] memory deposits = new IVault.Deposit[](2);
        deposits[0] = IVault.Deposit(alice, 900e6, 0, "batched");
        deposits[1] = IVault.Deposit(bob, 50e6, 0, "batched too");
        bytes32 sequence = keccak256(abi.encode(0, 0));
        callOld(alice, oldVault, abi.encodeCall(OldEnd.depositMany, (deposits, sequence)));
        callOld(bob, oldVault, abi.encodeCall(OldEnd.deposit, IVault.Deposit(bob, 50e6, 0, "single")));
        relayOld(oldMinter);

        IMinter.Burn[] memory burns = new IMinter.Burn[](1);
        burns[0] = IMinter.Burn(30e6, ASHGROVE, carol, "batched");
        callOld(alice, oldMinter, abi.encodeCall(OldEnd.burnMany, (burns, sequence)));
        callOld(bob, oldMinter, abi.encodeCall(OldEnd.burn, IMinter.Burn(5e6, ASHGROVE, bob, "single")));
        callOld(bob, oldMinter, abi.encodeCall(OldEnd.burn, IMinter.Burn(5e6, ASHGROVE, bob, COUNTED)));
        dollar.blacklist(carol);
        relayOld(oldVault);
        dollar.unBlacklist(carol);
        callOld(admin, oldMinter, abi.encodeCall(OldEnd.setRefused, (mallory, true)));

        deployHeirs();
        closeOld(oldVault, address(escrow));
        closeOld(oldMinter, address(mint));
    }

    function testEveryBalanceIsWholeAndEverybodyCanLeave(bool vaultFirst) public {
        handOverOld(vaultFirst ? oldVault : oldMinter);
        handOverOld(vaultFirst ? oldMinter : oldVault);
        vm.assertEq(abi.encode(escrow.held(), escrow.booked(), claims()), abi.encode(990e6, 990e6, 990e6));
        vm.assertEq(abi.encode(mint.held(), mint.booked(), minter.localToken()), abi.encode(960e6, 960e6, oldToken));

        deposit(alice, alice, 30e6);
        relay(minter);
        burn(alice, carol, 800e6);
        burn(bob, carol, 90e6);
        bytes memory order = signedBurn(ALICE_KEY, carol, 100e6, 0, FOREVER);
        vm.recordLogs();
        vm.assertEq(minter.burnSigned([bytes.concat(order, order), "", ""]), 1);
        noteQueued();
        relay(vault);
        vault.payDebt(carol);
        vm.assertEq(dollar.balanceOf(carol), 1_020e6);
        vm.assertEq(escrow.held() + escrow.booked() + mint.booked() + claims(), 0);
    }

    function testNothingOpensBeforeTheHandover() public {
        vm.assertEq(escrow.owed(carol), 0);
        vm.expectPartialRevert(IControls.WrongPhase.selector);
        vault.payDebt(carol);
        IReferences references = vault.references();
        vm.expectRevert(err(IReferences.NotOpenYet.selector));
        references.cancel(listOf("a"), 0);

        uint256[25] memory hourly;
        vm.expectRevert(err(IEndpoint.NotPredecessor.selector, admin));
        callAs(admin, address(escrow), abi.encodeWithSignature("takeOver(uint256[25],uint256)", hourly, 0));
        address inbox = address(vault.inbox());
        vm.expectRevert(abi.encodeWithSignature("NotCustodian(address)", admin));
        callAs(
            admin,
            inbox,
            abi.encodeWithSignature("inherit((uint64,uint64,uint32),uint256[25],uint256)", 1, 1, 1, hourly, 0)
        );
    }

    function testADebtIsPaidOnceByWhicheverVaultComesFirst(bool byTheOld) public {
        if (byTheOld) oldVault.payDebt(carol);
        takeOver();
        vm.assertEq(escrow.owed(carol), byTheOld ? 0 : 30e6);
        if (!byTheOld) vault.payDebt(carol);
        vm.expectRevert(err(IEscrow.NothingOwed.selector, carol));
        vault.payDebt(carol);
        vm.expectPartialRevert(IControls.WrongPhase.selector);
        oldVault.payDebt(carol);
        vm.assertEq(abi.encode(dollar.balanceOf(carol), escrow.totalOwed()), abi.encode(30e6, 0));
    }

    function testAnOldDebtHeadsItsCreditorsLineAndCanBeStruck() public {
        takeOver();
        vm.assertEq(abi.encode(escrow.fateOf(IEscrow.Range(carol, 0, 30e6))), abi.encode(0, 0, 30e6));
        dollar.blacklist(carol);
        burn(bob, carol, 5e6);
        relay(vault);
        IEscrow.Range[] memory struck = new IEscrow.Range[](1);
        struck[0] = IEscrow.Range(carol, 20e6, 10e6);
        pause(vault);
        govern(escrow, abi.encodeCall(IEscrow.correctDebts, (new IEscrow.Range[](0), struck)));
        vm.assertEq(abi.encode(escrow.lineOf(carol), escrow.totalOwed()), abi.encode(35e6, 0, 0, 25e6, 25e6));
    }

    function testARetryOfAnOldSingleTransferPaysNothing() public {
        takeOver();
        IEndpoint[2] memory ends = [IEndpoint(vault), minter];
        for (uint256 i; i < ends.length; i++) {
            vm.assertTrue(lookUp(ends[i], bob, "single").state == IReferences.State.Paid);
            vm.expectRevert(abi.encodeWithSelector(IReferences.ReferenceUsed.selector, bob, bytes32("single")));
            sendMany(ends[i], bob, textBatch("single", 0));
            sendMany(ends[i], bob, textBatch("another", 0));
        }
    }

    function testAnOldReferenceThatIsATypeByteAndACounterIsStillAText() public {
        takeOver();
        vm.assertTrue(lookUp(minter, bob, COUNTED).state == IReferences.State.Paid);
    }

    function testAfterARepairAnOrderNamesBothItAndTheOldBatches() public {
        takeOver();
        bytes32 batches = vault.references().oldBatches(alice);
        pause(vault);
        repair(vault, emptyPlan(vault));
        resume(vault);

        on(vault);
        bytes32[2] memory refs = [bytes32("new"), Wire.numbered(1, 0)];
        for (uint256 i; i < refs.length; i++) {
            IVault.Deposit memory order = IVault.Deposit(bob, UNIT, 0, refs[i]);
            Authorization memory signed = Authorization(alice, FOREVER, batches, "");
            signed.signature = Wire.sign(ALICE_KEY, vault.depositDigest(order, signed));
            vm.expectRevert(abi.encodeWithSignature("RepairNotNamed()"));
            vault.depositFor(order, signed, "");

            signed.batches ^= vault.repairMark();
            signed.signature = Wire.sign(ALICE_KEY, vault.depositDigest(order, signed));
            vault.depositFor(order, signed, "");
        }
    }

    function testASenderWithOldBatchesUsesATextOnlyByNamingThem() public {
        takeOver();
        (bytes32 batches,,) = oldVault.references().historyOf(alice);
        vm.assertEq(vault.references().oldBatches(alice), batches);
        vm.assertTrue(lookUp(vault, alice, "batched").state == IReferences.State.Unrecorded);

        IVault.Deposit memory retry = IVault.Deposit(alice, 900e6, 0, "batched");
        Authorization memory own = Authorization(alice, FOREVER, 0, "");
        bytes memory refusal = abi.encodeWithSelector(IReferences.OldBatchesNotNamed.selector, alice, batches);
        bytes[4] memory calls = [
            abi.encodeCall(IVault.deposit, retry),
            abi.encodeCall(IVault.depositFor, (retry, own, "")),
            abi.encodeCall(IVault.depositMany, (0, textBatch("batched", 0))),
            abi.encodeCall(IReferences.cancel, (listOf("batched"), 0))
        ];
        for (uint256 i; i < calls.length; i++) {
            address target = i < 3 ? address(vault) : address(vault.references());
            vm.expectRevert(refusal);
            callAs(alice, target, calls[i]);
        }

        sendMany(vault, alice, batchOf(Wire.numbered(1, 0), Wire.payment(bob, UNIT)));
        sendMany(vault, alice, textBatch("new", batches));
        vm.expectPartialRevert(IReferences.ReferenceUsed.selector);
        sendMany(vault, alice, textBatch("new", batches));
        callAs(alice, address(vault.references()), abi.encodeCall(IReferences.cancel, (listOf("unpaid"), batches)));
        vm.assertTrue(lookUp(vault, alice, "unpaid").state == IReferences.State.Cancelled);
    }

    function testSpentAndLoweredCapsCarryOver() public {
        pass(2 hours);
        callOld(admin, oldVault, abi.encodeCall(OldEnd.lowerCaps, CapLimits(312_500e6, 300_000e6, 80)));
        oldVault.payDebt(carol);
        takeOver();
        vm.assertEq(abi.encode(vault.inbox().allowance()), abi.encode(oldVault.allowance()));
        vm.assertEq(vault.inbox().allowance().burstRoom[0], 300_000e6 - 30e6);
        pass(24 hours);
        vm.assertEq(vault.inbox().allowance().dailyRoom[0], 312_500e6 - 30e6);
        pass(1 hours);
        vm.assertEq(vault.inbox().allowance().dailyRoom[0], 312_500e6);
    }

    function testInheritedSpendingFallsAwayHourByHour() public {
        pass(25 hours);
        oldVault.payDebt(carol);
        pass(3 hours);
        takeOver();
        uint256[25] memory hourly = vault.inbox().hourlySpending();
        vm.assertEq(abi.encode(hourly[0], hourly[3]), abi.encode(0, 30e6));
    }

    function testTheRefusalListAndTheDeadEndsHold() public {
        takeOver();
        deposit(alice, mallory, 5e6);
        relay(minter);
        vm.assertEq(minter.outbox(0).count, 1);
        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (mallory, false)));
        vm.assertFalse(mint.refused(mallory));
        vm.assertTrue(minter.isDeadEnd(address(oldVault)) && minter.isDeadEnd(address(oldMinter)));
        vm.assertTrue(vault.isDeadEnd(address(oldVault)) && vault.isDeadEnd(address(oldMinter)));
    }

    function testTheOldGovernanceGetsTheGuardOnAdminCalls() public {
        IGovernance governance = oldVault.governance();
        IExecutor executor = IExecutor(deploy("Executor", abi.encode(admin)));
        address guard = deploy("Executor", abi.encode(guardian));
        takeOver();
        govern(governance, abi.encodeCall(IGovernance.setGuardian, guard));
        govern(governance, abi.encodeCall(IGovernance.nominateAdmin, address(executor)));

        IExecutor.Call[] memory calls = new IExecutor.Call[](2);
        calls[0] = IExecutor.Call(address(governance), abi.encodeCall(IGovernance.acceptAdmin, ()));
        calls[1] = IExecutor.Call(address(governance), abi.encodeCall(IGovernance.setMonitor, (bob, true)));
        bytes memory command = abi.encodeCall(IExecutor.run, ("accept", 0, FOREVER, calls));
        callAs(admin, address(executor), command);
        vm.expectPartialRevert(IExecutor.AlreadyRan.selector);
        callAs(admin, address(executor), command);
        vm.expectRevert(err(IGoverned.NotAdmin.selector, admin));
        callAs(admin, address(governance), calls[1].data);

        callAs(bob, address(vault), abi.encodeCall(IControls.pause, ()));
        vm.assertEq(abi.encode(vault.governance(), governance.guardian()), abi.encode(governance, guard));
    }

    function testTheBridgeCanMoveAgain() public {
        takeOver();
        burn(alice, alice, 70e6);
        move();
        relay(vault);
        vault.payDebt(carol);
        vm.assertEq(abi.encode(escrow.booked(), mint.booked()), abi.encode(890e6, 890e6));
        vm.assertTrue(minter.isDeadEnd(address(oldVault)));
    }

    function testAHandoverInPiecesThatIsPausedHalfWayOpensPaused() public {
        for (uint256 size = 990e6; size > 8e6; size /= 2) {
            vm.mockCallRevert(address(dollar), abi.encodeCall(IERC20.transfer, (address(escrow), size)), "");
        }
        handOverOld(oldVault);
        vm.assertTrue(vault.phase() == IControls.Phase.Waiting);
        callOld(monitor, oldVault, abi.encodeCall(IControls.pause, ()));
        callOld(mallory, oldVault, abi.encodeCall(OldEnd.handOver, ""));
        vm.assertEq(abi.encode(escrow.booked(), vault.phase(), vault.paused()), abi.encode(990e6, 1, true));
    }

    function testThePayoutRulesCarryOver() public {
        bytes memory call = abi.encodeCall(OldEnd.setPayoutRules, IEscrow.PayoutRules(300_000, false));
        giveNotice(oldVault.governance(), address(oldVault), call);
        callOld(admin, oldVault, call);
        takeOver();
        vm.assertEq(abi.encode(escrow.payoutRules()), abi.encode(300_000, false));
    }

    function testInheritedCapsFitTheNewLargestTransfer() public {
        callOld(admin, oldVault, abi.encodeCall(OldEnd.lowerCaps, caps(312_500e6, 300_000e6)));
        vm.mockCall(address(vault), abi.encodeCall(IControls.laneLimit, 2), abi.encode(900_000e6));
        takeOver();
        vault.inbox().checkCapsFit(900_000e6);
        vm.assertEq(abi.encode(vault.inbox().allowance().limits), abi.encode(1_125_000e6 - 1, 1_000_000e6 - 1, 40));
    }

    function testVersion1RefusesTheNewEndAndAnHeirThatIsWronglyWired() public {
        refusesToClose(address(vault));
        address[4] memory targets =
            [address(vault), address(vault), address(vault.inbox()), address(vault.references())];
        string[4] memory getters = ["predecessor()", "custodian()", "canInherit()", "oldReferences()"];
        for (uint256 i; i < targets.length; i++) {
            vm.mockCall(targets[i], abi.encodeWithSignature(getters[i]), abi.encode(0));
            refusesToClose(address(escrow));
            vm.clearMockedCalls();
        }
    }

    function refusesToClose(address heir) private {
        (bytes memory call, uint256 before) = (abi.encodeCall(OldEnd.close, heir), vm.snapshotState());
        giveNotice(oldVault.governance(), address(oldVault), call);
        vm.expectRevert();
        callAs(admin, address(oldVault), call);
        vm.revertToState(before);
    }

    function fundOld(address user) private {
        dollar.mint(user, 1_000e6);
        callAs(user, address(dollar), abi.encodeCall(IERC20.approve, (address(oldVault), type(uint256).max)));
    }

    /// @dev The old token burns without an allowance, and pays a fee only with one.
    function testOnlyAnOrderWithAFeeNeedsAnAllowance(bool isAllowed) public {
        takeOver();
        uint256 payerKey = 0xca201;
        deposit(alice, vm.addr(payerKey), 10e6);
        relay(minter);
        vm.prank(vm.addr(payerKey));
        backed.approve(address(mint), isAllowed ? UNIT + 5 : 0);

        bytes memory orders = bytes.concat(
            packedBurn(ALICE_KEY, burnOf(mallory, UNIT, 0, 1), 0, FOREVER),
            packedBurn(payerKey, burnOf(mallory, UNIT, 5, 1), 0, FOREVER)
        );
        burnPacked(ASHGROVE, abi.encodePacked(mallory), orders);
        relay(vault);
        vm.assertEq(backed.balanceOf(collector), isAllowed ? 5 : 0);
        vm.assertEq(dollar.balanceOf(mallory), isAllowed ? 2 * UNIT : UNIT);
    }

    function deployHeirs() private {
        (vault, mint, minter, backed) = (IVault(upcoming(3)), IMint(upcoming(7)), IMinter(upcoming(8)), oldToken);
        vm.chainId(ASHGROVE);
        Config memory c = config(BRINDLE, address(minter), address(backed), address(mint));
        c.predecessor = address(oldVault);
        c.inbox = deploy("LegacyInbox", abi.encode(inboxConfig(address(vault), address(oldVault.governance()), c)));
        c.references = deploy("LegacyReferences", abi.encode(vault, 0, oldVault));
        escrow = IEscrow(c.custodian = deploy("LegacyEscrow", abi.encode(vault, oldVault)));
        deployEnd("Vault", c);

        vm.chainId(BRINDLE);
        c = config(ASHGROVE, address(vault), address(dollar), address(escrow));
        c.predecessor = address(oldMinter);
        c.inbox = deploy("LegacyInbox", abi.encode(inboxConfig(address(minter), address(oldMinter.governance()), c)));
        c.references = deploy("LegacyReferences", abi.encode(minter, mint, oldMinter));
        c.slot = deploySlot(c.inbox);
        c.custodian = deploy("LegacyMint", abi.encode(minter, oldMinter, c.references));
        deployEnd("Minter", c);
        startLanes();
    }

    function closeOld(OldEnd end, address heir) private {
        bytes memory call = abi.encodeCall(OldEnd.close, heir);
        giveNotice(end.governance(), address(end), call);
        callOld(admin, end, call);
    }

    function handOverOld(OldEnd end) private {
        vm.chainId(oldChainOf(end));
        callOld(admin, end, abi.encodeCall(OldEnd.handOver, signAll(end.handoverDigest(), QUORUM)));
    }

    function takeOver() private {
        handOverOld(oldVault);
        handOverOld(oldMinter);
        fund(alice, 0);
        fund(bob, 0);
    }

    function textBatch(bytes32 text, bytes32 batches) private pure returns (Batch memory batch) {
        batch = batchOf(0, Wire.payment(carol, UNIT));
        (batch.batches, batch.groups[0].texts) = (batches, abi.encode(text));
    }
}
