// SPDX-License-Identifier: MIT
pragma solidity ^0.8.30;

/// @dev Each amount tier has its own sequence, so that a remittance never waits out a whale's depth.
uint8 constant LANES = 3;

/// @dev Zero is no kind, so that blank bytes never make an entry.
uint8 constant DEPOSIT = 1;
uint8 constant BURN = 2;
uint8 constant REFUND = 3;

/// @notice One transfer, as an outbox records it. Its ID is its lane and its number, counted from 1.
/// @param detail A deposit's deadline, a refund's deposit number in the same lane, or zero for a burn.
struct Entry {
    uint8 kind;
    address sender;
    address recipient;
    uint48 amount;
    uint40 detail;
}

/// @notice A prefix of one lane: how many entries it has, and their running hash.
struct Position {
    uint64 count;
    bytes32 hash;
}

/// @notice A prefix of one lane, with the sum of its amounts.
struct Tally {
    uint64 count;
    uint128 value;
    bytes32 hash;
}

/// @notice What one end of the bridge is deployed with.
/// @param depths The confirmations on this ledger that make each lane's entries final.
/// @param checkpointSize The most entries of this outbox that one checkpoint adds to the last.
/// @param timelock The seconds of public notice that widening anyone's power takes.
struct Config {
    uint256 remoteChainId;
    address remote;
    address remoteToken;
    uint32[3] depths;
    uint32 checkpointSize;
    address[] signers;
    uint8 threshold;
    uint64 dailyCap;
    uint64 burstCap;
    address admin;
    address[] monitors;
    uint32 timelock;
}
