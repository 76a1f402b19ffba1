// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IControls} from "../../src/interfaces/IControls.sol";
import {IDelivery} from "../../src/interfaces/IDelivery.sol";
import {IEndpoint} from "../../src/interfaces/IEndpoint.sol";
import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IGovernance} from "../../src/interfaces/IGovernance.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMint} from "../../src/interfaces/IMint.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IReferences} from "../../src/interfaces/IReferences.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Authorization, Batch, BURN, DEPOSIT, Position} from "../../src/interfaces/Types.sol";
import {Fixture} from "./Fixture.sol";
import {Token} from "./Interfaces.sol";
import {vm} from "./Vm.sol";
import {Delivery, Entry, Wire} from "./Wire.sol";

/// @notice For tests of one end, on entries that no source ever queued. What both ends share is written once
/// against `end`, and run twice: with `AtVault`, and with `AtMinter`.
abstract contract OneEnd is Fixture {
    /// @dev What Alice holds at this end, and the Escrow on Ashgrove: more than any test moves. It is booked.
    uint256 internal constant PLENTY = 200_000_000e6;

    IEndpoint internal end;
    Token internal token;
    IInbox internal inbox;
    IGovernance internal governance;
    IReferences internal references;

    function setUp() public virtual override {
        super.setUp();
        setUpEnd();
        (inbox, governance, references) = (end.inbox(), end.governance(), end.references());
        on(end);
    }

    /// @dev Chooses `end` and `token`, and funds them.
    function setUpEnd() internal virtual;

    /// @dev An entry of the kind that `end` takes, which never expires.
    function entry(address recipient, uint256 amount) internal view virtual returns (bytes memory);

    /// @dev The calldata of a transfer from `end`.
    function sendCall(address recipient, uint256 amount, bytes32 ref) internal pure virtual returns (bytes memory);
    function sendManyCall(Batch memory batch) internal pure virtual returns (bytes memory);

    /// @dev The calldata of an authorized transfer of one unit, which a vault takes by allowance.
    function authorizedCall(address recipient, bytes32 ref, Authorization memory authorization)
        internal
        pure
        virtual
        returns (bytes memory);

    /// @dev What the owner signs for `authorizedCall`.
    function authorizationDigest(address recipient, bytes32 ref, Authorization memory authorization)
        internal
        view
        virtual
        returns (bytes32);

    /// @dev Makes an admin's call that needs a pause and the timelock, and leaves no trace of either.
    function correctBooks(bytes memory call) internal {
        vm.mockCall(address(end), abi.encodeCall(IControls.paused, ()), abi.encode(true));
        vm.mockCall(address(end.governance()), abi.encodePacked(IGovernance.useSchedule.selector), "");
        callAs(admin, address(end.custodian()), call);
        vm.clearMockedCalls();
    }

    /// @dev Alice's transfer to Bob. `vm.expectRevert` may precede it.
    function send(uint256 amount, bytes32 ref) internal {
        callAs(alice, address(end), sendCall(bob, amount, ref));
    }

    /// @dev The calldata of a transfer to Bob that Alice has signed.
    function signedCall(bytes32 ref) internal view returns (bytes memory) {
        Authorization memory authorization = Authorization(alice, FOREVER, 0, "");
        authorization.signature = Wire.sign(ALICE_KEY, authorizationDigest(bob, ref, authorization));
        return authorizedCall(bob, ref, authorization);
    }

    /// @dev So many payments of one unit to Bob.
    function units(uint256 count) internal pure returns (bytes memory payments) {
        payments = new bytes(25 * count);
        for (uint256 i; i < count; i++) {
            Wire.write(payments, 25 * i, 25, uint256(uint160(bob)) << 40 | UNIT);
        }
    }

    function toBob(uint256 entries, uint256 amount) internal view returns (bytes memory packed) {
        bytes memory one = entry(bob, amount);
        for (uint256 i; i < entries; i++) {
            packed = bytes.concat(packed, one);
        }
    }

    function inLane(uint256 lane, bytes memory entries) internal pure returns (bytes[3] memory lanes) {
        lanes[lane] = entries;
    }

    function signed(bytes[3] memory entries) internal view returns (Delivery memory) {
        return deliveryOf(end, entries, QUORUM);
    }

    /// @dev A delivery that ends at a lane checkpoint, which has zeros for the other lanes.
    function laneCheckpoint(uint256 lane, bytes memory entries) internal view returns (Delivery memory delivery) {
        delivery = signed(inLane(lane, entries));
        Position[3] memory checkpoint;
        checkpoint[lane] = delivery.attestations[0].checkpoint[lane];
        delivery.attestations[0] = attest(end, checkpoint, QUORUM);
    }

    /// @dev A delivery of one entry for one unit.
    function simpleDelivery() internal view returns (Delivery memory) {
        return signed(inLane(0, entry(bob, UNIT)));
    }

    /// @dev `delivery`, but with `lane`'s run taken from `other`, and ending at `other`'s checkpoint.
    function withOwnCheckpoint(Delivery memory delivery, uint256 lane, Delivery memory other)
        internal
        pure
        returns (Delivery memory)
    {
        IDelivery.Attestation[] memory both = new IDelivery.Attestation[](2);
        (both[0], both[1]) = (delivery.attestations[0], other.attestations[0]);
        (delivery.attestations, delivery.runs[lane]) = (both, other.runs[lane]);
        delivery.runs[lane].attestation = 1;
        return delivery;
    }

    /// @dev Makes a run carry other entries, which follow the count `first`, toward the same checkpoint.
    function rewrite(Delivery memory delivery, uint256 lane, uint64 first, bytes memory entries) internal view {
        delivery.runs[lane].start = first;
        delivery.runs[lane].segments = Wire.segmentsOf(entries, delivery, isVault(end));
    }

    function limited(Delivery memory delivery, uint32 limit) internal pure returns (Delivery memory) {
        for (uint256 lane; lane < 3; lane++) {
            delivery.runs[lane].limit = limit;
        }
        return delivery;
    }

    /// @dev The `table` of the delivery's `Delivered` logs.
    function tableOf(Delivery memory delivery) internal view returns (bytes32) {
        return isVault(end) ? keccak256(delivery.table) : bytes32(0);
    }

    function rejects(Delivery memory delivery, bytes memory reason) internal {
        vm.expectRevert(reason);
        submit(end, delivery);
    }

    /// @dev Offers ever more gas until the call succeeds, as a caller would who hoped for a failed inner call.
    function callWithLeastGas(bytes memory call) internal {
        for (uint256 gas = 20_000; gas < 2_000_000; gas += 500) {
            (bool landed,) = address(end).call{gas: gas}(call);
            if (landed) return;
        }
        revert("the call never succeeded");
    }

    function assertCounts(uint64 lane0, uint64 lane1, uint64 lane2) internal view {
        vm.assertEq(inbox.cursor(0).count, lane0, "lane 0");
        vm.assertEq(inbox.cursor(1).count, lane1, "lane 1");
        vm.assertEq(inbox.cursor(2).count, lane2, "lane 2");
    }

    function lowerCaps(uint64 dailyCap, uint64 burstCap) internal {
        vm.prank(admin);
        inbox.lowerCaps(caps(dailyCap, burstCap));
    }

    /// @dev Pauses, repairs and resumes.
    function mend(IInbox.Repair memory plan) internal {
        pause(end);
        repair(end, plan);
        resume(end);
    }

    /// @dev Expects that a timelocked call is refused although its notice was given.
    function rejectsChange(address target, bytes memory call, bytes memory reason) internal {
        giveNotice(governance, target, call);
        vm.expectRevert(reason);
        callAs(admin, target, call);
    }
}

abstract contract AtVault is OneEnd {
    function setUpEnd() internal virtual override {
        (end, token) = (vault, dollar);
        dollar.mint(address(escrow), PLENTY);
        correctBooks(abi.encodeCall(IEscrow.refill, PLENTY));
        fund(alice, PLENTY);
    }

    function entry(address recipient, uint256 amount) internal pure override returns (bytes memory) {
        return Wire.pack(Entry(BURN, address(0), 0, recipient, uint40(amount)));
    }

    function sendCall(address recipient, uint256 amount, bytes32 ref) internal pure override returns (bytes memory) {
        return abi.encodeCall(IVault.deposit, IVault.Deposit(recipient, amount, 0, ref));
    }

    function sendManyCall(Batch memory batch) internal pure override returns (bytes memory) {
        return abi.encodeCall(IVault.depositMany, (0, batch));
    }

    function authorizedCall(address recipient, bytes32 ref, Authorization memory a)
        internal
        pure
        override
        returns (bytes memory)
    {
        return abi.encodeCall(IVault.depositFor, (IVault.Deposit(recipient, UNIT, 0, ref), a, ""));
    }

    function authorizationDigest(address recipient, bytes32 ref, Authorization memory a)
        internal
        view
        override
        returns (bytes32)
    {
        bytes32 typeHash = keccak256(
            "Deposit(address owner,address recipient,uint256 amount,uint32 lifetime,bytes32 ref,uint256 validBefore,bytes32 batches)"
        );
        bytes32 message = keccak256(abi.encode(typeHash, a.owner, recipient, UNIT, 0, ref, a.validBefore, a.batches));
        return Wire.digest("Trestle", ASHGROVE, address(end), message);
    }

    /// @dev Parks payouts of one unit for Bob, whom the dollar then still refuses.
    function oweBob(uint256 payouts) internal {
        dollar.blacklist(bob);
        submit(vault, signed(inLane(0, toBob(payouts, UNIT))));
    }

    /// @dev Takes dollars from the Escrow behind its back, as an issuer could.
    function leaveInEscrow(uint256 amount) internal {
        uint256 surplus = escrow.held() - amount;
        vm.prank(address(escrow));
        token.transfer(address(this), surplus);
    }
}

abstract contract AtMinter is OneEnd {
    function setUpEnd() internal virtual override {
        (end, token) = (minter, backed);
        for (uint256 given; given < PLENTY; given += 1e12) {
            callAs(address(minter), address(mint), abi.encodeCall(IMint.mintMany, (Wire.payment(alice, 1e12), 0)));
        }
        correctBooks(abi.encodeCall(IMint.rebook, PLENTY));
    }

    function entry(address recipient, uint256 amount) internal view override returns (bytes memory) {
        return Wire.pack(Entry(DEPOSIT, alice, type(uint40).max, recipient, uint40(amount)));
    }

    function sendCall(address recipient, uint256 amount, bytes32 ref) internal pure override returns (bytes memory) {
        return abi.encodeCall(IMinter.burn, IMinter.Burn(amount, ASHGROVE, recipient, ref));
    }

    function sendManyCall(Batch memory batch) internal pure override returns (bytes memory) {
        return abi.encodeCall(IMinter.burnMany, (ASHGROVE, batch));
    }

    function authorizedCall(address recipient, bytes32 ref, Authorization memory a)
        internal
        pure
        override
        returns (bytes memory)
    {
        return abi.encodeCall(IMinter.burnFor, (IMinter.Burn(UNIT, ASHGROVE, recipient, ref), a));
    }

    function authorizationDigest(address recipient, bytes32 ref, Authorization memory a)
        internal
        view
        override
        returns (bytes32)
    {
        bytes32 typeHash = keccak256(
            "Burn(address owner,uint256 chainId,address recipient,uint256 amount,bytes32 ref,uint256 validBefore,bytes32 batches)"
        );
        bytes32 message =
            keccak256(abi.encode(typeHash, a.owner, ASHGROVE, recipient, UNIT, ref, a.validBefore, a.batches));
        return Wire.digest("Trestle", BRINDLE, address(end), message);
    }

    function refuse(address recipient, bool refused) internal {
        vm.prank(admin);
        mint.setRefused(recipient, refused);
    }
}
