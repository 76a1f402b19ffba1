// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {IFills} from "./interfaces/IFastDeposits.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {Record} from "./Record.sol";

contract Fills is IFills, Record {
    struct Fill {
        address filler;
        uint96 unpaid;
    }

    mapping(bytes32 lot => Fill) public fillOf;

    constructor(IInbox served) Record(served) {}

    function record(bytes32 lot, address filler, uint96 paid) external onlyEndpoint returns (bool isRecorded) {
        if (fillOf[lot].unpaid != 0) return false;
        fillOf[lot] = Fill(filler, paid);
        return true;
    }

    function take(bytes32 lot, uint96 wanted) external onlyEndpoint returns (address filler, uint96 taken) {
        Fill memory found = fillOf[lot];
        (filler, taken) = (found.filler, found.unpaid & wanted);
        fillOf[lot] = taken == found.unpaid ? Fill(address(0), 0) : Fill(filler, found.unpaid ^ taken);
    }

    function firstFilled(bytes32[] calldata lots) external view returns (uint256 index) {
        while (index < lots.length && fillOf[lots[index]].unpaid == 0) index++;
    }
}
