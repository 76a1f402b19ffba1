// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IEscrow} from "../src/interfaces/IEscrow.sol";
import {IGovernance} from "../src/interfaces/IGovernance.sol";
import {IInbox} from "../src/interfaces/IInbox.sol";
import {IVault} from "../src/interfaces/IVault.sol";
import {CapLimits, Position} from "../src/interfaces/Types.sol";
import {AtMinter, AtVault, OneEnd} from "./support/OneEnd.sol";
import {err, vm} from "./support/Vm.sol";

uint64 constant CAP = 1_000_000e6;
uint64 constant SHARE = CAP / 20;

abstract contract SharesTest is OneEnd {
    function testALaneThatIsDueTakesOneShareOfTheLastTenthIn25Hours() public {
        lowerCaps(CAP, BURST_CAP);
        submit(end, signed(inLane(2, toBob(4, 225_000e6))));
        vm.assertEq(abi.encode(room(end, 0), room(end, 1), room(end, 2)), abi.encode(CAP / 10, SHARE + 25_000e6, 0));
        vm.assertEq(statusOf(end).allowance.dailyRoom[1], SHARE + 25_000e6);

        submit(end, signed(inLane(1, toBob(2, 24_000e6))));
        vm.assertEq(room(end, 1), 27_000e6);
        submit(end, signed(inLane(1, toBob(1, 2_000e6))));
        vm.assertEq(abi.encode(room(end, 0), room(end, 1)), abi.encode(SHARE, 0));

        pass(25 hours);
        submit(end, signed(inLane(2, toBob(4, 225_000e6))));
        vm.assertEq(room(end, 1), SHARE + 25_000e6);
    }

    function testAShareNeverExceedsTheWholeCap() public {
        lowerCaps(CAP, BURST_CAP);
        submit(end, signed(inLane(1, toBob(31, 25_000e6))));
        rejects(signed(inLane(2, toBob(1, 225_000e6 + 1))), err(IDelivery.NothingDelivered.selector));
        submit(end, signed(inLane(2, toBob(1, 225_000e6))));
    }
}

contract SharesAtVaultTest is SharesTest, AtVault {}

contract SharesAtMinterTest is SharesTest, AtMinter {}

contract ClaimsTest is AtVault {
    function setUp() public override {
        super.setUp();
        lowerCaps(CAP, BURST_CAP);
    }

    /// @dev A rival is first in every hour. It claims for the other lanes, and takes all of their room or a little of it.
    /// forge-config: default.fuzz.runs = 24
    function testNoRivalKeepsAnEntryWaitingBeyondTheBound(uint256 seed) public {
        lowerCaps(324_706e6, BURST_CAP);
        uint8 victim = uint8(seed % 3);
        bool isDue = seed % 2 == 0;
        this.take(isDue ? (victim + 1) % 3 : victim, type(uint256).max);
        uint64 count = inbox.cursor(victim).count + 1;
        for (uint256 hour; hour <= (isDue ? 25 : 50); hour++) {
            for (uint8 i; i < 2; i++) {
                seed = uint256(keccak256(abi.encode(seed)));
                uint8 lane = uint8((victim + 1 + (i + hour) % 2) % 3);
                if (seed % 2 == 0) tryClaim(lane, type(uint64).max);
                this.take(lane, seed % 5 == 0 ? end.laneLimit(lane) / 9 : type(uint256).max);
            }
            if (room(end, victim) >= end.laneLimit(victim)) return;
            tryClaim(victim, count);
            pass(1 hours);
        }
        revert("it is still waiting");
    }

    function testAClaimKeepsRoomUntilItsEntriesArePaid() public {
        vm.expectEmit(address(vault));
        emit IVault.RoomClaimed(1, 2);
        claim(1, 2);
        vm.assertEq(abi.encode(room(end, 0), room(end, 1)), abi.encode(925_000e6, 900_000e6));
        submit(end, signed(inLane(1, toBob(1, 5_000e6))));
        vm.assertEq(room(end, 0), 925_000e6);
        submit(end, signed(inLane(1, toBob(1, 5_000e6))));
        vm.assertEq(room(end, 0), 990_000e6);
    }

    function testAClaimEndsForGoodWithTheShare() public {
        claim(1, 100);
        submit(end, signed(inLane(1, toBob(2, 25_000e6))));
        vm.assertEq(room(end, 0), CAP - SHARE);
        vm.assertFalse(tryClaim(1, 101));
        pass(25 hours - 1);
        vm.assertFalse(tryClaim(1, 101));
        pass(1);
        vm.assertEq(room(end, 0), CAP);
        claim(1, 101);
    }

    function testALoweredCapCompletesNoShareOfALaneThatGotNothing() public {
        submit(end, signed([bytes(""), toBob(4, 25_000e6), toBob(1, 40_000e6)]));
        lowerCaps(350_000e6, BURST_CAP);
        submit(end, signed([toBob(1, UNIT), "", toBob(1, MAX_AMOUNT)]));
        assertCounts(1, 4, 1);
        claim(2, 2);
    }

    function testAClaimLeavesOthersWhatOlderSpendingKeepsItFromUsing() public {
        lowerCaps(400_000e6, BURST_CAP);
        submit(end, signed(inLane(0, toBob(151, 1_000e6))));
        claim(2, 1);
        vm.assertEq(room(end, 0), 130_000e6);
        this.take(0, type(uint256).max);
        pass(26 hours);
        claim(2, 1);
        vm.assertEq(room(end, 0), 130_000e6, "a new claim counts anew");
    }

    /// @dev The cap is too low for all three claims.
    function testAnEarlierClaimGoesFirst(bool isLargerFirst) public {
        lowerCaps(312_500e6, BURST_CAP);
        claim(0, 1);
        claim(1, 1);
        if (!isLargerFirst) pass(1);
        claim(2, 1);
        vm.assertEq(room(end, 0), isLargerFirst ? 6_250e6 : 16_625e6);
        vm.assertEq(room(end, 1), 40_625e6);
        vm.assertEq(room(end, 2), isLargerFirst ? 265_625e6 : 255_250e6);
    }

    function testAClaimGrowsOnlyInItsFirstHourAndThatDoesNotProlongIt() public {
        claim(2, 2);
        vm.assertFalse(tryClaim(2, 1) || tryClaim(2, 2));
        pass(1 hours);
        claim(2, 3);
        pass(1);
        vm.assertFalse(tryClaim(2, 4));
        pass(25 hours - 2);
        vm.assertEq(room(end, 0), 700_000e6);
        pass(1);
        vm.assertEq(room(end, 0), CAP);
    }

    function testTransfersThatKeepTheBucketEmptyYieldInTheLastHour() public {
        govern(inbox, abi.encodeCall(IInbox.setCaps, CapLimits(DAILY_CAP, 300_000e6, 40 minutes)));
        claim(2, 1);
        uint256 waited;
        for (this.take(1, type(uint256).max); room(end, 2) < MAX_AMOUNT; this.take(1, type(uint256).max)) {
            pass(20 minutes);
            vm.assertLe(waited += 20 minutes, 26 hours, "it is still waiting");
        }
        vm.assertGe(waited, 25 hours, "the bucket was in the way");
    }

    function testASmallBucketIsSlowHoweverOftenItRefillsBetweenBlocks() public {
        govern(inbox, abi.encodeCall(IInbox.setCaps, CapLimits(3 * CAP, 280_000e6, 1)));
        claim(2, 1);
        pass(25 hours);
        vm.assertEq(room(end, 1), 0);
        vm.assertGe(end.dailyRoom(2), 2 * CAP, "a lane does not yield to its own claim");
    }

    function testADebtLeavesWhatIsKeptAndItsLanesShare(bool isClaimed) public {
        dollar.blacklist(bob);
        submit(end, signed([bytes(""), toBob(32, 25_000e6), ""]));
        dollar.unBlacklist(bob);
        pass(25 hours);
        if (isClaimed) claim(2, 1);
        vault.payDebt(bob);
        vm.assertEq(dollar.balanceOf(bob), isClaimed ? 700_000e6 : 800_000e6);
        vm.assertEq(room(end, 2), isClaimed ? 300_000e6 : 200_000e6);
        if (!isClaimed) return;
        vm.expectRevert(err(IEscrow.CapsSpent.selector));
        vault.payDebt(bob);
    }

    function testAClaimNeedsAQuorumAWaitingEntryAndARunningBridge() public {
        IDelivery.Attestation memory attestation = attestationOf(2, 1, 0x03);
        vm.expectRevert(err(IGovernance.TooFewSignatures.selector, 2, 3));
        vault.claimRoom(2, attestation);

        submit(end, simpleDelivery());
        vm.assertFalse(tryClaim(0, 1));

        pause(vault);
        attestation = attestationOf(2, 1, QUORUM);
        vm.expectRevert(err(IControls.BridgePaused.selector));
        vault.claimRoom(2, attestation);
    }

    /// @dev Delivers as much as a lane has room for, up to `most`. It is external so that its memory is freed.
    function take(uint8 lane, uint256 most) external {
        (uint256 value, uint256 limit) = (Math.min(most, room(end, lane)), end.laneLimit(lane));
        vm.assertLe(value, inbox.allowance().dailyRoom[0], "more than the whole cap");
        bytes memory entries = toBob(value / limit, limit);
        if (value % limit > (lane == 0 ? 0 : end.laneLimit(lane - 1))) {
            entries = bytes.concat(entries, toBob(1, value % limit));
        }
        if (entries.length != 0) submit(end, signed(inLane(lane, entries)));
    }

    function claim(uint8 lane, uint64 count) private {
        vault.claimRoom(lane, attestationOf(lane, count, QUORUM));
    }

    function tryClaim(uint8 lane, uint64 count) private returns (bool) {
        try vault.claimRoom(lane, attestationOf(lane, count, QUORUM)) {
            return true;
        } catch (bytes memory reason) {
            vm.assertEq(reason, err(IVault.NothingToClaim.selector));
            return false;
        }
    }

    function attestationOf(uint8 lane, uint64 count, uint256 signers)
        private
        view
        returns (IDelivery.Attestation memory)
    {
        Position[3] memory checkpoint;
        checkpoint[lane].count = count;
        return attest(vault, checkpoint, signers);
    }
}
