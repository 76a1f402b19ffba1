// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {Governed} from "./Governed.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {IForwarder, IOnwardDeposits, ONWARD_SIZE} from "./interfaces/IOnward.sol";
import {CHUNK_SIZE} from "./interfaces/Types.sol";
import {HotLoops} from "./libraries/HotLoops.sol";
import {Wire} from "./libraries/Wire.sol";
import {Words} from "./libraries/Words.sol";
import {Record} from "./Record.sol";

/// @dev SECURITY: it catches no failure, so a caller's gas cannot choose an outcome.
contract Forwarder is IForwarder, Record, Governed, ReentrancyGuardTransient {
    using SafeERC20 for IERC20;
    using Wire for uint256;
    using Words for bytes;

    /// @dev A parcel of one call of `forward`, and a bit for each of its transfers that is offered to the Vault.
    struct Offered {
        bytes32 id;
        uint256 waited;
    }

    uint256 private constant TIME_TO_FORWARD = 1 hours;

    IERC20 public immutable token;

    mapping(bytes32 id => uint256) public waiting;
    mapping(uint40 chainId => IInbox) public routeTo;

    constructor(IInbox served, IERC20 dollar, Route[] memory routes) Record(served) Governed(served.governance()) {
        token = dollar;
        _setRoutes(routes);
    }

    /// @dev A Vault gives back the native token that it was sent beyond its fees.
    receive() external payable {
        if (!_reentrancyGuardEntered()) revert NothingWaiting();
    }

    /// @dev SECURITY: in the middle of `forward`, a second route could pass these dollars off as ones that it has left here.
    function hold(uint8 lane, uint64 first, uint40 chainId, bytes calldata transfers)
        external
        onlyEndpoint
        nonReentrant
    {
        uint40 forwardBy = SafeCast.toUint40(block.timestamp + TIME_TO_FORWARD);
        // An epoch delivers each number once, so no two parcels are equal.
        Parcel memory parcel = Parcel(inbox.epoch(), lane, first, chainId, forwardBy, transfers);
        bytes32 id = keccak256(abi.encode(parcel));
        waiting[id] = Wire.ones(transfers.length / ONWARD_SIZE);
        emit Held(lane, (first - 1) / CHUNK_SIZE, id, parcel);
    }

    function forward(uint40 chainId, Parcel[] calldata parcels) external payable nonReentrant {
        if (address(routeTo[chainId]) == address(0)) revert NoRoute(chainId);
        address vault = routeTo[chainId].endpoint();

        (Offered[] memory offered, bytes memory transfers) = _takeAll(chainId, parcels);
        uint256[] memory passedOver = _deposit(vault, chainId, transfers);
        _settle(vault, offered, passedOver);

        if (address(this).balance != 0) Address.sendValue(payable(msg.sender), address(this).balance);
    }

    function giveBack(Parcel calldata parcel, uint256 transfers) external nonReentrant {
        if (block.timestamp <= parcel.forwardBy) revert TooEarly(parcel.forwardBy);
        bytes32 id = keccak256(abi.encode(parcel));
        transfers &= waiting[id];
        if (transfers == 0) revert NothingWaiting();

        waiting[id] ^= transfers;
        emit Returned(id, transfers);

        for (uint256 offset; transfers != 0; (offset, transfers) = (offset + ONWARD_SIZE, transfers >> 1)) {
            uint256 amount = parcel.transfers.word(offset + 20).amount();
            if (transfers & 1 == 1 && amount != 0) {
                token.safeTransfer(parcel.transfers.word(offset).recipient(), amount);
            }
        }
    }

    function setRoutes(Route[] calldata routes) external timelocked {
        _setRoutes(routes);
    }

    /// @dev Marks all that can go on as gone, and returns it.
    function _takeAll(uint40 chainId, Parcel[] calldata parcels)
        private
        returns (Offered[] memory offered, bytes memory transfers)
    {
        // SECURITY: parcels can share their bytes, and so be longer than the call.
        uint256 size;
        for (uint256 i; i < parcels.length; i++) {
            size += parcels[i].transfers.length;
        }
        (offered, transfers) = (new Offered[](parcels.length), Words.buffer(size));
        for (uint256 i; i < parcels.length; i++) {
            Parcel calldata parcel = parcels[i];
            if (parcel.chainId != chainId || block.timestamp > parcel.forwardBy) continue;
            bytes32 id = keccak256(abi.encode(parcel));
            if (waiting[id] == 0) continue; // SECURITY: anyone could have made it up.
            offered[i] = Offered(id, waiting[id]);
            delete waiting[id];
            _appendSome(transfers, parcel.transfers, offered[i].waited);
        }
        if (transfers.length == 0) revert NothingWaiting();
    }

    function _appendSome(bytes memory to, bytes calldata transfers, uint256 wanted) private pure {
        if (wanted == Wire.ones(transfers.length / ONWARD_SIZE)) return to.append(transfers);
        for (uint256 offset; wanted != 0; (offset, wanted) = (offset + ONWARD_SIZE, wanted >> 1)) {
            if (wanted & 1 == 1) to.append(transfers[offset:offset + ONWARD_SIZE]);
        }
    }

    /// @dev SECURITY: a route can take only what was sent to it, and must leave here whatever it says that it passed over.
    function _deposit(address vault, uint40 chainId, bytes memory transfers)
        private
        returns (uint256[] memory passedOver)
    {
        uint256 due = HotLoops.sumOnward(transfers, 0, transfers.length);
        uint256 before = token.balanceOf(address(this));
        token.forceApprove(vault, due);
        passedOver = IOnwardDeposits(vault).depositOnward{value: msg.value}(chainId, transfers);
        token.forceApprove(vault, 0);

        for (uint256 i; i < passedOver.length; i++) {
            due -= transfers.load(passedOver[i] * ONWARD_SIZE + 20).amount();
        }
        uint256 taken = before - token.balanceOf(address(this));
        if (taken != due) revert WrongAmountTaken(taken, due);
    }

    /// @dev Puts back what the Vault passed over, and logs the rest. An index that is out of order is not put back.
    function _settle(address vault, Offered[] memory offered, uint256[] memory passedOver) private {
        (uint256 index, uint256 next) = (0, 0);
        for (uint256 i; i < offered.length; i++) {
            (uint256 waited, uint256 first, uint256 left) = (offered[i].waited, index, 0);
            if (waited == 0) continue;
            index += _countBits(waited);
            for (; next < passedOver.length && passedOver[next] < index; next++) {
                left |= _nthBit(waited, passedOver[next] - first);
            }
            if (left != 0) waiting[offered[i].id] = left;
            emit Forwarded(offered[i].id, vault, waited ^ left, waited, first);
        }
    }

    function _countBits(uint256 bits) private pure returns (uint256 count) {
        unchecked {
            for (; bits & type(uint16).max == type(uint16).max; bits >>= 16) {
                count += 16;
            }
            for (; bits != 0; bits &= bits - 1) {
                count++;
            }
        }
    }

    /// @dev Returns the set bit that has `n` set bits below it.
    function _nthBit(uint256 bits, uint256 n) private pure returns (uint256) {
        unchecked {
            for (; n != 0; n--) {
                bits &= bits - 1;
            }
            return bits & ~(bits - 1);
        }
    }

    function _setRoutes(Route[] memory routes) private {
        for (uint256 i; i < routes.length; i++) {
            routeTo[routes[i].chainId] = routes[i].inbox;
            emit RouteSet(routes[i].chainId, routes[i].inbox);
        }
    }
}
