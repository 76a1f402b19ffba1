// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../../src/interfaces/IControls.sol";
import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {IDelivery} from "../../src/interfaces/IDelivery.sol";
import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IGovernance} from "../../src/interfaces/IGovernance.sol";
import {IGoverned} from "../../src/interfaces/IGoverned.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IOutbox} from "../../src/interfaces/IOutbox.sol";
import {IReader} from "../../src/interfaces/IReader.sol";
import {IReferences} from "../../src/interfaces/IReferences.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Authorization, Batch, Group, Position, Tally} from "../../src/interfaces/Types.sol";
import {Deployer} from "./Deployer.sol";
import {Dollar} from "./Interfaces.sol";
import {Vm, vm} from "./Vm.sol";
import {Delivery, Wire} from "./Wire.sol";

/// @notice The bridge with five signers, and its users, admin and coordinator.
/// Call `on(end)` before calling an end directly with a signature.
abstract contract Fixture is Deployer {
    /// @dev Sets of signers are bit masks over `signerKeys`.
    uint256 internal constant QUORUM = 0x07;
    uint256 internal constant FOREVER = type(uint40).max;

    uint256 internal constant ALICE_KEY = 0xa11ce;
    address internal alice = vm.addr(ALICE_KEY);
    address internal constant bob = address(0xb0b);
    address internal constant mallory = address(0xbad);

    /// @dev The entries that `noteQueued` saw each ledger queue, by its chain ID. A successor continues them.
    mapping(uint256 chainId => bytes[3]) internal queued;
    /// @dev The hash of each ledger's empty lanes.
    mapping(uint256 chainId => bytes32[3]) private _seeds;
    mapping(address end => uint256) private _chains;

    function setUp() public virtual {
        vm.warp(1_800_000_000);
        signerKeys = sortedKeys(1, 5);
        vm.chainId(ASHGROVE);
        dollar = Dollar(deploy("DollarToken", abi.encode(this)));
        reader = IReader(deploy("Reader", ""));
        deployBridge(address(dollar));
        startLanes();
    }

    /// @dev Call it after deploying another new bridge.
    function startLanes() internal {
        delete queued[ASHGROVE];
        delete queued[BRINDLE];
        for (uint8 lane; lane < 3; lane++) {
            _seeds[ASHGROVE][lane] = keccak256(abi.encode(ASHGROVE, vault, BRINDLE, minter, lane));
            _seeds[BRINDLE][lane] = keccak256(abi.encode(BRINDLE, minter, ASHGROVE, vault, lane));
        }
        (_chains[address(vault)], _chains[address(minter)]) = (ASHGROVE, BRINDLE);
    }

    // Ledgers

    /// @dev For an end that is or was `vault` or `minter`, it makes no call, so `vm.expectRevert` may precede it.
    function chainOf(IEndpoint end) internal view returns (uint256) {
        if (_chains[address(end)] != 0) return _chains[address(end)];
        return end.remoteChainId() == BRINDLE ? ASHGROVE : BRINDLE;
    }

    function isVault(IEndpoint end) internal view returns (bool) {
        return chainOf(end) == ASHGROVE;
    }

    function otherThan(IEndpoint end) internal view returns (IEndpoint) {
        return isVault(end) ? IEndpoint(minter) : IEndpoint(vault);
    }

    function on(IEndpoint end) internal {
        vm.chainId(chainOf(end));
    }

    function room(IEndpoint end, uint8 lane) internal view returns (uint256) {
        (, uint256 burst) = end.inbox().room(lane);
        uint256 daily = end.dailyRoom(lane);
        return daily < burst ? daily : burst;
    }

    function isVoid(IEndpoint end, uint8 lane, uint64 number) internal view returns (bool) {
        return (end.inbox().voids(lane, (number - 1) / 256) >> ((number - 1) % 256)) & 1 == 1;
    }

    function statusOf(IEndpoint end) internal view returns (IReader.Status memory) {
        return reader.status(end.inbox());
    }

    function books(IEndpoint end) internal view returns (IReader.Books memory state) {
        (, state) = reader.statusAndBooks(end.inbox());
    }

    /// @dev The supply, the undelivered entries in both directions, and the debts.
    function claims() internal view returns (uint256 total) {
        total = backed.totalSupply() + escrow.totalOwed();
        for (uint8 lane; lane < 3; lane++) {
            total += vault.outbox(lane).value + minter.outbox(lane).value;
        }
        for (uint8 lane; lane < 3; lane++) {
            total -= vault.inbox().cursor(lane).value + minter.inbox().cursor(lane).value;
        }
    }

    function pass(uint256 secs) internal {
        vm.warp(vm.getBlockTimestamp() + secs);
    }

    function mine(uint256 blocks) internal {
        vm.roll(vm.getBlockNumber() + blocks);
    }

    // Users

    /// @dev Gives `user` dollars, which the vault may take.
    function fund(address user, uint256 amount) internal {
        dollar.mint(user, amount);
        vm.prank(user);
        dollar.approve(address(vault), type(uint256).max);
    }

    /// @dev Funds `sender` and deposits, with the default lifetime.
    function deposit(address sender, address recipient, uint256 amount) internal {
        fund(sender, amount);
        vm.recordLogs();
        vm.prank(sender);
        vault.deposit(IVault.Deposit(recipient, amount, 0, 0));
        noteQueued();
    }

    function burn(address sender, address recipient, uint256 amount) internal {
        vm.recordLogs();
        vm.prank(sender);
        minter.burn(IMinter.Burn(amount, ASHGROVE, recipient, 0));
        noteQueued();
    }

    /// @dev Gives `user` backed tokens, by true deposits.
    function back(address user, uint256 amount) internal {
        for (uint256 piece; amount > 0; amount -= piece) {
            deposit(user, user, piece = amount > MAX_AMOUNT ? MAX_AMOUNT : amount);
        }
        relay(minter);
    }

    /// @dev A batch of one group.
    function batchOf(bytes32 firstRef, bytes memory payments) internal pure returns (Batch memory batch) {
        batch.groups = new Group[](1);
        batch.groups[0] = Group(firstRef, "", payments);
    }

    /// @dev Makes a batch of deposits at the Vault, or of burns at the Minter. `vm.expectRevert` may precede it.
    function sendMany(IEndpoint end, address sender, Batch memory batch) internal {
        vm.prank(sender);
        if (isVault(end)) IVault(address(end)).depositMany(0, batch);
        else IMinter(address(end)).burnMany(ASHGROVE, batch);
    }

    /// @dev One order of `burnSigned`.
    function signedBurn(uint256 key, address recipient, uint256 amount, uint32 number, uint256 validBefore)
        internal
        returns (bytes memory)
    {
        on(minter);
        Authorization memory authorization = Authorization(vm.addr(key), validBefore, minter.repairMark(), "");
        IMinter.Burn memory order = IMinter.Burn(amount, ASHGROVE, recipient, Wire.numbered(0, number));
        return bytes.concat(
            abi.encodePacked(recipient, uint40(amount), uint40(validBefore), authorization.owner, number),
            Wire.signCompact(key, minter.burnDigest(order, authorization))
        );
    }

    function lookUp(IEndpoint end, address owner, bytes32 ref) internal view returns (IReferences.Use memory) {
        return end.references().lookUp(owner, listOf(ref))[0];
    }

    function listOf(bytes32 ref) internal pure returns (bytes32[] memory refs) {
        refs = new bytes32[](1);
        refs[0] = ref;
    }

    /// @dev Adds to `queued` what was logged since `vm.recordLogs()`, and returns all of those logs.
    /// Forge also records the logs of calls that revert.
    function noteQueued() internal returns (Vm.Log[] memory logs) {
        logs = vm.getRecordedLogs();
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] != IOutbox.Queued.selector) continue;
            (, bytes28 head, bytes memory items) = abi.decode(logs[i].data, (Tally, bytes28, bytes));
            bytes[3] storage lanes = queued[chainOf(IEndpoint(logs[i].emitter))];
            uint256 lane = uint256(logs[i].topics[1]);
            lanes[lane] = bytes.concat(lanes[lane], Wire.entriesOf(head, items));
        }
    }

    // The admin

    /// @dev Schedules `call` and waits out the timelock.
    function giveNotice(IGoverned target, bytes memory call) internal {
        giveNotice(target.governance(), address(target), call);
    }

    function giveNotice(IGovernance governance, bytes memory call) internal {
        giveNotice(governance, address(governance), call);
    }

    function giveNotice(IGovernance governance, address target, bytes memory call) internal {
        vm.prank(governance.admin());
        governance.schedule(target, call);
        pass(TIMELOCK);
    }

    /// @dev Takes `call` through the timelock and makes it.
    function govern(IGoverned target, bytes memory call) internal {
        giveNotice(target, call);
        callAs(admin, address(target), call);
    }

    function govern(IGovernance governance, bytes memory call) internal {
        giveNotice(governance, call);
        callAs(admin, address(governance), call);
    }

    /// @dev Makes one call, so `vm.expectRevert` may precede it. (Forge then reports success.)
    function callAs(address caller, address target, bytes memory call) internal {
        vm.prank(caller);
        (bool ok, bytes memory reason) = target.call(call);
        assembly {
            if iszero(ok) { revert(add(reason, 32), mload(reason)) }
        }
    }

    function pause(IEndpoint end) internal {
        callAs(monitor, address(end), abi.encodeCall(IControls.pause, ()));
    }

    function resume(IEndpoint end) internal {
        callAs(admin, address(end), abi.encodeCall(IControls.resume, (end.lastPause().id, 0)));
    }

    /// @dev A repair that leaves the cursors as they are.
    function emptyPlan(IEndpoint end) internal view returns (IInbox.Repair memory plan) {
        plan.epoch = end.inbox().epoch();
        IInbox.Progress memory inbound = plan.basis[isVault(end) ? 1 : 0];
        IInbox.Progress memory outbound = plan.basis[isVault(end) ? 0 : 1];
        for (uint8 lane; lane < 3; lane++) {
            (Tally memory cursor, Tally memory sent) = (end.inbox().cursor(lane), end.outbox(lane));
            (plan.found[lane], plan.values[lane]) = (cursor.hash, cursor.value);
            plan.cursors[lane] = Position(cursor.count, cursor.hash);
            inbound.sent[lane] = Position(cursor.count, cursor.hash);
            inbound.consumed[lane] = Position(cursor.count, cursor.hash);
            outbound.sent[lane] = Position(sent.count, sent.hash);
        }
    }

    function repair(IEndpoint end, IInbox.Repair memory plan) internal {
        govern(end.inbox(), abi.encodeCall(IInbox.repair, plan));
    }

    /// @dev The call by which the admin and a quorum attest `total`.
    function shareLossCall(uint256 total) internal returns (bytes memory) {
        on(vault);
        return abi.encodeCall(IEscrow.shareLoss, (uint96(total), signAll(escrow.claimsDigest(total), QUORUM)));
    }

    /// @dev The call by which the admin and a quorum replace an end.
    function handOverCall(IEndpoint end, IEndpoint successor) internal returns (bytes memory) {
        on(end);
        bytes memory endorsements = signAll(end.handoverDigest(address(successor), FOREVER), QUORUM);
        return abi.encodeCall(IEndpoint.handOver, (address(successor), FOREVER, endorsements));
    }

    /// @dev Waits out the timelock, and makes `successor` the fixture's `vault` or `minter`.
    function handOver(IEndpoint end, IEndpoint successor) internal {
        govern(end, handOverCall(end, successor));
        _chains[address(successor)] = chainOf(end);
        if (isVault(end)) vault = IVault(address(successor));
        else minter = IMinter(address(successor));
    }

    /// @dev Moves both ends to new successors.
    function move() internal {
        (IVault nextVault, IMinter nextMinter) = deploySuccessors();
        handOver(minter, nextMinter);
        handOver(vault, nextVault);
    }

    // Signers and coordinators

    function positions(IEndpoint to) internal view returns (Position[3] memory checkpoint) {
        for (uint8 lane; lane < 3; lane++) {
            Tally memory cursor = to.inbox().cursor(lane);
            checkpoint[lane] = Position(cursor.count, cursor.hash);
        }
    }

    /// @dev The empty lanes of `from`'s ledger.
    function start(IEndpoint from) internal view returns (Position[3] memory checkpoint) {
        for (uint8 lane; lane < 3; lane++) {
            checkpoint[lane].hash = _seeds[chainOf(from)][lane];
        }
    }

    function digestOf(IEndpoint to, Position[3] memory checkpoint) internal view returns (bytes32) {
        IInbox inbox = to.inbox();
        return Wire.digest("Trestle", chainOf(to), address(inbox), Wire.hashCheckpoint(inbox.epoch(), checkpoint));
    }

    function signAll(bytes32 digest, uint256 signers) internal view returns (bytes memory signatures) {
        for (uint256 i; i < signerKeys.length; i++) {
            if (signers & (1 << i) != 0) signatures = bytes.concat(signatures, Wire.sign(signerKeys[i], digest));
        }
    }

    function attest(IEndpoint to, Position[3] memory checkpoint, uint256 signers)
        internal
        view
        returns (IDelivery.Attestation memory)
    {
        return IDelivery.Attestation(checkpoint, signAll(digestOf(to, checkpoint), signers));
    }

    /// @dev A delivery of any entries, true or forged, that follow `to`'s cursors.
    function deliveryOf(IEndpoint to, bytes[3] memory entries, uint256 signers)
        internal
        view
        returns (Delivery memory)
    {
        return deliveryFrom(to, positions(to), entries, signers);
    }

    /// @dev What honest signers and an honest coordinator make of the source's whole history, wherever the cursors are.
    function honestDelivery(IEndpoint to) internal view returns (Delivery memory) {
        return deliveryFrom(to, start(otherThan(to)), queued[chainOf(otherThan(to))], QUORUM);
    }

    function deliveryFrom(IEndpoint to, Position[3] memory from, bytes[3] memory entries, uint256 signers)
        internal
        view
        returns (Delivery memory delivery)
    {
        Position[3] memory checkpoint;
        for (uint256 lane; lane < 3; lane++) {
            checkpoint[lane] = Wire.fold(from[lane], entries[lane]);
            bytes memory segments = Wire.segmentsOf(entries[lane], delivery, isVault(to));
            delivery.runs[lane] = IDelivery.Run(0, from[lane].count, type(uint32).max, segments);
        }
        if (isVault(to) && delivery.table.length == 0) delivery.table = new bytes(20);
        delivery.attestations = new IDelivery.Attestation[](1);
        delivery.attestations[0] = attest(to, checkpoint, signers);
    }

    function callOf(IEndpoint to, Delivery memory delivery) internal view returns (bytes memory) {
        if (isVault(to)) return abi.encodeCall(IVault.deliver, (delivery.attestations, delivery.runs, delivery.table));
        return abi.encodeCall(IMinter.deliver, (delivery.attestations, delivery.runs));
    }

    /// @dev Submits in this block. It makes one call, so `vm.expectRevert` may precede it.
    function submitAs(address caller, IEndpoint to, Delivery memory delivery) internal {
        on(to);
        callAs(caller, address(to), callOf(to, delivery));
    }

    /// @dev Submits as a stranger, so many blocks later that the slot is free.
    function submit(IEndpoint to, Delivery memory delivery) internal {
        mine(12);
        submitAs(address(this), to, delivery);
    }

    /// @dev Submits a delivery that must succeed, and notes the refunds that it queues.
    function deliver(IEndpoint to, Delivery memory delivery) internal returns (Vm.Log[] memory) {
        vm.recordLogs();
        submit(to, delivery);
        return noteQueued();
    }

    function relay(IEndpoint to) internal returns (Vm.Log[] memory) {
        return deliver(to, honestDelivery(to));
    }
}
