// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../../src/interfaces/IControls.sol";
import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IExecutor} from "../../src/interfaces/IExecutor.sol";
import {IGovernance} from "../../src/interfaces/IGovernance.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMint} from "../../src/interfaces/IMint.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IOutbox} from "../../src/interfaces/IOutbox.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {BURN, DEPOSIT, REFUND, Roles, Tally} from "../../src/interfaces/Types.sol";
import {Fixture} from "../support/Fixture.sol";
import {bound, err, vm} from "../support/Vm.sol";
import {Entry, Wire} from "../support/Wire.sol";

interface Safe {
    function setup(address[] calldata, uint256, address, bytes calldata, address, address, uint256, address) external;
    function nonce() external view returns (uint256);
}

/// @notice The admin and the guardian are executors, and each is owned by a real Safe 1.4.1 with two keys.
contract SafeRolesTest is Fixture {
    struct Holder {
        Safe safe;
        IExecutor executor;
        uint256[] keys;
    }

    Holder private _admin;
    Holder private _guardian;
    Holder private _heir;
    IGovernance private _governance;
    uint256 private _commands;

    function setUp() public override {
        address singleton = create(artifact("Safe.sol/Safe.json"));
        _admin = newHolder(singleton, 100);
        _guardian = newHolder(singleton, 200);
        _heir = newHolder(singleton, 300);
        super.setUp();
        back(alice, 1_000e6);
        _governance = vault.governance();
        on(vault);
    }

    function testAStolenAdminIsReplacedAndNothingThatItPlannedOutlivesIt() public {
        bytes memory raise = abi.encodeCall(IInbox.setCaps, caps(2 * DAILY_CAP, BURST_CAP));
        address inbox = address(vault.inbox());
        run(_admin, address(_governance), abi.encodeCall(IGovernance.schedule, (inbox, raise)));
        run(_admin, address(vault), abi.encodeCall(IControls.pause, ()));

        address heir = address(_heir.executor);
        bytes memory endorsed = signAll(_governance.replacementDigest(IGovernance.Role.Admin, heir, FOREVER), QUORUM);
        bytes memory call =
            abi.encodeCall(IGovernance.proposeReplacement, (IGovernance.Role.Admin, heir, FOREVER, endorsed));
        run(_guardian, address(_governance), call);
        call = abi.encodeCall(IGovernance.withdrawReplacement, IGovernance.Role.Admin);
        vm.assertFalse(submit(_admin, signed(_admin, command(_admin, address(_governance), call))));

        pass(TIMELOCK);
        run(_heir, address(_governance), abi.encodeCall(IGovernance.acceptReplacement, IGovernance.Role.Admin));
        vm.assertFalse(submit(_admin, signed(_admin, command(_admin, inbox, raise))));
        vm.assertFalse(submit(_heir, signed(_heir, command(_heir, inbox, raise))));
        run(_heir, address(vault), abi.encodeCall(IControls.resume, (1, 0)));
        vm.assertEq(vault.inbox().allowance().limits.daily, DAILY_CAP);
        vm.assertFalse(vault.paused());
    }

    /// @dev A Safe's nonce stops a copy of a transaction, but not the same command signed again under the next nonce.
    function testACommandThatTheOwnersSignTwiceRunsOnce() public {
        bytes memory appoint = abi.encodeCall(IGovernance.setMonitor, (mallory, true));
        bytes memory first = command(_admin, address(_governance), appoint);
        vm.assertTrue(submit(_admin, signed(_admin, first)));
        run(_admin, address(_governance), abi.encodeCall(IGovernance.setMonitor, (mallory, false)));

        vm.assertFalse(submit(_admin, signed(_admin, first)));
        vm.assertFalse(_governance.isMonitor(mallory));
    }

    /// @dev Anyone can submit a Safe's signed transaction, and one that reverts stays good.
    function testASignedResumeCannotBeKeptForALaterIncident() public {
        pause(vault);
        bytes memory resumption =
            signed(_admin, command(_admin, address(vault), abi.encodeCall(IControls.resume, (1, 0))));
        pause(vault);
        vm.assertFalse(submit(_admin, resumption));
        vm.assertTrue(vault.paused());
    }

    function testTheOwnersHaveNoPowerBesideTheirExecutors() public {
        address safe = address(_admin.safe);
        vm.expectRevert(err(IControls.NotMonitor.selector, safe));
        callAs(safe, address(vault), abi.encodeCall(IControls.pause, ()));
        safe = address(_guardian.safe);
        vm.expectRevert(err(IControls.NotMonitor.selector, safe));
        callAs(safe, address(vault), abi.encodeCall(IControls.pause, ()));
        vm.assertFalse(vault.paused());
    }

    function roles() internal view override returns (Roles memory held) {
        held = super.roles();
        (held.admin, held.guardian) = (address(_admin.executor), address(_guardian.executor));
    }

    function newHolder(address singleton, uint256 firstKey) private returns (Holder memory holder) {
        holder.keys = sortedKeys(firstKey, 2);
        bytes memory proxy = artifact("proxies/SafeProxy.sol/SafeProxy.json");
        holder.safe = Safe(create(bytes.concat(proxy, abi.encode(singleton))));
        holder.safe.setup(addressesOf(holder.keys), 2, address(0), "", address(0), address(0), 0, address(0));
        holder.executor = IExecutor(deploy("Executor", abi.encode(holder.safe)));
    }

    function run(Holder storage holder, address target, bytes memory call) private {
        vm.assertTrue(submit(holder, signed(holder, command(holder, target, call))));
    }

    function command(Holder storage holder, address target, bytes memory call) private returns (bytes memory) {
        IExecutor.Call[] memory calls = new IExecutor.Call[](1);
        calls[0] = IExecutor.Call(target, call);
        return abi.encodeCall(IExecutor.run, (bytes32(++_commands), holder.executor.history(), FOREVER, calls));
    }

    /// @dev The Safe's next transaction, which calls its executor and refunds no gas.
    function signed(Holder storage holder, bytes memory data) private view returns (bytes memory) {
        string memory fields = "(address,uint256,bytes,uint8,uint256,uint256,uint256,address,address,";
        uint256[6] memory zeros;
        string memory getter = string.concat("getTransactionHash", fields, "uint256)");
        bytes memory call = abi.encodeWithSignature(getter, holder.executor, 0, data, zeros, holder.safe.nonce());
        (, call) = address(holder.safe).staticcall(call);
        call = bytes.concat(Wire.sign(holder.keys[0], bytes32(call)), Wire.sign(holder.keys[1], bytes32(call)));
        string memory executor = string.concat("execTransaction", fields, "bytes)");
        return abi.encodeWithSignature(executor, holder.executor, 0, data, zeros, call);
    }

    function submit(Holder storage holder, bytes memory transaction) private returns (bool ran) {
        vm.prank(mallory);
        (ran,) = address(holder.safe).call(transaction);
    }

    function artifact(string memory path) private view returns (bytes memory) {
        string memory folder = "node_modules/@safe-global/safe-contracts/build/artifacts/contracts/";
        return vm.parseBytes(vm.parseJsonString(vm.readFile(string.concat(folder, path)), ".bytecode"));
    }
}

/// @notice A monitor with no memory, which judges as the README says, sees every theft and no honest state as bad.
contract PresentStateTest is Fixture {
    address private constant carol = address(0xca201);

    function setUp() public override {
        super.setUp();
        back(alice, 900e6);
        back(mallory, 900e6);
        dollar.blacklist(carol);
        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (carol, true)));
    }

    function testHonestTrafficGiftsAndAMoveNeverLookBad(uint256 seed) public {
        traffic(seed, 12);
        move();
        traffic(seed >> 128, 12);
    }

    function testEveryForgeryLooksBadWhateverTheThiefDoesNext(uint256 seed, uint8 kind, bool toCarol) public {
        traffic(seed, 6);
        kind = uint8(bound(kind, DEPOSIT, REFUND));
        IEndpoint end = kind == DEPOSIT ? IEndpoint(minter) : IEndpoint(vault);
        uint40 deadline = seed & 1 == 0 ? 0 : type(uint40).max;
        bytes memory forged = Wire.pack(Entry(kind, bob, deadline, toCarol ? carol : mallory, 777e6));
        deliver(end, deliveryOf(end, [forged, "", ""], QUORUM));
        vm.assertFalse(looksGood());

        // The lanes catch up in count and value, a gift covers the loss, and the bridge moves.
        deposit(mallory, mallory, 777e6);
        burn(mallory, mallory, 777e6);
        dollar.mint(address(escrow), 777e6);
        move();
        vm.assertFalse(looksGood());
    }

    function testARepairOrAGiftAloneDoesNotHideAForgedPayout() public {
        IInbox.Repair memory sound = emptyPlan(vault);
        submit(vault, deliveryOf(vault, [Wire.pack(Entry(BURN, address(0), 0, mallory, 5e6)), "", ""], QUORUM));
        pause(vault);
        IInbox.Repair memory plan = emptyPlan(vault);
        (plan.cursors, plan.values) = (sound.cursors, sound.values);
        repair(vault, plan);
        vm.assertFalse(looksGood());
        dollar.mint(address(escrow), 5e6);
        vm.assertFalse(looksGood());

        callAs(admin, address(escrow), abi.encodeCall(IEscrow.refill, escrow.booked() + 5e6));
        vm.assertTrue(looksGood());
    }

    /// @dev Shares are rounded down for each transfer of the token, so no order of exits leaves the last one short.
    function testAWindDownAtAnyRatioPaysEveryClaimAndNeverLooksBad(uint256 seed, uint256 seized) public {
        traffic(seed, 8);
        seized = bound(seized, 1, escrow.held());
        callAs(address(escrow), address(dollar), abi.encodeWithSignature("transfer(address,uint256)", bob, seized));
        pause(vault);
        pause(minter);
        govern(vault, abi.encodeCall(IControls.windDown, ()));
        govern(minter, abi.encodeCall(IControls.windDown, ()));
        uint256 total = claims();
        govern(escrow, shareLossCall(total));
        resume(vault);
        resume(minter);

        uint256 before = escrow.held();
        traffic(seed >> 128, 10);
        burn(alice, alice, backed.balanceOf(alice));
        burn(mallory, mallory, backed.balanceOf(mallory));
        deliverAny(minter);
        deliverAny(vault);
        dollar.unBlacklist(carol);
        if (escrow.owed(carol) != 0) vault.payDebt(carol);

        vm.assertTrue(looksGood() && claims() == 0);
        uint256 due = before < total ? before : total;
        vm.assertLe(before - escrow.booked(), due);
        vm.assertLe(due, before - escrow.booked() + 20);
    }

    function traffic(uint256 seed, uint256 steps) private {
        for (; steps > 0; steps--) {
            seed = uint256(keccak256(abi.encode(seed)));
            (uint256 step, uint256 amount) = (seed % 6, bound(seed >> 8, UNIT, 30e6));
            address recipient = seed >> 64 & 1 == 0 ? alice : carol;
            if (step == 0 && !vault.windingDown()) deposit(alice, recipient, amount);
            if (step == 1) burn(alice, recipient, amount);
            if (step == 2) deliverAny(minter);
            if (step == 3) deliverAny(vault);
            if (step == 4) dollar.mint(address(escrow), amount);
            if (step == 5) pass(1 hours);
            vm.assertTrue(looksGood());
        }
    }

    function deliverAny(IEndpoint to) private {
        if (to.inbox().cursor(0).count < otherThan(to).outbox(0).count) relay(to);
    }

    function looksGood() private view returns (bool) {
        return isPrefix(vault) && isPrefix(minter) && escrow.held() >= escrow.booked() && mint.held() == mint.booked()
            && escrow.booked() >= escrow.shareOf(claims());
    }

    /// @dev All of this traffic is in lane 0.
    function isPrefix(IEndpoint to) private view returns (bool) {
        Tally memory cursor = to.inbox().cursor(0);
        bytes memory sent = queued[chainOf(otherThan(to))][0];
        if (cursor.count > Wire.count(sent)) return false;
        return Wire.fold(start(otherThan(to))[0], Wire.slice(sent, 0, cursor.count)).hash == cursor.hash;
    }
}

contract MoveUnderStressTest is Fixture {
    function testASuccessorThatCannotTakeOverGetsNothingAndAnotherCanBeNamed() public {
        back(alice, 100e6);
        burn(alice, alice, 40e6);
        (IVault broken,) = deploySuccessors();
        vm.mockCallRevert(address(broken), abi.encodeCall(IEndpoint.takeOver, ()), "broken");
        bytes memory call = handOverCall(vault, broken);
        giveNotice(vault, call);
        vm.expectRevert(bytes("broken"));
        callAs(admin, address(vault), call);
        vm.assertEq(escrow.endpoint(), address(vault));

        move();
        relay(vault);
        vm.assertEq(dollar.balanceOf(alice), 40e6);
    }

    /// @dev The other order leaves a Minter that does not know the new Vault, and takes a burn to its address.
    function testNothingIsLostToANewEndsAddressIfTheMinterMovesFirst() public {
        back(bob, 100e6);
        (IVault nextVault, IMinter nextMinter) = deploySuccessors();
        handOver(minter, nextMinter);

        vm.expectRevert(err(IOutbox.BadRecipient.selector, address(nextVault)));
        callAs(bob, address(minter), abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, address(nextVault), 0)));
        deposit(alice, address(nextMinter), 5e6);
        relay(minter);
        relay(vault);
        vm.assertEq(dollar.balanceOf(alice), 5e6);
    }
}
