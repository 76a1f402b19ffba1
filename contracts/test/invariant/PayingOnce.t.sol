// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IReferences} from "../../src/interfaces/IReferences.sol";
import {ISponsor} from "../../src/interfaces/ISponsor.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Authorization, Batch, Group, Link} from "../../src/interfaces/Types.sol";
import {Vm, vm} from "../support/Vm.sol";
import {Wire} from "../support/Wire.sol";
import {Keys} from "./Keys.sol";

/// @notice Two accounts use the same few references by every path, on both ledgers and across moves. Each call must
/// go through exactly if the books allow it, and otherwise name the reference that they name. Every payment is a `UNIT`.
contract PayingOnceTest is Keys {
    IReferences.State private constant PAID = IReferences.State.Paid;

    address private sponsor;
    /// @dev The references that the last action named.
    bytes32[] private named;

    /// @dev Actions often share a block.
    modifier step(uint256 seed) {
        delete named;
        if (seed % 4 != 0) mine(1 + seed / 4 % 3);
        _;
    }

    function setUp() public override {
        super.setUp();
        sponsor = deploy("Sponsor", "");
        for (uint256 i; i < 4; i++) {
            Owner storage owner = owners[i];
            (owner.key, owner.side, owner.balance) = (1000 + i / 2, i % 2, MAX_AMOUNT);
            owner.account = vm.addr(owner.key);
            if (owner.side == VAULT) fund(owner.account, MAX_AMOUNT);
            else back(owner.account, MAX_AMOUNT);
        }
    }

    function paySingle(uint256 seed) public action(seed) step(seed) {
        uint256 index = draw(0, 3);
        single(index, anyRef(index));
    }

    /// @dev Many uses of one series in a row, each in a block of its own. The search for the first is then a long one.
    function rush(uint256 seed) public action(seed) step(seed) {
        (uint256 index, uint144 series, bool backward) = (draw(0, 3), uint144(draw(0, 1)), oneIn(3));
        uint48 highest = owners[index].highest[bytes26(Wire.numbered(series, 0))];
        for (uint48 i = 1; i <= 64 + (backward ? 0 : 6); i++) {
            mine(1);
            single(index, Wire.numbered(series, highest + (backward ? 65 - i : i)));
        }
    }

    function payRelayed(uint256 seed) public action(seed) step(seed) {
        uint256 index = draw(0, 3);
        (bytes memory call, bytes memory expected) = authorized(index);
        submitAs(mallory, index, address(endOf(index % 2)), call, expected, 1);
    }

    function paySponsored(uint256 seed) public action(seed) step(seed) {
        uint256 side = draw(0, 1);
        ISponsor.Order[] memory orders = new ISponsor.Order[](draw(1, 5));
        for (uint256 i; i < orders.length; i++) {
            uint256 index = 2 * draw(0, 1) + side;
            (bytes memory call, bytes memory expected) = authorized(index);
            orders[i] = ISponsor.Order(address(endOf(side)), 0, 1e6, call);
            if (expected.length == 0) owners[index].balance -= UNIT;
            reached[expected.length == 0 ? "sponsored" : "sponsored order passed over"]++;
        }
        submitAs(mallory, side, sponsor, abi.encodeCall(ISponsor.submit, orders), "", 0);
    }

    /// @dev An order that is late, in the wrong lane or signed by another is passed over, and must stay unused.
    function paySigned(uint256 seed) public action(seed) step(seed) {
        bytes[3] memory orders;
        for (uint256 n = draw(1, 6); n > 0; n--) {
            (uint256 index, uint256 flaw) = (2 * draw(0, 1) + MINTER, draw(0, 11));
            bytes32 ref = anyNumbered(index, 0);
            uint256 validBefore = vm.getBlockTimestamp() + (flaw == 0 ? 0 : 1);
            bytes memory order = signedBurn(owners[index].key, bob, UNIT, uint32(numberOf(ref)), validBefore);
            if (flaw == 1) Wire.write(order, 30, 20, uint160(owners[index ^ 2].account));
            orders[flaw == 2 ? 1 : 0] = bytes.concat(orders[flaw == 2 ? 1 : 0], order);

            bool isMade = flaw > 2 && take(index, ref, PAID).length == 0;
            if (isMade) owners[index].balance -= UNIT;
            reached[isMade ? "signed" : "signed order passed over"]++;
        }
        submitAs(mallory, MINTER, address(minter), abi.encodeCall(IMinter.burnSigned, orders), "", 0);
    }

    function payBatch(uint256 seed) public action(seed) step(seed) {
        uint256 index = draw(0, 3);
        Batch memory batch;
        bytes memory expected;
        if (oneIn(3)) (batch.link, expected) = anyLink(index);

        uint256 count;
        batch.groups = new Group[](draw(1, 3));
        for (uint256 i; i < batch.groups.length; i++) {
            bytes memory refusal;
            (batch.groups[i], refusal) = anyGroup(index);
            if (expected.length == 0) expected = refusal;
            count += batch.groups[i].payments.length / 25;
        }

        bytes memory call = abi.encodeCall(IVault.depositMany, (0, batch));
        if (index % 2 == MINTER) {
            call =
                oneIn(2) ? abi.encodeCall(IMinter.payMany, batch) : abi.encodeCall(IMinter.burnMany, (ASHGROVE, batch));
        }
        submitAs(owners[index].account, index, address(endOf(index % 2)), call, expected, count);
        if (expected.length != 0) return;
        reached[bytes4(call) == IMinter.payMany.selector ? "instant" : "batch"]++;
        if (batch.link.id != 0) bookLink(index, batch.link);
    }

    /// @dev It works while the bridge is paused, too.
    function cancel(uint256 seed) public action(seed) step(seed) {
        (uint256 index, bool whilePaused) = (draw(0, 3), oneIn(3));
        bytes32[] memory refs = new bytes32[](draw(1, 3));
        bytes memory expected;
        for (uint256 i; i < refs.length; i++) {
            refs[i] = anyRef(index);
            bool isUnused = stateOf(owners[index], refs[i]) == IReferences.State.Unused;
            if (isUnused && expected.length == 0) expected = take(index, refs[i], IReferences.State.Cancelled);
            reached[isUnused ? "cancelled" : "too late to cancel"]++;
        }
        if (whilePaused) pause(endOf(index % 2));
        bytes memory call = abi.encodeCall(IReferences.cancel, (refs, 0));
        submitAs(owners[index].account, index, address(endOf(index % 2).references()), call, expected, 0);
        if (whilePaused) resume(endOf(index % 2));
    }

    function shutOutBatches(uint256 seed) public action(seed) step(seed) {
        uint256 index = draw(0, 3);
        (Link memory link, bytes memory expected) = anyLink(index);
        bytes memory call = abi.encodeCall(IReferences.link, (owners[index].account, link));
        submitAs(owners[index].account, index, address(endOf(index % 2).references()), call, expected, 0);
        if (expected.length == 0) bookLink(index, link);
    }

    function moveOn(uint256 seed) public action(seed) step(seed) {
        if (!oneIn(4)) return;
        move();
        fund(owners[0].account, 0);
        fund(owners[2].account, 0);
        reached["moved"]++;
    }

    function invariantOnceForEachReference() public view {
        assertKept("Once");
        for (uint256 i; i < 4; i++) {
            Owner storage owner = owners[i];
            uint256 balance = owner.side == VAULT ? dollar.balanceOf(owner.account) : backed.balanceOf(owner.account);
            vm.assertEq(balance, owner.balance, "Once: an owner has paid something other than its references");
            bytes24 lastLink = endOf(owner.side).references().lastLink(owner.account).hash;
            vm.assertEq(lastLink, owner.lastLink, "Once: a chain of batches has the wrong end");
        }
    }

    /// @dev It asks every owner about the references that were just named. `afterInvariant` asks about all.
    function invariantLookUpTellsTheTruth() public view {
        assertKept("LookUp");
        for (uint256 i; i < 4; i++) {
            assertLookedUp(owners[i], named);
        }
    }

    function afterInvariant() public view {
        for (uint256 i; i < 4; i++) {
            assertLookedUp(owners[i], owners[i].used);
        }
    }

    function testRunsReachTheHardCases() public {
        play(150);
        invariantOnceForEachReference();
        invariantLookUpTellsTheTruth();
        afterInvariant();
        assertReached(["batch", "instant", "sponsored", "signed"]);
        assertReached(["cancelled", "too late to cancel", "sponsored order passed over", "signed order passed over"]);
        assertReached(["filled in a window", "filled in a series", "moved", "used"]);
        assertReached(["expired", "too far ahead", "wrong link", "long run"]);
    }

    function actions() internal pure override returns (bytes memory) {
        return bytes.concat(
            abi.encodePacked(this.paySingle.selector, this.paySingle.selector, this.payRelayed.selector),
            abi.encodePacked(this.payBatch.selector, this.payBatch.selector, this.payBatch.selector),
            abi.encodePacked(this.payBatch.selector, this.paySponsored.selector, this.rush.selector),
            abi.encodePacked(this.paySigned.selector, this.paySigned.selector, this.cancel.selector),
            abi.encodePacked(this.cancel.selector, this.shutOutBatches.selector, this.moveOn.selector)
        );
    }

    function assertLookedUp(Owner storage owner, bytes32[] memory refs) private view {
        IReferences.Use[] memory uses = endOf(owner.side).references().lookUp(owner.account, refs);
        for (uint256 i; i < refs.length; i++) {
            IReferences.State state = stateOf(owner, refs[i]);
            vm.assertEq(uint8(uses[i].state), uint8(state), "LookUp: a reference has the wrong state");
            if (state == PAID) vm.assertTrue(isFoundFrom(owner, refs[i], uses[i].searchFrom), "LookUp: not found");
        }
    }

    /// @dev Makes the call, and keeps or undoes what the books have used up for it.
    function submitAs(
        address caller,
        uint256 index,
        address target,
        bytes memory call,
        bytes memory expected,
        uint256 payments
    ) private {
        on(endOf(index % 2));
        (bytes memory refusal, Vm.Log[] memory logs) = attempt(caller, target, call, gasleft());
        check(keccak256(refusal) == keccak256(expected), "Once", "a call was wrongly made or refused");
        if (expected.length == 0) {
            owners[index].balance -= payments * UNIT;
            return keepPending(index % 2, logs);
        }
        undoPending();
        if (bytes4(expected) == IReferences.ReferenceUsed.selector) reached["used"]++;
        if (bytes4(expected) == IReferences.ReferenceExpired.selector) reached["expired"]++;
        if (bytes4(expected) == IReferences.ReferenceTooFarAhead.selector) reached["too far ahead"]++;
        if (bytes4(expected) == IReferences.WrongPreviousLink.selector) reached["wrong link"]++;
    }

    /// @dev Here a reference of zero means none.
    function single(uint256 index, bytes32 ref) private {
        bytes memory call = index % 2 == VAULT
            ? abi.encodeCall(IVault.deposit, IVault.Deposit(bob, UNIT, 0, ref))
            : abi.encodeCall(IMinter.burn, IMinter.Burn(UNIT, ASHGROVE, bob, ref));
        bytes memory expected = ref == 0 ? bytes("") : take(index, ref, PAID);
        submitAs(owners[index].account, index, address(endOf(index % 2)), call, expected, 1);
    }

    /// @dev Here a reference of zero is a text like any other, or the signature could be used twice.
    function authorized(uint256 index) private returns (bytes memory call, bytes memory expected) {
        on(endOf(index % 2));
        bytes32 ref = anyRef(index);
        Authorization memory signed = Authorization(owners[index].account, FOREVER, 0, "");
        if (index % 2 == VAULT) {
            IVault.Deposit memory order = IVault.Deposit(bob, UNIT, 0, ref);
            signed.signature = Wire.sign(owners[index].key, vault.depositDigest(order, signed));
            call = abi.encodeCall(IVault.depositFor, (order, signed, ""));
        } else {
            IMinter.Burn memory order = IMinter.Burn(UNIT, ASHGROVE, bob, ref);
            signed.signature = Wire.sign(owners[index].key, minter.burnDigest(order, signed));
            call = abi.encodeCall(IMinter.burnFor, (order, signed));
        }
        expected = take(index, ref, PAID);
    }

    function anyGroup(uint256 index) private returns (Group memory group, bytes memory refusal) {
        uint256 form = draw(0, 5);
        uint256 count = form == 5 && oneIn(3) ? draw(60, 300) : draw(1, 4);
        if (form > 1) group.firstRef = anyNumbered(index, uint144(draw(0, 2)));
        for (uint256 i; i < count; i++) {
            group.payments = bytes.concat(group.payments, Wire.payment(bob, UNIT));
            if (form == 0) continue;
            bytes32 ref = form == 1 ? anyText() : bytes32(uint256(group.firstRef) + i);
            if (form == 1) group.texts = bytes.concat(group.texts, ref);
            if (refusal.length == 0) refusal = take(index, ref, PAID);
        }
        if (form > 1) named.push(bytes32(uint256(group.firstRef) + count));
        if (count >= 60 && refusal.length == 0) reached["long run"]++;
    }

    function anyLink(uint256 index) private returns (Link memory link, bytes memory refusal) {
        Owner storage owner = owners[index];
        link = Link(oneIn(4) ? bytes24(0) : owner.lastLink, bytes32(draw(1, 3)), "");
        if (link.previous == owner.lastLink) return (link, "");
        refusal = abi.encodeWithSelector(IReferences.WrongPreviousLink.selector, owner.account, owner.lastLink);
    }

    function bookLink(uint256 index, Link memory link) private {
        owners[index].lastLink = bytes24(keccak256(abi.encode(link.previous, link.id)));
    }

    function anyRef(uint256 index) private returns (bytes32) {
        return oneIn(4) ? anyText() : anyNumbered(index, uint144(draw(0, 2)));
    }

    /// @dev Some differ from a numbered reference only in the last bit of its marker.
    function anyText() private returns (bytes32 text) {
        text = oneIn(8) ? bytes32(0) : bytes32(draw(1, 6) | draw(0, 1) * (uint256(Wire.numbered(0, 0)) ^ 1 << 192));
        named.push(text);
    }

    /// @dev Near the series' highest number, and often at the edge of a window or of a word of marks.
    function anyNumbered(uint256 index, uint144 series) private returns (bytes32 ref) {
        uint256 highest = owners[index].highest[bytes26(Wire.numbered(series, 0))];
        uint256[8] memory numbers = [
            highest + 1,
            highest + 1,
            highest + draw(0, 6),
            highest + draw(62, 66),
            highest + draw(200, 700),
            Math.saturatingSub(highest, draw(0, 8)),
            Math.saturatingSub(highest, draw(61, 66)),
            draw(Math.saturatingSub(highest, 700), highest)
        ];
        named.push(ref = Wire.numbered(series, uint48(numbers[draw(0, 7)])));
    }
}
