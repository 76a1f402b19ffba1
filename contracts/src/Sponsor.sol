// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Bytes} from "@openzeppelin/contracts/utils/Bytes.sol";
import {ISponsor} from "./interfaces/ISponsor.sol";

contract Sponsor is ISponsor {
    uint256 private constant MAX_REASON = 256;
    /// @dev A little more than the most that a call with value can cost before it starts.
    uint256 private constant CALL_GAS = 50_000;

    function submit(Order[] calldata orders) external payable returns (bool[] memory made) {
        made = new bool[](orders.length);
        // SECURITY: an order could call this contract again, so only this call's own value is spent or given back.
        uint256 left = msg.value;
        for (uint256 i; i < orders.length; i++) {
            Order calldata order = orders[i];
            if (order.fee > left) revert TooLittleFee(i);
            // Otherwise a node's estimate would be the gas at which the last orders fail.
            if (gasleft() < uint256(order.gas) * 64 / 63 + CALL_GAS) revert TooLittleGas();

            bytes memory reason;
            (made[i], reason) = order.target.call{value: order.fee, gas: order.gas}(order.data);
            if (made[i]) left -= order.fee;
            else emit OrderFailed(i, Bytes.slice(reason, 0, MAX_REASON));
        }
        if (left != 0) Address.sendValue(payable(msg.sender), left);
    }
}
