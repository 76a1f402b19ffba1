// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {IControls} from "../src/interfaces/IControls.sol";
import {IMint} from "../src/interfaces/IMint.sol";
import {IMinter} from "../src/interfaces/IMinter.sol";
import {IOutbox} from "../src/interfaces/IOutbox.sol";
import {IReferences} from "../src/interfaces/IReferences.sol";
import {BURN, Tally} from "../src/interfaces/Types.sol";
import {AtMinter} from "./support/OneEnd.sol";
import {bound, err, Vm, vm} from "./support/Vm.sol";
import {Wire} from "./support/Wire.sol";

/// @notice Overpays `burnSigned`, and calls the Minter again when the change arrives.
contract ReentrantSubmitter {
    bytes private _call;
    /// @dev Why that call reverted, or nothing if it did not.
    bytes4 public callError;

    receive() external payable {
        (, bytes memory reason) = msg.sender.call(_call);
        callError = bytes4(reason);
    }

    function submit(IMinter minter, bytes calldata orders, bytes calldata call) external {
        _call = call;
        minter.burnSigned{value: address(this).balance}([orders, bytes(""), ""]);
    }
}

/// @notice `burnSigned`, and the window of numbers that it shares with every other way to burn.
contract SignedBurnsTest is AtMinter {
    uint256 private constant CAROL_KEY = 0xca201;

    function testBurnsInItsOwnersNameAndNotesWhereHerLastBurnWas() public {
        vm.roll(5);
        send(UNIT, Wire.numbered(0, 0));
        vm.roll(9);
        (bytes memory orders, Tally memory previous) = (order(1), minter.outbox(0));
        bytes memory items = abi.encodePacked(bob, uint40(UNIT), alice, uint32(1), uint40(5));
        vm.expectEmit(address(minter));
        emit IOutbox.Queued(
            0, 0, address(0), previous, bytes28(abi.encodePacked(BURN, new bytes(25), uint16(1))), items
        );
        vm.assertEq(minter.burnSigned([orders, "", ""]), 1);

        vm.assertEq(abi.encode(backed.balanceOf(alice), mint.held()), abi.encode(PLENTY - 2 * UNIT, mint.booked()));
        vm.assertEq(abi.encode(lookUp(minter, alice, Wire.numbered(0, 0))), abi.encode(IReferences.State.Paid, 9));
    }

    function testTheChangeCannotReenterBurnMany() public {
        refusesReentry(sendManyCall(batchOf(0, units(1))));
    }

    function testTheChangeCannotReenterPayMany() public {
        refusesReentry(abi.encodeCall(IMinter.payMany, batchOf("a", units(1))));
    }

    function testTheChangeCannotReenterAnythingElse() public {
        refusesReentry(abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, bob, 0)));
        refusesReentry(signedCall("a"));
        refusesReentry(callOf(end, simpleDelivery()));
    }

    function testAnOrderEndsAtItsDeadline() public {
        vm.assertEq(minter.burnSigned([signedBurn(ALICE_KEY, bob, UNIT, 0, vm.getBlockTimestamp()), "", ""]), 0);
        vm.assertEq(minter.burnSigned([signedBurn(ALICE_KEY, bob, UNIT, 0, vm.getBlockTimestamp() + 1), "", ""]), 1);
    }

    function testAnOrderIsPassedOverIfAnotherHolderSignedIt() public {
        bytes memory orders = signedBurn(CAROL_KEY, bob, UNIT, 0, FOREVER);
        vm.mockCall(address(1), bytes(""), abi.encode(alice)); // That is ecrecover.
        vm.assertEq(minter.burnSigned([orders, "", ""]), 0);
    }

    function testOneBadOrderHoldsUpNoOtherAndStaysUnused() public {
        bytes[9] memory bad = [
            signedBurn(ALICE_KEY, bob, UNIT, 9, vm.getBlockTimestamp()),
            signedBurn(ALICE_KEY, bob, UNIT - 1, 9, FOREVER),
            signedBurn(ALICE_KEY, bob, 1_000e6 + 1, 9, FOREVER),
            signedBurn(ALICE_KEY, address(escrow), UNIT, 9, FOREVER),
            signedBurn(CAROL_KEY, bob, UNIT, 9, FOREVER),
            order(65),
            order(0),
            new bytes(118),
            abi.encodePacked(bob, uint40(UNIT), uint40(FOREVER), new bytes(88))
        ];
        for (uint256 i; i < bad.length; i++) {
            uint256 before = vm.snapshotState();
            vm.assertEq(minter.burnSigned([bytes.concat(order(0), bad[i], order(9)), "", ""]), 2);
            vm.assertEq(abi.encode(minter.outbox(0).value, mint.held()), abi.encode(2 * UNIT, PLENTY - 2 * UNIT));
            vm.revertToState(before);
        }
    }

    function testEveryBitOfAnOrderIsSigned(uint256 bit) public {
        bytes memory orders = order(1);
        bit %= 118 * 8;
        orders[bit / 8] ^= bytes1(uint8(1 << bit % 8));
        vm.assertEq(minter.burnSigned([orders, "", ""]), 0);
        vm.assertEq(minter.outbox(0).count, 0);
    }

    function testABalanceCoversOnlyAsManyOrdersAsItHolds() public {
        callAs(alice, address(backed), abi.encodeCall(IERC20.transfer, (bob, PLENTY - 2 * UNIT)));
        vm.assertEq(minter.burnSigned([bytes.concat(order(0), order(1), order(2)), "", ""]), 2);
        vm.assertEq(backed.balanceOf(alice), 0);
    }

    function testOrdersFillEveryLaneAndCrossChunks() public {
        vm.recordLogs();
        sendMany(minter, alice, batchOf(0, units(250)));
        bytes memory small;
        for (uint32 n; n < 270; n++) {
            small = bytes.concat(small, order(n), n == 3 ? order(n) : bytes(""));
        }
        bytes memory large = signedBurn(ALICE_KEY, bob, MAX_AMOUNT, 270, FOREVER);
        vm.assertEq(minter.burnSigned([small, "", large]), 271);

        Vm.Log[] memory logs = noteQueued();
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] != IOutbox.Queued.selector) continue;
            (Tally memory previous, bytes28 head, bytes memory items) =
                abi.decode(logs[i].data, (Tally, bytes28, bytes));
            vm.assertLe(previous.count % 256 + uint16(uint224(head)), 256, "a log stays in its chunk");
            vm.assertEq(items.length, uint256(uint16(uint224(head))) * (logs[i].topics[3] == 0 ? 54 : 25));
        }
        dollar.mint(address(escrow), PLENTY);
        relay(vault);
        vm.assertEq(dollar.balanceOf(bob), 520 * UNIT + MAX_AMOUNT);
    }

    function testAnOrderIsPaidOnceWhicheverRouteComesFirst() public {
        bytes32[2] memory refs = [Wire.numbered(0, 1), Wire.numbered(0, 2)];
        callAs(mallory, address(minter), signedCall(refs[0]));
        callAs(alice, address(references), abi.encodeCall(IReferences.cancel, (listOf(Wire.numbered(0, 3)), 0)));
        vm.assertEq(minter.burnSigned([bytes.concat(order(1), order(2), order(3)), "", ""]), 1);
        vm.expectRevert(abi.encodeWithSelector(IReferences.ReferenceUsed.selector, alice, refs[1]));
        send(UNIT, refs[1]);
    }

    function testANumberBehindTheWindowIsExpiredAndNeverPaid() public {
        send(UNIT, Wire.numbered(0, 1));
        bytes32 tooFar = Wire.numbered(0, 66);
        vm.expectRevert(abi.encodeWithSelector(IReferences.ReferenceTooFarAhead.selector, alice, tooFar));
        send(UNIT, tooFar);
        send(UNIT, Wire.numbered(0, 65));

        for (uint32 n; n < 2; n++) {
            vm.assertTrue(lookUp(minter, alice, Wire.numbered(0, n)).state == IReferences.State.Expired);
            vm.assertEq(minter.burnSigned([order(n), "", ""]), 0);
            vm.expectRevert(abi.encodeWithSelector(IReferences.ReferenceExpired.selector, alice, Wire.numbered(0, n)));
            send(UNIT, Wire.numbered(0, n));
        }
        send(UNIT, Wire.numbered(0, 2));
    }

    function testTheWindowEndsAtFourBytes() public {
        IMint.Window memory last = IMint.Window(type(uint32).max, 1, 1);
        callAs(address(references), address(mint), abi.encodeCall(IMint.setWindow, (alice, last)));
        vm.expectPartialRevert(IReferences.ReferenceTooFarAhead.selector);
        send(UNIT, Wire.numbered(0, 1 << 32));
    }

    /// forge-config: default.fuzz.runs = 64
    function testTheWindowMatchesAListOfUsedNumbers(uint256 seed) public {
        bool[4000] memory isUsed;
        uint256 highest;
        for (uint256 i; i < 50; i++) {
            seed = uint256(keccak256(abi.encode(seed)));
            uint256 n = bound(seed, highest < 70 ? 0 : highest - 70, highest + (seed >> 64 & 7 == 0 ? 70 : 3));
            bool isFree = !isUsed[n] && n + 64 > highest && n <= highest + 64;
            if (seed >> 128 & 1 == 0) {
                vm.assertEq(minter.burnSigned([order(uint32(n)), "", ""]), isFree ? 1 : 0);
            } else {
                if (!isFree) vm.expectRevert();
                send(UNIT, Wire.numbered(0, uint48(n)));
            }
            if (isFree) (isUsed[n], highest) = (true, n > highest ? n : highest);
        }
    }

    function testTheSponsorPaysTheFeesOfTheOrdersThatWereMade() public {
        govern(minter, abi.encodeCall(IOutbox.setTerms, terms(UNIT, 7)));
        bytes[3] memory orders = [bytes.concat(order(0), order(0)), signedBurn(ALICE_KEY, bob, 2_000e6, 1, FOREVER), ""];
        vm.deal(mallory, 1 ether);
        vm.startPrank(mallory);
        vm.expectRevert(err(IOutbox.WrongFee.selector, 76 gwei, 77 gwei));
        minter.burnSigned{value: 76 gwei}(orders);
        minter.burnSigned{value: 84 gwei}(orders);
        vm.assertEq(mallory.balance, 1 ether - 77 gwei);
    }

    function testRejectsAPartOfAnOrderAndAPause() public {
        bytes memory orders = order(0);
        vm.expectRevert(err(IOutbox.MalformedBatch.selector));
        minter.burnSigned([bytes.concat(orders, hex"00"), "", ""]);
        pause(minter);
        vm.expectRevert(err(IControls.BridgePaused.selector));
        minter.burnSigned([orders, "", ""]);
    }

    function testRejectsABurnToAnyOtherChain(uint256 chainId) public {
        vm.assume(chainId != ASHGROVE);
        vm.startPrank(alice);
        vm.expectRevert(err(IMinter.WrongChain.selector, chainId, ASHGROVE));
        minter.burn(IMinter.Burn(UNIT, chainId, bob, 0));
        vm.expectRevert(err(IMinter.WrongChain.selector, chainId, ASHGROVE));
        minter.burnMany(chainId, batchOf(0, units(1)));
    }

    function order(uint32 number) private returns (bytes memory) {
        return signedBurn(ALICE_KEY, bob, UNIT, number, FOREVER);
    }

    function refusesReentry(bytes memory call) private {
        ReentrantSubmitter submitter = new ReentrantSubmitter();
        callAs(alice, address(backed), abi.encodeCall(IERC20.transfer, (address(submitter), UNIT)));
        vm.deal(address(submitter), 1 ether);
        submitter.submit(minter, order(0), call);
        vm.assertEq(submitter.callError(), ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector);
        callAs(address(submitter), address(minter), call); // Alone, the same call succeeds.
    }
}
