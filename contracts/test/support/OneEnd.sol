// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IGovernance} from "../../src/interfaces/IGovernance.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IReferences} from "../../src/interfaces/IReferences.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Authorization, BURN, DEPOSIT, Entry, Position} from "../../src/interfaces/Types.sol";
import {Fixture} from "./Fixture.sol";
import {Endpoint, Token} from "./Interfaces.sol";
import {vm} from "./Vm.sol";
import {Batch, Wire} from "./Wire.sol";

/// @notice For tests of one end, on entries that no source ever queued. What both ends share is written once
/// against `end`, and run twice: with `AtVault`, and with `AtMinter`.
abstract contract OneEnd is Fixture {
    /// @dev What Alice holds at this end, and the vault on Ashgrove: more than any test moves.
    uint256 internal constant PLENTY = 10 * uint256(DAILY_CAP);

    Endpoint internal end;
    Token internal token;
    IGovernance internal governance;
    IReferences internal references;

    function setUp() public virtual override {
        super.setUp();
        setUpEnd();
        (governance, references) = (end.governance(), end.references());
        on(end);
    }

    /// @dev Chooses `end` and `token`, and funds them.
    function setUpEnd() internal virtual;

    /// @dev An entry of the kind that `end` takes, which never expires.
    function entry(address recipient, uint256 amount) internal view virtual returns (bytes memory);

    /// @dev The calldata of a transfer from `end`.
    function sendCall(address recipient, uint256 amount) internal pure virtual returns (bytes memory);

    /// @dev The calldata of a batch of one transfer to Bob for each of `amounts`, with references from `firstRef` up.
    function sendManyCall(uint256[] memory amounts, uint256 firstRef, bytes32 sequence)
        internal
        pure
        virtual
        returns (bytes memory);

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

    /// @dev A sender's first batch, with references 1, 2 and so on.
    function sendManyCall(uint256[] memory amounts) internal pure returns (bytes memory) {
        return sendManyCall(amounts, 1, keccak256(abi.encode(0, 0)));
    }

    function units(uint256 transfers) internal pure returns (uint256[] memory amounts) {
        amounts = new uint256[](transfers);
        for (uint256 i; i < transfers; i++) {
            amounts[i] = UNIT;
        }
    }

    function toBob(uint256 entries, uint256 amount) internal view returns (bytes memory packed) {
        for (uint256 i; i < entries; i++) {
            packed = bytes.concat(packed, entry(bob, amount));
        }
    }

    function inLane(uint256 lane, bytes memory entries) internal pure returns (bytes[3] memory lanes) {
        lanes[lane] = entries;
    }

    function signed(bytes[3] memory entries) internal view returns (Batch memory) {
        return batchOf(end, entries, QUORUM);
    }

    /// @dev A batch that ends at a lane checkpoint, which has zeros for the other lanes.
    function laneCheckpoint(uint256 lane, bytes memory entries) internal view returns (Batch memory batch) {
        batch = signed(inLane(lane, entries));
        Position[3] memory checkpoint;
        checkpoint[lane] = batch.attestations[0].checkpoint[lane];
        batch.attestations[0] = attest(end, checkpoint, QUORUM);
    }

    /// @dev A batch of one entry for one unit.
    function simpleBatch() internal view returns (Batch memory) {
        return signed(inLane(0, entry(bob, UNIT)));
    }

    /// @dev `batch`, but with `lane`'s run taken from `other`, and ending at `other`'s checkpoint.
    function withOwnCheckpoint(Batch memory batch, uint256 lane, Batch memory other)
        internal
        pure
        returns (Batch memory)
    {
        IInbox.Attestation[] memory both = new IInbox.Attestation[](2);
        (both[0], both[1]) = (batch.attestations[0], other.attestations[0]);
        batch.attestations = both;
        batch.runs[lane] = IInbox.Run(1, other.runs[lane].entries);
        return batch;
    }

    function rejects(Batch memory batch, bytes memory reason) internal {
        vm.expectRevert(reason);
        submit(end, batch);
    }

    /// @dev Offers ever more gas until the batch lands, as a submitter would who hoped for a failed inner call.
    function submitWithLeastGas(Batch memory batch) internal {
        bytes memory call = abi.encodeCall(IInbox.deliver, (batch.attestations, batch.runs));
        for (uint256 gas = 20_000; gas < 1_000_000; gas += 500) {
            (bool landed,) = address(end).call{gas: gas}(call);
            if (landed) return;
        }
        revert("the batch never landed");
    }

    function assertCounts(uint64 lane0, uint64 lane1, uint64 lane2) internal view {
        vm.assertEq(end.cursors()[0].count, lane0, "lane 0");
        vm.assertEq(end.cursors()[1].count, lane1, "lane 1");
        vm.assertEq(end.cursors()[2].count, lane2, "lane 2");
    }

    function lowerCaps(uint64 dailyCap, uint64 burstCap) internal {
        vm.prank(admin);
        end.lowerCaps(caps(dailyCap, burstCap));
    }

    function pause() internal {
        vm.prank(monitor);
        end.pause();
    }
}

abstract contract AtVault is OneEnd {
    function setUpEnd() internal override {
        (end, token) = (vault, dollar);
        dollar.mint(address(vault), PLENTY);
        fund(alice, PLENTY);
    }

    function entry(address recipient, uint256 amount) internal view override returns (bytes memory) {
        return Wire.pack(Entry(BURN, alice, recipient, uint48(amount), 0));
    }

    function sendCall(address recipient, uint256 amount) internal pure override returns (bytes memory) {
        return abi.encodeCall(IVault.deposit, IVault.Deposit(recipient, amount, 0, 0));
    }

    function sendManyCall(uint256[] memory amounts, uint256 firstRef, bytes32 sequence)
        internal
        pure
        override
        returns (bytes memory)
    {
        IVault.Deposit[] memory orders = new IVault.Deposit[](amounts.length);
        for (uint256 i; i < amounts.length; i++) {
            orders[i] = IVault.Deposit(bob, amounts[i], 0, bytes32(firstRef + i));
        }
        return abi.encodeCall(IVault.depositMany, (orders, sequence));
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
}

abstract contract AtMinter is OneEnd {
    function setUpEnd() internal override {
        (end, token) = (minter, backed);
        vm.prank(address(minter));
        backed.mint(alice, PLENTY);
    }

    function entry(address recipient, uint256 amount) internal view override returns (bytes memory) {
        return Wire.pack(Entry(DEPOSIT, alice, recipient, uint48(amount), type(uint40).max));
    }

    function sendCall(address recipient, uint256 amount) internal pure override returns (bytes memory) {
        return abi.encodeCall(IMinter.burn, IMinter.Burn(amount, ASHGROVE, recipient, 0));
    }

    function sendManyCall(uint256[] memory amounts, uint256 firstRef, bytes32 sequence)
        internal
        pure
        override
        returns (bytes memory)
    {
        IMinter.Burn[] memory orders = new IMinter.Burn[](amounts.length);
        for (uint256 i; i < amounts.length; i++) {
            orders[i] = IMinter.Burn(amounts[i], ASHGROVE, bob, bytes32(firstRef + i));
        }
        return abi.encodeCall(IMinter.burnMany, (orders, sequence));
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
}
