// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {ICustodian} from "./interfaces/ICustodian.sol";
import {IEndpoint} from "./interfaces/IEndpoint.sol";
import {IEscrow} from "./interfaces/IEscrow.sol";
import {IGovernance} from "./interfaces/IGovernance.sol";
import {IInbox} from "./interfaces/IInbox.sol";
import {IMint} from "./interfaces/IMint.sol";
import {IReader} from "./interfaces/IReader.sol";
import {LANES} from "./interfaces/Types.sol";

contract Reader is IReader {
    function statusAndBooks(IInbox inbox) external view returns (Status memory state, Books memory books) {
        state = status(inbox);
        ICustodian custodian = ICustodian(state.contracts.custodian);
        (books.held, books.booked) = (custodian.held(), custodian.booked());
        if (inbox.takesDeposits()) {
            books.mintRoom = IMint(address(custodian)).mintRoom();
        } else {
            (books.owed, books.ratio) = (IEscrow(address(custodian)).totalOwed(), IEscrow(address(custodian)).ratio());
        }
    }

    function voidWords(IInbox inbox, uint8 lane, uint64 chunk, uint64 count)
        external
        view
        returns (uint256[] memory words)
    {
        words = new uint256[](count);
        for (uint64 i; i < count; i++) {
            words[i] = inbox.voids(lane, chunk + i);
        }
    }

    function status(IInbox inbox) public view returns (Status memory state) {
        IEndpoint end = IEndpoint(inbox.endpoint());
        (IGovernance governance, ICustodian custodian) = (end.governance(), end.custodian());
        state.contracts = Contracts({
            endpoint: address(end),
            governance: address(governance),
            references: address(end.references()),
            custodian: address(custodian),
            slot: address(end.slot())
        });
        state.phase = end.phase();
        (state.paused, state.windingDown, state.lastPause) = (end.paused(), end.windingDown(), end.lastPause());
        (state.epoch, state.repairedAt) = (inbox.epoch(), inbox.repairedAt());
        (state.cures, state.correctedAt) = (state.epoch + custodian.corrections(), custodian.correctedAt());
        (state.threshold, state.signers) = (governance.threshold(), governance.signers());
        (state.confirmations, state.finalityTag, state.terms) = (end.confirmations(), end.finalityTag(), end.terms());
        (state.checkpointSize, state.allowance) = (inbox.checkpointSize(), inbox.allowance());
        for (uint8 lane; lane < LANES; lane++) {
            state.laneLimits[lane] = SafeCast.toUint48(end.laneLimit(lane));
            (state.outbox[lane], state.cursors[lane]) = (end.outbox(lane), inbox.cursor(lane));
            // Until a move's handover, the end in service may be one without shares. It has the inbox's room.
            try end.dailyRoom(lane) returns (uint256 daily) {
                state.allowance.dailyRoom[lane] = SafeCast.toUint64(daily);
            } catch {}
        }
    }
}
