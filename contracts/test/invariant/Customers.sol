// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IDepositBatches, Offer} from "../../src/interfaces/IFastDeposits.sol";
import {IOnwardBurns} from "../../src/interfaces/IOnward.sol";
import {IBurnOrders, IDepositOrders} from "../../src/interfaces/IOrders.sol";
import {IReferences} from "../../src/interfaces/IReferences.sol";
import {IBurnRows, IRows} from "../../src/interfaces/IRows.sol";
import {Authorization, Batch, BURN, Link, ONWARD_BURN} from "../../src/interfaces/Types.sol";
import {vm} from "../support/Vm.sol";
import {Entry, Wire} from "../support/Wire.sol";
import {Fillers} from "./Fillers.sol";

/// @notice Orders with fees, payrolls' rows and onward burns.
abstract contract Customers is Fillers {
    /// @dev How an order of a batch is spoiled.
    enum Flaw {
        None,
        Late,
        Repeated,
        Unfunded
    }

    /// @dev No route leads there.
    uint256 internal constant NOWHERE = 7;

    mapping(address token => mapping(address owner => uint32)) private lastInWindow;
    /// @dev Payers try one text at one end for a while, so that their rows meet.
    uint256 private text = 1;
    mapping(bytes32 use => bool) private isUsed;

    function orderDeposits(uint256 seed) public step(seed, "Fees") {
        if (isWindingDown(route())) turnTo(1 - here);
        bytes memory orders;
        for (uint256 n = draw(1, 4); n > 0; n--) {
            orders = bytes.concat(orders, depositOrder(anyKey(), anyFlaw()));
        }
        on(vault);
        bytes memory call = abi.encodeCall(IDepositOrders.depositPacked, (collector, 2_000_000, orders, Link(0, 0, "")));
        mustEnd(0, "Fees", mallory, address(vault), call);
    }

    function orderBurns(uint256 seed) public step(seed, "Fees") {
        vm.chainId(CEDAR);
        uint256 chainId = oneIn(2) ? ASHGROVE : BRINDLE;
        (bytes memory table, bytes memory orders) = ("", "");
        for (uint24 row; row < 4; row++) {
            address recipient = anyUser();
            table = abi.encodePacked(table, recipient);
            orders = bytes.concat(orders, burnOrder(anyKey(), chainId, recipient, row));
        }
        bytes memory call =
            abi.encodeCall(IBurnOrders.burnPacked, (chainId, collector, address(0), table, orders, Link(0, 0, "")));
        mustEnd(0, "Fees", mallory, address(minter), call);
    }

    function orderOneBurn(uint256 seed) public step(seed, "Fees") {
        vm.chainId(CEDAR);
        uint256 key = anyKey();
        IBurnOrders.BurnOrder memory order = burnOf(anyUser(), anyAmount(anyLane()), draw(0, UNIT), 0);
        (order.chainId, order.ref) = (oneIn(2) ? ASHGROVE : BRINDLE, nextRef(1));
        if (oneIn(2)) order.refundTo = anyUser();
        Authorization memory signed = Authorization(vm.addr(key), FOREVER, minter.repairMark(), "");
        signed.signature = Wire.sign(key, minter.burnOrderDigest(order, signed));

        bytes memory call = abi.encodeCall(IBurnOrders.burnOrder, (order, signed));
        mustEnd(0, "Fees", mallory, address(minter), call);
        mustEnd(IReferences.ReferenceUsed.selector, "Fees", mallory, address(minter), call);
        bookOrder(signed.owner, order);
    }

    function sendOnward(uint256 seed) public step(seed, "Onward") {
        (address sender, address refundTo, uint256 chainId) = (anyUser(), anyUser(), oneIn(5) ? NOWHERE : BRINDLE);
        (uint256 lane, bytes memory payments) = (anyLane(), "");
        for (uint256 n = draw(1, 6); n > 0; n--) {
            // Only the second route knows that its Minter is a dead end.
            (address recipient, uint40 amount) =
                (oneIn(3) ? address(routes[1 - here].minter) : anyUser(), anyAmount(lane));
            payments = bytes.concat(payments, Wire.payment(recipient, amount));
            bookBurn(sender, Entry(ONWARD_BURN, refundTo, uint40(chainId), recipient, amount));
        }
        vm.chainId(CEDAR);
        if (refundTo == sender) refundTo = address(0);
        bytes memory call = abi.encodeCall(IOnwardBurns.burnOnward, (chainId, refundTo, batchOf(0, payments)));
        mustEnd(0, "Onward", sender, address(minter), call);
    }

    /// @dev 100 dollars less a filler's 1% are the same row as 99 dollars without an offer.
    function payRows(uint256 seed) public step(seed, "Rows") {
        for (uint256 n; n < 12; n++) {
            if (n % 3 == 2) text++;
            turnTo(text / 2 % 2);
            uint256 side = isWindingDown(route()) ? MINTER : text % 2;
            Offer memory offer = side == VAULT && oneIn(2) ? Offer(100, timeIn(2 hours)) : Offer(0, 0);
            uint40 amount = offer.feeBps != 0 || oneIn(3) ? 100e6 : 99e6;
            payRow(side, people[oneIn(6) ? 0 : n % USERS], offer, Wire.payment(people[oneIn(4) ? 1 : 0], amount));
        }
    }

    function payRow(uint256 side, address payer, Offer memory offer, bytes memory payment) private {
        (address recipient, uint40 amount) = paymentAt(payment, 0);
        bytes32 ref = keccak256(abi.encode(side, text, payer));
        bytes32 row = keccak256(abi.encode(side, text, recipient, offer.feeBps == 0 ? amount : 99e6));
        bytes4 expected;
        if (isUsed[ref]) expected = IReferences.ReferenceUsed.selector;
        else if (isUsed[row]) expected = IRows.RowPaid.selector;

        mustEnd(expected, "Rows", payer, address(endOf(side)), rowCall(side, offer, payment));
        if (expected == IRows.RowPaid.selector) reached["row paid by another"]++;
        if (expected != 0) return;
        isUsed[ref] = isUsed[row] = true;
        if (side == VAULT) bookDeposits(payer, bytes32(text), offer, 26 hours, payment);
        else bookBurn(payer, Entry(BURN, address(0), 0, recipient, amount));
    }

    function rowCall(uint256 side, Offer memory offer, bytes memory payment) private view returns (bytes memory) {
        Batch memory batch = batchOf(0, payment);
        batch.groups[0].texts = abi.encode(text);
        if (side == VAULT) return abi.encodeCall(IDepositBatches.depositRows, (offer, batch));
        return abi.encodeCall(IBurnRows.burnRows, (ASHGROVE, batch));
    }

    function anyFlaw() private returns (Flaw) {
        return oneIn(2) ? Flaw.None : Flaw(draw(1, 3));
    }

    /// @dev Books an order, unless it is spoiled, and returns it packed.
    function depositOrder(uint256 key, Flaw flaw) private returns (bytes memory packed) {
        IDepositOrders.DepositOrder memory order;
        (order.recipient, order.amount, order.ref) = (anyUser(), anyAmount(anyLane()), nextRef(1));
        (order.fee, order.feeRecipient) = (flaw == Flaw.Unfunded ? FOREVER : draw(0, UNIT), collector);
        if (oneIn(3)) order.offer = Offer(5, timeIn(2 hours));
        Authorization memory signed =
            Authorization(vm.addr(key), timeIn(flaw == Flaw.Late ? 0 : 1), vault.repairMark(), "");
        signed.signature = Wire.sign(key, hashOf(order, signed));
        packed = packedDeposit(order, signed, oneIn(2) ? bytes("") : tokenSignature(key, order, signed));
        if (flaw == Flaw.Late || flaw == Flaw.Unfunded) return packed;

        bookDeposits(signed.owner, order.ref, order.offer, 1 hours, Wire.payment(order.recipient, order.amount));
        moveDollars(signed.owner, collector, order.fee);
        if (flaw == Flaw.Repeated) packed = bytes.concat(packed, packed);
    }

    function tokenSignature(uint256 key, IDepositOrders.DepositOrder memory order, Authorization memory signed)
        private
        returns (bytes memory)
    {
        bytes32 typeHash = keccak256(
            "ReceiveWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"
        );
        bytes memory message = abi.encode(
            typeHash, signed.owner, vault, order.amount + order.fee, 0, signed.validBefore, hashOf(order, signed)
        );
        on(vault);
        return Wire.sign(key, keccak256(abi.encodePacked(hex"1901", dollar.DOMAIN_SEPARATOR(), keccak256(message))));
    }

    /// @dev Books an order, unless it is spoiled, and returns it packed.
    function burnOrder(uint256 key, uint256 chainId, address recipient, uint24 row)
        private
        returns (bytes memory packed)
    {
        (address owner, Flaw flaw) = (vm.addr(key), anyFlaw());
        uint256 fee = flaw == Flaw.Unfunded ? backed.balanceOf(owner) : draw(0, UNIT);
        IBurnOrders.BurnOrder memory order =
            burnOf(recipient, anyAmount(anyLane()), fee, ++lastInWindow[address(backed)][owner]);
        order.chainId = chainId;
        Authorization memory signed =
            Authorization(address(0), timeIn(flaw == Flaw.Late ? 0 : 1), minter.repairMark(), "");
        packed = bytes.concat(
            Wire.part(packedBurn(key, order, row, signed.validBefore), 0, 22),
            Wire.signCompact(key, minter.burnOrderDigest(order, signed))
        );
        if (flaw == Flaw.None || flaw == Flaw.Repeated) bookOrder(owner, order);
        if (flaw == Flaw.Repeated) packed = bytes.concat(packed, packed);
        if (flaw == Flaw.Unfunded) reached["fee that cannot be paid"]++;
    }

    function bookOrder(address owner, IBurnOrders.BurnOrder memory order) private {
        Entry memory entry = Entry(BURN, address(0), 0, order.recipient, uint40(order.amount));
        if (order.chainId != ASHGROVE) {
            (entry.kind, entry.detail) = (ONWARD_BURN, uint40(order.chainId));
            entry.sender = order.refundTo == address(0) ? owner : order.refundTo;
        }
        bookBurn(owner, entry);
        moveTokens(owner, collector, order.fee);
    }

    function bookBurn(address owner, Entry memory entry) private {
        route().tokens[owner] -= entry.amount;
        queuePayout(entry);
    }
}
