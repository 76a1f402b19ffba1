// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Governed} from "./Governed.sol";
import {IOutbox} from "./interfaces/IOutbox.sol";
import {Config, Entry, LANES, Tally} from "./interfaces/Types.sol";
import {Entries} from "./libraries/Entries.sol";

abstract contract Outbox is IOutbox, Governed {
    address public immutable token;
    uint256 public immutable remoteChainId;
    address public immutable remote;
    address public immutable remoteToken;
    uint32 public immutable checkpointSize;

    uint48 public minimum = 1e6;
    uint128 public fee;
    uint32[3] private _depths;
    Tally[3] private _lanes;
    mapping(address owner => mapping(bytes32 ref => bool)) public authorizationUsed;

    constructor(Config memory config, address localToken) {
        if (config.remoteChainId == block.chainid || config.remote == address(0)) revert BadRoute();
        uint32[3] memory wanted = config.depths;
        if (wanted[0] == 0 || wanted[1] < wanted[0] || wanted[2] < wanted[1]) revert BadDepths();
        if (config.checkpointSize == 0) revert ZeroCheckpointSize();

        token = localToken;
        remoteChainId = config.remoteChainId;
        remote = config.remote;
        remoteToken = config.remoteToken;
        checkpointSize = config.checkpointSize;
        _depths = wanted;
        for (uint8 lane; lane < LANES; lane++) {
            _lanes[lane].hash = Entries.seed(block.chainid, address(this), remoteChainId, remote, lane);
        }
    }

    function setTerms(uint48 newMinimum, uint128 newFee) external timelocked {
        if (newMinimum == 0 || newMinimum > Entries.MAX_AMOUNT) {
            revert AmountOutOfRange(newMinimum, 1, Entries.MAX_AMOUNT);
        }
        minimum = newMinimum;
        fee = newFee;
        emit TermsSet(newMinimum, newFee);
    }

    function sweepFees() external {
        Address.sendValue(payable(admin), address(this).balance);
    }

    function outbox() public view returns (Tally[3] memory) {
        return _lanes;
    }

    function depths() external view returns (uint32[3] memory) {
        return _depths;
    }

    /// @dev Every call that sends transfers begins here.
    function _admit(uint256 transfers) internal view whenRunning {
        if (transfers == 0) revert NoTransfers();
        if (msg.value != transfers * fee) revert WrongFee(msg.value, transfers * fee);
    }

    /// @dev Every signed order comes through here, so that a corrected retry cannot be carried out as well.
    function _useReference(address owner, bytes32 ref) internal {
        if (authorizationUsed[owner][ref]) revert AuthorizationUsed(owner, ref);
        authorizationUsed[owner][ref] = true;
    }

    /// @dev Queues a user's transfer. The caller takes the tokens.
    function _send(uint8 kind, address sender, address recipient, uint256 amount, uint40 detail, bytes32 ref) internal {
        if (amount < minimum || amount > Entries.MAX_AMOUNT) {
            revert AmountOutOfRange(amount, minimum, Entries.MAX_AMOUNT);
        }
        if (_isDeadEnd(recipient)) revert BadRecipient(recipient);

        // forge-lint: disable-next-line(unsafe-typecast)
        _append(Entry(kind, sender, recipient, uint48(amount), detail), ref);
    }

    function _append(Entry memory entry, bytes32 ref) internal {
        uint8 lane = Entries.laneOf(entry.amount);
        Tally storage tally = _lanes[lane];
        uint64 number;
        // 2**64 entries will never be paid for, and even their amounts would fit 128 bits.
        unchecked {
            number = tally.count + 1;
            (tally.count, tally.value) = (number, tally.value + entry.amount);
        }
        bytes32 previous = tally.hash;
        tally.hash = Entries.extend(previous, entry);

        emit Queued(lane, entry.sender, number, entry.kind, entry.recipient, entry.amount, entry.detail, previous, ref);
    }

    /// @dev Addresses that nobody could spend from. Those of both ledgers, since pasting the wrong one is easy.
    function _isDeadEnd(address account) internal view returns (bool) {
        return account == address(0) || account == address(this) || account == token || account == remote
            || account == remoteToken;
    }
}
