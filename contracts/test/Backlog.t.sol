// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IDelivery} from "../src/interfaces/IDelivery.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {DEPOSIT} from "../src/interfaces/Types.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {bound, err, vm} from "./support/Vm.sol";
import {Entry, Wire} from "./support/Wire.sol";

/// @notice `noteBacklog`, on deposits that have not expired. The mint reports no room, but would still mint.
contract BacklogTest is AtMinter {
    function setUp() public override {
        super.setUp();
        (, IMinter next) = deploySuccessors();
        handOver(minter, next);
        end = minter;
        setMintRoom(MAX_AMOUNT - 1);
    }

    /// forge-config: default.fuzz.runs = 16
    function testExactlyTheNotedDepositsAreRefunded(uint256 noted, uint256 first) public {
        (noted, first) = (bound(noted, 1, 300), bound(first, 1, 299));
        note(noted);
        pass(31 hours + 1);
        submit(minter, signed(inLane(0, unexpired(first, UNIT))));
        submit(minter, signed(inLane(0, unexpired(300 - first, UNIT))));
        vm.assertEq(abi.encode(minter.outbox(0).count, backed.balanceOf(bob)), abi.encode(noted, (300 - noted) * UNIT));
    }

    function testItLapsesAfter31HoursForADay() public {
        note(4);
        uint256[4] memory waits = [uint256(31 hours), 1, 1 days - 1, 1];
        uint256[4] memory refunds = [uint256(0), 1, 2, 2];
        for (uint256 i; i < waits.length; i++) {
            pass(waits[i]);
            submit(minter, signed(inLane(0, unexpired(1, UNIT))));
            vm.assertEq(minter.outbox(0).count, refunds[i]);
        }
    }

    function testALapsedDepositIsLoggedAsExpiredAndOtherLanesAreMinted() public {
        note(1);
        pass(32 hours);
        submit(minter, signed(inLane(1, unexpired(1, 2_000e6))));
        vm.assertEq(backed.balanceOf(bob), 2_000e6);

        mine(12);
        bytes memory call = callOf(minter, signed(inLane(0, unexpired(1, UNIT))));
        vm.expectEmit(address(minter));
        emit IMinter.Skipped(0, 0, 1, IMinter.SkipReason.Expired, 1);
        callAs(mallory, address(minter), call);
    }

    function testItCanOnlyGrowAndOnlyInItsFirstHour() public {
        uint256 lapsesAt = vm.getBlockTimestamp() + 31 hours;
        note(2);
        refuses(1);
        pass(1 hours);
        note(3);
        pass(1);
        refuses(4);
        assertBacklog(3, lapsesAt);
    }

    function testItIsReplacedOnceItIsConsumedOrOver(bool isConsumed) public {
        note(1);
        pass(55 hours);
        refuses(2);
        if (isConsumed) submit(minter, signed(inLane(0, unexpired(1, UNIT))));
        else pass(1);
        note(2);
        assertBacklog(isConsumed ? 3 : 2, vm.getBlockTimestamp() + 31 hours);
    }

    /// @dev An accepted risk, which the monitor reports: the quorum signs a count that the Vault never reached.
    function testAForgedBacklogRefundsLaterDeposits() public {
        note(100);
        setMintRoom(type(uint64).max);
        pass(32 hours);
        submit(minter, signed(inLane(0, unexpired(1, UNIT))));
        vm.assertEq(minter.outbox(0).count, 1, "a new deposit is refunded");
    }

    function testItNeedsAQuorumAndAMintThatIsShort() public {
        IDelivery.Attestation memory few = deliveryOf(minter, inLane(0, unexpired(1, UNIT)), 0x03).attestations[0];
        vm.expectRevert();
        minter.noteBacklog(0, few);
        setMintRoom(MAX_AMOUNT);
        refuses(1);
    }

    function note(uint256 entries) private {
        minter.noteBacklog(0, signed(inLane(0, unexpired(entries, UNIT))).attestations[0]);
    }

    function refuses(uint256 entries) private {
        IDelivery.Attestation memory attestation = signed(inLane(0, unexpired(entries, UNIT))).attestations[0];
        vm.expectRevert(err(IMinter.NoBacklog.selector));
        minter.noteBacklog(0, attestation);
    }

    function unexpired(uint256 entries, uint256 amount) private view returns (bytes memory packed) {
        bytes memory one = Wire.pack(Entry(DEPOSIT, alice, uint40(vm.getBlockTimestamp()), bob, uint40(amount)));
        for (uint256 i; i < entries; i++) {
            packed = bytes.concat(packed, one);
        }
    }

    function setMintRoom(uint256 amount) private {
        vm.mockCall(address(mint), abi.encodeCall(mint.mintRoom, ()), abi.encode(amount));
    }

    function assertBacklog(uint256 count, uint256 lapsesAt) private view {
        (uint256 noted, uint256 due) = minter.backlogOf(0);
        vm.assertEq(abi.encode(noted, due), abi.encode(count, lapsesAt));
    }
}
