// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGovernance} from "../../src/interfaces/IGovernance.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Authorization, BURN, DEPOSIT, Position, Tally} from "../../src/interfaces/Types.sol";
import {Endpoint} from "../support/Interfaces.sol";
import {vm} from "../support/Vm.sol";
import {Wire} from "../support/Wire.sol";
import {Books} from "./Books.sol";

/// @notice The actions of users, their relayers, the dollar's issuer, the admin and the clock.
abstract contract Users is Books {
    uint256 internal constant USERS = 4;
    uint256 private constant FIRST_USER_KEY = 0x1000;
    uint256 private constant OPENING_BALANCE = 100_000_000e6;
    uint256 private constant NEVER = 1 << 40;

    /// @dev All that honest signers have attested of each end's outbox. Every action is one height.
    mapping(Endpoint source => Position[3][]) internal checkpoints;

    /// @dev An action makes its choices from one fuzzed number, and chooses only what makes sense.
    modifier action(uint256 seed) {
        dice = seed;
        _;
        signOutboxes();
    }

    function setUp() public virtual override {
        super.setUp();
        (dailyCap[vault], dailyCap[minter]) = (LOW_DAILY_CAP, LOW_DAILY_CAP);
        for (uint256 i; i < USERS; i++) {
            fund(user(i), OPENING_BALANCE);
            dollar.mint(address(vault), OPENING_BALANCE);
            vm.prank(address(minter));
            backed.mint(user(i), OPENING_BALANCE);
        }
        signOutboxes();
    }

    function deposits(uint256 seed) public action(seed) {
        uint256 from = unblockedUser();
        IVault.Deposit[] memory orders = new IVault.Deposit[](draw(1, 4));
        for (uint256 i; i < orders.length; i++) {
            orders[i] = depositOrder(from);
        }
        if (orders.length == 1) {
            if (vault.references().historyOf(user(from)).batches != 0) orders[0].ref = 0;
            must(user(from), vault, abi.encodeCall(IVault.deposit, (orders[0])));
        } else {
            must(
                user(from),
                vault,
                abi.encodeCall(IVault.depositMany, (orders, vault.references().sequenceOf(user(from))))
            );
        }
    }

    function burns(uint256 seed) public action(seed) {
        uint256 from = draw(0, USERS - 1);
        IMinter.Burn[] memory orders = new IMinter.Burn[](draw(1, 4));
        for (uint256 i; i < orders.length; i++) {
            orders[i] = burnOrder(from);
        }
        if (orders.length == 1) {
            if (minter.references().historyOf(user(from)).batches != 0) orders[0].ref = 0;
            must(user(from), minter, abi.encodeCall(IMinter.burn, (orders[0])));
        } else {
            must(
                user(from),
                minter,
                abi.encodeCall(IMinter.burnMany, (orders, minter.references().sequenceOf(user(from))))
            );
        }
    }

    function relayedDeposit(uint256 seed) public action(seed) {
        uint256 from = unblockedUser();
        IVault.Deposit memory order = depositOrder(from);
        on(vault);
        Authorization memory a = authorization(vault, from);
        bytes32 digest = vault.depositDigest(order, a);
        a.signature = Wire.sign(FIRST_USER_KEY + from, digest);
        bytes memory funds =
            oneIn(2) ? bytes("") : Wire.sign(FIRST_USER_KEY + from, receiveDigest(a.owner, order.amount, digest));
        bytes memory signed = abi.encodeCall(IVault.depositFor, (order, a, funds));
        order.recipient = mallory;
        relayCrookedly(vault, signed, abi.encodeCall(IVault.depositFor, (order, a, funds)));
    }

    function relayedBurn(uint256 seed) public action(seed) {
        uint256 from = draw(0, USERS - 1);
        IMinter.Burn memory order = burnOrder(from);
        on(minter);
        Authorization memory a = authorization(minter, from);
        a.signature = Wire.sign(FIRST_USER_KEY + from, minter.burnDigest(order, a));
        bytes memory signed = abi.encodeCall(IMinter.burnFor, (order, a));
        order.recipient = mallory;
        relayCrookedly(minter, signed, abi.encodeCall(IMinter.burnFor, (order, a)));
    }

    /// @dev Changes whom each ledger refuses, and has debts collected. The first user is never blocked.
    function changeLists(uint256 seed) public action(seed) {
        address account = user(draw(1, USERS - 1));
        if (dollar.isBlacklisted(account)) unblockAndPay(account);
        else dollar.blacklist(account);
        must(admin, minter, abi.encodeCall(IMinter.setRefused, (anyUser(), oneIn(2))));
    }

    function gift(uint256 seed) public action(seed) {
        uint256 amount = draw(1, MAX_AMOUNT);
        dollar.mint(address(vault), amount);
        gifts += amount;
    }

    function changeDailyCap(uint256 seed) public action(seed) {
        Endpoint end = anyEnd();
        uint64 cap = uint64(draw(6, 14) * LOW_DAILY_CAP / 10);
        if (cap <= dailyCap[end]) must(admin, end, abi.encodeCall(end.lowerCaps, caps(cap, LOW_BURST_CAP)));
        else govern(end, abi.encodeCall(end.setCaps, caps(cap, LOW_BURST_CAP)));
        dailyCap[end] = cap;
    }

    /// @dev Whoever has stolen the admin's key schedules what would give it everything, and the guardian cancels that.
    function stealTheAdminKey(uint256 seed) public action(seed) {
        Endpoint end = anyEnd();
        IGovernance roles = end.governance();
        (address target, bytes memory call) = oneIn(2)
            ? (address(end), abi.encodeCall(end.setCaps, caps(type(uint64).max, type(uint64).max)))
            : (address(roles), abi.encodeCall(roles.setSigners, (addressesOf(sortedKeys(100, 3)), 3)));
        callAs(admin, address(roles), abi.encodeCall(roles.schedule, (target, call)));
        if (oneIn(2)) callAs(guardian, address(roles), abi.encodeCall(roles.cancelAll, ()));
        if (oneIn(4) && roles.status().scheduled.length == 0) pass(TIMELOCK);

        vm.prank(admin);
        (bool changed,) = target.call(call);
        if (changed) breach[4] = "P4: a change that was cancelled or not yet ready took effect";
        callAs(guardian, address(roles), abi.encodeCall(roles.cancelAll, ()));
    }

    /// @dev Favours the moments where a limiter goes wrong: the edges of clock hours, and a day after a spend.
    function wait(uint256 seed) public action(seed) {
        uint256 time = vm.getBlockTimestamp();
        uint256 choice = draw(0, 5);
        if (choice < 2) return pass(draw(1, 60));
        if (choice == 2) return pass(draw(1, 30 hours));
        if (choice == 3) return pass(1 hours - time % 1 hours - draw(0, 1));
        waitForRollover(anyEnd());
    }

    /// @dev To the first second at which the last spend has aged out, or would have with one bucket too few.
    function waitForRollover(Endpoint end) internal {
        Spend[] storage list = spends[end];
        if (list.length == 0) return;
        uint256 dayLater = (list[list.length - 1].time / 1 hours + draw(24, 25)) * 1 hours;
        if (dayLater > vm.getBlockTimestamp()) vm.warp(dayLater);
    }

    function user(uint256 index) internal pure returns (address) {
        return vm.addr(FIRST_USER_KEY + index);
    }

    function anyUser() internal returns (address) {
        return user(draw(0, USERS - 1));
    }

    function anyEnd() internal returns (Endpoint) {
        return oneIn(2) ? Endpoint(vault) : Endpoint(minter);
    }

    /// @dev The top lane half of the time, so that the caps bind.
    function anyLane() internal returns (uint8) {
        return oneIn(2) ? 2 : uint8(draw(0, 1));
    }

    function unblockAndPay(address account) internal {
        dollar.unBlacklist(account);
        if (debt[account] == 0) return;
        bytes4 expected = room(vault, Wire.laneOf(debt[account])) == 0 ? IVault.CapsSpent.selector : bytes4(0);
        bytes4 refusal = attempt(mallory, vault, abi.encodeCall(IVault.payDebt, (account)), gasleft());
        if (refusal != expected) surprise = "a debt was paid without room under the caps, or refused with room";
    }

    function signOutboxes() internal {
        signOutbox(vault);
        signOutbox(minter);
    }

    function signOutbox(Endpoint source) private {
        Tally[3] memory lanes = source.outbox();
        Position[3][] storage list = checkpoints[source];
        bool grew = list.length == 0;
        for (uint256 lane; lane < 3 && !grew; lane++) {
            grew = lanes[lane].count > list[list.length - 1][lane].count;
        }
        if (!grew) return;

        Position[3] storage checkpoint = list.push();
        for (uint256 lane; lane < 3; lane++) {
            checkpoint[lane] = Position(lanes[lane].count, lanes[lane].hash);
        }
    }

    /// @dev The relayer tries the order with itself as recipient, sends it as it was signed, and then tries it again.
    function relayCrookedly(Endpoint to, bytes memory signed, bytes memory diverted) private {
        vm.assertTrue(attempt(mallory, to, diverted, gasleft()) != 0, "a relayer changed the recipient");
        must(mallory, to, signed);
        vm.assertTrue(attempt(mallory, to, signed, gasleft()) != 0, "a relayer replayed an order");
    }

    function depositOrder(uint256 from) private returns (IVault.Deposit memory order) {
        order.recipient = anyUser();
        order.amount = open(DEPOSIT, user(from), order.recipient, anyLane());
        order.lifetime = [uint32(15 minutes), 1 hours, 30 days][draw(0, 2)];
        order.ref = bytes32(order.amount);
        transfers[order.amount].deadline = uint40(vm.getBlockTimestamp() + order.lifetime);
    }

    function burnOrder(uint256 from) private returns (IMinter.Burn memory) {
        address recipient = anyUser();
        uint256 amount = open(BURN, user(from), recipient, anyLane());
        return IMinter.Burn({chainId: ASHGROVE, recipient: recipient, amount: amount, ref: bytes32(amount)});
    }

    function unblockedUser() private returns (uint256 index) {
        index = draw(0, USERS - 1);
        if (dollar.isBlacklisted(user(index))) index = 0;
    }

    function authorization(Endpoint end, uint256 owner) private view returns (Authorization memory) {
        return Authorization(user(owner), NEVER, end.references().historyOf(user(owner)).batches, "");
    }

    function receiveDigest(address owner, uint256 amount, bytes32 nonce) private view returns (bytes32) {
        bytes32 typeHash = keccak256(
            "ReceiveWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"
        );
        bytes32 message = keccak256(abi.encode(typeHash, owner, vault, amount, 0, NEVER, nonce));
        return Wire.digest("Stand-in Dollar", ASHGROVE, address(dollar), message);
    }
}
