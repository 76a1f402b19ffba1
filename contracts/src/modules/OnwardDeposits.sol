// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Core} from "../Core.sol";
import {Depositing} from "../Depositing.sol";
import {IControls} from "../interfaces/IControls.sol";
import {NOT_REDEEMED} from "../interfaces/IMint.sol";
import {IMinter} from "../interfaces/IMinter.sol";
import {IOnwardDeposits, ONWARD_SIZE} from "../interfaces/IOnward.sol";
import {IOutbox} from "../interfaces/IOutbox.sol";
import {Config, ONWARD_DEPOSIT, Parts} from "../interfaces/Types.sol";
import {Wire} from "../libraries/Wire.sol";
import {Words} from "../libraries/Words.sol";
import {Module} from "./Module.sol";
import {Spooling} from "./Spooling.sol";

/// @notice How a route joins a network of routes: it takes the others' onward transfers, until it is retired.
contract OnwardDeposits is IOnwardDeposits, Depositing, Spooling, Module {
    using Wire for uint256;
    using Words for bytes;

    constructor(Config memory config, address[] memory helpers, Parts memory parts)
        Core(config, helpers, parts)
        Module(parts.onward)
    {}

    function depositOnward(uint256 chainId, bytes calldata transfers)
        external
        payable
        nonReentrant
        returns (uint256[] memory passedOver)
    {
        _checkRunning();
        if (chainId != REMOTE_CHAIN_ID) revert IMinter.WrongChain(chainId, REMOTE_CHAIN_ID);
        if (transfers.length % ONWARD_SIZE != 0) revert IOutbox.MalformedBatch();
        bytes26 header = _depositHeader(ONWARD_DEPOSIT, address(0), 0);

        Spool memory spool;
        (spool, passedOver) = _read(transfers);
        (, uint256 value, uint256 fees) = _spool(spool, msg.sender, header);

        if (value != 0) _pull(msg.sender, value);
        _takeFee(fees);
    }

    function closeDeposits() external onlyAdmin {
        _checkInService();
        _setIntake(Intake.Closed);
    }

    function reopenDeposits() external timelocked {
        _setIntake(Intake.Open);
    }

    function _setIntake(Intake intake) private {
        if (_windingDown()) revert IControls.WindingDown();
        _intake = intake;
        emit DepositsSet(intake == Intake.Closed);
    }

    /// @dev Each transfer's row and number are its index. No call has the 2**24 that would overflow a row.
    function _read(bytes calldata transfers) private view returns (Spool memory spool, uint256[] memory passedOver) {
        uint256 count = transfers.length / ONWARD_SIZE;
        (uint256[] memory debits, uint256[] memory recipients) = (new uint256[](count), new uint256[](count));
        uint256[] memory usedBefore = new uint256[](count);
        (uint256 least, uint256 passed) = (_minimum, 0);
        unchecked {
            for (uint256 i; i < count; i++) {
                uint256 payment = transfers.word(i * ONWARD_SIZE + 20);
                (address refundTo, uint256 amount) = (transfers.word(i * ONWARD_SIZE).recipient(), payment.amount());
                (debits[i], recipients[i]) = (Wire.payment(refundTo, amount) | i << 32 | i, payment >> 96 << 96);
                if (amount < least || amount > MAX_AMOUNT || refundTo == address(0) || _isDeadEnd(payment.recipient()))
                {
                    (usedBefore[i], passed) = (NOT_REDEEMED, passed + 1);
                }
            }
            passedOver = new uint256[](passed);
            for (uint256 i = count; passed != 0;) {
                if (usedBefore[--i] != 0) passedOver[--passed] = i;
            }
        }
        spool = _newSpool(debits, usedBefore, recipients);
    }
}
