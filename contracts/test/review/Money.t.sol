// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {IControls} from "../../src/interfaces/IControls.sol";
import {IDelivery} from "../../src/interfaces/IDelivery.sol";
import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IOutbox} from "../../src/interfaces/IOutbox.sol";
import {IReferences} from "../../src/interfaces/IReferences.sol";
import {ISponsor} from "../../src/interfaces/ISponsor.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Authorization, BURN, DEPOSIT, REFUND, Tally} from "../../src/interfaces/Types.sol";
import {AwkwardToken} from "../support/AwkwardToken.sol";
import {Circle, FiatToken} from "../support/Circle.sol";
import {Fixture} from "../support/Fixture.sol";
import {err, Vm, vm} from "../support/Vm.sol";
import {Delivery, Entry, Wire} from "../support/Wire.sol";

/// @notice Attempts to be paid twice, to change what was signed, or to choose an outcome.
abstract contract MoneyTest is Fixture {
    uint256 private _seed;

    function sow(uint256 seed) internal {
        _seed = seed;
    }

    function below(uint256 limit) internal returns (uint256) {
        return (_seed = uint256(keccak256(abi.encode(_seed)))) % limit;
    }

    function attempt(address caller, address target, bytes memory call) internal returns (bool ok) {
        vm.prank(caller);
        (ok,) = target.call(call);
    }

    function burnForCall(uint256 amount, bytes32 ref) internal returns (bytes memory) {
        on(minter);
        IMinter.Burn memory order = IMinter.Burn(amount, ASHGROVE, bob, ref);
        Authorization memory authorization = Authorization(alice, FOREVER, 0, "");
        authorization.signature = Wire.sign(ALICE_KEY, minter.burnDigest(order, authorization));
        return abi.encodeCall(IMinter.burnFor, (order, authorization));
    }
}

/// @notice Random numbers by random paths, against a plain record of each number.
contract PayingOnceByAnyPathTest is MoneyTest {
    enum Path {
        Burn,
        Sponsored,
        Signed,
        Cancel,
        Batch,
        Instant
    }

    ISponsor private _sponsor;
    uint144 private _series;
    uint256 private _highest;
    mapping(uint256 number => IReferences.State) private _states;
    mapping(uint256 number => uint256) private _usedIn;
    /// @dev What the logs of each block give as `usedBefore`.
    mapping(uint256 blockNumber => uint256) private _usedBefore;

    function setUp() public override {
        super.setUp();
        _sponsor = ISponsor(deploy("Sponsor", ""));
        back(alice, MAX_AMOUNT);
    }

    /// forge-config: default.fuzz.runs = 16
    function testASeriesPaysEachNumberOnceAndItsLogsLeadToThePayment(uint256 seed) public {
        _series = 9;
        play(seed, 64);
    }

    /// forge-config: default.fuzz.runs = 16
    function testAWindowPaysEachNumberOnceAndItsLogsLeadToThePayment(uint256 seed) public {
        play(seed, 127);
    }

    /// @dev It is external so that its memory is freed.
    function step() external {
        mine(1);
        Path path = Path(below(6));
        if (path == Path.Signed && _series != 0) path = Path.Burn;
        uint256 count = path < Path.Batch ? 1 : 1 + below(below(8) == 0 && _series != 0 ? 300 : 4);
        uint256 first = pick();
        bool isFree = true;
        for (uint256 i; i < count; i++) {
            if (expected(first + i) != IReferences.State.Unused) isFree = false;
        }
        if (_series == 0 && first > _highest + 64) isFree = false;

        uint256 balance = backed.balanceOf(alice);
        vm.recordLogs();
        send(path, first, count);
        vm.assertEq(balance - backed.balanceOf(alice), isFree && path != Path.Cancel ? count * UNIT : 0, "paid");
        if (!isFree) return;

        _usedBefore[vm.getBlockNumber()] = usedBeforeIn(vm.getRecordedLogs());
        for (uint256 number = first; number < first + count; number++) {
            _states[number] = path == Path.Cancel ? IReferences.State.Cancelled : IReferences.State.Paid;
            _usedIn[number] = vm.getBlockNumber();
            if (number > _highest) _highest = number;
        }
    }

    function check(uint256 number, uint256 mostBlocks) external view {
        IReferences.Use memory use = lookUp(minter, alice, Wire.numbered(_series, uint48(number)));
        vm.assertEq(uint8(use.state), uint8(expected(number)), "state");
        if (use.state != IReferences.State.Paid) return;
        uint256 blocks = 1;
        for (uint256 found = use.searchFrom; found != _usedIn[number]; found = _usedBefore[found]) {
            vm.assertLe(++blocks, mostBlocks, "blocks to search");
        }
    }

    function play(uint256 seed, uint256 mostBlocks) private {
        sow(seed);
        for (uint256 i; i < 160; i++) {
            if (i == 80) move();
            this.step();
        }
        for (uint256 number; number < _highest + 3; number += 1 + below(3)) {
            this.check(number, mostBlocks);
        }
    }

    function pick() private returns (uint256) {
        uint256 choice = below(8);
        if (choice < 3) return _highest + 1;
        if (choice == 3) return _highest + below(_series == 0 ? 70 : 400);
        return _highest - below(1 + (_series == 0 && _highest > 70 ? 70 : _highest));
    }

    function expected(uint256 number) private view returns (IReferences.State state) {
        state = _states[number];
        bool isBehind = _series == 0 && number + 64 <= _highest;
        if (isBehind && state != IReferences.State.Cancelled) return IReferences.State.Expired;
    }

    function send(Path path, uint256 first, uint256 count) private {
        bytes32 ref = Wire.numbered(_series, uint48(first));
        bytes memory payments;
        for (uint256 i; i < count; i++) {
            payments = bytes.concat(payments, Wire.payment(bob, UNIT));
        }
        if (path == Path.Burn) {
            attempt(alice, address(minter), abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, bob, ref)));
        } else if (path == Path.Sponsored) {
            ISponsor.Order[] memory twice = new ISponsor.Order[](2);
            twice[0] = twice[1] = ISponsor.Order(address(minter), 0, 500_000, burnForCall(UNIT, ref));
            _sponsor.submit(twice);
        } else if (path == Path.Signed) {
            bytes memory order = signedBurn(ALICE_KEY, bob, UNIT, uint32(first), FOREVER);
            minter.burnSigned([bytes.concat(order, order), order, ""]);
        } else if (path == Path.Cancel) {
            attempt(alice, address(minter.references()), abi.encodeCall(IReferences.cancel, (listOf(ref), 0)));
        } else if (path == Path.Batch) {
            attempt(alice, address(minter), abi.encodeCall(IMinter.burnMany, (ASHGROVE, batchOf(ref, payments))));
        } else {
            attempt(alice, address(minter), abi.encodeCall(IMinter.payMany, batchOf(ref, payments)));
        }
    }

    function usedBeforeIn(Vm.Log[] memory logs) private pure returns (uint256 usedBefore) {
        for (uint256 i; i < logs.length; i++) {
            bytes32 topic = logs[i].topics[0];
            if (topic == IOutbox.Queued.selector) {
                (,, bytes memory items) = abi.decode(logs[i].data, (Tally, bytes28, bytes));
                usedBefore = Wire.read(items, items.length - 5, 5);
            } else if (topic == IMinter.Paid.selector || topic == IReferences.Cancelled.selector) {
                (, usedBefore) = abi.decode(logs[i].data, (bytes32, uint64));
            }
        }
    }
}

contract SignedOrdersTest is MoneyTest {
    function setUp() public override {
        super.setUp();
        back(alice, MAX_AMOUNT);
    }

    function testNoBitOfASignedBurnCanBeChanged() public {
        bytes memory order = signedBurn(ALICE_KEY, bob, 100e6, 1, 1_900_000_000);
        for (uint256 bit; bit < order.length * 8; bit++) {
            order[bit / 8] ^= bytes1(uint8(1 << bit % 8));
            vm.assertEq(minter.burnSigned([order, order, order]), 0);
            order[bit / 8] ^= bytes1(uint8(1 << bit % 8));
        }
        vm.assertEq(minter.burnSigned([order, order, order]), 1);
    }

    function testASignedBurnIsGoodOnOneChainAndAtOneEnd() public {
        bytes memory order = signedBurn(ALICE_KEY, bob, UNIT, 1, FOREVER);
        bytes memory call = burnForCall(UNIT, "a text");
        vm.chainId(BRINDLE + 1);
        expectRefused(order, call);
        move();
        expectRefused(order, call);
    }

    /// @dev Some precompiles answer any call, and one repeats it, selector included.
    function testNobodyCanSignForAPrecompileOrForZero() public {
        for (uint160 owner; owner <= 4; owner++) {
            if (owner != 0) callAs(alice, address(backed), abi.encodeCall(backed.transfer, (address(owner), UNIT)));
            vm.expectRevert(err(IReferences.BadAuthorization.selector, address(owner)));
            minter.burnFor(
                IMinter.Burn(UNIT, ASHGROVE, bob, 0), Authorization(address(owner), FOREVER, 0, new bytes(65))
            );
            bytes memory order = abi.encodePacked(bob, uint40(UNIT), uint40(FOREVER), owner, uint32(1), new bytes(64));
            vm.assertEq(minter.burnSigned([order, "", ""]), 0);
        }
    }

    /// @dev The permanent contracts never stop trusting the first end to send, so its own code has to refuse.
    function testTheFirstEndsSendNothingOnceTheyHaveHandedOver() public {
        bytes32 ref = Wire.numbered(0, 1);
        bytes memory payment = Wire.payment(bob, UNIT);
        IVault.Deposit memory order = IVault.Deposit(bob, UNIT, 0, ref);
        bytes[8] memory calls = [
            abi.encodeCall(IVault.deposit, order),
            abi.encodeCall(IVault.depositMany, (0, batchOf(ref, payment))),
            abi.encodeCall(IVault.depositFor, (order, Authorization(alice, FOREVER, 0, ""), new bytes(65))),
            abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, bob, ref)),
            abi.encodeCall(IMinter.burnMany, (ASHGROVE, batchOf(ref, payment))),
            abi.encodeCall(IMinter.payMany, batchOf(ref, payment)),
            abi.encodeCall(IMinter.burnSigned, ([signedBurn(ALICE_KEY, bob, UNIT, 1, FOREVER), "", ""])),
            burnForCall(UNIT, ref)
        ];
        address[2] memory retired = [address(vault), address(minter)];
        move();
        for (uint256 i; i < calls.length; i++) {
            vm.expectRevert(err(IControls.WrongPhase.selector, uint8(IControls.Phase.Retired)));
            callAs(alice, retired[i < 3 ? 0 : 1], calls[i]);
        }
    }

    function expectRefused(bytes memory order, bytes memory call) private {
        vm.assertEq(minter.burnSigned([order, "", ""]), 0);
        vm.expectRevert(err(IReferences.BadAuthorization.selector, alice));
        callAs(mallory, address(minter), call);
    }
}

/// @notice A submitter chooses the limits, the overlap, the bytes and the gas. None may change what an entry comes to.
contract SubmitterTest is MoneyTest, Circle {
    uint256 private constant PEOPLE = 6;

    /// @dev The first two are blocked on both ledgers.
    function person(uint256 index) private pure returns (address) {
        return address(bytes20(keccak256(abi.encode(index))));
    }

    function setUp() public override {
        super.setUp();
        dollar.mint(address(escrow), 1e18);
        for (uint256 i; i < 2; i++) {
            dollar.blacklist(person(i));
            callAs(admin, address(mint), abi.encodeCall(mint.setRefused, (person(i), true)));
        }
    }

    /// forge-config: default.fuzz.runs = 12
    function testAnyCutsOfReleasesPayEachOnce(uint256 seed) public {
        cutAnyhow(vault, seed);
    }

    /// forge-config: default.fuzz.runs = 12
    function testAnyCutsOfDepositsMintOrRefundEachOnce(uint256 seed) public {
        cutAnyhow(minter, seed);
    }

    /// forge-config: default.fuzz.runs = 6
    function testAnyCutsOfDepositsMintOrRefundEachOnceWithFiatToken(uint256 seed) public {
        FiatToken fiat = deployFiatToken();
        deployBridge(address(dollar), address(fiat));
        startLanes();
        fiat.configureMinter(address(mint), type(uint256).max);
        fiat.blacklist(person(0));
        callAs(admin, address(mint), abi.encodeCall(mint.setRefused, (person(1), true)));
        cutAnyhow(minter, seed);
    }

    function testNoChangedByteOfADeliveryChangesWhatAnEntryComesTo() public {
        for (uint256 side; side < 2; side++) {
            IEndpoint to = side == 0 ? IEndpoint(vault) : IEndpoint(minter);
            bytes[3] memory entries;
            for (uint256 i = 1; i <= 3; i++) {
                entries[0] = bytes.concat(entries[0], Wire.pack(entryTo(to, person(i), i * UNIT)));
            }
            bytes memory call = callOf(to, deliveryOf(to, entries, QUORUM));
            for (uint256 i; i < call.length * 2; i++) {
                uint256 before = vm.snapshotState();
                call[i / 2] ^= bytes1(i % 2 == 0 ? 0x01 : 0xe0);
                this.deliverChanged(to, call, entries);
                call[i / 2] ^= bytes1(i % 2 == 0 ? 0x01 : 0xe0);
                vm.revertToState(before);
            }
        }
    }

    function testNoLimitOnGasMakesADebtOfAGoodPayout() public {
        AwkwardToken token = useAwkwardToken();
        token.setToil(PAYOUT_GAS - 50_000);
        token.setCeiling(UNIT); // So the row is refused, and each of its entries is tried.
        bytes memory entry = Wire.pack(entryTo(vault, bob, UNIT));
        bytes memory call = callOf(vault, deliveryOf(vault, [bytes.concat(entry, entry), "", ""], QUORUM));
        bool ok;
        for (uint256 gas = 100_000; !ok; gas += 3_000) {
            vm.assertLe(gas, 2_000_000);
            (ok,) = address(vault).call{gas: gas}(call);
        }
        vm.assertEq(token.balanceOf(bob), 2 * UNIT);
        vm.assertEq(escrow.totalOwed(), 0);
    }

    function testATokensHookCannotEnterTheVaultDuringAPayout() public {
        AwkwardToken token = useAwkwardToken();
        govern(escrow, abi.encodeCall(IEscrow.setPayoutRules, IEscrow.PayoutRules(2_000_000, true)));
        for (uint256 i; i < 3; i++) {
            Delivery memory delivery = deliveryOf(vault, [Wire.pack(entryTo(vault, bob, UNIT)), "", ""], QUORUM);
            bytes[3] memory hooks = [
                callOf(vault, delivery),
                abi.encodeCall(IVault.payDebt, bob),
                abi.encodeCall(IVault.deposit, IVault.Deposit(bob, UNIT, 0, 0))
            ];
            token.setHook(address(vault), hooks[i]);
            submit(vault, delivery);
            vm.assertEq(token.hookError(), ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector);
        }
        vm.assertEq(token.balanceOf(bob), 3 * UNIT);
    }

    /// @dev These two and `expand` are external so that their memory is freed.
    function deliverChanged(IEndpoint to, bytes memory call, bytes[3] memory entries) external {
        on(to);
        (bool ok,) = address(to).call{gas: 5_000_000}(call);
        if (!ok) return;
        entries[0] = Wire.slice(entries[0], 0, to.inbox().cursor(0).count);
        expectSettled(to, entries);
    }

    function deliverSome(IEndpoint to, Delivery memory delivery, bytes[3] memory entries) external returns (bool done) {
        pass(below(30));
        for (uint256 lane; lane < 3; lane++) {
            delivery.runs[lane].limit = uint32(below(300));
        }
        mine(12);
        vm.recordLogs();
        on(to);
        (bool ok, bytes memory reason) = address(to).call(callOf(to, delivery));
        if (!ok) vm.assertEq(reason, err(IDelivery.NothingDelivered.selector));
        expectTrueLogs(to, noteQueued(), delivery.table, entries);
        done = true;
        for (uint8 lane; lane < 3; lane++) {
            if (to.inbox().cursor(lane).count < Wire.count(entries[lane])) done = false;
        }
    }

    /// @dev Mixed entries, some of them void, under a burst cap that stops the lanes again and again.
    function cutAnyhow(IEndpoint to, uint256 seed) private {
        sow(seed);
        IInbox.Repair memory plan = emptyPlan(to);
        plan.voids = new IInbox.VoidWord[](2);
        plan.voids[0] = IInbox.VoidWord(0, uint64(below(2)), below(type(uint256).max) & below(type(uint256).max));
        plan.voids[1] = IInbox.VoidWord(1, 0, 1 << below(40));
        pause(to);
        repair(to, plan);
        resume(to);
        callAs(admin, address(to.inbox()), abi.encodeCall(IInbox.lowerCaps, caps(DAILY_CAP, 300_000e6)));

        bytes[3] memory entries =
            [randomEntries(to, 0, 250 + below(300)), randomEntries(to, 1, 40), randomEntries(to, 2, 4)];
        Delivery memory delivery = deliveryOf(to, entries, QUORUM);
        for (uint256 round; !this.deliverSome(to, delivery, entries); round++) {
            vm.assertLe(round, 200, "no lane is stuck");
        }
        expectSettled(to, entries);
    }

    function randomEntries(IEndpoint to, uint8 lane, uint256 count) private returns (bytes memory entries) {
        uint256 least = lane == 0 ? 1 : to.laneLimit(lane - 1) + 1;
        uint256 most = to.laneLimit(lane);
        Entry memory entry = entryTo(to, bob, 0);
        entries = new bytes(count * Wire.ENTRY_SIZE);
        for (uint256 i; i < count; i++) {
            if (below(6) == 0) {
                entry = entryTo(to, bob, 0);
                if (isVault(to) && below(2) == 0) (entry.kind, entry.sender) = (REFUND, mallory);
                if (!isVault(to) && below(3) == 0) entry.detail = 1; // It has expired.
            }
            entry.recipient = person(below(PEOPLE));
            entry.amount = uint40([least, most, least + below(most - least)][below(3)]);
            bytes memory packed = Wire.pack(entry);
            Wire.write(entries, i * Wire.ENTRY_SIZE, 26, Wire.read(packed, 0, 26));
            Wire.write(entries, i * Wire.ENTRY_SIZE + 26, 25, Wire.read(packed, 26, 25));
        }
    }

    function entryTo(IEndpoint to, address recipient, uint256 amount) private view returns (Entry memory) {
        if (isVault(to)) return Entry(BURN, address(0), 0, recipient, uint40(amount));
        return Entry(DEPOSIT, alice, uint40(FOREVER), recipient, uint40(amount));
    }

    function isCredited(Entry memory entry) private pure returns (bool) {
        return entry.recipient != person(0) && entry.recipient != person(1) && entry.detail != 1;
    }

    function expectSettled(IEndpoint to, bytes[3] memory entries) private view {
        uint256[PEOPLE] memory credited;
        uint256 uncredited;
        for (uint8 lane; lane < 3; lane++) {
            for (uint64 i; i < Wire.count(entries[lane]); i++) {
                Entry memory entry = Wire.entryAt(entries[lane], i);
                if (isVoid(to, lane, i + 1)) continue;
                if (!isCredited(entry)) uncredited += entry.amount;
                for (uint256 p; p < PEOPLE && isCredited(entry); p++) {
                    if (entry.recipient == person(p)) credited[p] += entry.amount;
                }
            }
        }
        uint256 total;
        for (uint256 p; p < PEOPLE; p++) {
            vm.assertEq((isVault(to) ? dollar : backed).balanceOf(person(p)), credited[p], "credited");
            total += credited[p];
        }
        uint256 refunded = to.outbox(0).value + to.outbox(1).value + to.outbox(2).value;
        vm.assertEq(isVault(to) ? escrow.totalOwed() : refunded, uncredited, "parked or refunded");
        vm.assertEq(isVault(to) ? 1e18 - escrow.held() : backed.totalSupply(), total, "nobody else was paid");
        vm.assertEq(to.inbox().carriedOut(), total + uncredited, "carried out");
    }

    function expectTrueLogs(IEndpoint to, Vm.Log[] memory logs, bytes memory table, bytes[3] memory entries)
        private
        view
    {
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] != IDelivery.Delivered.selector) continue;
            uint8 lane = uint8(uint256(logs[i].topics[1]));
            expectTrueLog(to, lane, logs[i].data, table, entries[lane]);
        }
    }

    function expectTrueLog(IEndpoint to, uint8 lane, bytes memory data, bytes memory table, bytes memory entries)
        private
        view
    {
        (Tally memory previous, uint256 voided, uint256 uncredited,, bytes memory logged) =
            abi.decode(data, (Tally, uint256, uint256, bytes32, bytes));
        logged = this.expand(logged, table);
        vm.assertEq(logged, Wire.slice(entries, previous.count, previous.count + Wire.count(logged)));
        for (uint64 i; i < Wire.count(logged); i++) {
            if (isVoid(to, lane, previous.count + i + 1)) voided ^= uint256(1) << i;
            else if (!isCredited(Wire.entryAt(logged, i))) uncredited ^= uint256(1) << i;
        }
        vm.assertEq(voided | uncredited, 0, "the masks");
    }

    function expand(bytes memory segments, bytes memory table) external pure returns (bytes memory) {
        return Wire.expand(segments, table);
    }

    function useAwkwardToken() private returns (AwkwardToken token) {
        deployBridge(address(token = new AwkwardToken()));
        startLanes();
        token.mint(address(escrow), 1e18);
        on(vault);
    }
}
