// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../../src/interfaces/IControls.sol";
import {IGovernance} from "../../src/interfaces/IGovernance.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IOutbox} from "../../src/interfaces/IOutbox.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {CapLimits, Config, Position, Tally, Terms} from "../../src/interfaces/Types.sol";
import {Backed, Dollar, Endpoint, Minter, Vault} from "./Interfaces.sol";
import {Vm, vm} from "./Vm.sol";
import {Batch, Wire} from "./Wire.sol";

/// @notice Both ends of the bridge in one EVM, with five signers. The ledgers share a clock, and differ by chain ID:
/// call `on(end)` before calling an end directly with a signature.
abstract contract Fixture {
    uint256 internal constant ASHGROVE = 1001;
    uint256 internal constant BRINDLE = 1002;
    uint48 internal constant UNIT = 1e6;
    uint48 internal constant MAX_AMOUNT = 250_000e6;
    uint64 internal constant DAILY_CAP = 2_000_000_000e6;
    uint64 internal constant BURST_CAP = 40_000_000e6;
    uint32 internal constant CHECKPOINT_SIZE = 100;
    uint32 internal constant PAYOUT_GAS = 200_000;
    uint32 internal constant TIMELOCK = 2 days;
    /// @dev Sets of signers are bit masks over `signerKeys`.
    uint256 internal constant QUORUM = 0x07;

    uint256 internal constant ALICE_KEY = 0xa11ce;
    address internal alice = vm.addr(ALICE_KEY);
    address internal constant bob = address(0xb0b);
    address internal constant mallory = address(0xbad);
    address internal constant admin = address(0xad);
    address internal constant guardian = address(0x6a);
    address internal constant feeRecipient = address(0xfee);
    address internal constant monitor = address(0x3031);

    /// @dev In ascending order of address.
    uint256[] internal signerKeys;
    /// @dev This contract is its issuer.
    Dollar internal dollar;
    Backed internal backed;
    Vault internal vault;
    Minter internal minter;
    /// @dev Set by a test that has both a vault and its successor.
    Vault internal otherVault;
    /// @dev The packed entries that `deposit`, `burn` and `deliver` saw each end queue.
    mapping(Endpoint source => bytes[3]) internal queued;

    function setUp() public virtual {
        vm.warp(1_800_000_000);
        signerKeys = sortedKeys(1, 5);
        vm.chainId(ASHGROVE);
        dollar = Dollar(deploy("DollarToken", abi.encode(this)));
        deployBridge(address(dollar));
    }

    // Deployment

    function deploy(string memory name, bytes memory args) public returns (address deployed) {
        bytes memory code =
            bytes.concat(vm.getCode(string.concat("contracts/out/", name, ".sol/", name, ".json")), args);
        assembly {
            deployed := create(0, add(code, 32), mload(code))
            if iszero(deployed) {
                returndatacopy(0, 0, returndatasize())
                revert(0, returndatasize())
            }
        }
        vm.label(deployed, name);
    }

    function deployBridge(address lockedToken) internal {
        address nextMinter = vm.computeCreateAddress(address(this), vm.getNonce(address(this)) + 1);
        backed = Backed(vm.computeCreateAddress(nextMinter, 1));
        vm.chainId(ASHGROVE);
        vault = Vault(deployVault(config(BRINDLE, nextMinter, address(backed)), lockedToken));
        vm.chainId(BRINDLE);
        minter = Minter(deployMinter(config(ASHGROVE, address(vault), lockedToken)));
    }

    function deployVault(Config memory c, address lockedToken) public returns (address) {
        return deploy("Vault", abi.encode(c, lockedToken, PAYOUT_GAS));
    }

    function deployMinter(Config memory c) public returns (address) {
        return deploy("Minter", abi.encode(c, "Test Dollar", "tUSD"));
    }

    /// @dev Deploys a successor to `vault` and one to `minter`, which are each other's remotes.
    function deploySuccessors() internal returns (Vault nextVault, Minter nextMinter) {
        nextMinter = Minter(vm.computeCreateAddress(address(this), vm.getNonce(address(this)) + 1));
        Config memory c = config(BRINDLE, address(nextMinter), address(backed));
        c.predecessor = address(vault);
        address lockedToken = vault.token();
        vm.chainId(ASHGROVE);
        nextVault = Vault(deployVault(c, lockedToken));

        c = config(ASHGROVE, address(nextVault), lockedToken);
        c.predecessor = address(minter);
        vm.chainId(BRINDLE);
        deployMinter(c);
    }

    function config(uint256 remoteChainId, address remote, address remoteToken)
        internal
        view
        virtual
        returns (Config memory c)
    {
        (c.remoteChainId, c.remote, c.remoteToken) = (remoteChainId, remote, remoteToken);
        c.laneLimits = [1_000e6, 25_000e6, MAX_AMOUNT];
        c.confirmations = remoteChainId == BRINDLE ? [uint32(8), 16, 32] : [uint32(3), 6, 12];
        (c.checkpointSize, c.oneDeliveryPerBlock) = (CHECKPOINT_SIZE, remoteChainId != BRINDLE);
        (c.caps, c.terms) = (caps(DAILY_CAP, BURST_CAP), terms(UNIT, 0));
        (c.roles.signers, c.roles.threshold) = (addressesOf(signerKeys), 3);
        (c.roles.admin, c.roles.guardian, c.roles.timelock) = (admin, guardian, TIMELOCK);
        c.roles.monitors = new address[](1);
        c.roles.monitors[0] = monitor;
    }

    /// @dev The bucket refills in 40 s.
    function caps(uint64 daily, uint64 burst) internal pure returns (CapLimits memory) {
        return CapLimits(daily, burst, 40);
    }

    /// @dev Each lane's fee is ten times that of the one before.
    function terms(uint48 minimum, uint64 feeGwei) internal pure returns (Terms memory) {
        return Terms(minimum, [feeGwei, 10 * feeGwei, 100 * feeGwei], feeRecipient);
    }

    function sortedKeys(uint256 first, uint256 size) internal pure returns (uint256[] memory keys) {
        keys = new uint256[](size);
        for (uint256 i; i < size; i++) {
            keys[i] = first + i;
            for (uint256 j = i; j > 0 && vm.addr(keys[j]) < vm.addr(keys[j - 1]); j--) {
                (keys[j], keys[j - 1]) = (keys[j - 1], keys[j]);
            }
        }
    }

    function addressesOf(uint256[] memory keys) internal pure returns (address[] memory accounts) {
        accounts = new address[](keys.length);
        for (uint256 i; i < keys.length; i++) {
            accounts[i] = vm.addr(keys[i]);
        }
    }

    // Ledgers

    function isVault(Endpoint end) internal view returns (bool) {
        return address(end) == address(vault) || address(end) == address(otherVault);
    }

    function chainOf(Endpoint end) internal view returns (uint256) {
        return isVault(end) ? ASHGROVE : BRINDLE;
    }

    function otherThan(Endpoint end) internal view returns (Endpoint) {
        return isVault(end) ? Endpoint(minter) : Endpoint(vault);
    }

    function on(Endpoint end) internal {
        vm.chainId(chainOf(end));
    }

    function room(Endpoint end, uint256 lane) internal view returns (uint256) {
        IInbox.Allowance memory left = end.allowance();
        return left.dailyRoom[lane] < left.burstRoom[lane] ? left.dailyRoom[lane] : left.burstRoom[lane];
    }

    function isVoid(Endpoint end, uint8 lane, uint64 number) internal view returns (bool) {
        return (end.voidWords(lane, number / 256, 1)[0] >> (number % 256)) & 1 == 1;
    }

    function pass(uint256 secs) internal {
        vm.warp(vm.getBlockTimestamp() + secs);
    }

    // Users and the admin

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

    /// @dev Adds to `queued` what was logged since `vm.recordLogs()`. Forge also records the logs of calls that revert.
    function noteQueued() internal {
        Vm.Log[] memory logs = vm.getRecordedLogs();
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] != IOutbox.Queued.selector) continue;
            (, bytes memory records) = abi.decode(logs[i].data, (Tally, bytes));
            bytes[3] storage lanes = queued[Endpoint(logs[i].emitter)];
            uint256 lane = uint256(logs[i].topics[1]);
            lanes[lane] = bytes.concat(lanes[lane], Wire.entriesOf(records));
        }
    }

    /// @dev Schedules `call` and waits out the timelock.
    function giveNotice(Endpoint end, bytes memory call) internal {
        giveNotice(end.governance(), address(end), call);
    }

    function giveNotice(IGovernance roles, bytes memory call) internal {
        giveNotice(roles, address(roles), call);
    }

    function giveNotice(IGovernance roles, address target, bytes memory call) internal {
        vm.prank(roles.admin());
        roles.schedule(target, call);
        pass(TIMELOCK);
    }

    /// @dev Takes `call` through the timelock and makes it.
    function govern(Endpoint end, bytes memory call) internal {
        giveNotice(end, call);
        callAs(admin, end, call);
    }

    function govern(IGovernance roles, bytes memory call) internal {
        giveNotice(roles, call);
        callAs(admin, address(roles), call);
    }

    /// @dev Makes one call, so `vm.expectRevert` may precede it. (Forge then reports success.)
    function callAs(address caller, Endpoint end, bytes memory call) internal {
        callAs(caller, address(end), call);
    }

    function callAs(address caller, address target, bytes memory call) internal {
        vm.prank(caller);
        (bool ok, bytes memory reason) = target.call(call);
        assembly {
            if iszero(ok) { revert(add(reason, 32), mload(reason)) }
        }
    }

    function resume(Endpoint end) internal {
        callAs(admin, end, abi.encodeCall(IControls.resume, (end.status().lastPause.id, 0)));
    }

    /// @dev A repair that leaves the cursors as they are.
    function emptyPlan(Endpoint end) internal view returns (IInbox.Repair memory plan) {
        plan.epoch = end.epoch();
        (Tally[3] memory cursors, Tally[3] memory sent) = (end.cursors(), end.outbox());
        IInbox.Progress memory inbound = plan.basis[isVault(end) ? 1 : 0];
        IInbox.Progress memory outbound = plan.basis[isVault(end) ? 0 : 1];
        for (uint256 lane; lane < 3; lane++) {
            plan.found[lane] = cursors[lane].hash;
            plan.cursors[lane] = Position(cursors[lane].count, cursors[lane].hash);
            plan.values[lane] = cursors[lane].value;
            inbound.sent[lane] = Position(cursors[lane].count, cursors[lane].hash);
            inbound.consumed[lane] = Position(cursors[lane].count, cursors[lane].hash);
            outbound.sent[lane] = Position(sent[lane].count, sent[lane].hash);
        }
    }

    /// @dev The calldata of a repair that voids no debt and asks for no backing.
    function repairCall(Endpoint end, IInbox.Repair memory plan) internal view returns (bytes memory) {
        if (isVault(end)) return abi.encodeCall(IVault.repair, (plan, new IVault.Debt[](0), 0));
        return abi.encodeCall(IMinter.repair, plan);
    }

    // Signers and coordinators

    function positions(Endpoint to) internal view returns (Position[3] memory checkpoint) {
        Tally[3] memory cursors = to.cursors();
        for (uint256 lane; lane < 3; lane++) {
            checkpoint[lane] = Position(cursors[lane].count, cursors[lane].hash);
        }
    }

    function digestOf(Endpoint to, Position[3] memory checkpoint) internal view returns (bytes32) {
        return Wire.digest("Trestle", chainOf(to), address(to), Wire.hashCheckpoint(to.epoch(), checkpoint));
    }

    function signAll(bytes32 digest, uint256 signers) internal view returns (bytes memory signatures) {
        for (uint256 i; i < signerKeys.length; i++) {
            if (signers & (1 << i) != 0) signatures = bytes.concat(signatures, Wire.sign(signerKeys[i], digest));
        }
    }

    function attest(Endpoint to, Position[3] memory checkpoint, uint256 signers)
        internal
        view
        returns (IInbox.Attestation memory)
    {
        return IInbox.Attestation(checkpoint, signAll(digestOf(to, checkpoint), signers));
    }

    /// @dev A batch of any entries, true or forged, that follow `to`'s cursors.
    function batchOf(Endpoint to, bytes[3] memory entries, uint256 signers) internal view returns (Batch memory batch) {
        Position[3] memory checkpoint = positions(to);
        for (uint256 lane; lane < 3; lane++) {
            checkpoint[lane] = Wire.fold(checkpoint[lane], entries[lane]);
            batch.runs[lane].entries = entries[lane];
        }
        batch.attestations = new IInbox.Attestation[](1);
        batch.attestations[0] = attest(to, checkpoint, signers);
    }

    /// @dev What honest signers and an honest coordinator make of the source's whole history, wherever the cursors are.
    function honestBatch(Endpoint to) internal view returns (Batch memory batch) {
        Endpoint from = otherThan(to);
        Position[3] memory checkpoint;
        for (uint8 lane; lane < 3; lane++) {
            checkpoint[lane] = Wire.fold(start(from, lane), queued[from][lane]);
            batch.runs[lane].entries = queued[from][lane];
        }
        batch.attestations = new IInbox.Attestation[](1);
        batch.attestations[0] = attest(to, checkpoint, QUORUM);
    }

    /// @dev An empty lane of `from`'s outbox.
    function start(Endpoint from, uint8 lane) internal view returns (Position memory) {
        Endpoint to = otherThan(from);
        return Position(0, keccak256(abi.encode(chainOf(from), from, chainOf(to), to, lane)));
    }

    /// @dev Submits in a new block. It makes one call, so `vm.expectRevert` may precede it.
    function submit(Endpoint to, Batch memory batch) internal {
        on(to);
        vm.roll(vm.getBlockNumber() + 1);
        to.deliver(batch.attestations, batch.runs);
    }

    /// @dev Submits a batch that must succeed, and notes the refunds that it queues.
    function deliver(Endpoint to, Batch memory batch) internal {
        vm.recordLogs();
        submit(to, batch);
        noteQueued();
    }

    function relay(Endpoint to) internal {
        deliver(to, honestBatch(to));
    }
}
