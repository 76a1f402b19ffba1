// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IDelivery} from "../../src/interfaces/IDelivery.sol";
import {IEscrow} from "../../src/interfaces/IEscrow.sol";
import {IGovernance} from "../../src/interfaces/IGovernance.sol";
import {IInbox} from "../../src/interfaces/IInbox.sol";
import {IMinter} from "../../src/interfaces/IMinter.sol";
import {IVault} from "../../src/interfaces/IVault.sol";
import {Authorization, CapLimits, FinalityTag, Position, Roles, Tally, Terms} from "../../src/interfaces/Types.sol";
import {Fixture} from "../support/Fixture.sol";
import {Token} from "../support/Interfaces.sol";
import {Vm, vm} from "../support/Vm.sol";
import {Wire} from "../support/Wire.sol";

struct OldConfig {
    uint256 remoteChainId;
    address remote;
    address remoteToken;
    address predecessor;
    uint48[3] laneLimits;
    uint32[3] confirmations;
    FinalityTag finalityTag;
    uint32 checkpointSize;
    bool oneDeliveryPerBlock;
    CapLimits caps;
    Terms terms;
    Roles roles;
}

/// @dev The Vault's and the Minter's calls together.
interface OldEnd {
    struct Run {
        uint8 attestation;
        bytes entries;
    }

    event Queued(uint8 indexed lane, uint64 indexed chunk, address indexed sender, Tally previous, bytes records);

    function deposit(IVault.Deposit calldata order) external;
    function depositMany(IVault.Deposit[] calldata orders, bytes32 sequence) external;
    function burn(IMinter.Burn calldata order) external;
    function burnMany(IMinter.Burn[] calldata orders, bytes32 sequence) external;
    function burnFor(IMinter.Burn calldata order, Authorization calldata authorization) external;
    function deliver(IDelivery.Attestation[] calldata attestations, Run[3] calldata runs) external;
    function payDebt(address creditor) external;
    function setRefused(address recipient, bool isRefused) external;
    function lowerCaps(CapLimits calldata limits) external;
    function setPayoutRules(IEscrow.PayoutRules calldata rules) external;
    function close(address successor) external;
    function handOver(bytes calldata endorsements) external;
    function handoverDigest() external view returns (bytes32);
    function burnDigest(IMinter.Burn calldata order, Authorization calldata a) external view returns (bytes32);
    function cursors() external view returns (Tally[3] memory);
    function allowance() external view returns (IInbox.Allowance memory);
    function hourlySpending() external view returns (uint256[25] memory);
    function governance() external view returns (IGovernance);
    function references() external view returns (OldReferences);
    function token() external view returns (Token);
}

interface OldReferences {
    function sequenceOf(address sender) external view returns (bytes32);
    function historyOf(address sender) external view returns (bytes32 batches, uint64 lastBatchAt, bytes24 singles);
}

/// @notice A bridge of version 1, from the very creation code that commit 9d57691 has in its Go bindings.
abstract contract Version1 is Fixture {
    OldEnd internal oldVault;
    OldEnd internal oldMinter;
    Token internal oldToken;
    /// @dev The entries that each old end has queued, and `relayOld` has not yet delivered.
    mapping(OldEnd source => bytes[3]) private _waiting;

    function deployVersion1(address lockedToken) internal {
        (oldVault, oldMinter) = (OldEnd(upcoming(0)), OldEnd(upcoming(1)));
        oldToken = Token(vm.computeCreateAddress(address(oldMinter), 1));
        vm.chainId(ASHGROVE);
        createOld("Vault", abi.encode(oldConfig(BRINDLE, oldMinter, address(oldToken)), lockedToken, PAYOUT_GAS));
        vm.chainId(BRINDLE);
        createOld("Minter", abi.encode(oldConfig(ASHGROVE, oldVault, lockedToken), "Old Dollar", "oUSD"));
    }

    function oldChainOf(OldEnd end) internal view returns (uint256) {
        return address(end) == address(oldVault) ? ASHGROVE : BRINDLE;
    }

    /// @dev Makes a call, and notes the entries that it queues.
    function callOld(address caller, OldEnd end, bytes memory call) internal {
        vm.chainId(oldChainOf(end));
        vm.recordLogs();
        callAs(caller, address(end), call);
        Vm.Log[] memory logs = vm.getRecordedLogs();
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].topics[0] != OldEnd.Queued.selector) continue;
            (, bytes memory records) = abi.decode(logs[i].data, (Tally, bytes));
            uint256 lane = uint256(logs[i].topics[1]);
            for (uint256 offset; offset < records.length; offset += 84) {
                _waiting[end][lane] = bytes.concat(_waiting[end][lane], Wire.part(records, offset, 52));
            }
        }
    }

    function relayOld(OldEnd to) internal {
        OldEnd from = oldChainOf(to) == ASHGROVE ? oldMinter : oldVault;
        bytes memory call = oldDeliveryOf(to, _waiting[from]);
        delete _waiting[from];
        mine(1);
        callOld(address(this), to, call);
    }

    /// @param entries 52 bytes each: kind (1), sender (20), recipient (20), amount (6) and detail (5).
    function oldDeliveryOf(OldEnd to, bytes[3] memory entries) internal view returns (bytes memory) {
        IDelivery.Attestation[] memory signed = new IDelivery.Attestation[](1);
        OldEnd.Run[3] memory runs;
        Tally[3] memory cursors = to.cursors();
        for (uint256 lane; lane < 3; lane++) {
            Position memory end = Position(cursors[lane].count, cursors[lane].hash);
            for (uint256 offset; offset < entries[lane].length; offset += 52) {
                end.hash = keccak256(bytes.concat(end.hash, Wire.part(entries[lane], offset, 52)));
                end.count++;
            }
            (signed[0].checkpoint[lane], runs[lane].entries) = (end, entries[lane]);
        }
        bytes32 message = Wire.hashCheckpoint(0, signed[0].checkpoint);
        signed[0].signatures = signAll(Wire.digest("Trestle", oldChainOf(to), address(to), message), QUORUM);
        return abi.encodeCall(OldEnd.deliver, (signed, runs));
    }

    function createOld(string memory name, bytes memory args) private {
        string memory code = vm.readFile(string.concat("contracts/test/version1/", name, ".hex"));
        vm.label(create(bytes.concat(vm.parseBytes(code), args)), string.concat("Old", name));
    }

    function oldConfig(uint256 remoteChainId, OldEnd remote, address remoteToken)
        private
        view
        returns (OldConfig memory c)
    {
        (c.remoteChainId, c.remote, c.remoteToken) = (remoteChainId, address(remote), remoteToken);
        (c.laneLimits, c.confirmations) = ([1_000e6, 25_000e6, MAX_AMOUNT], [uint32(8), 16, 32]);
        (c.checkpointSize, c.oneDeliveryPerBlock) = (CHECKPOINT_SIZE, remoteChainId == ASHGROVE);
        (c.caps, c.terms, c.roles) = (caps(DAILY_CAP, BURST_CAP), terms(UNIT, 0), roles());
    }
}
