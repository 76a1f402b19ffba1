// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {IControls} from "../../src/interfaces/IControls.sol";
import {IMint} from "../../src/interfaces/IMint.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Authorization, BURN, DEPOSIT} from "../../src/interfaces/Types.sol";
import {Vm, vm} from "../support/Vm.sol";
import {Entry, Wire} from "../support/Wire.sol";
import {Books} from "./Books.sol";

/// @notice The actions of senders, creditors and the dollar's issuer, and the passing of time.
abstract contract Users is Books {
    uint48 private lastRef;

    function deposits(uint256 seed) public action(seed) {
        for (uint256 n = draw(1, 4); n > 0; n--) {
            uint256 index = draw(0, USERS - 1);
            if (!accounts[user(index)].isBlocked) depositSome(index, draw(0, 2));
        }
    }

    function burns(uint256 seed) public action(seed) {
        for (uint256 n = draw(1, 4); n > 0; n--) {
            uint256 index = draw(0, USERS - 1);
            uint40 amount = uint40(Math.min(anyAmount(draw(0, 2)), accounts[user(index)].tokens));
            if (amount >= UNIT) burnOne(index, anyUser(), amount);
        }
    }

    /// @dev A batch of small transfers, long enough that a few of them cross a chunk.
    function flood(uint256 seed) public action(seed) {
        (uint256 side, address sender) = (draw(0, 1), anyUser());
        if (side == VAULT ? accounts[sender].isBlocked : accounts[sender].tokens < 300e6) return;
        Entry[] memory entries = new Entry[](draw(2, 150));
        for (uint256 i; i < entries.length; i++) {
            entries[i] = entryOf(side, sender, anyUser(), uint40(draw(UNIT, 2 * UNIT)), 0);
        }
        sendBatch(side, sender, entries, 0);
    }

    function payInstantly(uint256 seed) public action(seed) {
        (address sender, address to) = (anyUser(), anyUser());
        uint256 amount = Math.min(anyAmount(draw(0, 2)), accounts[sender].tokens);
        bytes4 expected = windingDown ? IControls.WindingDown.selector : refusalToSend(MINTER);
        if (expected == 0 && accounts[to].isRefused) expected = IMint.RecipientRefused.selector;

        bytes memory call = abi.encodeCall(IMinter.payMany, batchOf(0, Wire.payment(to, amount)));
        bytes4 refusal = errorOf(sender, address(minter), call);
        check(refusal == expected, "Rules", "an instant payment was wrongly made or refused");
        if (refusal != 0) return;
        accounts[sender].tokens -= amount;
        accounts[to].tokens += amount;
    }

    function changeLists(uint256 seed) public action(seed) {
        address account = anyUser();
        if (oneIn(2)) return setBlocked(account, !accounts[account].isBlocked && oneIn(2));
        accounts[account].isRefused = !accounts[account].isRefused && oneIn(2);
        callAs(admin, address(mint), abi.encodeCall(IMint.setRefused, (account, accounts[account].isRefused)));
    }

    function collect(uint256 seed) public action(seed) {
        for (uint256 i; i < USERS; i++) {
            if (accounts[user(i)].owed > 0 && oneIn(2)) setBlocked(user(i), false);
            if (oneIn(2)) payDebt(user(i));
        }
    }

    function gift(uint256 seed) public action(seed) {
        give(anyAmount(draw(0, 2)));
    }

    /// @dev The issuer takes dollars from the Escrow.
    function seize(uint256 seed) public action(seed) {
        uint256 amount = Math.min(held, anyAmount(draw(0, 2)));
        callAs(address(escrow), address(dollar), abi.encodeCall(dollar.transfer, (mallory, amount)));
        held -= amount;
        if (SafeCast.toInt256(held) < booked) reached["shortfall"]++;
    }

    function wait(uint256 seed) public action(seed) {
        uint256[4] memory most = [uint256(40), 20 minutes, 2 hours, 26 hours];
        pass(draw(1, most[draw(0, 3)]));
    }

    /// @dev The 24th full hour from now begins less than a day from now, and the 25th does not.
    function waitForRollover() internal {
        pass(draw(24, 25) * 1 hours - vm.getBlockTimestamp() % 1 hours);
    }

    function give(uint256 amount) internal {
        dollar.mint(address(escrow), amount);
        held += amount;
    }

    function setBlocked(address account, bool isBlocked) internal {
        if (accounts[account].isBlocked = isBlocked) dollar.blacklist(account);
        else dollar.unBlacklist(account);
    }

    function burnOne(uint256 index, address to, uint40 amount) internal {
        Entry[] memory entries = new Entry[](1);
        entries[0] = entryOf(MINTER, user(index), to, amount, 0);
        IMinter.Burn memory order = IMinter.Burn(amount, ASHGROVE, to, Wire.numbered(1, ++lastRef));
        uint256 path = draw(0, 3);
        if (path == 0) return sendBatch(MINTER, user(index), entries, 0);
        if (path == 1) return send(MINTER, user(index), user(index), abi.encodeCall(IMinter.burn, order), entries);

        on(minter);
        bytes memory call;
        if (path == 2) {
            Authorization memory signed = Authorization(user(index), FOREVER, minter.repairMark(), "");
            signed.signature = Wire.sign(keyOf(index), minter.burnDigest(order, signed));
            call = abi.encodeCall(IMinter.burnFor, (order, signed));
        } else {
            bytes[3] memory orders;
            uint32 number = mint.windowOf(user(index)).highest + 1;
            orders[Wire.laneOf(amount)] = signedBurn(keyOf(index), to, amount, number, FOREVER);
            call = abi.encodeCall(IMinter.burnSigned, orders);
        }
        send(MINTER, mallory, user(index), call, entries);
    }

    /// @dev Pays the oldest debts, up to the next that was struck, as far as the caps and the balance allow.
    function payDebt(address creditor) internal {
        Account storage account = accounts[creditor];
        uint256 lane = Wire.laneOf(account.owed);
        (uint256 daily, uint256 burst) = vault.inbox().room(uint8(lane));
        uint256 amount = Math.min(nextDue(account), Math.min(daily, burst));
        while (share(amount) > held && share(amount / 2) != 0) amount /= 2;
        bool expected = amount > 0 && share(amount) <= held && !account.isBlocked && !sides[VAULT].paused;

        uint256 before = escrow.owed(creditor);
        bool paid = errorOf(mallory, address(vault), abi.encodeCall(IVault.payDebt, creditor)) == 0;
        check(paid == expected, "P2", "a debt was wrongly paid or refused");
        if (!paid) return;
        bookSpend(VAULT, before - escrow.owed(creditor), true);
        checkCaps(VAULT, lane, true, false);

        bookPayment(creditor, amount);
        (account.owed, owed) = (account.owed - amount, owed - amount);
        reached[account.owed == 0 ? "debt paid" : "debt paid in part"]++;
        for (uint256 i; amount > 0; i++) {
            Debt storage debt = account.debts[i];
            uint40 part = uint40(Math.min(amount, debt.amount - debt.paid - debt.struck));
            (debt.paid, amount) = (debt.paid + part, amount - part);
        }
    }

    function nextDue(Account storage account) private view returns (uint256 due) {
        for (uint256 i; i < account.debts.length; i++) {
            Debt storage debt = account.debts[i];
            if (debt.struck > 0 && due > 0) break;
            due += debt.amount - debt.paid - debt.struck;
        }
    }

    function depositSome(uint256 index, uint256 lane) internal {
        uint32 lifetime = oneIn(3) ? 0 : uint32(oneIn(2) ? 15 minutes : 30 days);
        uint256 path = draw(0, 3);
        Entry[] memory entries = new Entry[](path == 0 ? draw(1, 3) : 1);
        for (uint256 i; i < entries.length; i++) {
            entries[i] = entryOf(VAULT, user(index), anyUser(), anyAmount(lane), lifetime);
        }
        if (path == 0) return sendBatch(VAULT, user(index), entries, lifetime);

        IVault.Deposit memory order = IVault.Deposit(entries[0].recipient, entries[0].amount, lifetime, 0);
        if (path == 1) return send(VAULT, user(index), user(index), abi.encodeCall(IVault.deposit, order), entries);

        on(vault);
        order.ref = Wire.numbered(1, ++lastRef);
        Authorization memory signed = Authorization(user(index), FOREVER, vault.repairMark(), "");
        bytes32 digest = vault.depositDigest(order, signed);
        signed.signature = Wire.sign(keyOf(index), digest);
        bytes memory forToken = path == 2 ? bytes("") : signReceipt(index, order.amount, digest);
        send(VAULT, mallory, user(index), abi.encodeCall(IVault.depositFor, (order, signed, forToken)), entries);
    }

    function signReceipt(uint256 index, uint256 amount, bytes32 nonce) private view returns (bytes memory) {
        bytes32 typeHash = keccak256(
            "ReceiveWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"
        );
        bytes32 message = keccak256(abi.encode(typeHash, user(index), escrow, amount, 0, FOREVER, nonce));
        return Wire.sign(keyOf(index), Wire.digest("Stand-in Dollar", ASHGROVE, address(dollar), message));
    }

    function entryOf(uint256 side, address sender, address to, uint40 amount, uint32 lifetime)
        private
        view
        returns (Entry memory)
    {
        if (side == MINTER) return Entry(BURN, address(0), 0, to, amount);
        return Entry(
            DEPOSIT,
            sender,
            uint40(vm.getBlockTimestamp() + (lifetime == 0 ? 1 hours : Math.min(lifetime, 26 hours))),
            to,
            amount
        );
    }

    function sendBatch(uint256 side, address sender, Entry[] memory entries, uint32 lifetime) private {
        bytes memory payments;
        for (uint256 i; i < entries.length; i++) {
            payments = bytes.concat(payments, Wire.payment(entries[i].recipient, entries[i].amount));
        }
        bytes memory call = side == VAULT
            ? abi.encodeCall(IVault.depositMany, (lifetime, batchOf(0, payments)))
            : abi.encodeCall(IMinter.burnMany, (ASHGROVE, batchOf(0, payments)));
        send(side, sender, sender, call, entries);
    }

    function send(uint256 side, address caller, address owner, bytes memory call, Entry[] memory entries) private {
        on(endOf(side));
        (bytes memory refusal, Vm.Log[] memory logs) = attempt(caller, address(endOf(side)), call, gasleft());
        if (side == VAULT && windingDown) {
            check(bytes4(refusal) == IControls.WindingDown.selector, "WindDown", "a deposit was taken");
        } else {
            check(bytes4(refusal) == refusalToSend(side), "Rules", "a transfer was wrongly taken or refused");
        }
        if (refusal.length != 0) return;

        uint256 total;
        for (uint256 i; i < entries.length; i++) {
            bookQueued(side, open(entries[i], false));
            total += entries[i].amount;
        }
        checkQueued(side, logs, entries.length);
        if (side == VAULT) {
            accounts[owner].dollars -= total;
            (held, booked) = (held + total, booked + SafeCast.toInt256(total));
        } else {
            accounts[owner].tokens -= total;
            supply -= total;
        }
    }

    function refusalToSend(uint256 side) private view returns (bytes4) {
        return sides[side].paused ? IControls.BridgePaused.selector : bytes4(0);
    }
}
