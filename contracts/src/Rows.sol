// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {Clock} from "./Clock.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {IRows} from "./interfaces/IRows.sol";
import {Lots} from "./libraries/Lots.sol";
import {PAYMENT_SIZE, Wire} from "./libraries/Wire.sol";
import {Words} from "./libraries/Words.sol";
import {Record} from "./Record.sol";

contract Rows is IRows, Record, Clock {
    using Wire for uint256;
    using Words for bytes;

    mapping(bytes32 row => Payer) private _payers;

    constructor(IInbox served) Record(served) {}

    function use(address payer, bytes calldata texts, bytes calldata payments, uint256 feeBps) external onlyEndpoint {
        Payer memory paid = Payer(payer, _blockNumber());
        for ((uint256 i, uint256 count) = (0, _countOf(texts, payments)); i < count; i++) {
            bytes32 text = bytes32(texts.word(i * 32));
            bytes32 row = _rowOf(text, Lots.lessFee(payments.word(i * PAYMENT_SIZE), feeBps));
            if (_payers[row].account != address(0)) revert RowPaid(text, _payers[row].account);
            _payers[row] = paid;
        }
    }

    function payersOf(bytes calldata texts, bytes calldata payments) external view returns (Payer[] memory payers) {
        payers = new Payer[](_countOf(texts, payments));
        for (uint256 i; i < payers.length; i++) {
            payers[i] = _payers[_rowOf(bytes32(texts.word(i * 32)), payments.word(i * PAYMENT_SIZE))];
        }
    }

    function _countOf(bytes calldata texts, bytes calldata payments) private pure returns (uint256 count) {
        count = payments.length / PAYMENT_SIZE;
        if (texts.length != count * 32) revert RowNeedsText();
    }

    function _rowOf(bytes32 text, uint256 payment) private pure returns (bytes32) {
        return keccak256(abi.encode(text, payment.recipient(), payment.amount()));
    }
}
