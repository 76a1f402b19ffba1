// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {IControls} from "../../src/interfaces/IControls.sol";
import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IGovernance} from "../../src/interfaces/IGovernance.sol";
import {IGoverned} from "../../src/interfaces/IGoverned.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Position} from "../../src/interfaces/Types.sol";
import {Delivery} from "../support/Wire.sol";
import {vm} from "../support/Vm.sol";
import {Thief} from "./Thief.sol";

/// @notice The admin's actions: caps, cures, the wind-down and the move.
abstract contract Admin is Thief {
    /// @dev The ranges that a repair is about to strike.
    IEscrow.Range[] private forgedDebts;

    function changeDailyCap(uint256 seed) public action(seed) {
        (uint256 side, uint64 daily) = (draw(0, 1), uint64(draw(LOW_DAILY_CAP * 2 / 3, LOW_DAILY_CAP)));
        IInbox inbox = endOf(side).inbox();
        if (daily <= sides[side].dailyCap) {
            callAs(admin, address(inbox), abi.encodeCall(IInbox.lowerCaps, caps(daily, LOW_BURST_CAP)));
        } else {
            bytes memory call = abi.encodeCall(IInbox.setCaps, caps(daily, LOW_BURST_CAP));
            callAs(admin, address(inbox.governance()), abi.encodeCall(IGovernance.schedule, (address(inbox), call)));
            pass(TIMELOCK - 1);
            check(errorOf(admin, address(inbox), call) == IGovernance.NotReady.selector, "P4", "a cap rose early");
            pass(1);
            callAs(admin, address(inbox), call);
        }
        sides[side].dailyCap = daily;
    }

    /// @dev Also cures a bridge that needs no cure, which must do no harm.
    function cure(uint256 seed) public action(seed) {
        if (robbed || !isSound() || oneIn(4)) recover(windingDown);
    }

    /// @dev Moves the bridge with transfers under way, paused or not, and goes on while only one ledger has moved.
    function moveOn(uint256 seed) public action(seed) {
        if (!oneIn(2)) return;
        (IVault nextVault, IMinter nextMinter) = deploySuccessors();
        IEndpoint[2] memory next = [IEndpoint(nextVault), nextMinter];
        bytes[2] memory calls;
        for (uint256 side; side < 2; side++) {
            expectOutOfService(side, next[side]);
            expectUnendorsed(endOf(side), next[side]);
            calls[side] = handOverCall(endOf(side), next[side]);
            giveNotice(endOf(side), calls[side]);
        }
        traffic(); // After the timelock, so that the caps have something to carry over.

        uint256 first = draw(0, 1);
        for (uint256 i = first; i < first + 2; i++) {
            if (oneIn(3)) halt(i % 2);
            retire(i % 2, next[i % 2], calls[i % 2]);
            delete sides[i % 2].shares;
            if (i % 2 == MINTER) movedAt = vm.getBlockTimestamp();
            traffic();
            assertAllKept();
        }
        if (sides[MINTER].paused) tryResume(MINTER);
        if (sides[VAULT].paused && !tryResume(VAULT)) recover(windingDown);
    }

    function assertAllKept() internal view virtual;

    function isSound() internal view returns (bool) {
        return SafeCast.toInt256(held) >= booked;
    }

    /// @dev Pauses, repairs, and then either makes the loss good or shares it.
    function recover(bool sharing) internal {
        Delivery memory stale = build(MINTER, latest(MINTER), QUORUM);
        halt(VAULT);
        halt(MINTER);
        traffic();
        if (!isSound()) tryResume(VAULT);

        strikeForgedDebts();
        for (uint256 side; side < 2; side++) {
            repair(endOf(side), plan(side));
            sides[side].cures++;
        }
        if (robbed) reached[reached["repair"] == 0 ? "repair" : "second repair"]++;
        if (sharing) shareLoss();
        else refill();
        (loot, robbed) = (0, false);

        check(tryResume(VAULT) && tryResume(MINTER), "Books", "a cured bridge stays paused");
        expectUnsigned(MINTER, stale);
    }

    function traffic() private {
        deposits(0);
        burns(0);
        deliverHonestly(0);
        collect(0);
    }

    function halt(uint256 side) private {
        pause(endOf(side));
        sides[side].paused = true;
    }

    /// @dev An end resumes exactly when it is sound, and never for an earlier pause.
    function tryResume(uint256 side) private returns (bool) {
        (address end, uint64 id) = (address(endOf(side)), endOf(side).lastPause().id);
        uint64 otherCures = sides[1 - side].cures;
        bytes4 refusal = errorOf(admin, end, abi.encodeCall(IControls.resume, (id - 1, otherCures)));
        check(refusal == IControls.WrongPause.selector, "Books", "a resume ended a later pause");

        refusal = errorOf(admin, end, abi.encodeCall(IControls.resume, (id, otherCures)));
        bytes4 expected = side == MINTER || isSound() ? bytes4(0) : IControls.NotSound.selector;
        check(refusal == expected, "Books", "a resume forgave a shortfall, or was refused without one");
        reached[refusal == 0 ? "resumed" : "resume refused"]++;
        sides[side].paused = refusal != 0;
        if (refusal != 0) return false;

        IControls.Pause memory record = endOf(side).lastPause();
        check(record.otherCures == otherCures, "Books", "a resume lost the cures that it named");
        refusal = errorOf(monitor, end, abi.encodeCall(IControls.pauseUnlessResumed, record.resumedAt - 1));
        check(refusal == IControls.ResumedSince.selector, "Books", "a lagging monitor undid a resume");
        return true;
    }

    /// @dev Gifts may pay for it, and an amount that is one too high must be refused.
    function refill() private {
        booked += SafeCast.toInt256(loot);
        if (!isSound()) give(SafeCast.toUint256(booked) - held);
        else if (loot > 0) reached["a gift covered a loss"]++;

        bytes4 refusal = errorOf(admin, address(escrow), abi.encodeCall(IEscrow.refill, held + 1));
        check(refusal == IEscrow.TooLittleBacking.selector, "Books", "a refill booked dollars that are not there");
        callAs(admin, address(escrow), abi.encodeCall(IEscrow.refill, allClaims()));
        sides[VAULT].cures++;
    }

    function shareLoss() private {
        if (!windingDown) {
            uint256 first = draw(0, 1);
            govern(endOf(first), abi.encodeCall(IControls.windDown, ()));
            govern(endOf(1 - first), abi.encodeCall(IControls.windDown, ()));
            bytes memory early = abi.encodeCall(IControls.resume, (vault.lastPause().id, 0));
            check(errorOf(admin, address(vault), early) != 0, "WindDown", "exits began without a ratio");
        }
        reached[windingDown ? "shared again" : "shared"]++;
        windingDown = true;

        uint96 total = uint96(Math.max(allClaims(), 1));
        check(claims() == allClaims(), "WindDown", "the ledgers misstate the claims");
        on(vault);
        bytes memory endorsements = signAll(escrow.claimsDigest(total), QUORUM);
        expectUnshared(total + 1, endorsements);
        if (stolenKeys() < 3) expectUnshared(total + 2, signAll(escrow.claimsDigest(total + 2), stolenMask()));

        govern(escrow, abi.encodeCall(IEscrow.shareLoss, (total, endorsements)));
        (sharedAssets, sharedClaims, booked) = (Math.min(held, total), total, SafeCast.toInt256(held));
        sides[VAULT].cures++;
        expectUnshared(total, endorsements); // They are good for one use.
    }

    function expectUnshared(uint96 total, bytes memory endorsements) private {
        expectUnsigned(escrow, abi.encodeCall(IEscrow.shareLoss, (total, endorsements)), "WindDown");
    }

    /// @dev The call must fail for its signatures, although it has waited out the timelock.
    function expectUnsigned(IGoverned target, bytes memory call, string memory rule) private {
        giveNotice(target, call);
        expectUnsigned(admin, address(target), call, rule);
        bytes32 id = keccak256(abi.encode(target, keccak256(call)));
        if (target.governance().readyAt(id) == 0) return;
        callAs(guardian, address(target.governance()), abi.encodeCall(IGovernance.cancel, id));
    }

    function strikeForgedDebts() private {
        for (uint256 i; i < USERS; i++) {
            Account storage account = accounts[user(i)];
            for (uint256 j; j < account.debts.length; j++) {
                Debt storage debt = account.debts[j];
                uint40 left = debt.amount - debt.paid - debt.struck;
                if (!debt.forged || left == 0) continue;
                forgedDebts.push(IEscrow.Range(user(i), debt.position + debt.paid, debt.struck = left));
                (account.owed, owed, loot) = (account.owed - left, owed - left, loot - left);
                reached["debt struck"]++;
            }
        }
        if (forgedDebts.length == 0) return;
        govern(escrow, abi.encodeCall(IEscrow.correctDebts, (new IEscrow.Range[](0), forgedDebts)));
        sides[VAULT].cures++;
        delete forgedDebts;
    }

    /// @dev Rewinds each lane to where it last agreed with the source, and voids what must not take effect after that.
    function plan(uint256 to) private returns (IInbox.Repair memory result) {
        result = emptyPlan(endOf(to));
        result.basis[to == VAULT ? 1 : 0].consumed = sides[to].consumed;
        uint256 chunks = transfers.length / 256 + 1;
        result.voids = new IInbox.VoidWord[](3 * chunks);
        for (uint256 i; i < result.voids.length; i++) {
            result.voids[i] = IInbox.VoidWord(uint8(i / chunks), uint64(i % chunks), 0);
        }
        for (uint8 lane; lane < 3; lane++) {
            Lane storage inbound = sides[to].inbound[lane];
            inbound.cursor = result.cursors[lane] = Position(inbound.agreed, inbound.hashes[inbound.agreed]);
            result.values[lane] = 0;
            for (uint256 i; i < inbound.sent.length; i++) {
                Transfer storage transfer = transfers[inbound.sent[i].id];
                bool marked = inbound.voids[i + 1] = i >= inbound.agreed && (transfer.forged || transfer.settled[to]);
                if (marked) reached[transfer.forged ? "refund voided" : "early delivery voided"]++;
                if (marked) result.voids[lane * chunks + i / 256].bits |= 1 << i % 256;
                if (marked || i < inbound.agreed) result.values[lane] += inbound.sent[i].entry.amount;
            }
        }
    }

    /// @dev Neither the stolen keys nor a quorum's signatures for another successor move the bridge.
    function expectUnendorsed(IEndpoint old, IEndpoint next) private {
        on(old);
        bool isStolen = stolenKeys() < 3 && oneIn(2);
        bytes32 digest = old.handoverDigest(isStolen ? address(next) : mallory, FOREVER);
        bytes memory endorsements = signAll(digest, isStolen ? stolenMask() : QUORUM);
        expectUnsigned(old, abi.encodeCall(IEndpoint.handOver, (address(next), FOREVER, endorsements)), "Move");
    }

    function retire(uint256 side, IEndpoint next, bytes memory call) private {
        IEndpoint old = endOf(side);
        bytes memory record = abi.encode(old.lastPause());
        on(old);
        callAs(admin, address(old), call);
        if (side == VAULT) vault = IVault(address(next));
        else minter = IMinter(address(next));
        check(keccak256(abi.encode(next.lastPause())) == keccak256(record), "Move", "the last resume was forgotten");
        expectOutOfService(side, old);
        for (uint256 i; side == VAULT && i < USERS; i++) {
            callAs(user(i), address(dollar), abi.encodeCall(dollar.approve, (address(vault), type(uint256).max)));
        }
        if (inFlight > 0) reached["moved with transfers under way"]++;
        if (owed > 0) reached["moved with debts"]++;
        if (windingDown) reached["moved in a wind-down"]++;
        reached[sides[side].paused ? "moved while paused" : "moved"]++;
    }

    /// @dev An end that is waiting or retired takes neither transfers nor deliveries.
    function expectOutOfService(uint256 side, IEndpoint end) private {
        bytes[2] memory calls;
        calls[0] = callOf(endOf(side), build(side, latest(side), QUORUM));
        calls[1] = side == VAULT
            ? abi.encodeCall(IVault.deposit, IVault.Deposit(bob, UNIT, 0, 0))
            : abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, bob, 0));
        for (uint256 i; i < 2; i++) {
            bytes4 refusal = errorOf(anyUser(), address(end), calls[i]);
            bool isStopped = refusal == IControls.BridgePaused.selector || refusal == IControls.WindingDown.selector;
            check(isStopped || refusal == IControls.WrongPhase.selector, "Move", "an end works out of service");
        }
    }
}
